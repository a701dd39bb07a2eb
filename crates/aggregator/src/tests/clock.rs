//! The rules of checkpoint time.

use std::time::Duration;

use buttonwood_runtime::LocalTime;
use tokio::time::Instant;

use crate::clock::{
    CheckpointClock, CheckpointStreak, ClockReadings, MAX_BOUNDING_SAMPLE_AGE, WallClocks,
};

const START_MS: u64 = 1_800_000_000_000;
const MINUTE_MS: i64 = 60_000;
const HOUR_MS: i64 = 60 * MINUTE_MS;

type Offsets = [Option<i64>; 3];

fn get_start() -> LocalTime {
    LocalTime { instant: Instant::now(), unix_time_ms: START_MS }
}

fn build_wall_clocks(offsets_ms: Offsets, elapsed_ms: u64) -> WallClocks {
    offsets_ms.map(|offset_ms| (START_MS + elapsed_ms).checked_add_signed(offset_ms?))
}

/// Replica 0 leads, and has just sampled each known clock.
fn add_recent_samples(wall_clocks: WallClocks) -> ClockReadings {
    ClockReadings { wall_clocks, recent_peer_clocks: [wall_clocks[1], wall_clocks[2]] }
}

/// Returns the offset from true time of a clock that had caught up, after 100 s in steps of 20 ms.
fn compute_offset_ms(offsets_ms: Offsets) -> i64 {
    let start = get_start();
    let mut clock = CheckpointClock::new(START_MS, None, start);
    let mut time_ms = clock.advance_time(start.instant, add_recent_samples([Some(START_MS); 3]));
    for elapsed_ms in (20..=100_000).step_by(20) {
        let now = start.instant + Duration::from_millis(elapsed_ms);
        let next_ms =
            clock.advance_time(now, add_recent_samples(build_wall_clocks(offsets_ms, elapsed_ms)));
        assert!(next_ms > time_ms);
        time_ms = next_ms;
    }
    time_ms as i64 - (START_MS + 100_000) as i64
}

/// Returns a restarted leader's total step and its lag, after it has seen each of `comparisons`.
fn compute_step_and_lag_ms(comparisons: &[Offsets]) -> (i64, i64) {
    let start = get_start();
    let (mut clock, mut outcome) = (CheckpointClock::new(START_MS, None, start), (0, 0));
    for wall_clocks in comparisons.iter().map(|offsets_ms| build_wall_clocks(*offsets_ms, 0)) {
        let step_ms = clock.advance_time(start.instant, add_recent_samples(wall_clocks)) - START_MS;
        outcome = (step_ms as i64, clock.compute_lag_ms(wall_clocks));
    }
    outcome
}

#[test]
fn one_wrong_clock_has_no_effect() {
    for wrong in [Some(HOUR_MS), Some(-HOUR_MS)] {
        for offsets_ms in
            [[wrong, Some(0), Some(0)], [wrong, Some(0), None], [Some(0), wrong, None]]
        {
            assert_eq!(compute_offset_ms(offsets_ms), 0);
            assert_eq!(compute_step_and_lag_ms(&[offsets_ms]).0, 0);
        }
    }
}

#[test]
fn slews_by_at_most_one_percent() {
    assert_eq!(compute_offset_ms([Some(HOUR_MS); 3]), 1_000);
    assert_eq!(compute_offset_ms([Some(-HOUR_MS); 3]), -1_000);
}

#[test]
fn converges_on_the_median_or_the_nearer_of_two_clocks() {
    assert_eq!(compute_offset_ms([Some(100), Some(HOUR_MS), Some(300)]), 300);
    assert_eq!(compute_offset_ms([Some(-200), Some(-HOUR_MS), None]), -200);
}

#[test]
fn step_after_an_outage_depends_on_how_many_clocks_agree() {
    let (minute, day) = (Some(MINUTE_MS), Some(24 * HOUR_MS));
    for (comparisons, expected) in [
        (&[[day; 3]][..], (24 * HOUR_MS, 0)),
        (&[[minute, minute, None]], (MINUTE_MS, 0)),
        (&[[minute, day, minute]], (MINUTE_MS, 0)),
        (&[[Some(-HOUR_MS), minute, Some(MINUTE_MS + 1_000)]], (MINUTE_MS, 0)),
        (&[[Some(-HOUR_MS), minute, Some(MINUTE_MS + 1_001)]], (0, MINUTE_MS)),
        (&[[day, Some(MINUTE_MS + 2_000), minute]], (MINUTE_MS, 2_000)),
        (&[[day, Some(3 * HOUR_MS), Some(2 * HOUR_MS)]; 2], (HOUR_MS, 2 * HOUR_MS)),
        (&[[day, minute, None]], (0, 24 * HOUR_MS)),
        (&[[day, day, None]; 3], (HOUR_MS, 23 * HOUR_MS)),
        (&[[day, day, None], [day; 3]], (24 * HOUR_MS, 0)),
        (&[[Some(-HOUR_MS), minute, None]], (0, MINUTE_MS)),
        (&[[Some(-HOUR_MS), minute, None], [Some(-HOUR_MS), minute, minute]], (MINUTE_MS, 0)),
        (&[[minute; 3], [day; 3]], (MINUTE_MS, 24 * HOUR_MS - MINUTE_MS)),
        (&[[Some(-HOUR_MS); 3]], (0, -HOUR_MS)),
    ] {
        assert_eq!(compute_step_and_lag_ms(comparisons), expected, "{comparisons:?}");
    }
}

#[test]
fn failover_without_an_outage_steps_by_at_most_ten_seconds() {
    // The first case includes 20 ms of slew.
    for (streak_seconds, gap_seconds, expected_ms) in
        [(60, 2, 10_020), (60, 11, HOUR_MS), (3, 2, HOUR_MS)]
    {
        let start = get_start();
        let streak = (0..=streak_seconds).fold(None, |streak, second| {
            Some(CheckpointStreak::extend(streak, start + Duration::from_secs(second)))
        });
        let now = start + Duration::from_secs(streak_seconds + gap_seconds);
        let mut clock = CheckpointClock::new(START_MS + 1_000 * streak_seconds, streak, now);
        let wall_clocks = build_wall_clocks([Some(HOUR_MS); 3], now.unix_time_ms - START_MS);
        let step_ms =
            clock.advance_time(now.instant, add_recent_samples(wall_clocks)) - now.unix_time_ms;
        assert_eq!(step_ms as i64, expected_ms, "streak {streak_seconds} s, gap {gap_seconds} s");
    }
}

#[test]
fn operator_steps_only_forward_and_only_to_a_replicas_clock() {
    let start = get_start();
    let mut clock = CheckpointClock::new(START_MS, None, start);
    let wall_clocks = build_wall_clocks([Some(0), Some(24 * HOUR_MS), None], 0);
    let right_ms = wall_clocks[1].unwrap();
    assert!(
        clock
            .set_time(start.instant, right_ms + HOUR_MS as u64, add_recent_samples(wall_clocks))
            .unwrap_err()
            .contains("3600 s")
    );
    assert_eq!(clock.advance_time(start.instant, add_recent_samples(wall_clocks)), START_MS);
    for _ in 0..2 {
        assert_eq!(
            clock.set_time(start.instant, right_ms - 20_000, add_recent_samples(wall_clocks)),
            Ok(())
        );
    }
    assert!(
        clock
            .set_time(start.instant, START_MS, add_recent_samples(wall_clocks))
            .unwrap_err()
            .contains("never decreases")
    );
    assert_eq!(clock.advance_time(start.instant, add_recent_samples(wall_clocks)), right_ms);
    assert_eq!(clock.compute_lag_ms(wall_clocks), 0);
}

#[test]
fn max_time_follows_an_uncontradicted_clock_until_a_new_leader_has_caught_up() {
    let (right, minute, hour) = (Some(0), Some(MINUTE_MS), Some(HOUR_MS));
    for (comparisons, expected_ms) in [
        (&[[Some(-HOUR_MS), minute, None]][..], MINUTE_MS),
        (&[[hour, minute, None]], HOUR_MS),
        (&[[hour, minute, right]], MINUTE_MS),
        (&[[right; 3], [minute; 3]], MINUTE_MS),
        (&[[right; 3], [minute, None, None]], MINUTE_MS),
        (&[[hour, minute, minute]; 2], MINUTE_MS),
        (&[[hour, minute, minute], [hour, right, right], [hour, right, None]], 10_000),
        (&[[hour, right, right]], 0),
        (&[[hour, right, right], [hour, right, None]], 0),
    ] {
        let start = get_start();
        let streak = (0..=60).fold(None, |streak, second| {
            Some(CheckpointStreak::extend(streak, start + Duration::from_secs(second)))
        });
        let now = start + Duration::from_secs(60);
        let (mut clock, mut max_time_ms) = (CheckpointClock::new(now.unix_time_ms, streak, now), 0);
        for wall_clocks in
            comparisons.iter().map(|offsets_ms| build_wall_clocks(*offsets_ms, 60_000))
        {
            clock.advance_time(now.instant, add_recent_samples(wall_clocks));
            max_time_ms = clock.compute_max_time_ms(wall_clocks);
        }
        assert_eq!((max_time_ms - now.unix_time_ms) as i64, expected_ms, "{comparisons:?}");
    }
}

#[test]
fn after_a_jump_only_a_clock_that_confirms_the_time_contradicts_another() {
    let (slow, right, minute) = (Some(-HOUR_MS), Some(0), Some(MINUTE_MS));
    for (at_jump, later, expected_ms) in [
        ([right, minute, None], [right, minute, None], 0),
        ([right, minute, right], [right, minute, None], 0),
        ([slow, minute, None], [slow, minute, None], MINUTE_MS),
        ([slow, minute, minute], [slow, minute, None], MINUTE_MS),
        // Checkpoint time has slewed to a slow clock.
        ([Some(30_000), minute, None], [right, minute, None], MINUTE_MS),
    ] {
        let now = get_start();
        let mut clock = CheckpointClock::new(START_MS, None, now);
        clock.advance_time(now.instant, add_recent_samples([Some(START_MS); 3]));
        clock.record_jump(now.instant, add_recent_samples(build_wall_clocks(at_jump, 0)));
        for offsets_ms in [at_jump, later] {
            assert_eq!(
                clock.advance_time(
                    now.instant,
                    add_recent_samples(build_wall_clocks(offsets_ms, 0))
                ),
                START_MS
            );
        }
        let max_time_ms = clock.compute_max_time_ms(build_wall_clocks(later, 0));
        assert_eq!((max_time_ms - START_MS) as i64, expected_ms, "{at_jump:?}, then {later:?}");
    }
}

#[test]
fn time_stands_still_without_a_recent_sample_and_then_makes_up_for_it() {
    for wrong_ms in [HOUR_MS, -HOUR_MS] {
        let start = get_start();
        let mut clock = CheckpointClock::new(START_MS, None, start);
        clock.advance_time(start.instant, add_recent_samples([Some(START_MS); 3]));
        let times_ms = [(30_000, None), (60_000, Some(0))].map(|(elapsed_ms, peer)| {
            let wall_clocks = build_wall_clocks([Some(wrong_ms), peer, None], elapsed_ms);
            let now = start.instant + Duration::from_millis(elapsed_ms);
            clock.advance_time(now, add_recent_samples(wall_clocks)) - START_MS
        });
        assert_eq!(times_ms, [0, 60_000]);
    }
}

#[test]
fn time_that_a_single_slow_peer_withholds_counts_as_lag_until_two_clocks_agree() {
    const END_MS: u64 = 120_000;
    let (right, slow) = (Some(0), Some(-MINUTE_MS));
    for (loss_ms, interval_ms) in [(20, 100), (100, 100), (1_000, 1_300), (3_000, 5_000)] {
        // The peer's clock is corrected, or the third replica returns.
        for final_offsets_ms in [[right, right, None], [right, slow, right]] {
            let start = get_start();
            let mut clock = CheckpointClock::new(START_MS, None, start);
            clock.advance_time(start.instant, add_recent_samples([Some(START_MS); 3]));
            for elapsed_ms in (100..=END_MS).step_by(100) {
                let peer_offset_ms = -loss_ms * (elapsed_ms / interval_ms) as i64;
                let wall_clocks =
                    build_wall_clocks([right, Some(peer_offset_ms), None], elapsed_ms);
                let now = start.instant + Duration::from_millis(elapsed_ms);
                let time_ms = clock.advance_time(now, add_recent_samples(wall_clocks));
                let (true_ms, lag_ms) = (START_MS + elapsed_ms, clock.compute_lag_ms(wall_clocks));
                let case = format!("loss_ms={loss_ms}, elapsed_ms={elapsed_ms}");
                assert!(
                    true_ms.abs_diff(clock.compute_max_time_ms(wall_clocks)) <= 1_000,
                    "{case}"
                );
                assert!(true_ms.abs_diff(time_ms.saturating_add_signed(lag_ms)) <= 1_000, "{case}");
            }
            let readings = add_recent_samples(build_wall_clocks(final_offsets_ms, END_MS));
            let time_ms =
                clock.advance_time(start.instant + Duration::from_millis(END_MS), readings);
            assert!(time_ms.abs_diff(START_MS + END_MS) <= 1_000, "loss_ms={loss_ms}");
            assert!(clock.has_caught_up(), "loss_ms={loss_ms}");
        }
    }
}

#[test]
fn leader_clocks_with_any_rate_or_jump_keep_the_time_within_seconds_of_the_peers() {
    const SAMPLE_INTERVAL_MS: u64 = 500;
    let jumps_ms = [0, 900, 1_900, 4_000, 29_000, HOUR_MS as u64];
    for (rate_percent, jump_ms) in
        [50, 100, 150, 400].map(|it| jumps_ms.map(|ms| (it, ms))).concat()
    {
        // A new leader may step, and counts its monotonic time since the last checkpoint.
        for is_elected_after_jump in [false, true] {
            let (start, mut sample, mut time_ms) = (get_start(), (0, 0), START_MS);
            let (mut clock, mut streak) = (CheckpointClock::new(START_MS, None, start), None);
            for true_ms in (0..=120_000).step_by(100) {
                let own_ms = true_ms * rate_percent / 100 + jump_ms * (true_ms / 10_100);
                let now = start + Duration::from_millis(own_ms);
                if is_elected_after_jump && true_ms % 10_100 == 0 {
                    clock = CheckpointClock::new(time_ms, streak, now);
                }
                let (sampled_true_ms, sampled_own_ms) = sample;
                let age = Duration::from_millis(own_ms - sampled_own_ms);
                let peer = Some(START_MS + sampled_true_ms + age.as_millis() as u64);
                let readings = ClockReadings {
                    wall_clocks: [Some(now.unix_time_ms), peer, peer],
                    recent_peer_clocks: [peer.filter(|_| age <= MAX_BOUNDING_SAMPLE_AGE); 2],
                };
                let previous_ms =
                    std::mem::replace(&mut time_ms, clock.advance_time(now.instant, readings));
                streak = Some(CheckpointStreak::extend(streak, now));
                assert!(
                    time_ms >= previous_ms && time_ms.abs_diff(START_MS + true_ms) <= 3_000,
                    "{time_ms} at {true_ms} ms; rate_percent={rate_percent}, jump_ms={jump_ms}"
                );
                if age.as_millis() as u64 >= SAMPLE_INTERVAL_MS {
                    sample = (true_ms, own_ms);
                }
            }
        }
    }
}
