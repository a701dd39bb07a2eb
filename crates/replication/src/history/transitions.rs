//! Carries out what the restart gate has decided about a replica's history.

use std::io;

use super::{HistoryChange, HistoryState};
use crate::context::ReplicaContext;
use crate::saved_record::read_saved_record;

/// Makes the change that `find_change` returns for the current state, if the log allows that.
pub(crate) fn change_history(
    context: &ReplicaContext,
    find_change: impl FnOnce(&HistoryState) -> Option<HistoryChange>,
) {
    let (mut gate, fence) = (context.lock_gate(), &context.peers.history);
    if !find_change(&fence.get_report().state).is_some_and(|change| fence.apply_change(change)) {
        return;
    }
    let history = fence.get_report().state.stored.history;
    let (id, base_log_id) = (history.get_id(), history.get_base_log_id());
    tracing::info!(?base_log_id, "continuing in history {id:016x}");
    gate.enter_history(base_log_id);
    if gate.get_term_floor().is_some() {
        // The watermark is being recorded, and may count only once the log has caught up again.
        fence.check_requested.notify_one();
    } else if let Some(watermark) = &context.peers.watermark {
        watermark.set_history_id(id);
    }
}

/// After a failure, the scan of the data directory tries again.
pub(crate) async fn save_history_file(context: &ReplicaContext) {
    let (file, log) = (context.history_file.clone(), context.peers.log.clone());
    if let Err(error) = context.run_blocking(move || file.copy_from_log(&log)).await {
        tracing::warn!(%error, "cannot save the copy of the history");
    }
}

/// Syncs the log, and then counts this disk towards its history's quorum if it has caught up.
pub(crate) async fn record_catch_up(context: &ReplicaContext) -> io::Result<()> {
    let peers = &context.peers;
    let state = peers.history.get_report().state;
    let has_caught_up = context.get_raft().is_ok() && context.may_campaign();
    peers.log.wait_until_synced().await?;
    if has_caught_up
        && !state.stored.has_caught_up
        && peers.history.mark_caught_up(state.version)
        && let Some(watermark) = &peers.watermark
    {
        watermark.set_history_id(state.get_id());
        peers.log.record_watermarks(Some(watermark.clone()));
    }
    Ok(())
}

/// Ends the process. The next one asks both peers before it votes or acknowledges.
pub(crate) fn restart_process(context: &ReplicaContext) {
    if let Some(watermark) = &context.peers.watermark {
        watermark.stop_recording();
    }
    context.peers.endpoint.get_host().request_restart();
}

/// Returns whether the data was restored, or left by an earlier incarnation. A disk on which this
/// incarnation has run may be the first of the original ones that the operator is putting back.
pub(crate) async fn may_discard_data(context: &ReplicaContext) -> bool {
    let (directory, incarnation) =
        (context.directory.clone(), context.peers.own_record.record.incarnation);
    let read =
        move || read_saved_record(&**directory.get_host().get_file_system(), directory.get_path());
    let saved = context.run_blocking(read).await;
    saved.is_ok_and(|saved| saved.is_none_or(|record| record.incarnation < incarnation))
}

/// Keeps the data directory, which may hold the last copy of its history, under another name.
pub(crate) async fn rename_directory(context: &ReplicaContext) -> io::Result<()> {
    let (directory, log) = (context.directory.clone(), context.peers.log.clone());
    log.wait_until_synced().await?;
    let rename = move || {
        log.check_directory()?;
        let (host, path) = (directory.get_host(), directory.get_path());
        let mut name = path.file_name().unwrap_or_default().to_owned();
        name.push(format!(".diverged-{}", host.get_unix_time_ms()));
        let new_path = path.with_file_name(name);
        host.get_file_system().rename(path, &new_path)?;
        tracing::warn!("moved the data to {}; restarting empty", new_path.display());
        host.get_file_system().sync_parent_directory(path)
    };
    context.run_blocking(rename).await
}
