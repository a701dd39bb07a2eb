//! Keeps the replicas of a large network's two busiest chains away from its many small ones. No IO.
//!
//! Beside hundreds of small replicas, a busy sequencer's main thread waits for a CPU half of the time, even
//! while cores are idle. So that sequencer gets a host of its own. Its followers, which take over from it, run
//! beside the aggregator, whose hosts are nearly idle. See `journal/product/dominant-chains.md`.

use std::cmp::Reverse;

use buttonwood_protocol::{ChainId, NodeId};

use super::{AGGREGATOR_COST_PER_CHAIN, compute_sequencer_cost, get_replica};

/// About 15,000 exits and credits a second. A shared host carries a burst of twice that.
const MIN_WEIGHT: f64 = 25.0;
/// After a zone's loss, one host may run all their sequencers and the aggregator's leader.
const MAX_CHAIN_COUNT: usize = 2;

#[derive(Default)]
pub(super) struct DominantChains {
    chains: Vec<ChainId>,
    /// That of an aggregator replica, which leaves its host no room for other sequencers.
    min_sequencer_cost: f64,
}

impl DominantChains {
    /// Selects none unless the aggregator has its hosts to itself.
    pub fn select(weights: impl Iterator<Item = (ChainId, f64)>, host_count: usize) -> Self {
        let mut weights = Vec::from_iter(weights);
        let min_sequencer_cost = AGGREGATOR_COST_PER_CHAIN * weights.len() as f64;
        let total_cost: f64 =
            weights.iter().map(|(_, weight)| compute_sequencer_cost(*weight)).sum();
        if min_sequencer_cost < total_cost / host_count as f64 {
            return Self::default();
        }
        weights.retain(|(_, weight)| *weight >= MIN_WEIGHT);
        weights.sort_by_key(|(_, weight)| Reverse(weight.to_bits()));
        let chains = weights.into_iter().take(MAX_CHAIN_COUNT).map(|(chain, _)| chain).collect();
        Self { chains, min_sequencer_cost }
    }

    pub fn compute_sequencer_cost(&self, chain: ChainId, weight: f64) -> f64 {
        let min_cost = if self.chains.contains(&chain) { self.min_sequencer_cost } else { 0.0 };
        compute_sequencer_cost(weight).max(min_cost)
    }

    pub fn contains_follower(&self, node: NodeId) -> bool {
        let chain = node.get_chain().filter(|chain| self.chains.contains(chain));
        chain.is_some_and(|chain| node != get_replica(chain, 0))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, BTreeSet};

    use buttonwood_protocol::GroupId;

    use super::super::tests::build_topology;
    use super::super::{Replanner, place_nodes};
    use super::*;
    use crate::list_replicas;

    const CHAIN_COUNT: usize = 1_200;

    fn build_weights(busiest: [u32; 3]) -> Vec<u32> {
        busiest.into_iter().chain(std::iter::repeat(1)).take(CHAIN_COUNT).collect()
    }

    fn place_with_weights(weights: &[u32]) -> BTreeMap<NodeId, Option<String>> {
        let mut topology = build_topology(30, 3, CHAIN_COUNT);
        (topology.spec.relayer_count, topology.spec.gateway_count) = (9, 15);
        topology
            .spec
            .chains
            .iter_mut()
            .zip(weights)
            .for_each(|(chain, weight)| chain.weight = *weight);
        let indexes = place_nodes(&topology.hosts, &topology.spec, &BTreeSet::new()).unwrap();
        indexes.into_iter().map(|(node, host)| (node, Some(format!("host{host}")))).collect()
    }

    /// Returns, for each of the first three chains, how many of its replicas are beside the aggregator, and the
    /// most replicas on the host of any.
    fn describe_groups(nodes: &BTreeMap<NodeId, Option<String>>) -> [(usize, usize); 3] {
        let aggregator_hosts =
            Vec::from_iter(list_replicas(GroupId::Aggregator).map(|node| &nodes[&node]));
        let count_replicas = |host: &&Option<String>| {
            nodes.iter().filter(|(node, other)| node.get_chain().is_some() && other == host).count()
        };
        [0, 1, 2].map(|chain| {
            let replicas = list_replicas(GroupId::Chain(ChainId(chain)));
            let hosts = Vec::from_iter(replicas.map(|node| &nodes[&node]));
            let shared_count = hosts.iter().filter(|host| aggregator_hosts.contains(host)).count();
            (shared_count, hosts.iter().map(count_replicas).max().unwrap())
        })
    }

    #[test]
    fn two_busiest_chains_have_no_replica_among_the_small_ones() {
        let [first, second, third] =
            describe_groups(&place_with_weights(&build_weights([30, 40, 26])));
        assert!(
            first.0 == 2 && second.0 == 2 && first.1.max(second.1) < 20,
            "{first:?} {second:?}"
        );
        assert!(third.1 > 100, "{third:?}");
        let [quiet, ..] = describe_groups(&place_with_weights(&build_weights([24, 1, 1])));
        assert!(quiet.1 > 100, "{quiet:?}");
    }

    #[test]
    fn rebalancing_keeps_such_followers_beside_the_aggregator_or_moves_them_there() {
        let (hosts, weights) = (build_topology(30, 3, 1).hosts, build_weights([30, 40, 1]));
        for previous_weights in [weights.clone(), build_weights([1; 3])] {
            let mut nodes = place_with_weights(&previous_weights);
            let mut replanner = Replanner::new(&hosts, &weights, &nodes);
            replanner.rebalance_hosts();
            for (node, host) in &mut nodes {
                *host = Some(replanner.get_host(*node).name.clone());
            }
            let [first, second, _] = describe_groups(&nodes);
            assert!(first.0 == 2 && second.0 == 2, "{first:?} {second:?}");
            assert!(first.1.max(second.1) < 40, "{first:?} {second:?}");
        }
    }
}
