//! Merges a client's small submissions to one chain while it has several calls in flight there.
//!
//! Each call is a task on the thread that also runs the sequencer's Raft. The calls are spaced in
//! proportion to their number, so a slow sequencer gets fewer and larger ones, and a backlog does
//! not grow into enough tasks to delay its heartbeats (journal/cluster-limits.md).

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use buttonwood_api::proto;
use buttonwood_messages::chain::{ClientId, SubmitOperations, is_within_batch_limits};
use buttonwood_messages::{ApiError, ErrorCode};
use buttonwood_protocol::{ChainId, OperationReceipt, SignedOperation};
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep_until};

use crate::admission::Permit;
use crate::gateway::{CallResult, Gateway, refuse_reply};

/// With up to this many calls in flight, the next one leaves at once.
const UNSPACED_CALL_COUNT: u32 = 3;
/// What each further call in flight adds to the time between two calls.
const SPACING_PER_CALL: Duration = Duration::from_millis(5);
const MAX_SPACING: Duration = Duration::from_millis(100);
/// A submission of this many items is worth a call of its own.
const MIN_UNMERGED_ITEMS: usize = 64;

/// By operation.
type Results = Vec<Result<OperationReceipt, ApiError>>;
type RouteKey = (ClientId, ChainId);

/// Holds only the routes that have a call, so the admission limits bound it.
#[derive(Default)]
pub(crate) struct Coalescer(Mutex<BTreeMap<RouteKey, Route>>);

struct Route {
    /// Those in flight, and those that wait to leave.
    call_count: u32,
    /// When the latest call left or will leave.
    send_time: Instant,
    /// The call that further submissions join.
    open_batch: Option<Arc<Mutex<Batch>>>,
}

#[derive(Default)]
struct Batch {
    operations: Vec<SignedOperation>,
    item_count: usize,
    /// For each submission, its number of operations and where their results go.
    members: Vec<(usize, oneshot::Sender<CallResult<Results>>)>,
    /// The call outlives a cancelled submission, whose items must still count as in flight.
    permits: Vec<Arc<Permit>>,
}

/// Counts as one call of its route until it is dropped.
struct CallGuard {
    gateway: Arc<Gateway>,
    key: RouteKey,
}

enum ScheduledCall {
    Immediate(CallGuard, Vec<SignedOperation>),
    Merged(oneshot::Receiver<CallResult<Results>>),
}

impl Route {
    /// Returns when a new call leaves. One that replaces a full batch leaves with it, so that the
    /// spacing never limits the throughput.
    fn compute_send_time(&self, now: Instant) -> Instant {
        if self.open_batch.is_some() {
            return self.send_time;
        }
        let spacing = SPACING_PER_CALL * self.call_count.saturating_sub(UNSPACED_CALL_COUNT);
        now.max(self.send_time + spacing.min(MAX_SPACING))
    }
}

impl Batch {
    fn has_capacity(&self, operation_count: usize, item_count: usize) -> bool {
        is_within_batch_limits(
            self.operations.len() + operation_count,
            self.item_count + item_count,
        )
    }

    fn add_member(
        &mut self,
        operations: Vec<SignedOperation>,
        permit: &Arc<Permit>,
    ) -> ScheduledCall {
        let (sender, receiver) = oneshot::channel();
        self.members.push((operations.len(), sender));
        self.operations.extend(operations);
        self.item_count += permit.item_count;
        self.permits.push(permit.clone());
        ScheduledCall::Merged(receiver)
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
    async fn send_operations(self, operations: Vec<SignedOperation>) -> CallResult<Results> {
        let ((client, chain), operation_count) = (self.key, operations.len());
        let call = SubmitOperations { operations };
        let results =
            self.gateway.forward_call(client, chain, None, call).await.map_err(mark_undecided)?;
        if results.len() == operation_count { Ok(results) } else { Err(refuse_reply(chain)) }
    }

    async fn send_batch(self, batch: Arc<Mutex<Batch>>, send_time: Instant) {
        sleep_until(send_time).await;
        if let Some(route) = self.gateway.coalescer.0.lock().get_mut(&self.key) {
            route.open_batch.take_if(|open_batch| Arc::ptr_eq(open_batch, &batch));
        }
        let Batch { operations, members, permits, .. } = std::mem::take(&mut *batch.lock());
        let mut results = self.send_operations(operations).await.map(Vec::into_iter);
        drop(permits);
        for (operation_count, sender) in members {
            let share = match &mut results {
                Ok(results) => Ok(results.take(operation_count).collect()),
                Err(error) => Err(error.clone()),
            };
            sender.send(share).ok();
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
    /// Submits the `operations` that `permit` admits, and returns one result for each.
    pub async fn submit_operations(
        self: &Arc<Self>,
        permit: &Arc<Permit>,
        operations: Vec<SignedOperation>,
    ) -> CallResult<Results> {
        match self.schedule_call(permit, operations) {
            ScheduledCall::Immediate(guard, operations) => guard.send_operations(operations).await,
            ScheduledCall::Merged(receiver) => receiver.await.unwrap_or_else(|_| {
                Err(ApiError::new(ErrorCode::Unavailable, "the gateway is stopping").into())
            }),
        }
    }

    fn schedule_call(
        self: &Arc<Self>,
        permit: &Arc<Permit>,
        operations: Vec<SignedOperation>,
    ) -> ScheduledCall {
        let (key, item_count) = ((permit.client, permit.chain), permit.item_count);
        let (mut routes, now) = (self.coalescer.0.lock(), Instant::now());
        let idle_route = Route { call_count: 0, send_time: now, open_batch: None };
        let route = routes.entry(key).or_insert(idle_route);
        let is_small = item_count < MIN_UNMERGED_ITEMS;
        if let Some(mut batch) = route.open_batch.as_ref().map(|batch| batch.lock())
            && is_small
            && batch.has_capacity(operations.len(), item_count)
        {
            return batch.add_member(operations, permit);
        }
        let send_time = if is_small { route.compute_send_time(now) } else { now };
        route.send_time = route.send_time.max(send_time);
        route.call_count += 1;
        let guard = CallGuard { gateway: self.clone(), key };
        if send_time <= now {
            return ScheduledCall::Immediate(guard, operations);
        }
        let batch = route.open_batch.insert(Arc::default()).clone();
        let call = batch.lock().add_member(operations, permit);
        // A runtime that is stopping drops the task at once, and its guard takes the lock.
        drop(routes);
        tokio::spawn(guard.send_batch(batch, send_time));
        call
    }
}
