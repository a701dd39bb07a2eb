//! Delays refusals while there are many, so that clients that retry at once cannot use up the CPU.
//!
//! A backlog of calls that are each retried after 250 ms causes four refusals a second for each call,
//! whatever their retry delay says. A call cannot be retried before its refusal arrives, so pacing the
//! refusals paces the retries. See `journal/network/overload-bounds-in-time.md`.

use std::time::Duration;

use buttonwood_messages::chain::ClientId;
use buttonwood_runtime::KeyedRateLimiter;
use tokio::time::Instant;

/// Refusals leave at the rate of the other responses, which is at least this. A refusal costs less than
/// another response, so on a server of any speed they take under half of the CPU.
const MIN_REFUSALS_PER_SECOND: f64 = 250.0;
const MIN_RATE_WINDOW: Duration = Duration::from_secs(1);
/// The refusals of this time pass at once.
const BURST_DURATION: Duration = Duration::from_secs(2);
/// Below the timeout of the SDKs' attempts.
const MAX_DELAY: Duration = Duration::from_secs(10);
/// Whatever others cause, a client gets one refusal at once in this many seconds, after a burst.
const SECONDS_PER_OWN_REFUSAL: u64 = 8;
const OWN_REFUSAL_BURST: u64 = 4;
const MAX_TRACKED_CLIENTS: usize = 1 << 16;

pub(super) struct RefusalPacer {
    /// When the next refusal leaves, plus [`BURST_DURATION`].
    next_time: Instant,
    refusal_interval: Duration,
    /// The start of the rate's window, and the count of other responses then.
    window_start: (Instant, u64),
    own_refusals: KeyedRateLimiter<ClientId>,
}

impl RefusalPacer {
    pub fn new(now: Instant) -> Self {
        let burst = OWN_REFUSAL_BURST * SECONDS_PER_OWN_REFUSAL;
        Self {
            next_time: now,
            refusal_interval: Duration::from_secs(1).div_f64(MIN_REFUSALS_PER_SECOND),
            window_start: (now, 0),
            own_refusals: KeyedRateLimiter::new(1, burst, MAX_TRACKED_CLIENTS),
        }
    }

    /// Takes in that the server has sent `answer_count` other responses. Without regular calls, the first
    /// refusals of an overload would leave at the mean rate since the previous one.
    pub fn update_rate(&mut self, answer_count: u64, now: Instant) {
        let (window_time, window_count) =
            (now - self.window_start.0, answer_count.saturating_sub(self.window_start.1));
        if window_time >= MIN_RATE_WINDOW {
            let rate =
                (window_count as f64 / window_time.as_secs_f64()).max(MIN_REFUSALS_PER_SECOND);
            (self.refusal_interval, self.window_start) =
                (Duration::from_secs(1).div_f64(rate), (now, answer_count));
        }
    }

    /// Returns how long to hold a refusal of `client`. The server has sent `answer_count` other responses.
    pub fn schedule_refusal(
        &mut self,
        client: ClientId,
        answer_count: u64,
        now: Instant,
    ) -> Duration {
        self.update_rate(answer_count, now);
        if self.own_refusals.try_take(client, SECONDS_PER_OWN_REFUSAL, now) {
            return Duration::ZERO;
        }
        let delay = self.next_time.saturating_duration_since(now + BURST_DURATION);
        if delay < MAX_DELAY {
            self.next_time = self.next_time.max(now) + self.refusal_interval;
        }
        delay.min(MAX_DELAY)
    }
}

#[cfg(test)]
mod tests {
    use std::cmp::Reverse;
    use std::collections::BinaryHeap;

    use super::*;

    #[test]
    fn backlog_that_retries_after_250_ms_is_held_to_the_rate_and_delays_no_other_client() {
        let cases =
            [(100, 2_000, 400), (1_000, 0, 250), (10_000, 2_000, 2_000), (102_500, 2_000, 10_000)];
        for (call_count, answers_per_second, expected_rate) in cases {
            let start = Instant::now();
            let (mut pacer, mut refusal_count) = (RefusalPacer::new(start), 0_u64);
            let get_start = |index| Reverse(start + Duration::from_secs(10) * index / call_count);
            let mut retries = BinaryHeap::from_iter((0..call_count).map(get_start));
            let measured = start + Duration::from_secs(30)..start + Duration::from_secs(71);
            while let Some(Reverse(now)) = retries.pop().filter(|time| time.0 < measured.end) {
                let answer_count = (now - start).as_millis() as u64 * answers_per_second / 1_000;
                let delay = pacer.schedule_refusal(ClientId(0), answer_count, now);
                retries.push(Reverse(now + delay + Duration::from_millis(250)));
                refusal_count += u64::from(measured.contains(&now));
            }
            let rate = refusal_count / 41;
            assert!(
                rate.abs_diff(expected_rate) <= expected_rate / 20,
                "{rate} for {call_count} calls"
            );
            assert_eq!(pacer.schedule_refusal(ClientId(1), 0, measured.end), Duration::ZERO);
        }
    }
}
