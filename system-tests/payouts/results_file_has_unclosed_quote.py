"""docs/wallets.md, L219: a payout reads its own results file.

A memo in a file with commas has a comma, and a semicolon before a minus sign. With --control it has no comma.
"""

from harness.devnet import ALICE_KEY, Devnet
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, format_summary, log

MEMO = "Smith; -5% discount" if IS_CONTROL else "Smith, John; -5% discount"


def test_results(network: Devnet) -> Verdict:
    network.create(chain_count=2)
    recipient = network.create_wallet("payee.key")
    text = f'destination,recipient,token,amount,memo\n1,{recipient},DEV0,5,"{MEMO}"\n'
    (network.directory / "rows.csv").write_text(text)
    command = ("transfer", "--key", ALICE_KEY, "--chain", 0, "--name", "a", "--file")
    network.run_checked(*command, "rows.csv")
    result = network.run_command(*command, "rows.a.results.csv")
    log(result.report)
    return result.exit_code == 0, format_summary("exit code 0 for the results file", result.describe_outcome())


run_test(test_results, Devnet)
