//! A bounded memory of checkpoint signatures that have been verified.

use foldhash::HashSet;
use parking_lot::Mutex;

use crate::keys::verify_batch_deterministically;
use crate::{Hash, PublicKey, Signature, SignatureCheck};

/// The cache holds two generations of this many entries: about 25 s of checkpoints each.
const DEFAULT_GENERATION_SIZE: usize = 896;

/// The key and the signature are part of an entry, so a hit never accepts what a verification would
/// refuse.
pub(crate) type Entry = (Hash, PublicKey, Signature);

/// Serves one network. Can be shared between threads.
#[derive(Debug)]
pub struct CheckpointCache {
    generation_size: usize,
    generations: Mutex<[HashSet<Entry>; 2]>,
}

impl Default for CheckpointCache {
    fn default() -> Self {
        Self::new(DEFAULT_GENERATION_SIZE)
    }
}

impl CheckpointCache {
    /// It keeps at least the last `generation_size` entries, and at most twice as many.
    pub fn new(generation_size: usize) -> Self {
        Self { generation_size, generations: Mutex::default() }
    }

    /// Returns whether `check`, the verification that `entry` stands for, is valid.
    pub(crate) fn verify_once(&self, (entry, check): (Entry, SignatureCheck)) -> bool {
        if self.contains_entry(&entry) {
            return true;
        }
        let is_valid = check.is_valid();
        if is_valid {
            self.insert_entry(entry);
        }
        is_valid
    }

    /// Verifies the uncached `checks` as one batch, and caches them if all are valid. Otherwise it
    /// caches none, and [`Self::verify_once`] finds the invalid one.
    pub(crate) fn prefill_entries(&self, checks: impl Iterator<Item = (Entry, SignatureCheck)>) {
        let (entries, checks): (Vec<_>, Vec<_>) =
            checks.filter(|(entry, _)| !self.contains_entry(entry)).unzip();
        if checks.len() > 1 && verify_batch_deterministically(&checks) {
            entries.into_iter().for_each(|entry| self.insert_entry(entry));
        }
    }

    pub(crate) fn contains_entry(&self, entry: &Entry) -> bool {
        self.generations.lock().iter().any(|generation| generation.contains(entry))
    }

    /// The verification that `entry` stands for must have succeeded.
    pub(crate) fn insert_entry(&self, entry: Entry) {
        let mut generations = self.generations.lock();
        if generations[0].len() >= self.generation_size {
            generations.swap(0, 1);
            generations[0].clear();
        }
        generations[0].insert(entry);
    }
}
