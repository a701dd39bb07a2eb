"""Further reads, of recent and of old history, and requests that must fail."""

import asyncio
from typing import Any

from harness.protocol import Operation
from history_checker.extended_workload import ExtendedWorkload
from history_checker.history import Json
from history_checker.readers import Readers
from history_checker.workload import build_is_claimed_request, build_status_request


class ExtendedReaders(Readers):
    workload: ExtendedWorkload

    def _get_new_weights(self) -> dict[Any, float]:
        return {
            self._read_operation: 30,
            self._prove_operations: 8,
            self._prove_credits: 8,
            self._read_exit: 12,
            self._list_balances: 5,
            self._read_balance_tree: 4,
            self._list_certificates: 6,
            self._read_epoch: 6,
            self._find_wallet: 8,
            self._find_senders: 5,
            self._read_policy: 6,
            self._list_history: 4,
            self._list_unclaimed: 2,
            self._send_bad_request: 3,
        }

    def _get_weights(self) -> dict[Any, float]:
        return super()._get_weights() | self._get_new_weights()

    async def read_old_history(self) -> None:
        weights = self._get_new_weights()
        for _ in range(10):
            await asyncio.gather(*(read() for read in self.random.choices(list(weights), list(weights.values()), k=40)))

    def _choose_operation(self) -> Operation:
        workload = self.workload
        pools = [workload.recent_operations] * 3 + [workload.executed_operations] * 2 + [workload.refused_operations]
        return self.random.choice(self.random.choice([pool for pool in pools if pool]))

    def _choose_exit(self) -> Json:
        return self.random.choice(self.random.choice([self.workload.recent_exits, self.workload.all_exits]))

    def _choose_height(self, chain: int) -> int:
        return self.random.randint(1, max(1, self.next_heights.get(("SubscribeCredits", chain), 1) - 1))

    async def _read_operation(self) -> None:
        request = build_status_request(self._choose_operation())
        for method in self.random.sample(["GetReceipt", "GetPayments", "GetTransferStatus"], 2):
            if method == "GetTransferStatus":
                await self.client.call(self.client.choose_gateway(), method, request)
            else:
                key = {name: value for name, value in request.items() if name in ("source", "sender", "transferId")}
                await self._read_everywhere(request["source"], method, key)

    async def _prove_operations(self) -> None:
        first, workload = self._choose_operation(), self.workload
        candidates = [first, *workload.recent_operations, *workload.executed_operations[:: self.random.randint(3, 20)]]
        ids = [operation.transfer_id for operation in candidates if operation.key[:2] == first.key[:2]]
        ids = self.random.sample(ids, min(len(ids), self.random.choice([3, 10, 50])))
        await self._read_everywhere(
            first.chain, "ProveOperations", {"source": first.chain, "sender": first.sender, "transferIds": ids}
        )

    async def _prove_credits(self) -> None:
        exit_, spread = self._choose_exit(), self.random.choice([5, 40, 1000])
        positions = [max(0, int(exit_["position"]) + self.random.randint(-spread, spread)) for _ in range(25)]
        request = {
            "destination": exit_["destination"],
            "source": exit_["source"],
            "positions": [int(exit_["position"]), *positions],
        }
        await self._read_everywhere(exit_["destination"], "ProveCredits", request)

    async def _read_exit(self) -> None:
        exit_, client = self._choose_exit(), self.client
        source, destination, position = exit_["source"], exit_["destination"], int(exit_["position"])
        claimed = (await client.call(client.choose_gateway(), "IsClaimed", build_is_claimed_request(exit_))).response
        request = {
            "source": source,
            "destination": destination,
            "fromPosition": max(0, position - self.random.randrange(9)),
        }
        await client.call(client.choose_gateway(), "GetIncomingExits", request)
        request = {"source": source, "position": position, "maxExitCount": 1 if claimed and claimed["claimed"] else 20}
        proof = (await client.call(client.choose_gateway(), "GetClaimProof", request)).response
        if proof:
            root_height = max(int(proof["sourceHeight"]), self._choose_height(source))
            await client.call(client.choose_gateway(), "GetClaimProof", {**request, "exitRootHeight": root_height})
        if proof and claimed and claimed["claimed"]:
            await client.call(client.choose_gateway(), "Claim", {"proof": proof["proof"]}, exits=proof["exits"])
            other_chain = self.random.choice([chain for chain in self.workload.funded_chains if chain != destination])
            request = {"proof": proof["proof"], "chain": other_chain}
            await client.call(client.choose_gateway(), "Claim", request, expected_codes=["WRONG_CHAIN"])

    async def _list_balances(self) -> None:
        request = {**self._choose_account(), "pageSize": self.random.choice([1, 3, 100])}
        await self._read_pages("ListBalances", request, request["chain"], 5)

    async def _read_balance_tree(self) -> None:
        request = {"chain": self._choose_account()["chain"], "pageSize": self.random.choice([2, 15, 1000])}
        await self._read_pages("GetBalanceTree", request, request["chain"], 4)

    async def _list_certificates(self) -> None:
        chain = self._choose_account()["chain"]
        request = {"chain": chain, "pageSize": self.random.choice([1, 3, 20])}
        if self.random.random() < 0.5:
            order = self.random.choice(["ORDER_OLDEST_FIRST", "ORDER_NEWEST_FIRST"])
            request |= {"fromHeight": self._choose_height(chain), "order": order}
        await self._read_everywhere(chain, "ListCertificates", request)

    async def _read_epoch(self) -> None:
        chain, gateway = self._choose_account()["chain"], self.client.choose_gateway()
        latest_height = max(1, self.next_heights.get(("SubscribeCredits", chain), 1) - 1)
        for height in (self._choose_height(chain), latest_height):
            await self.client.call(gateway, "GetWitness", {"chain": chain, "height": height, "protocolVersion": 2})

    async def _find_wallet(self) -> None:
        addresses = self.workload.new_addresses
        wallet = self.random.choice(
            self.random.choice([addresses[-30:], addresses, []]) or [self._choose_exit()["recipient"]]
        )
        await self.client.call(self.client.choose_gateway(), "FindWallet", {"wallet": wallet, "includeIncoming": True})

    async def _find_senders(self) -> None:
        request = {"transferId": self._choose_operation().transfer_id, "pageSize": self.random.choice([1, 2, 100])}
        await self._read_pages("FindTransfers", request, None, 12)

    async def _read_policy(self) -> None:
        chain = self._choose_account()["chain"]
        await self._read_everywhere(chain, "GetClaimPolicy", {"chain": chain})

    async def _send_bad_request(self) -> None:
        account, client = self._choose_account(), self.client
        chain, wallet = account["chain"], account["wallet"]
        cases = [
            ("GetBalances", {"wallets": [wallet]}, "INVALID_ARGUMENT"),
            ("GetBalances", {"chain": chain, "wallets": [wallet], "extra": 1}, "INVALID_ARGUMENT"),
            ("ListBalances", {"chain": chain, "wallet": wallet[:-1]}, "INVALID_ADDRESS"),
            ("GetCertificate", {"chain": 5000}, "UNKNOWN_CHAIN"),
            ("ProveCredits", {"destination": chain, "source": 0, "positions": [1] * 1001}, "REQUEST_TOO_LARGE"),
            ("ClaimBatch", {"claims": [{}] * 1001}, "REQUEST_TOO_LARGE"),
            ("SubmitBatch", {"operations": [{}] * 10001}, "REQUEST_TOO_LARGE"),
        ]
        method, request, code = self.random.choice(cases)
        await client.call(client.choose_gateway(), method, request, expected_codes=[code])
        replica = self.random.choice(client.replicas[int(chain == 0)])
        await client.call(replica, "GetCertificate", {"chain": chain}, expected_codes=["WRONG_CHAIN"])
