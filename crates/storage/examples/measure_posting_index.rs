//! Measures the CPU time of a posting index against one row for each posting, flushes and compactions
//! included. It needs Linux.

use buttonwood_protocol::{NetworkId, NodeId};
use buttonwood_runtime::Host;
use buttonwood_storage::{
    DataDirectory, Direction, DirectoryIdentity, PostingIndex, PostingQuery, PostingStorage, Store,
};
use xxhash_rust::xxh3::xxh3_128;

const POSTING_COUNT: u64 = 5_000_000;
const KEY_COUNT: u64 = 500_000;
const FLUSH_POSTINGS: u64 = 100_000;
const SEARCH_COUNT: u64 = 1_000;

fn build_key(item: u64) -> [u8; 16] {
    xxh3_128(&(item % KEY_COUNT).to_le_bytes()).to_be_bytes()
}

fn read_cpu_ns() -> u64 {
    let statistics = std::fs::read_to_string("/proc/thread-self/schedstat").unwrap();
    statistics.split(' ').next().unwrap().parse().unwrap()
}

fn main() {
    for is_batched in [false, true] {
        let root = tempfile::tempdir().unwrap();
        let identity = DirectoryIdentity { network: NetworkId([1; 32]), node: NodeId::Checker(1) };
        let directory = DataDirectory::open(&Host::real(), root.path(), identity).unwrap();
        let mut store = Store::open(&directory).unwrap();
        let (mut index, start_ns) = (PostingIndex::load(&store, 1), read_cpu_ns());
        for item in 0..POSTING_COUNT {
            match is_batched {
                true => index.add_item(
                    &mut store,
                    PostingStorage::TablesAndArchive,
                    item,
                    &[&build_key(item)],
                ),
                false => {
                    store.put(&[&[1][..], &build_key(item), &item.to_be_bytes()].concat(), &[])
                }
            }
            if (item + 1).is_multiple_of(FLUSH_POSTINGS) {
                index.prepare_flush(&mut store);
                store.freeze().run();
            }
        }
        let write_ns = (read_cpu_ns() - start_ns) / POSTING_COUNT;

        let (start_ns, mut match_count) = (read_cpu_ns(), 0);
        for key in (0..SEARCH_COUNT).map(build_key) {
            match_count += if is_batched {
                let (mut start, mut item_count, view) = (Some(0), 0, store.get_view());
                while let Some(first_item) = start {
                    let (items, direction) = (first_item..u64::MAX, Direction::Ascending);
                    let is_selected = &|_| true;
                    let query =
                        PostingQuery { key: &key, items, direction, max_count: 100, is_selected };
                    let matches = index.search(&view, &query).unwrap();
                    item_count += matches.items.len();
                    start = matches.stopped_at.map(|item| item + 1);
                }
                item_count
            } else {
                let [start, end] = [0, u8::MAX].map(|byte| [&[1][..], &key, &[byte]].concat());
                store.scan(&start, &end, 100).len()
            };
        }
        let search_us = (read_cpu_ns() - start_ns) / 1_000 / SEARCH_COUNT;
        println!(
            "is_batched={is_batched}: {write_ns} ns a posting, {search_us} µs a search, \
             {match_count} matches"
        );
    }
}
