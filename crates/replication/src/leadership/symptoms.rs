//! Decides when a leader probes its dependencies, and when a follower asks it to. It does no IO.

use std::time::Duration;

use buttonwood_runtime::Backoff;
use tokio::time::Instant;

use super::LeaderDependency;

/// The pause after a failed probe doubles from the minimum to the maximum, until none has failed for
/// `BACKOFF_RESET_TIME`.
const MIN_PROBE_PAUSE: Duration = Duration::from_millis(250);
const MAX_PROBE_PAUSE: Duration = Duration::from_secs(4);
/// Replaces the maximum while only most relayers are missing, which may last for hours.
const MAX_MINOR_PROBE_PAUSE: Duration = Duration::from_secs(12);
const BACKOFF_RESET_TIME: Duration = Duration::from_secs(15);
/// A caller that finds its leader is redirected once or twice. One that cannot reach it returns in each
/// round of its search, at least this often.
const MAX_REDIRECT_GAP: Duration = Duration::from_millis(500);
const MIN_REDIRECT_COUNT: u32 = 5;
const MIN_REDIRECT_DURATION: Duration = Duration::from_millis(600);

/// Spaces the probes of a failure that lasts, as one does that all replicas share.
pub(super) struct ProbeSchedule {
    backoff: Backoff,
    next_probe_time: Instant,
    /// The suspects of the failed probes since the backoff was reset.
    probed: Vec<LeaderDependency>,
}

impl ProbeSchedule {
    pub fn new(now: Instant) -> Self {
        let backoff = Backoff::new(MIN_PROBE_PAUSE, MAX_MINOR_PROBE_PAUSE);
        Self { backoff, next_probe_time: now, probed: Vec::new() }
    }

    /// A new suspect does not wait for the backoff of the others.
    pub fn is_due(&self, suspects: &[LeaderDependency], now: Instant) -> bool {
        let is_due = |suspect| now >= self.next_probe_time || !self.probed.contains(suspect);
        suspects.iter().any(is_due)
    }

    pub fn record_failure(
        &mut self,
        suspects: &[LeaderDependency],
        missing: &[LeaderDependency],
        congestion_factor: f64,
        now: Instant,
    ) {
        if now >= self.next_probe_time + BACKOFF_RESET_TIME {
            self.probed.clear();
        }
        for suspect in suspects {
            if !self.probed.contains(suspect) {
                self.probed.push(*suspect);
                self.backoff.reset_delay();
            }
        }
        let is_minor = suspects.iter().all(|suspect| suspect.is_relayer())
            && missing == [LeaderDependency::MostRelayers];
        let max_pause = if is_minor { MAX_MINOR_PROBE_PAUSE } else { MAX_PROBE_PAUSE };
        let pause = self.backoff.take_delay().mul_f64(congestion_factor);
        self.next_probe_time = now + pause.min(max_pause);
    }
}

/// A follower's count of the callers that it has sent to one leader without a pause.
#[derive(Default)]
pub(crate) struct RedirectSeries(Option<Series>);

struct Series {
    leader: u8,
    count: u32,
    started_at: Instant,
    last_time: Instant,
}

impl RedirectSeries {
    /// Returns whether to tell `leader` that its callers do not reach it.
    pub fn record_redirect(&mut self, leader: u8, congestion_factor: f64, now: Instant) -> bool {
        let max_gap = MAX_REDIRECT_GAP.mul_f64(congestion_factor);
        self.0.take_if(|series| series.leader != leader || now > series.last_time + max_gap);
        let series =
            self.0.get_or_insert(Series { leader, count: 0, started_at: now, last_time: now });
        (series.count, series.last_time) = (series.count.saturating_add(1), now);
        let is_long = |series: &mut Series| {
            series.count >= MIN_REDIRECT_COUNT && now >= series.started_at + MIN_REDIRECT_DURATION
        };
        self.0.take_if(is_long).is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::LeaderDependency::{Aggregator, MostRelayers};
    use super::*;

    const MILLISECOND: Duration = Duration::from_millis(1);

    /// Returns the seconds at which a failure of `suspect` that lasts is probed.
    fn list_probe_times(
        schedule: &mut ProbeSchedule,
        suspect: LeaderDependency,
        start: Instant,
        seconds: std::ops::Range<u64>,
    ) -> Vec<u64> {
        Vec::from_iter(seconds.filter(|second| {
            let now = start + Duration::from_secs(*second);
            let is_due = schedule.is_due(&[suspect], now);
            if is_due {
                schedule.record_failure(&[suspect], &[suspect], 1.0, now);
            }
            is_due
        }))
    }

    #[test]
    fn lasting_failure_is_probed_ever_more_rarely_and_delays_no_other_suspect() {
        let start = Instant::now();
        let mut schedule = ProbeSchedule::new(start);
        assert!(!schedule.is_due(&[], start));
        let times = list_probe_times(&mut schedule, MostRelayers, start, 0..31);
        assert_eq!(times, [0, 1, 2, 3, 5, 9, 17, 29]);
        let times = list_probe_times(&mut schedule, Aggregator, start, 31..46);
        assert_eq!(times, [31, 32, 33, 34, 36, 40, 44]);
        assert_eq!(list_probe_times(&mut schedule, Aggregator, start, 70..73), [70, 71, 72]);
    }

    #[test]
    fn only_a_long_series_of_redirects_to_one_leader_is_reported() {
        let count_reports = |interval_ms: u32, choose_leader: fn(u32) -> u8| {
            let (mut series, start) = (RedirectSeries::default(), Instant::now());
            let is_reported = |index: &u32| {
                let now = start + *index * interval_ms * MILLISECOND;
                series.record_redirect(choose_leader(*index), 1.0, now)
            };
            (0..100).filter(is_reported).count()
        };
        assert_eq!(count_reports(70, |_| 0), 10);
        assert_eq!(count_reports(1, |_| 0), 0);
        assert_eq!(count_reports(501, |_| 0), 0);
        assert_eq!(count_reports(70, |index| (index / 4 % 2) as u8), 0);
    }
}
