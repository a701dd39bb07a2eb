//! Returned claims: an epoch spends their positions without crediting them, and derives for each an exit
//! back to its sender.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_merkle::log::compute_root_from_proof;

use crate::encoding::{Domain, hash_log_leaf};
use crate::receipt::verify_inclusion;
use crate::{
    Address, Certificate, ChainId, CheckpointCache, CheckpointClaims, ClaimMode, ClaimedExit,
    EpochError, EpochInput, ExecutedEpoch, Exit, Hash, Payment, PaymentTerms, Position,
    ReceiptError, Registry, ReturnReason, SignedCheckpoint, Unaligned, Withdrawal,
    iterate_refund_credits,
};

/// The sender of every return. No key is known to have this address.
pub const RETURN_SENDER: Address = Address([0; 20]);

/// An epoch lists these in strictly ascending order of `claim_index`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ClaimReturn {
    /// The leaf index under `claim_root`.
    pub claim_index: u32,
    pub reason: ReturnReason,
}

/// By source and position, the exits that a chain has decided to return.
pub type ReturnDecisions = BTreeMap<(ChainId, Position), ReturnReason>;

/// Yields the source and the position of each of `claims`, in the order of `claim_root`.
fn iterate_claim_keys(claims: &[CheckpointClaims]) -> impl Iterator<Item = (ChainId, Position)> {
    let sources = claims.iter().flat_map(|claims| &claims.sources);
    sources.flat_map(|claims| claims.exits.iter().map(|exit| (claims.source.chain, exit.position)))
}

/// Lists the returns of an epoch with `claims`. It ignores the decisions about other exits.
pub fn locate_returns(
    claims: &[CheckpointClaims],
    decisions: &ReturnDecisions,
) -> Vec<ClaimReturn> {
    if decisions.is_empty() {
        return Vec::new();
    }
    Vec::from_iter((0..).zip(iterate_claim_keys(claims)).filter_map(|(claim_index, key)| {
        decisions.get(&key).map(|&reason| ClaimReturn { claim_index, reason })
    }))
}

impl EpochInput {
    /// Removes the claims and refunds that cite some checkpoints. The other claims stay credited or returned.
    pub fn retain_claims(&mut self, is_kept: impl Fn(&SignedCheckpoint) -> bool) {
        let (keys, returns) =
            ((0..).zip(iterate_claim_keys(&self.claims)), &self.extension.returns);
        let decisions = keys
            .filter_map(|(index, key)| Some((key, find_return_reason(returns, index)?)))
            .collect();
        self.claims.retain(|claims| is_kept(&claims.checkpoint));
        self.extension.refunds.retain(|refund| refund.list_checkpoints().into_iter().all(&is_kept));
        self.extension.returns = locate_returns(&self.claims, &decisions);
    }

    /// Returns exactly the claims that have expired, which is the least that a chain has to do.
    pub fn return_expired_claims(&mut self) {
        let sources = self.claims.iter().flat_map(|claims| &claims.sources);
        let claims = (0..).zip(sources.flat_map(|claims| &claims.exits));
        let expired =
            claims.filter(|(_, exit)| exit.payment.terms.is_expired_at(self.timestamp_ms));
        let reason = ReturnReason::Expired;
        self.extension.returns =
            expired.map(|(claim_index, _)| ClaimReturn { claim_index, reason }).collect();
    }

    /// Yields the claimed exits that the epoch credits, and then the credits of its refunds.
    pub fn iterate_credits(&self) -> impl Iterator<Item = ClaimedExit> {
        let sources = self.claims.iter().flat_map(|claims| &claims.sources);
        let claims = sources.flat_map(|claims| &claims.exits);
        let refunds = iterate_refund_credits(&self.extension.refunds).map(|it| (&it).into());
        iterate_credited(claims, &self.extension.returns).map(|(_, exit)| *exit).chain(refunds)
    }
}

impl ExecutedEpoch {
    /// Yields the claims that are not returned, each with its index.
    pub fn iterate_credits(&self) -> impl Iterator<Item = (u32, &Exit)> {
        iterate_credited(&self.credits, &self.returns)
    }
}

/// Returns `None` if the claim at `claim_index` is credited.
#[inline]
pub fn find_return_reason(returns: &[ClaimReturn], claim_index: u32) -> Option<ReturnReason> {
    let rank = returns.binary_search_by_key(&claim_index, |it| it.claim_index).ok()?;
    Some(returns[rank].reason)
}

/// Yields those of an epoch's `claims` that it credits, each with its index.
#[inline]
pub fn iterate_credited<'a, T: 'a>(
    claims: impl IntoIterator<Item = T> + 'a,
    returns: &'a [ClaimReturn],
) -> impl Iterator<Item = (u32, T)> + 'a {
    (0..).zip(claims).filter(|(index, _)| find_return_reason(returns, *index).is_none())
}

/// Replaces the `leaves` of the returned ones of `claims`, whose indexes count from `first_index`.
pub fn replace_returned_leaves(
    (first_index, claims): (u32, &[Exit]),
    returns: &[ClaimReturn],
    leaves: &mut [Hash],
) {
    let later = &returns[returns.partition_point(|it| it.claim_index < first_index)..];
    for &ClaimReturn { claim_index, reason } in later {
        let offset = (claim_index - first_index) as usize;
        let Some(exit) = claims.get(offset) else { break };
        leaves[offset] = exit.compute_returned_leaf_hash(reason);
    }
}

impl Exit {
    /// Returns its leaf hash under the `claim_root` of an epoch that returns or refunds it.
    pub fn compute_returned_leaf_hash(&self, reason: ReturnReason) -> Hash {
        match reason {
            ReturnReason::RetiredDestination => self.derive_refund().compute_leaf_hash(),
            _ => hash_log_leaf(Domain::ReturnedClaim, &(self, reason)),
        }
    }

    /// Returns what its destination sends when it returns this exit.
    pub fn derive_return(&self, reason: ReturnReason) -> Withdrawal {
        let payment = Payment {
            sender: RETURN_SENDER,
            recipient: self.payment.sender,
            claim_mode: ClaimMode::Automatic,
            terms: PaymentTerms::Return { original_position: Unaligned(self.position), reason },
            ..self.payment
        };
        Withdrawal { destination: self.source, payment }
    }
}

/// Checks which of `claims` an epoch with `timestamp_ms` returns, and that it credits no expired one.
pub(crate) fn check_returns(
    claims: &[Exit],
    returns: &[ClaimReturn],
    timestamp_ms: u64,
) -> Result<(), EpochError> {
    if !returns.is_sorted_by(|left, right| left.claim_index < right.claim_index) {
        return Err(EpochError::ReturnOrder);
    }
    for &ClaimReturn { claim_index, reason } in returns {
        let terms = claims.get(claim_index as usize).map(|exit| exit.payment.terms);
        let terms = terms.filter(|terms| terms.is_returnable());
        let terms = terms.ok_or(EpochError::NotReturnable { claim_index })?;
        if reason == ReturnReason::RetiredDestination {
            return Err(EpochError::ForgedRefund { claim_index });
        }
        if reason == ReturnReason::Expired && !terms.is_expired_at(timestamp_ms) {
            return Err(EpochError::NotExpired { claim_index });
        }
    }
    let mut credits = iterate_credited(claims, returns);
    let expired = credits.find(|(_, exit)| exit.payment.terms.is_expired_at(timestamp_ms));
    expired.map_or(Ok(()), |(claim_index, _)| Err(EpochError::ExpiredCredit { claim_index }))
}

/// Lists `returns` in the order of their derived exits: by destination, then by claim index.
pub fn sort_returns(claims: &[Exit], returns: &[ClaimReturn]) -> Vec<ClaimReturn> {
    let mut sorted = returns.to_vec();
    sorted.sort_by_key(|it| claims[it.claim_index as usize].source);
    sorted
}

/// Returns an epoch's exits before they have positions: for each destination, the derived ones and then
/// the `withdrawals`, whose order it keeps.
pub fn insert_derived_exits<'a>(
    withdrawals: &'a [Withdrawal],
    claims: &[Exit],
    returns: &[ClaimReturn],
) -> Cow<'a, [Withdrawal]> {
    if returns.is_empty() {
        return Cow::Borrowed(withdrawals);
    }
    let mut merged = Vec::with_capacity(withdrawals.len() + returns.len());
    let mut remaining = withdrawals.iter().peekable();
    for ClaimReturn { claim_index, reason } in sort_returns(claims, returns) {
        let derived = claims[claim_index as usize].derive_return(reason);
        let take_earlier = || remaining.next_if(|it| it.destination < derived.destination);
        merged.extend(std::iter::from_fn(take_earlier));
        merged.push(derived);
    }
    merged.extend(remaining);
    Cow::Owned(merged)
}

/// Proves that an exit is never credited: its destination has returned it, or with
/// [`ReturnReason::RetiredDestination`], its source has refunded it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReturnReceipt {
    pub certificate: Arc<Certificate>,
    pub exit: Exit,
    pub reason: ReturnReason,
    /// The leaf index under `claim_root`.
    pub claim_index: u32,
    pub proof: Vec<Hash>,
}

impl ReturnReceipt {
    /// Returns whether it states that exactly `exit` is returned or refunded. The leaf of a refund lacks the
    /// exit's destination and recipient, so `exit` has to come from its source's receipt.
    pub fn is_for(&self, exit: &Exit) -> bool {
        let (terms, chain) = (exit.payment.terms, self.certificate.header.chain);
        self.exit == *exit
            && match self.reason {
                ReturnReason::RetiredDestination => !terms.is_return() && chain == exit.source,
                _ => terms.is_returnable() && chain == exit.destination,
            }
    }

    pub fn verify(&self, registry: &Registry, cache: &CheckpointCache) -> Result<(), ReceiptError> {
        let header = &self.certificate.header;
        let leaf = (self.claim_index.into(), self.exit.compute_returned_leaf_hash(self.reason));
        let root = compute_root_from_proof(header.claim_count.into(), &[leaf], &self.proof);
        verify_inclusion(root == Ok(header.claim_root), &self.certificate, registry, cache)
    }
}
