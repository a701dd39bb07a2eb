"""The line-oriented case file for differential testing."""

import binascii
from collections.abc import Iterator
from typing import BinaryIO, TextIO

from .borsh import decode_exact
from .errors import VerificationError
from .registry import Registry
from .registry_types import Genesis, RegistryEntry
from .witness import MAX_WITNESS_BYTES, verify_witness
from .witness_types import Witness

# The largest valid witness in hexadecimal, plus the keyword and whitespace.
MAX_LINE_BYTES = 2 * MAX_WITNESS_BYTES + 64


def run_cases(cases: BinaryIO, output: TextIO, error_output: TextIO) -> bool:
    """Write one verdict to `output` for each `entry` and `witness` line of `cases`.

    An invalid genesis or an unknown keyword is reported on `error_output` and makes the
    result False.
    """
    registry: Registry | None = None
    is_well_formed = True
    for line_number, line in enumerate(_read_lines(cases), start=1):
        keyword = line[:16].partition(b" ")[0].rstrip()
        try:
            if keyword in (b"entry", b"witness"):
                print(_evaluate_case(registry, keyword, line), file=output)
            elif keyword == b"genesis":
                registry = None
                registry = Registry(decode_exact(_decode_payload(line), Genesis.decode))
            elif line.strip():
                raise VerificationError(f"unknown keyword {keyword!r}")
        except VerificationError as error:
            print(f"error: line {line_number}: {error}", file=error_output)
            is_well_formed = False
    return is_well_formed


def _read_lines(stream: BinaryIO) -> Iterator[bytes]:
    """Yield each line, truncated to `MAX_LINE_BYTES + 1` bytes."""
    while line := stream.readline(MAX_LINE_BYTES + 1):
        remainder = line
        while remainder and not remainder.endswith(b"\n"):
            remainder = stream.readline(2**20)
        yield line


def _decode_payload(line: bytes) -> bytes:
    if len(line) > MAX_LINE_BYTES:
        raise VerificationError(f"line exceeds {MAX_LINE_BYTES} bytes")
    try:
        return binascii.unhexlify(line.partition(b" ")[2].strip())
    except binascii.Error as error:
        raise VerificationError(f"payload is not hexadecimal: {error}") from None


def _evaluate_case(registry: Registry | None, keyword: bytes, line: bytes) -> str:
    if registry is None:
        return "invalid no valid genesis precedes this line"
    try:
        payload = _decode_payload(line)
        if keyword == b"entry":
            registry.apply_entry(decode_exact(payload, RegistryEntry.decode))
            return "valid"
        header = verify_witness(registry, decode_exact(payload, Witness.decode))
    except VerificationError as error:
        return f"invalid {error}"
    return f"valid {header.compute_hash().hex()}"
