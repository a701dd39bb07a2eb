"""Signed operations and reads through a network's gateways."""

import os
import random
import time
from collections.abc import Iterable, Sequence
from typing import Any

from harness.api import (
    CALL_TIMEOUT_SECONDS,
    Json,
    build_claim_request,
    call_api,
    describe_outcome,
    encode_base64,
    encode_operation,
)
from harness.protocol import AUTOMATIC, Operation, Output, Wallet, encode_policy, format_address
from harness.verdict import HarnessError
from harness.waiting import poll_until, wait_until

TOKEN = "0:0"
RECIPIENTS = [format_address(random.Random(index).randbytes(20)) for index in range(3000)]


def sum_balances(wallet: Json) -> int:
    """`wallet` is an item of GetBalances' response."""
    return sum(int(balance["amount"]) for balance in wallet.get("balances", []))


class Client:
    def __init__(self) -> None:
        self.network_id = ""
        self.chain_count = 0
        self.wallets: list[Wallet] = []
        """Funded on every chain. The first is each chain's token authority."""
        self.gateways: list[str] = []
        """The addresses among which a call chooses at random, unless `pinned_gateway` is set."""
        self.pinned_gateway: str | None = None

    def call(
        self, method: str, request: Json, target: str | None = None, timeout_seconds: float = CALL_TIMEOUT_SECONDS
    ) -> Json:
        """Returns the response, or {"error": ...}. `target` is a public address."""
        return call_api(target or self.pinned_gateway or random.choice(self.gateways), method, request, timeout_seconds)

    def call_until_final(
        self, method: str, request: Json, timeout_seconds: float = 30, target: str | None = None
    ) -> Json:
        """Repeats a call while its error is retriable, for at most `timeout_seconds`."""
        deadline = time.monotonic() + timeout_seconds
        while True:
            result = self.call(method, request, target, min(CALL_TIMEOUT_SECONDS, timeout_seconds))
            if not result.get("error", {}).get("retriable") or time.monotonic() > deadline:
                return result
            time.sleep(0.1)

    def call_checked(self, method: str, request: Json, timeout_seconds: float = 30, target: str | None = None) -> Json:
        """Like `call_until_final`, for a set-up step."""
        result = self.call_until_final(method, request, timeout_seconds, target)
        if "error" in result:
            raise HarnessError(f"{method} failed: {result['error']}")
        return result

    def sign_operation(
        self,
        wallet: Wallet,
        chain: int,
        outputs: Iterable[Output],
        transfer_id: str | None = None,
        lifetime_ms: int = 1_800_000,
        **issue_fields: Any,
    ) -> Operation:
        network_id, valid_until_ms = bytes.fromhex(self.network_id), int(time.time() * 1000) + lifetime_ms
        transfer_id = transfer_id or os.urandom(16).hex()
        return wallet.sign_operation(network_id, chain, transfer_id, valid_until_ms, tuple(outputs), **issue_fields)

    def sign_withdrawal(self, source: int, destination: int, amount: int, claim_mode: str = AUTOMATIC) -> Operation:
        """Signs a withdrawal from wallet 0 to wallet 1."""
        output = Output(destination, self.wallets[1].address, TOKEN, amount, claim_mode)
        return self.sign_operation(self.wallets[0], source, [output])

    def sign_random_withdrawal(self, source: int, output_count: int = 1, claim_mode: str = AUTOMATIC) -> Operation:
        """A random wallet pays 1 unit to each of `output_count` of RECIPIENTS on the next chain."""
        destination = (source + 1) % self.chain_count
        outputs = [Output(destination, random.choice(RECIPIENTS), TOKEN, 1, claim_mode) for _ in range(output_count)]
        return self.sign_operation(random.choice(self.wallets), source, outputs)

    def sign_policy(self, chain: int, version: int, **rules: Any) -> Json:
        """Returns the request of SetClaimPolicy. `rules` are the options of `encode_policy`."""
        update = self.wallets[0].sign_policy(bytes.fromhex(self.network_id), chain, encode_policy(version, **rules))
        return {"update": encode_base64(update)}

    def submit_operation(self, operation: Operation, timeout_seconds: float = 30) -> Json:
        return self.call_until_final("Submit", encode_operation(operation), timeout_seconds)

    def submit_batch(self, operations: Sequence[Operation], timeout_seconds: float = 40, **fields: Any) -> list[Json]:
        """Returns one result for each operation. It resends those with a retriable error until the timeout."""
        results: list[Json] = [{} for _ in operations]
        pending_indexes, deadline = list(range(len(operations))), time.monotonic() + timeout_seconds
        while True:
            request = {"operations": [encode_operation(operations[index]) for index in pending_indexes], **fields}
            response = self.call_checked("SubmitBatch", request, timeout_seconds)
            for index, result in zip(pending_indexes, response["results"], strict=True):
                results[index] = result
            pending_indexes = [index for index in pending_indexes if results[index].get("error", {}).get("retriable")]
            if not pending_indexes or time.monotonic() > deadline:
                return results
            time.sleep(0.1)

    def withdraw(self, chain: int, outputs: Iterable[Output], timeout_seconds: float = 120) -> Operation:
        """Pays `outputs` from wallet 0, and returns once the operation is certified."""
        operation = self.sign_operation(self.wallets[0], chain, outputs)
        self.call_checked("Submit", encode_operation(operation), timeout_seconds)
        return operation

    def send_transfers(self, source: int, destination: int, count: int) -> None:
        """Sends `count` transfers of 1 unit from wallet 0 to wallet 1, and waits until all are credited."""
        expected_balance = self.get_balance(destination, 1) + count
        for _ in range(count):
            self.call_checked("Submit", encode_operation(self.sign_withdrawal(source, destination, 1)))
        description = f"{count} credits on chain {destination}"
        wait_until(lambda: self.get_balance(destination, 1) == expected_balance, 30, description, 0.01)

    def settle_random_transfer(self, source: int) -> Json:
        """Sends one transfer, waits 10 s for its credit, and returns the request of IsClaimed."""
        request = build_claim_request(self.submit_operation(self.sign_random_withdrawal(source)))
        wait_until(lambda: self.call("IsClaimed", request).get("claimed"), 10, "the credit")
        return request

    def poll_for_credit(self, result: Json, timeout_seconds: float, interval_seconds: float = 0.2) -> bool:
        """Returns whether the first exit of Submit's `result` is credited within `timeout_seconds`."""
        request = build_claim_request(result)
        return bool(
            poll_until(lambda: self.call("IsClaimed", request).get("claimed"), timeout_seconds, interval_seconds)
        )

    def claim_exit(self, proof: str, timeout_seconds: float = 15) -> str:
        """Returns "a receipt" or an error code."""
        response = self.call_until_final("Claim", {"proof": proof}, timeout_seconds)
        return describe_outcome(response.get("results", [response])[0])

    def get_balance(self, chain: int, wallet_index: int) -> int:
        request = {"chain": chain, "wallets": [self.wallets[wallet_index].address], "token": TOKEN}
        return sum_balances(self.call_checked("GetBalances", request)["wallets"][0])

    def get_balance_or_error(self, chain: int, wallet_index: int, timeout_seconds: float) -> int | str:
        request = {"chain": chain, "wallets": [self.wallets[wallet_index].address], "token": TOKEN}
        result = self.call_until_final("GetBalances", request, timeout_seconds)
        if "error" in result:
            return f"{result['error']['code']} ({result['error']['message']})"
        return sum_balances(result["wallets"][0])

    def try_get_balance(self, chain: int, address: str, token: str) -> int | None:
        """Makes one call, and returns None if it fails."""
        result = self.call("GetBalances", {"chain": chain, "wallets": [address], "token": token})
        return None if "error" in result else sum_balances(result["wallets"][0])

    def get_replica_statuses(self, chain: int) -> list[Json]:
        requests = [{"chain": chain, "replicaIndex": index} for index in range(3)]
        results = [self.call("GetReplicaStatus", request, timeout_seconds=3) for request in requests]
        return [result.get("status", result) for result in results]

    def describe_replicas(self, chain: int) -> list[list[object]]:
        fields = ("role", "committedHeight", "problem", "error")
        return [[status[field] for field in fields if field in status] for status in self.get_replica_statuses(chain)]

    def list_problems(self) -> list[str]:
        return [problem["kind"] for problem in self.call("GetNetworkStatus", {}).get("problems", [])]
