//! Holds invalid and repeated submissions to a fixed share of the sequencer's CPU.
//!
//! Only the work shows whether an item is useful. So a client that has used half of its allowance pays
//! for each call in advance, and is repaid for the useful items.

use std::time::Duration;

use buttonwood_messages::chain::ClientId;
use buttonwood_runtime::{KeyedRateLimiter, RateLimiter};
use tokio::time::Instant;

// An invalid item costs about one signature check, so the shared rate is a quarter of a core.
const SHARED_ITEMS_PER_SECOND: u64 = 10_000;
const SHARED_BURST_ITEMS: u64 = 2_000;
const CLIENT_ITEMS_PER_SECOND: u64 = 200;
const CLIENT_BURST_ITEMS: u64 = 10_000;
/// A new sequencer gets the retries of a full pipeline whose replies were lost. These are not charged.
const FAILOVER_ITEMS: u64 = 400_000;
const FAILOVER_DURATION: Duration = Duration::from_secs(5);
const MAX_TRACKED_CLIENTS: usize = 1_024;

pub struct InvalidRequestLimiter {
    shared: RateLimiter,
    clients: KeyedRateLimiter<ClientId>,
    failover_item_count: u64,
    failover_ends_at: Instant,
}

/// What a call has paid in advance. Nothing is repaid if this is dropped.
pub struct Prepayment {
    client: ClientId,
    item_count: u64,
    own_count: u64,
    shared_count: u64,
}

impl InvalidRequestLimiter {
    pub fn new(now: Instant) -> Self {
        Self {
            shared: RateLimiter::new(SHARED_ITEMS_PER_SECOND, SHARED_BURST_ITEMS, now),
            clients: KeyedRateLimiter::new(
                CLIENT_ITEMS_PER_SECOND,
                CLIENT_BURST_ITEMS,
                MAX_TRACKED_CLIENTS,
            ),
            failover_item_count: FAILOVER_ITEMS,
            failover_ends_at: now + FAILOVER_DURATION,
        }
    }

    /// Returns `None` if `client` has to pay in advance, and neither its own allowance nor the shared
    /// one covers the call.
    pub fn admit_call(
        &mut self,
        client: ClientId,
        item_count: usize,
        now: Instant,
    ) -> Option<Prepayment> {
        let item_count = item_count.max(1) as u64;
        let mut prepayment = Prepayment { client, item_count, own_count: 0, shared_count: 0 };
        if self.clients.get_available(&client, now) < CLIENT_BURST_ITEMS / 2 {
            let own = self.clients.get_bucket(client, now);
            prepayment.own_count = own.get_available(now).min(item_count);
            prepayment.shared_count = item_count - prepayment.own_count;
            self.shared.try_take(prepayment.shared_count, now).then_some(())?;
            own.take_saturating(prepayment.own_count, now);
        }
        Some(prepayment)
    }

    /// Charges for a call of which `useful_count` items changed the chain. Each of those earns its
    /// client one other item, so a call that is half useful is free.
    pub fn charge_call(&mut self, prepayment: Prepayment, useful_count: usize, now: Instant) {
        let Prepayment { client, item_count, own_count, shared_count } = prepayment;
        let free_count = 2 * useful_count as u64;
        let mut charged_count = item_count.saturating_sub(free_count);
        if now < self.failover_ends_at {
            let waived_count = charged_count.min(self.failover_item_count);
            self.failover_item_count -= waived_count;
            charged_count -= waived_count;
        }
        // The shared allowance is repaid first.
        let repaid_count = (own_count + shared_count).saturating_sub(charged_count);
        self.shared.add_tokens(repaid_count.min(shared_count), now);
        if self.clients.get_available(&client, now) < CLIENT_BURST_ITEMS {
            let own = self.clients.get_bucket(client, now);
            let earned_count = free_count.saturating_sub(item_count);
            own.add_tokens(repaid_count.saturating_sub(shared_count) + earned_count, now);
        }
        charged_count = charged_count.saturating_sub(own_count + shared_count);
        if charged_count == 0 {
            return;
        }
        let own = self.clients.get_bucket(client, now);
        self.shared.take_saturating(charged_count.saturating_sub(own.get_available(now)), now);
        own.take_saturating(charged_count, now);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CALL_ITEMS: usize = 1_000;

    /// Offers a call each millisecond of `times_ms`, and returns the number of admitted items.
    fn count_admitted_items(
        (limiter, started_at): (&mut InvalidRequestLimiter, Instant),
        client: u64,
        times_ms: std::ops::Range<u64>,
        useful_count: usize,
    ) -> usize {
        let admitted = times_ms.filter_map(|time_ms| {
            let now = started_at + Duration::from_millis(time_ms);
            let prepayment = limiter.admit_call(ClientId(client), CALL_ITEMS, now)?;
            limiter.charge_call(prepayment, useful_count, now);
            Some(CALL_ITEMS)
        });
        admitted.sum()
    }

    #[test]
    fn flood_of_large_calls_is_held_to_the_rate_and_useful_calls_are_not() {
        let started_at = Instant::now();
        let mut limiter = InvalidRequestLimiter::new(started_at);
        let mut count_items = |client, times_ms, useful_count| {
            count_admitted_items((&mut limiter, started_at), client, times_ms, useful_count)
        };
        assert_eq!(count_items(0, 10_000..20_000, 0), 12_000 + 101_000);
        assert_eq!(count_items(1, 20_000..21_000, CALL_ITEMS / 2), 1_000_000);
        assert_eq!(count_items(0, 21_000..22_000, CALL_ITEMS), 1_000_000);
        // The useful calls have restored its own allowance.
        assert_eq!(count_items(0, 22_000..22_012, 0), 12_000);
    }

    #[test]
    fn only_a_new_sequencer_admits_the_retries_of_a_whole_pipeline() {
        let counts = [0, 5_000].map(|start_ms| {
            let started_at = Instant::now();
            let limiter = &mut InvalidRequestLimiter::new(started_at);
            count_admitted_items((limiter, started_at), 0, start_ms..start_ms + 400, 0)
        });
        assert_eq!(counts, [400_000, 15_000]);
    }
}
