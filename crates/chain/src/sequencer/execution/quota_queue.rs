//! [`QuotaQueue`]: shares an exhausted exit quota among the clients, round robin.
//!
//! A refused client joins the queue, and the first one has a reservation. Each other client may make as
//! many exits as that has, and must then leave it in the bucket. So an unused reservation holds back only
//! its own size, and only from clients that use more.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use buttonwood_messages::chain::ClientId;
use buttonwood_protocol::Quota;
use tokio::time::Instant;

/// A client leaves the queue this long after its last refusal.
const RESERVATION_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_RESERVATIONS: usize = 1_024;

#[derive(Default)]
pub struct QuotaQueue(VecDeque<Reservation>);

struct Reservation {
    client: ClientId,
    exit_count: u64,
    expires_at: Instant,
    /// Each client's exits since this reservation became the first.
    used_counts: BTreeMap<ClientId, u64>,
}

impl Reservation {
    /// Returns how many more exits `client` can make before it has made `exit_count`.
    fn get_remaining_count(&self, client: ClientId) -> u64 {
        self.exit_count.saturating_sub(self.used_counts.get(&client).copied().unwrap_or(0))
    }
}

impl QuotaQueue {
    pub fn remove_expired(&mut self, now: Instant) {
        self.0.retain(|reservation| now < reservation.expires_at);
    }

    /// Returns the exits that `client` must leave to another.
    pub fn get_reserved_count(&self, client: ClientId) -> u64 {
        let first = self.0.front().filter(|first| first.get_remaining_count(client) == 0);
        first.map_or(0, |first| first.get_remaining_count(first.client))
    }

    pub fn record_exits(&mut self, client: ClientId, exit_count: u64) {
        let Some(first) = self.0.front_mut().filter(|_| exit_count > 0) else { return };
        *first.used_counts.entry(client).or_default() += exit_count;
        self.0.pop_front_if(|first| first.get_remaining_count(first.client) == 0);
    }

    /// Reserves `output_count` exits, and at least half a second of `quota`. A client that needs more
    /// than its reservation has left goes to the end of the queue.
    pub fn record_refusal(
        &mut self,
        client: ClientId,
        output_count: u64,
        quota: Quota,
        now: Instant,
    ) {
        let expires_at = now + RESERVATION_TIMEOUT;
        if let Some(index) = self.0.iter().position(|reservation| reservation.client == client) {
            if output_count <= self.0[index].get_remaining_count(client) {
                self.0[index].expires_at = expires_at;
                return;
            }
            self.0.remove(index);
        }
        if self.0.len() < MAX_RESERVATIONS {
            let exit_count = output_count.max(u64::from(quota.exits_per_second) / 2);
            self.0.push_back(Reservation {
                client,
                exit_count,
                expires_at,
                used_counts: BTreeMap::new(),
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const QUOTA: Quota = Quota { exits_per_second: 100, burst_seconds: 4 };

    fn list_reserved_counts(queue: &QuotaQueue) -> [u64; 3] {
        [0, 1, 2].map(|client| queue.get_reserved_count(ClientId(client)))
    }

    #[test]
    fn unused_reservation_limits_only_heavier_clients_and_expires() {
        let (mut queue, now) = (QuotaQueue::default(), Instant::now());
        queue.record_refusal(ClientId(0), 200, QUOTA, now);
        queue.record_exits(ClientId(1), 200);
        queue.record_exits(ClientId(2), 199);
        assert_eq!(list_reserved_counts(&queue), [0, 200, 0]);
        queue.remove_expired(now + RESERVATION_TIMEOUT);
        assert_eq!(list_reserved_counts(&queue), [0; 3]);
    }

    #[test]
    fn first_client_cannot_extend_its_reservation() {
        let (mut queue, now) = (QuotaQueue::default(), Instant::now());
        queue.record_refusal(ClientId(0), 200, QUOTA, now);
        queue.record_refusal(ClientId(1), 1, QUOTA, now);
        queue.record_exits(ClientId(0), 199);
        queue.record_refusal(ClientId(0), 2, QUOTA, now);
        queue.record_exits(ClientId(0), 50);
        assert_eq!(list_reserved_counts(&queue), [50, 0, 0]);
    }
}
