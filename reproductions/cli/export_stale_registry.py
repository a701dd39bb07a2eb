"""With one of two gateways partitioned, `export` exits 0 with a file that `audit` refuses.

Gateway 0 is cut off from all other nodes, but clients reach it. The operator then changes a quota.
The export takes its epochs from gateway 1, and its registry from gateway 0. The control has the
partition, and changes the quota before it. Needs root, unshare, ip and nft: it runs in a network
namespace of its own.
"""

import os
import subprocess
import sys
import time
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


def run_test(is_control):
    with Devnet(chain_count=2) as devnet:
        start_nodes_without_supervisor(devnet)
        change = [*DEPLOYMENT, "operator", "set-quota", 1, "--exits-per-second", 30_000]
        if is_control:
            devnet.run_checked(*change)
        partition_gateway(devnet)
        if not is_control:
            devnet.run_checked(*change)
        # An idle chain certifies an epoch every 3 s.
        time.sleep(4)
        export = devnet.run_command(*DEPLOYMENT, "export", "--chain", 0, "--output-file", "chain-0.export")
        audit = devnet.run_command(*DEPLOYMENT, "audit", "chain-0.export")
        print(export.report, audit.report.get("error"), sep="\n")
        return audit.exit_code != 6, (
            f"expected an honest chain's export to pass, got {export.describe_outcome()} from "
            f"export and {audit.describe_outcome()} from audit"
        )


if NAMESPACE_VARIABLE not in os.environ:
    os.environ[NAMESPACE_VARIABLE] = "1"
    os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv])
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
run_main(run_test, __doc__)
