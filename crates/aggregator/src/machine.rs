//! Connects [`AggregatorState`] to Raft.

use std::sync::Arc;
use std::time::Duration;

use buttonwood_messages::recovery::Halt;
use buttonwood_node::RegistryCache;
use buttonwood_protocol::{
    ChainId, Genesis, KeyHolder, NetworkId, PublicKey, RegistryChange, RegistryVersion,
};
use buttonwood_replication::{AppliedMark, CheckpointMark, HeaderMark, StateMachine};
use buttonwood_runtime::{BoxFuture, Host};
use buttonwood_storage::Store;
use tokio::sync::watch;

use crate::clock::{CheckpointClock, CheckpointStreak};
use crate::metrics::CertificateGaps;
use crate::recent_hashes::RecentHashes;
use crate::state::{AggregatorState, Proposal, RecoveryCommand};

pub struct Machine {
    pub state: AggregatorState,
    host: Host,
    /// Not replicated.
    pub streak: Option<CheckpointStreak>,
    /// The copy that the node authenticates peers with, and serves to other nodes.
    node_registry: RegistryCache,
    /// Publishes the halt of `state`.
    halt: watch::Sender<Option<Halt>>,
    /// Not replicated.
    pub certificate_gaps: CertificateGaps,
    /// Of the checkpoints that this machine has applied since the last recovery command.
    recent_hashes: Arc<RecentHashes>,
}

impl Machine {
    pub fn load(
        genesis: &Genesis,
        store: &Store,
        node_registry: RegistryCache,
        host: Host,
        halt: watch::Sender<Option<Halt>>,
        recent_hashes: Arc<RecentHashes>,
    ) -> Self {
        let state = AggregatorState::load(genesis, store);
        let certificate_gaps = CertificateGaps::default();
        recent_hashes.clear();
        let machine = Self {
            state,
            host,
            streak: None,
            node_registry,
            halt,
            certificate_gaps,
            recent_hashes,
        };
        machine.share_registry();
        machine.share_halt();
        machine
    }

    fn share_halt(&self) {
        let halt = self.state.get_halt();
        self.halt.send_if_modified(|shared| std::mem::replace(shared, halt) != halt);
    }

    fn share_registry(&self) {
        let known_version = self.node_registry.get().get_version();
        let entries = self.state.get_registry().get_entries_after(known_version);
        if !entries.is_empty()
            && let Err(error) = self.node_registry.extend(entries)
        {
            tracing::error!(%error, "the node's registry files disagree with the replicated state");
        }
    }

    /// Returns the clock of a new leader.
    pub fn build_clock(&self) -> CheckpointClock {
        CheckpointClock::new(self.state.get_time_ms(), self.streak, self.host.get_local_time())
    }
}

/// For the replay of a backup, outside any node.
impl StateMachine for AggregatorState {
    type Output = bool;

    fn apply(&mut self, store: &mut Store, command: &[u8]) -> bool {
        match RecoveryCommand::from_bytes(command) {
            Some(command) => self.apply_recovery_command(store, command),
            None => {
                let proposal = Proposal::from_bytes(command, self.get_registry().get_version());
                self.apply_proposal(store, proposal)
            }
        }
    }

    fn prepare_flush(&mut self, store: &mut Store) {
        self.save_state(store);
    }

    fn find_offload_limit(&self, _: &Store) -> u64 {
        u64::MAX
    }

    fn prepare_offload(&mut self, store: &mut Store, end_offset: u64) {
        self.retain_unstored_checkpoints(store, end_offset);
    }
}

impl StateMachine for Machine {
    /// Whether the command took effect.
    type Output = bool;

    /// The chain replicas on a surviving disk then hold every header of its flushed state, unless they lag
    /// by more than this.
    const FLUSH_DELAY: Duration = Duration::from_secs(2);

    fn apply(&mut self, store: &mut Store, command: &[u8]) -> bool {
        if let Some(command) = RecoveryCommand::from_bytes(command) {
            let is_applied = self.state.apply_recovery_command(store, command);
            // A recovery uses sequences again.
            self.recent_hashes.clear();
            // Checkpoint time stands still during a halt, as during an outage.
            self.streak.take_if(|_| is_applied);
            self.share_registry();
            self.share_halt();
            return is_applied;
        }
        let proposal = Proposal::from_bytes(command, self.state.get_registry().get_version());
        self.certificate_gaps.record_proposal(&self.state, &proposal);
        let is_applied = self.state.apply_proposal(store, proposal);
        if is_applied {
            self.streak = Some(CheckpointStreak::extend(self.streak, self.host.get_local_time()));
            self.share_registry();
            if let Some(latest) = self.state.get_latest_checkpoint() {
                self.recent_hashes.push_checkpoint(&latest);
            }
        }
        is_applied
    }

    fn has_seen_aggregator_key(
        &self,
        _: &Store,
        _: NetworkId,
        key: PublicKey,
    ) -> BoxFuture<'static, bool> {
        Box::pin(std::future::ready(self.state.get_registry().get_aggregator_key().0 == key))
    }

    fn shows_aggregator_key(command: &[u8], _: NetworkId, key: PublicKey) -> bool {
        if RecoveryCommand::from_bytes(command).is_some() {
            return Self::find_next_aggregator_key(command) == Some(key);
        }
        let entry = Proposal::from_bytes(command, RegistryVersion(0)).registry_entry;
        entry.is_some_and(|it| it.update.change == RegistryChange::RotateAggregatorKey { key })
    }

    fn get_applied_mark(&self) -> Option<AppliedMark> {
        let latest = self.state.get_latest_checkpoint()?;
        let entries = (0..).map_while(|chain| self.state.get_chain(ChainId(chain)).ok());
        let registry = self.state.get_registry();
        let headers = entries.map(|entry| {
            let is_needed = !registry.is_chain_retired(entry.header.chain);
            is_needed.then(|| HeaderMark::new(&entry.header, &entry.header_hash))
        });
        Some(AppliedMark::Checkpoint(CheckpointMark {
            sequence: latest.sequence,
            time_ms: latest.time_ms,
            certified_headers: headers.collect(),
            aggregator_keys: registry.list_keys(KeyHolder::Aggregator),
        }))
    }

    /// Every command that makes a checkpoint.
    fn is_irrevocable(command: &[u8]) -> bool {
        matches!(
            RecoveryCommand::from_bytes(command),
            None | Some(RecoveryCommand::Resume { .. } | RecoveryCommand::ResumeWithRevert { .. })
        )
    }

    fn find_next_aggregator_key(command: &[u8]) -> Option<PublicKey> {
        match RecoveryCommand::from_bytes(command)? {
            RecoveryCommand::Resume { rotation: entry, .. }
            | RecoveryCommand::ResumeWithRevert { revert: entry, .. } => {
                entry.update.change.get_rotation().map(|(_, key)| key)
            }
            _ => None,
        }
    }

    fn prepare_flush(&mut self, store: &mut Store) {
        self.state.save_state(store);
    }

    fn find_offload_limit(&self, store: &Store) -> u64 {
        self.state.find_offload_limit(store)
    }

    fn prepare_offload(&mut self, store: &mut Store, end_offset: u64) {
        self.state.prepare_offload(store, end_offset);
    }
}
