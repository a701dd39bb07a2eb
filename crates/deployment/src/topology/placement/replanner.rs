//! Changes an existing placement with few moves, and chooses each node's standby hosts. No IO.

use std::collections::BTreeMap;

use buttonwood_protocol::{ChainId, NodeId};

use super::{AGGREGATOR_COST_PER_CHAIN, Placer, get_pool_cost, get_replica};
use crate::{HostRole, HostSpec, list_replicas};

pub(crate) struct Replanner<'a> {
    placer: Placer<'a>,
    costs: BTreeMap<NodeId, f64>,
    /// By a host and another: the cost that the other takes over if the first dies.
    standby_loads: BTreeMap<(usize, usize), f64>,
    /// The present host of each node that can stay there.
    kept_hosts: BTreeMap<NodeId, usize>,
}

/// The hub's nodes do not move for load, so sequencers make room for them.
fn counts_as_sequencer(node: NodeId) -> bool {
    node.get_chain().is_none_or(|chain| node == get_replica(chain, 0))
}

impl<'a> Replanner<'a> {
    /// Leaves each of `nodes` on its host if that is among `hosts` and has its role, and places the
    /// others. A chain beyond `chain_weights` has weight 1.
    pub fn new(
        hosts: &'a [HostSpec],
        chain_weights: &[u32],
        nodes: &BTreeMap<NodeId, Option<String>>,
    ) -> Self {
        let total_weight: f64 = chain_weights.iter().copied().map(f64::from).sum();
        let weights = (0..).map(ChainId).zip(chain_weights.iter().copied().map(f64::from));
        let placer = Placer::new(hosts, weights);
        let compute_cost = |node: NodeId| match (node.get_chain(), HostRole::from_node(node)) {
            (Some(chain), _) => {
                let weight =
                    chain_weights.get(chain.0 as usize).map_or(1.0, |weight| f64::from(*weight));
                match counts_as_sequencer(node) {
                    true => placer.dominant_chains.compute_sequencer_cost(chain, weight),
                    false => weight,
                }
            }
            (_, HostRole::Aggregator) => AGGREGATOR_COST_PER_CHAIN * chain_weights.len() as f64,
            (_, role) => {
                let pool = nodes.keys().filter(|other| HostRole::from_node(**other) == role);
                get_pool_cost(role) * total_weight / pool.count() as f64
            }
        };
        let mut replanner = Self {
            costs: nodes.keys().map(|node| (*node, compute_cost(*node))).collect(),
            placer,
            standby_loads: BTreeMap::new(),
            kept_hosts: BTreeMap::new(),
        };
        for (&node, name) in nodes {
            let is_kept = |host: &usize| hosts[*host].can_keep(node, name.as_deref());
            let kept_host = replanner.placer.list_hosts(HostRole::from_node(node)).find(is_kept);
            if let Some(host) = kept_host {
                replanner.add_node(node, host);
                replanner.kept_hosts.insert(node, host);
            }
        }
        for node in replanner.list_nodes_by_cost() {
            if !replanner.placer.host_indexes.contains_key(&node) {
                replanner.add_node(node, replanner.choose_host(node));
            }
        }
        replanner
    }

    pub fn get_host(&self, node: NodeId) -> &'a HostSpec {
        &self.placer.hosts[self.placer.host_indexes[&node]]
    }

    /// Moves each node at most once: to spread its group or pool, or a chain's replica to even out the
    /// load. A gateway stays, because its clients know its address.
    pub fn rebalance_hosts(&mut self) {
        for node in self.list_nodes_by_cost() {
            let source = self.remove_node(node);
            let (target, peers) = (self.choose_host(node), self.list_peer_hosts(node));
            let [before, after] =
                [source, target].map(|host| self.placer.count_neighbours(host, &peers));
            let is_better = match node {
                NodeId::Gateway(_) => false,
                _ if self.may_deadlock(node, target) => false,
                _ if after == before && self.placer.is_reserved_host(node, source) => false,
                _ if after == before && self.placer.is_reserved_host(node, target) => true,
                _ if after == before => {
                    node.get_chain().is_some() && self.evens_load(node, source, target)
                }
                _ => after < before,
            };
            self.add_node(node, if is_better { target } else { source });
        }
    }

    /// A replica that must leave its host may be down, and then no peer can move to make room for it.
    fn may_deadlock(&self, node: NodeId, target: usize) -> bool {
        let mut replicas = node.get_group().into_iter().flat_map(list_replicas);
        !self.kept_hosts.contains_key(&node)
            && replicas.any(|peer| self.kept_hosts.get(&peer) == Some(&target))
    }

    /// Returns the best host for `node` if its own dies, apart from `excluded_names`.
    pub fn choose_standby_host(
        &mut self,
        node: NodeId,
        excluded_names: &[&str],
    ) -> Option<&'a HostSpec> {
        let (placer, peers) = (&self.placer, self.list_peer_hosts(node));
        let own_host = placer.host_indexes[&node];
        let candidates = placer.list_hosts(HostRole::from_node(node)).filter(|host| {
            let holds_group = node.get_group().is_some() && peers.contains(host);
            *host != own_host
                && !holds_group
                && !excluded_names.contains(&&*placer.hosts[*host].name)
        });
        let get_load =
            |host| placer.loads[host] + self.standby_loads.get(&(own_host, host)).unwrap_or(&0.0);
        let host =
            candidates.min_by_key(|host| placer.rank_host(*host, &peers, get_load(*host)))?;
        *self.standby_loads.entry((own_host, host)).or_default() += self.costs[&node];
        Some(&self.placer.hosts[host])
    }

    /// Sequencers come first, so that followers even out what they leave.
    fn list_nodes_by_cost(&self) -> Vec<NodeId> {
        let mut nodes = Vec::from_iter(self.costs.keys().copied());
        nodes.sort_by_key(|node| {
            std::cmp::Reverse((counts_as_sequencer(*node), self.costs[node].to_bits()))
        });
        nodes
    }

    fn change_load(&mut self, node: NodeId, host: usize, change: f64) {
        self.placer.loads[host] += change;
        if counts_as_sequencer(node) {
            self.placer.sequencer_loads[host] += change;
        }
    }

    fn add_node(&mut self, node: NodeId, host: usize) {
        self.placer.host_indexes.insert(node, host);
        self.change_load(node, host, self.costs[&node]);
    }

    fn remove_node(&mut self, node: NodeId) -> usize {
        let host = self.placer.host_indexes.remove(&node).expect("every node is placed");
        self.change_load(node, host, -self.costs[&node]);
        host
    }

    /// Returns the hosts of the other nodes of the group or pool.
    fn list_peer_hosts(&self, node: NodeId) -> Vec<usize> {
        let indexes = &self.placer.host_indexes;
        let peers: Vec<NodeId> = match node.get_group() {
            Some(group) => list_replicas(group).collect(),
            None => indexes
                .keys()
                .copied()
                .filter(|other| HostRole::from_node(*other) == HostRole::from_node(node))
                .collect(),
        };
        peers
            .iter()
            .filter(|peer| **peer != node)
            .filter_map(|peer| indexes.get(peer).copied())
            .collect()
    }

    /// Returns the loads among which `node` is balanced.
    fn get_loads(&self, node: NodeId) -> &[f64] {
        if counts_as_sequencer(node) { &self.placer.sequencer_loads } else { &self.placer.loads }
    }

    fn choose_host(&self, node: NodeId) -> usize {
        let get_load = |host: usize| match self.placer.is_reserved_host(node, host) {
            true => 0.0,
            false => self.get_loads(node)[host] + self.costs[&node],
        };
        self.placer.choose_host(HostRole::from_node(node), &self.list_peer_hosts(node), get_load)
    }

    /// Returns whether the move brings both hosts nearer to the average of their zones.
    fn evens_load(&self, node: NodeId, source: usize, target: usize) -> bool {
        let (placer, loads, cost) = (&self.placer, self.get_loads(node), self.costs[&node]);
        let hosts = placer
            .list_hosts(HostRole::Chain)
            .filter(|host| placer.count_neighbours(*host, &[source, target]).1 > 0);
        let (load, core_count) = hosts.fold((cost, 0.0), |(load, core_count), host| {
            (load + loads[host], core_count + placer.get_core_count(host))
        });
        let get_share = |host: usize| (loads[host] + cost / 2.0) / placer.get_core_count(host);
        get_share(target) < load / core_count && load / core_count < get_share(source)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::super::place_nodes;
    use super::super::tests::build_topology;
    use super::*;

    const CHAIN_WEIGHTS: [u32; 300] = [1; 300];

    fn place_on_first_hosts(host_count: usize) -> BTreeMap<NodeId, Option<String>> {
        let topology = build_topology(host_count, 3, CHAIN_WEIGHTS.len());
        let indexes = place_nodes(&topology.hosts, &topology.spec, &BTreeSet::new()).unwrap();
        indexes
            .into_iter()
            .map(|(node, host)| (node, Some(topology.hosts[host].name.clone())))
            .collect()
    }

    /// Also requires that every group is in three zones.
    fn list_moved_nodes(
        replanner: &Replanner,
        nodes: &BTreeMap<NodeId, Option<String>>,
    ) -> Vec<NodeId> {
        for group in nodes.keys().filter_map(|node| node.get_group()) {
            let zones = BTreeSet::from_iter(
                list_replicas(group).map(|node| &replanner.get_host(node).zone),
            );
            assert_eq!(zones.len(), 3, "{group}");
        }
        let is_moved =
            |node: &NodeId| nodes[node].as_ref() != Some(&replanner.get_host(*node).name);
        nodes.keys().copied().filter(is_moved).collect()
    }

    #[test]
    fn doubling_the_hosts_moves_nodes_only_to_new_hosts_and_nearly_halves_the_highest_load() {
        let (nodes, hosts) = (place_on_first_hosts(6), build_topology(12, 3, 1).hosts);
        let mut replanner = Replanner::new(&hosts, &CHAIN_WEIGHTS, &nodes);
        assert_eq!(list_moved_nodes(&replanner, &nodes), []);
        let get_highest_load =
            |replanner: &Replanner| replanner.placer.loads.iter().copied().fold(0.0, f64::max);
        let load_before = get_highest_load(&replanner);
        let total_load: f64 = replanner.placer.loads.iter().sum();
        replanner.rebalance_hosts();
        // Even loads take moving half of the load. The hub's nodes stay, so that is most replicas.
        let moved_nodes = list_moved_nodes(&replanner, &nodes);
        let moved_load: f64 = moved_nodes.iter().map(|node| replanner.costs[node]).sum();
        assert!(moved_load < 0.52 * total_load, "{moved_load} of {total_load} moved");
        assert!(moved_nodes.len() * 100 < nodes.len() * 75, "{} nodes moved", moved_nodes.len());
        for node in moved_nodes {
            assert!(replanner.placer.host_indexes[&node] >= 6, "{node} moved to an old host");
        }
        assert!(
            get_highest_load(&replanner) * 1.7 < load_before,
            "{load_before}: {:?}",
            replanner.placer.loads
        );
    }

    #[test]
    fn draining_a_host_moves_only_its_nodes() {
        let (nodes, mut hosts) = (place_on_first_hosts(9), build_topology(9, 3, 1).hosts);
        hosts[4].roles.clear();
        let expected = nodes.iter().filter(|(_, host)| host.as_deref() == Some("host4"));
        let moved = list_moved_nodes(&Replanner::new(&hosts, &CHAIN_WEIGHTS, &nodes), &nodes);
        assert_eq!(moved, Vec::from_iter(expected.map(|(node, _)| *node)));
    }

    #[test]
    fn no_replica_of_a_removed_host_waits_for_a_peer_to_leave_its_target() {
        for (host_count, chain_count) in
            (4..10).flat_map(|hosts| (1..9).map(move |chains| (hosts, chains)))
        {
            let topology = build_topology(host_count, 3, chain_count);
            let indexes = place_nodes(&topology.hosts, &topology.spec, &BTreeSet::new()).unwrap();
            let nodes = BTreeMap::from_iter(
                indexes
                    .iter()
                    .map(|(node, host)| (*node, Some(topology.hosts[*host].name.clone()))),
            );
            for removed_index in 0..host_count {
                let mut hosts = build_topology(host_count + 2, 3, 1).hosts;
                hosts[host_count].zone = "new".to_owned();
                hosts.remove(removed_index);
                let mut replanner = Replanner::new(&hosts, &CHAIN_WEIGHTS[..chain_count], &nodes);
                replanner.rebalance_hosts();
                for (&node, _) in indexes.iter().filter(|(_, host)| **host == removed_index) {
                    for peer in node.get_group().into_iter().flat_map(list_replicas) {
                        assert_ne!(nodes[&peer].as_ref(), Some(&replanner.get_host(node).name));
                    }
                }
            }
        }
    }

    #[test]
    fn standbys_of_a_host_stay_in_its_zone_and_spread_over_it() {
        let (nodes, hosts) = (place_on_first_hosts(12), build_topology(12, 3, 1).hosts);
        let mut replanner = Replanner::new(&hosts, &CHAIN_WEIGHTS, &nodes);
        let replicas = nodes
            .iter()
            .filter(|(node, host)| node.get_chain().is_some() && host.as_deref() == Some("host4"));
        let standbys = replicas
            .map(|(node, _)| replanner.choose_standby_host(*node, &[]).unwrap().name.as_str());
        assert_eq!(BTreeSet::from_iter(standbys), BTreeSet::from(["host1", "host7", "host10"]));
    }
}
