"""A cross-chain transfer through --url of the source's replicas is paid, but exits with code 3."""

from harness.devnet import ALICE_KEY, Devnet
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict
from harness.waiting import wait_until


def test_replica_url_exit_code(network: Devnet) -> Verdict:
    network.create(chain_count=2)
    recipient = network.create_wallet("recipient.key")
    sender = network.run_checked("address", ALICE_KEY)["address"]
    nodes = network.run_checked("devnet", "status")["nodes"]
    prefix = "gateway-" if IS_CONTROL else "chain-0-"
    urls = ",".join(node["url"] for node in nodes if node["node"].startswith(prefix))
    initial_balance = network.query_balance(0, sender, "DEV0")
    result = network.run_command(
        "--url", urls, "transfer", "--key", ALICE_KEY, "--chain", 0, "--destination", 1,
        "--to", recipient, "--token", "DEV0", "--amount", 5,
    )  # fmt: skip
    print(result.report)
    debit = initial_balance - network.query_balance(0, sender, "DEV0")
    wait_until(lambda: network.query_balance(1, recipient, "DEV0") == debit, 60, "the credit")
    return not (result.exit_code == 3 and debit > 0), (
        "expected exit code 3 only for a transfer that never executes, got "
        f"{result.describe_outcome()} with {debit} base units debited and credited"
    )


run_test(test_replica_url_exit_code, Devnet)
