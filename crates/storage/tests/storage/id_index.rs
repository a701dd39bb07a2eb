//! The transfer id index against a map, through flushes, merges, truncations, imports and crashes.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Duration;

use buttonwood_protocol::{Address, TransferId};
use buttonwood_storage::{
    FlushJob, IdMatch, LOCATION_INDEX_BITS, SenderQuery, StoreView, TableScan,
};
use proptest::prelude::*;
use xxhash_rust::xxh3::xxh3_128;

use super::*;

const TIME_MS: u64 = 1_800_000_000_000;
/// The keys from which the property test draws.
const KEY_COUNT: u64 = 240;
const SENDERS_PER_ID: u64 = 12;

/// The location of each key, by its number. That number is also the location's index.
type Model = BTreeMap<u64, u64>;

/// Consecutive keys share an id, and their senders ascend. Every three senders share a prefix, and
/// every other id has a time prefix.
fn build_key(number: u64) -> (Address, TransferId) {
    let (id_number, sender_index) = (number / SENDERS_PER_ID, (number % SENDERS_PER_ID) as u8);
    let mut sender = [sender_index / 3; 20];
    sender[19] = sender_index;
    let id = TransferId(xxh3_128(&id_number.to_le_bytes()).to_le_bytes());
    (Address(sender), if id_number % 2 == 0 { id } else { id.with_time_prefix(TIME_MS) })
}

fn insert_keys(store: &mut Store, model: &mut Model, numbers: impl IntoIterator<Item = u64>) {
    for number in numbers {
        let (sender, id) = build_key(number);
        let location = (model.len() as u64) << LOCATION_INDEX_BITS | number;
        model.entry(number).or_insert_with(|| {
            let ids = [(sender, id, location)].into_iter();
            store.insert_transfer_ids_beside(ids, TIME_MS, Duration::ZERO, |_| ());
            location
        });
    }
}

fn truncate_keys(store: &mut Store, model: &mut Model, kept_count: u64) {
    let end = kept_count << LOCATION_INDEX_BITS;
    store.truncate_transfer_ids(end);
    model.retain(|_, location| *location < end);
}

/// Confirms the candidates for key `number`, as a chain does with the stored operations.
fn confirm_match(found: IdMatch, number: u64) -> Option<u64> {
    match found {
        IdMatch::Absent => None,
        IdMatch::Exact(location) => Some(location),
        IdMatch::Candidates(mut locations) => {
            assert!(locations.len() <= 3, "only three keys share an id and a prefix");
            locations.retain(|location| location % (1 << LOCATION_INDEX_BITS) == number);
            assert!(locations.len() <= 1, "key {number} has several locations");
            locations.pop()
        }
    }
}

fn find_key(view: &StoreView, number: u64) -> Result<Option<u64>, StorageError> {
    let (sender, id) = build_key(number);
    view.find_transfer_id(sender, id, None).map(|found| confirm_match(found, number))
}

fn read_model(view: &StoreView, key_count: u64) -> Model {
    (0..key_count).filter_map(|number| Some((number, find_key(view, number).unwrap()?))).collect()
}

fn check_view(view: &StoreView, model: &Model) {
    assert_eq!(read_model(view, KEY_COUNT), *model);
    for number in (0..KEY_COUNT).step_by(5) {
        let ((sender, id), first) = (build_key(number), number - number % SENDERS_PER_ID);
        let list_from = |start| {
            Vec::from_iter(model.range(start..first + SENDERS_PER_ID).map(|entry| *entry.1))
        };
        let found = list_chunks(view, view.build_sender_query(id, Some(sender), 2, 100)).concat();
        assert!(list_from(number + 1).iter().take(2).all(|location| found.contains(location)));
        assert!(
            found.len() <= 7 && found.iter().all(|location| list_from(first).contains(location))
        );
        let mut expected = list_from(first);
        expected.sort_unstable();
        for chunk_entry_count in [1, 5, 100] {
            let query = view.build_sender_query(id, None, 100, chunk_entry_count);
            let mut found = list_chunks(view, query).concat();
            found.sort_unstable();
            assert_eq!(found, expected);
        }
    }
}

fn list_chunks(view: &StoreView, query: SenderQuery) -> Vec<Vec<u64>> {
    let list_chunk = |query: &SenderQuery| view.list_transfer_id_locations(query).unwrap();
    let chunks =
        std::iter::successors(Some(list_chunk(&query)), |it| it.1.as_ref().map(list_chunk));
    chunks.map(|(locations, _)| locations).collect()
}

#[test]
fn senders_that_share_a_prefix_are_listed_once_in_bounded_chunks() {
    let (mut store, id) = (open_simulated_store(&SimulatedDisk::default()), TransferId([7; _]));
    // Four prefixes have 3,000 senders each, in two runs and in memory.
    let build_sender = |location: u64| {
        let mut sender = [(location % 4) as u8; 20];
        sender[12..].copy_from_slice(&location.to_be_bytes());
        Address(sender)
    };
    for start in [0, 4_000, 8_000] {
        store.freeze().run();
        let locations = (start..start + 4_000_u32).map(u64::from);
        let ids = locations.map(|location| (build_sender(location), id, location));
        store.insert_transfer_ids_beside(ids, TIME_MS, Duration::ZERO, |_| ());
    }
    let view = store.get_view();
    let chunks = list_chunks(&view, view.build_sender_query(id, Some(build_sender(5)), 10, 700));
    assert!(chunks.iter().all(|chunk| chunk.len() < 720));
    let mut found = chunks.concat();
    found.sort_unstable();
    assert!(found.into_iter().eq((0..12_000).filter(|location| matches!(location % 4, 1 | 2))));
}

#[test]
fn an_early_search_hides_no_id_that_is_inserted_or_flushed_later() {
    let (mut store, mut model) = (open_simulated_store(&SimulatedDisk::default()), Model::new());
    insert_keys(&mut store, &mut model, 0..21);
    store.freeze().run();
    let (runs, keys) = (store.get_view().get_id_runs(), Vec::from_iter((0..60).map(build_key)));
    let results_without_cache = runs.search_pairs(&keys);
    let results = runs.search_pairs(&keys);
    assert!(
        results.iter().map(Option::is_some).eq(results_without_cache.iter().map(Option::is_some))
    );
    assert!((0..).zip(&results).all(|(number, result)| result.is_some() == (number >= 21)));
    insert_keys(&mut store, &mut model, 21..40);
    for _ in 0..2 {
        let view = store.get_view();
        for (number, (&(sender, id), result)) in (0..).zip(keys.iter().zip(&results)) {
            let found = confirm_match(view.find_transfer_id(sender, id, *result).unwrap(), number);
            assert_eq!(found, model.get(&number).copied());
        }
        store.freeze().run();
    }
}

fn list_run_files(disk: &SimulatedDisk) -> Vec<(PathBuf, u64)> {
    let files = disk.list_files(Path::new("/data/node/state")).unwrap().into_iter();
    files.filter(|(path, _)| path.to_str().unwrap().contains("/ids-")).collect()
}

#[test]
fn an_id_takes_under_ten_bytes_at_any_height() {
    const ID_COUNT: u64 = 100_000;
    let disk = SimulatedDisk::default();
    let mut store = open_simulated_store(&disk);
    let build_entry = |number: u32| {
        let (sender, id) = build_key(2 * SENDERS_PER_ID * u64::from(number));
        let height = (1 << 39) + u64::from(number / 300);
        (sender, id, height << LOCATION_INDEX_BITS | u64::from(number % 300))
    };
    let entries = (0..ID_COUNT as u32).map(build_entry);
    store.insert_transfer_ids_beside(entries.clone(), TIME_MS, Duration::ZERO, |_| ());
    store.freeze().run();
    assert!(list_run_files(&disk).iter().map(|file| file.1).sum::<u64>() < 10 * ID_COUNT);
    let view = store.get_view();
    for (sender, id, location) in entries.step_by(97) {
        let found = view.find_transfer_id(sender, id, None).unwrap();
        assert!(matches!(found, IdMatch::Candidates(locations) if locations.contains(&location)));
    }
}

/// 4,000 senders of one id with one address prefix share 65,536 fingerprints.
#[test]
fn colliding_pairs_are_exact_in_memory_and_only_candidates_in_runs() {
    let (mut store, id) = (open_simulated_store(&SimulatedDisk::default()), TransferId([1; _]));
    let build_sender = |number: u32| {
        let mut sender = Address([0; _]);
        sender.0[16..].copy_from_slice(&number.to_be_bytes());
        sender
    };
    let find_sender =
        |store: &Store, number| store.get_view().find_transfer_id(build_sender(number), id, None);
    for numbers in [0..3_000, 3_000..4_000] {
        let ids = numbers.clone().map(|number| (build_sender(number), id, number.into()));
        store.insert_transfer_ids_beside(ids, TIME_MS, Duration::ZERO, |_| ());
        for number in numbers {
            assert_eq!(find_sender(&store, number).unwrap(), IdMatch::Exact(number.into()));
        }
        store.freeze().run();
    }
    let mut false_match_count = 0;
    for number in 0..8_000 {
        match find_sender(&store, number).unwrap() {
            IdMatch::Candidates(locations) => {
                assert!(locations.iter().rev().is_sorted());
                assert_eq!(locations.contains(&number.into()), number < 4_000);
                false_match_count += usize::from(number >= 4_000);
            }
            found => assert!(found == IdMatch::Absent && number >= 4_000),
        }
    }
    assert!((100..400).contains(&false_match_count), "{false_match_count}");
}

/// A damaged filter shows whether it is read again.
#[test]
fn a_large_run_has_its_filter_cached_only_while_ids_arrive_quickly() {
    const ID_COUNT: u64 = 550_000;
    let build_random_key = |number: u64| build_key(2 * SENDERS_PER_ID * number);
    for (interval_ms, is_cached) in [(1, true), (1_000, false)] {
        let disk = SimulatedDisk::default();
        let mut store = open_simulated_store(&disk);
        for first in (0..ID_COUNT).step_by(1_000) {
            let ids = (0..1_000u32).map(|index| {
                let number = first + u64::from(index);
                let (sender, id) = build_random_key(number);
                (sender, id, number)
            });
            let time_ms = TIME_MS + first * interval_ms;
            store.insert_transfer_ids_beside(ids, time_ms, Duration::ZERO, |_| ());
        }
        store.freeze().run();
        let view = store.get_view();
        let is_readable = |number: u64| {
            let (sender, id) = build_random_key(number);
            let expected = (number < ID_COUNT).then_some(number);
            let found = view.find_transfer_id(sender, id, None);
            found.map(|found| assert_eq!(confirm_match(found, number), expected)).is_ok()
        };
        assert!((0..2 * ID_COUNT).step_by(50).all(is_readable));
        let (path, _) = list_run_files(&disk).into_iter().max_by_key(|file| file.1).unwrap();
        // The file starts with a filter.
        disk.corrupt_byte(&path, 0).unwrap();
        // About 40 of these need that filter. If it is cached, only a false positive reads it.
        let failures = (ID_COUNT..2 * ID_COUNT).step_by(50).filter(|it| !is_readable(*it));
        assert_eq!(failures.count() < 6, is_cached, "an id every {interval_ms} ms");
    }
}

#[derive(Clone, Debug)]
enum Step {
    Insert(Vec<u64>),
    RemoveLatest(u64),
    /// Finishes the running flush, and starts another.
    Freeze,
    HoldView,
    LosePower(u64),
    Import,
}

fn generate_step() -> impl Strategy<Value = Step> {
    prop_oneof![
        20 => prop::collection::vec(0..KEY_COUNT, 1..12).prop_map(Step::Insert),
        4 => (0..40u64).prop_map(Step::RemoveLatest),
        20 => Just(Step::Freeze),
        3 => Just(Step::HoldView),
        1 => any::<u64>().prop_map(Step::LosePower),
        1 => Just(Step::Import),
    ]
}

fn run_steps(steps: Vec<Step>) {
    let mut disk = SimulatedDisk::default();
    let mut store = open_simulated_store(&disk);
    let (mut model, mut flushed_model) = (Model::new(), Model::new());
    let (mut flush, mut held) = (None::<(FlushJob, Model)>, (store.get_view(), Model::new()));
    for step in steps {
        match step {
            Step::Insert(numbers) => insert_keys(&mut store, &mut model, numbers),
            Step::RemoveLatest(count) => {
                let end = (model.len() as u64).saturating_sub(count);
                truncate_keys(&mut store, &mut model, end);
            }
            Step::Freeze => {
                if let Some((job, frozen_model)) = flush.take() {
                    job.run();
                    flushed_model = frozen_model;
                }
                flush = Some((store.freeze(), model.clone()));
            }
            Step::HoldView => {
                check_view(&held.0, &held.1);
                held = (store.get_view(), model.clone());
            }
            Step::LosePower(seed) => {
                disk = disk.copy_after_power_loss(seed);
                (store, model, flush) = (open_simulated_store(&disk), flushed_model.clone(), None);
            }
            Step::Import => {
                let chunks = export_chunks(&store.get_flushed_snapshot(), 5_000);
                store = import_chunks(&store, &chunks).unwrap().commit();
                (model, flush) = (flushed_model.clone(), None);
            }
        }
        check_view(&store.get_view(), &model);
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(32))]

    #[test]
    fn the_index_matches_a_map(steps in prop::collection::vec(generate_step(), 1..150)) {
        run_steps(steps);
    }
}

#[test]
fn a_merge_of_several_segments_spans_flushes_a_truncation_and_a_restart() {
    const FLUSH_KEYS: u64 = 24_000;
    const END: u64 = 9 * FLUSH_KEYS;
    let disk = SimulatedDisk::default();
    let (mut store, mut model) = (open_simulated_store(&disk), Model::new());
    for index in 0..8 {
        insert_keys(&mut store, &mut model, index * FLUSH_KEYS..(index + 1) * FLUSH_KEYS);
        store.freeze().run();
    }
    assert_eq!(list_run_files(&disk).len(), 2 * (8 + 1), "both kinds of id are being merged");
    let restarted_disk = disk.copy_after_power_loss(1);
    let restarted = open_simulated_store(&restarted_disk);
    assert_eq!(list_run_files(&restarted_disk).len(), 2 * 8);
    assert!(read_model(&restarted.get_view(), END) == model);

    truncate_keys(&mut store, &mut model, 7 * FLUSH_KEYS - 100);
    insert_keys(&mut store, &mut model, (7 * FLUSH_KEYS..END).step_by(50).collect::<Vec<_>>());
    store.freeze().run();
    assert_eq!(list_run_files(&disk).len(), 2 * 2);
    for store in [store, open_simulated_store(&disk.copy_after_power_loss(2))] {
        assert!(read_model(&store.get_view(), END) == model);
    }
}

/// Returns a store whose next flush merges its runs, and its model before and after that flush.
fn build_store_before_merge(disk: &SimulatedDisk) -> (Store, [Model; 2]) {
    let (mut store, mut model) = (open_simulated_store(disk), Model::new());
    for index in 0..7 {
        insert_keys(&mut store, &mut model, (index..KEY_COUNT).step_by(8));
        store.freeze().run();
    }
    let flushed_model = model.clone();
    insert_keys(&mut store, &mut model, 0..KEY_COUNT);
    store.put(b"is_new", b"");
    (store, [flushed_model, model])
}

#[test]
fn a_crash_at_any_step_of_a_merging_flush_leaves_the_ids_of_the_stored_tables() {
    for operation_count in 0.. {
        let disk = SimulatedDisk::default();
        let (mut store, models) = build_store_before_merge(&disk);
        disk.schedule_crash(operation_count);
        store.freeze().run();
        for copy in (0..8).map(|seed| disk.copy_after_power_loss(seed)).chain([disk.copy()]) {
            let store = open_simulated_store(&copy);
            let is_new = store.get(b"is_new").is_some();
            assert!(is_new || disk.has_crashed());
            check_view(&store.get_view(), &models[usize::from(is_new)]);
            // The start has removed files, which the next one must not need.
            let store = open_simulated_store(&copy.copy_after_power_loss(operation_count));
            check_view(&store.get_view(), &models[usize::from(is_new)]);
        }
        if !disk.has_crashed() {
            assert!(operation_count > 20 && list_run_files(&disk).len() == 2);
            return;
        }
    }
}

#[test]
fn a_corrupt_run_is_reported_by_reads_scans_and_exports_and_never_hides_an_id() {
    let disk = SimulatedDisk::default();
    build_store_before_merge(&disk).0.freeze().run();
    let (path, length) = list_run_files(&disk).remove(0);
    for offset in (5..length).step_by(7) {
        let disk = disk.copy();
        let store = open_simulated_store(&disk);
        disk.corrupt_byte(&path, offset).unwrap();
        let (view, snapshot) = (store.get_view(), store.get_flushed_snapshot());
        let results = Vec::from_iter((0..KEY_COUNT).map(|number| find_key(&view, number)));
        assert!(
            results
                .iter()
                .all(|result| matches!(result, Ok(Some(_)) | Err(StorageError::Corrupt { .. })))
        );
        let is_in_footer = offset >= length - 16;
        assert_eq!(results.iter().all(Result::is_ok), is_in_footer, "offset {offset}");
        assert!(TableScan::default().scan_files(&snapshot, 1 << 20).is_err());
        assert!(snapshot.watch_damage().borrow().rebuild_cause.is_some());
        let mut exporter = snapshot.begin_export();
        assert!((0..3).any(|_| exporter.read_chunk(1 << 20).is_err()));
    }
}

#[test]
fn a_corrupt_run_stops_its_merge_but_not_the_flush() {
    let disk = SimulatedDisk::default();
    let (mut store, _) = build_store_before_merge(&disk);
    disk.corrupt_byte(&list_run_files(&disk)[0].0, 0).unwrap();
    let snapshot = store.freeze().run();
    assert!(snapshot.watch_damage().borrow().rebuild_cause.is_some());
    assert!(snapshot.get(b"is_new").is_some());
}

#[test]
fn an_import_refuses_a_run_that_is_missing_repeated_or_changed() {
    let (mut store, _) = build_store_before_merge(&SimulatedDisk::default());
    let chunks = export_chunks(&store.freeze().run(), 800);
    assert!(import_chunks(&store, &chunks).is_ok());
    // Two runs of about 1,250 bytes are the first four chunks.
    for index in 0..4 {
        let mut variants = [(); 4].map(|()| chunks.clone());
        variants[0].remove(index);
        variants[1].insert(index, chunks[index].clone());
        variants[2][index][100] ^= 1;
        variants[3].drain(index / 2 * 2..index / 2 * 2 + 2);
        for variant in variants {
            let result = import_chunks(&store, &variant);
            assert!(matches!(result, Err(StorageError::InvalidSnapshot(_))), "chunk {index}");
        }
    }
}
