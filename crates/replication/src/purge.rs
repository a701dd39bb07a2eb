//! Purges the log behind the flushed state.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::context::ReplicaContext;
use crate::peers::Peers;
use crate::raft_types::Raft;
use crate::types::{LogId, PerReplica};

/// A follower that is absent for less than this catches up from the log, if `retained_log_bytes`
/// allows. The alternative, a snapshot, carries all of the tables.
const LOG_RETENTION: Duration = Duration::from_secs(60);
/// The log that a connected follower needs is kept up to this multiple of `retained_log_bytes`.
const PINNED_RETENTION_FACTOR: u64 = 16;

/// The last index of the snapshot that is being sent to each follower. openraft would purge the
/// entries after it, and a follower of a busy leader would need one snapshot after another.
#[derive(Default)]
pub(crate) struct LogPins {
    indexes: Mutex<PerReplica<Weak<u64>>>,
    /// The last purge that openraft ordered while this replica was rebuilding its state.
    deferred_purge_id: Mutex<Option<LogId>>,
}

impl LogPins {
    /// Keeps the entries after `index` for `follower` until the result is dropped.
    pub fn pin_entries_after(&self, follower: u8, index: u64) -> Arc<u64> {
        let pin = Arc::new(index);
        self.indexes.lock()[usize::from(follower)] = Arc::downgrade(&pin);
        pin
    }

    fn get_pinned_index(&self, replica: u8) -> Option<u64> {
        self.indexes.lock()[usize::from(replica)].upgrade().map(|index| *index)
    }

    fn get_lowest_index(&self) -> Option<u64> {
        self.indexes.lock().iter().filter_map(|pin| pin.upgrade().map(|index| *index)).min()
    }
}

impl Peers {
    /// Purges the log up to `id`, unless a rebuild needs the entries. openraft delays a purge while
    /// an append is in flight, so it can order one that was requested before the rebuild's pin.
    pub fn purge_or_defer(&self, id: LogId) {
        let mut deferred_id = self.log_pins.deferred_purge_id.lock();
        let is_rebuilding = self.log_pins.get_pinned_index(self.own_index).is_some();
        // An `id` outside the log belongs to an installed snapshot, after which the log restarts.
        if is_rebuilding && self.log.contains_entry(id) {
            *deferred_id = Some(id);
        } else {
            self.log.purge(id);
        }
    }

    /// Runs the purge that a finished rebuild deferred. openraft does not order it again.
    pub fn run_deferred_purge(&self) {
        if let Some(id) = self.log_pins.deferred_purge_id.lock().take() {
            self.log.purge(id);
        }
    }
}

/// After each flush, tells openraft about the new snapshot and purges the log. Ends with Raft.
pub(crate) async fn purge_after_flushes(context: &ReplicaContext, raft: &Raft) {
    let mut flushed = context.flushed.subscribe();
    // The time and the last index of each flush within `LOG_RETENTION`.
    let mut recent_flushes = VecDeque::<(Instant, u64)>::new();
    while flushed.changed().await.is_ok() {
        let Some(flushed_id) = flushed.borrow_and_update().id else { continue };
        recent_flushes.push_back((Instant::now(), flushed_id.index));
        let retained_bytes = context.settings.retained_log_bytes;
        let find_purge_index = |bytes| context.peers.log.find_purge_index(flushed_id.index, bytes);
        let mut purge_index = find_purge_index(retained_bytes);
        while let Some(&(time, index)) = recent_flushes.front()
            && time.elapsed() >= LOG_RETENTION
        {
            recent_flushes.pop_front();
            purge_index = purge_index.max(Some(index));
        }
        let mut limit = find_purge_index(retained_bytes.saturating_mul(PINNED_RETENTION_FACTOR));
        // A rebuild's pin has no byte limit: a flush of a corrupt state cannot replace the entries.
        if let Some(index) = context.peers.log_pins.get_pinned_index(context.peers.own_index) {
            limit = limit.min(Some(index));
        }
        *context.peers.overdue_purge_index.lock() = limit;
        if let Some(pinned_index) = context.peers.log_pins.get_lowest_index() {
            purge_index = purge_index.min(limit.max(Some(pinned_index)));
        }
        if raft.trigger().snapshot().await.is_err() {
            return;
        }
        // openraft limits the purge to the last snapshot that it has finished registering.
        if let Some(index) = purge_index
            && raft.trigger().purge_log(index).await.is_err()
        {
            return;
        }
    }
}
