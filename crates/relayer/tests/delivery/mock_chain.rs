//! A chain's history and claim queue in memory, shared by its replicas and the test.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use buttonwood_delivery::{
    CertifiedExits, ClaimSink, DeliveryMonitor, DeliveryOutcome, DeliveryProgress, ExitHistory,
    Generation, MAX_RETURNS_PER_SECOND, PostponedExits, ReturnBudget, run_delivery,
};
use buttonwood_node::NodeContext;
use buttonwood_protocol::{
    ChainId, CheckpointCache, ClaimBundle, ClaimMode, ClaimPolicy, Exit, Gap, Height, Position,
    Registry, RegistryEntry, VersionedPolicy,
};
use tokio::sync::{broadcast, watch};
use tokio::time::Instant;

const COMMIT_INTERVAL: Duration = Duration::from_millis(10);
pub const EPOCH_CHANNEL_CAPACITY: usize = 8;

type Report = Box<dyn FnOnce(DeliveryOutcome) + Send>;

pub struct MockChain {
    state: Mutex<ChainState>,
    pub epochs: broadcast::Sender<CertifiedExits>,
    /// Each change starts a new sequencer, even on the same replica.
    pub leader: watch::Sender<Option<u8>>,
    pub listing: watch::Sender<Option<RegistryEntry>>,
    pub monitor: Arc<DeliveryMonitor>,
    policy: watch::Sender<Arc<VersionedPolicy>>,
    cache: CheckpointCache,
}

#[derive(Default)]
pub struct ChainState {
    pub filter: ClaimPolicy,
    pub history: Vec<CertifiedExits>,
    pub lookup_count: usize,
    pub store_count: usize,
    pub gap_read_count: usize,
    /// By destination, how long a look-up takes.
    pub lookup_durations: BTreeMap<ChainId, Duration>,
    /// How long a read of the index takes.
    pub index_duration: Duration,
    /// Every exit that arrived, in order.
    pub arrivals: Vec<(ChainId, Position)>,
    /// The `range_start` of each credited or returned exit, and the height of its claim.
    pub credits: BTreeMap<(ChainId, Position), (Position, u64)>,
    pub invalid_count: usize,
    /// Of the late pairs in its sequencer's recent report. Only a simulated machine has the clock for that.
    pub late_starts: Vec<Position>,
    /// The budget of each new sequencer.
    pub returns_per_second: Option<u16>,
    return_budget: Option<ReturnBudget>,
    /// While set, bundles stay in `queue`.
    pub is_stalled: bool,
    /// While set, each commit takes one bundle.
    pub is_slow: bool,
    /// The least time from a bundle's arrival to its commit.
    pub commit_latency: Duration,
    /// While set, it commits once in 10 s.
    pub has_fixed_cadence: bool,
    pub is_certification_stalled: bool,
    /// This many of the next bundles are dropped.
    pub drop_count: usize,
    pub queue: VecDeque<(ClaimBundle, Report, Instant)>,
    pub height: u64,
    certified_height: u64,
    generation: Generation,
    pub progress: DeliveryProgress,
    /// Counts the sequencers, so that a deposed one gets no certificate.
    term: u64,
}

/// One sequencer's view.
struct Sequencer {
    chain: Arc<MockChain>,
    term: u64,
}

impl MockChain {
    pub fn new() -> Arc<Self> {
        Arc::new(Self {
            state: Mutex::default(),
            epochs: broadcast::Sender::new(EPOCH_CHANNEL_CAPACITY),
            leader: watch::Sender::new(Some(0)),
            listing: watch::Sender::default(),
            monitor: Arc::default(),
            policy: watch::Sender::default(),
            cache: CheckpointCache::default(),
        })
    }

    pub fn lock_state(&self) -> MutexGuard<'_, ChainState> {
        self.state.lock().unwrap()
    }

    /// Changes [`ChainState::filter`], and gives it to a running sequencer as the next version.
    pub fn update_policy(&self, update: impl FnOnce(&mut ClaimPolicy)) {
        let policy = &mut self.lock_state().filter;
        update(policy);
        let version = self.policy.borrow().version + 1;
        self.policy.send_replace(Arc::new(VersionedPolicy::new(version, policy.clone())));
    }

    /// The heights are used again.
    pub fn abandon_uncertified_epochs(&self) {
        let certified_height = self.lock_state().certified_height;
        self.discard_credits(certified_height);
    }

    /// Discards the credits above `cut_height`, and keeps the stored progress, as a later backup does.
    pub fn recover(&self, generation: u128, cut_height: u64) {
        self.lock_state().generation = Generation(generation);
        self.discard_credits(cut_height);
    }

    fn discard_credits(&self, last_height: u64) {
        let mut state = self.lock_state();
        state.credits.retain(|_, (_, height)| *height <= last_height);
        (state.term, state.is_certification_stalled) = (state.term + 1, false);
        self.leader.send_modify(|_| {});
    }

    pub async fn run_replica(self: Arc<Self>, context: NodeContext, index: u8) {
        let (mut leader, mut listing) = (self.leader.subscribe(), self.listing.subscribe());
        let registry = context.registry.clone();
        tokio::spawn(async move {
            let entry = listing.wait_for(Option::is_some).await.unwrap().clone();
            registry.extend(entry.as_slice()).unwrap();
        });
        loop {
            leader.wait_for(|leader| *leader == Some(index)).await.unwrap();
            self.update_policy(|_| {});
            let (generation, term) = {
                let mut state = self.lock_state();
                state.queue.clear();
                state.return_budget = None;
                state.term += 1;
                (state.generation, state.term)
            };
            let sequencer = Arc::new(Sequencer { chain: self.clone(), term });
            let source = (sequencer.clone(), self.epochs.subscribe());
            let destination = (sequencer, self.policy.subscribe());
            tokio::select! {
                biased;
                _ = leader.changed() => {}
                _ = run_delivery(&context, generation, source, destination, self.monitor.clone()) => {}
                () = self.commit_bundles(&context) => {}
            }
        }
    }

    async fn commit_bundles(&self, context: &NodeContext) {
        for tick in 1.. {
            tokio::time::sleep(COMMIT_INTERVAL).await;
            let mut state = self.lock_state();
            if !state.is_certification_stalled {
                state.certified_height = state.height;
            }
            if tick % 25 == 0 {
                state.late_starts =
                    self.monitor.list_late_pairs().iter().map(|it| it.start).collect();
            }
            let latency = state.commit_latency;
            while !state.is_stalled
                && (!state.has_fixed_cadence || tick % 1_000 == 0)
                && let Some((bundle, report, _)) =
                    state.queue.pop_front_if(|it| it.2.elapsed() >= latency)
            {
                report(state.commit_bundle(bundle, &context.registry.get(), &self.cache));
                if state.is_slow {
                    break;
                }
            }
        }
    }
}

impl ChainState {
    pub fn accepts_exit(&self, exit: &Exit, registry: &Registry) -> bool {
        !self.filter.blocked_sources.contains(&exit.source)
            && self.filter.accepts_token(exit.payment.token, registry.get_listed_tokens())
            && self.filter.meets_minimum(&exit.payment)
    }

    pub fn may_return_exit(&self, exit: &Exit) -> bool {
        exit.payment.terms.is_returnable() && !self.filter.blocked_sources.contains(&exit.source)
    }

    fn commit_bundle(
        &mut self,
        bundle: ClaimBundle,
        registry: &Registry,
        cache: &CheckpointCache,
    ) -> DeliveryOutcome {
        if self.drop_count > 0 {
            self.drop_count -= 1;
            return DeliveryOutcome::Dropped;
        }
        let Ok(bundle) = bundle.verify(registry, cache) else {
            self.invalid_count += 1;
            return DeliveryOutcome::Invalid;
        };
        let previous_count = self.credits.len();
        self.height += 1;
        let mut postponed = PostponedExits::default();
        for exit in bundle.iterate_exits() {
            let key = (exit.source, exit.position);
            let mut is_claimed = self.accepts_exit(&exit, registry);
            if !is_claimed && self.may_return_exit(&exit) && !self.credits.contains_key(&key) {
                let rate = self.returns_per_second.unwrap_or(MAX_RETURNS_PER_SECOND);
                let budget = self.return_budget.get_or_insert_with(|| ReturnBudget::new(rate));
                is_claimed = budget.take_returns(exit.source, 1, Instant::now()) == 1;
                postponed.count += usize::from(!is_claimed);
                postponed.share = Some(budget.get_share());
            }
            if is_claimed {
                self.credits.entry(key).or_insert((exit.range_start, self.height));
            }
        }
        DeliveryOutcome::Committed {
            credited_count: self.credits.len() - previous_count,
            postponed,
        }
    }

    fn find_gap(&self, source: ChainId, from: Position) -> Gap {
        let previous = self.credits.range((source, Position(0))..(source, from)).next_back();
        let mut start = previous.map_or(Position(0), |((_, position), _)| position.next());
        for ((_, position), (end, _)) in self.credits.range((source, from)..(source, Gap::OPEN_END))
        {
            if start < *end && from < *end {
                return Gap { start, end: *end };
            }
            start = position.next();
        }
        Gap { start, end: Gap::OPEN_END }
    }
}

pub fn iterate_deliverable_exits(certified: &CertifiedExits) -> impl Iterator<Item = &Exit> {
    certified.log.get_exits().iter().filter(|exit| {
        !certified.certificate.inclusion.is_over_quota
            && exit.payment.claim_mode == ClaimMode::Automatic
    })
}

impl ExitHistory for Sequencer {
    async fn find_epoch(&self, destination: ChainId, gap: Gap) -> Option<CertifiedExits> {
        let duration = self.chain.lock_state().lookup_durations.get(&destination).copied();
        if let Some(duration) = duration {
            tokio::time::sleep(duration).await;
        }
        let mut state = self.chain.lock_state();
        state.lookup_count += 1;
        let is_match = |certified: &&CertifiedExits| {
            certified.certificate.header.get_next_position() > gap.start
                && iterate_deliverable_exits(certified).any(|exit| {
                    exit.destination == destination && (gap.start..gap.end).contains(&exit.position)
                })
        };
        state.history.iter().find(is_match).cloned()
    }

    async fn find_delivery_ends(&self, gaps: &[(ChainId, Gap)]) -> Vec<Position> {
        let duration = self.chain.lock_state().index_duration;
        if !duration.is_zero() {
            tokio::time::sleep(duration).await;
        }
        let history = &self.chain.lock_state().history;
        Vec::from_iter(gaps.iter().map(|&(destination, gap)| {
            let find_index = |position| {
                history.partition_point(|it| it.certificate.header.first_position < position)
            };
            let epochs = &history[find_index(gap.start).saturating_sub(1)..find_index(gap.end)];
            let exits = epochs.iter().flat_map(iterate_deliverable_exits);
            let exits = exits.filter(|it| it.destination == destination && it.position < gap.end);
            exits.map(|exit| exit.position.next()).fold(gap.start, Position::max)
        }))
    }

    async fn list_destinations(&self, start: Position) -> (Position, Vec<ChainId>) {
        let history = &self.chain.lock_state().history;
        let exits = history.iter().flat_map(iterate_deliverable_exits);
        let destinations = exits.filter(|exit| exit.position >= start).map(|exit| exit.destination);
        let end = history.last().map(|last| last.certificate.header.get_next_position());
        (end.unwrap_or_default(), BTreeSet::from_iter(destinations).into_iter().collect())
    }

    async fn load_progress(&self) -> DeliveryProgress {
        self.chain.lock_state().progress.clone()
    }

    async fn store_progress(&self, progress: DeliveryProgress) -> bool {
        let mut state = self.chain.lock_state();
        (state.progress, state.store_count) = (progress, state.store_count + 1);
        true
    }
}

impl ClaimSink for Sequencer {
    async fn read_gaps<T: Send>(
        &self,
        read: impl FnOnce(&mut dyn FnMut(ChainId, Position) -> Gap) -> T + Send,
    ) -> (T, Height) {
        let mut state = self.chain.lock_state();
        let result = read(&mut |source, position| {
            state.gap_read_count += 1;
            state.find_gap(source, position)
        });
        (result, Height(state.height))
    }

    async fn wait_for_certificate(&self, height: Height) {
        let is_certified =
            |it: &ChainState| it.term == self.term && it.certified_height >= height.0;
        while !is_certified(&self.chain.lock_state()) {
            tokio::time::sleep(COMMIT_INTERVAL).await;
        }
    }

    fn submit(&self, bundle: ClaimBundle, report: Report) {
        let mut state = self.chain.lock_state();
        state.arrivals.extend(bundle.iterate_exits().map(|exit| (exit.source, exit.position)));
        state.queue.push_back((bundle, report, Instant::now()));
    }
}
