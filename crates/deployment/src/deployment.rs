//! [`Deployment`]: the directory of a generated network, and its public files.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use buttonwood_protocol::{
    Genesis, NetworkId, NodeId, Registry, RegistryVersion, SecretKey, SignedNodeRecord,
};
use buttonwood_runtime::LockedFile;
use buttonwood_transport::RecordScope;
use parking_lot::Mutex;

use crate::error::{IoContext, refuse_spec};
use crate::files::{
    NODE_RECORDS, PUBLIC_MODE, REGISTRY, lock_file, replace_file, sync_parent_directory,
};
use crate::layout::{self, list_names, list_node_directories};
use crate::loaded_node::read_genesis;
use crate::membership_files::read_registry;
use crate::upgrade::read_finalized_version;
use crate::{DeploymentError, LoadedNode, NodeConfig, read_key_file};

/// Returns the nodes in each bundle. A copy of the deployment may lack the bundles.
fn read_hosts(root: &Path) -> Result<BTreeMap<String, BTreeSet<NodeId>>, DeploymentError> {
    let directory = root.join(layout::HOSTS_DIRECTORY);
    let names = match list_names(&directory) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
        result => result.with_path("list", &directory)?,
    };
    let bundles =
        names.into_iter().map(|name| (directory.join(&name).join(layout::NODES_DIRECTORY), name));
    let bundles = bundles.filter(|(nodes_directory, _)| nodes_directory.is_dir());
    bundles
        .map(|(nodes_directory, name)| Ok((name, list_node_directories(&nodes_directory)?)))
        .collect()
}

fn read_records(
    root: &Path,
    network: NetworkId,
) -> Result<BTreeMap<NodeId, SignedNodeRecord>, DeploymentError> {
    let (_, records): (_, Vec<SignedNodeRecord>) =
        NODE_RECORDS.read(&root.join(layout::NODE_RECORDS_FILE), Some(network))?;
    Ok(records.into_iter().map(|signed| (signed.record.node, signed)).collect())
}

/// Clones share the node records.
#[derive(Clone)]
pub struct Deployment {
    root: PathBuf,
    network: NetworkId,
    genesis: Arc<Genesis>,
    hosts: Arc<BTreeMap<String, BTreeSet<NodeId>>>,
    records: Arc<Mutex<BTreeMap<NodeId, SignedNodeRecord>>>,
    /// Increases with each change of `records`, under their lock.
    records_version: Arc<AtomicU64>,
}

impl Deployment {
    /// Returns whether `root` holds a completely generated network.
    pub fn exists(root: &Path) -> bool {
        root.join(layout::GENESIS_FILE).exists()
    }

    /// Removes what an interrupted generation left in `root`. Leaves a complete network alone.
    pub fn remove_incomplete(root: &Path) -> Result<(), DeploymentError> {
        // The first file that a generation writes shows that the directories are its own.
        if Self::exists(root) || !root.join(layout::UNINITIALIZED_MARKER).exists() {
            return Ok(());
        }
        for directory in layout::DIRECTORIES.map(|name| root.join(name)).iter().rev() {
            match fs::remove_dir_all(directory) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                result => result.with_path("remove", directory)?,
            }
        }
        Ok(())
    }

    /// Reads only public files.
    pub fn open(root: &Path) -> Result<Self, DeploymentError> {
        let root = std::path::absolute(root).with_path("resolve", root)?;
        read_finalized_version(&root)?;
        let genesis = read_genesis(&root.join(layout::GENESIS_FILE), None)?;
        let network = genesis.compute_network_id();
        let records = read_records(&root, network)?;
        Ok(Self {
            hosts: Arc::new(read_hosts(&root)?),
            root,
            network,
            genesis: Arc::new(genesis),
            records: Arc::new(Mutex::new(records)),
            records_version: Arc::default(),
        })
    }

    /// Adopts the records that another process has issued, such as the controller for a rebuilt node.
    pub(crate) fn reload_records(&self) -> Result<(), DeploymentError> {
        let mut records = self.records.lock();
        *records = read_records(&self.root, self.network)?;
        self.records_version.fetch_add(1, Ordering::SeqCst);
        Ok(())
    }

    pub(crate) fn get_records_version(&self) -> u64 {
        self.records_version.load(Ordering::SeqCst)
    }

    /// Excludes the operator's other changes until the file is dropped. Returns the deployment read
    /// anew, because the previous holder of the lock may have changed the records.
    pub(crate) fn lock_and_reopen(&self) -> Result<(Self, LockedFile), DeploymentError> {
        let path = self.root.join(layout::LOCK_FILE);
        let lock = lock_file(File::create(&path), &path)?;
        Ok((Self::open(&self.root)?, lock))
    }

    pub fn get_root(&self) -> &Path {
        &self.root
    }

    pub fn get_network_id(&self) -> NetworkId {
        self.network
    }

    pub fn get_genesis(&self) -> &Genesis {
        &self.genesis
    }

    pub fn get_chain_count(&self) -> u32 {
        self.genesis.chains.len() as u32
    }

    /// Returns every node that the operator runs as a process. A replica of an admitted chain
    /// counts only if it is in a host's bundle.
    pub fn list_nodes(&self) -> Vec<NodeId> {
        let is_operated = |node: &NodeId| match node.get_chain() {
            Some(chain) => chain.0 < self.get_chain_count() || self.get_host_name(*node).is_some(),
            None => true,
        };
        let records = self.records.lock();
        let nodes = records.iter().filter(|(_, signed)| !signed.record.address.is_empty());
        nodes.map(|(node, _)| *node).filter(is_operated).collect()
    }

    pub fn list_records(&self) -> Vec<SignedNodeRecord> {
        self.records.lock().values().cloned().collect()
    }

    pub(crate) fn list_records_in(&self, scope: RecordScope) -> Vec<SignedNodeRecord> {
        scope.select_records(&self.records.lock()).cloned().collect()
    }

    pub fn get_record(&self, node: NodeId) -> Result<SignedNodeRecord, DeploymentError> {
        self.records.lock().get(&node).cloned().ok_or(DeploymentError::UnknownNode(node))
    }

    /// Returns the URL of the public API of a gateway or chain replica. Its scheme is `https` if the
    /// node's configuration file in this deployment enables TLS.
    pub fn get_public_url(&self, node: NodeId) -> Option<String> {
        let address = self.get_record(node).ok()?.record.public_address?;
        let config = NodeConfig::read(&self.get_config_path(node)).ok();
        let serves_tls =
            config.and_then(|config| config.gateway).is_some_and(|api| api.serves_tls());
        let scheme = if serves_tls { "https" } else { "http" };
        Some(format!("{scheme}://{address}"))
    }

    /// By gateway index.
    pub fn list_gateway_urls(&self) -> Vec<String> {
        let gateways =
            self.list_nodes().into_iter().filter(|node| matches!(node, NodeId::Gateway(_)));
        gateways.filter_map(|node| self.get_public_url(node)).collect()
    }

    pub fn list_hosts(&self) -> Vec<String> {
        self.hosts.keys().cloned().collect()
    }

    pub fn list_host_nodes(&self, host: &str) -> Result<Vec<NodeId>, DeploymentError> {
        let nodes = self.hosts.get(host).ok_or_else(|| DeploymentError::UnknownHost {
            name: host.to_owned(),
            known_names: self.list_hosts(),
        })?;
        Ok(nodes.iter().copied().collect())
    }

    /// Returns `None` for a node that is in no host's bundle.
    pub fn get_host_name(&self, node: NodeId) -> Option<&str> {
        self.hosts.iter().find(|(_, nodes)| nodes.contains(&node)).map(|(name, _)| name.as_str())
    }

    /// Returns every node that is in a bundle, with its host.
    pub(crate) fn map_nodes_to_hosts(&self) -> BTreeMap<NodeId, Option<String>> {
        let hosts = self.hosts.iter();
        hosts
            .flat_map(|(host, nodes)| nodes.iter().map(|node| (*node, Some(host.clone()))))
            .collect()
    }

    pub fn get_bundle_directory(&self, host: &str) -> PathBuf {
        layout::get_bundle_directory(&self.root, host)
    }

    pub fn get_node_directory(&self, node: NodeId) -> PathBuf {
        layout::get_node_directory(
            &layout::get_host_root(&self.root, self.get_host_name(node)),
            node,
        )
    }

    pub fn get_config_path(&self, node: NodeId) -> PathBuf {
        self.get_node_directory(node).join(layout::CONFIG_FILE)
    }

    /// Returns the generated location of a replica's data. It exists from the replica's first start.
    pub fn get_data_directory(&self, node: NodeId) -> PathBuf {
        self.get_node_directory(node).join(layout::DATA_DIRECTORY)
    }

    pub fn get_log_path(&self, node: NodeId) -> PathBuf {
        self.get_node_directory(node).join(layout::LOG_FILE)
    }

    /// Returns the node's configuration with its secrets.
    pub fn load_node(&self, node: NodeId) -> Result<LoadedNode, DeploymentError> {
        Ok(LoadedNode::load(&self.get_config_path(node))?)
    }

    /// Returns the registry as the last operator command saw it.
    pub fn read_registry(&self) -> Result<Registry, DeploymentError> {
        Ok(read_registry(&self.get_root().join(layout::REGISTRY_FILE), self.get_genesis())?)
    }

    pub(crate) fn write_registry(&self, registry: &Registry) -> Result<(), DeploymentError> {
        let entries = registry.get_entries_after(RegistryVersion(0));
        self.write_network_file(
            layout::REGISTRY_FILE,
            &REGISTRY.encode(self.get_network_id(), &entries),
        )
    }

    /// Returns the key that signs node records and registry updates.
    pub fn read_operator_key(&self) -> Result<SecretKey, DeploymentError> {
        Ok(read_key_file(&self.root.join(layout::OPERATOR_KEY_FILE))?)
    }

    /// Rewrites a node's configuration file, without its comments. The node reads it when it starts.
    pub fn edit_config(
        &self,
        node: NodeId,
        edit: impl FnOnce(&mut NodeConfig),
    ) -> Result<(), DeploymentError> {
        let path = self.get_config_path(node);
        let mut config = NodeConfig::read(&path)?;
        edit(&mut config);
        config.validate(&path)?;
        replace_file(&path, config.to_toml().map_err(refuse_spec)?.as_bytes(), PUBLIC_MODE)
    }

    /// Adds `new_records`, each in place of its node's earlier one.
    pub(crate) fn insert_records(
        &self,
        new_records: Vec<SignedNodeRecord>,
    ) -> Result<(), DeploymentError> {
        let mut records = self.records.lock();
        records.extend(new_records.into_iter().map(|signed| (signed.record.node, signed)));
        self.records_version.fetch_add(1, Ordering::SeqCst);
        let bytes = NODE_RECORDS.encode(self.network, &Vec::from_iter(records.values()));
        self.write_network_file(layout::NODE_RECORDS_FILE, &bytes)
    }

    /// Writes the operator's file first, so that no bundle has an entry that it lacks.
    pub(crate) fn write_network_file(
        &self,
        name: &str,
        bytes: &[u8],
    ) -> Result<(), DeploymentError> {
        let bundles = self.hosts.keys().map(|host| self.get_bundle_directory(host));
        [self.root.clone()]
            .into_iter()
            .chain(bundles)
            .try_for_each(|root| replace_file(&root.join(name), bytes, PUBLIC_MODE))
    }

    /// Returns whether every Raft group has been initialized. From then on, a group whose disks are
    /// all empty is never initialized again.
    pub fn is_initialized(&self) -> bool {
        !self.root.join(layout::UNINITIALIZED_MARKER).exists()
    }

    pub(crate) fn mark_initialized(&self) -> Result<(), DeploymentError> {
        let path = self.root.join(layout::UNINITIALIZED_MARKER);
        fs::remove_file(&path).with_path("remove", &path)?;
        sync_parent_directory(&path)
    }
}
