//! Prepares and proposes the compaction of staged epochs into blocks, beside the pipeline of epochs.

use std::convert::Infallible;
use std::time::Duration;

use buttonwood_protocol::Height;

use super::{Chain, Interruption};
use crate::state::{Command, State};

/// After a failed read. The epochs stay staged meanwhile.
const RETRY_INTERVAL: Duration = Duration::from_secs(30);

/// Compacts one extent at a time, starting with those that earlier sequencers have left.
pub async fn compact_history(chain: &Chain) -> Result<Infallible, Interruption> {
    // It saves each search a scan of the deleted rows.
    let mut compacted_height = Height(0);
    loop {
        let (compactor, view, stored_height) = {
            let State { machine, store } = &*chain.replica.lock_state().await;
            (machine.get_compactor().clone(), store.get_view(), machine.get_header().stored_height)
        };
        let preparing = compactor.clone();
        let prepare = move || preparing.prepare_compaction(&view, compacted_height, stored_height);
        match chain.context.get_host().run_blocking(prepare).await {
            Ok(Some(compaction)) => {
                compacted_height = compaction.get_last_height();
                chain.replica.propose(Command::Compact(compaction).compress()).await?;
            }
            Ok(None) => compactor.wait_for_closed_extent().await,
            Err(error) => {
                tracing::warn!(chain = %chain.id, %error, "cannot compact staged epochs");
                tokio::time::sleep(RETRY_INTERVAL).await;
            }
        }
    }
}
