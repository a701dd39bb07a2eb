//! Relates a load machine's monotonic clock to the coordinator's, with a bound on the error.
//!
//! No wall clock is read. The coordinator reads its clock between the sending of a request and the
//! arrival of the reply, so each exchange confines the difference to one round trip.

use std::time::{Duration, Instant};

use anyhow::Context;

use super::connection::Connection;
use crate::history::Recorder;

const EXCHANGE_COUNT: usize = 16;

/// The exchange with the shortest round trip.
pub(super) struct ClockReading {
    sent_at: Instant,
    round_trip: Duration,
    coordinator_time: Duration,
}

impl ClockReading {
    pub async fn measure(coordinator: &mut Connection) -> anyhow::Result<Self> {
        let mut readings = Vec::new();
        for _ in 0..EXCHANGE_COUNT {
            let sent_at = Instant::now();
            coordinator.send_message(&()).await?;
            let coordinator_time = Duration::from_micros(coordinator.receive_message().await?);
            readings.push(Self { sent_at, round_trip: sent_at.elapsed(), coordinator_time });
        }
        Ok(readings.into_iter().min_by_key(|reading| reading.round_trip).expect("there are some"))
    }

    /// Estimates the instant at which the coordinator's history has time 0.
    pub fn estimate_origin(&self) -> anyhow::Result<Instant> {
        let origin = (self.sent_at + self.round_trip / 2).checked_sub(self.coordinator_time);
        origin.context("the coordinator's history began before this machine's clock")
    }

    /// Returns how far a clock that counts from `origin` could be from the coordinator's.
    pub fn compute_error_us(&self, origin: Instant) -> u64 {
        let local_times = [self.sent_at, self.sent_at + self.round_trip].map(|time| time - origin);
        let [first, second] = local_times.map(|time| time.abs_diff(self.coordinator_time));
        // Times are truncated to microseconds.
        first.max(second).as_micros() as u64 + 2
    }
}

/// The coordinator's side of [`ClockReading::measure`].
pub(super) async fn answer_clock_requests(
    machine: &mut Connection,
    recorder: &Recorder,
) -> anyhow::Result<()> {
    for _ in 0..EXCHANGE_COUNT {
        machine.receive_message::<()>().await?;
        machine.send_message(&recorder.get_time_us()).await?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_error_covers_half_a_round_trip_and_later_drift() {
        let (now, millisecond) = (Instant::now(), Duration::from_millis(1));
        let build_reading = |sent_ms, coordinator_ms| ClockReading {
            sent_at: now + millisecond * sent_ms,
            round_trip: millisecond * 2,
            coordinator_time: millisecond * coordinator_ms,
        };
        let first = build_reading(100, 51);
        let origin = first.estimate_origin().unwrap();
        assert_eq!(origin, now + millisecond * 50);
        assert_eq!(first.compute_error_us(origin), 1_002);
        for coordinator_ms in [1_046, 1_056] {
            assert_eq!(build_reading(1_100, coordinator_ms).compute_error_us(origin), 6_002);
        }
    }
}
