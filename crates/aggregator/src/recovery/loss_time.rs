//! The time of an accepted loss, which no single wall clock may set.

use crate::clock::WallClocks;

const MAX_CLOCK_DISTANCE_MS: u64 = 5_000;

/// Returns the time of an accepted loss, which places each chain's signing fence: the median of three wall
/// clocks, or the later of two that are within [`MAX_CLOCK_DISTANCE_MS`].
pub fn compute_loss_time_ms(mut wall_clocks: WallClocks) -> Option<u64> {
    wall_clocks.sort_unstable();
    match wall_clocks {
        [Some(_), median_ms, _] => median_ms,
        [None, Some(first_ms), Some(second_ms)] => {
            (second_ms - first_ms <= MAX_CLOCK_DISTANCE_MS).then_some(second_ms)
        }
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_single_wall_clock_sets_the_time_of_a_loss() {
        let time_ms = 1_800_000_000_000;
        for wrong_ms in [time_ms - 3_600_000, time_ms + 3_600_000] {
            for (mut wall_clocks, expected) in [
                ([Some(wrong_ms), Some(time_ms), Some(time_ms)], Some(time_ms)),
                ([None, Some(time_ms - 100), Some(time_ms)], Some(time_ms)),
                ([Some(wrong_ms), Some(time_ms), None], None),
                ([Some(wrong_ms), None, None], None),
            ] {
                for _ in 0..wall_clocks.len() {
                    wall_clocks.rotate_left(1);
                    assert_eq!(compute_loss_time_ms(wall_clocks), expected);
                }
            }
        }
    }
}
