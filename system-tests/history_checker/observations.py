"""What clients had seen by each moment: the real-time order that linearizable reads must respect."""

import base64
import math
import struct
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Hashable, Iterable, Iterator
from itertools import accumulate
from typing import Any

from harness.protocol import Exit, ExitKey, Output, Return, ReturnReason, TransferKey
from history_checker.decoding import decode_operation
from history_checker.history import Call, History, Json
from history_checker.ledger import NO_POSITION, Ledger
from history_checker.report import Report
from history_checker.wallet_rules import RuleKey, RuleValue

RETURN_METHODS = ("Submit", "Claim", "ClaimBatch", "GetTransferStatus", "WaitForSettlement")


class RunningMaximum:
    """For each key, the highest value that was observed before a given time."""

    def __init__(self, observations: Iterable[tuple[Hashable, float, int]]) -> None:
        grouped = defaultdict(list)
        for key, time, value in observations:
            grouped[key].append((time, value))
        self._series: dict[Hashable, tuple[list[float], list[int]]] = {}
        for key, pairs in grouped.items():
            pairs.sort()
            self._series[key] = [time for time, _ in pairs], [0, *accumulate((value for _, value in pairs), max)]

    def get_before(self, key: Hashable, time: float) -> int:
        times, values = self._series.get(key, ([], [0]))
        return values[bisect_left(times, time)]

    def get_first_time(self, key: Hashable, value: int) -> float:
        """Returns when `value` or a higher one was first observed."""
        times, values = self._series[key]
        return times[bisect_left(values, value) - 1]


def find_fields(value: Any, name: str) -> Iterator[Any]:
    """Yields every field called `name`, at any depth of a JSON value."""
    if isinstance(value, dict) and name in value:
        yield value[name]
    for child in value.values() if isinstance(value, dict) else value or []:
        if isinstance(child, dict | list):
            yield from find_fields(child, name)


def parse_reason(fields: Json) -> ReturnReason:
    return ReturnReason[fields["returnReason"].removeprefix("RETURN_REASON_")]


def parse_output(fields: Json) -> Output:
    payee = fields["destination"], fields["recipient"], fields["token"], int(fields["amount"])
    terms = fields.get("reference", ""), fields.get("returnable", False), fields.get("lifetimeSeconds", 0)
    return Output(*payee, fields.get("claimMode", ""), *terms)


def parse_exit(fields: Json) -> Exit:
    """Parses an Exit or a HistoryEntry."""
    terms, position = fields.get("terms", {}), int(fields.get("position", NO_POSITION))
    output, returns = parse_output({**fields, **terms}), None
    if "originalPosition" in terms:
        returns = Return(int(terms["originalPosition"]), parse_reason(terms))
    deadline_ms = int(terms.get("deadlineMs", 0))
    return Exit(fields["source"], position, fields["sender"], fields["transferId"], output, deadline_ms, returns)


def list_encoded_receipts(call: Call) -> list[str]:
    """Returns the values that start with a certificate and have no readable copy."""
    response = call.response or {}
    if call.method in ("SubmitBatch", "SubmitStream"):
        receipts = [result["receipt"]["encoded"] for result in response.get("results", []) if "receipt" in result]
        return receipts + [group["certificate"] for group in response.get("receiptGroups", [])]
    if call.method == "WaitForCredits":
        receipts = [item["receipt"] for item in response.get("returns", [])]
        return receipts + [group["certificate"] for group in response.get("creditGroups", [])]
    if call.method == "ConfirmOperation":
        return list(find_fields(response, "encodedReceipt"))
    if call.method in ("GetReceipt", "ProveOperations", "ProveCredits"):
        return list(find_fields(response, "encoded"))
    return []


def decode_height(receipt: str) -> tuple[int, int]:
    chain, height = struct.unpack("<IQ", base64.b64decode(receipt[:16]))
    return chain, height


def list_heights(call: Call) -> list[tuple[int, int]]:
    """Returns the chain and height of each certified epoch that a reply reveals."""
    if call.response and call.method in ("GetBalances", "ListHistory", "ListBalances", "GetBalanceTree"):
        return [(call.request["chain"], int(call.response["height"]))]
    if receipts := list_encoded_receipts(call):
        return list(map(decode_height, receipts))
    heights = [(header["chain"], int(header["height"])) for header in find_fields(call.response, "header")]
    if call.method in RETURN_METHODS:
        heights += map(decode_height, find_fields(call.response, "returnReceipt"))
    return heights


class Observations:
    """The inputs of every check of a reply."""

    def __init__(self, history: History, ledger: Ledger, report: Report) -> None:
        self.history = history
        self.ledger = ledger
        self.expect = report.expect
        heights = [(call, chain, height) for call in history.calls for chain, height in list_heights(call)]
        self.certified_heights = RunningMaximum((chain, call.end, height) for call, chain, height in heights)
        # Only those that the chain itself has reported. GetNetworkStatus is answered by the aggregator.
        self.acknowledged_heights = RunningMaximum(
            (chain, call.end, height) for call, chain, height in heights if call.method != "GetNetworkStatus"
        )
        results = [(event.end, event.details.get("result", {})) for event in history.events if event.kind == "command"]
        self.registry_versions = RunningMaximum(
            [(None, time, result["registry_version"]) for time, result in results if "registry_version" in result]
            + [
                (None, call.end, len(info.get("encodedRegistryEntries", [])))
                for call, info in history.select_responses("GetNetworkInfo")
            ]
        )
        self.first_claim_times: dict[ExitKey, float] = defaultdict(lambda: math.inf)
        self.first_submission_times: dict[TransferKey, float] = defaultdict(lambda: math.inf)
        for call in history.calls:
            for key in (decode_operation(encoded).key for encoded in call.context.get("operations", [])):
                self.first_submission_times[key] = min(call.start, self.first_submission_times[key])
            for exit_ in map(parse_exit, call.context.get("exits", [])):
                self.first_claim_times[exit_.key] = min(call.start, self.first_claim_times[exit_.key])

    def count_old_read(self, call: Call, chain: int, height: int | None, is_correct: bool) -> None:
        """Counts a reply about an epoch that was at least two blocks of 128 epochs old."""
        if height and height + 256 <= self.certified_heights.get_before(chain, call.start):
            self.expect("old_history", is_correct, call, "is wrong about old epoch", height)

    def was_certified(self, chain: int, height: int | None, time: float) -> bool:
        """Whether a reply that ended before `time` showed that `height` is certified."""
        return height is not None and height <= self.certified_heights.get_before(chain, time)

    def was_credited(self, exit_: Exit, time: float) -> bool:
        return self.was_certified(exit_.output.destination, self.ledger.credit_heights.get(exit_.key), time)

    def was_returned(self, exit_: Exit, time: float) -> bool:
        return self.was_certified(
            exit_.output.destination, self.ledger.return_heights.get(exit_.key), time
        ) or self.was_certified(exit_.source, self.ledger.refund_heights.get(exit_.key), time)

    def list_rule_values(self, key: RuleKey, start: float, end: float) -> list[RuleValue]:
        """Returns the values that a wallet state or record may have had between `start` and `end`."""
        first, *later = self.ledger.rules.list_changes(key, self.certified_heights.get_before(key[0], start))
        later = [item for item in later if item.operation and self.first_submission_times[item.operation.key] < end]
        return [change.value for change in (first, *later)]
