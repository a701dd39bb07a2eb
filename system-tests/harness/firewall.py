"""Partitions and lossy links. A rule identifies a sender by the Unix group of its process."""

import subprocess
from collections.abc import Iterable, Iterator
from contextlib import contextmanager

from harness.node import Node

FIRST_GROUP_ID = 42000
OPERATOR_GROUP_ID = 0  # of the case's process and its commands


def run_nft(*lines: str) -> None:
    subprocess.run(["nft", "-f", "-"], input="\n".join(lines) + "\n", text=True, check=True)


def assign_group_ids(nodes: Iterable[Node]) -> None:
    for index, node in enumerate(nodes):
        node.group_id = FIRST_GROUP_ID + index


def block_connections(pairs: Iterable[tuple[Node, Node]]) -> None:
    """Drops the packets that each pair's first node sends to the node port of its second."""
    rules = [
        f"add rule inet faults output meta skgid {client.group_id} "
        f"tcp dport {server.config['listen_address'].split(':')[1]} meta mark set 7"
        for client, server in pairs
    ]
    # A packet that the output hook drops is an error for its sender, so the input hook drops it.
    run_nft(
        "add table inet faults",
        "add chain inet faults output { type filter hook output priority 0; }",
        "add chain inet faults input { type filter hook input priority 0; }",
        "add rule inet faults input meta mark 7 drop",
        *rules,
    )


def isolate_gateway(gateway: Node) -> None:
    """Cuts a devnet's gateway off from every other node. Clients still reach it."""
    node_port, public_port = (gateway.config[key].split(":")[1] for key in ("listen_address", "public_listen_address"))
    run_nft(
        "add table inet faults",
        "add chain inet faults output { type filter hook output priority 0; }",
        f"add rule inet faults output tcp dport {node_port} drop",
        f"add rule inet faults output meta skgid {gateway.group_id} tcp sport != {public_port} drop",
    )


def mark_connections(group_ids: Iterable[int]) -> None:
    """Marks each later connection with its client's group, for the rules below. Call it before nodes start."""
    run_nft(
        "add table inet links",
        "add chain inet links marks { type filter hook output priority 0; }",
        "add chain inet links cuts { type filter hook input priority 0; }",
        *(f"add rule inet links marks ct state new meta skgid {it} ct mark set {it}" for it in group_ids),
    )


def match_connections(client_group_id: int | None, server: Node) -> str:
    address, port = server.config["listen_address"].split(":")
    return f"meta l4proto tcp ct mark {client_group_id} ct original ip daddr {address} ct original proto-dst {port}"


def build_one_way_rules(sender: Node, receiver: Node, statement: str = "drop") -> list[str]:
    return [
        f"{match_connections(sender.group_id, receiver)} ct direction original {statement}",
        f"{match_connections(receiver.group_id, sender)} ct direction reply {statement}",
    ]


def build_link_rules(first: Node, second: Node, statement: str = "drop") -> list[str]:
    return build_one_way_rules(first, second, statement) + build_one_way_rules(second, first, statement)


def build_operator_rules(servers: Iterable[Node]) -> list[str]:
    """Returns rules that reset the operator's connections to the node ports of `servers`."""
    return [f"{match_connections(OPERATOR_GROUP_ID, server)} reject with tcp reset" for server in servers]


def build_refusal_rule(server: Node) -> str:
    """Returns a rule that resets new connections to the node port of `server`, and keeps the open ones."""
    address, port = server.config["listen_address"].split(":")
    return f"ip daddr {address} tcp dport {port} tcp flags & (syn|ack) == syn reject with tcp reset"


def add_rules(rules: Iterable[str]) -> None:
    run_nft(*(f"add rule inet links cuts {rule}" for rule in dict.fromkeys(rules)))


def remove_rules() -> None:
    run_nft("flush chain inet links cuts")


@contextmanager
def apply_rules(rules: Iterable[str]) -> Iterator[None]:
    add_rules(rules)
    try:
        yield
    finally:
        remove_rules()
