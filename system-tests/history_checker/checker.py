"""Runs every check on one history."""

from history_checker import (
    check_answers,
    check_final_errors,
    check_limits,
    check_listings,
    check_lookups,
    check_policies,
    check_reads,
    check_returns,
    check_statements,
    check_time,
    check_waits,
    check_writes,
)
from history_checker.check_liveness import Settlement, check_isolation, list_settlements
from history_checker.decoding import Epoch
from history_checker.history import History
from history_checker.ledger import Ledger
from history_checker.observations import Observations
from history_checker.report import Report

CHECKS = (
    check_writes.check_errors,
    check_writes.check_claims,
    check_writes.check_attempts,
    check_reads.check_heights,
    check_reads.check_balances,
    check_reads.check_final_balances,
    check_reads.check_claim_proofs,
    check_reads.check_stages,
    check_waits.check_waits,
    check_waits.check_timeouts,
    check_listings.check_streams,
    check_listings.check_histories,
    check_listings.check_unclaimed_listings,
    check_listings.check_searches,
    check_final_errors.check_final_errors,
    check_final_errors.check_wallet_keys,
    check_final_errors.check_batches,
    check_final_errors.check_sequences,
    check_lookups.check_operation_reads,
    check_lookups.check_batch_receipts,
    check_lookups.check_balance_pages,
    check_lookups.check_epoch_reads,
    check_lookups.check_wallet_searches,
    check_lookups.check_incoming_exits,
    check_policies.check_policies,
    check_policies.check_inactive_chains,
    check_returns.check_returns,
    check_returns.check_refunds,
    check_statements.check_booking_times,
    check_statements.check_statements,
    check_limits.check_outflow_limits,
    check_answers.check_signed_answers,
    check_answers.check_api_keys,
    check_answers.check_rule_reads,
    check_time.check_deadlines,
    check_time.check_checkpoint_time,
    check_time.check_call_durations,
)


def check_history(history: History, epochs: dict[int, list[Epoch]]) -> tuple[Report, list[Settlement]]:
    report = Report()
    for event in history.events:
        if event.kind == "outcome":
            report.expect(event.name, event.details["has_passed"], event.details["description"])
    if not any("is_final" in call.context for call, _ in history.select_responses("GetNetworkInfo")):
        report.expect("recovery", False, "the final state could not be read")
        return report, []
    seen = Observations(history, Ledger(history, epochs, report), report)
    for check in CHECKS:
        check(seen)
    settlements = list_settlements(seen)
    check_isolation(seen, settlements)
    return report, settlements
