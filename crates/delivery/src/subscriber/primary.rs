//! Chooses a destination's primary relayer, and replaces it when it fails, lies or falls silent.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use buttonwood_protocol::{ChainId, NodeId};
use buttonwood_runtime::Backoff;
use buttonwood_transport::{Receiver, Sender, race_staggered};
use tokio::time::{Instant, sleep, sleep_until};

use super::state::SubscriberState;
use super::{MAX_RELAYER_OUTAGE, RelayerError, Subscriber};
use crate::wire::{Delivery, RelayRequest, SubscriptionService, UnreachableSourcesService};
use crate::{ClaimSink, DeliveryPath, list_relayers};

/// The delay before the next relayer doubles until a connection lasts for [`STABLE_DURATION`].
const MIN_RECONNECT_DELAY: Duration = Duration::from_millis(10);
const MAX_RECONNECT_DELAY: Duration = Duration::from_secs(1);
const STABLE_DURATION: Duration = Duration::from_secs(5);
/// An earlier attempt continues, so a relayer is passed over only if its handshake is this much slower.
const STAGGER_INTERVAL: Duration = Duration::from_millis(80);

/// For this long after a bundle, a silence of [`PROBE_INTERVAL`] is answered with a probe.
const ACTIVE_DURATION: Duration = Duration::from_secs(3);
const PROBE_INTERVAL: Duration = Duration::from_millis(150);
const IDLE_PROBE_INTERVAL: Duration = Duration::from_secs(2);
/// Then the probe's answer races a connection to another relayer.
const HEDGE_DELAY: Duration = Duration::from_millis(70);
/// The hedge waits longer by this multiple of the longest recent wait for a probe's answer. A move
/// renews a subscription at every source, which slows overloaded relayers further.
const PROBE_WAIT_MULTIPLIER: f64 = 4.0;
const PROBE_WAIT_HALF_LIFE: Duration = Duration::from_secs(10);
const MAX_HEDGE_DELAY: Duration = Duration::from_secs(5);

/// How long other relayers are preferred to one that has failed, or has lied.
const FAILURE_PENALTY: Duration = Duration::from_secs(60);
const FAULT_PENALTY: Duration = Duration::from_secs(3_600);
/// A destination moves to the relayer that two consecutive rankings prefer.
const RANKING_INTERVAL: Duration = Duration::from_secs(30);

pub(super) type Connection = (NodeId, (Sender<RelayRequest>, Receiver<Vec<Delivery>>));
/// When each relayer's penalty ends.
type Penalties = BTreeMap<NodeId, Instant>;

/// The longest recent wait for the answer to a probe, at any relayer.
#[derive(Default)]
pub(super) struct ProbeWait(Option<(Duration, Instant)>);

impl ProbeWait {
    fn estimate_wait(&self, now: Instant) -> Duration {
        self.0.map_or(Duration::ZERO, |(wait, recorded_at)| {
            wait.mul_f64((-(now - recorded_at).div_duration_f64(PROBE_WAIT_HALF_LIFE)).exp2())
        })
    }

    fn record_wait(&mut self, wait: Duration, now: Instant) {
        self.0 = Some((self.estimate_wait(now).max(wait.min(MAX_HEDGE_DELAY)), now));
    }
}

/// Orders `relayers` for `chain`. Chains start at different relayers, and those that share their
/// first relayer have different second ones, so a failed relayer's load spreads evenly.
fn order_relayers(mut relayers: Vec<NodeId>, chain: ChainId) -> Vec<NodeId> {
    let (count, chain) = (relayers.len(), chain.0 as usize);
    if count > 1 {
        relayers.rotate_left(chain % count);
        relayers[1..].rotate_left(chain / count % (count - 1));
    }
    relayers
}

impl<S: ClaimSink> Subscriber<'_, S> {
    pub(super) async fn run_subscriptions(&self) {
        let mut backoff = Backoff::new(MIN_RECONNECT_DELAY, MAX_RECONNECT_DELAY);
        let mut is_outage_logged = false;
        let (mut penalties, mut previous_relayer, mut connection) = (Penalties::new(), None, None);
        self.monitor.set_relayer_lost_at(Some(Instant::now()));
        loop {
            let started_at = Instant::now();
            if connection.is_none() {
                let mut relayers = self.rank_relayers(&penalties).await;
                relayers.sort_by_key(|relayer| Some(*relayer) == previous_relayer);
                connection = self.connect_to_first(relayers).await;
            }
            if let Some((relayer, channel)) = connection.take() {
                self.monitor.set_relayer_lost_at(None);
                let mut penalty = FAILURE_PENALTY;
                match self.run_connection((relayer, channel), &penalties).await {
                    Ok(replacement) => connection = Some(replacement),
                    Err(RelayerError::Transport(error)) => {
                        tracing::debug!(%error, "leaving a relayer")
                    }
                    Err(RelayerError::Fault(error)) => {
                        tracing::warn!(%relayer, %error, "leaving a relayer");
                        penalty = FAULT_PENALTY;
                    }
                }
                let now = Instant::now();
                self.monitor.set_relayer_lost_at(Some(now));
                self.state.modify(|state| state.drop_subscriptions(now));
                let penalty_end = penalties.entry(relayer).or_insert(now);
                *penalty_end = (now + penalty).max(*penalty_end);
                (previous_relayer, is_outage_logged) = (Some(relayer), false);
            } else if !is_outage_logged
                && self.monitor.get_relayer_outage() > Some(MAX_RELAYER_OUTAGE)
            {
                tracing::warn!(chain = %self.chain, "no relayer answers, so no automatic exit arrives");
                is_outage_logged = true;
            }
            if started_at.elapsed() >= STABLE_DURATION {
                backoff.reset_delay();
            }
            sleep(backoff.take_delay()).await;
        }
    }

    /// Returns the relayers without a penalty first, and among those the ones in this zone.
    async fn rank_relayers(&self, penalties: &Penalties) -> Vec<NodeId> {
        let endpoint = &self.context.endpoint;
        let (nearby, distant) = endpoint.partition_by_distance(list_relayers(endpoint)).await;
        let mut relayers = [nearby, distant].map(|part| order_relayers(part, self.chain)).concat();
        let now = Instant::now();
        relayers.sort_by_key(|relayer| penalties.get(relayer).filter(|end| **end > now));
        relayers
    }

    async fn connect_to_first(&self, relayers: Vec<NodeId>) -> Option<Connection> {
        let attempts = relayers.iter().map(|node| self.open_channel::<SubscriptionService>(*node));
        let interval = self.context.get_host().stretch_interval(STAGGER_INTERVAL);
        let (index, channel) = race_staggered(attempts.collect(), interval).await?.ok()?;
        Some((relayers[index], channel))
    }

    /// Runs until the connection fails, or returns the one that replaces it.
    async fn run_connection(
        &self,
        (relayer, (sender, receiver)): Connection,
        penalties: &Penalties,
    ) -> Result<Connection, RelayerError> {
        self.state.modify(SubscriberState::start_connection);
        tokio::select! {
            biased;
            () = self.state.wait_until(|state| state.get_fault().is_some()) => {
                Err(self.state.read(SubscriberState::get_fault).expect("a fault stays set").into())
            }
            Err(error) = self.receive_deliveries(receiver, DeliveryPath::Subscription) => Err(error),
            Err(error) = self.send_requests(sender.clone()) => Err(error),
            replacement = self.replace_if_silent(relayer, &sender, penalties) => Ok(replacement),
            replacement = self.replace_if_outranked(relayer, penalties) => Ok(replacement),
            never = self.watch_unreachable_sources(relayer) => match never {},
        }
    }

    /// Its connection is opened late, so that a brief stay at `primary` costs no further handshake.
    async fn watch_unreachable_sources(&self, primary: NodeId) -> Infallible {
        loop {
            sleep(self.context.get_host().stretch_interval(MAX_RECONNECT_DELAY)).await;
            let channel = self.open_channel::<UnreachableSourcesService>(primary).await;
            let Ok((_sender, mut receiver)) = channel else { continue };
            while let Ok(sources) = receiver.receive().await {
                self.state
                    .modify(|state| state.record_unreachable_sources(sources, Instant::now()));
                // Bounds the work that a lying relayer causes.
                sleep(PROBE_INTERVAL).await;
            }
        }
    }

    async fn replace_if_silent(
        &self,
        primary: NodeId,
        sender: &Sender<RelayRequest>,
        penalties: &Penalties,
    ) -> Connection {
        let connected_at = Instant::now();
        loop {
            let (message_at, bundle_at) =
                self.state.read(|state| (state.last_message_at, state.last_bundle_at));
            let is_idle = bundle_at.is_none_or(|time| time.elapsed() > ACTIVE_DURATION);
            let probe_at = message_at.map_or(connected_at, |time| time.max(connected_at))
                + if is_idle { IDLE_PROBE_INTERVAL } else { PROBE_INTERVAL };
            if Instant::now() < probe_at {
                tokio::select! {
                    biased;
                    () = self.state.wait_until(move |state| state.last_bundle_at != bundle_at), if is_idle => {}
                    () = sleep_until(probe_at) => {}
                }
            } else {
                // A relayer that lets the queue fill up is as good as silent.
                let _ = sender.try_send(&RelayRequest::Probe);
                let probed_at = Instant::now();
                let replacement = tokio::select! {
                    biased;
                    () = self.state.wait_until(move |state| state.last_message_at != message_at) => None,
                    replacement = self.hedge_connection(primary, penalties) => Some(replacement),
                };
                self.probe_wait.lock().record_wait(probed_at.elapsed(), Instant::now());
                if let Some(replacement) = replacement {
                    return replacement;
                }
            }
        }
    }

    async fn hedge_connection(&self, primary: NodeId, penalties: &Penalties) -> Connection {
        let probe_wait = self.probe_wait.lock().estimate_wait(Instant::now());
        let delay = self.context.get_host().stretch_interval(HEDGE_DELAY)
            + probe_wait.mul_f64(PROBE_WAIT_MULTIPLIER);
        sleep(delay.min(MAX_HEDGE_DELAY)).await;
        loop {
            let mut relayers = self.rank_relayers(penalties).await;
            relayers.retain(|relayer| *relayer != primary);
            match self.connect_to_first(relayers).await {
                Some(replacement) => return replacement,
                None => sleep(MAX_RECONNECT_DELAY).await,
            }
        }
    }

    async fn replace_if_outranked(&self, primary: NodeId, penalties: &Penalties) -> Connection {
        let mut previous_first = primary;
        loop {
            let mut relayers = order_relayers(list_relayers(&self.context.endpoint), self.chain);
            relayers.sort_by_key(|relayer| *relayer != primary);
            *self.relayers.lock() = relayers;
            // The primary relayer works, so a congested machine postpones the cost of a move.
            sleep(RANKING_INTERVAL).await;
            if self.context.get_host().is_congested() {
                continue;
            }
            let first = self.rank_relayers(penalties).await.first().copied().unwrap_or(primary);
            if std::mem::replace(&mut previous_first, first) == first
                && first != primary
                && let Some(replacement) = self.connect_to_first(vec![first]).await
            {
                return replacement;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn consecutive_chains_cover_every_pair_of_first_and_second_relayer() {
        let relayers = Vec::from_iter((0..4).map(NodeId::Relayer));
        let orders = (0..12).map(|chain| order_relayers(relayers.clone(), ChainId(chain)));
        assert_eq!(BTreeSet::from_iter(orders.map(|order| (order[0], order[1]))).len(), 12);
    }
}
