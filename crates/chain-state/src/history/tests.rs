//! History reads the same in each of its forms.

use std::collections::BTreeMap;
use std::sync::Arc;

use buttonwood_protocol::{ChainId, ExecutedEpoch, TransferKind};
use buttonwood_replication::{MAX_COMMAND_BYTES, StateMachine};
use buttonwood_storage::ColdSegment;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::recall::RecordField;
use super::*;
use crate::tables::COMMAND_PARTS;
use crate::testing::{FIRST_EXTENDED_KEY_SEED, TestChain, build_row_command};
use crate::{ChainMachine, Command, EpochEntry, EpochReader, EpochSource, ItemReader, ProvenKind};

const LARGE_HEIGHT: u64 = 150;

/// Fills one block by its epoch count, ends one with a large epoch, and fills some by their bytes.
/// Returns each epoch's record as it was first stored.
fn build_history(chain: &mut TestChain) -> BTreeMap<Height, Vec<u8>> {
    let apply_epoch = |height: u64| {
        chain.apply_epoch(match height {
            ..LARGE_HEIGHT => (height % 3 / 2) as u16,
            LARGE_HEIGHT => 400,
            _ => height as u16 % 7 * 10,
        });
        (Height(height), read_unstored_record(&chain.store, Height(height)))
    };
    (1..=200).map(apply_epoch).collect()
}

fn locate_epoch(chain: &TestChain, height: Height) -> EpochSource {
    EpochSource::locate(&chain.store.get_view(), ChainId(0), height, None).unwrap()
}

#[test]
fn every_record_certificate_and_item_is_regenerated_exactly() {
    let mut chain = TestChain::new();
    let mut records = build_history(&mut chain);
    records.pop_last();
    let mut first_heights = Vec::new();
    for (height, record) in records {
        let source = locate_epoch(&chain, height);
        assert_eq!(matches!(source, EpochSource::Archived(_)), height.0 == LARGE_HEIGHT);
        let first_height = source.get_first_height();
        if matches!(source, EpochSource::Compacted { .. }) && first_height == height {
            first_heights.push(height.0);
        }
        let epoch =
            source.read_records().unwrap().swap_remove((height.0 - first_height.0) as usize);
        assert!(encode(&epoch.record) == record, "height {height}");
        assert_eq!(epoch.certificate, chain.certificates[height.0 as usize - 1]);

        let ExecutedEpoch { exits, credits, .. } = epoch.record.witness.execute().unwrap();
        let items = Vec::from_iter((0..exits.len() as u32).map(|index| (height, index)));
        let read_item = |epoch: &dyn ItemReader, index| {
            Ok(((epoch.read_exit(index)?, epoch.read_credit(index)?), epoch.read_operation(index)?))
        };
        let expected = Vec::from_iter(exits.into_iter().zip(credits).zip(epoch.record.operations));
        assert_eq!(locate_epoch(&chain, height).read_items(&items, read_item), Ok(expected));
    }
    assert_eq!(first_heights, [1, MAX_BLOCK_EPOCHS + 1, LARGE_HEIGHT + 1, 167]);
}

#[test]
fn a_large_epoch_gives_the_same_receipts_in_both_forms_and_is_smaller_when_packed() {
    let record_lengths = [HistoryForm::Whole, HistoryForm::Compact].map(|form| {
        let mut chain = TestChain::new();
        chain.form = form;
        let expected = chain.apply_epoch(401);
        chain.apply_epoch(0);
        let EpochSource::Archived(source) = locate_epoch(&chain, Height(1)) else {
            panic!("the epoch is not large")
        };
        let (record_length, epoch) = (source.location.record.get_length(), source.open().unwrap());
        let certificate = Arc::new(chain.certificates[0].clone());
        let indexes = Vec::from_iter((0..1_600).step_by(13).chain(1_600..1_604));
        let read_answers = |epoch: &dyn EpochReader| {
            let receipts = indexes.iter().map(|index| {
                let receipt = epoch.build_operation_receipt(*index, certificate.clone());
                let claim = epoch.build_claim_receipt(index / 4, certificate.clone());
                (receipt.unwrap(), claim.unwrap(), epoch.get_content_hash(*index).unwrap())
            });
            let batch =
                epoch.build_batch_receipt(ProvenKind::Operations, &indexes, certificate.clone());
            let exits = epoch.list_transfers(TransferKind::Exits, certificate.clone());
            encode(&(Vec::from_iter(receipts), batch.unwrap(), exits.unwrap()))
        };
        assert!(read_answers(&epoch) == read_answers(&*expected));
        record_length
    });
    assert!(record_lengths[1] < record_lengths[0] * 4 / 5, "{record_lengths:?}");
}

#[test]
fn rewinding_through_blocks_restores_the_staged_rows() {
    let mut chain = TestChain::new();
    chain.apply_epoch(0);
    chain.apply_epoch(1);
    let rows = chain.list_rows();
    let mut chain = TestChain::new();
    let mut records = build_history(&mut chain);
    chain.machine.rewind_to(&mut chain.store, Height(2), |epoch| {
        assert!(encode(&epoch.record) == records.pop_last().unwrap().1);
    });
    assert!(chain.list_rows() == rows);
}

/// Replicas repair each other by offset, so no release may write other bytes for the same log.
#[test]
fn the_bytes_of_blocks_and_packed_epochs_are_frozen() {
    let mut chain = TestChain::new();
    build_history(&mut chain);
    let locations = BLOCKS.list_after(&chain.store, None, usize::MAX);
    let large = EPOCHS.get(&chain.store, &Height(LARGE_HEIGHT)).unwrap();
    let records = locations.iter().map(|it| it.record).chain([large.record, large.layout]);
    let blocks = records.flat_map(|record| chain.store.get_archive().read_record(record));
    let hash = buttonwood_merkle::hash_parts(&[&Vec::from_iter(blocks)]);
    assert_eq!(u64::from_be_bytes(*hash.first_chunk().unwrap()), 16333286543886992681);
}

#[test]
fn an_entry_of_the_first_release_is_archived_whole_as_that_release_did() {
    let mut chain = TestChain::new();
    let (timestamp_ms, registry_version, inclusions, delivery_cursors, claims, operations) =
        Default::default();
    let (parent_hash, ledger_changes) = (chain.machine.get_header_hash(), decode_value(&[0; 8]));
    let entry = EpochEntry {
        extension: Default::default(),
        parent_hash,
        timestamp_ms,
        registry_version,
        inclusions,
        delivery_cursors,
        claims,
        operations,
        ledger_changes,
    };
    chain.machine.apply(&mut chain.store, &Command::Epoch(entry).compress());
    assert!(matches!(locate_epoch(&chain, Height(1)), EpochSource::Archived(_)));
}

/// Returns the genesis and the certified epochs up to `last_height`, encoded.
fn export_history(chain: &TestChain, last_height: usize) -> Vec<Vec<u8>> {
    let mut parts =
        vec![chain.store.get_archive().read_record(chain.machine.get_genesis_chunks()[0])];
    while parts.len() <= last_height {
        let epochs = locate_epoch(chain, Height(parts.len() as u64)).read_records().unwrap();
        parts.extend(epochs.iter().map(encode));
    }
    parts[..=last_height].to_vec()
}

/// Migrates 200 old epochs, of which those above `kept_height` have been replaced.
fn check_migration(kept_height: u64) {
    let mut chain = TestChain::new();
    chain.form = HistoryForm::Whole;
    build_history(&mut chain);
    chain.form = HistoryForm::Compact;
    chain.apply_epoch(1);
    chain.machine.rewind_to(&mut chain.store, Height(kept_height), drop);
    for count in [1, 400, 400, 1, 1, 1] {
        chain.apply_epoch(count);
    }
    let last_height = kept_height as usize + 4;
    let (old_bytes, expected) = (chain.reload_from_snapshot(), export_history(&chain, last_height));
    let mut archive_bytes = old_bytes;
    let prepare_step = |chain: &TestChain| {
        MigrationStep::prepare(&chain.store.get_view(), chain.machine.get_genesis_chunks()).unwrap()
    };
    while let Some(step) = prepare_step(&chain) {
        let command = Command::Migrate(step).compress();
        chain.machine.apply(&mut chain.store, &command);
        chain.discard_unflushed_writes();
        assert!(export_history(&chain, last_height) == expected);
        // Two sequencers may each propose it.
        for _ in 0..2 {
            chain.machine.apply(&mut chain.store, &command);
        }
        chain.apply_epoch(1);
        archive_bytes = chain.reload_from_snapshot();
        assert!(export_history(&chain, last_height) == expected);
    }
    assert!(archive_bytes < old_bytes * 9 / 10, "{archive_bytes} of {old_bytes} bytes are left");
    assert!(matches!(locate_epoch(&chain, Height(kept_height)), EpochSource::Compacted { .. }));
}

#[test]
fn old_history_reads_the_same_after_each_step_of_its_migration() {
    check_migration(200);
}

#[test]
fn a_migration_discards_no_epoch_that_has_replaced_an_old_one() {
    check_migration(180);
}

#[test]
fn epochs_in_rows_that_an_earlier_rebuild_has_archived_whole_are_migrated() {
    let mut chain = TestChain::new();
    for index in 0..40 {
        // The records of the larger epochs fit a block as rows, or not at all.
        let count = [(10, 1_600), (20, 6_000)].into_iter().find(|it| it.0 == index);
        let seed = FIRST_EXTENDED_KEY_SEED + index;
        let mut entry = chain.seal_random_epoch(seed, count.map_or(6, |it| it.1), false).entry;
        let extension = std::mem::take(&mut entry.extension);
        let command = Command::ExtendedEpoch(entry, extension).compress();
        chain.machine.apply(&mut chain.store, &command).unwrap();
    }
    (0..2).for_each(|seed| chain.apply_random_epoch(seed, 2));
    let expected = chain.export_epochs();
    while let Some(step) =
        MigrationStep::prepare(&chain.store.get_view(), chain.machine.get_genesis_chunks()).unwrap()
    {
        chain.machine.apply(&mut chain.store, &Command::Migrate(step).compress());
    }
    chain.reload_from_snapshot();
    assert!(chain.export_epochs() == expected);
    let is_compacted =
        |height| matches!(locate_epoch(&chain, Height(height)), EpochSource::Compacted { .. });
    assert_eq!([1, 11, 21, 40].map(is_compacted), [true, false, false, true]);
}

/// Builds and migrates a history in which one block regenerates another certificate, and one fails to
/// regenerate. Requires that only their epochs stay whole, and that every epoch reads as it was stored.
fn check_lossy_blocks(form: HistoryForm) {
    let mut chain = TestChain::new();
    chain.form = form;
    chain.modify_inclusion = |height, inclusion| match height.0 {
        3 => inclusion.checkpoint.checkpoint.headers_root = Default::default(),
        140 => inclusion.proof.push(Default::default()),
        _ => {}
    };
    let mut records = build_history(&mut chain);
    chain.form = HistoryForm::Compact;
    chain.apply_epoch(1);
    chain.apply_epoch(1);
    while let Some(step) =
        MigrationStep::prepare(&chain.store.get_view(), chain.machine.get_genesis_chunks()).unwrap()
    {
        chain.machine.apply(&mut chain.store, &Command::Migrate(step).compress());
    }
    let expected = records.values().zip(&chain.certificates).map(|(record, certificate)| {
        encode(&CertifiedEpoch { certificate: certificate.clone(), record: decode_value(record) })
    });
    assert!(export_history(&chain, 200)[1..] == Vec::from_iter(expected));
    for height in [3, 140] {
        assert!(matches!(locate_epoch(&chain, Height(height)), EpochSource::Archived(_)));
    }
    assert!(matches!(locate_epoch(&chain, Height(160)), EpochSource::Compacted { .. }));
    chain.machine.rewind_to(&mut chain.store, Height(200), drop);
    chain.machine.rewind_to(&mut chain.store, Height(2), |epoch| {
        assert!(encode(&epoch.record) == records.pop_last().unwrap().1);
    });
}

#[test]
fn compaction_keeps_epochs_whole_if_their_block_does_not_regenerate_them() {
    check_lossy_blocks(HistoryForm::Compact);
}

#[test]
fn migration_keeps_epochs_whole_if_their_block_does_not_regenerate_them() {
    check_lossy_blocks(HistoryForm::Whole);
}

#[test]
fn a_restart_before_a_block_is_stored_does_not_change_its_location() {
    let list_blocks = |is_restarted: bool| {
        let mut chain = TestChain::new();
        for height in 1..=MAX_BLOCK_EPOCHS + 10 {
            chain.apply_epoch(0);
            if is_restarted && height == MAX_BLOCK_EPOCHS + 2 {
                assert!(matches!(locate_epoch(&chain, Height(1)), EpochSource::Staged { .. }));
                chain.reload_from_snapshot();
            }
        }
        let location = BLOCKS.get(&chain.store, &Height(MAX_BLOCK_EPOCHS)).unwrap();
        (encode(&location), chain.store.get_archive().read_record(location.record))
    };
    assert!(list_blocks(true) == list_blocks(false));
}

/// Applies entries in rows, of which none compacts anything. `seed` determines their items.
fn apply_row_epochs(chain: &mut TestChain, seed: u64, epoch_count: u64) {
    for index in 0..epoch_count {
        let sealed = chain.seal_random_epoch(seed + index, 2, false);
        chain.machine.apply(&mut chain.store, &build_row_command(sealed, None)).unwrap();
    }
}

fn is_staged(chain: &TestChain, height: u64) -> bool {
    matches!(locate_epoch(chain, Height(height)), EpochSource::Staged { .. })
}

fn read_blocks(chain: &TestChain) -> Vec<(Vec<u8>, Vec<u8>)> {
    let locations = BLOCKS.list_after(&chain.store, None, usize::MAX).into_iter();
    locations.map(|it| (encode(&it), chain.store.get_archive().read_record(it.record))).collect()
}

#[test]
fn a_follower_stores_the_blocks_that_its_sequencer_has_verified() {
    let (mut sequencer, mut follower) = (TestChain::new(), TestChain::new());
    let last_height = 2 * MAX_BLOCK_EPOCHS + 10;
    for chain in [&mut sequencer, &mut follower] {
        apply_row_epochs(chain, 0, last_height);
        assert!(is_staged(chain, 1));
    }
    let expected = export_history(&follower, last_height as usize - 2);
    while let Some(command) = sequencer.prepare_compaction() {
        follower.reload_from_snapshot();
        // Two sequencers may each propose it.
        for chain in [&mut sequencer, &mut follower] {
            (0..2).for_each(|_| _ = chain.machine.apply(&mut chain.store, &command));
        }
    }
    assert!(read_blocks(&follower).len() == 2 && read_blocks(&follower) == read_blocks(&sequencer));
    assert!(!is_staged(&follower, 2 * MAX_BLOCK_EPOCHS) && is_staged(&follower, last_height - 9));
    assert!(export_history(&follower, last_height as usize - 2) == expected);
}

#[test]
fn a_follower_keeps_epochs_whole_if_its_sequencer_could_not_verify_their_block() {
    let [sequencer, mut follower] = [(); 2].map(|()| {
        let mut chain = TestChain::new();
        chain.modify_inclusion = |height, inclusion| {
            if height == Height(9) {
                inclusion.checkpoint.checkpoint.headers_root = Default::default();
            }
        };
        // Rows would be refused with that certificate. These entries stop before their block is due.
        (0..MAX_BLOCK_EPOCHS + 2).for_each(|_| _ = chain.apply_epoch(0));
        assert!(is_staged(&chain, 9));
        chain
    });
    let expected = export_history(&follower, MAX_BLOCK_EPOCHS as usize);
    follower.machine.apply(&mut follower.store, &sequencer.prepare_compaction().unwrap());
    assert!(matches!(locate_epoch(&follower, Height(9)), EpochSource::Archived(_)));
    assert!(export_history(&follower, MAX_BLOCK_EPOCHS as usize) == expected);
}

#[test]
fn a_compaction_of_other_epochs_at_the_same_heights_changes_nothing() {
    let [mut first, mut second] = [(); 2].map(|()| TestChain::new());
    // Empty epochs have equal sizes, so only the hash tells the two extents apart.
    second.modify_inclusion = |_, inclusion| inclusion.checkpoint.checkpoint.time_ms += 1;
    for chain in [&mut first, &mut second] {
        for _ in 0..MAX_BLOCK_EPOCHS + 2 {
            let sealed = chain.seal_epoch(Vec::new(), Vec::new(), false);
            chain.machine.apply(&mut chain.store, &build_row_command(sealed, None)).unwrap();
        }
    }
    let rows = second.list_rows();
    second.machine.apply(&mut second.store, &first.prepare_compaction().unwrap());
    assert!(second.list_rows() == rows);
}

#[test]
fn a_compaction_changes_nothing_once_later_epochs_have_joined_its_extent() {
    let [mut closed, mut open] = [(); 2].map(|()| TestChain::new());
    for (chain, is_closed) in [(&mut closed, true), (&mut open, false)] {
        for height in 1..=8 {
            let sealed = chain.seal_epoch(Vec::new(), Vec::new(), is_closed && height == 4);
            chain.machine.apply(&mut chain.store, &build_row_command(sealed, None)).unwrap();
        }
    }
    assert!(open.prepare_compaction().is_none());
    let (command, rows) = (closed.prepare_compaction().unwrap(), open.list_rows());
    open.machine.apply(&mut open.store, &command);
    assert!(open.list_rows() == rows);
    closed.machine.apply(&mut closed.store, &command);
    assert!(!is_staged(&closed, 3) && is_staged(&closed, 5));
}

#[test]
#[should_panic(expected = "is not the verified one")]
fn a_replica_that_builds_another_block_stops() {
    let mut chain = TestChain::new();
    apply_row_epochs(&mut chain, 0, MAX_BLOCK_EPOCHS + 2);
    let mut bytes = encode(&Command::decompress(&chain.prepare_compaction().unwrap()));
    // The block's hash is the last field.
    *bytes.last_mut().unwrap() ^= 1;
    chain.machine.apply(&mut chain.store, &decode_value::<Command>(&bytes).compress());
}

/// Moves as much as the machine allows to an object store that cannot be read.
fn offload_history(chain: &mut TestChain) {
    let local = chain.store.get_local_offsets();
    let end = chain.machine.find_offload_limit(&chain.store).min(local.end - 1);
    let bytes = chain.store.get_flushed_snapshot().read_local_blocks(local.start..end).unwrap();
    chain.store.add_cold_segment(&ColdSegment::from_bytes(local.start, &bytes));
    chain.machine.prepare_flush(&mut chain.store);
    chain.store.freeze().run();
}

#[test]
fn loading_and_undoing_the_unstored_epochs_need_no_object_store() {
    // The large epoch and the first block leave the local epochs within this range.
    for last_height in (LARGE_HEIGHT + 104..LARGE_HEIGHT + 140).step_by(12) {
        let mut chain = TestChain::new();
        build_history(&mut chain);
        (201..=last_height).for_each(|_| _ = chain.apply_epoch(0));
        offload_history(&mut chain);
        let is_cold = |height| locate_epoch(&chain, Height(height)).get_cold_archive().is_some();
        assert_eq!(is_cold(1), last_height - 128 > MAX_BLOCK_EPOCHS);
        assert_eq!(is_cold(LARGE_HEIGHT), last_height - 128 > LARGE_HEIGHT);
        assert!((last_height - 128..=last_height).all(|height| !is_cold(height)));
        let (height, first_height) = (Height(last_height), Height(1));
        assert_eq!(RecallPlan::new(&chain.store, height, first_height).is_some(), is_cold(1));
        chain.machine = ChainMachine::load(&chain.store).unwrap();
        // It stops at the parent of the oldest epoch that can be unstored, and takes back certificates.
        chain.machine.rewind_to(&mut chain.store, Height(last_height - 64), drop);
    }
}

#[test]
fn a_record_above_the_largest_command_moves_in_parts_across_snapshots_and_interruptions() {
    let (mut chain, height) = (TestChain::new(), Height(1));
    for form in [HistoryForm::Whole, HistoryForm::Compact] {
        chain.form = form;
        chain.apply_epoch(0);
    }
    let mut record = vec![0; MAX_COMMAND_BYTES + 1];
    StdRng::seed_from_u64(1).fill(&mut record[..]);
    let mut location = EPOCHS.get(&chain.store, &height).unwrap();
    location.record = chain.store.append_record(&record);
    EPOCHS.put(&mut chain.store, &height, &location);
    let recall = Recall(vec![(RecordField::Epoch(height), location.record, record.clone())]);
    let entries = Command::Recall(recall).split_into_entries();
    assert!(entries.len() == 3 && entries.iter().all(|entry| entry.len() <= MAX_COMMAND_BYTES));
    for (indexes, is_complete) in [(&[0, 2][..], false), (&[0, 0, 1, 2], true)] {
        for index in indexes {
            chain.machine.apply(&mut chain.store, &entries[*index]);
            chain.reload_from_snapshot();
        }
        let moved = EPOCHS.get(&chain.store, &height).unwrap().record;
        assert_eq!(moved != location.record, is_complete);
        assert!(chain.store.get_archive().read_record(moved) == record);
        assert!(COMMAND_PARTS.list_after(&chain.store, None, 1).is_empty());
    }
}

#[test]
fn nothing_is_offloaded_before_the_old_history_is_migrated() {
    let mut chain = TestChain::new();
    for form in [HistoryForm::Whole, HistoryForm::Compact] {
        chain.form = form;
        (0..140).for_each(|_| _ = chain.apply_epoch(0));
        assert_eq!(chain.machine.find_offload_limit(&chain.store), 0);
    }
    while let Some(step) =
        MigrationStep::prepare(&chain.store.get_view(), chain.machine.get_genesis_chunks()).unwrap()
    {
        assert_eq!(chain.machine.find_offload_limit(&chain.store), 0);
        chain.machine.apply(&mut chain.store, &Command::Migrate(step).compress());
    }
    assert!(chain.machine.find_offload_limit(&chain.store) > chain.store.get_local_offsets().start);
}
