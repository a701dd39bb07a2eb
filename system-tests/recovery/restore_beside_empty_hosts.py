"""REC-14, REC-12: a restored aggregator does not halt if its two peers were running on empty disks.

Every host loses its disk and restarts its service, as after a reboot with a blank disk. The operator then
restores one host at a time: stop, `host restore`, start. With --control the hosts do not run before their restore.
"""

import time

from harness.deployment import INITIAL_BALANCE, Deployment
from harness.hosts import HOSTS
from harness.protocol import MANUAL
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log

AMOUNT = 900_000


def test_restore(network: Deployment) -> Verdict:
    network.create()
    network.run_checked("deploy", "backup", "--output-directory", "backup")
    time.sleep(1)
    network.submit_operation(network.sign_withdrawal(0, 1, AMOUNT, MANUAL))["receipt"]
    lost_proof = network.call_checked("GetClaimProof", {"source": 0, "position": 0})["proof"]

    network.stop_hosts()
    for name in HOSTS:
        network.delete_data(name)
        if not IS_CONTROL:
            network.start_host(name)
    time.sleep(3)
    public_key = network.add_key("aggregator")
    for name in HOSTS:
        network.stop_hosts([name])
        network.copy_bundle(name)
        log(name, "host restore:", network.restore_host(name, "backup"))
        network.start_host(name)
        time.sleep(5)

    exit_code, _ = network.run_command("status", "--check", "--deployment", network.deployment)
    problems = [problem["kind"] for problem in network.call_checked("GetNetworkStatus", {}).get("problems", [])]
    log(f"status --check exits with {exit_code}; problems: {problems}")
    acceptance = network.run_command(
        "operator", "accept-loss", "--public-key", public_key, "--deployment", network.deployment
    )
    log("accept-loss:", acceptance)
    log("deploy wait exits with", network.run_command("deploy", "wait", "--timeout-seconds", 20)[0])
    claim = network.call_until_final("Claim", {"proof": lost_proof})
    result = claim.get("results", [claim])[0]
    outcome = "a receipt" if "receipt" in result else result["error"]["code"]
    created_amount = network.get_balance(0, 0) + network.get_balance(1, 1) - 2 * INITIAL_BALANCE
    log("reconcile:", network.reconcile_supply())
    return "aggregator_restored" in problems and created_amount == 0, (
        "expected the problem aggregator_restored, UNCERTIFIED_PROOF for the lost exit and 0 created units; "
        f"got the problems {problems}, {outcome} and {created_amount} created units"
    )


run_test(test_restore, Deployment)
