//! [`Overlay`]: what later epochs must know of an epoch until the applied state has it.

use std::collections::BTreeMap;

use buttonwood_protocol::{Amount, ChainId, ClaimedExit, Gap, Height, Position, TokenId};
use foldhash::HashMap;

use crate::state::tables::{ItemLocation, OperationKey};

#[derive(Default)]
pub struct Overlay {
    pub height: Height,
    pub operation_indexes: HashMap<OperationKey, u32>,
    /// The first position of each run of claims, by its source and last position.
    pub claim_runs: BTreeMap<(ChainId, Position), Position>,
    /// For each token whose holding the epoch changes, the sum of its credits and issuances.
    pub inflows: HashMap<TokenId, Amount>,
}

impl Overlay {
    pub fn find_operation(&self, key: &OperationKey) -> Option<ItemLocation> {
        self.operation_indexes.get(key).map(|&index| ItemLocation { height: self.height, index })
    }

    /// Returns whether the epoch spends any position in the range of `exit`.
    pub fn overlaps_range(&self, source: ChainId, exit: &ClaimedExit) -> bool {
        let mut runs = self.claim_runs.range((source, exit.range_start)..=(source, Gap::OPEN_END));
        runs.next().is_some_and(|(_, first)| *first <= exit.position)
    }

    /// The chain's holding must have had the capacity for `amount`.
    pub fn add_inflow(&mut self, token: TokenId, amount: Amount) {
        self.inflows.entry(token).or_default().0 += amount.0;
    }
}
