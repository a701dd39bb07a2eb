//! The files from which a node restores the registry and the records that followed the genesis.
//!
//! `registry.bin` is the operator's, and lies beside the file of node records. `learned.bin` is the
//! node's own, and holds what it has learned while running.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use buttonwood_node::MembershipUpdate;
use buttonwood_protocol::{Genesis, NetworkId, NodeId, Registry, SignedNodeRecord};
use buttonwood_runtime::Host;
use buttonwood_transport::RecordScope;

use crate::ConfigError;
use crate::ConfigErrorCode::Malformed;
use crate::addresses::remove_port;
use crate::files::{LEARNED, NODE_RECORDS, REGISTRY};
use crate::layout::REGISTRY_FILE;

pub const LEARNED_FILE: &str = "learned.bin";
/// An empty file, which exists once a recovery has replaced registry entries that the node held.
pub const DROPPED_ENTRIES_FILE: &str = "dropped-entries";

pub fn get_registry_path(node_records_path: &Path) -> PathBuf {
    get_network_file_path(node_records_path, REGISTRY_FILE)
}

/// Returns the path of the layout's file `name`, which lies beside the file of node records.
pub(crate) fn get_network_file_path(node_records_path: &Path, name: &str) -> PathBuf {
    node_records_path.with_file_name(Path::new(name).file_name().expect("it names a file"))
}

/// The file does not exist until the first update.
pub fn read_registry(path: &Path, genesis: &Genesis) -> Result<Registry, ConfigError> {
    read_registry_in(RecordScope::Network, path, genesis)
}

pub(crate) fn read_registry_in(
    scope: RecordScope,
    path: &Path,
    genesis: &Genesis,
) -> Result<Registry, ConfigError> {
    let refuse = |error| ConfigError::new(Malformed, path, error);
    let registry = match scope {
        RecordScope::Network => Registry::from_genesis(genesis),
        RecordScope::Chain(chain) => Registry::from_genesis_for_replica(genesis, chain),
    };
    let mut registry = registry.map_err(refuse)?;
    if let Some(entries) = REGISTRY.read_if_present::<Vec<_>>(path, registry.get_network())? {
        registry.apply_later_entries(&entries).map_err(refuse)?;
    }
    Ok(registry)
}

/// Returns the records in `scope`, and how many of the others have the host address of `node`.
pub(crate) fn read_records_in(
    scope: RecordScope,
    path: &Path,
    network: NetworkId,
    node: NodeId,
) -> Result<(Vec<SignedNodeRecord>, u64), ConfigError> {
    let (mut records, mut counts_by_host) = (Vec::new(), BTreeMap::<String, u64>::new());
    NODE_RECORDS.visit_items(path, network, |mut signed: SignedNodeRecord| {
        if scope.contains(signed.record.node) {
            return records.push(signed);
        }
        signed.record.address.truncate(remove_port(&signed.record.address).len());
        *counts_by_host.entry(signed.record.address).or_default() += 1;
    })?;
    let own = records.iter().find(|signed| signed.record.node == node);
    let local_count = own.and_then(|own| counts_by_host.remove(remove_port(&own.record.address)));
    Ok((records, local_count.unwrap_or(0)))
}

/// Returns nothing for a missing or damaged file: the node pulls its contents again.
pub fn read_learned(path: &Path, network: NetworkId) -> MembershipUpdate {
    let bytes = Host::real().get_file_system().read_file(path).ok().flatten().unwrap_or_default();
    LEARNED.decode(path, &bytes, Some(network)).map(|(_, learned)| learned).unwrap_or_default()
}

/// A file of `records` that predates a rotation of the operator's key has the retired key's signatures.
pub(crate) fn adopt_current_signatures(
    records: &mut [SignedNodeRecord],
    learned_records: &[SignedNodeRecord],
    registry: &Registry,
) {
    let learned_by_node =
        BTreeMap::from_iter(learned_records.iter().map(|signed| (signed.record.node, signed)));
    for signed in records {
        if let Some(&learned) = learned_by_node.get(&signed.record.node)
            && learned != signed
            && learned.record == signed.record
            && learned.is_signed_by_current_key(registry)
        {
            signed.signature = learned.signature;
        }
    }
}

pub fn write_learned(
    host: &Host,
    path: &Path,
    network: NetworkId,
    learned: &MembershipUpdate,
) -> Result<(), String> {
    let written =
        host.get_file_system().write_file_atomically(path, &LEARNED.encode(network, learned));
    written.map_err(|error| format!("cannot write {}: {error}", path.display()))
}
