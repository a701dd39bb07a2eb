//! Writes a chain's history, and removes its newest end.
//!
//! A small epoch is *staged* in table rows. Once enough of them are certified, they are *compacted*
//! into one immutable block of the archive. A large epoch is *archived* alone, so that its items can
//! be read singly. Every decision follows from the log alone, so all replicas write the same archive.

mod block;
mod compaction;
mod migration;
mod recall;
#[cfg(test)]
mod tests;

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_protocol::{Certificate, CertifiedEpoch, Height, SignedOperation, Witness, encode};
use buttonwood_storage::{ArchiveReader, RecordLocation, StorageError, Store, decode_value};

pub use self::block::EpochBlock;
pub use self::compaction::{Compaction, Compactor, compact_due_epochs};
pub use self::migration::{MigrationProgress, MigrationStep, begin_migration};
pub use self::recall::{Recall, RecallPlan, find_offload_limit};
use super::Epoch;
use super::archived_epoch::{
    ArchivableEpoch, archive_epoch, encode_for_archive, encode_rows_for_archive, unpack_record,
};
use super::rows::ItemRows;
use super::tables::{
    BLOCKS, CERTIFICATES, EPOCHS, PACKED_EXIT_EPOCHS, STAGED_CERTIFICATES, STAGED_RECORDS,
};

/// A read of one epoch executes its whole block, so these bound its time to about 10 ms.
const MAX_STAGED_RECORD_BYTES: usize = 256 << 10;
const FULL_BLOCK_RECORD_BYTES: u32 = 512 << 10;
const MAX_BLOCK_EPOCHS: u64 = 128;
/// About what an operation adds to a record beside the witness.
const OPERATION_BYTES: usize = 180;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum HistoryForm {
    /// For an entry of release 0.1.0, which another replica may have archived with that release.
    Whole,
    /// In a block if the epoch is small, and otherwise like the next.
    Compact,
    /// Archived alone, whatever its size: as its entry's rows, or else as a packed record.
    Packed,
}

/// The consecutive epochs that form a block, or are going to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BlockExtent {
    pub first_height: Height,
    pub last_height: Height,
    /// The approximate size of their records.
    pub record_bytes: u32,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct BlockLocation {
    pub record: RecordLocation,
    pub extent: BlockExtent,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct StagedCertificate {
    pub certificate: Certificate,
    /// Of the next block, up to this certificate.
    extent: BlockExtent,
}

impl BlockLocation {
    pub fn read_block(&self, archive: &ArchiveReader) -> Result<EpochBlock, StorageError> {
        Ok(EpochBlock::from_bytes(&archive.try_read_record(self.record)?))
    }
}

impl BlockExtent {
    fn is_full(self) -> bool {
        self.record_bytes >= FULL_BLOCK_RECORD_BYTES
            || self.last_height.0 - self.first_height.0 + 1 >= MAX_BLOCK_EPOCHS
    }

    fn list_heights(self) -> impl Iterator<Item = Height> {
        (self.first_height.0..=self.last_height.0).map(Height)
    }
}

pub enum EncodedEpoch {
    Staged(Vec<u8>),
    Archived(ArchivableEpoch),
}

/// An epoch's items in the form of its entry.
#[derive(Clone, Copy)]
pub enum EntryItems<'a> {
    Operations(&'a [SignedOperation]),
    Rows(&'a ItemRows<'a>),
}

/// Encodes `epoch`, which was made from `witness` and `items`. It needs no store, so it can run beside
/// the epoch's other writes.
pub fn encode_epoch(
    epoch: &Epoch,
    witness: &Witness,
    items: EntryItems,
    form: HistoryForm,
) -> EncodedEpoch {
    if form == HistoryForm::Compact && epoch.witness.len() <= MAX_STAGED_RECORD_BYTES {
        let operations = match items {
            EntryItems::Operations(operations) => encode(operations),
            EntryItems::Rows(rows) => encode(&rows.list_operations()),
        };
        if epoch.witness.len() + operations.len() <= MAX_STAGED_RECORD_BYTES {
            return EncodedEpoch::Staged([&epoch.witness[..], &operations].concat());
        }
    }
    EncodedEpoch::Archived(match items {
        EntryItems::Operations(operations) => encode_for_archive(epoch, witness, operations, form),
        EntryItems::Rows(rows) => encode_rows_for_archive(epoch, witness, rows),
    })
}

/// Stores the next epoch.
pub fn append_epoch(store: &mut Store, epoch: &Epoch, encoded: &EncodedEpoch) {
    let height = epoch.get_header().height;
    match encoded {
        EncodedEpoch::Staged(record) => STAGED_RECORDS.put(store, &height, record),
        EncodedEpoch::Archived(encoded) => archive_epoch(store, epoch, encoded),
    }
    if let Some(exit) = epoch.executed.exits.last() {
        PACKED_EXIT_EPOCHS.insert_row(store, (), exit.position, &height);
    }
}

/// Stores the next certificate, which is that of `epoch`.
pub fn append_certificate(
    store: &mut Store,
    compactor: &Compactor,
    epoch: &Epoch,
    certificate: Certificate,
) {
    let height = certificate.header.height;
    let previous_extent = STAGED_CERTIFICATES.get(store, &Height(height.0 - 1)).map(|it| it.extent);
    let open_extent = previous_extent.filter(|extent| !extent.is_full());
    let closed_extent = if STAGED_RECORDS.contains_key(store, &height) {
        Some(stage_certificate(store, open_extent, epoch, certificate)).filter(|it| it.is_full())
    } else {
        let location = store.append_record(&encode(&certificate));
        CERTIFICATES.put(store, &height, &location);
        open_extent
    };
    if closed_extent.is_some() {
        compactor.report_closed_extent();
    }
}

fn stage_certificate(
    store: &mut Store,
    open_extent: Option<BlockExtent>,
    epoch: &Epoch,
    certificate: Certificate,
) -> BlockExtent {
    let last_height = certificate.header.height;
    let record_bytes = epoch.witness.len() + OPERATION_BYTES * epoch.batch.content_hashes.len();
    let extent = BlockExtent {
        first_height: open_extent.map_or(last_height, |open| open.first_height),
        last_height,
        record_bytes: open_extent.map_or(0, |open| open.record_bytes) + record_bytes as u32,
    };
    STAGED_CERTIFICATES.put(store, &last_height, &StagedCertificate { certificate, extent });
    extent
}

/// Returns the encoded record of an epoch whose certificate is not stored.
pub fn read_unstored_record(store: &Store, height: Height) -> Vec<u8> {
    STAGED_RECORDS.get(store, &height).unwrap_or_else(|| {
        let location = EPOCHS.get(store, &height).expect("the epoch is applied");
        unpack_record(store.get_archive().read_record(location.record))
    })
}

/// Removes the last epoch, whose certificate is not stored.
pub fn remove_epoch(store: &mut Store, height: Height) {
    STAGED_RECORDS.delete(store, &height);
    EPOCHS.delete(store, &height);
    migration::exclude_epoch(store, height);
}

/// Removes the last stored certificate. If a block holds it, that block's epochs are staged again.
pub fn take_certificate(store: &mut Store, height: Height) -> Certificate {
    if let Some(location) = CERTIFICATES.get(store, &height) {
        CERTIFICATES.delete(store, &height);
        return decode_value(&store.get_archive().read_record(location));
    }
    if let Some(location) = BLOCKS.get(store, &height) {
        BLOCKS.delete(store, &height);
        let block = store.stop_on_failure(location.read_block(&store.get_archive()));
        let mut extent = None;
        for (CertifiedEpoch { certificate, record }, executed, batch) in block.regenerate_epochs() {
            STAGED_RECORDS.put(store, &certificate.header.height, &encode(&record));
            let epoch = Epoch::new(&record, executed, batch);
            extent = Some(stage_certificate(store, extent, &epoch, certificate));
        }
    }
    let staged = STAGED_CERTIFICATES.get(store, &height).expect("the certificate is stored");
    STAGED_CERTIFICATES.delete(store, &height);
    staged.certificate
}
