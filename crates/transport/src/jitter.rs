//! Randomizes retry delays, so that clients do not retry in lockstep.

use std::time::Duration;

/// Returns between 0.75 and 1.25 times `delay`.
pub(crate) fn add_jitter(delay: Duration, random: u64) -> Duration {
    delay * (75 + (random % 51) as u32) / 100
}
