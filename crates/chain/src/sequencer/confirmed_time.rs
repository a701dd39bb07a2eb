//! The checkpoint time that a sequencer has from the aggregator, and what it may admit against it.

use std::time::Duration;

use buttonwood_messages::{ApiError, ErrorCode};
use buttonwood_protocol::RegistryVersion;
use buttonwood_runtime::LocalTime;

/// An older confirmation admits no operation. It outlasts an election of the aggregator's leader.
const MAX_AGE: Duration = Duration::from_secs(5);
/// An older confirmation is renewed before an operation is queued.
const RENEWAL_AGE: Duration = Duration::from_millis(3_500);
/// The aggregator reports a checkpoint up to a second old, and its reply takes time too.
const MAX_REPLY_LAG_MS: u64 = 1_500;

#[derive(Clone, Copy, Debug)]
pub struct ConfirmedTime {
    /// The time of a committed checkpoint. No later sequencer starts from an earlier one.
    pub time_ms: u64,
    /// The latest that the true time may have been at that checkpoint. One clock can raise it.
    pub max_time_ms: u64,
    /// At least the aggregator's version at `requested_at`.
    pub registry_version: RegistryVersion,
    /// At or before the start of the call that returned `time_ms`.
    pub requested_at: LocalTime,
    pub received_at: LocalTime,
}

impl ConfirmedTime {
    /// Takes in a reply that was received later.
    pub fn merge_reply(&mut self, reply: Self) {
        if reply.time_ms >= self.time_ms {
            *self = reply;
        }
    }

    pub fn needs_renewal(&self, now: LocalTime) -> bool {
        now.duration_since(self.received_at) > RENEWAL_AGE
    }

    /// Returns the time against which to decide about operations at `now`.
    pub fn get_admission_time(&self, now: LocalTime) -> AdmissionTime {
        let elapsed_ms = now.duration_since(self.requested_at).as_millis() as u64;
        let is_recent = now.duration_since(self.received_at) <= MAX_AGE;
        let estimated_ms =
            is_recent.then(|| self.time_ms.max(self.max_time_ms).saturating_add(elapsed_ms));
        let age_ms = now.duration_since(self.received_at).as_millis() as u64;
        let earliest_ms = self.time_ms.saturating_add(age_ms);
        let current_ms = match now.unix_time_ms.checked_sub(earliest_ms) {
            Some(..=MAX_REPLY_LAG_MS) => now.unix_time_ms,
            _ => earliest_ms,
        };
        AdmissionTime { confirmed_ms: self.time_ms, current_ms, estimated_ms }
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub struct AdmissionTime {
    /// An operation with an earlier `valid_until_ms` has expired for good.
    pub confirmed_ms: u64,
    /// The wall clock if it agrees with the confirmation, or else the earliest that the time may be.
    pub current_ms: u64,
    /// The latest that the current time may be, or `None` without a recent confirmation.
    estimated_ms: Option<u64>,
}

impl AdmissionTime {
    pub fn is_recent(&self) -> bool {
        self.estimated_ms.is_some()
    }

    /// Fails with a retriable error if it is unknown whether `valid_until_ms` has passed. So a single
    /// clock can delay an operation, but never causes a final answer.
    pub fn check_expiry_is_known(&self, valid_until_ms: u64) -> Result<(), ApiError> {
        let message = match self.estimated_ms {
            _ if valid_until_ms < self.confirmed_ms => return Ok(()),
            Some(estimated_ms) if estimated_ms <= valid_until_ms => return Ok(()),
            Some(_) => format!(
                "valid_until_ms {valid_until_ms} may have passed, which the aggregator has yet \
                 to confirm"
            ),
            None => format!("the aggregator has not confirmed the time for {MAX_AGE:?}"),
        };
        Err(ApiError::new(ErrorCode::Unavailable, message))
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::Instant;

    use super::*;

    #[test]
    fn expiry_is_unknown_between_the_confirmed_and_the_estimated_time() {
        let start = LocalTime { instant: Instant::now(), unix_time_ms: 0 };
        let get_time = |seconds| start + Duration::from_secs(seconds);
        let after_suspension = LocalTime { unix_time_ms: 60_000, ..start };
        for (received_at, now, expected) in [
            (start, start, [true, true, true, true]),
            (start, get_time(2), [true, false, true, true]),
            (start, get_time(6), [true, false, false, false]),
            (start, after_suspension, [true, false, false, false]),
            // The process was paused while the reply was in its socket.
            (get_time(60), get_time(60), [true, false, false, true]),
        ] {
            let confirmed = ConfirmedTime {
                time_ms: 1_000,
                max_time_ms: 1_000,
                registry_version: RegistryVersion(0),
                requested_at: start,
                received_at,
            };
            let time = confirmed.get_admission_time(now);
            let is_known = |valid_until_ms| time.check_expiry_is_known(valid_until_ms).is_ok();
            assert_eq!([999, 1_000, 3_000, u64::MAX].map(is_known), expected, "{time:?}");
        }
    }
}
