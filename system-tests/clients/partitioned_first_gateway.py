"""The command line depends on its first gateway, although that is partitioned and the second is healthy.

Gateway 0 is cut off from all other nodes, but clients reach it. The operator then lists the token NEW.

By default:      `policy set --refuse DEV1` exits 0, and makes the chain refuse NEW as well.
With --transfer: the repeat of an executed transfer of NEW gets a final error.
With --search:   `find-wallet` never asks gateway 1, and names every healthy chain as unanswered.

The control has no partition.
"""

import sys

from harness.devnet import ALICE_KEY, Devnet
from harness.firewall import isolate_gateway
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict

TRANSFER_ID = "ab" * 16
DEPLOYMENT = ["--deployment", ".devnet"]


def check_policy_change(network: Devnet, transfer, _recipient):
    change = network.run_command(*DEPLOYMENT, "policy", "set", "--chain", 1, "--key", ALICE_KEY, "--refuse", "DEV1")
    result = network.run_command("--url", network.status["gateways"][1], *transfer)
    print(change.report, result.report, sep="\n")
    return result.exit_code == 0, (
        f"expected chain 1 to accept NEW after `--refuse DEV1`, got {change.describe_outcome()} "
        f"from policy set and {result.describe_outcome()} from a transfer of NEW"
    )


def check_repeated_transfer(network: Devnet, transfer, _recipient):
    result = network.run_command(*DEPLOYMENT, *transfer, "--id", TRANSFER_ID)
    print(result.report)
    return result.exit_code in (0, 4), (
        f"expected exit code 0 or 4 for the repeat of a settled transfer, got {result.describe_outcome()}"
    )


def check_search(network: Devnet, _transfer, recipient):
    result = network.run_command(*DEPLOYMENT, "find-wallet", recipient)
    print(result.report)
    chains = result.report.get("chains")
    return chains == [1], f"expected the chains [1], got {chains} and {result.describe_outcome()}"


def test_partitioned_first_gateway(network: Devnet) -> Verdict:
    network.create(chain_count=2)
    recipient = network.create_wallet("recipient.key")
    signer = ["--key", ALICE_KEY, "--chain", 0]
    network.run_checked("token", "create", *signer, "--index", 1, "--amount", "100base")
    network.restart_unsupervised()
    network.run_checked(*DEPLOYMENT, "certificate", "--chain", 0)
    if not IS_CONTROL:
        isolate_gateway(network.get_node("gateway-0"))
    network.run_checked(*DEPLOYMENT, "operator", "list-token", "0:1", "--symbol", "NEW", "--decimals", 0)
    transfer = ["transfer", *signer, "--destination", 1, "--to", recipient, "--token", "NEW", "--amount", 1]
    network.run_checked("--url", network.status["gateways"][1], *transfer, "--id", TRANSFER_ID)
    return check_promise(network, transfer, recipient)


check_promise = check_policy_change
for option, function in [("--transfer", check_repeated_transfer), ("--search", check_search)]:
    if option in sys.argv:
        check_promise = function
run_test(test_partitioned_first_gateway, Devnet)
