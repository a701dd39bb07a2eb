//! Issues the records and credentials that replace a node, or all nodes of a dead host.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::PathBuf;

use buttonwood_node::FIRST_INCARNATION;
use buttonwood_protocol::{NodeId, NodeRecord, SecretKey, SignedNodeRecord};
use futures::future::join_all;
use rayon::prelude::*;

use crate::addresses::{join_port, parse_port, remove_port};
use crate::error::{IoContext, refuse_change, refuse_spec};
use crate::files::{
    FORMER_ADDRESSES, PUBLIC_MODE, create_directory, generate_key, get_parent, remove_path,
    replace_file, replace_key_file, sync_parent_directory,
};
use crate::layout;
use crate::placement::{Placement, PlacementEditor};
use crate::predecessors::read_former_addresses;
use crate::topology::check_name;
use crate::{Deployment, DeploymentError, HostAddresses, NodeAddresses, NodeConfig, Operator};

/// In a bundle. Has a file `NODE.INCARNATION` for each replica that a member ran at a former address
/// of the host.
const STRANDED_DIRECTORY: &str = "stranded";
/// In a bundle. Has the addresses with which the host was last replaced, which identify a repeated command.
const REPLACEMENT_FILE: &str = "last-replacement";

/// Returns whether the node of `record` is reached at the host name or IP address `host`.
pub(crate) fn is_at_host(record: &NodeRecord, host: &str) -> bool {
    remove_port(&record.address).eq_ignore_ascii_case(remove_port(&join_port(host, 0)))
}

fn format_addresses(
    HostAddresses { address, public_address, listen_address }: &HostAddresses,
) -> String {
    let public_address = public_address.as_ref().unwrap_or(address);
    let listen_address = listen_address.map_or_else(String::new, |address| address.to_string());
    format!("address={address}\npublic_address={public_address}\nlisten_address={listen_address}\n")
}

impl Operator {
    /// Returns whether `old_host` has been renamed to `new_host` with these `addresses`. Fails if both
    /// names are equal and a replacement runs at `addresses`: new credentials would shut it out after a
    /// repeated command, and unchanged ones would be on two machines after a second move.
    pub async fn has_replaced_host(
        &self,
        old_host: &str,
        new_host: &str,
        addresses: &HostAddresses,
    ) -> Result<bool, DeploymentError> {
        if old_host != new_host {
            return Ok(self.deployment.has_renamed_host(old_host, new_host, addresses));
        }
        let path = self.deployment.get_bundle_directory(new_host).join(REPLACEMENT_FILE);
        let nodes = self.deployment.list_host_nodes(new_host).unwrap_or_default();
        let replies = join_all(nodes.into_iter().map(|node| self.fetch_held_keys(node)));
        if fs::read_to_string(path).is_ok_and(|text| text == format_addresses(addresses))
            && replies.await.iter().any(Option::is_some)
        {
            return Err(refuse_change(format!(
                "host {old_host} has been replaced at {} already and runs there, so its bundle is \
                 unchanged; to move it to another machine, stop it first or pass a new --name",
                addresses.address
            )));
        }
        Ok(false)
    }

    /// Returns whether a process that one of `nodes` has replaced accepts connections, at a former address
    /// or at the present one.
    pub async fn probe_predecessors(&self, nodes: &[NodeId]) -> Result<bool, DeploymentError> {
        let path = self.deployment.get_root().join(layout::FORMER_ADDRESSES_FILE);
        let mut addresses = read_former_addresses(&path, self.deployment.get_network_id())?;
        addresses.retain(|(node, _)| nodes.contains(node));
        let mut present_addresses = BTreeSet::new();
        for &node in nodes {
            present_addresses.insert((node, self.deployment.get_record(node)?.record.address));
        }
        let probes = addresses.union(&present_addresses).map(async |entry @ (node, address)| {
            self.probe_address(address).await.is_ok()
                && !(present_addresses.contains(entry)
                    && self.fetch_held_keys(*node).await.is_some())
        });
        Ok(join_all(probes).await.contains(&true))
    }
}

impl Deployment {
    /// Turns the bundle of `old_host` into that of `new_host`, which may be the same name. Each node
    /// keeps its ports, and gets a new credential and a record with a higher incarnation. If
    /// interrupted, it can be repeated. Returns the changed deployment.
    pub fn replace_host(
        &self,
        old_host: &str,
        new_host: &str,
        addresses: &HostAddresses,
    ) -> Result<Self, DeploymentError> {
        self.replace_host_with_floors(old_host, new_host, addresses, &BTreeMap::new())
    }

    /// As [`Self::replace_host`], but each node in `floors` gets at least that incarnation.
    pub fn replace_host_with_floors(
        &self,
        old_host: &str,
        new_host: &str,
        addresses: &HostAddresses,
        floors: &BTreeMap<NodeId, u64>,
    ) -> Result<Self, DeploymentError> {
        let (deployment, _lock) = self.lock_and_reopen()?;
        let mut editor = PlacementEditor::open_existing(&deployment)?;
        let deployment = Self::open(deployment.get_root())?;
        if !deployment.has_renamed_host(old_host, new_host, addresses) {
            deployment.rewrite_bundle(old_host, new_host, addresses, floors, editor.as_mut())?;
        }
        editor.map_or(Ok(()), |mut editor| {
            editor.enroll_replacement(old_host, new_host, addresses)
        })?;
        Self::open(deployment.get_root())
    }

    fn rewrite_bundle(
        &self,
        old_host: &str,
        new_host: &str,
        addresses: &HostAddresses,
        floors: &BTreeMap<NodeId, u64>,
        editor: Option<&mut PlacementEditor>,
    ) -> Result<(), DeploymentError> {
        let nodes = self.list_host_nodes(old_host)?;
        check_name("name", new_host).and(addresses.validate()).map_err(refuse_spec)?;
        let new_directory = self.get_bundle_directory(new_host);
        if new_host != old_host && new_directory.exists() {
            return Err(refuse_spec(format!("there already is a host {new_host:?}")));
        }
        self.check_address_is_free(addresses, &nodes)?;
        editor.map_or(Ok(()), |editor| editor.revoke_enrollment(old_host))?;
        self.mark_stranded_replicas(old_host, &nodes)?;
        let mut replacements = Vec::new();
        for node in nodes {
            let config = NodeConfig::read(&self.get_config_path(node))?;
            let get_port = |address: Option<String>| parse_port(&address?).ok();
            let addresses = addresses.add_ports(
                node,
                parse_port(&config.listen_address).map_err(refuse_spec)?,
                get_port(config.public_listen_address),
                get_port(config.monitoring_listen_address),
            );
            replacements.push((node, Some(addresses)));
        }
        self.issue_replacements(replacements, floors)?;
        self.write_prometheus_targets()?;
        let old_directory = self.get_bundle_directory(old_host);
        remove_path(&old_directory.join(layout::REMOVED_CONFIG_FILE))?;
        let text = format_addresses(addresses);
        replace_file(&old_directory.join(REPLACEMENT_FILE), text.as_bytes(), PUBLIC_MODE)?;
        fs::rename(&old_directory, &new_directory).with_path("rename", &old_directory)?;
        sync_parent_directory(&new_directory)
    }

    /// The rename is the last step of [`Self::rewrite_bundle`].
    fn has_renamed_host(&self, old_host: &str, new_host: &str, addresses: &HostAddresses) -> bool {
        let is_moved = |node: &NodeId| {
            self.get_record(*node).is_ok_and(|SignedNodeRecord { record, .. }| {
                record.incarnation > FIRST_INCARNATION && is_at_host(&record, &addresses.address)
            })
        };
        // Release 0.2.0 wrote no such file.
        let saved = fs::read_to_string(self.get_bundle_directory(new_host).join(REPLACEMENT_FILE));
        self.list_host_nodes(old_host).is_err()
            && saved.ok().is_none_or(|text| text == format_addresses(addresses))
            && self.list_host_nodes(new_host).is_ok_and(|nodes| nodes.iter().all(is_moved))
    }

    fn get_stranded_path(&self, host: &str, record: &NodeRecord) -> PathBuf {
        let name = format!("{}.{}", record.node, record.incarnation);
        self.get_bundle_directory(host).join(STRANDED_DIRECTORY).join(name)
    }

    /// Lists the records of the replicas that members run themselves.
    fn list_member_records(&self) -> Vec<NodeRecord> {
        let own_nodes = BTreeSet::from_iter(self.list_nodes());
        let records = self.list_records().into_iter().map(|signed| signed.record);
        records
            .filter(|record| record.node.get_chain().is_some() && !own_nodes.contains(&record.node))
            .collect()
    }

    /// The operator lacks the keys of a replica that is in no bundle, and so cannot move it.
    fn mark_stranded_replicas(&self, host: &str, nodes: &[NodeId]) -> Result<(), DeploymentError> {
        let Some(&node) = nodes.first() else { return Ok(()) };
        let address = self.get_record(node)?.record.address;
        for record in self.list_member_records() {
            if is_at_host(&record, remove_port(&address)) {
                let path = self.get_stranded_path(host, &record);
                create_directory(get_parent(&path))?;
                replace_file(&path, &[], PUBLIC_MODE)?;
            }
        }
        Ok(())
    }

    /// Returns the members' replicas that ran on a machine that `host` has replaced, and have not
    /// been replaced themselves.
    pub fn list_stranded_replicas(&self, host: &str) -> Vec<NodeId> {
        let records = self.list_member_records().into_iter();
        let stranded = records.filter(|record| self.get_stranded_path(host, record).exists());
        stranded.map(|record| record.node).collect()
    }

    /// Gives `node` a record with a higher incarnation, a new credential and, optionally, new
    /// `addresses`. Its data directory is left as it is. If interrupted, it can be repeated.
    pub fn issue_replacement(
        &self,
        node: NodeId,
        addresses: Option<NodeAddresses>,
    ) -> Result<SignedNodeRecord, DeploymentError> {
        self.issue_replacements(vec![(node, addresses)], &BTreeMap::new())?;
        self.get_record(node)
    }

    /// Signs the records again that a rotation by release 0.1.0 has left under the retired key. A node that
    /// lacks one accepts it from no other node. Returns the changed deployment.
    pub fn renew_record_signatures(&self) -> Result<Self, DeploymentError> {
        let registry = self.read_registry()?;
        if self.list_records().iter().all(|signed| signed.is_signed_by_current_key(&registry)) {
            return Ok(self.clone());
        }
        let (deployment, _lock) = self.lock_and_reopen()?;
        let (network, (key, _)) =
            (deployment.get_network_id(), deployment.read_current_operator_key()?);
        let records = deployment.list_records().into_iter();
        deployment
            .insert_records(records.map(|signed| signed.record.sign(network, &key)).collect())?;
        Self::open(deployment.get_root())
    }

    /// Also returns the key's index.
    pub(crate) fn read_current_operator_key(&self) -> Result<(SecretKey, usize), DeploymentError> {
        let operator_key = self.read_operator_key()?;
        let registry = self.read_registry()?;
        if operator_key.get_public_key() != registry.get_operator_key() {
            return Err(refuse_change(format!(
                "{} is not the operator's current key {}; `buttonwood operator publish` completes an \
                 interrupted rotation",
                layout::OPERATOR_KEY_FILE,
                registry.get_operator_key()
            )));
        }
        Ok((operator_key, registry.get_operator_key_index()))
    }

    fn issue_replacements(
        &self,
        replacements: Vec<(NodeId, Option<NodeAddresses>)>,
        floors: &BTreeMap<NodeId, u64>,
    ) -> Result<(), DeploymentError> {
        let (operator_key, key_index) = self.read_current_operator_key()?;
        self.save_former_addresses(&replacements)?;
        let standby_incarnations = Placement::read(self)?.unwrap_or_default().last_incarnations;
        let new_records = replacements.into_par_iter().map(|(node, addresses)| {
            let mut previous = self.get_record(node)?.record;
            previous.incarnation =
                previous.incarnation.max(standby_incarnations.get(&node).copied().unwrap_or(0));
            let mut record = self.write_replacement(&previous, key_index, addresses)?;
            record.incarnation = record.incarnation.max(floors.get(&node).copied().unwrap_or(0));
            Ok(record.sign(self.get_network_id(), &operator_key))
        });
        self.insert_records(new_records.collect::<Result<_, DeploymentError>>()?)
    }

    /// Adds each address that `replacements` give up to the file from which they fence the old processes.
    fn save_former_addresses(
        &self,
        replacements: &[(NodeId, Option<NodeAddresses>)],
    ) -> Result<(), DeploymentError> {
        let (name, network) = (layout::FORMER_ADDRESSES_FILE, self.get_network_id());
        let mut former_addresses = read_former_addresses(&self.get_root().join(name), network)?;
        for (node, addresses) in replacements {
            let address = self.get_record(*node)?.record.address;
            if !address.is_empty() && addresses.as_ref().is_some_and(|new| new.address != address) {
                former_addresses.insert((*node, address));
            }
        }
        if former_addresses.is_empty() {
            return Ok(());
        }
        self.write_network_file(name, &FORMER_ADDRESSES.encode(network, &former_addresses))
    }

    /// Writes the files of the node that replaces `previous`, and returns its record.
    fn write_replacement(
        &self,
        previous: &NodeRecord,
        key_index: usize,
        addresses: Option<NodeAddresses>,
    ) -> Result<NodeRecord, DeploymentError> {
        let (node, credential) = (previous.node, generate_key());
        let mut record = NodeRecord {
            incarnation: previous.compute_next_incarnation(key_index),
            credential: credential.get_public_key(),
            ..previous.clone()
        };
        if let Some(addresses) = addresses {
            addresses.validate(node).map_err(refuse_spec)?;
            self.set_listen_addresses(node, addresses.clone())?;
            (record.address, record.public_address) = (addresses.address, addresses.public_address);
        }
        let path = self.get_node_directory(node).join(layout::CREDENTIAL_FILE);
        replace_key_file(&path, &credential)?;
        Ok(record)
    }

    pub(crate) fn set_listen_addresses(
        &self,
        node: NodeId,
        addresses: NodeAddresses,
    ) -> Result<(), DeploymentError> {
        self.edit_config(node, |config| {
            let was_exposed = config.has_exposed_api();
            config.listen_address = addresses.listen_address;
            config.public_listen_address = addresses.public_listen_address;
            config.monitoring_listen_address = addresses.monitoring_address;
            // The clients of an exposed port keep the scheme of their URLs.
            if !was_exposed {
                config.enable_default_tls();
            }
        })
    }

    /// Two hosts at one address could hold two replicas of a group.
    fn check_address_is_free(
        &self,
        addresses: &HostAddresses,
        replaced_nodes: &[NodeId],
    ) -> Result<(), DeploymentError> {
        let address = &addresses.address;
        let registry = self.read_registry()?;
        for node in self.list_nodes().into_iter().filter(|node| !registry.is_removed_checker(*node))
        {
            if is_at_host(&self.get_record(node)?.record, address)
                && !replaced_nodes.contains(&node)
            {
                return Err(refuse_spec(format!("address {address:?} is that of {node}")));
            }
        }
        Ok(())
    }
}
