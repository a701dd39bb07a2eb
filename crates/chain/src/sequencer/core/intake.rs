//! The bounded queues of unverified jobs: one for each client and one for each source chain.

use buttonwood_delivery::MAX_CREDIT_WINDOW;
use buttonwood_messages::chain::ClientId;
use buttonwood_messages::{ApiError, ErrorCode};
use buttonwood_protocol::ChainId;
use buttonwood_runtime::{FairQueue, FairQueueLimits};

use crate::sequencer::job::{ClaimJob, Job, PendingReply};

/// The cost that one core verifies at a time: large enough for batch verification to pay.
pub const CHUNK_COST: u64 = 512;
const REQUEST_LIMITS: FairQueueLimits =
    FairQueueLimits { per_key_cost: 32_768, total_cost: 65_536, quantum: 64 };
/// Each source's credit windows, for its subscription and for rescans, bound the total.
const DELIVERY_LIMITS: FairQueueLimits =
    FairQueueLimits { per_key_cost: 2 * MAX_CREDIT_WINDOW, total_cost: u64::MAX, quantum: 64 };

pub struct Intake {
    chain: ChainId,
    requests: FairQueue<ClientId, Job>,
    deliveries: FairQueue<ChainId, Job>,
}

impl Intake {
    pub fn new(chain: ChainId) -> Self {
        Self {
            chain,
            requests: FairQueue::new(REQUEST_LIMITS),
            deliveries: FairQueue::new(DELIVERY_LIMITS),
        }
    }

    /// Returns a refusal if the client's queue is full.
    pub fn push_request(&mut self, client: ClientId, job: Job) -> Option<PendingReply> {
        let job = self.requests.push(client, job.get_cost(), job).err()?;
        let message = format!("this client has filled its queue at chain {}", self.chain);
        Some(job.into_refusal(ApiError::new(ErrorCode::Overloaded, message)))
    }

    /// Returns a refusal if the source's queue is full.
    pub fn push_delivery(&mut self, job: ClaimJob) -> Option<PendingReply> {
        let (source, job) = (job.bundle.source.chain, Job::Claims(job));
        let job = self.deliveries.push(source, job.get_cost(), job).err()?;
        let message = format!("the delivery queue of source chain {source} is full");
        Some(job.into_refusal(ApiError::new(ErrorCode::Overloaded, message)))
    }

    pub fn is_empty(&self) -> bool {
        self.requests.is_empty() && self.deliveries.is_empty()
    }

    pub fn has_full_chunk(&self) -> bool {
        self.requests.get_total_cost().max(self.deliveries.get_total_cost()) >= CHUNK_COST
    }

    /// Takes up to a chunk's cost from the sources, and as much from the clients.
    pub fn take_chunk(&mut self) -> Vec<Job> {
        let mut chunk = Vec::new();
        move_jobs(&mut self.deliveries, &mut chunk);
        move_jobs(&mut self.requests, &mut chunk);
        chunk
    }
}

fn move_jobs<K: Ord + Clone>(queue: &mut FairQueue<K, Job>, chunk: &mut Vec<Job>) {
    let mut cost = 0;
    while cost < CHUNK_COST
        && let Some((_, job)) = queue.pop()
    {
        if !job.is_abandoned() {
            cost += job.get_cost();
            chunk.push(job);
        }
    }
}
