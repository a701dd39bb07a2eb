//! [`ExitFilter`]: the part of a destination's claim policy that a source applies.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_merkle::hash_parts;
use buttonwood_protocol::{Amount, ClaimPolicy, MAX_POLICY_ENTRIES, Payment, TokenId, encode};

/// The size of 32 of the largest filters: about 10 MB.
const MAX_CACHE_ENTRIES: usize = 64 * MAX_POLICY_ENTRIES;
/// What a filter counts as beside its entries, which bounds the number of filters too.
const FILTER_OVERHEAD_ENTRIES: usize = 64;

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ExitFilter {
    /// `None` accepts the tokens that the source's registry lists.
    pub accepted_tokens: Option<BTreeSet<TokenId>>,
    pub minimum_amounts: BTreeMap<TokenId, Amount>,
    /// The destination then returns no exit that the source sends by itself.
    pub is_source_blocked: bool,
}

/// A filter's hash, or 0 for the default filter.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub struct FilterId(u128);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum FilterRefusal {
    /// A listing may end it.
    UnlistedToken,
    Policy,
}

impl ExitFilter {
    /// The filter of a blocked source.
    pub const BLOCKING: Self = Self {
        accepted_tokens: Some(BTreeSet::new()),
        minimum_amounts: BTreeMap::new(),
        is_source_blocked: true,
    };

    pub fn new(policy: &ClaimPolicy) -> Self {
        let ClaimPolicy { accepted_tokens, minimum_amounts, .. } = policy.clone();
        Self { accepted_tokens, minimum_amounts, is_source_blocked: false }
    }

    pub fn compute_id(&self) -> FilterId {
        if *self == Self::default() {
            return FilterId::default();
        }
        let hash = hash_parts(&[b"buttonwood-exit-filter", &encode(self)]);
        FilterId(u128::from_le_bytes(*hash.first_chunk().expect("a hash has 32 bytes")))
    }

    pub(crate) fn find_refusal(
        &self,
        payment: &Payment,
        listed_tokens: &BTreeSet<TokenId>,
    ) -> Option<FilterRefusal> {
        if payment.terms.is_return() {
            return None;
        }
        if self.minimum_amounts.get(&payment.token).is_some_and(|least| payment.amount < *least) {
            return Some(FilterRefusal::Policy);
        }
        let (tokens, refusal) = match &self.accepted_tokens {
            Some(tokens) => (tokens, FilterRefusal::Policy),
            None => (listed_tokens, FilterRefusal::UnlistedToken),
        };
        (!tokens.contains(&payment.token)).then_some(refusal)
    }

    pub fn is_well_formed(&self) -> bool {
        self.count_entries() <= FILTER_OVERHEAD_ENTRIES + 2 * MAX_POLICY_ENTRIES
    }

    fn count_entries(&self) -> usize {
        let token_count = self.accepted_tokens.as_ref().map_or(0, BTreeSet::len);
        FILTER_OVERHEAD_ENTRIES + token_count + self.minimum_amounts.len()
    }
}

/// Lets the destinations that have equal filters share one copy.
#[derive(Default)]
pub struct FilterCache(BTreeMap<FilterId, Arc<ExitFilter>>);

impl FilterCache {
    /// Returns `None` if `filter` is new and the filters in use leave no capacity for it.
    pub fn intern_filter(
        &mut self,
        id: FilterId,
        filter: &Arc<ExitFilter>,
    ) -> Option<Arc<ExitFilter>> {
        if !self.0.contains_key(&id) {
            self.0.retain(|_, interned| Arc::strong_count(interned) > 1);
            let counts = self.0.values().chain([filter]).map(|filter| filter.count_entries());
            if counts.sum::<usize>() <= MAX_CACHE_ENTRIES {
                self.0.insert(id, filter.clone());
            }
        }
        self.0.get(&id).cloned()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn filters_in_use_are_bounded_and_unused_ones_free_their_capacity() {
        let mut cache = FilterCache::default();
        let mut intern = |first_token: u64| {
            let tokens = (first_token..).take(MAX_POLICY_ENTRIES).map(TokenId::from).collect();
            let filter = ExitFilter { accepted_tokens: Some(tokens), ..Default::default() };
            cache.intern_filter(filter.compute_id(), &filter.into())
        };
        let mut filters = Vec::from_iter((0..100).filter_map(&mut intern));
        assert_eq!(filters.len(), 63);
        assert!(Arc::ptr_eq(&intern(0).unwrap(), &filters[0]));
        filters.pop();
        assert!(intern(100).is_some());
    }
}
