"""A payout starts although it has read a policy that refuses one of its rows, and can never finish.

Chain 2 blocks chain 0. The command's gateway is cut off from the aggregator until the command has made
its checks. The refusal is replaced by "cannot ask the aggregator", which only defers that row. The
control has no partition. Needs root, unshare, ip and nft: it runs in a network namespace of its own.
"""

import os
import subprocess
import sys
import tomllib
from contextlib import suppress

from devnet import ALICE_KEY, Devnet, collect_result, get_executable, run_main

NAMESPACE_VARIABLE = "IS_IN_OWN_NETWORK_NAMESPACE"
# nft tells the sockets of gateway 0 by this group id.
GATEWAY_GROUP_ID = 54321
DEPLOYMENT = ["--deployment", ".devnet"]
PARTITION_SECONDS = 25


def start_nodes_without_supervisor(devnet):
    devnet.run_checked("devnet", "down")
    for config in (devnet.directory / ".devnet/nodes").glob("*/node.toml"):
        group = GATEWAY_GROUP_ID if config.parent.name == "gateway-0" else None
        command = [get_executable(), "node", "--config", config]
        devnet.processes.append(subprocess.Popen(command, group=group, stderr=subprocess.DEVNULL))
    devnet.run_checked(*DEPLOYMENT, "certificate", "--chain", 0)


def read_settings(devnet, node_pattern, key):
    configs = (devnet.directory / ".devnet/nodes").glob(f"{node_pattern}/node.toml")
    return [tomllib.loads(config.read_text())[key] for config in configs]


def cut_gateway_from_aggregator(devnet):
    ports = ", ".join(address.rsplit(":", 1)[1] for address in read_settings(devnet, "aggregator-*", "listen_address"))
    rules = f"""table inet partition {{ chain output {{
        type filter hook output priority 0;
        meta skgid {GATEWAY_GROUP_ID} tcp dport {{ {ports} }} drop
    }}
    }}"""
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


def run_test(is_control):
    with Devnet(chain_count=3) as devnet:
        recipient = devnet.create_wallet("recipient.key")
        devnet.run_checked("policy", "set", "--chain", 2, "--key", ALICE_KEY, "--block", 0)
        devnet.write_payout_file("payouts.csv", [(chain, recipient, "DEV0", 7) for chain in (1, 2)])
        start_nodes_without_supervisor(devnet)
        url = "http://" + read_settings(devnet, "gateway-0", "public_listen_address")[0]
        if not is_control:
            cut_gateway_from_aggregator(devnet)
        command = ["--url", url, "transfer", "--key", ALICE_KEY, "--chain", 0, "--file", "payouts.csv"]
        process = devnet.start_command(*command)
        with suppress(subprocess.TimeoutExpired):
            process.wait(PARTITION_SECONDS)
        if not is_control:
            subprocess.run(["nft", "delete", "table", "inet", "partition"], check=True)
        result = collect_result(process)
        print(result.report)
        report = devnet.run_checked(*DEPLOYMENT, "balance", "--chain", 1, "--token", "DEV0", recipient)
        credit = int(report["balances"][0]["base_units"])
        return credit == 0, (
            f"expected a refusing policy to pay nothing, got {credit} base units paid and {result.describe_outcome()}"
        )


if NAMESPACE_VARIABLE not in os.environ:
    os.environ[NAMESPACE_VARIABLE] = "1"
    os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv])
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
run_main(run_test, __doc__)
