//! Lets a leader apply its own entry without decompressing, decoding and hashing it again.

use std::collections::VecDeque;

use buttonwood_protocol::{LedgerBatch, OperationHashes};
use buttonwood_runtime::join_computations;
use bytes::Bytes;
use parking_lot::Mutex;

use super::archived_epoch::EncodedOperations;
use super::machine::OPERATION_COST;
use super::{Command, SealedEpoch};

/// About 100 operations, which take under a millisecond to apply.
const MAX_SMALL_COMMAND_BYTES: usize = 16 << 10;
/// Up to this lag, an epoch's timestamp serves as its seal time, which saves a table row.
const MAX_TIMESTAMP_LAG_MS: u64 = 100;

/// What applying derives from an entry's operations alone.
pub(super) type DerivedOperations = (LedgerBatch, EncodedOperations);

/// Each field is a function of `compressed`, so a replica without it gets the same state.
pub struct PreparedEpoch {
    compressed: Bytes,
    command: Command,
    derived: DerivedOperations,
}

/// A sequencer's proposals that are not applied yet, in order.
#[derive(Default)]
pub struct PreparedEpochs(Mutex<VecDeque<PreparedEpoch>>);

impl PreparedEpoch {
    /// `hashes` are those of the entry's operations.
    pub fn new(sealed: SealedEpoch, sealed_at_ms: Option<u64>, hashes: &[OperationHashes]) -> Self {
        let command = match sealed_at_ms {
            Some(time_ms)
                if time_ms > sealed.entry.timestamp_ms.saturating_add(MAX_TIMESTAMP_LAG_MS) =>
            {
                Command::TimedEpoch(sealed, time_ms)
            }
            _ => Command::SealedEpoch(sealed),
        };
        let (Command::SealedEpoch(sealed) | Command::TimedEpoch(sealed, _)) = &command else {
            unreachable!()
        };
        let entry = &sealed.entry;
        let derive = || {
            (
                LedgerBatch::from_hashes(&entry.operations, hashes),
                EncodedOperations::new(&entry.operations),
            )
        };
        let cost = OPERATION_COST * hashes.len() as u32;
        let (compressed, derived) = join_computations(cost, || command.compress(), derive);
        Self { compressed, command, derived }
    }
}

impl PreparedEpochs {
    /// Returns the command to propose.
    pub fn add_epoch(&self, epoch: PreparedEpoch) -> Bytes {
        let compressed = epoch.compressed.clone();
        self.0.lock().push_back(epoch);
        compressed
    }

    /// Returns whether `compressed` is the next proposal, and within [`MAX_SMALL_COMMAND_BYTES`].
    pub(super) fn is_next_and_small(&self, compressed: &[u8]) -> bool {
        compressed.len() <= MAX_SMALL_COMMAND_BYTES
            && self.0.lock().front().is_some_and(|epoch| epoch.compressed == compressed)
    }

    pub(super) fn take_epoch(&self, compressed: &[u8]) -> Option<(Command, DerivedOperations)> {
        let epoch = self.0.lock().pop_front_if(|epoch| epoch.compressed == compressed)?;
        Some((epoch.command, epoch.derived))
    }
}
