//! Replaces uncertified epochs by ones without the claims under forged checkpoints.

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_protocol::{Hash, Height, SignedCheckpoint};
use buttonwood_storage::Store;

use super::ChainMachine;
use crate::history::HistoryForm;

/// The sequencer has confirmed that the aggregator can never certify the header.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Abandonment {
    /// Of the first epoch that is replaced. The command is a no-op if no unstored epoch has it.
    pub header_hash: Hash,
    pub forged_checkpoints: Vec<SignedCheckpoint>,
}

impl ChainMachine {
    /// Every epoch keeps its height and timestamp. Rewinding and replaying are one command, so no
    /// flush, snapshot, read or new operation comes between them.
    pub(super) fn abandon_epochs(&mut self, store: &mut Store, abandonment: &Abandonment) {
        let mut headers = self.unstored_epochs.iter().map(|epoch| epoch.get_header());
        let Some(first) = headers.find(|header| header.compute_hash() == abandonment.header_hash)
        else {
            return;
        };
        let (parent_height, mut epochs) = (Height(first.height.0 - 1), Vec::new());
        self.rewind_to(store, parent_height, |epoch| epochs.push(epoch));
        while let Some(mut epoch) = epochs.pop() {
            let input = &mut epoch.record.witness.input;
            input.retain_claims(|signed| !abandonment.forged_checkpoints.contains(signed));
            self.replay_epoch(store, epoch, HistoryForm::Compact);
        }
    }
}
