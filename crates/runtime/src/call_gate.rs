//! [`CallGate`]: keeps a crowd of calls out of the runtime's queue, where they would delay all other work.
//!
//! The runtime polls ready tasks in order. Tens of thousands of calls that arrive, or are certified,
//! together would delay each step of a heartbeat or a reply. So only a few calls pass in each round
//! through that queue, and the others wait here. Each class of call has its own share of a round, and
//! within it clients take turns, so a flood delays mostly its own calls.

use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;
use tokio::runtime::{Handle, RuntimeFlavor};
use tokio::task::yield_now;
use tokio::time::Instant;

use crate::{FairSemaphore, FairSemaphoreLimits, RateLimiter};

/// Yielding costs a system call, and a class's calls at this rate are no crowd, so they pass at once.
const UNGATED_COST_PER_SECOND: u64 = 2_000;
const UNGATED_COST_BURST: u64 = 32;
/// Bounds how often a call gives way to the tasks that have overflowed the workers' own queues.
const MAX_EXTRA_YIELDS: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CallClass {
    /// Finishes work that has been accepted. It gets twice the share of another class.
    Completion,
    Submission,
    Read,
}

struct ClassGate {
    turns: FairSemaphore,
    ungated_cost: Mutex<RateLimiter>,
    calls_per_round: u64,
    /// What passes at once because the latest call has passed a round with none behind it.
    spare_cost: AtomicU64,
}

/// Indexed by [`CallClass`]. Its user bounds the calls that wait.
pub struct CallGate([ClassGate; 3]);

/// Returns whether more tasks are ready than the workers' own queues hold. A yield does not wait for those.
fn has_overflowed_tasks() -> bool {
    let runtime = Handle::current();
    runtime.runtime_flavor() == RuntimeFlavor::MultiThread
        && runtime.metrics().global_queue_depth() > 0
}

impl CallGate {
    /// `calls_per_round` is the share of submissions, and of reads. Four times that must fit a worker's
    /// queue of 256 tasks.
    pub fn new(calls_per_round: usize) -> Self {
        Self([2, 1, 1].map(|weight| {
            let permit_count = weight * calls_per_round;
            let limits = FairSemaphoreLimits {
                permit_count,
                permits_per_party: permit_count,
                party_cost: u64::MAX,
                total_cost: u64::MAX,
                quantum: 1,
            };
            let limiter =
                RateLimiter::new(UNGATED_COST_PER_SECOND, UNGATED_COST_BURST, Instant::now());
            ClassGate {
                turns: FairSemaphore::new(limits),
                ungated_cost: Mutex::new(limiter),
                calls_per_round: permit_count as u64,
                spare_cost: AtomicU64::new(0),
            }
        }))
    }

    /// Returns whether a call passes without [`Self::wait_for_turn`].
    pub fn try_take_turn(&self, class: CallClass, client: u64, cost: u64) -> bool {
        let ClassGate { turns, ungated_cost, spare_cost, .. } = &self.0[class as usize];
        let subtract_cost = |spare: u64| spare.checked_sub(cost);
        !turns.has_jobs(client)
            && !has_overflowed_tasks()
            && (spare_cost
                .fetch_update(Ordering::Relaxed, Ordering::Relaxed, subtract_cost)
                .is_ok()
                || ungated_cost.lock().try_take(cost, Instant::now()))
    }

    /// A `cost` of 1 is a small call. On one thread, a client's calls of a class return in order.
    pub async fn wait_for_turn(&self, class: CallClass, client: u64, cost: u64) {
        if !self.try_take_turn(class, client, cost) {
            // Boxed, because most calls pass at once.
            Box::pin(self.0[class as usize].wait_for_round(client, cost)).await;
        }
    }
}

impl ClassGate {
    async fn wait_for_round(&self, client: u64, cost: u64) {
        let permit = self.turns.acquire_permit(client, cost).await;
        yield_now().await;
        for _ in (0..MAX_EXTRA_YIELDS).take_while(|_| has_overflowed_tasks()) {
            yield_now().await;
        }
        drop(permit);
        if self.turns.is_idle() {
            self.spare_cost.store(self.calls_per_round, Ordering::Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::{AtomicUsize, Ordering};

    use super::*;

    const MAX_CALLS_PER_ROUND: usize = 64;

    #[tokio::test]
    async fn another_task_runs_between_small_groups_of_calls() {
        const CALL_COUNT: usize = 100 * MAX_CALLS_PER_ROUND;
        let (gate, passed_count) =
            (Arc::new(CallGate::new(MAX_CALLS_PER_ROUND)), Arc::new(AtomicUsize::new(0)));
        for _ in 0..CALL_COUNT {
            let (gate, passed_count) = (gate.clone(), passed_count.clone());
            tokio::spawn(async move {
                gate.wait_for_turn(CallClass::Read, 0, 1).await;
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
        let (gate, passed_count) =
            (Arc::new(CallGate::new(MAX_CALLS_PER_ROUND)), Arc::new(AtomicUsize::new(0)));
        let start_call = |client| {
            let (gate, passed_count) = (gate.clone(), passed_count.clone());
            tokio::spawn(async move {
                gate.wait_for_turn(CallClass::Read, client, 1).await;
                passed_count.fetch_add(1, Ordering::Relaxed)
            })
        };
        (0..FLOOD_CALL_COUNT).for_each(|_| drop(start_call(0)));
        let calls = Vec::from_iter((0..2 * MAX_CALLS_PER_ROUND).map(|_| start_call(1)));
        let preceding_count = futures::future::join_all(calls).await.pop().unwrap().unwrap();
        assert!(preceding_count < FLOOD_CALL_COUNT / 2, "{preceding_count}");
    }

    #[tokio::test(start_paused = true)]
    async fn each_class_of_a_crowd_keeps_its_share() {
        use CallClass::*;
        let (gate, order) = (Arc::new(CallGate::new(8)), Arc::new(Mutex::new(Vec::new())));
        let calls = [Read, Submission, Completion].into_iter().flat_map(|class| [class; 1_000]);
        let calls = Vec::from_iter(calls.map(|class| {
            let (gate, order) = (gate.clone(), order.clone());
            tokio::spawn(async move {
                gate.wait_for_turn(class, 0, 1).await;
                order.lock().push(class);
            })
        }));
        futures::future::join_all(calls).await;
        let count_calls =
            |class| order.lock()[400..1_600].iter().filter(|it| **it == class).count();
        let shares = [Completion, Submission, Read].map(|class| (count_calls(class) + 50) / 100);
        assert_eq!(shares, [6, 3, 3]);
    }
}
