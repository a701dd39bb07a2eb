"""The claims that an epoch returns: their rules, their leaves and their derived exits."""

from itertools import pairwise

from .errors import VerificationError
from .exits import EXPIRED_REASON, REFUND_REASON, encode_exit
from .hashing import Tag, hash_leaf
from .witness_types import EpochInput, Withdrawal


def check_returns(epoch_input: EpochInput) -> None:
    returns, claims = epoch_input.extension.returns, epoch_input.list_claims()
    if any(first.claim_index >= second.claim_index for first, second in pairwise(returns)):
        raise VerificationError("returns are not strictly ascending by claim_index")
    for item in returns:
        if item.claim_index >= len(claims):
            raise VerificationError(f"returned claim {item.claim_index} does not exist")
        payment = claims[item.claim_index][1].payment
        if not payment.is_returnable:
            raise VerificationError(f"returned claim {item.claim_index} is not returnable")
        if item.reason == REFUND_REASON:
            raise VerificationError(f"returned claim {item.claim_index} has the reason of a refund")
        if item.reason == EXPIRED_REASON and not payment.is_expired_at(epoch_input.timestamp_ms):
            raise VerificationError(f"returned claim {item.claim_index} has not expired")
    for credit in epoch_input.list_credits():
        if credit.payment.is_expired_at(epoch_input.timestamp_ms):
            raise VerificationError(f"position {credit.position} is credited after its deadline")
    if any(item.payment.is_return for item in epoch_input.withdrawals):
        raise VerificationError("a withdrawal has the return flag")


def replace_returned_leaves(leaves: list[bytes], chain: int, epoch_input: EpochInput) -> None:
    """Turn `leaves`, the hashes of the claimed exits, into the leaves of `claim_root`."""
    claims = epoch_input.list_claims()
    for item in epoch_input.extension.returns:
        source, claim = claims[item.claim_index]
        encoding = encode_exit(source, claim.position, claim.range_start, chain, claim.payment)
        leaves[item.claim_index] = hash_leaf(Tag.RETURNED_CLAIM, encoding + bytes([item.reason]))


def list_derived_exits(epoch_input: EpochInput) -> list[Withdrawal]:
    """List the exits that give the returned claims back, in the order of the claims."""
    claims, derived = epoch_input.list_claims(), []
    for item in epoch_input.extension.returns:
        source, claim = claims[item.claim_index]
        derived.append(Withdrawal(source, claim.payment.derive_return(claim.position, item.reason)))
    return derived
