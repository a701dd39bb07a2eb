"""REC-11, REC-13, UPG-1: after the upgrade, a member executes an operation that a recovery by 0.2.0 has voided.

After the backup the operator pauses the member's chain, which then commits a withdrawal. Release 0.2.0 recovers with the
copy of `deployment` from the backup's time, so the loss gets the registry version of the pause. The upgrade follows.
--running  the member runs during the recovery, instead of being down until the upgrade
--claim    the member also commits a claim of an exit from after the cut
--restored the member loses its disks, and restores all three replicas from its own backup at the upgrade
--control  the recovery uses the latest `deployment`
"""

import shutil
import signal
import sys
import time

from harness.deployment import INITIAL_BALANCE, Deployment
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log
from harness.waiting import poll_until
from harness.workspace import get_binary, get_released_binary


def test_upgrade(network: Deployment) -> Verdict:
    network.binary = get_released_binary("0.2.0")
    network.create()
    chain, member_hosts = network.admit_member()
    funding = network.sign_withdrawal(0, chain, 1000)
    network.submit_operation(funding)["receipt"]
    poll_until(lambda: network.get_balance(chain, 1) == 1000, 20)
    time.sleep(0.3)
    network.stop_hosts(member_hosts)
    network.run_checked("deploy", "backup", "--output-directory", "backup")
    copy = shutil.copytree(network.deployment, network.directory / "deployment-copy")
    network.run_operator("pause-chain", chain)
    network.restart_hosts(member_hosts)
    time.sleep(8)
    operation = network.sign_operation(
        network.wallets[1], chain, [funding.outputs[0]._replace(destination=1, amount=700)]
    )
    network.submit_operation(operation, 2)
    if "--claim" in sys.argv:
        network.submit_operation(network.sign_withdrawal(0, chain, 50))["receipt"]
        time.sleep(2)
    log("while paused:", network.describe_replicas(chain))
    replicas = network.list_replicas(f"chain-{chain}")
    if "--restored" in sys.argv:
        leader = network.wait_for_leader(f"chain-{chain}")[0]
        network.run_checked("backup", "--config", leader.config_file, "--output-file", "member.backup")
    if "--running" not in sys.argv:
        network.stop_hosts(member_hosts, signal.SIGKILL)
    if not IS_CONTROL:
        network.stop_hosts(signal_number=signal.SIGKILL)
        shutil.rmtree(network.deployment)
        copy.rename(network.deployment)
        for name in network.hosts:
            shutil.rmtree(network.get_host_path(name, "bundle"))
    public_key = network.restore_network("backup")
    log(network.run_command("operator", "accept-loss", "--public-key", public_key, "--deployment", "deployment"))
    log(network.run_command("deploy", "wait"))
    network.run_operator("resume-chain", chain)
    time.sleep(3)
    log("before the upgrade:", network.describe_replicas(chain))

    network.binary = get_binary()
    for node in replicas if "--restored" in sys.argv else ():
        network.delete_data(node.host)
        options = ("--config", node.config_file, "--state-directory", node.state_directory)
        network.run_checked("restore", "member.backup", *options)
    network.restart_hosts(network.hosts + member_hosts)
    network.run_checked("deploy", "wait")
    network.run_operator("publish")
    time.sleep(12)
    for path in network.directory.glob(f"machines/*/logs/chain-{chain}-*/node.log"):
        log(*[line[:260] for line in path.read_text().splitlines() if "lost epochs" in line or "replaced" in line])
    log("after the upgrade:", network.describe_replicas(chain))
    balances, expected = [network.get_balance_or_error(it, 1, 20) for it in (chain, 1)], [1000, INITIAL_BALANCE]
    log("status --check:", str(network.run_command("status", "--check", "--deployment", "deployment"))[:500])
    return balances == expected, f"expected the cut's balances {expected}; got {balances}"


run_test(test_upgrade, Deployment)
