//! [`CommitBatcher`]: makes a follower apply its entries in batches, by telling Raft of commits late.
//!
//! A follower's state only matters once it leads, and a new leader commits and applies its whole log.

use std::time::Duration;

use tokio::time::Instant;

use crate::types::LogId;

/// Bounds what a new leader has to apply, and keeps a batch within the log's cache.
const MAX_HELD_BYTES: usize = 96 << 10;
const SUSPENSION_TIME: Duration = Duration::from_secs(3);

pub(crate) struct CommitBatcher {
    interval: Duration,
    released_id: Option<LogId>,
    next_release_time: Instant,
    suspended_until: Instant,
    /// Of the entries that have arrived since the last release.
    held_bytes: usize,
}

impl CommitBatcher {
    pub fn new(interval: Duration, now: Instant) -> Self {
        Self {
            interval,
            released_id: None,
            next_release_time: now,
            suspended_until: now,
            held_bytes: 0,
        }
    }

    /// Takes a request's `committed_id` and the size of its entries, and returns the id for Raft.
    pub fn filter_commit(
        &mut self,
        committed_id: Option<LogId>,
        entry_bytes: usize,
        now: Instant,
    ) -> Option<LogId> {
        self.held_bytes += entry_bytes;
        let is_due = now >= self.next_release_time
            || now < self.suspended_until
            || self.held_bytes >= MAX_HELD_BYTES;
        if is_due && committed_id > self.released_id {
            // This request's own entries are usually not committed yet.
            (self.released_id, self.held_bytes) = (committed_id, entry_bytes);
            self.next_release_time = now + self.interval;
        }
        self.released_id.min(committed_id)
    }

    /// Holds nothing back for a while, because something waits for the applied state.
    pub fn suspend_batching(&mut self, now: Instant) {
        self.suspended_until = now + SUSPENSION_TIME;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_commit_is_held_until_the_interval_or_the_byte_limit_or_a_suspension() {
        let start = Instant::now();
        let mut batcher = CommitBatcher::new(Duration::from_millis(500), start);
        // Each row has the time, the entry's size, and the index that is expected to be released.
        let rows = [
            (0, 10, 0),
            (499, 10, 0),
            (500, 10, 2),
            (501, MAX_HELD_BYTES, 3),
            (502, 0, 4),
            (503, 10, 4),
        ];
        for (index, (time_ms, entry_bytes, expected_index)) in (0..).zip(rows) {
            let now = start + Duration::from_millis(time_ms);
            let released_id =
                batcher.filter_commit(Some(LogId { term: 1, index }), entry_bytes, now);
            assert_eq!(released_id.unwrap().index, expected_index, "at {time_ms} ms");
        }
        batcher.suspend_batching(start);
        let committed_id = Some(LogId { term: 1, index: 9 });
        assert_eq!(batcher.filter_commit(committed_id, 0, start), committed_id);
        assert_eq!(batcher.filter_commit(None, 0, start), None);
    }
}
