"""Operator actions of docs/operations.md, each with a concurrent fault at a node that it involves."""

import asyncio
import json
import random
import re
import shutil
from contextlib import suppress

from history_checker.cluster import Cluster
from history_checker.faults import FaultInjector
from history_checker.members import admit_chain
from history_checker.workload import LIMITED_TOKEN

MAX_ADMITTED_CHAINS = 2
DEFAULT_QUOTA_OPTIONS = ("--exits-per-second=20000", "--burst-seconds=20")


def build_limit_options(capacity: int) -> tuple[str, ...]:
    return f"--capacity={capacity}", f"--refill-per-second={capacity // 7}"


class Operator:
    def __init__(
        self, cluster: Cluster, faults: FaultInjector, generator: random.Random, copy_whole_bundles: bool
    ) -> None:
        self.copy_whole_bundles = copy_whole_bundles
        self.cluster = cluster
        self.faults = faults
        self.random = generator
        self._pending_actions: list[str] = []

    async def run_next_action(self) -> None:
        """Runs every kind of action once, in random order, before it repeats one."""
        cluster = self.cluster
        actions = {
            "rotate_chain_key": lambda: self._rotate_key(f"chain-{self.random.choice(cluster.chains)}"),
            "rotate_checker_key": lambda: self._rotate_key(self.random.choice(cluster.list_nodes("checker")).name),
            "rotate_aggregator_key": lambda: self._rotate_key("aggregator"),
            "rotate_operator_key": lambda: self._run_with_fault("aggregator", "rotate-key", "operator"),
            "set_threshold": lambda: self._run_with_fault("aggregator", "set-threshold", self.random.randint(1, 2)),
            "pause_and_resume": self._pause_and_resume,
            "close_and_reopen": self._close_and_reopen,
            "close_and_reopen_again": self._close_and_reopen,
            "admit_chain": self._admit_chain,
            "replace_checker": self._replace_checker,
            "change_limit": self._change_limit,
        }
        if len(cluster.initialized_members) >= MAX_ADMITTED_CHAINS:
            del actions["admit_chain"]
        self._pending_actions = self._pending_actions or self.random.sample(list(actions), len(actions))
        name = self._pending_actions.pop()
        with cluster.history.record_event("operator", name):
            await actions[name]()

    async def set_limit(self, chain: int, *options: str) -> None:
        result = await self.cluster.run_operator_command("set-outflow-limit", chain, LIMITED_TOKEN, *options)
        if result["is_binding"]:
            self.cluster.history.record_lasting_event(
                "phase", "limit_is_binding", chain=chain, version=result["registry_version"]
            )

    async def lower_quota(self, chain: int) -> None:
        """Lowers it twice, each time below what a burst has had admitted, and later restores the default."""
        with self.cluster.history.record_event("operator", "lower_quota"):
            for rate in (2500, 1000):
                await self.cluster.run_operator_command(
                    "set-quota", chain, "--exits-per-second", rate, "--burst-seconds=2"
                )
            await self._inject_fault("aggregator")
            await asyncio.sleep(3)
            await self.cluster.run_operator_command("set-quota", chain, *DEFAULT_QUOTA_OPTIONS)

    async def rotate_before_outage(self) -> None:
        """One chain is paused during the rotation, and resumes while the aggregator is."""
        nodes = self.cluster.list_nodes(f"chain-{self.random.choice(self.cluster.chains)}-")
        public_key = await self._add_key("aggregator")
        pause = asyncio.create_task(self.faults.pause_nodes("chain_group", nodes, 4))
        await self.cluster.run_operator_command("rotate-key", "aggregator", "--public-key", public_key)
        await asyncio.gather(
            pause, self.faults.pause_nodes("aggregator_group", self.cluster.list_nodes("aggregator"), 8)
        )

    async def _change_limit(self) -> None:
        chain = self.random.randrange(2)
        options = self.random.choice([("--remove",), *(build_limit_options(it) for it in (500, 1000, 4000))])
        await asyncio.gather(self._inject_fault(f"chain-{chain}"), self.set_limit(chain, *options))

    async def _inject_fault(self, holder: str) -> None:
        await asyncio.sleep(self.random.uniform(0, 0.12))
        victim = self.random.choice([holder, holder, "aggregator", None])
        if victim and victim.startswith("checker"):
            await self.faults.disrupt_nodes("checker_node", self.cluster.list_nodes(victim))
        elif victim:
            await self.faults.disrupt_group(victim, self.random.choice(["leader", "leader", "follower"]))

    async def _run_with_fault(self, holder: str, *arguments: object) -> None:
        fault = asyncio.create_task(self._inject_fault(holder))
        await asyncio.sleep(0.05)  # The fault may start before, during or after the command.
        await asyncio.gather(fault, self.cluster.run_operator_command(*arguments))

    async def _add_key(self, holder: str) -> str:
        cluster = self.cluster
        async with cluster.bundle_lock:
            nodes = [node for node in cluster.list_nodes() if node.group == holder]
            options = ["--key-file", cluster.allocate_path("key"), "--deployment", nodes[0].host.deployment]
            result = await cluster.run_until_success("add-key", holder, *options)
            for node in nodes:
                node.host.copy_bundle(f"nodes/{node.name}")
        return str(result["public_key"])

    async def _rotate_key(self, holder: str) -> None:
        await self._run_with_fault(holder, "rotate-key", holder, "--public-key", await self._add_key(holder))
        if self.random.random() < 0.5:
            await self._remove_old_keys(holder)

    async def _remove_old_keys(self, holder: str) -> None:
        """Leaves only the newest key in signing_key_files, if every node has seen the rotation."""
        unreached_nodes = (await self.cluster.run_operator_command("publish")).get("unreached_nodes", [])
        if {item["node"] for item in unreached_nodes} & {node.name for node in self.cluster.list_nodes()}:
            return
        async with self.cluster.bundle_lock:
            with self.cluster.history.record_event("operator", "remove_old_keys", holder=holder):
                for node in (node for node in self.cluster.list_nodes() if node.group == holder):
                    line = f"signing_key_files = {json.dumps(node.read_config()['signing_key_files'][-1:])}"
                    path = node.host.source_bundle / "nodes" / node.name / "node.toml"
                    path.write_text(re.sub(r"signing_key_files = \[[^]]*]", line, path.read_text()))
                    node.host.copy_bundle("." if self.copy_whole_bundles else f"nodes/{node.name}")

    async def _replace_checker(self) -> None:
        cluster = self.cluster
        async with cluster.bundle_lock:
            old_checker = self.random.choice(cluster.list_nodes("checker"))
            host = self.random.choice(cluster.list_hosts(cluster.deployment))
            new_id = 1 + max(int(node.name.split("-")[1]) for node in cluster.list_nodes("checker"))
            command = asyncio.create_task(
                self._run_with_fault("aggregator", "add-checker", new_id, "--host", host.name)
            )
            while not command.done():  # The command writes the checker's files and then waits until it runs.
                await asyncio.wait([command], timeout=1)
                with suppress(FileNotFoundError):  # The command may rename a file during the copy.
                    host.copy_bundle()
            await command
            await self._run_with_fault("aggregator", "remove-checker", old_checker.name.split("-")[1])
            async with self.faults.reserve_nodes("remove_checker", [old_checker]):
                shutil.rmtree(old_checker.host.source_bundle / "nodes" / old_checker.name)
                shutil.rmtree(old_checker.config_file.parent)
                cluster.removed_checkers.add(old_checker.name)

    async def _pause_and_resume(self) -> None:
        chain = self.random.choice(self.cluster.chains)
        holder = f"chain-{chain}"
        await self._run_with_fault(holder, "pause-chain", chain)
        with self.cluster.history.record_event("phase", "paused", chain=chain):
            await asyncio.sleep(self.random.uniform(1, 5))
            if self.random.random() < 0.3:
                await self._rotate_key(self.random.choice([holder, "aggregator"]))
        await self._run_with_fault(holder, "resume-chain", chain)

    async def _close_and_reopen(self) -> None:
        chain, history = self.random.choice(self.cluster.chains), self.cluster.history
        with history.record_event("phase", "possibly_closed", chain=chain):
            await self._run_with_fault(f"chain-{chain}", "close-chain", chain)
            with history.record_event("phase", "closed", chain=chain):
                await asyncio.sleep(self.random.uniform(1, 5))
            await self._run_with_fault(f"chain-{chain}", "resume-chain", chain)

    async def _admit_chain(self) -> None:
        await asyncio.gather(self._inject_fault("aggregator"), admit_chain(self.cluster))
