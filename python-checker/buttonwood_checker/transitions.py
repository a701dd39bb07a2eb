"""Steps 5 to 8 of `verify_witness`: the updates of a chain's three maps."""

from collections import defaultdict
from itertools import groupby, pairwise

from .borsh import U64_MAX, check_uint
from .errors import VerificationError
from .exits import TokenId, hash_exit
from .merkle_map import KeyKind, MerkleMap, build_key
from .returns import list_derived_exits
from .witness_types import EpochInput, SourceClaims, TokenOperation


def list_runs(claims: SourceClaims) -> list[tuple[int, int]]:
    """List the first and the last position of each longest run of adjoining ranges."""
    runs: list[tuple[int, int]] = []
    for credit in claims.exits:
        if not credit.range_start <= credit.position < U64_MAX:
            raise VerificationError(
                f"invalid range: range_start {credit.range_start}, position {credit.position}"
            )
        if runs and credit.range_start == runs[-1][1] + 1:
            runs[-1] = (runs[-1][0], credit.position)
        else:
            runs.append((credit.range_start, credit.position))
    return runs


def nullify_claims(nullifiers: MerkleMap, claims: SourceClaims) -> None:
    for first, last in list_runs(claims):
        nullify_range(nullifiers, claims.source.chain, first, last)


def find_gap(nullifiers: MerkleMap, source: int, first: int, last: int) -> tuple[int, int]:
    """Return the start and the end of the gap of `source` that holds `first` to `last`."""
    base_key = build_key(KeyKind.NULLIFIER_GAP, source, 0)
    start, end = nullifiers.get_value(base_key + U64_MAX) or 0, U64_MAX
    if last < start <= U64_MAX:
        gap = nullifiers.find_successor(base_key + last + 1)
        if gap is None or gap.key > base_key + U64_MAX:
            raise VerificationError(f"the search for a gap of chain {source} missed its last gap")
        start, end = gap.value, gap.key - base_key
    if start > first:
        raise VerificationError(
            f"positions {first} to {last} of chain {source} overlap a claimed range"
        )
    return start, end


def nullify_range(nullifiers: MerkleMap, source: int, first: int, last: int) -> None:
    """Remove the positions `first` to `last`, inclusive, from the gaps of `source`."""
    base_key = build_key(KeyKind.NULLIFIER_GAP, source, 0)
    start, end = find_gap(nullifiers, source, first, last)
    if last + 1 < end or end == U64_MAX:
        nullifiers.put_value(base_key + end, last + 1)
    else:
        nullifiers.delete_key(base_key + end)
    if start < first:
        nullifiers.put_value(base_key + first, start)


def create_exits(
    cursors: MerkleMap, chain: int, first_position: int, epoch_input: EpochInput
) -> list[bytes]:
    """Assign positions to the derived exits and the withdrawals, and return their leaf hashes."""
    withdrawals = list(epoch_input.withdrawals)
    sort_keys = ((item.destination, item.payment.claim_mode) for item in withdrawals)
    if any(first > second for first, second in pairwise(sort_keys)):
        raise VerificationError("withdrawals are not sorted by destination and claim mode")
    withdrawals = sorted(
        list_derived_exits(epoch_input) + withdrawals, key=lambda item: item.destination
    )
    check_uint(first_position + len(withdrawals), 64, "first_position plus the withdrawal count")
    exit_hashes = []
    position = first_position
    for destination, group in groupby(withdrawals, key=lambda item: item.destination):
        if destination == chain:
            raise VerificationError(f"withdrawal destination {destination} is the source chain")
        cursor_key = build_key(KeyKind.EXIT_CURSOR, destination, 0)
        range_start = check_uint(cursors.get_value(cursor_key) or 0, 64, "exit cursor")
        for withdrawal in group:
            if withdrawal.payment.amount == 0:
                raise VerificationError(f"withdrawal at position {position} has amount 0")
            exit_hashes.append(
                hash_exit(chain, position, range_start, destination, withdrawal.payment)
            )
            position += 1
            range_start = position
        cursors.put_value(cursor_key, position)
    return exit_hashes


def apply_token_operation(balances: MerkleMap, chain: int, operation: TokenOperation) -> None:
    token = TokenId(chain, operation.index)
    issued_key = build_key(KeyKind.ISSUED_AMOUNT, chain, operation.index)
    cap_key = build_key(KeyKind.SUPPLY_CAP, chain, operation.index)
    issued, cap = balances.get_value(issued_key), balances.get_value(cap_key)
    if issued is None or cap is None:
        if operation.cap is None:
            raise VerificationError(f"Mint of token {token}, which does not exist")
        issued, cap = 0, operation.cap
    elif operation.cap is not None:
        raise VerificationError(f"Create of token {token}, which already exists")
    issued += operation.amount
    if issued > cap:
        raise VerificationError(f"issued amount {issued} of token {token} exceeds its cap {cap}")
    balances.put_value(issued_key, issued)
    balances.put_value(cap_key, cap)


def update_outflow_levels(balances: MerkleMap, epoch_input: EpochInput) -> None:
    limits, time_ms = epoch_input.extension.outflow_limits, epoch_input.timestamp_ms
    if any(first[0] >= second[0] for first, second in pairwise(limits)):
        raise VerificationError("outflow_limits are not strictly ascending by token")
    net_inflows: defaultdict[TokenId, int] = defaultdict(int)
    for credit in epoch_input.list_credits():
        net_inflows[credit.payment.token] += credit.payment.amount
    for withdrawal in epoch_input.withdrawals:
        net_inflows[withdrawal.payment.token] -= withdrawal.payment.amount
    for token, limit in limits:
        level_key = build_key(KeyKind.OUTFLOW_LEVEL, token.issuer, token.index)
        time_key = build_key(KeyKind.OUTFLOW_TIME, token.issuer, token.index)
        level, updated_at_ms = balances.get_value(level_key), balances.get_value(time_key)
        if level is None or updated_at_ms is None:
            level = limit.capacity
        else:
            check_uint(updated_at_ms, 64, f"time of the outflow level of token {token}")
            rate = limit.refill_per_second
            level += max(0, rate * time_ms // 1000 - rate * updated_at_ms // 1000)
        level = min(limit.capacity, level) + net_inflows[token]
        if level < 0:
            raise VerificationError(f"token {token} exceeds its outflow limit by {-level}")
        balances.put_value(level_key, min(limit.capacity, level))
        balances.put_value(time_key, time_ms)


def update_balances(balances: MerkleMap, chain: int, epoch_input: EpochInput) -> None:
    inflows: defaultdict[TokenId, int] = defaultdict(int)
    outflows: defaultdict[TokenId, int] = defaultdict(int)
    for credit in epoch_input.list_credits():
        inflows[credit.payment.token] += credit.payment.amount
    for operation in epoch_input.token_operations:
        inflows[TokenId(chain, operation.index)] += operation.amount
    for withdrawal in epoch_input.withdrawals:
        outflows[withdrawal.payment.token] += withdrawal.payment.amount
    for token in sorted(inflows.keys() | outflows.keys()):
        key = build_key(KeyKind.BALANCE, token.issuer, token.index)
        available = (balances.get_value(key) or 0) + inflows[token]
        check_uint(available, 128, f"token {token} balance")
        if outflows[token] > available:
            raise VerificationError(
                f"withdrawals of {outflows[token]} exceed the balance {available} of token {token}"
            )
        if outflows[token] == available:
            balances.delete_key(key)
        else:
            balances.put_value(key, available - outflows[token])
