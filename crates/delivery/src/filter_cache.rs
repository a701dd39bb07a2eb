//! Lets the subscriptions that have equal filters share one copy.

use std::collections::BTreeSet;
use std::sync::Arc;

use crate::wire::{ExitFilter, MAX_FILTER_TOKENS};

/// The size of 32 of the largest filters: about 10 MB.
const MAX_ENTRIES: usize = 64 * MAX_FILTER_TOKENS;
/// What a filter counts as beside its entries, which bounds the number of filters too.
const FILTER_OVERHEAD_ENTRIES: usize = 64;

#[derive(Default)]
pub struct FilterCache(BTreeSet<Arc<ExitFilter>>);

impl FilterCache {
    /// Returns `None` if `filter` is new and the filters in use leave no capacity for it.
    pub fn intern_filter(&mut self, filter: &Arc<ExitFilter>) -> Option<Arc<ExitFilter>> {
        if !self.0.contains(filter) {
            self.0.retain(|interned| Arc::strong_count(interned) > 1);
            let counts = self.0.iter().chain([filter]).map(|filter| {
                let token_count = filter.accepted_tokens.as_ref().map_or(0, BTreeSet::len);
                FILTER_OVERHEAD_ENTRIES + token_count + filter.minimum_amounts.len()
            });
            if counts.sum::<usize>() <= MAX_ENTRIES {
                self.0.insert(filter.clone());
            }
        }
        self.0.get(filter).cloned()
    }
}

#[cfg(test)]
mod tests {
    use buttonwood_protocol::TokenId;

    use super::*;

    #[test]
    fn filters_in_use_are_bounded_and_unused_ones_free_their_capacity() {
        let mut cache = FilterCache::default();
        let mut intern = |first_token: u64| {
            let tokens = (first_token..).take(MAX_FILTER_TOKENS).map(TokenId::from).collect();
            cache.intern_filter(
                &ExitFilter { accepted_tokens: Some(tokens), ..Default::default() }.into(),
            )
        };
        let mut filters = Vec::from_iter((0..100).filter_map(&mut intern));
        assert_eq!(filters.len(), 63);
        assert!(Arc::ptr_eq(&intern(0).unwrap(), &filters[0]));
        filters.pop();
        assert!(intern(100).is_some());
    }
}
