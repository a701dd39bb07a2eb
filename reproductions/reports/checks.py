"""Checks of a cluster against what a load was told, a subscriber, and set-up steps that several tests share."""

import http.client
import json
import random
import signal
import struct
import subprocess
from collections import Counter

from harness import INITIAL_BALANCE, RECIPIENTS, HarnessError, build_receipt_request, poll_until, wait_until

SHORT_RETENTION = """[settings.chain.replication]
flush_interval_bytes = 200000
min_flush_interval_ms = 500
retained_log_bytes = 100000
"""


def fetch_balances(cluster, chain, addresses):
    response, _ = cluster.call_until_final("GetBalances", {"chain": chain, "wallets": addresses})
    wallets = (response or {}).get("wallets", [])
    return Counter({it["wallet"]: sum(int(row["amount"]) for row in it.get("balances", [])) for it in wallets})


def list_violations(cluster, *loads):
    """Compares a sample of the stopped loads' receipts, and every balance, with what the loads were told."""
    receipts = [(operation, encoded) for load in loads for operation, encoded, _ in load.receipts]
    violations = [f"a withdrawal got {error}" for load in loads for _, error in load.errors]
    if not receipts:
        raise HarnessError("the load has no receipt")
    for operation, encoded in random.sample(receipts, min(len(receipts), 100)):
        response, error = cluster.call_until_final("GetReceipt", build_receipt_request(operation), 10)
        if (response or {}).get("encoded") != encoded:
            return [*violations, f"the receipt of {operation.transfer_id} is {error or 'different'}"]
    senders = [wallet.address for wallet in cluster.wallets]
    expected = [Counter(dict.fromkeys(senders, INITIAL_BALANCE)) for _ in range(cluster.chain_count)]
    for operation, _ in receipts:
        for output in operation.outputs:
            expected[operation.chain][operation.sender] -= output.amount
            expected[output.destination][output.recipient] += output.amount
    for chain, balances in enumerate(expected):
        if not poll_until(lambda: fetch_balances(cluster, chain, senders + RECIPIENTS) == balances, 20, 0.5):
            violations.append(f"the balances of chain {chain} differ from the receipts")
    return violations


def summarize_violations(violations, expected, details):
    return not violations, f"expected {expected}; got {violations[:3] or 'that'}, {details}"


def promote_replica(cluster, group, node):
    """Restarts the leader of `group` beside a paused third replica until `node` leads, so that reads come from its data."""
    for _ in range(12):
        cluster.wait_until_ready()
        leader, *followers = cluster.wait_for_leader(group)
        if leader is node:
            return
        (third_replica,) = (it for it in followers if it is not node)
        third_replica.send_signal(signal.SIGSTOP)
        leader.stop(signal.SIGTERM)
        third_replica.send_signal(signal.SIGCONT)
        leader.start()
    raise HarnessError(f"{node.name} has not become the leader")


def read_subscription(address, method, request, timeout_seconds=20):
    """Yields each message of a Connect stream. The last may hold an `error`."""
    connection = http.client.HTTPConnection(address, timeout=timeout_seconds)
    try:
        body = json.dumps(request).encode()
        headers = {"content-type": "application/connect+json"}
        connection.request(
            "POST", f"/buttonwood.v1.Buttonwood/{method}", struct.pack(">BI", 0, len(body)) + body, headers
        )
        reply = connection.getresponse()
        while header := reply.read(5):
            yield json.loads(reply.read(struct.unpack(">BI", header)[1]))
    except (OSError, http.client.HTTPException) as error:
        yield {"error": type(error).__name__}
    finally:
        connection.close()


def require_own_namespace():
    links = json.loads(subprocess.run(["ip", "-json", "link", "show", "up"], capture_output=True, check=True).stdout)
    if [link["ifname"] for link in links if link] != ["lo"]:
        raise HarnessError("run this test under `unshare -n`, with only `lo` up")


def limit_bandwidth(nodes, rate_mbit, is_shared=False, limits_replies=False):
    """Limits what each host receives on the peer ports of `nodes`, with a queue of 60 ms. Clients and monitoring are exempt.

    With `is_shared` all hosts share one link, and with `limits_replies` it limits what those ports send instead.
    It needs root, and a network namespace of its own.
    """
    require_own_namespace()
    commands = ["ip link set lo mtu 1500 gso_max_size 1500", "tc qdisc add dev lo root handle 1: htb"]
    groups = (
        [nodes] if is_shared else [[it for it in nodes if it.host == host] for host in {node.host for node in nodes}]
    )
    address_field, port_field = ("src", "sport") if limits_replies else ("dst", "dport")
    for number, group in enumerate(groups, 1):
        commands.append(f"tc class add dev lo parent 1: classid 1:{number} htb rate {rate_mbit}mbit quantum 1500")
        commands.append(f"tc qdisc add dev lo parent 1:{number} bfifo limit {int(rate_mbit * 7500)}")
        for address, port in (node.config["listen_address"].split(":") for node in group):
            matches = f"match ip {address_field} {address} match ip {port_field} {port} 0xffff"
            commands.append(f"tc filter add dev lo parent 1: protocol ip prio 1 u32 {matches} flowid 1:{number}")
    for command in commands:
        subprocess.run(command.split(), check=True)


def remove_bandwidth_limit():
    subprocess.run("tc qdisc del dev lo root".split(), check=True)


def count_limited_bytes():
    output = subprocess.run("tc -json -statistics qdisc show dev lo".split(), capture_output=True, check=True).stdout
    return sum(queue["bytes"] for queue in json.loads(output) if queue["kind"] == "bfifo")


def wait_for_log_line(node, text, timeout_seconds, min_count=1):
    wait_until(lambda: node.read_log().count(text) >= min_count, timeout_seconds, f"`{text}` in the log of {node.name}")
