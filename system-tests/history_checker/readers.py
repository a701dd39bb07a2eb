"""The scenarios that only read: point reads at every replica, listings and streams."""

import asyncio
import itertools
import random
from contextlib import aclosing
from typing import Any

from history_checker.history import Json
from history_checker.workload import Workload, build_is_claimed_request, build_status_request

STREAM_METHODS = ("SubscribeExits", "SubscribeCredits")


class Readers:
    def __init__(self, workload: Workload, generator: random.Random) -> None:
        self.workload = workload
        self.client = workload.client
        self.random = generator
        self.next_heights: dict[tuple[str, int], int] = {}
        self._listing_ids = itertools.count()

    def _get_weights(self) -> dict[Any, float]:
        return {
            self._read_balances: 25,
            self._read_claimed: 25,
            self._read_certificate: 10,
            self._read_status: 25,
            self._read_network: 6,
            self._find_transfer: 4,
            self._list_history: 3,
            self._list_unclaimed: 2,
        }

    async def run_scenario(self) -> None:
        weights = self._get_weights()
        if self.workload.recent_exits:
            await self.random.choices(list(weights), list(weights.values()))[0]()

    def _choose_account(self) -> Json:
        workload = self.workload
        return {
            "chain": workload.choose_skewed(workload.chains),
            "wallet": workload.choose_skewed(workload.wallets).address,
        }

    async def _read_everywhere(self, chain: int, method: str, request: Json) -> None:
        targets = [*self.client.replicas[chain], self.client.choose_gateway()]
        await asyncio.gather(*(self.client.call(target, method, request) for target in targets))

    async def _read_balances(self) -> None:
        exit_ = self.random.choice(self.workload.recent_exits)
        chain = exit_[self.random.choice(["source", "destination"])]
        await self._read_everywhere(
            chain, "GetBalances", {"chain": chain, "wallets": [exit_["sender"], exit_["recipient"]]}
        )

    async def _read_claimed(self) -> None:
        exit_ = self.random.choice(self.workload.recent_exits)
        await self._read_everywhere(exit_["destination"], "IsClaimed", build_is_claimed_request(exit_))

    async def _read_certificate(self) -> None:
        chain = self.workload.choose_skewed(self.workload.chains)
        await self._read_everywhere(chain, "GetCertificate", {"chain": chain})

    async def _read_status(self) -> None:
        request = build_status_request(self.random.choice(self.workload.recent_operations))
        for gateway in self.random.sample(self.client.gateways, 2):
            await self.client.call(gateway, "GetTransferStatus", request)

    async def _read_network(self) -> None:
        await self.client.call(
            self.client.choose_gateway(), self.random.choice(["GetNetworkStatus", "GetNetworkInfo"]), {}
        )
        await self._read_certificate()

    async def _find_transfer(self) -> None:
        request = {"transferId": self.random.choice(self.workload.recent_operations).transfer_id}
        await self.client.call(self.client.choose_gateway(), "FindTransfers", request)

    async def _read_pages(
        self, method: str, request: Json, chain: int | None, max_page_count: int, listing: int | None = None
    ) -> None:
        listing = next(self._listing_ids) if listing is None else listing
        for _ in range(max_page_count):
            page = (await self.client.call_until_final(method, request, chain, listing=listing)).response
            if page is None or "nextPageToken" not in page:
                return
            request = {**request, "pageToken": page["nextPageToken"]}

    async def _list_history(self) -> None:
        order = self.random.choice(["ORDER_OLDEST_FIRST", "ORDER_NEWEST_FIRST"])
        request = {**self._choose_account(), "order": order, "pageSize": self.random.choice([1, 7, 50])}
        if self.random.random() < 0.4:
            kinds = self.random.sample(["SENT", "RECEIVED", "LOCAL", "MINT"], self.random.randint(1, 3))
            request["kinds"] = [f"ENTRY_KIND_{kind}" for kind in kinds]
        await self._read_pages("ListHistory", request, request["chain"], 6)

    async def _list_unclaimed(self) -> None:
        role = self.random.choice(["WALLET_ROLE_SENDER", "WALLET_ROLE_RECIPIENT"])
        request = {**self._choose_account(), "role": role, "pageSize": self.random.choice([3, 100])}
        await self._read_pages("ListUnclaimedTransfers", request, None, 10)

    async def follow_wallet(self, chain: int) -> None:
        """Follows the busiest wallet's history with the token of the last entry, until cancelled."""
        listing = next(self._listing_ids)
        request = {"chain": chain, "wallet": self.workload.wallets[0].address, "order": "ORDER_OLDEST_FIRST"}
        while True:
            page = (await self.client.call_until_final("ListHistory", request, chain, listing=listing)).response or {}
            if "entries" in page:
                request = {**request, "pageToken": page["entries"][-1]["pageToken"]}
            await asyncio.sleep(0 if "nextPageToken" in page else 1)

    async def follow_stream(self, method: str, chain: int) -> None:
        """Follows a stream until cancelled. An exit stream also moves to another server at random."""
        self.next_heights[method, chain] = 1
        while True:
            request = {"chain": chain, "fromHeight": self.next_heights[method, chain]}
            async with aclosing(self.client.subscribe(self.client.choose_target(chain), method, request)) as messages:
                async for message in messages:
                    self.next_heights[method, chain] = int(message["nextHeight"])
                    if method == "SubscribeExits" and self.random.random() < 0.02:
                        break
            await asyncio.sleep(0.2)

    async def follow_chains(self) -> None:
        """Follows both streams and one wallet on each chain, admitted ones included, until cancelled."""
        async with asyncio.TaskGroup() as tasks:
            for index in itertools.count():
                while index >= len(self.workload.chains):
                    await asyncio.sleep(0.1)
                chain = self.workload.chains[index]
                tasks.create_task(self.follow_wallet(chain))
                for method in STREAM_METHODS:
                    tasks.create_task(self.follow_stream(method, chain))
