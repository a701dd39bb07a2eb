//! Storing each epoch's pruned state against regenerating it from inputs and periodic snapshots.

use std::fs::File;
use std::os::unix::fs::FileExt;

use buttonwood_merkle::map::{MerkleMap, NoSource};
use buttonwood_protocol::{ChainState, EpochInput, PrunedState, Witness, decode, encode};
use buttonwood_protocol_experiments::timing::{Samples, measure_ns};
use buttonwood_protocol_experiments::workload::{DESTINATION, Workload};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

const SNAPSHOT_INTERVALS: [usize; 3] = [4, 16, 64];
const RUN_COUNT: usize = 5;
const RUN_REQUEST_COUNT: usize = 40;

/// Records in a temporary file, which stays in the page cache.
struct Archive {
    file: File,
    /// The offset of each record, and then the file's length.
    offsets: Vec<u64>,
}

impl Archive {
    fn new() -> Self {
        Self { file: tempfile::tempfile().expect("cannot create a file"), offsets: vec![0] }
    }

    fn get_length(&self) -> u64 {
        self.offsets[self.offsets.len() - 1]
    }

    fn append_record(&mut self, bytes: &[u8]) {
        self.file.write_all_at(bytes, self.get_length()).expect("cannot write the record");
        self.offsets.push(self.get_length() + bytes.len() as u64);
    }

    fn read_record(&self, index: usize) -> Vec<u8> {
        let mut bytes = vec![0; (self.offsets[index + 1] - self.offsets[index]) as usize];
        self.file.read_exact_at(&mut bytes, self.offsets[index]).expect("cannot read the record");
        bytes
    }
}

/// Returns `state` with nothing pruned.
fn take_snapshot(state: &mut ChainState) -> PrunedState {
    let [balances, nullifiers, exit_cursors] = state.get_maps().map(|map| {
        map.start_recording();
        let mut next_key = 0;
        while let Some((key, _)) = map.find_successor(next_key, &NoSource).expect("it is loaded") {
            next_key = key + 1;
        }
        map.finish_recording()
    });
    let (header, frontier) = (state.get_header().clone(), state.get_frontier().to_vec());
    PrunedState { header, frontier, balances, nullifiers, exit_cursors }
}

fn regenerate_witness(
    inputs: &Archive,
    snapshots: &Archive,
    interval: usize,
    epoch_index: usize,
) -> Vec<u8> {
    let snapshot = snapshots.read_record(epoch_index / interval);
    let PrunedState { header, frontier, balances, nullifiers, exit_cursors } =
        decode(&snapshot).expect("the snapshot decodes");
    let mut state = ChainState::open(header, frontier).expect("the frontier matches");
    for (map, nodes) in state.get_maps().into_iter().zip([balances, nullifiers, exit_cursors]) {
        *map = MerkleMap::from_pruned(&nodes).expect("the snapshot is well formed");
    }
    let witnesses = (epoch_index - epoch_index % interval..=epoch_index).map(|index| {
        let input: EpochInput = decode(&inputs.read_record(index)).expect("the input decodes");
        let (_, previous) = state.execute(&input, &NoSource).expect("the input is valid");
        Witness::new(previous, input)
    });
    encode(&witnesses.reduce(|_, next| next).expect("the range is not empty"))
}

fn compare_designs(pair_count: usize, checkpoint_count: usize, epoch_count: usize) {
    let mut workload = Workload::new(1);
    // Every source and destination gets its entry in the maps.
    for _ in 0..5 {
        workload.execute_pairs(500, 1);
    }
    let (mut witnesses, mut inputs) = (Archive::new(), Archive::new());
    let mut snapshots = SNAPSHOT_INTERVALS.map(|interval| (interval, Archive::new()));
    for index in 0..epoch_count {
        for (_, archive) in snapshots.iter_mut().filter(|(interval, _)| index % interval == 0) {
            archive.append_record(&encode(&take_snapshot(workload.get_state(DESTINATION))));
        }
        let (_, witness) = workload.execute_pairs(pair_count, checkpoint_count);
        witnesses.append_record(&encode(&witness));
        inputs.append_record(&encode(&witness.input));
    }

    let mut random = StdRng::seed_from_u64(2);
    let (mut stored_us, mut regenerated_us) = (Samples::default(), <[Samples; 3]>::default());
    for _ in 0..RUN_COUNT {
        let requests = [(); RUN_REQUEST_COUNT].map(|()| random.random_range(0..epoch_count));
        let (expected, time_ns) = measure_ns(|| requests.map(|index| witnesses.read_record(index)));
        stored_us.0.push(time_ns / 1e3 / RUN_REQUEST_COUNT as f64);
        for ((interval, archive), samples) in snapshots.iter().zip(&mut regenerated_us) {
            let regenerate = |index| regenerate_witness(&inputs, archive, *interval, index);
            let (actual, time_ns) = measure_ns(|| requests.map(regenerate));
            assert!(actual == expected, "a regenerated witness differs from the stored one");
            samples.0.push(time_ns / 1e3 / RUN_REQUEST_COUNT as f64);
        }
    }

    let get_mean_bytes = |archive: &Archive| archive.get_length() / epoch_count as u64;
    let input_bytes = get_mean_bytes(&inputs);
    let prefix = format!("| {pair_count} + {pair_count} | {input_bytes}");
    println!("{prefix} | stored | {} | {stored_us:.1} |", get_mean_bytes(&witnesses) - input_bytes);
    for ((interval, archive), time_us) in snapshots.iter().zip(regenerated_us) {
        let added_bytes = get_mean_bytes(archive);
        println!("{prefix} | snapshot every {interval} | {added_bytes} | {time_us:.0} |");
    }
}

fn main() {
    println!("| Claims + withdrawals | Input B | Design | Added B an epoch | us a request |");
    compare_designs(5, 4, 1024);
    compare_designs(500, 40, 64);
}
