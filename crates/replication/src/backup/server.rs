//! The replica's end of a backup: its committed entries after the last flush, then that flush.

use std::sync::Arc;
use std::time::Duration;

use buttonwood_transport::{Receiver, Sender};
use openraft::async_runtime::WatchReceiver;
use tokio::time::{sleep, timeout};

use super::{BackupChunk, BackupService, CHUNK_BYTES, CHUNK_TIMEOUT, Content};
use crate::context::ReplicaContext;
use crate::snapshot_transfer::export_chunk;
use crate::types::get_next_index;

/// Leaves the disk and the main thread to the replica's own work.
const STATE_BYTES_PER_SECOND: f64 = (64 << 20) as f64;

type ChunkSender = Sender<Result<BackupChunk, String>>;

/// Serves one backup at a time, forever.
pub(crate) async fn serve_backups(context: Arc<ReplicaContext>) {
    let mut incoming = context.peers.endpoint.accept::<BackupService>();
    loop {
        let (_, sender, mut receiver) = incoming.next().await;
        // Boxed, so that a replica without a backup reserves no memory for one.
        let result = Box::pin(send_backup(&context, &sender, &mut receiver)).await;
        if let Err(cause) = result {
            _ = timeout(CHUNK_TIMEOUT, sender.send(&Err(cause))).await;
            _ = timeout(CHUNK_TIMEOUT, receiver.receive()).await;
        }
    }
}

/// Waits for the client's acknowledgement, which bounds the chunks in flight to one.
async fn send_chunk(
    sender: &ChunkSender,
    receiver: &mut Receiver<()>,
    content: Content,
) -> Result<(), String> {
    let exchange = async {
        sender.send(&Ok(BackupChunk(content))).await?;
        receiver.receive().await
    };
    let result = timeout(CHUNK_TIMEOUT, exchange).await.map_err(|error| error.to_string())?;
    result.map_err(|error| error.to_string())
}

async fn send_backup(
    context: &ReplicaContext,
    sender: &ChunkSender,
    receiver: &mut Receiver<()>,
) -> Result<(), String> {
    let flushed = context.flushed.borrow().clone();
    let raft = context.raft.get().filter(|_| context.may_campaign());
    let applied_id = raft.and_then(|raft| raft.metrics().borrow_watched().last_applied);
    let applied_id =
        applied_id.ok_or_else(|| format!("the replica is {}", *context.role.borrow()))?;
    let mut index = get_next_index(flushed.id);
    send_chunk(sender, receiver, Content::Start { flushed_id: flushed.id }).await?;
    // The entries come first, because the next flush lets the log purge them.
    while index <= applied_id.index {
        let entries =
            context.peers.log.read_entries(index..applied_id.index + 1, CHUNK_BYTES).await;
        if entries.first().is_none_or(|entry| entry.id.index != index) {
            return Err(format!("log entry {index} was purged during the backup"));
        }
        index += entries.len() as u64;
        send_chunk(sender, receiver, Content::Entries(entries)).await?;
    }
    let host = context.peers.endpoint.get_host();
    let mut exporter = host.run_blocking(move || flushed.snapshot.begin_export()).await;
    let describe_corruption =
        |error| format!("{error}; the replica has asked its peers for that block, so try again");
    while let Some((chunk, returned)) =
        export_chunk(&context.peers, exporter, CHUNK_BYTES).await.map_err(describe_corruption)?
    {
        exporter = returned;
        let pause = sleep(Duration::from_secs_f64(chunk.len() as f64 / STATE_BYTES_PER_SECOND));
        send_chunk(sender, receiver, Content::State(chunk)).await?;
        pause.await;
    }
    send_chunk(sender, receiver, Content::End { last_index: index - 1 }).await
}
