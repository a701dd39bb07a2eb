"""CLI-12, CLI-16: a payout with an ordinary extra column, such as `Approved` = `TRUE`, is refused.

Release 0.2.0 pays each of these files, and later ones need `--ignore-column`. The control names each extra column `note`.
"""

from devnet import ALICE_KEY, Devnet, run_main

CELLS = {"Approved": "TRUE", "Verified": "YES", "Title": "CEO", "Surname": "LEE", "Start": "9:30", "Deductions": "0.00"}


def run_test(is_control):
    with Devnet(chain_count=2) as devnet:
        recipient, refused_headers = devnet.create_wallet("recipient.key"), []
        command = ["transfer", "--key", ALICE_KEY, "--chain", 0, "--file", "payouts.csv", "--dry-run"]
        for header, cell in CELLS.items():
            name = "note" if is_control else header
            (devnet.directory / "payouts.csv").write_text(f"{name};recipient;amount\n{cell};{recipient};5\n")
            if devnet.run_command(*command, "--token", "DEV0", "--destination", 1, "--ignore-column", name).exit_code:
                refused_headers.append(header)
        return not refused_headers, f"expected every file to be accepted, got refusals under {refused_headers}"


run_main(run_test, __doc__)
