//! Times each stage of one busy chain alone: its sequencer, a follower and a checker. It needs Linux.
//!
//! ```text
//! cargo run --release -p buttonwood-chain --example stage_cost -- \
//!     destination|source SECONDS WALLET_COUNT TOKEN_COUNT [uniform]
//! ```

mod workload;

use std::sync::Arc;
use std::time::{Duration, Instant};

use buttonwood_chain::StageRunner;
use buttonwood_chain_state::{ChainMachine, State};
use buttonwood_protocol::testing::TestNetwork;
use buttonwood_protocol::{
    Amount, ChainGenesis, CheckpointCache, CheckpointInclusion, NodeId, Position, Quota, Registry,
    TokenListing, Witness, verify_witness_cached,
};
use buttonwood_replication::StateMachine;
use buttonwood_runtime::Host;
use buttonwood_storage::{DataDirectory, DirectoryIdentity, Store};
use tempfile::TempDir;

use self::workload::{CHAIN_COUNT, TICK_MS, Workload, build_token, sign_withdrawals};

/// As in a busy replica.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A busy replica flushes after about this many bytes.
const FLUSH_BYTES: usize = 128 << 20;
const CREDITS_PER_SECOND: u64 = 240_000;
const WITHDRAWALS_PER_SECOND: u64 = 162_000;
const TICKS_PER_EPOCH: u64 = 2;
const CHUNK_OPERATIONS: usize = 1_000;
const CHUNK_BUNDLES: usize = 100;

#[derive(Default)]
struct StageTime {
    wall: Duration,
    cpu: Duration,
    longest: Duration,
}

#[derive(Default)]
struct StageTimes(Vec<(&'static str, StageTime)>);

#[allow(unsafe_code, reason = "the standard library has no clock of CPU time")]
fn read_cpu_time() -> Duration {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: The call writes only `time`.
    assert_eq!(unsafe { libc::clock_gettime(libc::CLOCK_PROCESS_CPUTIME_ID, &mut time) }, 0);
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

fn read_written_bytes() -> u64 {
    let counters = std::fs::read_to_string("/proc/self/io").unwrap();
    counters.lines().find_map(|line| line.strip_prefix("wchar: ")?.parse().ok()).unwrap()
}

impl StageTimes {
    fn measure_stage<T>(&mut self, name: &'static str, run: impl FnOnce() -> T) -> T {
        let (started_at, start_cpu) = (Instant::now(), read_cpu_time());
        let output = run();
        let (wall, cpu) = (started_at.elapsed(), read_cpu_time() - start_cpu);
        let index = self.0.iter().position(|stage| stage.0 == name).unwrap_or_else(|| {
            self.0.push((name, StageTime::default()));
            self.0.len() - 1
        });
        let time = &mut self.0[index].1;
        (time.wall, time.cpu) = (time.wall + wall, time.cpu + cpu);
        time.longest = time.longest.max(wall);
        output
    }
}

#[derive(Default)]
struct Totals {
    item_count: u64,
    epoch_count: u64,
    log_bytes: usize,
    witness_bytes: usize,
}

struct Benchmark {
    network: TestNetwork,
    runner: StageRunner,
    leader: State,
    follower: State,
    checker_cache: CheckpointCache,
    inclusions: Vec<CheckpointInclusion>,
    times: StageTimes,
    totals: Totals,
}

fn open_state(genesis: &ChainGenesis, registry: &Registry, path: &TempDir) -> State {
    let identity = DirectoryIdentity { network: registry.get_network(), node: NodeId::Operator };
    let directory = DataDirectory::open(&Host::real(), path.path(), identity).unwrap();
    let mut store = Store::open(&directory).unwrap();
    let machine = ChainMachine::from_genesis(genesis, &mut store);
    store.freeze().run();
    State { machine, store }
}

impl Benchmark {
    fn run_epoch(&mut self, now: tokio::time::Instant) {
        let Self { network, runner, leader, follower, times, totals, .. } = self;
        let inclusions = std::mem::take(&mut self.inclusions);
        let command = times.measure_stage("encode", || runner.prepare_epoch(inclusions, now));
        let apply = |State { machine, store }: &mut State| machine.apply(store, &command).unwrap();
        let epoch = times.measure_stage("apply on the leader", || apply(leader));
        times.measure_stage("apply on a follower", || drop(apply(follower)));
        let header = times.measure_stage("check", || {
            let witness = Witness::from_bytes(&epoch.witness).unwrap();
            verify_witness_cached(&network.registry, &witness, &self.checker_cache).unwrap().header
        });
        assert!(header == *epoch.get_header() && header == *follower.machine.get_header());
        self.inclusions = network.certify_headers(&[&header]);
        totals.item_count += u64::from(header.claim_count + header.exit_count);
        totals.epoch_count += 1;
        totals.log_bytes += command.len();
        totals.witness_bytes += epoch.witness.len();
        if follower.store.get_unflushed_bytes() >= FLUSH_BYTES {
            self.flush_states();
        }
    }

    fn flush_states(&mut self) {
        let freeze = |State { machine, store }: &mut State| {
            machine.prepare_flush(store);
            store.freeze()
        };
        let job = self.times.measure_stage("freeze", || freeze(&mut self.follower));
        self.times.measure_stage("flush", || job.run());
        freeze(&mut self.leader).run();
    }

    fn print_results(&self, written_bytes: u64) {
        let Totals { item_count, epoch_count, log_bytes, witness_bytes } = self.totals;
        let [log, witness, written] =
            [log_bytes as u64, witness_bytes as u64, written_bytes / 2].map(|it| it / item_count);
        println!("{item_count} items in {epoch_count} epochs");
        println!("bytes an item: log {log}, witness {witness}, a replica's store {written}");
        println!("{:20} {:>8} {:>8} {:>11}", "stage", "wall_us", "cpu_us", "longest_ms");
        for (name, time) in &self.times.0 {
            let [wall, cpu] = [time.wall, time.cpu].map(|it| it.as_secs_f64() / item_count as f64);
            let longest_ms = time.longest.as_millis();
            println!("{name:20} {:8.3} {:8.3} {longest_ms:11}", wall * 1e6, cpu * 1e6);
        }
    }
}

fn main() {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let is_source = arguments[0] == "source";
    let [duration_s, wallet_count, token_count] =
        [1, 2, 3].map(|index| arguments[index].parse::<u32>().unwrap());
    let tick_count = u64::from(duration_s) * 1_000 / TICK_MS;

    let mut network = TestNetwork::new(CHAIN_COUNT, Amount(1), Position(0));
    let tokens = (0..token_count).map(build_token);
    network.genesis.listed_tokens.extend(tokens.map(TokenListing::new_indivisible));
    let quota = Quota { exits_per_second: 1_000_000, burst_seconds: 4 };
    network.genesis.chains.iter_mut().for_each(|chain| chain.quota = quota);
    network.registry = Registry::from_genesis(&network.genesis).unwrap();
    let mut workload = Workload::new((wallet_count, token_count), arguments.len() > 4);
    workload.set_sources(network.states.iter().map(|state| state.get_header().clone()));
    let mut allocations = workload.list_allocations();
    let signed_tick_count = if is_source { tick_count } else { 0 };
    let (load, valid_until_ms) =
        ((signed_tick_count, WITHDRAWALS_PER_SECOND), network.genesis.time_ms + 600_000);
    let withdrawals = workload.draw_withdrawals(load, valid_until_ms, &mut allocations);
    let mut withdrawals = sign_withdrawals(network.registry.get_network(), withdrawals).into_iter();
    let genesis = ChainGenesis { allocations, ..network.chain_geneses[0].clone() };
    let paths = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let [mut leader, follower] =
        paths.each_ref().map(|it| open_state(&genesis, &network.registry, it));
    drop(genesis);

    let runner = StageRunner::new(Arc::new(network.registry.clone()), &mut leader);
    let (checker_cache, inclusions, times, totals) = Default::default();
    let mut benchmark =
        Benchmark { network, runner, leader, follower, checker_cache, inclusions, times, totals };
    let (started_at, start_bytes) = (tokio::time::Instant::now(), read_written_bytes());
    eprintln!("the states are ready");
    for tick in 1..=tick_count {
        let now = started_at + Duration::from_millis(tick * TICK_MS);
        let Benchmark { network, runner, leader, times, .. } = &mut benchmark;
        let (mut bundles, mut operations) = match withdrawals.next() {
            Some(operations) => (Vec::new().into_iter(), operations.into_iter()),
            None => {
                let epochs = workload.seal_epochs(tick, CREDITS_PER_SECOND);
                let headers = Vec::from_iter(epochs.iter().map(|epoch| &epoch.header));
                let bundles =
                    workload.build_bundles(tick, &epochs, network.certify_headers(&headers));
                (bundles.into_iter(), Vec::new().into_iter())
            }
        };
        while bundles.len() + operations.len() > 0 {
            let bundles = bundles.by_ref().take(CHUNK_BUNDLES).collect();
            let operations = operations.by_ref().take(CHUNK_OPERATIONS).collect();
            times.measure_stage("verify", || runner.verify_chunk(leader, bundles, operations));
        }
        while benchmark.runner.has_verified_jobs() {
            let Benchmark { network, runner, leader, times, .. } = &mut benchmark;
            times.measure_stage("capture a view", || runner.capture_view(leader, now));
            if times.measure_stage("execute", || runner.execute_jobs(network.genesis.time_ms, now))
            {
                benchmark.run_epoch(now);
            }
        }
        if tick.is_multiple_of(TICKS_PER_EPOCH) {
            benchmark.run_epoch(started_at + Duration::from_millis(tick * TICK_MS));
        }
    }
    benchmark.flush_states();
    benchmark.print_results(read_written_bytes() - start_bytes);
}
