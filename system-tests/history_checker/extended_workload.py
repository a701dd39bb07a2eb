"""Further writing scenarios: every final error, batches and streams, tokens, policies, outages and floods."""

import asyncio
import base64
import itertools
import random
from collections import defaultdict
from dataclasses import replace
from typing import Any

from harness.protocol import AUTOMATIC, MANUAL, Operation, Output, Signer, Wallet, encode_policy, format_address
from history_checker.client import Client, encode_base64
from history_checker.decoding import Reader
from history_checker.history import Json
from history_checker.workload import TOKENS, Workload, build_status_request

UNKNOWN_CHAIN = 5000
FLOOD_SECONDS = 6
FLOOD_OPERATIONS_PER_SECOND = 14  # of each source, with 1,000 outputs each
BATCH_OPTIONS: list[Json] = [
    {},
    {"timeoutMs": 2},
    {"encodedOnly": True},
    {"groupReceipts": True},
    *[{"groupReceipts": True, "shareProofs": True}] * 2,
]
WAIT_TIMEOUTS_MS = [3, 50, 500, 5000, 5000]


class ExtendedWorkload(Workload):
    def __init__(self, client: Client, chains: list[int], generator: random.Random) -> None:
        super().__init__(client, chains, generator)
        self.new_addresses: list[str] = []
        self.unclaimed_exit_count = 0  # of the floods, which nobody claims
        self._token_indexes = itertools.count(100)
        self._changed_policies: set[int] = set()

    def _get_weights(self) -> dict[Any, float]:
        return super()._get_weights() | {
            self._provoke_refusal: 22,
            self._send_mixed_batch: 4,
            self._send_dependent_batch: 6,
            self._send_shared_batch: 2,
            self._send_extreme_values: 5,
            self._race_mints: 4,
            self._repeat_old_operation: 6,
            self._share_transfer_id: 3,
            self._submit_and_wait: 12,
            self._wait_for_transfers: 4,
            self._wait_for_credits: 4,
            self._send_expired_batch: 2,
            self._send_sequence: 4,
        }

    async def _submit_and_wait(self) -> None:
        modes = self.random.choice([[AUTOMATIC]] * 4 + [[""], [MANUAL], [AUTOMATIC, MANUAL, AUTOMATIC]])
        operation = self._build_operation(*modes)
        encoded, timeout_ms = encode_base64(operation.encode()), self.random.choice(WAIT_TIMEOUTS_MS)
        request = {"encoded": encoded, "waitForSettlement": True, "timeoutMs": timeout_ms}
        target = self.client.choose_target(operation.chain if self.random.random() < 0.2 else None)
        await self.client.call(target, "Submit", request, operations=[encoded])
        exits = await self._submit_until_final(operation)
        await asyncio.gather(*(self._claim_exit(exit_) for exit_ in exits if exit_["claimMode"] == MANUAL))

    async def _wait_for_transfers(self) -> None:
        operations = [operation for operation in self.recent_operations if len(operation.outputs) < 50][-8:]
        transfers = [build_status_request(operation) for operation in operations]
        request = {"transfers": transfers, "timeoutMs": self.random.choice(WAIT_TIMEOUTS_MS)}
        await self.client.call(self.client.choose_gateway(), "WaitForSettlement", request)

    async def _wait_for_credits(self) -> None:
        operation = self._build_operation(AUTOMATIC, AUTOMATIC, AUTOMATIC)
        call = await self._submit_once(operation, self.client.choose_gateway())
        if call.response:
            reader = Reader(call.response["receipt"]["encoded"])
            reader.read_certificate()
            reader.read_integer(1)  # the kind of inclusion
            data = base64.b64decode(call.response["receipt"]["encoded"])
            ranges = reader.read_list(lambda: (reader.offset, reader.read_exit(), reader.offset))
            exits = [encode_base64(data[start:end]) for start, _, end in ranges]
            request = {"exits": exits, "timeoutMs": self.random.choice(WAIT_TIMEOUTS_MS)}
            async for _ in self.client.subscribe(self.client.choose_gateway(), "WaitForCredits", request):
                pass
        await self._submit_until_final(operation)

    async def _send_expired_batch(self) -> None:
        operations = [self._build_operation(mode) for mode in (AUTOMATIC, "", AUTOMATIC)]
        encoded = [encode_base64(operation.encode()) for operation in operations]
        request = {"operations": [{"encoded": text} for text in encoded], "timeoutMs": 0}
        target = self.client.choose_gateway()
        await self.client.call(target, "SubmitBatch", request, operations=encoded, has_no_time=True)

    async def _send_sequence(self) -> None:
        """Sends one wallet's operations in several calls at once, which may expire, be shed or be merged."""
        wallet, chain = self._choose_sender()
        count = 1100 if self.random.random() < 0.02 else self.random.randint(2, 12)  # The larger call has two jobs.
        modes = self.random.choices([AUTOMATIC, ""], k=count)
        operations = [self._sign_outputs(wallet, chain, [self._build_output(chain, mode)]) for mode in modes]
        prefixes = [operations[: self.random.randint(1, count)] for _ in range(2)]
        await asyncio.gather(
            *(
                self._submit_batch_once(prefix, {"timeoutMs": self.random.choice([1, 3, 20])}, is_sequence=True)
                for prefix in prefixes
            ),
            self.submit_batch(operations, is_sequence=True),
        )

    def _create_wallet(self) -> Wallet:
        wallet = Wallet(self.random.randbytes(32))
        self.new_addresses.append(wallet.address)
        return wallet

    def _sign_again(self, wallet: Signer, operation: Operation, shift_ms: int, amount_change: int = 0) -> Operation:
        outputs = tuple(output._replace(amount=output.amount + amount_change) for output in operation.outputs)
        return wallet.sign_operation(
            bytes.fromhex(self.client.history.network_id),
            operation.chain,
            operation.transfer_id,
            operation.valid_until_ms + shift_ms,
            outputs,
            is_issue=operation.is_issue,
            supply_cap=operation.supply_cap,
        )

    def _sign_issue(
        self, token: str, amount: int, cap: int | None = None, signer: Signer | None = None, recipient: str = ""
    ) -> Operation:
        chain = int(token.split(":")[0])
        output = Output(chain, recipient or self.choose_skewed(self.wallets).address, token, amount, "")
        return self._sign_outputs(signer or self.authority, chain, [output], is_issue=True, supply_cap=cap)

    async def _provoke_refusal(self) -> None:
        """Gets a final error, removes its cause, and then resends that signing, an earlier one and a later one."""
        (funder, chain), remedy = self._choose_sender(), None
        wallet, token = funder, f"{chain}:{next(self._token_indexes)}"
        output = self._build_output(chain, self.choose_skewed([AUTOMATIC, ""]))
        withdrawal = self._build_output(chain, AUTOMATIC)
        causes = ["balance"] * 8 + ["token"] * 3 + "cap exists permission destination zero overflow signature".split()
        match self.random.choice(causes):
            case "balance":
                wallet, validity_seconds = self._create_wallet(), self.random.choice([1, 3, 10, 1800, 1800, 10**6])
                operation = self._sign_outputs(wallet, chain, [output], validity_seconds=validity_seconds)
                remedy = self._sign_outputs(
                    funder, chain, [Output(chain, wallet.address, output.token, output.amount + 1, "")]
                )
            case "token":
                wallet, operation, remedy = self.authority, self._sign_issue(token, 5), self._sign_issue(token, 0, 100)
            case "cap" | "exists" as cause:
                await self._submit_until_final(self._sign_issue(token, 60, 100))
                wallet, operation = self.authority, self._sign_issue(token, 41, 500 if cause == "exists" else None)
            case "permission":
                wallet = self.wallets[0]
                operation = self._sign_issue(token, 5, self.random.choice([None, 100]), wallet)
            case "destination":
                bad_output = withdrawal._replace(destination=self.random.choice([chain, UNKNOWN_CHAIN]))
                operation = self._sign_outputs(wallet, chain, [withdrawal, bad_output])
            case "zero":
                await self._submit_everywhere(
                    self._sign_outputs(wallet, chain, [withdrawal, withdrawal._replace(amount=0)])
                )
                return
            case "overflow":
                operation = self._sign_outputs(wallet, chain, [withdrawal._replace(amount=2**127 + 1)] * 2)
            case _:
                operation = self._sign_outputs(wallet, chain, [output])
                operation = self._mark_forged(replace(operation, valid_until_ms=operation.valid_until_ms + 5))
        submissions = [
            self._submit_everywhere(operation) if self.random.random() < 0.5 else self.submit_batch([operation])
        ]
        if remedy and self.random.random() < 0.4:  # The remedy races the copies of the operation.
            submissions += [self._submit_until_final(remedy), self._submit_until_final(operation)]
        await asyncio.gather(*submissions)
        if remedy:
            await self._submit_until_final(remedy)
        await asyncio.sleep(self.random.choice([0, 0, 1, 4, 10]) * self.random.random())
        variants = [operation, self._sign_again(wallet, operation, -1), self._sign_again(wallet, operation, 0, 1)]
        await asyncio.gather(*map(self._submit_until_final, variants))
        if self.random.random() < 0.4:
            await self.submit_batch(self.random.sample([operation, self._sign_again(wallet, operation, 1)], 2))
            await self.submit_batch(variants)

    async def _submit_batch_once(self, operations: list[Operation], options: Json, **context: Any) -> list[Operation]:
        """Returns the operations whose outcome is still unknown."""
        encoded = [encode_base64(operation.encode()) for operation in operations]
        chains, first_id = {operation.chain for operation in operations}, self.random.choice([0, 7, 2**40])
        target = self.client.choose_target(min(chains) if len(chains) == 1 and self.random.random() < 0.3 else None)
        items = [{"encoded": text} for text in encoded]
        if self.random.random() < 0.5:
            request = {**options, "firstId": first_id, "operations": items}
            call = await self.client.call(target, "SubmitBatch", request, operations=encoded, **context)
        else:
            size = len(items) if context else self.random.choice([1, 5, 40])
            requests = [
                {**options, "firstId": first_id + start, "operations": items[start : start + size]}
                for start in range(0, len(items), size)
            ]
            protocol_name = self.random.choice(["connect", "grpc", "grpc-web"])
            call = await self.client.submit_stream(target, requests, protocol_name, operations=encoded, **context)
        response = call.response or {}
        ids = [result["id"] for result in response.get("results", []) if not result.get("error", {}).get("retriable")]
        for group in response.get("receiptGroups", []):
            ids += group.get("ids", []) + group.get("sharedIds", [])
        decided_indexes = {int(id_) - first_id for id_ in ids}
        return [operation for index, operation in enumerate(operations) if index not in decided_indexes]

    async def submit_batch(self, operations: list[Operation], options: Json | None = None, **context: Any) -> None:
        """Submits through SubmitBatch or SubmitStream until each operation has a receipt or a final error."""
        delay = 0.05
        while operations := await self._submit_batch_once(
            operations, options or self.random.choice(BATCH_OPTIONS), **context
        ):
            context.pop("is_dependent", None)  # The first call's copies may still be in flight.
            await asyncio.sleep(delay)
            delay = min(2 * delay, 1.5)

    def _sample_old_operations(self, chain: int, count: int) -> list[Operation]:
        sample = self.random.sample(self.executed_operations, min(len(self.executed_operations), 8 * count))
        return [operation for operation in sample if operation.chain == chain and len(operation.outputs) < 50][:count]

    async def _send_mixed_batch(self) -> None:
        """Mixes new operations of every kind with repeats, conflicts and refusals, mostly of one chain."""
        _, chain = self._choose_sender()
        operations = []
        for _ in range(self.random.choice([3, 9, 20, 40])):
            wallet, modes = (
                self.choose_skewed(self.wallets),
                self.random.choice([[AUTOMATIC]] * 6 + [[""], [AUTOMATIC] * 3]),
            )
            operations.append(self._sign_outputs(wallet, chain, [self._build_output(chain, mode) for mode in modes]))
            if self.random.random() < 0.04:
                operations.append(self._sign_again(wallet, operations[-1], *self.random.choices([0, 1], k=2)))
        if self.random.random() < 0.6:
            operations += self._sample_old_operations(chain, self.random.choice([1, 12]))
            operations += [*self.refused_operations[-2:], self._build_operation(AUTOMATIC)]
        self.random.shuffle(operations)
        await asyncio.gather(*(self.submit_batch(operations) for _ in range(self.random.choice([1, 1, 2]))))
        if self.random.random() < 0.4:
            await asyncio.sleep(self.random.uniform(0, 10))
            await self.submit_batch(self.random.sample(operations, len(operations)))

    async def _send_shared_batch(self) -> None:
        """Sends enough single withdrawals for a shared multiproof, and later again in another order."""
        _, chain = self._choose_sender()
        wallets = self.random.choices(self.wallets, k=self.random.randint(16, 24))
        operations = [self._sign_outputs(wallet, chain, [self._build_output(chain, AUTOMATIC)]) for wallet in wallets]
        await self.submit_batch(operations, BATCH_OPTIONS[-1])
        await asyncio.sleep(self.random.uniform(0, 10))
        await self.submit_batch(self.random.sample(operations, len(operations)), BATCH_OPTIONS[-1])

    async def _send_dependent_batch(self) -> None:
        """Each new operation spends all that the previous one has paid. Old repeats lie between them."""
        wallet, chain = self._choose_sender()
        token, amount, operations = self.choose_skewed(TOKENS), self.random.randint(2, 10**6), []
        if self.random.random() < 0.3:
            wallet, token = self._create_wallet(), f"{chain}:{next(self._token_indexes)}"
            operations.append(self._sign_issue(token, 1, amount, recipient=wallet.address))
            operations.append(self._sign_issue(token, amount - 1, recipient=wallet.address))
        for _ in range(self.random.choice([1, 3, 12])):
            recipient = self._create_wallet()
            operations.append(self._sign_outputs(wallet, chain, [Output(chain, recipient.address, token, amount, "")]))
            wallet = recipient
        if token in TOKENS:
            output = self._build_output(chain, AUTOMATIC)._replace(token=token, amount=amount)
            operations.append(
                self._sign_outputs(wallet, chain, [output._replace(recipient=self._create_wallet().address)])
            )
        for old_operation in self._sample_old_operations(chain, self.random.choice([0, 2])):
            operations.insert(self.random.randrange(len(operations)), old_operation)
        await self.submit_batch(operations, is_dependent=True)

    async def _send_extreme_values(self) -> None:
        """Uses the boundary values of each field, which the compact encodings of history have to keep."""
        (wallet, chain), choose = self._choose_sender(), self.random.choice
        recipient = choose([wallet.address, format_address(bytes(20)), format_address(b"\xff" * 20)])
        filler, counter = choose([b"\0", b"\xff"]), self.random.randbytes(choose([0, 1, 2, 2]))
        transfer_id = choose([counter.ljust, counter.rjust])(16, filler).hex()
        output = self._build_output(chain, choose([AUTOMATIC, ""]))._replace(recipient=recipient)
        issue_fields: Json = {}
        if self.random.random() < 0.3:
            token, amount = f"{chain}:{2**32 - self.random.randint(1, 4)}", choose([1, 2**64, 2**127, 2**128 - 1])
            wallet, output = self.authority, Output(chain, recipient, token, amount, "")
            issue_fields = choose([{}, {"is_issue": True}, {"is_issue": True, "supply_cap": 2**128 - 1}])
        network_id, valid_until_ms = bytes.fromhex(self.client.history.network_id), choose([2**48, 2**63, 2**64 - 1])
        outputs = (output,) * (choose([1, 2, 9]) if output.claim_mode else 1)
        await self._submit_until_final(
            wallet.sign_operation(network_id, chain, transfer_id, valid_until_ms, outputs, **issue_fields)
        )

    async def _race_mints(self) -> None:
        token = f"{self.choose_skewed(self.funded_chains)}:{next(self._token_indexes)}"
        cap = self.random.choice([100, 2**128 - 1])
        await asyncio.gather(*(self._submit_until_final(self._sign_issue(token, amount, cap)) for amount in (0, 7)))
        await asyncio.gather(*(self._submit_until_final(self._sign_issue(token, cap // 3)) for _ in range(4)))

    async def _repeat_old_operation(self) -> None:
        for operations in (self.executed_operations, self.refused_operations):
            if operations:
                await self._submit_until_final(self.random.choice(operations))

    async def _share_transfer_id(self) -> None:
        """Several senders use the id of an old operation, on its chain and on others."""
        if self.executed_operations:
            old_operation = self.random.choice(self.executed_operations)
            operations = [
                self._sign_outputs(wallet, chain, [self._build_output(chain, "")], old_operation.transfer_id)
                for wallet in self.random.sample(self.wallets, 2)
                for chain in {old_operation.chain, self.random.choice(self.funded_chains)} & {*self.funded_chains}
            ]
            await asyncio.gather(*map(self._submit_until_final, operations))

    async def resend_all(self) -> None:
        """Resends every refused operation and a sample of the executed ones."""
        executed = self.random.sample(self.executed_operations, min(500, len(self.executed_operations)))
        operations = [*dict.fromkeys(self.refused_operations), *executed]
        await asyncio.gather(
            *(self.submit_batch(operations[start : start + 200]) for start in range(0, len(operations), 200))
        )

    async def _set_policy(self, chain: int, version: int, blocked_sources: list[int], minimums: dict[str, int]) -> None:
        policy = encode_policy(version, blocked_sources, minimums)
        update = self.authority.sign_policy(bytes.fromhex(self.client.history.network_id), chain, policy)
        description = {"chain": chain, "version": version, "encoded": encode_base64(policy)}
        description |= {"blocked_sources": blocked_sources, "minimums": minimums}
        await self.client.call_until_final(
            "SetClaimPolicy", {"update": encode_base64(update)}, chain, policy=description
        )

    async def _read_policy_version(self, chain: int) -> int:
        return int(
            ((await self.client.call_until_final("GetClaimPolicy", {"chain": chain}, chain)).response or {})["version"]
        )

    async def change_policy(self) -> None:
        """Races two updates of one version, and later restores the default policy."""
        chain = self.choose_skewed(self.funded_chains)
        self._changed_policies.add(chain)
        version = await self._read_policy_version(chain) + 1
        await asyncio.gather(
            *self.random.sample(
                [
                    self._set_policy(chain, version, [self._choose_destination(chain)], {}),
                    self._set_policy(chain, version, [], {self.random.choice(TOKENS): 100}),
                ],
                2,
            )
        )
        await asyncio.sleep(self.random.uniform(0.1, 1.5))
        await self._set_policy(chain, version + 1, [], {})

    async def reset_policies(self) -> None:
        for chain in self._changed_policies:
            await self._set_policy(chain, await self._read_policy_version(chain) + 1, [], {})

    async def probe_outage(self, outage_seconds: float) -> None:
        """Sends new operations once, 6 s into an aggregator outage, and around its end some that expired in it."""

        async def submit_later(chain: int, delay: float, validity_seconds: float, purpose: str) -> None:
            outputs = [self._build_output(chain, "")]
            operation = self._sign_outputs(self.wallets[0], chain, outputs, validity_seconds=validity_seconds)
            await asyncio.sleep(delay)
            encoded, gateway = encode_base64(operation.encode()), self.client.choose_gateway()
            await self.client.call(gateway, "Submit", {"encoded": encoded}, operations=[encoded], probe=purpose)

        probes = [
            (6, 600, "outage"),
            *((outage_seconds + shift, 4, "expired") for shift in (-1, -0.1, 0, 0.05, 0.3, 1)),
        ]
        await asyncio.gather(*(submit_later(chain, *probe) for chain in self.funded_chains for probe in probes))

    async def sign_flood(self) -> dict[int, list[Operation]]:
        """Signs over 50,000 exits a second, which is the rate at which destinations count as overloaded."""
        flood = defaultdict(list)
        for chain in self.funded_chains[-5:]:
            destinations = [other for other in self.funded_chains if other != chain]
            outputs = [
                self._build_output(chain, AUTOMATIC)._replace(destination=other, amount=1) for other in destinations
            ]
            manual_outputs = [
                Output(self.random.choice(destinations), self._create_wallet().address, TOKENS[0], 1 + index, MANUAL)
                for index in range(5)
            ]
            del self.new_addresses[-5:]
            outputs += self.random.choices(manual_outputs, k=1000 - len(outputs))
            for _ in range(FLOOD_SECONDS * FLOOD_OPERATIONS_PER_SECOND):
                flood[chain].append(self._sign_outputs(self.wallets[-1], chain, outputs))
                self.recent_operations.pop()
                self.unclaimed_exit_count += 1000 - len(destinations)
                await asyncio.sleep(0)
        return flood

    async def send_flood(self, flood: dict[int, list[Operation]]) -> None:
        async def submit_later(operations: list[Operation], delay: float) -> None:
            await asyncio.sleep(delay)
            await self.submit_batch(operations, {"encodedOnly": True}, is_flood=True)

        await asyncio.gather(
            *(
                submit_later(operations[start : start + 3], start / FLOOD_OPERATIONS_PER_SECOND)
                for operations in flood.values()
                for start in range(0, len(operations), 3)
            )
        )
