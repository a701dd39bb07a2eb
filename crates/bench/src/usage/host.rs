//! Measures one machine: its busy cores, and the CPU time of each node.

use std::collections::BTreeMap;
use std::time::Instant;

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_protocol::{ChainId, NodeId};
use procfs_core::{ExplicitSystemInfo, FromReadSI, KernelStats};
use serde::Serialize;

use super::read_cpu_ticks;
use super::roles::{ResourceMonitor, ResourceUsage};

/// One machine over the timed part.
#[derive(Debug, Serialize, BorshSerialize, BorshDeserialize)]
pub struct HostUsage {
    pub name: String,
    pub core_count: u32,
    /// The average over all of the machine's processes and its kernel.
    pub busy_cores: f64,
    /// The average of each node that ran at both ends.
    pub cores_by_node: BTreeMap<String, f64>,
    /// The nodes whose process at the start had exited by the end.
    pub exited_nodes: Vec<String>,
    /// The report has the sums over all machines.
    #[serde(skip)]
    pub(crate) resources: ResourceUsage,
}

fn read_busy_ticks() -> u64 {
    let ticks_per_second = rustix::param::clock_ticks_per_second();
    let info = ExplicitSystemInfo {
        boot_time_secs: 0,
        ticks_per_second,
        page_size: rustix::param::page_size() as u64,
        is_little_endian: cfg!(target_endian = "little"),
    };
    KernelStats::from_file("/proc/stat", &info).map_or(0, |KernelStats { total, .. }| {
        total.user + total.nice + total.system + total.irq.unwrap_or(0) + total.softirq.unwrap_or(0)
    })
}

/// Measures this machine, this process and the nodes that a function lists.
pub struct HostMonitor {
    resources: ResourceMonitor,
    started_at: Instant,
    busy_ticks: u64,
    /// Each node with its process id and CPU time at the start.
    processes: Vec<(NodeId, u32, u64)>,
}

impl HostMonitor {
    pub fn start(
        mut list_processes: impl FnMut() -> Vec<(NodeId, u32)> + Send + 'static,
        honest_chains: Vec<ChainId>,
    ) -> Self {
        let processes = list_processes().into_iter();
        Self {
            processes: processes
                .filter_map(|(node, id)| Some((node, id, read_cpu_ticks(id)?)))
                .collect(),
            resources: ResourceMonitor::start(list_processes, honest_chains),
            started_at: Instant::now(),
            busy_ticks: read_busy_ticks(),
        }
    }

    pub fn stop(self) -> HostUsage {
        let elapsed_ticks = self.started_at.elapsed().as_secs_f64()
            * rustix::param::clock_ticks_per_second() as f64;
        let convert_to_cores = |start_ticks, end_ticks: u64| {
            (end_ticks.saturating_sub(start_ticks) as f64 / elapsed_ticks * 1000.0).round() / 1000.0
        };
        let (mut cores_by_node, mut exited_nodes) = (BTreeMap::new(), Vec::new());
        for (node, process_id, start_ticks) in self.processes {
            match read_cpu_ticks(process_id) {
                Some(ticks) => {
                    cores_by_node.insert(node.to_string(), convert_to_cores(start_ticks, ticks));
                }
                None => exited_nodes.push(node.to_string()),
            }
        }
        HostUsage {
            name: rustix::system::uname().nodename().to_string_lossy().into_owned(),
            core_count: std::thread::available_parallelism().map_or(1, |count| count.get() as u32),
            busy_cores: convert_to_cores(self.busy_ticks, read_busy_ticks()),
            cores_by_node,
            exited_nodes,
            resources: self.resources.stop(),
        }
    }
}
