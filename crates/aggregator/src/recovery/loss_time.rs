//! The time of an accepted loss, which places each chain's signing fence.

use crate::clock::WallClocks;

/// Returns the median of three wall clocks, or the latest of fewer: a late fence only delays operations,
/// but an early one admits replays.
pub fn compute_loss_time_ms(mut wall_clocks: WallClocks) -> u64 {
    wall_clocks.sort_unstable();
    match wall_clocks {
        [Some(_), Some(median_ms), _] => median_ms,
        [.., latest_ms] => latest_ms.expect("a replica knows its own wall clock"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_loss_has_the_median_of_three_clocks_or_the_later_of_two() {
        let time_ms = 1_800_000_000_000;
        for wrong_ms in [time_ms - 3_600_000, time_ms + 3_600_000] {
            for (mut wall_clocks, expected) in [
                ([Some(wrong_ms), Some(time_ms), Some(time_ms)], time_ms),
                ([None, Some(time_ms - 100), Some(time_ms)], time_ms),
                ([Some(wrong_ms), Some(time_ms), None], time_ms.max(wrong_ms)),
            ] {
                for _ in 0..wall_clocks.len() {
                    wall_clocks.rotate_left(1);
                    assert_eq!(compute_loss_time_ms(wall_clocks), expected);
                }
            }
        }
    }
}
