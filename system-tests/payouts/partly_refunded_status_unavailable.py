"""RET-6: `transfer-status` answers for a withdrawal with a credited and a refunded output, also once the retired
destination's replicas are stopped. With --control they keep running."""

from harness.client import RECIPIENTS
from harness.devnet import ALICE_KEY, Devnet
from harness.protocol import encode_address
from harness.runner import run_test
from harness.verdict import IS_CONTROL, HarnessError, Verdict, format_summary, log
from harness.waiting import wait_until

CREDITED_UNITS = 5_000_000


def test_transfer_status(network: Devnet) -> Verdict:
    network.create_unsupervised(2)
    sender, (credited, refunded) = network.wallets[0].address, sorted(RECIPIENTS[:2], key=encode_address)
    # The output below the minimum stays unclaimed, so the retirement refunds it.
    network.run_checked("policy", "set", "--key", ALICE_KEY, "--chain", 1, "--minimum", "DEV0=2")
    network.write_payout_file("payout.csv", [(1, credited, "DEV0", 5), (1, refunded, "DEV0", 1)])
    balance = network.query_balance(0, sender, "DEV0")
    network.run_checked("transfer", "--key", ALICE_KEY, "--chain", 0, "--file", "payout.csv", "--no-wait")
    transfer_ids = {row["transfer_id"] for row in network.read_results("payout.default.results.csv")}
    if len(transfer_ids) != 1:
        raise HarnessError(f"the payout has the transfer ids {transfer_ids}, instead of one")
    wait_until(lambda: network.query_balance(1, credited, "DEV0") == CREDITED_UNITS, 30, "the credit")

    network.run_operator("close-chain", 1)
    network.run_checked("export-retirement", "--chain", 1, "--output-file", "1.retirement")
    network.run_checked("deploy", "backup", "--output-directory", "backup")
    options = ("--retirement-file", "1.retirement", "--backup-directory", "backup", "--strand-balances")
    network.run_operator("retire-chain", 1, *options)
    wait_until(lambda: network.query_balance(0, sender, "DEV0") == balance - CREDITED_UNITS, 10, "the refund")
    for node in () if IS_CONTROL else network.list_replicas("chain-1"):
        node.stop()

    query = ("--chain", 0, "--sender", sender, "--id", transfer_ids.pop())
    result = network.run_command("transfer-status", *query, timeout_seconds=10)
    log(result.report)
    return "stage" in result.report, format_summary(
        "a stage", f"{result.describe_outcome()} and stage {result.report.get('stage')}"
    )


run_test(test_transfer_status, Devnet)
