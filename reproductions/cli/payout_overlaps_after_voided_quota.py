"""CLI-12: a payout pays rows twice if the recovery also voids the quota update that split its batch.

The backup and the copy of the deployment directory precede `set-quota`, so the recovered registry has no small quota, and the rerun sends all 100 rows under
the first part's id. The suspended first run then resends its second part, whose id is unused.
The control makes both after `set-quota`.
"""

import shutil
import signal
import time

from devnet import ALICE_KEY, Devnet, HarnessError, collect_result, run_main, wait_until

ROW_COUNT = 100


def copy_deployment(source_directory, target_directory):
    for name in ("network", "operator"):
        shutil.rmtree(target_directory / name, ignore_errors=True)
        shutil.copytree(source_directory / name, target_directory / name)


def run_test(is_control):
    with Devnet(chain_count=2) as devnet:
        recipient = devnet.create_wallet("recipient.key")
        devnet.write_payout_file("rows.csv", [(1, recipient, "DEV0", "1base")] * ROW_COUNT)
        set_quota = ["operator", "set-quota", 0, "--exits-per-second", 5, "--burst-seconds", 10]
        if is_control:
            devnet.run_checked(*set_quota)
        devnet.run_checked("deploy", "backup", "--deployment", ".devnet", "--output-directory", "backup")
        copy_deployment(devnet.directory / ".devnet", devnet.directory / "deployment-copy")
        if not is_control:
            devnet.run_checked(*set_quota)
        time.sleep(1)
        payout = ["transfer", "--key", ALICE_KEY, "--chain", 0, "--file", "rows.csv", "--name", "january"]
        first_run = devnet.start_command(*payout)
        paid_count = wait_until(lambda: devnet.get_balance(1, recipient, "DEV0"), "the first part")
        if paid_count == ROW_COUNT:
            raise HarnessError("the quota did not split the batch")
        time.sleep(1)
        first_run.send_signal(signal.SIGSTOP)
        devnet.run_checked("devnet", "down")
        # A lost disk also loses the registry that its node has learned.
        for path in devnet.directory.glob(".devnet/nodes/*/learned.bin"):
            path.unlink()
        copy_deployment(devnet.directory / "deployment-copy", devnet.directory / ".devnet")
        devnet.restart_nodes(loses_disks=True)
        rerun = devnet.run_command(*payout)
        print(
            "operations of the rerun:",
            len({row["transfer_id"] for row in devnet.read_results("rows.january.results.csv")}),
        )
        print("quota:", devnet.run_checked("status")["chains"][0]["quota_exits_per_second"])
        first_run.send_signal(signal.SIGCONT)
        result = collect_result(first_run)
        print(paid_count, rerun.report, result.report, sep="\n")
        time.sleep(3)
        balance = devnet.get_balance(1, recipient, "DEV0")
        return balance == ROW_COUNT, (
            f"expected {ROW_COUNT} payments, got {balance}; the first run had {result.describe_outcome()}, "
            f"and the rerun {rerun.describe_outcome()}"
        )


run_main(run_test, __doc__)
