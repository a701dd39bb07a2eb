//! The routers to which a source is connected, and its choice among them for each destination.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use buttonwood_protocol::{ChainId, NodeId};
use tokio::time::Instant;

use super::relayer_comparison::{ComparisonStep, MIN_SLOW_RECEIPT, RelayerComparison};

/// A relayer is silent after this long without a message while a receipt is outstanding.
const RECEIPT_TIMEOUT: Duration = Duration::from_millis(220);
/// The timeout grows by this multiple of the longest recent wait for a receipt, at any relayer.
const RECEIPT_WAIT_MULTIPLIER: f64 = 4.0;
const RECEIPT_WAIT_HALF_LIFE: Duration = Duration::from_secs(10);
const MAX_RECEIPT_TIMEOUT: Duration = Duration::from_secs(5);

/// How long other relayers are preferred to one that was silent, and to one that has lost bundles.
const SILENCE_PENALTY: Duration = Duration::from_secs(60);
const LOSS_PENALTY: Duration = Duration::from_secs(300);
/// Likewise for one that is slower than another. At most half of the relayers count as slow.
const SLOWNESS_PENALTY: Duration = Duration::from_secs(60);
/// A receipt's weight in its relayer's average is one in this many.
const RECEIPT_SMOOTHING: u32 = 4;
/// One destination may lie about a loss. The reports of this many count for all destinations.
const MIN_LOSS_REPORTS: usize = 3;
/// For this long, or until it reports a subscription, nothing goes to a relayer that lacks the destination.
const UNREACHABLE_DURATION: Duration = Duration::from_secs(5);

/// The bytes without a receipt at which a relayer gets no further bundles of new epochs.
pub(super) const MAX_UNRECEIPTED_BYTES: usize = 8 << 20;
/// Bundles from the history stop much earlier, so that they never delay those of a new epoch for long.
pub(super) const MAX_UNRECEIPTED_LOOKUP_BYTES: usize = 1 << 20;

#[derive(Default)]
pub(super) struct Routers {
    relayers: BTreeMap<NodeId, Relayer>,
    /// The connected ones, in ascending order.
    pub gateways: Vec<NodeId>,
    /// The relayers of this zone have the ranks below this.
    nearby_count: usize,
    /// Whether the destinations are spread over all of those. One relayer would limit a busy source.
    pub is_striping: bool,
    /// The destinations that a relayer has seen with another subscription than the default.
    filtering_chains: BTreeSet<ChainId>,
    /// The longest recent wait for a receipt, and when it was recorded.
    receipt_wait: Option<(Duration, Instant)>,
    comparison: RelayerComparison,
}

/// A push without a receipt.
struct Push {
    size_bytes: usize,
    /// The destinations whose filter it only checks.
    checked_chains: Vec<ChainId>,
    sent_at: Instant,
}

#[derive(Default)]
struct Relayer {
    rank: usize,
    is_connected: bool,
    is_silent: bool,
    was_silent: bool,
    has_listed_filtering_chains: bool,
    penalty_end: Option<Instant>,
    slowness_end: Option<Instant>,
    /// From a push to its receipt.
    mean_receipt_time: Duration,
    /// By destination, until when it is avoided, and until when it is not used.
    losses: BTreeMap<ChainId, Instant>,
    unreachable: BTreeMap<ChainId, Instant>,
    pushes: VecDeque<Push>,
    unreceipted_bytes: usize,
    /// While a receipt is outstanding, the start of the wait for a message, and the time to give up.
    wait: Option<(Instant, Instant)>,
}

impl Relayer {
    fn is_slow(&self, now: Instant) -> bool {
        self.slowness_end.is_some_and(|end| end > now)
    }
}

impl Routers {
    /// Takes every relayer of the pool, the preferred ones first.
    pub fn set_ranking(&mut self, nearby: &[NodeId], distant: &[NodeId]) {
        self.nearby_count = nearby.len();
        for (rank, node) in nearby.iter().chain(distant).enumerate() {
            self.relayers.entry(*node).or_default().rank = rank;
        }
    }

    pub fn set_connected(&mut self, node: NodeId, is_connected: bool) {
        if let NodeId::Gateway(_) = node {
            self.gateways.retain(|gateway| *gateway != node);
            self.gateways.extend(is_connected.then_some(node));
            return self.gateways.sort();
        }
        let relayer = self.relayers.entry(node).or_default();
        let (rank, penalty_end) = (relayer.rank, relayer.penalty_end);
        let losses = std::mem::take(&mut relayer.losses);
        *relayer = Relayer { rank, is_connected, penalty_end, losses, ..Relayer::default() };
    }

    pub fn count_connected_relayers(&self) -> usize {
        self.relayers.values().filter(|relayer| relayer.is_connected).count()
    }

    pub fn add_filtering_chains(&mut self, node: NodeId, chains: impl Iterator<Item = ChainId>) {
        if let Some(relayer) = self.relayers.get_mut(&node) {
            relayer.has_listed_filtering_chains = true;
            self.filtering_chains.extend(chains);
        }
    }

    /// Returns false if the relayer has only seen the default subscription of `destination`.
    pub fn may_filter(&self, node: NodeId, destination: ChainId) -> bool {
        !self.relayers[&node].has_listed_filtering_chains
            || self.filtering_chains.contains(&destination)
    }

    pub fn is_silent(&self, node: NodeId) -> bool {
        self.relayers.get(&node).is_some_and(|relayer| relayer.is_silent)
    }

    /// Returns whether it responds, and has fewer than `max_bytes` without a receipt.
    pub fn is_ready(&self, node: NodeId, max_bytes: usize) -> bool {
        self.relayers.get(&node).is_some_and(|it| !it.is_silent && it.unreceipted_bytes < max_bytes)
    }

    /// Returns whether it has been silent since it last had no outstanding receipt, and now has none.
    pub fn take_recovery(&mut self, node: NodeId) -> bool {
        let relayer = self.relayers.get_mut(&node).filter(|relayer| relayer.pushes.is_empty());
        relayer.is_some_and(|relayer| std::mem::take(&mut relayer.was_silent))
    }

    pub fn has_responsive_relayer(&self) -> bool {
        self.relayers.values().any(|relayer| relayer.is_connected && !relayer.is_silent)
    }

    /// Returns the best relayer that has fewer than `max_bytes` without a receipt.
    pub fn select_relayer(
        &self,
        destination: ChainId,
        max_bytes: usize,
        now: Instant,
    ) -> Option<NodeId> {
        let candidates = self.iterate_candidates(destination, now);
        let best = candidates.filter(|(.., relayer)| relayer.unreceipted_bytes < max_bytes);
        best.min_by_key(|(key, ..)| *key).map(|(_, node, _)| node)
    }

    /// Successive values of `attempt` return each relayer in turn, the best one first.
    pub fn rotate_relayers(
        &self,
        destination: ChainId,
        attempt: usize,
        now: Instant,
    ) -> Option<NodeId> {
        let mut candidates = Vec::from_iter(self.iterate_candidates(destination, now));
        candidates.sort_by_key(|(key, ..)| *key);
        Some(candidates[attempt.checked_rem(candidates.len())?].1)
    }

    fn iterate_candidates(
        &self,
        destination: ChainId,
        now: Instant,
    ) -> impl Iterator<Item = (impl Ord + Copy, NodeId, &Relayer)> {
        self.relayers.iter().filter_map(move |(node, relayer)| {
            let [loss_end, penalty_end, unreachable_end] = [
                relayer.losses.get(&destination),
                relayer.penalty_end.as_ref(),
                relayer.unreachable.get(&destination),
            ]
            .map(|end| end.copied().filter(|end| *end > now));
            let rank = match self.is_striping && relayer.rank < self.nearby_count {
                true => (relayer.rank + destination.0 as usize) % self.nearby_count,
                false => relayer.rank,
            };
            let key = (relayer.is_silent, loss_end, penalty_end, relayer.is_slow(now), rank);
            (relayer.is_connected && unreachable_end.is_none()).then_some((key, *node, relayer))
        })
    }

    /// `stretch` is the factor by which the host's congestion lengthens timeouts.
    pub fn record_push(
        &mut self,
        node: NodeId,
        (size_bytes, checked_chains): (usize, Vec<ChainId>),
        stretch: f64,
        now: Instant,
    ) {
        let deadline = now + self.compute_receipt_timeout(stretch, now);
        let relayer = self.relayers.get_mut(&node).expect("the relayer was selected");
        relayer.pushes.push_back(Push { size_bytes, checked_chains, sent_at: now });
        relayer.unreceipted_bytes += size_bytes;
        relayer.wait.get_or_insert((now, deadline));
    }

    /// Returns whether the relayer has become available for bundles from the history. Adds the destinations
    /// of the completed checks to `checked_chains`.
    pub fn record_message(
        &mut self,
        node: NodeId,
        receipt_count: u32,
        checked_chains: &mut Vec<ChainId>,
        stretch: f64,
        now: Instant,
    ) -> bool {
        let Some((started_at, _)) = self.relayers.get(&node).and_then(|it| it.wait) else {
            return false;
        };
        self.record_receipt_wait(now - started_at, now);
        let deadline = now + self.compute_receipt_timeout(stretch, now);
        let relayer = self.relayers.get_mut(&node).expect("it has just been read");
        let was_full = relayer.unreceipted_bytes >= MAX_UNRECEIPTED_LOOKUP_BYTES;
        let count = relayer.pushes.len().min(receipt_count as usize);
        for push in relayer.pushes.drain(..count) {
            relayer.unreceipted_bytes -= push.size_bytes;
            checked_chains.extend(push.checked_chains);
            let earlier_time = relayer.mean_receipt_time * (RECEIPT_SMOOTHING - 1);
            relayer.mean_receipt_time = (earlier_time + (now - push.sent_at)) / RECEIPT_SMOOTHING;
            self.comparison.record_receipt(node, push.sent_at, now);
        }
        relayer.wait = (!relayer.pushes.is_empty()).then_some((now, deadline));
        relayer.is_silent = false;
        was_full && relayer.unreceipted_bytes < MAX_UNRECEIPTED_LOOKUP_BYTES
    }

    /// Returns the relayers to which an empty push has to go now. Call it about once a second.
    pub fn compare_relayers(&mut self, now: Instant) -> Option<[NodeId; 2]> {
        if self.comparison.may_start(now)
            && let Some([suspect, other]) = self.select_comparison(now)
        {
            self.comparison.start_comparison(suspect, other);
        }
        match self.comparison.advance(now)? {
            ComparisonStep::Probe(relayers) => {
                relayers.iter().all(|node| self.relayers[node].is_connected).then_some(relayers)
            }
            ComparisonStep::FoundSlow(node) => {
                let relayer = self.relayers.get_mut(&node)?;
                relayer.slowness_end = Some(now + SLOWNESS_PENALTY);
                relayer.mean_receipt_time = Duration::ZERO;
                None
            }
        }
    }

    /// Returns the relayer with the slowest receipts if they are slow, and one that could replace it.
    fn select_comparison(&self, now: Instant) -> Option<[NodeId; 2]> {
        let is_usable = |relayer: &Relayer| {
            relayer.is_connected && !relayer.is_slow(now) && relayer.penalty_end <= Some(now)
        };
        let usable = self.relayers.iter().filter(|(_, relayer)| is_usable(relayer));
        let (&suspect, relayer) = usable.clone().max_by_key(|(_, it)| it.mean_receipt_time)?;
        let slow_count = self.relayers.values().filter(|relayer| relayer.is_slow(now)).count();
        if relayer.mean_receipt_time < MIN_SLOW_RECEIPT || slow_count >= self.relayers.len() / 2 {
            return None;
        }
        let mut others = Vec::from_iter(usable.filter(|(node, _)| **node != suspect));
        others.sort_by_key(|(_, relayer)| relayer.rank);
        Some([suspect, *others[self.comparison.count.checked_rem(others.len())?].0])
    }

    pub fn get_receipt_deadline(&self) -> Option<Instant> {
        let relayers = self.relayers.values().filter(|relayer| !relayer.is_silent);
        relayers.filter_map(|relayer| Some(relayer.wait?.1)).min()
    }

    /// Returns a relayer whose receipt has just become overdue.
    pub fn take_silent_relayer(&mut self, now: Instant) -> Option<NodeId> {
        let (node, relayer) = self.relayers.iter_mut().find(|(_, relayer)| {
            !relayer.is_silent && relayer.wait.is_some_and(|(_, deadline)| deadline <= now)
        })?;
        (relayer.is_silent, relayer.was_silent) = (true, true);
        relayer.penalty_end = relayer.penalty_end.max(Some(now + SILENCE_PENALTY));
        let (node, (started_at, _)) = (*node, relayer.wait?);
        self.record_receipt_wait(now - started_at, now);
        Some(node)
    }

    pub fn record_loss(&mut self, node: NodeId, destination: ChainId, now: Instant) {
        let Some(relayer) = self.relayers.get_mut(&node) else { return };
        relayer.losses.insert(destination, now + LOSS_PENALTY);
        if relayer.losses.values().filter(|end| **end > now).nth(MIN_LOSS_REPORTS - 1).is_some() {
            relayer.penalty_end = Some(now + LOSS_PENALTY);
        }
    }

    pub fn set_reachable(
        &mut self,
        node: NodeId,
        destination: ChainId,
        is_reachable: bool,
        now: Instant,
    ) {
        let Some(relayer) = self.relayers.get_mut(&node) else { return };
        match is_reachable {
            true => relayer.unreachable.remove(&destination),
            false => relayer.unreachable.insert(destination, now + UNREACHABLE_DURATION),
        };
    }

    pub fn remove_expired_entries(&mut self, now: Instant) {
        for relayer in self.relayers.values_mut() {
            relayer.losses.retain(|_, end| *end > now);
            relayer.unreachable.retain(|_, end| *end > now);
        }
    }

    fn estimate_receipt_wait(&self, now: Instant) -> Duration {
        self.receipt_wait.map_or(Duration::ZERO, |(wait, recorded_at)| {
            wait.mul_f64((-(now - recorded_at).div_duration_f64(RECEIPT_WAIT_HALF_LIFE)).exp2())
        })
    }

    fn record_receipt_wait(&mut self, wait: Duration, now: Instant) {
        let wait = self.estimate_receipt_wait(now).max(wait.min(MAX_RECEIPT_TIMEOUT));
        self.receipt_wait = Some((wait, now));
    }

    fn compute_receipt_timeout(&self, stretch: f64, now: Instant) -> Duration {
        let allowance = self.estimate_receipt_wait(now).mul_f64(RECEIPT_WAIT_MULTIPLIER);
        (RECEIPT_TIMEOUT.mul_f64(stretch) + allowance).min(MAX_RECEIPT_TIMEOUT)
    }
}
