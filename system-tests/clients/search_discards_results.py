"""Through a gateway that is cut off from the aggregator, a search discards what every chain has answered.

The gateway's first page has the results, and its second page fails. The command prints only that
error. The control has no partition.
"""

import tomllib

from harness.devnet import Devnet
from harness.firewall import run_nft
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict

DEPLOYMENT = ["--deployment", ".devnet"]


def read_settings(network: Devnet, node_pattern, key):
    configs = (network.directory / ".devnet/nodes").glob(f"{node_pattern}/node.toml")
    return [tomllib.loads(config.read_text())[key] for config in configs]


def cut_gateway_from_aggregator(network: Devnet):
    ports = ", ".join(address.rsplit(":", 1)[1] for address in read_settings(network, "aggregator-*", "listen_address"))
    rules = f"""table inet partition {{ chain output {{
        type filter hook output priority 0;
        meta skgid {network.get_node("gateway-0").group_id} tcp dport {{ {ports} }} drop
    }}
    }}"""
    run_nft(rules)


def test_search_discards_results(network: Devnet) -> Verdict:
    network.create(chain_count=2)
    recipient = network.create_wallet("recipient.key")
    network.fund_wallet(recipient, chain=1, issuer=0, amount=5)
    network.restart_unsupervised()
    network.run_checked(*DEPLOYMENT, "certificate", "--chain", 0)
    url = "http://" + read_settings(network, "gateway-0", "public_listen_address")[0]
    if not IS_CONTROL:
        cut_gateway_from_aggregator(network)
    result = network.run_command("--url", url, "--timeout-seconds", 10, "find-wallet", recipient)
    print(result.report)
    chains = result.report.get("chains")
    return chains == [1], f"expected chain 1 in the report, got chains={chains} and {result.describe_outcome()}"


run_test(test_search_discards_results, Devnet)
