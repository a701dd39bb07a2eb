"""Through a gateway that is cut off from the aggregator, a search discards what every chain has answered.

The gateway's first page has the results, and its second page fails. The command prints only that
error. The control has no partition. Needs root, unshare, ip and nft: it runs in a network namespace of
its own.
"""

import os
import subprocess
import sys
import tomllib

from devnet import Devnet, get_executable, run_main

NAMESPACE_VARIABLE = "IS_IN_OWN_NETWORK_NAMESPACE"
# nft tells the sockets of gateway 0 by this group id.
GATEWAY_GROUP_ID = 54321
DEPLOYMENT = ["--deployment", ".devnet"]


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
    with Devnet(chain_count=2) as devnet:
        recipient = devnet.create_wallet("recipient.key")
        devnet.fund_wallet(recipient, chain=1, issuer=0, amount=5)
        start_nodes_without_supervisor(devnet)
        url = "http://" + read_settings(devnet, "gateway-0", "public_listen_address")[0]
        if not is_control:
            cut_gateway_from_aggregator(devnet)
        result = devnet.run_command("--url", url, "--timeout-seconds", 10, "find-wallet", recipient)
        print(result.report)
        chains = result.report.get("chains")
        return chains == [1], f"expected chain 1 in the report, got chains={chains} and {result.describe_outcome()}"


if NAMESPACE_VARIABLE not in os.environ:
    os.environ[NAMESPACE_VARIABLE] = "1"
    os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv])
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
run_main(run_test, __doc__)
