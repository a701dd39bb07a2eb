//! [`CommitBatcher`]: makes a follower apply its entries in batches, by telling Raft of commits late.
//!
//! A follower's state only matters once it leads, and a new leader commits and applies its whole log.

use std::time::Duration;

use tokio::time::Instant;

use crate::types::LogId;

/// Bounds what a new leader has to apply, and keeps a batch within the log's cache.
const MAX_HELD_BYTES: usize = 96 << 10;
const SUSPENSION_TIME: Duration = Duration::from_secs(3);
/// When a whole host restarts, its leaders replay their logs first. A follower waits for at most this long.
const MAX_REPLAY_DELAY: Duration = Duration::from_secs(5);

pub(crate) struct CommitBatcher {
    interval: Duration,
    released_id: Option<LogId>,
    next_release_time: Instant,
    suspended_until: Instant,
    /// Of the entries that have arrived since the last release.
    held_bytes: usize,
    first_commit_time: Option<Instant>,
}

impl CommitBatcher {
    pub fn new(interval: Duration, now: Instant) -> Self {
        Self {
            interval,
            released_id: None,
            next_release_time: now,
            suspended_until: now,
            held_bytes: 0,
            first_commit_time: None,
        }
    }

    /// Takes a request's `committed_id` and the size of its entries, and returns the id for Raft.
    pub fn filter_commit(
        &mut self,
        committed_id: Option<LogId>,
        entry_bytes: usize,
        is_host_congested: bool,
        now: Instant,
    ) -> Option<LogId> {
        self.held_bytes += entry_bytes;
        self.first_commit_time = self.first_commit_time.or(committed_id.map(|_| now));
        let is_replay_delayed = is_host_congested
            && self.released_id.is_none()
            && !self.interval.is_zero()
            && self.first_commit_time.is_some_and(|time| now < time + MAX_REPLAY_DELAY);
        let is_batch_full = now >= self.next_release_time || self.held_bytes >= MAX_HELD_BYTES;
        let is_due = now < self.suspended_until || is_batch_full && !is_replay_delayed;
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
                batcher.filter_commit(Some(LogId { term: 1, index }), entry_bytes, false, now);
            assert_eq!(released_id.unwrap().index, expected_index, "at {time_ms} ms");
        }
        batcher.suspend_batching(start);
        let committed_id = Some(LogId { term: 1, index: 9 });
        assert_eq!(batcher.filter_commit(committed_id, 0, false, start), committed_id);
        assert_eq!(batcher.filter_commit(None, 0, false, start), None);
    }

    #[test]
    fn congestion_delays_only_the_first_commit_and_for_a_bounded_time() {
        let start = Instant::now();
        let list_releases = |rows: &[(u64, bool)]| {
            let mut batcher = CommitBatcher::new(Duration::from_millis(500), start);
            Vec::from_iter((0..).zip(rows).map(|(index, &(time_s, is_congested))| {
                let (id, now) = (LogId { term: 1, index }, start + Duration::from_secs(time_s));
                batcher.filter_commit(Some(id), MAX_HELD_BYTES, is_congested, now) == Some(id)
            }))
        };
        assert_eq!(list_releases(&[(9, true), (13, true), (14, true)]), [false, false, true]);
        assert_eq!(list_releases(&[(0, true), (1, false), (2, true)]), [false, true, true]);
    }
}
