//! The delays between retries.

use std::time::Duration;

use tokio::time::{Instant, sleep_until};

/// A delay that doubles after each use, from a minimum to a maximum.
#[derive(Clone, Debug)]
pub struct Backoff {
    minimum: Duration,
    maximum: Duration,
    delay: Duration,
    next_attempt_time: Option<Instant>,
}

impl Backoff {
    pub const fn new(minimum: Duration, maximum: Duration) -> Self {
        Self { minimum, maximum, delay: minimum, next_attempt_time: None }
    }

    pub fn get_delay(&self) -> Duration {
        self.delay
    }

    /// Returns the delay, and doubles the next one.
    pub fn take_delay(&mut self) -> Duration {
        let next_delay = self.maximum.min(self.delay.saturating_mul(2));
        std::mem::replace(&mut self.delay, next_delay)
    }

    pub fn reset_delay(&mut self) {
        self.delay = self.minimum;
    }

    /// Returns once the delay has passed since the previous call returned. The delay is reset if this
    /// call comes at least `reset_time` after that. Cancel-safe.
    pub async fn wait_for_attempt(&mut self, reset_time: Duration) {
        match self.next_attempt_time {
            Some(time) if time.elapsed() < reset_time => sleep_until(time).await,
            _ => self.reset_delay(),
        }
        self.next_attempt_time = Some(Instant::now() + self.take_delay());
    }
}

/// Returns between 0.75 and 1.25 times `delay`, so that clients do not retry in lockstep.
pub fn add_jitter(delay: Duration, random: u64) -> Duration {
    delay * (75 + (random % 51) as u32) / 100
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delay_doubles_up_to_the_maximum_until_it_is_reset() {
        let mut backoff = Backoff::new(Duration::from_secs(1), Duration::from_secs(5));
        assert_eq!([(); 5].map(|()| backoff.take_delay().as_secs()), [1, 2, 4, 5, 5]);
        backoff.reset_delay();
        assert_eq!(backoff.get_delay().as_secs(), 1);
    }

    #[tokio::test(start_paused = true)]
    async fn attempts_are_spaced_until_none_comes_for_the_reset_time() {
        let mut backoff = Backoff::new(Duration::from_secs(1), Duration::from_secs(5));
        let (started_at, mut times_s) = (Instant::now(), Vec::new());
        for pause_s in [0, 0, 0, 5, 60, 0] {
            tokio::time::sleep(Duration::from_secs(pause_s)).await;
            backoff.wait_for_attempt(Duration::from_secs(15)).await;
            times_s.push(started_at.elapsed().as_secs());
        }
        assert_eq!(times_s, [0, 1, 3, 8, 68, 69]);
    }
}
