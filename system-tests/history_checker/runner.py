"""The phases of one run: load with faults, recovery, a crash of every host, and the final reads."""

import asyncio
import random
from collections import defaultdict
from collections.abc import AsyncIterator, Callable, Coroutine
from contextlib import asynccontextmanager, nullcontext
from dataclasses import dataclass
from pathlib import Path
from signal import SIGKILL

from history_checker.client import Client
from history_checker.cluster import RECOVERY_TIMEOUT_SECONDS, Cluster, ClusterError, send_signal
from history_checker.decoding import decode_operation
from history_checker.faults import FaultInjector
from history_checker.history import History, Json
from history_checker.network_faults import NetworkFaults
from history_checker.operator_actions import Operator, build_limit_options
from history_checker.payment_readers import PaymentReaders
from history_checker.payment_workload import PaymentWorkload
from history_checker.retirement import Retirement
from history_checker.workload import build_is_claimed_request

Action = Callable[[], Coroutine[None, None, None]]
FAULT_KINDS = (
    "stall",
    "failover",
    "process",
    "disk",
    "operator",
    "partition",
    "clock",
    "policy",
    "outage",
    "zone",
    "burst",
    "deadline",
    "overload",
)
STALL_SECONDS = {"adaptive": 14, "fixed": 40}


@dataclass
class Settings:
    binary: Path
    seed: int = 0
    chain_count: int = 8
    fault_seconds: float = 75
    scenarios_per_second: float = 40
    cadence: str = "adaptive"
    faults: tuple[str, ...] = FAULT_KINDS[:-1]
    serial_faults: bool = False
    log_filter: str | None = None
    copy_whole_bundles: bool = False


class Runner:
    """The seed fixes the random generators. The interleaving of their users still depends on timing."""

    def __init__(self, settings: Settings, directory: Path) -> None:
        self.settings = settings
        self.history = History()
        self.random = self._create_generator("runner")
        self.client = Client(self.history, self._create_generator("client"))
        self.cluster = Cluster(settings.binary, directory, self.client, self._create_generator("cluster"))
        self.workload = PaymentWorkload(self.client, self.cluster.chains, self._create_generator("workload"))
        self.readers = PaymentReaders(self.workload, self._create_generator("readers"))
        self.faults = FaultInjector(self.cluster, self._create_generator("faults"))
        self.operator = Operator(
            self.cluster, self.faults, self._create_generator("operator"), settings.copy_whole_bundles
        )
        self.network_faults = NetworkFaults(self.cluster, self._create_generator("network"))
        self.retirement = Retirement(self.cluster, self.faults, self.workload, settings.chain_count)
        self._scenarios: set[asyncio.Task[None]] = set()

    def _create_generator(self, name: str) -> random.Random:
        return random.Random(f"{self.settings.seed}-{name}")

    async def run(self) -> History:
        settings = self.settings
        self.history.allocations = self.workload.allocate_funds(settings.chain_count)
        self.history.token_authority, self.history.cadence = self.workload.authority.address, settings.cadence
        self.history.retired_chain = self.retirement.chain
        try:
            if "partition" in settings.faults:
                await self.network_faults.install_rules()
            await self.cluster.start(settings.chain_count, settings.cadence, settings.seed, settings.log_filter)
            try:
                await self._run_load()
            except* ClusterError as errors:
                self.history.record_outcome("recovery", False, repr(errors.exceptions))
                await self._record_diagnostics()
            async with self._run_phase("final_reads"):
                await self._read_final_state()
            await self._reconcile_exports()
        except ClusterError as error:
            self.history.record_outcome("recovery", False, str(error))
        finally:
            await self.cluster.close()
            await self.client.close()
        crashes = self.cluster.list_crashes()
        self.history.record_outcome("no_crash", not crashes, "; ".join(crashes[:6]))
        return self.history

    @asynccontextmanager
    async def _run_phase(self, name: str) -> AsyncIterator[None]:
        try:
            with self.history.record_event("phase", name):
                async with asyncio.timeout(RECOVERY_TIMEOUT_SECONDS + 5):
                    yield
        except TimeoutError:
            raise ClusterError(f"phase {name} exceeded {RECOVERY_TIMEOUT_SECONDS} s") from None
        self.history.record_outcome("recovery", True, name)

    async def _run_load(self) -> None:
        async with self._run_phase("first_checkpoint"):
            while not self.workload.checkpoint_time_ms:
                await self.workload.update_checkpoint_time()
        async with self._run_phase("rules"):
            await asyncio.gather(self.workload.block_first_wallet(), self.cluster.revoke_api_key())
            for chain in range(2):
                await self.operator.set_limit(chain, *build_limit_options(1000))
        async with asyncio.TaskGroup() as tasks:
            followers = [
                tasks.create_task(self.readers.follow_chains()),
                tasks.create_task(self.workload.follow_checkpoint_time()),
            ]
            scenarios = (self.workload.run_scenario, self.readers.run_scenario)
            arrivals = [tasks.create_task(self._generate_arrivals(tasks, scenario)) for scenario in scenarios]
            has_deadlines = "deadline" in self.settings.faults
            await asyncio.gather(self._inject_faults(), *([self.workload.race_deadlines()] if has_deadlines else []))
            for task in arrivals:
                task.cancel()
            async with self._run_phase("recovery"):
                await self.cluster.wait_until_ready(self.cluster.list_nodes())
            async with self._run_phase("settlement"):
                await self.workload.reset_policies()
                await asyncio.gather(*self._scenarios)
                await asyncio.gather(*map(self.workload.submit_claim, self.workload.deferred_proofs))
                await self._wait_for_settlement()
            for task in followers:
                task.cancel()
        async with self._run_phase("restart"):
            await self.faults.restart_all_hosts()
            await self.cluster.wait_until_ready(self.cluster.list_nodes())
        async with self._run_phase("resend"):
            await asyncio.gather(
                self.workload.resend_all(), self.readers.read_old_history(), self.retirement.refund_exits()
            )

    async def _generate_arrivals(self, tasks: asyncio.TaskGroup, run_scenario: Action) -> None:
        """Starts scenarios as a Poisson process, however many are still running."""
        next_time = self.history.get_time()
        while True:
            next_time += self.random.expovariate(self.settings.scenarios_per_second)
            await asyncio.sleep(next_time - self.history.get_time())
            task = tasks.create_task(run_scenario())
            self._scenarios.add(task)
            task.add_done_callback(self._scenarios.discard)

    async def _inject_faults(self) -> None:
        await asyncio.sleep(1)
        if "stall" in self.settings.faults:
            chain = self.workload.choose_skewed(self.cluster.chains)
            with self.history.record_event("phase", "stall", chain=chain, cadence=self.settings.cadence):
                nodes = self.cluster.list_nodes(f"chain-{chain}-")
                await self.faults.pause_nodes("chain_group", nodes, STALL_SECONDS[self.settings.cadence])
        if "failover" in self.settings.faults:
            await self._fail_over_during_claims()
        if "burst" in self.settings.faults:
            await self._fail_over_after_large_epoch()
        if "outage" in self.settings.faults:
            with self.history.record_event("operator", "rotate_before_outage"):
                await self.operator.rotate_before_outage()
            await self.cluster.wait_until_ready(self.cluster.list_nodes())
            with self.history.record_event("phase", "outage"):
                pause = self.faults.pause_nodes("aggregator_group", self.cluster.list_nodes("aggregator"), 13)
                await asyncio.gather(pause, self.workload.probe_outage(13))
        if "overload" in self.settings.faults:
            flood = await self.workload.sign_flood()
            async with self.network_faults.saturate_cpus():
                await self.workload.send_flood(flood)
        deadline = self.history.get_time() + self.settings.fault_seconds
        lock = asyncio.Lock() if self.settings.serial_faults else nullcontext()

        async def repeat_action(action: Action, max_gap_seconds: float) -> None:
            while True:
                await asyncio.sleep(self.random.uniform(0, max_gap_seconds))
                async with lock:
                    if self.history.get_time() > deadline:
                        return
                    await action()
                    await asyncio.sleep(2 if self.settings.serial_faults else 0)

        schedules: list[tuple[str, Action, float]] = [
            ("process", self.faults.inject_process_fault, 4),
            ("process", self.faults.inject_process_fault, 6),
            ("disk", self.faults.inject_disk_fault, 5),
            ("operator", self.operator.run_next_action, 4),
            ("partition", self.network_faults.inject_partition, 4),
            ("clock", self.network_faults.inject_wrong_clock, 4),
            ("policy", self._change_policy, 3),
            ("zone", self.faults.disrupt_zone, 16),
            ("burst", self._fail_over_after_large_epoch, 60),
        ]
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(asyncio.sleep(self.settings.fault_seconds))
            tasks.create_task(self.retirement.retire_chain(self.settings.fault_seconds * self.random.uniform(0.2, 0.6)))
            for kind, action, max_gap_seconds in schedules:
                if kind in self.settings.faults:
                    tasks.create_task(repeat_action(action, max_gap_seconds))

    async def _change_policy(self) -> None:
        await self.workload.block_returning_chain()
        await self.workload.change_policy()

    async def _fail_over_after_large_epoch(self) -> None:
        """The replicas that have applied that epoch as followers then serve it."""
        source, destination = self.random.sample(self.workload.funded_chains, 2)
        operations, nodes = self.workload.sign_burst(source, destination), self.cluster.list_nodes("checker")
        # Without checkers, a chain's pipeline fills up, and its next epoch takes all that waits.
        pause = asyncio.create_task(self.faults.pause_nodes("checker_pool", nodes, 4))
        await asyncio.sleep(2.5)
        submission = asyncio.create_task(self.workload.submit_batch(operations, {"encodedOnly": True}))
        await asyncio.sleep(0.3)
        await asyncio.gather(pause, submission, self.operator.lower_quota(source))
        await asyncio.sleep(self.random.uniform(0, 1))
        chain = self.random.choice([source, destination])
        await self.faults.disrupt_group(f"chain-{chain}", self.random.choice(["leader", "group"]))

    async def _fail_over_during_claims(self) -> None:
        """Kills a sequencer just after 5,000 claims were sent to it."""
        chain = self.random.choice(self.cluster.chains)
        async with self._run_phase("failover"):
            proofs = await self.workload.create_claim_burst(chain)
            while (sequencer := await self.cluster.find_leader(f"chain-{chain}")) is None:
                await asyncio.sleep(0.1)
            processes = sequencer.list_processes()
            claims = [asyncio.create_task(self.workload.claim_until_final(proof)) for proof in proofs]
            await asyncio.sleep(self.random.uniform(0.01, 0.12))
            pending_count = sum(
                len(proof["exits"]) for proof, claim in zip(proofs, claims, strict=True) if not claim.done()
            )
            with self.history.record_event(
                "fault", "SIGKILL_during_claims", nodes=[sequencer.name], pending_count=pending_count
            ):
                send_signal(processes, SIGKILL)
            await asyncio.gather(*claims)

    async def _wait_for_settlement(self) -> None:
        """Waits until the network has as many credits as exits, and every stream has delivered them."""
        while True:
            chains = ((await self.client.call_until_final("GetNetworkStatus", {})).response or {})["chains"]
            if (
                sum(int(chain["totalExits"]) - int(chain["totalClaims"]) for chain in chains)
                <= self.workload.unclaimed_exit_count
            ):
                break
            await asyncio.sleep(0.5)
        next_heights = self.readers.next_heights
        while any(height <= int(chains[chain]["header"]["height"]) for (_, chain), height in next_heights.items()):
            await asyncio.sleep(0.1)

    async def _read_final_state(self) -> None:
        wallets: dict[int, set[str]] = defaultdict(
            lambda: {wallet.address for wallet in self.workload.list_funded_wallets()}
        )
        for encoded in {text for call in self.history.calls for text in call.context.get("operations", [])}:
            for output in decode_operation(encoded).outputs:
                wallets[output.destination].add(output.recipient)
        claimed_exits = [
            exit_ for call, _ in self.history.select_responses("Claim") for exit_ in call.context.get("exits", [])
        ]

        async def read_chain(chain: int) -> None:
            queries = [build_is_claimed_request(exit_) for exit_ in claimed_exits if exit_["destination"] == chain]
            for start in range(0, len(queries), 50):
                await asyncio.gather(*(self.client.call_until_final("IsClaimed", it) for it in queries[start:][:50]))
            request = {"chain": chain, "wallets": sorted(wallets[chain])}
            await self.client.call_until_final("GetBalances", request, is_final=True)
            latest = (await self.client.call_until_final("GetCertificate", {"chain": chain})).response or {}
            await read_epochs(chain, latest["certificate"]["header"])

        async def read_epochs(chain: int, last_header: Json) -> None:
            height = 1
            while height <= int(last_header["height"]):
                call = await self.client.call_until_final(
                    "ReadEpochs", {"chain": chain, "fromHeight": height, "protocolVersion": 2}, is_final=True
                )
                if call.response is None:
                    raise ClusterError(f"{call} failed: {call.error}")
                height += len(call.response["epochs"])

        status = (await self.client.call_until_final("GetNetworkStatus", {})).response or {}
        await read_epochs(self.retirement.chain, status["chains"][self.retirement.chain]["header"])
        await asyncio.gather(*map(read_chain, self.cluster.chains))
        await self.client.call_until_final("GetNetworkInfo", {}, is_final=True)

    async def _reconcile_exports(self) -> None:
        options = ["--network", self.history.network_id]
        url = f"http://{self.client.choose_gateway()}"
        await self.cluster.run_until_success(
            "export", "--all-chains", "--output-directory=exports", "--url", url, *options
        )
        exit_code, result = await self.cluster.run_command("reconcile", "exports", *options)
        self.history.record_outcome("product_audit", exit_code == 0, str(result)[:500])

    async def _record_diagnostics(self) -> None:
        await self.cluster.run_command("deploy", "status")
        await self.cluster.run_command("status", "--replicas", "--deployment=deployment", "--timeout-seconds=5")


def record_history(settings: Settings, directory: Path) -> History:
    async def run() -> History:
        return await Runner(settings, directory).run()

    return asyncio.run(run())
