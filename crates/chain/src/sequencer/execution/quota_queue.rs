//! [`QuotaQueue`]: shares an exhausted exit quota among the clients, round robin.
//!
//! A refused client joins the queue, and the first one has a reservation. Each other client may make as
//! many exits as that has, and must then leave it in the bucket. So an unused reservation holds back only
//! its own size, and only from clients that use more. Exits count from when the first client joined, so
//! the turns in the queue overlap, and a client waits only until an equal share covers its withdrawal.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use buttonwood_messages::chain::ClientId;
use buttonwood_protocol::Quota;
use tokio::time::Instant;

/// A client leaves the queue this long after its last refusal.
const RESERVATION_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_RESERVATIONS: usize = 1_024;

type ExitCounts = BTreeMap<ClientId, u64>;

#[derive(Default)]
pub struct QuotaQueue {
    reservations: VecDeque<Reservation>,
    /// The sum of the reservations' `used_counts`: each client's exits since the first was made.
    total_counts: ExitCounts,
    /// The exits that were made while any reservation existed.
    total_exit_count: u64,
}

/// When a reservation has caused [`RESERVATION_TIMEOUT`] of the bucket's refills to be lost.
#[derive(Clone, Copy)]
struct Deadline {
    start: Instant,
    /// [`QuotaQueue::total_exit_count`] at `start`.
    start_exit_count: u64,
    exits_per_second: u32,
}

impl Deadline {
    /// The refills that replace the exits since `start` are not lost, so their time does not count.
    fn has_passed(self, total_exit_count: u64, now: Instant) -> bool {
        let refill_time = Duration::from_secs(total_exit_count - self.start_exit_count)
            .checked_div(self.exits_per_second);
        self.start + RESERVATION_TIMEOUT + refill_time.unwrap_or_default() <= now
    }
}

struct Reservation {
    client: ClientId,
    exit_count: u64,
    /// The largest refused withdrawal. The client's smaller ones do not reduce the reservation below it.
    output_count: u64,
    expires_at: Instant,
    /// See [`QuotaQueue::record_unused_quota`]. A refusal does not extend it.
    deadline: Option<Deadline>,
    /// Each client's exits between the creation of this reservation and that of the next.
    used_counts: ExitCounts,
}

impl QuotaQueue {
    pub fn remove_expired(&mut self, now: Instant) {
        for index in (0..self.reservations.len()).rev() {
            let Reservation { expires_at, deadline, .. } = self.reservations[index];
            if expires_at <= now
                || deadline.is_some_and(|it| it.has_passed(self.total_exit_count, now))
            {
                self.remove_reservation(index);
            }
        }
        self.remove_fulfilled();
    }

    /// Returns how many more exits `client` can make before it has made as many as the first reserves.
    fn get_remaining_count(&self, client: ClientId) -> u64 {
        let used_count = self.total_counts.get(&client).copied().unwrap_or(0);
        self.reservations.front().map_or(0, |first| first.exit_count.saturating_sub(used_count))
    }

    fn remove_reservation(&mut self, index: usize) {
        let removed = self.reservations.remove(index).expect("the index is in the queue");
        for (client, count) in removed.used_counts {
            if index > 0 {
                *self.reservations[index - 1].used_counts.entry(client).or_default() += count;
            } else if let Some(total) = self.total_counts.remove(&client)
                && total > count
            {
                self.total_counts.insert(client, total - count);
            }
        }
    }

    fn remove_fulfilled(&mut self) {
        while self.reservations.front().is_some_and(|it| self.get_remaining_count(it.client) == 0) {
            self.remove_reservation(0);
            // The quota was not held back in vain, and the next reservation may need a whole refill.
            self.reservations.iter_mut().for_each(|reservation| reservation.deadline = None);
        }
    }

    /// Returns the exits that `client` must leave to another.
    pub fn get_reserved_count(&self, client: ClientId) -> u64 {
        let first = self.reservations.front().filter(|_| self.get_remaining_count(client) == 0);
        first.map_or(0, |first| self.get_remaining_count(first.client).max(first.output_count))
    }

    pub fn record_exits(&mut self, client: ClientId, exit_count: u64) {
        let Some(last) = self.reservations.back_mut().filter(|_| exit_count > 0) else { return };
        for counts in [&mut last.used_counts, &mut self.total_counts] {
            *counts.entry(client).or_default() += exit_count;
        }
        self.total_exit_count += exit_count;
        self.remove_fulfilled();
    }

    /// Takes in that only a reservation has refused a withdrawal, with `free_count` exits in the bucket. If
    /// that is nearly full, its refills are about to be lost, so the present reservations get a deadline.
    pub fn record_unused_quota(&mut self, free_count: u64, quota: Quota, now: Instant) {
        if free_count + u64::from(quota.exits_per_second) / 2 >= quota.get_burst_exits() {
            let deadline = Deadline {
                start: now,
                start_exit_count: self.total_exit_count,
                exits_per_second: quota.exits_per_second,
            };
            for reservation in &mut self.reservations {
                reservation.deadline.get_or_insert(deadline);
            }
        }
    }

    /// Reserves `output_count` exits, and at least half a second of `quota`. A client that needs more
    /// than it has reserved goes to the end of the queue.
    pub fn record_refusal(
        &mut self,
        client: ClientId,
        output_count: u64,
        quota: Quota,
        now: Instant,
    ) {
        let expires_at = now + RESERVATION_TIMEOUT;
        if let Some(index) = self.reservations.iter().position(|it| it.client == client) {
            let reservation = &mut self.reservations[index];
            if output_count <= reservation.exit_count {
                reservation.output_count = reservation.output_count.max(output_count);
                reservation.expires_at = expires_at;
                return;
            }
            self.remove_reservation(index);
            self.remove_fulfilled();
        }
        if self.reservations.len() < MAX_RESERVATIONS {
            let exit_count = output_count.max(u64::from(quota.exits_per_second) / 2);
            let used_counts = ExitCounts::new();
            self.reservations.push_back(Reservation {
                client,
                exit_count,
                output_count,
                expires_at,
                deadline: None,
                used_counts,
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

    #[test]
    fn small_withdrawal_leaves_its_clients_reservation_to_the_large_one() {
        let (mut queue, now) = (QuotaQueue::default(), Instant::now());
        queue.record_refusal(ClientId(0), 200, QUOTA, now);
        queue.record_exits(ClientId(1), 200);
        queue.record_exits(ClientId(0), 1);
        queue.record_refusal(ClientId(0), 200, QUOTA, now);
        assert_eq!(list_reserved_counts(&queue), [0, 200, 0]);
        queue.record_exits(ClientId(0), 200);
        assert_eq!(list_reserved_counts(&queue), [0; 3]);
    }

    #[test]
    fn renewed_reservation_ends_only_if_it_has_kept_a_nearly_full_bucket_unused() {
        for (free_count, expected_count) in [(349, 400), (350, 0)] {
            let (mut queue, now) = (QuotaQueue::default(), Instant::now());
            queue.record_refusal(ClientId(0), 400, QUOTA, now);
            queue.record_exits(ClientId(1), 400);
            queue.record_unused_quota(free_count, QUOTA, now);
            queue.record_refusal(ClientId(0), 400, QUOTA, now + RESERVATION_TIMEOUT / 2);
            queue.remove_expired(now + RESERVATION_TIMEOUT);
            assert_eq!(queue.get_reserved_count(ClientId(1)), expected_count);
        }
    }

    #[test]
    fn used_reservation_passes_no_deadline_to_the_next() {
        let (mut queue, now) = (QuotaQueue::default(), Instant::now());
        queue.record_refusal(ClientId(0), 400, QUOTA, now);
        queue.record_refusal(ClientId(1), 400, QUOTA, now);
        queue.record_exits(ClientId(2), 400);
        queue.record_unused_quota(400, QUOTA, now);
        queue.record_exits(ClientId(0), 400);
        queue.record_refusal(ClientId(1), 400, QUOTA, now + RESERVATION_TIMEOUT / 2);
        queue.remove_expired(now + RESERVATION_TIMEOUT);
        assert_eq!(list_reserved_counts(&queue), [400, 0, 400]);
    }

    #[test]
    fn reservation_outlasts_another_clients_share_of_a_full_bucket() {
        let (mut queue, now) = (QuotaQueue::default(), Instant::now());
        queue.record_refusal(ClientId(0), 400, QUOTA, now);
        queue.record_exits(ClientId(1), 400);
        queue.record_unused_quota(350, QUOTA, now);
        queue.record_exits(ClientId(2), 350);
        queue.record_refusal(ClientId(0), 400, QUOTA, now + RESERVATION_TIMEOUT / 2);
        queue.remove_expired(now + RESERVATION_TIMEOUT);
        assert_eq!(
            queue.get_reserved_count(ClientId(1)),
            400,
            "the first client has lost its turn"
        );
        // The 350 exits take 3.5 s to refill.
        queue.record_refusal(ClientId(0), 400, QUOTA, now + RESERVATION_TIMEOUT);
        for (delay_ms, expected_count) in [(3_499, 400), (3_500, 0)] {
            queue.remove_expired(now + RESERVATION_TIMEOUT + Duration::from_millis(delay_ms));
            assert_eq!(queue.get_reserved_count(ClientId(1)), expected_count);
        }
    }

    /// Expected failure. The bucket is nearly full throughout, so the reserving client could have withdrawn.
    #[test]
    #[should_panic(expected = "the unused reservation still holds")]
    fn known_issue_s14_steady_exits_do_not_prolong_an_unused_reservation() {
        let (mut queue, start) = (QuotaQueue::default(), Instant::now());
        queue.record_refusal(ClientId(0), 350, QUOTA, start);
        queue.record_exits(ClientId(1), 400);
        for now in (0..15).map(|seconds| start + Duration::from_secs(seconds)) {
            queue.remove_expired(now);
            if queue.get_reserved_count(ClientId(1)) == 0 {
                return;
            }
            queue.record_refusal(ClientId(0), 350, QUOTA, now);
            queue.record_unused_quota(390, QUOTA, now);
            queue.record_exits(ClientId(2), 95);
        }
        panic!("the unused reservation still holds after 15 s");
    }

    #[test]
    fn exits_during_a_removed_reservation_count_only_for_earlier_ones() {
        let (mut queue, now) = (QuotaQueue::default(), Instant::now());
        queue.record_refusal(ClientId(0), 200, QUOTA, now + RESERVATION_TIMEOUT);
        queue.record_refusal(ClientId(3), 200, QUOTA, now);
        queue.record_exits(ClientId(2), 200);
        queue.record_refusal(ClientId(1), 100, QUOTA, now + RESERVATION_TIMEOUT);
        queue.remove_expired(now + RESERVATION_TIMEOUT);
        assert_eq!(list_reserved_counts(&queue), [0, 0, 200]);
        queue.record_exits(ClientId(0), 200);
        assert_eq!(list_reserved_counts(&queue), [100, 0, 0]);
    }

    #[test]
    fn large_withdrawal_waits_only_until_an_equal_share_covers_it() {
        const FLOOD_CLIENT_COUNT: u64 = 20;
        let quota = Quota { exits_per_second: 500, burst_seconds: 4 };
        let (mut queue, now, mut available_count) = (QuotaQueue::default(), Instant::now(), 0);
        // Each step refills 100 exits, and starts with another flooding client.
        let refilled_count = (0..10_000).find_map(|step| {
            available_count += 100;
            let flood = (0..FLOOD_CLIENT_COUNT).map(|index| (step + index) % FLOOD_CLIENT_COUNT);
            for (client, count) in flood.map(|client| (client, 100)).chain([(99, 1_000)]) {
                if count + queue.get_reserved_count(ClientId(client)) > available_count {
                    queue.record_refusal(ClientId(client), count, quota, now);
                } else if count == 1_000 {
                    return Some(100 * step);
                } else {
                    available_count -= count;
                    queue.record_exits(ClientId(client), count);
                }
            }
            None
        });
        assert!(refilled_count.unwrap() <= (FLOOD_CLIENT_COUNT + 1) * 1_000, "{refilled_count:?}");
    }
}
