"""Below a quota of 100 exits, an `unpaid` row has the transfer id of another, executed withdrawal.

The control has a quota of 100 exits, so no batch is split.
"""

import signal

from devnet import ALICE_KEY, Devnet, HarnessError, collect_result, run_main, wait_until


def run_test(is_control):
    quota = 100 if is_control else 10
    with Devnet(chain_count=2) as devnet:
        sender = devnet.run_checked("address", ALICE_KEY)["address"]
        recipient = devnet.create_wallet("recipient.key")
        devnet.run_checked("operator", "set-quota", 0, "--exits-per-second", quota, "--burst-seconds", 1)
        rows = [(1, recipient, "DEV0", f"{index + 1}base") for index in range(10 * quota)]
        devnet.write_payout_file("payouts.csv", rows)
        command = ["transfer", "--key", ALICE_KEY, "--chain", 0, "--file", "payouts.csv"]
        first_run = devnet.start_command(*command)
        wait_until(lambda: devnet.get_balance(1, recipient, "DEV0") > 0, "the first credit")
        first_run.send_signal(signal.SIGINT)
        collect_result(first_run)
        wait_until(
            lambda: devnet.run_checked(*command, "--dry-run")["unknown_count"] == 0,
            "the expiry of the first run's signings",
            timeout_seconds=320,
            interval_seconds=2,
        )
        results = devnet.read_results("payouts.default.results.csv")
        unpaid_ids = [row["transfer_id"] for row in results if row["status"] == "unpaid"]
        if not unpaid_ids:
            raise HarnessError("the first run ended before SIGINT")
        query = ["transfer-status", "--chain", 0, "--sender", sender, "--id"]
        stages = {id_: devnet.run_checked(*query, id_)["stage"] for id_ in set(unpaid_ids)}
        settled_count = sum(stages[id_] == "settled" for id_ in unpaid_ids)
        return settled_count == 0, (
            f"expected stage unknown for the transfer_id of each of {len(unpaid_ids)} `unpaid` "
            f"rows, got stage settled for {settled_count}"
        )


run_main(run_test, __doc__)
