//! Measures CPU time, memory and disk writes by role, from `/proc`.
//!
//! A process that is killed loses what it used since the last sample. Without `/proc`, nothing is
//! measured.

use std::collections::BTreeMap;
use std::ops::AddAssign;
use std::path::PathBuf;
use std::sync::mpsc::{RecvTimeoutError, Sender, channel};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_protocol::{ChainId, GroupId, NodeId};
use rayon::prelude::*;
use serde::Serialize;

use super::data_directory::{find_data_directory, measure_allocated_bytes};
use super::{ProcessCounters, read_pss_bytes};

const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
/// With more processes, the counters are sampled less often, and a period reads the PSS and directories
/// of only this many, in turns. So the measurement takes the same share of a core at any size.
const MAX_SAMPLED_PROCESSES: usize = 1_000;
/// Reading PSS walks a process's page tables, so it and the data directories are read only this often.
pub const SAMPLE_PERIOD_SECONDS: u64 = 15;
pub const LOAD_GENERATOR_ROLE: &str = "load_generator";

type ByRole<T> = BTreeMap<String, T>;

/// A role's peak is that of the sum over its processes.
#[derive(Debug, Default, Serialize, BorshSerialize, BorshDeserialize)]
pub struct ResourceUsage {
    pub cpu_seconds: ByRole<f64>,
    pub peak_rss_bytes: ByRole<u64>,
    pub peak_pss_bytes: ByRole<u64>,
    /// By the nodes, without the load generator.
    pub disk_bytes_written: u64,
    /// One after each `SAMPLE_PERIOD_SECONDS`.
    pub resource_samples: Vec<ResourceSample>,
}

/// The sums over the nodes.
#[derive(Clone, Copy, Debug, Default, Serialize, BorshSerialize, BorshDeserialize)]
pub struct ResourceSample {
    /// The replicas' data directories, with their Raft logs.
    pub local_disk_bytes: u64,
    pub pss_bytes: u64,
    /// Since the previous sample.
    pub disk_bytes_written: u64,
}

fn add_values<T: Copy + Default + AddAssign>(sums: &mut ByRole<T>, values: &ByRole<T>) {
    values.iter().for_each(|(role, value)| *sums.entry(role.clone()).or_default() += *value);
}

impl ResourceUsage {
    /// Adds the usage of another machine.
    pub fn add_usage(&mut self, other: &Self) {
        add_values(&mut self.cpu_seconds, &other.cpu_seconds);
        add_values(&mut self.peak_rss_bytes, &other.peak_rss_bytes);
        add_values(&mut self.peak_pss_bytes, &other.peak_pss_bytes);
        self.disk_bytes_written += other.disk_bytes_written;
        // A sample that some machine lacks would understate the sums.
        if self.resource_samples.is_empty() {
            self.resource_samples.resize(other.resource_samples.len(), ResourceSample::default());
        }
        self.resource_samples.truncate(other.resource_samples.len());
        for (sum, sample) in self.resource_samples.iter_mut().zip(&other.resource_samples) {
            sum.local_disk_bytes += sample.local_disk_bytes;
            sum.pss_bytes += sample.pss_bytes;
            sum.disk_bytes_written += sample.disk_bytes_written;
        }
    }

    pub fn remove_role(&mut self, role: &str) {
        self.cpu_seconds.remove(role);
        self.peak_rss_bytes.remove(role);
        self.peak_pss_bytes.remove(role);
    }
}

#[derive(Default)]
struct Sampler {
    usage: ResourceUsage,
    /// By process id and start time.
    previous_counters: BTreeMap<(u32, u64), ProcessCounters>,
    sample_count: u64,
    /// Each replica's directory, and its last measured size.
    data_directories: BTreeMap<NodeId, (PathBuf, u64)>,
    /// The last measurement of each process id.
    pss_bytes: BTreeMap<u32, u64>,
    /// In ascending order.
    honest_chains: Vec<ChainId>,
}

fn get_role(node: NodeId, honest_chains: &[ChainId]) -> &'static str {
    match node {
        NodeId::Replica { group: GroupId::Chain(chain), .. } => {
            honest_chains.binary_search(&chain).map_or("dishonest_chain", |_| "chain")
        }
        NodeId::Replica { group: GroupId::Aggregator, .. } => "aggregator",
        NodeId::Checker(_) => "checker",
        NodeId::Relayer(_) => "relayer",
        NodeId::Gateway(_) => "gateway",
        NodeId::Archiver => "archiver",
        NodeId::Supervisor(_) => "supervisor",
        NodeId::Operator => "operator",
    }
}

fn raise_peaks(peaks: &mut ByRole<u64>, sums: ByRole<u64>) {
    for (role, sum) in sums {
        let peak = peaks.entry(role).or_default();
        *peak = sum.max(*peak);
    }
}

impl Sampler {
    /// Measures the PSS and data directories of `processes`, and the PSS of this one.
    fn measure_sizes(&mut self, processes: &[(NodeId, u32)]) {
        for &(node, process_id) in processes.iter().chain([&(NodeId::Operator, std::process::id())])
        {
            self.pss_bytes.insert(process_id, read_pss_bytes(process_id).unwrap_or(0));
            let known = self.data_directories.remove(&node).map(|(path, _)| path);
            if let Some(path) =
                known.or_else(|| node.get_group().and_then(|_| find_data_directory(process_id)))
            {
                let size_bytes = measure_allocated_bytes(&path);
                self.data_directories.insert(node, (path, size_bytes));
            }
        }
    }

    /// Ends a period with [`Self::take_sample`].
    fn record_period(&mut self, processes: &[(NodeId, u32)]) {
        let mut turns = processes.chunks(MAX_SAMPLED_PROCESSES).cycle();
        self.measure_sizes(turns.nth(self.usage.resource_samples.len()).unwrap_or_default());
        let pss_bytes = self.take_sample(processes, true);
        let samples = &mut self.usage.resource_samples;
        let earlier_bytes: u64 = samples.iter().map(|sample| sample.disk_bytes_written).sum();
        samples.push(ResourceSample {
            local_disk_bytes: self
                .data_directories
                .values()
                .map(|(_, size_bytes)| size_bytes)
                .sum(),
            pss_bytes,
            disk_bytes_written: self.usage.disk_bytes_written - earlier_bytes,
        });
    }

    /// Returns the nodes' last measured PSS, or 0 unless `sums_pss`.
    fn take_sample(&mut self, processes: &[(NodeId, u32)], sums_pss: bool) -> u64 {
        let nodes = processes.iter().map(|(node, id)| (get_role(*node, &self.honest_chains), *id));
        let (mut rss_bytes, mut pss_bytes) = (ByRole::default(), ByRole::default());
        for (role, process_id) in nodes.chain([(LOAD_GENERATOR_ROLE, std::process::id())]) {
            let Some(counters) = ProcessCounters::read(process_id) else { continue };
            // A process that appears after the first sample has started within the timed part.
            let initial = if self.sample_count == 0 { counters } else { Default::default() };
            let key = (process_id, counters.start_time);
            let previous = self.previous_counters.insert(key, counters).unwrap_or(initial);
            *self.usage.cpu_seconds.entry(role.into()).or_default() +=
                counters.compute_cpu_seconds(&previous);
            if role != LOAD_GENERATOR_ROLE {
                self.usage.disk_bytes_written +=
                    counters.written_bytes.saturating_sub(previous.written_bytes);
            }
            *rss_bytes.entry(role.into()).or_default() += counters.rss_bytes;
            if sums_pss {
                *pss_bytes.entry(role.into()).or_default() +=
                    self.pss_bytes.get(&process_id).unwrap_or(&0);
            }
        }
        let nodes = pss_bytes.iter().filter(|(role, _)| *role != LOAD_GENERATOR_ROLE);
        let node_pss_bytes = nodes.map(|(_, bytes)| bytes).sum();
        raise_peaks(&mut self.usage.peak_rss_bytes, rss_bytes);
        raise_peaks(&mut self.usage.peak_pss_bytes, pss_bytes);
        self.sample_count += 1;
        node_pss_bytes
    }
}

/// Samples on its own thread until it is stopped or dropped.
pub(super) struct ResourceMonitor {
    running: Sender<()>,
    thread: JoinHandle<ResourceUsage>,
}

impl ResourceMonitor {
    /// `list_processes` returns each running node with its process id.
    pub fn start(
        mut list_processes: impl FnMut() -> Vec<(NodeId, u32)> + Send + 'static,
        honest_chains: Vec<ChainId>,
    ) -> Self {
        let mut sampler = Sampler { honest_chains, ..Sampler::default() };
        let processes = list_processes();
        let turn_count = processes
            .len()
            .div_ceil(MAX_SAMPLED_PROCESSES)
            .clamp(1, SAMPLE_PERIOD_SECONDS as usize);
        sampler.measure_sizes(processes.get(MAX_SAMPLED_PROCESSES..).unwrap_or_default());
        sampler.take_sample(&processes, false);
        let interval = SAMPLE_INTERVAL * turn_count as u32;
        let started_at = Instant::now();
        let (running, receiver) = channel();
        let thread = std::thread::spawn(move || {
            while receiver.recv_timeout(interval) == Err(RecvTimeoutError::Timeout) {
                let period_count = started_at.elapsed().as_secs() / SAMPLE_PERIOD_SECONDS;
                if period_count > sampler.usage.resource_samples.len() as u64 {
                    sampler.record_period(&list_processes());
                } else {
                    sampler.take_sample(&list_processes(), false);
                }
            }
            // The counters come first, because the nodes keep running meanwhile.
            let processes = list_processes();
            sampler.take_sample(&processes, false);
            let mut pss_bytes = ByRole::<u64>::default();
            let sizes =
                Vec::from_par_iter(processes.par_iter().map(|(node, id)| {
                    (get_role(*node, &sampler.honest_chains), read_pss_bytes(*id))
                }));
            let own_size = (LOAD_GENERATOR_ROLE, read_pss_bytes(std::process::id()));
            for (role, size_bytes) in sizes.into_iter().chain([own_size]) {
                *pss_bytes.entry(role.into()).or_default() += size_bytes.unwrap_or(0);
            }
            raise_peaks(&mut sampler.usage.peak_pss_bytes, pss_bytes);
            for seconds in sampler.usage.cpu_seconds.values_mut() {
                *seconds = (*seconds * 100.0).round() / 100.0;
            }
            sampler.usage
        });
        Self { running, thread }
    }

    pub fn stop(self) -> ResourceUsage {
        drop(self.running);
        self.thread.join().expect("the sampler does not panic")
    }
}
