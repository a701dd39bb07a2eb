//! Keeps the parity of the state's files, and uses it when no peer can send a state.

use std::io;
use std::sync::Arc;

use buttonwood_storage::{ParityRepair, ParityWriter};

use crate::applier::FlushedState;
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

/// Restores what it can of the damaged state, so that the peers can copy it. Returns that state if the
/// start could not open it.
pub(super) async fn restore_from_parity(context: &ReplicaContext) -> Option<FlushedState> {
    let (snapshot, log) = (context.get_flushed_snapshot(), context.peers.log.clone());
    let restore = move || {
        log.check_directory()?;
        let repair = snapshot.restore_from_parity().map_err(io::Error::other)?;
        if !matches!(repair, ParityRepair::Unchanged) {
            tracing::warn!("restored damaged blocks of the tables from their parity");
        }
        io::Result::Ok(match repair {
            ParityRepair::Reopened(snapshot) => FlushedState::from_damaged(snapshot),
            _ => None,
        })
    };
    let result = context.run_blocking(restore).await;
    result
        .inspect_err(|error| tracing::warn!(%error, "cannot restore the tables from parity"))
        .ok()?
}
