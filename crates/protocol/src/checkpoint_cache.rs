//! A bounded memory of checkpoint signatures that have been verified.

use std::sync::Mutex;

use foldhash::HashSet;

use crate::{Hash, PublicKey, Signature};

/// The cache holds two generations of this many entries: about 25 s of checkpoints each.
const GENERATION_SIZE: usize = 896;

/// The key and the signature are part of an entry, so a hit never accepts what a verification would
/// refuse.
type Entry = (Hash, PublicKey, Signature);

/// Serves one network. Can be shared between threads.
#[derive(Debug, Default)]
pub struct CheckpointCache {
    generations: Mutex<[HashSet<Entry>; 2]>,
}

impl CheckpointCache {
    pub(crate) fn verify_once(&self, entry: Entry, verify: impl FnOnce() -> bool) -> bool {
        let lock_generations = || self.generations.lock().expect("no holder of the lock panics");
        if lock_generations().iter().any(|generation| generation.contains(&entry)) {
            return true;
        }
        if !verify() {
            return false;
        }
        let mut generations = lock_generations();
        if generations[0].len() >= GENERATION_SIZE {
            generations.swap(0, 1);
            generations[0].clear();
        }
        generations[0].insert(entry);
        true
    }
}
