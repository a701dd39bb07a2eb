"""The Merkle log, the Merkle map and the nullifier set against reference models."""

import random
import unittest
from collections.abc import Sequence

from buttonwood_checker.borsh import encode_uint
from buttonwood_checker.errors import VerificationError
from buttonwood_checker.hashing import Tag, hash_value
from buttonwood_checker.merkle_log import compute_log_root, hash_children, verify_multiproof
from buttonwood_checker.merkle_map import EMPTY_MAP_ROOT, Entry, MerkleMap, PrunedNode
from buttonwood_checker.transitions import nullify_range


def compute_reference_root(entries: Sequence[tuple[int, int]]) -> bytes:
    if not entries:
        return EMPTY_MAP_ROOT
    if len(entries) == 1:
        return hash_value(Tag.MAP_LEAF, b"".join(encode_uint(field, 128) for field in entries[0]))
    bit = (entries[0][0] ^ entries[-1][0]).bit_length() - 1
    split = entries[-1][0] >> bit << bit
    left = compute_reference_root([entry for entry in entries if entry[0] < split])
    right = compute_reference_root([entry for entry in entries if entry[0] >= split])
    return hash_value(Tag.MAP_BRANCH, encode_uint(split, 128) + left + right)


class MerkleLogTest(unittest.TestCase):
    def test_multiproof_must_be_exact(self) -> None:
        leaves = [bytes([index]) * 32 for index in range(5)]
        root = compute_log_root(leaves)
        proof = [hash_children(leaves[0], leaves[1]), leaves[3]]
        pairs = [(2, leaves[2]), (4, leaves[4])]
        verify_multiproof(proof, 5, pairs, root)
        for invalid_proof, invalid_pairs in (
            (proof[:1], pairs),
            ([*proof, root], pairs),
            (proof[::-1], pairs),
            (proof, pairs[::-1]),
            (proof, [*pairs, (5, root)]),
            (proof, [(-1, root), *pairs]),
            ([root], []),
        ):
            with self.assertRaises(VerificationError):
                verify_multiproof(invalid_proof, 5, invalid_pairs, root)


class MerkleMapTest(unittest.TestCase):
    def test_matches_dictionary(self) -> None:
        generator = random.Random(1)
        keys = [*range(12), 2**128 - 1, *(generator.getrandbits(128) for _ in range(12))]
        merkle_map = MerkleMap()
        expected: dict[int, int] = {}
        for value in range(1000):
            key = generator.choice(keys)
            entries = sorted(expected.items())
            successor = next((entry for entry in entries if entry[0] >= key), None)
            self.assertEqual(merkle_map.compute_root(), compute_reference_root(entries))
            self.assertEqual(merkle_map.get_value(key), expected.get(key))
            self.assertEqual(merkle_map.find_successor(key), successor)
            if generator.random() < 0.5:
                merkle_map.put_value(key, value)
                expected[key] = value
            else:
                merkle_map.delete_key(key)
                expected.pop(key, None)

    def test_rejects_malformed_pruned_maps(self) -> None:
        leaf = Entry(1, 1)
        cases: list[list[PrunedNode]] = [
            [EMPTY_MAP_ROOT],
            [leaf, leaf],
            [2, leaf],
            [0, leaf, leaf],
            [2, 2, leaf, leaf, leaf],
        ]
        for nodes in cases:
            with self.assertRaises(VerificationError):
                MerkleMap(nodes)

    def test_delete_does_not_visit_sibling(self) -> None:
        merkle_map = MerkleMap([2, Entry(1, 1), bytes(32)])
        merkle_map.delete_key(1)
        self.assertEqual((merkle_map.compute_root(), merkle_map.unvisited_count), (bytes(32), 0))
        with self.assertRaisesRegex(VerificationError, "pruned subtree"):
            merkle_map.get_value(1)

    def test_nullifiers_accept_each_position_once(self) -> None:
        generator = random.Random(2)
        nullifiers = MerkleMap()
        claimed: set[tuple[int, int]] = set()
        for _ in range(2000):
            source, first = generator.randrange(3), generator.randrange(100)
            last = first + generator.randrange(3)
            positions = {(source, position) for position in range(first, last + 1)}
            if positions & claimed:
                with self.assertRaises(VerificationError):
                    nullify_range(nullifiers, source, first, last)
            else:
                nullify_range(nullifiers, source, first, last)
                claimed |= positions
