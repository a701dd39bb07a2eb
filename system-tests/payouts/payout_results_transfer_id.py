"""Below a quota of 100 exits, an `unpaid` row has the transfer id of another, executed withdrawal.

The control has a quota of 100 exits, so no batch is split.
"""

import signal

from harness.devnet import ALICE_KEY, Devnet
from harness.runner import run_test
from harness.verdict import IS_CONTROL, HarnessError, Verdict
from harness.waiting import wait_until
from harness.workspace import collect_result


def test_payout_results_transfer_id(network: Devnet) -> Verdict:
    quota = 100 if IS_CONTROL else 10
    network.create(chain_count=2)
    sender = network.run_checked("address", ALICE_KEY)["address"]
    recipient = network.create_wallet("recipient.key")
    network.run_checked("operator", "set-quota", 0, "--exits-per-second", quota, "--burst-seconds", 1)
    rows = [(1, recipient, "DEV0", f"{index + 1}base") for index in range(10 * quota)]
    network.write_payout_file("payouts.csv", rows)
    command = ["transfer", "--key", ALICE_KEY, "--chain", 0, "--file", "payouts.csv"]
    first_run = network.start_command(*command)
    wait_until(lambda: network.query_balance(1, recipient, "DEV0") > 0, 60, "the first credit")
    first_run.send_signal(signal.SIGINT)
    collect_result(first_run)
    wait_until(
        lambda: network.run_checked(*command, "--dry-run")["unknown_count"] == 0,
        320,
        "the expiry of the first run's signings",
        interval_seconds=2,
    )
    results = network.read_results("payouts.default.results.csv")
    unpaid_ids = [row["transfer_id"] for row in results if row["status"] == "unpaid"]
    if not unpaid_ids:
        raise HarnessError("the first run ended before SIGINT")
    query = ["transfer-status", "--chain", 0, "--sender", sender, "--id"]
    stages = {id_: network.run_checked(*query, id_)["stage"] for id_ in set(unpaid_ids)}
    settled_count = sum(stages[id_] == "settled" for id_ in unpaid_ids)
    return settled_count == 0, (
        f"expected stage unknown for the transfer_id of each of {len(unpaid_ids)} `unpaid` "
        f"rows, got stage settled for {settled_count}"
    )


run_test(test_payout_results_transfer_id, Devnet)
