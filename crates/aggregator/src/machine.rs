//! Connects [`AggregatorState`] to Raft.

use buttonwood_node::RegistryCache;
use buttonwood_protocol::{Genesis, decode};
use buttonwood_replication::StateMachine;
use buttonwood_storage::Store;
use tokio::time::Instant;

use crate::clock::CheckpointClock;
use crate::metrics::CertificateGaps;
use crate::state::AggregatorState;

pub struct Machine {
    pub state: AggregatorState,
    /// When this process applied the latest checkpoint. Not replicated.
    pub applied_at: Option<Instant>,
    /// The copy that the node authenticates peers with, and serves to other nodes.
    node_registry: RegistryCache,
    /// Not replicated.
    pub certificate_gaps: CertificateGaps,
}

impl Machine {
    pub fn load(genesis: &Genesis, store: &Store, node_registry: RegistryCache) -> Self {
        let state = AggregatorState::load(genesis, store);
        let certificate_gaps = CertificateGaps::default();
        let machine = Self { state, applied_at: None, node_registry, certificate_gaps };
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

    /// Returns the clock of a new leader. It counts the election too, and can only lag, because a
    /// checkpoint is applied after its time was read.
    pub fn build_clock(&self) -> CheckpointClock {
        CheckpointClock::new(self.state.get_time_ms(), self.applied_at.unwrap_or_else(Instant::now))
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
            self.applied_at = Some(Instant::now());
            self.share_registry();
        }
        is_applied
    }

    fn prepare_flush(&mut self, store: &mut Store) {
        self.state.save_chains(store);
    }
}
