"""A transfer load that records each signed operation and its answer, and checks the record against balances."""

import collections
import random
import threading
import time
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor

from harness.api import Json, encode_operation
from harness.client import TOKEN
from harness.deployment import INITIAL_BALANCE, Deployment
from harness.protocol import AUTOMATIC, Output
from harness.verdict import log
from harness.waiting import poll_until

LOAD_WALLET_COUNT = 4


def get_receipt_identity(result: Json) -> Json:
    """Returns the fields of a receipt that a repeat must not change."""
    receipt = result.get("receipt", {})
    return {key: value for key, value in receipt.items() if key not in ("encoded", "certificate", "proof")}


class RecordedLoad:
    """Sends transfers among wallets 0 to 3. One in 20 is an overdraft, which must get a final error."""

    def __init__(
        self, network: Deployment, thread_count: int = 8, pause_seconds: float = 0.02, chains: Iterable[int] = ()
    ) -> None:
        self.network, self.pause_seconds = network, pause_seconds
        self.chains = list(chains or range(network.chain_count))
        self.records: list[Json] = []
        self.stop_event = threading.Event()
        self.settled_records: list[Json] = []  # Of earlier loads. They count toward the balances, and are not repeated.
        self.threads = [threading.Thread(target=self.send_operations, daemon=True) for _ in range(thread_count)]
        for thread in self.threads:
            thread.start()

    def send_operations(self) -> None:
        wallets = self.network.wallets[:LOAD_WALLET_COUNT]
        while not self.stop_event.is_set():
            source = random.choice(self.chains)
            destinations = [chain for chain in self.chains if chain != source]
            is_overdraft = random.random() < 0.05
            outputs = [
                Output(
                    random.choice(destinations),
                    random.choice(wallets).address,
                    TOKEN,
                    10**12 if is_overdraft else random.randint(1, 5),
                    AUTOMATIC,
                )
                for _ in range(random.choice((1, 1, 3, 20)))
            ]
            operation = self.network.sign_operation(random.choice(wallets), source, outputs)
            record: Json = {"operation": operation, "is_overdraft": is_overdraft, "send_time": time.time()}
            self.records.append(record)
            record["result"] = self.network.call("Submit", encode_operation(operation), timeout_seconds=5)
            record["reply_time"] = time.time()
            time.sleep(0.3 if record["result"].get("error", {}).get("retriable") else self.pause_seconds)

    def stop(self) -> None:
        self.stop_event.set()
        for thread in self.threads:
            thread.join()

    def check_history(self, chain: int, address: str) -> list[str]:
        """Compares a wallet's listed history with the outputs of all recorded operations."""
        expected: collections.Counter[tuple[str, int]] = collections.Counter()
        actual: collections.Counter[tuple[str, int]] = collections.Counter()
        for record in self.records + self.settled_records:
            operation = record["operation"]
            for output in [] if record["is_overdraft"] else operation.outputs:
                if (chain, address) in ((operation.chain, operation.sender), (output.destination, output.recipient)):
                    expected[operation.transfer_id, output.amount] += 1
        page: Json = {"nextPageToken": ""}
        while "nextPageToken" in page:
            request = {"chain": chain, "wallet": address, "pageSize": 500, "pageToken": page["nextPageToken"]}
            page = self.network.call_until_final("ListHistory", request)
            actual.update((entry["transferId"], int(entry["amount"])) for entry in page.get("entries", []))
        if actual == expected:
            return []
        return [
            f"chain {chain}: history lacks {(expected - actual).total()} and adds {(actual - expected).total()}; {page.get('error')}"
        ]

    def check_record(
        self, voided_interval: tuple[float, float] | None = None, timeout_seconds: float = 40
    ) -> list[str]:
        """Repeats every operation and returns the violations. Receipts within `voided_interval` may change."""
        self.stop()
        network, violations = self.network, []
        expected = {
            (chain, wallet.address): INITIAL_BALANCE * (chain < network.chain_count)
            for chain in self.chains
            for wallet in network.wallets[:LOAD_WALLET_COUNT]
        }
        deadline = time.time() + 120

        def repeat_operation(record: Json) -> Json:
            return network.submit_operation(record["operation"], max(1, min(30, deadline - time.time())))

        with ThreadPoolExecutor(16) as pool:
            repeats = list(pool.map(repeat_operation, self.records))
        for record, repeat in zip(self.records, repeats, strict=True):
            operation, first = record["operation"], record.get("final_result") or record["result"]
            is_voided = voided_interval and voided_interval[0] <= record["reply_time"] <= voided_interval[1]
            if not record["is_overdraft"] and "error" in first and not first["error"].get("retriable"):
                violations.append(f"a valid operation got the final error {first['error']}")
            if "receipt" in first and not is_voided and get_receipt_identity(first) != get_receipt_identity(repeat):
                violations.append(f"a receipt changed from {get_receipt_identity(first)} to {repeat}")
            if ("receipt" in repeat) == record["is_overdraft"]:
                violations.append(f"is_overdraft = {record['is_overdraft']}, but the repeat got {repeat}")
            if is_voided or "receipt" not in first:
                record.update(final_result=repeat, reply_time=time.time())
        for record in self.records + self.settled_records:
            operation = record["operation"]
            if not record["is_overdraft"]:
                for output in operation.outputs:
                    expected[operation.chain, operation.sender] -= output.amount
                    expected[output.destination, output.recipient] += output.amount

        def list_wrong_balances() -> dict[tuple[int, int], tuple[int, int | str]]:
            balances = {
                (chain, index): network.get_balance_or_error(chain, index, 2)
                for chain in self.chains
                for index in range(LOAD_WALLET_COUNT)
            }
            return {
                key: (expected[key[0], network.wallets[key[1]].address], balance)
                for key, balance in balances.items()
                if balance != expected[key[0], network.wallets[key[1]].address]
            }

        if not poll_until(lambda: not list_wrong_balances(), timeout_seconds, 1):
            violations.append(f"(expected, actual) balances: {list_wrong_balances()}")
        for chain in self.chains if not violations else []:
            violations += self.check_history(chain, network.wallets[random.randrange(LOAD_WALLET_COUNT)].address)
        answers = collections.Counter(
            record["result"].get("error", {}).get("code", "receipt") for record in self.records
        )
        log(f"{len(self.records)} operations: {dict(answers)}; {len(violations)} violations")
        return [violation[:600] for violation in violations[:3] + violations[3:][-1:]]
