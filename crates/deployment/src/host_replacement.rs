//! Moves the nodes of a dead host to a new one.

use std::fs;

use buttonwood_protocol::NodeId;

use crate::error::IoContext;
use crate::files::sync_parent_directory;
use crate::generate::refuse_spec;
use crate::host_spec::{check_name, join_port};
use crate::spec::parse_port;
use crate::{Deployment, DeploymentError, HostAddresses, NodeConfig};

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

    /// Two hosts at one address could hold two replicas of a group.
    fn check_address_is_free(
        &self,
        addresses: &HostAddresses,
        replaced_nodes: &[NodeId],
    ) -> Result<(), DeploymentError> {
        let remove_port = |address: &str| Some(address.rsplit_once(':')?.0.to_lowercase());
        let new_address = remove_port(&join_port(&addresses.address, 0));
        for record in self.list_records().into_iter().map(|signed| signed.record) {
            if remove_port(&record.address) == new_address && !replaced_nodes.contains(&record.node)
            {
                let (node, address) = (record.node, &addresses.address);
                return Err(refuse_spec(format!("address {address:?} is that of {node}")));
            }
        }
        Ok(())
    }
}
