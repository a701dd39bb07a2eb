//! Spaces a stream's messages by a small share of the time that a receipt takes.
//!
//! A message costs both ends more than ten operations do, and a chain holds an operation until its next
//! seal anyway. See `journal/network/packed-stream.md`.

use std::time::Duration;

use tokio::time::Instant;

/// So an operation waits for under 2% of its response time on average.
const SPACINGS_PER_RESPONSE_TIME: f64 = 32.0;
/// A shorter wait is below the resolution of the runtime's timers.
const MIN_SPACING: Duration = Duration::from_millis(2);
const MAX_SPACING: Duration = Duration::from_millis(20);
/// The weight of one sample in the moving average.
const SAMPLE_WEIGHT: f64 = 1.0 / 16.0;

#[derive(Default)]
pub(crate) struct MessagePacer {
    /// The moving average of one over the response time, which the fastest chains dominate.
    responses_per_second: Option<f64>,
    last_sent_at: Option<Instant>,
}

impl MessagePacer {
    /// A refusal is no sample, because it waits for no epoch.
    pub fn record_receipt(&mut self, response_time: Duration) {
        let sample = 1.0 / response_time.max(MIN_SPACING).as_secs_f64();
        let average = self.responses_per_second.get_or_insert(sample);
        *average += SAMPLE_WEIGHT * (sample - *average);
    }

    pub fn record_message(&mut self, now: Instant) {
        self.last_sent_at = Some(now);
    }

    /// Returns when the next message may leave, if that is after `now`.
    pub fn find_send_time(&self, now: Instant) -> Option<Instant> {
        let spacing_s = 1.0 / (self.responses_per_second? * SPACINGS_PER_RESPONSE_TIME);
        let spacing = Duration::from_secs_f64(spacing_s.min(MAX_SPACING.as_secs_f64()));
        Some(self.last_sent_at? + spacing).filter(|time| spacing >= MIN_SPACING && *time > now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn spacing_is_a_bounded_share_of_the_fast_chains_response_time() {
        let compute_spacing_ms = |response_times_ms: &[u64], idle_ms| {
            let (mut pacer, start) = (MessagePacer::default(), Instant::now());
            for time_ms in response_times_ms.repeat(100) {
                pacer.record_receipt(Duration::from_millis(time_ms));
            }
            pacer.record_message(start);
            let send_time = pacer.find_send_time(start + Duration::from_millis(idle_ms));
            send_time.map(|time| (time - start).as_millis())
        };
        assert_eq!(compute_spacing_ms(&[], 0), None);
        assert_eq!(compute_spacing_ms(&[0], 0), None);
        assert_eq!(compute_spacing_ms(&[60], 0), None);
        assert_eq!(compute_spacing_ms(&[330], 9), Some(10));
        assert_eq!(compute_spacing_ms(&[330], 11), None);
        assert_eq!(compute_spacing_ms(&[10_000], 0), Some(20));
        assert_eq!(compute_spacing_ms(&[10_000, 25], 0), None);
    }
}
