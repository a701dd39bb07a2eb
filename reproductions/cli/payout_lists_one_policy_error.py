"""A payout with two refusing destinations reports only the first, and no row.

The control has one refusing destination.
"""

import json

from devnet import ALICE_KEY, Devnet, run_main


def run_test(is_control):
    refusing_chains = [1] if is_control else [1, 2]
    with Devnet(chain_count=3) as devnet:
        recipient = devnet.create_wallet("recipient.key")
        for chain in refusing_chains:
            devnet.run_checked("policy", "set", "--chain", chain, "--key", ALICE_KEY, "--block", 0)
        devnet.write_payout_file("payouts.csv", [(chain, recipient, "DEV0", 1) for chain in (1, 2)])
        result = devnet.run_command("transfer", "--key", ALICE_KEY, "--chain", 0, "--file", "payouts.csv")
        text = json.dumps([result.report, devnet.read_results("payouts.default.results.csv")])
        print(text)
        named_chains = [chain for chain in refusing_chains if f"chain {chain} blocks" in text]
        return named_chains == refusing_chains, (
            f"expected errors for the chains {refusing_chains}, got errors for {named_chains}"
        )


run_main(run_test, __doc__)
