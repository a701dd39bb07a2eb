"""One node's files, process and monitoring port."""

import signal
import subprocess
import tomllib
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple, Protocol

import psutil

from harness.api import Json, send_request
from harness.verdict import HarnessError


class NodeLocation(NamedTuple):
    host: str
    config_file: Path
    state_directory: Path
    log_file: Path


class NodeOwner(Protocol):
    def locate_node(self, name: str) -> NodeLocation: ...

    def find_supervisor(self, host: str) -> psutil.Process | None: ...

    def start_node_process(self, node: "Node", arguments: Sequence[object]) -> "subprocess.Popen[str]": ...


class Node:
    """Its paths follow the node when it moves to another host."""

    def __init__(self, owner: NodeOwner, name: str) -> None:
        self.name = name
        self.environment: dict[str, str] = {}
        """Further variables for `start`."""
        self.group_id: int | None = None
        """The Unix group for `start`, by which firewall rules match the node's sockets."""
        self._owner = owner
        self._process: subprocess.Popen[str] | None = None

    def __repr__(self) -> str:
        return self.name

    @property
    def host(self) -> str:
        return self._owner.locate_node(self.name).host

    @property
    def config_file(self) -> Path:
        return self._owner.locate_node(self.name).config_file

    @property
    def state_directory(self) -> Path:
        return self._owner.locate_node(self.name).state_directory

    @property
    def data_directory(self) -> Path:
        return self.state_directory / "data"

    @property
    def log_file(self) -> Path:
        return self._owner.locate_node(self.name).log_file

    @property
    def config(self) -> Json:
        return tomllib.loads(self.config_file.read_text())

    @property
    def public_address(self) -> str:
        return str(self.config["public_listen_address"])

    @property
    def process(self) -> "subprocess.Popen[str]":
        """The process of the last `start`, which may have exited."""
        if self._process is None:
            raise HarnessError(f"{self.name} has not been started without a supervisor")
        return self._process

    def append_config(self, text: str) -> None:
        with self.config_file.open("a") as file:
            file.write(text)

    def start(self) -> None:
        """Starts the node without a supervisor."""
        for directory in (self.state_directory, self.log_file.parent):
            directory.mkdir(parents=True, exist_ok=True)
        arguments = ["node", "--config", self.config_file, "--state-directory", self.state_directory]
        self._process = self._owner.start_node_process(self, arguments)

    def find_process(self) -> psutil.Process | None:
        """Returns the running process, with or without a supervisor."""
        if self._process and self._process.poll() is None:
            return psutil.Process(self._process.pid)
        supervisor = self._owner.find_supervisor(self.host)
        for process in supervisor.children() if supervisor else []:
            with suppress(psutil.Error):
                if f"/{self.name}/node.toml" in " ".join(process.cmdline()):
                    return process
        return None

    def get_process(self) -> psutil.Process:
        if process := self.find_process():
            return process
        raise HarnessError(f"{self.name} is not running")

    def send_signal(self, signal_number: int) -> None:
        """Does nothing if the node is not running."""
        with suppress(psutil.NoSuchProcess):
            if process := self.find_process():
                process.send_signal(signal_number)

    def stop(self, signal_number: int = signal.SIGKILL) -> None:
        self.send_signal(signal_number)
        if self._process:
            self._process.wait()

    def read_memory_mib(self, field: str = "VmHWM") -> int:
        """Returns a field of /proc/PID/status, by default the peak resident size."""
        status = Path(f"/proc/{self.get_process().pid}/status").read_text()
        return int(status.partition(f"{field}:")[2].split()[0]) >> 10

    def read_log(self) -> str:
        return self.log_file.read_text(errors="replace") if self.log_file.exists() else ""

    def fetch_monitoring_page(self, path: str, timeout_seconds: float = 3) -> tuple[int, str]:
        """Returns the HTTP status, or 0 without a response, and the body."""
        return send_request(self.config["monitoring_listen_address"], path, timeout_seconds=timeout_seconds)

    def fetch_metrics(self, timeout_seconds: float = 0.5) -> dict[str, float]:
        """Maps each series, without the prefix `buttonwood_`, to its value. A silent node has none."""
        status, text = self.fetch_monitoring_page("/metrics", timeout_seconds)
        rows = [line.rsplit(" ", 1) for line in text.splitlines() if status == 200 and line[:1] not in "#"]
        return {series.removeprefix("buttonwood_"): float(value) for series, value in rows}

    def fetch_role(self) -> str:
        roles = [series for series, value in self.fetch_metrics().items() if series.startswith("raft_role") and value]
        return roles[0].split('"')[1] if roles else "down"

    def fetch_readiness(self) -> tuple[int, str]:
        return self.fetch_monitoring_page("/readyz", timeout_seconds=1)

    def is_ready(self) -> bool:
        return self.fetch_readiness()[0] == 200
