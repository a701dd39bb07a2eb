//! Keeps a crowd of calls from delaying Raft, which shares their thread.
//!
//! The runtime polls ready tasks in order. Tens of thousands of calls that arrive, or are certified,
//! together would delay each step of a heartbeat until the leader steps down, and their retries would
//! depose the next one too.

use buttonwood_runtime::RateLimiter;
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::Instant;

/// The calls that pass before every other ready task has been polled.
const MAX_CALLS_PER_ROUND: usize = 64;
/// Yielding costs a system call, and calls at this rate are no crowd, so they pass at once.
const UNGATED_CALLS_PER_SECOND: u64 = 2_000;
const UNGATED_CALL_BURST: u64 = 32;

pub struct CallGate {
    turns: Semaphore,
    ungated_calls: Mutex<RateLimiter>,
}

impl CallGate {
    pub fn new() -> Self {
        let ungated_calls =
            RateLimiter::new(UNGATED_CALLS_PER_SECOND, UNGATED_CALL_BURST, Instant::now());
        Self {
            turns: Semaphore::new(MAX_CALLS_PER_ROUND),
            ungated_calls: Mutex::new(ungated_calls),
        }
    }

    /// Returns in the order of the calls.
    pub async fn wait_for_turn(&self) {
        let is_idle = self.turns.available_permits() == MAX_CALLS_PER_ROUND;
        if is_idle && self.ungated_calls.lock().try_take(1, Instant::now()) {
            return;
        }
        let _permit = self.turns.acquire().await;
        tokio::task::yield_now().await;
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::{AtomicUsize, Ordering};

    use super::*;

    #[tokio::test]
    async fn another_task_runs_between_small_groups_of_calls() {
        const CALL_COUNT: usize = 100 * MAX_CALLS_PER_ROUND;
        let (gate, passed_count) = (Arc::new(CallGate::new()), Arc::new(AtomicUsize::new(0)));
        for _ in 0..CALL_COUNT {
            let (gate, passed_count) = (gate.clone(), passed_count.clone());
            tokio::spawn(async move {
                gate.wait_for_turn().await;
                passed_count.fetch_add(1, Ordering::Relaxed);
            });
        }
        let mut previous_count = 0;
        while previous_count < CALL_COUNT {
            let passed_count = passed_count.clone();
            let count = tokio::spawn(async move { passed_count.load(Ordering::Relaxed) });
            let count = count.await.unwrap();
            assert!(count - previous_count <= 2 * MAX_CALLS_PER_ROUND, "{previous_count}, {count}");
            previous_count = count;
        }
    }
}
