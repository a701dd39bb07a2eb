"""API-2, REC-12: a chain that reaches only a gateway that missed a recovery serves a credit from after the cut.

A member's hosts and one gateway keep running, partitioned from the operator's other nodes, which lose every disk and
recover. All reads follow `accept-loss`, while the partition lasts. With --control both sides reach the gateway.
With --force, two of the three gateways are beside the member, and the command has `--force`. It may then fail.
With --replaced, those two run on at the old addresses of hosts that the recovery replaces.
"""

import signal
import sys

from harness.api import encode_operation
from harness.deployment import MEMBER_GROUP_ID, Deployment
from harness.firewall import run_nft
from harness.hosts import ADDRESS_PREFIX, HOSTS
from harness.node import Node
from harness.runner import run_test
from harness.verdict import IS_CONTROL, HarnessError, Verdict, log
from harness.waiting import poll_until

AMOUNT, READ_SECONDS = 900_000, 20


def restart_gateway_in_member_group(network: Deployment, gateway: Node):
    """Its state directory is outside the host's data, which the recovery deletes."""
    gateway.stop()
    state_directory = network.directory / gateway.name
    state_directory.mkdir()
    arguments = [network.binary, "node", "--config", gateway.config_file, "--state-directory", state_directory]
    network.start_process(arguments, network.directory / f"{gateway}.log", MEMBER_GROUP_ID)


def admit_member_with_stable_leader(network: Deployment):
    """Prevents elections on a loaded machine, because a new sequencer serves no read until it reaches the aggregator."""
    start_host = network.start_host

    def configure_and_start_host(name, prefix=()):
        for path in network.get_host_path(name, "bundle").glob("nodes/*/node.toml"):
            path.write_text(f"{path.read_text()}\n[chain.replication]\nelection_timeout_ms = 60_000\n")
        start_host(name)

    network.start_host = configure_and_start_host
    return network.admit_member()[0]


def partition_member_group(network: Deployment, gateway_addresses, shared_nodes):
    """Drops the packets between MEMBER_GROUP_ID, which has `gateway_addresses`, and all others but `shared_nodes`."""

    def format_set(addresses):
        return "ip daddr . tcp dport { " + ", ".join(address.replace(":", " . ") for address in addresses) + " }"

    member_addresses = [f"{ADDRESS_PREFIX}{suffix}:7000" for suffix in (11, 12, 13)] + gateway_addresses
    nodes = [node for node in network.list_nodes() if node.host in HOSTS and node not in shared_nodes]
    operator_addresses = {node.config["listen_address"] for node in nodes}.difference(gateway_addresses)
    rules = f"""table inet faults {{
        chain output {{ type filter hook output priority 0;
            meta skgid {MEMBER_GROUP_ID} {format_set(operator_addresses)} meta mark set 7
            meta skgid != {MEMBER_GROUP_ID} {format_set(member_addresses)} meta mark set 7
        }}
        chain input {{ type filter hook input priority 0; meta mark 7 drop; }}
    }}\n"""
    run_nft(rules)


def replace_hosts(network: Deployment, gateways):
    """The new machines keep the hosts' names, and the old processes of `gateways` keep running."""
    for suffix, gateway in enumerate(gateways, 21):
        host, address = gateway.host, f"{ADDRESS_PREFIX}{suffix}"
        network.run_checked("deploy", "replace-host", host, "--address", address, "--listen-address", address)
    for name in HOSTS:
        network.copy_bundle(name)


def recover_nodes(network: Deployment, nodes):
    """Returns whether `accept-loss` has succeeded."""
    public_key = network.add_key("aggregator")
    for name in HOSTS:
        network.delete_data(name)
        network.copy_bundle(name)
        exit_code, result = network.restore_host(name, "backup")
        if exit_code != 0:
            raise HarnessError(f"`host restore` on {name} exited with {exit_code}: {result}")
    for node in nodes:
        node.start()
    options = ["--force", "--timeout-seconds", 20] if "--force" in sys.argv else []
    exit_code, result = network.run_command(
        "operator", "accept-loss", "--public-key", public_key, "--deployment", network.deployment, *options
    )
    log("accept-loss:", exit_code, result)
    if exit_code != 0 and not (options and "a majority of the gateways" in str(result)):
        raise HarnessError(f"`accept-loss` exited with {exit_code}: {result}")
    return exit_code == 0


def test_recovery(network: Deployment) -> Verdict:
    network.create(is_supervised=False)
    is_replaced = "--replaced" in sys.argv and not IS_CONTROL
    gateways = network.list_nodes("gateway")[-2 if "--force" in sys.argv or is_replaced else -1 :]
    gateway_addresses = []
    for gateway in [] if IS_CONTROL else gateways:
        restart_gateway_in_member_group(network, gateway)
        gateway_addresses += [gateway.config[key] for key in ("listen_address", "public_listen_address")]
    network.run_checked("deploy", "wait")
    chain = admit_member_with_stable_leader(network)
    network.send_transfers(0, chain, 1)
    network.run_checked("deploy", "backup", "--output-directory", "backup")
    # One follower alone cannot confirm that a slow leader is silent.
    follower = network.wait_for_leader(f"chain-{chain}")[1]
    network.stop_hosts([follower.host])
    network.call_checked("Submit", encode_operation(network.sign_withdrawal(0, chain, AMOUNT)))
    if not poll_until(lambda: network.get_balance(chain, 1) == AMOUNT + 1, 30):
        raise HarnessError("the transfer after the cut was not credited within 30 s")

    lost_nodes = [node for node in network.list_nodes() if node.host in HOSTS and node not in gateways]
    log(network.describe_replicas(chain))
    network.signal_nodes(lost_nodes, signal.SIGKILL)
    if is_replaced:
        replace_hosts(network, gateways)
    partition_member_group(network, gateway_addresses, gateways if IS_CONTROL else [])
    if not recover_nodes(network, lost_nodes + (gateways if is_replaced else [])):
        return True, "expected no response from the lost history after accept-loss; got no success of that command"

    def is_lost_credit_served():
        request = {"destination": chain, "source": 0, "position": 1}
        for suffix in (11, 12, 13):
            response = network.call("IsClaimed", request, f"{ADDRESS_PREFIX}{suffix}:10000", 5)
            log(response.get("error") or response.get("claimed"))
            if response.get("claimed"):
                return True
        return False

    is_served = poll_until(is_lost_credit_served, READ_SECONDS, 1)
    outcome = "IsClaimed with the lost credit" if is_served else "none"
    return not is_served, f"expected no response from the lost history after accept-loss; got {outcome}"


run_test(test_recovery, Deployment)
