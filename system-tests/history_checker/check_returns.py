"""Checks of each claim's outcome (P8): its reason, its deadline, and the policy and wallet states that held."""

import math

from harness.protocol import Exit, ReturnReason, WalletState
from history_checker.check_policies import Policies
from history_checker.check_reads import parse_transfer_key
from history_checker.check_writes import check_return_receipt
from history_checker.decoding import Claim, Header, Reader
from history_checker.observations import Observations
from history_checker.wallet_rules import RuleKey, build_requirement_key, build_state_key

POLICY_REASONS = {
    "WAITING_FOR_POLICY_BLOCKED_SOURCE": ReturnReason.BLOCKED_SOURCE,
    "WAITING_FOR_POLICY_UNACCEPTED_TOKEN": ReturnReason.UNACCEPTED_TOKEN,
    "WAITING_FOR_POLICY_BELOW_MINIMUM": ReturnReason.BELOW_MINIMUM,
}
Outcomes = set[ReturnReason | None]  # None is a credit.


def list_policy_outcomes(seen: Observations, policies: Policies, exit_: Exit, height: int) -> Outcomes:
    start = seen.first_submission_times[exit_.source, exit_.sender, exit_.transfer_id]
    end = seen.certified_heights.get_first_time(exit_.output.destination, height)
    outcomes = {POLICY_REASONS.get(wait) for wait in policies.list_waits(exit_, start, end)}
    if seen.first_claim_times.get(exit_.key, math.inf) > end:
        return outcomes - {ReturnReason.BLOCKED_SOURCE}  # Only a claim returns a blocked source's exit.
    return outcomes | {None} if ReturnReason.BELOW_MINIMUM in outcomes else outcomes


def list_state_outcomes(seen: Observations, exit_: Exit, height: int) -> Outcomes:
    """A sequencer may decide a claim before or after any operation of the same epoch."""

    def list_values(key: RuleKey) -> list[object]:
        return [change.value for change in seen.ledger.rules.list_changes(key, height - 1) if change.height <= height]

    outcomes: Outcomes = set()
    for state in list_values(build_state_key(exit_.output.destination, exit_.output.recipient)):
        for is_required in list_values(build_requirement_key(exit_.output.destination)):
            if state == WalletState.BLOCKED:
                outcomes.add(ReturnReason.BLOCKED_RECIPIENT)
            else:
                outcomes.add(ReturnReason.UNOPENED_RECIPIENT if is_required and state != WalletState.OPEN else None)
    return outcomes


def check_outcome(seen: Observations, policies: Policies, header: Header, claim: Claim) -> None:
    exit_, reason = claim.exit, claim.return_reason
    is_expired = 0 < exit_.deadline_ms < header.timestamp_ms
    if is_expired or reason == ReturnReason.EXPIRED:
        is_expected = is_expired and reason == ReturnReason.EXPIRED
        seen.expect("return_deadline", is_expected, exit_, "has", reason, "at", header.timestamp_ms)
        return
    outcomes = list_policy_outcomes(seen, policies, exit_, header.height)
    if exit_.output.is_returnable and None in outcomes:
        outcomes = outcomes - {None} | list_state_outcomes(seen, exit_, header.height)
    promise = "justified_return" if exit_.output.is_returnable else "policy_credits"
    seen.expect(promise, reason in outcomes, exit_, "has", reason, "at", header.height, "instead of", outcomes)


def check_returns(seen: Observations) -> None:
    ledger, policies = seen.ledger, Policies(seen)
    for epoch in (epoch for epochs in ledger.epochs.values() for epoch in epochs):
        for claim in (claim for claim in epoch.claims if not claim.exit.returns):
            check_outcome(seen, policies, epoch.certificate.header, claim)
    for key, exit_ in ledger.return_exits.items():
        seen.expect("single_repayment", exit_.key in ledger.credit_heights, key, "is not paid back by", exit_)
    for call in (call for call in seen.history.calls if "is_old_client" in call.context):
        execution = ledger.executions.get(parse_transfer_key(call))
        exits = execution.exits if execution else []
        if call.error and call.error["code"] == "TRANSFER_RETURNED":
            reader = Reader(call.error["returnReceipt"])
            _, (exit_, _) = reader.read_certificate(), reader.read_exit(True)
            seen.expect("return_receipts", exit_ in exits, call, "has the return of another transfer's", exit_)
            check_return_receipt(seen, call, exit_.key, call.error["returnReceipt"])
        elif call.response:
            was_returned = any(seen.was_returned(exit_, call.start) for exit_ in exits)
            seen.expect("single_outcome", not was_returned, call, "hides a return from a client of version 1")


def check_refunds(seen: Observations) -> None:
    ledger, retired_chain = seen.ledger, seen.history.retired_chain
    for key, exit_ in ledger.exits.items():
        if key in ledger.refund_heights or exit_.output.destination == retired_chain:
            is_refunded, is_claimed = key in ledger.refund_heights, ledger.get_outcome_height(key) is not None
            is_expected = exit_.output.destination == retired_chain and is_refunded != is_claimed
            seen.expect("refunds", is_expected, exit_, f"has {is_refunded=} and {is_claimed=}")
