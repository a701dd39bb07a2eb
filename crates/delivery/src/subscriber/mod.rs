//! A destination's end of delivery: its connections to the primary relayer and for rescans.

mod blame;
mod full_scan;
mod primary;
mod rescan_planner;
mod state;

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use buttonwood_node::NodeContext;
use buttonwood_protocol::{ChainId, ClaimPolicy, Gap, NodeId, Registry, VersionedPolicy};
use buttonwood_runtime::Throttle;
use buttonwood_transport::{Receiver, RpcClient, Sender, Service, TransportError};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until, timeout, timeout_at};

use self::full_scan::FullScans;
use self::primary::{Connection, ProbeWait};
use self::rescan_planner::{MAX_SWEEP_GAPS, RescanPlanner};
use self::state::{RelayerFault, SubscriberState};
use crate::monitor::BundleTimes;
use crate::shared_state::SharedState;
use crate::wire::{
    Delivery, ExitFilter, REQUEST_BYTES_PER_SECOND, RelayRequest, RescanProgressService,
    RescanService,
};
use crate::{
    CREDIT_WINDOW, ClaimSink, DeliveryMonitor, DeliveryOutcome, DeliveryPath, MAX_CREDIT_WINDOW,
    Subscription, compute_bundle_credit,
};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// A longer time without a relayer is a problem, and is logged once.
pub const MAX_RELAYER_OUTAGE: Duration = Duration::from_secs(5);
/// With the most gaps of a round and the largest filter, this many still fit in a message.
const MAX_REQUEST_SUBSCRIPTIONS: usize = 256;

const MIN_RESCAN_INTERVAL: Duration = Duration::from_secs(4);
/// The interval is at least this, stretched by congestion. On a saturated machine a rescan mostly repeats
/// bundles that are in flight, and then blames an honest relayer for them.
const CONGESTED_RESCAN_INTERVAL: Duration = Duration::from_millis(1_500);
const RESCAN_JITTER_MS: u64 = 2000;
/// Added after this many consecutive rounds without a delivery or a closed gap. The next round can
/// then find only a first exit that the primary relayer withholds.
const IDLE_RESCAN_DELAY: Duration = Duration::from_secs(10);
const MIN_IDLE_ROUNDS: u32 = 2;
/// One rescan round in this many asks the primary relayer, which may be the only honest one.
const PRIMARY_RESCAN_PERIOD: usize = 3;
/// After the primary relayer reports an unreachable source, a round starts at once, and this many ask other
/// relayers without an idle delay. Two that credit its exits replace the primary.
const URGENT_ROUND_COUNT: usize = 3;
/// Spaces those early starts, which bounds the rounds that lying relayers and sources can cause.
const MIN_URGENT_RESCAN_INTERVAL: Duration = Duration::from_secs(20);
/// A round that follows one without credits sweeps from this to twice as many gaps. The count is
/// random, so that a gap does not meet the same relayer in every sweep.
const MIN_SWEEP_GAPS: u64 = 12;
/// With a large filter, a round asks only some of the sources. Otherwise the relayer's throttle would
/// hold every round's request until that round had ended.
const MAX_ROUND_COST_BYTES: usize = 2 * REQUEST_BYTES_PER_SECOND as usize;

/// Bounds the work that a relayer causes beside the bundles that it has credit for: each message
/// and each ignored bundle is charged in units of credit.
const OVERHEAD_CREDIT_PER_SECOND: u64 = 400_000;
const MESSAGE_OVERHEAD_CREDIT: u64 = 20;

#[derive(Debug, thiserror::Error)]
enum RelayerError {
    #[error(transparent)]
    Transport(#[from] TransportError),
    #[error(transparent)]
    Fault(#[from] RelayerFault),
}

struct Subscriber<'a, S> {
    context: &'a NodeContext,
    chain: ChainId,
    sink: Arc<S>,
    monitor: Arc<DeliveryMonitor>,
    state: Arc<SharedState<SubscriberState>>,
    /// The primary relayer, and then the others.
    relayers: Mutex<Vec<NodeId>>,
    probe_wait: Mutex<ProbeWait>,
}

/// Pulls the automatic exits to this replica's chain into `sink`. It runs while the replica is the
/// sequencer and never returns: drop the future to stop it.
pub async fn run_subscriber(
    context: &NodeContext,
    policies: watch::Receiver<Arc<VersionedPolicy>>,
    sink: Arc<impl ClaimSink>,
    monitor: Arc<DeliveryMonitor>,
) {
    let chain = context.endpoint.get_node_id().get_chain().expect("the node is a chain's replica");
    let state = Arc::new(SharedState::new(SubscriberState::default()));
    let (relayers, probe_wait) = Default::default();
    monitor.set_full_scans(Vec::new());
    let subscriber = Subscriber { context, chain, sink, monitor, state, relayers, probe_wait };
    tokio::join!(
        biased;
        subscriber.apply_rule_changes(policies),
        subscriber.run_subscriptions(),
        subscriber.run_rescans(),
    );
}

impl<S: ClaimSink> Subscriber<'_, S> {
    /// Keeps the sources and the filter those of the current policy and registry.
    async fn apply_rule_changes(&self, mut policies: watch::Receiver<Arc<VersionedPolicy>>) {
        let (mut registries, mut policy_version) = (self.context.registry.watch(), None);
        loop {
            let registry = registries.borrow_and_update().clone();
            let current = policies.borrow_and_update().clone();
            self.add_sources(&registry, &current.policy);
            let filter = ExitFilter::new(&current.policy, registry.get_listed_tokens());
            let is_new_policy = policy_version.replace(current.version) != Some(current.version);
            self.state.modify(|state| {
                // A filter without a list of tokens does not show a new listing.
                if is_new_policy || filter != *state.filter || filter.accepted_tokens.is_none() {
                    state.set_filter(Arc::new(filter), Instant::now());
                }
            });
            tokio::select! {
                biased;
                Ok(()) = registries.changed() => {}
                Ok(()) = policies.changed() => {}
                else => return,
            }
        }
    }

    fn add_sources(&self, registry: &Registry, policy: &ClaimPolicy) {
        let sources = (0..registry.get_chain_count())
            .map(ChainId)
            .filter(|source| *source != self.chain && !registry.lacks_replicas(*source));
        let now = Instant::now();
        self.state.modify(|state| {
            for source in sources {
                let rate =
                    registry.get_chain(source).map_or(0, |record| record.quota.exits_per_second);
                let window = match policy.blocked_sources.contains(&source) {
                    true => 0,
                    false => u64::from(rate).clamp(CREDIT_WINDOW, MAX_CREDIT_WINDOW),
                };
                state.set_source_window(source, window, now);
            }
        });
    }

    async fn open_channel<T: Service>(
        &self,
        node: NodeId,
    ) -> Result<(Sender<T::Request>, Receiver<T::Response>), TransportError> {
        let limit = self.context.get_host().stretch_interval(CONNECT_TIMEOUT);
        let opened = timeout(limit, self.context.endpoint.open::<T>(node)).await;
        opened.map_err(|_| TransportError::Timeout { node, timeout: limit })?
    }

    async fn send_requests(
        &self,
        sender: Sender<RelayRequest>,
    ) -> Result<Infallible, RelayerError> {
        loop {
            let due_time = self.state.read(SubscriberState::get_next_subscription_time);
            let has_news = move |state: &SubscriberState| {
                state.has_grants() || state.get_next_subscription_time() != due_time
            };
            tokio::select! {
                biased;
                () = sleep_until(due_time.unwrap_or_else(Instant::now)), if due_time.is_some() => {
                    let cursors = self.sink.get_cursors().await;
                    let (filter, subscriptions) = self.state.modify(|state| {
                        (state.filter.clone(), state.take_subscriptions(&cursors, Instant::now()))
                    });
                    send_subscriptions(&sender, &filter, &subscriptions).await?;
                }
                () = self.state.wait_until(has_news) => {
                    let grants = self.state.modify(SubscriberState::take_grants);
                    if !grants.is_empty() {
                        sender.send(&RelayRequest::Credit(grants)).await?;
                    }
                }
            }
        }
    }

    async fn receive_deliveries(
        &self,
        mut receiver: Receiver<Vec<Delivery>>,
        path: DeliveryPath,
    ) -> Result<Infallible, RelayerError> {
        let mut throttle = Throttle::new(OVERHEAD_CREDIT_PER_SECOND, OVERHEAD_CREDIT_PER_SECOND);
        loop {
            let mut overhead_credit = MESSAGE_OVERHEAD_CREDIT;
            let (deliveries, now) = (receiver.receive().await?, Instant::now());
            if path == DeliveryPath::Subscription {
                self.state.modify(|state| {
                    state.last_message_at = Some(now);
                    if !deliveries.is_empty() {
                        state.last_bundle_at = Some(now);
                    }
                });
            }
            for delivery in deliveries {
                let accepted = self.state.modify(|state| state.accept_delivery(path, &delivery))?;
                let Some(queued) = accepted else {
                    overhead_credit += compute_bundle_credit(delivery.bundle.exits.len());
                    continue;
                };
                let (state, monitor) = (self.state.clone(), self.monitor.clone());
                let times = BundleTimes::new(&delivery, now);
                let report = move |outcome| {
                    if let DeliveryOutcome::Committed { credited_count: count @ 1.. } = outcome {
                        monitor.record_credits(times, count);
                    }
                    state.modify(|state| state.record_outcome(queued, outcome, Instant::now()));
                };
                let path = if delivery.is_fresh { DeliveryPath::Rescan } else { path };
                self.sink.submit(delivery.bundle, path, Box::new(report));
            }
            throttle.charge_cost(overhead_credit).await;
        }
    }

    async fn run_rescans(&self) {
        let host = self.context.get_host();
        let compute_round_end = || {
            let jitter = Duration::from_millis(host.get_random_u64() % RESCAN_JITTER_MS);
            let interval =
                host.stretch_interval(CONGESTED_RESCAN_INTERVAL).max(MIN_RESCAN_INTERVAL);
            Instant::now() + interval + jitter
        };
        let mut planner = RescanPlanner::new(self.sink.get_cursors().await);
        let (mut full_scans, mut first_source_index) = (FullScans::default(), 0);
        let mut round_end = compute_round_end();
        let mut idle_round_count = 0_u32;
        let (mut urgent_rounds, mut urgent_time) = (0..0, Instant::now());
        for round in 0.. {
            self.wait_for_round(round_end, urgent_time).await;
            if Instant::now() >= urgent_time
                && self.state.modify(|state| std::mem::take(&mut state.needs_urgent_rescan))
            {
                urgent_rounds = round..round + URGENT_ROUND_COUNT;
                urgent_time = Instant::now() + host.stretch_interval(MIN_URGENT_RESCAN_INTERVAL);
            }
            // Planning comes second, so that a slow connection does not make the gaps stale.
            let channel = self.open_rescan_channel(round, urgent_rounds.contains(&round)).await;
            round_end = compute_round_end();
            // Even without a relayer, so that the monitor has the gaps that nobody examines.
            let unscanned = self.state.modify(SubscriberState::take_unscanned_sources);
            if !unscanned.is_empty() {
                full_scans.start_scans(unscanned, &self.sink.get_cursors().await, Instant::now());
                self.monitor.set_full_scans(full_scans.list_scans());
            }
            let Some((relayer, (sender, receiver))) = channel else { continue };
            let filter = self.state.read(|state| state.filter.clone());
            let sources = self.select_rescan_sources(&filter, &mut first_source_index);
            let full_scan_gaps = full_scans.plan_round(&*self.sink, &sources).await;
            self.monitor.set_full_scans(full_scans.list_scans());
            let (rescans, is_idle) =
                self.plan_rescans(&mut planner, &sources, &full_scan_gaps).await;
            idle_round_count = if is_idle { idle_round_count.saturating_add(1) } else { 0 };
            let run_round = async {
                send_subscriptions(&sender, &filter, &rescans).await?;
                self.receive_deliveries(receiver, DeliveryPath::Rescan).await
            };
            let finish_round = async {
                self.wait_for_round(round_end, urgent_time).await;
                self.advance_full_scans(&mut full_scans, &full_scan_gaps, relayer).await;
            };
            let result = tokio::select! {
                biased;
                Err(error) = run_round => Err(error),
                () = finish_round => Ok(()),
            };
            if let Err(error) = result {
                tracing::debug!(%error, "a rescan has failed");
            } else if idle_round_count >= MIN_IDLE_ROUNDS && !urgent_rounds.contains(&(round + 1)) {
                tokio::select! {
                    biased;
                    () = self.state.wait_until(SubscriberState::has_changes) => {}
                    () = self.wait_for_round(Instant::now() + IDLE_RESCAN_DELAY, urgent_time) => {}
                }
            }
        }
    }

    /// Waits until `due_time`, or from `urgent_time` on until an urgent rescan is needed.
    async fn wait_for_round(&self, due_time: Instant, urgent_time: Instant) {
        let wait_for_report = async {
            self.state.wait_until(|state| state.needs_urgent_rescan).await;
            sleep_until(urgent_time).await;
        };
        let _ = timeout_at(due_time, wait_for_report).await;
    }

    async fn open_rescan_channel(&self, round: usize, is_urgent: bool) -> Option<Connection> {
        let mut relayers = self.relayers.lock().clone();
        let count = relayers.len();
        if count > 1 && (is_urgent || !(round + 1).is_multiple_of(PRIMARY_RESCAN_PERIOD)) {
            relayers[1..].rotate_left((round - round / PRIMARY_RESCAN_PERIOD) % (count - 1));
            relayers.rotate_left(1);
        }
        for relayer in relayers {
            match self.open_channel::<RescanService>(relayer).await {
                Ok(channel) => return Some((relayer, channel)),
                Err(error) => tracing::debug!(%error, "cannot connect for a rescan"),
            }
        }
        None
    }

    /// Returns the sources of a round, and moves `first_index` past a random number of them, so that
    /// no source meets the same relayer in all of its rounds.
    fn select_rescan_sources(&self, filter: &ExitFilter, first_index: &mut usize) -> Vec<ChainId> {
        let mut sources = self.state.read(SubscriberState::list_sources);
        let limit = MAX_ROUND_COST_BYTES / filter.compute_subscription_cost();
        if sources.len() > limit {
            *first_index %= sources.len();
            sources.rotate_left(*first_index);
            sources.truncate(limit);
            *first_index += limit - self.context.get_host().get_random_u64() as usize % (limit / 4);
        }
        sources
    }

    /// Call it while the round's connection to `relayer` is open. `gaps` are those of the round.
    async fn advance_full_scans(
        &self,
        scans: &mut FullScans,
        gaps: &BTreeMap<ChainId, Vec<Gap>>,
        relayer: NodeId,
    ) {
        if gaps.is_empty() {
            return;
        }
        let client = RpcClient::<RescanProgressService>::new(&self.context.endpoint, relayer);
        // Without a response, a scan continues after the last bundle that has arrived.
        let reports = client.call(&(), CONNECT_TIMEOUT).await.unwrap_or_default();
        let mut reports = BTreeMap::from_iter(reports.into_iter().map(|it| (it.chain, it)));
        for (&source, gaps) in gaps {
            let progress = reports.remove(&source);
            let position = self.state.modify(|state| state.finish_rescan(source, progress));
            scans.record_progress(source, gaps, position);
        }
    }

    /// Also returns whether the round is idle.
    async fn plan_rescans(
        &self,
        planner: &mut RescanPlanner,
        sources: &[ChainId],
        full_scan_gaps: &BTreeMap<ChainId, Vec<Gap>>,
    ) -> (Vec<(ChainId, Subscription)>, bool) {
        let (changed, has_rescan_credited) = self.state.modify(SubscriberState::take_changes);
        let sweep_gap_count = if has_rescan_credited {
            MAX_SWEEP_GAPS
        } else {
            (MIN_SWEEP_GAPS + self.context.get_host().get_random_u64() % MIN_SWEEP_GAPS) as usize
        };
        let gaps = planner.plan_round(&*self.sink, sources, &changed, sweep_gap_count).await;
        let is_idle = changed.is_empty()
            && full_scan_gaps.is_empty()
            && gaps.values().flatten().all(|gap| gap.end == Gap::OPEN_END);
        (self.state.modify(|state| state.start_rescan_round(gaps, full_scan_gaps)), is_idle)
    }
}

async fn send_subscriptions(
    sender: &Sender<RelayRequest>,
    filter: &Arc<ExitFilter>,
    subscriptions: &[(ChainId, Subscription)],
) -> Result<(), TransportError> {
    for chunk in subscriptions.chunks(MAX_REQUEST_SUBSCRIPTIONS) {
        let (filter, subscriptions) = (filter.clone(), chunk.to_vec());
        sender.send(&RelayRequest::Subscribe { filter, subscriptions }).await?;
    }
    Ok(())
}
