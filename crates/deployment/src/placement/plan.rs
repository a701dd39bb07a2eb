//! [`TopologyPlan`]: the steps from a deployment to an edited topology. It writes nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

use buttonwood_protocol::{ChainId, GroupId, NodeId, Registry, SignedNodeRecord, list_replicas};

use super::fixed_keys::{check_address, check_genesis_keys};
use super::settings::SettingsChange;
use super::{Hosting, Placement};
use crate::error::refuse_spec;
use crate::network_health::list_peers;
use crate::replacement::is_at_host;
use crate::topology::{Replanner, count_by_zone, find_majority_zones};
use crate::{Deployment, DeploymentError, HostRole, HostSpec, Topology};

#[derive(Clone, Debug)]
pub struct NodeMove {
    pub node: NodeId,
    /// `None` for a new node, and for a member's replica.
    pub source: Option<String>,
    pub target: HostSpec,
}

impl NodeMove {
    /// A move within one host only gives the node a new credential and new ports.
    pub(super) fn changes_host(&self) -> bool {
        self.source.as_ref() != Some(&self.target.name)
    }
}

pub struct TopologyPlan {
    pub added_hosts: Vec<String>,
    pub removed_hosts: Vec<String>,
    pub moves: Vec<NodeMove>,
    pub removed_nodes: Vec<NodeId>,
    /// The nodes whose settings change.
    pub restarted_nodes: Vec<NodeId>,
    /// By zone, the groups that get a majority of their replicas there, and have none in any zone now.
    pub new_zone_majorities: BTreeMap<String, usize>,
    pub(super) hosting: Hosting,
    pub(super) settings: SettingsChange,
    pub(super) needs_rebalancing: bool,
    /// The directory of each of `hosted_members`.
    pub(super) members: BTreeMap<ChainId, Deployment>,
}

impl TopologyPlan {
    pub fn compute(deployment: &Deployment, topology: &Topology) -> Result<Self, DeploymentError> {
        let hosting = topology.describe_hosting().ok_or_else(|| {
            refuse_spec(
                "it needs controller_address, the host:port at which the hosts reach this machine",
            )
        })?;
        let (registry, placement) = (deployment.read_registry()?, Placement::read(deployment)?);
        check_genesis_keys(deployment, &registry, topology)?;
        hosting
            .hosts
            .iter()
            .try_for_each(|host| check_address(deployment, placement.as_ref(), host))?;
        let (old_names, new_names) = (
            deployment.list_hosts(),
            Vec::from_iter(hosting.hosts.iter().map(|host| host.name.clone())),
        );
        let subtract = |left: &[String], right: &[String]| {
            Vec::from_iter(left.iter().filter(|name| !right.contains(name)).cloned())
        };
        let added_hosts = subtract(&new_names, &old_names);
        let needs_rebalancing = !added_hosts.is_empty()
            || placement.as_ref().is_some_and(
                |Placement { needs_rebalancing, hosting: old, .. }| {
                    *needs_rebalancing
                        || (&old.hosts, &old.chain_weights)
                            != (&hosting.hosts, &hosting.chain_weights)
                },
            );

        let mut nodes = deployment.map_nodes_to_hosts();
        let removed_nodes = resize_pools(deployment, &registry, topology, &mut nodes);
        let placement = placement.unwrap_or_default();
        let settings = SettingsChange::new(
            &placement.hosting.settings,
            &hosting.settings,
            topology.spec.object_store.clone(),
        )?;
        let mut restarted_nodes = Vec::new();
        for (&node, _) in nodes.iter().filter(|(_, host)| host.is_some()) {
            if let Some(config) = settings.apply_to(deployment, node)? {
                config.validate(&deployment.get_config_path(node))?;
                restarted_nodes.push(node);
            }
        }
        let members = open_members(deployment, topology)?;
        for node in members.keys().flat_map(|chain| list_replicas(GroupId::Chain(*chain))) {
            nodes.entry(node).or_default();
        }

        let locations = locate_member_replicas(deployment, &hosting.hosts, nodes.clone());
        let mut replanner = Replanner::new(&hosting.hosts, &hosting.chain_weights, &locations);
        if needs_rebalancing {
            replanner.rebalance_hosts();
        }
        let old_zones = locations.iter().filter_map(|(node, name)| {
            let mut hosts = placement.hosting.hosts.iter().chain(&hosting.hosts);
            Some((*node, hosts.find(|host| Some(&host.name) == name.as_ref())?.zone.as_str()))
        });
        let old_majorities = find_majority_zones(old_zones);
        let mut majorities = find_majority_zones(
            nodes.keys().map(|node| (*node, replanner.get_host(*node).zone.as_str())),
        );
        majorities.retain(|group, _| !old_majorities.contains_key(group));
        let new_zone_majorities = count_by_zone(majorities.into_values());
        let moves = nodes.into_iter().map(|(node, source)| NodeMove {
            node,
            source,
            target: replanner.get_host(node).clone(),
        });
        // The target of an abandoned move has the replica's credential, which any move replaces.
        let has_copied_credential = |node| {
            deployment.get_record(node).is_ok_and(|signed| {
                placement.copied_incarnations.get(&node) == Some(&signed.record.incarnation)
            })
        };
        let moves = moves.filter(|step| step.changes_host() || has_copied_credential(step.node));
        Ok(Self {
            moves: moves.collect(),
            removed_hosts: subtract(&old_names, &new_names),
            added_hosts,
            removed_nodes,
            restarted_nodes,
            new_zone_majorities,
            settings,
            needs_rebalancing,
            members,
            hosting,
        })
    }

    /// Returns every host, role and setting that a node may have while the plan is incomplete.
    pub(super) fn merge_hosting(&self, previous: &Hosting) -> Hosting {
        let mut hosts = self.hosting.hosts.clone();
        for old in &previous.hosts {
            match hosts.iter_mut().find(|host| host.name == old.name) {
                Some(host) => {
                    let has_role = |role: &_| old.roles.contains(role) || host.roles.contains(role);
                    host.roles = HostRole::ALL.into_iter().filter(has_role).collect();
                }
                None if self.removed_hosts.contains(&old.name) => hosts.push(old.clone()),
                None => {}
            }
        }
        Hosting { hosts, settings: self.settings.merge_tables(), ..self.hosting.clone() }
    }

    /// Lists the configuration of each member's replica that moves into a bundle.
    pub(super) fn list_member_configs(&self) -> impl Iterator<Item = (NodeId, PathBuf)> {
        let nodes = self.moves.iter().filter(|step| step.source.is_none()).map(|step| step.node);
        nodes
            .filter_map(|node| Some((node, self.members[&node.get_chain()?].get_config_path(node))))
    }
}

/// Adds the pools' new nodes to `nodes`, and takes out and returns those that go. No index is used twice.
fn resize_pools(
    deployment: &Deployment,
    registry: &Registry,
    topology: &Topology,
    nodes: &mut BTreeMap<NodeId, Option<String>>,
) -> Vec<NodeId> {
    let (spec, listed_nodes) = (&topology.spec, deployment.list_nodes());
    let is_removed = |node: &NodeId| {
        registry.is_removed_checker(*node) || listed_nodes.binary_search(node).is_err()
    };
    // A removed checker runs on, also if its directory has been deleted from the bundle.
    let known_nodes = BTreeSet::from_iter(nodes.keys().chain(&listed_nodes).copied());
    let mut removed_nodes = Vec::from_iter(known_nodes.into_iter().filter(is_removed));
    let constructors: [fn(u16) -> NodeId; 3] = [NodeId::Checker, NodeId::Relayer, NodeId::Gateway];
    for (build_node, size) in
        constructors.into_iter().zip([spec.checker_count, spec.relayer_count, spec.gateway_count])
    {
        let mut candidates = (0..=u16::MAX).map(build_node).peekable();
        let known =
            std::iter::from_fn(|| candidates.next_if(|node| deployment.get_record(*node).is_ok()));
        let mut pool =
            Vec::from_iter(known.filter(|node| nodes.contains_key(node) && !is_removed(node)));
        // A pool that shrinks first loses the nodes that would have to move.
        pool.sort_by_key(|node| {
            !topology.hosts.iter().any(|host| host.can_keep(*node, nodes[node].as_deref()))
        });
        let added_count = usize::from(size).saturating_sub(pool.len());
        nodes.extend(candidates.take(added_count).map(|node| (node, None)));
        removed_nodes.extend(pool.into_iter().skip(size.into()));
    }
    nodes.retain(|node, _| !removed_nodes.contains(node));
    if spec.has_archiver() {
        nodes.entry(NodeId::Archiver).or_default();
    }
    removed_nodes
}

/// Gives a member's replica the host at whose address it runs already, so that no peer moves there.
fn locate_member_replicas(
    deployment: &Deployment,
    hosts: &[HostSpec],
    mut nodes: BTreeMap<NodeId, Option<String>>,
) -> BTreeMap<NodeId, Option<String>> {
    for SignedNodeRecord { record, .. } in deployment.list_records() {
        if nodes.get(&record.node) == Some(&None)
            && let Some(host) = hosts.iter().find(|host| is_at_host(&record, &host.address))
            && list_peers(record.node).all(|peer| nodes[&peer].as_ref() != Some(&host.name))
        {
            nodes.insert(record.node, Some(host.name.clone()));
        }
    }
    nodes
}

fn open_members(
    deployment: &Deployment,
    topology: &Topology,
) -> Result<BTreeMap<ChainId, Deployment>, DeploymentError> {
    let open_member = |path: &PathBuf| {
        let member = Deployment::open(path)?;
        let node = member
            .map_nodes_to_hosts()
            .into_keys()
            .find(|node| deployment.get_record(*node).is_ok());
        let chain = node.and_then(NodeId::get_chain).filter(|chain| {
            chain.0 >= deployment.get_chain_count()
                && member.get_network_id() == deployment.get_network_id()
        });
        let chain = chain.ok_or_else(|| {
            refuse_spec(format!(
                "hosted_members: {} has no installed admission to this network",
                path.display()
            ))
        })?;
        Ok((chain, member))
    };
    topology.hosted_members.iter().map(open_member).collect()
}
