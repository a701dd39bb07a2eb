//! [`StoreView`]: a store's contents at one moment, for readers on any thread.

use std::ops::Bound;

use itertools::{EitherOrBoth, Itertools};

use crate::error::Result;
use crate::generation::ARCHIVE_LENGTH_KEY;
use crate::id_index::{MANIFEST_KEY, RecentIds};
use crate::overlay::Overlay;
use crate::{ArchiveReader, Direction, Key, StoreSnapshot, Value};

/// It includes the unflushed writes, and keeps them and its tables' files until it is dropped. A
/// corruption that a read meets is reported as the store's damage.
#[derive(Clone)]
pub struct StoreView {
    pub(crate) overlay: Overlay,
    /// The writes that were being flushed.
    pub(crate) frozen: Overlay,
    pub(crate) recent_ids: RecentIds,
    pub(crate) frozen_ids: RecentIds,
    pub(crate) flushed: StoreSnapshot,
    pub(crate) shared_archive: Option<Box<ArchiveReader>>,
}

impl StoreView {
    pub fn get(&self, key: &[u8]) -> Result<Option<Value>> {
        match self.overlay.get(key).or_else(|| self.frozen.get(key)) {
            Some(value) => Ok(value),
            None => self.flushed.try_get(key),
        }
    }

    /// Returns the first `limit` entries of the range in ascending key order.
    pub fn scan(
        &self,
        start: &[u8],
        end_exclusive: &[u8],
        limit: usize,
    ) -> Result<Vec<(Key, Value)>> {
        self.read_range(start, end_exclusive, Direction::Ascending, |entries| {
            entries.take(limit).collect()
        })
    }

    /// Passes the entries of the range to `read`, which loads only as many as it consumes. After a
    /// failure the entries end early, and the output of `read` is discarded.
    pub fn read_range<T>(
        &self,
        start: &[u8],
        end_exclusive: &[u8],
        direction: Direction,
        read: impl FnOnce(&mut dyn Iterator<Item = (Key, Value)>) -> T,
    ) -> Result<T> {
        if start >= end_exclusive {
            return Ok(read(&mut std::iter::empty()));
        }
        let range = (Bound::Included(start), Bound::Excluded(end_exclusive));
        let [overlay, frozen] = [&self.overlay, &self.frozen].map(|overlay| {
            overlay
                .iterate_range(range, direction)
                .map(|(key, value)| (Key::from_slice(key), value))
        });
        let result =
            self.flushed.tables.iterate_range(range, direction).process_results(|flushed| {
                let flushed = flushed.map(|(key, value)| (Key::from_slice(&key), Some(value)));
                read(
                    &mut merge_layers(overlay, merge_layers(frozen, flushed, direction), direction)
                        .filter(|(key, _)| ![ARCHIVE_LENGTH_KEY, MANIFEST_KEY].contains(&&key[..]))
                        .filter_map(|(key, value)| Some((key, value?))),
                )
            });
        self.flushed.generation.get_tracker().observe_result(result)
    }

    /// For a read without which the state cannot advance. Panics on a failure.
    #[track_caller]
    pub fn stop_on_failure<T>(&self, result: Result<T>) -> T {
        self.flushed.generation.get_tracker().stop_on_failure(result)
    }

    pub fn get_archive(&self) -> ArchiveReader {
        self.shared_archive.as_deref().map_or_else(|| self.flushed.get_archive(), Clone::clone)
    }

    /// Returns a reader of which [`Self::get_archive`] returns clones from now on, so that a repeated
    /// read of this view finds the pages that the reader has fetched.
    pub fn share_archive(&mut self) -> ArchiveReader {
        ArchiveReader::clone(self.shared_archive.insert(Box::new(self.flushed.get_archive())))
    }
}

/// Merges two layers that are sorted in `direction`. Where both have a key, `newer` wins.
fn merge_layers<T>(
    newer: impl Iterator<Item = (Key, T)>,
    older: impl Iterator<Item = (Key, T)>,
    direction: Direction,
) -> impl Iterator<Item = (Key, T)> {
    newer
        .merge_join_by(older, move |newer, older| direction.compare(&newer.0, &older.0))
        .map(EitherOrBoth::into_left)
}
