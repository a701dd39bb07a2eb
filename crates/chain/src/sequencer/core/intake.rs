//! The bounded queues of unverified jobs: one for each client and one for each source chain.

use std::time::Duration;

use buttonwood_delivery::MAX_CREDIT_WINDOW;
use buttonwood_messages::chain::ClientId;
use buttonwood_messages::{ApiError, ErrorCode};
use buttonwood_protocol::ChainId;
use buttonwood_runtime::{FairQueue, FairQueueLimits};
use tokio::time::Instant;

use crate::sequencer::job::{ClaimJob, Job, PendingReply};

/// The cost that one core verifies at a time: large enough for batch verification to pay.
pub const CHUNK_COST: u64 = 512;
/// A backlog is verified in larger chunks. On a saturated machine each chunk waits twice for a CPU,
/// and small ones would limit the chain to a few thousand operations for each such wait.
const MAX_CHUNK_COST: u64 = 4 * CHUNK_COST;
const BACKLOG_CHUNK_COUNT: u64 = 8;
/// A client may queue what the chain has taken from all clients in this time, so a fast chain absorbs
/// a burst, and a slow one refuses early. All clients together may queue twice that.
const QUEUE_DURATION: Duration = Duration::from_secs(1);
/// The limits of a chain that has taken less. The call budget bounds the memory of larger ones.
const REQUEST_LIMITS: FairQueueLimits =
    FairQueueLimits { per_key_cost: 32_768, total_cost: 65_536, quantum: 64 };
/// Each source's two credit windows bound the total.
const DELIVERY_LIMITS: FairQueueLimits =
    FairQueueLimits { per_key_cost: 2 * MAX_CREDIT_WINDOW, total_cost: u64::MAX, quantum: 64 };

pub struct Intake {
    chain: ChainId,
    requests: FairQueue<ClientId, Job>,
    deliveries: FairQueue<ChainId, Job>,
    /// The cost taken from `requests` in the current `QUEUE_DURATION`, and in the previous one.
    taken_costs: [u64; 2],
    window_end: Instant,
}

impl Intake {
    pub fn new(chain: ChainId, now: Instant) -> Self {
        Self {
            chain,
            requests: FairQueue::new(REQUEST_LIMITS),
            deliveries: FairQueue::new(DELIVERY_LIMITS),
            taken_costs: [0; 2],
            window_end: now,
        }
    }

    /// Returns a refusal if the client's queue is full.
    pub fn push_request(
        &mut self,
        client: ClientId,
        job: Job,
        now: Instant,
    ) -> Option<PendingReply> {
        if now >= self.window_end {
            let is_consecutive = now < self.window_end + QUEUE_DURATION;
            self.taken_costs = [0, if is_consecutive { self.taken_costs[0] } else { 0 }];
            self.window_end = now + QUEUE_DURATION;
        }
        let limit = self.taken_costs.into_iter().fold(REQUEST_LIMITS.per_key_cost, u64::max);
        self.requests.set_cost_limits(limit, 2 * limit);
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
        self.taken_costs[0] += move_jobs(&mut self.requests, &mut chunk);
        chunk
    }
}

/// Returns the cost that it has moved.
fn move_jobs<K: Ord + Clone>(queue: &mut FairQueue<K, Job>, chunk: &mut Vec<Job>) -> u64 {
    let max_cost = (queue.get_total_cost() / BACKLOG_CHUNK_COUNT).clamp(CHUNK_COST, MAX_CHUNK_COST);
    let mut cost = 0;
    while cost < max_cost
        && let Some((_, job)) = queue.pop()
    {
        if !job.is_abandoned() {
            cost += job.get_cost();
            chunk.push(job);
        }
    }
    cost
}

#[cfg(test)]
mod tests {
    use buttonwood_protocol::testing::{TOKEN, derive_key};
    use buttonwood_protocol::{Action, Address, Amount, NetworkId, Operation, TransferId};

    use super::*;
    use crate::sequencer::OperationJob;

    #[test]
    fn client_queue_holds_what_the_chain_has_recently_taken() {
        let action =
            Action::Transfer { recipient: Address([0; 20]), token: TOKEN, amount: Amount(1) };
        let operation = Operation {
            chain: ChainId(0),
            transfer_id: TransferId([0; 16]),
            valid_until_ms: 0,
            action,
        };
        let signed = operation.sign(NetworkId([0; 32]), &derive_key("wallet", 0));
        let start = Instant::now();
        let mut intake = Intake::new(ChainId(0), start);
        let mut fill_and_drain = |elapsed_ms| {
            let (client, now) = (ClientId(1), start + Duration::from_millis(elapsed_ms));
            let receivers = Vec::from_iter(std::iter::from_fn(|| {
                let (job, receiver) = OperationJob::new(client, vec![signed.clone(); 1_024], now);
                intake.push_request(client, Job::Operations(job), now).is_none().then_some(receiver)
            }));
            while !intake.take_chunk().is_empty() {}
            receivers.len()
        };
        assert_eq!([0, 1, 2, 1_500, 4_000].map(&mut fill_and_drain), [32, 32, 64, 128, 32]);
    }
}
