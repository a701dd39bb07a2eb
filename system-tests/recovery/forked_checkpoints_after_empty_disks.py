"""REC-14, SEC-9: an aggregator with two empty disks never halts, and the next key rotation makes a certified epoch unverifiable.

One aggregator replica is down while a withdrawal is certified. Every node then stops, and the other two aggregator
replicas lose their disks. No chain loses data, and the exit is then claimed. With --control only one replica loses its disk.
"""

import shutil
import signal
import time

from harness.deployment import Deployment
from harness.hosts import HOSTS
from harness.protocol import MANUAL
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log


def test_fork(network: Deployment) -> Verdict:
    network.create(is_supervised=False)
    network.send_transfers(1, 0, 2)
    replicas = network.wait_for_leader("aggregator")
    network.signal_nodes(replicas[2:], signal.SIGKILL)
    network.submit_operation(network.sign_withdrawal(0, 1, 500, MANUAL))["receipt"]
    proof = network.call_checked("GetClaimProof", {"source": 0, "position": 0})["proof"]
    network.signal_nodes(network.list_nodes(), signal.SIGKILL)
    for node in replicas[: 1 if IS_CONTROL else 2]:
        shutil.rmtree(node.state_directory)
    for node in network.list_nodes():
        node.start()
    log("deploy wait exits with", network.run_command("deploy", "wait", "--timeout-seconds", 20)[0])
    log("the claim gets", network.claim_exit(proof))
    time.sleep(25)
    if problems := network.list_problems():
        return True, f"expected a halt or a verifiable history; got the problems {problems}"
    log("before the rotation, reconcile exits with", network.reconcile_supply()[0])
    public_key = network.add_key("aggregator")
    for name in HOSTS:
        network.copy_bundle(name)
    network.run_operator("rotate-key", "aggregator", "--public-key", public_key)
    network.send_transfers(0, 1, 2)
    exit_code, result = network.run_command(
        "export",
        "--all-chains",
        "--output-directory",
        "exports",
        "--deployment",
        network.deployment,
        "--timeout-seconds",
        25,
    )
    log("export:", exit_code, result)
    if exit_code == 0:
        exit_code, result = network.run_command("reconcile", "exports", "--network", network.network_id)
    return (
        exit_code == 0,
        f"expected a halt or a verifiable history; got no halt, exit code {exit_code} and the error {result.get('error')}",
    )


run_test(test_fork, Deployment)
