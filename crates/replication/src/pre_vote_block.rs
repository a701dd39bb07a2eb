//! Keeps a new election from superseding one that is waiting for a slow disk.
//!
//! An election needs two syncs in a row, the candidate's and a voter's, and openraft's timer starts
//! the next one after a fixed time. Each of those begins with a pre-vote, so a replica neither sends
//! nor grants pre-votes while it syncs a vote. Refusing a pre-vote affects
//! only liveness. With a healthy disk the block lasts for milliseconds.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

pub(crate) struct PreVoteBlock {
    max_extension: Duration,
    /// `None` while a vote is being synced.
    end_time: Mutex<Option<Instant>>,
}

impl PreVoteBlock {
    pub fn new(max_extension: Duration) -> Self {
        Self { max_extension, end_time: Mutex::new(Some(Instant::now())) }
    }

    pub fn is_active(&self) -> bool {
        self.end_time.lock().is_none_or(|end_time| Instant::now() < end_time)
    }

    /// Blocks pre-votes while `sync` makes a vote durable. The election timer has been running
    /// meanwhile, so the block then lasts as long again, at most `max_extension`, for the winner's
    /// first heartbeat to arrive. openraft makes one call at a time, and cancels none while it runs.
    pub async fn run_vote_sync<T>(&self, sync: impl Future<Output = T>) -> T {
        let started_at = Instant::now();
        *self.end_time.lock() = None;
        let result = sync.await;
        let extension = started_at.elapsed().min(self.max_extension);
        *self.end_time.lock() = Some(Instant::now() + extension);
        result
    }
}
