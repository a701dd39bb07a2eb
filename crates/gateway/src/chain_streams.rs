//! Sends all clients' calls to a chain in shared batches, each call with its client and its deadline.
//!
//! A message costs both ends a system call and a wake-up, and at the sequencer it shares a thread with
//! Raft. So batches are spaced in proportion to those in flight, and a slow chain gets fewer and larger
//! ones. This is the only place where a gateway holds a call back (journal/network/shared-chain-stream.md).

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use buttonwood_messages::call_batch::{MAX_BATCH_CALLS, check_deadline};
use buttonwood_messages::chain::{ChainReply, ChainRequest, ClientId, ClientRequest};
use buttonwood_messages::packed::{PackedOperations, SubmitPacked};
use buttonwood_messages::{ApiError, ErrorCode};
use buttonwood_protocol::{ChainId, measure_encoding};
use futures::StreamExt;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::{oneshot, watch};
use tokio::time::{Instant, sleep_until};

use crate::gateway::Gateway;
use crate::submitters::Submitters;

/// With up to this many batches in flight, the next one leaves at once.
const UNSPACED_BATCH_COUNT: u64 = 3;
/// What each further batch in flight adds to the time between two batches.
const SPACING_PER_BATCH: Duration = Duration::from_millis(2);
/// More batches than this are in flight only to a sequencer with long epochs, to which a wait adds little.
const MAX_FAST_CHAIN_BATCH_COUNT: u64 = 9;
/// What each batch beyond those adds as well.
const EXTRA_SPACING_PER_BATCH: Duration = Duration::from_millis(12);
/// On a busy host, a chain gets at most this many batches of writes, and of waits, in an epoch interval.
const BATCHES_PER_EPOCH_INTERVAL: u32 = 4;
/// Behind an unanswered batch of reads. Each one costs its sequencer a round trip to a follower.
const READ_SPACING: Duration = Duration::from_millis(4);
/// A batch of this size, about 512 withdrawals, leaves at once, so that spacing never limits throughput.
const FULL_BATCH_BYTES: usize = 96 << 10;

/// Each lane has its own batches, because the time that a call takes depends on its lane.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Lane {
    Writes,
    Reads,
    Waits,
}

type RouteKey = (ChainId, Lane);

/// Holds only the routes that have a batch, so the admission limits bound it.
pub(crate) struct ChainStreams {
    gateway: Weak<Gateway>,
    /// The node's, which runs no client's task.
    runtime: Handle,
    routes: Mutex<BTreeMap<RouteKey, Route>>,
}

struct Route {
    /// Those in flight, and the one that waits to leave.
    batch_count: u64,
    /// Batches are numbered from 1, in the order in which they are scheduled.
    last_number: u64,
    last_answered_number: u64,
    /// When the latest spaced batch left or will leave.
    send_time: Instant,
    /// The batch that further calls join. It is `Some` while a task waits for `send_time`.
    open_batch: Option<Batch>,
}

#[derive(Default)]
struct Batch {
    calls: Vec<QueuedCall>,
    byte_count: usize,
    /// The index in `calls` of each client's latest operations, which its next ones may join.
    submission_indexes: BTreeMap<ClientId, usize>,
    /// Has a receiver for each call whose reply is still awaited.
    interest: watch::Sender<()>,
}

struct QueuedCall {
    call: ClientRequest,
    deadline: Instant,
    recipient: Recipient,
}

enum Recipient {
    Caller(oneshot::Sender<Result<ChainReply, ApiError>>),
    /// They outlive a cancelled request, whose items must still count as in flight.
    Submitters(Submitters),
}

enum ScheduledBatch {
    Immediate(Batch),
    /// Takes the route's open batch at this time.
    Spaced(Instant),
}

/// Counts as one batch of its route until it is dropped.
struct BatchGuard {
    gateway: Arc<Gateway>,
    key: RouteKey,
    number: u64,
}

impl Lane {
    /// Returns `None` for a call that travels alone: its reply is large, or it is a series of polls.
    pub fn from_request(request: &ChainRequest) -> Option<Self> {
        use ChainRequest::*;
        match request {
            SubmitPacked(_) | SubmitClaim(_) => Some(Self::Writes),
            WaitForCredits(_) => Some(Self::Waits),
            ReadEpochs(_) | ReadTransfers(_) | ContinueTransfers(_) | GetGenesisChunk(_) => None,
            GetStatement(_) | ListStatementEntries(_) => None,
            GetReplicaStatus(_) | SetClaimPolicy(_) | SubmitRefund(_) | FindLastExits(_) => None,
            _ => Some(Self::Reads),
        }
    }

    fn get_max_spacing(self) -> Duration {
        match self {
            Self::Writes => Duration::from_millis(100),
            Self::Reads => READ_SPACING,
            Self::Waits => Duration::from_millis(50),
        }
    }
}

impl QueuedCall {
    /// Appends the operations of `other`, so that they share a job at the chain. Returns
    /// `other` if they would exceed one job.
    fn merge_submission(&mut self, mut other: Self) -> Option<Self> {
        match (
            &mut self.call.request,
            &mut self.recipient,
            &mut other.call.request,
            other.recipient,
        ) {
            (
                ChainRequest::SubmitPacked(call),
                Recipient::Submitters(submitters),
                ChainRequest::SubmitPacked(later_call),
                Recipient::Submitters(later_submitters),
            ) if submitters.can_append(&later_submitters) => {
                let later_parts = std::mem::take(&mut later_call.parts);
                submitters.append_submitters(&mut call.parts, (later_submitters, later_parts));
                // A deadline only saves work: after its retriable error, an operation may execute anyway.
                self.deadline = self.deadline.max(other.deadline);
                None
            }
            (.., recipient) => Some(Self { recipient, ..other }),
        }
    }
}

impl Batch {
    fn add_call(&mut self, mut call: QueuedCall, byte_count: usize) {
        self.byte_count += byte_count;
        if let Recipient::Submitters(_) = call.recipient {
            let client = call.call.client;
            if let Some(&index) = self.submission_indexes.get(&client) {
                let Some(unmerged) = self.calls[index].merge_submission(call) else { return };
                call = unmerged;
            }
            self.submission_indexes.insert(client, self.calls.len());
        }
        self.calls.push(call);
    }

    fn is_full(&self) -> bool {
        self.byte_count >= FULL_BATCH_BYTES || self.calls.len() >= MAX_BATCH_CALLS
    }
}

impl Route {
    fn new(now: Instant) -> Self {
        Self {
            batch_count: 0,
            last_number: 0,
            last_answered_number: 0,
            send_time: now,
            open_batch: None,
        }
    }

    /// A batch before an answered one waits for its own clients' turn, so it does not slow the others.
    fn compute_spacing(&self, lane: Lane, epoch_interval: Duration) -> Duration {
        let count = self.batch_count.min(self.last_number - self.last_answered_number);
        let count_beyond = |limit| count.saturating_sub(limit).min(u16::MAX.into()) as u32;
        let spacing = SPACING_PER_BATCH * count_beyond(UNSPACED_BATCH_COUNT)
            + EXTRA_SPACING_PER_BATCH * count_beyond(MAX_FAST_CHAIN_BATCH_COUNT);
        let min_spacing = match lane {
            _ if count == 0 => Duration::ZERO,
            Lane::Reads => READ_SPACING,
            Lane::Writes | Lane::Waits => epoch_interval / BATCHES_PER_EPOCH_INTERVAL,
        };
        spacing.max(min_spacing).min(lane.get_max_spacing())
    }

    /// Returns the call's interest in its batch, and the batch to start, which is counted already.
    fn add_call(
        &mut self,
        lane: Lane,
        (call, byte_count): (QueuedCall, usize),
        epoch_interval: Duration,
        now: Instant,
    ) -> (watch::Receiver<()>, Option<ScheduledBatch>) {
        let has_task = self.open_batch.is_some();
        let send_time = self.send_time + self.compute_spacing(lane, epoch_interval);
        let open = self.open_batch.get_or_insert_default();
        open.add_call(call, byte_count);
        let interest = open.interest.subscribe();
        let scheduled = if has_task {
            open.is_full().then(|| ScheduledBatch::Immediate(std::mem::take(open)))
        } else if open.is_full() || send_time <= now {
            self.send_time = now;
            self.open_batch.take().map(ScheduledBatch::Immediate)
        } else {
            self.send_time = send_time;
            Some(ScheduledBatch::Spaced(send_time))
        };
        self.batch_count += u64::from(scheduled.is_some());
        self.last_number += u64::from(scheduled.is_some());
        (interest, scheduled)
    }
}

impl BatchGuard {
    fn modify_route<R>(&self, modify: impl FnOnce(&mut Route) -> R) -> R {
        let mut routes = self.gateway.streams.routes.lock();
        modify(routes.get_mut(&self.key).expect("a guard's batch is counted"))
    }

    fn deliver_reply(&self, recipient: Recipient, reply: Result<ChainReply, ApiError>) {
        match recipient {
            Recipient::Caller(sender) => drop(sender.send(reply)),
            Recipient::Submitters(submitters) => submitters.send_results(&self.gateway, reply),
        }
    }

    async fn run_batch(self, scheduled: ScheduledBatch) {
        let Batch { calls, interest, .. } = match scheduled {
            ScheduledBatch::Immediate(batch) => batch,
            ScheduledBatch::Spaced(send_time) => {
                sleep_until(send_time).await;
                self.modify_route(|route| route.open_batch.take()).expect("its batch is open")
            }
        };
        let chain_check = self.gateway.check_served_chain(self.key.0).await;
        let (mut requests, mut recipients) = (Vec::new(), Vec::new());
        let mut submissions_interest = None;
        for QueuedCall { call, deadline, recipient } in calls {
            match (chain_check.clone().and_then(|()| check_deadline(deadline)), &recipient) {
                (_, Recipient::Caller(sender)) if sender.is_closed() => {}
                (Err(error), _) => self.deliver_reply(recipient, Err(error)),
                (Ok(()), _) => {
                    if let Recipient::Submitters(_) = recipient {
                        submissions_interest.get_or_insert_with(|| interest.subscribe());
                    }
                    requests.push((call, deadline));
                    recipients.push(Some(recipient));
                }
            }
        }
        if requests.is_empty() {
            return;
        }
        let mut replies = self.gateway.backend.call_batch(self.key.0, requests);
        let deliver_replies = async {
            let mut is_answered = false;
            while let Some((index, reply)) = replies.next().await {
                if reply.is_ok() && !std::mem::replace(&mut is_answered, true) {
                    self.modify_route(|route| {
                        route.last_answered_number = route.last_answered_number.max(self.number);
                    });
                }
                self.deliver_reply(recipients[index].take().expect("a call has one reply"), reply);
            }
        };
        tokio::select! {
            biased;
            () = deliver_replies => {}
            () = interest.closed() => {}
        }
    }
}

impl Drop for BatchGuard {
    fn drop(&mut self) {
        let mut routes = self.gateway.streams.routes.lock();
        let route = routes.get_mut(&self.key).expect("a guard's batch is counted");
        route.batch_count -= 1;
        if route.batch_count == 0 {
            routes.remove(&self.key);
        }
    }
}

impl ChainStreams {
    pub fn new(gateway: Weak<Gateway>) -> Self {
        Self { gateway, runtime: Handle::current(), routes: Mutex::default() }
    }

    pub fn get_gateway(&self) -> Arc<Gateway> {
        self.gateway.upgrade().expect("the gateway owns its streams")
    }

    /// Sends `call`, which has been admitted, with the next batch of its `lane`.
    pub async fn call_chain(
        &self,
        (chain, lane): RouteKey,
        call: ClientRequest,
        deadline: Instant,
    ) -> Result<ChainReply, ApiError> {
        let (sender, reply) = oneshot::channel();
        let recipient = Recipient::Caller(sender);
        let _interest = self.queue_call((chain, lane), QueuedCall { call, deadline, recipient });
        reply.await.unwrap_or_else(|_| Err(report_stop()))
    }

    /// Sends `parts` in one call, so that the chain executes them in order.
    pub fn submit_operations(
        &self,
        submitters: Submitters,
        parts: Vec<PackedOperations>,
        deadline: Instant,
    ) {
        let (client, chain) = submitters.get_pair();
        let call = ClientRequest { client, request: SubmitPacked { parts }.into() };
        let recipient = Recipient::Submitters(submitters);
        self.queue_call((chain, Lane::Writes), QueuedCall { call, deadline, recipient });
    }

    /// Each batch is a task of its own, so that a slow reader never suspends it midway.
    fn queue_call(&self, key: RouteKey, call: QueuedCall) -> watch::Receiver<()> {
        let (byte_count, now) = (measure_encoding(&call.call), Instant::now());
        let gateway = self.get_gateway();
        let epoch_interval = gateway.get_epoch_interval();
        let mut routes = self.routes.lock();
        let route = routes.entry(key).or_insert_with(|| Route::new(now));
        let (interest, scheduled) = route.add_call(key.1, (call, byte_count), epoch_interval, now);
        let number = route.last_number;
        // A runtime that is stopping drops a task at once, and its guard takes the lock.
        drop(routes);
        if let Some(scheduled) = scheduled {
            self.runtime.spawn(BatchGuard { gateway, key, number }.run_batch(scheduled));
        }
        interest
    }
}

/// The error of a call whose task was dropped.
pub(crate) fn report_stop() -> ApiError {
    ApiError::new(ErrorCode::Unavailable, "the gateway is stopping")
}

#[cfg(test)]
mod tests {
    use buttonwood_messages::chain::GetClaimPolicy;

    use super::*;

    /// Adds a call for each `(time_ms, byte_count)`, and describes the batch that it starts.
    fn describe_batches(mut route: Route, lane: Lane, calls: &[(u64, usize)]) -> Vec<String> {
        let start = route.send_time;
        Vec::from_iter(calls.iter().zip(0..).map(|(&(time_ms, byte_count), client)| {
            let call = QueuedCall {
                call: ClientRequest { client: ClientId(client), request: GetClaimPolicy.into() },
                deadline: start,
                recipient: Recipient::Caller(oneshot::channel().0),
            };
            let now = start + Duration::from_millis(time_ms);
            match route.add_call(lane, (call, byte_count), Duration::ZERO, now).1 {
                Some(ScheduledBatch::Immediate(batch)) => format!("{} calls", batch.calls.len()),
                Some(ScheduledBatch::Spaced(time)) => format!("at {:?}", time - start),
                None => String::new(),
            }
        }))
    }

    fn build_route(batch_count: u64) -> Route {
        Route { batch_count, last_number: batch_count, ..Route::new(Instant::now()) }
    }

    #[test]
    fn batches_are_spaced_by_the_number_in_flight() {
        let calls = [(0, 1), (2, 1), (3, 1), (4, 1)];
        let batches = describe_batches(build_route(3), Lane::Writes, &calls);
        assert_eq!(batches, ["1 calls", "1 calls", "at 6ms", ""]);
        let describe = |count, lane| describe_batches(build_route(count), lane, &[(0, 1)]);
        let spacings = [9, 11, 1_000].map(|count| describe(count, Lane::Writes));
        assert_eq!(spacings, [["at 12ms"], ["at 40ms"], ["at 100ms"]]);
        assert_eq!(describe(1_000, Lane::Reads), ["at 4ms"]);
    }

    #[test]
    fn busy_host_spaces_writes_and_waits_more_than_reads_and_no_first_batch() {
        let cases = [(1, Lane::Writes), (1, Lane::Waits), (1, Lane::Reads), (0, Lane::Writes)];
        let spacings_ms = cases.map(|(count, lane)| {
            build_route(count).compute_spacing(lane, Duration::from_millis(160)).as_millis()
        });
        assert_eq!(spacings_ms, [40, 40, 4, 0]);
    }

    #[test]
    fn batches_before_an_answered_one_add_no_spacing() {
        let route = Route { last_answered_number: 998, ..build_route(1_000) };
        assert_eq!(describe_batches(route, Lane::Writes, &[(0, 1)]), ["1 calls"]);
    }

    #[test]
    fn full_batch_leaves_at_once_and_with_the_earlier_calls() {
        let full = FULL_BATCH_BYTES;
        let calls = [(0, full), (1, full - 12), (1, 12), (2, 1), (2, 20 * full)];
        let batches = describe_batches(build_route(9), Lane::Writes, &calls);
        assert_eq!(batches, ["1 calls", "at 26ms", "2 calls", "", "2 calls"]);
        let batches = describe_batches(build_route(9), Lane::Reads, &[(0, 1); MAX_BATCH_CALLS]);
        assert_eq!(batches.last().unwrap(), "1024 calls");
    }
}
