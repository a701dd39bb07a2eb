"""Values that a caller constructs get the same length and type checks as decoded ones."""

import unittest
from collections.abc import Callable
from dataclasses import replace
from typing import Any

from buttonwood_checker.borsh import Reader, encode_uint
from buttonwood_checker.checkpoints import hash_header_leaf
from buttonwood_checker.errors import VerificationError
from buttonwood_checker.hashing import Tag, build_statement
from buttonwood_checker.headers import build_first_header
from buttonwood_checker.merkle_log import (
    Frontier,
    compute_log_root,
    hash_children,
    verify_multiproof,
)
from buttonwood_checker.merkle_map import Entry, KeyKind, MerkleMap, build_key

HASH = bytes(range(32))
HEADER = build_first_header(0, HASH)
Calls = dict[str, Callable[[Any], object]]


class ArgumentCheckTest(unittest.TestCase):
    def assert_all_rejected(self, calls: Calls, values: list[object]) -> None:
        for name, call in calls.items():
            for value in values:
                with self.subTest(name, value=value), self.assertRaises(VerificationError):
                    call(value)

    def test_hash_must_be_32_bytes(self) -> None:
        calls: Calls = {
            "leaf and root": lambda value: verify_multiproof([], 1, [(0, value)], value),
            "log leaf": lambda value: compute_log_root([value]),
            "frontier": lambda value: Frontier(1, [value]),
            "map node": lambda value: MerkleMap([value]),
            "header field": lambda value: replace(HEADER, claim_root=value).compute_hash(),
            "header leaf": lambda value: hash_header_leaf(value, False),
            "network id": lambda value: build_statement(Tag.CHECKPOINT, value, HASH),
            "digest": lambda value: build_statement(Tag.CHECKPOINT, HASH, value),
        }
        for call in calls.values():
            call(HASH)
        self.assert_all_rejected(calls, [b"", HASH[:31], HASH + b"\0", "0" * 32])

    def test_proof_cannot_move_a_byte_between_siblings(self) -> None:
        root = hash_children(HASH, HASH)
        with self.assertRaisesRegex(VerificationError, "expected 32 bytes"):
            verify_multiproof([HASH[31:] + HASH], 2, [(0, HASH[:31])], root)

    def test_integer_must_be_an_int_in_range(self) -> None:
        calls: Calls = {
            "log size": lambda value: verify_multiproof([], value, [(0, HASH)], HASH),
            "leaf index": lambda value: verify_multiproof(
                [HASH], 2, [(value, HASH)], hash_children(HASH, HASH)
            ),
            "frontier size": lambda value: Frontier(value, [HASH]),
            "key chain": lambda value: build_key(KeyKind.BALANCE, value, 0),
            "key suffix": lambda value: build_key(KeyKind.BALANCE, 0, value),
            "map entry": lambda value: MerkleMap([Entry(value, 0)]),
            "map branch": lambda value: MerkleMap([value, HASH, HASH]),
            "header field": lambda value: replace(HEADER, height=value).compute_hash(),
            "encoding": lambda value: encode_uint(value, 64),
            "read length": lambda value: Reader(HASH).read_bytes(value),
        }
        for call in calls.values():
            call(1)
        self.assert_all_rejected(calls, [-1, 2**128, 1.0, 1.5, True, "1"])
