"""The refunds of an epoch: its own exits that a retired chain has not claimed."""

from .errors import VerificationError
from .hashing import Tag, hash_leaf
from .merkle_log import verify_multiproof
from .merkle_map import MerkleMap
from .registry import Registry
from .transitions import find_gap, list_runs, nullify_range
from .witness_types import Refund

REFUND_SET_BIT = 2**31


def apply_refund(registry: Registry, nullifiers: MerkleMap, chain: int, refund: Refund) -> None:
    """Check a refund by `chain` whose exits and checkpoints are proven, and spend its ranges."""
    checkpoint, header = refund.checkpoint, refund.header
    registry.check_chain_retired(header.chain, checkpoint.registry_version)
    leaves = [(header.chain, hash_leaf(Tag.NETWORK_HEADER, header.compute_hash()))]
    verify_multiproof(refund.network_proof, checkpoint.chain_count, leaves, checkpoint.network_root)
    final_nullifiers = MerkleMap(refund.nullifiers)
    if final_nullifiers.compute_root() != header.nullifier_root:
        raise VerificationError(f"nullifiers lack the nullifier_root of chain {header.chain}")
    if any(item.payment.is_return for item in refund.list_exits()):
        raise VerificationError("a refunded exit is a return")
    for claims in refund.exits.sources:
        if claims.source.chain != chain:
            raise VerificationError(f"a refunded exit is of chain {claims.source.chain}")
        for first, last in list_runs(claims):
            find_gap(final_nullifiers, chain, first, last)
            nullify_range(nullifiers, header.chain | REFUND_SET_BIT, first, last)
    if final_nullifiers.unvisited_count:
        raise VerificationError(
            f"nullifiers have {final_nullifiers.unvisited_count} unvisited nodes"
        )
