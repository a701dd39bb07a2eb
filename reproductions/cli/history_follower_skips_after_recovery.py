"""A client that follows a wallet as documented silently omits a certified deposit after a recovery.

It continues with the page token of its last entry, which the recovery has voided. The token holds only a
height and an index, so the listing skips the new history up to there, and ends as complete. The control
restarts the network without a recovery.
"""

import shutil

from devnet import Devnet, run_main


def run_test(is_control):
    with Devnet(chain_count=1) as devnet:
        wallet, other_wallet = devnet.create_wallet("wallet.key"), devnet.create_wallet("other.key")

        def list_entries(*options):
            return devnet.run_command("history", "--chain", 0, wallet, "--oldest-first", *options)

        devnet.run_checked("deploy", "backup", "--deployment", ".devnet", "--output-directory", "backup")
        for _ in range(30):
            devnet.fund_wallet(other_wallet, chain=0, issuer=0, amount=1)
        devnet.fund_wallet(wallet, chain=0, issuer=0, amount=111)
        entries = list_entries().report["entries"]
        devnet.run_checked("devnet", "down")
        if not is_control:
            for data_directory in devnet.directory.glob(".devnet/nodes/*/data"):
                shutil.rmtree(data_directory)
            next_key = devnet.run_checked("add-key", "aggregator", "--key-file", "next.key")["public_key"]
            devnet.run_checked("host", "restore", "backup", "--bundle", ".devnet", "--data-directory", ".devnet/nodes")
        devnet.start_nodes()
        if not is_control:
            devnet.run_checked("operator", "accept-loss", "--public-key", next_key)
        devnet.fund_wallet(wallet, chain=0, issuer=0, amount=222)

        result = list_entries("--page-token", entries[-1]["page_token"])
        followed = [entry["amount"] for entry in entries + result.report.get("entries", [])]
        certified = [entry["amount"] for entry in list_entries().report["entries"]]
        return result.exit_code != 0 or followed == certified, (
            f"expected the certified entries {certified} or an error, got {followed} and {result.describe_outcome()}"
        )


run_main(run_test, __doc__)
