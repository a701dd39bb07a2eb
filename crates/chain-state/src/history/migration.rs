//! Moves the history that release 0.1.0 archived to the end of the archive, in compact form, oldest
//! first, and discards the archive before what is left.
//!
//! The sequencer prepares and verifies each step, and a replicated command carries its bytes. So a
//! replica reads no old record to apply it, and a flush makes a step durable whole or not at all.

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_protocol::Height;
use buttonwood_storage::{RecordLocation, StorageError, Store, StoreView, decode_value};

use super::{BlockExtent, BlockLocation, EpochBlock, MAX_STAGED_RECORD_BYTES};
use crate::archived_epoch::unpack_record;
use crate::tables::{BLOCKS, CERTIFICATES, EPOCHS, MIGRATION};

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct MigrationProgress {
    moved_genesis_chunks: u32,
    next_height: Height,
    /// The epochs up to this one are the first records of the archive after the genesis.
    last_height: Height,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct MigrationStep {
    /// The step is a no-op unless this is the current progress.
    progress: MigrationProgress,
    records: MovedRecords,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
enum MovedRecords {
    GenesisChunk(Vec<u8>),
    Block(BlockExtent, Vec<u8>),
    /// The record, layout and certificate of an epoch that is large, or whose block fails verification.
    LargeEpoch([Vec<u8>; 3]),
}

#[derive(Debug, thiserror::Error)]
pub enum MigrationError {
    #[error(transparent)]
    Storage(#[from] StorageError),
    #[error("the certificate of epoch {0} is not stored yet")]
    Uncertified(Height),
}

/// Notes, before the first epoch in compact form, that all earlier ones have to be migrated.
pub fn begin_migration(store: &mut Store, last_height: Height) {
    if !MIGRATION.contains_key(store, &()) {
        let progress =
            MigrationProgress { moved_genesis_chunks: 0, next_height: Height(1), last_height };
        MIGRATION.put(store, &(), &progress);
    }
}

/// Returns whether nothing is left to migrate, which then stays so.
pub(super) fn is_migrated(store: &Store) -> bool {
    MIGRATION.get(store, &()).is_some_and(|progress| progress.next_height > progress.last_height)
}

/// An epoch that replaces a removed one is not at the start of the archive.
pub(super) fn exclude_epoch(store: &mut Store, height: Height) {
    if height == Height(1) {
        MIGRATION.delete(store, &());
    } else if let Some(progress) = MIGRATION.get(store, &()).filter(|it| height <= it.last_height) {
        let last_height = Height(height.0 - 1);
        MIGRATION.put(store, &(), &MigrationProgress { last_height, ..progress });
    }
}

impl MigrationStep {
    /// Returns `None` if nothing is left. `view` must have an epoch in compact form.
    pub fn prepare(
        view: &StoreView,
        genesis_chunks: &[RecordLocation],
    ) -> Result<Option<Self>, MigrationError> {
        let progress = MIGRATION.read(view, &())?;
        let Some(progress) = progress.filter(|it| it.next_height <= it.last_height) else {
            return Ok(None);
        };
        let records = match genesis_chunks.get(progress.moved_genesis_chunks as usize) {
            Some(chunk) => MovedRecords::GenesisChunk(view.get_archive().try_read_record(*chunk)?),
            None => read_next_epochs(view, progress)?,
        };
        Ok(Some(Self { progress, records }))
    }

    /// Returns the old bytes that this step moves, and their share of the epochs to migrate.
    pub fn measure_work(&self) -> (usize, f64) {
        let (byte_count, epoch_count) = match &self.records {
            MovedRecords::GenesisChunk(bytes) => (bytes.len(), 1),
            MovedRecords::Block(extent, _) => {
                (extent.record_bytes as usize, extent.list_heights().count())
            }
            MovedRecords::LargeEpoch([record, ..]) => (record.len(), 1),
        };
        (byte_count, epoch_count as f64 / self.progress.last_height.0 as f64)
    }

    pub fn apply_to(self, store: &mut Store, genesis_chunks: &mut [RecordLocation]) {
        let Self { mut progress, records } = self;
        let last_height = match &records {
            MovedRecords::Block(extent, _) => extent.last_height,
            _ => progress.next_height,
        };
        // A rewind can take back a certificate without changing the progress.
        if MIGRATION.get(store, &()) != Some(progress)
            || !CERTIFICATES.contains_key(store, &last_height)
        {
            return;
        }
        let mut location = EPOCHS.get(store, &last_height).expect("the epoch is not migrated yet");
        let last_old_record = location.record;
        match records {
            MovedRecords::GenesisChunk(bytes) => {
                genesis_chunks[progress.moved_genesis_chunks as usize] =
                    store.append_record(&bytes);
                progress.moved_genesis_chunks += 1;
                return MIGRATION.put(store, &(), &progress);
            }
            MovedRecords::Block(extent, bytes) => {
                for height in extent.list_heights() {
                    EPOCHS.delete(store, &height);
                    CERTIFICATES.delete(store, &height);
                }
                let location = BlockLocation { record: store.append_record(&bytes), extent };
                BLOCKS.put(store, &last_height, &location);
            }
            MovedRecords::LargeEpoch(parts) => {
                let certificate;
                [location.record, location.layout, certificate] =
                    parts.map(|bytes| store.append_record(&bytes));
                EPOCHS.put(store, &last_height, &location);
                CERTIFICATES.put(store, &last_height, &certificate);
            }
        }
        // An epoch's layout and certificate, and all later epochs, follow its record.
        store.discard_archive_before(last_old_record);
        MIGRATION.put(
            store,
            &(),
            &MigrationProgress { next_height: last_height.next(), ..progress },
        );
    }
}

fn read_next_epochs(
    view: &StoreView,
    progress: MigrationProgress,
) -> Result<MovedRecords, MigrationError> {
    let (archive, first_height) = (view.get_archive(), progress.next_height);
    let mut extent = BlockExtent { first_height, last_height: first_height, record_bytes: 0 };
    let mut epochs = Vec::new();
    let locate_parts = |height| -> Result<_, MigrationError> {
        let rows = EPOCHS.read(view, &height)?.zip(CERTIFICATES.read(view, &height)?);
        let (location, certificate) = rows.ok_or(MigrationError::Uncertified(height))?;
        Ok([location.record, location.layout, certificate])
    };
    let read_whole_epoch = |height| {
        let [record, layout, certificate] =
            locate_parts(height)?.map(|part| archive.try_read_record(part));
        Ok(MovedRecords::LargeEpoch([record?, layout?, certificate?]))
    };
    for height in (first_height.0..=progress.last_height.0).map(Height) {
        let [record, _, certificate] = locate_parts(height)?;
        // An earlier `rebuild` has stored epochs of protocol version 2 here, which are in rows.
        let record = (record.get_length() <= MAX_STAGED_RECORD_BYTES)
            .then(|| archive.try_read_record(record).map(unpack_record))
            .transpose()?;
        let Some(record) = record.filter(|it| it.len() <= MAX_STAGED_RECORD_BYTES) else {
            if epochs.is_empty() {
                return read_whole_epoch(height);
            }
            break;
        };
        let certificate = archive.try_read_record(certificate)?;
        extent.last_height = height;
        extent.record_bytes += record.len() as u32;
        epochs.push((decode_value(&certificate), record));
        if extent.is_full() {
            break;
        }
    }
    match EpochBlock::encode_verified(&epochs) {
        Some(bytes) => Ok(MovedRecords::Block(extent, bytes)),
        None => read_whole_epoch(first_height),
    }
}
