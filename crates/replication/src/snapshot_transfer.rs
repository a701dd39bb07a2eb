//! Streams the leader's last flush to a follower in bounded chunks. The follower keeps the part of
//! the archive that it has, from its own state or from an interrupted transfer.

use std::time::Duration;

use buttonwood_protocol::NodeRecord;
use buttonwood_storage::{SnapshotExporter, StorageError};
use buttonwood_transport::{Receiver, Sender};
use tokio::time::timeout;

use crate::applier::{
    APPLIED_ID_KEY, FlushedState, SnapshotData, build_snapshot, decode_applied_id,
};
use crate::context::ReplicaContext;
use crate::format_version::read_imported_version;
use crate::messages::{
    PeerRequest, Refusal, Reply, Response, SNAPSHOT_CHUNK_BYTES, SnapshotRequest, SnapshotService,
};
use crate::peers::{PeerError, Peers, get_peer_index};
use crate::request_checks::check_vote;
use crate::types::Vote;

/// The longest wait for a connection, or for one chunk while no transfer makes progress.
pub(crate) const CHUNK_TIMEOUT: Duration = Duration::from_secs(60);
/// The longest wait for the follower to sync, compact and load the whole state.
const INSTALL_TIMEOUT: Duration = Duration::from_secs(600);

/// Returns the next chunk of `exporter`, and `exporter` itself. A corruption starts a repair, so
/// that a later export can succeed.
pub(crate) async fn export_chunk(
    peers: &Peers,
    mut exporter: SnapshotExporter,
    target_bytes: usize,
) -> Result<Option<(Vec<u8>, SnapshotExporter)>, StorageError> {
    let read = move || (exporter.read_chunk(target_bytes), exporter);
    let (result, exporter) = peers.endpoint.get_host().run_blocking(read).await;
    Ok(result?.map(|chunk| (chunk, exporter)))
}

/// Returns the vote of replica `target` after it has installed or rejected the snapshot.
pub(crate) async fn send_snapshot(
    peers: &Peers,
    target: u8,
    vote: Vote,
    FlushedState { id, snapshot }: FlushedState,
) -> Result<Vote, PeerError> {
    let host = peers.endpoint.get_host();
    let opening = peers.endpoint.open::<SnapshotService>(peers.get_node_id(target));
    let (sender, mut receiver) = timeout(CHUNK_TIMEOUT, opening).await??;
    // Only now, so that a follower that is down pins nothing.
    let _pin = id.map(|id| peers.log_pins.pin_entries_after(target, id.index));
    let reply = timeout(CHUNK_TIMEOUT, receiver.receive()).await??;
    let Response::SnapshotBase(base) = peers.accept_reply(target, reply)? else {
        return Err(PeerError::UnexpectedResponse);
    };
    tracing::info!(follower = target, base_bytes = base.length, "sending a snapshot");
    let progress = sender.get_progress();
    let mut exporter = host.run_blocking(move || snapshot.resume_export(base)).await;
    while let Some((chunk, returned)) = export_chunk(peers, exporter, SNAPSHOT_CHUNK_BYTES).await? {
        exporter = returned;
        let request = peers.history.build_request(SnapshotRequest::Chunk(chunk));
        progress.run_with_idle_timeout(CHUNK_TIMEOUT, sender.send(&request)).await??;
    }
    let request = peers.history.build_request(SnapshotRequest::Install { vote });
    progress.run_with_idle_timeout(CHUNK_TIMEOUT, sender.send(&request)).await??;
    let reply = progress.run_with_idle_timeout(INSTALL_TIMEOUT, receiver.receive()).await??;
    match peers.accept_reply(target, reply)? {
        Response::SnapshotInstalled { vote } => Ok(vote),
        _ => Err(PeerError::UnexpectedResponse),
    }
}

/// Imports one snapshot beside the current state, and hands it to Raft to install.
pub(crate) async fn receive_snapshot(
    context: &ReplicaContext,
    peer: &NodeRecord,
    sender: &Sender<Reply>,
    mut receiver: Receiver<PeerRequest<SnapshotRequest>>,
) -> Result<Response, Refusal> {
    let raft = context.get_raft()?;
    let host = context.peers.endpoint.get_host();
    let (importer, flushed) = {
        let mut state = context.state.lock_state().await;
        (state.get_store().begin_import(), state.get_store().get_flushed_snapshot())
    };
    let partial = context.partial_import.borrow().clone();
    let select_base = move || {
        let own = flushed.get_archive_prefix();
        let base = partial.filter(|partial| partial.get_length() > own.get_length()).unwrap_or(own);
        (base.summarize(), importer.with_base(base))
    };
    let (summary, mut importer) = host.run_blocking(select_base).await;
    let offer = context.peers.serve_request(peer, async { Ok(Response::SnapshotBase(summary)) });
    sender.send(&offer.await).await.map_err(Refusal::from_error)?;
    // After a failed write, as on a full disk, the next import starts afresh.
    let discard_partial_import = |error| {
        context.partial_import.send_replace(None);
        Refusal::from_error(error)
    };
    let (vote, _guard) = loop {
        let request =
            sender.get_progress().run_with_idle_timeout(CHUNK_TIMEOUT, receiver.receive()).await;
        let request = request.map_err(Refusal::from_error)?.map_err(Refusal::from_error)?;
        let (request, guard) = context.peers.history.admit_request(request)?;
        let chunk = match request {
            SnapshotRequest::Chunk(chunk) => chunk,
            SnapshotRequest::Install { vote } => break (vote, guard),
        };
        let write = move || importer.write_chunk(&chunk).map(|()| importer);
        importer = host.run_blocking(write).await.map_err(discard_partial_import)?;
        context.partial_import.send_replace(importer.get_archive_prefix());
    };
    check_vote(vote, get_peer_index(peer), true)?;
    let imported = host.run_blocking(|| importer.finish()).await.map_err(discard_partial_import)?;
    context.peers.check_format_version(read_imported_version(&imported))?;
    let id = decode_applied_id(imported.get(APPLIED_ID_KEY));
    // A deposed leader may have flushed its successor's entries before it started to send.
    if id.is_some_and(|id| id.term > vote.term) {
        return Err(Refusal::Failed(format!("snapshot {id:?} is after term {}", vote.term)));
    }
    let snapshot = build_snapshot(id, SnapshotData::Imported(imported));
    let response = raft.install_full_snapshot(vote.into(), snapshot).await;
    context.partial_import.send_replace(None);
    Ok(Response::SnapshotInstalled { vote: response.map_err(Refusal::from_error)?.vote.into() })
}
