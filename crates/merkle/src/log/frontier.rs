//! The right edge of a Merkle log: enough to compute its root and to append to it.

use super::{compute_root, hash_node};
use crate::Hash;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Frontier {
    size: u64,
    /// The root of one perfect subtree for each set bit of `size`, largest first.
    peaks: Vec<Hash>,
}

impl Frontier {
    /// Returns `None` unless `peaks` has one hash for each set bit of `size`.
    pub fn from_peaks(size: u64, peaks: Vec<Hash>) -> Option<Self> {
        (peaks.len() == size.count_ones() as usize).then_some(Self { size, peaks })
    }

    pub fn get_size(&self) -> u64 {
        self.size
    }

    pub fn get_peaks(&self) -> &[Hash] {
        &self.peaks
    }

    pub fn compute_root(&self) -> Hash {
        let peaks = self.peaks.iter().rev().copied();
        peaks.reduce(|right, left| hash_node(&left, &right)).unwrap_or_else(|| compute_root(&[]))
    }

    /// Appends `leaf` to a log of fewer than `u64::MAX` leaves. Returns, by level, the hashes of the
    /// perfect subtrees that end with it.
    pub fn append(&mut self, leaf: Hash) -> Vec<Hash> {
        let merged_from = self.peaks.len() - self.size.trailing_ones() as usize;
        let mut completed = vec![leaf];
        let mut peak = leaf;
        for left in self.peaks.drain(merged_from..).rev() {
            peak = hash_node(&left, &peak);
            completed.push(peak);
        }
        self.peaks.push(peak);
        self.size += 1;
        completed
    }
}
