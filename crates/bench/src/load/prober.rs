//! Low-rate reads during the load, aimed at the transfers that have just changed state, and
//! resends of the rows that got a final error.
//!
//! The prober ignores the answers: the history holds them, and its check judges them.

use std::sync::Arc;
use std::time::Duration;

use buttonwood_protocol::{ChainId, Position, REPLICA_COUNT};
use futures::future::OptionFuture;
use parking_lot::Mutex;
use rand::seq::IndexedRandom;
use tokio::time::{MissedTickBehavior, interval, timeout};

use super::Load;
use crate::history::{ObservedExit, Route};
use crate::trace::TransferIndex;

/// A round makes up to 14 reads and one resend.
const ROUND_INTERVAL: Duration = Duration::from_millis(100);
/// Covers a read that waits for a certificate, and bounds the rounds in flight.
const ROUND_TIMEOUT: Duration = Duration::from_secs(15);

/// The network's status is large, so at most one round in this many starts with it.
const MIN_ROUNDS_PER_NETWORK_STATUS: u32 = 5;
/// In a larger network it is rarer still, so that it brings this many chains a round.
const STATUS_CHAINS_PER_ROUND: u32 = 60;
/// Far below a client's allowance of refused submissions.
const MAX_RESENT_ROWS: usize = 1_000;

/// Holds the latest value that has not been probed.
struct Latest<T>(Mutex<Option<T>>);

impl<T> Default for Latest<T> {
    fn default() -> Self {
        Self(Mutex::new(None))
    }
}

impl<T> Latest<T> {
    /// Never waits: any recent value is as good.
    fn set_value(&self, value: T) {
        if let Some(mut latest) = self.0.try_lock() {
            *latest = Some(value);
        }
    }

    fn take_value(&self) -> Option<T> {
        self.0.lock().take()
    }
}

#[derive(Default)]
pub(super) struct ProbeTargets {
    sent: Latest<TransferIndex>,
    withdrawn: Latest<(TransferIndex, Position)>,
    credited: Latest<(TransferIndex, Position)>,
    rejected: Mutex<Vec<TransferIndex>>,
}

impl ProbeTargets {
    pub fn set_sent_row(&self, index: TransferIndex) {
        self.sent.set_value(index);
    }

    pub fn set_withdrawn_row(&self, index: TransferIndex, position: Position) {
        self.withdrawn.set_value((index, position));
    }

    pub fn add_rejected_row(&self, index: TransferIndex) {
        let mut rejected = self.rejected.lock();
        if rejected.len() < MAX_RESENT_ROWS {
            rejected.push(index);
        }
    }

    pub fn list_rejected_rows(&self) -> Vec<TransferIndex> {
        self.rejected.lock().clone()
    }

    pub fn set_credited_exit(&self, exit: &ObservedExit) {
        if let ObservedExit::Matched { transfer, position, .. } = exit {
            self.credited.set_value((*transfer, *position));
        }
    }
}

/// Never returns.
pub(super) async fn run_prober(load: &Arc<Load>) {
    let mut ticks = interval(ROUND_INTERVAL);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        ticks.tick().await;
        let round = timeout(ROUND_TIMEOUT, probe_once(load.clone()));
        load.spawn_task(async { round.await.unwrap_or_default() });
    }
}

fn draw_replica() -> Route {
    Route::Replica(rand::random_range(0..REPLICA_COUNT))
}

fn draw_route() -> Route {
    if rand::random() { Route::Gateways } else { draw_replica() }
}

async fn probe_once(load: Arc<Load>) {
    let (client, targets) = (load.get_client(), &load.probe_targets);
    let probe_exit = |target: Option<(TransferIndex, Position)>, reads_network_status: bool| async move {
        let Some((index, position)) = target else { return };
        let transfer = client.get_table().get_transfer(index);
        let (source, destination) = (transfer.source, transfer.destination);
        let recipients = [transfer.recipient];
        if reads_network_status {
            client.read_network_status(destination).await;
        }
        let _ = tokio::join!(
            client.get_claim(Route::Gateways, destination, source, position),
            client.get_claim(draw_replica(), destination, source, position),
            client.get_status(index),
            client.get_balances(draw_route(), destination, &recipients),
            client.get_latest_certificate(draw_route(), destination),
        );
    };
    let probe_status_twice = async {
        if let Some(index) = targets.sent.take_value() {
            let _ = (client.get_status(index).await, client.get_status(index).await);
        }
    };
    let rejected = targets.rejected.lock().choose(&mut rand::rng()).copied();
    let resend_rejected_row =
        OptionFuture::from(rejected.map(|index| client.withdraw(draw_route(), index)));
    let credited = targets.credited.take_value();
    let credited = credited.filter(|(index, _)| !client.get_table().is_later_output(*index));
    let chain_count = client.get_table().get_trace().chain_count;
    let chain = ChainId(rand::random_range(0..chain_count));
    let rounds_per_status =
        MIN_ROUNDS_PER_NETWORK_STATUS.max(chain_count / STATUS_CHAINS_PER_ROUND);
    let _ = tokio::join!(
        probe_exit(credited, false),
        probe_exit(targets.withdrawn.take_value(), rand::random_ratio(1, rounds_per_status)),
        resend_rejected_row,
        probe_status_twice,
        client.get_latest_certificate(draw_route(), chain),
    );
}
