//! The delays between retries.

use std::time::Duration;

/// A delay that doubles after each use, from a minimum to a maximum.
#[derive(Clone, Debug)]
pub struct Backoff {
    minimum: Duration,
    maximum: Duration,
    delay: Duration,
}

impl Backoff {
    pub const fn new(minimum: Duration, maximum: Duration) -> Self {
        Self { minimum, maximum, delay: minimum }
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
}
