//! Multiproofs from a log of which only one level is kept.

use std::collections::BTreeMap;
use std::ops::Range;

use super::{ProofError, compute_root, list_proof_subtrees};
use crate::Hash;

/// A log as the root of each *group* of `2^level` leaves, and of the fewer that remain.
pub struct GroupedLog<'a> {
    pub size: u64,
    pub level: usize,
    pub group_roots: &'a [Hash],
}

impl GroupedLog<'_> {
    /// Returns the multiproof of `indexes`. `hash_group` returns the leaves in a range, and is called
    /// once for each group that holds one of `indexes`.
    pub fn prove(
        &self,
        indexes: &[u64],
        hash_group: impl Fn(Range<u64>) -> Vec<Hash>,
    ) -> Result<Vec<Hash>, ProofError> {
        let subtrees = list_proof_subtrees(self.size, indexes)?;
        let group_size = 1 << self.level;
        let mut groups = BTreeMap::new();
        for group in indexes.iter().map(|index| index / group_size) {
            let start = group * group_size;
            groups
                .entry(group)
                .or_insert_with(|| hash_group(start..self.size.min(start + group_size)));
        }
        let hash_subtree = |Range { start, end }: Range<u64>| {
            let group = start / group_size;
            compute_root(match groups.get(&group) {
                Some(leaves) => &leaves[(start % group_size) as usize..][..(end - start) as usize],
                None => &self.group_roots[group as usize..end.div_ceil(group_size) as usize],
            })
        };
        Ok(subtrees.into_iter().map(hash_subtree).collect())
    }
}
