"""A payout starts although it has read a policy that refuses one of its rows, and can never finish.

Chain 2 blocks chain 0. The command's gateway is cut off from the aggregator until the command has made
its checks. The refusal is replaced by "cannot ask the aggregator", which only defers that row. The
control has no partition.
"""

import subprocess
import tomllib
from contextlib import suppress

from harness.devnet import ALICE_KEY, Devnet
from harness.firewall import run_nft
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict
from harness.workspace import collect_result

DEPLOYMENT = ["--deployment", ".devnet"]
PARTITION_SECONDS = 25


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


def test_payout_ignores_known_refusal(network: Devnet) -> Verdict:
    network.create(chain_count=3)
    recipient = network.create_wallet("recipient.key")
    network.run_checked("policy", "set", "--chain", 2, "--key", ALICE_KEY, "--block", 0)
    network.write_payout_file("payouts.csv", [(chain, recipient, "DEV0", 7) for chain in (1, 2)])
    network.restart_unsupervised()
    network.run_checked(*DEPLOYMENT, "certificate", "--chain", 0)
    url = "http://" + read_settings(network, "gateway-0", "public_listen_address")[0]
    if not IS_CONTROL:
        cut_gateway_from_aggregator(network)
    command = ["--url", url, "transfer", "--key", ALICE_KEY, "--chain", 0, "--file", "payouts.csv"]
    process = network.start_command(*command)
    with suppress(subprocess.TimeoutExpired):
        process.wait(PARTITION_SECONDS)
    if not IS_CONTROL:
        subprocess.run(["nft", "delete", "table", "inet", "partition"], check=True)
    result = collect_result(process)
    print(result.report)
    report = network.run_checked(*DEPLOYMENT, "balance", "--chain", 1, "--token", "DEV0", recipient)
    credit = int(report["balances"][0]["base_units"])
    return credit == 0, (
        f"expected a refusing policy to pay nothing, got {credit} base units paid and {result.describe_outcome()}"
    )


run_test(test_payout_ignores_known_refusal, Devnet)
