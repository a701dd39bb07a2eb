"""Retires a chain, as docs/retirement.md does one that is gone, while transfers from and to it are in flight."""

import asyncio

from history_checker.cluster import Cluster
from history_checker.faults import FaultInjector
from history_checker.payment_workload import PaymentWorkload

FILE_OPTIONS = ("retirement-file", "--deployment", "deployment")


class Retirement:
    """The chain is not among `cluster.chains`, because other scenarios repeat a call until it has a final answer."""

    def __init__(self, cluster: Cluster, faults: FaultInjector, workload: PaymentWorkload, chain: int) -> None:
        self.cluster = cluster
        self.faults = faults
        self.workload = workload
        self.chain = chain

    async def retire_chain(self, delay_seconds: float) -> None:
        async with asyncio.TaskGroup() as tasks:
            load = tasks.create_task(self._send_transfers(tasks))
            await asyncio.sleep(delay_seconds)
            self.cluster.history.record_lasting_event("phase", "possibly_closed", chain=self.chain)
            with self.cluster.history.record_event("operator", "close_for_retirement"):
                await self.cluster.run_operator_command("close-chain", self.chain)
            self.cluster.history.record_lasting_event("phase", "closed", chain=self.chain)
            await asyncio.sleep(1)
            load.cancel()
            await self.cluster.run_until_success(
                "export-retirement", "--chain", self.chain, "--output-file", *FILE_OPTIONS
            )
            with self.cluster.history.record_event("operator", "retire_chain"):
                source = self.workload.choose_skewed(self.workload.funded_chains)
                options = ("--retirement-file", FILE_OPTIONS[0], "--strand-balances", "--force")
                fault = tasks.create_task(self._disrupt_source(source))
                await self.cluster.run_operator_command("retire-chain", self.chain, *options)
                await asyncio.gather(fault, self.refund_exits(), self.refund_exits())

    async def refund_exits(self) -> None:
        await self.cluster.run_until_success("refund", *FILE_OPTIONS, interrupt_probability=0.5)

    async def _disrupt_source(self, source: int) -> None:
        await asyncio.sleep(self.workload.random.uniform(0, 0.5))
        await self.faults.disrupt_group(f"chain-{source}", "leader")

    async def _send_transfers(self, tasks: asyncio.TaskGroup) -> None:
        while True:
            tasks.create_task(self.workload.exchange_transfers(self.chain))
            await asyncio.sleep(0.2)
