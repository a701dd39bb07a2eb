//! The open-loop load of the random runs. Every request is well formed, so the checks can tell from
//! the final state which answers were right.

mod reads;
mod records;
mod refusals;
mod returns;
mod writes;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use buttonwood_protocol::{ChainId, Exit, Height, REPLICA_COUNT, SignedOperation};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::cluster::CLIENTS;
use crate::{Client, Cluster, Target, Task};

/// For each client.
const MEAN_REQUEST_INTERVAL_MS: u64 = 50;
const REQUESTS_PER_WRITE: u64 = 5;

/// What all clients know, so that each can ask about what another was told.
#[derive(Default)]
struct Knowledge {
    operations: Vec<SignedOperation>,
    /// Certified exits, with their heights.
    exits: Vec<(Exit, Height)>,
    acknowledged_claims: Vec<Exit>,
    has_sent_burst: bool,
    has_sent_spam: bool,
}

#[derive(Clone)]
struct Generator {
    client: Client,
    knowledge: Arc<Mutex<Knowledge>>,
}

pub struct Workload {
    is_stopped: Arc<AtomicBool>,
    cancellation: Arc<Notify>,
    tasks: Vec<Task<()>>,
}

impl Workload {
    pub fn start(cluster: &Cluster) -> Self {
        let (is_stopped, knowledge) = (Arc::<AtomicBool>::default(), Arc::default());
        let cancellation = Arc::<Notify>::default();
        let tasks = CLIENTS.map(|node| {
            let (is_stopped, knowledge) = (is_stopped.clone(), Arc::clone(&knowledge));
            let cancellation = cancellation.clone();
            cluster.spawn_task(node, |client| async move {
                tokio::select! {
                    biased;
                    () = cancellation.notified() => {}
                    () = Generator { client, knowledge }.run(is_stopped) => {}
                }
            })
        });
        Self { is_stopped, cancellation, tasks: tasks.into() }
    }

    /// Starts no more requests. Those that have started are still retried.
    pub fn stop(&self) {
        self.is_stopped.store(true, Ordering::Relaxed);
    }

    pub(crate) fn is_finished(&self) -> bool {
        self.tasks.iter().all(Task::is_finished)
    }

    /// Stops, and drops the writes that have no final answer.
    pub(crate) fn cancel_writes(self) {
        self.cancellation.notify_waiters();
    }

    /// Stops, and requires that every operation and claim gets a final answer.
    pub fn finish(self, cluster: &mut Cluster) {
        self.stop();
        for task in self.tasks {
            cluster.wait_for_task("answering every request", task);
        }
    }
}

impl Generator {
    async fn run(self, is_stopped: Arc<AtomicBool>) {
        let mut writes = JoinSet::new();
        while !is_stopped.load(Ordering::Relaxed) {
            if self.draw_one_in(REQUESTS_PER_WRITE) {
                let target = if self.draw_one_in(3) { Target::Leader } else { Target::Gateway };
                let client = self.client.with_retry_target(target);
                writes.spawn(Self { client, ..self.clone() }.run_write());
            } else {
                tokio::spawn(self.clone().run_read());
            }
            self.sleep_up_to(2 * MEAN_REQUEST_INTERVAL_MS).await;
        }
        writes.join_all().await;
    }

    async fn sleep_up_to(&self, max_ms: u64) {
        sleep(Duration::from_millis(self.client.draw_below(max_ms))).await;
    }

    fn draw_one_in(&self, count: u64) -> bool {
        self.client.draw_below(count) == 0
    }

    fn draw_index(&self, count: usize) -> usize {
        self.client.draw_below(count as u64) as usize
    }

    fn draw_chain(&self) -> ChainId {
        ChainId(self.draw_index(self.client.network.chain_geneses.len()) as u32)
    }

    /// Draws the target of a call that is sent once. A replica may be a stale leader.
    fn draw_target(&self) -> Target {
        match self.client.draw_below(7) {
            0 => Target::Leader,
            1 | 2 => Target::Gateway,
            3 => self.draw_waiting_target(),
            _ => Target::Replica(self.draw_index(REPLICA_COUNT.into()) as u8),
        }
    }

    /// Some calls expire on their way to the chain, some while they wait, and some not at all.
    fn draw_waiting_target(&self) -> Target {
        let max_timeout_ms = [20, 500, 5_000][self.draw_index(3)];
        Target::WaitingGateway { timeout_ms: self.client.draw_below(max_timeout_ms) as u32 }
    }

    /// Prefers the latest `items`, whose state is still changing.
    fn draw_item<T: Clone>(&self, items: &[T]) -> Option<T> {
        let count = if self.draw_one_in(4) { items.len() } else { items.len().min(4) };
        items.iter().nth_back(self.draw_index(count.max(1))).cloned()
    }
}
