//! [`RecentIds`]: the entries since the last flush.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use buttonwood_protocol::TransferId;
use buttonwood_runtime::BlockingDrop;
use hashbrown::hash_table::{Entry as Slot, HashTable};
use itertools::Itertools;
use parking_lot::RwLock;

use super::fingerprint::{Entry, LongFingerprint, SenderQuery, get_id_hash};
use super::location::LocationRange;
use super::run::IdRange;

/// An id has a time prefix if that is at most a day before its execution, and a minute after it.
const PREFIX_OFFSETS_MS: RangeInclusive<i128> = -86_400_000..=60_000;
/// A slot takes 5 bytes, so a table can grow rarely.
const GROWTH_FACTOR: usize = 4;
const ENTRIES_PER_LOCK: usize = 4_096;

#[derive(Clone, Copy)]
struct RecentEntry {
    long: LongFingerprint,
    location: u64,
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
    /// By whether the ids have a time prefix, bounds on those that were inserted.
    id_bounds: [Option<(TransferId, TransferId)>; 2],
    /// For each id, the index in `entries` of its first sender.
    first_senders: HashTable<u32>,
    /// By fingerprint, the index of each further sender.
    further_senders: BTreeMap<LongFingerprint, u32>,
}

/// The id's hash is keyed already. This spreads its 34 bits over the 64 that a table uses.
fn compute_slot_hash(long: LongFingerprint) -> u64 {
    get_id_hash(long.fingerprint).wrapping_mul(0x9e37_79b9_7f4a_7c15)
}

impl EntryTable {
    fn push_entry(&mut self, entry: RecentEntry) {
        let index = u32::try_from(self.entries.len()).expect("a flush bounds the entries");
        if self.first_senders.len() == self.first_senders.capacity() {
            self.grow_table();
        }
        let get_hash = |index: &u32| compute_slot_hash(self.entries[*index as usize].long);
        let hash = compute_slot_hash(entry.long);
        match self.first_senders.entry(hash, |index| get_hash(index) == hash, get_hash) {
            Slot::Vacant(slot) => _ = slot.insert(index),
            Slot::Occupied(_) => _ = self.further_senders.insert(entry.long, index),
        }
        self.entries.push(entry);
    }

    /// Reads the entries in order. The table's own growth would read them at random.
    fn grow_table(&mut self) {
        let mut table = HashTable::with_capacity(GROWTH_FACTOR * self.first_senders.len().max(4));
        let get_hash = |index: &u32| compute_slot_hash(self.entries[*index as usize].long);
        for index in 0..self.entries.len() as u32 {
            let hash = get_hash(&index);
            table.entry(hash, |index| get_hash(index) == hash, get_hash).or_insert(index);
        }
        self.first_senders = table;
    }

    /// Yields, in ascending order, at least the entries from `start` on that share its id's hash.
    fn iterate_senders(&self, start: LongFingerprint) -> impl Iterator<Item = &RecentEntry> {
        let get_entry = |index: &u32| &self.entries[*index as usize];
        let hash = compute_slot_hash(start);
        let has_id = |index: &u32| compute_slot_hash(get_entry(index).long) == hash;
        let first = self.first_senders.find(hash, has_id).map(get_entry);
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
    /// The memory of one entry, with a slot of a hash table that is a third full.
    pub const ENTRY_BYTES: usize = size_of::<RecentEntry>() + 3 * (size_of::<u32>() + 1);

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
                table.push_entry(RecentEntry { long, location, has_time_prefix });
                let bounds = table.id_bounds[usize::from(has_time_prefix)].get_or_insert((id, id));
                *bounds = (bounds.0.min(id), bounds.1.max(id));
                self.location_end = location + 1;
            }
        }
    }

    /// Removes the entries from `end` on, and leaves the clones as they are.
    pub fn truncate_locations(&mut self, end: u64) {
        let id_bounds = self.entries.read().id_bounds;
        let mut kept = EntryTable { id_bounds, ..EntryTable::default() };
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
        let ranges = of_kind.clone().map(|entry| LocationRange::new(entry.location));
        let locations = ranges.reduce(LocationRange::merge_range)?;
        let (min_id, max_id) = table.id_bounds[usize::from(has_time_prefixes)]?;
        let ids = IdRange { has_time_prefixes, min_id, max_id, locations };
        let mut entries = Vec::from_iter(of_kind.map(|entry| entry.to_entry()));
        entries.sort_unstable();
        Some((entries, ids))
    }
}
