//! Connects [`AggregatorState`] to Raft.

use buttonwood_node::RegistryCache;
use buttonwood_protocol::{Genesis, decode};
use buttonwood_replication::StateMachine;
use buttonwood_runtime::Host;
use buttonwood_storage::Store;

use crate::clock::{CheckpointClock, CheckpointStreak};
use crate::metrics::CertificateGaps;
use crate::state::AggregatorState;

pub struct Machine {
    pub state: AggregatorState,
    host: Host,
    /// Not replicated.
    pub streak: Option<CheckpointStreak>,
    /// The copy that the node authenticates peers with, and serves to other nodes.
    node_registry: RegistryCache,
    /// Not replicated.
    pub certificate_gaps: CertificateGaps,
}

impl Machine {
    pub fn load(
        genesis: &Genesis,
        store: &Store,
        node_registry: RegistryCache,
        host: Host,
    ) -> Self {
        let state = AggregatorState::load(genesis, store);
        let certificate_gaps = CertificateGaps::default();
        let machine = Self { state, host, streak: None, node_registry, certificate_gaps };
        machine.share_registry();
        machine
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

impl StateMachine for Machine {
    /// Whether the proposal became a checkpoint.
    type Output = bool;

    fn apply(&mut self, store: &mut Store, command: &[u8]) -> bool {
        let proposal = decode(command).expect("a committed command is a checkpoint proposal");
        self.certificate_gaps.record_proposal(&self.state, &proposal);
        let is_applied = self.state.apply_proposal(store, proposal);
        if is_applied {
            self.streak = Some(CheckpointStreak::extend(self.streak, self.host.get_local_time()));
            self.share_registry();
        }
        is_applied
    }

    fn prepare_flush(&mut self, store: &mut Store) {
        self.state.save_chains(store);
    }
}
