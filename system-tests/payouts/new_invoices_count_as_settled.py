"""F3: a payout's name with new invoices and the same payments does not report them as settled.

The first run has no `invoice` column, on a chain of protocol version 1. With --control the chain has version 2.
"""

from harness.deployment import Deployment
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, format_summary
from harness.workspace import describe_error

HEADER = "destination,recipient,token,amount"
CONFLICT_EXIT_CODE = 7


def test_new_invoices(network: Deployment) -> Verdict:
    network.create(2, top_level="" if IS_CONTROL else "protocol_version = 1")
    payout_file, row = network.directory / "rows.csv", f"1,{network.wallets[1].address},GOLD,5"
    arguments = ("transfer", "--deployment", network.deployment, "--key", "wallet-0.key", "--chain", 0)
    arguments += ("--file", payout_file.name, "--name", "rent")
    payout_file.write_text(f"{HEADER}\n{row}\n")
    network.run_checked(*arguments)
    payout_file.write_text(f"{HEADER},invoice\n{row},FEBRUARY-1\n")
    exit_code, report = network.run_command(*arguments)
    actual = f"exit code {exit_code}, has_unconfirmed_invoices = {report.get('has_unconfirmed_invoices')}"
    return exit_code == CONFLICT_EXIT_CODE, format_summary("PAYOUT_CONFLICT", f"{actual}, {describe_error(report)}")


run_test(test_new_invoices, Deployment)
