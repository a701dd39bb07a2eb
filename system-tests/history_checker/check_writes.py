"""Checks of receipts and rejections against the final ledger."""

import base64
import struct
from dataclasses import dataclass
from itertools import pairwise

from harness import protocol
from harness.protocol import MANUAL, Operation, hash_leaf, hash_tagged
from history_checker.client import NO_REPLY, encode_base64
from history_checker.decoding import Certificate, Reader, decode_operation
from history_checker.history import Call, History, Json
from history_checker.merkle import fold_proof
from history_checker.observations import Observations, find_fields, parse_exit

RETRIABLE_CODES = {
    "UNAVAILABLE",
    "NOT_SEQUENCER",
    "OVERLOADED",
    "QUOTA_EXCEEDED",
    "NOT_CERTIFIED",
    "UNKNOWN_REGISTRY_VERSION",
    "CHAIN_STOPPED",
    "OUTFLOW_LIMIT_REACHED",
}
RECORDED_CODES = {
    "INSUFFICIENT_BALANCE",
    "INVALID_DESTINATION",
    "PERMISSION_DENIED",
    "TOKEN_EXISTS",
    "UNKNOWN_TOKEN",
    "SUPPLY_CAP_EXCEEDED",
    "OUTFLOW_LIMIT_EXCEEDED",
    "PRECONDITION_FAILED",
    "WALLET_BLOCKED",
    "WALLET_NOT_OPEN",
}
REJECTION_CODES = {"EXPIRED", "TRANSFER_ID_CONFLICT", "INVALID_SIGNATURE", "INVALID_AMOUNT", *RECORDED_CODES}
MAX_REFUSAL_EXTENSION_MS = 300_000
REGISTRY_LEASE_SECONDS = 2  # for which a sequencer may not know a rotation
PROOF_ERROR_CODES = {"INVALID_PROOF", "UNCERTIFIED_PROOF"}


@dataclass
class Attempt:
    """One submission of one operation."""

    call: Call
    operation: Operation
    receipt: Json | None
    error_code: str | None

    @property
    def refused_until_ms(self) -> int:
        """The latest valid_until_ms that a recorded error or EXPIRED of this attempt covers."""
        own_ms = self.operation.valid_until_ms
        return max(own_ms, min(int(self.call.request.get("refuseUntilMs", 0)), own_ms + MAX_REFUSAL_EXTENSION_MS))


def expand_results(call: Call) -> list[tuple[int, Json]]:
    """Returns each result of a batch or stream with its index in the request, those in groups included."""
    response = call.response or {}
    results = [(result["id"], result) for result in response.get("results", [])]
    for group in response.get("receiptGroups", []):
        certificate = base64.b64decode(group["certificate"])
        for id_, inclusion in zip(group.get("ids", []), group.get("inclusions", []), strict=False):
            results.append((id_, {"receipt": {"encoded": encode_base64(certificate + base64.b64decode(inclusion))}}))
        encoded = encode_base64(certificate + b"\0" + base64.b64decode(group.get("sharedExits", "")))
        for index, id_ in enumerate(group.get("sharedIds", [])):
            results.append((id_, {"receipt": {"encoded": encoded, "shared_index": index}}))
    return [(int(id_) - call.request.get("firstId", 0), result) for id_, result in results]


def list_attempts(history: History) -> list[Attempt]:
    attempts = []
    for call in history.calls:
        is_batch = call.method in ("SubmitBatch", "SubmitStream")
        results = dict(expand_results(call)) if is_batch else {0: call.response or {"error": call.error}}
        if "encodedReceipt" in results.get(0, {}):  # of ConfirmOperation
            results = {0: {"receipt": {"encoded": results[0]["encodedReceipt"]}}}
        for index, encoded in enumerate(call.context.get("operations", [])):
            result: Json = results.get(index, {"error": {"code": NO_REPLY}})
            attempts.append(
                Attempt(call, decode_operation(encoded), result.get("receipt"), result.get("error", {}).get("code"))
            )
    return attempts


def check_certificate(seen: Observations, call: Call, certificate: Certificate, readable: Json | None) -> bool:
    """Verifies a reply's certificate, and returns whether it is the final one of its height."""
    seen.ledger.check_certificate(certificate, call)
    version = seen.registry_versions.get_before(None, call.start - REGISTRY_LEASE_SECONDS)
    for old_key, key in pairwise(seen.ledger.registry.aggregator_keys):
        if (
            key.registry_version <= version
            and old_key.first_sequence <= certificate.checkpoint.sequence < key.first_sequence
        ):
            has_proof = certificate.retirement_proof or old_key.checkpoint_count == 1
            seen.expect("retirement_proofs", has_proof, call, "lacks the proof of version", key.registry_version)
    epoch = seen.ledger.get_epoch(certificate.header.chain, certificate.header.height)
    is_final = (
        epoch is not None
        and (epoch.certificate.header, epoch.certificate.checkpoint) == (certificate.header, certificate.checkpoint)
        and (readable is None or readable["header"]["hash"] == certificate.header.hash.hex())
    )
    return seen.expect("no_fork", is_final, call, "has a certificate that the final ledger lacks:", readable)


def check_operation_receipt(seen: Observations, call: Call, operation: Operation, receipt: Json) -> None:
    reader = Reader(receipt["encoded"])
    certificate = reader.read_certificate()
    header, exits = certificate.header, []
    if reader.read_integer(1) == 0:
        exits_and_leaves = reader.read_list(reader.read_exit)
        exits = [exit_ for exit_, _ in exits_and_leaves]
        leaves = {exit_.position - header.first_position: leaf for exit_, leaf in exits_and_leaves}
        is_proven = fold_proof(header.exit_count, leaves, reader.read_list(reader.read_hash)) == header.epoch_exit_root
    else:
        content_hash, index, count = reader.read_hash(), reader.read_integer(4), reader.read_integer(4)
        authorizations_hash, proof = reader.read_hash(), reader.read_list(reader.read_hash)
        root = fold_proof(count, {index: hash_leaf(protocol.TAG_LEDGER_OPERATION, content_hash)}, proof) or b""
        ledger_hash = hash_tagged(protocol.TAG_LEDGER, struct.pack("<I", count) + root + authorizations_hash)
        is_proven = (content_hash, ledger_hash) == (operation.content_hash, header.ledger_hash)
    execution = seen.ledger.executions.get(operation.key)
    is_durable = (
        check_certificate(seen, call, certificate, receipt.get("certificate"))
        and execution is not None
        and (execution.height, execution.operation.content_hash) == (header.height, operation.content_hash)
        and execution.exits == ([exits[receipt["shared_index"]]] if "shared_index" in receipt else exits)
        and ("certificate" not in receipt or exits == [parse_exit(exit_) for exit_ in receipt.get("exits", [])])
    )
    promise = "shared_proofs" if "shared_index" in receipt else "durable_operation"
    seen.expect(promise, is_proven and is_durable, call, "has a receipt at height", header.height, execution)
    seen.count_old_read(call, header.chain, header.height, is_proven and is_durable)


def check_claim_receipt(seen: Observations, call: Call, key: protocol.ExitKey, receipt: Json) -> None:
    reader = Reader(receipt["encoded"])
    certificate, (exit_, leaf), index = reader.read_certificate(), reader.read_exit(), reader.read_integer(4)
    header, final_height = certificate.header, seen.ledger.credit_heights.get(key)
    is_durable = (
        check_certificate(seen, call, certificate, receipt.get("certificate"))
        and fold_proof(header.claim_count, {index: leaf}, reader.read_list(reader.read_hash)) == header.claim_root
        and exit_ == seen.ledger.exits.get(key)
        and (call.method == "WaitForCredits" or exit_ == parse_exit(receipt["exit"]))
        and (header.chain, header.height) == (exit_.output.destination, final_height)
    )
    seen.expect(
        "durable_claim", is_durable, call, "credits", key, "at height", header.height, "instead of", final_height
    )
    seen.count_old_read(call, header.chain, header.height, is_durable)


def check_return_receipt(seen: Observations, call: Call, key: protocol.ExitKey, encoded: str) -> None:
    reader = Reader(encoded)
    certificate, (exit_, leaf), index = reader.read_certificate(), reader.read_exit(True), reader.read_integer(4)
    header, final_epoch = certificate.header, (exit_.output.destination, seen.ledger.return_heights.get(key))
    final_epoch = (key[0], seen.ledger.refund_heights[key]) if key in seen.ledger.refund_heights else final_epoch
    is_durable = (
        check_certificate(seen, call, certificate, None)
        and fold_proof(header.claim_count, {index: leaf}, reader.read_list(reader.read_hash)) == header.claim_root
        and exit_ == seen.ledger.exits.get(key)
        and (header.chain, header.height) == final_epoch
    )
    seen.expect("return_receipts", is_durable, call, "returns", key, "at", header.height, "instead of", final_epoch)


def check_errors(seen: Observations) -> None:
    for call in seen.history.calls:
        expected_codes = REJECTION_CODES if "operations" in call.context else set()
        expected_codes = PROOF_ERROR_CODES if "is_altered" in call.context else expected_codes
        expected_codes = {"REFUSED_BY_POLICY", "TRANSFER_RETURNED"} if "exits" in call.context else expected_codes
        expected_codes = {"INVALID_ARGUMENT"} if "policy" in call.context else expected_codes
        expected_codes = {"NOT_FOUND"} if "unansweredChains" in (call.response or {}) else expected_codes
        expected_codes = {"TRANSFER_RETURNED"} if "is_old_client" in call.context else expected_codes
        expected_codes = (
            {"UNAUTHENTICATED", "ACCESS_DENIED"} if "api_key" in call.context and call.error else expected_codes
        )
        if "expected_codes" in call.context:
            expected_codes = set(call.context["expected_codes"])
            promise = "wrong_chain" if "WRONG_CHAIN" in expected_codes else "bad_requests"
            if not (call.error and call.error["retriable"]):
                seen.expect(promise, call.error and call.error["code"] in expected_codes, call, "got", call.error)
        for error in [call.error] if call.error else find_fields(call.response, "error"):
            if error["code"] == "NOT_SEQUENCER" and "sequencerIndex" in error:
                address = error.get("sequencerAddress")
                seen.expect("sequencer_hint", address and address != call.target, call, "names no other server:", error)
            if error["code"] != NO_REPLY:
                is_expected = error["code"] in (RETRIABLE_CODES if error["retriable"] else expected_codes)
                seen.expect("retriable_errors", is_expected, call, "failed with", error)


def check_claims(seen: Observations) -> None:
    for call in seen.history.calls:
        if "is_altered" in call.context and not (call.error and call.error["retriable"]):
            seen.expect("altered_claim", not list(find_fields(call.response, "receipt")), call, "was acknowledged")
        elif "exits" in call.context and call.response:
            for response in call.response.get("claims", [call.response]):
                exits, results = call.context["exits"], response.get("results", [])
                if "error" not in response and len(results) != len(exits):
                    seen.expect("durable_claim", False, call, "has", len(results), "results for", len(exits), "exits")
                for exit_, result in zip(exits, results, strict=False):
                    if "receipt" in result:
                        check_claim_receipt(seen, call, parse_exit(exit_).key, result["receipt"])
                    elif result["error"]["code"] == "TRANSFER_RETURNED":
                        check_return_receipt(seen, call, parse_exit(exit_).key, result["error"]["returnReceipt"])
    for key, exit_ in seen.ledger.exits.items():
        if exit_.output.claim_mode == MANUAL and (height := seen.ledger.get_outcome_height(key)):
            was_final = seen.was_certified(exit_.output.destination, height, seen.first_claim_times[key])
            seen.expect("manual_claims", not was_final, exit_, "was credited or returned before any claim")


def check_attempts(seen: Observations) -> None:
    attempts = list_attempts(seen.history)
    submitted = {attempt.operation for attempt in attempts}
    for key, execution in seen.ledger.executions.items():
        seen.expect("single_execution", execution.operation in submitted, key, "executed without a submission")
    for attempt in attempts:
        if attempt.receipt:
            check_operation_receipt(seen, attempt.call, attempt.operation, attempt.receipt)
        if attempt.receipt or attempt.error_code in REJECTION_CODES - {"INVALID_SIGNATURE"}:
            check_outcome(seen, attempt)


def check_expiry(seen: Observations, call: Call, key: protocol.TransferKey, valid_until_ms: int) -> None:
    execution = seen.ledger.executions.get(key)
    is_final = execution is None or execution.operation.valid_until_ms > valid_until_ms
    seen.expect("expired_is_final", is_final, call, "reports expiry of", key, "but the ledger has", execution)


def check_outcome(seen: Observations, attempt: Attempt) -> None:
    call, operation = attempt.call, attempt.operation
    execution = seen.ledger.executions.get(operation.key)
    has_same_contents = execution is not None and execution.operation.content_hash == operation.content_hash
    if execution and has_same_contents and seen.was_certified(operation.chain, execution.height, call.start):
        seen.expect(
            "idempotence", attempt.receipt, call, "got", attempt.error_code, "for", operation.key, "after", execution
        )
    if attempt.error_code == "EXPIRED":
        check_expiry(seen, call, operation.key, operation.valid_until_ms)
    elif attempt.error_code == "TRANSFER_ID_CONFLICT":
        seen.expect(
            "id_conflict", execution and not has_same_contents, call, operation.key, "conflicts with", execution
        )
