"""Tokens, payments and exits."""

from dataclasses import dataclass
from typing import Self

from .borsh import Reader, pack_fields
from .hashing import Tag, hash_leaf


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
    encoding: bytes

    @classmethod
    def decode(cls, reader: Reader) -> Self:
        start = reader.offset
        reader.read_address()  # sender
        reader.read_address()  # recipient
        token = TokenId.decode(reader)
        amount = reader.read_uint(128)
        reader.read_bytes(16)  # transfer_id
        claim_mode = reader.read_variant("ClaimMode", 2)
        return cls(token, amount, claim_mode, reader.get_bytes_since(start))


def hash_exit(
    source: int, position: int, range_start: int, destination: int, payment: Payment
) -> bytes:
    routing = pack_fields("<IQQI", source, position, range_start, destination)
    return hash_leaf(Tag.EXIT, routing + payment.encoding)
