//! The Raft log: entries and hard state in preallocated segment files.
//!
//! A change is visible at once and queued for the writer task, which makes everything queued
//! durable with one write and one `fdatasync`. Truncations and purges change only memory; after
//! a restart their entries may be back, which is a state that the replica has been in before.

#[cfg(feature = "fuzzing")]
pub mod fuzzing;
mod index;
mod reader;
mod record;
mod recovery;
mod scan;
mod segment;
#[cfg(test)]
mod tests;
mod writer;

use std::io;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use buttonwood_runtime::{Host, WriteRing};
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::{Notify, oneshot};
use tokio::time::Instant;

use self::index::Index;
use self::record::Record;
pub(crate) use self::recovery::{RecoveryScope, inspect_log};
pub(crate) use self::scan::LogScan;
use self::segment::Location;
use self::writer::{SealedSegment, SegmentPool, run_writer};
use crate::gate::Report;
use crate::history::StoredHistory;
use crate::types::{Entry, HardState, LogId, Vote, get_next_index};
use crate::watermark::Watermark;

/// A write and sync that takes longer has stalled.
pub(crate) const SYNC_STALL_TIME: Duration = Duration::from_millis(400);

/// What the writer has yet to take. On a follower, the leader's window of appends in flight
/// bounds it.
#[derive(Default)]
struct Batch {
    records: Vec<Record>,
    size_bytes: u64,
    needs_new_segment: bool,
    /// A crash leaves all of `records` or none. It requires `needs_new_segment`.
    is_atomic: bool,
    /// Called once `records` and everything before them is durable.
    callbacks: Vec<Box<dyn FnOnce() + Send>>,
}

struct State {
    index: Index,
    /// Until Raft starts, the entries on the other side of a gap that recovery has found.
    alternative_index: Option<Index>,
    /// Until Raft starts, the entries between two such gaps.
    fragments: Vec<Index>,
    hard_state: HardState,
    history: Option<StoredHistory>,
    batch: Batch,
    /// Of the last record that was written.
    last_location: Option<Location>,
    has_writer: bool,
    /// The writer takes it for each write.
    write_ring: Option<WriteRing>,
    watermark: Option<Arc<Watermark>>,
    /// `None` unless a batch is being written.
    sync_started_at: Option<Instant>,
    last_sync_duration: Duration,
}

impl State {
    fn queue_entries(&mut self, entries: impl IntoIterator<Item = Entry>) {
        for entry in entries {
            let previous_id = self.index.get_last_id();
            self.index.push_unwritten(entry.clone());
            self.batch.size_bytes += entry.get_size_bytes() as u64;
            self.batch.records.push(Record::Entry { previous_id, entry });
        }
    }
}

struct Shared {
    host: Host,
    state: Mutex<State>,
    batch_queued: Notify,
    sync_stalled: Notify,
}

#[derive(Clone)]
pub(crate) struct Log(Arc<Shared>);

/// Releases everyone who waits for a sync when the writer task is dropped.
struct WriterGuard(Log);

impl Drop for WriterGuard {
    fn drop(&mut self) {
        let mut state = self.0.0.state.lock();
        state.has_writer = false;
        state.batch.callbacks.clear();
    }
}

impl Log {
    /// Opens the log in the existing `directory`, and returns it with its writer task, which the
    /// caller must run. `flushed_id` is the last entry in the flushed state.
    pub async fn open(
        host: Host,
        directory: PathBuf,
        flushed_id: Option<LogId>,
        scope: RecoveryScope,
    ) -> io::Result<(Self, impl Future<Output = ()> + Send + 'static)> {
        let (file_system, path) = (host.get_file_system().clone(), directory.clone());
        let random = host.clone();
        let recover = move || {
            recovery::rewrite_cached_segment(&*file_system, &path)?;
            let recovered = recovery::recover_log(&*file_system, &path, flushed_id, scope)?;
            let salt = recovered.salt.unwrap_or_else(|| random.get_random_u64());
            recovery::save_salt(&*file_system, &path, salt);
            io::Result::Ok((recovered, salt))
        };
        let (recovered, salt) = host.run_blocking(recover).await?;

        // Writing continues in a new segment, so the remains of a torn write are never extended.
        let sequence = recovered.segments.last().map_or(0, |segment| segment.sequence + 1);
        let mut pool = SegmentPool { host: host.clone(), directory, sealed: recovered.segments };
        let hard_state_sequence = recovered.hard_state_sequence;
        let is_empty = move |segment: &SealedSegment| {
            segment.end_index == 0
                && !segment.has_unreadable_blocks
                && Some(segment.sequence) != hard_state_sequence
        };
        let segment = pool.plan_allocation(sequence, 0, segment::Filling::Zeros, is_empty).await?;

        let has_gap = recovered.detached_index.is_some();
        let state = Mutex::new(State {
            index: recovered.index,
            alternative_index: recovered.detached_index,
            fragments: if has_gap { recovered.fragments } else { Vec::new() },
            hard_state: recovered.hard_state,
            history: recovered.history,
            batch: Batch::default(),
            last_location: None,
            has_writer: true,
            write_ring: None,
            watermark: None,
            sync_started_at: None,
            last_sync_duration: Duration::ZERO,
        });
        let log = Self(Arc::new(Shared {
            host,
            state,
            batch_queued: Notify::new(),
            sync_stalled: Notify::new(),
        }));
        let guard = WriterGuard(log.clone());
        Ok((log, async move { run_writer(&guard.0, pool, segment, salt).await }))
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.0.state.lock()
    }

    async fn take_batch(&self) -> Batch {
        self.0.batch_queued.notified().await;
        let mut state = self.lock_state();
        let mut batch = std::mem::take(&mut state.batch);
        if let Some(watermark) = state.watermark.clone() {
            // It precedes every callback that lets the replica acknowledge, vote or answer a probe.
            let report = Report::new(&state.hard_state, state.index.get_last_id());
            batch.callbacks.insert(0, Box::new(move || watermark.record_sync(report)));
        }
        batch
    }

    /// From now on, writes small batches through io_uring if the system allows that.
    pub fn enable_write_ring(&self) {
        if self.0.host.get_file_system().is_native() {
            let ring = WriteRing::create().inspect_err(
                |error| tracing::info!(%error, "io_uring is unavailable; a thread writes the log"),
            );
            self.lock_state().write_ring = ring.ok();
        }
    }

    /// From now on, records in `watermark` what each sync has made durable.
    pub fn record_watermarks(&self, watermark: Option<Arc<Watermark>>) {
        self.lock_state().watermark = watermark;
        self.0.batch_queued.notify_one();
    }

    /// Returns how long the running sync has taken so far, or zero.
    pub fn get_sync_age(&self) -> Duration {
        self.lock_state().sync_started_at.map_or(Duration::ZERO, |time| time.elapsed())
    }

    /// Returns the longer of the running sync and the last one.
    pub fn estimate_sync_duration(&self) -> Duration {
        self.get_sync_age().max(self.lock_state().last_sync_duration)
    }

    /// Returns once a sync has reached `SYNC_STALL_TIME`, possibly before this call. It has one caller.
    pub async fn wait_for_stall(&self) {
        self.0.sync_stalled.notified().await;
    }

    pub fn get_hard_state(&self) -> HardState {
        self.read_hard_state(HardState::clone)
    }

    pub fn get_vote(&self) -> Option<Vote> {
        self.read_hard_state(|state| state.vote)
    }

    pub fn read_hard_state<T>(&self, read: impl FnOnce(&HardState) -> T) -> T {
        read(&self.lock_state().hard_state)
    }

    /// Returns the id of the last entry, whether or not it is durable.
    pub fn get_last_id(&self) -> Option<LogId> {
        self.lock_state().index.get_last_id()
    }

    pub fn get_purged_id(&self) -> Option<LogId> {
        self.lock_state().index.get_purged_id()
    }

    /// Changes the hard state, and queues it for writing if it differs.
    pub fn update_hard_state(&self, update: impl FnOnce(&mut HardState)) {
        let mut state = self.lock_state();
        let mut hard_state = state.hard_state.clone();
        update(&mut hard_state);
        if hard_state != state.hard_state {
            state.hard_state = hard_state.clone();
            state.batch.records.push(Record::HardState(Box::new(hard_state)));
            self.0.batch_queued.notify_one();
        }
    }

    /// Returns `None` for an empty log, and for one of a release without histories.
    pub fn get_history(&self) -> Option<StoredHistory> {
        self.lock_state().history.clone()
    }

    /// Changes the history, and queues it for writing if it differs.
    pub fn set_history(&self, history: &StoredHistory) {
        let mut state = self.lock_state();
        if state.history.as_ref() != Some(history) {
            state.history = Some(history.clone());
            state.batch.records.push(Record::History(Box::new(history.clone())));
            self.0.batch_queued.notify_one();
        }
    }

    /// Appends `entries`, and calls `on_synced` once they and all earlier changes are durable.
    pub fn append_entries(
        &self,
        entries: impl IntoIterator<Item = Entry>,
        on_synced: impl FnOnce() + Send + 'static,
    ) {
        let mut state = self.lock_state();
        state.queue_entries(entries);
        if state.has_writer {
            state.batch.callbacks.push(Box::new(on_synced));
        }
        self.0.batch_queued.notify_one();
    }

    /// Before Raft starts, durably extends the log backwards by `entries`, which follow `previous_id`
    /// and end with the last purged entry. It writes the whole log again, atomically.
    pub async fn prepend_entries(
        &self,
        previous_id: Option<LogId>,
        mut entries: Vec<Entry>,
    ) -> io::Result<()> {
        assert_eq!(entries.last().map(|entry| entry.id), self.get_purged_id());
        entries.extend(self.read_entries(0..u64::MAX, usize::MAX).await);
        {
            let mut state = self.lock_state();
            state.index = Index::new(previous_id);
            (state.batch.needs_new_segment, state.batch.is_atomic) = (true, true);
            state.queue_entries(entries);
        }
        self.wait_until_synced().await
    }

    /// Waits until all earlier changes are durable. Fails only if the replica is stopping.
    pub async fn wait_until_synced(&self) -> io::Result<()> {
        let (sender, receiver) = oneshot::channel();
        self.append_entries([], move || _ = sender.send(()));
        receiver.await.map_err(|_| io::Error::other("the log's writer has stopped"))
    }

    /// Continues in a new segment. Once that is synced, the earlier ones hold nothing but entries
    /// that a restart needs.
    pub fn start_new_segment(&self) {
        self.rewrite_hard_state(true);
    }

    /// Causes a write and a sync, although nothing has changed.
    pub fn rewrite_hard_state(&self, needs_new_segment: bool) {
        let State { batch, hard_state, .. } = &mut *self.lock_state();
        batch.needs_new_segment |= needs_new_segment;
        batch.records.push(Record::HardState(Box::new(hard_state.clone())));
        self.0.batch_queued.notify_one();
    }

    /// Fails if the log's directory has been deleted or replaced since the last write. Blocks.
    pub fn check_directory(&self) -> io::Result<()> {
        let location = self.lock_state().last_location.clone();
        let file_system = &**self.0.host.get_file_system();
        location.map_or(Ok(()), |location| location.segment.check_path(file_system).map(drop))
    }

    /// Right after the opening, makes the entries that follow a gap the log, if there are any. Returns
    /// the id that precedes them, up to which the state must be rebuilt.
    pub fn adopt_detached_entries(&self) -> Option<LogId> {
        let State { index, alternative_index, .. } = &mut *self.lock_state();
        std::mem::swap(index, alternative_index.as_mut()?);
        index.get_purged_id()
    }

    /// Undoes [`Self::adopt_detached_entries`], and returns whether that changed the log.
    pub fn discard_detached_entries(&self) -> bool {
        let State { index, alternative_index, .. } = &mut *self.lock_state();
        alternative_index.take().map(|connected| *index = connected).is_some()
    }

    /// Returns whether the start has found a gap, and the log has yet to be connected to a state.
    pub fn has_gap(&self) -> bool {
        self.lock_state().alternative_index.is_some()
    }

    /// Returns the index below which no entry is needed. While the log has a gap, all are.
    fn get_first_needed_index(&self) -> u64 {
        if self.has_gap() { 0 } else { get_next_index(self.get_purged_id()) }
    }

    /// Returns the consecutive entries that end with `last_id`, on whichever side of a gap they are,
    /// and the id that precedes them. Returns `None` if that entry is missing, or any is unreadable.
    pub async fn read_fragment(&self, last_id: LogId) -> Option<(Option<LogId>, Vec<Entry>)> {
        let (previous_id, (locations, cached)) = {
            let State { index, alternative_index, fragments, .. } = &*self.lock_state();
            let mut indexes = alternative_index.iter().chain(fragments).chain([index]);
            let index = indexes.find(|index| index.contains_entry(last_id))?;
            (index.get_purged_id(), index.select_entries(0..last_id.index + 1, usize::MAX))
        };
        let mut entries =
            self.0.host.run_blocking(move || read_locations(&locations)).await.ok()?;
        entries.extend(cached);
        Some((previous_id, entries))
    }

    /// Before Raft starts, does what recovery would have done with the state at `flushed_id`.
    pub fn adopt_flushed_state(&self, flushed_id: Option<LogId>) {
        let mut state = self.lock_state();
        (state.alternative_index, state.fragments) = (None, Vec::new());
        state.index.restart_unless_containing(flushed_id);
    }

    pub fn truncate_after(&self, id: Option<LogId>) {
        self.lock_state().index.truncate(get_next_index(id));
    }

    /// See [`Index::list_term_ends`].
    pub fn list_term_ends(&self, max_count: usize) -> Vec<LogId> {
        self.lock_state().index.list_term_ends(max_count)
    }

    pub fn contains_entry(&self, id: LogId) -> bool {
        self.lock_state().index.contains_entry(id)
    }

    /// Removes the entries up to and including `id`, which the flushed state must contain.
    pub fn purge(&self, id: LogId) {
        self.lock_state().index.purge(id);
    }

    /// See [`Index::find_purge_index`].
    pub fn find_purge_index(&self, end_index: u64, retained_bytes: u64) -> Option<u64> {
        self.lock_state().index.find_purge_index(end_index, retained_bytes)
    }

    /// Returns the entries in `range` that the log holds, up to `max_bytes` but at least one.
    ///
    /// Panics if a record has become corrupt since the start. The next start recovers from that.
    pub async fn read_entries(&self, range: Range<u64>, max_bytes: usize) -> Vec<Entry> {
        let (locations, cached) = self.lock_state().index.select_entries(range, max_bytes);
        if locations.is_empty() {
            return cached;
        }
        let result = self.0.host.run_blocking(move || read_locations(&locations)).await;
        let mut entries = result.unwrap_or_else(|error| panic!("cannot read the log: {error}"));
        entries.extend(cached);
        entries
    }
}

/// Reads each run of adjacent records with one call.
fn read_locations(locations: &[Location]) -> io::Result<Vec<Entry>> {
    let mut entries = Vec::with_capacity(locations.len());
    let are_adjacent = |first: &Location, second: &Location| {
        first.segment.sequence == second.segment.sequence && first.range.end == second.range.start
    };
    for run in locations.chunk_by(are_adjacent) {
        let records =
            run[0].segment.read_records(run[0].range.start..run[run.len() - 1].range.end)?;
        entries.extend(records.into_iter().filter_map(|record| match record {
            Record::Entry { entry, .. } => Some(entry),
            Record::HardState(_) | Record::History(_) | Record::Padding { .. } => None,
        }));
    }
    Ok(entries)
}
