"""Partitions, wrong clocks and CPU saturation. Partitions need root, and a network namespace with only loopback."""

import asyncio
import random
import socket
import struct
import subprocess
import sys
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from functools import cache

from history_checker.cluster import FIRST_GROUP_ID, Cluster, ClusterError, Node
from history_checker.faults import list_nodes

BASE_RULES = """
add table inet history
flush table inet history
add chain inet history marks { type filter hook output priority 0; }
add chain inet history cuts { type filter hook input priority 0; }
""" + "".join(
    f"add rule inet history marks ct state new meta skgid {group_id} ct mark set {group_id}\n"
    for group_id in range(FIRST_GROUP_ID, FIRST_GROUP_ID + 80)
)
CUT_SECONDS = (0.3, 1, 3, 6, 14, 14)
OPERATOR_MARK = 0  # of the connections of the operator's commands


async def run_nft(script: str) -> None:
    await asyncio.to_thread(subprocess.run, ["nft", "-f", "-"], input=script.encode(), check=True)


@cache
def match_connections(mark: int, server: Node) -> str:
    """Returns the start of a rule for the connections from the host with `mark` to `server`'s node port."""
    address, port = server.read_config()["listen_address"].split(":")
    return (
        f"add rule inet history cuts meta l4proto tcp ct mark {mark} "
        f"ct original ip daddr {address} ct original proto-dst {port}"
    )


def build_one_way_rules(sender: Node, receiver: Node) -> list[str]:
    return [
        f"{match_connections(sender.host.group_id, receiver)} ct direction original drop",
        f"{match_connections(receiver.host.group_id, sender)} ct direction reply drop",
    ]


class NetworkFaults:
    def __init__(self, cluster: Cluster, generator: random.Random) -> None:
        self.cluster = cluster
        self.history = cluster.history
        self.random = generator

    async def install_rules(self) -> None:
        with open("/proc/net/route") as routes:
            if len(routes.readlines()) > 1:
                raise ClusterError(f"partitions need a private network namespace; found {socket.if_nameindex()}")
        await run_nft(BASE_RULES)

    @asynccontextmanager
    async def apply_rules(self, rules: list[str]) -> AsyncIterator[None]:
        await run_nft("\n".join(dict.fromkeys(rules)) + "\n")
        try:
            yield
        finally:
            await run_nft("flush chain inet history cuts\n")

    async def inject_partition(self) -> None:
        await (self._cut_zone() if self.random.random() < 0.35 else self._cut_leader())

    async def _cut_zone(self) -> None:
        """Cuts a zone off from all other nodes, in one direction or both. Clients and the operator still reach it."""
        nodes, rules = list_nodes(self.cluster.choose_zone()), []
        others = [node for node in self.cluster.list_nodes() if node not in nodes]
        direction = self.random.choice(["inbound", "outbound", "both", "both"])
        for node in nodes:
            for other in others:
                rules += build_one_way_rules(node, other) if direction != "inbound" else []
                rules += build_one_way_rules(other, node) if direction != "outbound" else []
        with self.history.record_event("fault", f"cut_zone_{direction}", nodes=[node.name for node in nodes]):
            async with self.apply_rules(rules):
                await asyncio.sleep(self.random.choice(CUT_SECONDS))

    async def _cut_leader(self) -> None:
        """Cuts a leader off from some of the nodes, in one direction or both. Clients still reach it."""
        cluster = self.cluster
        group = "aggregator" if self.random.random() < 0.3 else f"chain-{self.random.choice(cluster.chains[:3])}"
        if (leader := await cluster.find_leader(group)) is None:
            return
        others = [node for node in cluster.list_nodes() if node.host != leader.host]
        peers = [node for node in others if node.group == group]
        hub_prefix = "chain" if group == "aggregator" else "aggregator"
        scopes = {"peers": peers, "one_peer": peers[:1], "all": others}
        for prefix in (hub_prefix, "gateway", *(["checker", "relayer"] if group != "aggregator" else [])):
            scopes[prefix] = [node for node in others if node.name.startswith(prefix)]
        scopes["peers_and_hub"] = peers + scopes[hub_prefix]
        for prefix in ("relayer", "checker", "aggregator") if group != "aggregator" else ():
            scopes[f"some_{prefix}s"] = self.random.sample(scopes[prefix], max(0, len(scopes[prefix]) - 1))
        scopes["random"] = [node for node in others if self.random.random() < 0.4]
        scope, direction = self.random.choice(list(scopes)), self.random.choice(["inbound", "outbound", "both"])
        rules = [f"{match_connections(OPERATOR_MARK, leader)} reject with tcp reset"]
        try:
            for node in scopes[scope]:
                rules += build_one_way_rules(leader, node) if direction != "inbound" else []
                rules += build_one_way_rules(node, leader) if direction != "outbound" else []
        except FileNotFoundError:
            return  # The operator has removed a checker meanwhile.
        details = {"nodes": [leader.name], "others": [node.name for node in scopes[scope]]}
        with self.history.record_event("fault", f"cut_{group.split('-')[0]}_{scope}_{direction}", **details):
            async with self.apply_rules(rules):
                await asyncio.sleep(self.random.choice(CUT_SECONDS))

    async def inject_wrong_clock(self) -> None:
        """Steps the wall clock of one aggregator host and of one other host, and later steps them back."""
        hosts = [self.random.choice(self.cluster.list_nodes(prefix)).host for prefix in ("aggregator", "chain")]
        offsets = [self.random.choice([-1, 1]) * self.random.choice([3, 40, 600, 7200, 400 * 86400]) for _ in hosts]
        with self.history.record_event("fault", "wrong_clock", hosts=[host.name for host in hosts], offsets=offsets):
            for values in (offsets, [0, 0]):
                for host, seconds in zip(hosts, values, strict=True):
                    with (host.directory / "clock_offset").open("r+b") as file:
                        file.write(struct.pack("<qq", 0, seconds))
                await asyncio.sleep(self.random.uniform(3, 15) if any(values) else 0)

    @asynccontextmanager
    async def saturate_cpus(self) -> AsyncIterator[None]:
        """Runs busy loops on this process's CPUs, and records the sequencers' metrics on overload."""
        spinners = [subprocess.Popen([sys.executable, "-c", "while True: pass"]) for _ in range(5)]
        try:
            with self.history.record_event("fault", "overload") as details:
                yield
                replies = [
                    await self.cluster.fetch_monitoring(node, "metrics") for node in self.cluster.list_nodes("chain")
                ]
                lines = [line for _, text in replies for line in text.splitlines()]
                details["metrics"] = [line for line in lines if "overload" in line and not line.startswith("#")]
        finally:
            for spinner in spinners:
                spinner.kill()
                spinner.wait()
