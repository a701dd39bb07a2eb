"""Hashes, addresses and signed operations, written from docs/protocol.md."""

import hashlib
import struct
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, replace
from functools import cache, cached_property, reduce
from operator import xor
from typing import Any, NamedTuple

from nacl.signing import SigningKey

AUTOMATIC = "CLAIM_MODE_AUTOMATIC"
MANUAL = "CLAIM_MODE_MANUAL"
LOCAL = ""  # the claim mode of a transfer within a chain
CLAIM_MODES = (AUTOMATIC, MANUAL)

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


def derive_address(public_key: bytes) -> str:
    return format_address(hash_tagged(TAG_ADDRESS, b"\0" + public_key)[:20])


@cache
def encode_token(token: str) -> bytes:
    return struct.pack("<II", *map(int, token.split(":")))


def encode_u128(value: int) -> bytes:
    return value.to_bytes(16, "little")


class Output(NamedTuple):
    """A withdrawal's output, or with the claim_mode LOCAL a local transfer."""

    destination: int
    recipient: str
    token: str
    amount: int
    claim_mode: str = AUTOMATIC

    def encode_payee(self) -> bytes:
        return encode_address(self.recipient) + encode_token(self.token) + encode_u128(self.amount)


class Exit(NamedTuple):
    source: int
    position: int
    sender: str
    transfer_id: str
    output: Output

    @property
    def key(self) -> ExitKey:
        return self.source, self.position

    def compute_leaf(self, range_start: int) -> bytes:
        return hash_leaf(
            TAG_EXIT,
            struct.pack("<IQQI", self.source, self.position, range_start, self.output.destination)
            + encode_address(self.sender)
            + self.output.encode_payee()
            + bytes.fromhex(self.transfer_id)
            + bytes([CLAIM_MODES.index(self.output.claim_mode)]),
        )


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

    @cached_property
    def sender(self) -> str:
        return derive_address(self.public_key)

    @property
    def key(self) -> TransferKey:
        return self.chain, self.sender, self.transfer_id

    @property
    def is_local(self) -> bool:
        return not self.outputs[0].claim_mode

    @cached_property
    def content_hash(self) -> bytes:
        return hash_tagged(TAG_OPERATION, self._encode_identity() + self._encode_action())

    def encode(self) -> bytes:
        """Returns the canonical SignedOperation."""
        return self._encode_identity() + struct.pack("<Q", self.valid_until_ms) + self._encode_action() + self.signature

    def sum_amounts(self, token: str) -> int:
        return sum(output.amount for output in self.outputs if output.token == token)

    def _encode_identity(self) -> bytes:
        return b"\0" + self.public_key + struct.pack("<I", self.chain) + bytes.fromhex(self.transfer_id)

    def _encode_action(self) -> bytes:
        if self.is_issue:
            output = self.outputs[0]
            fields = encode_token(output.token)[4:] + encode_u128(output.amount)
            variant = b"\1" + fields if self.supply_cap is None else b"\0" + fields + encode_u128(self.supply_cap)
            return b"\2" + encode_address(output.recipient) + variant
        if self.is_local:
            return b"\1" + self.outputs[0].encode_payee()
        return struct.pack("<BI", 0, len(self.outputs)) + b"".join(
            struct.pack("<I", output.destination)
            + output.encode_payee()
            + bytes([CLAIM_MODES.index(output.claim_mode)])
            for output in self.outputs
        )


class Wallet:
    def __init__(self, seed: bytes) -> None:
        self.seed = seed
        self._key = SigningKey(seed)
        self.public_key = bytes(self._key.verify_key)
        self.address = derive_address(self.public_key)

    def sign_operation(
        self,
        network_id: bytes,
        chain: int,
        transfer_id: str,
        valid_until_ms: int,
        outputs: tuple[Output, ...],
        **issue_fields: Any,
    ) -> Operation:
        operation = Operation(self.public_key, chain, transfer_id, valid_until_ms, outputs, **issue_fields)
        digest = hash_tagged(TAG_AUTHORIZATION, operation.content_hash + struct.pack("<Q", valid_until_ms))
        statement = build_statement(TAG_AUTHORIZATION, network_id, digest)
        return replace(operation, signature=self._key.sign(statement).signature)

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
