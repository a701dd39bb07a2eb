//! The operator's directory and each machine's copy of its bundle. They are real files, which no
//! simulated disk fault reaches. What a node writes is on its simulated disk.

use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::{fs, io};

use buttonwood_deployment::{
    Deployment, NetworkSpec, NodeAddresses, NodeLocation, create_key_file, generate_files,
};
use buttonwood_protocol::{KeyHolder, NodeId, SecretKey};
use tempfile::TempDir;

/// A run syncs hundreds of these files, so they are in memory where that is standard.
const PARENT_DIRECTORY: &str = if cfg!(target_os = "linux") { "/dev/shm" } else { "/tmp" };

pub(crate) struct DeploymentFiles {
    directory: TempDir,
    host_count: AtomicUsize,
}

impl DeploymentFiles {
    /// Puts each node on a host of its own, which has the node's name.
    pub fn generate(spec: NetworkSpec) -> Self {
        let directory = TempDir::with_prefix_in("buttonwood-simulation-", PARENT_DIRECTORY);
        let directory = directory.expect("a directory can be created");
        let files = Self { directory, host_count: AtomicUsize::new(0) };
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

    fn get_root(&self) -> PathBuf {
        self.directory.path().join("deployment")
    }

    pub fn open_deployment(&self) -> Deployment {
        Deployment::open(&self.get_root()).expect("the deployment can be read")
    }

    /// Copies the current bundle of `node` to the machine `machine_name`, and returns the path of
    /// the node's configuration there.
    pub fn install_bundle(&self, node: NodeId, machine_name: &str) -> PathBuf {
        let (deployment, copy) = (self.open_deployment(), self.directory.path().join(machine_name));
        let host = deployment.get_host_name(node).expect("every node has a host");
        let bundle = deployment.get_bundle_directory(host);
        copy_directory(&bundle, &copy).expect("the bundle can be copied");
        copy.join(
            deployment.get_config_path(node).strip_prefix(bundle).expect("it is in its bundle"),
        )
    }

    /// Adds `key` to the bundles of `holder`, and returns their nodes.
    pub fn add_signing_key(&self, holder: KeyHolder, key: &SecretKey) -> Vec<NodeId> {
        let path = self.directory.path().join(format!("{}.key", key.get_public_key()));
        create_key_file(&path, key).expect("the key is new");
        self.open_deployment().add_signing_key(holder, &path).expect("the holder has nodes").1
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
