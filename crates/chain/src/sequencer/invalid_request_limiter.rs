//! Holds invalid and repeated submissions to a fixed share of the sequencer's CPU.

use std::collections::BTreeMap;

use buttonwood_messages::chain::ClientId;
use buttonwood_runtime::RateLimiter;
use tokio::time::Instant;

// An invalid item costs about one signature check, so the shared rate is a quarter of a core. The shared
// burst covers the retries of a full pipeline whose replies were lost in a failover.
const SHARED_ITEMS_PER_SECOND: u64 = 10_000;
const SHARED_BURST_ITEMS: u64 = 400_000;
const CLIENT_ITEMS_PER_SECOND: u64 = 200;
const CLIENT_BURST_ITEMS: u64 = 10_000;
const MAX_TRACKED_CLIENTS: usize = 1_024;

pub struct InvalidRequestLimiter {
    shared: RateLimiter,
    clients: BTreeMap<ClientId, RateLimiter>,
}

impl InvalidRequestLimiter {
    pub fn new(now: Instant) -> Self {
        let shared = RateLimiter::new(SHARED_ITEMS_PER_SECOND, SHARED_BURST_ITEMS, now);
        Self { shared, clients: BTreeMap::new() }
    }

    /// A client is refused only while both its own allowance and the shared one are used up.
    pub fn admits_client(&self, client: ClientId, now: Instant) -> bool {
        self.clients.get(&client).is_none_or(|limiter| limiter.get_available(now) > 0)
            || self.shared.get_available(now) > 0
    }

    /// Charges for a request of `item_count` items, of which `useful_count` changed the chain. A
    /// request that is at least half useful is free.
    pub fn charge_request(
        &mut self,
        client: ClientId,
        item_count: usize,
        useful_count: usize,
        now: Instant,
    ) {
        let charged_count = item_count.saturating_sub(2 * useful_count) as u64;
        if charged_count == 0 {
            return;
        }
        if self.clients.len() >= MAX_TRACKED_CLIENTS && !self.clients.contains_key(&client) {
            let lightest =
                self.clients.iter().max_by_key(|(_, limiter)| limiter.get_available(now));
            let lightest = *lightest.expect("the table is full").0;
            self.clients.remove(&lightest);
        }
        let build_limiter = || RateLimiter::new(CLIENT_ITEMS_PER_SECOND, CLIENT_BURST_ITEMS, now);
        let limiter = self.clients.entry(client).or_insert_with(build_limiter);
        self.shared.take_saturating(charged_count.saturating_sub(limiter.get_available(now)), now);
        limiter.take_saturating(charged_count, now);
    }
}
