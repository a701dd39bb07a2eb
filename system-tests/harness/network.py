"""What a devnet and a deployment have in common: nodes, a client and the operator's commands."""

import random
import signal
import subprocess
import time
from abc import ABC, abstractmethod
from collections.abc import Iterable, Sequence
from pathlib import Path

import psutil

from harness.api import Json
from harness.client import Client
from harness.node import Node, NodeLocation
from harness.verdict import HarnessError
from harness.waiting import wait_until
from harness.workspace import CommandResult, Workspace

NODE_PORT, PUBLIC_PORT = 7000, 10000  # of a member's replicas


class Network(Workspace, Client, ABC):
    def __init__(self, deployment_name: str) -> None:
        Workspace.__init__(self)
        Client.__init__(self)
        self.deployment = self.directory / deployment_name
        self._nodes: dict[str, Node] = {}

    @abstractmethod
    def list_config_files(self, pattern: str) -> list[Path]:
        """Returns the node.toml of each installed node whose name matches the glob `pattern`."""

    @abstractmethod
    def list_log_files(self) -> list[Path]: ...

    @abstractmethod
    def locate_node(self, name: str) -> NodeLocation: ...

    @abstractmethod
    def find_supervisor(self, host: str) -> psutil.Process | None: ...

    def get_node(self, name: str) -> Node:
        return self._nodes.setdefault(name, Node(self, name))

    def list_nodes(self, prefix: str = "") -> list[Node]:
        names = {path.parent.name for path in self.list_config_files(f"{prefix}*")}
        return [self.get_node(name) for name in sorted(names)]

    def list_replicas(self, group: str) -> list[Node]:
        """`group` is "aggregator" or "chain-N"."""
        return [self.get_node(f"{group}-replica-{index}") for index in range(3)]

    def list_replica_process_ids(self, group: str) -> list[int]:
        return [node.get_process().pid for node in self.list_replicas(group)]

    def get_preferred_leader(self, group: str) -> Node:
        replicas = self.list_replicas(group)
        return replicas[int(replicas[0].config[group.split("-")[0]]["replication"]["preferred_leader"])]

    def find_leader(self, group: str) -> Node | None:
        return next((node for node in self.list_replicas(group) if node.fetch_role() == "leader"), None)

    def wait_for_leader(self, group: str) -> list[Node]:
        """Returns the leader, followed by the two followers."""
        leader = wait_until(lambda: self.find_leader(group), 30, f"a leader of {group}")
        return [leader, *(node for node in self.list_replicas(group) if node is not leader)]

    def wait_until_ready(self, timeout_seconds: float = 60) -> None:
        wait_until(lambda: all(node.is_ready() for node in self.list_nodes()), timeout_seconds, "all nodes' /readyz")

    def pin_gateway(self, name: str) -> None:
        self.pinned_gateway = self.get_node(name).public_address

    def start_node_process(self, node: Node, arguments: Sequence[object]) -> "subprocess.Popen[str]":
        return self.start_process([self.binary, *arguments], node.log_file, node.group_id, node.environment)

    def signal_nodes(self, nodes: Sequence[Node], signal_number: int) -> None:
        """Signals nodes that have no supervisor, and waits for the exits that the signal causes."""
        for node in nodes:
            node.process.send_signal(signal_number)
        for node in nodes if signal_number in (signal.SIGKILL, signal.SIGTERM) else ():
            node.process.wait()

    def list_crashes(self) -> list[str]:
        """Returns the plain-text lines of node logs, which only a panic or a failed start writes."""
        return [
            f"{path.parent.name}: {line}"
            for path in self.list_log_files()
            for line in path.read_text(errors="replace").splitlines()
            if line and line[0] != "{"
        ]

    def run_operator(self, *arguments: object) -> Json:
        return self.run_checked("operator", *arguments, "--deployment", self.deployment)

    def retry_operator(self, *arguments: object, timeout_seconds: float = 100) -> Json:
        """Repeats an operator's command, with a timeout of 6 s, until it exits with 0."""
        deadline = time.monotonic() + timeout_seconds
        while time.monotonic() < deadline:
            exit_code, report = self.run_command(
                "operator", *arguments, "--deployment", self.deployment, timeout_seconds=6
            )
            if exit_code == 0:
                return report
            time.sleep(random.uniform(0.1, 0.8))
        raise HarnessError(f"`operator {' '.join(map(str, arguments))}` failed for {timeout_seconds} s")

    def add_key(self, holder: str, deployment: Path | None = None) -> str:
        """Returns the new public key."""
        options = ("--key-file", f"key-{random.getrandbits(32)}.key", "--deployment", deployment or self.deployment)
        return str(self.run_checked("add-key", holder, *options)["public_key"])

    def register_member(self, addresses: Iterable[str], directory_name: str = "member") -> int:
        """Admits a chain with a replica at each of `addresses`, and writes its bundles. Returns its id."""
        replicas = [f"--replica={address}:{NODE_PORT},{address}:{PUBLIC_PORT}" for address in addresses]
        member = ("--deployment", self.directory / directory_name)
        self.run_checked("member", "request", *replicas, "--token-authority", self.wallets[0].address, *member)
        chain = self._admit_chain(directory_name)
        self.run_checked("member", "install", f"{directory_name}.bin", "--network", self.network_id, *member)
        return chain

    def admit_external_chain(self, directory_name: str) -> tuple[int, Path]:
        """Admits a chain that runs other software. Returns its id and its key file."""
        self.run_checked("member", "request", "--ledger-hash", "0" * 64, "--deployment", directory_name)
        return self._admit_chain(directory_name), next((self.directory / directory_name / "keys").glob("*.key"))

    def _admit_chain(self, directory_name: str) -> int:
        arguments = (f"{directory_name}/request.toml", "--output-file", f"{directory_name}.bin")
        return int(self.run_operator("admit-chain", *arguments)["chain"])

    def reconcile_supply(self) -> CommandResult:
        exports = f"exports-{random.getrandbits(32)}"
        self.run_checked("export", "--all-chains", "--output-directory", exports, "--deployment", self.deployment)
        return self.run_command("reconcile", exports, "--network", self.network_id)
