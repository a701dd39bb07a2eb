"""Checks of the reads that release 0.2 added, and of reads of old epochs."""

import base64
import struct
from bisect import bisect_left
from collections import defaultdict
from typing import Any

from harness import protocol
from harness.protocol import AUTOMATIC, Exit, hash_leaf, hash_tagged
from history_checker.check_listings import group_listings, list_unanswered_chains
from history_checker.check_reads import CLAIM_COMMITTED, COMMITTED, RETURNED, collect_stages, parse_transfer_key
from history_checker.check_writes import check_certificate, check_operation_receipt
from history_checker.decoding import Reader
from history_checker.history import Call, Json
from history_checker.ledger import parse_token
from history_checker.merkle import fold_proof
from history_checker.observations import Observations, parse_output


def check_operation_reads(seen: Observations) -> None:
    stages = collect_stages(seen)
    for call, response in seen.history.select_responses("GetReceipt", "GetPayments"):
        key = parse_transfer_key(call)
        execution = seen.ledger.executions.get(key)
        if not response:
            was_seen = execution and seen.was_certified(key[0], execution.height, call.start)
            was_seen = was_seen or stages.get_before(key, call.start) >= COMMITTED
            seen.expect("operation_reads", not was_seen, call, "lacks an operation that was observed earlier")
        elif not execution:
            seen.expect("operation_reads", False, call, "has an operation that the final ledger lacks")
        elif call.method == "GetReceipt":
            check_operation_receipt(seen, call, execution.operation, response)
        else:
            operation = execution.operation
            expected = [output._replace(claim_mode=output.claim_mode or AUTOMATIC) for output in operation.outputs]
            payments = list(map(parse_output, response.get("payments", [])))
            is_expected = payments == expected and response.get("mint", False) == operation.is_issue
            seen.expect("operation_reads", is_expected, call, "has", response, "instead of", operation)
            seen.count_old_read(call, key[0], execution.height, is_expected)


def verify_batch_receipt(seen: Observations, call: Call, receipt: Json, keys: list[Any]) -> bool:
    reader, ledger = Reader(receipt["encoded"]), seen.ledger
    certificate, is_credits = reader.read_certificate(), reader.read_integer(1)
    header, keys = certificate.header, [keys[index] for index in receipt["requestIndexes"]]
    if not check_certificate(seen, call, certificate, None) or is_credits != (call.method == "ProveCredits"):
        return False
    count, authorizations_hash = (
        (header.claim_count, b"") if is_credits else (reader.read_integer(4), reader.read_hash())
    )
    items = reader.read_list(lambda: (reader.read_integer(4), reader.read_hash()))
    proof, epoch = reader.read_list(reader.read_hash), ledger.epochs[header.chain][header.height - 1]
    if is_credits:
        is_proven = fold_proof(count, dict(items), proof) == header.claim_root
        return is_proven and [epoch.claims[index].exit.key for index, _ in items] == keys
    root = fold_proof(count, {index: hash_leaf(protocol.TAG_LEDGER_OPERATION, item) for index, item in items}, proof)
    ledger_hash = hash_tagged(protocol.TAG_LEDGER, struct.pack("<I", count) + (root or b"") + authorizations_hash)
    return ledger_hash == header.ledger_hash and [epoch.operations[index].key for index, _ in items] == keys


def check_batch_receipts(seen: Observations) -> None:
    stages, ledger = collect_stages(seen), seen.ledger
    for call, response in seen.history.select_responses("ProveOperations", "ProveCredits"):
        request, receipts, absent = call.request, response.get("receipts", []), response.get("absentIndexes", [])
        keys: list[Any]  # of exits or of transfers
        heights: dict[Any, int | None]
        if call.method == "ProveCredits":
            chain, keys = request["destination"], [(request["source"], position) for position in request["positions"]]
            addressed = [key for key in keys if key in ledger.exits and ledger.exits[key].output.destination == chain]
            heights, min_stage = {key: ledger.credit_heights.get(key) for key in addressed}, CLAIM_COMMITTED
        else:
            chain, min_stage = request["source"], COMMITTED
            keys = [(chain, request["sender"], transfer_id) for transfer_id in request["transferIds"]]
            heights = {key: ledger.executions[key].height for key in keys if key in ledger.executions}
        for key in (keys[index] for index in absent if keys[index] in heights):
            stage = stages.get_before(key, call.start)
            is_returned = call.method == "ProveCredits" and (
                stage == RETURNED or (stage == CLAIM_COMMITTED and ledger.is_repaid(key))
            )
            was_seen = seen.was_certified(chain, heights[key], call.start) or (stage >= min_stage and not is_returned)
            seen.expect("batch_receipts", not was_seen, call, "calls", key, "absent, which was observed earlier")
        for receipt in receipts:
            try:
                is_valid = verify_batch_receipt(seen, call, receipt, keys)
            except IndexError:
                is_valid = False
            seen.expect("batch_receipts", is_valid, call, "has a wrong receipt for", receipt["requestIndexes"])
            seen.count_old_read(call, chain, heights.get(keys[receipt["requestIndexes"][0]]), is_valid)
        covered = {keys[index] for index in absent + [index for item in receipts for index in item["requestIndexes"]]}
        seen.expect("batch_receipts", covered == set(keys) or len(receipts) == 32, call, "omits", set(keys) - covered)


def parse_page_item(item: Json) -> tuple[Any, ...]:
    supply = (int(item[name]) if name in item else None for name in ("issuedAmount", "supplyCap"))
    return item["token"], int(item["amount"]), *supply


def check_balance_pages(seen: Observations) -> None:
    ledger = seen.ledger
    for listing in group_listings(seen, "ListBalances") + group_listings(seen, "GetBalanceTree"):
        last_token: tuple[int, ...] = ()
        previous_height = 0
        for call, page in listing:
            chain, height = call.request["chain"], int(page["height"])
            items = [parse_page_item(item) for item in page.get("balances") or page.get("entries", [])]
            expected: list[tuple[Any, ...]]
            if call.method == "ListBalances":
                model = [(*item, None, None) for item in ledger.list_balances(chain, call.request["wallet"], height)]
                expected, has_root = [item for item in model if parse_token(item[0]) > last_token], True
            else:
                # The page token names the token that followed at the previous page's height.
                earlier_tokens = [
                    parse_token(item[0]) for item in ledger.balance_trees.get((chain, previous_height), ())
                ]
                first_token = min((token for token in earlier_tokens if token > last_token), default=())
                expected = [
                    item
                    for item in ledger.balance_trees.get((chain, height), ())
                    if parse_token(item[0]) >= first_token
                ]
                epoch = ledger.get_epoch(chain, height)
                has_root = height == 0 or bool(
                    epoch and epoch.certificate.header.balance_root.hex() == page["balanceRoot"]
                )
            expected = expected[: len(items)] if "nextPageToken" in page else expected
            seen.expect("balance_pages", has_root and items == expected, call, "has", items, "instead of", expected)
            last_token, previous_height = parse_token(items[-1][0]) if items else last_token, height


def check_epoch_reads(seen: Observations) -> None:
    for call, response in seen.history.select_responses("GetWitness"):
        chain, height = call.request["chain"], call.request["height"]
        check_certificate(
            seen, call, Reader(response["encodedCertificate"]).read_certificate(), response["certificate"]
        )
        epoch = seen.ledger.get_epoch(chain, height)
        is_equal = epoch is not None and base64.b64decode(response["encodedWitness"]).startswith(epoch.witness)
        seen.expect("epoch_reads", is_equal, call, "has another witness than the final read")
        seen.count_old_read(call, chain, height, is_equal)
    for call, response in seen.history.select_responses("ListCertificates"):
        chain, step = call.request["chain"], 1 if call.request.get("order") == "ORDER_OLDEST_FIRST" else -1
        known_height = seen.certified_heights.get_before(chain, call.start)
        first_height = int(response["epochs"][0]["certificate"]["header"]["height"])
        height = call.request.get("fromHeight", max(first_height, known_height))
        for item in response["epochs"]:
            certificate, epoch = (
                Reader(item["encodedCertificate"]).read_certificate(),
                seen.ledger.get_epoch(chain, height),
            )
            is_expected = (
                check_certificate(seen, call, certificate, item["certificate"])
                and epoch is not None
                and (certificate.header.height, item["operationCount"]) == (height, len(epoch.operations))
            )
            seen.expect("epoch_reads", is_expected, call, "has", item["certificate"], "instead of epoch", height)
            seen.count_old_read(call, chain, height, is_expected)
            height += step
        is_last = height == 0 or (step == 1 and height > known_height)
        is_expected = int(response["nextHeight"]) == height if "nextHeight" in response else is_last
        seen.expect(
            "epoch_reads", is_expected, call, "has next_height", response.get("nextHeight"), "instead of", height
        )


def check_wallet_searches(seen: Observations) -> None:
    ledger = seen.ledger
    exits_by_recipient: dict[str, dict[tuple[int, int], Exit]] = defaultdict(dict)
    allocated = {(chain, wallet) for chain, wallet, _, _ in seen.history.allocations}
    for exit_ in ledger.exits.values():
        exits_by_recipient[exit_.output.recipient].setdefault((exit_.source, exit_.output.destination), exit_)
    for call, page in seen.history.select_responses("FindWallet"):
        wallet, unanswered_chains = call.request["wallet"], set(list_unanswered_chains(page))
        if "nextPageToken" in page:  # Any chain may be on a later page.
            unanswered_chains = set(ledger.epochs)
        possible, required = set(), set()
        for chain in ledger.epochs:
            entries = ledger.wallet_histories.get((chain, wallet))
            if entries or (chain, wallet) in allocated:
                possible.add(chain)
                if (chain, wallet) in allocated or (
                    entries and seen.was_certified(chain, entries[0].height, call.start)
                ):
                    required.add(chain)
        is_expected = required - unanswered_chains <= set(page.get("chains", [])) <= possible
        seen.expect("find_wallet", is_expected, call, "has", page, "instead of the chains", required)
        exits = exits_by_recipient[wallet].values()
        required = {
            exit_.output.destination
            for exit_ in exits
            if exit_.source not in unanswered_chains
            and seen.was_certified(exit_.source, ledger.exit_heights[exit_.key], call.start)
        }
        is_expected = required <= set(page.get("incomingChains", [])) <= {exit_.output.destination for exit_ in exits}
        seen.expect("incoming_chains", is_expected, call, "has", page, "instead of the incoming chains", required)


def check_incoming_exits(seen: Observations) -> None:
    ledger, exits_by_pair = seen.ledger, defaultdict(list)
    for key, exit_ in ledger.exits.items():
        if (
            exit_.output.claim_mode == AUTOMATIC
            and not ledger.get_certificate(key[0], ledger.exit_heights[key]).is_over_quota
        ):
            exits_by_pair[exit_.source, exit_.output.destination].append(exit_)
    for call, response in seen.history.select_responses("GetIncomingExits"):
        if "proof" in response:
            exits, _, is_proven = Reader(response["proof"]).read_bundle()
            model = exits_by_pair[call.request["source"], call.request["destination"]]
            start = bisect_left(model, call.request["fromPosition"], key=lambda exit_: exit_.position)
            expected = model[start : start + len(exits)]
            seen.expect("incoming_exits", is_proven and exits == expected, call, "has", exits, "instead of", expected)
