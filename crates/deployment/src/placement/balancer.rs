//! [`LoadBalancer`]: decides from measured CPU time which sequencers leave an overloaded host. No IO.
//!
//! It moves only leadership, which needs no key and copies no data. Any choice is safe, because a
//! leader hands over only to a replica that keeps up, and whose host is not slower.
//! See `journal/product/load-balancing.md`.

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use buttonwood_protocol::{ChainId, NodeId, list_replicas};
use tokio::time::Instant;

use crate::CpuSample;

/// A host must be overloaded in two consecutive windows of at least this length.
const WINDOW: Duration = Duration::from_secs(4);
/// After a move, the next window starts once the handovers are over.
const HANDOVER_TIME: Duration = Duration::from_secs(5);
const MIN_CHAIN_MOVE_INTERVAL: Duration = Duration::from_secs(60);
/// Bounds the sequencers that hand over together.
const MAX_MOVES: usize = 32;
/// What a node uses beyond this many cores counts twice, because it doubles in a burst.
const QUIET_NODE_CORES: f64 = 0.25;
/// Relative to the hosts' average demand for each core: moves start above the first, and end below the
/// second. The gap keeps noise from moving anything.
const OVERLOAD_RATIO: f64 = 1.2;
const BALANCED_RATIO: f64 = 1.05;
/// A target must stay below this fraction of what the source had, so the reverse move never qualifies.
const MAX_TARGET_RATIO: f64 = 0.9;

pub(super) struct HostSample {
    pub core_count: u32,
    pub cpu_sample: CpuSample,
}

/// By host name. It omits the hosts that do not report.
pub(super) type Samples = BTreeMap<String, HostSample>;

#[derive(Debug, PartialEq, Eq)]
pub(super) struct SequencerMove {
    pub chain: ChainId,
    /// The index of the replica that takes over.
    pub index: u8,
    pub source: String,
    pub target: String,
}

struct HostLoad {
    name: String,
    /// Within the host's quota, and without those that the hypervisor gives to other guests.
    core_count: f64,
    /// In cores.
    demand: f64,
}

impl HostLoad {
    fn get_share(&self) -> f64 {
        self.demand / self.core_count
    }
}

/// The demands in one window, on the hosts that run chains.
#[derive(Default)]
pub(super) struct Loads {
    hosts: Vec<HostLoad>,
    /// The index of each node's host, and the node's demand.
    nodes: BTreeMap<NodeId, (usize, f64)>,
    overloaded_hosts: Vec<usize>,
}

impl Loads {
    fn new(earlier: &Samples, later: &Samples) -> Self {
        let mut loads = Self::default();
        for (name, HostSample { core_count, cpu_sample }) in later {
            let Some(start) = earlier.get(name).map(|start| &start.cpu_sample) else { continue };
            let used_cores = cpu_sample.compute_used_cores(start).unwrap_or_default();
            if used_cores.keys().any(|node| node.get_chain().is_some()) {
                let core_count = cpu_sample.compute_granted_cores(start, *core_count);
                let mut host = HostLoad { name: name.clone(), core_count, demand: 0.0 };
                for (node, cores) in used_cores {
                    let demand = cores + (cores - QUIET_NODE_CORES).max(0.0);
                    host.demand += demand;
                    loads.nodes.insert(node, (loads.hosts.len(), demand));
                }
                loads.hosts.push(host);
            }
        }
        loads
    }

    fn compute_average_share(&self) -> f64 {
        let sum = |get_value: fn(&HostLoad) -> f64| self.hosts.iter().map(get_value).sum::<f64>();
        sum(|host| host.demand) / sum(|host| host.core_count)
    }

    /// Lists the chains' replicas on the overloaded hosts.
    pub fn list_overloaded_replicas(&self) -> impl Iterator<Item = NodeId> {
        let nodes = self.nodes.iter().filter(|(_, (host, _))| self.overloaded_hosts.contains(host));
        nodes.map(|(node, _)| *node).filter(|node| node.get_chain().is_some())
    }

    /// Returns by how much the swap of the two replicas' roles lowers the sum of each core's squared
    /// demand, or `None` if it is not worth a handover.
    fn compute_gain(&self, sequencer: NodeId, follower: NodeId) -> Option<f64> {
        let (&(source, high), &(target, low)) =
            (self.nodes.get(&sequencer)?, self.nodes.get(&follower)?);
        let is_overloaded = self.overloaded_hosts.contains(&source);
        let (source, target, demand) = (&self.hosts[source], &self.hosts[target], high - low);
        let is_useful = is_overloaded
            && demand > 0.0
            && source.get_share() > BALANCED_RATIO * self.compute_average_share()
            && (target.demand + demand) / target.core_count < MAX_TARGET_RATIO * source.get_share();
        let compute_growth =
            |host: &HostLoad, change: f64| change * (2.0 * host.demand + change) / host.core_count;
        is_useful.then(|| -compute_growth(source, -demand) - compute_growth(target, demand))
    }

    fn apply_move(&mut self, sequencer: NodeId, follower: NodeId) -> SequencerMove {
        let ((source, high), (target, low)) = (self.nodes[&sequencer], self.nodes[&follower]);
        self.hosts[source].demand -= high - low;
        self.hosts[target].demand += high - low;
        let (Some(chain), NodeId::Replica { index, .. }) = (follower.get_chain(), follower) else {
            unreachable!("{follower} is a chain's replica");
        };
        let [source, target] = [source, target].map(|host| self.hosts[host].name.clone());
        SequencerMove { chain, index, source, target }
    }
}

pub(super) struct LoadBalancer {
    /// The demand for each core below which a host is never overloaded.
    min_overload_share: f64,
    /// When the current window ends or, without `window_start`, when the next may start.
    next_sample_time: Instant,
    window_start: Option<Samples>,
    /// In the last window.
    overloaded_names: BTreeSet<String>,
    move_times: BTreeMap<ChainId, Instant>,
}

impl LoadBalancer {
    pub fn new(min_overload_share: f64, now: Instant) -> Self {
        let (window_start, overloaded_names, move_times) = Default::default();
        Self {
            min_overload_share,
            next_sample_time: now,
            window_start,
            overloaded_names,
            move_times,
        }
    }

    /// Discards the measurements so far, and takes none for `HANDOVER_TIME`.
    pub fn restart_measurement(&mut self, now: Instant) {
        (self.next_sample_time, self.window_start) = (now + HANDOVER_TIME, None);
        self.overloaded_names.clear();
    }

    /// Returns the loads if a window ends now, and a host was overloaded in it and in the previous one.
    pub fn observe_samples(&mut self, samples: Samples, now: Instant) -> Option<Loads> {
        if now < self.next_sample_time {
            return None;
        }
        self.next_sample_time = now + WINDOW;
        let earlier = self.window_start.take().unwrap_or_default();
        let mut loads = Loads::new(&earlier, self.window_start.insert(samples));
        let limit = self.min_overload_share.max(OVERLOAD_RATIO * loads.compute_average_share());
        let earlier_names = std::mem::take(&mut self.overloaded_names);
        for (index, host) in loads.hosts.iter().enumerate() {
            if host.get_share() > limit {
                self.overloaded_names.insert(host.name.clone());
                loads.overloaded_hosts.extend(earlier_names.contains(&host.name).then_some(index));
            }
        }
        (!loads.overloaded_hosts.is_empty()).then_some(loads)
    }

    /// `sequencers` are the leaders of chains whose three replicas are ready.
    pub fn plan_moves(
        &mut self,
        mut loads: Loads,
        sequencers: &[NodeId],
        now: Instant,
    ) -> Vec<SequencerMove> {
        self.move_times.retain(|_, time| now < *time + MIN_CHAIN_MOVE_INTERVAL);
        let mut candidates = Vec::new();
        for &sequencer in sequencers {
            let replicas =
                Vec::from_iter(sequencer.get_group().into_iter().flat_map(list_replicas));
            // A replica whose host missed the change would hand leadership back.
            if replicas.iter().all(|replica| loads.nodes.contains_key(replica))
                && sequencer.get_chain().is_some_and(|chain| !self.move_times.contains_key(&chain))
            {
                candidates.extend(replicas.into_iter().map(|replica| (sequencer, replica)));
            }
        }
        let mut moves = Vec::new();
        while moves.len() < MAX_MOVES
            && let Some((_, (sequencer, follower))) = candidates
                .iter()
                .filter_map(|pair| Some((loads.compute_gain(pair.0, pair.1)?, *pair)))
                .max_by(|left, right| left.0.total_cmp(&right.0))
        {
            candidates.retain(|pair| pair.0 != sequencer);
            moves.push(loads.apply_move(sequencer, follower));
        }
        self.move_times.extend(moves.iter().map(|step| (step.chain, now)));
        if !moves.is_empty() {
            self.restart_measurement(now);
        }
        moves
    }
}
