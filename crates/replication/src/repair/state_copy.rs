//! Copies a flush from any peer. A flush holds only committed entries, so the peer need not lead.

use std::sync::Arc;

use buttonwood_protocol::NodeRecord;
use buttonwood_storage::{ArchivePrefix, ImportedSnapshot};
use buttonwood_transport::{Receiver, Sender};
use tokio::time::timeout;

use crate::Role;
use crate::applier::FlushedState;
use crate::context::ReplicaContext;
use crate::format_version::read_imported_version;
use crate::history::HistoryGuard;
use crate::messages::{
    PeerRequest, Refusal, Reply, Response, SNAPSHOT_CHUNK_BYTES, StateCopyRequest, StateCopyService,
};
use crate::peers::PeerError;
use crate::snapshot_transfer::{CHUNK_TIMEOUT, export_chunk};
use crate::types::{Entry, LogId, get_next_index};

pub(super) struct StateCopy {
    pub imported: ImportedSnapshot,
    /// The entries between `imported` and this replica's log. Empty once Raft has started.
    pub missing_entries: Vec<Entry>,
    /// Keeps this replica in the history of the copy.
    pub history_guard: HistoryGuard,
}

/// Imports, beside the current state, a flush of replica `peer` for a log that follows `purged_id`.
/// Returns `None` if the peer had only entries, by which the log now starts earlier.
pub(super) async fn copy_state(
    context: &ReplicaContext,
    peer: u8,
    purged_id: Option<LogId>,
    base: ArchivePrefix,
) -> Result<Option<StateCopy>, PeerError> {
    let peers = &context.peers;
    let opening = peers.endpoint.open::<StateCopyService>(peers.get_node_id(peer));
    let (sender, mut receiver) = timeout(CHUNK_TIMEOUT, opening).await??;
    let mut importer = context.get_flushed_snapshot().begin_import().with_base(base.clone());
    let base = context.run_blocking(move || base.summarize()).await;
    let (accepts_entries, mut missing_entries) = (context.get_raft().is_err(), Vec::new());
    let history_guard = peers.history.acquire_guard();
    let accepts_fragment = accepts_entries && peers.log.has_gap();
    let request = StateCopyRequest { purged_id, accepts_entries, accepts_fragment, base };
    sender.send(&peers.history.build_request(request)).await?;
    loop {
        let reply = sender.get_progress().run_with_idle_timeout(CHUNK_TIMEOUT, receiver.receive());
        match peers.accept_reply(peer, reply.await??)? {
            Response::StateChunk(chunk) => {
                let write = move || importer.write_chunk(&chunk).map(|()| importer);
                importer = context.run_blocking(write).await?;
            }
            Response::LogEntry(entry) if accepts_entries => {
                peers.check_format_version(entry.payload.get_format_version())?;
                missing_entries.push(entry);
            }
            Response::StateSent => {
                let imported = context.run_blocking(|| importer.finish()).await?;
                peers.check_format_version(read_imported_version(&imported))?;
                return Ok(Some(StateCopy { imported, missing_entries, history_guard }));
            }
            Response::FragmentSent { previous_id }
                if accepts_fragment
                    && !missing_entries.is_empty()
                    && are_connected(previous_id, &missing_entries, purged_id) =>
            {
                peers.log.prepend_entries(previous_id, missing_entries).await?;
                return Ok(None);
            }
            _ => return Err(PeerError::UnexpectedResponse),
        }
    }
}

pub(crate) async fn serve_state_copy(
    context: Arc<ReplicaContext>,
    peer: NodeRecord,
    sender: Sender<Reply>,
    mut receiver: Receiver<PeerRequest<StateCopyRequest>>,
) {
    let (peers, progress) = (&context.peers, sender.get_progress());
    let send_chunks = async {
        let request = timeout(CHUNK_TIMEOUT, receiver.receive()).await??;
        let (request, _guard) = peers.history.admit_request(request)?;
        let send_response = async |response| {
            let reply = peers.serve_request(&peer, async { Ok(response) }).await;
            Ok::<_, PeerError>(
                progress.run_with_idle_timeout(CHUNK_TIMEOUT, sender.send(&reply)).await??,
            )
        };
        let prepared = timeout(CHUNK_TIMEOUT, prepare_copy(&context, &request)).await?;
        if prepared.is_err()
            && let Some(last_id) = request.purged_id.filter(|_| request.accepts_fragment)
            && let Some((previous_id, entries)) = peers.log.read_fragment(last_id).await
        {
            for entry in entries {
                send_response(Response::LogEntry(entry)).await?;
            }
            return Ok(Response::FragmentSent { previous_id });
        }
        let (flushed, entries) = prepared?;
        let mut exporter =
            context.run_blocking(move || flushed.snapshot.resume_export(request.base)).await;
        while let Some((chunk, returned)) =
            export_chunk(peers, exporter, SNAPSHOT_CHUNK_BYTES).await?
        {
            exporter = returned;
            send_response(Response::StateChunk(chunk)).await?;
        }
        for entry in entries {
            send_response(Response::LogEntry(entry)).await?;
        }
        Ok::<_, PeerError>(Response::StateSent)
    };
    let convert_error = |error| match error {
        PeerError::Refused(refusal) => refusal,
        error => Refusal::from_error(error),
    };
    let reply =
        peers.serve_request(&peer, async { send_chunks.await.map_err(convert_error) }).await;
    // The peer asks again if the connection has closed. It closes it after the last reply.
    if let Ok(Ok(())) = progress.run_with_idle_timeout(CHUNK_TIMEOUT, sender.send(&reply)).await {
        _ = progress.run_with_idle_timeout(CHUNK_TIMEOUT, receiver.receive()).await;
    }
}

/// Returns a flush, which it makes if necessary, and the entries from there to the sender's log.
async fn prepare_copy(
    context: &ReplicaContext,
    request: &StateCopyRequest,
) -> Result<(FlushedState, Vec<Entry>), PeerError> {
    // Only a replica without entries offers the empty state, which a substitute store has as well.
    let min_next_index =
        get_next_index(request.purged_id).max(context.peers.log.get_last_id().is_some().into());
    let is_sufficient = |flushed: &FlushedState| get_next_index(flushed.id) >= min_next_index;
    let mut flushed = context.flushed.subscribe();
    if !is_sufficient(&flushed.borrow()) {
        let mut applier = context.applier.lock_applier().await;
        if get_next_index(applier.get_applied_id()) < min_next_index {
            drop(applier);
            let cause = format!("it has not applied entry {}", min_next_index - 1);
            let copy = read_flush_with_entries(context, request).await;
            let is_lacking = request.purged_id.is_some_and(|id| lacks_entry(context, id));
            let refusal = if is_lacking { Refusal::LacksEntry } else { Refusal::Failed(cause) };
            return copy.ok_or(refusal.into());
        }
        applier.request_flush().await?;
    }
    let flushed = flushed.wait_for(is_sufficient).await.expect("the context holds the sender");
    Ok((flushed.clone(), Vec::new()))
}

fn may_lack_state(context: &ReplicaContext) -> bool {
    matches!(*context.role.borrow(), Role::Rebuilding | Role::Diverged { .. })
}

/// Returns whether this replica has a state and a log, and neither contains the entry `id`.
fn lacks_entry(context: &ReplicaContext, id: LogId) -> bool {
    let log = &context.peers.log;
    // In this order, because the entry may be purged meanwhile.
    !may_lack_state(context)
        && log.get_last_id().is_some()
        && !log.contains_entry(id)
        && get_next_index(log.get_purged_id()) <= id.index
}

/// Returns the last flush with the entries from there to `request.purged_id`, if the log has them.
///
/// After a restart, a replica applies nothing without a leader. If the sender has the longest log,
/// there is none until it has a state.
async fn read_flush_with_entries(
    context: &ReplicaContext,
    request: &StateCopyRequest,
) -> Option<(FlushedState, Vec<Entry>)> {
    let (flushed, log) = (context.flushed.borrow().clone(), &context.peers.log);
    // Before its first flush, a replica with a gap cannot tell whether it has lost its tables.
    let offers_empty_state = request.accepts_fragment
        && flushed.id.is_none()
        && log.get_purged_id().is_none()
        && log.get_last_id().is_some();
    if !request.accepts_entries || may_lack_state(context) && !offers_empty_state {
        return None;
    }
    let range = get_next_index(flushed.id)..get_next_index(request.purged_id);
    let entries = log.read_entries(range, usize::MAX).await;
    are_connected(flushed.id, &entries, request.purged_id).then_some((flushed, entries))
}

/// Returns whether `entries` lead from `previous_id` to `last_id`. Two logs that have the same entry
/// agree on all earlier ones.
fn are_connected(previous_id: Option<LogId>, entries: &[Entry], last_id: Option<LogId>) -> bool {
    let indexes = get_next_index(previous_id)..get_next_index(last_id);
    entries.iter().map(|entry| entry.id.index).eq(indexes)
        && entries.last().map(|entry| entry.id) == last_id
}
