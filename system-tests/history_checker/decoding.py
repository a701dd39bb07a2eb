"""Decoders for the canonical encodings of docs/protocol.md."""

import base64
from collections.abc import Callable
from dataclasses import dataclass
from typing import TypeVar

from harness import protocol
from harness.protocol import CLAIM_MODES, Exit, Operation, Output, format_address, hash_tagged
from history_checker.merkle import fold_proof

Item = TypeVar("Item")


@dataclass
class Header:
    chain: int
    height: int
    first_position: int
    exit_count: int
    epoch_exit_root: bytes
    previous_hash: bytes
    timestamp_ms: int
    balance_root: bytes
    exit_root: bytes
    claim_count: int
    claim_root: bytes
    ledger_hash: bytes
    hash: bytes


@dataclass
class Checkpoint:
    sequence: int
    time_ms: int
    previous_hash: bytes
    header_count: int
    headers_root: bytes
    hash: bytes
    signature: bytes


@dataclass
class Certificate:
    header: Header
    checkpoint: Checkpoint
    leaf_index: int
    is_over_quota: bool
    proof: list[bytes]
    retirement_proof: list[bytes]


@dataclass
class Credit:
    exit: Exit
    range_start: int
    source_header_hash: bytes


@dataclass
class Epoch:
    certificate: Certificate
    credits: list[Credit]
    operations: list[Operation]
    witness: bytes  # without its retirement proofs, which a key rotation adds


@dataclass
class AggregatorKey:
    public_key: bytes
    first_sequence: int
    checkpoint_count: int | None = None  # None until the key is retired
    checkpoints_root: bytes = b""


class Reader:
    """A cursor over base64-encoded Borsh."""

    def __init__(self, text: str) -> None:
        self.data = base64.b64decode(text)
        self.offset = 0

    def read_bytes(self, length: int) -> bytes:
        self.offset += length
        if self.offset > len(self.data):
            raise ValueError(f"offset {self.offset} exceeds the length {len(self.data)}")
        return self.data[self.offset - length : self.offset]

    def read_integer(self, length: int) -> int:
        return int.from_bytes(self.read_bytes(length), "little")

    def read_hash(self) -> bytes:
        return self.read_bytes(32)

    def read_list(self, read_item: Callable[[], Item]) -> list[Item]:
        return [read_item() for _ in range(self.read_integer(4))]

    def read_payee(self) -> tuple[str, str, int]:
        recipient = format_address(self.read_bytes(20))
        return recipient, f"{self.read_integer(4)}:{self.read_integer(4)}", self.read_integer(16)

    def read_claim_mode(self) -> str:
        return CLAIM_MODES[self.read_integer(1)]

    def read_payment(self, source: int, position: int, destination: int) -> Exit:
        sender, payee, transfer_id = format_address(self.read_bytes(20)), self.read_payee(), self.read_bytes(16).hex()
        return Exit(source, position, sender, transfer_id, Output(destination, *payee, self.read_claim_mode()))

    def read_exit(self) -> tuple[Exit, bytes]:
        """Returns the exit and its leaf hash."""
        source, position, range_start, destination = map(self.read_integer, (4, 8, 8, 4))
        exit_ = self.read_payment(source, position, destination)
        return exit_, exit_.compute_leaf(range_start)

    def read_header(self) -> Header:
        start = self.offset
        summary = self.read_integer(4), self.read_integer(8), self.read_integer(8), self.read_integer(4)
        epoch_exit_root = self.read_hash()
        state_start = self.offset
        previous_hash, timestamp_ms = self.read_hash(), self.read_integer(8)
        self.read_bytes(4 + 8)  # registry_version, stored_height
        balance_root = self.read_hash()
        self.read_bytes(2 * 32)  # nullifier_root, exit_cursor_root
        exit_root = self.read_hash()
        claim_count, claim_root, ledger_hash = self.read_integer(4), self.read_hash(), self.read_hash()
        state_hash = hash_tagged(protocol.TAG_HEADER_STATE, self.data[state_start : self.offset])
        header_hash = hash_tagged(protocol.TAG_HEADER, self.data[start:state_start] + state_hash)
        return Header(
            *summary,
            epoch_exit_root,
            previous_hash,
            timestamp_ms,
            balance_root,
            exit_root,
            claim_count,
            claim_root,
            ledger_hash,
            header_hash,
        )

    def read_checkpoint(self) -> Checkpoint:
        start = self.offset
        sequence, time_ms, previous_hash = self.read_integer(8), self.read_integer(8), self.read_hash()
        self.read_bytes(4)  # registry_version
        header_count, headers_root = self.read_integer(4), self.read_hash()
        self.read_bytes(4 + 32)  # chain_count, network_root
        digest = hash_tagged(protocol.TAG_CHECKPOINT, self.data[start : self.offset])
        return Checkpoint(sequence, time_ms, previous_hash, header_count, headers_root, digest, self.read_bytes(64))

    def read_certificate(self) -> Certificate:
        header, checkpoint = self.read_header(), self.read_checkpoint()
        leaf_index, is_over_quota = self.read_integer(4), bool(self.read_integer(1))
        proof, retirement_proof = self.read_list(self.read_hash), self.read_list(self.read_hash)
        return Certificate(header, checkpoint, leaf_index, is_over_quota, proof, retirement_proof)

    def read_operation(self) -> Operation:
        self.read_bytes(1)  # WalletKey::Ed25519
        public_key, chain = self.read_bytes(32), self.read_integer(4)
        transfer_id, valid_until_ms, action = self.read_bytes(16).hex(), self.read_integer(8), self.read_integer(1)
        if action == 0:
            outputs = self.read_list(lambda: Output(self.read_integer(4), *self.read_payee(), self.read_claim_mode()))
        elif action == 1:
            outputs = [Output(chain, *self.read_payee(), "")]
        else:
            recipient, is_mint = format_address(self.read_bytes(20)), self.read_integer(1)
            output = Output(chain, recipient, f"{chain}:{self.read_integer(4)}", self.read_integer(16), "")
            cap = None if is_mint else self.read_integer(16)
            return Operation(public_key, chain, transfer_id, valid_until_ms, (output,), self.read_bytes(64), True, cap)
        return Operation(public_key, chain, transfer_id, valid_until_ms, tuple(outputs), self.read_bytes(64))

    def read_epoch(self) -> Epoch:
        certificate = self.read_certificate()
        start = self.offset
        credits = self._read_witness_credits(certificate.header.chain)
        witness = self.data[start : self.offset]
        self.read_list(lambda: self.read_list(self.read_hash))  # retirement_proofs
        return Epoch(certificate, credits, self.read_list(self.read_operation), witness)

    def read_bundle(self) -> tuple[list[Exit], bytes, bool]:
        """Returns a ClaimBundle's exits, its source's header hash, and whether its two Merkle proofs hold."""
        destination, start = self.read_integer(4), self.offset
        source, _, first_position, exit_count = map(self.read_integer, (4, 8, 8, 4))
        exit_root, _ = self.read_hash(), self.read_hash()
        header_hash = hash_tagged(protocol.TAG_HEADER, self.data[start : self.offset])
        checkpoint, leaf_index, quota_flag = self.read_checkpoint(), self.read_integer(4), self.read_bytes(1)
        leaf = protocol.hash_leaf(protocol.TAG_CHECKPOINT_HEADER, header_hash + quota_flag)
        root = fold_proof(checkpoint.header_count, {leaf_index: leaf}, self.read_list(self.read_hash))
        self.read_list(self.read_hash)  # retirement_proof
        exits, leaves = [], {}
        for _ in range(self.read_integer(4)):
            position, range_start = self.read_integer(8), self.read_integer(8)
            exits.append(self.read_payment(source, position, destination))
            leaves[position - first_position] = exits[-1].compute_leaf(range_start)
        is_proven = fold_proof(exit_count, leaves, self.read_list(self.read_hash)) == exit_root
        return exits, header_hash, is_proven and root == checkpoint.headers_root

    def _read_witness_credits(self, chain: int) -> list[Credit]:
        self.read_bytes(1)  # version
        self.read_header()
        self.read_list(self.read_hash)  # frontier
        for _ in range(3):  # pruned maps
            self.read_list(lambda: self.read_bytes((32, 32, 16)[self.read_integer(1)]))
        self.read_bytes(8 + 4 + 8 + 32)  # timestamp_ms, registry_version, stored_height, ledger_hash
        credits = []
        for _ in range(self.read_integer(4)):
            self.read_checkpoint()
            for _ in range(self.read_integer(4)):
                self.read_bytes(4 + 1)  # leaf_index, is_over_quota
                summary = self.read_bytes(88)
                source, header_hash = int.from_bytes(summary[:4], "little"), hash_tagged(protocol.TAG_HEADER, summary)
                for _ in range(self.read_integer(4)):
                    position, range_start = self.read_integer(8), self.read_integer(8)
                    credits.append(Credit(self.read_payment(source, position, chain), range_start, header_hash))
                self.read_list(self.read_hash)  # exit_proof
            self.read_list(self.read_hash)  # header_proof
        self.read_list(lambda: self.read_bytes((36, 20)[self.read_integer(1)]))  # token_operations
        self.read_list(lambda: self.read_bytes(4 + 81))  # withdrawals
        return credits


def decode_aggregator_keys(genesis: str, registry_entries: list[str]) -> list[AggregatorKey]:
    reader = Reader(genesis)
    reader.read_bytes(8 + 32)  # time_ms, operator_key
    keys = [AggregatorKey(reader.read_bytes(32), 1)]
    for entry in registry_entries:
        reader = Reader(entry)
        reader.read_bytes(4)  # version
        if reader.read_integer(1) == 8:  # RotateAggregatorKey
            public_key = reader.read_bytes(32)
            reader.read_bytes(64 + 1)  # signature, Option tag
            checkpoint_count = reader.read_integer(8)
            keys[-1].checkpoint_count, keys[-1].checkpoints_root = checkpoint_count, reader.read_hash()
            keys.append(AggregatorKey(public_key, keys[-1].first_sequence + checkpoint_count))
    return keys
