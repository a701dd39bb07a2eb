//! Sends a client's submissions to one chain, merged while it has several calls in flight there.
//!
//! Each call is a task on the thread that also runs the sequencer's Raft. The calls are spaced in
//! proportion to their number, so a slow sequencer gets fewer and larger ones, and a backlog does
//! not grow into enough tasks to delay its heartbeats (journal/cluster-limits.md). This is the only
//! place where a gateway holds an operation back (journal/batching-policy.md).

use std::collections::BTreeMap;
use std::iter::repeat;
use std::sync::Arc;
use std::time::Duration;

use buttonwood_api::proto;
use buttonwood_messages::chain::{ClientId, SubmitOperations, is_within_batch_limits};
use buttonwood_messages::{ApiError, ErrorCode};
use buttonwood_protocol::{ChainId, OperationReceipt, SignedOperation};
use parking_lot::Mutex;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until};

use crate::admission::Permit;
use crate::credit::{CallOutcome, Credit};
use crate::gateway::{CallResult, Gateway, refuse_reply};
use crate::receipts::{ReceiptFormat, build_response};

/// With up to this many calls in flight, the next one leaves at once.
const UNSPACED_CALL_COUNT: u32 = 3;
/// What each further call in flight adds to the time between two calls.
const SPACING_PER_CALL: Duration = Duration::from_millis(2);
/// More calls than this are in flight only to a sequencer with long epochs, to which a wait adds little.
const MAX_FAST_CHAIN_CALL_COUNT: u32 = 9;
/// What each call beyond those adds as well.
const EXTRA_SPACING_PER_CALL: Duration = Duration::from_millis(12);
const MAX_SPACING: Duration = Duration::from_millis(100);
/// A call of this many items leaves at once, so that the spacing never limits the throughput.
const FULL_CALL_ITEMS: usize = 512;

type RouteKey = (ClientId, ChainId);
/// Its queue is bounded by the permits in it.
pub(crate) type ResultSender = mpsc::UnboundedSender<SubmissionResults>;

/// Admitted operations that wait for their results.
pub(crate) struct Submitter {
    /// One for each operation.
    pub ids: Vec<u64>,
    pub format: ReceiptFormat,
    pub sender: ResultSender,
    /// A call outlives a cancelled request, whose items must still count as in flight.
    pub permit: Permit,
}

/// The permit is held until the results are read, which bounds what a slow reader leaves behind.
pub(crate) struct SubmissionResults {
    pub response: proto::SubmitBatchResponse,
    pub permit: Permit,
}

/// Holds only the routes that have a call, so the admission limits bound it.
#[derive(Default)]
pub(crate) struct Coalescer(Mutex<BTreeMap<RouteKey, Route>>);

struct Route {
    /// Those in flight, and the one that waits to leave.
    call_count: u32,
    /// When the latest spaced call left or will leave.
    send_time: Instant,
    /// The call that further submissions join. It is `Some` while a task waits for `send_time`.
    open_batch: Option<Batch>,
    credit: Credit,
}

#[derive(Default)]
struct Batch {
    operations: Vec<SignedOperation>,
    item_count: usize,
    /// In the order of `operations`.
    submitters: Vec<Submitter>,
}

enum ScheduledCall {
    Immediate(Batch),
    /// Takes the route's open batch at this time.
    Spaced(Instant),
}

/// Counts as one call of its route until it is dropped.
struct CallGuard {
    gateway: Arc<Gateway>,
    key: RouteKey,
}

impl Submitter {
    fn send_results(self, results: impl Iterator<Item = CallResult<OperationReceipt>>) {
        let response = build_response(self.ids.into_iter().zip(results), self.format);
        self.sender.send(SubmissionResults { response, permit: self.permit }).ok();
    }
}

impl Batch {
    fn can_append(&self, other: &Self) -> bool {
        is_within_batch_limits(
            self.operations.len() + other.operations.len(),
            self.item_count + other.item_count,
        )
    }

    /// Consecutive submissions of one stream share a response, and so its certificates.
    fn append_batch(&mut self, other: Self) {
        self.operations.extend(other.operations);
        self.item_count += other.item_count;
        for submitter in other.submitters {
            match self.submitters.last_mut() {
                Some(last)
                    if last.sender.same_channel(&submitter.sender)
                        && last.format == submitter.format =>
                {
                    last.ids.extend(submitter.ids);
                    last.permit.merge_permit(submitter.permit);
                }
                _ => self.submitters.push(submitter),
            }
        }
    }
}

impl Route {
    fn new(now: Instant) -> Self {
        Self { call_count: 0, send_time: now, open_batch: None, credit: Credit::default() }
    }

    /// Returns the calls to start, in order. They are counted already.
    fn add_batch(&mut self, batch: Batch, now: Instant) -> [Option<ScheduledCall>; 2] {
        let calls = match &mut self.open_batch {
            Some(open) => {
                // Appending would merge a large request's groups into one oversized multiproof.
                let earlier = if open.can_append(&batch) {
                    open.append_batch(batch);
                    None
                } else {
                    Some(std::mem::replace(open, batch))
                };
                let full = (open.item_count >= FULL_CALL_ITEMS).then(|| std::mem::take(open));
                [earlier, full].map(|batch| batch.map(ScheduledCall::Immediate))
            }
            None => [Some(self.schedule_call(batch, now)), None],
        };
        self.call_count += calls.iter().flatten().count() as u32;
        calls
    }

    fn schedule_call(&mut self, batch: Batch, now: Instant) -> ScheduledCall {
        let spacing = SPACING_PER_CALL * self.call_count.saturating_sub(UNSPACED_CALL_COUNT)
            + EXTRA_SPACING_PER_CALL * self.call_count.saturating_sub(MAX_FAST_CHAIN_CALL_COUNT);
        let send_time = self.send_time + spacing.min(MAX_SPACING);
        if send_time <= now || batch.item_count >= FULL_CALL_ITEMS {
            self.send_time = now;
            return ScheduledCall::Immediate(batch);
        }
        (self.send_time, self.open_batch) = (send_time, Some(batch));
        ScheduledCall::Spaced(send_time)
    }
}

/// Makes the errors retriable that say that a call has not reached its chain. Another server may
/// reach it, and an unknown chain may be admitted, so the operations can still execute.
fn mark_undecided(mut error: proto::Error) -> proto::Error {
    let codes = [ErrorCode::UnknownChain, ErrorCode::WrongChain, ErrorCode::NotFound];
    if codes.iter().any(|code| code.get_name() == error.code) {
        error.retriable = Some(true);
    }
    error
}

impl CallGuard {
    fn modify_route<R>(&self, modify: impl FnOnce(&mut Route) -> R) -> R {
        let mut routes = self.gateway.coalescer.0.lock();
        modify(routes.get_mut(&self.key).expect("a guard's call is counted"))
    }

    async fn run_call(self, call: ScheduledCall) {
        let Batch { operations, item_count, submitters } = match call {
            ScheduledCall::Immediate(batch) => batch,
            ScheduledCall::Spaced(send_time) => {
                sleep_until(send_time).await;
                self.modify_route(|route| route.open_batch.take()).expect("its batch is open")
            }
        };
        let (gateway, (client, chain), operation_count) =
            (&self.gateway, self.key, operations.len());
        if operation_count == 0 {
            return;
        }
        let call = SubmitOperations { operations };
        let results = match gateway.forward_call(client, chain, None, call).await {
            Ok(results) if results.len() != operation_count => Err(refuse_reply(chain)),
            results => results.map_err(mark_undecided),
        };
        let outcome = match &results {
            Ok(_) => CallOutcome::Answered,
            Err(error) if error.code == ErrorCode::Overloaded.get_name() => CallOutcome::Overloaded,
            Err(_) => CallOutcome::Failed,
        };
        self.modify_route(|route| route.credit.return_items(item_count, outcome));
        let describe_error = |error| gateway.describe_error(chain, error);
        let mut results =
            results.map(|results| results.into_iter().map(|result| result.map_err(describe_error)));
        for submitter in submitters {
            match &mut results {
                Ok(results) => submitter.send_results(results),
                Err(error) => submitter.send_results(repeat(Err(error.clone()))),
            }
        }
    }
}

impl Drop for CallGuard {
    fn drop(&mut self) {
        let mut routes = self.gateway.coalescer.0.lock();
        let route = routes.get_mut(&self.key).expect("a guard's call is counted");
        route.call_count -= 1;
        if route.call_count == 0 {
            routes.remove(&self.key);
        }
    }
}

impl Gateway {
    /// Sends all `groups`, which are of one request and for one chain, in one call, so that the chain
    /// executes them in order. Each submitter later gets the results of its group. Each call is a task of
    /// its own, so that a slow reader never suspends it midway.
    pub fn submit_operations(self: &Arc<Self>, groups: Vec<(Submitter, Vec<SignedOperation>)>) {
        let (submitters, operations): (Vec<_>, Vec<_>) = groups.into_iter().unzip();
        let Some(&Submitter { permit: Permit { client, chain, .. }, .. }) = submitters.first()
        else {
            return;
        };
        let item_count = submitters.iter().map(|submitter| submitter.permit.item_count).sum();
        let operations = operations.into_iter().flatten().collect();
        let (key, now) = ((client, chain), Instant::now());
        let mut routes = self.coalescer.0.lock();
        let route = routes.entry(key).or_insert_with(|| Route::new(now));
        if let Err(limit) = route.credit.try_take_items(item_count) {
            drop(routes);
            self.admission.get_refusals().add_count("chain_credit", 1);
            let message = format!("chain {chain} is overloaded, and takes {limit} items at a time");
            let error = proto::Error::from(ApiError::new(ErrorCode::Overloaded, message));
            for submitter in submitters {
                submitter.send_results(repeat(Err(error.clone())));
            }
            return;
        }
        let batch = Batch { operations, item_count, submitters };
        let calls = route.add_batch(batch, now);
        // A runtime that is stopping drops a task at once, and its guard takes the lock.
        drop(routes);
        for call in calls.into_iter().flatten() {
            tokio::spawn(CallGuard { gateway: self.clone(), key }.run_call(call));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Adds a batch for each `(time_ms, item_count)`, and describes the calls that it starts.
    fn describe_calls(call_count: u32, submissions: &[(u64, usize)]) -> Vec<String> {
        let start = Instant::now();
        let mut route = Route { call_count, ..Route::new(start) };
        let describe_call = |call| match call {
            ScheduledCall::Immediate(batch) => format!("{} items", batch.item_count),
            ScheduledCall::Spaced(time) => format!("at {:?}", time - start),
        };
        Vec::from_iter(submissions.iter().map(|&(time_ms, item_count)| {
            let batch = Batch { item_count, ..Batch::default() };
            let calls = route.add_batch(batch, start + Duration::from_millis(time_ms));
            Vec::from_iter(calls.into_iter().flatten().map(describe_call)).join(", ")
        }))
    }

    #[test]
    fn calls_are_spaced_by_the_number_in_flight() {
        let calls = describe_calls(3, &[(0, 1), (2, 1), (3, 1), (4, 1)]);
        assert_eq!(calls, ["1 items", "1 items", "at 6ms", ""]);
        let spacings = [9, 11, 1_000].map(|call_count| describe_calls(call_count, &[(0, 1)]));
        assert_eq!(spacings, [["at 12ms"], ["at 40ms"], ["at 100ms"]]);
    }

    #[test]
    fn full_call_leaves_at_once_and_after_earlier_operations() {
        let calls = describe_calls(9, &[(0, 600), (1, 500), (1, 12), (2, 1), (2, 10_000)]);
        assert_eq!(calls, ["600 items", "at 26ms", "512 items", "", "1 items, 10000 items"]);
    }
}
