"""The RFC 6962 Merkle log: roots, multiproofs and frontiers."""

import hashlib
from bisect import bisect_left
from collections.abc import Iterable, Sequence
from itertools import pairwise

from .borsh import check_hash, check_uint
from .errors import VerificationError
from .hashing import Tag, hash_value

EMPTY_LOG_ROOT = hashlib.sha256(b"").digest()


def hash_children(left: bytes, right: bytes) -> bytes:
    return hash_value(Tag.LOG_NODE, check_hash(left, "left") + check_hash(right, "right"))


class Frontier:
    """The roots of a log's perfect subtrees, largest first."""

    def __init__(self, size: int = 0, hashes: Sequence[bytes] = ()) -> None:
        if len(hashes) != check_uint(size, 64, "size").bit_count():
            raise VerificationError(
                f"frontier of size {size} has {len(hashes)} hashes, expected {size.bit_count()}"
            )
        self._size = size
        self._hashes = [check_hash(value, "frontier hash") for value in hashes]

    def append_leaf(self, leaf_hash: bytes) -> None:
        subtree_root, size = check_hash(leaf_hash, "leaf_hash"), self._size
        while size & 1:
            subtree_root = hash_children(self._hashes.pop(), subtree_root)
            size >>= 1
        self._hashes.append(subtree_root)
        self._size += 1

    def compute_root(self) -> bytes:
        if not self._hashes:
            return EMPTY_LOG_ROOT
        root = self._hashes[-1]
        for subtree_root in reversed(self._hashes[:-1]):
            root = hash_children(subtree_root, root)
        return root


def compute_log_root(leaf_hashes: Iterable[bytes]) -> bytes:
    frontier = Frontier()
    for leaf_hash in leaf_hashes:
        frontier.append_leaf(leaf_hash)
    return frontier.compute_root()


def verify_multiproof(
    proof: Sequence[bytes], size: int, leaves: Sequence[tuple[int, bytes]], expected_root: bytes
) -> None:
    """Check that `proof` implies `expected_root` for the (index, leaf hash) pairs in `leaves`."""
    check_uint(size, 64, "size")
    check_hash(expected_root, "expected_root")
    indexes = [check_uint(index, 64, "multiproof index") for index, _ in leaves]
    if not indexes:
        raise VerificationError("multiproof has no leaves")
    if any(first >= second for first, second in pairwise(indexes)):
        raise VerificationError("multiproof indexes are not strictly ascending")
    if indexes[-1] >= size:
        raise VerificationError(
            f"multiproof indexes {indexes[0]} to {indexes[-1]} are outside a log of size {size}"
        )
    proof_hashes = iter(proof)

    def fold_subtree(start: int, end: int) -> bytes:
        first = bisect_left(indexes, start)
        if first == len(indexes) or indexes[first] >= end:
            subtree_root = next(proof_hashes, None)
            if subtree_root is None:
                raise VerificationError(f"multiproof needs more than its {len(proof)} hashes")
            return check_hash(subtree_root, "proof hash")
        if end - start == 1:
            return check_hash(leaves[first][1], "leaf hash")
        middle = start + (1 << ((end - start - 1).bit_length() - 1))
        return hash_children(fold_subtree(start, middle), fold_subtree(middle, end))

    root = fold_subtree(0, size)
    if next(proof_hashes, None) is not None:
        raise VerificationError("multiproof has unused hashes")
    if root != expected_root:
        raise VerificationError(
            f"multiproof implies root {root.hex()}, expected {expected_root.hex()}"
        )
