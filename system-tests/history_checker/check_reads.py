"""Checks of point reads against the final ledger and the real-time order."""

import struct
from collections import Counter
from collections.abc import Iterator
from dataclasses import replace

from harness.protocol import MANUAL, TAG_EPOCH_EXITS, ReturnReason, TransferKey, hash_leaf
from history_checker.check_writes import (
    check_certificate,
    check_claim_receipt,
    check_expiry,
    check_operation_receipt,
    check_return_receipt,
)
from history_checker.decoding import Reader, decode_operation
from history_checker.history import Call, History, Json
from history_checker.ledger import Account
from history_checker.merkle import fold_proof
from history_checker.observations import Observations, RunningMaximum, list_heights, parse_exit, parse_reason
from history_checker.workload import build_status_request

STAGES = ["UNKNOWN", "EXPIRED", "COMMITTED", "EXIT_CERTIFIED", "CLAIM_COMMITTED", "SETTLED", "RETURNED"]
UNKNOWN, EXPIRED, COMMITTED, EXIT_CERTIFIED, CLAIM_COMMITTED, SETTLED, RETURNED = range(len(STAGES))


def parse_stage(status: Json) -> int:
    return STAGES.index(status["stage"].removeprefix("STAGE_"))


def parse_transfer_key(call: Call) -> TransferKey:
    return call.request["source"], call.request["sender"], call.request["transferId"]


def parse_balances(wallet: Json) -> dict[str, int]:
    return {balance["token"]: int(balance["amount"]) for balance in wallet.get("balances", [])}


def check_heights(seen: Observations) -> None:
    for call, response in seen.history.select_responses(
        "GetCertificate", "GetBalances", "ListHistory", "GetNetworkStatus", "ListBalances", "GetBalanceTree"
    ):
        for chain, height in list_heights(call):
            for promise, heights in (
                ("height_order", seen.acknowledged_heights),
                ("hub_visibility", seen.certified_heights),
            ):
                earlier_height = heights.get_before(chain, call.start)
                seen.expect(
                    promise, height >= earlier_height, call, "has chain", chain, "at", height, "after", earlier_height
                )
        if call.method == "GetCertificate":
            check_certificate(seen, call, Reader(response["encoded"]).read_certificate(), response["certificate"])
        for status in response.get("chains", []):
            header = Reader(status["encodedHeader"]).read_header()
            epoch = seen.ledger.get_epoch(header.chain, header.height)
            is_final = header.height == 0 or (epoch is not None and epoch.certificate.header == header)
            seen.expect("no_fork", is_final and not status["equivocated"], call, "shows a fork:", status)
    replies = seen.history.select_responses("GetNetworkStatus", "GetNetworkInfo")
    sequences = [
        (call, int(response["checkpoint"]["sequence"])) for call, response in replies if "checkpoint" in response
    ]
    earlier_sequences = RunningMaximum((None, call.end, sequence) for call, sequence in sequences)
    for call, sequence in sequences:
        earlier_sequence = earlier_sequences.get_before(None, call.start)
        seen.expect(
            "height_order", sequence >= earlier_sequence, call, "has checkpoint", sequence, "after", earlier_sequence
        )


def check_balances(seen: Observations) -> None:
    ledger = seen.ledger
    for call, response in seen.history.select_responses("GetBalances"):
        chain, height = call.request["chain"], int(response["height"])
        for address, wallet in zip(call.request["wallets"], response["wallets"], strict=True):
            expected = dict(ledger.list_balances(chain, address, height))
            seen.expect(
                "balance_reads", parse_balances(wallet) == expected, call, "has", wallet, "instead of", expected
            )


def check_final_balances(seen: Observations) -> None:
    """Uses the operations and which exits were returned, but none of the credits that the chains report."""
    expected: Counter[Account] = Counter()
    for chain, address, token, amount in seen.history.allocations:
        expected[chain, address, token] += amount
    flood_calls = [call for call in seen.history.calls if "is_flood" in call.context]
    flood_keys = {decode_operation(text).key for call in flood_calls for text in call.context["operations"]}
    for key, execution in seen.ledger.executions.items():
        for index, output in enumerate(execution.operation.outputs):
            if output.claim_mode and seen.ledger.is_repaid(execution.exits[index].key):
                continue
            if not execution.operation.is_issue:
                expected[key[0], key[1], output.token] -= output.amount
            # A flood's manual exit is claimed only if it shares a proof with another exit.
            if (
                key not in flood_keys
                or output.claim_mode != MANUAL
                or execution.exits[index].key in seen.ledger.credit_heights
            ):
                expected[output.destination, output.recipient, output.token] += output.amount
    actual: Counter[Account] = Counter()
    for call, response in seen.history.select_responses("GetBalances"):
        for wallet in response["wallets"] if "is_final" in call.context else []:
            for token, amount in parse_balances(wallet).items():
                actual[call.request["chain"], wallet["wallet"], token] = amount
    for account in (it for it in expected.keys() | actual.keys() if it[0] != seen.history.retired_chain):
        is_equal = actual[account] == expected[account]
        seen.expect("final_balances", is_equal, account, "holds", actual[account], "instead of", expected[account])


def check_claim_proofs(seen: Observations) -> None:
    for call, response in seen.history.select_responses("GetClaimProof"):
        exits, header_hash, is_proven = Reader(response["proof"]).read_bundle()
        epoch = seen.ledger.get_epoch(call.request["source"], int(response["sourceHeight"]))
        is_proven &= epoch is not None and epoch.certificate.header.hash == header_hash
        if epoch and "exitRootHeight" in call.request:
            reader, header = Reader(response["exitTreeProof"]), epoch.certificate.header
            later = reader.read_certificate()
            leaf = hash_leaf(
                TAG_EPOCH_EXITS, struct.pack("<QI", header.first_position, header.exit_count) + header.epoch_exit_root
            )
            root = fold_proof(
                call.request["exitRootHeight"], {header.height - 1: leaf}, reader.read_list(reader.read_hash)
            )
            is_proven &= check_certificate(seen, call, later, None) and root == later.header.exit_root
        seen.expect("claim_proofs", is_proven and exits == list(map(parse_exit, response["exits"])), call, "is invalid")
        seen.count_old_read(call, call.request["source"], int(response["sourceHeight"]), is_proven)
        for position, exit_ in enumerate(map(parse_exit, response["exits"]), int(call.request["position"])):
            seen.expect(
                "certified_exit", exit_ == seen.ledger.exits.get((call.request["source"], position)), call, exit_
            )


def list_statuses(history: History) -> Iterator[tuple[Call, Json]]:
    """Yields each status of a transfer, with a call whose request names that transfer."""
    yield from history.select_responses("GetTransferStatus")
    for call, response in history.select_responses("WaitForSettlement"):
        for request, result in zip(call.request["transfers"], response.get("results", []), strict=False):
            if "status" in result:
                yield replace(call, request=request), result["status"]
    for call, response in history.select_responses("Submit"):
        if "stage" in response:
            request = build_status_request(decode_operation(call.request["encoded"]))
            height = response["receipt"]["certificate"]["header"]["height"]
            yield replace(call, request=request), {**response, "sourceHeight": height}


def is_unanswered(call: Call, status: Json) -> bool:
    """Only a wait may leave out what a destination knows."""
    return call.method != "GetTransferStatus" and status.get("waitingFor") == "WAITING_FOR_UNANSWERED_DESTINATION"


def collect_stages(seen: Observations) -> RunningMaximum:
    """Indexes reported stages by transfer key, by exit key, and for an expiry by transfer key and valid_until_ms."""
    observations: list[tuple[tuple[object, ...], float, int]] = []
    for call, status in list_statuses(seen.history):
        key, stage = parse_transfer_key(call), parse_stage(status)
        observations.append(((key, call.request["validUntilMs"]) if stage == EXPIRED else key, call.end, stage))
        for exit_, output in zip(status.get("receipt", {}).get("exits", []), status.get("outputs", []), strict=False):
            observations.append((parse_exit(exit_).key, call.end, parse_stage(output)))
    for call, response in seen.history.select_responses("FindTransfers"):
        for match in response.get("matches", []):
            observations.append(((match["source"], match["sender"], call.request["transferId"]), call.end, COMMITTED))
    for call, response in seen.history.select_responses("GetPayments"):
        if "payments" in response:
            observations.append((parse_transfer_key(call), call.end, COMMITTED))
    return RunningMaximum(observations)


def check_stages(seen: Observations) -> None:
    stages = collect_stages(seen)
    for call, status in list_statuses(seen.history):
        check_status(seen, stages, call, status)
    for call, response in seen.history.select_responses("IsClaimed"):
        key = call.request["source"], int(call.request["position"])
        was_credited = seen.was_certified(call.request["destination"], seen.ledger.credit_heights.get(key), call.start)
        # A committed return has the stage CLAIM_COMMITTED too, as has a claim that a retirement voids.
        credit_stages = (SETTLED,) if seen.ledger.is_repaid(key) else (CLAIM_COMMITTED, SETTLED)
        if was_credited or stages.get_before(key, call.start) in credit_stages:
            seen.expect("claimed_reads", response["claimed"], call, "denies a credit that was observed earlier")
        if response["claimed"]:
            check_claim_receipt(seen, call, key, response["receipt"])


def check_stage_at_height(
    seen: Observations, call: Call, chain: int, height: int, stage: int, certified_stage: int
) -> None:
    """Expects `certified_stage` once `height` was seen certified. A lag behind only the hub counts separately."""
    if seen.was_certified(chain, height, call.start):
        is_acknowledged = height <= seen.acknowledged_heights.get_before(chain, call.start)
        promise = "status_order" if is_acknowledged or stage < certified_stage - 1 else "hub_visibility"
        seen.expect(
            promise, stage >= certified_stage, call, "has", STAGES[stage], "after chain", chain, "reached", height
        )


def check_status(seen: Observations, stages: RunningMaximum, call: Call, status: Json) -> None:
    key, stage, valid_until_ms = parse_transfer_key(call), parse_stage(status), call.request["validUntilMs"]
    execution = seen.ledger.executions.get(key)
    earlier_stage = max(stages.get_before(key, call.start), stages.get_before((key, valid_until_ms), call.start))
    if is_unanswered(call, status):
        earlier_stage = min(earlier_stage, EXIT_CERTIFIED)
    if execution:
        check_stage_at_height(seen, call, key[0], execution.height, stage, EXIT_CERTIFIED)
    seen.expect("status_order", stage >= earlier_stage, call, "has", STAGES[stage], "after", STAGES[earlier_stage])
    if stage == EXPIRED:
        check_expiry(seen, call, key, valid_until_ms)
    if stage < COMMITTED:
        return
    is_durable = execution is not None and execution.height == int(status["sourceHeight"])
    seen.expect(
        "committed_is_durable", is_durable, call, "has height", status["sourceHeight"], "but the ledger has", execution
    )
    if execution is None or stage == COMMITTED:
        return
    check_operation_receipt(seen, call, execution.operation, status["receipt"])
    outputs = status.get("outputs", [])
    output_stages = [SETTLED, *map(parse_stage, outputs)]
    expected_stage = min(output_stages) if min(output_stages) < SETTLED else max(output_stages)
    is_consistent = len(outputs) == len(execution.exits) and stage == expected_stage
    seen.expect("status_order", is_consistent, call, "does not have the stage of its least advanced output")
    for exit_, output in zip(execution.exits, outputs, strict=False):
        if is_unanswered(call, output) and parse_stage(output) == EXIT_CERTIFIED:
            continue
        stage, earlier_stage = parse_stage(output), stages.get_before(exit_.key, call.start)
        if outcome_height := seen.ledger.get_outcome_height(exit_.key):
            check_stage_at_height(seen, call, exit_.output.destination, outcome_height, stage, SETTLED)
        seen.expect(
            "status_order", stage >= earlier_stage, call, exit_.key, STAGES[stage], "after", STAGES[earlier_stage]
        )
        # A chain that is retired never certifies its last epochs.
        if stage >= CLAIM_COMMITTED and exit_.key not in seen.ledger.refund_heights:
            is_durable = int(output["destinationHeight"]) == outcome_height
            seen.expect("committed_is_durable", is_durable, call, "has", exit_.key, "at", output["destinationHeight"])
        if stage == SETTLED:
            check_claim_receipt(seen, call, exit_.key, output["receipt"])
        elif stage == RETURNED:
            check_return_receipt(seen, call, exit_.key, output["returnReceipt"])
            refund = exit_.derive_return(ReturnReason.RETIRED_DESTINATION)
            returns = seen.ledger.return_exits.get(exit_.key, refund).returns
            is_expected = returns is not None and returns.reason == parse_reason(output)
            seen.expect("return_receipts", is_expected, call, "has", output["returnReason"], "instead of", returns)
