//! The rate limits on each chain's headers and on each node's reads. The caller supplies the time.
//!
//! The keys come from operator-signed node records and the registry, which bounds them.

use std::collections::BTreeMap;
use std::time::Duration;

use buttonwood_messages::aggregator::AggregatorError;
use buttonwood_protocol::{ChainId, NodeId};
use buttonwood_runtime::{KeyedRateLimiter, RateLimiter};
use tokio::time::Instant;

use crate::AggregatorSettings;
use crate::pacer::Pacer;

/// The read budget of one chain replica. A unit is about one checkpoint proof in the reply.
const READ_UNITS_PER_SECOND: u64 = 1_000;
const READ_BURST_SECONDS: u64 = 4;
/// The operator's own nodes read for many clients.
const HUB_READ_MULTIPLIER: u64 = 20;
/// Of the callers that have read in the last seconds.
const MAX_TRACKED_CALLERS: usize = 1 << 16;

pub struct HeaderLimiter {
    headers_per_second: u64,
    header_burst: u64,
    submission_interval: Duration,
    chains: BTreeMap<ChainId, (RateLimiter, Pacer)>,
}

impl HeaderLimiter {
    pub fn new(settings: &AggregatorSettings) -> Self {
        Self {
            headers_per_second: settings.headers_per_second,
            header_burst: settings.header_burst,
            submission_interval: Duration::from_millis(
                settings.submission_interval_ms.unwrap_or(0),
            ),
            chains: BTreeMap::new(),
        }
    }

    /// Returns how many of `header_count` headers the chain's rate limit admits, which is at least
    /// one, and when they may proceed. That limit also bounds the submissions that wait.
    pub fn admit_headers(
        &mut self,
        chain: ChainId,
        header_count: usize,
        now: Instant,
    ) -> Result<(usize, Instant), AggregatorError> {
        let (limiter, pacer) = self.chains.entry(chain).or_insert_with(|| {
            let limiter = RateLimiter::new(self.headers_per_second, self.header_burst, now);
            (limiter, Pacer::new(self.submission_interval, now))
        });
        let count = limiter.get_available(now).min(header_count as u64);
        if count == 0 {
            return Err(AggregatorError::Overloaded);
        }
        limiter.take_saturating(count, now);
        Ok((count as usize, pacer.schedule_release(now)))
    }
}

pub struct ReadLimiter(KeyedRateLimiter<NodeId>);

impl Default for ReadLimiter {
    fn default() -> Self {
        let burst = READ_UNITS_PER_SECOND * READ_BURST_SECONDS;
        Self(KeyedRateLimiter::new(READ_UNITS_PER_SECOND, burst, MAX_TRACKED_CALLERS))
    }
}

fn get_read_rate(caller: NodeId) -> u64 {
    READ_UNITS_PER_SECOND * if caller.get_chain().is_some() { 1 } else { HUB_READ_MULTIPLIER }
}

impl ReadLimiter {
    /// A reply's size is known only afterwards, so a read needs one second of budget in reserve.
    pub fn check_budget(&mut self, caller: NodeId, now: Instant) -> Result<(), AggregatorError> {
        let has_reserve = self.get_bucket(caller, now).get_available(now) >= get_read_rate(caller);
        has_reserve.then_some(()).ok_or(AggregatorError::Overloaded)
    }

    pub fn charge_units(&mut self, caller: NodeId, units: u64, now: Instant) {
        self.get_bucket(caller, now).take_saturating(units, now);
    }

    fn get_bucket(&mut self, caller: NodeId, now: Instant) -> &mut RateLimiter {
        let rate = get_read_rate(caller);
        self.0.get_bucket_with_limits(caller, rate, rate * READ_BURST_SECONDS, now)
    }
}

#[cfg(test)]
mod tests {
    use buttonwood_protocol::GroupId;

    use super::*;

    #[test]
    fn flood_of_headers_is_held_to_the_rate_and_limits_no_other_chain() {
        let settings =
            AggregatorSettings { headers_per_second: 10, header_burst: 5, ..Default::default() };
        let (mut limiter, start) = (HeaderLimiter::new(&settings), Instant::now());
        let mut count_admitted = |chain, elapsed_ms| {
            let now = start + Duration::from_millis(elapsed_ms);
            limiter.admit_headers(ChainId(chain), 64, now).map(|(count, _)| count)
        };
        assert_eq!(count_admitted(0, 0), Ok(5));
        assert_eq!(count_admitted(0, 0), Err(AggregatorError::Overloaded));
        let counts = (1..=2_000).filter_map(|elapsed_ms| count_admitted(0, elapsed_ms).ok());
        assert_eq!(counts.sum::<usize>(), 20);
        assert_eq!(count_admitted(1, 2_000), Ok(5));
    }

    #[test]
    fn flood_of_reads_is_held_to_the_budget_of_its_caller() {
        let (mut limiter, start) = (ReadLimiter::default(), Instant::now());
        let mut count_admitted = |caller, elapsed_s| {
            let now = start + Duration::from_secs(elapsed_s);
            let try_read = |_: &u32| {
                let result = limiter.check_budget(caller, now);
                result.map(|()| limiter.charge_units(caller, 100, now)).is_ok()
            };
            (0..10_000).filter(try_read).count()
        };
        let get_replica = |index| NodeId::Replica { group: GroupId::Chain(ChainId(0)), index };
        assert_eq!(
            [0, 0, 1].map(|elapsed_s| count_admitted(get_replica(0), elapsed_s)),
            [31, 0, 10]
        );
        assert_eq!(count_admitted(get_replica(1), 1), 31);
        assert_eq!(count_admitted(NodeId::Gateway(0), 1), 601);
    }
}
