"""Limited bandwidth and packet delay on loopback."""

import json
import subprocess
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path

from harness.node import Node


def limit_bandwidth(nodes: Sequence[Node], rate_mbit: float, is_shared: bool = False) -> None:
    """Limits what each host receives on the node ports of `nodes`, with a queue of 60 ms.

    With `is_shared` all hosts share one link. Clients and monitoring are exempt.
    """
    commands = ["ip link set lo mtu 1500 gso_max_size 1500", "tc qdisc add dev lo root handle 1: htb"]
    links: dict[str, list[Node]] = {}
    for node in nodes:
        links.setdefault("" if is_shared else node.host, []).append(node)
    for number, link_nodes in enumerate(links.values(), 1):
        commands.append(f"tc class add dev lo parent 1: classid 1:{number} htb rate {rate_mbit}mbit quantum 1500")
        commands.append(f"tc qdisc add dev lo parent 1:{number} bfifo limit {int(rate_mbit * 7500)}")
        for address, port in (node.config["listen_address"].split(":") for node in link_nodes):
            matches = f"match ip dst {address} match ip dport {port} 0xffff"
            commands.append(f"tc filter add dev lo parent 1: protocol ip prio 1 u32 {matches} flowid 1:{number}")
    for command in commands:
        subprocess.run(command.split(), check=True)


def remove_bandwidth_limit() -> None:
    subprocess.run("tc qdisc del dev lo root".split(), check=True)


def count_limited_bytes() -> int:
    output = subprocess.run("tc -json -statistics qdisc show dev lo".split(), capture_output=True, check=True).stdout
    return sum(queue["bytes"] for queue in json.loads(output) if queue["kind"] == "bfifo")


@contextmanager
def run_delay_queues(directory: Path, delays_ms: Sequence[int]) -> Iterator[None]:
    """Delays each packet whose mark is in `delays_ms` by that many milliseconds. It needs iptables with NFQUEUE."""
    executable = directory / "packet_delay"
    subprocess.run(["gcc", "-O2", "-o", executable, Path(__file__).with_name("packet_delay.c")], check=True)
    with subprocess.Popen([executable, *map(str, delays_ms)]) as process:
        try:
            for delay_ms in delays_ms:  # The table `security` follows the chain that sets the marks.
                rule = f"iptables -t security -A INPUT -m mark --mark {delay_ms} -j NFQUEUE --queue-num {delay_ms}"
                subprocess.run(rule.split(), check=True)
            yield
        finally:
            process.kill()
