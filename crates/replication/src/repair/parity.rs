//! Keeps the parity of the state's files, and uses it when no peer can send a state.

use std::io;
use std::sync::Arc;

use buttonwood_storage::{ParityRepair, ParityWriter};

use crate::context::ReplicaContext;

/// Follows the flushes forever.
pub(crate) async fn write_parity(context: Arc<ReplicaContext>) {
    let (mut flushed, mut writer) = (context.flushed.subscribe(), ParityWriter::default());
    loop {
        let (snapshot, log) =
            (flushed.borrow_and_update().snapshot.clone(), context.peers.log.clone());
        let update = move || {
            // The files of a directory that has replaced this replica's must not be changed.
            let result = log.check_directory();
            (result.and_then(|()| writer.update_files(&snapshot).map_err(io::Error::other)), writer)
        };
        let result;
        (result, writer) = context.run_blocking(update).await;
        if let Err(error) = result {
            tracing::warn!(%error, "cannot update the parity of the tables");
        }
        flushed.changed().await.expect("the context holds the sender");
    }
}

/// Restores what it can of the damaged state, so that the peers can copy it.
pub(super) async fn restore_from_parity(context: &ReplicaContext) {
    let (snapshot, log) = (context.get_flushed_snapshot(), context.peers.log.clone());
    let restore = move || {
        log.check_directory()?;
        snapshot.restore_from_parity().map_err(io::Error::other)
    };
    match context.run_blocking(restore).await {
        Ok(ParityRepair::Unchanged) => {}
        Ok(ParityRepair::Restored) => tracing::warn!("restored damaged tables from their parity"),
        Ok(ParityRepair::NeedsRestart) => {
            tracing::warn!("restored damaged tables from their parity; restarting to open them");
            context.peers.endpoint.get_host().request_restart();
        }
        Err(error) => tracing::warn!(%error, "cannot restore the tables from their parity"),
    }
}
