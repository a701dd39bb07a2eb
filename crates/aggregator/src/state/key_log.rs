//! The Merkle log of each aggregator key's checkpoints, whose root is pinned when it is retired.

use std::ops::Range;

use buttonwood_merkle::log::Frontier;
use buttonwood_protocol::{Hash, Registry, hash_retired_checkpoint_leaf};
use buttonwood_storage::Store;

use super::tables::Key;

/// A lower subtree is computed from its checkpoints.
pub const MIN_STORED_LEVEL: u32 = 6;

#[derive(Debug, PartialEq, Eq)]
pub struct KeyLogs {
    /// The checkpoint sequences of each retired key, oldest first.
    retired_sequences: Vec<Range<u64>>,
    /// The log of the current key.
    frontier: Frontier,
}

fn read_subtree(store: &Store, first_sequence: u64, level: u32, index: u64) -> Hash {
    let key = Key::LogSubtree { first_sequence, level, index };
    key.read_value(store).expect("release 0.1.0 stored every perfect subtree of a key's log")
}

impl KeyLogs {
    pub fn load(store: &Store, registry: &Registry, latest_sequence: u64) -> Self {
        let mut logs = Self { retired_sequences: Vec::new(), frontier: Frontier::default() };
        for retirement in registry.iterate_retirements() {
            logs.retire_key(retirement.checkpoint_count);
        }
        let first_sequence = logs.get_first_sequence();
        let size = latest_sequence + 1 - first_sequence;
        let levels = (0..u64::BITS).rev().filter(|level| size >> level & 1 == 1);
        let peaks =
            levels.map(|level| read_subtree(store, first_sequence, level, (size >> level) - 1));
        let peaks = Key::LogPeaks.read_value(store).unwrap_or_else(|| peaks.collect());
        logs.frontier = Frontier::from_peaks(size, peaks).expect("one peak a set bit");
        logs
    }

    pub fn save_peaks(&self, store: &mut Store) {
        Key::LogPeaks.write_value(store, &self.frontier.get_peaks());
    }

    /// Returns the size and root of the current key's log.
    pub fn compute_root(&self) -> (u64, Hash) {
        (self.frontier.get_size(), self.frontier.compute_root())
    }

    pub fn append_checkpoint(&mut self, store: &mut Store, checkpoint_hash: &Hash) {
        let (first_sequence, leaf_index) = (self.get_first_sequence(), self.frontier.get_size());
        let subtrees = self.frontier.append(hash_retired_checkpoint_leaf(checkpoint_hash));
        for (level, hash) in (0..).zip(subtrees).skip(MIN_STORED_LEVEL as usize) {
            let index = leaf_index >> level;
            Key::LogSubtree { first_sequence, level, index }.write_value(store, &hash);
        }
    }

    pub fn retire_key(&mut self, checkpoint_count: u64) {
        let first_sequence = self.get_first_sequence();
        self.retired_sequences.push(first_sequence..first_sequence + checkpoint_count);
        self.frontier = Frontier::default();
    }

    pub fn get_retired_sequences(&self) -> &[Range<u64>] {
        &self.retired_sequences
    }

    fn get_first_sequence(&self) -> u64 {
        self.retired_sequences.last().map_or(1, |sequences| sequences.end)
    }
}
