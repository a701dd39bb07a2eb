"""OPS-3, REP-11, P2: `deploy init` in the copy of `deployment` that docs/deployment.md step 2 asks for resets the network.

Every disk is lost, and the operator puts that copy back, starts the hosts and runs `deploy init --force`. The network restarts
from its genesis under the same key, so an earlier proof creates money. With --control the copy is from after `deploy init`.
"""

import shutil
import signal

from harness.deployment import INITIAL_BALANCE, Deployment
from harness.hosts import HOSTS
from harness.protocol import MANUAL
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log

AMOUNT = 900_000


def test_initialization(network: Deployment) -> Verdict:
    copy_directory, run_checked = network.directory / "deployment-copy", network.run_checked

    def run_and_copy(*arguments, **options):
        result = run_checked(*arguments, **options)
        if arguments[:2] == ("deploy", "init" if IS_CONTROL else "generate"):
            shutil.copytree(network.deployment, copy_directory)
        return result

    network.run_checked = run_and_copy
    network.create()
    network.submit_operation(network.sign_withdrawal(0, 1, AMOUNT, MANUAL))["receipt"]
    proof = network.call_checked("GetClaimProof", {"source": 0, "position": 0})["proof"]
    network.call_checked("Claim", {"proof": proof})["results"][0]["receipt"]

    network.stop_hosts(signal_number=signal.SIGKILL)
    shutil.rmtree(network.deployment)
    shutil.copytree(copy_directory, network.deployment)
    for name in HOSTS:
        network.delete_data(name)
        network.start_host(name)
    exit_code, result = network.run_command("deploy", "init", "--force", "--timeout-seconds", 10)
    log("deploy init:", exit_code, result)
    claim = network.call_until_final("Claim", {"proof": proof}, 8)
    result = claim.get("results", [claim])[0]
    expectation = "expected no second credit of position 0"
    if "receipt" not in result:
        return True, f"{expectation}; got the exit code {exit_code} and {result['error']['code']}"
    created_amount = network.get_balance(0, 0) + network.get_balance(1, 1) - 2 * INITIAL_BALANCE
    log("status --check exits with", network.run_command("status", "--check", "--deployment", network.deployment)[0])
    return False, f"{expectation}; got the exit code {exit_code}, a new receipt and {created_amount} created units"


run_test(test_initialization, Deployment)
