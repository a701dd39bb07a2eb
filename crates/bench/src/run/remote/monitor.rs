//! `monitor`: measures the nodes of one host over the timed part, and reports to the coordinator.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::time::Instant;

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_deployment::NodeConfig;
use buttonwood_protocol::{ChainId, NetworkId, NodeId};
use procfs_core::process::Stat;
use procfs_core::{ExplicitSystemInfo, FromRead, FromReadSI, KernelStats};
use serde::Serialize;

use super::connection::{Connection, Greeting, JOIN_TIMEOUT};
use crate::run::resources::{LOAD_GENERATOR_ROLE, ResourceMonitor, ResourceUsage};

#[derive(Clone, Debug, clap::Args)]
pub struct MonitorOptions {
    /// The `host:port` at which `run` listens.
    #[arg(long)]
    coordinator: String,
}

/// The coordinator sends it when the timed part starts.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct MonitorTask {
    pub network: NetworkId,
    pub honest_chains: Vec<ChainId>,
}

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

/// Returns the node that a process runs, if it is one of `network`.
fn identify_node(process_directory: &Path, network: NetworkId) -> Option<NodeId> {
    let command_line = fs::read(process_directory.join("cmdline")).ok()?;
    let arguments = command_line.split(|byte| *byte == 0);
    let path = arguments.skip_while(|argument| *argument != b"--config").nth(1)?;
    let config = NodeConfig::read(&process_directory.join("cwd").join(OsStr::from_bytes(path)));
    config.ok().filter(|config| config.network == network).map(|config| config.node)
}

/// Lists the nodes of a network that run on this machine.
#[derive(Clone)]
struct NodeFinder {
    network: NetworkId,
    /// By process id, as of the last listing.
    nodes: BTreeMap<u32, NodeId>,
}

fn get_process_directory(process_id: u32) -> PathBuf {
    format!("/proc/{process_id}").into()
}

impl NodeFinder {
    fn list_processes(&mut self) -> Vec<(NodeId, u32)> {
        let entries = fs::read_dir("/proc").into_iter().flatten().flatten();
        let process_ids = entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok());
        let find_node = |id| {
            let known = self.nodes.get(&id).copied();
            Some((id, known.or_else(|| identify_node(&get_process_directory(id), self.network))?))
        };
        self.nodes = process_ids.filter_map(find_node).collect();
        self.nodes.iter().map(|(id, node)| (*node, *id)).collect()
    }
}

fn read_process_ticks(process_id: u32) -> Option<u64> {
    let stat = Stat::from_file(get_process_directory(process_id).join("stat")).ok()?;
    (stat.state != 'Z').then_some(stat.utime + stat.stime)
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
pub(in crate::run) struct HostMonitor {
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
                .filter_map(|(node, id)| Some((node, id, read_process_ticks(id)?)))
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
            match read_process_ticks(process_id) {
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

#[tokio::main(flavor = "current_thread")]
pub async fn monitor_host(options: MonitorOptions) -> anyhow::Result<()> {
    let mut coordinator =
        Connection::connect(&options.coordinator, &Greeting::Monitor, JOIN_TIMEOUT).await?;
    eprintln!("connected to coordinator {}", options.coordinator);
    let MonitorTask { network, honest_chains } = coordinator.receive_message().await?;
    let mut finder = NodeFinder { network, nodes: BTreeMap::new() };
    let monitor = HostMonitor::start(move || finder.list_processes(), honest_chains);
    coordinator.receive_message::<()>().await?;
    let mut usage = monitor.stop();
    usage.resources.remove_role(LOAD_GENERATOR_ROLE);
    coordinator.send_message(&usage).await
}
