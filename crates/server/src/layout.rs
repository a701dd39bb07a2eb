//! The paths below a deployment's root, and then below a node's directory.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::{fs, io};

use buttonwood_protocol::{ChainId, NodeId, PublicKey};

use crate::DeploymentError;
use crate::error::IoContext;

pub const DIRECTORIES: [&str; 4] =
    ["operator", NETWORK_DIRECTORY, NODES_DIRECTORY, HOSTS_DIRECTORY];
pub const NETWORK_DIRECTORY: &str = "network";
pub const NODES_DIRECTORY: &str = "nodes";
/// In a bundle: the directories of the replicas whose data the host copies before they move to it.
pub const INCOMING_DIRECTORY: &str = "incoming";
/// Holds each host's bundle, which has a `network` and a `nodes` directory of its own.
pub const HOSTS_DIRECTORY: &str = "hosts";
pub const GENESIS_FILE: &str = "network/genesis.bin";
pub const NODE_RECORDS_FILE: &str = "network/node-records.bin";
/// In a layout: the records of replacements that may not start yet. No node reads it.
pub const WITHHELD_RECORDS_FILE: &str = "network/withheld-records.bin";
pub const REGISTRY_FILE: &str = "network/registry.bin";
pub const FORMER_ADDRESSES_FILE: &str = "network/former-addresses.bin";
pub const PROMETHEUS_TARGETS_FILE: &str = "operator/prometheus-targets.json";
pub const OPERATOR_KEY_FILE: &str = "operator/operator.key";
pub const OPERATOR_CREDENTIAL_FILE: &str = "operator/credential.key";
pub const TOKEN_AUTHORITY_KEY_FILE: &str = "operator/token-authority.key";
pub const LOCK_FILE: &str = "operator/operator.lock";
/// Exists until every Raft group has been initialized.
pub const UNINITIALIZED_MARKER: &str = "operator/uninitialized";
/// Holds the format version whose finalization has begun. Only the operator's and a member's directory have it.
pub const FORMAT_VERSION_FILE: &str = "format-version";
/// Exists in a member's directory once `member init` has initialized its chain.
pub const INITIALIZED_CHAIN_MARKER: &str = "initialized";
/// In a bundle: the configuration of its last removed checker, which keeps the host's addresses known
/// when it has no other node.
pub const REMOVED_CONFIG_FILE: &str = "removed-checker.toml";

pub const ROOT_FROM_NODE_DIRECTORY: &str = "../..";
pub const CONFIG_FILE: &str = "node.toml";
pub const CREDENTIAL_FILE: &str = "credential.key";
pub const SIGNING_KEY_FILE: &str = "signing.key";
pub const OBJECT_STORE_CREDENTIAL_FILE: &str = "object-store.key";
pub const DATA_DIRECTORY: &str = "data";
pub const LOG_FILE: &str = "node.log";
/// A supervisor restarts a node when the controller changes this file.
pub const GENERATION_FILE: &str = "generation";
/// Holds the index of the replica that the controller has chosen as the sequencer, or nothing.
pub const PREFERRED_LEADER_FILE: &str = "preferred-leader";

pub fn get_chain_genesis_file(chain: ChainId) -> String {
    format!("network/chain-{chain}-genesis.bin")
}

pub fn get_added_key_file(key: PublicKey) -> String {
    format!("signing-{key}.key")
}

pub fn get_bundle_directory(root: &Path, host: &str) -> PathBuf {
    root.join(HOSTS_DIRECTORY).join(host)
}

/// Returns the directory that holds `network` and `nodes` for the nodes of `host`.
pub fn get_host_root(root: &Path, host: Option<&str>) -> PathBuf {
    host.map_or_else(|| root.to_owned(), |host| get_bundle_directory(root, host))
}

pub fn get_node_directory(root: &Path, node: NodeId) -> PathBuf {
    root.join(NODES_DIRECTORY).join(node.to_string())
}

pub fn list_names(directory: &Path) -> io::Result<Vec<String>> {
    let entries = fs::read_dir(directory)?;
    entries.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
}

/// Returns the nodes that have a configuration file in `directory`.
pub fn list_node_directories(directory: &Path) -> Result<BTreeSet<NodeId>, DeploymentError> {
    let nodes = list_names(directory).with_path("list", directory)?.into_iter();
    let has_config = |node: &NodeId| directory.join(node.to_string()).join(CONFIG_FILE).exists();
    Ok(nodes.filter_map(|name| name.parse().ok()).filter(has_config).collect())
}
