"""Witnesses, exports and case files for a transfer from chain 0 to chain 1."""

import io
import unittest
from dataclasses import replace
from unittest import mock

from buttonwood_checker.borsh import decode_exact
from buttonwood_checker.cases import run_cases
from buttonwood_checker.checkpoints import SignedCheckpoint
from buttonwood_checker.errors import VerificationError
from buttonwood_checker.export import verify_export
from buttonwood_checker.hashing import Tag, hash_leaf, hash_value
from buttonwood_checker.headers import EpochHeader
from buttonwood_checker.registry_types import RegistryEntry
from buttonwood_checker.witness import verify_witness
from buttonwood_checker.witness_types import Witness

from . import builders
from .builders import (
    FIRST_HEADERS,
    encode_checkpoint,
    encode_claims,
    encode_create,
    encode_list,
    encode_withdrawal,
    encode_witness,
)


def derive_header(witness: bytes, *entries: bytes) -> EpochHeader:
    registry = builders.create_registry()
    for entry in entries:
        registry.apply_entry(decode_exact(entry, RegistryEntry.decode))
    return verify_witness(registry, decode_exact(witness, Witness.decode))


def run_lines(*lines: str) -> tuple[bool, list[str]]:
    output = io.StringIO()
    is_well_formed = run_cases(io.BytesIO("\n".join(lines).encode()), output, io.StringIO())
    return is_well_formed, output.getvalue().splitlines()


SOURCE, DESTINATION = FIRST_HEADERS
SOURCE_WITNESS = encode_witness(
    SOURCE, token_operations=[encode_create(10, 10)], withdrawals=[encode_withdrawal(1, 4)]
)
SOURCE_HEADER = derive_header(SOURCE_WITNESS)
CHECKPOINT = encode_checkpoint(SOURCE_HEADER)
CLAIMS = encode_claims(CHECKPOINT, SOURCE_HEADER, [4])
CLAIM_WITNESS = encode_witness(DESTINATION, claims=[CLAIMS])
GENESIS_LINE = f"genesis {builders.GENESIS.hex()}"


class WitnessTest(unittest.TestCase):
    def test_claim_credits_the_source_exit(self) -> None:
        header = derive_header(CLAIM_WITNESS)
        self.assertEqual(header.claim_root, SOURCE_HEADER.epoch_exit_root)
        self.assertEqual(header.previous_hash, DESTINATION.compute_hash())

    def test_each_step_rejects_a_violation(self) -> None:
        replayed = encode_claims(encode_checkpoint(SOURCE_HEADER, sequence=2), SOURCE_HEADER, [4])
        missigned = encode_claims(encode_checkpoint(SOURCE_HEADER, signer=7), SOURCE_HEADER, [4])
        inflated = encode_claims(CHECKPOINT, SOURCE_HEADER, [5])
        unused_leaf = b"\x01" + bytes(32)
        nonempty = replace(SOURCE, balance_root=hash_value(Tag.MAP_LEAF, bytes(32)))
        for step, witness in (
            (1, encode_witness(replace(SOURCE, timestamp_ms=1))),
            (2, encode_witness(SOURCE, withdrawals=[encode_withdrawal(2, 1)])),
            (3, encode_witness(nonempty)),
            (4, encode_witness(SOURCE, claims=[CLAIMS])),
            (4, encode_witness(DESTINATION, claims=[missigned])),
            (4, encode_witness(DESTINATION, claims=[inflated])),
            (4, encode_witness(DESTINATION, claims=[CLAIMS, CLAIMS])),
            (4, encode_witness(DESTINATION, claims=[CLAIMS], retirement_proofs=[encode_list([])])),
            (5, encode_witness(DESTINATION, claims=[CLAIMS, replayed])),
            (6, encode_witness(SOURCE, withdrawals=[encode_withdrawal(0, 1)])),
            (6, encode_witness(SOURCE, withdrawals=[encode_withdrawal(1, 0)])),
            (7, encode_witness(SOURCE, token_operations=[encode_create(2, 1)])),
            (7, encode_witness(SOURCE, token_operations=[encode_create(0, 1)] * 2)),
            (7, encode_witness(SOURCE, token_operations=[builders.encode_mint(1)])),
            (
                8,
                encode_witness(DESTINATION, claims=[CLAIMS], withdrawals=[encode_withdrawal(0, 5)]),
            ),
            (9, encode_witness(nonempty, balances=[unused_leaf])),
        ):
            with self.subTest(step), self.assertRaisesRegex(VerificationError, f"^step {step} "):
                derive_header(witness)

    def test_retired_key_needs_a_retirement_proof(self) -> None:
        checkpoint_hash = decode_exact(CHECKPOINT, SignedCheckpoint.decode).checkpoint_hash
        rotation = builders.encode_rotation(hash_leaf(Tag.RETIRED_CHECKPOINT, checkpoint_hash))
        witness = encode_witness(DESTINATION, claims=[CLAIMS], retirement_proofs=[encode_list([])])
        self.assertEqual(derive_header(witness, rotation), derive_header(CLAIM_WITNESS))
        with self.assertRaisesRegex(VerificationError, "has no item"):
            derive_header(CLAIM_WITNESS, rotation)
        with self.assertRaisesRegex(VerificationError, "retirement_proof: multiproof implies"):
            derive_header(witness, builders.encode_rotation(bytes(32)))


class ExportTest(unittest.TestCase):
    ORIGIN = builders.GENESIS + encode_list([]) + builders.encode_chain_genesis(0)
    CERTIFICATE = SOURCE_HEADER.encode() + CHECKPOINT + bytes(4 + 1) + encode_list([]) * 2
    EPOCH = CERTIFICATE + SOURCE_WITNESS + encode_list([])
    EXPORT = builders.encode_export([ORIGIN, EPOCH])

    def test_accepts_valid_export(self) -> None:
        summary = verify_export(io.BytesIO(self.EXPORT), builders.NETWORK_ID)
        self.assertEqual(summary.last_header, SOURCE_HEADER)

    def test_errors_name_the_epoch_and_rule(self) -> None:
        other_epoch = self.CERTIFICATE + encode_witness(SOURCE) + encode_list([])
        unsigned_epoch = self.EPOCH.replace(CHECKPOINT[-64:], bytes(64))
        for cause, export in (
            (
                "epoch 2: witness does not start",
                builders.encode_export([self.ORIGIN, self.EPOCH, self.EPOCH]),
            ),
            ("epoch 1: witness does not yield", builders.encode_export([self.ORIGIN, other_epoch])),
            ("epoch 1: certificate", builders.encode_export([self.ORIGIN, unsigned_epoch])),
            ("epoch 1: file is truncated", self.EXPORT[:-40]),
            ("epoch 1: checksum", self.EXPORT[:-32] + bytes(32)),
            ("needs an export from epoch 1", builders.encode_export([self.ORIGIN, self.EPOCH], 1)),
            ("trailing bytes", self.EXPORT + b"\x00"),
        ):
            with self.subTest(cause), self.assertRaisesRegex(VerificationError, cause):
                verify_export(io.BytesIO(export))

    def test_rejects_other_network(self) -> None:
        with self.assertRaisesRegex(VerificationError, "network id"):
            verify_export(io.BytesIO(self.EXPORT), bytes(32))


class CaseFileTest(unittest.TestCase):
    def test_prints_one_verdict_per_entry_and_witness(self) -> None:
        entry = "entry " + builders.encode_entry(1, b"\x07\x01").hex()
        is_well_formed, verdicts = run_lines(
            GENESIS_LINE, entry, entry, GENESIS_LINE, entry, "", "witness", "witness xy"
        )
        self.assertTrue(is_well_formed)
        self.assertEqual(
            [verdict.split()[0] for verdict in verdicts],
            ["valid", "invalid", "valid", "invalid", "invalid"],
        )

    def test_invalid_genesis_clears_the_registry(self) -> None:
        result = run_lines(GENESIS_LINE, "genesis 00", f"witness {SOURCE_WITNESS.hex()}")
        self.assertEqual(result, (False, ["invalid no valid genesis precedes this line"]))

    def test_continues_after_oversized_line(self) -> None:
        with mock.patch("buttonwood_checker.cases.MAX_LINE_BYTES", 4096):
            _, verdicts = run_lines(
                GENESIS_LINE, "witness " + "00" * 4096, f"witness {SOURCE_WITNESS.hex()}"
            )
        self.assertEqual(
            verdicts,
            ["invalid line exceeds 4096 bytes", f"valid {SOURCE_HEADER.compute_hash().hex()}"],
        )

    def test_every_corrupted_byte_changes_the_verdict(self) -> None:
        witnesses = [CLAIM_WITNESS]
        for offset, byte in enumerate(CLAIM_WITNESS):
            prefix = CLAIM_WITNESS[:offset]
            witnesses += [prefix, prefix + bytes([byte ^ 0xFF]) + CLAIM_WITNESS[offset + 1 :]]
        _, verdicts = run_lines(GENESIS_LINE, *(f"witness {item.hex()}" for item in witnesses))
        self.assertEqual(len(verdicts), len(witnesses))
        self.assertNotIn(verdicts[0], verdicts[1:])
