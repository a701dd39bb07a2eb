"""`verify_witness`: the ten steps that derive an epoch's header from its witness."""

from collections.abc import Sequence

from .borsh import check_uint, pack_fields
from .claims import verify_claims
from .errors import VerificationError, prefix_errors
from .hashing import Tag, hash_leaf
from .headers import EpochHeader
from .merkle_log import Frontier, compute_log_root
from .merkle_map import MerkleMap, PrunedNode
from .refunds import apply_refund
from .registry import Registry
from .returns import check_returns, replace_returned_leaves
from .transitions import (
    apply_token_operation,
    create_exits,
    nullify_claims,
    update_balances,
    update_outflow_levels,
)
from .witness_types import EpochExtension, Witness

MAX_WITNESS_BYTES = 48 * 2**20
MAX_WITHDRAWALS = 262_144
MAX_CREDITS = 65_536
MAX_CHECKPOINT_CLAIMS = 1_024
MAX_REFUNDS = 64
MAX_TOKEN_OPERATIONS = 1_024
MAX_UNSTORED_EPOCHS = 64


def verify_witness(registry: Registry, witness: Witness) -> EpochHeader:
    """Return the new header, or raise a `VerificationError` that names the failed step."""
    state, epoch_input = witness.previous, witness.input
    previous = state.header
    with prefix_errors("step 1 (form)"):
        _check_form(witness)
    with prefix_errors("step 2 (registry)"):
        registry.check_version_known(epoch_input.registry_version)
        registry.check_chain_listed(previous.chain, epoch_input.registry_version)
        for withdrawal in epoch_input.withdrawals:
            registry.check_chain_listed(withdrawal.destination, epoch_input.registry_version)
            if not withdrawal.payment.is_plain:
                for chain in (previous.chain, withdrawal.destination):
                    registry.check_chain_upgraded(chain, epoch_input.registry_version)
        if epoch_input.extension.refunds:
            registry.check_chain_upgraded(previous.chain, epoch_input.registry_version)
        _check_extension(registry, witness)

    with prefix_errors("step 3 (previous state)"):
        frontier = Frontier(previous.height, state.frontier)
        _check_root("frontier", frontier.compute_root(), previous.exit_root)
        balances = _load_map("balances", state.balances, previous.balance_root)
        nullifiers = _load_map("nullifiers", state.nullifiers, previous.nullifier_root)
        cursors = _load_map("exit_cursors", state.exit_cursors, previous.exit_cursor_root)
    with prefix_errors("step 4 (claim proofs)"):
        claim_hashes = verify_claims(registry, witness)
    with prefix_errors("step 5 (nullifiers)"):
        for source_claims in epoch_input.list_source_claims():
            nullify_claims(nullifiers, source_claims)
        for refund in epoch_input.extension.refunds:
            apply_refund(registry, nullifiers, previous.chain, refund)
        check_returns(epoch_input)
        replace_returned_leaves(claim_hashes, previous.chain, epoch_input)
    with prefix_errors("step 6 (exits)"):
        first_position = previous.first_position + previous.exit_count
        exit_hashes = create_exits(cursors, previous.chain, first_position, epoch_input)
    with prefix_errors("step 7 (tokens)"):
        for operation in epoch_input.token_operations:
            apply_token_operation(balances, previous.chain, operation)
    with prefix_errors("step 8 (balances)"):
        update_balances(balances, previous.chain, epoch_input)
        update_outflow_levels(balances, epoch_input)
    with prefix_errors("step 9 (nothing unused)"):
        _check_fully_visited("balances", balances)
        _check_fully_visited("nullifiers", nullifiers)
        _check_fully_visited("exit_cursors", cursors)

    epoch_exit_root = compute_log_root(exit_hashes)
    epoch_exits = pack_fields("<QI32s", first_position, len(exit_hashes), epoch_exit_root)
    frontier.append_leaf(hash_leaf(Tag.EPOCH_EXITS, epoch_exits))
    return EpochHeader(
        chain=previous.chain,
        height=previous.height + 1,
        first_position=first_position,
        exit_count=len(exit_hashes),
        epoch_exit_root=epoch_exit_root,
        previous_hash=previous.compute_hash(),
        timestamp_ms=epoch_input.timestamp_ms,
        registry_version=epoch_input.registry_version,
        stored_height=epoch_input.stored_height,
        balance_root=balances.compute_root(),
        nullifier_root=nullifiers.compute_root(),
        exit_cursor_root=cursors.compute_root(),
        exit_root=frontier.compute_root(),
        claim_count=len(claim_hashes),
        claim_root=compute_log_root(claim_hashes),
        ledger_hash=epoch_input.ledger_hash,
    )


def _check_form(witness: Witness) -> None:
    previous, epoch_input = witness.previous.header, witness.input
    payments = [item.payment for item in epoch_input.withdrawals]
    payments += [claim.payment for _, claim in epoch_input.list_claims()]
    has_flags = not all(payment.is_plain for payment in payments)
    exit_count = len(epoch_input.withdrawals) + len(epoch_input.extension.returns)
    claim_count = len(epoch_input.list_claims()) + len(epoch_input.list_refund_credits())
    refund_count = len(epoch_input.extension.refunds)
    expected_version = 2 if has_flags or epoch_input.extension != EpochExtension() else 1
    if witness.version != expected_version:
        raise VerificationError(f"version is {witness.version}, expected {expected_version}")
    for name, count, limit in (
        ("encoded length", witness.encoded_length, MAX_WITNESS_BYTES),
        ("withdrawal count", exit_count, MAX_WITHDRAWALS),
        ("credit count", claim_count, MAX_CREDITS),
        ("refund count", refund_count, MAX_REFUNDS),
        (
            "CheckpointClaims count",
            len(epoch_input.claims) + 2 * refund_count,
            MAX_CHECKPOINT_CLAIMS,
        ),
        ("token operation count", len(epoch_input.token_operations), MAX_TOKEN_OPERATIONS),
    ):
        if count > limit:
            raise VerificationError(f"{name} {count} exceeds the limit {limit}")
    unstored_count = check_uint(previous.height + 1, 64, "height") - epoch_input.stored_height
    if not 1 <= unstored_count <= MAX_UNSTORED_EPOCHS:
        raise VerificationError(
            f"height - stored_height is {unstored_count}, expected 1 to {MAX_UNSTORED_EPOCHS}"
        )
    for name, value, previous_value in (
        ("timestamp_ms", epoch_input.timestamp_ms, previous.timestamp_ms),
        ("registry_version", epoch_input.registry_version, previous.registry_version),
        ("stored_height", epoch_input.stored_height, previous.stored_height),
    ):
        if value < previous_value:
            raise VerificationError(f"{name} decreases from {previous_value} to {value}")


def _check_extension(registry: Registry, witness: Witness) -> None:
    previous, epoch_input = witness.previous.header, witness.input
    extension, version = epoch_input.extension, epoch_input.registry_version
    authority = registry.find_new_authority(previous.chain, previous.registry_version, version)
    if extension.new_authority != authority:
        raise VerificationError("new_authority is not the registry's replacement")
    limits, listed = (
        registry.list_outflow_limits(previous.chain, version),
        dict(extension.outflow_limits),
    )
    for token in listed.keys() | {item.payment.token for item in epoch_input.withdrawals}:
        if listed.get(token) != limits.get(token):
            raise VerificationError(f"the outflow limit of token {token} is not the registry's")


def _check_root(name: str, root: bytes, expected_root: bytes) -> None:
    if root != expected_root:
        raise VerificationError(f"root of {name} is {root.hex()}, expected {expected_root.hex()}")


def _load_map(name: str, nodes: Sequence[PrunedNode], expected_root: bytes) -> MerkleMap:
    with prefix_errors(name):
        merkle_map = MerkleMap(nodes)
    _check_root(name, merkle_map.compute_root(), expected_root)
    return merkle_map


def _check_fully_visited(name: str, merkle_map: MerkleMap) -> None:
    if merkle_map.unvisited_count:
        raise VerificationError(f"{name} has {merkle_map.unvisited_count} unvisited nodes")
