//! The bounded queues of unverified jobs: one for each client and one for each source chain.

use std::time::Duration;

use buttonwood_delivery::CREDIT_WINDOW;
use buttonwood_messages::chain::ClientId;
use buttonwood_messages::{ApiError, ErrorCode};
use buttonwood_protocol::ChainId;
use buttonwood_runtime::{FairQueue, FairQueueLimits, RateLimiter};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until};

use super::job::{ClaimJob, Job};

/// The cost that one core verifies at a time: large enough for batch verification to pay.
const CHUNK_COST: u64 = 256;
/// Above this rate of smaller chunks, each is followed by `COLLECTION_DELAY`. Otherwise a stream of
/// single operations would be verified one by one, on Raft's thread.
const SMALL_CHUNKS_PER_SECOND: u64 = 100;
const SMALL_CHUNK_BURST: u64 = 16;
const COLLECTION_DELAY: Duration = Duration::from_millis(4);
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
    small_chunks: RateLimiter,
    next_chunk_at: Instant,
}

impl Intake {
    pub fn new() -> Self {
        let now = Instant::now();
        let queues = Queues {
            requests: FairQueue::new(REQUEST_LIMITS),
            deliveries: FairQueue::new(DELIVERY_LIMITS),
            small_chunks: RateLimiter::new(SMALL_CHUNKS_PER_SECOND, SMALL_CHUNK_BURST, now),
            next_chunk_at: now,
        };
        Self { queues: Mutex::new(queues), has_jobs: Notify::new() }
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
    /// While small chunks are frequent, it lets jobs collect between them.
    pub async fn take_chunk(&self) -> Vec<Job> {
        loop {
            let next_chunk_at = self.queues.lock().next_chunk_at;
            if next_chunk_at > Instant::now() {
                sleep_until(next_chunk_at).await;
            }
            let chunk = self.queues.lock().take_chunk(Instant::now());
            if !chunk.is_empty() {
                return chunk;
            }
            self.has_jobs.notified().await;
        }
    }
}

impl Queues {
    fn take_chunk(&mut self, now: Instant) -> Vec<Job> {
        let mut chunk = Vec::new();
        let cost = move_jobs(&mut self.deliveries, &mut chunk)
            .max(move_jobs(&mut self.requests, &mut chunk));
        if (1..CHUNK_COST).contains(&cost) && !self.small_chunks.try_take(1, now) {
            self.next_chunk_at = now + COLLECTION_DELAY;
        }
        chunk
    }
}

/// Returns the cost of the jobs that it moved.
fn move_jobs<K: Ord + Clone>(queue: &mut FairQueue<K, Job>, chunk: &mut Vec<Job>) -> u64 {
    let mut cost = 0;
    while cost < CHUNK_COST
        && let Some((_, job)) = queue.pop()
    {
        if !job.is_abandoned() {
            cost += job.get_cost().max(1);
            chunk.push(job);
        }
    }
    cost
}
