"""Roots of the Merkle log and the Merkle map of docs/protocol.md."""

import hashlib
from bisect import bisect_left

from harness.protocol import encode_u128, hash_tagged


def fold_proof(size: int, leaves: dict[int, bytes], proof: list[bytes]) -> bytes | None:
    """Returns the root that a multiproof implies, or None if it has too few or too many hashes."""
    indexes = sorted(leaves)
    hashes = iter(proof)

    def fold_range(start: int, end: int) -> bytes:
        if bisect_left(indexes, start) == bisect_left(indexes, end):
            return next(hashes)
        if end - start == 1:
            return leaves[start]
        middle = start + (1 << (end - start - 1).bit_length() - 1)
        return hash_tagged(1, fold_range(start, middle) + fold_range(middle, end))

    if not indexes or indexes[0] < 0 or indexes[-1] >= size:
        return None
    try:
        root = fold_range(0, size)
    except StopIteration:
        return None
    return root if next(hashes, None) is None else None


def compute_log_root(leaves: list[bytes]) -> bytes:
    return fold_proof(len(leaves), dict(enumerate(leaves)), []) or hashlib.sha256().digest()


def compute_map_root(entries: list[tuple[int, int]]) -> bytes:
    """Returns the root of `entries`, which are sorted by key."""
    if not entries:
        return hash_tagged(4, b"")
    if len(entries) == 1:
        return hash_tagged(2, b"".join(map(encode_u128, entries[0])))
    bit = (entries[0][0] ^ entries[-1][0]).bit_length() - 1
    split = entries[-1][0] >> bit << bit
    index = bisect_left(entries, (split, 0))
    return hash_tagged(3, encode_u128(split) + compute_map_root(entries[:index]) + compute_map_root(entries[index:]))
