//! Checkpoint time. It follows monotonic time, slews toward the median of the replicas' wall clocks,
//! and steps forward to them after an outage. It never decreases, and the two clocks of one replica, the
//! leader's included, never take it more than a few seconds from the others'.

use std::time::Duration;

use buttonwood_protocol::REPLICA_COUNT;
use buttonwood_runtime::LocalTime;
use tokio::time::Instant;

/// Between steps, checkpoint time runs at most 1% fast or slow.
const SLEW_DIVISOR: u32 = 100;
/// Two times that differ by at most this agree.
pub const AGREEMENT_MS: u64 = 1_000;
/// A peer's sample bounds the time for this long. A jump of the leader's monotonic clock can add as much
/// to the estimate, because it looks like a pause until the peer is sampled again.
pub const MAX_BOUNDING_SAMPLE_AGE: Duration = Duration::from_secs(2);
/// The bounds keep the time closer than this to the peers' clocks. So a greater distance is not the effect
/// of the leader's clocks, and a bound would stop or step the time because of wrong wall clocks.
const MAX_BOUNDED_DISTANCE_MS: u64 = 5_000;
/// The most that clocks step after one outage, unless all three agree.
const MAX_TWO_CLOCK_STEP_MS: u64 = 3_600_000;
/// A longer time without a checkpoint is an outage. A mere failover steps by at most this.
const MAX_FAILOVER_DURATION: Duration = Duration::from_secs(10);
/// Checkpoints that were applied over a shorter time may have been replayed after a restart.
const MIN_STREAK_DURATION: Duration = Duration::from_secs(30);
/// The operator's time must be this close to a replica's clock, which catches a typing error.
const MAX_OPERATOR_ERROR_MS: u64 = 300_000;

/// The current wall clock of each replica, if it is known, in milliseconds since 1970.
pub type WallClocks = [Option<u64>; REPLICA_COUNT as usize];

/// What a replica knows about the clocks at one moment.
#[derive(Clone, Copy)]
pub struct ClockReadings {
    pub wall_clocks: WallClocks,
    /// The wall clock of each other replica that has a sample within [`MAX_BOUNDING_SAMPLE_AGE`].
    pub recent_peer_clocks: [Option<u64>; REPLICA_COUNT as usize - 1],
}

/// Returns whether the wall clock has jumped since `earlier`. Either direction may hide a suspension.
pub fn has_clock_jumped(earlier: LocalTime, now: LocalTime) -> bool {
    let expected = earlier + now.instant.saturating_duration_since(earlier.instant);
    expected.unix_time_ms.abs_diff(now.unix_time_ms) > AGREEMENT_MS
}

/// The latest period in which this process applied checkpoints without an outage.
#[derive(Clone, Copy)]
pub struct CheckpointStreak {
    started_at: Instant,
    pub last_applied_at: LocalTime,
}

impl CheckpointStreak {
    /// Returns the streak that ends with a checkpoint applied at `now`.
    pub fn extend(previous: Option<Self>, now: LocalTime) -> Self {
        let previous = previous.filter(|streak| streak.continues_at(now));
        let started_at = previous.map_or(now.instant, |streak| streak.started_at);
        Self { started_at, last_applied_at: now }
    }

    fn continues_at(&self, now: LocalTime) -> bool {
        now.duration_since(self.last_applied_at) <= MAX_FAILOVER_DURATION
    }

    fn rules_out_outage(&self, now: LocalTime) -> bool {
        self.continues_at(now)
            && self.last_applied_at.instant >= self.started_at + MIN_STREAK_DURATION
    }
}

/// A leader's clock, for one period of leadership.
pub struct CheckpointClock {
    /// Since 1970. The fraction of a millisecond is kept, so frequent calls lose no time.
    time: Duration,
    updated_at: Instant,
    /// How far two agreeing clocks may still step. Zero once the clock has caught up.
    step_budget_ms: u64,
    /// Whether three agreeing clocks may step without a limit. False once the clock has caught up.
    follows_outage: bool,
    /// Whether two wall clocks or the operator have confirmed this leader's time. A failover without an
    /// outage starts with `false` too, because it inherits the previous leader's lag.
    has_caught_up: bool,
}

impl CheckpointClock {
    /// Returns the clock of a new leader whose latest checkpoint has `time_ms`. It counts the
    /// election too, and can only lag, because a checkpoint is applied after its time was read.
    pub fn new(time_ms: u64, streak: Option<CheckpointStreak>, now: LocalTime) -> Self {
        let follows_outage = !streak.is_some_and(|streak| streak.rules_out_outage(now));
        Self {
            time: Duration::from_millis(time_ms),
            updated_at: streak.map_or(now, |streak| streak.last_applied_at).instant,
            step_budget_ms: match follows_outage {
                true => MAX_TWO_CLOCK_STEP_MS,
                false => MAX_FAILOVER_DURATION.as_millis() as u64,
            },
            follows_outage,
            has_caught_up: false,
        }
    }

    /// Before the first checkpoint, the time is that of the genesis, which another machine's clock has
    /// set. This steps back to the median of three wall clocks, or to the latest of fewer.
    pub fn limit_genesis_time(&mut self, mut wall_clocks: WallClocks) {
        wall_clocks.sort_unstable();
        if let [Some(_), Some(limit_ms), _] | [None, _, Some(limit_ms)] = wall_clocks {
            self.time = self.time.min(Duration::from_millis(limit_ms));
        }
    }

    /// Whether no step is undecided, as of the last [`Self::advance_time`].
    pub fn has_caught_up(&self) -> bool {
        self.has_caught_up
    }

    /// Returns the time at `now`, in milliseconds since 1970. It stands still while no peer has a recent
    /// sample, and makes up for that afterwards.
    pub fn advance_time(&mut self, now: Instant, readings: ClockReadings) -> u64 {
        let ClockReadings { wall_clocks, mut recent_peer_clocks } = readings;
        recent_peer_clocks.sort_unstable();
        let [earlier_peer_ms, Some(later_peer_ms)] = recent_peer_clocks else {
            return self.get_time_ms();
        };
        let max_time = match self.get_time_ms().saturating_sub(later_peer_ms) {
            ..=MAX_BOUNDED_DISTANCE_MS => {
                Duration::from_millis(later_peer_ms.saturating_add(AGREEMENT_MS)).max(self.time)
            }
            _ => Duration::MAX,
        };
        let elapsed = now.saturating_duration_since(self.updated_at);
        let unslewed = self.time + elapsed;
        let max_slew = elapsed / SLEW_DIVISOR;
        let median = compute_median(wall_clocks, unslewed);
        let slewed = median.clamp(unslewed - max_slew, unslewed + max_slew);
        self.time = slewed.min(max_time);
        self.updated_at += elapsed;
        if earlier_peer_ms.is_none() && slewed > max_time {
            self.record_withheld_time(slewed - max_time);
        }
        if !self.has_caught_up {
            self.step_to_agreeing_clocks(wall_clocks, max_time);
        }
        // Both peers are ahead, as when the leader's monotonic clock is slow.
        let lag_ms = earlier_peer_ms.unwrap_or(0).saturating_sub(self.get_time_ms());
        if (AGREEMENT_MS..=MAX_BOUNDED_DISTANCE_MS).contains(&lag_ms) {
            self.time += Duration::from_millis(lag_ms - AGREEMENT_MS);
        }
        self.get_time_ms()
    }

    /// The leader's wall clock has jumped, as after a suspension, so its time needs a new confirmation, which
    /// allows no step. The earlier of two wall clocks suffices only if it agrees with the time.
    pub fn record_jump(&mut self, now: Instant, readings: ClockReadings) {
        let (time_ms, mut wall_clocks) = (self.advance_time(now, readings), readings.wall_clocks);
        wall_clocks.sort_unstable();
        self.has_caught_up &= matches!(wall_clocks, [None, Some(first_ms), _] if first_ms.abs_diff(time_ms) <= AGREEMENT_MS);
    }

    /// A single peer's clock has held the time back by `withheld`. Two clocks cannot tell a slow peer from a
    /// fast leader, so the time needs a new confirmation, and two that agree may step it by `withheld`.
    fn record_withheld_time(&mut self, withheld: Duration) {
        let withheld_ms = withheld.as_micros().div_ceil(1_000) as u64;
        self.step_budget_ms = (self.step_budget_ms + withheld_ms).min(MAX_TWO_CLOCK_STEP_MS);
        self.has_caught_up = false;
    }

    fn step_to_agreeing_clocks(&mut self, wall_clocks: WallClocks, max_time: Duration) {
        let mut known_ms = Vec::from_iter(wall_clocks.into_iter().flatten());
        known_ms.sort_unstable();
        let [.., second_latest_ms, latest_ms] = known_ms[..] else { return };
        let lag_ms = second_latest_ms.saturating_sub(self.get_time_ms());
        let is_complete = known_ms.len() == wall_clocks.len();
        let is_unanimous = is_complete && latest_ms - known_ms[0] <= AGREEMENT_MS;
        let has_majority = known_ms.windows(2).any(|pair| pair[1] - pair[0] <= AGREEMENT_MS);
        let step_ms = match (is_unanimous && self.follows_outage, has_majority) {
            (true, _) => lag_ms,
            (false, true) => lag_ms.min(self.step_budget_ms),
            // The earliest of three clocks is not ahead unless all are.
            (false, false) if is_complete => {
                known_ms[0].saturating_sub(self.get_time_ms()).min(self.step_budget_ms)
            }
            (false, false) => 0,
        };
        let step = Duration::from_millis(step_ms).min(max_time - self.time);
        self.time += step;
        self.step_budget_ms = self.step_budget_ms.saturating_sub(step.as_millis() as u64);
        // The clock has caught up once two wall clocks are not ahead of it.
        if known_ms[1] <= self.get_time_ms() + AGREEMENT_MS {
            self.mark_caught_up();
        }
    }

    fn mark_caught_up(&mut self) {
        (self.step_budget_ms, self.follows_outage, self.has_caught_up) = (0, false, true);
    }

    /// Steps to the wall clock that is nearest to the operator's `time_ms`, or says why not.
    pub fn set_time(
        &mut self,
        now: Instant,
        time_ms: u64,
        readings: ClockReadings,
    ) -> Result<(), String> {
        self.advance_time(now, readings);
        let known_ms = readings.wall_clocks.into_iter().flatten();
        let nearest_ms = known_ms.min_by_key(|clock_ms| clock_ms.abs_diff(time_ms)).unwrap_or(0);
        let error_ms = nearest_ms.abs_diff(time_ms);
        if error_ms > MAX_OPERATOR_ERROR_MS {
            return Err(format!(
                "the given time is {} s from the nearest clock of an aggregator replica; the limit \
                 is {} s",
                error_ms / 1_000,
                MAX_OPERATOR_ERROR_MS / 1_000
            ));
        }
        let lead_ms = self.get_time_ms().saturating_sub(nearest_ms);
        if lead_ms > AGREEMENT_MS {
            return Err(format!(
                "checkpoint time is already {lead_ms} ms ahead, and never decreases; it slews back \
                 by 1%"
            ));
        }
        (self.time, self.updated_at) = (self.time.max(Duration::from_millis(nearest_ms)), now);
        self.mark_caught_up();
        Ok(())
    }

    /// Returns the latest that the true time may be. Until the clock has caught up, that is the latest
    /// wall clock, unless the two others agree. One clock alone gives no bound, so `u64::MAX`.
    ///
    /// It is never before the second latest wall clock, or the only known one: a suspension stops
    /// checkpoint time, and looks like wall clocks that jump ahead.
    pub fn compute_max_time_ms(&self, mut wall_clocks: WallClocks) -> u64 {
        wall_clocks.sort_unstable();
        let latest_ms = match wall_clocks {
            _ if self.has_caught_up => None,
            [Some(first_ms), Some(second_ms), _] if second_ms - first_ms <= AGREEMENT_MS => {
                Some(second_ms)
            }
            // At least two clocks are wrong, and no wait would tell which.
            [Some(_), Some(second_ms), Some(third_ms)] if third_ms - second_ms > AGREEMENT_MS => {
                None
            }
            [None, None, _] => Some(u64::MAX),
            [.., last_ms] => last_ms,
        };
        let [.., second_latest_ms, last_ms] = wall_clocks;
        self.get_time_ms().max(latest_ms.max(second_latest_ms.or(last_ms)).unwrap_or(0))
    }

    /// Returns how far the wall clocks are ahead: by [`Self::compute_max_time_ms`] if that delays
    /// operations, and otherwise by their median.
    pub fn compute_lag_ms(&self, wall_clocks: WallClocks) -> i64 {
        let (time_ms, max_time_ms) = (self.get_time_ms(), self.compute_max_time_ms(wall_clocks));
        let median_ms = compute_median(wall_clocks, self.time).as_millis() as u64;
        let clock_ms =
            if max_time_ms > time_ms && max_time_ms < u64::MAX { max_time_ms } else { median_ms };
        clock_ms.wrapping_sub(time_ms) as i64
    }

    fn get_time_ms(&self) -> u64 {
        self.time.as_millis() as u64
    }
}

/// With the current time as `unknown_vote`, a correction needs two clocks that agree on its direction.
fn compute_median(wall_clocks: WallClocks, unknown_vote: Duration) -> Duration {
    let mut votes = wall_clocks.map(|time_ms| time_ms.map_or(unknown_vote, Duration::from_millis));
    votes.sort_unstable();
    votes[votes.len() / 2]
}
