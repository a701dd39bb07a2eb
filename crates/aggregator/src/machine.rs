//! Connects [`AggregatorState`] to Raft.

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
    applied_at: Option<Instant>,
    /// Not replicated.
    pub certificate_gaps: CertificateGaps,
}

impl Machine {
    pub fn load(genesis: &Genesis, store: &Store) -> Self {
        let state = AggregatorState::load(genesis, store);
        Self { state, applied_at: None, certificate_gaps: CertificateGaps::default() }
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
        }
        is_applied
    }

    fn prepare_flush(&mut self, store: &mut Store) {
        self.state.save_chains(store);
    }
}
