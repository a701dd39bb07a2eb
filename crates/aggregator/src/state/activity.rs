//! Counts a chain's certified exits and claims, in total and over the latest seconds of checkpoint time.

use std::collections::VecDeque;

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_messages::aggregator::{ACTIVITY_WINDOW_SECONDS, TransferCounts};

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Activity {
    total: TransferCounts,
    /// By ascending second. At most `ACTIVITY_WINDOW_SECONDS` + 1 entries.
    seconds: VecDeque<(u64, TransferCounts)>,
    pub last_over_quota_at_ms: Option<u64>,
}

impl Activity {
    pub fn record_epoch(&mut self, counts: TransferCounts, is_over_quota: bool, time_ms: u64) {
        let second = time_ms / 1000;
        self.total = self.total.saturating_add(counts);
        match self.seconds.back_mut() {
            Some((last, sum)) if *last == second => *sum = sum.saturating_add(counts),
            _ => {
                self.seconds.retain(|(older, _)| older + ACTIVITY_WINDOW_SECONDS >= second);
                self.seconds.push_back((second, counts));
            }
        }
        if is_over_quota {
            self.last_over_quota_at_ms = Some(time_ms);
        }
    }

    pub fn get_total(&self) -> TransferCounts {
        self.total
    }

    /// Sums the `ACTIVITY_WINDOW_SECONDS` complete seconds before `time_ms`.
    pub fn sum_recent(&self, time_ms: u64) -> TransferCounts {
        let end = time_ms / 1000;
        let window = end.saturating_sub(ACTIVITY_WINDOW_SECONDS)..end;
        let recent = self.seconds.iter().filter(|(second, _)| window.contains(second));
        recent.fold(TransferCounts::default(), |sum, (_, counts)| sum.saturating_add(*counts))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn window_holds_ten_complete_seconds_and_empties_when_the_chain_stops() {
        let mut activity = Activity::default();
        for time_ms in (0..60_500).step_by(100) {
            activity.record_epoch(TransferCounts { exits: 3, claims: 1 }, false, time_ms);
        }
        assert_eq!(activity.sum_recent(60_400), TransferCounts { exits: 300, claims: 100 });
        assert_eq!(activity.sum_recent(71_000), TransferCounts::default());
        assert_eq!(activity.get_total(), TransferCounts { exits: 1_815, claims: 605 });
        assert_eq!(activity.seconds.len(), 11);
    }
}
