"""The command line depends on its first gateway, although that is partitioned and the second is healthy.

Gateway 0 is cut off from all other nodes, but clients reach it. The operator then lists the token NEW.

By default:      `policy set --refuse DEV1` exits 0, and makes the chain refuse NEW as well.
With --transfer: the repeat of an executed transfer of NEW gets a final error.
With --search:   `find-wallet` never asks gateway 1, and names every healthy chain as unanswered.

The control has no partition. Needs root, unshare, ip and nft: it runs in a network namespace of its own.
"""

import os
import subprocess
import sys
import tomllib

from devnet import ALICE_KEY, Devnet, get_executable, run_main

NAMESPACE_VARIABLE = "IS_IN_OWN_NETWORK_NAMESPACE"
# nft identifies the sockets of gateway 0 by this group id.
GATEWAY_GROUP_ID = 54321
TRANSFER_ID = "ab" * 16
DEPLOYMENT = ["--deployment", ".devnet"]


def start_nodes_without_supervisor(devnet):
    devnet.run_checked("devnet", "down")
    for config in (devnet.directory / ".devnet/nodes").glob("*/node.toml"):
        group = GATEWAY_GROUP_ID if config.parent.name == "gateway-0" else None
        command = [get_executable(), "node", "--config", config]
        devnet.processes.append(subprocess.Popen(command, group=group, stderr=subprocess.DEVNULL))
    devnet.run_checked(*DEPLOYMENT, "certificate", "--chain", 0)


def partition_gateway(devnet):
    config = tomllib.loads((devnet.directory / ".devnet/nodes/gateway-0/node.toml").read_text())
    node_port, public_port = (config[key].rsplit(":", 1)[1] for key in ("listen_address", "public_listen_address"))
    rules = f"""table inet partition {{ chain output {{
        type filter hook output priority 0;
        tcp dport {node_port} drop
        meta skgid {GATEWAY_GROUP_ID} tcp sport != {public_port} drop
    }}
    }}"""
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


def check_policy_change(devnet, transfer, _recipient):
    change = devnet.run_command(*DEPLOYMENT, "policy", "set", "--chain", 1, "--key", ALICE_KEY, "--refuse", "DEV1")
    result = devnet.run_command("--url", devnet.status["gateways"][1], *transfer)
    print(change.report, result.report, sep="\n")
    return result.exit_code == 0, (
        f"expected chain 1 to accept NEW after `--refuse DEV1`, got {change.describe_outcome()} "
        f"from policy set and {result.describe_outcome()} from a transfer of NEW"
    )


def check_repeated_transfer(devnet, transfer, _recipient):
    result = devnet.run_command(*DEPLOYMENT, *transfer, "--id", TRANSFER_ID)
    print(result.report)
    return result.exit_code in (0, 4), (
        f"expected exit code 0 or 4 for the repeat of a settled transfer, got {result.describe_outcome()}"
    )


def check_search(devnet, _transfer, recipient):
    result = devnet.run_command(*DEPLOYMENT, "find-wallet", recipient)
    print(result.report)
    chains = result.report.get("chains")
    return chains == [1], f"expected the chains [1], got {chains} and {result.describe_outcome()}"


def run_test(is_control):
    with Devnet(chain_count=2) as devnet:
        recipient = devnet.create_wallet("recipient.key")
        signer = ["--key", ALICE_KEY, "--chain", 0]
        devnet.run_checked("token", "create", *signer, "--index", 1, "--amount", "100base")
        start_nodes_without_supervisor(devnet)
        if not is_control:
            partition_gateway(devnet)
        devnet.run_checked(*DEPLOYMENT, "operator", "list-token", "0:1", "--symbol", "NEW", "--decimals", 0)
        transfer = ["transfer", *signer, "--destination", 1, "--to", recipient, "--token", "NEW", "--amount", 1]
        devnet.run_checked("--url", devnet.status["gateways"][1], *transfer, "--id", TRANSFER_ID)
        return check_promise(devnet, transfer, recipient)


if NAMESPACE_VARIABLE not in os.environ:
    os.environ[NAMESPACE_VARIABLE] = "1"
    os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv])
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
check_promise = check_policy_change
for option, function in [("--transfer", check_repeated_transfer), ("--search", check_search)]:
    if option in sys.argv:
        sys.argv.remove(option)
        check_promise = function
run_main(run_test, __doc__)
