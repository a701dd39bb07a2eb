//! The queues of unverified jobs: one for each client and one for each source chain.
//!
//! Deliveries finish transfers that requests would only start, so they go first, up to a share. Their
//! sources' credit bounds them. Requests are bounded by the time that they would wait.

use std::time::Duration;

use buttonwood_delivery::BundleQueue;
use buttonwood_messages::chain::ClientId;
use buttonwood_messages::{ApiError, ErrorCode};
use buttonwood_protocol::ChainId;
use buttonwood_runtime::{FairQueue, FairQueueLimits};
use tokio::time::Instant;

use super::service_rate::ServiceRate;
use crate::sequencer::job::{CallPart, ClaimJob, Job, PendingReply};

/// The cost that one core verifies at a time: large enough for batch verification to pay.
pub const CHUNK_COST: u64 = 512;
/// A backlog is verified in larger chunks. On a saturated machine each chunk waits twice for a CPU,
/// and small ones would limit the chain to a few thousand operations for each such wait.
const MAX_CHUNK_COST: u64 = 4 * CHUNK_COST;
/// A delivered exit is verified ten times as fast as a signature, so a backlog of them needs still larger
/// chunks. The requests' share of such a chunk is `MAX_CHUNK_COST`.
const MAX_ADDED_DELIVERY_COST: u64 = DELIVERY_WEIGHT as u64 * MAX_CHUNK_COST;
/// Fewer deliveries are too short a computation to leave the main thread, which is a busy destination's limit.
const DELIVERY_CHUNK_COST: u64 = 4 * CHUNK_COST;
const BACKLOG_CHUNK_COUNT: u64 = 8;
/// While both wait, deliveries get this much cost for each unit that requests get.
const DELIVERY_WEIGHT: i64 = 3;
/// A standing queue holds the requests that the chain takes in this time.
const QUEUE_DURATION: Duration = Duration::from_millis(750);
/// A client with a backlog, such as a stream, may fill the queue up to this time. It delays another client
/// by one quantum a round, and its late replies slow it down without any retry. With the work in flight,
/// this stays far below a call's timeout.
const BACKLOG_QUEUE_DURATION: Duration = Duration::from_secs(4);
/// A queue that the chain has left behind for less time is a burst, whose service rate is not known yet.
const MAX_BURST_DURATION: Duration = Duration::from_millis(250);
/// The limits of a burst, and the least hard limits. The call budget bounds the memory of larger ones.
const REQUEST_LIMITS: FairQueueLimits =
    FairQueueLimits { per_key_cost: 65_536, total_cost: 131_072, quantum: 64 };
/// With its first job, any call stays within the hard limit of one client.
const MAX_PREPAID_COST: u64 = REQUEST_LIMITS.per_key_cost / 2;

pub struct Intake {
    chain: ChainId,
    requests: FairQueue<ClientId, Job>,
    deliveries: BundleQueue<Job>,
    request_rate: ServiceRate,
    /// When the later stages first had no room for a request, unless they have since caught up.
    blocked_since: Option<Instant>,
    /// A request is next while this is positive.
    request_deficit: i64,
}

impl Intake {
    pub fn new(chain: ChainId, now: Instant) -> Self {
        // It is used only while the queue stands, and the queue's empty time is no spare capacity.
        let mut request_rate = ServiceRate::default();
        request_rate.set_busy(true, now);
        Self {
            chain,
            requests: FairQueue::new(REQUEST_LIMITS),
            deliveries: BundleQueue::default(),
            request_rate,
            blocked_since: None,
            request_deficit: 0,
        }
    }

    /// Returns a refusal if `job` would wait too long. A queue below its limit admits a job of any
    /// size, and a full one still admits a client within an equal share of the limit. A client with a backlog
    /// has the higher limit.
    pub fn push_request(
        &mut self,
        client: ClientId,
        job: Job,
        now: Instant,
    ) -> Option<PendingReply> {
        let call_part = match &job {
            Job::Operations(job) => job.decisions.call_part,
            Job::Claims(_) => CallPart::default(),
        };
        let CallPart::First { later_cost } = call_part else {
            // The first job has paid for it, and was ahead of the client's other calls.
            self.requests.push_front(client, job);
            return None;
        };
        let cost = job.get_cost() + later_cost.min(MAX_PREPAID_COST);
        let [limit, backlog_limit] = [QUEUE_DURATION, BACKLOG_QUEUE_DURATION]
            .map(|duration| self.request_rate.compute_work(duration).max(1));
        let (own_cost, queued_cost) =
            (self.requests.get_key_cost(&client), self.requests.get_total_cost());
        let client_count = self.requests.get_key_count() as u64 + u64::from(own_cost == 0);
        let is_standing = self.blocked_since.is_some_and(|time| now - time >= MAX_BURST_DURATION);
        let has_backlog = own_cost + cost >= REQUEST_LIMITS.quantum;
        let limit = if has_backlog { backlog_limit } else { limit };
        let has_room = queued_cost < limit || own_cost + cost <= limit / client_count;
        let has_room = !is_standing || has_room;
        let hard_limit = backlog_limit.clamp(REQUEST_LIMITS.per_key_cost, u64::MAX / 2);
        self.requests.set_cost_limits(hard_limit, 2 * hard_limit);
        let result = if has_room { self.requests.push(client, cost, job) } else { Err(job) };
        let job = result.err()?;
        let message = format!(
            "chain {} has {queued_cost} items queued, {own_cost} of this client",
            self.chain
        );
        let error = ApiError::from_overload(message, QUEUE_DURATION);
        Some(job.into_refusal(ApiError { is_chain_overloaded: true, ..error }))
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
        self.requests.get_total_cost() >= CHUNK_COST
            || self.deliveries.get_total_cost() >= DELIVERY_CHUNK_COST
    }

    /// Takes in whether the later stages have no room for another chunk.
    pub fn set_blocked(&mut self, is_blocked: bool, now: Instant) {
        self.blocked_since =
            (is_blocked && !self.requests.is_empty()).then(|| self.blocked_since.unwrap_or(now));
    }

    /// Takes jobs until they have a chunk's cost or `max_cost`, and returns them with their cost.
    pub fn take_chunk(&mut self, max_cost: u64, now: Instant) -> (Vec<Job>, u64) {
        let queued_cost = self.requests.get_total_cost() + self.deliveries.get_total_cost();
        let min_chunk_cost = CHUNK_COST + self.deliveries.get_total_cost().min(DELIVERY_CHUNK_COST);
        let delivery_cost = self.deliveries.get_total_cost() / BACKLOG_CHUNK_COUNT;
        let max_chunk_cost = MAX_CHUNK_COST + delivery_cost.min(MAX_ADDED_DELIVERY_COST);
        let chunk_cost =
            (queued_cost / BACKLOG_CHUNK_COUNT).min(max_chunk_cost).max(min_chunk_cost);
        let (mut chunk, mut cost, request_cost) = (Vec::new(), 0, self.requests.get_total_cost());
        while cost < chunk_cost.min(max_cost)
            && let Some(job) = self.pop_job()
        {
            if !job.is_abandoned() {
                cost += job.get_cost();
                chunk.push(job);
            }
        }
        self.request_rate.add_sample(request_cost - self.requests.get_total_cost(), now);
        (chunk, cost)
    }

    fn pop_job(&mut self) -> Option<Job> {
        if self.requests.is_empty() || self.deliveries.is_empty() {
            self.request_deficit = 0;
            let delivery = self.deliveries.pop().map(|(_, job)| job);
            return delivery.or_else(|| self.requests.pop().map(|(_, job)| job));
        }
        let (job, weight) = match self.request_deficit > 0 {
            true => (self.requests.pop()?.1, -DELIVERY_WEIGHT),
            false => (self.deliveries.pop()?.1, 1),
        };
        self.request_deficit += weight * job.get_cost() as i64;
        Some(job)
    }
}

#[cfg(test)]
mod tests;
