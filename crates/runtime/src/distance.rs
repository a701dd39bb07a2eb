//! Finds the members of a pool that are in the caller's zone, by the time that a connection takes.

use std::net::SocketAddr;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, timeout_at};

use crate::Host;

/// An address is nearby if it accepts within this time of the fastest. Among closer zones, an even
/// load gains more than the shorter path.
const NEARBY_MARGIN: Duration = Duration::from_millis(10);
/// If no address accepts within this time, none is nearby.
const PROBE_TIMEOUT: Duration = Duration::from_millis(300);
const MAX_PROBE_COUNT: usize = 3;

impl Host {
    /// Splits `items` into those whose address is nearby and the others, and keeps their order. An
    /// address that is silent or refuses is not nearby.
    pub async fn partition_by_distance<T>(&self, items: Vec<(T, String)>) -> (Vec<T>, Vec<T>) {
        let (items, addresses): (Vec<_>, Vec<_>) = items.into_iter().unzip();
        // On one machine, a probe could only measure noise.
        let is_loopback = |address: &String| {
            address.parse::<SocketAddr>().is_ok_and(|address| address.ip().is_loopback())
        };
        if items.len() < 2 || addresses.iter().all(is_loopback) {
            return (items, Vec::new());
        }
        let mut is_nearby = Vec::new();
        for _ in 0..MAX_PROBE_COUNT {
            let fastest_time;
            (is_nearby, fastest_time) = self.probe_addresses(&addresses).await;
            // A stall of this thread makes all addresses look equally slow.
            if fastest_time.is_none_or(|time| time <= NEARBY_MARGIN) {
                break;
            }
        }
        let mut is_nearby = is_nearby.into_iter();
        items.into_iter().partition(|_| is_nearby.next() == Some(true))
    }

    /// Returns whether each of `addresses` is nearby, and the time of the first connection.
    async fn probe_addresses(&self, addresses: &[String]) -> (Vec<bool>, Option<Duration>) {
        let started_at = Instant::now();
        let connect = |index: usize| async move {
            self.connect(&addresses[index]).await.is_ok().then_some(index)
        };
        let mut attempts = FuturesUnordered::from_iter((0..addresses.len()).map(connect));
        let (mut is_nearby, mut fastest_time) = (vec![false; addresses.len()], None);
        let mut deadline = started_at + PROBE_TIMEOUT;
        while let Ok(Some(accepted)) = timeout_at(deadline, attempts.next()).await {
            if let Some(index) = accepted {
                is_nearby[index] = true;
                deadline =
                    started_at + *fastest_time.get_or_insert(started_at.elapsed()) + NEARBY_MARGIN;
            }
        }
        (is_nearby, fastest_time)
    }
}
