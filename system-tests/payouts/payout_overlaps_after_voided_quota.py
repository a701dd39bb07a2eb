"""CLI-12: a payout pays rows twice if the recovery also voids the quota update that split its batch.

The backup and the copy of the deployment directory precede `set-quota`, so the recovered registry has no small quota, and the rerun sends all 100 rows under
the first part's id. The suspended first run then resends its second part, whose id is unused.
The control makes both after `set-quota`.
"""

import shutil
import signal
import time

from harness.devnet import ALICE_KEY, Devnet
from harness.runner import run_test
from harness.verdict import IS_CONTROL, HarnessError, Verdict
from harness.waiting import wait_until
from harness.workspace import collect_result

ROW_COUNT = 100


def copy_deployment(source_directory, target_directory):
    for name in ("network", "operator"):
        shutil.rmtree(target_directory / name, ignore_errors=True)
        shutil.copytree(source_directory / name, target_directory / name)


def test_payout_overlaps_after_voided_quota(network: Devnet) -> Verdict:
    network.create(chain_count=2)
    recipient = network.create_wallet("recipient.key")
    network.write_payout_file("rows.csv", [(1, recipient, "DEV0", "1base")] * ROW_COUNT)
    set_quota = ["operator", "set-quota", 0, "--exits-per-second", 5, "--burst-seconds", 10]
    if IS_CONTROL:
        network.run_checked(*set_quota)
    network.run_checked("deploy", "backup", "--deployment", ".devnet", "--output-directory", "backup")
    copy_deployment(network.directory / ".devnet", network.directory / "deployment-copy")
    if not IS_CONTROL:
        network.run_checked(*set_quota)
    time.sleep(1)
    payout = ["transfer", "--key", ALICE_KEY, "--chain", 0, "--file", "rows.csv", "--name", "january"]
    first_run = network.start_command(*payout)
    paid_count = wait_until(lambda: network.query_balance(1, recipient, "DEV0"), 60, "the first part")
    if paid_count == ROW_COUNT:
        raise HarnessError("the quota did not split the batch")
    time.sleep(1)
    first_run.send_signal(signal.SIGSTOP)
    network.run_checked("devnet", "down")
    # A lost disk also loses the registry that its node has learned.
    for path in network.directory.glob(".devnet/nodes/*/learned.bin"):
        path.unlink()
    copy_deployment(network.directory / "deployment-copy", network.directory / ".devnet")
    network.restart(loses_disks=True)
    rerun = network.run_command(*payout)
    print(
        "operations of the rerun:",
        len({row["transfer_id"] for row in network.read_results("rows.january.results.csv")}),
    )
    print("quota:", network.run_checked("status")["chains"][0]["quota_exits_per_second"])
    first_run.send_signal(signal.SIGCONT)
    result = collect_result(first_run)
    print(paid_count, rerun.report, result.report, sep="\n")
    time.sleep(3)
    balance = network.query_balance(1, recipient, "DEV0")
    return balance == ROW_COUNT, (
        f"expected {ROW_COUNT} payments, got {balance}; the first run had {result.describe_outcome()}, "
        f"and the rerun {rerun.describe_outcome()}"
    )


run_test(test_payout_overlaps_after_voided_quota, Devnet)
