//! A chain's exit quota: a token bucket over checkpoint time, in exact integer arithmetic.

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_protocol::{Quota, RegistryVersion};

/// A quota of one exit a second refills one milliexit a millisecond.
const MILLIEXITS_PER_EXIT: u128 = 1_000;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct QuotaBucket {
    quota: Quota,
    /// The level at `updated_at_ms`. It is capped when it is read.
    milliexits: u128,
    updated_at_ms: u64,
}

impl QuotaBucket {
    /// Returns a full bucket.
    pub fn new(quota: Quota, time_ms: u64) -> Self {
        Self { quota, milliexits: u128::MAX, updated_at_ms: time_ms }
    }

    pub fn get_available_exits(&self, time_ms: u64) -> u64 {
        (self.get_milliexits(time_ms) / MILLIEXITS_PER_EXIT) as u64
    }

    /// Returns whether the bucket held `exit_count`. If it did not, it is now empty.
    pub fn take_exits(&mut self, exit_count: u32, time_ms: u64) -> bool {
        let cost = u128::from(exit_count) * MILLIEXITS_PER_EXIT;
        let remainder = self.get_milliexits(time_ms).checked_sub(cost);
        (self.milliexits, self.updated_at_ms) = (remainder.unwrap_or(0), time_ms);
        remainder.is_some()
    }

    /// The time before `time_ms` refills at the old rate.
    pub fn set_quota(&mut self, quota: Quota, time_ms: u64) {
        *self = Self { quota, milliexits: self.get_milliexits(time_ms), updated_at_ms: time_ms };
    }

    fn get_milliexits(&self, time_ms: u64) -> u128 {
        let elapsed_ms = time_ms.saturating_sub(self.updated_at_ms);
        let refill = u128::from(elapsed_ms) * u128::from(self.quota.exits_per_second);
        let capacity = u128::from(self.quota.get_burst_exits()) * MILLIEXITS_PER_EXIT;
        self.milliexits.saturating_add(refill).min(capacity)
    }
}

/// What lowering a chain's quota has taken from its bucket. Its sequencer may have admitted that many exits
/// already, so they stay within quota until a header shows that it knows the change. A chain that hides that
/// gains only what it could have sent just before.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CarryOver {
    pub exit_count: u64,
    /// Of the latest such change.
    pub version: RegistryVersion,
}

impl CarryOver {
    /// Takes what a bucket of `available_exits` lacks for `exit_count`, if it can, and returns the rest.
    pub fn cover_shortfall(&mut self, exit_count: u32, available_exits: u64) -> u32 {
        let covered_count =
            u64::from(exit_count).saturating_sub(available_exits).min(self.exit_count);
        self.exit_count -= covered_count;
        exit_count - covered_count as u32
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const QUOTA: Quota = Quota { exits_per_second: 3, burst_seconds: 10 };

    #[test]
    fn frequent_updates_lose_no_fraction_of_an_exit() {
        let mut bucket = QuotaBucket::new(QUOTA, 0);
        assert!(bucket.take_exits(30, 0));
        assert!((1..=1_000).all(|time_ms| bucket.take_exits(0, time_ms)));
        assert_eq!(bucket.get_available_exits(1_000), 3);
        assert_eq!(bucket.get_available_exits(u64::MAX), 30);
    }

    #[test]
    fn new_quota_applies_only_from_its_time() {
        let mut bucket = QuotaBucket::new(QUOTA, 0);
        assert!(!bucket.take_exits(31, 0));
        bucket.set_quota(Quota { exits_per_second: 100, burst_seconds: 10 }, 2_000);
        assert_eq!(bucket.get_available_exits(3_000), 106);
        bucket.set_quota(QUOTA, 3_000);
        assert_eq!(bucket.get_available_exits(3_000), 30);
    }
}
