//! [`RecentIds`]: the entries since the last flush.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use buttonwood_protocol::TransferId;
use buttonwood_runtime::BlockingDrop;
use foldhash::HashMap;
use itertools::Itertools;
use parking_lot::RwLock;

use super::fingerprint::{Entry, LongFingerprint, SenderQuery, get_id_hash};
use super::location::LocationRange;
use super::run::IdRange;

/// An id has a time prefix if that is at most a day before its execution, and a minute after it.
const PREFIX_OFFSETS_MS: RangeInclusive<i128> = -86_400_000..=60_000;
const ENTRIES_PER_LOCK: usize = 4_096;

#[derive(Clone, Copy)]
struct RecentEntry {
    long: LongFingerprint,
    location: u64,
    id: TransferId,
    has_time_prefix: bool,
}

impl RecentEntry {
    fn to_entry(self) -> Entry {
        Entry { fingerprint: self.long.fingerprint, location: self.location }
    }
}

/// Most ids have one sender, so an insertion, or the look-up of a new id, costs one cache miss.
#[derive(Default)]
struct EntryTable {
    /// In order of location.
    entries: Vec<RecentEntry>,
    /// By the hash of an id, the index in `entries` of its first sender.
    first_senders: HashMap<u64, u32>,
    /// By fingerprint, the index of each further sender.
    further_senders: BTreeMap<LongFingerprint, u32>,
}

impl EntryTable {
    fn push_entry(&mut self, entry: RecentEntry) {
        let index = u32::try_from(self.entries.len()).expect("a flush bounds the entries");
        if *self.first_senders.entry(get_id_hash(entry.long.fingerprint)).or_insert(index) != index
        {
            self.further_senders.insert(entry.long, index);
        }
        self.entries.push(entry);
    }

    /// Yields, in ascending order, at least the entries from `start` on that share its id's hash.
    fn iterate_senders(&self, start: LongFingerprint) -> impl Iterator<Item = &RecentEntry> {
        let get_entry = |index: &u32| &self.entries[*index as usize];
        let first = self.first_senders.get(&get_id_hash(start.fingerprint)).map(get_entry);
        let further = first.into_iter().flat_map(move |_| self.further_senders.range(start..));
        let first = first.filter(|entry| entry.long >= start).into_iter();
        first
            .merge_by(further.map(move |it| get_entry(it.1)), |left, right| left.long <= right.long)
    }
}

/// A clone shares the entries, and does not see later ones, because their locations are higher.
#[derive(Clone)]
pub(crate) struct RecentIds {
    entries: Arc<BlockingDrop<RwLock<EntryTable>>>,
    location_end: u64,
    /// The execution times of the first and of the last insertion.
    times_ms: Option<(u64, u64)>,
    /// The older entries from this location on have been removed.
    pub(super) older_end: u64,
}

impl Default for RecentIds {
    fn default() -> Self {
        Self { entries: Arc::default(), location_end: 0, times_ms: None, older_end: u64::MAX }
    }
}

impl RecentIds {
    /// The memory of one entry, with a slot of a hash table that is half full.
    pub const ENTRY_BYTES: usize = size_of::<RecentEntry>() + 2 * size_of::<(u64, u32)>();

    pub fn has_changes(&self) -> bool {
        self.location_end > 0 || self.older_end < u64::MAX
    }

    pub(super) fn get_times_ms(&self) -> Option<RangeInclusive<u64>> {
        self.times_ms.map(|(first_ms, last_ms)| first_ms..=last_ms)
    }

    /// Inserts fingerprints with their ids and locations.
    pub fn insert_entries(&mut self, entries: &[(LongFingerprint, TransferId, u64)], time_ms: u64) {
        // Readers wait for one chunk at most, and the lock changes hands rarely.
        for chunk in entries.chunks(ENTRIES_PER_LOCK) {
            self.times_ms = Some((self.times_ms.map_or(time_ms, |times| times.0), time_ms));
            let mut table = self.entries.write();
            for &(long, id, location) in chunk {
                assert!(
                    location >= self.location_end,
                    "location {location} is below an earlier one"
                );
                let offset_ms = i128::from(id.get_time_prefix_ms()) - i128::from(time_ms);
                let has_time_prefix = PREFIX_OFFSETS_MS.contains(&offset_ms);
                table.push_entry(RecentEntry { long, location, id, has_time_prefix });
                self.location_end = location + 1;
            }
        }
    }

    /// Removes the entries from `end` on, and leaves the clones as they are.
    pub fn truncate_locations(&mut self, end: u64) {
        let mut kept = EntryTable::default();
        for entry in self.entries.read().entries.iter().take_while(|entry| entry.location < end) {
            kept.push_entry(*entry);
        }
        self.entries = Arc::new(BlockingDrop::new(RwLock::new(kept)));
        (self.location_end, self.older_end) = (self.location_end.min(end), self.older_end.min(end));
    }

    pub(super) fn find_location(&self, long: LongFingerprint) -> Option<u64> {
        let entry = *self.entries.read().iterate_senders(long).next()?;
        (entry.long == long && entry.location < self.location_end).then_some(entry.location)
    }

    pub(super) fn list_senders(&self, query: &SenderQuery, end: u64) -> Vec<Entry> {
        let table = self.entries.read();
        let start = LongFingerprint { fingerprint: *query.fingerprints.start(), extension: 0 };
        let entries = table.iterate_senders(start).map(|entry| entry.to_entry());
        query.take_entries(entries, end.min(self.location_end))
    }

    /// Returns the sorted entries of one kind of id, if there are any.
    pub(super) fn list_entries(&self, has_time_prefixes: bool) -> Option<(Vec<Entry>, IdRange)> {
        let table = self.entries.read();
        let of_kind = table.entries.iter().filter(|it| it.has_time_prefix == has_time_prefixes);
        let ranges = of_kind.clone().map(|&RecentEntry { id, location, .. }| {
            let locations = LocationRange::new(location);
            IdRange { has_time_prefixes, min_id: id, max_id: id, locations }
        });
        let ids = ranges.reduce(IdRange::merge_range)?;
        let mut entries = Vec::from_iter(of_kind.map(|entry| entry.to_entry()));
        entries.sort_unstable();
        Some((entries, ids))
    }
}
