//! Proposes the steps that compact the history of release 0.1.0, at a low rate.

use std::time::Duration;

use buttonwood_messages::chain::ClientId;
use buttonwood_messages::{ApiError, ErrorCode};
use buttonwood_protocol::Height;
use bytes::Bytes;
use tokio::time::sleep;

use super::EpochStore;
use crate::state::{ChainSnapshot, Command, MigrationStep};

/// The migration reads as a client of its own.
const MIGRATION_CLIENT: ClientId = ClientId(u64::MAX - 1);
const STEP_COST: Duration = Duration::from_millis(20);
/// Of old records. A chain that would take longer than `MAX_DURATION` at this rate goes faster.
const BYTES_PER_SECOND: f64 = (128 << 10) as f64;
const MAX_DURATION: Duration = Duration::from_secs(7 * 24 * 3600);
const RETRY_INTERVAL: Duration = Duration::from_secs(30);

/// Returns the entries of the next command, and the pause after it.
fn prepare_command(snapshot: &ChainSnapshot) -> Result<Option<(Vec<Bytes>, Duration)>, ApiError> {
    let step = MigrationStep::prepare(&snapshot.view, &snapshot.genesis_chunks);
    let Some(step) = step.map_err(|error| ApiError::new(ErrorCode::Unavailable, error))? else {
        return Ok(None);
    };
    let (byte_count, share) = step.measure_work();
    let pause = Duration::from_secs_f64(byte_count as f64 / BYTES_PER_SECOND);
    let entries = Command::Migrate(step).split_into_entries();
    Ok(Some((entries, pause.min(MAX_DURATION.mul_f64(share)))))
}

impl EpochStore {
    /// Returns when nothing is left to migrate, or when the replica no longer leads.
    pub async fn migrate_history(&self, inherited_height: Height) {
        // From then on, an epoch in compact form is applied and every older certificate is stored.
        let mut height = inherited_height;
        while self.get_certification().get_certified_header().stored_height <= inherited_height {
            height = height.next();
            self.wait_until_certified(height).await;
        }
        let (chain, mut has_migrated) = (self.chain.id, false);
        loop {
            match self
                .queue
                .run_read(MIGRATION_CLIENT, STEP_COST, |state| prepare_command(state))
                .await
            {
                Ok(Some((entries, pause))) => {
                    for entry in entries {
                        if self.chain.replica.propose(entry).await.is_err() {
                            return;
                        }
                    }
                    has_migrated = true;
                    sleep(pause).await;
                }
                Ok(None) if has_migrated => {
                    return tracing::info!(%chain, "the old history is migrated");
                }
                Ok(None) => return,
                Err(error) => {
                    tracing::warn!(%chain, cause = error.message, "cannot migrate old history");
                    sleep(RETRY_INTERVAL).await;
                }
            }
        }
    }
}
