//! Limits how many chains a gateway's searches ask. Any client may use the upper half of the shared
//! bucket. The lower half is reserved for clients within their own rate, so no client can empty it.

use buttonwood_messages::ApiError;
use buttonwood_messages::chain::ClientId;
use buttonwood_runtime::{KeyedRateLimiter, RateLimiter};
use tokio::time::Instant;

use crate::chain_search::MAX_PAGE_CHAINS;

/// One request wakes every chain, so all clients together may ask only this many chains a second.
const CHAINS_PER_SECOND: u64 = 10_000;
const RESERVED_CHAINS: u64 = CHAINS_PER_SECOND;
const CLIENT_CHAINS_PER_SECOND: u64 = 1_000;
const CLIENT_BURST: u64 = 2 * MAX_PAGE_CHAINS as u64;
const MAX_TRACKED_CLIENTS: usize = 4_096;

pub(crate) struct SearchBudget {
    shared: RateLimiter,
    clients: KeyedRateLimiter<ClientId>,
}

impl SearchBudget {
    pub fn new(now: Instant) -> Self {
        let shared = RateLimiter::new(CHAINS_PER_SECOND, 2 * RESERVED_CHAINS, now);
        let clients =
            KeyedRateLimiter::new(CLIENT_CHAINS_PER_SECOND, CLIENT_BURST, MAX_TRACKED_CLIENTS);
        Self { shared, clients }
    }

    /// Refuses a search of `chain_count` chains while the client's budget is too low for it.
    pub fn check_search(
        &mut self,
        client: ClientId,
        chain_count: usize,
        now: Instant,
    ) -> Result<(), ApiError> {
        let own = self.clients.get_available(&client, now);
        let shared = self.shared.get_available(now);
        if own.min(shared).max(shared.saturating_sub(RESERVED_CHAINS)) >= chain_count as u64 {
            return Ok(());
        }
        let message = format!(
            "this gateway's searches ask {CHAINS_PER_SECOND} chains a second, and while it is busy \
             one client's ask {CLIENT_CHAINS_PER_SECOND}"
        );
        let delays = [&self.shared, self.clients.get_bucket(client, now)]
            .map(|bucket| bucket.compute_refill_time(chain_count as u64, now));
        Err(ApiError::from_server_overload(message, delays[0].max(delays[1])))
    }

    /// Counts one chain of an admitted search.
    pub fn charge_chain(&mut self, client: ClientId, now: Instant) {
        if self.clients.try_take(client, 1, now) || self.shared.get_available(now) > RESERVED_CHAINS
        {
            self.shared.take_saturating(1, now);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    const CHAIN_COUNT: usize = 1_000;

    fn run_search(budget: &mut SearchBudget, client: u64, now: Instant) -> bool {
        let is_admitted = budget.check_search(ClientId(client), CHAIN_COUNT, now).is_ok();
        if is_admitted {
            (0..CHAIN_COUNT).for_each(|_| budget.charge_chain(ClientId(client), now));
        }
        is_admitted
    }

    #[test]
    fn a_flooding_client_gets_only_what_other_clients_leave() {
        let start = Instant::now();
        let (mut budget, mut flood_count) = (SearchBudget::new(start), 0);
        for step in 0..100 {
            let now = start + Duration::from_millis(100 * step);
            flood_count += (0..100).filter(|_| run_search(&mut budget, 0, now)).count();
            assert!(step % 10 > 2 || run_search(&mut budget, 1 + step % 10, now), "step {step}");
        }
        // 10 s at the shared rate and the burst, less the 30 other searches.
        assert!((70..=90).contains(&flood_count), "flood_count={flood_count}");
    }

    #[test]
    fn concurrent_searches_of_one_client_leave_the_reserve() {
        let now = Instant::now();
        let mut budget = SearchBudget::new(now);
        budget.check_search(ClientId(0), CHAIN_COUNT, now).unwrap();
        (0..100 * CHAIN_COUNT).for_each(|_| budget.charge_chain(ClientId(0), now));
        assert_eq!([0, 1].map(|client| run_search(&mut budget, client, now)), [false, true]);
    }

    #[test]
    fn many_clients_stay_within_the_shared_budget_and_the_table_limit() {
        let now = Instant::now();
        let mut budget = SearchBudget::new(now);
        assert_eq!((0..10_000).filter(|client| run_search(&mut budget, *client, now)).count(), 20);
        assert!(budget.clients.get_key_count() <= MAX_TRACKED_CLIENTS);
    }
}
