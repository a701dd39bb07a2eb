//! Measures a machine, and the hosts of `--hosts` on it: their cores' time, their traffic, and the CPU
//! time of each node.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_protocol::{ChainId, NodeId};
use serde::Serialize;

use super::machine::{CpuShares, MachineCounters};
use super::roles::{ResourceMonitor, ResourceUsage};
use super::{ProcessCounters, SocketCounters, read_cpu_ticks};
use crate::hosts::{Cores, list_allowed_cores};

/// One host over the timed part.
#[derive(Debug, Serialize, BorshSerialize, BorshDeserialize)]
pub struct HostUsage {
    pub name: String,
    pub core_count: u32,
    /// The average over all processes on these cores, and the kernel.
    pub busy_cores: f64,
    pub cpu_percent: CpuShares,
    pub sent_bytes_per_second: u64,
    pub sent_packets_per_second: u64,
    /// By the nodes that ran at both ends.
    pub written_bytes_per_second: u64,
    /// The ends of TCP connections that were open at the end.
    pub connection_count: u64,
    /// `None` for a part of a machine.
    pub opened_connection_count: Option<u64>,
    /// The average of each node that ran at both ends.
    pub cores_by_node: BTreeMap<String, f64>,
    /// The nodes whose process at the start had exited by the end.
    pub exited_nodes: Vec<String>,
    /// The report has the sums over all machines.
    #[serde(skip)]
    pub(crate) resources: ResourceUsage,
}

pub type ProcessLister = Box<dyn FnMut() -> Vec<(NodeId, u32)> + Send>;

/// Some cores, and the nodes on them.
struct MeasuredHost {
    name: String,
    cores: Cores,
    /// Each node with its process id and its counters at the start.
    processes: Vec<(NodeId, u32, ProcessCounters)>,
}

impl MeasuredHost {
    fn new(name: String, cores: Cores, processes: Vec<(NodeId, u32)>) -> Self {
        let read_counters = |(node, id)| Some((node, id, ProcessCounters::read(id)?));
        Self { name, cores, processes: processes.into_iter().filter_map(read_counters).collect() }
    }

    /// The traffic is the whole machine's.
    fn compute_usage(self, start: &MachineCounters, end: &MachineCounters) -> HostUsage {
        let seconds = (end.time - start.time).as_secs_f64();
        let round = |cores: f64| (cores * 1000.0).round() / 1000.0;
        let (mut cores_by_node, mut exited_nodes, mut written_bytes) =
            (BTreeMap::new(), Vec::new(), 0);
        for (node, process_id, earlier) in self.processes {
            match read_cpu_ticks(process_id).and_then(|_| ProcessCounters::read(process_id)) {
                Some(counters) => {
                    let cores = counters.compute_cpu_seconds(&earlier) / seconds;
                    // The load generator acts as the operator, and is no node.
                    cores_by_node.extend(
                        (node != NodeId::Operator).then(|| (node.to_string(), round(cores))),
                    );
                    written_bytes += counters.written_bytes.saturating_sub(earlier.written_bytes);
                }
                None => exited_nodes.push(node.to_string()),
            }
        }
        let compute_rate = |first, last: u64| (last.saturating_sub(first) as f64 / seconds) as u64;
        let cpu_percent = end.compute_cpu_shares(start, &self.cores);
        let busy_share = (cpu_percent.computing + cpu_percent.kernel) / 100.0;
        HostUsage {
            name: self.name,
            core_count: self.cores.len() as u32,
            busy_cores: round(busy_share * self.cores.len() as f64),
            cpu_percent,
            sent_bytes_per_second: compute_rate(start.sent_bytes, end.sent_bytes),
            sent_packets_per_second: compute_rate(start.sent_packets, end.sent_packets),
            written_bytes_per_second: compute_rate(0, written_bytes),
            connection_count: end.connection_count,
            opened_connection_count: end
                .opened_connection_count
                .checked_sub(start.opened_connection_count),
            cores_by_node,
            exited_nodes,
            resources: ResourceUsage::default(),
        }
    }
}

/// Measures this machine, this process and the nodes that a function lists.
pub struct HostMonitor {
    resources: ResourceMonitor,
    machine: MeasuredHost,
    start: MachineCounters,
}

impl HostMonitor {
    /// The machine's cores are those that the calling thread may use.
    pub fn start(mut list_processes: ProcessLister, honest_chains: Vec<ChainId>) -> Self {
        let name = rustix::system::uname().nodename().to_string_lossy().into_owned();
        let cores = list_allowed_cores().unwrap_or_default();
        Self {
            machine: MeasuredHost::new(name, cores, list_processes()),
            resources: ResourceMonitor::start(list_processes, honest_chains),
            start: MachineCounters::read(),
        }
    }

    pub fn stop(self) -> HostUsage {
        let usage = self.machine.compute_usage(&self.start, &MachineCounters::read());
        HostUsage { resources: self.resources.stop(), ..usage }
    }
}

/// A host of `--hosts`, or other cores that some processes have to themselves.
pub struct MachinePart {
    pub name: String,
    pub cores: Cores,
    pub list_processes: ProcessLister,
}

/// Reads the counters of the parts only before and after the load.
pub struct PartMonitor {
    parts: Vec<(MeasuredHost, ProcessLister)>,
    sockets: SocketCounters,
    start: MachineCounters,
}

fn read_sockets() -> SocketCounters {
    let warn = |error: &_| eprintln!("warning: the hosts' traffic is reported as 0: {error:#}");
    SocketCounters::read().inspect_err(warn).unwrap_or_default()
}

impl PartMonitor {
    pub fn start(parts: Vec<MachinePart>) -> Self {
        let sockets = read_sockets();
        let parts = parts.into_iter().map(|MachinePart { name, cores, mut list_processes }| {
            (MeasuredHost::new(name, cores, list_processes()), list_processes)
        });
        Self { parts: parts.collect(), sockets, start: MachineCounters::read() }
    }

    pub fn stop(self) -> Vec<HostUsage> {
        let end = MachineCounters::read();
        let parts = self.parts.into_iter();
        let parts =
            Vec::from_iter(parts.map(|(host, list)| (host.compute_usage(&self.start, &end), list)));
        let traffic = read_sockets().compute_traffic(&self.sockets);
        let seconds = (end.time - self.start.time).as_secs_f64();
        let add_traffic = |(usage, mut list_processes): (HostUsage, ProcessLister)| {
            let processes = list_processes();
            let counts = processes.iter().filter_map(|(_, process_id)| traffic.get(process_id));
            let compute_rate = |total: u64| (total as f64 / seconds) as u64;
            HostUsage {
                sent_bytes_per_second: compute_rate(counts.clone().map(|it| it.sent_bytes).sum()),
                sent_packets_per_second: compute_rate(
                    counts.clone().map(|it| it.sent_packets).sum(),
                ),
                connection_count: counts.map(|it| it.connection_count).sum(),
                opened_connection_count: None,
                ..usage
            }
        };
        parts.into_iter().map(add_traffic).collect()
    }
}
