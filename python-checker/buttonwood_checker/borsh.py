"""Strict Borsh decoding and integer encoding."""

import struct
from collections.abc import Callable
from typing import TypeVar

from .errors import VerificationError

T = TypeVar("T")

U64_MAX = 2**64 - 1
HASH_BYTES = 32


def encode_uint(value: int, bits: int) -> bytes:
    """Encode `value` little-endian, failing if it does not fit in `bits` unsigned bits."""
    return check_uint(value, bits, "value").to_bytes(bits // 8, "little")


def check_uint(value: int, bits: int, name: str) -> int:
    """Return `value` if it fits in `bits` unsigned bits; `name` labels the error."""
    if type(value) is not int or value < 0 or value >> bits:
        raise VerificationError(f"{name} {value!r} does not fit in u{bits}")
    return value


def check_hash(value: object, name: str) -> bytes:
    """Return `value` if it is `HASH_BYTES` bytes; `name` labels the error."""
    if isinstance(value, bytes) and len(value) == HASH_BYTES:
        return value
    found = f"{len(value)} bytes" if isinstance(value, bytes) else type(value).__name__
    raise VerificationError(f"{name} is {found}, expected {HASH_BYTES} bytes")


def pack_fields(layout: str, *values: int | bytes) -> bytes:
    """Pack unsigned integers and hashes. `struct.pack` alone would pad or truncate a hash."""
    for index, value in enumerate(values):
        if isinstance(value, int):
            check_uint(value, 64, f"field {index}")
        else:
            check_hash(value, f"field {index}")
    try:
        return struct.pack(layout, *values)
    except struct.error as error:
        raise VerificationError(f"fields do not match the layout {layout}: {error}") from None


class Reader:
    """A cursor over an encoded value."""

    def __init__(self, data: bytes) -> None:
        self._data = bytes(data)
        self.offset = 0

    @property
    def remaining_length(self) -> int:
        return len(self._data) - self.offset

    def get_bytes_since(self, start: int) -> bytes:
        """Return the bytes consumed since the offset `start`."""
        return self._data[start : self.offset]

    def read_bytes(self, length: int) -> bytes:
        start = self.offset
        if start + check_uint(length, 32, "length") > len(self._data):
            raise VerificationError(
                f"expected {length} bytes at offset {start}, found {self.remaining_length}"
            )
        self.offset = start + length
        return self._data[start : self.offset]

    def skip_tag(self, tag: int) -> bool:
        """Consume the next byte if it is `tag`, and return whether it was."""
        is_present = self._data[self.offset : self.offset + 1] == bytes([tag])
        self.offset += is_present
        return is_present

    def read_hash(self) -> bytes:
        return self.read_bytes(HASH_BYTES)

    def read_public_key(self) -> bytes:
        return self.read_bytes(32)

    def read_signature(self) -> bytes:
        return self.read_bytes(64)

    def read_address(self) -> bytes:
        return self.read_bytes(20)

    def read_uint(self, bits: int) -> int:
        return int.from_bytes(self.read_bytes(bits // 8), "little")

    def read_variant(self, type_name: str, variant_count: int) -> int:
        index = self.read_uint(8)
        if index >= variant_count:
            raise VerificationError(
                f"unknown {type_name} variant {index} at offset {self.offset - 1}"
            )
        return index

    def read_bool(self) -> bool:
        return self.read_variant("bool", 2) == 1

    def read_option(self, decode: Callable[["Reader"], T]) -> T | None:
        return decode(self) if self.read_variant("Option", 2) else None

    def read_list(self, decode: Callable[["Reader"], T]) -> tuple[T, ...]:
        """Read a list. Each item consumes input, so memory is linear in the input length."""
        count = self.read_uint(32)
        if count > self.remaining_length:
            raise VerificationError(
                f"list count {count} exceeds the {self.remaining_length} remaining bytes"
            )
        return tuple(decode(self) for _ in range(count))

    def read_hashes(self) -> tuple[bytes, ...]:
        return self.read_list(Reader.read_hash)


def decode_exact(data: bytes, decode: Callable[[Reader], T]) -> T:
    """Decode one value that spans all of `data`."""
    reader = Reader(data)
    try:
        value = decode(reader)
    except VerificationError as error:
        raise VerificationError(f"encoding: {error}") from None
    if reader.remaining_length:
        raise VerificationError(f"encoding: {reader.remaining_length} trailing bytes")
    return value
