"""UPG-2, CLI-16: a column such as `dst_chain_id` that agrees with `--destination` is refused as another source.

Commit 833a9e2 pays these files, and later ones need `--ignore-column`. The control names the column `Recipient network`.
"""

from devnet import ALICE_KEY, Devnet, run_main

HEADERS = ["dst_chain_id", "Deposit network", "Customer chain", "Address network", "To wallet chain"]


def run_test(is_control):
    with Devnet(chain_count=2) as devnet:
        refused = {}
        for index, header in enumerate(["Recipient network"] if is_control else HEADERS):
            recipient = devnet.create_wallet(f"recipient-{index}.key")
            (devnet.directory / "payouts.csv").write_text(f"{header};recipient;token;amount\n1;{recipient};DEV0;10\n")
            options = ["--destination", 1, "--file", "payouts.csv", "--name", index, "--ignore-column", header]
            result = devnet.run_command("transfer", "--key", ALICE_KEY, "--chain", 0, *options)
            if result.exit_code != 0:
                print(result.report)
                refused[header] = result.exit_code
        return not refused, f"expected each file to be paid, got the exit codes {refused}"


run_main(run_test, __doc__)
