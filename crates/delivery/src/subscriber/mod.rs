//! A destination's end of delivery: its connections to the primary relayer and for rescans.

mod blame;
mod primary;
mod rescan_planner;
mod state;

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use buttonwood_node::NodeContext;
use buttonwood_protocol::{ChainId, ClaimPolicy, Gap, NodeId, Registry};
use buttonwood_runtime::Throttle;
use buttonwood_transport::{Receiver, Sender, Service, TransportError};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until, timeout, timeout_at};

use self::primary::ProbeWait;
use self::rescan_planner::{MAX_SWEEP_GAPS, RescanPlanner};
use self::state::{RelayerFault, SubscriberState};
use crate::monitor::BundleTimes;
use crate::shared_state::SharedState;
use crate::wire::{Delivery, ExitFilter, RelayRequest, RescanService};
use crate::{
    CREDIT_WINDOW, ClaimSink, DeliveryMonitor, DeliveryOutcome, DeliveryPath, MAX_CREDIT_WINDOW,
    Subscription, compute_bundle_credit,
};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// A longer time without a relayer is a problem, and is logged once.
pub const MAX_RELAYER_OUTAGE: Duration = Duration::from_secs(5);
/// With the most gaps and the largest filter, this many still fit in a message.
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
/// A round that follows one without credits sweeps from this to twice as many gaps. The count is
/// random, so that a gap does not meet the same relayer in every sweep.
const MIN_SWEEP_GAPS: u64 = 12;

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
    policy: ClaimPolicy,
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
    policy: ClaimPolicy,
    sink: Arc<impl ClaimSink>,
    monitor: Arc<DeliveryMonitor>,
) {
    let chain = context.endpoint.get_node_id().get_chain().expect("the node is a chain's replica");
    let state = Arc::new(SharedState::new(SubscriberState::default()));
    let (relayers, probe_wait) = Default::default();
    let subscriber =
        Subscriber { context, chain, policy, sink, monitor, state, relayers, probe_wait };
    subscriber.add_sources(&context.registry.get());
    tokio::join!(biased; subscriber.run_subscriptions(), subscriber.run_rescans());
}

impl<S: ClaimSink> Subscriber<'_, S> {
    fn add_sources(&self, registry: &Registry) {
        let sources = (0..registry.get_chain_count()).map(ChainId).filter(|source| {
            *source != self.chain
                && !registry.lacks_replicas(*source)
                && !self.policy.blocked_sources.contains(source)
        });
        let now = Instant::now();
        self.state.modify(|state| {
            for source in sources {
                let rate =
                    registry.get_chain(source).map_or(0, |record| record.quota.exits_per_second);
                state.set_source_window(
                    source,
                    u64::from(rate).clamp(CREDIT_WINDOW, MAX_CREDIT_WINDOW),
                    now,
                );
            }
        });
    }

    fn build_exit_filter(&self) -> Arc<ExitFilter> {
        Arc::new(ExitFilter::new(&self.policy, self.context.registry.get().get_listed_tokens()))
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
        let mut registry = self.context.registry.watch();
        registry.mark_changed();
        let mut filter = self.build_exit_filter();
        loop {
            let due_time = self.state.read(SubscriberState::get_next_subscription_time);
            let has_news = move |state: &SubscriberState| {
                state.has_grants() || state.get_next_subscription_time() != due_time
            };
            tokio::select! {
                biased;
                Ok(()) = registry.changed() => {
                    self.add_sources(&self.context.registry.get());
                    let previous_filter = std::mem::replace(&mut filter, self.build_exit_filter());
                    if filter != previous_filter {
                        self.state.modify(|state| state.drop_subscriptions(Instant::now()));
                    }
                }
                () = sleep_until(due_time.unwrap_or_else(Instant::now)), if due_time.is_some() => {
                    let cursors = self.sink.get_cursors().await;
                    let subscriptions =
                        self.state.modify(|state| state.take_subscriptions(&cursors, Instant::now()));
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
        let mut round_end = compute_round_end();
        let mut idle_round_count = 0_u32;
        for round in 0.. {
            sleep_until(round_end).await;
            // Planning comes second, so that a slow connection does not make the gaps stale.
            let channel = self.open_rescan_channel(round).await;
            round_end = compute_round_end();
            let Some((sender, receiver)) = channel else { continue };
            let (rescans, is_idle) = self.plan_rescans(&mut planner).await;
            idle_round_count = if is_idle { idle_round_count.saturating_add(1) } else { 0 };
            let run_round = async {
                send_subscriptions(&sender, &self.build_exit_filter(), &rescans).await?;
                self.receive_deliveries(receiver, DeliveryPath::Rescan).await
            };
            if let Ok(Err(error)) = timeout_at(round_end, run_round).await {
                tracing::debug!(%error, "a rescan has failed");
            } else if idle_round_count >= MIN_IDLE_ROUNDS {
                let _ =
                    timeout(IDLE_RESCAN_DELAY, self.state.wait_until(SubscriberState::has_changes))
                        .await;
            }
        }
    }

    async fn open_rescan_channel(
        &self,
        round: usize,
    ) -> Option<(Sender<RelayRequest>, Receiver<Vec<Delivery>>)> {
        let mut relayers = self.relayers.lock().clone();
        let count = relayers.len();
        if count > 1 && !(round + 1).is_multiple_of(PRIMARY_RESCAN_PERIOD) {
            relayers[1..].rotate_left((round - round / PRIMARY_RESCAN_PERIOD) % (count - 1));
            relayers.rotate_left(1);
        }
        for relayer in relayers {
            match self.open_channel::<RescanService>(relayer).await {
                Ok(channel) => return Some(channel),
                Err(error) => tracing::debug!(%error, "cannot connect for a rescan"),
            }
        }
        None
    }

    /// Also returns whether the round is idle.
    async fn plan_rescans(
        &self,
        planner: &mut RescanPlanner,
    ) -> (Vec<(ChainId, Subscription)>, bool) {
        let (changed, has_rescan_credited) = self.state.modify(SubscriberState::take_changes);
        let sweep_gap_count = if has_rescan_credited {
            MAX_SWEEP_GAPS
        } else {
            (MIN_SWEEP_GAPS + self.context.get_host().get_random_u64() % MIN_SWEEP_GAPS) as usize
        };
        let sources = self.state.read(SubscriberState::list_sources);
        let gaps = planner.plan_round(&*self.sink, &sources, &changed, sweep_gap_count).await;
        let is_idle =
            changed.is_empty() && gaps.values().flatten().all(|gap| gap.end == Gap::OPEN_END);
        (self.state.modify(|state| state.start_rescan_round(gaps)), is_idle)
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
