//! Compares the hosts of two replicas as sites for their group's leader. It does no IO.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_runtime::HostLoad;

/// What an epoch costs its leader on any host. It keeps small differences from counting as ratios.
const BASE_TIME_MS: f64 = 8.0;
/// About how often an epoch wakes its leader.
const WAKEUPS_PER_EPOCH: f64 = 8.0;
/// A host is clearly faster if an epoch would take at most this share of the time there, and slower from
/// the other share on. Between the two nothing moves, in either direction.
const MAX_FASTER_RATIO: f64 = 0.5;
const MIN_SLOWER_RATIO: f64 = 1.5;
/// The mean of a few syncs is noisy, so a faster host's syncs count this many times.
const SYNC_MARGIN: f64 = 2.0;
/// A saturated host is taken to have this many spare cores, or this share of its cores if that is more.
const MIN_SPARE_CORES: f64 = 0.5;
const MIN_SPARE_FRACTION: f64 = 0.1;
const MAX_STOLEN_PERCENT: u8 = 90;
/// Steal stops a busy thread for much longer than a timer is late, so from this share on, each further
/// percent adds to the factor of the timeouts that wait for that host.
const MAX_HARMLESS_STOLEN_PERCENT: u8 = 15;
const FACTOR_PER_STOLEN_PERCENT: f64 = 0.25;
/// A host's measure shows a move after about this long. Within that time, the host sheds at most half of its
/// cores, and fills at most half of its spare ones.
const SETTLE_TIME: Duration = Duration::from_secs(2);
const MOVED_FRACTION: f64 = 0.5;
/// A slow host sheds to many others, and the successor has most of a handover's work.
const MIN_SHEDDING_TURN: Duration = Duration::from_millis(20);
const MIN_ACCEPTING_TURN: Duration = Duration::from_millis(50);
const MAX_TURN: Duration = Duration::from_secs(4);

/// What a replica tells its peers of its host. Any value is valid, and affects only that replica's group.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct HostReport {
    cpu_delay_us: u32,
    sync_time_us: u32,
    /// 0 if unknown.
    centicores: u16,
    spare_centicores: u16,
    stolen_percent: u8,
    congestion_factor_tenths: u8,
}

impl HostReport {
    /// `sync_age` is that of the replica's running sync, which the host's mean does not include yet.
    pub fn new(load: HostLoad, congestion_factor: f64, sync_age: Duration) -> Self {
        let convert_to_us = |time: Duration| u32::try_from(time.as_micros()).unwrap_or(u32::MAX);
        Self {
            cpu_delay_us: convert_to_us(load.cpu_delay),
            sync_time_us: convert_to_us(load.sync_time.max(sync_age)),
            centicores: (load.cores * 100.0) as u16,
            spare_centicores: (load.spare_cores * 100.0) as u16,
            stolen_percent: (load.stolen_fraction * 100.0) as u8,
            congestion_factor_tenths: (congestion_factor * 10.0) as u8,
        }
    }

    pub fn get_sync_time(self) -> Duration {
        Duration::from_micros(self.sync_time_us.into())
    }

    /// Returns by how much a wait for a silent process on this host should be lengthened.
    pub fn get_timeout_factor(self) -> f64 {
        let excess_percent = self.stolen_percent.saturating_sub(MAX_HARMLESS_STOLEN_PERCENT);
        let steal_factor = 1.0 + f64::from(excess_percent) * FACTOR_PER_STOLEN_PERCENT;
        steal_factor.max(f64::from(self.congestion_factor_tenths) / 10.0)
    }

    fn get_wait_ms(self) -> f64 {
        WAKEUPS_PER_EPOCH * f64::from(self.cpu_delay_us) / 1e3
    }

    fn get_cores(self) -> f64 {
        f64::from(self.centicores) / 100.0
    }

    /// Returns the spare cores that remain beside `added_cores`, and at least those of a saturated host.
    fn compute_headroom(self, added_cores: f64) -> f64 {
        let minimum = MIN_SPARE_CORES.max(MIN_SPARE_FRACTION * self.get_cores());
        minimum.max(f64::from(self.spare_centicores) / 100.0 - added_cores)
    }

    /// Estimates an epoch's time on this host, once that also runs `added_cores`. Waits for a CPU are
    /// inversely proportional to the spare cores.
    fn estimate_epoch_ms(self, added_cores: f64, sync_weight: f64) -> f64 {
        let growth = match self.centicores {
            0 => 1.0,
            _ => 1.0 + added_cores / self.compute_headroom(added_cores),
        };
        let wait_ms = self.get_wait_ms() * growth;
        let granted_fraction = f64::from(100 - self.stolen_percent.min(MAX_STOLEN_PERCENT)) / 100.0;
        (BASE_TIME_MS + wait_ms) / granted_fraction
            + sync_weight * f64::from(self.sync_time_us) / 1e3
    }

    /// A large group causes its share of the wait on `other`, and takes that along as far as it does not fit here.
    fn estimate_moved_wait_ms(self, other: Self, moved_cores: f64) -> f64 {
        let excess_cores = moved_cores - f64::from(self.spare_centicores) / 100.0;
        if self.centicores == 0 || excess_cores <= 0.0 {
            return 0.0;
        }
        other.get_wait_ms() * (excess_cores / other.get_cores().max(1.0)).min(1.0)
    }

    /// Returns whether this host, with `moved_cores` more work, would still be clearly faster than `other` is.
    pub fn is_clearly_faster(self, other: Self, moved_cores: f64) -> bool {
        self.estimate_epoch_ms(moved_cores, SYNC_MARGIN)
            + self.estimate_moved_wait_ms(other, moved_cores)
            <= MAX_FASTER_RATIO * other.estimate_epoch_ms(0.0, 1.0)
    }

    /// Returns whether this host, with `moved_cores` more work, would be slower than `other` is.
    pub fn is_slower(self, other: Self, moved_cores: f64) -> bool {
        self.estimate_epoch_ms(moved_cores, 1.0)
            >= MIN_SLOWER_RATIO * other.estimate_epoch_ms(0.0, 1.0)
    }

    /// Returns for how long this host sheds nothing else after `moved_cores`.
    pub fn compute_shedding_turn(self, moved_cores: f64) -> Duration {
        compute_turn(MIN_SHEDDING_TURN, moved_cores / self.get_cores().max(1.0))
    }

    /// Returns for how long this host accepts nothing else after `moved_cores`.
    pub fn compute_accepting_turn(self, moved_cores: f64) -> Duration {
        let minimum = MIN_ACCEPTING_TURN.mul_f64(self.get_timeout_factor());
        compute_turn(minimum, moved_cores / self.compute_headroom(0.0))
    }
}

fn compute_turn(minimum: Duration, moved_fraction: f64) -> Duration {
    let seconds = SETTLE_TIME.as_secs_f64() * moved_fraction / MOVED_FRACTION;
    (minimum + Duration::try_from_secs_f64(seconds).unwrap_or(MAX_TURN).min(MAX_TURN)).min(MAX_TURN)
}

#[cfg(test)]
pub(super) mod tests {
    use super::*;

    /// Returns a host of 8 cores whose syncs take 1 ms.
    pub fn build_report(cpu_delay_ms: f64, spare_cores: f32) -> HostReport {
        let cpu_delay = Duration::from_secs_f64(cpu_delay_ms / 1e3);
        let (sync_time, cores) = (Duration::from_millis(1), 8.0);
        let load = HostLoad { cpu_delay, sync_time, cores, spare_cores, ..HostLoad::default() };
        HostReport::new(load, cpu_delay_ms.clamp(1.0, 12.0), Duration::ZERO)
    }

    #[test]
    fn delay_steal_and_slow_syncs_each_make_an_idle_host_clearly_faster() {
        let idle = build_report(0.1, 7.0);
        let stolen = HostReport { stolen_percent: 50, ..build_report(0.5, 2.0) };
        for slow in [build_report(2.0, 0.0), stolen, HostReport { sync_time_us: 15_000, ..idle }] {
            assert!(idle.is_clearly_faster(slow, 0.5) && slow.is_slower(idle, 0.0), "{slow:?}");
        }
        assert!(!idle.is_clearly_faster(build_report(1.0, 1.0), 0.0));
    }

    #[test]
    fn moved_load_counts_against_a_host_without_spare_cores() {
        let (slow, busy) = (build_report(8.0, 0.0), build_report(2.0, 0.0));
        assert!(busy.is_clearly_faster(slow, 0.1) && !busy.is_clearly_faster(slow, 1.0));
        assert!(build_report(2.0, 4.0).is_clearly_faster(slow, 1.0));
        assert!(
            busy.compute_accepting_turn(0.4)
                > 4 * build_report(0.1, 7.0).compute_accepting_turn(0.4)
        );
    }

    #[test]
    fn extreme_reports_give_bounded_turns_and_no_host_is_faster_than_itself() {
        let maximum: HostReport = borsh::from_slice(&[u8::MAX; 14]).unwrap();
        for report in [maximum, HostReport::default(), build_report(100.0, 0.0)] {
            assert!(!report.is_clearly_faster(report, 0.0) && !report.is_slower(report, 0.0));
            for cores in [0.0, 1e9, f64::NAN] {
                let accepting_turn = report.compute_accepting_turn(cores);
                assert!((MIN_ACCEPTING_TURN..=MAX_TURN).contains(&accepting_turn));
                let shedding_turn = report.compute_shedding_turn(cores);
                assert!((MIN_SHEDDING_TURN..=MAX_TURN).contains(&shedding_turn));
            }
        }
    }
}
