"""A payout with two refusing destinations reports only the first, and no row.

The control has one refusing destination.
"""

import json

from harness.devnet import ALICE_KEY, Devnet
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict


def test_payout_lists_one_policy_error(network: Devnet) -> Verdict:
    refusing_chains = [1] if IS_CONTROL else [1, 2]
    network.create(chain_count=3)
    recipient = network.create_wallet("recipient.key")
    for chain in refusing_chains:
        network.run_checked("policy", "set", "--chain", chain, "--key", ALICE_KEY, "--block", 0)
    network.write_payout_file("payouts.csv", [(chain, recipient, "DEV0", 1) for chain in (1, 2)])
    result = network.run_command("transfer", "--key", ALICE_KEY, "--chain", 0, "--file", "payouts.csv")
    text = json.dumps([result.report, network.read_results("payouts.default.results.csv")])
    print(text)
    named_chains = [chain for chain in refusing_chains if f"chain {chain} blocks" in text]
    return named_chains == refusing_chains, (
        f"expected errors for the chains {refusing_chains}, got errors for {named_chains}"
    )


run_test(test_payout_lists_one_policy_error, Devnet)
