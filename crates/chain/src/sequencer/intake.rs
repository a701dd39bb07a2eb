//! The bounded queues of unverified jobs: one for each client and one for each source chain.

use buttonwood_delivery::CREDIT_WINDOW;
use buttonwood_messages::chain::ClientId;
use buttonwood_messages::{ApiError, ErrorCode};
use buttonwood_protocol::ChainId;
use buttonwood_runtime::{FairQueue, FairQueueLimits};
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::job::{ClaimJob, Job};

/// The cost that one core verifies at a time: large enough for batch verification to pay.
const CHUNK_COST: u64 = 256;
const REQUEST_LIMITS: FairQueueLimits =
    FairQueueLimits { per_key_cost: 32_768, total_cost: 65_536, quantum: 64 };
/// Each source's credit windows, for its subscription and for rescans, bound the total.
const DELIVERY_LIMITS: FairQueueLimits =
    FairQueueLimits { per_key_cost: 2 * CREDIT_WINDOW, total_cost: u64::MAX, quantum: 64 };

pub struct Intake {
    queues: Mutex<Queues>,
    has_jobs: Notify,
}

struct Queues {
    requests: FairQueue<ClientId, Job>,
    deliveries: FairQueue<ChainId, Job>,
}

impl Intake {
    pub fn new() -> Self {
        let (requests, deliveries) =
            (FairQueue::new(REQUEST_LIMITS), FairQueue::new(DELIVERY_LIMITS));
        Self { queues: Mutex::new(Queues { requests, deliveries }), has_jobs: Notify::new() }
    }

    /// Returns whether the client's queue had room.
    pub fn push_request(&self, client: ClientId, job: Job) -> bool {
        let is_queued = self.queues.lock().requests.push(client, job.get_cost(), job).is_ok();
        self.has_jobs.notify_one();
        is_queued
    }

    pub fn push_delivery(&self, job: ClaimJob) {
        let source = job.bundle.source.chain;
        let job = Job::Claims(job);
        let queued = self.queues.lock().deliveries.push(source, job.get_cost(), job);
        if let Err(Job::Claims(job)) = queued {
            let message = format!("the delivery queue of source chain {source} is full");
            job.origin.send_answer(Err(ApiError::new(ErrorCode::Overloaded, message)));
        }
        self.has_jobs.notify_one();
    }

    /// Waits for jobs, and takes up to a chunk's cost from the clients and as much from the sources.
    pub async fn take_chunk(&self) -> Vec<Job> {
        loop {
            let mut chunk = Vec::new();
            {
                let mut queues = self.queues.lock();
                move_jobs(&mut queues.deliveries, &mut chunk);
                move_jobs(&mut queues.requests, &mut chunk);
            }
            if !chunk.is_empty() {
                return chunk;
            }
            self.has_jobs.notified().await;
        }
    }
}

fn move_jobs<K: Ord + Clone>(queue: &mut FairQueue<K, Job>, chunk: &mut Vec<Job>) {
    let mut cost = 0;
    while cost < CHUNK_COST
        && let Some((_, job)) = queue.pop()
    {
        if !job.is_abandoned() {
            cost += job.get_cost().max(1);
            chunk.push(job);
        }
    }
}
