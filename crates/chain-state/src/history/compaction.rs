//! Replaces staged epochs with a block that regenerates them, or else with their whole form.
//!
//! Verifying a block executes its epochs again. Only the sequencer does that, in the background. It then
//! proposes a [`Compaction`] with the hash of the verified bytes. Each follower builds the same bytes from
//! its own staged epochs, so the block does not pass through the log.

use std::path::PathBuf;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_merkle::hash_parts;
use buttonwood_protocol::{Certificate, EpochRecord, Hash, Height, encode};
use buttonwood_storage::{StorageError, Store, StoreView, decode_value};
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::{BlockExtent, BlockLocation, EpochBlock, HistoryForm};
use crate::Epoch;
use crate::archived_epoch::{archive_epoch, encode_for_archive};
use crate::tables::{BLOCKS, CERTIFICATES, STAGED_CERTIFICATES, STAGED_RECORDS};

/// See [`compact_due_epochs`]. It determines archive offsets, so it must be equal on all replicas.
const DELAY_EPOCHS: u64 = 4;

/// A certificate and its epoch's encoded record.
pub(super) type StagedEpoch = (Certificate, Vec<u8>);

/// The command that compacts one extent.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Compaction {
    extent: BlockExtent,
    /// Of the staged epochs that were verified. The command is a no-op if a rewind has replaced any.
    staged_hash: Hash,
    /// `None` if their block does not regenerate them, so that they are archived whole.
    block_hash: Option<Hash>,
}

/// Connects a machine with its sequencer's task that prepares each [`Compaction`].
#[derive(Clone, Default)]
pub struct Compactor(Arc<Shared>);

#[derive(Default)]
struct Shared {
    extent_closed: Notify,
    /// The block that was prepared last, which saves its sequencer from building it again.
    prepared_block: Mutex<Option<Vec<u8>>>,
}

impl Compaction {
    pub fn get_last_height(&self) -> Height {
        self.extent.last_height
    }
}

impl Compactor {
    pub(super) fn report_closed_extent(&self) {
        self.0.extent_closed.notify_one();
    }

    /// Returns once an extent has closed since the previous return. It has one caller.
    pub async fn wait_for_closed_extent(&self) {
        self.0.extent_closed.notified().await;
    }

    /// Builds and verifies the block of the first closed extent above `compacted_height`, which blocks.
    /// `stored_height` is that of the header in `view`.
    pub fn prepare_compaction(
        &self,
        view: &StoreView,
        compacted_height: Height,
        stored_height: Height,
    ) -> Result<Option<Compaction>, StorageError> {
        let Some(extent) = find_closed_extent(view, compacted_height, stored_height)? else {
            return Ok(None);
        };
        let epochs = read_staged_epochs(view, extent)?;
        let block = EpochBlock::encode_verified(&epochs);
        let block_hash = block.as_deref().map(hash_block);
        *self.0.prepared_block.lock() = block;
        Ok(Some(Compaction { extent, staged_hash: hash_staged_epochs(&epochs), block_hash }))
    }

    /// Stops the process if this replica builds another block from the same epochs. The next start then
    /// replaces the state with a peer's.
    pub(crate) fn apply_compaction(&self, store: &mut Store, compaction: &Compaction) {
        let Compaction { extent, staged_hash, block_hash } = *compaction;
        let prepared_block = self.0.prepared_block.lock().take();
        let find_extent = |height| STAGED_CERTIFICATES.get(store, &height).map(|it| it.extent);
        // After a rewind, later epochs may have joined the extent.
        if find_extent(extent.last_height) != Some(extent)
            || find_extent(extent.last_height.next())
                .is_some_and(|next| next.first_height == extent.first_height)
        {
            return;
        }
        let epochs = store.stop_on_failure(read_staged_epochs(&store.get_view(), extent));
        if hash_staged_epochs(&epochs) != staged_hash {
            return;
        }
        let block = block_hash.map(|block_hash| {
            let is_verified = |block: &Vec<u8>| hash_block(block) == block_hash;
            let block = prepared_block.filter(is_verified);
            let block = block.or_else(|| EpochBlock::encode_unverified(&epochs).filter(is_verified));
            store.stop_on_failure(block.ok_or_else(|| {
                let BlockExtent { first_height, last_height, .. } = extent;
                let cause = format!(
                    "this replica's block of heights {first_height} to {last_height} is not the verified one"
                );
                StorageError::Corrupt { path: PathBuf::from("tables"), cause }
            }))
        });
        replace_staged_epochs(store, extent, &epochs, block);
    }
}

/// Compacts the extent, if any, that closed [`DELAY_EPOCHS`] below `stored_height`. Releases up to 0.3.0
/// did that at each certificate, so it is part of applying the commands that they have.
pub fn compact_due_epochs(store: &mut Store, stored_height: Height) {
    let last_height = Height(stored_height.0.saturating_sub(DELAY_EPOCHS));
    let extent = STAGED_CERTIFICATES.get(store, &last_height).map(|staged| staged.extent);
    let is_closed = |extent: &BlockExtent| {
        extent.is_full() || !STAGED_CERTIFICATES.contains_key(store, &last_height.next())
    };
    if let Some(extent) = extent.filter(is_closed) {
        let epochs = store.stop_on_failure(read_staged_epochs(&store.get_view(), extent));
        replace_staged_epochs(store, extent, &epochs, EpochBlock::encode_verified(&epochs));
    }
}

/// An extent is closed once it is full, or a certificate outside it follows.
fn find_closed_extent(
    view: &StoreView,
    compacted_height: Height,
    stored_height: Height,
) -> Result<Option<BlockExtent>, StorageError> {
    let first =
        STAGED_CERTIFICATES.find_first(view, &compacted_height.next(), &Height(u64::MAX))?;
    let Some(mut extent) = first.map(|staged| staged.extent) else { return Ok(None) };
    while let Some(next) = STAGED_CERTIFICATES.read(view, &extent.last_height.next())?
        && next.extent.first_height == extent.first_height
    {
        extent = next.extent;
    }
    Ok((extent.is_full() || extent.last_height < stored_height).then_some(extent))
}

fn read_staged_epochs(
    view: &StoreView,
    extent: BlockExtent,
) -> Result<Vec<StagedEpoch>, StorageError> {
    let read_epoch = |height| {
        let certificate = STAGED_CERTIFICATES.read(view, &height)?.map(|staged| staged.certificate);
        Ok(certificate.zip(STAGED_RECORDS.read(view, &height)?).expect("the epoch is staged"))
    };
    extent.list_heights().map(read_epoch).collect()
}

fn hash_staged_epochs(epochs: &[StagedEpoch]) -> Hash {
    let hash_epoch = |previous: Hash, (certificate, record): &StagedEpoch| {
        hash_parts(&[&previous, &encode(certificate), record])
    };
    epochs.iter().fold(Hash::default(), hash_epoch)
}

fn hash_block(block: &[u8]) -> Hash {
    hash_parts(&[block])
}

/// A flush makes the new records and the deletion of the rows durable together.
fn replace_staged_epochs(
    store: &mut Store,
    extent: BlockExtent,
    epochs: &[StagedEpoch],
    verified_block: Option<Vec<u8>>,
) {
    if let Some(bytes) = verified_block {
        let location = BlockLocation { record: store.append_record(&bytes), extent };
        BLOCKS.put(store, &extent.last_height, &location);
    } else {
        epochs.iter().for_each(|epoch| archive_whole_epoch(store, epoch));
    }
    for height in extent.list_heights() {
        STAGED_CERTIFICATES.delete(store, &height);
        STAGED_RECORDS.delete(store, &height);
    }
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
