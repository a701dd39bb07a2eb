//! [`TopologyPlan`]: the steps from a deployment to an edited topology. It writes nothing.

use std::collections::BTreeMap;
use std::path::PathBuf;

use buttonwood_protocol::{ChainId, GroupId, NodeId, Registry, list_replicas};

use super::settings::SettingsChange;
use super::{Hosting, Placement};
use crate::error::refuse_spec;
use crate::replacement::is_at_host;
use crate::topology::Replanner;
use crate::{Deployment, DeploymentError, HostSpec, Topology};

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
        hosting.hosts.iter().try_for_each(|host| check_address(deployment, host))?;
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

        let mut replanner = Replanner::new(&hosting.hosts, &hosting.chain_weights, &nodes);
        if needs_rebalancing {
            replanner.rebalance_hosts();
        }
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
            settings,
            needs_rebalancing,
            members,
            hosting,
        })
    }
}

/// Refuses an edit of a key that only `deploy generate` reads, unless the registry already agrees.
fn check_genesis_keys(
    deployment: &Deployment,
    registry: &Registry,
    topology: &Topology,
) -> Result<(), DeploymentError> {
    let (genesis, spec) = (deployment.get_genesis(), &topology.spec);
    let mut chains = genesis.chains.iter().zip(&spec.chains);
    let has_new_quota = chains.any(|(first, chain)| {
        let current = registry.get_chain(first.first_header.chain).map(|record| record.quota);
        ![Some(first.quota), current].contains(&Some(chain.quota))
    });
    let thresholds = [genesis.attestation_threshold, registry.get_attestation_threshold()];
    let mut listings = spec.token_listings.iter();
    let edits = [
        ("chain_count", "admit-chain", spec.chains.len() != genesis.chains.len()),
        ("quota", "set-quota", has_new_quota),
        (
            "attestation_threshold",
            "set-threshold",
            !thresholds.contains(&spec.attestation_threshold),
        ),
        (
            "tokens",
            "list-token",
            listings.any(|listing| registry.get_token_listing(listing.token) != Some(listing)),
        ),
        (
            "checker_count",
            "set-threshold",
            spec.checker_count < registry.get_attestation_threshold().into(),
        ),
    ];
    match edits.into_iter().find(|(_, _, is_edited)| *is_edited) {
        Some((key, command, _)) => {
            Err(refuse_spec(format!("this change of {key} needs `buttonwood operator {command}`")))
        }
        None => Ok(()),
    }
}

/// A name stands for one machine, and two hosts at one address could hold two replicas of a group.
fn check_address(deployment: &Deployment, host: &HostSpec) -> Result<(), DeploymentError> {
    let HostSpec { name, address, .. } = host;
    for node in deployment.list_nodes() {
        let Some(own_host) = deployment.get_host_name(node) else { continue };
        let record = deployment.get_record(node)?.record;
        if is_at_host(&record, address) != (own_host == name) {
            return Err(refuse_spec(format!(
                "host {name:?} has the address {address:?}, but {node} of host {own_host:?} is at {}; give \
                 another machine another name, or run `buttonwood deploy replace-host`",
                record.address
            )));
        }
    }
    Ok(())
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
    let mut removed_nodes = Vec::from_iter(nodes.keys().copied().filter(is_removed));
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
    removed_nodes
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
