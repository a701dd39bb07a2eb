//! The replica's end of the archiver's stream. It pins nothing, and no other task waits for it.

use std::sync::Arc;
use std::time::Duration;

use buttonwood_transport::{Receiver, Sender};
use openraft::async_runtime::WatchReceiver;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until, timeout};

use super::CHUNK_TIMEOUT;
use super::tail::{AppliedMark, LogPosition, MAX_BATCH_BYTES, TailBatch, TailRequest, TailService};
use crate::Role;
use crate::context::ReplicaContext;
use crate::types::LogId;

type BatchSender = Sender<Result<TailBatch, String>>;

/// Serves the archiver's newest connection, forever.
pub(super) async fn serve_log_tail(context: Arc<ReplicaContext>) {
    let mut incoming = context.peers.endpoint.accept::<TailService>();
    let mut task = JoinSet::new();
    loop {
        let (_, sender, receiver) = incoming.next().await;
        task.shutdown().await;
        task.spawn(serve_connection(context.clone(), sender, receiver));
    }
}

async fn serve_connection(
    context: Arc<ReplicaContext>,
    sender: BatchSender,
    mut receiver: Receiver<TailRequest>,
) {
    let Ok(Ok(request)) = timeout(CHUNK_TIMEOUT, receiver.receive()).await else { return };
    tokio::select! {
        biased;
        _ = receiver.receive() => sender.abort_channel(),
        Err(cause) = send_batches(&context, &sender, request) => drop(sender.try_send(&Err(cause))),
    }
}

/// Fails unless the replica has passed its gate and caught up.
async fn wait_until_applied(context: &ReplicaContext, index: u64) -> Result<(), String> {
    let raft = context.raft.get().filter(|_| context.may_campaign());
    let raft = raft.ok_or_else(|| format!("the replica is {}", *context.role.borrow()))?;
    let mut metrics = raft.metrics();
    while metrics.borrow_watched().last_applied.is_none_or(|id| id.index < index) {
        metrics.changed().await.map_err(|_| "the replica has stopped")?;
    }
    Ok(())
}

/// Returns the last applied entry, and the machine's mark as of exactly that entry.
async fn read_applied_mark(context: &ReplicaContext) -> (Option<LogId>, Option<AppliedMark>) {
    let applier = context.applier.lock_applier().await;
    (applier.get_applied_id(), context.state.lock_state().await.get_applied_mark())
}

/// Returns the entry after which the stream starts.
async fn find_start(context: &ReplicaContext, request: TailRequest) -> Result<LogPosition, String> {
    let (log, history) = (&context.peers.log, &context.peers.history);
    let mut min_index = 0;
    loop {
        wait_until_applied(context, min_index).await?;
        let applied_id = read_applied_mark(context).await.0.ok_or("the replica has no state")?;
        let history = history.get_report().state.stored.history;
        let (history_id, is_irrevocable) =
            (history.get_id(), history.is_irrevocable_at(applied_id.index));
        min_index = applied_id.index + 1;
        match request.last_position.filter(|position| position.history_id == history_id) {
            Some(position) if position.index > applied_id.index => min_index = position.index,
            Some(position)
                if log.contains_entry(position.get_id())
                    || log.get_purged_id() == Some(position.get_id()) =>
            {
                return Ok(position);
            }
            None if !request.accepts_revocable_history && !is_irrevocable => {}
            _ => return Ok(LogPosition::new(history_id, applied_id)),
        }
    }
}

/// The first batch is sent even without entries.
async fn send_batches(
    context: &ReplicaContext,
    sender: &BatchSender,
    request: TailRequest,
) -> Result<(), String> {
    let interval = Duration::from_millis(request.batch_interval_ms.into());
    let mut position = find_start(context, request).await?;
    loop {
        let next_batch_time = Instant::now() + interval;
        let (applied_id, mut mark) = read_applied_mark(context).await;
        let end_index = applied_id.map_or(0, |id| id.index + 1);
        if context.peers.history.get_id() != position.history_id || end_index <= position.index {
            return Err("the replica has changed its history or its state".to_owned());
        }
        loop {
            let (start, index) = (position, position.index + 1);
            let entries = context.peers.log.read_entries(index..end_index, MAX_BATCH_BYTES).await;
            if index < end_index && entries.first().is_none_or(|entry| entry.id.index != index) {
                return Err(format!("log entry {index} has been purged"));
            }
            position = entries.last().map_or(start, |it| LogPosition::new(start.history_id, it.id));
            let is_last = position.index + 1 == end_index;
            let leader = match *context.role.borrow() {
                Role::Leader { .. } => Some(context.peers.own_index),
                Role::Follower { leader } => leader,
                _ => None,
            };
            let batch = TailBatch { start, entries, mark: mark.take_if(|_| is_last), leader };
            sender.send(&Ok(batch)).await.map_err(|error| error.to_string())?;
            if is_last {
                break;
            }
        }
        if !interval.is_zero() {
            sleep_until(next_batch_time).await;
        }
        wait_until_applied(context, position.index + 1).await?;
    }
}
