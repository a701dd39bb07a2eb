//! [`RecentIds`]: the entries since the last flush.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use buttonwood_protocol::TransferId;
use buttonwood_runtime::BlockingDrop;
use parking_lot::RwLock;

use super::fingerprint::{Entry, take_senders};
use super::run::IdRange;

/// An id has a time prefix if that is at most a day before its execution, and a minute after it.
const PREFIX_OFFSETS_MS: RangeInclusive<i128> = -86_400_000..=60_000;

#[derive(Clone, Copy)]
struct RecentEntry {
    location: u64,
    id: TransferId,
    has_time_prefix: bool,
}

/// A clone shares the entries, and does not see later ones, because their locations are higher.
#[derive(Clone)]
pub(crate) struct RecentIds {
    entries: Arc<BlockingDrop<RwLock<BTreeMap<u128, RecentEntry>>>>,
    location_end: u64,
    /// The older entries from this location on have been removed.
    pub(super) older_end: u64,
}

impl Default for RecentIds {
    fn default() -> Self {
        Self { entries: Arc::default(), location_end: 0, older_end: u64::MAX }
    }
}

impl RecentIds {
    /// The memory of one entry, in a B-tree that is 2/3 full.
    pub const ENTRY_BYTES: usize = size_of::<(u128, RecentEntry)>() * 3 / 2;

    pub fn has_changes(&self) -> bool {
        self.location_end > 0 || self.older_end < u64::MAX
    }

    pub fn insert_entry(&mut self, fingerprint: u128, location: u64, id: TransferId, time_ms: u64) {
        assert!(location >= self.location_end, "location {location} is below an earlier one");
        let offset_ms = i128::from(id.get_time_prefix_ms()) - i128::from(time_ms);
        let has_time_prefix = PREFIX_OFFSETS_MS.contains(&offset_ms);
        self.entries.write().insert(fingerprint, RecentEntry { location, id, has_time_prefix });
        self.location_end = location + 1;
    }

    /// Removes the entries from `end` on, and leaves the clones as they are.
    pub fn truncate_locations(&mut self, end: u64) {
        let entries = self.entries.read();
        let kept = entries.iter().filter(|(_, entry)| entry.location < end);
        let kept = kept.map(|(fingerprint, entry)| (*fingerprint, *entry)).collect();
        drop(entries);
        self.entries = Arc::new(BlockingDrop::new(RwLock::new(kept)));
        (self.location_end, self.older_end) = (self.location_end.min(end), self.older_end.min(end));
    }

    pub(super) fn find_location(&self, fingerprint: u128) -> Option<u64> {
        let location = self.entries.read().get(&fingerprint)?.location;
        (location < self.location_end).then_some(location)
    }

    pub(super) fn list_senders(&self, start: u128, count: usize, end: u64) -> Vec<Entry> {
        let entries = self.entries.read();
        let entries = entries
            .range(start..)
            .map(|(&fingerprint, entry)| Entry { fingerprint, location: entry.location });
        take_senders(entries, start, count, end.min(self.location_end))
    }

    /// Returns the sorted entries of one kind of id, if there are any.
    pub(super) fn list_entries(&self, has_time_prefixes: bool) -> Option<(Vec<Entry>, IdRange)> {
        let (mut entries, mut min_id, mut max_id) =
            (Vec::new(), TransferId([u8::MAX; _]), TransferId([0; _]));
        for (&fingerprint, entry) in self.entries.read().iter() {
            if entry.has_time_prefix == has_time_prefixes {
                entries.push(Entry { fingerprint, location: entry.location });
                (min_id, max_id) = (min_id.min(entry.id), max_id.max(entry.id));
            }
        }
        (!entries.is_empty()).then_some((entries, IdRange { has_time_prefixes, min_id, max_id }))
    }
}
