//! A rate limit that delays its caller instead of refusing work.

use std::time::Duration;

use tokio::time::{Instant, sleep};

use crate::RateLimiter;

pub struct Throttle {
    limiter: RateLimiter,
    rate_per_second: u64,
}

impl Throttle {
    pub fn new(rate_per_second: u64, burst: u64) -> Self {
        assert!(rate_per_second > 0, "rate_per_second must be positive");
        Self { limiter: RateLimiter::new(rate_per_second, burst, Instant::now()), rate_per_second }
    }

    /// Returns once the rate has covered `cost`, which may exceed the burst.
    pub async fn charge_cost(&mut self, cost: u64) {
        let now = Instant::now();
        let shortfall = cost.saturating_sub(self.limiter.get_available(now));
        self.limiter.take_saturating(cost, now);
        if shortfall > 0 {
            let delay_us = shortfall.saturating_mul(1_000_000).div_ceil(self.rate_per_second);
            sleep(Duration::from_micros(delay_us)).await;
            self.limiter.take_saturating(shortfall, Instant::now());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn cost_beyond_the_burst_is_delayed_by_the_rate() {
        let (mut throttle, started_at) = (Throttle::new(100, 50), Instant::now());
        for (cost, expected_ms) in [(50, 0), (10, 100), (10, 200), (300, 3200)] {
            throttle.charge_cost(cost).await;
            assert_eq!(started_at.elapsed(), Duration::from_millis(expected_ms));
        }
    }
}
