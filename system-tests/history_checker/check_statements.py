"""Checks of booking times, and of statements against the final ledger."""

from bisect import bisect_left, bisect_right
from collections import Counter
from typing import NamedTuple

from history_checker.check_listings import group_listings, parse_entry
from history_checker.check_reads import list_statuses
from history_checker.history import Call, Json
from history_checker.ledger import HistoryEntry, Ledger, parse_token
from history_checker.observations import Observations, decode_height


class StatementEntry(NamedTuple):
    entry: HistoryEntry
    is_debit: bool
    is_credit: bool


def get_booking_time(ledger: Ledger, chain: int, height: int) -> int | None:
    epoch = ledger.get_epoch(chain, height)
    return epoch.certificate.checkpoint.time_ms if epoch else None


def check_booking_times(seen: Observations) -> None:
    ledger = seen.ledger

    def check_time(call: Call, chain: int, height: int | str, time_ms: str) -> None:
        expected = get_booking_time(ledger, chain, int(height))
        seen.expect("booking_times", int(time_ms) == expected, call, "has", time_ms, "instead of", expected)

    for call, page in seen.history.select_responses("ListHistory", "ListStatementEntries"):
        for entry in (item.get("entry", item) for item in page.get("entries", [])):
            check_time(call, call.request["chain"], entry["height"], entry["bookedAtMs"])
    for call, page in seen.history.select_responses("ListUnclaimedTransfers"):
        for transfer in page.get("transfers", []):
            check_time(call, transfer["exit"]["source"], transfer["sourceHeight"], transfer["bookedAtMs"])
    for call, status in list_statuses(seen.history):
        for output in (output for output in status.get("outputs", []) if "returnReceipt" in output):
            check_time(call, *decode_height(output["returnReceipt"]), output["returnedAtMs"])
    for key, height in ledger.credit_heights.items():
        if exit_ := ledger.exits.get(key):
            debit_time = get_booking_time(ledger, exit_.source, ledger.exit_heights[key]) or 0
            credit_time = get_booking_time(ledger, exit_.output.destination, height) or 0
            seen.expect("booking_times", debit_time <= credit_time, exit_, "is credited before its debit")


def list_statement_entries(ledger: Ledger, request: Json, heights: tuple[int, int]) -> list[StatementEntry]:
    chain, wallet = request["chain"], request.get("wallet")
    history = ledger.wallet_histories.get((chain, wallet), []) if wallet else ledger.chain_histories[chain]
    start, end = (bisect_right(history, height, key=lambda entry: entry.height) for height in heights)
    entries = []
    for entry in history[start:end]:
        sender, output = entry.transfer.sender, entry.transfer.output
        is_debit = entry.kind in ("ENTRY_KIND_SENT", "ENTRY_KIND_LOCAL") and wallet in (None, sender)
        is_credit = entry.kind != "ENTRY_KIND_SENT" and wallet in (None, output.recipient)
        is_self_transfer = entry.kind == "ENTRY_KIND_LOCAL" and sender == output.recipient
        if (is_debit or is_credit) and not is_self_transfer and request.get("token") in (None, output.token):
            entries.append(StatementEntry(entry, is_debit, is_credit))
    return entries


def compute_balances(ledger: Ledger, request: Json, height: int) -> Counter[str]:
    chain = request["chain"]
    if "wallet" in request:
        return Counter(dict(ledger.list_balances(chain, request["wallet"], height)))
    return Counter(
        {token: balance for token, balance, _, _ in ledger.balance_trees.get((chain, height), ()) if balance}
    )


def check_period(seen: Observations, call: Call, statement: Json, heights: tuple[int, int]) -> None:
    """The final ledger has every epoch, so this also shows that none was booked in the period afterwards."""
    request, (from_ms, to_ms) = call.request, (int(statement[name]) for name in ("fromMs", "toMs"))
    times = [epoch.certificate.checkpoint.time_ms for epoch in seen.ledger.epochs[request["chain"]]]
    expected = bisect_left(times, from_ms), bisect_left(times, to_ms)
    is_complete = heights == expected and (request.get("fromMs", from_ms), request.get("toMs", to_ms)) == (
        from_ms,
        to_ms,
    )
    if "toMs" not in request:
        is_complete &= heights[1] >= seen.certified_heights.get_before(request["chain"], call.context["first_start"])
    seen.expect("complete_periods", is_complete, call, "has the heights", heights, "instead of", expected)


def check_statements(seen: Observations) -> None:
    ledger = seen.ledger
    listings = {pages[0][0].context["listing"]: pages for pages in group_listings(seen, "ListStatementEntries")}
    for call, statement in seen.history.select_responses("GetStatement"):
        if "nextPageToken" in statement:
            continue
        request, heights = call.request, (int(statement["openingHeight"]), int(statement["closingHeight"]))
        check_period(seen, call, statement, heights)
        entries = list_statement_entries(ledger, request, heights)
        opening, closing = (compute_balances(ledger, request, height) for height in heights)
        debits = Counter(item.entry.transfer.output.token for item in entries if item.is_debit)
        credits = Counter(item.entry.transfer.output.token for item in entries if item.is_credit)
        tokens = [request["token"]] if "token" in request else sorted({*opening, *debits, *credits}, key=parse_token)
        expected = [(token, opening[token], closing[token], debits[token], credits[token]) for token in tokens]
        names = ("openingAmount", "closingAmount", "debitCount", "creditCount")
        balances = [(item["token"], *(int(item[name]) for name in names)) for item in statement.get("balances", [])]
        differences = set(balances) ^ set(expected)
        seen.expect("statements", balances == expected, call, "differs from the model in", differences)
        pages = [page for _, page in listings.get(call.context["listing"], [])]
        actual = [
            StatementEntry(parse_entry(item["entry"]), item.get("debit", False), item.get("credit", False))
            for page in pages
            for item in page.get("entries", [])
        ]
        if "nextPageToken" in pages[-1] if pages else "entriesPageToken" in statement:
            entries = entries[: len(actual)]
        seen.expect("statements", actual == entries, call, "has", len(actual), "entries;", set(actual) ^ set(entries))
