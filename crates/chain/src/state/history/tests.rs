//! History reads the same in each of its forms.

use std::collections::BTreeMap;

use buttonwood_protocol::{ChainId, ExecutedEpoch};
use buttonwood_replication::StateMachine;

use super::*;
use crate::state::testing::TestChain;
use crate::state::{Command, EpochEntry, EpochSource, ItemReader};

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
fn the_bytes_of_a_block_are_frozen() {
    let mut chain = TestChain::new();
    build_history(&mut chain);
    let locations = BLOCKS.list_after(&chain.store, None, usize::MAX);
    let blocks = locations.iter().flat_map(|it| chain.store.get_archive().read_record(it.record));
    let hash = buttonwood_merkle::hash_parts(&[&Vec::from_iter(blocks)]);
    assert_eq!(u64::from_be_bytes(*hash.first_chunk().unwrap()), 819400499486796370);
}

#[test]
fn an_entry_of_the_first_release_is_archived_whole_as_that_release_did() {
    let mut chain = TestChain::new();
    let (timestamp_ms, registry_version, inclusions, delivery_cursors, claims, operations) =
        Default::default();
    let (parent_hash, ledger_changes) = (chain.machine.get_header_hash(), decode_value(&[0; 8]));
    let entry = EpochEntry {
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
