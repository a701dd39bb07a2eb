//! Repairs a damaged log by making every existing segment obsolete.

use std::io;

use tokio::time::sleep;

use super::{RETRY_INTERVAL, StoragePart};
use crate::context::ReplicaContext;
use crate::types::get_next_index;

/// Starts a new segment, flushes the state past the earlier ones, and purges them.
pub(super) async fn repair_log(context: &ReplicaContext, cause: io::Error) -> io::Result<()> {
    let (log, raft) = (&context.peers.log, context.get_raft().map_err(io::Error::other)?);
    context.storage_health.report_damage(StoragePart::Log, cause.to_string());
    log.start_new_segment();
    log.wait_until_synced().await?;
    let end_index = get_next_index(log.get_last_id());
    while get_next_index(log.get_purged_id()) < end_index {
        if get_next_index(context.flushed.borrow().id) >= end_index {
            raft.trigger().snapshot().await.map_err(io::Error::other)?;
            raft.trigger().purge_log(end_index - 1).await.map_err(io::Error::other)?;
        } else {
            context.applier.lock_applier().await.request_flush().await?;
        }
        sleep(RETRY_INTERVAL).await;
    }
    context.storage_health.count_repairs(StoragePart::Log, 1);
    context.storage_health.clear_damage(StoragePart::Log);
    Ok(())
}
