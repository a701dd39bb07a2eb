"""Tokens, payments and exits."""

import re
from dataclasses import dataclass
from typing import Self

from .borsh import Reader, pack_fields
from .errors import VerificationError
from .hashing import Tag, hash_leaf

MAX_REFERENCE_BYTES = 64
_MANUAL_FLAG = 1
_REFERENCE_FLAG = 4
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


def read_flagged_fields(reader: Reader) -> tuple[int, str | None]:
    """Return the claim mode and the reference with which a payment or an output ends."""
    flags = reader.read_uint(8)
    if flags & ~(_MANUAL_FLAG | _REFERENCE_FLAG):
        raise VerificationError(f"unknown payment flags {flags} at offset {reader.offset - 1}")
    return flags & _MANUAL_FLAG, read_reference(reader) if flags & _REFERENCE_FLAG else None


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
    claim_mode: int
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
        claim_mode, reference = read_flagged_fields(reader)
        return cls(token, amount, claim_mode, reference, reader.get_bytes_since(start))


def hash_exit(
    source: int, position: int, range_start: int, destination: int, payment: Payment
) -> bytes:
    routing = pack_fields("<IQQI", source, position, range_start, destination)
    return hash_leaf(Tag.EXIT, routing + payment.encoding)
