//! Bounds the rate of a client's retries to an overloaded chain by the rate of its successful calls.
//!
//! Without it, retries grow with the backlog, until refusing them is all that the servers do. A call
//! that finds the budget empty waits its turn: to fail it would leave a payment's outcome unknown.

use std::time::Duration;

use tokio::sync::{Mutex, Semaphore};
use tokio::time::timeout;

/// It equals a client's queue at a sequencer: with fewer, a backlog drains slower than the chain can
/// settle it.
const MAX_BURST_RETRIES: usize = 32_768;
/// Above 1, so that the rate of retries grows again after an outage.
const RETRIES_PER_SUCCESS: usize = 2;
/// An empty budget allows one retry in this time.
const MIN_RETRY_INTERVAL: Duration = Duration::from_millis(10);

pub(crate) struct RetryBudget {
    retries: Semaphore,
    /// Held by the first call that waits.
    turn: Mutex<()>,
}

impl Default for RetryBudget {
    fn default() -> Self {
        Self { retries: Semaphore::new(MAX_BURST_RETRIES), turn: Mutex::default() }
    }
}

impl RetryBudget {
    pub fn record_success(&self) {
        if self.retries.available_permits() < MAX_BURST_RETRIES {
            self.retries.add_permits(RETRIES_PER_SUCCESS);
        }
    }

    /// Returns in the order of the calls.
    pub async fn wait_for_retry(&self) {
        let _turn = self.turn.lock().await;
        if let Ok(Ok(retry)) = timeout(MIN_RETRY_INTERVAL, self.retries.acquire()).await {
            retry.forget();
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::Instant;

    use super::*;

    async fn time_retries(budget: &RetryBudget, retry_count: usize) -> Duration {
        let start = Instant::now();
        futures::future::join_all((0..retry_count).map(|_| budget.wait_for_retry())).await;
        start.elapsed()
    }

    #[tokio::test(start_paused = true)]
    async fn retries_beyond_the_burst_follow_the_successes_or_the_minimum_rate() {
        let budget = RetryBudget::default();
        (0..100).for_each(|_| budget.record_success());
        assert_eq!(time_retries(&budget, MAX_BURST_RETRIES).await, Duration::ZERO);
        assert_eq!(time_retries(&budget, 50).await, 50 * MIN_RETRY_INTERVAL);
        (0..100).for_each(|_| budget.record_success());
        assert_eq!(time_retries(&budget, 203).await, 3 * MIN_RETRY_INTERVAL);
    }
}
