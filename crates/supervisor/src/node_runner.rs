//! [`NodeRunner`]: what [`BundleSync`](crate::BundleSync) needs from the host's processes and data.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use buttonwood_protocol::{NodeId, NodeRecord};
use buttonwood_replication::{read_saved_record, save_record};
use buttonwood_runtime::Host;
use buttonwood_server::error::IoContext;
use buttonwood_server::files::{remove_path, sync_parent_directory};
use buttonwood_server::layout::{DATA_DIRECTORY, list_names};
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

    /// Returns the record of the incarnation to which this host's data of `node` belongs, if it is known.
    fn read_saved_record(&self, node: NodeId) -> impl Future<Output = Option<NodeRecord>>;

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

    async fn read_saved_record(&self, node: NodeId) -> Option<NodeRecord> {
        let state_directory = self.data_directory.join(node.to_string());
        Host::real().run_blocking(move || find_saved_record(&state_directory)).await
    }

    async fn copy_replica(&self, node: NodeId, config_path: PathBuf) -> Result<(), String> {
        let state_directory = self.data_directory.join(node.to_string());
        let load = move || {
            discard_state(&state_directory)?;
            LoadedNode::load_for_copy(&config_path, state_directory).map_err(DeploymentError::from)
        };
        let loaded = Host::real().run_blocking(load).await.map_err(|error| error.to_string())?;
        let path = loaded.get_data_path().map_err(|error| error.to_string())?;
        let signed = loaded.records.iter().find(|signed| signed.record.node == node);
        let record = signed.expect("a loaded node has a record").record.clone();
        loaded.copy_running_replica().await.map_err(|error| error.to_string())?;
        let save = move || save_record(&**Host::real().get_file_system(), &path, &record);
        Host::real().run_blocking(save).await.map_err(|error| error.to_string())
    }

    async fn delete_data(&self, node: NodeId) -> Result<(), DeploymentError> {
        let path = self.data_directory.join(node.to_string());
        match path.exists() {
            true => Host::real().run_blocking(move || discard_state(&path)).await,
            false => Ok(()),
        }
    }
}

fn find_saved_record(state_directory: &Path) -> Option<NodeRecord> {
    read_saved_record(&**Host::real().get_file_system(), &state_directory.join(DATA_DIRECTORY))
        .ok()?
}

/// Data without a saved record may be newer than the installed layout, so it is only renamed. So is
/// any other directory, such as the data of another history that the replica has kept.
fn discard_state(directory: &Path) -> Result<(), DeploymentError> {
    // A hidden directory is an unfinished copy.
    let is_data = |name: &String| !name.starts_with('.') && directory.join(name).is_dir();
    let is_retained = |name: &String| {
        is_data(name) && (name != DATA_DIRECTORY || find_saved_record(directory).is_none())
    };
    if !directory.exists()
        || !list_names(directory).with_path("list", directory)?.iter().any(is_retained)
    {
        return remove_path(directory);
    }
    let target =
        directory.with_extension(format!("retained-{:016x}", Host::real().get_random_u64()));
    fs::rename(directory, &target).with_path("rename", directory)?;
    sync_parent_directory(&target)
}

#[cfg(test)]
mod tests {
    use buttonwood_transport::testing::TestNetwork;

    use super::*;

    #[test]
    fn a_diverged_directory_outlives_the_release_of_its_replica() {
        let signed = TestNetwork::default().add_node(NodeId::Operator, 1, "node.invalid:1");
        for (other_name, expected_count) in [(".copy", 0), ("data.diverged-1", 1)] {
            let root = tempfile::tempdir().unwrap();
            let directory = root.path().join("chain-0-replica-0");
            let data_path = directory.join(DATA_DIRECTORY);
            fs::create_dir_all(&data_path).unwrap();
            fs::create_dir(directory.join(other_name)).unwrap();
            save_record(&**Host::real().get_file_system(), &data_path, &signed.record).unwrap();
            discard_state(&directory).unwrap();
            assert_eq!(list_names(root.path()).unwrap().len(), expected_count, "{other_name}");
        }
    }

    #[test]
    fn data_without_a_saved_record_is_renamed_instead_of_deleted() {
        let root = tempfile::tempdir().unwrap();
        for (node, name) in [("chain-0-replica-0", DATA_DIRECTORY), ("chain-1-replica-0", ".copy")]
        {
            fs::create_dir_all(root.path().join(node).join(name)).unwrap();
            discard_state(&root.path().join(node)).unwrap();
        }
        let [name] = &list_names(root.path()).unwrap()[..] else {
            panic!("expected one directory")
        };
        assert!(name.starts_with("chain-0-replica-0.retained-"), "{name}");
        assert!(root.path().join(name).join(DATA_DIRECTORY).exists());
    }
}
