"""Finds the records of a replica's log, and damages files."""

import struct
import zlib
from pathlib import Path

from harness.verdict import HarnessError

RECORD_HEADER_BYTES = 8


def read_record(segment: Path, contents: bytes, offset: int) -> bytes | None:
    """Returns the payload of the record at `offset` of the segment's `contents`, or None if it is not valid."""
    if offset + RECORD_HEADER_BYTES > len(contents):
        return None
    length, checksum = struct.unpack_from("<II", contents, offset)
    payload = contents[offset + RECORD_HEADER_BYTES : offset + RECORD_HEADER_BYTES + length]
    return payload if payload and compute_checksum(segment, payload) == checksum else None


def compute_checksum(segment: Path, payload: bytes) -> int:
    return zlib.crc32(payload, zlib.crc32(struct.pack("<Q", int(segment.stem))))


def list_segment_ends(log_directory: Path) -> list[tuple[Path, int]]:
    """Returns each segment that has a valid record, oldest first, with the offset after its last one."""
    ends = []
    for segment in sorted(log_directory.glob("*.log")):
        contents, offset = segment.read_bytes(), 0
        while payload := read_record(segment, contents, offset):
            offset += RECORD_HEADER_BYTES + len(payload)
        ends += [(segment, offset)] if offset else []
    if not ends:
        raise HarnessError(f"{log_directory} has no valid record")
    return ends


def find_log_end(log_directory: Path) -> tuple[Path, int]:
    return list_segment_ends(log_directory)[-1]


def flip_bit(path: Path, offset: int) -> None:
    with path.open("r+b") as file:
        file.seek(offset)
        byte = file.read(1)[0]
        file.seek(offset)
        file.write(bytes([byte ^ 1]))
