"""Offline verification of an export file, one frame in memory at a time."""

import hashlib
from dataclasses import dataclass
from typing import BinaryIO

from .borsh import Reader, decode_exact
from .checkpoints import Certificate, verify_certificate
from .errors import VerificationError, prefix_errors
from .headers import EpochHeader, check_headers_equal
from .ledger import ChainGenesis, skip_signed_operation
from .registry import Registry
from .registry_types import Genesis, RegistryEntry
from .witness import verify_witness
from .witness_types import Witness

FILE_PREFIX = b"buttonwood-export"
_CHUNK_BYTES = 2**20
_RANGE_BYTES = 16


@dataclass(frozen=True, slots=True)
class ExportSummary:
    network_id: bytes
    last_header: EpochHeader


def _read_bytes(stream: BinaryIO, length: int) -> bytes:
    """Read in chunks, so that a corrupt `length` allocates no more than the file holds."""
    data = bytearray()
    while len(data) < length:
        chunk = stream.read(min(length - len(data), _CHUNK_BYTES))
        if not chunk:
            raise VerificationError(
                f"file is truncated: expected {length} bytes, found {len(data)}"
            )
        data += chunk
    return bytes(data)


def _read_frame(stream: BinaryIO) -> bytes:
    frame = _read_bytes(stream, int.from_bytes(_read_bytes(stream, 4), "little"))
    stored, expected = _read_bytes(stream, 32), hashlib.sha256(frame).digest()
    if stored != expected:
        raise VerificationError(f"checksum is {stored.hex()}, expected {expected.hex()}")
    return frame


def verify_export(stream: BinaryIO, expected_network_id: bytes | None = None) -> ExportSummary:
    with prefix_errors("file prefix"):
        prefix = _read_bytes(stream, len(FILE_PREFIX))
        if prefix != FILE_PREFIX:
            raise VerificationError(f"found {prefix!r}, expected {FILE_PREFIX!r}")
        version = _read_bytes(stream, 1)[0]
        if version not in (1, 2):
            raise VerificationError(f"export version is {version}, expected 1 or 2")
    with prefix_errors("origin (epoch 0)"):
        frame = _read_frame(stream)
        base_height, last_height = decode_exact(frame[:_RANGE_BYTES], _decode_range)
        registry, header = _verify_origin(frame[_RANGE_BYTES:], expected_network_id)
    if version != registry.protocol_version:
        raise VerificationError(
            f"file prefix: export version is {version}, but its registry has protocol version "
            f"{registry.protocol_version}"
        )
    if base_height != 0:
        raise VerificationError(
            f"file starts at epoch {base_height + 1}, but this checker needs an export from "
            "epoch 1; run `buttonwood export` without --from-height and --state"
        )
    while header.height < last_height:
        with prefix_errors(f"epoch {header.height + 1}"):
            header = _verify_epoch(registry, header, _read_frame(stream))
    if stream.read(1):
        raise VerificationError(f"file has trailing bytes after epoch {header.height}")
    return ExportSummary(registry.network_id, header)


def _decode_range(reader: Reader) -> tuple[int, int]:
    return reader.read_uint(64), reader.read_uint(64)


def _decode_origin(reader: Reader) -> tuple[Genesis, tuple[RegistryEntry, ...], ChainGenesis]:
    return (
        Genesis.decode(reader),
        reader.read_list(RegistryEntry.decode),
        ChainGenesis.decode(reader),
    )


def _verify_origin(frame: bytes, expected_network_id: bytes | None) -> tuple[Registry, EpochHeader]:
    genesis, entries, chain_genesis = decode_exact(frame, _decode_origin)
    if expected_network_id is not None and genesis.network_id != expected_network_id:
        raise VerificationError(
            f"network id is {genesis.network_id.hex()}, expected {expected_network_id.hex()}"
        )
    with prefix_errors("genesis"):
        registry = Registry(genesis)
    for entry in entries:
        with prefix_errors(f"registry entry {registry.version + 1}"):
            registry.apply_entry(entry)
    with prefix_errors("first header"):
        header = registry.get_first_header(chain_genesis.chain)
        check_headers_equal(chain_genesis.derive_first_header(), header)
    return registry, header


def _decode_epoch(reader: Reader) -> tuple[Certificate, Witness]:
    certificate, witness = Certificate.decode(reader), Witness.decode(reader)
    reader.read_list(skip_signed_operation)
    return certificate, witness


def _verify_epoch(registry: Registry, previous: EpochHeader, frame: bytes) -> EpochHeader:
    certificate, witness = decode_exact(frame, _decode_epoch)
    with prefix_errors("witness does not start from the previous header"):
        check_headers_equal(witness.previous.header, previous)
    header = verify_witness(registry, witness)
    with prefix_errors("witness does not yield the certificate's header"):
        check_headers_equal(header, certificate.header)
    with prefix_errors("certificate"):
        verify_certificate(registry, certificate)
    return header
