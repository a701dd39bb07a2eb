"""On a 10 Mbit/s link, `export --all-chains` of 24 healthy chains writes no epoch at all.

The command runs behind a veth pair that `tc` limits. The control exports the same chains over the
same link, one after another.
"""

import json
import os
import subprocess
from urllib.parse import urlparse

from harness.devnet import ALICE_KEY, Devnet
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict
from harness.waiting import wait_until

CHAIN_COUNT = 24
# Gives each chain a little more than one page of 2 MiB.
ROWS_PER_CHAIN = 10_000
LINK_RATE = "10mbit"
GATEWAY_ADDRESS, CLIENT_ADDRESS = "10.99.0.1", "10.99.0.2"


def create_history(network: Devnet):
    recipient = network.create_wallet("recipient.key")
    for chain in range(CHAIN_COUNT):
        row = ((chain + 1) % CHAIN_COUNT, recipient, f"DEV{chain}", "1base")
        network.write_payout_file("payouts.csv", [row] * ROWS_PER_CHAIN)
        network.run_checked("transfer", "--key", ALICE_KEY, "--chain", chain, "--file", "payouts.csv")


def expose_gateway(network: Devnet):
    """Returns the URL of gateway 0 on the veth pair."""
    network.run_checked("devnet", "down")
    config = network.directory / ".devnet/nodes/gateway-0/node.toml"
    prefix = 'public_listen_address = "'
    config.write_text(config.read_text().replace(f"{prefix}127.0.0.1", f"{prefix}0.0.0.0"))
    network.start()
    return f"http://{GATEWAY_ADDRESS}:{urlparse(network.status['gateways'][0]).port}"


def create_client_namespace(network: Devnet):
    """Returns the command prefix that enters the namespace behind the limited link."""
    holder = subprocess.Popen(["unshare", "--net", "sleep", "600"])
    network.processes.append(holder)
    own_namespace = os.readlink("/proc/self/ns/net")
    wait_until(lambda: os.readlink(f"/proc/{holder.pid}/ns/net") != own_namespace, 60, "unshare")
    prefix = f"nsenter --target {holder.pid} --net"
    for command in (
        f"ip link add gateway type veth peer name client netns {holder.pid}",
        f"ip address add {GATEWAY_ADDRESS}/24 dev gateway",
        "ip link set gateway up",
        f"tc qdisc add dev gateway root tbf rate {LINK_RATE} burst 64kb latency 50ms",
        f"{prefix} ip address add {CLIENT_ADDRESS}/24 dev client",
        f"{prefix} ip link set client up",
    ):
        subprocess.run(command.split(), check=True)
    return prefix.split()


def test_export_slow_link(network: Devnet) -> Verdict:
    network.create(chain_count=CHAIN_COUNT)
    url = expose_gateway(network)
    create_history(network)
    command = [*create_client_namespace(network), network.binary, "--json", "--url", url]
    command += ["--network", network.network_id, "export"]
    directory = network.directory / "exports"
    directory.mkdir()
    if IS_CONTROL:
        option_lists = [
            ["--chain", str(chain), "--output-file", directory / f"{chain}.export"] for chain in range(CHAIN_COUNT)
        ]
    else:
        option_lists = [["--all-chains", "--output-directory", directory]]
    for options in option_lists:
        process = subprocess.run(list(map(str, [*command, *options])), capture_output=True, text=True)
    print(process.stderr.splitlines()[-1], json.loads(process.stdout).get("error"), sep="\n")
    export_count = len(list(directory.glob("*.export")))
    byte_count = sum(path.stat().st_size for path in directory.iterdir())
    return export_count == CHAIN_COUNT, (
        f"expected {CHAIN_COUNT} exports, got {export_count}, with {byte_count} bytes written "
        f"and exit code {process.returncode}"
    )


run_test(test_export_slow_link, Devnet)
