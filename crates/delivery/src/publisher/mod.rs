//! A source's end of delivery: the timers, history reads and writes around [`PublisherState`].

mod bundling;
mod item_budget;
mod pair;
mod recent_epochs;
mod relayer_comparison;
mod return_pacer;
mod routers;
mod state;
#[cfg(test)]
mod tests;

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use buttonwood_messages::health::LatePair;
use buttonwood_node::NodeContext;
use buttonwood_protocol::NodeId;
use buttonwood_runtime::{Throttle, add_jitter};
use futures::{FutureExt, StreamExt};
use tokio::sync::broadcast;
use tokio::sync::broadcast::error::RecvError;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use self::bundling::EncodedEpoch;
use self::state::PublisherState;
pub(crate) use self::state::{PendingMessage, PublisherCounts};
use crate::links::Senders;
use crate::monitor::PublisherStatus;
use crate::shared_state::SharedState;
use crate::{CertifiedExits, DeliveryMonitor, DeliveryProgress, ExitHistory, Generation};

/// The time that look-ups may take in the foreground, a second and in a burst.
const LOOKUP_BUDGET_US: u64 = 500_000;
const MIN_LOOKUP_COST: Duration = Duration::from_micros(50);
/// A look-up that takes longer waits for a lock, a disk or an object store. It continues in the background,
/// where it delays no other, and where the history's own queue bounds its work.
const LOOKUP_TIMEOUT: Duration = Duration::from_millis(10);
/// The most that one look-up counts in its destination's share.
const MAX_LOOKUP_COST: Duration = Duration::from_millis(250);
/// Each write is a log entry. A new sequencer sends a notice to each destination of the exits since the last.
const PROGRESS_INTERVAL: Duration = Duration::from_secs(30);
/// A busy source writes after this many exits, but not more often than this.
const PROGRESS_INTERVAL_EXITS: u64 = 1 << 16;
const MIN_PROGRESS_INTERVAL: Duration = Duration::from_secs(2);

pub(crate) struct Publisher<'a> {
    context: &'a NodeContext,
    state: Arc<SharedState<PublisherState>>,
    senders: Arc<Senders>,
    monitor: &'a DeliveryMonitor,
    loaded_progress: DeliveryProgress,
}

impl PublisherStatus for SharedState<PublisherState> {
    fn list_late_pairs(&self) -> Vec<LatePair> {
        self.read(|state| state.list_late_pairs(Instant::now()))
    }

    fn count_pairs(&self) -> usize {
        self.read(PublisherState::count_pairs)
    }

    fn get_counts(&self) -> PublisherCounts {
        self.read(|state| state.counts)
    }

    fn count_connected_relayers(&self) -> usize {
        self.read(|state| state.routers.count_connected_relayers())
    }
}

impl<'a> Publisher<'a> {
    pub fn new(
        context: &'a NodeContext,
        generation: Generation,
        loaded_progress: DeliveryProgress,
        senders: Arc<Senders>,
        monitor: &'a DeliveryMonitor,
    ) -> Self {
        let state = Arc::new(SharedState::new(PublisherState::new(
            (crate::get_own_chain(context), generation),
            context.registry.get(),
            loaded_progress.clone(),
            context.get_host().get_random_u64(),
            Instant::now(),
        )));
        monitor.set_publisher(state.clone());
        Self { context, state, senders, monitor, loaded_progress }
    }

    /// Also sends what the modification has produced.
    fn modify_state<R>(&self, modify: impl FnOnce(&mut PublisherState, Instant) -> R) -> R {
        self.state.modify(|state| {
            let stretched = self.context.get_host().stretch_interval(Duration::from_secs(1));
            state.stretch = stretched.as_secs_f64();
            let now = Instant::now();
            let result = modify(state, now);
            state.push_filter_checks(now);
            state.probe_notice_relayers(now);
            for (router, request) in state.requests.drain(..) {
                self.senders.send_request(router, request);
            }
            for ((router, is_urgent), messages) in std::mem::take(&mut state.messages) {
                self.senders.send_messages(router, is_urgent, messages);
            }
            result
        })
    }

    pub fn set_ranking(&self, nearby: &[NodeId], distant: &[NodeId]) {
        self.modify_state(|state, now| state.set_ranking(nearby, distant, now));
    }

    pub fn set_connected(&self, router: NodeId, is_connected: bool) {
        self.modify_state(|state, now| state.set_connected(router, is_connected, now));
    }

    /// See [`PublisherState::handle_message`].
    pub fn handle_message(&self, router: NodeId, message: &mut PendingMessage) -> usize {
        self.modify_state(|state, now| state.handle_message(router, message, now))
    }

    pub async fn publish_epochs(
        &self,
        mut epochs: broadcast::Receiver<CertifiedExits>,
    ) -> Infallible {
        loop {
            match epochs.recv().await {
                Ok(certified) => {
                    let durations = self.monitor.get_source_durations(&certified);
                    let encoded = self.encode_epoch(&certified).await;
                    self.modify_state(|state, now| {
                        state.publish_epoch((&certified, encoded), durations, now);
                    });
                }
                Err(RecvError::Lagged(_)) => self.modify_state(|state, _| state.record_lag()),
                Err(RecvError::Closed) => std::future::pending().await,
            }
        }
    }

    async fn encode_epoch(&self, certified: &CertifiedExits) -> EncodedEpoch {
        if certified.certificate.inclusion.is_over_quota {
            return EncodedEpoch::default();
        }
        let (log, registry) = (certified.log.clone(), self.context.registry.get());
        let cost = EncodedEpoch::estimate_cost(&log);
        self.context
            .get_host()
            .run_computation(cost, move || EncodedEpoch::new(&log, &registry))
            .await
    }

    pub async fn run_timers(&self) -> Infallible {
        loop {
            let deadline = self.state.read(PublisherState::get_deadline);
            tokio::select! {
                biased;
                () = self.state.wait_until(move |state| state.get_deadline() != deadline) => {}
                () = sleep_until(deadline.unwrap_or_else(Instant::now)), if deadline.is_some() => {
                    // A receipt that arrived while this process waited for a CPU has to be read first.
                    tokio::task::yield_now().await;
                    self.modify_state(PublisherState::handle_deadline);
                }
            }
        }
    }

    pub async fn follow_registry(&self) -> Infallible {
        let mut registries = self.context.registry.watch();
        loop {
            let registry = registries.borrow_and_update().clone();
            self.modify_state(|state, now| state.set_registry(registry, now));
            registries.changed().await.expect("the context holds the registry");
        }
    }

    /// Finds the destinations of the epochs that were certified before this sequencer, or that it has missed.
    pub async fn run_discoveries(&self, history: &impl ExitHistory) -> Infallible {
        loop {
            self.state.wait_until(|state| state.get_discovery().is_some()).await;
            let discovery = self.state.read(PublisherState::get_discovery);
            let discovery = discovery.expect("only this loop completes a discovery");
            let found = history.list_destinations(discovery.0).await;
            self.modify_state(|state, now| state.complete_discovery(discovery, found, now));
        }
    }

    /// Reduces the ranges that destinations lack to the parts with deliverable exits. After a failover, nearly
    /// every destination lacks some that have none.
    pub async fn run_trims(&self, history: &impl ExitHistory) -> Infallible {
        loop {
            self.state.wait_until(PublisherState::may_need_trim).await;
            let ranges = self.state.modify(PublisherState::take_untrimmed_ranges);
            if !ranges.is_empty() {
                let ends = history.find_delivery_ends(&ranges).await;
                self.modify_state(|state, now| state.trim_ranges(&ranges, ends, now));
            }
        }
    }

    /// Runs one look-up at a time. At most one slow look-up of each destination goes on beside it.
    pub async fn run_lookups(&self, history: &impl ExitHistory) -> Infallible {
        let mut throttle = Throttle::new(LOOKUP_BUDGET_US, LOOKUP_BUDGET_US);
        let (slow_sender, slow_lookups) = futures::channel::mpsc::unbounded();
        let start_lookups = async {
            loop {
                self.state.wait_until(PublisherState::may_need_lookup).await;
                let started_at = Instant::now();
                let taken = self.modify_state(PublisherState::take_lookup);
                let Some((lookup, mut found)) = taken else { continue };
                let get_cost = move || started_at.elapsed().clamp(MIN_LOOKUP_COST, MAX_LOOKUP_COST);
                let mut running = Box::pin(async move {
                    if found.is_none() {
                        found = history.find_epoch(lookup.destination, lookup.gap).await;
                    }
                    let durations = found.as_ref().map(|it| self.monitor.get_source_durations(it));
                    let found = found.zip(durations);
                    self.modify_state(|it, now| it.complete_lookup(lookup, found, get_cost(), now));
                });
                let cost = match timeout(LOOKUP_TIMEOUT, &mut running).await {
                    Ok(()) => get_cost(),
                    Err(_) => {
                        _ = slow_sender.unbounded_send(running);
                        LOOKUP_TIMEOUT
                    }
                };
                throttle.charge_cost(cost.as_micros() as u64).await;
                // The history may answer without waiting, and new epochs come first.
                tokio::task::yield_now().await;
            }
        };
        let finish_slow = slow_lookups.for_each_concurrent(None, |running| running).boxed();
        futures::future::join(start_lookups, finish_slow).await.0
    }

    pub async fn save_progress(&self, history: &impl ExitHistory) -> Infallible {
        let (mut stored, mut stored_count) = (self.loaded_progress.clone(), 0);
        loop {
            self.state.wait_until(move |state| state.change_count != stored_count).await;
            let interval = add_jitter(PROGRESS_INTERVAL, self.context.get_host().get_random_u64());
            let due_position = stored.end.0.saturating_add(PROGRESS_INTERVAL_EXITS);
            let wait_for_exits = async {
                self.state.wait_until(move |state| state.get_end().0 >= due_position).await;
                sleep(MIN_PROGRESS_INTERVAL).await;
            };
            _ = timeout(interval, wait_for_exits).await;
            let (progress, count) =
                self.state.read(|state| (state.get_progress(), state.change_count));
            let Some(progress) = progress else { continue };
            if progress == stored || history.store_progress(progress.clone()).await {
                (stored, stored_count) = (progress, count);
            }
        }
    }
}
