"""Packet delay between nodes. It needs `iptables` with the NFQUEUE target, and a private network namespace."""

import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from cluster import Node
from network_faults import build_one_way_rules


@contextmanager
def run_delay_queues(directory: Path, delays_ms: list[int]) -> Iterator[None]:
    """Delays each packet whose mark is in `delays_ms` by that many milliseconds."""
    assert len(Path("/proc/net/route").read_text().splitlines()) <= 1, "the network namespace is not private"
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


def build_link_rules(first: Node, second: Node, statement: str) -> list[str]:
    rules = build_one_way_rules(first, second) + build_one_way_rules(second, first)
    return [rule.removesuffix("drop") + statement for rule in rules]
