"""Shows that every check can fail: records a short real history, and alters it once for each promise.

system-tests/README.md has its command.
"""

import base64
import os
import pickle
import struct
import tempfile
import unittest
from collections.abc import Callable
from copy import deepcopy
from dataclasses import replace
from pathlib import Path
from unittest.mock import patch

from harness.protocol import ReturnReason, SetRecord, SetWallet, WalletState
from history_checker.check_writes import Attempt, list_attempts
from history_checker.checker import check_history
from history_checker.client import encode_base64
from history_checker.decoding import Claim, Epoch, OutflowLimit
from history_checker.history import Call, Event, History, Json
from history_checker.ledger import decode_epochs
from history_checker.registry import ROTATE_AGGREGATOR_KEY
from history_checker.runner import Settings, record_history
from history_checker.workload import LIMITED_TOKEN


def flip_bit(encoded: str, offset: int) -> str:
    data = bytearray(base64.b64decode(encoded))
    data[offset] ^= 1
    return encode_base64(bytes(data))


class DoctoredHistoryTest(unittest.TestCase):
    maxDiff = None
    pickled_run: bytes
    baseline_violations: dict[str, list[str]]
    history: History
    epochs: dict[int, list[Epoch]]

    @classmethod
    def setUpClass(cls) -> None:
        binary = Path(os.environ.get("BUTTONWOOD_BINARY_DIRECTORY", "target/release"), "buttonwood").resolve()
        settings = Settings(binary, chain_count=3, fault_seconds=6, scenarios_per_second=60, faults=("policy",))
        with tempfile.TemporaryDirectory(prefix="blackbox-") as directory:
            history = record_history(settings, Path(directory).resolve())
        epochs = decode_epochs(history)
        cls.pickled_run = pickle.dumps((history, epochs))
        cls.baseline_violations = check_history(history, epochs)[0].violations

    def setUp(self) -> None:
        self.history, self.epochs = pickle.loads(self.pickled_run)

    def assert_violation(self, promise: str) -> None:
        report, _ = check_history(self.history, self.epochs)
        self.assertGreater(len(report.violations[promise]), len(self.baseline_violations[promise]))

    def find_call(self, method: str, matches: Callable[[Json], object] = bool) -> tuple[Call, Json]:
        return next((call, response) for call, response in self.history.select_responses(method) if matches(response))

    def repeat_call(self, method: str, matches: Callable[[Json], object] = bool) -> tuple[Call, Json]:
        """Appends a copy of the first matching call that starts after all others have ended."""
        call, response = deepcopy(self.find_call(method, matches))
        call.start = call.end = max(other.end for other in self.history.calls) + 1
        self.history.calls.append(call)
        return call, response

    def reject_executed_operation(self, code: str) -> None:
        call, _ = self.repeat_call("Withdraw")
        call.response, call.error = None, {"code": code, "retriable": False}

    def find_busy_epoch(self) -> Epoch:
        return next(epoch for epoch in self.epochs[0] if epoch.claims and epoch.operations)

    def test_unaltered_history(self) -> None:
        self.assertEqual({name: found[0] for name, found in self.baseline_violations.items() if found}, {})

    def test_double_credit(self) -> None:
        self.epochs[0][-1].claims.append(self.find_busy_epoch().claims[0])
        self.assert_violation("single_credit")

    def test_lost_claims(self) -> None:
        for epoch in self.epochs[0]:
            epoch.claims.clear()
        self.assert_violation("durable_claim")

    def test_lost_operations(self) -> None:
        for epoch in self.epochs[0]:
            epoch.operations.clear()
        self.assert_violation("durable_operation")

    def test_overdraft(self) -> None:
        operations = self.find_busy_epoch().operations
        outputs = (operations[0].outputs[0]._replace(amount=2 * 10**24),)
        operations[0] = replace(operations[0], outputs=outputs, is_issue=False)
        report, _ = check_history(self.history, self.epochs)
        self.assertIn("is negative", report.violations["solvency"][0])

    def test_wrong_balance_root(self) -> None:
        self.find_busy_epoch().certificate.header.balance_root = bytes(32)
        self.assert_violation("solvency")

    def test_credit_without_exit(self) -> None:
        credit = self.find_busy_epoch().claims[0]
        credit.exit = credit.exit._replace(position=10**9)
        self.assert_violation("certified_exit")

    def test_double_execution(self) -> None:
        self.epochs[0][-1].operations.append(self.find_busy_epoch().operations[0])
        self.assert_violation("single_execution")

    def test_execution_after_valid_until(self) -> None:
        for epoch in self.epochs[0]:
            epoch.certificate.header.timestamp_ms = 2**62
        self.assert_violation("single_execution")

    def test_invalid_checkpoint_signature(self) -> None:
        self.find_busy_epoch().certificate.checkpoint.signature = bytes(64)
        self.assert_violation("valid_certificate")

    def test_two_checkpoints_at_one_sequence(self) -> None:
        self.find_busy_epoch().certificate.checkpoint.hash = bytes(32)
        self.assert_violation("no_fork")

    def test_acknowledged_altered_claim(self) -> None:
        self.find_call("Claim", lambda response: "receipt" in response["results"][0])[0].context["is_altered"] = True
        self.assert_violation("altered_claim")

    def test_manual_credit_without_claim(self) -> None:
        self.history.calls = [call for call in self.history.calls if "exits" not in call.context]
        self.assert_violation("manual_claims")

    def test_final_error_for_valid_request(self) -> None:
        self.reject_executed_operation("NOT_FOUND")
        self.assert_violation("retriable_errors")

    def test_expiry_of_executed_operation(self) -> None:
        self.reject_executed_operation("EXPIRED")
        self.assert_violation("expired_is_final")
        self.assert_violation("idempotence")

    def test_conflict_with_same_contents(self) -> None:
        self.reject_executed_operation("TRANSFER_ID_CONFLICT")
        self.assert_violation("id_conflict")

    def test_rejection_of_covered_payment(self) -> None:
        self.reject_executed_operation("INSUFFICIENT_BALANCE")
        self.assert_violation("insufficient_balance")

    def test_stale_is_claimed(self) -> None:
        self.repeat_call("IsClaimed", lambda response: response["claimed"])[0].response = {"claimed": False}
        self.assert_violation("claimed_reads")

    def test_stale_balance(self) -> None:
        self.repeat_call("GetBalances")
        self.assert_violation("height_order")
        self.assert_violation("hub_visibility")

    def test_wrong_balance(self) -> None:
        self.find_call("GetBalances")[1]["wallets"][0]["balances"] = [{"token": "0:0", "amount": "11"}]
        self.assert_violation("balance_reads")

    def test_wrong_final_balance(self) -> None:
        _, response = list(self.history.select_responses("GetBalances"))[-1]
        response["wallets"][0]["balances"] = [{"token": "0:0", "amount": "11"}]
        self.assert_violation("final_balances")

    def test_stage_regression(self) -> None:
        self.repeat_call("GetTransferStatus", lambda status: "receipt" in status)[1]["stage"] = "STAGE_COMMITTED"
        self.assert_violation("status_order")

    def test_stage_regression_after_wait(self) -> None:
        _, response = self.repeat_call("Submit", lambda it: it.get("stage") == "STAGE_SETTLED" and "outputs" in it)
        response["stage"] = "STAGE_EXIT_CERTIFIED"
        response["outputs"] = [{"stage": "STAGE_EXIT_CERTIFIED"} for _ in response["outputs"]]
        self.assert_violation("status_order")

    def test_wait_without_result(self) -> None:
        self.find_call("WaitForSettlement")[1]["results"].pop()
        self.assert_violation("waits")

    def test_wait_with_credit_of_other_exit(self) -> None:
        call, _ = self.find_call("WaitForCredits", lambda response: "creditGroups" in response)
        call.request["exits"] = call.request["exits"][1:] + call.request["exits"][:1]
        self.assert_violation("durable_claim")

    def test_execution_after_timeout(self) -> None:
        self.find_withdrawal().call.context["has_no_time"] = True
        self.assert_violation("call_timeout")

    def test_changed_committed_height(self) -> None:
        self.find_call("GetTransferStatus", lambda status: "sourceHeight" in status)[1]["sourceHeight"] = "999999"
        self.assert_violation("committed_is_durable")

    def test_stream_gap(self) -> None:
        self.history.calls.remove(self.find_call("SubscribeExits", lambda message: "epochs" in message)[0])
        self.assert_violation("streams")

    def test_stream_repeat(self) -> None:
        self.repeat_call("SubscribeCredits", lambda message: "epochs" in message)
        self.assert_violation("streams")

    def test_history_gap(self) -> None:
        del self.find_call("ListHistory", lambda page: len(page.get("entries", [])) > 1)[1]["entries"][0]
        self.assert_violation("history_paging")

    def test_credited_exit_listed_as_unclaimed(self) -> None:
        call, response = self.repeat_call("IsClaimed", lambda response: response["claimed"])
        exit_ = response["receipt"]["exit"]
        call.method, call.context, call.response = (
            "ListUnclaimedTransfers",
            {"listing": -1},
            {
                "transfers": [
                    {"exit": exit_, "waitingFor": "WAITING_FOR_MANUAL_CLAIM", "sourceHeight": 1, "bookedAtMs": 1}
                ]
            },
        )
        call.request = {"chain": exit_["source"], "wallet": exit_["sender"], "role": "WALLET_ROLE_SENDER"}
        self.assert_violation("unclaimed_listing")

    def test_search_without_committed_transfer(self) -> None:
        call, _ = self.repeat_call("FindTransfers", lambda page: "matches" in page)
        call.response, call.context = {}, {}
        self.assert_violation("find_transfers")

    def test_transfers_delayed_by_unrelated_stall(self) -> None:
        self.history.events.append(Event("phase", "stall", -20, 60, {"chain": 2, "cadence": "adaptive"}))
        for call, _ in self.history.select_responses("Withdraw"):
            call.start -= 20
        self.assert_violation("isolation")

    def refuse_earlier(self, attempt: Attempt, code: str, shift_ms: int = 0) -> None:
        """Adds a final error before the first submission, for the signing whose time is later by `shift_ms`."""
        operation = replace(attempt.operation, valid_until_ms=attempt.operation.valid_until_ms + shift_ms)
        error, context = {"code": code, "retriable": False}, {"operations": [encode_base64(operation.encode())]}
        self.history.calls.insert(0, Call("Submit", "doctored", {}, 0, 0, None, error, context))

    def find_withdrawal(self) -> Attempt:
        return next(
            attempt for attempt in list_attempts(self.history) if attempt.receipt and attempt.call.method == "Withdraw"
        )

    def test_execution_after_final_error(self) -> None:
        self.refuse_earlier(self.find_withdrawal(), "INSUFFICIENT_BALANCE")
        self.assert_violation("final_error")

    def test_execution_of_earlier_signing(self) -> None:
        self.refuse_earlier(self.find_withdrawal(), "INSUFFICIENT_BALANCE", 1)
        self.assert_violation("later_signing")

    def test_execution_before_refuse_until(self) -> None:
        attempt = self.find_withdrawal()
        self.refuse_earlier(attempt, "EXPIRED", -1)
        self.history.calls[0].request["refuseUntilMs"] = attempt.operation.valid_until_ms
        self.assert_violation("later_signing")

    def test_error_without_cause(self) -> None:
        self.reject_executed_operation("PERMISSION_DENIED")
        self.assert_violation("justified_error")

    def test_refusal_of_open_destination(self) -> None:
        self.reject_executed_operation("INVALID_DESTINATION")
        self.assert_violation("reopened_chain")

    def test_batch_out_of_order(self) -> None:
        self.find_call("SubmitBatch", lambda response: len(response.get("results", [])) > 1)[1]["results"].reverse()
        self.assert_violation("batch_results")

    def test_stream_without_result(self) -> None:
        self.find_call("SubmitStream", lambda response: response["results"])[1]["results"].pop()
        self.assert_violation("batch_results")

    def test_refused_dependent_operation(self) -> None:
        responses = self.history.select_responses("SubmitBatch", "SubmitStream")
        for call, response in responses:
            if "is_dependent" in call.context and response.get("results"):
                error = {"code": "INSUFFICIENT_BALANCE", "retriable": False}
                response["results"][-1] = {"id": response["results"][-1]["id"], "error": error}
        self.assert_violation("batch_order")

    def test_overtaken_operation(self) -> None:
        calls = (call for call in self.history.calls if "is_sequence" in call.context)
        next(call for call in calls if len(call.context["operations"]) > 1).context["operations"].reverse()
        self.assert_violation("call_order")

    def test_swapped_shared_receipts(self) -> None:
        responses = self.history.select_responses("SubmitBatch", "SubmitStream")
        groups = (group for _, response in responses for group in response.get("receiptGroups", []))
        next(group for group in groups if "sharedIds" in group)["sharedIds"].reverse()
        self.assert_violation("shared_proofs")

    def test_issue_by_other_wallet(self) -> None:
        self.history.token_authority = self.history.allocations[0][1]
        self.assert_violation("token_issue")

    def test_mint_above_cap(self) -> None:
        epoch = next(epoch for epoch in self.epochs[0] if any(operation.supply_cap for operation in epoch.operations))
        creation = next(operation for operation in epoch.operations if operation.supply_cap)
        epoch.operations[epoch.operations.index(creation)] = replace(
            creation, supply_cap=0, outputs=(creation.outputs[0]._replace(amount=1),)
        )
        self.assert_violation("token_issue")

    def test_stale_receipt_read(self) -> None:
        self.repeat_call("GetReceipt")[1].clear()
        self.assert_violation("operation_reads")

    def test_wrong_payments(self) -> None:
        self.find_call("GetPayments")[1]["payments"][0]["amount"] += "1"
        self.assert_violation("operation_reads")

    def test_credit_proven_absent(self) -> None:
        call, response = self.repeat_call("ProveCredits", lambda response: "receipts" in response)
        call.response = {"absentIndexes": list(range(len(call.request["positions"])))}
        self.assert_violation("batch_receipts")

    def test_batch_receipt_of_other_operation(self) -> None:
        call, response = self.find_call("ProveOperations", lambda response: "receipts" in response)
        call.request["transferIds"][response["receipts"][0]["requestIndexes"][0]] = "00" * 16
        self.assert_violation("batch_receipts")

    def test_balance_page_gap(self) -> None:
        del self.find_call("ListBalances", lambda page: len(page["balances"]) > 1)[1]["balances"][0]
        self.assert_violation("balance_pages")

    def test_wrong_balance_tree(self) -> None:
        self.find_call("GetBalanceTree")[1]["entries"][0]["amount"] = "1"
        self.assert_violation("balance_pages")

    def test_certificate_gap(self) -> None:
        del self.find_call("ListCertificates", lambda page: len(page["epochs"]) > 2)[1]["epochs"][1]
        self.assert_violation("epoch_reads")

    def test_changed_old_witness(self) -> None:
        call, response = self.find_call("GetWitness")
        balances_call, balances = self.repeat_call("GetBalances")
        balances_call.request["chain"], balances["height"] = call.request["chain"], "1000"
        self.repeat_call("GetWitness")[1]["encodedWitness"] = flip_bit(response["encodedWitness"], 40)
        self.assert_violation("epoch_reads")
        self.assert_violation("old_history")

    def test_invalid_claim_proof(self) -> None:
        _, response = self.find_call("GetClaimProof")
        response["proof"] = flip_bit(response["proof"], 40)
        self.assert_violation("claim_proofs")

    def test_skipped_incoming_exit(self) -> None:
        for call, _ in self.history.select_responses("GetIncomingExits"):
            call.request["fromPosition"] = 0
        self.assert_violation("incoming_exits")

    def test_wallet_search_without_chain(self) -> None:
        self.repeat_call("FindWallet", lambda page: "chains" in page)[1]["chains"].pop()
        self.assert_violation("find_wallet")

    def test_wallet_search_without_incoming_chain(self) -> None:
        self.repeat_call("FindWallet", lambda page: "incomingChains" in page)[1]["incomingChains"].pop()
        self.assert_violation("incoming_chains")

    def test_accepted_bad_requests(self) -> None:
        for call in self.history.calls:
            if "expected_codes" in call.context:
                call.error = {"code": "NOT_FOUND", "retriable": False}
        self.assert_violation("wrong_chain")
        self.assert_violation("bad_requests")

    def test_missing_sequencer_address(self) -> None:
        del next(call.error for call in self.history.calls if call.error and "sequencerAddress" in call.error)[
            "sequencerAddress"
        ]
        self.assert_violation("sequencer_hint")

    def test_invalid_exit_tree_proof(self) -> None:
        _, response = self.find_call("GetClaimProof", lambda response: "exitTreeProof" in response)
        response["exitTreeProof"] = flip_bit(response["exitTreeProof"], -1)
        self.assert_violation("claim_proofs")

    def test_stale_policy(self) -> None:
        self.find_call("GetClaimPolicy")[1]["version"] = "9"
        self.repeat_call("GetClaimPolicy")[1]["version"] = "0"
        self.assert_violation("policy_versions")

    def test_policy_refusal_of_credited_exit(self) -> None:
        _, response = self.repeat_call("Claim", lambda response: "receipt" in response["results"][0])
        response["results"][0] = {"error": {"code": "REFUSED_BY_POLICY", "retriable": False}}
        self.assert_violation("policy_holds")
        self.assert_violation("claimed_reads")

    def test_activity_of_closed_chain(self) -> None:
        self.history.events.append(Event("phase", "closed", -5, 60, {"chain": 1}))
        self.assert_violation("paused_chain")
        self.assert_violation("closed_chain")

    def test_late_certificates(self) -> None:
        for epoch in self.epochs[0][10:]:
            epoch.certificate.checkpoint.time_ms += 11_000
        self.history.events = [event for event in self.history.events if event.kind not in ("fault", "operator")]
        self.history.calls = [call for call in self.history.calls if "policy" not in call.context]
        for promise in ("epoch_deadline", "transfer_deadline", "checkpoint_time"):
            self.assert_violation(promise)

    def test_execution_during_outage(self) -> None:
        self.find_withdrawal().call.context["probe"] = "outage"
        self.assert_violation("outage_refusal")

    def test_execution_after_true_expiry(self) -> None:
        self.history.start_time += 3600
        self.assert_violation("outage_expiry")

    def test_slow_search(self) -> None:
        self.find_call("FindWallet")[0].end += 6
        self.assert_violation("call_duration")

    def list_epochs(self) -> list[Epoch]:
        return [epoch for epochs in self.epochs.values() for epoch in epochs]

    def find_claim(self, matches: Callable[[Claim], object]) -> tuple[Epoch, Claim]:
        return next((epoch, claim) for epoch in self.list_epochs() for claim in epoch.claims if matches(claim))

    def test_credit_of_returned_exit(self) -> None:
        _, claim = self.find_claim(lambda claim: claim.return_reason)
        self.epochs[claim.exit.output.destination][-1].claims.append(replace(claim, return_reason=None))
        self.assert_violation("single_outcome")

    def test_second_return(self) -> None:
        _, claim = self.find_claim(lambda claim: claim.return_reason)
        self.epochs[claim.exit.output.destination][-1].claims.append(claim)
        self.assert_violation("single_outcome")

    def test_return_of_final_exit(self) -> None:
        self.find_claim(lambda claim: not claim.exit.output.is_returnable)[1].return_reason = ReturnReason.BELOW_MINIMUM
        self.assert_violation("single_outcome")

    def test_return_receipt_of_other_exit(self) -> None:
        call, _ = self.find_call("Claim", lambda response: "returnReceipt" in response["results"][0].get("error", {}))
        call.context["exits"][0] = {**call.context["exits"][0], "position": "999999"}
        self.assert_violation("return_receipts")

    def test_lost_repayment(self) -> None:
        epoch, claim = self.find_claim(lambda claim: claim.exit.returns and not claim.refunded_exit)
        epoch.claims.remove(claim)
        self.assert_violation("single_repayment")

    def test_repayment_of_other_amount(self) -> None:
        _, claim = self.find_claim(lambda claim: claim.exit.returns and not claim.refunded_exit)
        claim.exit = claim.exit._replace(output=claim.exit.output._replace(amount=claim.exit.output.amount + 1))
        self.assert_violation("certified_exit")

    def test_second_refund(self) -> None:
        epoch, claim = self.find_claim(lambda claim: claim.refunded_exit)
        epoch.claims.append(claim)
        self.assert_violation("refunds")

    def test_credit_of_refunded_exit(self) -> None:
        _, claim = self.find_claim(lambda claim: claim.refunded_exit)
        exit_ = claim.refunded_exit or claim.exit
        self.epochs[exit_.output.destination][-1].claims.append(replace(claim, exit=exit_, refunded_exit=None))
        self.assert_violation("refunds")

    def test_missing_refund(self) -> None:
        epoch, claim = self.find_claim(lambda claim: claim.refunded_exit)
        epoch.claims.remove(claim)
        self.assert_violation("refunds")

    def test_returns_without_blocks(self) -> None:
        for epoch in self.list_epochs():
            epoch.operations[:] = [item for item in epoch.operations if not isinstance(item.setting, SetWallet)]
        self.assert_violation("justified_return")

    def block_wallet(self, chain: int, wallet: str) -> None:
        """Adds the block after the chain's first setting."""
        epoch, first = next((epoch, item) for epoch in self.epochs[chain] for item in epoch.operations if item.setting)
        epoch.operations.append(replace(first, transfer_id="ab" * 16, setting=SetWallet(wallet, WalletState.BLOCKED)))

    def test_credit_to_blocked_wallet(self) -> None:
        for wallet in {wallet for _, wallet, _, _ in self.history.allocations}:
            self.block_wallet(0, wallet)
        self.assert_violation("justified_return")

    def test_credit_after_deadline(self) -> None:
        _, claim = self.find_claim(lambda claim: claim.exit.deadline_ms and not claim.return_reason)
        claim.exit = claim.exit._replace(deadline_ms=1)
        self.assert_violation("return_deadline")

    def test_expiry_before_deadline(self) -> None:
        self.find_claim(lambda claim: claim.exit.deadline_ms)[1].return_reason = ReturnReason.EXPIRED
        self.assert_violation("return_deadline")

    def test_credit_from_blocked_source(self) -> None:
        for call in (call for call in self.history.calls if "policy" in call.context):
            call.context["policy"]["blocked_sources"] = [0, 1, 2]
        self.assert_violation("policy_credits")

    def test_payment_of_blocked_wallet(self) -> None:
        payment = next(item for epoch in self.epochs[0][::-1] for item in epoch.operations if not item.is_local)
        self.block_wallet(0, payment.sender)
        self.assert_violation("wallet_states")

    def test_stale_wallet_state(self) -> None:
        self.repeat_call("GetWalletStates")[1]["states"][0] = "WALLET_STATE_UNOPENED"
        self.assert_violation("wallet_states")

    def test_refusals_without_rule(self) -> None:
        for code in ("PRECONDITION_FAILED", "OUTFLOW_LIMIT_EXCEEDED"):
            self.setUp()
            call, _ = self.repeat_call("Transfer")
            call.context["operations"] = [encode_base64(replace(self.find_withdrawal().operation, guard=b"").encode())]
            call.response, call.error = None, {"code": code, "retriable": False}
            self.assert_violation("justified_error")

    def test_payment_with_false_guard(self) -> None:
        for epoch in self.list_epochs():
            epoch.operations[:] = [item for item in epoch.operations if not isinstance(item.setting, SetRecord)]
        self.assert_violation("record_guards")

    def test_changed_reference(self) -> None:
        self.find_call("Withdraw")[1]["receipt"]["exits"][0]["reference"] = "other"
        self.assert_violation("durable_operation")

    def test_listing_of_other_reference(self) -> None:
        for call, _ in self.history.select_responses("ListHistory"):
            call.request = {**call.request, "reference": "other"} if "reference" in call.request else call.request
        self.assert_violation("references")

    def test_booking_at_header_time(self) -> None:
        entry = self.find_call("ListHistory", lambda page: "entries" in page)[1]["entries"][0]
        entry["bookedAtMs"] = entry["timestampMs"]
        self.assert_violation("booking_times")

    def test_wrong_opening_balance(self) -> None:
        self.find_call("GetStatement", lambda response: "balances" in response)[1]["balances"][0]["openingAmount"] += (
            "1"
        )
        self.assert_violation("statements")

    def test_statement_without_entry(self) -> None:
        del self.find_call("ListStatementEntries", lambda page: len(page.get("entries", [])) > 1)[1]["entries"][0]
        self.assert_violation("statements")

    def test_epoch_booked_in_complete_period(self) -> None:
        call, statement = self.find_call("GetStatement", lambda response: "closingHeight" in response)
        checkpoint = self.epochs[call.request["chain"]][int(statement["closingHeight"])].certificate.checkpoint
        checkpoint.time_ms = int(statement["toMs"]) - 1
        self.assert_violation("complete_periods")

    def test_outflow_above_capacity(self) -> None:
        epoch = next(epoch for epoch in self.epochs[0][::-1] if any(not item.is_local for item in epoch.operations))
        index, operation = next(item for item in enumerate(epoch.operations) if not item[1].is_local)
        outputs = (operation.outputs[0]._replace(token=LIMITED_TOKEN, amount=10**6), *operation.outputs[1:])
        epoch.operations[index] = replace(operation, outputs=outputs)
        violations = check_history(self.history, self.epochs)[0].violations["outflow_limit"]
        self.assertTrue(any("has lost" in violation for violation in violations))

    def test_witness_with_other_limit(self) -> None:
        next(epoch for epoch in self.list_epochs() if epoch.outflow_limits).outflow_limits[LIMITED_TOKEN] = (
            OutflowLimit(10**9, 0)
        )
        self.assert_violation("outflow_limit")

    def test_refusal_signed_for_other_nonce(self) -> None:
        self.find_call("ConfirmOperation", lambda response: "encodedSignature" in response)[0].request[
            "answerNonce"
        ] = "00" * 16
        self.assert_violation("signed_answers")

    def test_changed_signed_balance(self) -> None:
        _, response = self.find_call("GetBalances", lambda response: "encodedSignature" in response)
        response["wallets"][0]["balances"][0]["amount"] += "1"
        self.assert_violation("signed_answers")

    def test_executed_forgery(self) -> None:
        self.history.forged_operations.append(encode_base64(self.find_withdrawal().operation.encode()))
        self.assert_violation("wallet_keys")

    def test_refusal_of_valid_signature(self) -> None:
        self.history.forged_operations.clear()
        self.assert_violation("justified_error")

    def test_epoch_over_quota(self) -> None:
        self.find_busy_epoch().certificate.is_over_quota = True
        self.assert_violation("within_quota")

    def test_certificates_without_retirement_proof(self) -> None:
        rotation = struct.pack("<IB", 1, ROTATE_AGGREGATOR_KEY) + bytes(32 + 65) + struct.pack("<Q", 10**6) + bytes(32)
        list(self.history.select_responses("GetNetworkInfo"))[-1][1]["encodedRegistryEntries"].append(
            encode_base64(rotation)
        )
        self.assert_violation("retirement_proofs")

    def test_answer_for_other_chains_key(self) -> None:
        call = next(call for call in self.history.calls if call.error and call.error["code"] == "ACCESS_DENIED")
        call.response, call.error = {}, None
        self.assert_violation("api_keys")

    @patch("history_checker.ledger.LARGE_EPOCH_ITEMS", 10)
    def test_wrong_root_of_large_epoch(self) -> None:
        max(
            self.list_epochs(), key=lambda epoch: epoch.certificate.header.exit_count
        ).certificate.header.claim_root = bytes(32)
        self.assert_violation("large_epochs")

    def test_failed_outcomes(self) -> None:
        for promise in ("recovery", "no_crash", "product_audit", "return_delivery"):
            self.history.record_outcome(promise, False, "doctored")
            self.assert_violation(promise)


if __name__ == "__main__":
    unittest.main()
