//! [`SimulatedRunner`]: passes what a `BundleSync` asks of its host to the simulated supervisor.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use buttonwood_deployment::backup::remove_restore_marker;
use buttonwood_deployment::{CpuSample, DeploymentError, LoadedNode, NodeRunner};
use buttonwood_protocol::{NodeId, NodeRecord};
use buttonwood_runtime::Host;
use buttonwood_runtime::simulation::SimulatedDisk;
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::backup::{fetch_backup, import_onto_disk};
use crate::node::STATE_DIRECTORY;

const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// The supervisor removes each request once it has carried it out.
#[derive(Default)]
pub(super) struct Mailbox {
    pub stopping_nodes: BTreeSet<NodeId>,
    pub reloading_nodes: BTreeSet<NodeId>,
    /// `None` deletes a node's data.
    pub new_disks: BTreeMap<NodeId, Option<SimulatedDisk>>,
    pub cpu_times_ms: BTreeMap<NodeId, u64>,
    /// As of the supervisor's last scan.
    pub saved_records: BTreeMap<NodeId, Option<NodeRecord>>,
}

pub(super) struct SimulatedRunner(pub Arc<Mutex<Mailbox>>);

impl SimulatedRunner {
    async fn wait_for_supervisor(&self, is_done: impl Fn(&Mailbox) -> bool) {
        while !is_done(&self.0.lock()) {
            sleep(POLL_INTERVAL).await;
        }
    }
}

impl NodeRunner for SimulatedRunner {
    async fn stop_nodes(&self, nodes: BTreeSet<NodeId>) {
        self.0.lock().stopping_nodes.extend(nodes);
        self.wait_for_supervisor(|mailbox| mailbox.stopping_nodes.is_empty()).await;
    }

    async fn reload_preferred_leader(&self, nodes: BTreeSet<NodeId>) {
        self.0.lock().reloading_nodes.extend(nodes);
    }

    async fn measure_cpu(&self) -> CpuSample {
        CpuSample { cpu_times_ms: self.0.lock().cpu_times_ms.clone(), ..CpuSample::default() }
    }

    async fn read_saved_record(&self, node: NodeId) -> Option<NodeRecord> {
        self.0.lock().saved_records.get(&node)?.clone()
    }

    async fn copy_replica(&self, node: NodeId, config_path: PathBuf) -> Result<(), String> {
        let loaded = LoadedNode::load_for_copy(&config_path, STATE_DIRECTORY.into());
        let loaded = loaded.map_err(|error| error.to_string())?;
        let endpoint = loaded.create_client(Host::real());
        let chunks = fetch_backup(&endpoint, node).await?;
        endpoint.close().await;
        let (disk, directory) = import_onto_disk(&loaded, chunks).await?;
        remove_restore_marker(&directory).map_err(|error| error.to_string())?;
        drop(directory);
        self.0.lock().new_disks.insert(node, Some(disk));
        self.wait_for_supervisor(|mailbox| !mailbox.new_disks.contains_key(&node)).await;
        Ok(())
    }

    async fn delete_data(&self, node: NodeId) -> Result<(), DeploymentError> {
        self.0.lock().new_disks.insert(node, None);
        Ok(())
    }
}
