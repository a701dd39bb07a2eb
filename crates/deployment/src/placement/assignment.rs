//! Signs [`Assignment`]s, and switches nodes to them in the deployment's files.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;

use buttonwood_protocol::{NodeId, NodeRecord, Registry, SecretKey};
use buttonwood_runtime::Host;

use super::state::Assignment;
use super::{Placement, PlacementEditor};
use crate::addresses::parse_port;
use crate::error::{IoContext, refuse_spec};
use crate::files::{
    PUBLIC_MODE, generate_key, remove_path, replace_file, replace_key_file, sync_parent_directory,
};
use crate::replacement::is_at_host;
use crate::topology::Replanner;
use crate::{
    Deployment, DeploymentError, HostRole, HostSpec, NodeAddresses, NodeConfig, OldData, layout,
};

/// The second serves if the first one's host is dead too.
const STANDBYS_PER_NODE: usize = 2;

/// Makes the supervisor restart the node of `directory`, or copy its data anew.
pub(super) fn renew_generation(directory: &Path) -> Result<(), DeploymentError> {
    let generation = format!("{}\n", Host::real().get_random_u64());
    replace_file(&directory.join(layout::GENERATION_FILE), generation.as_bytes(), PUBLIC_MODE)
}

impl Placement {
    /// Returns the ports of the nodes, standbys and members' replicas on `host`.
    fn list_used_ports(
        &self,
        deployment: &Deployment,
        host: &HostSpec,
    ) -> Result<BTreeSet<u16>, DeploymentError> {
        let mut addresses = Vec::new();
        for node in deployment.list_host_nodes(&host.name)? {
            let config = NodeConfig::read(&deployment.get_config_path(node))?;
            addresses.extend([
                Some(config.listen_address),
                config.public_listen_address,
                config.monitoring_listen_address,
            ]);
        }
        for standby in self.standbys.values().flatten().filter(|standby| standby.host == host.name)
        {
            let NodeAddresses { address, public_address, monitoring_address, .. } =
                standby.addresses.clone();
            addresses.extend([Some(address), public_address, monitoring_address]);
        }
        let records = deployment.list_records().into_iter().map(|signed| signed.record);
        for record in records.filter(|record| is_at_host(record, &host.address)) {
            addresses.extend([Some(record.address), record.public_address]);
        }
        Ok(addresses.iter().flatten().filter_map(|address| parse_port(address).ok()).collect())
    }

    pub fn allocate_addresses(
        &self,
        deployment: &Deployment,
        host: &HostSpec,
        node: NodeId,
    ) -> Result<NodeAddresses, DeploymentError> {
        self.allocate_unused_addresses(host, node, &mut self.list_used_ports(deployment, host)?)
    }

    /// Takes a retired port only if its range has no other. A client that still calls a replica there
    /// would reach another chain's, and get the final error `WRONG_CHAIN`.
    fn allocate_unused_addresses(
        &self,
        host: &HostSpec,
        node: NodeId,
        used_ports: &mut BTreeSet<u16>,
    ) -> Result<NodeAddresses, DeploymentError> {
        let retired_ports = self.retired_ports.get(&host.name).cloned().unwrap_or_default();
        let mut avoided_ports = &*used_ports | &retired_ports;
        let Ok(addresses) = host.allocate_addresses(node, &mut avoided_ports) else {
            return host.allocate_addresses(node, used_ports).map_err(refuse_spec);
        };
        used_ports.extend(avoided_ports.difference(&retired_ports));
        Ok(addresses)
    }

    /// Returns whether the node could switch to `standby` now.
    pub fn is_usable(
        &self,
        deployment: &Deployment,
        registry: &Registry,
        standby: &Assignment,
    ) -> bool {
        let (node, record) = (standby.get_node(), &standby.signed.record);
        let mut group = node.get_group().into_iter().flat_map(crate::list_replicas).chain([node]);
        deployment
            .get_record(node)
            .is_ok_and(|current| current.record.incarnation < record.incarnation)
            && group.all(|replica| deployment.get_host_name(replica) != Some(&standby.host))
            && self.find_host(&standby.host).is_some_and(|host| {
                is_at_host(record, &host.address) && host.can_run(HostRole::from_node(node))
            })
            && standby.signed.is_signed_by_current_key(registry)
    }
}

/// Holds the operator's key, and the ports that it has given out.
pub(super) struct AssignmentSigner {
    key: SecretKey,
    key_index: usize,
    used_ports: BTreeMap<String, BTreeSet<u16>>,
}

impl PlacementEditor {
    pub(super) fn create_signer(&self) -> Result<AssignmentSigner, DeploymentError> {
        let (key, key_index) = self.deployment.read_current_operator_key()?;
        Ok(AssignmentSigner { key, key_index, used_ports: BTreeMap::new() })
    }

    fn take_incarnation(&mut self, record: &NodeRecord, key_index: usize) -> u64 {
        let last = self.placement.last_incarnations.entry(record.node).or_default();
        let current =
            self.deployment.get_record(record.node).map_or(0, |signed| signed.record.incarnation);
        *last = NodeRecord { incarnation: current.max(*last), ..record.clone() }
            .compute_next_incarnation(key_index);
        *last
    }

    pub(super) fn sign_assignment(
        &mut self,
        signer: &mut AssignmentSigner,
        node: NodeId,
        host: &HostSpec,
    ) -> Result<Assignment, DeploymentError> {
        if !signer.used_ports.contains_key(&host.name) {
            signer
                .used_ports
                .insert(host.name.clone(), self.placement.list_used_ports(&self.deployment, host)?);
        }
        let used_ports = signer.used_ports.entry(host.name.clone()).or_default();
        let (addresses, credential) =
            (self.placement.allocate_unused_addresses(host, node, used_ports)?, generate_key());
        let NodeAddresses { address, public_address, .. } = addresses.clone();
        let mut record = NodeRecord {
            node,
            incarnation: 0,
            address,
            public_address,
            credential: credential.get_public_key(),
        };
        record.incarnation = self.take_incarnation(&record, signer.key_index);
        let signed = record.sign(self.deployment.get_network_id(), &signer.key);
        Ok(Assignment {
            host: host.name.clone(),
            signed,
            credential_seed: credential.get_seed(),
            addresses,
        })
    }

    /// Replaces the standbys that a move, a rotation or a change of the hosts has made unusable, or
    /// that are no longer on the best hosts.
    pub fn renew_standbys(&mut self) -> Result<(), DeploymentError> {
        self.reopen_deployment()?;
        let (hosting, registry) =
            (self.placement.hosting.clone(), self.deployment.read_registry()?);
        let nodes = self.deployment.map_nodes_to_hosts();
        let mut replanner = Replanner::new(&hosting.hosts, &hosting.chain_weights, &nodes);
        let mut renewals = Vec::new();
        self.placement.standbys.retain(|node, _| nodes.contains_key(node));
        for node in nodes.into_keys() {
            let (mut hosts, mut names) = (Vec::new(), Vec::new());
            while hosts.len() < STANDBYS_PER_NODE
                && let Some(host) = replanner.choose_standby_host(node, &names)
            {
                hosts.push(host);
                names.push(host.name.as_str());
            }
            let is_usable =
                |standby| self.placement.is_usable(&self.deployment, &registry, standby);
            let is_current = self.placement.standbys.get(&node).is_some_and(|standbys| {
                standbys.iter().map(|standby| &standby.host).eq(&names)
                    && standbys.iter().all(is_usable)
            });
            if !is_current {
                self.placement.standbys.remove(&node);
                renewals.push((node, hosts));
            }
        }
        // Only now, so that the ports of all dropped standbys are free.
        let mut signer = self.create_signer()?;
        for (node, hosts) in renewals {
            let standbys =
                hosts.into_iter().map(|host| self.sign_assignment(&mut signer, node, host));
            let standbys = standbys.collect::<Result<_, _>>()?;
            self.placement.standbys.insert(node, standbys);
        }
        self.save_placement()
    }

    /// Notes that `node` leaves its host, which for a member's replica is the one at its address.
    fn mark_removed(&mut self, node: NodeId, old_data: OldData) {
        let record = self.deployment.get_record(node).ok().map(|signed| signed.record);
        let mut hosts = self.placement.hosting.hosts.iter();
        let at_address = hosts
            .find(|host| record.as_ref().is_some_and(|record| is_at_host(record, &host.address)));
        if let Some(host) =
            self.deployment.get_host_name(node).or(at_address.map(|host| &*host.name))
        {
            self.placement.removed_nodes.entry(host.to_owned()).or_default().insert(node, old_data);
            let port = record.and_then(|record| parse_port(&record.public_address?).ok());
            self.placement.retired_ports.entry(host.to_owned()).or_default().extend(port);
        }
    }

    /// Moves each node's directory to its new bundle, with its new credential and record. The caller
    /// holds the deployment's lock.
    pub(super) fn switch_nodes(
        &mut self,
        assignments: Vec<Assignment>,
    ) -> Result<(), DeploymentError> {
        for assignment in &assignments {
            self.mark_removed(assignment.get_node(), OldData::Keep);
            self.placement
                .removed_nodes
                .entry(assignment.host.clone())
                .or_default()
                .remove(&assignment.get_node());
        }
        self.placement.pending_switches.extend(assignments);
        self.save_placement()?;
        self.complete_switches()
    }

    /// Each step can be repeated.
    pub(super) fn complete_switches(&mut self) -> Result<(), DeploymentError> {
        let assignments = self.placement.pending_switches.clone();
        if assignments.is_empty() {
            return Ok(());
        }
        for assignment in &assignments {
            let (node, bundle) =
                (assignment.get_node(), self.deployment.get_bundle_directory(&assignment.host));
            let (source, target) = (
                self.deployment.get_node_directory(node),
                layout::get_node_directory(&bundle, node),
            );
            self.link_chain_genesis(node, &bundle)?;
            fs::rename(&source, &target).with_path("move", &source)?;
            [&target, &source].into_iter().try_for_each(|path| sync_parent_directory(path))?;
            remove_path(&bundle.join(layout::INCOMING_DIRECTORY).join(node.to_string()))?;
            replace_key_file(
                &target.join(layout::CREDENTIAL_FILE),
                &SecretKey::from_seed(assignment.credential_seed),
            )?;
            renew_generation(&target)?;
        }
        self.reopen_deployment()?;
        for assignment in &assignments {
            self.deployment
                .set_listen_addresses(assignment.get_node(), assignment.addresses.clone())?;
        }
        self.deployment.insert_records(
            assignments.into_iter().map(|assignment| assignment.signed).collect(),
        )?;
        self.deployment.write_prometheus_targets()?;
        self.placement.pending_switches.clear();
        self.save_placement()
    }

    /// Gives `bundle` the genesis file that `node` has where it is now.
    pub(super) fn link_chain_genesis(
        &self,
        node: NodeId,
        bundle: &Path,
    ) -> Result<(), DeploymentError> {
        let Some(name) = node.get_chain().map(layout::get_chain_genesis_file) else {
            return Ok(());
        };
        let source =
            layout::get_host_root(self.deployment.get_root(), self.deployment.get_host_name(node));
        let link = bundle.join(&name);
        if !link.exists() {
            fs::hard_link(source.join(&name), &link).with_path("create", &link)?;
        }
        sync_parent_directory(&link)
    }

    /// Takes a stateless node out of its pool: its last record has no address.
    pub(super) fn remove_node(
        &mut self,
        signer: &AssignmentSigner,
        node: NodeId,
    ) -> Result<(), DeploymentError> {
        let mut record = self.deployment.get_record(node)?.record;
        record.incarnation = self.take_incarnation(&record, signer.key_index);
        self.mark_removed(node, OldData::Delete);
        self.save_placement()?;
        let credential = generate_key().get_public_key();
        let record =
            NodeRecord { address: String::new(), public_address: None, credential, ..record };
        self.deployment
            .insert_records(vec![record.sign(self.deployment.get_network_id(), &signer.key)])?;
        remove_path(&self.deployment.get_node_directory(node))?;
        self.reopen_deployment()?;
        self.deployment.write_prometheus_targets()
    }
}
