//! [`Shard`]: one load machine's part of a trace.
//!
//! A machine follows its chains' credit streams, and sends the rows whose *destination* they are.
//! So one clock times everything that happens to a row.

use std::cmp::Reverse;

use buttonwood_protocol::ChainId;

use crate::trace::{Trace, Transfer};

#[derive(Clone, Debug)]
pub struct Shard {
    index: u32,
    shard_count: u32,
    /// By chain: the index of its shard.
    owners: Vec<u32>,
}

impl Shard {
    /// Returns shard `index` of `shard_count`, which have about equal numbers of rows.
    pub fn split_trace(trace: &Trace, index: u32, shard_count: u32) -> Self {
        // A chain without rows still has a stream, balances and an audit.
        let mut weights = vec![1u64; trace.chain_count as usize];
        trace.transfers.iter().for_each(|row| weights[row.destination.0 as usize] += 1);
        let mut chains = Vec::from_iter(0..weights.len());
        chains.sort_by_key(|chain| Reverse(weights[*chain]));
        let (mut owners, mut sums) = (vec![0; weights.len()], vec![0; shard_count as usize]);
        // The first shard's machine sends the floods. Nodes would take its rows for the same client's.
        let has_flood = trace.faults.iter().any(|fault| fault.action.is_flood());
        let first_shard = u32::from(has_flood && shard_count > 1);
        for chain in chains {
            // The first shard also coordinates, so it is the last choice among equals.
            let lightest =
                (first_shard..shard_count).rev().min_by_key(|shard| sums[*shard as usize]);
            owners[chain] = lightest.expect("shard_count is at least 1");
            sums[owners[chain] as usize] += weights[chain];
        }
        Self { index, shard_count, owners }
    }

    /// The first shard's history defines the rows, and only that shard performs faults.
    pub fn is_first(&self) -> bool {
        self.index == 0
    }

    /// Returns this shard's part of `0..count`. Each shard gets at least one, unless `count` is 0.
    pub(super) fn select_indexes(&self, count: u32) -> Vec<u32> {
        let end = if count == 0 { 0 } else { count.max(self.shard_count) };
        (self.index..end).step_by(self.shard_count as usize).collect()
    }

    pub fn has_chain(&self, chain: ChainId) -> bool {
        self.owners[chain.0 as usize] == self.index
    }

    pub fn has_row(&self, row: &Transfer) -> bool {
        self.has_chain(row.destination)
    }

    pub fn iterate_chains(&self) -> impl Iterator<Item = ChainId> + Clone {
        (0..self.owners.len() as u32).map(ChainId).filter(|chain| self.has_chain(*chain))
    }
}
