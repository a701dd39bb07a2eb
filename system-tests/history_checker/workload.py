"""The scenarios that write: transfers, claims, and the races between them."""

import asyncio
import base64
import random
import time
from collections import deque
from collections.abc import Sequence
from typing import Any, TypeVar

from harness.protocol import AUTOMATIC, MANUAL, Operation, Output, Signer, Wallet, encode_address
from history_checker.client import CALL_TIMEOUT_SECONDS, Client, build_readable_request, encode_base64
from history_checker.decoding import Reader
from history_checker.history import Call, Json
from history_checker.wallet_keys import EthereumWallet, P256Wallet, ThresholdWallet

Item = TypeVar("Item")

WALLET_COUNT = 60
TOKENS = ("0:0", "1:0", "2:7")
LIMITED_TOKEN = "2:9"  # the only one with outflow limits
REFERENCES = ("INV-1", "INV-10", "inv-1", '=1+1;"', "Zahlung für März 💶", "x" * 64, " ")
INITIAL_BALANCE = 10**24  # above 2^64, so that a truncated amount shows
LONG_VALIDITY_SECONDS = 1800


def build_status_request(operation: Operation) -> Json:
    return {
        "source": operation.chain,
        "sender": operation.sender,
        "transferId": operation.transfer_id,
        "validUntilMs": operation.valid_until_ms,
        "protocolVersion": 2,
    }


def build_is_claimed_request(exit_: Json) -> Json:
    return {name: exit_[name] for name in ("destination", "source", "position")}


class Workload:
    def __init__(self, client: Client, chains: list[int], generator: random.Random) -> None:
        self.client = client
        self.chains = chains  # shared with the cluster, which appends admitted chains
        self.random = generator
        self.authority = Wallet(generator.randbytes(32))
        holders = [Wallet(generator.randbytes(32)), P256Wallet(generator), EthereumWallet(generator)]
        self.threshold_wallet = ThresholdWallet(holders, generator)
        self.wallets: list[Signer] = [holders[0], self.authority, *holders[1:], self.threshold_wallet]
        self.wallets += [Wallet(generator.randbytes(32)) for _ in range(WALLET_COUNT - len(self.wallets))]
        # The authority changes the states of these, but keeps the first blocked.
        self.restricted_wallets = [Wallet(generator.randbytes(32)) for _ in range(4)]
        self.funded_chains: list[int] = []
        self.recent_operations: deque[Operation] = deque(maxlen=60)
        self.recent_exits: deque[Json] = deque(maxlen=60)
        self.deferred_proofs: list[Json] = []
        self.checkpoint_time_ms = self.first_checkpoint_time_ms = 0
        self.executed_operations: list[Operation] = []
        self.refused_operations: list[Operation] = []
        self.all_exits: list[Json] = []

    def allocate_funds(self, chain_count: int) -> list[tuple[int, str, str, int]]:
        """Also funds the chain after those, which is to be retired."""
        self.funded_chains = list(range(chain_count))
        accounts = [
            (chain, wallet.address) for chain in range(chain_count + 1) for wallet in self.list_funded_wallets()
        ]
        tokens = (*TOKENS, LIMITED_TOKEN)
        return [(chain, address, token, INITIAL_BALANCE) for chain, address in accounts for token in tokens]

    def list_funded_wallets(self) -> list[Signer]:
        return [*self.wallets, *self.restricted_wallets]

    async def update_checkpoint_time(self) -> None:
        """Reads the base of valid_until_ms. It falls behind the wall clock while the aggregator has no leader."""
        status = (await self.client.call(self.client.choose_gateway(), "GetNetworkStatus", {}, timeout=0.5)).response
        if status:
            self.checkpoint_time_ms = int(status["checkpoint"]["timeMs"])
            self.first_checkpoint_time_ms = self.first_checkpoint_time_ms or self.checkpoint_time_ms

    async def follow_checkpoint_time(self) -> None:
        while True:
            await self.update_checkpoint_time()
            await asyncio.sleep(0.1)

    async def run_scenario(self) -> None:
        weights = self._get_weights()
        await self.random.choices(list(weights), list(weights.values()))[0]()

    def generate_transfer_id(self) -> str:
        """Returns a random id, or one that starts with the current time or an earlier one."""
        kind = self.random.random()
        if kind < 0.35:
            return self.random.randbytes(16).hex()
        time_ms = int(time.time() * 1000) - (self.random.randrange(100_000) if kind < 0.45 else 0)
        return (time_ms.to_bytes(6, "big") + self.random.randbytes(10)).hex()

    def _get_weights(self) -> dict[Any, float]:
        return {
            self._send_automatic: 30,
            self._send_local: 8,
            self._send_manual: 14,
            self._send_many_outputs: 4,
            self._send_batch: 3,
            self._spend_twice: 6,
            self._spend_fresh_credit: 6,
            self._send_duplicates: 8,
            self._send_conflicts: 7,
            self._race_expiry: 12,
            self._send_altered_claim: 2,
        }

    def choose_skewed(self, items: Sequence[Item]) -> Item:
        """Chooses from a Zipf distribution."""
        return self.random.choices(items, [1 / (1 + index) for index in range(len(items))])[0]

    def _choose_destination(self, source: int) -> int:
        chains = [chain for chain in self.chains if chain != source]
        return chains[-1] if self.random.random() < 0.1 else self.choose_skewed(chains)

    def _build_output(self, source: int, claim_mode: str) -> Output:
        destination = self._choose_destination(source) if claim_mode else source
        amount = self.random.randint(1, 10 ** self.random.choice([1, 6, 20]))
        recipient, token = self.choose_skewed(self.wallets).address, self.choose_skewed(TOKENS)
        reference = self.choose_skewed(REFERENCES) if self.random.random() < 0.3 else ""
        return Output(destination, recipient, token, amount, claim_mode, reference)

    def _build_uncertain_output(self, source: int, claim_mode: str) -> Output:
        """Returns an output that may be returned, or a local transfer that a wallet's state may refuse."""
        output = self._build_output(source, claim_mode)
        if self.random.random() < 0.25:
            output = output._replace(recipient=self.random.choice(self.restricted_wallets).address)
        if claim_mode and self.random.random() < 0.5:
            output = output._replace(is_returnable=True, lifetime_seconds=self.random.choice([0, 0, 120, 2**32 - 1]))
        return output

    def _choose_sender(self) -> tuple[Signer, int]:
        return self.choose_skewed(self.wallets), self.choose_skewed(self.funded_chains)

    def _sign_outputs(
        self,
        wallet: Signer,
        chain: int,
        outputs: Sequence[Output],
        transfer_id: str | None = None,
        validity_seconds: float = LONG_VALIDITY_SECONDS,
        **other_fields: Any,
    ) -> Operation:
        network_id = bytes.fromhex(self.client.history.network_id)
        valid_until_ms = self.checkpoint_time_ms + int(validity_seconds * 1000)
        transfer_id = transfer_id or self.generate_transfer_id()
        operation = wallet.sign_operation(
            network_id, chain, transfer_id, valid_until_ms, tuple(outputs), **other_fields
        )
        self.recent_operations.append(operation)
        return operation

    def _build_operation(self, *claim_modes: str) -> Operation:
        wallet, chain = self._choose_sender()
        wallet = self.random.choice(self.restricted_wallets) if self.random.random() < 0.05 else wallet
        return self._sign_outputs(wallet, chain, [self._build_uncertain_output(chain, mode) for mode in claim_modes])

    def _mark_forged(self, operation: Operation) -> Operation:
        self.client.history.forged_operations.append(encode_base64(operation.encode()))
        return operation

    async def _submit_once(self, operation: Operation, target: str, timeout: float = CALL_TIMEOUT_SECONDS) -> Call:
        encoded = encode_base64(operation.encode())
        return await self.client.call(target, "Submit", {"encoded": encoded}, timeout, operations=[encoded])

    async def _submit_until_final(self, operation: Operation) -> list[Json]:
        """Returns the receipt's exits, or none after a rejection."""
        chain = operation.chain if self.random.random() < 0.3 else None
        method, request = build_readable_request(operation)
        call = await self.client.call_until_final(
            method, request, chain, operations=[encode_base64(operation.encode())]
        )
        exits: list[Json] = call.response["receipt"].get("exits", []) if call.response else []
        self.recent_exits.extend(exits[:2])
        self.all_exits.extend(exits[:2] + exits[2:][-1:])
        (self.executed_operations if call.response else self.refused_operations).append(operation)
        return exits

    def _list_targets(self, chain: int) -> list[str]:
        return self.client.replicas[chain] + self.random.sample(self.client.gateways, 2)

    async def _submit_everywhere(self, operation: Operation) -> list[Json]:
        attempts = asyncio.gather(
            *(self._submit_once(operation, target) for target in self._list_targets(operation.chain))
        )
        exits, _ = await asyncio.gather(self._submit_until_final(operation), attempts)
        return exits

    async def _wait_for_final_stage(self, operation: Operation) -> None:
        delay = 0.03
        while True:
            call = await self.client.call_until_final("GetTransferStatus", build_status_request(operation))
            if call.response is None or call.response["stage"] in ("STAGE_SETTLED", "STAGE_RETURNED", "STAGE_EXPIRED"):
                return
            await asyncio.sleep(delay)
            delay = min(2 * delay, 2)

    async def _send_automatic(self) -> None:
        operation = self._build_operation(AUTOMATIC)
        observer = asyncio.create_task(
            self._wait_for_final_stage(operation) if self.random.random() < 0.3 else asyncio.sleep(0)
        )
        try:
            if await self._submit_until_final(operation):
                await observer
        finally:
            observer.cancel()  # A refused operation stays unknown until it expires.

    async def _send_local(self) -> None:
        await self._submit_until_final(self._build_operation(""))

    async def _fetch_proof(self, exit_: Json, max_exit_count: int) -> Json | None:
        request = {"source": exit_["source"], "position": exit_["position"], "maxExitCount": max_exit_count}
        return (await self.client.call_until_final("GetClaimProof", request, exit_["source"])).response

    async def _claim_exit(self, exit_: Json) -> None:
        if proof := await self._fetch_proof(exit_, self.random.choice([1, 1, 5])):
            if self.random.random() < 0.15:
                self.deferred_proofs.append(proof)  # claimed after every key rotation of the run
            else:
                await self.submit_claim(proof)

    async def claim_until_final(self, proof: Json) -> None:
        """Repeats a claim until none of its exits has a retriable error."""
        while True:
            call = await self.client.call_until_final("Claim", {"proof": proof["proof"]}, exits=proof["exits"])
            errors = [result["error"] for result in (call.response or {}).get("results", []) if "error" in result]
            errors = [error for error in errors if error["code"] != "TRANSFER_RETURNED"]
            if not any(error["retriable"] for error in errors):
                if errors or call.error:
                    self.deferred_proofs.append(proof)  # claimed again once the policies are reset
                return
            await asyncio.sleep(0.5)

    async def submit_claim(self, proof: Json) -> None:
        """Submits one proof, often to several servers at once, and then asks each whether it is claimed."""
        client, chain, request = self.client, proof["destination"], {"proof": proof["proof"]}
        targets = self._list_targets(chain) if self.random.random() < 0.5 else []
        batch = {"claims": [request, request]}
        duplicates = asyncio.gather(
            *(client.call(target, "ClaimBatch", batch, exits=proof["exits"]) for target in targets)
        )
        await self.claim_until_final(proof)
        query = build_is_claimed_request(proof["exits"][0])
        await asyncio.gather(duplicates, *(client.call(target, "IsClaimed", query) for target in targets))

    async def _send_manual(self) -> None:
        """Claims a manual exit, or races the relayer for an automatic one."""
        for exit_ in await self._submit_until_final(self._build_operation(self.choose_skewed([MANUAL, AUTOMATIC]))):
            await self._claim_exit(exit_)

    async def _send_many_outputs(self) -> None:
        output_count = 1000 if self.random.random() < 0.01 else self.random.randint(3, 30)
        manual_count = self.random.randint(0, 3)
        modes = self.random.sample(
            [MANUAL, AUTOMATIC], output_count, counts=[manual_count, output_count - manual_count]
        )
        exits = await self._submit_until_final(self._build_operation(*modes))
        await asyncio.gather(*(self._claim_exit(exit_) for exit_ in exits if exit_["claimMode"] == MANUAL))

    async def create_claim_burst(self, destination: int) -> list[Json]:
        """Returns the proofs of 5,000 manual exits to `destination`, 1,000 in each."""
        proofs = []
        for _ in range(5):
            source = self.random.choice([chain for chain in self.funded_chains if chain != destination])
            outputs = [self._build_uncertain_output(source, MANUAL) for _ in range(1000)]
            outputs = [output._replace(destination=destination) for output in outputs]
            exits = await self._submit_until_final(
                self._sign_outputs(self.random.choice(self.wallets), source, outputs)
            )
            if exits and (proof := await self._fetch_proof(exits[0], len(exits))):
                proofs.append(proof)
        return proofs

    async def _send_batch(self) -> None:
        operations = [
            self._build_operation(self.random.choice([AUTOMATIC, ""])) for _ in range(self.random.randint(2, 8))
        ]
        encoded = [encode_base64(operation.encode()) for operation in [*operations, operations[0]]]
        request = {"operations": [{"encoded": text} for text in encoded]}
        call = await self.client.call(self.client.choose_gateway(), "SubmitBatch", request, operations=encoded)
        if call.response is None or any("error" in result for result in call.response["results"]):
            await asyncio.gather(*map(self._submit_until_final, operations))

    async def _fund_new_wallet(self) -> tuple[Wallet, Output]:
        """Returns as soon as a server reports the credit of the new wallet's only funds."""
        (sender, chain), wallet = self._choose_sender(), Wallet(self.random.randbytes(32))
        output = self._build_output(chain, AUTOMATIC)._replace(recipient=wallet.address)
        for exit_ in await self._submit_until_final(self._sign_outputs(sender, chain, [output])):
            delay = 0.1
            while True:
                await asyncio.sleep(delay)
                call = await self.client.call_until_final("IsClaimed", build_is_claimed_request(exit_))
                if call.response is None or call.response["claimed"]:
                    break
                delay = min(2 * delay, 2)
        return wallet, output

    def _sign_full_spend(self, wallet: Wallet, funds: Output) -> Operation:
        output = self._build_output(funds.destination, self.choose_skewed([AUTOMATIC, ""]))
        return self._sign_outputs(wallet, funds.destination, [output._replace(token=funds.token, amount=funds.amount)])

    async def _spend_fresh_credit(self) -> None:
        wallet, funds = await self._fund_new_wallet()
        if self.random.random() < 0.3:  # Each output is covered, but their sum is not.
            output = funds._replace(destination=self._choose_destination(funds.destination))
            await self._submit_until_final(self._sign_outputs(wallet, funds.destination, [output, output]))
        await self._submit_everywhere(self._sign_full_spend(wallet, funds))

    async def _spend_twice(self) -> None:
        wallet, funds = await self._fund_new_wallet()
        operations = [self._sign_full_spend(wallet, funds) for _ in range(self.random.randint(2, 4))]
        await asyncio.gather(*map(self._submit_until_final, operations))

    async def _send_duplicates(self) -> None:
        operation = self._build_operation(self.choose_skewed([AUTOMATIC, ""]))
        await self._submit_everywhere(operation)
        await asyncio.sleep(self.random.uniform(0, 8))
        await self._submit_until_final(operation)

    async def _send_conflicts(self) -> None:
        (wallet, chain), transfer_id = self._choose_sender(), self.random.randbytes(16).hex()
        outputs = [self._build_output(chain, mode) for mode in (AUTOMATIC, AUTOMATIC, "")]
        operations = [self._sign_outputs(wallet, chain, [output], transfer_id) for output in outputs]
        # The first variant is not retried, so a conflict with an epoch that is then lost shows in the ledger.
        first_attempt = self._submit_once(operations[0], self.client.choose_target(chain))
        await asyncio.gather(first_attempt, *map(self._submit_until_final, operations[1:]))

    async def _race_expiry(self) -> None:
        wallet, chain = self._choose_sender()
        outputs = [self._build_output(chain, self.choose_skewed([AUTOMATIC, ""]))]
        validity_seconds = self.random.uniform(-0.6, self.random.choice([0.1, 3]))
        operation = self._sign_outputs(wallet, chain, outputs, validity_seconds=validity_seconds)
        timeout = self.random.choice([0.02, 1, CALL_TIMEOUT_SECONDS])
        attempts = [self._submit_once(operation, self.client.choose_target(chain), timeout) for _ in range(2)]
        await asyncio.gather(self._wait_for_final_stage(operation), *attempts)
        await self._submit_until_final(operation)
        if self.random.random() < 0.3:
            await self._submit_until_final(self._sign_outputs(wallet, chain, outputs, operation.transfer_id))
            await self._submit_until_final(operation)

    async def _send_altered_claim(self) -> None:
        """Submits a proof with one changed bit, in the recipient or the checkpoint's signature, before the real one."""
        for exit_ in await self._submit_until_final(self._build_operation(MANUAL)):
            if proof := await self._fetch_proof(exit_, 1):
                reader = Reader(proof["proof"])
                reader.read_bytes(4 + 88)  # destination, ExitSummary
                field = self.random.choice([reader.read_checkpoint().signature, encode_address(exit_["recipient"])])
                altered = bytearray(base64.b64decode(proof["proof"]))
                altered[altered.rindex(field)] ^= 1
                await self.client.call_until_final("Claim", {"proof": encode_base64(bytes(altered))}, is_altered=True)
                await self.submit_claim(proof)
