//! Unflushed writes of a table that changes in sorted batches, such as balances.
//!
//! A batch stays a sorted array, and arrays are merged sequentially. That avoids the cache misses of one
//! B-tree insertion for each row. See `journal/chain/balance-runs.md`.

use std::cmp::Ordering;
use std::io::{self, Write};
use std::ops::Bound;
use std::sync::Arc;

use crate::Value;
use crate::tables::KeyRange;

pub const MAX_RUN_KEY_BYTES: usize = 31;
pub const MAX_RUN_VALUE_BYTES: usize = 16;
/// The `value_length` of a deletion.
const DELETION: u8 = u8::MAX;
const MAX_INTERPOLATIONS: usize = 8;

/// It owns no memory, so a merge only copies it, and dropping a run visits no entry.
#[derive(Clone, Copy)]
pub(crate) struct RunEntry {
    /// The key, zeros, and the key's length. So these sort as the keys do.
    padded_key: [u8; MAX_RUN_KEY_BYTES + 1],
    value: [u8; MAX_RUN_VALUE_BYTES],
    value_length: u8,
}

impl RunEntry {
    /// Returns the deletion of the empty key.
    pub const fn new() -> Self {
        Self { padded_key: [0; _], value: [0; _], value_length: DELETION }
    }

    pub fn from_row(key: &[u8], value: Option<&[u8]>) -> Self {
        let mut entry = Self::new();
        entry.extend_key(key);
        value.inspect(|value| entry.set_value(|free| free.write_all(value)));
        entry
    }

    #[inline(always)]
    pub fn extend_key(&mut self, bytes: &[u8]) {
        let start = usize::from(self.padded_key[MAX_RUN_KEY_BYTES]);
        let length = start + bytes.len();
        assert!(length <= MAX_RUN_KEY_BYTES, "key length {length} exceeds {MAX_RUN_KEY_BYTES}");
        self.padded_key[start..length].copy_from_slice(bytes);
        self.padded_key[MAX_RUN_KEY_BYTES] = length as u8;
    }

    #[inline(always)]
    pub fn set_value(&mut self, write_value: impl FnOnce(&mut &mut [u8]) -> io::Result<()>) {
        let mut free = &mut self.value[..];
        let is_written = write_value(&mut free).is_ok();
        assert!(is_written, "the value's length exceeds {MAX_RUN_VALUE_BYTES}");
        self.value_length = (MAX_RUN_VALUE_BYTES - free.len()) as u8;
    }

    /// `None` is a deletion.
    pub fn get_value(&self) -> Option<Value> {
        self.value.get(..self.value_length.into()).map(Value::new)
    }

    pub fn get_key(&self) -> &[u8] {
        &self.padded_key[..self.padded_key[MAX_RUN_KEY_BYTES].into()]
    }

    #[inline(always)]
    fn get_sort_key(&self) -> (u128, u128) {
        let (halves, _) = self.padded_key.as_chunks();
        (u128::from_be_bytes(halves[0]), u128::from_be_bytes(halves[1]))
    }
}

/// A clone copies no entry and never changes.
#[derive(Clone, Default)]
pub(crate) struct SortedRuns {
    /// Oldest first. Each is over twice the next, so there are few, and merges are amortized.
    runs: Vec<Arc<Vec<RunEntry>>>,
}

impl SortedRuns {
    pub fn is_empty(&self) -> bool {
        self.runs.is_empty()
    }

    pub fn count_bytes(&self) -> usize {
        self.runs.iter().map(|run| run.len() * size_of::<RunEntry>()).sum()
    }

    /// The keys of `run` ascend strictly.
    pub fn push_run(&mut self, mut run: Vec<RunEntry>) {
        let is_sorted = run.is_sorted_by(|left, right| left.get_sort_key() < right.get_sort_key());
        assert!(is_sorted, "the keys of a run do not ascend strictly");
        if run.is_empty() {
            return;
        }
        while let Some(older) = self.runs.pop_if(|older| older.len() <= 2 * run.len()) {
            run = merge_runs(&older, &run);
        }
        self.runs.push(Arc::new(run));
    }

    pub fn get(&self, key: &[u8]) -> Option<Option<Value>> {
        let key =
            (key.len() <= MAX_RUN_KEY_BYTES).then(|| RunEntry::from_row(key, None))?.get_sort_key();
        self.runs.iter().rev().find_map(|run| Some(find_entry(run, key)?.get_value()))
    }

    /// Yields each run's entries in `range`, the newest run first.
    pub fn select_range(&self, range: KeyRange<'_>) -> impl Iterator<Item = &[RunEntry]> {
        self.runs.iter().rev().map(move |run| {
            let start = run.partition_point(|entry| match range.0 {
                Bound::Included(key) => entry.get_key() < key,
                Bound::Excluded(key) => entry.get_key() <= key,
                Bound::Unbounded => false,
            });
            let length = run[start..].partition_point(|entry| match range.1 {
                Bound::Included(key) => entry.get_key() <= key,
                Bound::Excluded(key) => entry.get_key() < key,
                Bound::Unbounded => true,
            });
            &run[start..][..length]
        })
    }
}

/// Keys that are hashes after their first byte are found by interpolation, with a third of the cache
/// misses of a binary search. Any other keys cost a few probes more than one.
fn find_entry(mut entries: &[RunEntry], key: (u128, u128)) -> Option<&RunEntry> {
    let get_fraction = |(first_half, _): (u128, u128)| (first_half >> 88) as u32 as u64;
    let (mut low, mut high) = (0, u64::from(u32::MAX));
    for _ in 0..MAX_INTERPOLATIONS {
        let offset = get_fraction(key).clamp(low, high) - low;
        let index = (offset * entries.len() as u64 / (high - low + 1)) as usize;
        let probed_key = entries.get(index)?.get_sort_key();
        let fraction = get_fraction(probed_key).clamp(low, high);
        match probed_key.cmp(&key) {
            Ordering::Equal => return Some(&entries[index]),
            Ordering::Less => (entries, low) = (&entries[index + 1..], fraction),
            Ordering::Greater => (entries, high) = (&entries[..index], fraction),
        }
    }
    Some(&entries[entries.binary_search_by_key(&key, RunEntry::get_sort_key).ok()?])
}

/// Where both have a key, `newer` wins.
fn merge_runs(older: &[RunEntry], newer: &[RunEntry]) -> Vec<RunEntry> {
    let mut merged = Vec::with_capacity(older.len() + newer.len());
    let (mut older_index, mut newer_index) = (0, 0);
    while let (Some(old), Some(new)) = (older.get(older_index), newer.get(newer_index)) {
        let (old_key, new_key) = (old.get_sort_key(), new.get_sort_key());
        // The keys are hashes, so a branch would be mispredicted half of the time.
        merged.push(*std::hint::select_unpredictable(old_key < new_key, old, new));
        older_index += usize::from(old_key <= new_key);
        newer_index += usize::from(new_key <= old_key);
    }
    merged.extend_from_slice(&older[older_index..]);
    merged.extend_from_slice(&newer[newer_index..]);
    merged
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn a_search_finds_exactly_the_entries_however_the_keys_are_distributed() {
        let distributions: [fn(u64) -> u64; 4] = [
            |number| xxhash_rust::xxh3::xxh3_64(&number.to_le_bytes()),
            |number| number,
            |number| number << (number % 53),
            |number| u64::MAX - (number << 30),
        ];
        for (spread, count) in itertools::iproduct!(distributions, [0, 1, 2, 2_000]) {
            let build_key = |number: u64| [&[3], &spread(number).to_be_bytes()[..]].concat();
            let keys = BTreeSet::from_iter((0..count).map(|number| build_key(2 * number)));
            let mut runs = SortedRuns::default();
            runs.push_run(keys.iter().map(|key| RunEntry::from_row(key, Some(key))).collect());
            for key in (0..2 * count + 3).map(build_key) {
                assert_eq!(runs.get(&key), keys.get(&key).map(|key| Some(Value::new(key))));
            }
        }
    }
}
