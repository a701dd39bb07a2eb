"""Signed checkpoints and certificates."""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Self

from .borsh import Reader, check_hash
from .errors import VerificationError, prefix_errors
from .hashing import Tag, hash_leaf, hash_value
from .headers import EpochHeader
from .merkle_log import verify_multiproof
from .registry import Registry


@dataclass(frozen=True, slots=True)
class SignedCheckpoint:
    sequence: int
    time_ms: int
    previous_hash: bytes
    registry_version: int
    header_count: int
    headers_root: bytes
    chain_count: int
    network_root: bytes
    checkpoint_hash: bytes
    signature: bytes

    @classmethod
    def decode(cls, reader: Reader) -> Self:
        start = reader.offset
        return cls(
            sequence=reader.read_uint(64),
            time_ms=reader.read_uint(64),
            previous_hash=reader.read_hash(),
            registry_version=reader.read_uint(32),
            header_count=reader.read_uint(32),
            headers_root=reader.read_hash(),
            chain_count=reader.read_uint(32),
            network_root=reader.read_hash(),
            checkpoint_hash=hash_value(Tag.CHECKPOINT, reader.get_bytes_since(start)),
            signature=reader.read_signature(),
        )


@dataclass(frozen=True, slots=True)
class Certificate:
    header: EpochHeader
    checkpoint: SignedCheckpoint
    leaf_index: int
    is_over_quota: bool
    proof: tuple[bytes, ...]
    retirement_proof: tuple[bytes, ...]

    @classmethod
    def decode(cls, reader: Reader) -> Self:
        return cls(
            header=EpochHeader.decode(reader),
            checkpoint=SignedCheckpoint.decode(reader),
            leaf_index=reader.read_uint(32),
            is_over_quota=reader.read_bool(),
            proof=reader.read_hashes(),
            retirement_proof=reader.read_hashes(),
        )


def hash_header_leaf(header_hash: bytes, is_over_quota: bool) -> bytes:
    check_hash(header_hash, "header_hash")
    return hash_leaf(Tag.CHECKPOINT_HEADER, header_hash + bytes([is_over_quota]))


def verify_checkpoint(
    registry: Registry, checkpoint: SignedCheckpoint, retirement_proof: Sequence[bytes]
) -> None:
    registry.check_version_known(checkpoint.registry_version)
    key = registry.get_aggregator_key(checkpoint.sequence)
    registry.verify_signature(
        key.public_key, Tag.CHECKPOINT, checkpoint.checkpoint_hash, checkpoint.signature
    )
    if key.retirement is None:
        if retirement_proof:
            raise VerificationError("retirement_proof must be empty for the current key")
        return
    leaf_hash = hash_leaf(Tag.RETIRED_CHECKPOINT, checkpoint.checkpoint_hash)
    with prefix_errors("retirement_proof"):
        verify_multiproof(
            retirement_proof,
            key.retirement.checkpoint_count,
            [(checkpoint.sequence - key.first_sequence, leaf_hash)],
            key.retirement.checkpoints_root,
        )


def verify_certificate(registry: Registry, certificate: Certificate) -> None:
    checkpoint = certificate.checkpoint
    verify_checkpoint(registry, checkpoint, certificate.retirement_proof)
    leaf_hash = hash_header_leaf(certificate.header.compute_hash(), certificate.is_over_quota)
    verify_multiproof(
        certificate.proof,
        checkpoint.header_count,
        [(certificate.leaf_index, leaf_hash)],
        checkpoint.headers_root,
    )
