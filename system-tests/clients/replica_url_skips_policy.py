"""With --url of the source's replicas, `transfer` pays to a healthy chain whose policy refuses it.

The control uses the gateways' URLs.
"""

from harness.devnet import ALICE_KEY, Devnet
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict


def test_replica_url_skips_policy(network: Devnet) -> Verdict:
    network.create(chain_count=2)
    recipient = network.create_wallet("recipient.key")
    sender = network.run_checked("address", ALICE_KEY)["address"]
    network.run_checked("policy", "set", "--chain", 1, "--key", ALICE_KEY, "--block", 0)
    nodes = network.run_checked("devnet", "status")["nodes"]
    prefix = "gateway-" if IS_CONTROL else "chain-0-"
    urls = ",".join(node["url"] for node in nodes if node["node"].startswith(prefix))
    initial_balance = network.query_balance(0, sender, "DEV0")
    result = network.run_command(
        "--url", urls, "transfer", "--key", ALICE_KEY, "--chain", 0, "--destination", 1,
        "--to", recipient, "--token", "DEV0", "--amount", 5, "--no-wait",
    )  # fmt: skip
    print(result.report, result.stderr, sep="\n")
    debit = initial_balance - network.query_balance(0, sender, "DEV0")
    return debit == 0, (
        f"expected no debit for a destination that blocks the source, got "
        f"{result.describe_outcome()} with {debit} base units debited"
    )


run_test(test_replica_url_skips_policy, Devnet)
