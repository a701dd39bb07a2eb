//! The calls that begin and end a halt. They commit their commands without the proposer, which does
//! not run during one.

use buttonwood_messages::aggregator::{AggregatorError, AggregatorReply};
use buttonwood_messages::recovery::Halt;
use buttonwood_protocol::{
    NodeId, RegistryChange, RegistryUpdate, RegistryVersion, SignedCheckpoint,
};
use tokio::time::Instant;

use super::loss_time::compute_loss_time_ms;
use crate::round::decide_update;
use crate::service::{Aggregator, build_redirect};
use crate::state::{AggregatorState, CheckpointReader, RecoveryCommand, StateView};

impl Aggregator {
    /// The read is linearizable, so a checkpoint that was signed before the call is in the log
    /// unless the log has lost it or another holder of the key has signed it.
    pub async fn report_checkpoint(
        &self,
        caller: NodeId,
        signed: SignedCheckpoint,
    ) -> Result<AggregatorReply, AggregatorError> {
        let plan = |view: &StateView| {
            let (key, _) = view.state.get_registry().get_aggregator_key();
            let (is_halted, check) =
                (view.state.get_halt().is_some(), view.plan_evidence_check(signed));
            Ok((0, move |reader: &CheckpointReader| {
                Ok((!is_halted && check(reader)?).then_some(key))
            }))
        };
        if let Some(key) = self.read_store(caller, plan).await? {
            let halt = Halt::UnknownCheckpoint { sequence: signed.checkpoint.sequence };
            self.commit_command(RecoveryCommand::Halt { key, halt }).await?;
        }
        Ok(AggregatorReply::ReportCheckpoint(()))
    }

    /// A rotation of the aggregator's key ends the halt.
    pub async fn update_registry_during_halt(
        &self,
        update: RegistryUpdate,
        accepts_loss: bool,
    ) -> Result<RegistryVersion, AggregatorError> {
        if accepts_loss && self.clocks.read_clocks(Instant::now()).wall_clocks.contains(&None) {
            self.clocks.sample_peers().await;
        }
        self.replica.confirm_leadership().await.map_err(build_redirect)?;
        let replicated = self.replica.lock_state().await;
        let state = &replicated.machine.state;
        if let Some(result @ Ok(_)) = decide_update(state, &self.signer, &update) {
            return result;
        }
        let command = self.build_command(state, &update, accepts_loss);
        drop(replicated);
        match self.commit_command(command.map_err(AggregatorError::InvalidRequest)?).await? {
            true => Ok(update.version),
            // Another command came first, and the caller's retry is decided on its result.
            false => Err(AggregatorError::NotLeader { leader: None }),
        }
    }

    fn build_command(
        &self,
        state: &AggregatorState,
        update: &RegistryUpdate,
        accepts_loss: bool,
    ) -> Result<RecoveryCommand, String> {
        let halt = state.get_halt().ok_or("the aggregator is not halted")?;
        let list_signatures = || {
            let (key, _) = state.get_registry().get_aggregator_key();
            let signatures = self.signer.list_signatures(state);
            signatures.ok_or_else(|| {
                format!(
                    "the aggregator's leader lacks the secret key of {key}, which signs the cut"
                )
            })
        };
        let now_ms = compute_loss_time_ms(self.clocks.read_clocks(Instant::now()).wall_clocks);
        if accepts_loss && matches!(update.change, RegistryChange::RevertCheckpoints { .. }) {
            // The operator has pushed the lost entries to this node.
            let registry = self.context.registry.get();
            return Ok(RecoveryCommand::ResumeWithRevert {
                signatures: list_signatures()?,
                lost_entries: registry
                    .get_entries_after(state.get_registry().get_version())
                    .to_vec(),
                revert: self.signer.build_next_entry(state, &registry, update)?,
                loss_accepted_at_ms: now_ms,
            });
        }
        let entry = self.signer.build_registry_entry(state, update)?;
        match (entry.retirement, accepts_loss) {
            (None, true) => {
                Err("accepting a loss needs a rotation of the aggregator's key".to_owned())
            }
            (None, false) => Ok(RecoveryCommand::ApplyEntry(entry)),
            (Some(_), false) if halt == Halt::Restored => Err(halt.to_string()),
            (Some(_), false) => Ok(RecoveryCommand::Resume {
                signatures: list_signatures()?,
                rotation: entry,
                loss_accepted_at_ms: None,
            }),
            (Some(_), true) => Ok(RecoveryCommand::ResumeWithRevert {
                signatures: list_signatures()?,
                lost_entries: Vec::new(),
                revert: entry,
                loss_accepted_at_ms: now_ms,
            }),
        }
    }

    async fn commit_command(&self, command: RecoveryCommand) -> Result<bool, AggregatorError> {
        self.replica.propose(command.to_bytes().into()).await.map_err(build_redirect)
    }
}
