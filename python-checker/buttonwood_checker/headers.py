"""Epoch headers and their hashes."""

import struct
from dataclasses import astuple, dataclass, fields
from typing import Self

from .borsh import Reader, pack_fields
from .errors import VerificationError
from .hashing import Tag, hash_value
from .merkle_log import EMPTY_LOG_ROOT
from .merkle_map import EMPTY_MAP_ROOT

# The fields from `chain` to `epoch_exit_root`, and from `previous_hash` to `ledger_hash`.
_EXIT_FIELDS = "<IQQI32s"
_STATE_FIELDS = "32sQIQ32s32s32s32sI32s32s"
_SUMMARY_LAYOUT = struct.Struct(_EXIT_FIELDS + "32s")
_HEADER_LAYOUT = struct.Struct(_EXIT_FIELDS + _STATE_FIELDS)
_STATE_OFFSET = struct.calcsize(_EXIT_FIELDS)


@dataclass(frozen=True, slots=True)
class ExitSummary:
    chain: int
    height: int
    first_position: int
    exit_count: int
    epoch_exit_root: bytes
    state_hash: bytes

    @classmethod
    def decode(cls, reader: Reader) -> Self:
        return cls(*_SUMMARY_LAYOUT.unpack(reader.read_bytes(_SUMMARY_LAYOUT.size)))

    def encode(self) -> bytes:
        return pack_fields(_SUMMARY_LAYOUT.format, *astuple(self))

    def compute_header_hash(self) -> bytes:
        return hash_value(Tag.HEADER, self.encode())


@dataclass(frozen=True, slots=True)
class EpochHeader:
    chain: int
    height: int
    first_position: int
    exit_count: int
    epoch_exit_root: bytes
    previous_hash: bytes
    timestamp_ms: int
    registry_version: int
    stored_height: int
    balance_root: bytes
    nullifier_root: bytes
    exit_cursor_root: bytes
    exit_root: bytes
    claim_count: int
    claim_root: bytes
    ledger_hash: bytes

    @classmethod
    def decode(cls, reader: Reader) -> Self:
        return cls(*_HEADER_LAYOUT.unpack(reader.read_bytes(_HEADER_LAYOUT.size)))

    def encode(self) -> bytes:
        return pack_fields(_HEADER_LAYOUT.format, *astuple(self))

    def build_summary(self) -> ExitSummary:
        return ExitSummary(
            chain=self.chain,
            height=self.height,
            first_position=self.first_position,
            exit_count=self.exit_count,
            epoch_exit_root=self.epoch_exit_root,
            state_hash=hash_value(Tag.HEADER_STATE, self.encode()[_STATE_OFFSET:]),
        )

    def compute_hash(self) -> bytes:
        return self.build_summary().compute_header_hash()


def build_first_header(
    chain: int, ledger_hash: bytes, first_position: int = 0, balance_root: bytes = EMPTY_MAP_ROOT
) -> EpochHeader:
    return EpochHeader(
        chain=chain,
        height=0,
        first_position=first_position,
        exit_count=0,
        epoch_exit_root=EMPTY_LOG_ROOT,
        previous_hash=bytes(32),
        timestamp_ms=0,
        registry_version=0,
        stored_height=0,
        balance_root=balance_root,
        nullifier_root=EMPTY_MAP_ROOT,
        exit_cursor_root=EMPTY_MAP_ROOT,
        exit_root=EMPTY_LOG_ROOT,
        claim_count=0,
        claim_root=EMPTY_LOG_ROOT,
        ledger_hash=ledger_hash,
    )


def check_headers_equal(actual: EpochHeader, expected: EpochHeader) -> None:
    """Fail with the name and both values of the first field that differs."""
    for field in fields(EpochHeader):
        values = (getattr(actual, field.name), getattr(expected, field.name))
        if values[0] != values[1]:
            texts = [value.hex() if isinstance(value, bytes) else value for value in values]
            raise VerificationError(f"{field.name} is {texts[0]}, expected {texts[1]}")
