//! [`ApplyJob`]: applies one batch of committed entries, under one lock of the state.

use std::collections::VecDeque;

use openraft::storage::ApplyResponder;

use crate::payload::Proposal;
use crate::raft_types::{Output, Types};
use crate::state::LockedState;
use crate::types::Entry;

/// An entry can take a whole block of the log, so this bounds the log between two flushes.
const MIN_COUNTED_ENTRY_BYTES: usize = 1 << 10;
/// Bounds the work on Raft's thread to about 2 ms. A quiet follower's batch is smaller, and a thread of its
/// own would have to be started for each.
const MAX_INLINE_BATCH_BYTES: usize = 32 << 10;

type PendingEntry = (Entry, Option<ApplyResponder<Types>>);

pub(crate) struct ApplyJob {
    state: Box<dyn LockedState>,
    /// Those that are not applied yet.
    pub entries: VecDeque<PendingEntry>,
    applied: AppliedBatch,
}

#[derive(Default)]
pub(crate) struct AppliedBatch {
    /// What its entries count toward the next flush.
    pub log_bytes: u64,
    /// The store's unflushed bytes after it.
    pub store_bytes: u64,
    pub replies: Vec<(ApplyResponder<Types>, Option<Output>)>,
}

fn count_entry_bytes(entry: &Entry) -> usize {
    entry.get_size_bytes().max(MIN_COUNTED_ENTRY_BYTES)
}

impl ApplyJob {
    pub fn new(state: Box<dyn LockedState>, entries: VecDeque<PendingEntry>) -> Self {
        Self { state, entries, applied: AppliedBatch::default() }
    }

    /// Applies the first entries of a small batch, up to one that may be long. It writes nothing to the disk.
    pub fn apply_inline_entries(&mut self) {
        let batch_bytes: usize =
            self.entries.iter().map(|(entry, _)| count_entry_bytes(entry)).sum();
        if batch_bytes <= MAX_INLINE_BATCH_BYTES
            && self.is_next_entry_short()
            && self.state.get_store().try_defer_writes()
        {
            while self.apply_next_entry() && self.is_next_entry_short() {}
            self.state.get_store().end_write_deferral();
        }
    }

    /// Applies the remaining entries, which blocks, and unlocks the state.
    pub fn finish(mut self) -> AppliedBatch {
        while self.apply_next_entry() {}
        let store_bytes = self.state.get_store().get_unflushed_bytes() as u64;
        AppliedBatch { store_bytes, ..self.applied }
    }

    fn is_next_entry_short(&self) -> bool {
        let proposal = self.entries.front().and_then(|(entry, _)| entry.payload.to_proposal());
        matches!(proposal, Some(Proposal::Command(command)) if self.state.can_apply_inline(&command))
    }

    /// Returns whether there was one.
    fn apply_next_entry(&mut self) -> bool {
        let Some((entry, responder)) = self.entries.pop_front() else { return false };
        self.applied.log_bytes += count_entry_bytes(&entry) as u64;
        let output = entry.payload.to_proposal().map(|it| self.state.apply_proposal(&it));
        self.applied.replies.extend(responder.map(|responder| (responder, output)));
        true
    }
}
