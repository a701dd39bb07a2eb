//! `Store`: an in-memory write-back overlay over durable tables, and an append-only archive.

use std::ops::{Bound, Range};
use std::sync::Arc;
use std::time::Duration;

use buttonwood_protocol::{Address, TransferId};
use buttonwood_runtime::join_computations;
use itertools::Itertools;
use parking_lot::RwLock;

use crate::error::{Result, StorageError};
use crate::generation::{ARCHIVE_LENGTH_KEY, ARCHIVE_START_KEY, Generation, StateDirectory};
use crate::id_index::{FingerprintKey, MANIFEST_KEY, RecentIds};
use crate::overlay::{Overlay, TableWriter};
use crate::sorted_runs::RunEntry;
use crate::{
    ArchiveReader, DataDirectory, Direction, Key, RecordLocation, SnapshotImporter, StoreSnapshot,
    StoreView, Value,
};

#[derive(Clone, Copy, Debug)]
pub struct StoreSettings {
    /// The least limit of the cache for table data, filters and indexes. Large tables raise it. Only
    /// reads fill it, and each flush of a small store empties it.
    pub block_cache_bytes: u64,
    /// Part of the format, so only a test may change it.
    pub archive_segment_bytes: u64,
}

impl Default for StoreSettings {
    fn default() -> Self {
        Self { block_cache_bytes: 4 << 20, archive_segment_bytes: 256 << 20 }
    }
}

/// What a read consults after the overlay. A flush replaces it from its own thread.
#[derive(Clone)]
struct LowerLayers {
    /// The overlay that is being flushed.
    frozen: Option<Overlay>,
    frozen_ids: RecentIds,
    flushed: StoreSnapshot,
}

/// A store that has to be replaced with a peer's before it is used.
pub struct DamagedStore {
    pub cause: String,
    /// Its last flush, if that could be opened.
    pub remains: Option<StoreSnapshot>,
}

/// Keys that start with byte 0 are reserved for storage and replication. Methods that return no
/// `Result` panic on a storage failure.
pub struct Store {
    overlay: Overlay,
    recent_ids: RecentIds,
    fingerprint_key: FingerprintKey,
    unflushed_bytes: usize,
    /// As of the next flush.
    archive_start: u64,
    lower_layers: Arc<RwLock<LowerLayers>>,
    /// Each `FlushJob` holds a clone.
    flush_token: Arc<()>,
    generation: Arc<Generation>,
}

impl Store {
    /// Opens the store at its last flush, which is durable when this returns. It may be empty.
    pub fn open(directory: &DataDirectory) -> Result<Self> {
        Self::open_with_settings(directory, StoreSettings::default())
    }

    pub fn open_with_settings(directory: &DataDirectory, settings: StoreSettings) -> Result<Self> {
        StateDirectory::open(directory, settings)?
            .open_current_generation(|| Ok(false))
            .map(Self::from_generation)
    }

    /// Like [`Self::open`], for a caller with peers. If the store is corrupt, or a corruption stopped
    /// the previous process, it returns an empty substitute, which the next start does not open. The
    /// damaged files stay until an import is committed.
    ///
    /// A store without a flush looks like one that has lost its tables. It is corrupt if
    /// `requires_flush`, which is called before any file is removed.
    pub fn open_or_substitute(
        directory: &DataDirectory,
        requires_flush: impl FnOnce() -> Result<bool>,
    ) -> Result<(Self, Option<DamagedStore>)> {
        let directory = StateDirectory::open(directory, StoreSettings::default())?;
        let opened = directory.open_current_generation(requires_flush).and_then(|generation| {
            generation.get_tracker().read_marker().map(|()| Self::from_generation(generation))
        });
        let damaged = match opened {
            Ok(store) => {
                let snapshot = store.get_flushed_snapshot();
                let cause = snapshot.watch_damage().borrow().rebuild_cause.clone();
                let Some(cause) = cause else { return Ok((store, None)) };
                DamagedStore { cause, remains: Some(snapshot) }
            }
            Err(error @ StorageError::Corrupt { .. }) => {
                DamagedStore { cause: error.to_string(), remains: None }
            }
            Err(error) => return Err(error),
        };
        Ok((Self::from_generation(directory.create_generation()?), Some(damaged)))
    }

    pub(crate) fn from_generation(generation: Arc<Generation>) -> Self {
        let archive_start = generation.get_tracker().get_archive_start();
        let flushed = generation.get_snapshot(archive_start..generation.archive.get_length());
        flushed.publish_cold_totals();
        let fingerprint_key = flushed.id_runs.key;
        let layers = LowerLayers { frozen: None, frozen_ids: RecentIds::default(), flushed };
        let (lower_layers, flush_token) = (Arc::new(RwLock::new(layers)), Arc::new(()));
        Self {
            overlay: Overlay::default(),
            recent_ids: RecentIds::default(),
            fingerprint_key,
            unflushed_bytes: 0,
            archive_start,
            lower_layers,
            flush_token,
            generation,
        }
    }

    pub fn get(&self, key: &[u8]) -> Option<Value> {
        self.generation.get_tracker().stop_on_failure(self.try_get(key))
    }

    /// [`Self::get`] for a caller that reports a storage failure.
    pub fn try_get(&self, key: &[u8]) -> Result<Option<Value>> {
        if let Some(value) = self.overlay.get(key) {
            return Ok(value);
        }
        let layers = self.lower_layers.read();
        match layers.frozen.as_ref().and_then(|frozen| frozen.get(key)) {
            Some(value) => Ok(value),
            None => layers.flushed.try_get(key),
        }
    }

    /// Iterates over the range as of the last flush, in ascending key order.
    pub fn iterate_flushed(
        &self,
        start: &[u8],
        end_exclusive: &[u8],
    ) -> impl Iterator<Item = Result<(Value, Value)>> + use<> {
        let range = (Bound::Included(start), Bound::Excluded(end_exclusive));
        self.get_flushed_snapshot().tables.iterate_range(range, Direction::Ascending)
    }

    /// `key` has 1 to `MAX_KEY_BYTES` bytes, and `value` at most `MAX_VALUE_BYTES`.
    pub fn put(&mut self, key: &[u8], value: &[u8]) {
        self.open_writer(key.first().copied().unwrap_or(0)).put(key, value);
    }

    pub fn delete(&mut self, key: &[u8]) {
        self.open_writer(key.first().copied().unwrap_or(0)).delete(key);
    }

    /// Writes `entries`, whose keys start with `prefix` and ascend strictly, on another thread if
    /// `estimated_cost` is high, while `work` makes other changes. `work` must neither use such keys nor
    /// freeze the store.
    pub(crate) fn write_run_beside<T>(
        &mut self,
        prefix: u8,
        entries: impl Iterator<Item = RunEntry> + Send,
        estimated_cost: Duration,
        work: impl FnOnce(&mut Self) -> T,
    ) -> T {
        let mut overlay = std::mem::take(self.overlay.open_table(prefix));
        let runs = overlay.open_runs();
        let initial_bytes = runs.count_bytes();
        let (output, ()) =
            join_computations(estimated_cost, || work(self), || runs.push_run(entries.collect()));
        self.unflushed_bytes = self.unflushed_bytes + runs.count_bytes() - initial_bytes;
        let placeholder = std::mem::replace(self.overlay.open_table(prefix), overlay);
        assert!(placeholder.is_empty(), "work wrote a key with prefix {prefix}");
        output
    }

    /// Adds pairs that the index lacks, for [`StoreView::find_transfer_id`]. Each location is below
    /// `u64::MAX` and above all earlier ones. `time_ms` is when the operations executed.
    ///
    /// If `estimated_cost` is high, that happens on another thread while `work` makes other changes.
    /// `work` does not see the new pairs, and must not truncate the index or freeze the store.
    pub fn insert_transfer_ids_beside<T>(
        &mut self,
        ids: impl ExactSizeIterator<Item = (Address, TransferId, u64)> + Send,
        time_ms: u64,
        estimated_cost: Duration,
        work: impl FnOnce(&mut Self) -> T,
    ) -> T {
        let (key, mut recent_ids) = (self.fingerprint_key, self.recent_ids.clone());
        self.unflushed_bytes += ids.len() * RecentIds::ENTRY_BYTES;
        let insert_ids = || {
            let entries = ids
                .map(|(sender, id, location)| (key.compute_fingerprint(sender, id), id, location));
            recent_ids.insert_entries(&Vec::from_iter(entries), time_ms);
        };
        let (output, ()) = join_computations(estimated_cost, || work(self), insert_ids);
        self.recent_ids = recent_ids;
        output
    }

    /// Removes the transfer ids whose locations are `location_end` or higher.
    pub fn truncate_transfer_ids(&mut self, location_end: u64) {
        self.recent_ids.truncate_locations(location_end);
    }

    /// Returns the first `limit` entries of the range in ascending key order.
    pub fn scan(&self, start: &[u8], end_exclusive: &[u8], limit: usize) -> Vec<(Key, Value)> {
        self.stop_on_failure(self.get_view().scan(start, end_exclusive, limit))
    }

    /// Returns the current contents, without IO or a copy. Later writes do not change them.
    pub fn get_view(&self) -> StoreView {
        self.build_view(Overlay::clone)
    }

    /// [`Self::get_view`] for reading only the keys that start with `prefix`. While a view exists, a write
    /// to one of its tables starts a new layer.
    pub fn get_table_view(&self, prefix: u8) -> StoreView {
        self.build_view(|overlay| overlay.select_table(prefix))
    }

    fn build_view(&self, copy_overlay: impl Fn(&Overlay) -> Overlay) -> StoreView {
        let LowerLayers { frozen, frozen_ids, flushed } = self.lower_layers.read().clone();
        StoreView {
            overlay: copy_overlay(&self.overlay),
            frozen: frozen.unwrap_or_default(),
            recent_ids: self.recent_ids.clone(),
            frozen_ids,
            flushed,
            shared_archive: None,
        }
    }

    /// For a read of a view without which the state cannot advance. Panics on a failure.
    #[track_caller]
    pub fn stop_on_failure<T>(&self, result: Result<T>) -> T {
        self.generation.get_tracker().stop_on_failure(result)
    }

    /// Appends `bytes`, at most `MAX_RECORD_BYTES`, to the archive.
    pub fn append_record(&mut self, bytes: &[u8]) -> RecordLocation {
        self.unflushed_bytes += size_of::<RecordLocation>() + bytes.len();
        self.generation.get_tracker().stop_on_failure(self.generation.archive.append_record(bytes))
    }

    /// Gives up the records before the one at `location`. Their disk space is freed once a flush
    /// has made this durable, and no earlier snapshot, view or reader is left.
    pub fn discard_archive_before(&mut self, location: RecordLocation) {
        self.advance_archive_start(location.offset);
    }

    pub(crate) fn advance_archive_start(&mut self, offset: u64) {
        self.archive_start = self.archive_start.max(offset);
        self.put(ARCHIVE_START_KEY, &self.archive_start.to_le_bytes());
    }

    /// Returns the part of the archive that is in files after the next flush.
    pub fn get_local_offsets(&self) -> Range<u64> {
        self.archive_start..self.generation.archive.get_length()
    }

    /// The reader sees every record of this store, later ones included. After a snapshot replaces
    /// the store, get a new reader: the old one sees no newer record and keeps the old files.
    pub fn get_archive(&self) -> ArchiveReader {
        self.lower_layers.read().flushed.get_archive()
    }

    /// Returns the overlay's approximate memory plus the bytes appended since the last `freeze`.
    pub fn get_unflushed_bytes(&self) -> usize {
        self.unflushed_bytes
    }

    /// Returns whether the last `FlushJob` has not finished.
    pub fn is_flushing(&self) -> bool {
        Arc::strong_count(&self.flush_token) > 1
    }

    /// Keeps appended records in memory until [`Self::end_write_deferral`], so that no change of the store
    /// waits for a write to the disk. Returns `false`, and does nothing, while a flush or a write is due.
    pub fn try_defer_writes(&mut self) -> bool {
        // A flush holds the archive's lock while it writes.
        !self.is_flushing() && self.generation.archive.set_write_deferral(true)
    }

    pub fn end_write_deferral(&mut self) {
        self.generation.archive.set_write_deferral(false);
    }

    /// Captures all writes so far for one atomic flush, without IO. The store stays usable.
    ///
    /// # Panics
    /// If the previous job has not run to its end.
    pub fn freeze(&mut self) -> FlushJob {
        assert!(!self.is_flushing(), "freeze was called while a FlushJob exists");
        let archive_length = self.generation.archive.get_length();
        self.put(ARCHIVE_LENGTH_KEY, &archive_length.to_le_bytes());
        self.unflushed_bytes = 0;
        let frozen = std::mem::take(&mut self.overlay);
        let mut layers = self.lower_layers.write();
        let previous = layers.frozen.replace(frozen.clone());
        assert!(previous.is_none(), "the previous FlushJob was dropped before it ran");
        layers.frozen_ids = std::mem::take(&mut self.recent_ids);
        FlushJob {
            frozen,
            archive_offsets: self.archive_start..archive_length,
            lower_layers: self.lower_layers.clone(),
            generation: self.generation.clone(),
            _flush_token: self.flush_token.clone(),
        }
    }

    /// Returns the state of the last durable flush, without IO.
    pub fn get_flushed_snapshot(&self) -> StoreSnapshot {
        self.lower_layers.read().flushed.clone()
    }

    /// Starts to build a replacement for this store, without IO. This store stays usable.
    pub fn begin_import(&self) -> SnapshotImporter {
        self.get_flushed_snapshot().begin_import()
    }

    fn open_writer(&mut self, prefix: u8) -> TableWriter<'_> {
        let overlay = self.overlay.open_table(prefix);
        TableWriter { prefix, overlay, unflushed_bytes: &mut self.unflushed_bytes }
    }
}

#[must_use = "the frozen writes become durable only when the job runs"]
pub struct FlushJob {
    frozen: Overlay,
    archive_offsets: Range<u64>,
    lower_layers: Arc<RwLock<LowerLayers>>,
    generation: Arc<Generation>,
    _flush_token: Arc<()>,
}

impl FlushJob {
    /// Makes the frozen state durable, compacts the tables, and returns that state. It blocks for
    /// at least eight fsyncs, and panics on a storage failure. A corrupt table only postpones the
    /// compaction, and is reported as the store's damage.
    pub fn run(self) -> StoreSnapshot {
        let generation = self.generation.clone();
        let tracker = generation.get_tracker();
        tracker.stop_on_failure(self.run_with(|generation| {
            if tracker.damage.borrow().rebuild_cause.is_some() {
                return Ok(());
            }
            match tracker.observe_result(generation.compact()) {
                Err(StorageError::Corrupt { .. }) => Ok(()),
                result => result,
            }
        }))
    }

    /// [`Self::run`] for a caller that reports a storage failure and then drops the store.
    pub fn try_run(self) -> Result<StoreSnapshot> {
        self.run_with(Generation::compact)
    }

    fn run_with(self, compact: impl FnOnce(&Generation) -> Result<()>) -> Result<StoreSnapshot> {
        let Self { frozen, archive_offsets, lower_layers, generation, _flush_token } = self;
        let publish_tables = || {
            let flushed = generation.get_snapshot(archive_offsets.clone());
            let replacement = LowerLayers {
                frozen: None,
                frozen_ids: RecentIds::default(),
                flushed: flushed.clone(),
            };
            let previous = std::mem::replace(&mut *lower_layers.write(), replacement);
            // Frees the overlay and deletes obsolete table files, outside the lock.
            drop(previous);
            flushed
        };
        // A crash after this sync leaves an archive tail that the next start truncates.
        generation.archive.sync()?;
        let frozen_ids =
            Some(lower_layers.read().frozen_ids.clone()).filter(RecentIds::has_changes);
        let write_runs =
            |ids| generation.id_files.lock().write_changes(&ids, generation.get_tracker());
        let manifest = frozen_ids.map(write_runs).transpose()?.map(Value::from);
        let rows = frozen.iterate_range((Bound::Unbounded, Bound::Unbounded), Direction::Ascending);
        let manifest_row = manifest.map(|value| (MANIFEST_KEY, Some(value)));
        generation.write_batch(&mut rows.merge(manifest_row))?;
        drop(frozen);
        publish_tables();
        compact(&generation)?;
        let flushed = publish_tables();
        generation.id_files.lock().remove_obsolete_files()?;
        generation.archive.free_unpinned_bytes()?;
        generation.parent.remove_unused_generations()?;
        Ok(flushed)
    }
}
