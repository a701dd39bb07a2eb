//! `monitor`: measures the nodes of one host over the timed part, and reports to the coordinator.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_deployment::NodeConfig;
use buttonwood_protocol::{ChainId, NetworkId, NodeId};

use super::connection::{Connection, Greeting, JOIN_TIMEOUT};
use crate::usage::{HostMonitor, LOAD_GENERATOR_ROLE};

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

#[tokio::main(flavor = "current_thread")]
pub async fn monitor_host(options: MonitorOptions) -> anyhow::Result<()> {
    let mut coordinator =
        Connection::connect(&options.coordinator, &Greeting::Monitor, JOIN_TIMEOUT).await?;
    eprintln!("connected to coordinator {}", options.coordinator);
    let MonitorTask { network, honest_chains } = coordinator.receive_message().await?;
    let mut finder = NodeFinder { network, nodes: BTreeMap::new() };
    let monitor = HostMonitor::start(Box::new(move || finder.list_processes()), honest_chains);
    coordinator.receive_message::<()>().await?;
    let mut usage = monitor.stop();
    usage.resources.remove_role(LOAD_GENERATOR_ROLE);
    coordinator.send_message(&usage).await
}
