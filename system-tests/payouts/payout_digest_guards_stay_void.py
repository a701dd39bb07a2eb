"""CLI-13: a rerun does not restore a payout's digest guards if the recovery has kept its name guards.

The backup's cut lies between the name guards and the digest guards. After the recovery the pending batch executes, and
the run is killed. The payout is repeated under its own name, as L30's workaround says, and finishes. A mistyped name
then pays every row again. The control makes the backup before the payout starts, so that all guards are void.
With --resumed the kill precedes the recovery, and the resumed run continues across the recovery and finishes.
"""

import signal
import sys
import time

from harness.devnet import ALICE_KEY, Devnet
from harness.runner import run_test
from harness.verdict import IS_CONTROL, HarnessError, Verdict
from harness.waiting import wait_until
from harness.workspace import collect_result

ROW_COUNT = 200


def step_process_until(process, predicate):
    """Runs `process` in slices of 2 ms, and leaves it suspended once `predicate` is true."""
    for _ in range(600):
        process.send_signal(signal.SIGCONT)
        time.sleep(0.002)
        process.send_signal(signal.SIGSTOP)
        time.sleep(0.1)
        if predicate():
            return
    raise HarnessError("the predicate was false after 600 slices")


def test_payout_digest_guards_stay_void(network: Devnet) -> Verdict:
    network.create(chain_count=2)
    recipient = network.create_wallet("recipient.key")
    network.write_payout_file("rows.csv", [(1, recipient, "DEV0", "1base")] * ROW_COUNT)
    network.run_checked("operator", "set-quota", 0, "--exits-per-second", 20, "--burst-seconds", 5)
    backup = ["deploy", "backup", "--deployment", ".devnet", "--output-directory", "backup"]
    payout = ["transfer", "--key", ALICE_KEY, "--chain", 0, "--file", "rows.csv", "--name"]
    dry_run = [*payout, "january", "--dry-run", "--results-file", "dry-run.csv"]
    if IS_CONTROL:
        network.run_checked(*backup)
        time.sleep(1)
    run = network.start_command(*payout, "january")
    step_process_until(run, lambda: network.run_checked(*dry_run)["earlier_run_started_at"])
    if not IS_CONTROL:
        network.run_checked(*backup)
        time.sleep(1)
    run.send_signal(signal.SIGCONT)
    wait_until(lambda: network.query_balance(1, recipient, "DEV0"), 60, "the first batch")
    if is_resumed:
        run.kill()
        run = network.start_command(*payout, "january")
    time.sleep(1)
    run.send_signal(signal.SIGSTOP)
    network.restart(loses_disks=True)
    step_process_until(run, lambda: network.query_balance(1, recipient, "DEV0"))
    if is_resumed:
        run.send_signal(signal.SIGCONT)
        print("resumed run:", collect_result(run).describe_outcome())
    else:
        run.kill()
    print("rerun:", network.run_checked(*payout, "january"))
    result = network.run_command(*payout, "janury")
    balance = network.query_balance(1, recipient, "DEV0")
    return balance == ROW_COUNT, (
        f"expected {ROW_COUNT} payments and PAYOUT_REPEATED, got {balance} and {result.describe_outcome()}"
    )


is_resumed = "--resumed" in sys.argv
run_test(test_payout_digest_guards_stay_void, Devnet)
