"""Decoders for the canonical encodings of docs/protocol.md."""

import base64
from collections.abc import Callable
from dataclasses import dataclass, replace
from functools import cache
from typing import NamedTuple, TypeVar

from harness import protocol
from harness.protocol import (
    CLAIM_MODES,
    LOCAL,
    Exit,
    KeyType,
    Operation,
    Output,
    Record,
    RequireOpenWallets,
    Return,
    ReturnReason,
    SetRecord,
    SetWallet,
    WalletState,
    format_address,
    hash_tagged,
)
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
    registry_version: int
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
class Claim:
    exit: Exit
    range_start: int
    source_header_hash: bytes
    return_reason: ReturnReason | None = None
    refunded_exit: Exit | None = None  # `exit` is then the refund's credit


class OutflowLimit(NamedTuple):
    capacity: int
    refill_per_second: int


@dataclass
class Epoch:
    certificate: Certificate
    claims: list[Claim]  # credited, returned and refunded
    outflow_limits: dict[str, OutflowLimit]
    operations: list[Operation]
    witness: bytes  # without its retirement proofs, which a key rotation adds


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

    def read_address(self) -> str:
        return format_address(self.read_bytes(20))

    def read_token(self) -> str:
        return f"{self.read_integer(4)}:{self.read_integer(4)}"

    def read_payee(self) -> tuple[str, str, int]:
        return self.read_address(), self.read_token(), self.read_integer(16)

    def read_reference(self) -> str:
        return self.read_bytes(self.read_integer(1)).decode()

    def read_limit(self) -> OutflowLimit:
        return OutflowLimit(self.read_integer(16), self.read_integer(16))

    def _read_terms(self, time_length: int) -> tuple[tuple[str, str, bool], int, int]:
        """Returns the fields of an Output from claim_mode on, the deadline or lifetime, and the flags."""
        flags = self.read_integer(1)
        time = self.read_integer(time_length) if flags & protocol.DEADLINE_FLAG else 0
        reference = self.read_reference() if flags & protocol.REFERENCE_FLAG else ""
        return (
            (CLAIM_MODES[flags & protocol.MANUAL_FLAG], reference, bool(flags & protocol.RETURNABLE_FLAG)),
            time,
            flags,
        )

    def read_output(self) -> Output:
        destination, payee, (terms, lifetime_seconds, _) = self.read_integer(4), self.read_payee(), self._read_terms(4)
        return Output(destination, *payee, *terms, lifetime_seconds)

    def read_payment(self, source: int, position: int, destination: int) -> Exit:
        sender, payee, transfer_id = self.read_address(), self.read_payee(), self.read_bytes(16).hex()
        terms, deadline_ms, flags = self._read_terms(8)
        returns = Return(self.read_integer(8), self.read_reason()) if flags & protocol.RETURN_FLAG else None
        return Exit(source, position, sender, transfer_id, Output(destination, *payee, *terms), deadline_ms, returns)

    def read_reason(self) -> ReturnReason:
        return ReturnReason(self.read_integer(1))

    def read_exit(self, is_returned: bool = False) -> tuple[Exit, bytes]:
        """Returns the exit and its leaf hash. With `is_returned` a reason follows, which that hash covers."""
        source, position, range_start, destination = map(self.read_integer, (4, 8, 8, 4))
        exit_ = self.read_payment(source, position, destination)
        return exit_, exit_.compute_leaf(range_start, self.read_reason() if is_returned else None)

    def read_header(self) -> Header:
        start = self.offset
        summary = self.read_integer(4), self.read_integer(8), self.read_integer(8), self.read_integer(4)
        epoch_exit_root = self.read_hash()
        state_start = self.offset
        previous_hash, timestamp_ms = self.read_hash(), self.read_integer(8)
        registry_version, _ = self.read_integer(4), self.read_integer(8)  # stored_height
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
            registry_version,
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
        (key_type, public_key), chain = self._read_wallet_key(), self.read_integer(4)
        operation = Operation(public_key, chain, self.read_bytes(16).hex(), self.read_integer(8), (), key_type=key_type)
        if (action := self.read_integer(1)) == protocol.GUARD_MARKER:
            operation, action = replace(operation, guard=self.read_bytes(32)), self.read_integer(1)
        operation, start = self._read_action(operation, action), self.offset
        self.read_bytes(65 * self.read_integer(4) if key_type == KeyType.THRESHOLD else 64)
        return replace(operation, signature=self.data[start : self.offset])

    def _read_wallet_key(self) -> tuple[KeyType, bytes]:
        key_type, start = KeyType(self.read_integer(1)), self.offset
        self.read_bytes((32, 33, 20, 1 + 16)[key_type])
        if key_type == KeyType.THRESHOLD:
            self.read_list(self._read_wallet_key)
        return key_type, self.data[start : self.offset]

    def _read_action(self, operation: Operation, action: int) -> Operation:
        chain = operation.chain
        match action:
            case 0:
                return replace(operation, outputs=tuple(self.read_list(self.read_output)))
            case 1 | 3:
                payee, reference = self.read_payee(), self.read_reference() if action == 3 else ""
                return replace(operation, outputs=(Output(chain, *payee, LOCAL, reference),))
            case 2:
                recipient, is_mint = self.read_address(), self.read_integer(1)
                output = Output(chain, recipient, f"{chain}:{self.read_integer(4)}", self.read_integer(16), LOCAL)
                cap = None if is_mint else self.read_integer(16)
                return replace(operation, outputs=(output,), is_issue=True, supply_cap=cap)
            case 4:
                held_token, _, key = self.read_token(), self.read_integer(4), self.read_bytes(16)
                expected = self._read_record() if self.read_integer(1) else None
                return replace(operation, setting=SetRecord(held_token, key, expected, self._read_record()))
            case 6:
                return replace(operation, setting=SetWallet(self.read_address(), WalletState(self.read_integer(1))))
            case 7:
                return replace(operation, setting=RequireOpenWallets(bool(self.read_integer(1))))
        raise ValueError(f"the workload sends no operation with the action index {action}")

    def _read_record(self) -> Record:
        return Record(self.read_bytes(16), self.read_bytes(self.read_integer(4)))

    def read_epoch(self) -> Epoch:
        certificate = self.read_certificate()
        start = self.offset
        claims, limits = self._read_witness(certificate.header.chain)
        witness = self.data[start : self.offset]
        self.read_list(lambda: self.read_list(self.read_hash))  # retirement_proofs
        return Epoch(certificate, claims, limits, self.read_list(self.read_operation), witness)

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

    def _read_witness(self, chain: int) -> tuple[list[Claim], dict[str, OutflowLimit]]:
        version = self.read_integer(1)
        self.read_header()
        self.read_list(self.read_hash)  # frontier
        for _ in range(3):
            self._skip_pruned_map()
        self.read_bytes(8 + 4 + 8 + 32)  # timestamp_ms, registry_version, stored_height, ledger_hash
        claims = [claim for group in self.read_list(lambda: self._read_checkpoint_claims(chain)) for claim in group]
        self.read_list(lambda: self.read_bytes((36, 20)[self.read_integer(1)]))  # token_operations
        self.read_list(lambda: self.read_payment(chain, 0, self.read_integer(4)))  # withdrawals
        if version == 1:
            return claims, {}
        limits = dict(self.read_list(lambda: (self.read_token(), self.read_limit())))
        has_refunds, has_authority = divmod(self.read_integer(1), 2)
        self.read_bytes(20 * has_authority)  # new_authority
        for index, reason in self.read_list(lambda: (self.read_integer(4), self.read_reason())):
            claims[index].return_reason = reason
        for _ in range(self.read_integer(4) if has_refunds else 0):
            _, destination, _ = self.read_checkpoint(), self.read_header().chain, self.read_list(self.read_hash)
            self._skip_pruned_map()
            for claim in self._read_checkpoint_claims(destination):
                credit = claim.exit.derive_return(ReturnReason.RETIRED_DESTINATION)
                claims.append(replace(claim, exit=credit, refunded_exit=claim.exit))
        return claims, limits

    def _skip_pruned_map(self) -> None:
        self.read_list(lambda: self.read_bytes((32, 32, 16)[self.read_integer(1)]))

    def _read_checkpoint_claims(self, destination: int) -> list[Claim]:
        self.read_checkpoint()
        claims = []
        for _ in range(self.read_integer(4)):
            self.read_bytes(4 + 1)  # leaf_index, is_over_quota
            summary = self.read_bytes(88)
            source, header_hash = int.from_bytes(summary[:4], "little"), hash_tagged(protocol.TAG_HEADER, summary)
            for _ in range(self.read_integer(4)):
                position, range_start = self.read_integer(8), self.read_integer(8)
                claims.append(Claim(self.read_payment(source, position, destination), range_start, header_hash))
            self.read_list(self.read_hash)  # exit_proof
        self.read_list(self.read_hash)  # header_proof
        return claims


@cache
def decode_operation(encoded: str) -> Operation:
    return Reader(encoded).read_operation()
