//! Discards the epochs that follow a network's cut, and checks that a backup holds the cut.

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_messages::recovery::AcceptedLoss;
use buttonwood_protocol::limits::MAX_UNSTORED_EPOCHS;
use buttonwood_protocol::{
    Certificate, ChainGenesis, ChainRules, EpochHeader, Hash, Height, RegistryVersion,
};
use buttonwood_replication::ReplicatedState;
use buttonwood_storage::{DataDirectory, StorageError, Store};

use super::{ChainMachine, ReplayedChain};
use crate::history::{HistoryForm, RecallPlan};
use crate::tables::{EXCEPTED_LOSS, LOSS_VERSION, SEAL_TIMES};
use crate::{Command, EpochSource};

/// Bounds the time and memory of one [`Rewind`], unless it is the last or a single epoch is larger.
const MAX_REWIND_BYTES: usize = 8 << 20;

/// The aggregator will never certify an epoch above `height` that the chain has now.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Rewind {
    /// The command is a no-op unless this is the hash of the current header.
    header_hash: Hash,
    height: Height,
}

/// Executes the epochs that were committed but not certified at the cut again, under the registry
/// version of the loss. That is one command, so no failover or read finds their operations missing.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Replay {
    rewind: Rewind,
    cut_sequence: u64,
    registry_version: RegistryVersion,
}

/// Lets the replayed epochs from before a change of the chain's rules keep their registry version, and so
/// their rules. The new ones could refuse an operation that was committed before them.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct RuleException {
    /// The version of that change.
    pub rules_version: RegistryVersion,
    /// Identifies the loss, because those epochs' versions no longer show that the chain has handled it.
    pub loss_accepted_at_ms: u64,
}

impl ChainMachine {
    /// The future needs no lock. It returns `None` unless the certificate at `height` is stored.
    pub fn fetch_certificate(
        &self,
        store: &Store,
        height: Height,
    ) -> impl Future<Output = Result<Option<Certificate>, StorageError>> + use<> {
        let is_stored = (Height(1)..=self.get_header().stored_height).contains(&height);
        let source = is_stored.then(|| (self.locate_epoch(store, height), store.get_archive()));
        async move {
            let Some((source, archive)) = source else { return Ok(None) };
            let archive = source.get_cold_archive().unwrap_or(&archive);
            let epochs = archive.fetch_and_read(|| source.clone().read_records()).await?;
            let mut certificates = epochs.into_iter().map(|epoch| epoch.certificate);
            Ok(certificates.find(|it| it.header.height == height))
        }
    }

    fn locate_epoch(&self, store: &Store, height: Height) -> EpochSource {
        let chain = self.get_header().chain;
        store.stop_on_failure(EpochSource::locate(&store.get_view(), chain, height, None))
    }

    /// The future needs no lock. It returns `None` for height 0, and above the current height.
    pub fn fetch_header(
        &self,
        store: &Store,
        height: Height,
    ) -> impl Future<Output = Result<Option<EpochHeader>, StorageError>> + use<> {
        let mut unstored = self.unstored_epochs.iter().map(|epoch| epoch.get_header());
        let unstored = unstored.find(|header| header.height == height).cloned();
        let certificate = self.fetch_certificate(store, height);
        async move { Ok(unstored.or(certificate.await?.map(|it| it.header))) }
    }

    /// The future needs no lock. It returns the next step towards `target_height`.
    pub fn plan_rewind(
        &self,
        store: &Store,
        target_height: Height,
    ) -> impl Future<Output = Result<Command, StorageError>> + use<> {
        let (mut height, mut byte_count) = (self.get_header().height, 0);
        // The last step takes every epoch that may store the certificate above `target_height`. Without
        // it, the next sequencer could not tell that the remaining epochs are lost.
        let last_step_height = Height(target_height.0 + MAX_UNSTORED_EPOCHS);
        while height > target_height
            && (byte_count < MAX_REWIND_BYTES || height <= last_step_height)
        {
            let source = self.locate_epoch(store, height);
            byte_count += source.get_record_bytes();
            height = target_height.max(Height(source.get_first_height().0 - 1));
        }
        let rewind = Rewind { header_hash: self.header_hash, height };
        self.plan_step(store, height, Command::Rewind(rewind))
    }

    /// Likewise returns the next step towards replaying the epochs above `cut_height`, of which none
    /// may store a certificate above that height. `rules` are the chain's in the version of `loss`.
    pub fn plan_replay(
        &self,
        store: &Store,
        cut_height: Height,
        loss: AcceptedLoss,
        rules: ChainRules,
        exception: Option<RuleException>,
    ) -> impl Future<Output = Result<Command, StorageError>> + use<> {
        let AcceptedLoss { cut_sequence, registry_version, .. } = loss;
        let rewind = Rewind { header_hash: self.header_hash, height: cut_height };
        let replay = Replay { rewind, cut_sequence, registry_version };
        let command = match exception {
            Some(exception) => Command::ReplayBeforeRules(replay, rules, exception),
            None if rules == ChainRules::default() => Command::Replay(replay),
            None => Command::ReplayUnderRules(replay, rules),
        };
        self.plan_step(store, cut_height, command)
    }

    /// Returns `command`, which rewinds to `height`, or a recall that has to precede it.
    fn plan_step(
        &self,
        store: &Store,
        height: Height,
        command: Command,
    ) -> impl Future<Output = Result<Command, StorageError>> + use<> {
        let recall = RecallPlan::new(store, self.get_header().height, height);
        async move {
            match recall {
                Some(plan) => plan.fetch_records().await.map(Command::Recall),
                None => Ok(command),
            }
        }
    }

    fn can_apply_rewind(&self, store: &Store, rewind: &Rewind) -> bool {
        // A segment may have entered the manifest since the step was planned.
        rewind.header_hash == self.header_hash
            && RecallPlan::new(store, self.get_header().height, rewind.height).is_none()
    }

    pub(super) fn apply_rewind(&mut self, store: &mut Store, rewind: &Rewind) {
        if self.can_apply_rewind(store, rewind) {
            for height in rewind.height.0 + 1..=self.get_header().height.0 {
                SEAL_TIMES.delete(store, &Height(height));
            }
            self.rewind_to(store, rewind.height, drop);
        }
    }

    pub(super) fn apply_replay(
        &mut self,
        store: &mut Store,
        replay: &Replay,
        rules: &ChainRules,
        exception: Option<RuleException>,
    ) {
        if !self.can_apply_rewind(store, &replay.rewind) {
            return;
        }
        LOSS_VERSION.put(store, &(), &replay.registry_version);
        exception.inspect(|it| EXCEPTED_LOSS.put(store, &(), &it.loss_accepted_at_ms));
        let mut epochs = Vec::new();
        self.rewind_to(store, replay.rewind.height, |epoch| epochs.push(epoch));
        while let Some(mut epoch) = epochs.pop() {
            let input = &mut epoch.record.witness.input;
            input.retain_claims(|signed| signed.checkpoint.sequence <= replay.cut_sequence);
            if exception.is_none_or(|it| input.registry_version >= it.rules_version) {
                input.registry_version = replay.registry_version;
                input.extension.outflow_limits = rules.outflow_limits.clone().into_iter().collect();
                input.extension.new_authority =
                    rules.find_new_authority(self.get_header().registry_version);
                epoch.record.operations.retain(|it| rules.check_sweep(&it.operation).is_ok());
            }
            self.replay_epoch(store, epoch, HistoryForm::Compact);
        }
    }
}

/// Brings the backup that was imported into `directory` to `header`, as a recovery does. The caller
/// must discard `directory` afterwards. It blocks its runtime.
pub async fn check_backup_holds_header(
    directory: &DataDirectory,
    genesis: &ChainGenesis,
    header: &EpochHeader,
) -> Result<(), String> {
    let ReplicatedState { mut machine, mut store } =
        ReplayedChain::open(directory, genesis).await?.state;
    let last_height = machine.get_header().height;
    while let Some(plan) = RecallPlan::new(&store, last_height, header.height) {
        plan.fetch_records().await.map_err(|error| error.to_string())?.apply_to(&mut store);
    }
    machine.rewind_to(&mut store, header.height, drop);
    if machine.get_header() != header {
        return Err(format!(
            "it ends at height {last_height}, and lacks the cut's header at height {}",
            header.height
        ));
    }
    Ok(())
}
