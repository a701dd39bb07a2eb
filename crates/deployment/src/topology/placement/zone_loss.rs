//! Estimates what the loss of each zone does to the other hosts, by the placement's costs. It does no IO.

use std::collections::{BTreeMap, BTreeSet};

use buttonwood_protocol::{GroupId, NodeId, REPLICA_COUNT, Registry};

use super::{AGGREGATOR_COST_PER_CHAIN, compute_sequencer_cost, get_pool_cost, get_replica};
use crate::{Deployment, HostRole, HostSpec, Topology, list_replicas};

/// Beyond this, a host's queues grow too fast to keep the latency.
const MAX_BUSY_FRACTION: f64 = 0.9;

#[derive(Clone, Debug, PartialEq)]
pub struct ZoneLoss {
    pub zone: String,
    /// Whether a group loses its quorum, a pool its last member, or the active checkers their threshold.
    pub stops_settlement: bool,
    /// By how much the load of each remaining host is multiplied.
    load_factors: BTreeMap<String, f64>,
}

impl ZoneLoss {
    /// Returns how busy every host may be before the loss.
    pub fn compute_max_busy_fraction(&self) -> f64 {
        MAX_BUSY_FRACTION / self.load_factors.values().copied().fold(1.0, f64::max)
    }

    /// Returns the busiest remaining host among `busy_fractions`, and how busy it would be.
    pub fn find_busiest_host(&self, busy_fractions: &BTreeMap<String, f64>) -> Option<(&str, f64)> {
        let hosts = self.load_factors.iter();
        let hosts =
            hosts.filter_map(|(name, factor)| Some((&**name, factor * busy_fractions.get(name)?)));
        hosts.max_by(|left, right| left.1.total_cmp(&right.1))
    }

    /// Returns `None` if that depends on a host that is not among `busy_fractions`.
    pub fn is_load_carried(&self, busy_fractions: &BTreeMap<String, f64>) -> Option<bool> {
        let busiest = self.find_busiest_host(busy_fractions);
        if self.stops_settlement || busiest.is_some_and(|(_, busy)| busy > MAX_BUSY_FRACTION) {
            return Some(false);
        }
        self.load_factors.keys().all(|name| busy_fractions.contains_key(name)).then_some(true)
    }
}

/// A deployment's nodes on the hosts of a topology.
pub struct ZoneModel {
    hosts: Vec<HostSpec>,
    /// By chain id.
    chain_weights: Vec<f64>,
}

impl ZoneModel {
    pub fn new(topology: &Topology) -> Self {
        let chain_weights = topology.spec.chains.iter().map(|chain| chain.weight.into()).collect();
        Self { hosts: topology.hosts.clone(), chain_weights }
    }

    /// A node on no host of the topology counts as surviving.
    pub fn estimate_losses(&self, deployment: &Deployment, registry: &Registry) -> Vec<ZoneLoss> {
        let hosts = BTreeMap::from_iter(self.hosts.iter().map(|host| (&*host.name, host)));
        let nodes =
            deployment.list_nodes().into_iter().filter(|it| !registry.is_removed_checker(*it));
        let nodes = BTreeMap::from_iter(nodes.map(|node| {
            (node, deployment.get_host_name(node).and_then(|name| hosts.get(name).copied()))
        }));
        let (loads_before, _) = self.compute_loads(&nodes, registry, None);
        let zones = BTreeSet::from_iter(self.hosts.iter().map(|host| &*host.zone));
        Vec::from_iter(zones.into_iter().map(|zone| {
            let (loads, stops_settlement) = self.compute_loads(&nodes, registry, Some(zone));
            let factors = loads.iter().filter_map(|(name, load)| {
                Some((name.to_string(), load / loads_before.get(name).filter(|load| **load > 0.0)?))
            });
            ZoneLoss { zone: zone.to_owned(), stops_settlement, load_factors: factors.collect() }
        }))
    }

    /// Returns the cost of each host outside `lost_zone`, and whether a group or a pool stops.
    fn compute_loads<'a>(
        &self,
        nodes: &BTreeMap<NodeId, Option<&'a HostSpec>>,
        registry: &Registry,
        lost_zone: Option<&str>,
    ) -> (BTreeMap<&'a str, f64>, bool) {
        let survives = |node: &NodeId| {
            nodes.get(node).copied().flatten().is_none_or(|host| Some(&*host.zone) != lost_zone)
        };
        let total_weight: f64 = self.chain_weights.iter().sum();
        let mut survivor_counts = BTreeMap::new();
        for node in nodes.keys().filter(|node| node.get_group().is_none()) {
            *survivor_counts.entry(HostRole::from_node(*node) as u8).or_insert(0) +=
                u32::from(survives(node));
        }
        let mut groups = nodes.keys().filter_map(|node| node.get_group());
        let checkers = registry.iterate_active_checkers().map(|(id, _)| NodeId::Checker(id.0));
        let has_stop = checkers.filter(survives).count()
            < registry.get_attestation_threshold().into()
            || survivor_counts
                .iter()
                .any(|(role, count)| *count == 0 && *role != HostRole::Archiver as u8)
            || groups.any(|group| list_replicas(group).filter(survives).count() < 2);
        let mut loads = BTreeMap::new();
        for (node, host) in nodes.iter().filter(|(node, _)| survives(node)) {
            let Some(host) = host else { continue };
            *loads.entry(&*host.name).or_default() += match node.get_group() {
                Some(GroupId::Aggregator) => {
                    AGGREGATOR_COST_PER_CHAIN * self.chain_weights.len() as f64
                }
                Some(GroupId::Chain(chain)) => {
                    let weight = self.chain_weights.get(chain.0 as usize).copied().unwrap_or(1.0);
                    let sequencer =
                        (0..REPLICA_COUNT).map(|rank| get_replica(chain, rank)).find(survives);
                    if sequencer == Some(*node) { compute_sequencer_cost(weight) } else { weight }
                }
                None => {
                    let role = HostRole::from_node(*node);
                    get_pool_cost(role) * total_weight / f64::from(survivor_counts[&(role as u8)])
                }
            };
        }
        (loads, has_stop)
    }
}
