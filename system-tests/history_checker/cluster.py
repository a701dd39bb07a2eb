"""A deployment on loopback addresses, run through the commands of docs/deployment.md."""

import asyncio
import itertools
import json
import os
import random
import shutil
import signal
import socket
import subprocess
import tomllib
from collections.abc import Iterable
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

import aiohttp
import psutil

from harness.preload import build_preload_library
from history_checker.client import AUDITOR, REVOKED, TRANSPORT_ERRORS, Client
from history_checker.history import Json

ADDRESS_PREFIX = "127.0.31."
PORT_RANGE_SIZE = 100
# Separate hosts for each role, so that a cut between two hosts is a partial partition of a chain or of the hub.
HOST_ROLES = [["chain"]] * 4 + [["aggregator", "checker"]] * 3 + [["gateway", "relayer"]] * 3
ZONE_COUNT = 4
FIRST_GROUP_ID = 41000
RECOVERY_TIMEOUT_SECONDS = 100  # above the 80 s within which a node fetches a change that it has missed
FREQUENT_FLUSHES = "flush_interval_bytes = 32768\nmin_flush_interval_ms = 500\n"
# By the seed's remainder. With a short log, a run has purges and snapshot transfers. With the default, a restart skips
# the segments that a flush covers.
REPLICATION_SETTINGS = ("", FREQUENT_FLUSHES + "retained_log_bytes = 65536\n", "", FREQUENT_FLUSHES)


class ClusterError(Exception):
    """A command or a node did not succeed within its timeout."""


def send_signal(processes: Iterable[psutil.Process], number: signal.Signals) -> None:
    for process in processes:
        with suppress(psutil.NoSuchProcess):
            process.send_signal(number)


async def wait_for_exit(processes: Iterable[psutil.Process]) -> None:
    """Waits until every thread of each process has exited. The process need not be reaped."""
    for process in processes:
        with suppress(psutil.NoSuchProcess):
            while process.is_running() and (process.status() != psutil.STATUS_ZOMBIE or process.num_threads() > 1):
                await asyncio.sleep(0.01)


def reserve_ports() -> tuple[socket.socket, int]:
    """Returns the first of three free port ranges, and a socket that excludes other runs from them."""
    for port in range(21000, 30000, 4 * PORT_RANGE_SIZE):
        with suppress(OSError):
            return socket.create_server((ADDRESS_PREFIX + "1", port)), port + PORT_RANGE_SIZE
    raise ClusterError("no port range from 21000 to 30000 is free")


@dataclass(eq=False)
class Host:
    """One machine, with its own copy of its bundle."""

    name: str
    directory: Path
    deployment: Path  # the operator's or a member's directory
    zone: int | None  # None for a member's host
    api_keys_file: Path
    supervisor: psutil.Popen | None = None
    is_replaced: bool = False
    group_id: int = 0  # the Unix group of its processes, by which nftables tells their sockets apart

    @property
    def source_bundle(self) -> Path:
        return self.deployment / "hosts" / self.name

    def list_nodes(self) -> list["Node"]:
        return [Node(self, path.parent.name) for path in sorted(self.directory.glob("bundle/nodes/*/node.toml"))]

    def list_processes(self) -> list[psutil.Process]:
        """Returns the supervisor, followed by its nodes' processes."""
        if self.supervisor is None or self.supervisor.poll() is not None:
            return []
        return [self.supervisor, *self.supervisor.children()]

    def copy_bundle(self, subdirectory: str = ".") -> None:
        """Copies each file atomically, as rsync does, and node.toml last. Chain replicas get the API keys."""
        source = self.source_bundle
        files = [path for path in (source / subdirectory).rglob("*") if path.is_file()]
        for path in sorted(files, key=lambda path: path.name == "node.toml"):
            destination = self.directory / "bundle" / path.relative_to(source)
            destination.parent.mkdir(parents=True, exist_ok=True)
            partial_file = Path(shutil.copy(path, self.directory / "copy.partial"))
            if path.name == "node.toml" and path.parent.name.startswith("chain-"):
                partial_file.write_text(f'{path.read_text()}\n[gateway]\napi_keys_file = "{self.api_keys_file}"\n')
            partial_file.replace(destination)

    async def stop(self, number: signal.Signals = signal.SIGKILL) -> None:
        processes = self.list_processes()
        send_signal(processes if number == signal.SIGKILL else processes[:1], number)
        await wait_for_exit(processes)
        if self.supervisor:
            self.supervisor.wait()


@dataclass(frozen=True)
class Node:
    host: Host
    name: str

    @property
    def group(self) -> str:
        """The key holder's name: aggregator, chain-N or checker-N."""
        return self.name.split("-replica-")[0]

    @property
    def config_file(self) -> Path:
        return self.host.directory / "bundle" / "nodes" / self.name / "node.toml"

    @property
    def state_directory(self) -> Path:
        return self.host.directory / "data" / self.name

    def read_config(self) -> Json:
        return tomllib.loads(self.config_file.read_text())

    def list_processes(self) -> list[psutil.Process]:
        for process in self.host.list_processes()[1:]:
            with suppress(psutil.Error):
                if str(self.config_file) in " ".join(process.cmdline()):
                    return [process]
        return []


class Cluster:
    def __init__(self, binary: Path, directory: Path, client: Client, generator: random.Random) -> None:
        self.binary = binary
        self.directory = directory
        self.deployment = directory / "deployment"
        self.client = client
        self.history = client.history
        self.random = generator
        self.hosts: list[Host] = []
        self.chains: list[int] = []
        self.initialized_members: list[Path] = []
        self.removed_checkers: set[str] = set()
        self.bundle_lock = asyncio.Lock()  # held from a change of a bundle until it is copied
        self._port_socket, self.first_port = reserve_ports()
        self._address_suffixes = iter(range(1, 255))
        self._path_suffixes = itertools.count()
        self._group_ids = itertools.count(FIRST_GROUP_ID)
        self._api_keys_file = directory / "api-keys.txt"

    def allocate_address(self) -> str:
        return f"{ADDRESS_PREFIX}{next(self._address_suffixes)}"

    def allocate_path(self, prefix: str) -> Path:
        return self.directory / f"{prefix}-{next(self._path_suffixes)}"

    def list_hosts(self, deployment: Path) -> list[Host]:
        return [host for host in self.hosts if host.deployment == deployment and not host.is_replaced]

    def choose_zone(self) -> list[Host]:
        zone = self.random.randrange(ZONE_COUNT)
        return [host for host in self.list_hosts(self.deployment) if host.zone == zone]

    def list_nodes(self, prefix: str = "") -> list[Node]:
        nodes = [node for host in self.hosts if not host.is_replaced for node in host.list_nodes()]
        return [node for node in nodes if node.name.startswith(prefix)]

    async def run_command(self, *arguments: object, kill_after: float = 60) -> tuple[int, Json]:
        """Returns the exit code and JSON output of a command, which gets SIGKILL after `kill_after` seconds."""
        words = [str(argument) for argument in arguments]
        with self.history.record_event("command", " ".join(words).replace(f"{self.directory}/", "")) as details:
            process = subprocess.Popen(
                [self.binary, "--json", *words],
                cwd=self.directory,
                env={**os.environ, "BUTTONWOOD_API_KEY": self.client.api_keys.get(AUDITOR, "")},
                stdout=subprocess.PIPE,
                stderr=subprocess.PIPE,
            )
            timer = asyncio.get_running_loop().call_later(kill_after, process.kill)
            try:
                output, error_output = await asyncio.to_thread(process.communicate)
            finally:
                timer.cancel()
                process.kill()
            result = json.loads(output.splitlines()[-1]) if output.endswith(b"\n") else {"error": error_output.decode()}
            details.update(exit_code=process.returncode, result=result)
            return process.returncode, result

    async def run_until_success(self, *arguments: object, interrupt_probability: float = 0) -> Json:
        """Repeats a command until it exits with 0. The first attempt may get SIGKILL."""
        arguments = (*arguments, "--timeout-seconds", 6)
        deadline = self.history.get_time() + RECOVERY_TIMEOUT_SECONDS
        kill_after = self.random.uniform(0.002, 0.08) if self.random.random() < interrupt_probability else 60
        while True:
            exit_code, result = await self.run_command(*arguments, kill_after=kill_after)
            if exit_code == 0:
                return result
            if self.history.get_time() > deadline:
                raise ClusterError(
                    f"`{' '.join(map(str, arguments))}` failed for {RECOVERY_TIMEOUT_SECONDS} s: {result}"
                )
            kill_after = 60
            await asyncio.sleep(self.random.uniform(0.1, 0.8))

    async def run_operator_command(self, *arguments: object) -> Json:
        return await self.run_until_success(
            "operator", *arguments, "--deployment", self.deployment, interrupt_probability=0.3
        )

    async def start(self, chain_count: int, cadence: str, seed: int, log_filter: str | None) -> None:
        await self._add_api_keys(chain_count)
        self._clock_library = build_preload_library(self.directory)
        rows = ["chain,address,token,base_units", *(",".join(map(str, row)) for row in self.history.allocations)]
        (self.directory / "allocations.csv").write_text("\n".join(rows) + "\n")
        (self.directory / "topology.toml").write_text(self._build_topology(chain_count, cadence, seed))
        exit_code, result = await self.run_command("deploy", "generate", "topology.toml")
        if exit_code != 0:
            raise ClusterError(f"`deploy generate` failed: {result}")
        self.history.network_id = result["network"]
        if log_filter:
            for path in self.deployment.glob("hosts/*/nodes/*/node.toml"):
                path.write_text(f"log_filter = {json.dumps(log_filter)}\n{path.read_text()}")
        for index in range(len(HOST_ROLES)):
            self.add_host(f"host-{index}", self.deployment, index % ZONE_COUNT)
        await self.run_until_success("deploy", "init")
        self.chains.extend(range(chain_count))

    async def _add_api_keys(self, chain_count: int) -> None:
        scopes = {f"chain-{chain}": f"--chains={chain}" for chain in range(chain_count)}
        for name, scope in (dict.fromkeys((AUDITOR, REVOKED), "--auditor") | scopes).items():
            result = await self.run_until_success("add-api-key", name, scope, "--keys-file", self._api_keys_file)
            self.client.api_keys[name] = result["api_key"]

    async def revoke_api_key(self) -> None:
        """Returns once each gateway has had time to read the file twice."""
        lines = [line for line in self._api_keys_file.read_text().splitlines(True) if REVOKED not in line]
        (partial_file := self.allocate_path("api-keys")).write_text("".join(lines))
        partial_file.replace(self._api_keys_file)
        await asyncio.sleep(2.5)

    def _build_topology(self, chain_count: int, cadence: str, seed: int) -> str:
        text = f'chain_count = {chain_count + 1}\nallocations_file = "allocations.csv"\n'
        text += f'token_authority = "{self.history.token_authority}"\n'
        text += "checker_count = 3\nrelayer_count = 2\ngateway_count = 3\n"
        text += f'[settings.chain]\nepoch_cadence = "{cadence}"\n'
        text += f'[settings.gateway]\napi_keys_file = "{self._api_keys_file}"\n'
        if replication := REPLICATION_SETTINGS[seed % len(REPLICATION_SETTINGS)]:
            text += "".join(f"[settings.{role}.replication]\n{replication}" for role in ("chain", "aggregator"))
        for index, token in enumerate(sorted({token for _, _, token, _ in self.history.allocations})):
            text += f'[tokens."{token}"]\nsymbol = "T{index}"\ndecimals = 0\n'
        for index in range(len(HOST_ROLES)):
            address = self.allocate_address()
            text += (
                f'[[hosts]]\nname = "host-{index}"\nzone = "zone-{index % ZONE_COUNT}"\nroles = {json.dumps(HOST_ROLES[index])}\n'
                f'address = "{address}"\nlisten_address = "{address}"\nfirst_port = {self.first_port}\n'
                f"first_public_port = {self.first_port + PORT_RANGE_SIZE}\n"
                f"first_monitoring_port = {self.first_port + 2 * PORT_RANGE_SIZE}\n"
            )
        return text

    def add_host(self, name: str, deployment: Path, zone: int | None = None) -> Host:
        """Starts the bundle `name` of `deployment` on an empty data directory."""
        host = Host(name, self.directory / "machines" / name, deployment, zone, self._api_keys_file)
        host.group_id = next(self._group_ids)
        host.copy_bundle()
        (host.directory / "clock_offset").write_bytes(bytes(16))
        self.hosts.append(host)
        self.start_host(host)
        self._update_targets()
        return host

    async def remove_host(self, host: Host) -> None:
        await host.stop()
        self.hosts.remove(host)
        self._update_targets()
        shutil.rmtree(host.directory / "data", ignore_errors=True)

    def start_host(self, host: Host) -> None:
        arguments = [str(self.binary), "host", "run"]
        for option, name in (("--bundle", "bundle"), ("--data-directory", "data"), ("--log-directory", "logs")):
            arguments += [option, str(host.directory / name)]
        with (host.directory / "supervisor.log").open("a") as log_file:
            environment = {
                **os.environ,
                "LD_PRELOAD": self._clock_library,
                "CLOCK_OFFSET_FILE": str(host.directory / "clock_offset"),
            }
            streams = {"stdin": subprocess.DEVNULL, "stdout": log_file, "stderr": log_file}
            host.supervisor = psutil.Popen(arguments, env=environment, group=host.group_id, **streams)

    def _update_targets(self) -> None:
        configs = [node.read_config() for host in self.hosts for node in host.list_nodes()]
        key = "public_listen_address"
        self.client.set_targets([(config["node"], config[key]) for config in configs if key in config])

    async def close(self) -> None:
        await asyncio.gather(*(host.stop() for host in self.hosts))
        self._port_socket.close()

    async def fetch_monitoring(self, node: Node, path: str) -> tuple[int, str]:
        """Returns the HTTP status, or 0 without a reply, and the body."""
        url = f"http://{node.read_config()['monitoring_listen_address']}/{path}"
        try:
            async with asyncio.timeout(0.5), aiohttp.request("GET", url) as reply:
                return reply.status, await reply.text()
        except TRANSPORT_ERRORS as error:
            return 0, type(error).__name__

    async def find_leader(self, group: str) -> Node | None:
        nodes = self.list_nodes(f"{group}-replica")
        replies = await asyncio.gather(*(self.fetch_monitoring(node, "metrics") for node in nodes))
        series = 'buttonwood_raft_role{state="leader"} 1'
        return next((node for node, (_, metrics) in zip(nodes, replies, strict=True) if series in metrics), None)

    async def wait_until_ready(self, nodes: list[Node]) -> None:
        deadline = self.history.get_time() + RECOVERY_TIMEOUT_SECONDS
        for node in nodes:
            while (reply := await self.fetch_monitoring(node, "readyz"))[0] != 200:
                if self.history.get_time() > deadline:
                    raise ClusterError(f"{node.name} is not ready after {RECOVERY_TIMEOUT_SECONDS} s: {reply[1]}")
                await asyncio.sleep(0.2)

    def list_crashes(self) -> list[str]:
        """Returns the plain-text lines of node logs, which only a panic or a failed start writes."""
        return [
            f"{path.relative_to(self.directory)}: {line}"
            for path in self.directory.glob("machines/*/logs/*/node.log*")
            for line in path.read_text(errors="replace").splitlines()
            if line and not line.startswith("{")
            # The supervisor restarts a removed checker for 5 s more, without its configuration.
            if not (path.parent.name in self.removed_checkers and line.startswith("error CONFIG_UNREADABLE"))
        ]
