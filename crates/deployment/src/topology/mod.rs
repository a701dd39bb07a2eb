//! [`Topology`]: a network and the hosts that run it.

mod allocation_spool;
mod allocations_file;
mod file;
mod host_spec;
mod placement;

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use buttonwood_protocol::{GroupId, NodeId, ProtocolVersion, REPLICA_COUNT, SecretKey};

pub(crate) use self::allocation_spool::AllocationSpool;
pub(crate) use self::host_spec::check_name;
pub use self::host_spec::{HostAddresses, HostRole, HostSpec};
use self::placement::place_nodes;
pub(crate) use self::placement::{Replanner, get_preferred_leader};
pub use self::placement::{ZoneLoss, ZoneModel};
use crate::error::refuse_spec;
use crate::generate::{NodeLocation, generate_spooled_files};
use crate::placement::{Hosting, initialize_placement};
use crate::{Deployment, DeploymentError, NetworkSpec, NodeAddresses};

const MAX_HOSTS: usize = 1_024;
/// A checker has at most four threads, so a large host runs several.
const CORES_PER_CHECKER: usize = 16;
/// More gateways split each chain's operations into more and smaller calls.
const CORES_PER_GATEWAY: usize = 16;
/// Every sequencer connects to every relayer, so there are few.
const CORES_PER_RELAYER: usize = 32;

#[derive(Clone, Debug)]
pub struct Topology {
    pub hosts: Vec<HostSpec>,
    pub spec: NetworkSpec,
    pub(crate) allocation_spool: AllocationSpool,
    /// Nodes that are in no host's bundle. Their directories are in `nodes/`, as in a local network.
    pub external_nodes: BTreeMap<NodeId, NodeAddresses>,
    /// A token authority that was generated for this network. It is saved with the operator's keys.
    pub(crate) token_authority_key: Option<SecretKey>,
    /// The `host:port` at which the supervisors reach the controller.
    pub controller_address: Option<String>,
    /// The directories of the members whose replicas run on `hosts`.
    pub hosted_members: Vec<PathBuf>,
    /// Only the settings that the file names.
    pub(crate) named_settings: toml::Table,
    /// Only if the file names it, because the default differs from that of earlier releases.
    pub(crate) protocol_version: Option<ProtocolVersion>,
}

/// Takes each node with its zone. Returns the zone that has a majority of a group's replicas, for each group
/// with one. A network in a single zone has none.
pub(crate) fn find_majority_zones<'a>(
    nodes: impl Iterator<Item = (NodeId, &'a str)>,
) -> BTreeMap<GroupId, &'a str> {
    let (mut used_zones, mut replica_counts) = (BTreeSet::new(), BTreeMap::new());
    for (node, zone) in nodes.filter(|(node, _)| *node != NodeId::Archiver) {
        used_zones.insert(zone);
        if let Some(group) = node.get_group() {
            *replica_counts.entry((group, zone)).or_insert(0) += 1;
        }
    }
    replica_counts.retain(|_, count| used_zones.len() > 1 && *count > REPLICA_COUNT / 2);
    replica_counts.into_keys().collect()
}

pub(crate) fn count_by_zone<'a>(zones: impl Iterator<Item = &'a str>) -> BTreeMap<String, usize> {
    let mut counts = BTreeMap::new();
    zones.for_each(|zone| *counts.entry(zone.to_owned()).or_default() += 1);
    counts
}

impl Topology {
    /// Enlarges the pools of `spec` to suit `hosts`.
    pub fn new(hosts: Vec<HostSpec>, mut spec: NetworkSpec) -> Self {
        let list_hosts = |role| hosts.iter().filter(move |host| host.roles.contains(&role));
        let checker_counts = list_hosts(HostRole::Checker)
            .map(|host| usize::from(host.cores).div_ceil(CORES_PER_CHECKER));
        let core_count: usize = hosts.iter().map(|host| usize::from(host.cores)).sum();
        let compute_pool_size = |role, cores_per_node| {
            let zones = BTreeSet::from_iter(list_hosts(role).map(|host| &host.zone));
            core_count.div_ceil(cores_per_node).max(zones.len())
        };
        for (pool_size, size_for_hosts) in [
            (&mut spec.checker_count, checker_counts.sum()),
            (&mut spec.gateway_count, compute_pool_size(HostRole::Gateway, CORES_PER_GATEWAY)),
            (&mut spec.relayer_count, compute_pool_size(HostRole::Relayer, CORES_PER_RELAYER)),
        ] {
            *pool_size = u16::try_from(size_for_hosts).unwrap_or(u16::MAX).max(*pool_size);
        }
        Self {
            hosts,
            spec,
            allocation_spool: AllocationSpool::default(),
            external_nodes: BTreeMap::new(),
            token_authority_key: None,
            controller_address: None,
            hosted_members: Vec::new(),
            protocol_version: None,
            named_settings: toml::Table::new(),
        }
    }

    /// Writes a new network into `root`, with a bundle for each host in `hosts/`. An invalid topology
    /// writes nothing, and no existing file is overwritten.
    pub fn generate(self, root: &Path) -> Result<Deployment, DeploymentError> {
        let mut locations = self.locate_nodes().map_err(refuse_spec)?;
        let hosting = self.describe_hosting();
        let (spool, key) = (&self.allocation_spool, self.token_authority_key);
        let deployment = generate_spooled_files(root, self.spec, spool, key, |node| {
            Ok(locations.remove(&node).expect("every node has a location"))
        })?;
        hosting.map_or(Ok(()), |hosting| initialize_placement(&deployment, hosting))?;
        Ok(deployment)
    }

    /// Returns how many groups have a majority of their replicas in each zone that has any such group.
    /// It is empty if all nodes but the archiver are in one zone, which nobody expects to lose.
    pub fn count_zone_majorities(&self) -> Result<BTreeMap<String, usize>, DeploymentError> {
        let zones = BTreeMap::from_iter(self.hosts.iter().map(|host| (&host.name, &host.zone)));
        let locations = self.locate_nodes().map_err(refuse_spec)?.into_iter();
        let nodes = locations.filter_map(|(node, it)| Some((node, zones[&it.host?].as_str())));
        Ok(count_by_zone(find_majority_zones(nodes).into_values()))
    }

    /// Returns `None` without a controller.
    pub(crate) fn describe_hosting(&self) -> Option<Hosting> {
        Some(Hosting {
            controller_address: self.controller_address.clone()?,
            hosts: self.hosts.clone(),
            chain_weights: self.spec.chains.iter().map(|chain| chain.weight).collect(),
            settings: self.named_settings.to_string(),
        })
    }

    pub(crate) fn locate_nodes(&self) -> Result<BTreeMap<NodeId, NodeLocation>, String> {
        self.check_hosts()?;
        let external_nodes = self.external_nodes.keys().copied().collect();
        let mut nodes_by_host = vec![Vec::new(); self.hosts.len()];
        for (node, host_index) in place_nodes(&self.hosts, &self.spec, &external_nodes)? {
            nodes_by_host[host_index].push(node);
        }
        let mut locations = BTreeMap::new();
        for (node, addresses) in self.external_nodes.clone() {
            locations.insert(node, NodeLocation { addresses, host: None });
        }
        for (host, mut nodes) in self.hosts.iter().zip(nodes_by_host) {
            // A gateway then has `first_public_port`.
            nodes.sort_by_key(|node| node.get_chain().is_some());
            let addresses = host.assign_addresses(&nodes);
            let addresses = addresses.map_err(|cause| format!("host {:?}: {cause}", host.name))?;
            for (node, addresses) in nodes.into_iter().zip(addresses) {
                locations.insert(node, NodeLocation { addresses, host: Some(host.name.clone()) });
            }
        }
        Ok(locations)
    }

    fn check_hosts(&self) -> Result<(), String> {
        let host_count = self.hosts.len();
        if host_count > MAX_HOSTS {
            return Err(format!("it has {host_count} hosts; the limit is {MAX_HOSTS}"));
        }
        let (mut owners, mut zones) = (BTreeMap::new(), BTreeMap::new());
        for host in &self.hosts {
            let name = &host.name;
            host.validate().map_err(|cause| format!("host {name:?}: {cause}"))?;
            // As two zones, one would get two replicas of a group.
            let (zone, first_spelling) =
                (&host.zone, *zones.entry(host.zone.to_lowercase()).or_insert(&host.zone));
            if zone != first_spelling {
                return Err(format!(
                    "the zones {first_spelling:?} and {zone:?} differ only in case"
                ));
            }
            for (key, value) in [("name", name), ("address", &host.address)] {
                if let Some(owner) = owners.insert((key, value.to_lowercase()), name) {
                    return Err(format!("hosts {owner:?} and {name:?} have the {key} {value:?}"));
                }
            }
        }
        Ok(())
    }
}
