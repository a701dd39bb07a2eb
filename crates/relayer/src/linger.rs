//! The pause after a message to a sequencer, in which its next items collect. It does no IO.
//!
//! A message costs both hosts more than its bundles do. So the pause grows with the router's rate of messages,
//! which it lowers in turn. The first item after a pause never waits. See `journal/network/delivery-at-scale.md`.

use std::time::Duration;

use tokio::time::Instant;

const RATE_WINDOW: Duration = Duration::from_millis(250);
/// Fewer messages a second take under a twentieth of a core, and add no pause.
const FREE_MESSAGES_PER_SECOND: f64 = 2_000.0;
/// What each further message a second adds.
const LINGER_PER_MESSAGE: Duration = Duration::from_micros(1);
/// Half of a destination's default seal delay.
const MAX_ADDED_LINGER: Duration = Duration::from_millis(20);

pub(crate) struct Linger {
    min_duration: Duration,
    added_duration: Duration,
    window_start: Instant,
    message_count: u32,
}

impl Linger {
    pub fn new(min_duration: Duration, now: Instant) -> Self {
        Self { min_duration, added_duration: Duration::ZERO, window_start: now, message_count: 0 }
    }

    /// Returns the pause after the message.
    pub fn record_message(&mut self, now: Instant) -> Duration {
        self.message_count += 1;
        let elapsed = now - self.window_start;
        if elapsed >= RATE_WINDOW {
            let rate = f64::from(self.message_count) / elapsed.as_secs_f64();
            let target = LINGER_PER_MESSAGE.mul_f64((rate - FREE_MESSAGES_PER_SECOND).max(0.0));
            // Rising by halves keeps the pause and the rate from oscillating.
            self.added_duration =
                target.min((self.added_duration + target) / 2).min(MAX_ADDED_LINGER);
            (self.window_start, self.message_count) = (now, 0);
        }
        self.min_duration.max(self.added_duration)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pause_follows_the_rate_of_messages_up_to_its_limit() {
        let mut now = Instant::now();
        let mut linger = Linger::new(Duration::ZERO, now);
        let lingers_ms = [1_000, 10_000, 100_000, 1].map(|rate| {
            let lingers = (0..3 * rate).map(|_| {
                now += Duration::from_secs(1) / rate;
                linger.record_message(now)
            });
            (Vec::from_iter(lingers).pop().unwrap().as_secs_f64() * 1e3).round()
        });
        assert_eq!(lingers_ms, [0.0, 8.0, 20.0, 0.0]);
    }
}
