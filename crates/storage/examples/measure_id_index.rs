//! Measures the transfer id index: `measure_id_index MILLIONS random|time [table]`. `table` measures
//! one row of the tables for each id instead. It reads `/proc`, so it needs Linux.

use buttonwood_protocol::{Address, NetworkId, NodeId, TransferId};
use buttonwood_runtime::Host;
use buttonwood_storage::{
    DataDirectory, DirectoryIdentity, IdMatch, LOCATION_INDEX_BITS, Store, Table,
};
use xxhash_rust::xxh3::xxh3_128;

const IDS_PER_FLUSH: u64 = 200_000;
const IDS_PER_EPOCH: u64 = 4_000;
const IDS_PER_BATCH: u64 = 500;
const LOOKUP_COUNT: u64 = 200_000;
const SENDER_COUNT: u64 = 100_000;
const ROWS: Table<(Address, TransferId), (u64, u32)> = Table::new(1);

fn get_time_ms(number: u64) -> u64 {
    1_800_000_000_000 + number / 100
}

fn build_key(number: u64, has_time_prefix: bool) -> (Address, TransferId) {
    let hash = |number: u64| xxh3_128(&number.to_le_bytes()).to_le_bytes();
    let (sender, id) = (hash(number % SENDER_COUNT), TransferId(hash(number)));
    let id = if has_time_prefix { id.with_time_prefix(get_time_ms(number)) } else { id };
    (Address(std::array::from_fn(|index| sender[index % 16])), id)
}

/// Returns the number that follows `label` in a file of `/proc/self`.
fn read_counter(file: &str, label: &str) -> f64 {
    let text = std::fs::read_to_string(format!("/proc/self/{file}")).unwrap();
    text.split_once(label).unwrap().1.split_whitespace().next().unwrap().parse().unwrap()
}

fn measure_cpu_us(count: u64, operation: impl FnMut(u64)) -> f64 {
    let start_ns = read_counter("schedstat", "");
    (0..count).for_each(operation);
    (read_counter("schedstat", "") - start_ns) / 1e3 / count as f64
}

fn main() {
    let arguments = Vec::from_iter(std::env::args());
    let id_count = arguments[1].parse::<u64>().unwrap() * 1_000_000;
    let (has_time_prefix, uses_table) = (arguments[2] == "time", arguments.len() > 3);
    let root = tempfile::tempdir().unwrap();
    let identity = DirectoryIdentity { network: NetworkId([0; 32]), node: NodeId::Operator };
    let mut store =
        Store::open(&DataDirectory::open(&Host::real(), root.path(), identity).unwrap()).unwrap();
    let insert_us = measure_cpu_us(id_count, |number| {
        let (sender, id) = build_key(number, has_time_prefix);
        let location = (number / IDS_PER_EPOCH) << LOCATION_INDEX_BITS | (number % IDS_PER_EPOCH);
        match uses_table {
            true => ROWS.put(&mut store, &(sender, id), &(number, 0)),
            false => store.insert_transfer_ids_beside(
                [(sender, id, location)].into_iter(),
                get_time_ms(number),
                std::time::Duration::ZERO,
                |_| (),
            ),
        }
        if (number + 1) % IDS_PER_FLUSH == 0 {
            store.freeze().run();
        }
    });
    let written_bytes = read_counter("io", "wchar:") / id_count as f64;
    let stored_bytes = store.get_flushed_snapshot().measure_stored_bytes() as f64 / id_count as f64;
    println!("insert: {insert_us:.2} us, {written_bytes:.0} B written, {stored_bytes:.1} B stored");
    let view = store.get_view();
    let is_found = |number| {
        let (sender, id) = build_key(number, has_time_prefix);
        match uses_table {
            true => ROWS.read(&view, &(sender, id)).unwrap().is_some(),
            false => view.find_transfer_id(sender, id, None).unwrap() != IdMatch::Absent,
        }
    };
    let mut false_match_count = 0;
    for (round, name) in [(0, "first new ids"), (1, "later new ids")] {
        let miss_us = measure_cpu_us(LOOKUP_COUNT, |index| {
            false_match_count += u64::from(is_found(id_count + round * LOOKUP_COUNT + index));
        });
        println!(
            "{name}: {miss_us:.2} us, {:.0} MiB resident",
            read_counter("status", "VmRSS:") / 1024.0
        );
    }
    println!("{false_match_count} false matches");
    let batch_us = measure_cpu_us(LOOKUP_COUNT / IDS_PER_BATCH, |batch| {
        let numbers = (0..IDS_PER_BATCH).map(|index| 2 * id_count + batch * IDS_PER_BATCH + index);
        let pairs = Vec::from_iter(numbers.map(|number| build_key(number, has_time_prefix)));
        std::hint::black_box(view.get_id_runs().search_pairs(&pairs));
    });
    println!("new ids in batches: {:.2} us", batch_us / IDS_PER_BATCH as f64);
    let hit_us =
        measure_cpu_us(LOOKUP_COUNT, |index| assert!(is_found(index * 1_000_003 % id_count)));
    println!("old ids: {hit_us:.2} us");
}
