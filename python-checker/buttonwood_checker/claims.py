"""Step 4 of `verify_witness`: the proofs from claimed exits to signed checkpoints."""

from collections.abc import Iterator
from itertools import pairwise

from .checkpoints import SignedCheckpoint, hash_header_leaf, verify_checkpoint
from .errors import VerificationError, prefix_errors
from .exits import hash_exit
from .merkle_log import verify_multiproof
from .registry import Registry
from .witness_types import CheckpointClaims, SourceClaims, Witness


def verify_claims(registry: Registry, witness: Witness) -> list[bytes]:
    """Verify every claim proof and return the leaf hashes of the credits, in order."""
    sequences = [claims.checkpoint.sequence for claims in witness.input.claims]
    for first, second in pairwise(sequences):
        if first >= second:
            raise VerificationError(f"checkpoint sequence {second} is not above {first}")
    retirement_proofs = iter(witness.retirement_proofs)
    chain, credit_hashes = witness.previous.header.chain, []
    for claims in witness.input.claims:
        credit_hashes += _verify_checkpoint_claims(registry, claims, chain, retirement_proofs)
    for refund in witness.input.extension.refunds:
        _verify_next_checkpoint(registry, refund.checkpoint, retirement_proofs)
        _verify_checkpoint_claims(registry, refund.exits, refund.header.chain, retirement_proofs)
    for credit in witness.input.list_refund_credits():
        credit_hashes.append(
            hash_exit(chain, credit.position, credit.range_start, chain, credit.payment)
        )
    if next(retirement_proofs, None) is not None:
        raise VerificationError("retirement_proofs has unused items")
    return credit_hashes


def _verify_checkpoint_claims(
    registry: Registry,
    claims: CheckpointClaims,
    destination: int,
    retirement_proofs: Iterator[tuple[bytes, ...]],
) -> list[bytes]:
    exit_hashes = []
    with prefix_errors(f"checkpoint {claims.checkpoint.sequence}"):
        for source_claims in claims.sources:
            exit_hashes += _verify_exit_proof(source_claims, destination)
        _verify_header_proof(claims)
        _verify_next_checkpoint(registry, claims.checkpoint, retirement_proofs)
    return exit_hashes


def _verify_next_checkpoint(
    registry: Registry, checkpoint: SignedCheckpoint, retirement_proofs: Iterator[tuple[bytes, ...]]
) -> None:
    key = registry.get_aggregator_key(checkpoint.sequence)
    retirement_proof = () if key.retirement is None else next(retirement_proofs, None)
    if retirement_proof is None:
        raise VerificationError("retirement_proofs has no item for the retired key")
    verify_checkpoint(registry, checkpoint, retirement_proof)


def _verify_exit_proof(claims: SourceClaims, destination: int) -> list[bytes]:
    source = claims.source
    leaves = [
        (
            credit.position - source.first_position,
            hash_exit(
                source.chain, credit.position, credit.range_start, destination, credit.payment
            ),
        )
        for credit in claims.exits
    ]
    with prefix_errors(f"exit_proof of chain {source.chain} at height {source.height}"):
        verify_multiproof(claims.exit_proof, source.exit_count, leaves, source.epoch_exit_root)
    return [leaf_hash for _, leaf_hash in leaves]


def _verify_header_proof(claims: CheckpointClaims) -> None:
    leaves = [
        (item.leaf_index, hash_header_leaf(item.source.compute_header_hash(), item.is_over_quota))
        for item in claims.sources
    ]
    checkpoint = claims.checkpoint
    with prefix_errors("header_proof"):
        verify_multiproof(
            claims.header_proof, checkpoint.header_count, leaves, checkpoint.headers_root
        )
