"""P2, REC-14: two aggregator replicas start on empty disks beside a lagging third, and money is created.

host-2 is down while a withdrawal is certified. host-0 and host-1 then lose their disks, and all three restart.
With --aggregator-only they lose only the aggregator's directories. With --control only host-0 loses its disk.
With --raw-copies no host lags or is empty: all three return to copies of their disks from before the withdrawal.
"""

import shutil
import signal
import sys
import time

from harness.deployment import INITIAL_BALANCE, Deployment
from harness.hosts import HOSTS
from harness.protocol import MANUAL
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log

AMOUNT = 900_000


def test_lost_disks(network: Deployment) -> Verdict:
    network.create()
    network.send_transfers(1, 0, 2)
    uses_copies = "--raw-copies" in sys.argv
    if uses_copies:
        network.stop_hosts()
        for name in HOSTS:
            shutil.copytree(network.get_host_path(name, "data"), network.get_host_path(name, "copy"))
            network.start_host(name)
        network.run_checked("deploy", "wait")
    else:
        time.sleep(1)  # A chain's slower follower gets its entries every 500 ms.
        network.stop_hosts(["host-2"], signal.SIGKILL)
    network.submit_operation(network.sign_withdrawal(0, 1, AMOUNT, MANUAL))["receipt"]
    proof = network.call_checked("GetClaimProof", {"source": 0, "position": 0})["proof"]

    network.stop_hosts(signal_number=signal.SIGKILL)
    for name in HOSTS[: 1 if IS_CONTROL else 3 if uses_copies else 2]:
        network.delete_data(name, "aggregator-*" if "--aggregator-only" in sys.argv else "*")
        if uses_copies:
            shutil.copytree(
                network.get_host_path(name, "copy"), network.get_host_path(name, "data"), dirs_exist_ok=True
            )
    for name in HOSTS:
        network.start_host(name)
    log("deploy wait exits with", network.run_command("deploy", "wait", "--timeout-seconds", 20)[0])
    outcome = network.claim_exit(proof)
    balances = [network.get_balance_or_error(0, 0, 5), network.get_balance_or_error(1, 1, 5)]
    exit_code, _ = network.run_command("status", "--check", "--deployment", network.deployment)
    log(f"status --check exits with {exit_code}; problems: {network.list_problems()}; balances: {balances}")
    if any(isinstance(balance, str) for balance in balances):
        return True, f"expected a halt or 0 created units; got {outcome} and the problems {network.list_problems()}"
    created_amount = sum(map(int, balances)) - 2 * INITIAL_BALANCE
    if created_amount:
        log("reconcile:", str(network.reconcile_supply())[:700])
    return created_amount == 0, (
        f"expected a halt or 0 created units; got {outcome} for the claim, {created_amount} created units, and exit code {exit_code} from status --check"
    )


run_test(test_lost_disks, Deployment)
