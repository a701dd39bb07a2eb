//! Moves the machine to another height: back by undoing archived epochs, and forward by executing
//! their records again. Neither changes the claim policy or a recorded refusal.

use std::sync::Arc;

use buttonwood_protocol::{
    CheckpointInclusion, EpochRecord, Height, OutflowTracker, RecordChange, TokenOperation,
};
use buttonwood_storage::Store;

use super::ChainMachine;
use super::returns::revert_returns_and_rules;
use crate::operation_index::truncate_operations;
use crate::tables::{self, StoredNodes, decode_value, split_claim_runs};
use crate::{DraftLedger, Epoch, EpochEntry, history};

/// An epoch, with the certificates of earlier epochs that its entry stored.
pub struct ReplayableEpoch {
    pub record: EpochRecord,
    pub inclusions: Vec<CheckpointInclusion>,
}

impl ChainMachine {
    /// Undoes every epoch above `height`, and passes each to `keep_epoch`, the latest first. Their
    /// bytes stay in the archive, where nothing refers to them.
    pub fn rewind_to(
        &mut self,
        store: &mut Store,
        height: Height,
        mut keep_epoch: impl FnMut(ReplayableEpoch),
    ) {
        while self.get_header().height > height {
            keep_epoch(self.revert_epoch(store));
        }
        truncate_operations(store, height);
        Arc::make_mut(&mut self.wallet_index).truncate_epochs(store, self.state.get_header());
    }

    fn revert_epoch(&mut self, store: &mut Store) -> ReplayableEpoch {
        let record: EpochRecord =
            decode_value(&history::read_unstored_record(store, self.get_header().height));
        let reverted = record.witness.revert(&mut self.state, &StoredNodes(store));
        let reverted = reverted.expect("the archive holds the witness of the applied header");
        self.header_hash = reverted.header.previous_hash;
        if let Some(authority) = tables::FORMER_AUTHORITIES.get(store, &reverted.header.height) {
            tables::FORMER_AUTHORITIES.delete(store, &reverted.header.height);
            self.token_authority = authority;
        }

        let mut changes = DraftLedger::default();
        let mut ledger = self.open_ledger(changes.overlay_store(store.get_view()));
        for signed in record.operations.iter().rev() {
            ledger.revert_operation(signed.compute_sender(), &signed.operation);
        }
        reverted.iterate_credits().for_each(|(_, credit)| ledger.revert_credit(&credit.payment));
        drop(ledger);
        changes.into_changes().write_to(store);
        for operation in &record.witness.input.token_operations {
            if let TokenOperation::Create { index, .. } = operation {
                tables::SUPPLIES.delete(store, index);
            }
        }

        for signed in record.operations.iter().rev() {
            let sender = signed.compute_sender();
            tables::OPERATIONS.delete(store, &(sender, signed.operation.transfer_id));
            for RecordChange { key, expected, .. } in signed.operation.action.get_record_changes() {
                match expected {
                    Some(expected) => tables::RECORDS.put(store, &(sender, *key), expected),
                    None => tables::RECORDS.delete(store, &(sender, *key)),
                }
            }
        }
        revert_returns_and_rules(store, &reverted);
        for run in split_claim_runs(&reverted.credits).rev() {
            let last = &run[run.len() - 1];
            tables::PACKED_CLAIM_RUNS.remove_row(store, last.source, last.position);
        }
        if let Some(exit) = reverted.exits.last() {
            tables::PACKED_EXIT_EPOCHS.remove_row(store, (), exit.position);
        }
        history::remove_epoch(store, reverted.header.height);
        self.has_begun_migration = false;
        self.unstored_epochs.pop_back();
        let heights = self.get_header().stored_height.0 + 1..=reverted.header.stored_height.0;
        let mut inclusions = Vec::from_iter(
            heights.rev().map(|height| self.take_certificate(store, Height(height))),
        );
        inclusions.reverse();
        ReplayableEpoch { record, inclusions }
    }

    /// Undoes the storing of the latest stored certificate, which is at `height`.
    fn take_certificate(&mut self, store: &mut Store, height: Height) -> CheckpointInclusion {
        let certificate = history::take_certificate(store, height);
        let epoch = Epoch::from_archive(&history::read_unstored_record(store, height));
        for (destination, position) in epoch.list_deliveries() {
            tables::PACKED_DELIVERY_EPOCHS.remove_row(store, destination, position);
        }
        self.unstored_epochs.push_front(Arc::new(epoch));
        certificate.inclusion
    }

    /// Applies the claims and operations of `epoch`, in their order and with its timestamp, as the
    /// next epoch. It leaves out each operation that the ledger or an outflow limit now refuses.
    pub fn replay_epoch(
        &mut self,
        store: &mut Store,
        epoch: ReplayableEpoch,
        form: history::HistoryForm,
    ) -> Arc<Epoch> {
        let entry = self.build_entry(store, epoch);
        self.apply_entry(store, entry, form)
    }

    pub(crate) fn build_entry(&mut self, store: &Store, epoch: ReplayableEpoch) -> EpochEntry {
        let EpochRecord { witness, mut operations } = epoch.record;
        let (input, mut changes) = (witness.input, DraftLedger::default());
        let (mut extension, mut outflows) = (input.extension.clone(), OutflowTracker::default());
        if !extension.outflow_limits.is_empty() {
            outflows = OutflowTracker::new(self.list_outflow_levels(store));
            outflows.set_limits(extension.outflow_limits.into_iter().collect());
        }
        let mut ledger = self.open_ledger(changes.overlay_store(store.get_view()));
        ledger.token_authority = extension.new_authority.unwrap_or(ledger.token_authority);
        for exit in input.iterate_credits() {
            ledger.apply_credit(&exit.payment);
            outflows.add_credit(&exit.payment);
        }
        operations.retain(|signed| {
            let (sender, outputs) = (signed.compute_sender(), signed.operation.get_outputs());
            let is_applied = outflows.check_outputs(outputs, input.timestamp_ms).is_ok()
                && ledger.apply_operation(sender, &signed.operation, input.timestamp_ms).is_ok();
            if is_applied {
                outflows.add_outputs(outputs);
            }
            is_applied
        });
        drop(ledger);
        extension.outflow_limits = outflows.finish_epoch(input.timestamp_ms);
        EpochEntry {
            parent_hash: self.header_hash,
            timestamp_ms: input.timestamp_ms,
            registry_version: input.registry_version,
            inclusions: epoch.inclusions,
            delivery_cursors: Vec::new(),
            claims: input.claims,
            operations,
            ledger_changes: changes.into_changes(),
            extension,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::TestChain;

    #[test]
    fn rewinding_restores_every_row_and_replaying_every_header() {
        let mut chain = TestChain::new();
        let mut states = vec![(chain.list_rows(), chain.machine.header_hash)];
        for _ in 0..12 {
            chain.apply_epoch(3);
            states.push((chain.list_rows(), chain.machine.header_hash));
        }
        let mut epochs = Vec::new();
        for height in [12, 11, 7, 6, 1, 0] {
            chain.machine.rewind_to(&mut chain.store, Height(height), |epoch| epochs.push(epoch));
            let state = (chain.list_rows(), chain.machine.header_hash);
            assert!(state == states[height as usize], "height {height}");
        }
        for (_, header_hash) in &states[1..] {
            chain.machine.replay_epoch(&mut chain.store, epochs.pop().unwrap(), chain.form);
            assert_eq!(chain.machine.header_hash, *header_hash);
        }
    }
}
