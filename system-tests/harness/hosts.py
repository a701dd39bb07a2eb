"""Machines on loopback addresses, each with a copy of its bundle, a data directory and a supervisor."""

import shutil
import signal
import subprocess
import time
from collections.abc import Iterable, Sequence
from contextlib import suppress
from pathlib import Path

import psutil

from harness.network import Network
from harness.node import NodeLocation
from harness.verdict import HarnessError

ADDRESS_PREFIX = "127.0.41."
HOSTS = ("host-0", "host-1", "host-2")


def list_bundle_nodes(bundle: Path) -> list[str]:
    return sorted(path.parent.name for path in bundle.glob("nodes/*/node.toml"))


class Hosts(Network):
    def __init__(self) -> None:
        super().__init__("deployment")
        self.hosts = list(HOSTS)
        """The operator's hosts."""
        self.addresses: dict[str, str] = {}
        self.supervisors: dict[str, subprocess.Popen[str]] = {}
        self.group_ids: dict[str, int] = {}
        """The Unix group of a host's processes, by which firewall rules match their sockets."""

    def list_config_files(self, pattern: str) -> list[Path]:
        return sorted(self.directory.glob(f"machines/*/bundle/nodes/{pattern}/node.toml"))

    def list_log_files(self) -> list[Path]:
        return sorted(self.directory.glob("machines/*/logs/*/node.log"))

    def locate_node(self, name: str) -> NodeLocation:
        """A replaced machine keeps its bundle, so a current host takes precedence."""
        if not (paths := self.list_config_files(name)):
            raise HarnessError(f"no machine has the node {name}")
        config_file = min(paths, key=lambda path: path.parents[3].name not in self.hosts)
        machine = config_file.parents[3]
        return NodeLocation(machine.name, config_file, machine / "data" / name, machine / "logs" / name / "node.log")

    def find_supervisor(self, host: str) -> psutil.Process | None:
        supervisor = self.supervisors.get(host)
        return psutil.Process(supervisor.pid) if supervisor and supervisor.poll() is None else None

    def get_address(self, host: str) -> str:
        """Allocates the next address to a new name."""
        return self.addresses.setdefault(host, f"{ADDRESS_PREFIX}{len(self.addresses) + 1}")

    def get_host_path(self, host: str, child: str = "") -> Path:
        return self.directory / "machines" / host / child

    def copy_bundle(
        self, host: str, deployment: Path | None = None, *, machine: str | None = None, subdirectory: str = "."
    ) -> None:
        """Copies as `rsync -a` does: each file atomically, and without deleting any. node.toml comes last."""
        source, target = (deployment or self.deployment) / "hosts" / host, self.get_host_path(machine or host, "bundle")
        if not source.is_dir():
            raise HarnessError(f"{source} does not exist")
        (target / "nodes").mkdir(parents=True, exist_ok=True)
        files = [path for path in (source / subdirectory).rglob("*") if path.is_file()]
        for path in sorted(files, key=lambda path: path.name == "node.toml"):
            destination = target / path.relative_to(source)
            destination.parent.mkdir(parents=True, exist_ok=True)
            Path(shutil.copy2(path, target.with_name("copy.partial"))).replace(destination)

    def start_host(self, host: str, prefix: Sequence[object] = ()) -> None:
        """`prefix` is a command that runs the supervisor, such as prlimit."""
        arguments = [*prefix, self.binary, "host", "run"]
        for option, child in (("--bundle", "bundle"), ("--data-directory", "data"), ("--log-directory", "logs")):
            arguments += [option, self.get_host_path(host, child)]
        log_file = self.get_host_path(host, "supervisor.log")
        self.supervisors[host] = self.start_process(arguments, log_file, self.group_ids.get(host))

    def stop_host(self, host: str, signal_number: int = signal.SIGKILL) -> None:
        """Returns when the supervisor has exited. After SIGKILL its nodes follow within milliseconds."""
        supervisor = self.supervisors.pop(host)
        supervisor.send_signal(signal_number)
        supervisor.wait()

    def stop_hosts(self, hosts: Iterable[str] | None = None, signal_number: int = signal.SIGTERM) -> None:
        """Stops those of `hosts` that run, by default the operator's, and waits for their nodes."""
        names = [host for host in (self.hosts if hosts is None else hosts) if host in self.supervisors]
        supervisors = [self.supervisors.pop(host) for host in names]
        for supervisor in supervisors:
            supervisor.send_signal(signal_number)
        for supervisor in supervisors:
            supervisor.wait()
        if signal_number == signal.SIGKILL:
            time.sleep(0.5)  # The nodes exit after their supervisor.

    def kill_host(self, host: str) -> None:
        """Sends SIGKILL to the supervisor and to each node at once."""
        supervisor = self.find_supervisor(host)
        nodes = supervisor.children() if supervisor else []
        self.stop_host(host)
        for process in nodes:
            with suppress(psutil.NoSuchProcess):
                process.kill()
        psutil.wait_procs(nodes, timeout=1)

    def restart_hosts(self, hosts: Sequence[str] | None = None, signal_number: int = signal.SIGTERM) -> None:
        self.stop_hosts(hosts, signal_number)
        for host in self.hosts if hosts is None else hosts:
            self.start_host(host)

    def delete_data(self, host: str, pattern: str = "*") -> None:
        for path in self.get_host_path(host, "data").glob(pattern):
            shutil.rmtree(path) if path.is_dir() else path.unlink()

    def read_supervisor_log(self, host: str) -> str:
        return self.get_host_path(host, "supervisor.log").read_text()

    def list_node_exits(self) -> list[str]:
        """Returns the supervisors' log lines about nodes that have exited."""
        names = tuple(node.name for node in self.list_nodes())
        paths = self.directory.glob("machines/*/supervisor.log")
        lines = [line for path in paths for line in path.read_text().splitlines()]
        return [line for line in lines if line.startswith(names) and not line.endswith(" started")]

    def list_process_ids(self, host: str) -> dict[str, int]:
        """Maps each running node of `host` to the process id that `host status` prints."""
        _, report = self.run_command("host", "status", "--data-directory", self.get_host_path(host, "data"))
        return {node["node"]: node["pid"] for node in report.get("nodes", []) if node["pid"]}

    def list_installed_nodes(self, host: str) -> list[str]:
        return list_bundle_nodes(self.get_host_path(host, "bundle"))

    def list_planned_nodes(self, host: str) -> list[str]:
        """Returns the nodes of `host` in the operator's directory."""
        return list_bundle_nodes(self.deployment / "hosts" / host)

    def find_planned_host(self, node: str) -> str:
        return next(path.parents[2].name for path in self.deployment.glob(f"hosts/*/nodes/{node}/node.toml"))

    def close(self) -> None:
        for host in list(self.supervisors):
            self.kill_host(host)
        super().close()
