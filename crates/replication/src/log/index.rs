//! The log's in-memory index: the id and location of every entry, and a cache of the newest ones.

use std::collections::VecDeque;
use std::ops::Range;

use super::segment::Location;
use crate::types::{Entry, LogId, get_next_index};

/// The cache keeps this many entries, or more while they fit in `MIN_CACHED_BYTES`, or fewer if
/// they exceed `MAX_CACHED_BYTES`. It always keeps the entries that are not yet written.
const MIN_CACHED_ENTRIES: usize = 3;
const MIN_CACHED_BYTES: usize = 128 << 10;
const MAX_CACHED_BYTES: usize = 32 << 20;

struct Slot {
    id: LogId,
    size_bytes: usize,
    /// `None` until the entry is written.
    location: Option<Location>,
}

#[derive(Default)]
pub(super) struct Index {
    /// The id of the entry before the first slot.
    purged_id: Option<LogId>,
    slots: VecDeque<Slot>,
    /// The entries of a suffix of `slots`.
    cache: VecDeque<Entry>,
    cached_bytes: usize,
}

impl Index {
    /// Returns an empty log that continues after `purged_id`.
    pub fn new(purged_id: Option<LogId>) -> Self {
        Self { purged_id, ..Self::default() }
    }

    pub fn get_purged_id(&self) -> Option<LogId> {
        self.purged_id
    }

    pub fn get_last_id(&self) -> Option<LogId> {
        self.slots.back().map(|slot| slot.id).or(self.purged_id)
    }

    /// Returns the id of the last entry of each term, most recent first.
    pub fn list_term_ends(&self, max_count: usize) -> Vec<LogId> {
        let find_previous = |id: &LogId| {
            let offset = self.slots.partition_point(|slot| slot.id.term < id.term);
            Some(self.slots[offset.checked_sub(1)?].id)
        };
        let last_id = self.slots.back().map(|slot| slot.id);
        std::iter::successors(last_id, find_previous).take(max_count).collect()
    }

    fn find_offset(&self, id: LogId) -> Option<usize> {
        let offset = id.index.checked_sub(get_next_index(self.purged_id))? as usize;
        (self.slots.get(offset)?.id == id).then_some(offset)
    }

    /// Returns whether `id` is an entry of the log, or immediately precedes its first entry.
    pub fn contains(&self, id: Option<LogId>) -> bool {
        id == self.purged_id || id.and_then(|id| self.find_offset(id)).is_some()
    }

    /// Empties the log, to continue after `flushed_id`, if it does not contain that entry.
    pub fn restart_unless_containing(&mut self, flushed_id: Option<LogId>) {
        if !self.contains(flushed_id) {
            let last_id = self.get_last_id();
            tracing::info!(?last_id, ?flushed_id, "the log restarts after the flushed state");
            *self = Self::new(flushed_id);
        }
    }

    /// Iterates over the written entries' locations, in the order in which they were written.
    pub fn iterate_locations(&self) -> impl Iterator<Item = &Location> {
        self.slots.iter().filter_map(|slot| slot.location.as_ref())
    }

    fn push_slot(&mut self, entry: &Entry, location: Option<Location>) {
        let expected_index = get_next_index(self.get_last_id());
        assert_eq!(entry.id.index, expected_index, "log entries must be consecutive");
        self.slots.push_back(Slot { id: entry.id, size_bytes: entry.get_size_bytes(), location });
    }

    /// Appends an entry found on disk. The cache must still be empty.
    pub fn push_recovered(&mut self, entry: &Entry, location: Location) {
        self.push_slot(entry, Some(location));
    }

    pub fn push_unwritten(&mut self, entry: Entry) {
        self.push_slot(&entry, None);
        self.cached_bytes += entry.get_size_bytes();
        self.cache.push_back(entry);
    }

    /// Records where an entry was written, unless it has been removed meanwhile.
    pub fn set_location(&mut self, id: LogId, location: Location) {
        if let Some(offset) = self.find_offset(id) {
            self.slots[offset].location = Some(location);
        }
        while (self.cached_bytes > MAX_CACHED_BYTES
            || (self.cached_bytes > MIN_CACHED_BYTES && self.cache.len() > MIN_CACHED_ENTRIES))
            && self.slots[self.slots.len() - self.cache.len()].location.is_some()
        {
            self.evict_oldest();
        }
    }

    fn evict_oldest(&mut self) {
        self.cached_bytes -= self.cache.pop_front().map_or(0, |entry| entry.get_size_bytes());
    }

    /// Removes the entries at and after `start_index`.
    pub fn truncate(&mut self, start_index: u64) {
        while self.slots.back().is_some_and(|slot| slot.id.index >= start_index) {
            self.slots.pop_back();
            self.cached_bytes -= self.cache.pop_back().map_or(0, |entry| entry.get_size_bytes());
        }
    }

    pub fn contains_entry(&self, id: LogId) -> bool {
        let position = id.index.checked_sub(get_next_index(self.purged_id));
        let slot = position.and_then(|position| self.slots.get(position as usize));
        slot.is_some_and(|slot| slot.id == id)
    }

    /// Removes the entries up to and including `id`, which may lie beyond the last one.
    pub fn purge(&mut self, id: LogId) {
        if id.index < get_next_index(self.purged_id) {
            return;
        }
        while self.slots.front().is_some_and(|slot| slot.id.index <= id.index) {
            self.slots.pop_front();
        }
        while self.cache.len() > self.slots.len() {
            self.evict_oldest();
        }
        self.purged_id = Some(id);
    }

    /// Returns the highest index up to `end_index` whose purge leaves at most `retained_bytes` up
    /// to `end_index`, or `None` if no purge is needed for that.
    pub fn find_purge_index(&self, end_index: u64, retained_bytes: u64) -> Option<u64> {
        let mut total_bytes = 0;
        let mut slots = self.slots.iter().rev().skip_while(|slot| slot.id.index > end_index);
        let first_excess = slots.find(|slot| {
            total_bytes += slot.size_bytes as u64;
            total_bytes > retained_bytes
        });
        first_excess.map(|slot| slot.id.index)
    }

    /// Returns the entries in `range` that the log holds: the locations of the older ones, then
    /// the cached ones. It stops before exceeding `max_bytes`, but returns at least one.
    pub fn select_entries(
        &self,
        range: Range<u64>,
        max_bytes: usize,
    ) -> (Vec<Location>, Vec<Entry>) {
        let first_index = get_next_index(self.purged_id);
        let get_offset =
            |index: u64| index.saturating_sub(first_index).min(self.slots.len() as u64) as usize;
        let cache_offset = self.slots.len() - self.cache.len();
        let (mut locations, mut cached) = (Vec::new(), Vec::new());
        let mut total_bytes = 0;
        for offset in get_offset(range.start)..get_offset(range.end) {
            let slot = &self.slots[offset];
            if total_bytes > 0 && total_bytes + slot.size_bytes > max_bytes {
                break;
            }
            total_bytes += slot.size_bytes;
            match offset.checked_sub(cache_offset) {
                Some(offset) => cached.push(self.cache[offset].clone()),
                None => locations.push(slot.location.clone().expect("uncached, so written")),
            }
        }
        (locations, cached)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::Payload;

    #[test]
    fn the_term_ends_are_the_last_entries_of_the_latest_terms() {
        let mut log = Index::new(None);
        assert_eq!(log.list_term_ends(9), []);
        for (index, term) in (0..).zip([1, 1, 2, 2, 2, 5]) {
            log.push_unwritten(Entry { id: LogId { term, index }, payload: Payload::Blank });
        }
        let expected = [(5, 5), (2, 4), (1, 1)].map(|(term, index)| LogId { term, index });
        assert_eq!(log.list_term_ends(9), expected);
        assert_eq!(log.list_term_ends(2), expected[..2]);
    }
}
