//! Measures for how long a sequencer has waited for a message from any relayer. It does no IO.
//!
//! A link's keepalive takes up to 17 s to close it, which is too late for a handover.

use std::time::Duration;

use tokio::time::Instant;

/// A source may never send what was reported as missing, so a wait ends this long after its last request.
const MAX_WAIT_AFTER_REQUEST: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct RelayerSilence {
    /// The times of the first and the last request since a relayer's last message.
    request_times: Option<(Instant, Instant)>,
}

impl RelayerSilence {
    /// Records a request that should cause a message from a relayer.
    pub fn record_request(&mut self, now: Instant) {
        self.request_times = Some((self.get_start_time(now).unwrap_or(now), now));
    }

    pub fn record_message(&mut self) {
        self.request_times = None;
    }

    /// Returns zero if no message is awaited.
    pub fn get_duration(&self, now: Instant) -> Duration {
        self.get_start_time(now).map_or(Duration::ZERO, |start_time| now - start_time)
    }

    fn get_start_time(&self, now: Instant) -> Option<Instant> {
        let (first_time, last_time) = self.request_times?;
        (now < last_time + MAX_WAIT_AFTER_REQUEST).then_some(first_time)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[test]
    fn silence_lasts_from_the_first_request_until_a_message_or_the_expiry() {
        let (mut silence, start) = (RelayerSilence::default(), Instant::now());
        assert_eq!(silence.get_duration(start + SECOND), Duration::ZERO);
        silence.record_request(start);
        silence.record_request(start + 4 * SECOND);
        assert_eq!(silence.get_duration(start + 8 * SECOND), 8 * SECOND);
        assert_eq!(silence.get_duration(start + 9 * SECOND), Duration::ZERO);
        silence.record_request(start + 10 * SECOND);
        assert_eq!(silence.get_duration(start + 11 * SECOND), SECOND);
        silence.record_message();
        assert_eq!(silence.get_duration(start + 11 * SECOND), Duration::ZERO);
    }
}
