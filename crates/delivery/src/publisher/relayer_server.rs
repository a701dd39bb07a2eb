//! Serves one relayer. Its look-ups and budgets are its own and outlive its connections, so it can
//! neither delay another relayer nor gain by reconnecting.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::time::Duration;

use buttonwood_protocol::{ChainId, NodeId, measure_encoding};
use buttonwood_runtime::Throttle;
use buttonwood_transport::{Receiver, Sender, TransportError};
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::state::{Lookup, PublisherState};
use super::{Channel, MAX_UNKNOWN_DESTINATIONS, Publisher};
use crate::shared_state::SharedState;
use crate::wire::{Publication, PublisherRequest};
use crate::{DeliveryPath, ExitHistory};

/// The time that each path may spend in history look-ups, a second and in a burst.
const CATCH_UP_BUDGET_US: u64 = 500_000;
const RESCAN_BUDGET_US: u64 = 100_000;
const MIN_LOOKUP_COST_US: u64 = 50;
/// A look-up that takes longer, as for an object store that is down, is repeated in the background,
/// where it delays no other.
const LOOKUP_TIMEOUT: Duration = Duration::from_millis(250);

/// Spaces the messages with rescans' progress, so that look-ups and destinations share them.
const PROGRESS_INTERVAL: Duration = Duration::from_millis(250);

/// The requests of one relayer, a second and in a burst.
const REQUEST_BUDGET_BYTES: u64 = 4 << 20;
const MIN_REQUEST_COST_BYTES: u64 = 8 << 10;

pub(super) struct RelayerServer<'a> {
    pub publisher: &'a Publisher,
    pub state: &'a SharedState<PublisherState>,
    pub relayer: NodeId,
}

impl RelayerServer<'_> {
    pub async fn serve(
        self,
        history: &impl ExitHistory,
        channels: mpsc::Receiver<Channel>,
        rescans_start_at: Instant,
    ) {
        let rescan = async {
            sleep_until(rescans_start_at).await;
            self.run_lookups(history, DeliveryPath::Rescan, RESCAN_BUDGET_US).await
        };
        tokio::select! {
            biased;
            () = self.serve_connections(channels) => {}
            _ = self.run_lookups(history, DeliveryPath::Subscription, CATCH_UP_BUDGET_US) => {}
            _ = rescan => {}
        }
    }

    /// A new connection replaces the previous one.
    async fn serve_connections(&self, mut channels: mpsc::Receiver<Channel>) {
        let mut throttle = Throttle::new(REQUEST_BUDGET_BYTES, REQUEST_BUDGET_BYTES);
        let mut channel = channels.recv().await;
        while let Some((sender, receiver)) = channel {
            self.state.modify(|state| state.add_connection(self.relayer));
            let serve = async {
                let Err(error) = tokio::select! {
                    biased;
                    result = self.send_messages(sender) => result,
                    never = self.queue_progress() => Ok(never),
                    result = self.receive_requests(receiver, &mut throttle) => result,
                };
                tracing::debug!(%error, "a relayer's connection has ended");
                self.state.modify(|state| state.remove_connection(self.relayer));
                std::future::pending().await
            };
            channel = tokio::select! {
                biased;
                next = channels.recv() => next,
                never = serve => never,
            };
        }
    }

    async fn send_messages(
        &self,
        sender: Sender<Publication>,
    ) -> Result<Infallible, TransportError> {
        let relayer = self.relayer;
        sender.send(&Publication::Serving).await?;
        loop {
            self.state.wait_until(move |state| state.has_message(relayer)).await;
            if let Some(mut message) = self.state.modify(|state| state.take_message(relayer)) {
                if let Publication::Exits(exits) = &mut message {
                    exits.source_durations =
                        self.publisher.monitor.get_source_durations(exits.source.height);
                }
                sender.send(&message).await?;
            }
        }
    }

    async fn queue_progress(&self) -> Infallible {
        let relayer = self.relayer;
        loop {
            self.state.wait_until(move |state| state.has_progress(relayer)).await;
            sleep(PROGRESS_INTERVAL).await;
            self.state.modify(|state| state.queue_progress(relayer));
        }
    }

    async fn receive_requests(
        &self,
        mut receiver: Receiver<PublisherRequest>,
        throttle: &mut Throttle,
    ) -> Result<Infallible, TransportError> {
        loop {
            let request = receiver.receive().await?;
            throttle
                .charge_cost(MIN_REQUEST_COST_BYTES.max(measure_encoding(&request) as u64))
                .await;
            let limit =
                ChainId(self.publisher.registry.get().get_chain_count() + MAX_UNKNOWN_DESTINATIONS);
            self.state
                .modify(|state| state.apply_request(self.relayer, request, limit, Instant::now()));
        }
    }

    /// Runs one look-up at a time, for at most `budget_us` a second. At most one deferred look-up of each
    /// destination goes on beside it.
    async fn run_lookups(
        &self,
        history: &impl ExitHistory,
        path: DeliveryPath,
        budget_us: u64,
    ) -> Infallible {
        let (Self { state, relayer, .. }, mut throttle) =
            (self, Throttle::new(budget_us, budget_us));
        let (relayer, deferred_destinations) = (*relayer, &Mutex::new(BTreeSet::new()));
        let (deferred_sender, deferred) = futures::channel::mpsc::unbounded();
        let run_lookup = |lookup: Lookup| async move {
            let found = history.find_epoch(lookup.destination, lookup.gap).await;
            state.modify(|state| state.complete_lookup(lookup, found, Instant::now()));
            deferred_destinations.lock().remove(&lookup.destination);
        };
        let start_lookups = async {
            loop {
                state.wait_until(move |state| state.may_need_lookup(relayer, path)).await;
                let started_at = Instant::now();
                let Some(lookup) =
                    state.modify(|state| state.take_lookup(relayer, path, started_at))
                else {
                    continue;
                };
                // A new connection's table does not know the deferred look-ups of the previous one.
                let is_deferred = deferred_destinations.lock().contains(&lookup.destination);
                if is_deferred || timeout(LOOKUP_TIMEOUT, run_lookup(lookup)).await.is_err() {
                    state.modify(|state| state.defer_lookup(lookup, Instant::now()));
                    if deferred_destinations.lock().insert(lookup.destination) {
                        _ = deferred_sender.unbounded_send(lookup);
                    }
                }
                throttle
                    .charge_cost(MIN_LOOKUP_COST_US.max(started_at.elapsed().as_micros() as u64))
                    .await;
                // The history may answer without waiting, and new epochs come first.
                tokio::task::yield_now().await;
            }
        };
        let run_deferred = deferred.for_each_concurrent(None, run_lookup).boxed();
        futures::future::join(start_lookups, run_deferred).await.0
    }
}
