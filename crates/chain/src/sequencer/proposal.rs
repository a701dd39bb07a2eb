//! Turns a sealed draft into its Raft command. Nothing later depends on that, so it runs beside the
//! execution of the next draft.

use std::time::Duration;

use buttonwood_protocol::{
    CheckpointInclusion, EpochExtension, Height, locate_returns, merge_claims,
};

use super::execution::SealedDraft;
use crate::state::{EpochEntry, PreparedEpoch, SealedEpoch, SequencerRun};

const BYTE_COST: Duration = Duration::from_nanos(4);
/// An epoch of this estimated size joins no block of history, which every replica would have to execute
/// again. Its rows are archived as they are. See `journal/chain/row-format.md`.
const MIN_ARCHIVED_EPOCH_BYTES: usize = 64 << 10;

pub struct Proposal {
    pub run: SequencerRun,
    /// `inclusions` are of the heights that end with this one.
    pub stored_height: Height,
    pub inclusions: Vec<CheckpointInclusion>,
    pub draft: SealedDraft,
    pub skips_block: bool,
}

impl Proposal {
    pub fn estimate_cost(&self) -> Duration {
        BYTE_COST * self.draft.content.byte_count as u32
    }

    pub fn prepare_epoch(self) -> PreparedEpoch {
        let SealedDraft { chain, content, ledger_writes, refusals, sealed_at_ms } = self.draft;
        // A block has at most 64 KiB for an epoch's extension, and compresses no refund.
        let skips_block = self.skips_block
            || content.byte_count >= MIN_ARCHIVED_EPOCH_BYTES
            || !content.extension.refunds.is_empty();
        let claims = merge_claims(content.bundles);
        let returns = locate_returns(&claims, &content.returns);
        let entry = EpochEntry {
            parent_hash: self.run.base_hash,
            timestamp_ms: content.timestamp_ms,
            registry_version: content.registry_version,
            inclusions: self.inclusions,
            delivery_cursors: Vec::new(),
            claims,
            operations: content.operations,
            ledger_changes: ledger_writes.to_changes(),
            extension: EpochExtension { returns, ..content.extension },
        };
        let (run, height, stored_height) = (self.run.id, content.height, self.stored_height);
        PreparedEpoch::new(
            chain,
            SealedEpoch { run, height, stored_height, entry, refusals, skips_block },
            sealed_at_ms,
            &content.operation_hashes,
        )
    }
}
