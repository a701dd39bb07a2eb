"""Hashes, addresses and signed operations, written from docs/protocol.md."""

import hashlib
import struct
from abc import ABC, abstractmethod
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, replace
from enum import IntEnum
from functools import cache, cached_property, reduce
from operator import xor
from typing import Any, NamedTuple

from nacl.signing import SigningKey

AUTOMATIC = "CLAIM_MODE_AUTOMATIC"
MANUAL = "CLAIM_MODE_MANUAL"
LOCAL = ""  # the claim mode of a transfer within a chain
CLAIM_MODES = (AUTOMATIC, MANUAL)
MANUAL_FLAG, DEADLINE_FLAG, REFERENCE_FLAG, RETURNABLE_FLAG, RETURN_FLAG = (1 << bit for bit in range(5))
GUARD_MARKER = 0xFF

TAG_EXIT = 0x10
TAG_EPOCH_EXITS = 0x11
TAG_HEADER_STATE = 0x12
TAG_HEADER = 0x13
TAG_CHECKPOINT_HEADER = 0x14
TAG_CHECKPOINT = 0x15
TAG_RETIRED_CHECKPOINT = 0x17
TAG_GENESIS = 0x18
TAG_ADDRESS = 0x1A
TAG_OPERATION = 0x1B
TAG_LEDGER = 0x1C
TAG_LEDGER_OPERATION = 0x21
TAG_AUTHORIZATION = 0x22
TAG_LEDGER_AUTHORIZATIONS = 0x23
TAG_POLICY_UPDATE = 0x27
TAG_RETURNED_CLAIM = 0x28
TAG_EXTENDED_AUTHORIZATION = 0x2B
TAG_ANSWER = 0x2D

TransferKey = tuple[int, str, str]  # chain, sender, transfer id
ExitKey = tuple[int, int]  # source, position


def hash_tagged(tag: int, value: bytes) -> bytes:
    return hashlib.sha256(bytes([tag]) + value).digest()


def hash_leaf(tag: int, value: bytes) -> bytes:
    return hash_tagged(0, bytes([tag]) + value)


def build_statement(tag: int, network_id: bytes, digest: bytes) -> bytes:
    return b"buttonwood" + bytes([tag]) + network_id + digest


BECH32_ALPHABET = "qpzry9x8gf2tvdw0s3jn54khce6mua7l"
BECH32_GENERATORS = (0x3B6A57B2, 0x26508E6D, 0x1EA119FA, 0x3D4233DD, 0x2A1462B3)
BECH32M_CONSTANT = 0x2BC830A3
BECH32_TABLE = [
    reduce(xor, (it for bit, it in enumerate(BECH32_GENERATORS) if bits >> bit & 1), 0) for bits in range(32)
]


@cache
def format_address(address: bytes) -> str:
    """Returns the bech32m (BIP 350) text of a 20-byte address."""
    number = int.from_bytes(address, "big")
    digits = [number >> shift & 31 for shift in range(155, -1, -5)]
    checksum = 1
    for digit in [*(byte >> 5 for byte in b"bw"), 0, *(byte & 31 for byte in b"bw"), *digits, *[0] * 6]:
        checksum = (checksum & 0x1FFFFFF) << 5 ^ digit ^ BECH32_TABLE[checksum >> 25]
    digits += [(checksum ^ BECH32M_CONSTANT) >> shift & 31 for shift in range(25, -1, -5)]
    return "bw1" + "".join(BECH32_ALPHABET[digit] for digit in digits)


@cache
def encode_address(text: str) -> bytes:
    number = 0
    for character in text[3:-6]:
        number = number << 5 | BECH32_ALPHABET.index(character)
    return number.to_bytes(20, "big")


class KeyType(IntEnum):
    ED25519 = 0
    P256 = 1
    ETHEREUM = 2
    THRESHOLD = 3


def derive_address(public_key: bytes, key_type: KeyType = KeyType.ED25519) -> str:
    return format_address(hash_tagged(TAG_ADDRESS, bytes([key_type]) + public_key)[:20])


@cache
def encode_token(token: str) -> bytes:
    return struct.pack("<II", *map(int, token.split(":")))


def encode_u128(value: int) -> bytes:
    return value.to_bytes(16, "little")


def encode_bytes(data: bytes) -> bytes:
    return struct.pack("<I", len(data)) + data


class ReturnReason(IntEnum):
    UNACCEPTED_TOKEN = 1
    BELOW_MINIMUM = 2
    BLOCKED_RECIPIENT = 3
    UNOPENED_RECIPIENT = 4
    EXPIRED = 5
    BLOCKED_SOURCE = 6
    RETIRED_DESTINATION = 7


class WalletState(IntEnum):
    UNOPENED = 0
    OPEN = 1
    BLOCKED = 2


class Output(NamedTuple):
    """A withdrawal's output, or with the claim_mode LOCAL a local transfer."""

    destination: int
    recipient: str
    token: str
    amount: int
    claim_mode: str = AUTOMATIC
    reference: str = ""
    is_returnable: bool = False
    lifetime_seconds: int = 0  # An exit has `deadline_ms` instead.

    def encode_payee(self) -> bytes:
        return encode_address(self.recipient) + encode_token(self.token) + encode_u128(self.amount)

    def encode_reference(self) -> bytes:
        return bytes([len(self.reference.encode())]) + self.reference.encode() if self.reference else b""

    def compute_flags(self) -> int:
        flags = CLAIM_MODES.index(self.claim_mode) | RETURNABLE_FLAG * self.is_returnable
        return flags | DEADLINE_FLAG * bool(self.lifetime_seconds) | REFERENCE_FLAG * bool(self.reference)

    def encode(self) -> bytes:
        lifetime = struct.pack("<I", self.lifetime_seconds) if self.lifetime_seconds else b""
        terms = bytes([self.compute_flags()]) + lifetime + self.encode_reference()
        return struct.pack("<I", self.destination) + self.encode_payee() + terms


class Return(NamedTuple):
    original_position: int
    reason: ReturnReason


class Exit(NamedTuple):
    source: int
    position: int
    sender: str
    transfer_id: str
    output: Output
    deadline_ms: int = 0
    returns: Return | None = None  # only for a return

    @property
    def key(self) -> ExitKey:
        return self.source, self.position

    def encode(self, range_start: int) -> bytes:
        flags = self.output.compute_flags() | DEADLINE_FLAG * bool(self.deadline_ms) | RETURN_FLAG * bool(self.returns)
        return (
            struct.pack("<IQQI", self.source, self.position, range_start, self.output.destination)
            + encode_address(self.sender)
            + self.output.encode_payee()
            + bytes.fromhex(self.transfer_id)
            + bytes([flags])
            + (struct.pack("<Q", self.deadline_ms) if self.deadline_ms else b"")
            + self.output.encode_reference()
            + (struct.pack("<QB", *self.returns) if self.returns else b"")
        )

    def derive_return(self, reason: ReturnReason) -> "Exit":
        """Returns the exit that pays this one back, with this one's position. A refund's stays on its chain."""
        output = self.output
        source = self.source if reason == ReturnReason.RETIRED_DESTINATION else output.destination
        repayment = Output(self.source, self.sender, output.token, output.amount, AUTOMATIC, output.reference)
        returns = Return(self.position, reason)
        return Exit(source, self.position, format_address(bytes(20)), self.transfer_id, repayment, returns=returns)

    def compute_leaf(self, range_start: int, return_reason: ReturnReason | None = None) -> bytes:
        """With `return_reason`, returns the leaf of a returned claim or of a refund."""
        if return_reason == ReturnReason.RETIRED_DESTINATION:
            return self.derive_return(return_reason).compute_leaf(range_start)
        if return_reason:
            return hash_leaf(TAG_RETURNED_CLAIM, self.encode(range_start) + bytes([return_reason]))
        return hash_leaf(TAG_EXIT, self.encode(range_start))


class Record(NamedTuple):
    run_id: bytes
    value: bytes

    def encode(self) -> bytes:
        return self.run_id + encode_bytes(self.value)


class SetRecord(NamedTuple):
    """The action SetRecords, with one change."""

    held_token: str
    key: bytes
    expected: Record | None
    record: Record

    def encode(self) -> bytes:
        expected = b"\1" + self.expected.encode() if self.expected else b"\0"
        return b"\4" + encode_token(self.held_token) + struct.pack("<I", 1) + self.key + expected + self.record.encode()


class SetWallet(NamedTuple):
    wallet: str
    state: WalletState

    def encode(self) -> bytes:
        return b"\6" + encode_address(self.wallet) + bytes([self.state])


class RequireOpenWallets(NamedTuple):
    is_required: bool

    def encode(self) -> bytes:
        return bytes([7, self.is_required])


Setting = SetRecord | SetWallet | RequireOpenWallets


@dataclass(frozen=True)
class Operation:
    public_key: bytes
    chain: int
    transfer_id: str
    valid_until_ms: int
    outputs: tuple[Output, ...]
    signature: bytes = b""
    is_issue: bool = False  # creates or mints the token of its only output
    supply_cap: int | None = None  # only for a creation
    setting: Setting | None = None  # the action of an operation without outputs
    guard: bytes = b""  # a record's key and run_id
    key_type: KeyType = KeyType.ED25519

    @cached_property
    def sender(self) -> str:
        return derive_address(self.public_key, self.key_type)

    @property
    def key(self) -> TransferKey:
        return self.chain, self.sender, self.transfer_id

    @property
    def is_local(self) -> bool:
        return not self.outputs or not self.outputs[0].claim_mode

    @cached_property
    def content_hash(self) -> bytes:
        return hash_tagged(TAG_OPERATION, self._encode_identity() + self._encode_action())

    def build_authorization(self, network_id: bytes) -> bytes:
        """Returns the statement that the wallet signs."""
        signed_bytes = self.content_hash + struct.pack("<Q", self.valid_until_ms) + self.guard
        return build_statement(TAG_AUTHORIZATION, network_id, hash_tagged(TAG_AUTHORIZATION, signed_bytes))

    def encode(self) -> bytes:
        """Returns the canonical SignedOperation."""
        guard = bytes([GUARD_MARKER]) + self.guard if self.guard else b""
        body = struct.pack("<Q", self.valid_until_ms) + guard + self._encode_action()
        return self._encode_identity() + body + self.signature

    def sum_amounts(self, token: str) -> int:
        return sum(output.amount for output in self.outputs if output.token == token)

    def _encode_identity(self) -> bytes:
        return (
            bytes([self.key_type]) + self.public_key + struct.pack("<I", self.chain) + bytes.fromhex(self.transfer_id)
        )

    def _encode_action(self) -> bytes:
        if self.setting:
            return self.setting.encode()
        if self.is_issue:
            output = self.outputs[0]
            fields = encode_token(output.token)[4:] + encode_u128(output.amount)
            variant = b"\1" + fields if self.supply_cap is None else b"\0" + fields + encode_u128(self.supply_cap)
            return b"\2" + encode_address(output.recipient) + variant
        if self.is_local:
            output = self.outputs[0]
            return (b"\3" if output.reference else b"\1") + output.encode_payee() + output.encode_reference()
        return struct.pack("<BI", 0, len(self.outputs)) + b"".join(output.encode() for output in self.outputs)


class Signer(ABC):
    def __init__(self, key_type: KeyType, public_key: bytes) -> None:
        self.key_type = key_type
        self.public_key = public_key
        self.address = derive_address(public_key, key_type)

    @abstractmethod
    def compute_signature(self, network_id: bytes, operation: Operation) -> bytes:
        """`operation` may be that of a threshold wallet of which this is a holder."""

    def sign_operation(
        self,
        network_id: bytes,
        chain: int,
        transfer_id: str,
        valid_until_ms: int,
        outputs: tuple[Output, ...],
        **other_fields: Any,
    ) -> Operation:
        operation = Operation(
            self.public_key, chain, transfer_id, valid_until_ms, outputs, key_type=self.key_type, **other_fields
        )
        return replace(operation, signature=self.compute_signature(network_id, operation))


class Wallet(Signer):
    def __init__(self, seed: bytes) -> None:
        self.seed = seed
        self._key = SigningKey(seed)
        super().__init__(KeyType.ED25519, bytes(self._key.verify_key))

    def compute_signature(self, network_id: bytes, operation: Operation) -> bytes:
        return self._key.sign(operation.build_authorization(network_id)).signature

    def sign_policy(self, network_id: bytes, chain: int, versioned_policy: bytes) -> bytes:
        """Returns an encoded PolicyUpdate."""
        body = struct.pack("<I", chain) + versioned_policy
        statement = build_statement(TAG_POLICY_UPDATE, network_id, hash_tagged(TAG_POLICY_UPDATE, body))
        return b"\0" + self.public_key + body + self._key.sign(statement).signature


def encode_policy(
    version: int,
    blocked_sources: Sequence[int] = (),
    minimum_amounts: Mapping[str, int] | None = None,
    accepted_tokens: Iterable[str] | None = None,
) -> bytes:
    """Returns a VersionedPolicy. `accepted_tokens` ascend, and default to the registry's listed tokens."""
    tokens = None if accepted_tokens is None else list(map(encode_token, accepted_tokens))
    minimums = sorted((minimum_amounts or {}).items())
    return (
        struct.pack(f"<QI{len(blocked_sources)}I", version, len(blocked_sources), *sorted(blocked_sources))
        + (b"\0" if tokens is None else struct.pack("<BI", 1, len(tokens)) + b"".join(tokens))
        + struct.pack("<I", len(minimums))
        + b"".join(encode_token(token) + encode_u128(amount) for token, amount in minimums)
    )
