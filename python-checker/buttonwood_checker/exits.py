"""Tokens, payments and exits."""

import re
from dataclasses import dataclass
from typing import Self

from .borsh import Reader, pack_fields
from .errors import VerificationError
from .hashing import Tag, hash_leaf

MAX_REFERENCE_BYTES = 64
EXPIRED_REASON = 5
REFUND_REASON = 7
_MAX_REASON = 7
_MANUAL_FLAG = 1
_DEADLINE_FLAG = 2
_REFERENCE_FLAG = 4
_RETURNABLE_FLAG = 8
_RETURN_FLAG = 16
_SWEEP_FLAG = 32
_OUTPUT_TERMS = (0, _RETURNABLE_FLAG, _RETURNABLE_FLAG | _DEADLINE_FLAG, _SWEEP_FLAG)
_ADDRESS_BYTES = 20
_FIXED_PAYMENT_BYTES = 80
_NON_TEXT_PATTERN = re.compile("[\x00-\x1f\x7f-\x9f\u2028\u2029\ufffe\uffff]")


def read_reference(reader: Reader) -> str:
    length = reader.read_uint(8)
    if not 1 <= length <= MAX_REFERENCE_BYTES:
        raise VerificationError(f"reference length {length} is not 1 to {MAX_REFERENCE_BYTES}")
    try:
        text = reader.read_bytes(length).decode()
    except UnicodeDecodeError:
        raise VerificationError("reference is not UTF-8") from None
    if _NON_TEXT_PATTERN.search(text):
        raise VerificationError(f"reference {text!r} has a character that is not text")
    return text


def read_return_reason(reader: Reader) -> int:
    reason = reader.read_uint(8)
    if not 1 <= reason <= _MAX_REASON:
        raise VerificationError(f"unknown return reason {reason} at offset {reader.offset - 1}")
    return reason


def _read_flags(reader: Reader, *, is_return_allowed: bool) -> int:
    flags = reader.read_uint(8)
    is_return = flags & ~_REFERENCE_FLAG == _RETURN_FLAG
    terms = flags & ~(_MANUAL_FLAG | _REFERENCE_FLAG)
    if terms not in _OUTPUT_TERMS and not (is_return and is_return_allowed):
        raise VerificationError(f"unknown payment flags {flags} at offset {reader.offset - 1}")
    return flags


def skip_output_fields(reader: Reader) -> None:
    """Consume the flags of an output and the fields that they announce."""
    flags = _read_flags(reader, is_return_allowed=False)
    if flags & _DEADLINE_FLAG:
        reader.read_uint(32)  # lifetime_seconds
    if flags & _REFERENCE_FLAG:
        read_reference(reader)


@dataclass(frozen=True, slots=True, order=True)
class TokenId:
    issuer: int
    index: int

    @classmethod
    def decode(cls, reader: Reader) -> Self:
        return cls(issuer=reader.read_uint(32), index=reader.read_uint(32))

    def __str__(self) -> str:
        return f"{self.issuer}:{self.index}"


@dataclass(frozen=True, slots=True)
class Payment:
    """The fields of a payment that the rules read, and its complete encoding."""

    token: TokenId
    amount: int
    flags: int
    deadline_ms: int | None
    reference: str | None
    encoding: bytes

    @classmethod
    def decode(cls, reader: Reader) -> Self:
        start = reader.offset
        reader.read_address()  # sender
        reader.read_address()  # recipient
        token = TokenId.decode(reader)
        amount = reader.read_uint(128)
        reader.read_bytes(16)  # transfer_id
        flags = _read_flags(reader, is_return_allowed=True)
        deadline_ms = reader.read_uint(64) if flags & _DEADLINE_FLAG else None
        reference = read_reference(reader) if flags & _REFERENCE_FLAG else None
        if flags & _RETURN_FLAG:
            reader.read_uint(64)  # original_position
            read_return_reason(reader)
        return cls(token, amount, flags, deadline_ms, reference, reader.get_bytes_since(start))

    @property
    def claim_mode(self) -> int:
        return self.flags & _MANUAL_FLAG

    @property
    def is_plain(self) -> bool:
        """Whether protocol version 1 can encode it."""
        return self.flags <= _MANUAL_FLAG

    @property
    def is_returnable(self) -> bool:
        return bool(self.flags & _RETURNABLE_FLAG)

    @property
    def is_return(self) -> bool:
        return bool(self.flags & _RETURN_FLAG)

    def is_expired_at(self, timestamp_ms: int) -> bool:
        return self.deadline_ms is not None and timestamp_ms > self.deadline_ms

    def derive_return(self, original_position: int, reason: int) -> "Payment":
        """Build the payment that gives this one back to its sender."""
        sender = self.encoding[:_ADDRESS_BYTES]
        unchanged = self.encoding[2 * _ADDRESS_BYTES : _FIXED_PAYMENT_BYTES]
        encoding = bytes(_ADDRESS_BYTES) + sender + unchanged
        encoding += bytes([_RETURN_FLAG | self.flags & _REFERENCE_FLAG])
        if self.reference is not None:
            text = self.reference.encode()
            encoding += bytes([len(text)]) + text
        encoding += pack_fields("<QB", original_position, reason)
        return Payment.decode(Reader(encoding))


def encode_exit(
    source: int, position: int, range_start: int, destination: int, payment: Payment
) -> bytes:
    return pack_fields("<IQQI", source, position, range_start, destination) + payment.encoding


def hash_exit(
    source: int, position: int, range_start: int, destination: int, payment: Payment
) -> bytes:
    return hash_leaf(Tag.EXIT, encode_exit(source, position, range_start, destination, payment))
