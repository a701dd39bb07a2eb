//! [`NodeRunner`]: what [`BundleSync`](crate::BundleSync) needs from the host's processes and data.

use std::collections::BTreeSet;
use std::path::PathBuf;

use buttonwood_protocol::NodeId;
use buttonwood_runtime::Host;
use buttonwood_server::files::remove_path;
use buttonwood_server::{DeploymentError, LoadedNode};

use crate::{CpuSample, SupervisorHandle};

/// The simulation has an implementation too.
pub trait NodeRunner {
    /// Makes a planned stop of those of `nodes` that run, and waits for their exit. Each node that is
    /// in the bundle starts at once, or starts again.
    fn stop_nodes(&self, nodes: BTreeSet<NodeId>) -> impl Future<Output = ()>;

    /// Makes those of `nodes` that run read the file of their preferred leader again.
    fn reload_preferred_leader(&self, nodes: BTreeSet<NodeId>) -> impl Future<Output = ()>;

    /// The caller sets the sample's `time_ms`.
    fn measure_cpu(&self) -> impl Future<Output = CpuSample>;

    /// Replaces this host's data of `node` by a copy of that replica, which runs on another host.
    fn copy_replica(
        &self,
        node: NodeId,
        config_path: PathBuf,
    ) -> impl Future<Output = Result<(), String>>;

    /// Succeeds also if `node` has no data.
    fn delete_data(&self, node: NodeId) -> impl Future<Output = Result<(), DeploymentError>>;
}

/// Runs the nodes as a supervisor's processes.
pub struct ProcessRunner {
    pub supervisor: SupervisorHandle,
    pub data_directory: PathBuf,
}

impl NodeRunner for ProcessRunner {
    async fn stop_nodes(&self, nodes: BTreeSet<NodeId>) {
        self.supervisor.stop_nodes(nodes).await;
    }

    async fn reload_preferred_leader(&self, nodes: BTreeSet<NodeId>) {
        self.supervisor.reload_preferred_leader(nodes).await;
    }

    async fn measure_cpu(&self) -> CpuSample {
        let process_ids = self.supervisor.list_process_ids().await;
        Host::real().run_blocking(move || CpuSample::measure(process_ids)).await
    }

    async fn copy_replica(&self, node: NodeId, config_path: PathBuf) -> Result<(), String> {
        let state_directory = self.data_directory.join(node.to_string());
        let load = move || {
            remove_path(&state_directory)?;
            LoadedNode::load_with_state(&config_path, Some(state_directory))
                .map_err(DeploymentError::from)
        };
        let loaded = Host::real().run_blocking(load).await.map_err(|error| error.to_string())?;
        loaded.copy_running_replica().await.map_err(|error| error.to_string())
    }

    async fn delete_data(&self, node: NodeId) -> Result<(), DeploymentError> {
        let path = self.data_directory.join(node.to_string());
        match path.exists() {
            true => Host::real().run_blocking(move || remove_path(&path)).await,
            false => Ok(()),
        }
    }
}
