//! Replaces staged epochs with a block that regenerates them, or else with their whole form.
//!
//! Verifying a block executes its epochs. So a thread builds it when its extent closes, and it is stored
//! a fixed number of certificates later. The thread only precomputes: a replica without its result, as
//! after a restart, computes the same one.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::thread::JoinHandle;

use buttonwood_protocol::{Certificate, CertifiedEpoch, EpochRecord, Height, encode};
use buttonwood_storage::{Store, decode_value};

use super::{BlockExtent, BlockLocation, EpochBlock, HistoryForm};
use crate::Epoch;
use crate::archived_epoch::{archive_epoch, encode_for_archive};
use crate::tables::{BLOCKS, CERTIFICATES, STAGED_CERTIFICATES, STAGED_RECORDS};

/// A block is stored with the certificate that is this far above its last height. This determines
/// archive offsets, so it must be equal on all replicas.
const DELAY_EPOCHS: u64 = 4;

/// A certificate and its epoch's encoded record.
type StagedEpoch = (Certificate, Vec<u8>);

struct PendingBlock {
    epochs: Arc<[StagedEpoch]>,
    thread: JoinHandle<Option<Vec<u8>>>,
}

#[derive(Default)]
pub struct Compactor {
    /// By last height.
    pending: BTreeMap<Height, PendingBlock>,
}

impl Compactor {
    /// Returns whether a block is being built, for which one of the next certificates waits.
    pub fn has_pending_block(&self) -> bool {
        !self.pending.is_empty()
    }

    /// Starts to build the block of `extent`, which no later epoch joins.
    pub(super) fn start_block(&mut self, store: &Store, extent: BlockExtent) {
        let epochs = read_staged_epochs(store, extent);
        let input = epochs.clone();
        if let Ok(thread) = std::thread::Builder::new().spawn(move || build_block(&input)) {
            self.pending.insert(extent.last_height, PendingBlock { epochs, thread });
        }
    }

    /// Compacts the extent, if any, that is due at `stored_height`. A flush makes the new records and
    /// the deletion of the rows durable together.
    pub(super) fn compact_due_epochs(&mut self, store: &mut Store, stored_height: Height) {
        let last_height = Height(stored_height.0.saturating_sub(DELAY_EPOCHS));
        let pending = self.pending.remove(&last_height);
        let extent = STAGED_CERTIFICATES.get(store, &last_height).map(|staged| staged.extent);
        let is_closed = |extent: &BlockExtent| {
            extent.is_full() || !STAGED_CERTIFICATES.contains_key(store, &last_height.next())
        };
        let Some(extent) = extent.filter(is_closed) else { return };
        let epochs = read_staged_epochs(store, extent);
        // A rewind may have replaced the epochs since the thread started.
        let block = match pending.filter(|pending| pending.epochs == epochs) {
            Some(pending) => pending.thread.join().expect("building a block does not panic"),
            None => build_block(&epochs),
        };
        if let Some(bytes) = block {
            let location = BlockLocation { record: store.append_record(&bytes), extent };
            BLOCKS.put(store, &last_height, &location);
        } else {
            epochs.iter().for_each(|epoch| archive_whole_epoch(store, epoch));
        }
        for height in extent.list_heights() {
            STAGED_CERTIFICATES.delete(store, &height);
            STAGED_RECORDS.delete(store, &height);
        }
    }
}

fn read_staged_epochs(store: &Store, extent: BlockExtent) -> Arc<[StagedEpoch]> {
    let read_epoch = |height| {
        let certificate = STAGED_CERTIFICATES.get(store, &height).map(|staged| staged.certificate);
        certificate.zip(STAGED_RECORDS.get(store, &height)).expect("the epoch is staged")
    };
    extent.list_heights().map(read_epoch).collect()
}

fn build_block(epochs: &[StagedEpoch]) -> Option<Vec<u8>> {
    let epochs = epochs.iter().map(|(certificate, record)| CertifiedEpoch {
        certificate: certificate.clone(),
        record: decode_value(record),
    });
    EpochBlock::encode_verified(epochs.collect())
}

fn archive_whole_epoch(store: &mut Store, (certificate, record): &StagedEpoch) {
    let EpochRecord { witness, operations } = decode_value(record);
    let epoch = Epoch::from_archive(record);
    archive_epoch(
        store,
        &epoch,
        &encode_for_archive(&epoch, &witness, &operations, HistoryForm::Whole),
    );
    let location = store.append_record(&encode(certificate));
    CERTIFICATES.put(store, &certificate.header.height, &location);
}
