//! A chain's history and claim queue in memory, shared by its replicas and the test.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use buttonwood_delivery::{
    CertifiedExits, ClaimSink, DeliveryOutcome, DeliveryPath, ExitHistory, Publisher,
    run_subscriber,
};
use buttonwood_node::NodeContext;
use buttonwood_protocol::{
    ChainId, CheckpointCache, ClaimBundle, ClaimMode, ClaimPolicy, Gap, Position, Registry,
    VersionedPolicy,
};
use tokio::sync::{broadcast, watch};

const COMMIT_INTERVAL: Duration = Duration::from_millis(10);
pub const EPOCH_CHANNEL_CAPACITY: usize = 8;

type Report = Box<dyn FnOnce(DeliveryOutcome) + Send>;

pub struct MockChain {
    state: Mutex<ChainState>,
    pub epochs: broadcast::Sender<CertifiedExits>,
    pub leader: watch::Sender<Option<u8>>,
    policy: watch::Sender<Arc<VersionedPolicy>>,
    cache: CheckpointCache,
}

#[derive(Default)]
pub struct ChainState {
    pub filter: ClaimPolicy,
    pub history: Vec<CertifiedExits>,
    pub lookup_count: usize,
    /// By destination, how long a look-up takes.
    pub lookup_durations: BTreeMap<ChainId, Duration>,
    /// Every exit that arrived, in order.
    pub arrivals: Vec<(ChainId, Position, DeliveryPath)>,
    /// The `range_start` of each credited exit.
    pub credits: BTreeMap<(ChainId, Position), Position>,
    pub invalid_count: usize,
    /// While set, bundles stay in `queue`.
    pub is_stalled: bool,
    /// While set, each commit takes one bundle.
    pub is_slow: bool,
    /// This many of the next bundles are dropped.
    pub drop_count: usize,
    pub queue: VecDeque<(ClaimBundle, DeliveryPath, Report)>,
    cursors: BTreeMap<ChainId, Position>,
}

impl MockChain {
    pub fn new() -> Arc<Self> {
        Arc::new(Self {
            state: Mutex::default(),
            epochs: broadcast::Sender::new(EPOCH_CHANNEL_CAPACITY),
            leader: watch::Sender::new(Some(0)),
            policy: watch::Sender::default(),
            cache: CheckpointCache::default(),
        })
    }

    pub fn lock_state(&self) -> MutexGuard<'_, ChainState> {
        self.state.lock().unwrap()
    }

    /// Changes [`ChainState::filter`], and gives it to a running subscriber as the next version.
    pub fn update_policy(&self, update: impl FnOnce(&mut ClaimPolicy)) {
        let policy = &mut self.lock_state().filter;
        update(policy);
        let version = self.policy.borrow().version + 1;
        self.policy.send_replace(Arc::new(VersionedPolicy { version, policy: policy.clone() }));
    }

    pub async fn run_replica(self: Arc<Self>, context: NodeContext, index: u8) {
        let mut leader = self.leader.subscribe();
        let hint = leader.clone();
        let publisher = Publisher::start(&context, Arc::default(), move || *hint.borrow());
        loop {
            leader.wait_for(|leader| *leader == Some(index)).await.unwrap();
            self.lock_state().queue.clear();
            self.update_policy(|_| {});
            tokio::select! {
                _ = leader.wait_for(|leader| *leader != Some(index)) => {}
                () = publisher.serve(self.clone(), self.epochs.subscribe()) => unreachable!(),
                () = run_subscriber(&context, self.policy.subscribe(), self.clone(), Arc::default()) => unreachable!(),
                () = self.commit_bundles(&context) => unreachable!(),
            }
        }
    }

    async fn commit_bundles(&self, context: &NodeContext) {
        loop {
            tokio::time::sleep(COMMIT_INTERVAL).await;
            let mut state = self.lock_state();
            while !state.is_stalled
                && let Some((bundle, path, report)) = state.queue.pop_front()
            {
                report(state.commit_bundle(bundle, path, &context.registry.get(), &self.cache));
                if state.is_slow {
                    break;
                }
            }
        }
    }
}

impl ChainState {
    fn commit_bundle(
        &mut self,
        bundle: ClaimBundle,
        path: DeliveryPath,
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
        let (source, previous_count) = (bundle.source.chain, self.credits.len());
        for exit in &bundle.exits {
            self.credits.insert((source, exit.position), exit.range_start);
            if path == DeliveryPath::Subscription {
                let cursor = self.cursors.entry(source).or_default();
                *cursor = exit.position.next().max(*cursor);
            }
        }
        DeliveryOutcome::Committed { credited_count: self.credits.len() - previous_count }
    }
}

impl ExitHistory for MockChain {
    async fn find_epoch(
        &self,
        destination: ChainId,
        Gap { start: from, end }: Gap,
    ) -> Option<CertifiedExits> {
        let duration = self.lock_state().lookup_durations.get(&destination).copied();
        if let Some(duration) = duration {
            tokio::time::sleep(duration).await;
        }
        let mut state = self.lock_state();
        state.lookup_count += 1;
        let is_match = |certified: &&CertifiedExits| {
            !certified.certificate.inclusion.is_over_quota
                && certified.log.get_exits().iter().any(|exit| {
                    exit.destination == destination
                        && (from..end).contains(&exit.position)
                        && exit.payment.claim_mode == ClaimMode::Automatic
                })
        };
        state.history.iter().find(is_match).cloned()
    }
}

impl ClaimSink for MockChain {
    async fn get_cursors(&self) -> BTreeMap<ChainId, Position> {
        self.lock_state().cursors.clone()
    }

    async fn list_gaps(&self, source: ChainId, from: Position, limit: usize) -> Vec<Gap> {
        let state = self.lock_state();
        let (mut gaps, mut start) = (Vec::new(), Position(0));
        for ((_, position), end) in state.credits.range((source, start)..(source, Gap::OPEN_END)) {
            gaps.push(Gap { start, end: *end });
            start = position.next();
        }
        gaps.push(Gap { start, end: Gap::OPEN_END });
        gaps.into_iter().filter(|gap| gap.start < gap.end && gap.end > from).take(limit).collect()
    }

    fn submit(&self, bundle: ClaimBundle, path: DeliveryPath, report: Report) {
        let mut state = self.lock_state();
        state
            .arrivals
            .extend(bundle.iterate_exits().map(|exit| (exit.source, exit.position, path)));
        state.queue.push_back((bundle, path, report));
    }
}
