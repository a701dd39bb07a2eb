//! Copies a flush from any peer. A flush holds only committed entries, so the peer need not lead.

use std::sync::Arc;

use buttonwood_protocol::NodeRecord;
use buttonwood_storage::{ArchivePrefix, ImportedSnapshot};
use buttonwood_transport::{Receiver, Sender};
use tokio::time::timeout;

use crate::applier::FlushedState;
use crate::context::ReplicaContext;
use crate::messages::{
    Refusal, Reply, Response, SNAPSHOT_CHUNK_BYTES, StateCopyRequest, StateCopyService,
};
use crate::peers::PeerError;
use crate::snapshot_transfer::{CHUNK_TIMEOUT, export_chunk};
use crate::types::get_next_index;

/// Imports, beside the current state, a flush of replica `peer` that contains the entries below
/// `min_next_index`.
pub(super) async fn copy_state(
    context: &ReplicaContext,
    peer: u8,
    min_next_index: u64,
    base: ArchivePrefix,
) -> Result<ImportedSnapshot, PeerError> {
    let peers = &context.peers;
    let opening = peers.endpoint.open::<StateCopyService>(peers.get_node_id(peer));
    let (sender, mut receiver) = timeout(CHUNK_TIMEOUT, opening).await??;
    let mut importer = context.get_flushed_snapshot().begin_import().with_base(base.clone());
    let base = context.run_blocking(move || base.summarize()).await;
    sender.send(&StateCopyRequest { min_next_index, base }).await?;
    loop {
        match peers.accept_reply(peer, timeout(CHUNK_TIMEOUT, receiver.receive()).await??)? {
            Response::StateChunk(chunk) => {
                let write = move || importer.write_chunk(&chunk).map(|()| importer);
                importer = context.run_blocking(write).await?;
            }
            Response::StateSent => return Ok(context.run_blocking(|| importer.finish()).await?),
            _ => return Err(PeerError::UnexpectedResponse),
        }
    }
}

pub(crate) async fn serve_state_copy(
    context: Arc<ReplicaContext>,
    peer: NodeRecord,
    sender: Sender<Reply>,
    mut receiver: Receiver<StateCopyRequest>,
) {
    let peers = &context.peers;
    let send_chunks = async {
        let request = timeout(CHUNK_TIMEOUT, receiver.receive()).await??;
        let flushed =
            timeout(CHUNK_TIMEOUT, prepare_flush(&context, request.min_next_index)).await??;
        let mut exporter =
            context.run_blocking(move || flushed.snapshot.resume_export(request.base)).await;
        while let Some((chunk, returned)) =
            export_chunk(peers, exporter, SNAPSHOT_CHUNK_BYTES).await?
        {
            exporter = returned;
            let reply = peers.serve_request(&peer, async { Ok(Response::StateChunk(chunk)) }).await;
            timeout(CHUNK_TIMEOUT, sender.send(&reply)).await??;
        }
        Ok::<_, PeerError>(Response::StateSent)
    };
    let reply =
        peers.serve_request(&peer, async { send_chunks.await.map_err(Refusal::from_error) }).await;
    // The peer asks again if the connection has closed. It closes it after the last reply.
    if let Ok(Ok(())) = timeout(CHUNK_TIMEOUT, sender.send(&reply)).await {
        _ = timeout(CHUNK_TIMEOUT, receiver.receive()).await;
    }
}

/// Returns a flush that contains the entries below `min_next_index`, and makes one if necessary.
async fn prepare_flush(
    context: &ReplicaContext,
    min_next_index: u64,
) -> Result<FlushedState, PeerError> {
    // Only a replica without entries offers the empty state, which a substitute store has as well.
    let min_next_index = min_next_index.max(context.peers.log.get_last_id().is_some().into());
    let is_sufficient = |flushed: &FlushedState| get_next_index(flushed.id) >= min_next_index;
    let mut flushed = context.flushed.subscribe();
    if !is_sufficient(&flushed.borrow()) {
        let mut applier = context.applier.lock_applier().await;
        if get_next_index(applier.get_applied_id()) < min_next_index {
            let cause = format!("it has not applied entry {}", min_next_index - 1);
            return Err(Refusal::Failed(cause).into());
        }
        applier.request_flush().await?;
    }
    Ok(flushed.wait_for(is_sufficient).await.expect("the context holds the sender").clone())
}
