//! Measures the store's cost: `cargo run --release -p buttonwood-storage --example measure_store`.
//! It reads memory and file descriptor counts from `/proc`, so it needs Linux.

use std::path::Path;
use std::time::Instant;

use buttonwood_protocol::{NetworkId, NodeId};
use buttonwood_runtime::Host;
use buttonwood_storage::{DataDirectory, DirectoryIdentity, Store};

const QUIET_STORE_COUNT: u64 = 100;
const KEYS_PER_FLUSH: u64 = 200_000;
const FLUSH_COUNT: u64 = 50;
const READ_COUNT: u64 = 200_000;

fn open_store(path: &Path) -> Store {
    let identity = DirectoryIdentity { network: NetworkId([0; 32]), node: NodeId::Operator };
    Store::open(&DataDirectory::open(&Host::real(), path, identity).unwrap()).unwrap()
}

/// Returns a 40-byte key. Consecutive indexes are spread over the whole key space.
fn build_key(index: u64) -> [u8; 40] {
    let mut key = [1; 40];
    key[1..9].copy_from_slice(&index.wrapping_mul(0x9e37_79b9_7f4a_7c15).to_be_bytes());
    key
}

fn print_resources(label: &str) {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let resident = status.lines().find_map(|line| line.strip_prefix("VmRSS:")).unwrap().trim();
    let descriptor_count = std::fs::read_dir("/proc/self/fd").unwrap().count();
    println!("{label}: {resident} resident, {descriptor_count} file descriptors");
}

fn measure_mean_us(count: u64, operation: impl FnMut(u64)) -> f64 {
    let start = Instant::now();
    (0..count).for_each(operation);
    start.elapsed().as_secs_f64() * 1e6 / count as f64
}

fn measure_quiet_stores(root: &Path) {
    print_resources("start");
    let mut stores = Vec::new();
    let create_us = measure_mean_us(QUIET_STORE_COUNT, |index| {
        stores.push(open_store(&root.join(index.to_string())));
    });
    print_resources(&format!("{QUIET_STORE_COUNT} new stores, {create_us:.0} µs each"));
    for round in 0..2 {
        let flush_us = measure_mean_us(QUIET_STORE_COUNT, |index| {
            let store = &mut stores[index as usize];
            (0..1000).for_each(|index| store.put(&build_key(index), &[0; 16]));
            store.append_record(&[0; 1000]);
            store.freeze().run();
            assert!(store.get(&build_key(0)).is_some());
        });
        print_resources(&format!("flush {round} of 1000 keys, {flush_us:.0} µs each"));
    }
}

fn measure_hot_store(path: &Path) {
    let mut store = open_store(path);
    let (mut put_us, mut flush_us) = (0.0, Vec::new());
    for round in 0..FLUSH_COUNT {
        put_us += measure_mean_us(KEYS_PER_FLUSH, |index| {
            store.put(&build_key(round * KEYS_PER_FLUSH + index), &[0; 16]);
        });
        flush_us.push(measure_mean_us(1, |_| drop(store.freeze().run())));
        if ![4, FLUSH_COUNT - 1].contains(&round) {
            continue;
        }
        drop(store);
        let start = Instant::now();
        store = open_store(path);
        let (open_time, key_count) = (start.elapsed(), (round + 1) * KEYS_PER_FLUSH);
        let hit_us = measure_mean_us(READ_COUNT, |index| {
            assert!(store.get(&build_key(index * 7919 % key_count)).is_some());
        });
        let miss_us = measure_mean_us(READ_COUNT, |index| {
            assert!(store.get(&build_key(key_count + index)).is_none());
        });
        let mean_put_us = put_us / (round + 1) as f64;
        let mean_flush_ms = flush_us.iter().sum::<f64>() / flush_us.len() as f64 / 1e3;
        let max_flush_ms = flush_us.iter().copied().fold(0.0, f64::max) / 1e3;
        print_resources(&format!(
            "{key_count} keys: put {mean_put_us:.2} µs, hit {hit_us:.2} µs, miss {miss_us:.2} µs, \
             flush mean {mean_flush_ms:.0} ms, max {max_flush_ms:.0} ms, open {open_time:.1?}"
        ));
    }
}

fn main() {
    let root = tempfile::tempdir().unwrap();
    measure_quiet_stores(root.path());
    measure_hot_store(&root.path().join("hot"));
}
