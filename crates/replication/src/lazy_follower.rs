//! [`LazyFollower`]: a commit needs one follower, so the leader sends the other its entries in batches.
//!
//! The follower that acknowledges a new entry first is the eager one. When a commit is late, the
//! lazy one gets its entries at once, and so becomes the eager one if the other has failed. So does one
//! whose host is clearly faster.

use std::pin::pin;
use std::time::Duration;

use buttonwood_runtime::TimerGrid;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout, timeout_at};

use crate::types::LogId;

/// A commit is late after twice the average time, within these limits.
const MIN_COMMIT_TIMEOUT: Duration = Duration::from_millis(10);
const MAX_COMMIT_TIMEOUT: Duration = Duration::from_millis(25);
/// How long both followers are eager after a late commit or a large entry.
const SUSPENSION_TIME: Duration = Duration::from_millis(150);
/// The weight of a new sample in the average is the inverse of this.
const AVERAGE_SAMPLE_COUNT: u32 = 8;
/// From this size on, an entry's bytes cost more than its message and sync, so batching gains little.
const MIN_EAGER_COMMAND_BYTES: usize = 24 << 10;

pub(crate) struct LazyFollower {
    /// Zero makes both followers eager.
    interval: Duration,
    state: Mutex<State>,
    released: Notify,
}

#[derive(Default)]
struct State {
    eager_follower: Option<u8>,
    highest_accepted_id: Option<LogId>,
    suspended_until: Option<Instant>,
    /// A proposal from this time on releases the waiting batch, so that both share their wake-ups.
    early_release_time: Option<Instant>,
    average_commit_time: Duration,
}

impl LazyFollower {
    pub fn new(interval: Duration) -> Self {
        Self { interval, state: Mutex::default(), released: Notify::new() }
    }

    /// Waits until `follower`, which was sent the whole log at `sent_at`, may be sent more.
    pub async fn wait_for_next_batch(&self, follower: u8, sent_at: Instant, grid: &TimerGrid) {
        let (released, now) = (self.released.notified(), Instant::now());
        let is_lazy = {
            let state = self.state.lock();
            state.eager_follower.is_some_and(|eager| eager != follower)
                && state.suspended_until.is_none_or(|time| time <= now)
        };
        if is_lazy && now < sent_at + self.interval {
            self.state.lock().early_release_time = Some(sent_at + self.interval * 3 / 4);
            _ = timeout_at(grid.round_deadline(sent_at, self.interval), released).await;
        }
    }

    pub fn record_acceptance(&self, follower: u8, accepted_id: Option<LogId>) {
        let mut state = self.state.lock();
        if accepted_id > state.highest_accepted_id {
            state.highest_accepted_id = accepted_id;
            if state.eager_follower.replace(follower) != Some(follower) {
                self.released.notify_waiters();
            }
        }
    }

    /// Makes both followers eager for [`SUSPENSION_TIME`].
    pub fn suspend_batching(&self) {
        self.state.lock().suspended_until = Some(Instant::now() + SUSPENSION_TIME);
        self.released.notify_waiters();
    }

    /// Lets `follower` compete for being the eager one, unless it is.
    pub fn favor_follower(&self, follower: u8) {
        if self.state.lock().eager_follower != Some(follower) {
            self.suspend_batching();
        }
    }

    /// Runs the `proposal` of a command, and suspends batching if that is large or its commit late.
    pub async fn watch_proposal<T>(
        &self,
        command_bytes: usize,
        proposal: impl Future<Output = T>,
    ) -> T {
        if self.interval.is_zero() || command_bytes >= MIN_EAGER_COMMAND_BYTES {
            self.suspend_batching();
            return proposal.await;
        }
        let (started_at, mut proposal) = (Instant::now(), pin!(proposal));
        if self.state.lock().early_release_time.take_if(|time| *time <= started_at).is_some() {
            self.released.notify_waiters();
        }
        let limit = (2 * self.state.lock().average_commit_time)
            .clamp(MIN_COMMIT_TIMEOUT, MAX_COMMIT_TIMEOUT);
        let output = match timeout(limit, &mut proposal).await {
            Ok(output) => output,
            Err(_) => {
                self.suspend_batching();
                proposal.await
            }
        };
        let average = &mut self.state.lock().average_commit_time;
        let sample = started_at.elapsed().min(MAX_COMMIT_TIMEOUT);
        *average = (*average * (AVERAGE_SAMPLE_COUNT - 1) + sample) / AVERAGE_SAMPLE_COUNT;
        output
    }
}
