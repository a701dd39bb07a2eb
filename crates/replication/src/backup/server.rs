//! The replica's end of a backup: its last flush, and the committed entries that follow it.

use std::sync::Arc;
use std::time::Duration;

use buttonwood_protocol::NodeId;
use buttonwood_runtime::BoxFuture;
use buttonwood_transport::{Receiver, Sender};
use openraft::async_runtime::WatchReceiver;
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::advance::serve_advance;
use super::tail_server::serve_log_tail;
use super::{BackupChunk, BackupRequest, BackupService, CHUNK_BYTES, CHUNK_TIMEOUT, Content};
use crate::Role;
use crate::context::ReplicaContext;
use crate::snapshot_transfer::export_chunk;
use crate::types::get_next_index;

/// Leaves the disk and the main thread to the replica's own work.
const STATE_BYTES_PER_SECOND: f64 = (64 << 20) as f64;
/// How often a backup that has sent the state sends the log's new entries.
const FOLLOW_INTERVAL: Duration = Duration::from_millis(250);
/// A further connection is closed.
const MAX_WAITING_BACKUPS: usize = 16;

type ChunkSender = Sender<Result<BackupChunk, String>>;

/// Serves the archiver's newest base and its stream, and beside those one backup at a time, forever.
pub(crate) async fn serve_backups(context: Arc<ReplicaContext>) {
    let mut incoming = context.peers.endpoint.accept::<BackupService>();
    let (mut base_task, mut backup_tasks) = (JoinSet::new(), JoinSet::new());
    let backup_slot = Arc::new(Semaphore::new(1));
    let accept_backups = async {
        loop {
            let (client, sender, receiver) = incoming.next().await;
            let backup = serve_backup(context.clone(), sender, receiver);
            while backup_tasks.try_join_next().is_some() {}
            if client.node == NodeId::Archiver {
                base_task.shutdown().await;
                base_task.spawn(backup);
            } else if backup_tasks.len() < MAX_WAITING_BACKUPS {
                let slot = backup_slot.clone().acquire_owned();
                backup_tasks.spawn(async move {
                    let _slot = slot.await;
                    backup.await
                });
            }
        }
    };
    let advance = async {
        if context.peers.endpoint.get_node_id().get_chain().is_none() {
            Box::pin(serve_advance(context.clone())).await;
        }
    };
    tokio::join!(accept_backups, serve_log_tail(context.clone()), advance);
}

fn serve_backup(
    context: Arc<ReplicaContext>,
    sender: ChunkSender,
    mut receiver: Receiver<BackupRequest>,
) -> BoxFuture<'static, ()> {
    // Boxed, so that a replica without a backup reserves no memory for one.
    Box::pin(async move {
        if let Err(cause) = send_backup(&context, &sender, &mut receiver).await {
            _ = timeout(CHUNK_TIMEOUT, sender.send(&Err(cause))).await;
            _ = timeout(CHUNK_TIMEOUT, receiver.receive()).await;
        }
    })
}

/// Fails unless the replica has passed its gate and caught up.
fn get_applied_index(context: &ReplicaContext) -> Result<u64, String> {
    let raft = context.raft.get().filter(|_| context.may_campaign());
    let applied_id = raft.and_then(|raft| raft.metrics().borrow_watched().last_applied);
    Ok(applied_id.ok_or_else(|| format!("the replica is {}", *context.role.borrow()))?.index)
}

struct Session<'a> {
    context: &'a ReplicaContext,
    sender: &'a ChunkSender,
    receiver: &'a mut Receiver<BackupRequest>,
    /// The first entry that has not been sent.
    next_index: u64,
    /// From the client's latest acknowledgement.
    min_last_index: u64,
}

impl Session<'_> {
    /// Waits for the client's acknowledgement, which bounds the chunks in flight to one.
    async fn send_chunk(&mut self, content: Content) -> Result<(), String> {
        let exchange = async {
            self.sender.send(&Ok(BackupChunk(content))).await?;
            self.receiver.receive().await
        };
        let result = timeout(CHUNK_TIMEOUT, exchange).await.map_err(|error| error.to_string())?;
        let BackupRequest::Acknowledge { min_last_index } =
            result.map_err(|error| error.to_string())?
        else {
            return Err("the client has begun a backup twice".to_owned());
        };
        self.min_last_index = min_last_index;
        Ok(())
    }

    async fn send_applied_entries(&mut self) -> Result<(), String> {
        let end_index = get_applied_index(self.context)? + 1;
        while self.next_index < end_index {
            let index = self.next_index;
            let entries = self.context.peers.log.read_entries(index..end_index, CHUNK_BYTES).await;
            if entries.first().is_none_or(|entry| entry.id.index != index) {
                return Err(format!("log entry {index} was purged during the backup"));
            }
            self.next_index += entries.len() as u64;
            self.send_chunk(Content::Entries(entries)).await?;
        }
        Ok(())
    }
}

async fn send_backup(
    context: &ReplicaContext,
    sender: &ChunkSender,
    receiver: &mut Receiver<BackupRequest>,
) -> Result<(), String> {
    let Ok(Ok(BackupRequest::Begin { base })) = timeout(CHUNK_TIMEOUT, receiver.receive()).await
    else {
        return Err("the client's first request does not begin a backup".to_owned());
    };
    if matches!(*context.role.borrow(), Role::Follower { .. }) {
        // The leader's next message releases the commits that a follower holds back.
        context.suspend_apply_batching();
        sleep(context.settings.get_heartbeat_interval()).await;
    }
    let flushed = context.flushed.borrow().clone();
    let next_index = get_next_index(flushed.id);
    let mut session = Session { context, sender, receiver, next_index, min_last_index: 0 };
    session.send_chunk(Content::Start { flushed_id: flushed.id }).await?;
    let begin_export = move || match base {
        Some(base) => {
            let (parts, exporter) = flushed.snapshot.export_parts(&base);
            (Some(parts), exporter)
        }
        None => (None, flushed.snapshot.begin_export()),
    };
    let (parts, mut exporter) = context.run_blocking(begin_export).await;
    if let Some(parts) = parts {
        session.send_chunk(Content::Parts(parts)).await?;
    }
    // Entries are sent as soon as they are applied, because the next flush lets the log purge them.
    session.send_applied_entries().await?;
    let describe_corruption =
        |error| format!("{error}; the replica has asked its peers for that block, so try again");
    while let Some((chunk, returned)) =
        export_chunk(&context.peers, exporter, CHUNK_BYTES).await.map_err(describe_corruption)?
    {
        exporter = returned;
        let pause = sleep(Duration::from_secs_f64(chunk.len() as f64 / STATE_BYTES_PER_SECOND));
        session.send_chunk(Content::State(chunk)).await?;
        session.send_applied_entries().await?;
        pause.await;
    }
    while session.next_index <= session.min_last_index {
        session.send_chunk(Content::Idle).await?;
        sleep(FOLLOW_INTERVAL).await;
        session.send_applied_entries().await?;
    }
    // Last, because a replica changes its history only to one that contains all that it has sent.
    let history = context.peers.history.get_report().state.stored.history;
    session.send_chunk(Content::History(history)).await?;
    session.send_chunk(Content::End { last_index: session.next_index - 1 }).await
}
