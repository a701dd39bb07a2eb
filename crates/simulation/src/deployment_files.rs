//! The operator's directory and each machine's copy of its bundle. They are real files, which no
//! simulated disk fault reaches. What a node writes is on its simulated disk.

use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::{fs, io};

use buttonwood_deployment::{
    Deployment, NetworkSpec, NodeAddresses, NodeLocation, create_key_file, generate_files,
};
use buttonwood_protocol::{KeyHolder, NodeId, SecretKey};
use parking_lot::Mutex;
use tempfile::TempDir;

use crate::Cluster;
use crate::hosts::build_topology;

/// A run syncs hundreds of these files, so they are in memory where that is standard.
const PARENT_DIRECTORY: &str = if cfg!(target_os = "linux") { "/dev/shm" } else { "/tmp" };

pub(crate) struct DeploymentFiles {
    directory: TempDir,
    host_count: AtomicUsize,
    /// The copy of the operator's directory that is in use.
    root: Mutex<PathBuf>,
    pub spec: NetworkSpec,
}

impl DeploymentFiles {
    fn new(spec: NetworkSpec) -> Self {
        let directory = TempDir::with_prefix_in("buttonwood-simulation-", PARENT_DIRECTORY);
        let directory = directory.expect("a directory can be created");
        let root = Mutex::new(directory.path().join("deployment"));
        Self { directory, host_count: AtomicUsize::new(0), root, spec }
    }

    /// Places the nodes as `deploy generate` does.
    pub fn generate_on_hosts(spec: NetworkSpec) -> Self {
        let files = Self::new(spec.clone());
        build_topology(spec, None).generate(&files.get_root()).expect("the topology is valid");
        files
    }

    /// Puts each node on a host of its own, which has the node's name.
    pub fn generate(spec: NetworkSpec) -> Self {
        let files = Self::new(spec.clone());
        let locate_node = |node: NodeId| {
            let address = files.allocate_host_address();
            let has_public_api = matches!(node, NodeId::Gateway(_)) || node.get_chain().is_some();
            let public_address = has_public_api.then(|| format!("{address}:8000"));
            let addresses = NodeAddresses::new(format!("{address}:7000"), public_address);
            Ok(NodeLocation { addresses, host: Some(node.to_string()) })
        };
        generate_files(&files.get_root(), spec, None, locate_node).expect("the spec is valid");
        files
    }

    /// Only the simulated network resolves the address.
    pub fn allocate_host_address(&self) -> String {
        let index = self.host_count.fetch_add(1, Ordering::Relaxed);
        format!("127.0.{}.{}", 1 + index / 200, 1 + index % 200)
    }

    pub fn get_root(&self) -> PathBuf {
        self.root.lock().clone()
    }

    pub fn set_root(&self, root: PathBuf) {
        *self.root.lock() = root;
    }

    /// Copies `source` to `name` beside the operator's directory, over any earlier copy.
    pub fn copy_files(&self, source: &Path, name: &str) -> PathBuf {
        let copy = self.directory.path().join(name);
        copy_directory(source, &copy).expect("the directory can be copied");
        copy
    }

    pub fn open_deployment(&self) -> Deployment {
        Deployment::open(&self.get_root()).expect("the deployment can be read")
    }

    /// Copies the current bundle of `node` to the machine `machine_name`, and returns the path of
    /// the node's configuration there.
    pub fn install_bundle(&self, node: NodeId, machine_name: &str) -> PathBuf {
        let deployment = self.open_deployment();
        let host = deployment.get_host_name(node).expect("every node has a host");
        let bundle = deployment.get_bundle_directory(host);
        self.copy_files(&bundle, machine_name).join(
            deployment.get_config_path(node).strip_prefix(bundle).expect("it is in its bundle"),
        )
    }

    /// Adds `key` to the bundles of `holder`, and returns their nodes.
    pub fn add_signing_key(&self, holder: KeyHolder, key: &SecretKey) -> Vec<NodeId> {
        let path = self.directory.path().join(format!("{}.key", key.get_public_key()));
        create_key_file(&path, key).expect("the key is new");
        self.open_deployment().add_signing_key(holder, &path, true).expect("the holder has nodes").1
    }
}

impl Cluster {
    /// Returns the path of the chain's genesis in the bundle of the chain replica `node`.
    pub fn get_chain_genesis_path(&self, node: NodeId) -> PathBuf {
        let program = &self.programs[&self.get_machine(node)];
        let path = program.load_node().config.chain_genesis_file.expect("it is a chain replica");
        program.config_path.with_file_name("").join(path)
    }
}

fn copy_directory(source: &Path, destination: &Path) -> io::Result<()> {
    fs::create_dir_all(destination)?;
    for entry in fs::read_dir(source)? {
        let entry = entry?;
        let (path, copy) = (entry.path(), destination.join(entry.file_name()));
        match path.is_dir() {
            true => copy_directory(&path, &copy)?,
            false => drop(fs::copy(path, copy)?),
        }
    }
    Ok(())
}
