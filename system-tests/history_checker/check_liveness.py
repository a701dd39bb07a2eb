"""Settlement times, the faults that explain the longest, and the isolation of a stalled chain."""

from typing import NamedTuple

from harness.protocol import AUTOMATIC, Exit, TransferKey
from history_checker.check_writes import list_attempts
from history_checker.history import History
from history_checker.observations import Observations

# The customer's epoch. At the fixed cadence a transfer waits for a slot of its source and one of its destination.
SETTLEMENT_DEADLINE_SECONDS = {"adaptive": 10, "fixed": 30}


class Settlement(NamedTuple):
    """An automatic transfer, from its first submission until its chains report the epochs of its exit and credit."""

    duration: float
    submission_time: float
    exit_time: float
    credit_time: float
    exit: Exit


def list_settlements(seen: Observations) -> list[Settlement]:
    """Returns the settlements, shortest first."""
    ledger, heights = seen.ledger, seen.acknowledged_heights
    submission_times: dict[TransferKey, float] = {}
    for attempt in list_attempts(seen.history):
        execution = ledger.executions.get(attempt.operation.key)
        if execution and execution.operation.signature == attempt.operation.signature:
            submission_times.setdefault(attempt.operation.key, attempt.call.start)
    settlements = []
    for key, start in submission_times.items():
        for exit_ in ledger.executions[key].exits:
            is_followed = seen.history.retired_chain not in (exit_.source, exit_.output.destination)
            if is_followed and exit_.output.claim_mode == AUTOMATIC and exit_.key in ledger.credit_heights:
                exit_time = heights.get_first_time(exit_.source, ledger.exit_heights[exit_.key])
                credit_time = heights.get_first_time(exit_.output.destination, ledger.credit_heights[exit_.key])
                settlements.append(Settlement(credit_time - start, start, exit_time, credit_time, exit_))
    return sorted(settlements)


def check_isolation(seen: Observations, settlements: list[Settlement]) -> None:
    for stall in (event for event in seen.history.events if (event.kind, event.name) == ("phase", "stall")):
        deadline = SETTLEMENT_DEADLINE_SECONDS[stall.details["cadence"]]
        for settlement in settlements:
            is_unrelated = stall.details["chain"] not in (settlement.exit.source, settlement.exit.output.destination)
            # Other faults start when the stall ends, so only a deadline before then is binding.
            if is_unrelated and stall.start <= settlement.submission_time <= stall.end - deadline:
                seen.expect("isolation", settlement.duration <= deadline, settlement, "during", stall)


def describe_settlement(history: History, settlement: Settlement) -> list[str]:
    exit_ = settlement.exit
    lines = [
        f"longest transfer: {settlement.duration:.1f} s from chain {exit_.source} to {exit_.output.destination}; "
        f"submitted at {settlement.submission_time:.1f}, exit certified at {settlement.exit_time:.1f}, "
        f"credited at {settlement.credit_time:.1f}"
    ]
    prefixes = (
        f"chain-{exit_.source}-",
        f"chain-{exit_.output.destination}-",
        "aggregator",
        "checker",
        "relayer",
        "gateway",
    )
    for event in history.events:
        nodes = [node for node in event.details.get("nodes", []) if node.startswith(prefixes)]
        overlaps = event.start < settlement.credit_time and event.end > settlement.submission_time - 2
        if overlaps and (nodes or event.kind == "operator"):
            lines.append(f"    {event.start:.1f} to {event.end:.1f}: {event.name} {' '.join(nodes[:6])}")
    return lines
