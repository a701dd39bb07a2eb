//! Assigns nodes to hosts. It does no IO.
//!
//! A group's replicas are on three hosts, in as many zones as possible. Each chain has a preferred
//! sequencer, and the replica with the next index takes over when that one's host is gone.

mod dominant_chains;
mod replanner;
mod zone_loss;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

pub(crate) use buttonwood_node::get_preferred_leader;
use buttonwood_protocol::{ChainId, GroupId, NodeId, REPLICA_COUNT};

use self::dominant_chains::DominantChains;
pub(crate) use self::replanner::Replanner;
pub use self::zone_loss::{ZoneLoss, ZoneModel};
use crate::{HostRole, HostSpec, NetworkSpec, list_replicas};

/// The rough cost of a sequencer of weight 1. All costs are relative to one of its followers.
const SEQUENCER_COST: f64 = 4.0;
/// What each further unit of weight adds. It is about twice the average, because a busy sequencer's
/// serial work needs an idle core during a burst.
const SEQUENCER_TRAFFIC_COST: f64 = 10.0;
/// A sequencer of a weight above 1 that costs this part of an average host's sequencers is placed
/// before the hub's nodes, which then avoid its host.
const MIN_HEAVY_SHARE: f64 = 2.0 / 3.0;
/// What each chain's headers cost an aggregator replica's host. Every transfer waits twice for its
/// leader, so it also counts as a sequencer, and displaces others.
const AGGREGATOR_COST_PER_CHAIN: f64 = 0.4;

fn compute_sequencer_cost(weight: f64) -> f64 {
    SEQUENCER_COST + SEQUENCER_TRAFFIC_COST * (weight - 1.0)
}

/// Returns the rough cost of all nodes of `role`, and of their packets, for each unit of chain weight.
fn get_pool_cost(role: HostRole) -> f64 {
    match role {
        HostRole::Gateway => 1.2,
        HostRole::Relayer => 0.9,
        _ => 0.3,
    }
}

/// `rank` 0 is the preferred sequencer, and 1 the second choice.
fn get_replica(chain: ChainId, rank: u8) -> NodeId {
    let index = (get_preferred_leader(chain) + rank) % REPLICA_COUNT;
    NodeId::Replica { group: GroupId::Chain(chain), index }
}

struct Placer<'a> {
    hosts: &'a [HostSpec],
    /// The cost of each host's nodes.
    loads: Vec<f64>,
    /// The part of `loads` that is due to sequencers and the aggregator.
    sequencer_loads: Vec<f64>,
    host_indexes: BTreeMap<NodeId, usize>,
    dominant_chains: DominantChains,
}

impl<'a> Placer<'a> {
    fn new(hosts: &'a [HostSpec], weights: impl Iterator<Item = (ChainId, f64)>) -> Self {
        let (loads, dominant_chains) =
            (vec![0.0; hosts.len()], DominantChains::select(weights, hosts.len()));
        let (sequencer_loads, host_indexes) = (loads.clone(), BTreeMap::new());
        Self { hosts, loads, sequencer_loads, host_indexes, dominant_chains }
    }

    /// Returns whether `node` is a dominant chain's follower, and `host` runs the aggregator.
    fn is_reserved_host(&self, node: NodeId, host: usize) -> bool {
        self.dominant_chains.contains_follower(node)
            && list_replicas(GroupId::Aggregator)
                .any(|replica| self.host_indexes.get(&replica) == Some(&host))
    }

    /// Among the hosts with `role`, prefers those with the fewest `peers`, then those whose zone has
    /// the fewest, then the lowest `get_load` for each core.
    fn choose_host(
        &self,
        role: HostRole,
        peers: &[usize],
        get_load: impl Fn(usize) -> f64,
    ) -> usize {
        let candidates = self.list_hosts(role);
        candidates
            .min_by_key(|host| self.rank_host(*host, peers, get_load(*host)))
            .expect("a host has the role")
    }

    fn list_hosts(&self, role: HostRole) -> impl Iterator<Item = usize> {
        let is_named = self.hosts.iter().any(|host| host.roles.contains(&role));
        (0..self.hosts.len()).filter(move |host| match is_named {
            true => self.hosts[*host].roles.contains(&role),
            false => self.hosts[*host].can_run(role),
        })
    }

    /// Counts those of `peers` that are on `host`, and those that are in its zone.
    fn count_neighbours(&self, host: usize, peers: &[usize]) -> (usize, usize) {
        let in_zone = peers.iter().filter(|peer| self.hosts[**peer].zone == self.hosts[host].zone);
        (peers.iter().filter(|peer| **peer == host).count(), in_zone.count())
    }

    fn rank_host(&self, host: usize, peers: &[usize], load: f64) -> impl Ord + use<> {
        // The bits of positive floats are ordered as their values.
        let get_share = |load: f64| (load.max(0.0) / self.get_core_count(host)).to_bits();
        (self.count_neighbours(host, peers), get_share(load), get_share(self.loads[host]))
    }

    fn assign_node(&mut self, node: NodeId, host: usize, cost: f64) {
        self.host_indexes.insert(node, host);
        self.loads[host] += cost;
    }

    fn place_hub_role(&mut self, nodes: &[NodeId], cost: f64) {
        let mut peers = Vec::new();
        for &node in nodes {
            let role = HostRole::from_node(node);
            let host = self.choose_host(role, &peers, |host| self.loads[host] + cost);
            self.assign_node(node, host, cost);
            if role == HostRole::Aggregator {
                self.sequencer_loads[host] += cost;
            }
            peers.push(host);
        }
    }

    /// `chains` are in descending order of their weights.
    fn place_sequencers(&mut self, chains: &[(ChainId, f64)]) {
        for &(chain, weight) in chains {
            let cost = self.dominant_chains.compute_sequencer_cost(chain, weight);
            let host =
                self.choose_host(HostRole::Chain, &[], |host| self.sequencer_loads[host] + cost);
            self.sequencer_loads[host] += cost;
            self.assign_node(get_replica(chain, 0), host, cost);
        }
    }

    fn place_followers(&mut self, chains: &[(ChainId, f64)]) {
        let host_count = self.hosts.len();
        // By the sequencer's host and another host: the weight that the other host follows, and the
        // weight that it takes over.
        let mut followed_weights = vec![vec![0.0; host_count]; host_count];
        let mut failover_weights = followed_weights.clone();
        // The cost of each host's replicas of busy chains. Hosts without a hub node have the least load,
        // and by that alone they would follow all the busiest chains, which two slow ones would then delay.
        let mut busy_loads = vec![0.0; host_count];
        for &(chain, weight) in chains.iter().filter(|(_, weight)| *weight > 1.0) {
            busy_loads[self.host_indexes[&get_replica(chain, 0)]] += compute_sequencer_cost(weight);
        }
        for &(chain, weight) in chains {
            let leader = self.host_indexes[&get_replica(chain, 0)];
            let (followed, failover) =
                (&mut followed_weights[leader], &mut failover_weights[leader]);
            let mut group = vec![leader];
            for rank in 1..REPLICA_COUNT {
                let loads = if weight > 1.0 { &busy_loads } else { &self.loads };
                let get_load =
                    |host: usize| match self.is_reserved_host(get_replica(chain, rank), host) {
                        true => 0.0,
                        false => loads[host] + SEQUENCER_COST * (followed[host] + weight),
                    };
                group.push(self.choose_host(HostRole::Chain, &group, get_load));
            }
            let get_share = |host: usize| (failover[host] + weight) / self.get_core_count(host);
            group[1..].sort_by(|left, right| get_share(*left).total_cmp(&get_share(*right)));
            failover[group[1]] += weight;
            for (&host, rank) in group.iter().zip(0..).skip(1) {
                followed[host] += weight;
                busy_loads[host] += SEQUENCER_COST * weight;
                self.assign_node(get_replica(chain, rank), host, weight);
            }
        }
    }

    fn get_core_count(&self, host: usize) -> f64 {
        f64::from(self.hosts[host].cores)
    }
}

/// Returns the index in `hosts` for each node of `spec` that is not in `external_nodes`.
pub(crate) fn place_nodes(
    hosts: &[HostSpec],
    spec: &NetworkSpec,
    external_nodes: &BTreeSet<NodeId>,
) -> Result<BTreeMap<NodeId, usize>, String> {
    let mut nodes = spec.list_nodes();
    nodes.retain(|node| !external_nodes.contains(node));
    let mut chains = Vec::from_iter(spec.chains.iter().zip(0..).filter_map(|(chain, id)| {
        let mut replicas = list_replicas(GroupId::Chain(ChainId(id)));
        let is_placed = replicas.any(|replica| !external_nodes.contains(&replica));
        is_placed.then_some((ChainId(id), f64::from(chain.weight)))
    }));
    chains.sort_by_key(|(_, weight)| Reverse(weight.to_bits()));
    let total_weight: f64 = chains.iter().map(|(_, weight)| weight).sum();

    for role in HostRole::ALL {
        let is_group = matches!(role, HostRole::Aggregator | HostRole::Chain);
        let expected = if is_group { usize::from(REPLICA_COUNT) } else { 1 };
        let host_count = hosts.iter().filter(|host| host.can_run(role)).count();
        if host_count < expected {
            let name = role.get_name();
            return Err(format!(
                "{host_count} hosts have the role {name:?}; expected at least {expected}"
            ));
        }
    }

    let mut placer = Placer::new(hosts, chains.iter().copied());
    let total_cost: f64 = chains.iter().map(|(_, weight)| compute_sequencer_cost(*weight)).sum();
    let heavy_cost = SEQUENCER_COST.max(MIN_HEAVY_SHARE * total_cost / hosts.len() as f64);
    let is_heavy = |&(chain, weight): &(ChainId, f64)| {
        placer.dominant_chains.compute_sequencer_cost(chain, weight) > heavy_cost
    };
    let (heavy_chains, light_chains) = chains.split_at(chains.partition_point(is_heavy));
    placer.place_sequencers(heavy_chains);
    for role in HostRole::ALL.into_iter().filter(|role| *role != HostRole::Chain) {
        let members = nodes.iter().copied().filter(|node| HostRole::from_node(*node) == role);
        let members = Vec::from_iter(members);
        let cost = match role {
            HostRole::Aggregator => AGGREGATOR_COST_PER_CHAIN * chains.len() as f64,
            _ => get_pool_cost(role) * total_weight / members.len() as f64,
        };
        placer.place_hub_role(&members, cost);
    }
    placer.place_sequencers(light_chains);
    placer.place_followers(&chains);
    placer.host_indexes.retain(|node, _| !external_nodes.contains(node));
    Ok(placer.host_indexes)
}

#[cfg(test)]
mod tests {
    use buttonwood_protocol::SecretKey;

    use super::*;
    use crate::{ChainSpec, Topology};

    pub(super) fn build_topology(
        host_count: usize,
        zone_count: usize,
        chain_count: usize,
    ) -> Topology {
        let hosts = (0..host_count).map(|index| {
            let name = format!("host{index}");
            HostSpec::new(&name, &name, &format!("zone{}", index % zone_count))
        });
        let chain = ChainSpec::new(SecretKey::from_seed([1; 32]).get_public_key().into(), vec![]);
        Topology::new(hosts.collect(), NetworkSpec::new(vec![chain; chain_count]))
    }

    /// Returns each chain's hosts in the order of preference.
    fn list_groups(topology: &Topology) -> Vec<[usize; 3]> {
        let hosts = place_nodes(&topology.hosts, &topology.spec, &BTreeSet::new()).unwrap();
        let chains = (0..topology.spec.chains.len() as u32).map(ChainId);
        Vec::from_iter(chains.map(|chain| {
            let group = GroupId::Chain(chain);
            let indexes = [0, 1, 2].map(|rank| (get_preferred_leader(chain) + rank) % 3);
            indexes.map(|index| hosts[&NodeId::Replica { group, index }])
        }))
    }

    fn count_by_host(host_count: usize, hosts: impl Iterator<Item = usize>) -> Vec<usize> {
        let mut counts = vec![0; host_count];
        hosts.for_each(|host| counts[host] += 1);
        counts
    }

    #[test]
    fn groups_and_pools_spread_over_hosts_and_zones() {
        for (host_count, zone_count) in [(3, 1), (3, 2), (4, 3), (5, 2), (8, 3), (32, 3), (9, 9)] {
            let topology = build_topology(host_count, zone_count, 100);
            let hosts = place_nodes(&topology.hosts, &topology.spec, &BTreeSet::new()).unwrap();
            let mut groups = BTreeMap::<_, Vec<usize>>::new();
            for (node, host) in hosts {
                let key = (HostRole::from_node(node).get_name(), node.get_chain());
                groups.entry(key).or_default().push(host);
            }
            assert_eq!(groups.len(), 104);
            for (key, hosts) in groups {
                assert_eq!(BTreeSet::from_iter(&hosts).len(), hosts.len(), "{key:?}");
                let zones = BTreeSet::from_iter(hosts.iter().map(|host| host % zone_count));
                assert_eq!(zones.len(), zone_count.min(hosts.len()), "{key:?}");
            }
        }
    }

    #[test]
    fn sequencers_are_even_and_a_lost_hosts_spread_over_the_other_zones() {
        let mut topology = build_topology(24, 3, 960);
        (topology.spec.relayer_count, topology.spec.gateway_count) = (24, 24);
        let groups = list_groups(&topology);
        // The first three hosts run the aggregator, whose cost exceeds a host's sequencers.
        let counts = count_by_host(24, groups.iter().map(|group| group[0]));
        assert_eq!(counts[..3], [0; 3]);
        assert!(counts[3..].iter().all(|count| (45..=46).contains(count)), "{counts:?}");
        let counts = count_by_host(24, groups.iter().flatten().copied());
        assert!(counts[..3].iter().all(|count| *count < 10), "{counts:?}");
        assert!(counts[3..].iter().all(|count| (130..=144).contains(count)), "{counts:?}");
        for lost in 0..24 {
            let successors = groups.iter().filter(|group| group[0] == lost).map(|group| group[1]);
            let counts = count_by_host(24, successors);
            assert!(counts.iter().all(|count| *count <= 6), "host {lost}: {counts:?}");
        }
    }

    #[test]
    fn heavy_sequencer_shares_its_host_with_no_other_sequencer_and_no_busy_hub_node() {
        let mut topology = build_topology(24, 3, 1_000);
        topology.spec.chains[5].weight = 50;
        let hosts = place_nodes(&topology.hosts, &topology.spec, &BTreeSet::new()).unwrap();
        let groups = list_groups(&topology);
        let heavy_host = groups[5][0];
        assert_eq!(count_by_host(24, groups.iter().map(|group| group[0]))[heavy_host], 1);
        let others = hosts.iter().filter(|(node, _)| node.get_chain().is_none());
        for (node, _) in others.filter(|(_, host)| **host == heavy_host) {
            assert_eq!(HostRole::from_node(*node), HostRole::Checker);
        }
    }

    #[test]
    fn followers_of_the_busiest_chains_share_no_host() {
        let mut topology = build_topology(24, 3, 4_000);
        for (chain, weight) in topology.spec.chains.iter_mut().zip([14, 24, 4, 3, 2, 2]) {
            chain.weight = weight;
        }
        let hosts = list_groups(&topology)[..4].concat();
        assert_eq!(count_by_host(24, hosts.into_iter()).into_iter().max(), Some(1));
    }

    #[test]
    fn weights_cores_and_roles_are_respected() {
        let mut topology = build_topology(7, 3, 121);
        topology.hosts[6].roles = vec![HostRole::Aggregator, HostRole::Gateway];
        topology.hosts[5].cores *= 2;
        topology.spec.chains[7].weight = 100;
        let groups = list_groups(&topology);
        assert!(!groups.iter().flatten().any(|host| *host == 6));
        let counts = count_by_host(7, groups.iter().map(|group| group[0]));
        assert_eq!((groups[7][0], counts), (5, vec![19, 19, 19, 31, 32, 1, 0]));

        topology.hosts.truncate(2);
        let error = place_nodes(&topology.hosts, &topology.spec, &BTreeSet::new()).unwrap_err();
        assert_eq!(error, "2 hosts have the role \"aggregator\"; expected at least 3");
    }
}
