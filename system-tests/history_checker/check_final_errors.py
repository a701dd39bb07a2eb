"""Checks of final errors (P7), and of the results of batches and streams."""

from collections import defaultdict

from harness.protocol import KeyType, WalletState
from history_checker.check_writes import (
    RECORDED_CODES,
    REJECTION_CODES,
    Attempt,
    expand_results,
    list_attempts,
)
from history_checker.decoding import decode_operation
from history_checker.observations import Observations
from history_checker.wallet_rules import build_record_key, build_requirement_key, build_state_key, is_condition_true


def may_be_closed(seen: Observations, chain: int, start: float, end: float) -> bool:
    events = (event for event in seen.history.events if event.name == "possibly_closed")
    return any(event.details["chain"] == chain and event.start < end and start < event.end for event in events)


def may_lack_balance(seen: Observations, attempt: Attempt, end: float, sender_attempts: list[Attempt]) -> bool:
    """Bounds the balance from below: the last observed one, less all else that the sender may have paid since."""
    operation = attempt.operation
    height = seen.certified_heights.get_before(operation.chain, attempt.call.start)
    pending = {operation.key: operation}
    for other in sender_attempts:
        execution = seen.ledger.executions.get(other.operation.key)
        if other.call.start < end and execution and execution.height > height:
            pending.setdefault(other.operation.key, execution.operation)
    return any(
        seen.ledger.get_balance((operation.chain, operation.sender, token), height)
        < sum(item.sum_amounts(token) for item in pending.values())
        for token in {output.token for output in operation.outputs}
    )


def may_have_cause(seen: Observations, code: str, attempt: Attempt, end: float, sender_attempts: list[Attempt]) -> bool:
    """Whether the cause of `code` may have held between the attempt's start and `end`."""
    ledger, operation, start = seen.ledger, attempt.operation, attempt.call.start
    chain, token = operation.chain, operation.outputs[0].token if operation.outputs else ""
    recipients = [output.recipient for output in operation.outputs if operation.is_local]

    def list_states(*wallets: str) -> set[object]:
        keys = (build_state_key(chain, wallet) for wallet in wallets)
        return {state for key in keys for state in seen.list_rule_values(key, start, end)}

    match code:
        case "WALLET_BLOCKED":
            return not operation.is_issue and WalletState.BLOCKED in list_states(operation.sender, *recipients)
        case "WALLET_NOT_OPEN":
            is_required = any(seen.list_rule_values(build_requirement_key(chain), start, end))
            return is_required and not operation.is_issue and bool(list_states(*recipients) - {WalletState.OPEN})
        case "PRECONDITION_FAILED":
            records = seen.list_rule_values(build_record_key(operation), start, end)
            return not all(is_condition_true(operation, record) for record in records)
        case "OUTFLOW_LIMIT_EXCEEDED":
            changes = ledger.registry.limit_changes.get((chain, token), [])
            return any(limit and limit.capacity < operation.sum_amounts(token) for _, limit in changes)
        case "INSUFFICIENT_BALANCE":
            return may_lack_balance(seen, attempt, end, sender_attempts)
        case "INVALID_DESTINATION":
            chains = {output.destination for output in operation.outputs}
            return not operation.is_local and any(
                chain == operation.chain or chain not in ledger.epochs or may_be_closed(seen, chain, start, end)
                for chain in chains
            )
        case "PERMISSION_DENIED":
            return (operation.is_issue or bool(operation.setting)) and operation.sender != ledger.token_authority
        case "TOKEN_EXISTS":
            return operation.supply_cap is not None and token in ledger.caps
        case "UNKNOWN_TOKEN":
            return operation.is_issue and not seen.was_certified(
                operation.chain, ledger.creation_heights.get(token), start
            )
        case "SUPPLY_CAP_EXCEEDED":
            return operation.is_issue and ledger.supplies[token] + operation.outputs[0].amount > ledger.caps[token]
        case "INVALID_AMOUNT":
            return any(not output.amount for output in operation.outputs) or operation.sum_amounts(token) >= 2**128
        case "INVALID_SIGNATURE":
            return operation in map(decode_operation, seen.history.forged_operations)
        case "EXPIRED":
            return operation.valid_until_ms / 1000 < seen.history.start_time + end + 2
    return True  # `check_outcome` covers TRANSFER_ID_CONFLICT.


def check_final_errors(seen: Observations) -> None:
    attempts, by_sender, by_key = list_attempts(seen.history), defaultdict(list), defaultdict(list)
    for attempt in attempts:
        by_sender[attempt.operation.key[:2]].append(attempt)
        by_key[attempt.operation.key].append(attempt)
    for attempt in attempts:
        call, operation, code = attempt.call, attempt.operation, attempt.error_code
        if code not in REJECTION_CODES:
            continue
        execution = seen.ledger.executions.get(operation.key)
        description = (call, "got", code, "for", operation, "but the ledger has", execution)
        seen.expect("final_error", execution is None or execution.operation != operation, *description)
        is_recorded = code in RECORDED_CODES or code == "EXPIRED"
        if is_recorded:
            is_later = execution is None or execution.operation.valid_until_ms > attempt.refused_until_ms
            seen.expect("later_signing", is_later, *description)
        # The record of a signing that is at least as late gives its code to this one.
        origins = [
            other
            for other in (by_key[operation.key] if is_recorded else [attempt])
            if other.call.start <= call.end and other.refused_until_ms >= operation.valid_until_ms
        ]
        is_justified = any(
            may_have_cause(seen, code, other, call.end, by_sender[operation.key[:2]]) for other in origins
        )
        promise = "insufficient_balance" if code == "INSUFFICIENT_BALANCE" else "justified_error"
        other_chains = seen.ledger.epochs.keys() - {operation.chain}
        if code == "INVALID_DESTINATION" and all(output.destination in other_chains for output in operation.outputs):
            promise = "reopened_chain"
        seen.expect(promise, is_justified, call, "got", code, "without its cause, for", operation.outputs[:3])


def check_wallet_keys(seen: Observations) -> None:
    forged = set(map(decode_operation, seen.history.forged_operations))
    for operation in (execution.operation for execution in seen.ledger.executions.values()):
        if operation in forged or operation.key_type != KeyType.ED25519:
            seen.expect("wallet_keys", operation not in forged, "a forgery has executed:", operation)
    for attempt in (attempt for attempt in list_attempts(seen.history) if attempt.operation in forged):
        seen.expect("wallet_keys", not attempt.receipt, attempt.call, "got a receipt for", attempt.operation)


def check_sequences(seen: Observations) -> None:
    """Each call of such operations starts with the first that has no answer, so none may overtake another."""
    ranks = {key: rank for rank, key in enumerate(seen.ledger.executions)}
    for call in seen.history.calls:
        if "is_sequence" in call.context:
            keys = [decode_operation(encoded).key for encoded in call.context["operations"]]
            order = [ranks[key] for key in keys if key in ranks]
            seen.expect("call_order", order == sorted(order), call, "executed in the order", order)


def check_batches(seen: Observations) -> None:
    for call, response in seen.history.select_responses("SubmitBatch", "SubmitStream"):
        results, count = expand_results(call), len(call.context["operations"])
        indexes = sorted(index for index, _ in results)
        is_complete = call.method == "SubmitBatch" or "is_complete" in call.context
        is_expected = indexes == (list(range(count)) if is_complete else sorted({*indexes} & {*range(count)}))
        if call.method == "SubmitBatch":
            ids = [int(result["id"]) for result in response.get("results", [])]
            is_expected &= ids == sorted(ids)
        seen.expect("batch_results", is_expected, call, "has results for the indexes", indexes, "of", count)
        if "is_dependent" in call.context and len(indexes) == count:
            errors = [result["error"] for _, result in sorted(results, key=lambda item: item[0]) if "error" in result]
            is_ordered = not errors or errors[0]["code"] not in ("INSUFFICIENT_BALANCE", "UNKNOWN_TOKEN")
            seen.expect("batch_order", is_ordered, call, "refuses an operation after only receipts:", errors)
