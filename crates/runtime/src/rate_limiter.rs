//! A token bucket. The caller supplies the time.

use std::time::Duration;

use tokio::time::Instant;

const NANOTOKENS_PER_TOKEN: u128 = 1_000_000_000;

#[derive(Clone, Debug)]
pub struct RateLimiter {
    rate_per_second: u64,
    burst: u64,
    /// The level at `updated_at`. The fraction is kept, so frequent calls lose no tokens.
    nanotokens: u128,
    updated_at: Instant,
}

fn to_nanotokens(count: u64) -> u128 {
    u128::from(count) * NANOTOKENS_PER_TOKEN
}

impl RateLimiter {
    /// Returns a full bucket that holds at most `burst` tokens.
    pub fn new(rate_per_second: u64, burst: u64, now: Instant) -> Self {
        Self { rate_per_second, burst, nanotokens: to_nanotokens(burst), updated_at: now }
    }

    pub fn get_available(&self, now: Instant) -> u64 {
        (self.get_nanotokens(now) / NANOTOKENS_PER_TOKEN) as u64
    }

    /// Returns how many tokens the bucket lacks of its burst.
    pub fn get_used(&self, now: Instant) -> u64 {
        self.burst - self.get_available(now)
    }

    /// Returns how long it takes until `count` tokens, or the whole burst, are available.
    pub fn compute_refill_time(&self, count: u64, now: Instant) -> Duration {
        let shortfall =
            to_nanotokens(count.min(self.burst)).saturating_sub(self.get_nanotokens(now));
        let time_ns = shortfall.div_ceil(self.rate_per_second.max(1).into());
        Duration::from_nanos(time_ns.try_into().unwrap_or(u64::MAX))
    }

    pub(crate) fn has_limits(&self, rate_per_second: u64, burst: u64) -> bool {
        (self.rate_per_second, self.burst) == (rate_per_second, burst)
    }

    /// Takes `count` tokens if that many are available, and otherwise none.
    pub fn try_take(&mut self, count: u64, now: Instant) -> bool {
        let is_available = self.get_available(now) >= count;
        if is_available {
            self.take_saturating(count, now);
        }
        is_available
    }

    /// Takes `count` tokens, or empties the bucket if it holds fewer.
    pub fn take_saturating(&mut self, count: u64, now: Instant) {
        self.nanotokens = self.get_nanotokens(now).saturating_sub(to_nanotokens(count));
        self.updated_at = self.updated_at.max(now);
    }

    /// Adds `count` tokens, up to the burst.
    pub fn add_tokens(&mut self, count: u64, now: Instant) {
        self.nanotokens = self.get_nanotokens(now).saturating_add(to_nanotokens(count));
        self.updated_at = self.updated_at.max(now);
    }

    fn get_nanotokens(&self, now: Instant) -> u128 {
        let elapsed_ns = now.saturating_duration_since(self.updated_at).as_nanos();
        let refill = elapsed_ns.saturating_mul(self.rate_per_second.into());
        self.nanotokens.saturating_add(refill).min(to_nanotokens(self.burst))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refills_at_the_rate_up_to_the_burst() {
        let start = Instant::now();
        let mut limiter = RateLimiter::new(100, 50, start);
        assert!(!limiter.try_take(51, start));
        assert!(limiter.try_take(30, start));
        limiter.take_saturating(u64::MAX, start);
        assert_eq!(limiter.get_available(start + Duration::from_millis(100)), 10);
        assert_eq!(limiter.get_available(start + Duration::from_secs(100)), 50);
        let refill_times = [0, 10, 51].map(|count| limiter.compute_refill_time(count, start));
        assert_eq!(refill_times.map(|time| time.as_millis()), [0, 100, 500]);
    }

    #[test]
    fn frequent_calls_lose_no_fractional_tokens() {
        let start = Instant::now();
        let mut limiter = RateLimiter::new(3, 10, start);
        limiter.take_saturating(10, start);
        let times = (1..=10_000).map(|elapsed_ms| start + Duration::from_millis(elapsed_ms));
        assert_eq!(times.filter(|now| limiter.try_take(1, *now)).count(), 30);
    }
}
