//! Runs the balancer in a closed loop with a model of 12 hosts and 300 chains.

use buttonwood_protocol::GroupId;

use super::*;

const HOST_COUNT: usize = 12;
const CHAIN_COUNT: usize = 300;
const CORE_COUNT: u32 = 4;
const QUIET_SEQUENCER_CORES: f64 = 0.04;
const FOLLOWER_RATIO: f64 = 0.3;
/// The seconds from a decision to the handover.
const HANDOVER_SECONDS: u64 = 4;

struct Network {
    balancer: LoadBalancer,
    started_at: Instant,
    second: u64,
    /// By chain.
    sequencer_cores: Vec<f64>,
    leader_indexes: Vec<u8>,
    samples: Vec<CpuSample>,
    silent_host: Option<usize>,
    /// Each with the second of its decision.
    moves: Vec<(u64, SequencerMove)>,
}

/// Each of a chain's replicas is in a zone of its own.
fn get_host(chain: usize, index: u8) -> usize {
    4 * usize::from(index) + (chain / 3 + chain / 12 * usize::from(index)) % 4
}

fn get_replica(chain: usize, index: u8) -> NodeId {
    NodeId::Replica { group: GroupId::Chain(ChainId(chain as u32)), index }
}

impl Network {
    fn new() -> Self {
        let started_at = Instant::now();
        Self {
            balancer: LoadBalancer::new(0.5, started_at),
            started_at,
            second: 0,
            sequencer_cores: vec![QUIET_SEQUENCER_CORES; CHAIN_COUNT],
            leader_indexes: (0..CHAIN_COUNT).map(|chain| (chain % 3) as u8).collect(),
            samples: vec![CpuSample::default(); HOST_COUNT],
            silent_host: None,
            moves: Vec::new(),
        }
    }

    /// Lists each replica with its host and the cores that it uses.
    fn list_replica_loads(&self) -> Vec<(NodeId, usize, f64)> {
        let replicas = (0..CHAIN_COUNT).flat_map(|chain| (0..3).map(move |index| (chain, index)));
        Vec::from_iter(replicas.map(|(chain, index)| {
            let ratio = if index == self.leader_indexes[chain] { 1.0 } else { FOLLOWER_RATIO };
            (get_replica(chain, index), get_host(chain, index), ratio * self.sequencer_cores[chain])
        }))
    }

    fn compute_used_cores(&self, host: usize) -> f64 {
        let loads = self.list_replica_loads().into_iter();
        loads.filter(|load| load.1 == host).map(|load| load.2).sum()
    }

    /// Every tenth second has twice the load, and each host's measurements are off by up to 10%.
    fn run_seconds(&mut self, count: u64) {
        for _ in 0..count {
            self.second += 1;
            let now = self.started_at + Duration::from_secs(self.second);
            for (_, step) in
                self.moves.iter().filter(|(at, _)| at + HANDOVER_SECONDS == self.second)
            {
                self.leader_indexes[step.chain.0 as usize] = step.index;
            }
            let burst_factor = if self.second.is_multiple_of(10) { 2.0 } else { 1.0 };
            for (node, host, cores) in self.list_replica_loads() {
                let noise = 1.0 + 0.1 * (self.second as f64 / 3.0 + host as f64).sin();
                let sample = &mut self.samples[host];
                sample.time_ms = 1000 * self.second;
                *sample.cpu_times_ms.entry(node).or_default() +=
                    (1000.0 * cores * burst_factor * noise).round() as u64;
            }
            let hosts = (0..HOST_COUNT).filter(|host| Some(*host) != self.silent_host);
            let samples = hosts.map(|host| {
                let cpu_sample = self.samples[host].clone();
                (host.to_string(), HostSample { core_count: CORE_COUNT, cpu_sample })
            });
            if let Some(loads) = self.balancer.observe_samples(samples.collect(), now) {
                let chains = self.leader_indexes.iter().enumerate();
                let sequencers =
                    Vec::from_iter(chains.map(|(chain, index)| get_replica(chain, *index)));
                let moves = self.balancer.plan_moves(loads, &sequencers, now);
                self.moves.extend(moves.into_iter().map(|step| (self.second, step)));
            }
        }
    }

    fn list_moved_chains(&self) -> Vec<usize> {
        self.moves.iter().map(|(_, step)| step.chain.0 as usize).collect()
    }
}

#[test]
fn a_chain_that_becomes_the_busiest_has_its_host_within_30_seconds_and_nothing_moves_back() {
    for (chain, start_second) in [(299, 20), (0, 21), (151, 22), (7, 23), (64, 29)] {
        let mut network = Network::new();
        network.run_seconds(start_second);
        network.sequencer_cores[chain] = 2.0;
        assert!(network.compute_used_cores(get_host(chain, network.leader_indexes[chain])) > 3.5);
        network.run_seconds(30);
        let host = get_host(chain, network.leader_indexes[chain]);
        let other_cores = network.compute_used_cores(host) - 2.0;
        assert!(other_cores < 1.0, "chain {chain}: {other_cores} cores, {:?}", network.moves);
        network.run_seconds(600);
        let chains = network.list_moved_chains();
        assert_eq!(BTreeSet::from_iter(&chains).len(), chains.len(), "{:?}", network.moves);
        assert!(network.moves.iter().all(|(second, _)| *second < start_second + 90));
    }
}

#[test]
fn two_busy_sequencers_on_one_host_are_separated() {
    let mut network = Network::new();
    assert_eq!(get_host(0, 0), get_host(12, 0));
    (network.sequencer_cores[0], network.sequencer_cores[12]) = (1.5, 1.5);
    network.run_seconds(30);
    let [first, second] = [0, 12].map(|chain| get_host(chain, network.leader_indexes[chain]));
    assert_ne!(first, second, "{:?}", network.moves);
}

#[test]
fn even_load_spare_cores_and_a_short_burst_move_nothing() {
    let mut network = Network::new();
    network.sequencer_cores.fill(2.0 * QUIET_SEQUENCER_CORES);
    network.run_seconds(300);
    network.sequencer_cores.fill(QUIET_SEQUENCER_CORES / 4.0);
    network.sequencer_cores[5] = 0.6;
    network.run_seconds(300);
    for _ in 0..10 {
        network.sequencer_cores[5] = 3.0;
        network.run_seconds(1);
        network.sequencer_cores[5] = 0.1;
        network.run_seconds(12);
    }
    assert_eq!(network.moves, []);
}

#[test]
fn no_chain_moves_twice_in_a_minute_when_the_load_alternates() {
    let mut network = Network::new();
    for period in 0..40 {
        network.sequencer_cores[period % 2] = QUIET_SEQUENCER_CORES;
        network.sequencer_cores[1 - period % 2] = 2.5;
        network.run_seconds(15);
    }
    let mut last_seconds = BTreeMap::new();
    for (second, step) in &network.moves {
        let last_second = last_seconds.insert(step.chain, second);
        assert!(last_second.is_none_or(|last| second - last >= 60), "{step:?} at {second} s");
    }
    assert!(!last_seconds.is_empty());
}

#[test]
fn a_chain_with_a_replica_on_a_silent_host_does_not_move() {
    let mut network = Network::new();
    (network.silent_host, network.sequencer_cores[0]) = (Some(11), 2.0);
    network.run_seconds(60);
    let chains = network.list_moved_chains();
    assert!(
        !chains.is_empty() && chains.iter().all(|chain| get_host(*chain, 2) != 11),
        "{chains:?}"
    );
}

#[test]
fn sequencers_leave_a_host_whose_cores_other_guests_or_a_quota_take() {
    for (stolen_percent, centicores) in [(50, 0), (0, 50 * CORE_COUNT)] {
        let mut network = Network::new();
        network.samples[6] = CpuSample { stolen_percent, centicores, ..CpuSample::default() };
        network.run_seconds(120);
        assert!(network.moves.iter().all(|(_, step)| step.source == "6"), "{:?}", network.moves);
        assert!(network.compute_used_cores(6) < 0.7 * network.compute_used_cores(7));
    }
}
