//! Stores signed checkpoints. They are *staged* in table rows, and each [`BLOCK_CHECKPOINTS`] then become
//! one record of the archive, without the fields that follow from the previous checkpoint.

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_protocol::{
    Checkpoint, Hash, RegistryVersion, Signature, SignedCheckpoint, decode, encode,
};
use buttonwood_storage::{RecordLocation, StorageError, Store, StoreView, pack_rows, unpack_rows};

use super::tables::Key;

/// A block ends with a sequence that is a multiple of this.
pub const BLOCK_CHECKPOINTS: u64 = 64;
const IS_STORED: &str = "a checksummed record has the format in which it was stored";

#[derive(BorshSerialize, BorshDeserialize)]
struct CheckpointBlock {
    first_sequence: u64,
    previous_hash: Hash,
    /// Each checkpoint's `headers_root`, `network_root` and signature.
    hashes: Vec<(Hash, Hash, Signature)>,
    /// Packed rows of each one's time, registry version, header count and chain count.
    numbers: Vec<u8>,
}

impl CheckpointBlock {
    /// `checkpoints` are consecutive, and there is at least one.
    fn new(checkpoints: &[SignedCheckpoint]) -> Self {
        let rows = checkpoints.iter().map(|SignedCheckpoint { checkpoint, .. }| {
            let Checkpoint { time_ms, registry_version, header_count, chain_count, .. } =
                *checkpoint;
            [time_ms, registry_version.0.into(), header_count.into(), chain_count.into()]
        });
        let mut numbers = Vec::new();
        pack_rows(rows, &mut numbers);
        let hashes = checkpoints
            .iter()
            .map(|it| (it.checkpoint.headers_root, it.checkpoint.network_root, it.signature));
        let Checkpoint { sequence, previous_hash, .. } = checkpoints[0].checkpoint;
        Self { first_sequence: sequence, previous_hash, hashes: hashes.collect(), numbers }
    }

    fn list_checkpoints(&self) -> Vec<SignedCheckpoint> {
        let (mut previous_hash, mut numbers) = (self.previous_hash, &self.numbers[..]);
        let rows = (self.first_sequence..).zip(&self.hashes).zip(unpack_rows(&mut numbers));
        let restore_checkpoint = |((sequence, hashes), numbers): ((u64, &_), [u64; 4])| {
            let (headers_root, network_root, signature) = *hashes;
            let checkpoint = Checkpoint {
                sequence,
                time_ms: numbers[0],
                previous_hash,
                registry_version: RegistryVersion(numbers[1] as u32),
                header_count: numbers[2] as u32,
                headers_root,
                chain_count: numbers[3] as u32,
                network_root,
            };
            previous_hash = checkpoint.compute_hash();
            SignedCheckpoint { checkpoint, signature }
        };
        rows.map(restore_checkpoint).collect()
    }
}

/// Stores the next checkpoint in a record of its own, as release 0.1.0 did for the same log entry.
pub fn archive_alone(store: &mut Store, signed: &SignedCheckpoint) {
    let location = store.append_record(&encode(signed));
    Key::Checkpoint { sequence: signed.checkpoint.sequence }.write_value(store, &location);
}

/// Stores the next checkpoint. A flush makes a block and the deletion of its rows durable together.
pub fn stage_checkpoint(store: &mut Store, signed: &SignedCheckpoint) {
    let last_sequence = signed.checkpoint.sequence;
    Key::StagedCheckpoint { sequence: last_sequence }.write_value(store, signed);
    if !last_sequence.is_multiple_of(BLOCK_CHECKPOINTS) {
        return;
    }
    // The row of a checkpoint with a record of its own is from `retain_checkpoint`, and stays.
    let has_record =
        |sequence| Key::Checkpoint { sequence }.read_value::<RecordLocation>(store).is_some();
    let sequences = last_sequence - BLOCK_CHECKPOINTS + 1..=last_sequence;
    let sequences = sequences.filter(|sequence| !has_record(*sequence));
    let keys = Vec::from_iter(sequences.map(|sequence| Key::StagedCheckpoint { sequence }));
    let checkpoints = Vec::from_iter(keys.iter().filter_map(|key| key.read_value(store)));
    let block = CheckpointBlock::new(&checkpoints);
    assert!(block.list_checkpoints() == checkpoints, "each checkpoint names its predecessor");
    let location = store.append_record(&encode(&block));
    Key::CheckpointBlock { last_sequence }.write_value(store, &location);
    let hashes = Vec::from_iter(checkpoints.iter().map(|it| it.checkpoint.compute_hash()));
    Key::BlockHashes { last_sequence }.write_value(store, &hashes);
    keys.iter().for_each(|key| key.delete_value(store));
}

/// Stages checkpoint `sequence` again, for good, if its record starts below `end_offset`.
pub fn retain_checkpoint(store: &mut Store, sequence: u64, end_offset: u64) {
    let block =
        Key::CheckpointBlock { last_sequence: sequence.next_multiple_of(BLOCK_CHECKPOINTS) };
    let location =
        Key::Checkpoint { sequence }.read_value(store).or_else(|| block.read_value(store));
    // A record that is not local any more was staged before an earlier segment moved.
    if location
        .is_some_and(|it: RecordLocation| store.is_record_local(it) && it.get_offset() < end_offset)
    {
        let signed = store.stop_on_failure(read_checkpoints(&store.get_view(), sequence))[0];
        Key::StagedCheckpoint { sequence }.write_value(store, &signed);
    }
}

/// Returns whether `checkpoint` is in its block, without a read of the archive. Returns `false` too
/// if that block has no hashes.
pub fn matches_local_hash(view: &StoreView, checkpoint: &Checkpoint) -> Result<bool, StorageError> {
    let hashes = read_local_hashes(view, checkpoint.sequence)?;
    Ok(hashes.is_some_and(|hashes| hashes[0] == checkpoint.compute_hash()))
}

/// Returns the hash of checkpoint `sequence` and of the later ones in its block, if a row has them.
fn read_local_hashes(view: &StoreView, sequence: u64) -> Result<Option<Vec<Hash>>, StorageError> {
    let Some(last_sequence) = sequence.checked_next_multiple_of(BLOCK_CHECKPOINTS) else {
        return Ok(None);
    };
    let mut hashes: Vec<Hash> =
        Key::BlockHashes { last_sequence }.try_read_value(view)?.unwrap_or_default();
    let index = hashes.len().checked_sub((last_sequence - sequence) as usize + 1);
    Ok(index.map(|index| hashes.split_off(index)))
}

/// Returns the hash of stored checkpoint `sequence`, followed by those of any number of its successors.
/// It reads the archive only where the backfill is incomplete.
pub fn read_checkpoint_hashes(view: &StoreView, sequence: u64) -> Result<Vec<Hash>, StorageError> {
    if let Some(hashes) = read_local_hashes(view, sequence)? {
        return Ok(hashes);
    }
    let checkpoints = read_checkpoints(view, sequence)?;
    Ok(checkpoints.iter().map(|signed| signed.checkpoint.compute_hash()).collect())
}

/// Returns stored checkpoint `sequence`, followed by the later ones that are in its record.
pub fn read_checkpoints(
    view: &StoreView,
    sequence: u64,
) -> Result<Vec<SignedCheckpoint>, StorageError> {
    if let Some(signed) = (Key::StagedCheckpoint { sequence }).try_read_value(view)? {
        return Ok(vec![signed]);
    }
    let read_record = |location: RecordLocation| view.get_archive().try_read_record(location);
    if let Some(location) = (Key::Checkpoint { sequence }).try_read_value(view)? {
        return Ok(vec![decode(&read_record(location)?).expect(IS_STORED)]);
    }
    let key = Key::CheckpointBlock { last_sequence: sequence.next_multiple_of(BLOCK_CHECKPOINTS) };
    let location = key.try_read_value(view)?.expect("every checkpoint before the latest is stored");
    let block: CheckpointBlock = decode(&read_record(location)?).expect(IS_STORED);
    Ok(block.list_checkpoints().split_off((sequence - block.first_sequence) as usize))
}
