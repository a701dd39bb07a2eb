//! [`HistoryFence`]: a running replica's history, and the refusal of requests from any other.

use std::sync::Arc;

use buttonwood_protocol::PublicKey;
use parking_lot::Mutex;
use tokio::sync::Notify;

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
    /// Cloned for each guard, while `state` is locked.
    guard_count: Arc<()>,
    /// Notified when the history has changed, or a peer's has differed.
    pub check_requested: Notify,
}

impl HistoryFence {
    pub fn new(log: Log, state: HistoryState) -> Self {
        log.set_history(&state.stored);
        let (guard_count, check_requested) = Default::default();
        Self { log, state: Mutex::new(state), guard_count, check_requested }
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
        PeerRequest { history_id: self.get_id(), leader_note: None, body }
    }

    /// Refuses a `request` of another history. The caller keeps the guard until it has handled the body.
    pub fn admit_request<T>(&self, request: PeerRequest<T>) -> Result<(T, HistoryGuard), Refusal> {
        let (guard, id) = (self.acquire_guard(), self.get_id());
        if request.history_id != id {
            self.check_requested.notify_one();
            return Err(Refusal::OtherHistory(id));
        }
        Ok((request.body, guard))
    }

    /// Returns whether `change` was made. The log stores it before any later entry or vote.
    pub fn apply_change(&self, change: HistoryChange) -> bool {
        let mut state = self.state.lock();
        let is_changed = Arc::strong_count(&self.guard_count) == 1
            && state.apply_change(change, self.log.get_last_id());
        if is_changed {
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

    /// Called before entries are appended, with the `keys` of this node's registry.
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
