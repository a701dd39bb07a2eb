//! `Store` against a `BTreeMap`, through flushes, restarts, crashes and snapshots.

use std::collections::BTreeMap;

use buttonwood_storage::{Direction, FlushJob, RecordLocation};
use proptest::collection::vec;
use proptest::prelude::*;

use super::*;

#[derive(Clone, Default)]
struct Model {
    entries: BTreeMap<Vec<u8>, Vec<u8>>,
    records: Vec<(RecordLocation, Vec<u8>)>,
}

#[derive(Clone, Debug)]
enum Operation {
    Put(Vec<u8>, Vec<u8>),
    Delete(Vec<u8>),
    Scan(Vec<u8>, Vec<u8>, usize),
    Append {
        length: usize,
        byte: u8,
    },
    /// Runs the pending flush job, or freezes the store if there is none.
    AdvanceFlush,
    TakeSnapshot,
    InstallSnapshot {
        chunk_bytes: usize,
    },
    Restart {
        power_loss_seed: Option<u64>,
    },
    /// On the simulated disk, crashes after this many disk operations.
    ScheduleCrash(u64),
}

fn generate_key() -> impl Strategy<Value = Vec<u8>> {
    (1..6u8, prop_oneof![0..3usize, 63..65usize]).prop_map(|(byte, extra)| vec![byte; 1 + extra])
}

fn generate_operations() -> impl Strategy<Value = Vec<Operation>> {
    let record_length = prop_oneof![8 => 0..2_000usize, 1 => 60_000..200_000usize];
    let operation = prop_oneof![
        10 => (generate_key(), vec(any::<u8>(), 0..40)).prop_map(|(k, v)| Operation::Put(k, v)),
        4 => generate_key().prop_map(Operation::Delete),
        3 => (generate_key(), generate_key(), 0..8usize)
            .prop_map(|(start, end, limit)| Operation::Scan(start, end, limit)),
        3 => (record_length, any::<u8>())
            .prop_map(|(length, byte)| Operation::Append { length, byte }),
        10 => Just(Operation::AdvanceFlush),
        1 => Just(Operation::TakeSnapshot),
        1 => (1..5_000usize).prop_map(|chunk_bytes| Operation::InstallSnapshot { chunk_bytes }),
        1 => any::<Option<u64>>().prop_map(|power_loss_seed| Operation::Restart { power_loss_seed }),
        2 => (0..25u64).prop_map(Operation::ScheduleCrash),
    ];
    vec(operation, 0..150)
}

fn has_entries(store: &Store, model: &Model) -> bool {
    let entries = store.scan(b"", &[0xff], usize::MAX);
    let expected = model.entries.iter().map(|(key, value)| (&key[..], &value[..]));
    entries.iter().map(|(key, value)| (&key[..], &value[..])).eq(expected)
}

fn check_store(store: &Store, model: &Model) {
    assert!(has_entries(store, model));
    for key in (1..6).flat_map(|byte| [1, 2, 3, 64, 65].map(|length| vec![byte; length])) {
        assert_eq!(store.get(&key).as_deref(), model.entries.get(&key).map(Vec::as_slice));
    }
    for (location, bytes) in &model.records {
        assert!(store.get_archive().read_record(*location) == *bytes);
    }
}

/// Runs `operations` until one restarts the process. Returns the states that a restart may find,
/// and the seed of the power loss if there is one.
fn run_process(
    mut store: Store,
    mut durable: Model,
    disk: &SimulatedDisk,
    operations: &mut dyn Iterator<Item = Operation>,
) -> (Vec<Model>, Option<u64>) {
    let mut model = durable.clone();
    let mut flush: Option<(FlushJob, Model)> = None;
    let mut snapshot = (store.get_flushed_snapshot(), durable.clone());
    for (index, operation) in operations.enumerate() {
        let previous = durable.clone();
        match operation {
            Operation::Put(key, value) => {
                store.put(&key, &value);
                model.entries.insert(key, value);
            }
            Operation::Delete(key) => {
                store.delete(&key);
                model.entries.remove(&key);
            }
            Operation::Scan(start, end, limit) => {
                let keys = store.scan(&start, &end, limit).into_iter().map(|(key, _)| key.to_vec());
                let expected = model.entries.keys().filter(|key| **key >= start && **key < end);
                assert!(keys.eq(expected.clone().take(limit).cloned()));
                store
                    .get_view()
                    .read_range(&start, &end, Direction::Descending, |entries| {
                        assert!(entries.map(|(key, _)| key.to_vec()).eq(expected.rev().cloned()));
                    })
                    .unwrap();
            }
            Operation::Append { length, byte } => {
                let bytes = vec![byte; length];
                let location = store.append_record(&bytes);
                model.records.push((location, bytes));
                // Makes the entries identify the records, as a state machine's index does.
                let index = borsh::to_vec(&(location, byte, model.entries.get(&[9][..]))).unwrap();
                store.put(&[9], &index);
                model.entries.insert(vec![9], index);
            }
            Operation::AdvanceFlush => match flush.take() {
                None => flush = Some((store.freeze(), model.clone())),
                Some((job, frozen)) => {
                    job.run();
                    durable = frozen;
                }
            },
            Operation::TakeSnapshot => snapshot = (store.get_flushed_snapshot(), durable.clone()),
            Operation::InstallSnapshot { chunk_bytes } => {
                let chunks = export_chunks(&snapshot.0, chunk_bytes);
                store = import_chunks(&store, &chunks).unwrap().commit();
                (model, durable) = (snapshot.1.clone(), snapshot.1.clone());
                if let Some((job_of_replaced_store, _)) = flush.take() {
                    job_of_replaced_store.run();
                }
            }
            Operation::Restart { power_loss_seed } => return (vec![durable], power_loss_seed),
            Operation::ScheduleCrash(operation_count) => disk.schedule_crash(operation_count),
        }
        if disk.has_crashed() {
            return (vec![previous, durable], (index % 2 == 0).then_some(index as u64));
        }
        check_store(&store, &model);
    }
    (vec![durable], Some(0))
}

/// `open_store` may ignore the disk, and then no scheduled crash is ever reached.
fn check_against_model(operations: Vec<Operation>, open_store: impl Fn(&SimulatedDisk) -> Store) {
    let mut operations = operations.into_iter();
    let (mut disk, mut candidates) = (SimulatedDisk::default(), vec![Model::default()]);
    loop {
        let store = open_store(&disk);
        let durable = candidates.into_iter().find(|model| has_entries(&store, model));
        let durable = durable.expect("a restart finds the state before or after the last commit");
        check_store(&store, &durable);
        if operations.len() == 0 {
            return;
        }
        let power_loss_seed;
        (candidates, power_loss_seed) = run_process(store, durable, &disk, &mut operations);
        disk = power_loss_seed.map_or_else(|| disk.copy(), |seed| disk.copy_after_power_loss(seed));
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(500))]
    #[test]
    fn simulated_store_matches_the_model(operations in generate_operations()) {
        check_against_model(operations, open_simulated_store);
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(24))]
    #[test]
    fn native_store_matches_the_model(operations in generate_operations()) {
        let root = tempfile::tempdir().unwrap();
        check_against_model(operations, |_| open_native_store(root.path()));
    }
}

/// Enough keys for many filter and index partitions, and enough flushes for compaction.
#[test]
fn native_store_keeps_many_keys_through_compaction_restart_and_import() {
    let root = tempfile::tempdir().unwrap();
    let mut store = open_native_store(root.path());
    let mut model = Model::default();
    let build_key = |index: u64| (index.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 2) | (1 << 62);
    for round in 0..14u64 {
        for index in round * 10_000..(round + 3) * 10_000 {
            let key = build_key(index).to_be_bytes().to_vec();
            if (index + round) % 5 == 0 {
                store.delete(&key);
                model.entries.remove(&key);
            } else {
                store.put(&key, &round.to_le_bytes());
                model.entries.insert(key, round.to_le_bytes().to_vec());
            }
        }
        store.freeze().run();
        if round % 4 == 3 {
            drop(store);
            store = open_native_store(root.path());
        }
    }
    let chunks = export_chunks(&store.get_flushed_snapshot(), 1 << 16);
    assert!(chunks.iter().all(|chunk| chunk.len() < (1 << 16) + 100));
    for store in [import_chunks(&store, &chunks).unwrap().commit(), store] {
        assert!(has_entries(&store, &model));
        for key in (0..170_000).map(|index| build_key(index).to_be_bytes()) {
            assert_eq!(store.get(&key).as_deref(), model.entries.get(&key[..]).map(Vec::as_slice));
        }
    }
}
