//! Replaces a corrupt state with a peer's. The replica keeps its vote and its log.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use buttonwood_runtime::Backoff;
use buttonwood_storage::{ArchivePrefix, StorageError, StoreSnapshot};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use super::parity::restore_from_parity;
use super::state_copy::{StateCopy, copy_state};
use super::{RETRY_INTERVAL, StoragePart, wait_for_damage};
use crate::Role;
use crate::applier::{APPLIED_ID_KEY, Applier, FlushedState, decode_applied_id};
use crate::context::ReplicaContext;
use crate::leadership::hand_over_before_stop;
use crate::messages::Refusal;
use crate::peers::PeerError;
use crate::types::{LogId, get_next_index, list_peers};

/// The pause after both peers have failed doubles up to this. An attempt may copy a whole state.
const MAX_COPY_INTERVAL: Duration = Duration::from_secs(16);
/// The pause between two attempts to restore the own state, each of which reads all of it.
const PARITY_INTERVAL: Duration = Duration::from_secs(600);

/// Installs a peer's state that connects to this replica's log, unless entries of the peers connect that
/// log to its own state first. Raft has not started.
pub(crate) async fn rebuild_state_at_start(context: &ReplicaContext) {
    let log = &context.peers.log;
    let snapshot = context.get_flushed_snapshot();
    let find_base = move || snapshot.salvage_archive().unwrap_or_else(|| select_base(&snapshot));
    let base = context.run_blocking(find_base).await;
    if let Some(copy) = copy_from_any_peer(context, log.get_purged_id(), base).await {
        install_copy(context, copy).await;
    }
    context.storage_health.count_repairs(StoragePart::Tables, 1);
    context.storage_health.clear_damage(StoragePart::Tables);
}

async fn install_copy(context: &ReplicaContext, copy: StateCopy) {
    let StateCopy { imported, missing_entries, history_guard: _guard } = copy;
    let log = &context.peers.log;
    if !missing_entries.is_empty() {
        let flushed_id = decode_applied_id(imported.get(APPLIED_ID_KEY));
        let result = log.prepend_entries(flushed_id, missing_entries).await;
        result.expect("the log's writer runs as long as this task");
    }
    let mut applier = context.applier.lock_applier().await;
    applier.install_state(context.state.lock_state().await, imported).await;
    log.adopt_flushed_state(applier.get_applied_id());
}

/// Extends the log backwards by this replica's own entries from before a gap that has been filled.
/// Returns whether it now connects to the replica's state.
async fn connect_own_entries(context: &ReplicaContext) -> bool {
    let (log, flushed_id) = (&context.peers.log, context.flushed.borrow().id);
    let _guard = context.peers.history.acquire_guard();
    while let Some(id) = log.get_purged_id().filter(|id| id.index >= get_next_index(flushed_id)) {
        let Some((previous_id, entries)) = log.read_fragment(id).await else { return false };
        let result = log.prepend_entries(previous_id, entries).await;
        result.expect("the log's writer runs as long as this task");
    }
    if !context.started_with_substitute {
        log.adopt_flushed_state(flushed_id);
    }
    !context.started_with_substitute
}

/// Rebuilds the state whenever it is found corrupt. The replica keeps replicating meanwhile.
pub(crate) async fn rebuild_damaged_state(context: Arc<ReplicaContext>) {
    let context = &*context;
    loop {
        let base = {
            let snapshot = wait_for_damage(context, |damage| damage.rebuild_cause.is_some()).await;
            let cause = snapshot.watch_damage().borrow().rebuild_cause.clone();
            context.storage_health.report_damage(StoragePart::Tables, cause.unwrap_or_default());
            select_base(&snapshot)
        };
        // Boxed, so that an intact replica reserves no memory for a rebuild.
        while let Err(error) = Box::pin(replace_running_state(context, base.clone())).await {
            tracing::warn!(%error, "the rebuild of the state starts again");
            sleep(RETRY_INTERVAL).await;
        }
        context.peers.run_deferred_purge();
        context.storage_health.count_repairs(StoragePart::Tables, 1);
        context.storage_health.clear_damage(StoragePart::Tables);
    }
}

/// Returns the part of the archive that is not known to be corrupt. The scan verifies it later.
fn select_base(snapshot: &StoreSnapshot) -> ArchivePrefix {
    let first_corrupt_offset = snapshot.watch_damage().borrow().corrupt_blocks.first().copied();
    snapshot.get_archive_prefix().truncate(first_corrupt_offset.unwrap_or(u64::MAX))
}

/// Returns `None` if, before Raft has started, the replica's own state has become usable instead.
async fn copy_from_any_peer(
    context: &ReplicaContext,
    mut purged_id: Option<LogId>,
    mut base: ArchivePrefix,
) -> Option<StateCopy> {
    let mut backoff = Backoff::new(RETRY_INTERVAL, MAX_COPY_INTERVAL);
    let mut parity_time = Instant::now();
    loop {
        let (mut is_entry_lost, mut has_peer_failed) = (true, false);
        for peer in list_peers(context.peers.own_index) {
            let error = match copy_state(context, peer, purged_id, base.clone()).await {
                Ok(None) if !connect_own_entries(context).await => {
                    (purged_id, is_entry_lost) = (context.peers.log.get_purged_id(), false);
                    backoff = Backoff::new(RETRY_INTERVAL, MAX_COPY_INTERVAL);
                    continue;
                }
                Ok(copy) => return copy,
                Err(error) => error,
            };
            tracing::warn!(peer, %error, "cannot copy a peer's state");
            is_entry_lost &= matches!(error, PeerError::Refused(Refusal::LacksEntry));
            has_peer_failed |= matches!(error, PeerError::Refused(Refusal::Failed(_)));
            match error {
                PeerError::Storage(StorageError::Io { cause, .. })
                    if cause.kind() == io::ErrorKind::StorageFull => {}
                // The base may lack a segment.
                PeerError::Storage(_) => base = base.truncate(0),
                _ => {}
            }
            let snapshot = context.get_flushed_snapshot();
            // The next import reports a failure.
            _ = context.run_blocking(move || snapshot.remove_failed_imports()).await;
        }
        // That peer may be damaged too, and may need this replica's state.
        if has_peer_failed && parity_time <= Instant::now() {
            if let Some(reopened) = restore_from_parity(context).await {
                base = select_base(&reopened.snapshot);
                context.flushed.send_replace(reopened);
            }
            parity_time = Instant::now() + PARITY_INTERVAL;
        }
        // Neither peer has the entries after `purged_id` either, so they are not committed. They would
        // keep the peers' gates from electing a leader.
        if is_entry_lost && context.peers.log.discard_detached_entries() {
            tracing::warn!(?purged_id, "ignored the log entries after one that no replica has");
            purged_id = context.peers.log.get_purged_id();
        }
        sleep(backoff.take_delay()).await;
    }
}

/// Copies a peer's state, advances it from this replica's log to exactly the applied entry, and
/// exchanges the two. Raft notices only a flush.
async fn replace_running_state(context: &ReplicaContext, base: ArchivePrefix) -> io::Result<()> {
    let peers = &context.peers;
    // The flushed state is corrupt, so the log may hold the only intact copy of flushed entries too.
    let purged_id = peers.log.get_purged_id();
    let _pin =
        peers.log_pins.pin_entries_after(peers.own_index, purged_id.map_or(0, |id| id.index));
    let copy = copy_from_any_peer(context, purged_id, base).await;
    let imported = copy.expect("a running replica accepts only a whole state").imported;
    let state = context.state.clone();
    let load = move || {
        let store = imported.open_store();
        (
            FlushedState::new(store.get_flushed_snapshot()),
            state.load_separate_state(store),
            imported,
        )
    };
    let (flushed, state, imported) = context.run_blocking(load).await;
    let (host, flushed) = (peers.endpoint.get_host().clone(), watch::Sender::new(flushed));
    let mut copy = Applier::new(host, peers.log.clone(), state, flushed, context.settings.clone());
    loop {
        // Most entries are replayed while the current state still advances.
        let applied_id = context.applier.lock_applier().await.get_applied_id();
        copy.replay_log(applied_id).await?;
        // A leader's role holds references into the store.
        hand_over_before_stop(context).await;
        let mut applier = context.applier.lock_applier().await;
        copy.replay_log(applier.get_applied_id()).await?;
        copy.request_flush().await?;
        copy.wait_for_flush().await?;
        applier.wait_for_flush().await?;
        let state = context.state.lock_state().await;
        let is_leader = matches!(*context.role.borrow(), Role::Leader { .. });
        if !is_leader && copy.get_applied_id() == applier.get_applied_id() {
            drop(copy);
            applier.install_state(state, imported).await;
            return Ok(());
        }
        drop((state, applier));
        sleep(RETRY_INTERVAL).await;
    }
}
