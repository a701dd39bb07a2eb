//! Applies random epochs as a sequencer does, and reads them back as an export does.

use buttonwood_protocol::{CertifiedEpoch, ChainId, Height};
use buttonwood_replication::StateMachine;

use super::{TestChain, build_row_command};
use crate::EpochSource;

impl TestChain {
    /// Applies the result of [`Self::seal_random_epoch`].
    pub fn apply_random_epoch(&mut self, seed: u64, count: usize) {
        let command = build_row_command(self.seal_random_epoch(seed, count, false), None);
        self.machine.apply(&mut self.store, &command).unwrap();
    }

    /// Returns each epoch whose certificate is stored.
    pub fn export_epochs(&self) -> Vec<CertifiedEpoch> {
        let (view, mut epochs) = (self.store.get_view(), Vec::new());
        while (epochs.len() as u64) < self.machine.get_header().stored_height.0 {
            let height = Height(epochs.len() as u64 + 1);
            let source = EpochSource::locate(&view, ChainId(0), height, None).unwrap();
            epochs.extend(source.read_records().unwrap());
        }
        epochs
    }
}
