"""docs/wallets.md: "an exhausted limit stops only its token's rows to other chains. The run pays the rest".

The payout is on records, and its limit is set before its start and never changed. An earlier transfer has exhausted the
limit of DEV0. The file has 2 rows of DEV0 and 50 of DEV1, which has no limit, all to chain 1.
With --control the rows of DEV1 go to chain 2.
"""

from harness.client import RECIPIENTS
from harness.devnet import ALICE_KEY, Devnet
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, format_summary, log

UNLIMITED_ROW_COUNT = 50


def test_other_token(network: Devnet) -> Verdict:
    network.create(3)
    alice = network.wallets[0].address
    network.fund_wallet(alice, 0, 1, 1000)
    network.run_operator("set-outflow-limit", 0, "DEV0", "--capacity", 1000, "--refill-per-second", "1base")
    network.fund_wallet(alice, 1, 0, 1000)
    rows = [(1, recipient, "DEV0", 10) for recipient in RECIPIENTS[:2]]
    rows += [(2 if IS_CONTROL else 1, recipient, "DEV1", 1) for recipient in RECIPIENTS[:UNLIMITED_ROW_COUNT]]
    network.write_payout_file("payroll.csv", rows)
    command = ("transfer", "--key", ALICE_KEY, "--chain", 0, "--file", "payroll.csv", "--name", "payroll")
    settled_counts = []
    for _ in range(2):
        network.run_command(*command, timeout_seconds=10)
        results = network.read_results("payroll.payroll.results.csv")
        settled_counts.append(sum(row["status"] == "settled" for row in results if row["token"] == "DEV1"))
        log(results[-1])
    expected = f"{UNLIMITED_ROW_COUNT} settled rows of DEV1"
    return settled_counts[-1] == UNLIMITED_ROW_COUNT, format_summary(expected, f"{settled_counts} after each run")


run_test(test_other_token, Devnet)
