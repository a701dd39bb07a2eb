"""Step 4 of `verify_witness`: the proofs from claimed exits to signed checkpoints."""

from itertools import pairwise

from .checkpoints import hash_header_leaf, verify_checkpoint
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
    credit_hashes = []
    for claims in witness.input.claims:
        with prefix_errors(f"checkpoint {claims.checkpoint.sequence}"):
            for source_claims in claims.sources:
                credit_hashes += _verify_exit_proof(source_claims, witness.previous.header.chain)
            _verify_header_proof(claims)
            key = registry.get_aggregator_key(claims.checkpoint.sequence)
            retirement_proof = () if key.retirement is None else next(retirement_proofs, None)
            if retirement_proof is None:
                raise VerificationError("retirement_proofs has no item for the retired key")
            verify_checkpoint(registry, claims.checkpoint, retirement_proof)
    if next(retirement_proofs, None) is not None:
        raise VerificationError("retirement_proofs has unused items")
    return credit_hashes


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
