"""A client of release 0.2.0 that follows a wallet omits certified deposits after a recovery.

Its 8-byte page token names a height and an index, at which the new history has an entry of that wallet too.
The control restarts the network without a recovery.
"""

import shutil

from devnet import Devnet, run_main

DEPOSIT_COUNT = 20
SHORT_TOKEN_LENGTH = 16


def run_test(is_control: bool) -> tuple[bool, str]:
    with Devnet(chain_count=1) as devnet:
        wallet = devnet.create_wallet("wallet.key")

        def list_entries(*options):
            return devnet.run_command("history", "--chain", 0, wallet, "--oldest-first", *options)

        devnet.run_checked("deploy", "backup", "--deployment", ".devnet", "--output-directory", "backup")
        for _ in range(DEPOSIT_COUNT):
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
        for _ in range(DEPOSIT_COUNT):
            devnet.fund_wallet(wallet, chain=0, issuer=0, amount=222)

        def list_short_tokens(entries: list[dict]) -> list[str]:
            return [entry["page_token"][:SHORT_TOKEN_LENGTH] for entry in entries]

        certified = list_entries().report["entries"]
        old_tokens, new_tokens = list_short_tokens(entries), list_short_tokens(certified)
        index = max(index for index, token in enumerate(old_tokens) if token in new_tokens)
        result = list_entries("--page-token", old_tokens[index])
        followed = entries[: index + 1] + result.report.get("entries", [])
        holds = result.exit_code != 0 or [it["amount"] for it in followed] == [it["amount"] for it in certified]
        return holds, f"expected the certified entries or an error, got {'that' if holds else 'neither'}"


run_main(run_test, __doc__)
