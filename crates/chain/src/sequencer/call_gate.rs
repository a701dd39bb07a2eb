//! Keeps a crowd of calls from delaying Raft, which shares their thread.
//!
//! The runtime polls ready tasks in order. Tens of thousands of calls that arrive, or are certified,
//! together would delay each step of a heartbeat until the leader steps down, and their retries would
//! depose the next one too. Clients take turns, so a flood delays mostly its own calls.

use buttonwood_messages::chain::ClientId;
use buttonwood_runtime::{FairSemaphore, FairSemaphoreLimits, RateLimiter};
use parking_lot::Mutex;
use tokio::time::Instant;

/// The calls that pass before every other ready task has been polled.
const MAX_CALLS_PER_ROUND: usize = 64;
/// Yielding costs a system call, and calls at this rate are no crowd, so they pass at once.
const UNGATED_CALLS_PER_SECOND: u64 = 2_000;
const UNGATED_CALL_BURST: u64 = 32;
/// The replica's `CallBudget` bounds the calls that wait.
const TURN_LIMITS: FairSemaphoreLimits = FairSemaphoreLimits {
    permit_count: MAX_CALLS_PER_ROUND,
    permits_per_party: MAX_CALLS_PER_ROUND,
    party_cost: u64::MAX,
    total_cost: u64::MAX,
    quantum: 1,
};

pub struct CallGate {
    turns: FairSemaphore,
    ungated_calls: Mutex<RateLimiter>,
}

impl CallGate {
    pub fn new() -> Self {
        let ungated_calls =
            RateLimiter::new(UNGATED_CALLS_PER_SECOND, UNGATED_CALL_BURST, Instant::now());
        Self { turns: FairSemaphore::new(TURN_LIMITS), ungated_calls: Mutex::new(ungated_calls) }
    }

    /// Returns in the order of the calls of `client`.
    pub async fn wait_for_turn(&self, client: ClientId) {
        let is_idle = !self.turns.has_jobs(client.0);
        if is_idle && self.ungated_calls.lock().try_take(1, Instant::now()) {
            return;
        }
        let _permit = self.turns.acquire_permit(client.0, 1).await;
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
                gate.wait_for_turn(ClientId(0)).await;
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

    #[tokio::test]
    async fn flood_of_one_client_delays_another_by_a_few_rounds() {
        const FLOOD_CALL_COUNT: usize = 100 * MAX_CALLS_PER_ROUND;
        let (gate, passed_count) = (Arc::new(CallGate::new()), Arc::new(AtomicUsize::new(0)));
        let start_call = |client| {
            let (gate, passed_count) = (gate.clone(), passed_count.clone());
            tokio::spawn(async move {
                gate.wait_for_turn(ClientId(client)).await;
                passed_count.fetch_add(1, Ordering::Relaxed)
            })
        };
        (0..FLOOD_CALL_COUNT).for_each(|_| drop(start_call(0)));
        let calls = Vec::from_iter((0..2 * MAX_CALLS_PER_ROUND).map(|_| start_call(1)));
        let preceding_count = futures::future::join_all(calls).await.pop().unwrap().unwrap();
        assert!(preceding_count < FLOOD_CALL_COUNT / 2, "{preceding_count}");
    }
}
