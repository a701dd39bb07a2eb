//! Issues the records and credentials that replace a node, or all nodes of a dead host.

use std::fs;

use buttonwood_protocol::{NodeId, NodeRecord, SignedNodeRecord};
use rayon::prelude::*;

use crate::addresses::{join_port, parse_port, remove_port};
use crate::error::{IoContext, refuse_spec};
use crate::files::{generate_key, replace_key_file, sync_parent_directory};
use crate::layout;
use crate::topology::check_name;
use crate::{Deployment, DeploymentError, HostAddresses, NodeAddresses, NodeConfig};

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
        let (deployment, _lock) = self.lock_and_reopen()?;
        let nodes = deployment.list_host_nodes(old_host)?;
        check_name("name", new_host).and(addresses.validate()).map_err(refuse_spec)?;
        let new_directory = deployment.get_bundle_directory(new_host);
        if new_host != old_host && new_directory.exists() {
            return Err(refuse_spec(format!("there already is a host {new_host:?}")));
        }
        deployment.check_address_is_free(addresses, &nodes)?;
        let mut replacements = Vec::new();
        for node in nodes {
            let config = NodeConfig::read(&deployment.get_config_path(node))?;
            let get_port = |address: Option<String>| parse_port(&address?).ok();
            let addresses = addresses.add_ports(
                node,
                parse_port(&config.listen_address).map_err(refuse_spec)?,
                get_port(config.public_listen_address),
                get_port(config.monitoring_listen_address),
            );
            replacements.push((node, Some(addresses)));
        }
        deployment.issue_replacements(replacements)?;
        deployment.write_prometheus_targets()?;
        let old_directory = deployment.get_bundle_directory(old_host);
        fs::rename(&old_directory, &new_directory).with_path("rename", &old_directory)?;
        sync_parent_directory(&new_directory)?;
        Self::open(deployment.get_root())
    }

    /// Gives `node` a record with a higher incarnation, a new credential and, optionally, new
    /// `addresses`. Its data directory is left as it is. If interrupted, it can be repeated.
    pub fn issue_replacement(
        &self,
        node: NodeId,
        addresses: Option<NodeAddresses>,
    ) -> Result<SignedNodeRecord, DeploymentError> {
        self.issue_replacements(vec![(node, addresses)])?;
        self.get_record(node)
    }

    fn issue_replacements(
        &self,
        replacements: Vec<(NodeId, Option<NodeAddresses>)>,
    ) -> Result<(), DeploymentError> {
        let operator_key = self.read_operator_key()?;
        let key_index = self.read_registry()?.get_operator_key_index();
        let new_records = replacements.into_par_iter().map(|(node, addresses)| {
            let previous = self.get_record(node)?;
            let record = self.write_replacement(&previous.record, key_index, addresses)?;
            Ok(record.sign(self.get_network_id(), &operator_key))
        });
        self.insert_records(new_records.collect::<Result<_, DeploymentError>>()?)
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
            (record.address, record.public_address) = (addresses.address, addresses.public_address);
            self.edit_config(node, |config| {
                let was_exposed = config.has_exposed_api();
                config.listen_address = addresses.listen_address;
                config.public_listen_address = addresses.public_listen_address;
                config.monitoring_listen_address = addresses.monitoring_address;
                // The clients of an exposed port keep the scheme of their URLs.
                if !was_exposed {
                    config.enable_default_tls();
                }
            })?;
        }
        let path = self.get_node_directory(node).join(layout::CREDENTIAL_FILE);
        replace_key_file(&path, &credential)?;
        Ok(record)
    }

    /// Two hosts at one address could hold two replicas of a group.
    fn check_address_is_free(
        &self,
        addresses: &HostAddresses,
        replaced_nodes: &[NodeId],
    ) -> Result<(), DeploymentError> {
        let new_address = join_port(&addresses.address, 0);
        for record in self.list_records().into_iter().map(|signed| signed.record) {
            if remove_port(&record.address).eq_ignore_ascii_case(remove_port(&new_address))
                && !replaced_nodes.contains(&record.node)
            {
                let (node, address) = (record.node, &addresses.address);
                return Err(refuse_spec(format!("address {address:?} is that of {node}")));
            }
        }
        Ok(())
    }
}
