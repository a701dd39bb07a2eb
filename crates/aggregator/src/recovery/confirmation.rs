//! Tells checkers which checkpoints the log holds. The applied state is committed, so only the
//! absence of a checkpoint needs a confirmation of leadership.

use std::time::Duration;

use buttonwood_messages::aggregator::AggregatorError;
use buttonwood_messages::recovery::ConfirmCheckpoints;
use buttonwood_protocol::{GroupId, Hash, NodeId, REPLICA_COUNT};
use tokio::time::timeout;

use crate::service::{Aggregator, build_redirect};
use crate::state::CheckpointReader;

const CHECKPOINTS_PER_READ_UNIT: u64 = 4;
/// Half of the time for which a checker uses the reply, counted from its request.
const MAX_POLL_DURATION: Duration = Duration::from_millis(500);

impl Aggregator {
    pub async fn confirm_checkpoints(
        &self,
        ConfirmCheckpoints { chain, checkpoints }: ConfirmCheckpoints,
    ) -> Result<(), AggregatorError> {
        // A budget for each chain, under an unused replica index, so that none exhausts a checker's.
        let payer = NodeId::Replica { group: GroupId::Chain(chain), index: REPLICA_COUNT + 1 };
        self.charge_read(payer, 1 + checkpoints.len() as u64 / CHECKPOINTS_PER_READ_UNIT)?;
        let replicated = self.replica.lock_state().await;
        let reader = self.build_view(&replicated).map_err(build_redirect)?.reader;
        drop(replicated);
        let read = move |reader: &CheckpointReader| reader.find_missing_checkpoint(&checkpoints);
        let Some(missing) = reader.run_read(self.context.get_host(), read).await? else {
            return Ok(());
        };
        self.report_checkpoint(payer, missing).await?;
        let sequence = missing.checkpoint.sequence;
        Err(AggregatorError::InvalidRequest(format!("its log lacks that checkpoint {sequence}")))
    }

    pub async fn poll_checkpoints(&self, after_sequence: u64) -> Vec<(u64, Hash)> {
        let mut commits = self.time_report.subscribe();
        let list_hashes = async || {
            let hashes = &self.replica.lock_state().await.machine.recent_hashes;
            Vec::from_iter(
                hashes.iter().copied().filter(|(sequence, _)| *sequence > after_sequence),
            )
        };
        if list_hashes().await.is_empty() {
            _ = timeout(MAX_POLL_DURATION, commits.changed()).await;
        }
        list_hashes().await
    }
}
