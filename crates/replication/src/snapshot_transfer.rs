//! Streams the leader's last flush, archive included, to a follower in bounded chunks.

use std::time::Duration;

use buttonwood_storage::StoreSnapshot;
use buttonwood_transport::Receiver;
use tokio::time::timeout;

use crate::applier::{APPLIED_ID_KEY, SnapshotData, build_snapshot, decode_applied_id};
use crate::member::Member;
use crate::messages::{Refusal, Response, SNAPSHOT_CHUNK_BYTES, SnapshotRequest, SnapshotService};
use crate::peers::{PeerError, Peers};
use crate::types::Vote;

/// The longest wait for a connection or for one chunk.
const CHUNK_TIMEOUT: Duration = Duration::from_secs(60);
/// The longest wait for the follower to sync, compact and load the whole state.
const INSTALL_TIMEOUT: Duration = Duration::from_secs(600);

/// Returns the vote of replica `target` after it has installed or rejected `snapshot`.
pub(crate) async fn send_snapshot(
    peers: &Peers,
    target: u8,
    vote: Vote,
    snapshot: StoreSnapshot,
) -> Result<Vote, PeerError> {
    let host = peers.endpoint.get_host();
    let opening = peers.endpoint.open::<SnapshotService>(peers.get_node_id(target));
    let (sender, mut receiver) = timeout(CHUNK_TIMEOUT, opening).await??;
    tracing::info!(follower = target, "sending a snapshot");
    let mut exporter = host.run_blocking(move || snapshot.begin_export()).await;
    loop {
        let read = move || (exporter.read_chunk(SNAPSHOT_CHUNK_BYTES), exporter);
        let (Some(chunk), returned) = host.run_blocking(read).await else { break };
        exporter = returned;
        timeout(CHUNK_TIMEOUT, sender.send(&SnapshotRequest::Chunk(chunk))).await??;
    }
    timeout(CHUNK_TIMEOUT, sender.send(&SnapshotRequest::Install { vote })).await??;
    match peers.accept_reply(target, timeout(INSTALL_TIMEOUT, receiver.receive()).await??)? {
        Response::SnapshotInstalled { vote } => Ok(vote),
        _ => Err(PeerError::UnexpectedResponse),
    }
}

/// Imports one snapshot beside the current state, and hands it to Raft to install.
pub(crate) async fn receive_snapshot(
    member: &Member,
    mut receiver: Receiver<SnapshotRequest>,
) -> Result<Response, Refusal> {
    let raft = member.get_raft()?;
    let host = member.peers.endpoint.get_host();
    let mut importer = member.state.lock_state().await.get_store().begin_import();
    let vote = loop {
        let request = timeout(CHUNK_TIMEOUT, receiver.receive()).await;
        let chunk = match request.map_err(Refusal::from_error)?.map_err(Refusal::from_error)? {
            SnapshotRequest::Chunk(chunk) => chunk,
            SnapshotRequest::Install { vote } => break vote,
        };
        let write = move || importer.write_chunk(&chunk).map(|()| importer);
        importer = host.run_blocking(write).await.map_err(Refusal::from_error)?;
    };
    let imported = host.run_blocking(|| importer.finish()).await.map_err(Refusal::from_error)?;
    let id = decode_applied_id(imported.get(APPLIED_ID_KEY));
    // A deposed leader may have flushed its successor's entries before it started to send.
    if id.is_some_and(|id| id.term > vote.term) {
        return Err(Refusal::Failed(format!("snapshot {id:?} is after term {}", vote.term)));
    }
    let snapshot = build_snapshot(id, SnapshotData::Imported(imported));
    let response = raft.install_full_snapshot(vote.into(), snapshot).await;
    Ok(Response::SnapshotInstalled { vote: response.map_err(Refusal::from_error)?.vote.into() })
}
