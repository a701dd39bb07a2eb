//! [`RecentHashes`]: the latest applied checkpoints, which calls read without the state's lock.

use std::collections::VecDeque;

use buttonwood_protocol::{Checkpoint, Hash};
use parking_lot::RwLock;

/// About a minute at the highest rate of checkpoints, so that a backlog of claims needs no read of the store.
const MAX_HASH_COUNT: usize = 4_096;
/// Covers a round trip to a distant checker at that rate.
const MAX_LISTED_COUNT: usize = 64;

/// By ascending sequence.
#[derive(Default)]
pub struct RecentHashes(RwLock<VecDeque<(u64, Hash)>>);

impl RecentHashes {
    pub fn push_checkpoint(&self, checkpoint: &Checkpoint) {
        let (entry, mut entries) =
            ((checkpoint.sequence, checkpoint.compute_hash()), self.0.write());
        if entries.len() == MAX_HASH_COUNT {
            entries.pop_front();
        }
        entries.push_back(entry);
    }

    pub fn clear(&self) {
        self.0.write().clear();
    }

    pub fn contains(&self, checkpoint: &Checkpoint) -> bool {
        let entry = (checkpoint.sequence, checkpoint.compute_hash());
        self.0.read().binary_search(&entry).is_ok()
    }

    /// Returns the latest sequences above `sequence`, with their hashes.
    pub fn list_after(&self, sequence: u64) -> Vec<(u64, Hash)> {
        let entries = self.0.read();
        let latest = entries.range(entries.len().saturating_sub(MAX_LISTED_COUNT)..);
        latest.copied().filter(|(listed, _)| *listed > sequence).collect()
    }
}

#[cfg(test)]
mod tests {
    use borsh::BorshDeserialize;

    use super::*;

    fn build_checkpoint(sequence: u64, time_ms: u64) -> Checkpoint {
        let zero = Checkpoint::deserialize(&mut [0; 1_024].as_slice());
        Checkpoint { sequence, time_ms, ..zero.unwrap() }
    }

    #[test]
    fn only_the_latest_applied_checkpoints_are_contained_and_listed() {
        let (hashes, last) = (RecentHashes::default(), MAX_HASH_COUNT as u64 + 1);
        (1..=last).for_each(|sequence| hashes.push_checkpoint(&build_checkpoint(sequence, 7)));
        let is_contained =
            |sequence, time_ms| hashes.contains(&build_checkpoint(sequence, time_ms));
        assert_eq!(
            [1, 2, last, last + 1].map(|it| is_contained(it, 7)),
            [false, true, true, false]
        );
        assert!(!is_contained(last, 8), "another checkpoint with a known sequence");
        assert_eq!(hashes.list_after(0).len(), MAX_LISTED_COUNT);
        assert_eq!(hashes.list_after(last - 1), [(last, build_checkpoint(last, 7).compute_hash())]);
        hashes.clear();
        assert!(!is_contained(last, 7));
    }
}
