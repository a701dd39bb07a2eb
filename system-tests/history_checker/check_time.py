"""Checks of deadlines, checkpoint time and expiry against the client's clock."""

from itertools import combinations, pairwise

from history_checker.check_liveness import SETTLEMENT_DEADLINE_SECONDS, list_settlements
from history_checker.check_writes import Attempt, list_attempts
from history_checker.history import Event, History
from history_checker.observations import Observations

EPOCH_DEADLINE_SECONDS = {"adaptive": 10, "fixed": 12}
# A group or pool has no quorum or member during these, or the machine is saturated.
STOPPING_SUFFIXES = ("_group", "_pool", "_all_hosts", "overload")
RESTART_SECONDS = 2  # for which a killed node counts as failed


def list_faults(history: History, start: float, end: float) -> list[Event]:
    events = (event for event in history.events if event.kind in ("fault", "operator") or event.name == "catch_up")
    return [event for event in events if event.start < end and start < event.end + RESTART_SECONDS]


def is_excused(faults: list[Event], chains: tuple[int, ...]) -> bool:
    """Whether the faults may stop one of `chains`: they stop a whole group, or two of them overlap."""
    prefixes = (*(f"chain-{chain}-" for chain in chains), "aggregator", "checker", "relayer", "gateway")
    if any(fault.name.startswith(("pause_and", "close_and", "admit_chain")) for fault in faults):
        return True
    faults = [
        fault for fault in faults if any(node.startswith(prefixes) for node in fault.details.get("nodes", prefixes))
    ]
    return any(fault.name.endswith(STOPPING_SUFFIXES) for fault in faults) or any(
        second.start < first.end + RESTART_SECONDS for first, second in combinations(faults, 2)
    )


def check_deadlines(seen: Observations) -> None:
    history = seen.history
    for chain, epochs in seen.ledger.epochs.items():
        times = [epoch.certificate.checkpoint.time_ms / 1000 - history.start_time for epoch in epochs]
        for start, end in pairwise(times):
            if not is_excused(faults := list_faults(history, start, end), (chain,)):
                is_on_time = end - start <= EPOCH_DEADLINE_SECONDS[history.cadence]
                seen.expect(
                    "epoch_deadline",
                    is_on_time,
                    f"chain {chain} certified nothing from {start:.1f} to {end:.1f}",
                    *faults,
                )
    policy_times = [(call.context["policy"]["chain"], call.start) for call in history.calls if "policy" in call.context]
    for item in list_settlements(seen):
        start, end, destination = item.submission_time, item.credit_time, item.exit.output.destination
        faults = list_faults(history, start, end)
        may_be_held = any(chain == destination and start - 30 < time < end for chain, time in policy_times)
        if not may_be_held and not is_excused(faults, (item.exit.source, destination)):
            # The checkpoint's time, because a client that waits at a paused server observes the credit late.
            certificate = seen.ledger.get_certificate(destination, seen.ledger.credit_heights[item.exit.key])
            if any(
                "gateway" in node
                for fault in faults
                for node in fault.details.get("others", []) + fault.details.get("nodes", [])
            ):
                # The call may wait for 16 s at a gateway that is paused or cut off, so count from the exit's certificate.
                source = seen.ledger.get_certificate(item.exit.source, seen.ledger.exit_heights[item.exit.key])
                start = source.checkpoint.time_ms / 1000 - history.start_time
            duration = certificate.checkpoint.time_ms / 1000 - history.start_time - start
            is_on_time = duration <= SETTLEMENT_DEADLINE_SECONDS[history.cadence]
            seen.expect("transfer_deadline", is_on_time, f"{duration:.1f} s:", item, *faults)


def may_lag(history: History, start: float, end: float) -> bool:
    """Checkpoint time does not step while only two replicas answer, and one of those has a wrong clock."""
    faults = [fault for fault in list_faults(history, start, end) if fault.kind == "fault"]
    nodes = (node for fault in faults for node in fault.details.get("nodes", []))
    return any(fault.name == "wrong_clock" for fault in faults) and any(node.startswith("aggregator") for node in nodes)


def check_checkpoint_time(seen: Observations) -> None:
    history = seen.history
    first_attempts: dict[bytes, Attempt] = {}
    epochs = [epoch for chain_epochs in seen.ledger.epochs.values() for epoch in chain_epochs]
    times = sorted({(epoch.certificate.checkpoint.sequence, epoch.certificate.checkpoint.time_ms) for epoch in epochs})
    for previous, current in pairwise(times):
        seen.expect("checkpoint_time", previous[1] <= current[1], "checkpoint time goes from", previous, "to", current)
    for attempt in list_attempts(history):
        first_attempts.setdefault(attempt.operation.signature, attempt)
        if attempt.call.context.get("probe") == "outage":
            is_refused = attempt.error_code == "UNAVAILABLE" and attempt.operation.key not in seen.ledger.executions
            seen.expect("outage_refusal", is_refused, attempt.call, "got", attempt.error_code or "a receipt")
    for attempt in first_attempts.values():
        call, operation = attempt.call, attempt.operation
        execution = seen.ledger.executions.get(operation.key)
        has_executed = execution is not None and execution.operation.signature == operation.signature
        if operation.valid_until_ms / 1000 + 3 < history.start_time + call.start:
            seen.expect("outage_expiry", not has_executed, call, "executed", operation, "after its true expiry")
        if execution and has_executed and attempt.receipt:
            checkpoint = seen.ledger.get_certificate(operation.chain, execution.height).checkpoint
            time = checkpoint.time_ms / 1000 - history.start_time
            is_on_time = time < call.end + 5 and (call.start - 5 < time or may_lag(history, call.start, call.end))
            seen.expect("checkpoint_time", is_on_time, call, "is certified at the time", time)


def check_call_durations(seen: Observations) -> None:
    names = ("SIGSTOP", "replace_paused_host", "overload", "copy_disk")
    pauses = [event for event in seen.history.events if event.kind == "fault" and event.name.startswith(names)]
    pauses = [
        event for event in pauses if any(node.startswith("gateway") for node in event.details.get("nodes", ["gateway"]))
    ]
    gateways = {call.target for call in seen.history.calls if call.method == "GetNetworkStatus"}
    # These call several chains, one after the other.
    sequential_methods = ("GetTransferStatus", "SubscribeExits", "SubscribeCredits", "ListUnclaimedTransfers")
    for call in seen.history.calls:
        if call.target in gateways and call.method not in sequential_methods and call.end - call.start > 2.5:
            if not any(pause.start < call.end and call.start < pause.end for pause in pauses):
                # A search first asks the aggregator for the registry, for up to 1 s.
                limit = 4 if call.method.startswith("Find") else 16
                # A submission that waits then reads its destinations, for up to 3 s.
                limit += 3 if call.request.get("waitForSettlement") else 0
                seen.expect("call_duration", call.end - call.start < limit + 1.5, call, "ended with", call.error)
