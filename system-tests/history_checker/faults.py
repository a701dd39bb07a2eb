"""Process and disk faults within the fault model of docs/promises.md."""

import asyncio
import random
import shutil
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from signal import SIGCONT, SIGKILL, SIGSTOP, SIGTERM

import psutil

from history_checker.cluster import Cluster, Host, Node, send_signal, wait_for_exit
from history_checker.members import replace_member_replica


class FaultInjector:
    """Process faults may overlap. A disk fault returns once its replicas have caught up, so run one at a time."""

    def __init__(self, cluster: Cluster, generator: random.Random) -> None:
        self.cluster = cluster
        self.history = cluster.history
        self.random = generator
        self._reserved_nodes: set[Node] = set()

    @asynccontextmanager
    async def reserve_nodes(self, fault: str, nodes: list[Node]) -> AsyncIterator[None]:
        """Records a fault, and keeps other faults from signalling `nodes` during it."""
        while self._reserved_nodes.intersection(nodes):
            await asyncio.sleep(0.05)
        self._reserved_nodes.update(nodes)
        try:
            with self.history.record_event("fault", fault, nodes=[node.name for node in nodes]):
                yield
        finally:
            self._reserved_nodes.difference_update(nodes)

    def _choose_group(self) -> str:
        if self.random.random() < 0.25:
            return "aggregator"
        return (
            f"chain-{self.random.choices(self.cluster.chains, [1 / (2 + chain) for chain in self.cluster.chains])[0]}"
        )

    async def inject_process_fault(self) -> None:
        scope = self.random.choices(["leader", "follower", "group", "node", "pool", "host"], [10, 3, 1, 5, 1, 2])[0]
        if scope == "host":
            await self._disrupt_hosts("host", [self.random.choice(self.cluster.list_hosts(self.cluster.deployment))])
        elif scope in ("node", "pool"):
            role = self.random.choice(["checker", "relayer", "gateway"])
            nodes = self.cluster.list_nodes(role)
            await self.disrupt_nodes(f"{role}_{scope}", nodes if scope == "pool" else [self.random.choice(nodes)])
        else:
            await self.disrupt_group(self._choose_group(), scope)

    async def disrupt_group(self, group: str, scope: str) -> None:
        """Kills or pauses the `scope` of a Raft group: "leader", "follower" or "group"."""
        nodes, leader = self.cluster.list_nodes(f"{group}-replica"), await self.cluster.find_leader(group)
        if scope == "leader":
            nodes = [leader] if leader else []
        elif scope == "follower":
            nodes = [node for node in self.random.sample(nodes, len(nodes)) if node != leader][:1]
        await self.disrupt_nodes(f"{group.split('-')[0]}_{scope}", nodes)

    async def disrupt_nodes(self, description: str, nodes: list[Node]) -> None:
        nodes = [node for node in nodes if node not in self._reserved_nodes]
        if not nodes:
            return
        number = self.random.choices([SIGKILL, SIGSTOP, SIGTERM], [5, 4, 1])[0]
        if number == SIGSTOP:
            await self.pause_nodes(description, nodes, self.random.uniform(0.5, 6))
            return
        async with self.reserve_nodes(f"{number.name}_{description}", nodes):
            send_signal([process for node in nodes for process in node.list_processes()], number)

    async def pause_nodes(self, description: str, nodes: list[Node], seconds: float) -> None:
        async with self.reserve_nodes(f"SIGSTOP_{description}", nodes):
            async with pause_processes([process for node in nodes for process in node.list_processes()]):
                await asyncio.sleep(seconds)

    async def disrupt_zone(self) -> None:
        await self._disrupt_hosts("zone", self.cluster.choose_zone())

    async def _disrupt_hosts(self, description: str, hosts: list[Host]) -> None:
        number, seconds = self.random.choice([SIGKILL, SIGSTOP, SIGTERM]), self.random.uniform(0.5, 5)
        async with self.reserve_nodes(f"{number.name}_{description}", list_nodes(hosts)):
            hosts = [host for host in hosts if not host.is_replaced]
            if number == SIGSTOP:
                async with pause_processes([process for host in hosts for process in host.list_processes()]):
                    await asyncio.sleep(seconds)
            else:
                await asyncio.gather(*(host.stop(number) for host in hosts))
                await asyncio.sleep(seconds)
                for host in hosts:
                    self.cluster.start_host(host)

    async def _replace_zone_disks(self, kind: str) -> None:
        """Restarts every host of a zone on an empty data directory, or on an old copy of its own."""
        hosts = self.cluster.choose_zone()
        directories = {host: self.cluster.allocate_path("data") for host in hosts}
        if kind == "roll_back_zone":
            async with self.reserve_nodes("copy_disk_zone", list_nodes(hosts)):
                async with pause_processes([process for host in hosts for process in host.list_processes()]):
                    await asyncio.sleep(0.1)  # SIGSTOP does not interrupt a write in progress.
                    for host, directory in directories.items():
                        await asyncio.to_thread(shutil.copytree, host.directory / "data", directory)
            await asyncio.sleep(self.random.uniform(0.5, 8))
        async with self.reserve_nodes(kind, list_nodes(hosts)):
            await asyncio.gather(*(host.stop() for host in hosts))
            for host, directory in directories.items():
                shutil.rmtree(host.directory / "data")
                directory.mkdir(exist_ok=True)
                directory.rename(host.directory / "data")
                self.cluster.start_host(host)
        await self._wait_for_catch_up(list_nodes(hosts))

    async def restart_all_hosts(self) -> None:
        async with self.reserve_nodes("SIGKILL_all_hosts", self.cluster.list_nodes()):
            hosts = list(self.cluster.hosts)  # An admission may start more hosts while these stop.
            await asyncio.gather(*(host.stop() for host in hosts))
            for host in hosts:
                self.cluster.start_host(host)

    async def inject_disk_fault(self) -> None:
        kinds = ["wipe_disk", "roll_back_disk", "restore_backup", "replace_host", "replace_member", "restart_all"]
        kind = self.random.choices([*kinds, "wipe_zone", "roll_back_zone"], [4, 4, 3, 3, 1, 1, 4, 4])[0]
        member_hosts = [host for host in self.cluster.hosts if host.deployment in self.cluster.initialized_members]
        if kind == "restart_all":
            await self.restart_all_hosts()
        elif kind.endswith("_zone"):
            await self._replace_zone_disks(kind)
        elif kind == "replace_host":
            await self._replace_host()
        elif kind != "replace_member":
            await self._replace_state(kind)
        elif member_hosts:
            host = self.random.choice(member_hosts)
            async with self.reserve_nodes(kind, host.list_nodes()):
                await host.stop()
            await self._wait_for_catch_up((await replace_member_replica(self.cluster, host)).list_nodes())

    async def _wait_for_catch_up(self, nodes: list[Node]) -> None:
        replicas = [node for node in nodes if "-replica-" in node.name]
        with self.history.record_event("phase", "catch_up", nodes=[node.name for node in replicas]):
            await self.cluster.wait_until_ready(replicas)

    async def _replace_state(self, kind: str) -> None:
        """Restarts one replica on an empty directory, an old copy of its own or a restored backup."""
        group = self._choose_group()
        replicas = self.cluster.list_nodes(f"{group}-replica")
        if await self.cluster.find_leader(group) is None:
            return  # An admitted chain may not be initialized yet.
        node = self.random.choice(replicas)
        directory = self.cluster.allocate_path("state")
        directory.mkdir()
        if kind == "roll_back_disk":
            async with self._freeze_node("copy_disk", node):
                await asyncio.to_thread(shutil.copytree, node.state_directory, directory, dirs_exist_ok=True)
        elif kind == "restore_backup":
            source, backup_file = self.random.choice(replicas), self.cluster.allocate_path("backup")
            options = ["--config", source.config_file, "--state-directory", source.state_directory]
            await self.cluster.run_until_success("backup", *options, "--output-file", backup_file)
            options = ["--config", node.config_file, "--state-directory", directory]
            await self.cluster.run_until_success("restore", backup_file, *options)
            backup_file.unlink()
        if kind != "wipe_disk":
            await asyncio.sleep(self.random.uniform(0.5, 8))
        async with self._freeze_node(kind, node) as processes:
            send_signal(processes, SIGKILL)
            await wait_for_exit(processes)
            shutil.rmtree(node.state_directory)
            directory.rename(node.state_directory)
        if self.random.random() < 0.5:
            await self.disrupt_group(group, "leader")
        await self._wait_for_catch_up([node])

    @asynccontextmanager
    async def _freeze_node(self, fault: str, node: Node) -> AsyncIterator[list[psutil.Process]]:
        """Pauses the supervisor and then the node, so that nothing writes to the node's directory."""
        async with self.reserve_nodes(fault, [node]), pause_processes(node.host.list_processes()[:1]):
            await asyncio.sleep(0.1)  # A child that was just forked has the node's command line only after exec.
            processes = node.list_processes()
            async with pause_processes(processes):
                await asyncio.sleep(0.1)  # SIGSTOP does not interrupt a write in progress.
                yield processes

    async def _replace_host(self) -> None:
        """Replaces a dead host, or a paused one that resumes after its replacement has started."""
        cluster = self.cluster
        old_host = self.random.choice(cluster.list_hosts(cluster.deployment))
        will_resume = self.random.random() < 0.5
        address = cluster.allocate_address()
        name = f"host-{address}"
        fault = "replace_paused_host" if will_resume else "replace_dead_host"
        async with cluster.bundle_lock, self.reserve_nodes(fault, old_host.list_nodes()):
            if not will_resume:
                await old_host.stop()
            async with pause_processes(old_host.list_processes()):
                await asyncio.sleep(self.random.uniform(0, 3))
                options = ["--name", name, "--address", address, "--listen-address", address]
                await cluster.run_until_success("deploy", "replace-host", old_host.name, *options)
                old_host.is_replaced = True
                new_host = cluster.add_host(name, cluster.deployment, old_host.zone)
                await asyncio.sleep(self.random.uniform(0, 2))
        await self._wait_for_catch_up(new_host.list_nodes())
        await asyncio.sleep(3 if will_resume else 0)
        await cluster.remove_host(old_host)


def list_nodes(hosts: list[Host]) -> list[Node]:
    return [node for host in hosts for node in host.list_nodes()]


@asynccontextmanager
async def pause_processes(processes: list[psutil.Process]) -> AsyncIterator[None]:
    send_signal(processes, SIGSTOP)
    try:
        yield
    finally:
        send_signal(processes, SIGCONT)
