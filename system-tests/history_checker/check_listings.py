"""Checks of streams, paged listings and searches against the final ledger."""

from bisect import bisect_right
from collections import defaultdict

from harness.protocol import MANUAL, Exit, encode_address
from history_checker.check_reads import collect_stages
from history_checker.history import Call, Json
from history_checker.ledger import HistoryEntry
from history_checker.observations import Observations, parse_exit

Listing = list[tuple[Call, Json]]


def group_listings(seen: Observations, method: str) -> list[Listing]:
    listings = defaultdict(list)
    for call, page in seen.history.select_responses(method):
        listings[call.context.get("listing", id(call))].append((call, page))
    return list(listings.values())


def parse_entry(item: Json) -> HistoryEntry:
    return HistoryEntry(int(item["height"]), item["kind"], parse_exit(item))


def list_unanswered_chains(page: Json) -> list[int]:
    return [item["chain"] for item in page.get("unansweredChains", [])]


def check_streams(seen: Observations) -> None:
    next_heights: dict[tuple[str, int], int] = defaultdict(lambda: 1)
    for call, message in seen.history.select_responses("SubscribeExits", "SubscribeCredits"):
        chain = call.request["chain"]
        height = next_heights[call.method, chain]
        for item in message.get("epochs", []):
            epoch, is_expected = seen.ledger.get_epoch(chain, height), False
            if epoch:
                header = epoch.certificate.header
                expected: list[Exit | None] = [claim.exit for claim in epoch.claims if not claim.return_reason]
                if call.method == "SubscribeExits":
                    positions = range(header.first_position, header.first_position + header.exit_count)
                    expected = [seen.ledger.exits.get((chain, position)) for position in positions]
                transfers = [parse_exit(transfer) for transfer in item.get("transfers", [])]
                is_expected = item["certificate"]["header"]["hash"] == header.hash.hex() and transfers == expected
            seen.expect("streams", is_expected, call, "has", item["certificate"]["header"], "instead of epoch", height)
            height += 1
        next_heights[call.method, chain] = int(message["nextHeight"])
        seen.expect("streams", int(message["nextHeight"]) == height, call, "has next_height", message["nextHeight"])


def check_histories(seen: Observations) -> None:
    for listing in group_listings(seen, "ListHistory"):
        request = listing[0][0].request
        is_oldest_first = request["order"] == "ORDER_OLDEST_FIRST"
        model = seen.ledger.wallet_histories[request["chain"], request["wallet"]]
        model = [entry for entry in model if entry.kind in request.get("kinds", [entry.kind])]
        if "reference" in request:
            model = [entry for entry in model if entry.transfer.output.reference == request["reference"]]
        promise, offset = "references" if "reference" in request else "history_paging", 0
        for call, page in listing:
            height = int((page if is_oldest_first else listing[0][1])["height"])
            expected = model[: bisect_right(model, height, key=lambda entry: entry.height)]
            expected = (expected if is_oldest_first else expected[::-1])[offset:]
            entries = list(map(parse_entry, page.get("entries", [])))
            if "nextPageToken" in page:
                expected = expected[: len(entries)]
            is_expected = entries == expected and len(entries) <= request.get("pageSize", 100)
            if not seen.expect(promise, is_expected, call, "at offset", offset, entries, "instead of", expected):
                break
            offset += len(entries)


def check_unclaimed_listings(seen: Observations) -> None:
    ledger = seen.ledger
    exits_by_wallet: dict[tuple[str, int, str], set[Exit]] = defaultdict(set)
    for exit_ in ledger.exits.values():
        exits_by_wallet["WALLET_ROLE_SENDER", exit_.source, exit_.sender].add(exit_)
        exits_by_wallet["WALLET_ROLE_RECIPIENT", exit_.output.destination, exit_.output.recipient].add(exit_)
    for listing in group_listings(seen, "ListUnclaimedTransfers"):
        first_call, last_call = listing[0][0], listing[-1][0]
        request = first_call.request
        wallet_exits = exits_by_wallet[request["role"], request["chain"], request["wallet"]]
        keys = []
        for call, page in listing:
            for transfer in page.get("transfers", []):
                exit_, is_closed = (
                    parse_exit(transfer["exit"]),
                    transfer.get("waitingFor") == "WAITING_FOR_CLOSED_DESTINATION",
                )
                is_unclaimed = exit_ in wallet_exits and (is_closed or not seen.was_credited(exit_, call.start))
                seen.expect("unclaimed_listing", is_unclaimed, call, "lists the credited or unknown", exit_)
                keys.append(exit_.key)
        is_ordered = keys == sorted(set(keys), reverse=request["role"] == "WALLET_ROLE_SENDER")
        seen.expect("unclaimed_listing", is_ordered, first_call, "has a repeat or the wrong order:", keys)
        if "nextPageToken" in listing[-1][1]:
            continue
        unanswered_chains = {chain for _, page in listing for chain in list_unanswered_chains(page)}
        for exit_ in wallet_exits:
            is_unclaimed = exit_.output.claim_mode == MANUAL and seen.first_claim_times[exit_.key] > last_call.end
            if (
                (is_unclaimed or ledger.is_repaid(exit_.key))
                and seen.was_certified(exit_.source, ledger.exit_heights[exit_.key], first_call.start)
                and unanswered_chains.isdisjoint([exit_.source, exit_.output.destination])
            ):
                seen.expect("unclaimed_listing", exit_.key in keys, first_call, "omits", exit_)


def check_searches(seen: Observations) -> None:
    stages, matches_by_id = collect_stages(seen), defaultdict(set)
    for key, execution in seen.ledger.executions.items():
        matches_by_id[key[2]].add((key[0], key[1], execution.height))
    for listing in group_listings(seen, "FindTransfers"):
        call, pages = listing[0][0], [page for _, page in listing]
        transfer_id = call.request["transferId"]
        items = [match for page in pages for match in page.get("matches", [])]
        matches = [(match["source"], match["sender"], int(match["sourceHeight"])) for match in items]
        unanswered_chains = {chain for page in pages for chain in list_unanswered_chains(page)}
        required = {
            (chain, sender, height)
            for chain, sender, height in matches_by_id[transfer_id]
            if chain not in unanswered_chains and "nextPageToken" not in pages[-1]
            if seen.was_certified(chain, height, call.start)
            or stages.get_before((chain, sender, transfer_id), call.start)
        }
        is_ordered = matches == sorted(set(matches), key=lambda match: (match[0], encode_address(match[1])))
        is_expected = is_ordered and required <= set(matches) <= matches_by_id[transfer_id]
        seen.expect("find_transfers", is_expected, call, "has", matches, "instead of", required)
