//! Keeps local every record that applying can read, so that no replica's state depends on the object
//! store.
//!
//! Those are the records of the last [`LOCAL_EPOCH_COUNT`] epochs. Before a rewind goes further, the
//! sequencer downloads the older ones, and a [`Recall`] carries them to the end of every archive.

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_protocol::Height;
use buttonwood_protocol::limits::MAX_UNSTORED_EPOCHS;
use buttonwood_storage::{ArchiveReader, RecordLocation, StorageError, Store};

use crate::tables::{BLOCKS, CERTIFICATES, EPOCHS};

/// An abandonment undoes the unstored epochs, and with them the storing of as many certificates again.
const LOCAL_EPOCH_COUNT: u64 = 2 * MAX_UNSTORED_EPOCHS;
/// Bounds one [`Recall`], unless a single record is larger.
const MAX_RECALL_BYTES: usize = 4 << 20;

/// The field of a row that locates a record. The height is the row's key.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(super) enum RecordField {
    Block(Height),
    Epoch(Height),
    Layout(Height),
    Certificate(Height),
}

/// Cold records that a rewind needs.
pub struct RecallPlan {
    archive: ArchiveReader,
    records: Vec<(RecordField, RecordLocation)>,
}

/// Each record is ignored unless its field still has that location.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Recall(pub(super) Vec<(RecordField, RecordLocation, Vec<u8>)>);

/// Lists the records of the epochs up to `last_height` that have to be local at `height`.
fn list_needed_records(
    store: &Store,
    height: Height,
    last_height: Height,
) -> Vec<(RecordField, RecordLocation)> {
    let (view, mut records) = (store.get_view(), Vec::new());
    let mut height = Height(height.0.saturating_sub(LOCAL_EPOCH_COUNT).max(1));
    while height <= last_height {
        if let Some(location) = EPOCHS.get(store, &height) {
            records.push((RecordField::Epoch(height), location.record));
            records.push((RecordField::Layout(height), location.layout));
            let certificate = CERTIFICATES.get(store, &height);
            records.extend(certificate.map(|it| (RecordField::Certificate(height), it)));
        } else if let Some(block) =
            store.stop_on_failure(BLOCKS.find_first(&view, &height, &Height(u64::MAX)))
            && block.extent.first_height <= height
        {
            height = block.extent.last_height;
            records.push((RecordField::Block(height), block.record));
        }
        height = height.next();
    }
    records
}

/// Returns the lowest offset that a chain at `height` needs locally.
pub fn find_offload_limit(store: &Store, height: Height) -> u64 {
    if !super::migration::is_migrated(store) {
        return 0;
    }
    let records = list_needed_records(store, height, height).into_iter();
    records.map(|(_, location)| location.get_offset()).min().unwrap_or(u64::MAX)
}

impl RecallPlan {
    /// Returns `None` if a rewind from `height` to `target_height` needs no cold record.
    pub fn new(store: &Store, height: Height, target_height: Height) -> Option<Self> {
        let (mut records, mut byte_count) = (list_needed_records(store, target_height, height), 0);
        records.retain(|(_, location)| {
            let is_recalled = !store.is_record_local(*location)
                && (byte_count == 0 || byte_count + location.get_length() <= MAX_RECALL_BYTES);
            byte_count += if is_recalled { location.get_length() } else { 0 };
            is_recalled
        });
        (!records.is_empty()).then(|| Self { archive: store.get_archive(), records })
    }

    pub async fn fetch_records(self) -> Result<Recall, StorageError> {
        let Self { archive, records } = self;
        let mut recalled = Vec::new();
        for (field, location) in records {
            let bytes = archive.fetch_and_read(|| archive.try_read_record(location)).await?;
            recalled.push((field, location, bytes));
        }
        Ok(Recall(recalled))
    }
}

impl Recall {
    pub fn apply_to(self, store: &mut Store) {
        for (field, old_location, bytes) in self.0 {
            let move_record = |store: &mut Store, location: &mut RecordLocation| {
                if *location == old_location {
                    *location = store.append_record(&bytes);
                }
            };
            match field {
                RecordField::Block(height) => {
                    let Some(mut row) = BLOCKS.get(store, &height) else { continue };
                    move_record(store, &mut row.record);
                    BLOCKS.put(store, &height, &row);
                }
                RecordField::Epoch(height) | RecordField::Layout(height) => {
                    let Some(mut row) = EPOCHS.get(store, &height) else { continue };
                    let is_layout = matches!(field, RecordField::Layout(_));
                    move_record(store, if is_layout { &mut row.layout } else { &mut row.record });
                    EPOCHS.put(store, &height, &row);
                }
                RecordField::Certificate(height) => {
                    let Some(mut row) = CERTIFICATES.get(store, &height) else { continue };
                    move_record(store, &mut row);
                    CERTIFICATES.put(store, &height, &row);
                }
            }
        }
    }
}
