"""Background loads, and the check of a network against what they were told."""

import os
import random
import threading
import time
from collections import Counter
from collections.abc import Iterable, Sequence

from harness.api import Json, build_transfer_request, describe_outcome, encode_operation
from harness.client import RECIPIENTS, TOKEN, Client, sum_balances
from harness.deployment import Deployment
from harness.protocol import Operation, Output, format_address
from harness.verdict import HarnessError
from harness.waiting import poll_until

MAX_SETTLEMENT_SECONDS = 10


class WithdrawalLoad:
    """Submits withdrawals on one thread for each item of `chains`."""

    def __init__(
        self,
        client: Client,
        chains: Iterable[int] = (0,),
        output_counts: Sequence[int] = (100,),
        pause_seconds: float = 0.02,
    ) -> None:
        self.receipts: list[tuple[Operation, str, float]] = []
        """Each operation with its encoded receipt and that receipt's monotonic time."""
        self.errors: list[tuple[Operation, Json]] = []
        self._client, self._output_counts, self._pause_seconds = client, output_counts, pause_seconds
        self._is_stopped = False
        self._threads = [threading.Thread(target=self._run, args=(chain,), daemon=True) for chain in chains]
        for thread in self._threads:
            thread.start()

    def _run(self, chain: int) -> None:
        while not self._is_stopped:
            self._submit_withdrawal(chain)
            time.sleep(self._pause_seconds * random.uniform(0.5, 1.5))

    def _submit_withdrawal(self, chain: int) -> Json:
        operation = self._client.sign_random_withdrawal(chain, random.choice(self._output_counts))
        result = self._client.submit_operation(operation)
        if "error" in result:
            self.errors.append((operation, result["error"]))
        else:
            self.receipts.append((operation, result["receipt"]["encoded"], time.monotonic()))
        return result

    def stop(self, timeout_seconds: float = 40) -> None:
        self._is_stopped = True
        for thread in self._threads:
            thread.join(timeout_seconds)


class SettlementProbe(WithdrawalLoad):
    """Settles one transfer at a time from chain 0, and records the durations."""

    def __init__(self, client: Client) -> None:
        self.durations: list[float] = []
        super().__init__(client, output_counts=(1,), pause_seconds=0.2)

    def _submit_withdrawal(self, chain: int) -> Json:
        start_time = time.monotonic()
        if "error" not in (result := super()._submit_withdrawal(chain)):
            self._client.poll_for_credit(result, 30, 0.03)
        self.durations.append(time.monotonic() - start_time)
        return result

    def stop(self, timeout_seconds: float = 90) -> None:
        super().stop(timeout_seconds)

    def list_late_transfers(self) -> list[str]:
        return [f"a transfer took {it:.1f} s" for it in self.durations if it > MAX_SETTLEMENT_SECONDS]

    def format_durations(self) -> str:
        durations = sorted(self.durations)
        return f"{len(durations)} probes, median {durations[len(durations) // 2]:.2f} s, maximum {durations[-1]:.2f} s"


class ExitLoad(threading.Thread):
    """Sends withdrawals of 1,000 outputs of 1 unit from wallet 2 to new wallets, at up to `exits_per_second`."""

    def __init__(self, client: Client, source: int, destination: int, exits_per_second: int) -> None:
        super().__init__(daemon=True)
        self.is_running, self.exit_count, self.last_outcome = True, 0, ""
        self._client, self._source, self._destination = client, source, destination
        self._interval_seconds = 1000 / exits_per_second
        self.start()

    def run(self) -> None:
        while self.is_running:
            next_time = time.monotonic() + self._interval_seconds
            outputs = [Output(self._destination, format_address(os.urandom(20)), TOKEN, 1) for _ in range(1000)]
            operation = self._client.sign_operation(self._client.wallets[2], self._source, outputs)
            self.last_outcome = describe_outcome(self._client.call("Submit", encode_operation(operation)))
            self.exit_count += 1000 * (self.last_outcome == "a receipt")
            time.sleep(max(0, next_time - time.monotonic()))

    def stop(self) -> None:
        self.is_running = False
        self.join()


def list_violations(network: Deployment, *loads: WithdrawalLoad) -> list[str]:
    """Compares a sample of the stopped loads' receipts, and every balance, with what the loads were told."""
    receipts = [(operation, encoded) for load in loads for operation, encoded, _ in load.receipts]
    violations = [f"a withdrawal got {error}" for load in loads for _, error in load.errors]
    if not receipts:
        raise HarnessError("the load has no receipt")
    for operation, encoded in random.sample(receipts, min(len(receipts), 100)):
        result = network.call_until_final("GetReceipt", build_transfer_request(operation), 10)
        if result.get("encoded") != encoded:
            return [*violations, f"the receipt of {operation.transfer_id} is {result.get('error', 'different')}"]
    senders = [wallet.address for wallet in network.wallets]
    expected = [Counter(dict.fromkeys(senders, network.initial_balance)) for _ in range(network.chain_count)]
    for operation, _ in receipts:
        for output in operation.outputs:
            expected[operation.chain][operation.sender] -= output.amount
            expected[output.destination][output.recipient] += output.amount

    def fetch_balances(chain: int) -> Counter[str]:
        result = network.call_until_final("GetBalances", {"chain": chain, "wallets": senders + RECIPIENTS})
        return Counter({wallet["wallet"]: sum_balances(wallet) for wallet in result.get("wallets", [])})

    for chain, balances in enumerate(expected):
        if not poll_until(lambda: fetch_balances(chain) == balances, 20, 0.5):
            violations.append(f"the balances of chain {chain} differ from the receipts")
    return violations
