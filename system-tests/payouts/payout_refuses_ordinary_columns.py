"""CLI-12, CLI-16: a payout with an ordinary extra column, such as `Approved` = `TRUE`, is refused.

Release 0.2.0 pays each of these files, and later ones need `--ignore-column`. The control names each extra column `note`.
"""

from harness.devnet import ALICE_KEY, Devnet
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict

CELLS = {"Approved": "TRUE", "Verified": "YES", "Title": "CEO", "Surname": "LEE", "Start": "9:30", "Deductions": "0.00"}


def test_payout_refuses_ordinary_columns(network: Devnet) -> Verdict:
    network.create(chain_count=2)
    recipient, refused_headers = network.create_wallet("recipient.key"), []
    command = ["transfer", "--key", ALICE_KEY, "--chain", 0, "--file", "payouts.csv", "--dry-run"]
    for header, cell in CELLS.items():
        name = "note" if IS_CONTROL else header
        (network.directory / "payouts.csv").write_text(f"{name};recipient;amount\n{cell};{recipient};5\n")
        if network.run_command(*command, "--token", "DEV0", "--destination", 1, "--ignore-column", name).exit_code:
            refused_headers.append(header)
    return not refused_headers, f"expected every file to be accepted, got refusals under {refused_headers}"


run_test(test_payout_refuses_ordinary_columns, Devnet)
