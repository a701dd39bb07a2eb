//! Tells checkers which checkpoints the log holds. The applied state is committed, so only the
//! absence of a checkpoint needs a confirmation of leadership.

use std::sync::Arc;
use std::time::Duration;

use buttonwood_messages::aggregator::AggregatorError;
use buttonwood_messages::recovery::ConfirmCheckpoints;
use buttonwood_protocol::{ChainId, GroupId, Hash, NodeId, REPLICA_COUNT, SignedCheckpoint};
use tokio::time::{sleep, timeout};

use crate::service::{Aggregator, build_redirect};
use crate::state::{CheckpointReader, RecoveryCommand, StoredRead};

const CHECKPOINTS_PER_READ_UNIT: u64 = 4;
/// Half of the time for which a checker uses the reply, counted from its request.
const MAX_POLL_DURATION: Duration = Duration::from_millis(500);
const BACKFILL_INTERVAL: Duration = Duration::from_millis(20);
const BACKFILL_RETRY_INTERVAL: Duration = Duration::from_secs(1);

impl Aggregator {
    /// Whenever this replica signs, it continues to commit the hashes that earlier releases
    /// did not store. Returns once none is missing.
    pub async fn backfill_hashes(self: Arc<Self>) {
        let mut commits = self.time_report.subscribe();
        while commits.wait_for(Option::is_some).await.is_ok() {
            match self.commit_hash_batch().await {
                Ok(false) => return,
                Ok(true) => sleep(BACKFILL_INTERVAL).await,
                Err(_) => sleep(BACKFILL_RETRY_INTERVAL).await,
            }
        }
    }

    /// Returns whether there was a batch.
    async fn commit_hash_batch(&self) -> Result<bool, AggregatorError> {
        let Some(batch) = self.read_applied(CheckpointReader::plan_hash_batch).await? else {
            return Ok(false);
        };
        let command = RecoveryCommand::StoreHashes(batch).to_bytes();
        self.replica.propose(command.into()).await.map_err(build_redirect)?;
        Ok(true)
    }

    /// Runs `read` on the applied state, which may not be the latest.
    async fn read_applied<T: Send + 'static>(
        &self,
        read: impl StoredRead<T>,
    ) -> Result<T, AggregatorError> {
        let reader =
            self.build_view(&*self.replica.lock_state().await).map_err(build_redirect)?.reader;
        reader.run_read(self.context.get_host(), read).await
    }

    pub async fn confirm_checkpoints(
        &self,
        ConfirmCheckpoints { chain, checkpoints, header_hash }: ConfirmCheckpoints,
    ) -> Result<(), AggregatorError> {
        self.confirm_logged_checkpoints(chain, checkpoints).await?;
        if let Some(header_hash) = header_hash {
            self.verifier.confirm_header(chain, header_hash);
        }
        Ok(())
    }

    pub async fn confirm_logged_checkpoints(
        &self,
        chain: ChainId,
        mut checkpoints: Vec<SignedCheckpoint>,
    ) -> Result<(), AggregatorError> {
        checkpoints.retain(|signed| !self.recent_hashes.contains(&signed.checkpoint));
        if !checkpoints.is_empty() {
            Box::pin(self.confirm_stored_checkpoints(chain, checkpoints)).await?;
        }
        Ok(())
    }

    async fn confirm_stored_checkpoints(
        &self,
        chain: ChainId,
        checkpoints: Vec<SignedCheckpoint>,
    ) -> Result<(), AggregatorError> {
        // A budget for each chain, under an unused replica index, so that none exhausts a checker's.
        let payer = NodeId::Replica { group: GroupId::Chain(chain), index: REPLICA_COUNT + 1 };
        self.charge_read(payer, 1 + checkpoints.len() as u64 / CHECKPOINTS_PER_READ_UNIT)?;
        let read = move |reader: &CheckpointReader| reader.find_missing_checkpoint(&checkpoints);
        let Some(missing) = self.read_applied(read).await? else {
            return Ok(());
        };
        self.report_checkpoint(payer, missing).await?;
        let sequence = missing.checkpoint.sequence;
        Err(AggregatorError::InvalidRequest(format!("its log lacks that checkpoint {sequence}")))
    }

    pub async fn poll_checkpoints(&self, after_sequence: u64) -> Vec<(u64, Hash)> {
        let mut commits = self.time_report.subscribe();
        if self.recent_hashes.list_after(after_sequence).is_empty() {
            _ = timeout(MAX_POLL_DURATION, commits.changed()).await;
        }
        self.recent_hashes.list_after(after_sequence)
    }
}
