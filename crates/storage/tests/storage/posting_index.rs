//! The posting index agrees with a list of its postings, across batches, flushes and restarts.

use buttonwood_storage::{Direction, PostingIndex, PostingQuery, PostingStorage};

use super::*;

const PREFIX: u8 = 7;
const ITEM_COUNT: u64 = 120_000;

/// Key 0 has every other item, keys 1 to 999 share the rest, and key 1,000 has a few.
fn list_keys(item: u64) -> Vec<u32> {
    let key = if item.is_multiple_of(2) { 0 } else { 1 + (item % 999) as u32 };
    [key, key].into_iter().chain((item % 50_000 == 7).then_some(1_000)).collect()
}

/// The first batch is written as release 0.1.0 wrote it.
fn select_storage(item: u64) -> PostingStorage {
    if item < 20_000 { PostingStorage::Tables } else { PostingStorage::TablesAndArchive }
}

fn add_items(index: &mut PostingIndex, store: &mut Store, items: std::ops::Range<u64>) {
    for item in items {
        let keys = Vec::from_iter(list_keys(item).into_iter().map(u32::to_be_bytes));
        index.add_item(
            store,
            select_storage(item),
            item,
            &Vec::from_iter(keys.iter().map(|key| &key[..])),
        );
    }
}

/// Returns all matches, and the number of searches that found them.
fn search_to_end(index: &PostingIndex, store: &Store, mut query: PostingQuery) -> (Vec<u64>, u32) {
    let (mut items, mut search_count) = (Vec::new(), 0);
    loop {
        let matches = index.search(&store.get_view(), &query).unwrap();
        assert!(matches.items.len() <= query.max_count);
        // Otherwise the next search repeats this one, or a cursor skips items above the range.
        if let Some(item) = matches.stopped_at {
            assert!(query.items.contains(&item), "stopped at {item}, outside {:?}", query.items);
        }
        items.extend(matches.items);
        search_count += 1;
        match (matches.stopped_at, query.direction) {
            (None, _) => return (items, search_count),
            (Some(item), Direction::Ascending) => query.items.start = item + 1,
            (Some(item), Direction::Descending) => query.items.end = item,
        }
    }
}

#[test]
fn searches_find_each_posting_once_in_order() {
    let directory = tempfile::tempdir().unwrap();
    let mut store = open_native_store(directory.path());
    let mut index = PostingIndex::load(&store, PREFIX);
    for items in [0..300, 300..16_000, 16_000..17_000, 17_000..100_000] {
        add_items(&mut index, &mut store, items.clone());
        index.prepare_flush(&mut store);
        store.freeze().run();
        // The restart loses these.
        add_items(&mut index, &mut store, items.end..items.end + 20_000);
        drop(store);
        store = open_native_store(directory.path());
        index = PostingIndex::load(&store, PREFIX);
    }
    // These flushes leave the batch that is not full partly in the store and partly in memory.
    for start in (100_000..ITEM_COUNT).step_by(1_000) {
        index.prepare_flush(&mut store);
        add_items(&mut index, &mut store, start..start + 1_000);
    }

    let ranges = [0..u64::MAX, 0..0, 16_383..16_386, 16_384..32_768, 50_007..115_001];
    let directions = [Direction::Ascending, Direction::Descending];
    for (key, items, direction) in itertools::iproduct!([0u32, 5, 1_000, 1_001], ranges, directions)
    {
        let expected = (items.start..items.end.min(ITEM_COUNT))
            .filter(|item| list_keys(*item).contains(&key) && item % 3 != 0);
        let (key, is_selected) = (&key.to_be_bytes(), &|item| item % 3 != 0);
        let max_count = if *key == [0; 4] { 4_000 } else { 7 };
        let query = PostingQuery { key, items, direction, max_count, is_selected };
        assert_eq!(
            search_to_end(&index, &store, query).0,
            Vec::from_iter(direction.orient(expected))
        );
    }

    for direction in directions {
        let is_selected = &|item| item % 16_384 <= 1 || item % 16_384 >= 16_380;
        let query = PostingQuery {
            key: &[0; 4],
            items: 0..u64::MAX,
            direction,
            max_count: 999,
            is_selected,
        };
        let (items, search_count) = search_to_end(&index, &store, query);
        let expected = (0..ITEM_COUNT).filter(|item| item % 2 == 0 && is_selected(*item));
        assert_eq!(items, Vec::from_iter(direction.orient(expected)));
        assert!(search_count > 1, "the work of one search is bounded");
    }
}

#[test]
fn truncation_removes_exactly_the_later_items_across_batches() {
    let directory = tempfile::tempdir().unwrap();
    let mut store = open_native_store(directory.path());
    let (mut index, mut item_count) = (PostingIndex::load(&store, PREFIX), 0);
    for first_item in [39_999, 32_767, 32_766, 20_000, 300, 0] {
        add_items(&mut index, &mut store, item_count..40_000);
        index.prepare_flush(&mut store);
        index.truncate_items(&mut store, first_item);
        index.prepare_flush(&mut store);
        (index, item_count) = (PostingIndex::load(&store, PREFIX), first_item);
        for key in [0u32, 5, 1_000] {
            let expected = (0..first_item).filter(|item| list_keys(*item).contains(&key));
            let query = PostingQuery {
                key: &key.to_be_bytes(),
                items: 0..u64::MAX,
                direction: Direction::Ascending,
                max_count: 4_000,
                is_selected: &|_| true,
            };
            assert_eq!(search_to_end(&index, &store, query).0, Vec::from_iter(expected));
        }
    }
}

#[test]
fn the_latest_items_of_many_keys_are_found_in_full_and_partial_batches() {
    let directory = tempfile::tempdir().unwrap();
    let mut store = open_native_store(directory.path());
    let mut index = PostingIndex::load(&store, PREFIX);
    let select_key = |item| match item {
        0..100 => b"frequent",
        20_000 | 20_001 => b"uncommon",
        _ => b"the rest",
    };
    (0..40_000).for_each(|item| {
        index.add_item(&mut store, select_storage(item), item, &[select_key(item)])
    });
    let items = index
        .find_latest_items(
            &store.get_view(),
            &["frequent", "uncommon", "the rest", "absent"],
            u64::MAX,
        )
        .unwrap();
    let items = Vec::from_iter(items.iter().map(|matches| matches.items.first().copied()));
    assert_eq!(items, [Some(99), Some(20_001), Some(39_999), None]);
}

#[test]
fn a_latest_item_behind_a_flooded_bucket_is_found_if_required_and_else_reported_as_unexamined() {
    let directory = tempfile::tempdir().unwrap();
    let mut store = open_native_store(directory.path());
    let mut index = PostingIndex::load(&store, PREFIX);
    let is_in_first_bucket = |key: &[u8; 4]| xxhash_rust::xxh3::xxh3_64(key) as u32 >> 22 == 0;
    let keys = Vec::from_iter((0..).map(u32::to_be_bytes).filter(is_in_first_bucket).take(1_001));
    for item in 0..60_000 {
        let key = if item == 0 { &keys[1_000] } else { &keys[item as usize % 1_000] };
        index.add_item(&mut store, PostingStorage::TablesAndArchive, item, &[key]);
    }
    let [required, optional] = [0, u64::MAX].map(|first_required_item| {
        index
            .find_latest_items(&store.get_view(), &keys[1_000..], first_required_item)
            .unwrap()
            .remove(0)
    });
    assert_eq!(required.items, [0]);
    assert!(optional.items.is_empty() && optional.stopped_at.is_some(), "{optional:?}");
}

/// Key 0 is frequent, key 1 only in every third batch, and all others are rare.
fn select_skewed_key(item: u64) -> [u8; 4] {
    let key = match item % 64 {
        0 => 0,
        1 if (item >> 14).is_multiple_of(3) || item % 4_096 == 1 => 1,
        _ => xxhash_rust::xxh3::xxh3_64(&item.to_le_bytes()) as u32 % 20_000,
    };
    key.to_be_bytes()
}

#[test]
fn archived_pages_keep_the_tables_bounded_and_searches_exact_across_truncations() {
    let table_bytes = check_searches_across_truncations(|item| select_storage(item / 5));
    // All postings would take 6 MB. The rows of 8 batches take 1.7 MB.
    assert!(table_bytes < 1_300_000, "the tables hold {table_bytes} bytes");
}

#[test]
fn large_batches_among_others_keep_the_tables_bounded_and_searches_exact() {
    // Some large batches are full, and an item of a small epoch ends others.
    let table_bytes = check_searches_across_truncations(|item| match item % 110_000 {
        ..3_000 => PostingStorage::TablesAndArchive,
        _ => PostingStorage::LargeBatches,
    });
    assert!(table_bytes < 1_700_000, "the tables hold {table_bytes} bytes");
}

/// Returns the bytes that the tables hold at the end.
fn check_searches_across_truncations(select_storage: fn(u64) -> PostingStorage) -> usize {
    let directory = tempfile::tempdir().unwrap();
    let mut store = open_native_store(directory.path());
    let (mut index, mut keys) = (PostingIndex::load(&store, PREFIX), Vec::new());
    // Each truncation is inside a page, and a changed offset gives its items other keys.
    for (offset, end, first_removed) in
        [(0, 300_000, 250_003), (7, 400_000, 130_000), (9, 500_000, 499_000)]
    {
        for item in keys.len() as u64..end {
            keys.push(select_skewed_key(item + offset));
            index.add_item(&mut store, select_storage(item), item, &[&keys[item as usize]]);
        }
        index.truncate_items(&mut store, first_removed);
        keys.truncate(first_removed as usize);
        index.prepare_flush(&mut store);
        store.freeze().run();
        index = PostingIndex::load(&store, PREFIX);

        let (ranges, view) = ([0..u64::MAX, 99_999..260_000], store.get_view());
        for key in (0..40u32).map(u32::to_be_bytes) {
            let matches = Vec::from_iter((0..first_removed).filter(|it| keys[*it as usize] == key));
            let latest = index.find_latest_items(&view, &[key], u64::MAX).unwrap();
            assert_eq!(latest[0].items.first(), matches.last());
            let directions = [Direction::Ascending, Direction::Descending];
            for (items, direction) in itertools::iproduct!(ranges.clone(), directions) {
                let expected = matches.iter().copied().filter(|item| items.contains(item));
                let expected = Vec::from_iter(direction.orient(expected));
                let query = PostingQuery {
                    key: &key,
                    items,
                    direction,
                    max_count: 900,
                    is_selected: &|_| true,
                };
                assert_eq!(search_to_end(&index, &store, query).0, expected);
            }
        }
    }
    let rows = store.scan(&[PREFIX], &[PREFIX + 1], usize::MAX);
    rows.iter().map(|(key, value)| key.len() + value.len()).sum()
}

#[test]
fn the_rows_of_the_first_release_move_to_the_archive_a_few_at_a_time() {
    let directory = tempfile::tempdir().unwrap();
    let mut store = open_native_store(directory.path());
    let mut index = PostingIndex::load(&store, PREFIX);
    let (old_count, item_count) = (40 << 14, 64 << 14);
    for item in 0..item_count {
        let storage = if item < old_count {
            PostingStorage::Tables
        } else {
            PostingStorage::TablesAndArchive
        };
        index.add_item(&mut store, storage, item, &[&select_skewed_key(item)]);
    }
    // The rows of buckets, and of frequent keys.
    let row_count = store.scan(&[PREFIX, 0], &[PREFIX, 2], usize::MAX).len();
    assert!(row_count < 10 << 10, "{row_count} rows are left");
    for key in (0..20u32).map(u32::to_be_bytes) {
        let expected = (0..item_count).filter(|item| select_skewed_key(*item) == key);
        let (items, direction) = (0..u64::MAX, Direction::Ascending);
        let query =
            PostingQuery { key: &key, items, direction, max_count: 900, is_selected: &|_| true };
        assert_eq!(search_to_end(&index, &store, query).0, Vec::from_iter(expected));
    }
}

/// Replicas repair each other by offset, so their archives must not depend on flushes or crashes.
#[test]
fn the_archive_is_frozen_whenever_the_store_flushes_or_loses_power() {
    const END: u64 = 11 << 14;
    for flush_interval in [END, 23_456, 16_384] {
        let (mut disk, mut flushed_end) = (SimulatedDisk::default(), 0);
        while flushed_end < END {
            let mut store = open_simulated_store(&disk);
            let mut index = PostingIndex::load(&store, PREFIX);
            let start = flushed_end;
            flushed_end = END.min(start + flush_interval);
            // The items after the flush are lost, and added again.
            for item in start..flushed_end + 17_000 {
                if item == flushed_end {
                    index.prepare_flush(&mut store);
                    store.freeze().run();
                }
                index.add_item(&mut store, select_storage(item), item, &[&select_skewed_key(item)]);
            }
            disk = disk.copy_after_power_loss(flushed_end);
        }
        let chunks = export_chunks(&open_simulated_store(&disk).get_flushed_snapshot(), usize::MAX);
        let archive = buttonwood_storage::SnapshotPart::extract_bytes(&chunks[0]).unwrap();
        let summary = (archive.len(), xxhash_rust::xxh3::xxh3_64(&archive));
        assert_eq!(summary, (693_831, 2736825092458654829), "flush_interval {flush_interval}");
    }
}

#[test]
fn a_search_stops_only_inside_its_range_although_a_large_row_follows_the_pages() {
    const END: u64 = 19 << 14;
    let mut store = open_simulated_store(&SimulatedDisk::default());
    let mut index = PostingIndex::load(&store, PREFIX);
    // All keys are in bucket 0. Only the first is frequent enough for a row of its own.
    let keys = (0u32..).map(u32::to_be_bytes);
    let keys = keys.filter(|key| xxhash_rust::xxh3::xxh3_64(key) as u32 >> 22 == 0);
    let keys = Vec::from_iter(keys.take(601));
    let select_key =
        |item: u64| keys[if item.is_multiple_of(7) { 0 } else { 1 + item as usize % 600 }];
    for item in 0..END {
        index.add_item(&mut store, PostingStorage::TablesAndArchive, item, &[&select_key(item)]);
    }
    let directions = [Direction::Ascending, Direction::Descending];
    for (key, end, direction) in itertools::iproduct!(&keys[..2], [100_000, END], directions) {
        let expected = (0..end).filter(|item| select_key(*item) == *key);
        let (items, is_selected) = (0..end, &|_| true);
        let query = PostingQuery { key, items, direction, max_count: 50_000, is_selected };
        let found = search_to_end(&index, &store, query).0;
        assert!(found == Vec::from_iter(direction.orient(expected)), "{key:?} {end} {direction:?}");
    }
}
