//! [`HistoryFence`]: a running replica's history, and the refusal of requests from any other.

use std::sync::Arc;

use buttonwood_protocol::PublicKey;
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::lineage::compute_fingerprint;
use super::{HistoryChange, HistoryReport, HistoryState};
use crate::log::Log;
use crate::messages::{PeerRequest, Refusal};
use crate::types::LogId;

/// The replica's history does not change while one exists.
pub(crate) struct HistoryGuard {
    _reference: Arc<()>,
}

pub(crate) struct HistoryFence {
    log: Log,
    state: Mutex<HistoryState>,
    /// The last that a peer in this history has recorded. Locked after `state`.
    peer_generation: Mutex<Option<u64>>,
    /// Cloned for each guard, while `state` is locked.
    guard_count: Arc<()>,
    /// Notified when the history has changed, or a peer's has differed.
    pub check_requested: Notify,
}

impl HistoryFence {
    pub fn new(log: Log, state: HistoryState) -> Self {
        log.set_history(&state.stored);
        let (peer_generation, guard_count, check_requested) = Default::default();
        Self { log, state: Mutex::new(state), peer_generation, guard_count, check_requested }
    }

    pub fn get_id(&self) -> u64 {
        self.state.lock().get_id()
    }

    pub fn get_report(&self) -> HistoryReport {
        let state = self.state.lock();
        HistoryReport { state: state.clone(), last_log_id: self.log.get_last_id() }
    }

    pub fn acquire_guard(&self) -> HistoryGuard {
        let _state = self.state.lock();
        HistoryGuard { _reference: self.guard_count.clone() }
    }

    pub fn build_request<T>(&self, body: T) -> PeerRequest<T> {
        let state = self.state.lock();
        let generation = state.stored.history.get_generation();
        PeerRequest { history_id: state.get_id(), generation, leader_note: None, body }
    }

    /// Refuses a `request` of another history. The caller keeps the guard until it has handled the body.
    pub fn admit_request<T>(&self, request: PeerRequest<T>) -> Result<(T, HistoryGuard), Refusal> {
        let (guard, id) = (self.acquire_guard(), self.get_id());
        if request.history_id != id {
            self.check_requested.notify_one();
            return Err(Refusal::OtherHistory(id));
        }
        if request.generation.is_some() {
            *self.peer_generation.lock() = request.generation;
        }
        Ok((request.body, guard))
    }

    /// Returns whether `change` was made. The log stores it before any later entry or vote.
    pub fn apply_change(&self, change: HistoryChange) -> bool {
        let mut state = self.state.lock();
        let is_changed = Arc::strong_count(&self.guard_count) == 1
            && state.apply_change(change, self.log.get_last_id());
        if is_changed {
            *self.peer_generation.lock() = None;
            self.log.set_history(&state.stored);
        }
        is_changed
    }

    pub fn is_irrevocable(&self) -> bool {
        self.state.lock().stored.history.is_irrevocable()
    }

    /// Called before the entry `id` is appended, so that the log stores the mark first.
    pub fn mark_irrevocable(&self, id: LogId) {
        let mut state = self.state.lock();
        state.stored.history.mark_irrevocable(id);
        self.log.set_history(&state.stored);
    }

    pub fn has_run_under(&self, key: &PublicKey) -> bool {
        self.state.lock().stored.history.has_run_under(key)
    }

    /// Records the `keys` of this node's registry if a peer has recorded the same generation. That registry may
    /// precede the recovery, and its last key would then make this history look like a discarded one.
    pub fn adopt_peer_generation(&self, keys: &[PublicKey]) {
        if keys.last().map(compute_fingerprint) == *self.peer_generation.lock() {
            self.record_aggregator_keys(keys);
        }
    }

    /// Called before a leader appends its own irrevocable command, with the `keys` that this was made under.
    pub fn record_aggregator_keys(&self, keys: &[PublicKey]) {
        let mut state = self.state.lock();
        if state.stored.history.record_aggregator_keys(keys) {
            self.log.set_history(&state.stored);
        }
    }

    /// Has no effect, and returns false, if the history has changed since the state had `version`.
    pub fn mark_caught_up(&self, version: u64) -> bool {
        let mut state = self.state.lock();
        state.stored.has_caught_up |= state.version == version;
        self.log.set_history(&state.stored);
        state.version == version
    }
}
