//! Decides whether a replica fills its disk, and whether its chain must therefore refuse new work.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_protocol::ChainId;
use buttonwood_runtime::DiskSpace;

/// A disk is *low* while less than this share of it is available.
const LOW_SPACE_DIVISOR: u64 = 10;
/// A replica may take this share of what was available when its disk became low.
const ALLOWANCE_DIVISOR: u64 = 8;
/// The *reserve* is this share of a disk, up to `MAX_RESERVE_BYTES`. It is for logs, compactions and
/// empty epochs, which continue while a chain refuses new work.
const RESERVE_DIVISOR: u64 = 50;
const MAX_RESERVE_BYTES: u64 = 1 << 30;
/// A disk is checked often enough that it cannot become low unnoticed at this rate.
const MAX_FILL_BYTES_PER_SECOND: u64 = 1 << 30;
const MAX_CHECK_INTERVAL_SECONDS: u64 = 30;
/// An estimate of what a replica stores for one claim, until a flush has measured less.
const STORED_CLAIM_BYTES: u64 = 128;
/// A replica flushes early once that estimate accounts for this share of its allowance.
const UNFLUSHED_DIVISOR: u64 = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum DiskPressure {
    /// The replica has exceeded its allowance on a low disk.
    Filling,
    /// The disk has less than its reserve, for any other reason.
    Exhausted,
}

pub fn is_low(space: DiskSpace) -> bool {
    space.available_bytes < space.size_bytes / LOW_SPACE_DIVISOR
}

pub fn compute_check_interval(space: DiskSpace) -> Duration {
    let margin_bytes = space.available_bytes.saturating_sub(space.size_bytes / LOW_SPACE_DIVISOR);
    let seconds = margin_bytes / MAX_FILL_BYTES_PER_SECOND;
    Duration::from_secs(seconds.clamp(1, MAX_CHECK_INTERVAL_SECONDS))
}

/// One replica's growth since its disk became low, or since space was last freed beyond that point.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct GrowthBaseline {
    available_bytes: u64,
    stored_bytes: u64,
    is_filling: bool,
}

impl GrowthBaseline {
    /// Takes a measurement of a low disk on which the replica has `stored_bytes`.
    pub fn assess_disk(
        baseline: &mut Option<Self>,
        DiskSpace { size_bytes, available_bytes }: DiskSpace,
        stored_bytes: u64,
    ) -> Option<DiskPressure> {
        baseline.take_if(|baseline| available_bytes > baseline.available_bytes);
        let baseline =
            baseline.get_or_insert(Self { available_bytes, stored_bytes, is_filling: false });
        let mut allowance_bytes = baseline.compute_allowance(size_bytes);
        if baseline.is_filling {
            // A start or a compaction deletes some obsolete files, which new work would create again.
            allowance_bytes -= allowance_bytes / 4;
        }
        baseline.is_filling = stored_bytes.saturating_sub(baseline.stored_bytes) > allowance_bytes;
        if baseline.is_filling {
            return Some(DiskPressure::Filling);
        }
        (available_bytes < compute_reserve(size_bytes)).then_some(DiskPressure::Exhausted)
    }

    /// Returns whether the last assessment found the replica filling its disk, unless `space` has been freed since.
    pub fn was_filling(&self, space: DiskSpace) -> bool {
        self.is_filling && space.available_bytes <= self.available_bytes
    }

    /// Returns a budget in which no claim is counted yet.
    pub fn compute_claim_budget(&self, space: DiskSpace, stored_bytes: u64) -> ClaimBudget {
        let allowance_bytes = self.compute_allowance(space.size_bytes);
        let remaining_bytes =
            allowance_bytes.saturating_sub(stored_bytes.saturating_sub(self.stored_bytes));
        ClaimBudget {
            baseline_id: (self.available_bytes, self.stored_bytes),
            total_count: allowance_bytes / STORED_CLAIM_BYTES,
            remaining_count: remaining_bytes / STORED_CLAIM_BYTES,
            used_counts: BTreeMap::new(),
            counted_index: None,
            flushed_count: 0,
        }
    }

    fn compute_allowance(&self, size_bytes: u64) -> u64 {
        self.available_bytes.max(compute_reserve(size_bytes)) / ALLOWANCE_DIVISOR
    }
}

/// One replica's allowance in claims, and what each source has used of it.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ClaimBudget {
    baseline_id: (u64, u64),
    total_count: u64,
    /// As of the replica's last flush.
    remaining_count: u64,
    used_counts: BTreeMap<ChainId, u64>,
    /// No claim in `used_counts` has a higher log index.
    counted_index: Option<u64>,
    /// How many of the claims in `used_counts` the replica has flushed.
    flushed_count: u64,
}

impl ClaimBudget {
    pub fn record_claim(&mut self, source: ChainId, last_log_index: Option<u64>) {
        self.counted_index = self.counted_index.max(last_log_index);
        *self.used_counts.entry(source).or_default() += 1;
    }

    /// Only the sequencer adds to the counts, so the higher of two is the later.
    pub fn merge_counts(&mut self, other: &Self) {
        if self.baseline_id == other.baseline_id {
            self.counted_index = self.counted_index.max(other.counted_index);
            self.flushed_count = self.flushed_count.max(other.flushed_count);
            for (source, count) in &other.used_counts {
                let used_count = self.used_counts.entry(*source).or_default();
                *used_count = (*used_count).max(*count);
            }
        }
    }

    /// Returns whether `source` has used more than is left. So each leaves a share to the others and to
    /// the chain's own users.
    pub fn is_exceeded_by(&self, source: ChainId) -> bool {
        let Some(&source_count) = self.used_counts.get(&source) else { return false };
        // Flushed claims are charged at most the measured growth, and the others the estimate.
        let growth_count = self.total_count.saturating_sub(self.remaining_count);
        let claim_count = self.count_claims();
        let charged_count =
            claim_count.saturating_sub(self.flushed_count.saturating_sub(growth_count));
        let unused_count = self.remaining_count.min(self.total_count.saturating_sub(charged_count));
        // The measurement does not tell the sources apart, so each may have caused all of it.
        source_count.min(charged_count) > unused_count
    }

    /// A stopped source adds no entries, so the regular flush that measures its claims may be far off.
    pub fn needs_flush(&self) -> bool {
        let unflushed_count = self.count_claims().saturating_sub(self.flushed_count);
        let is_any_stopped = || self.used_counts.keys().any(|source| self.is_exceeded_by(*source));
        unflushed_count > self.total_count / UNFLUSHED_DIVISOR
            || unflushed_count > 0 && is_any_stopped()
    }

    fn count_claims(&self) -> u64 {
        self.used_counts.values().sum()
    }
}

/// Determines how many of a budget's claims its replica has flushed.
#[derive(Default)]
pub struct FlushTracker {
    baseline_id: (u64, u64),
    /// Earlier values of the budget's `counted_index` and claim count that no flush covers yet.
    samples: VecDeque<(Option<u64>, u64)>,
}

impl FlushTracker {
    /// `flushed_index` must have been read before the measurement from which `budget` was computed.
    pub fn update_budget(&mut self, budget: &mut ClaimBudget, flushed_index: Option<u64>) {
        if std::mem::replace(&mut self.baseline_id, budget.baseline_id) != budget.baseline_id {
            self.samples.clear();
        }
        self.samples.pop_back_if(|(index, _)| *index == budget.counted_index);
        self.samples.push_back((budget.counted_index, budget.count_claims()));
        while let Some((_, count)) = self.samples.pop_front_if(|(index, _)| *index <= flushed_index)
        {
            budget.flushed_count = budget.flushed_count.max(count);
        }
    }
}

fn compute_reserve(size_bytes: u64) -> u64 {
    (size_bytes / RESERVE_DIVISOR).min(MAX_RESERVE_BYTES)
}

/// Returns why the chain takes no new work. `pressures` are by replica index. One exhausted disk is no
/// reason: the chain would survive its loss, and stopping would make one host halt all of its chains.
pub fn describe_refusal(pressures: &[Option<DiskPressure>]) -> Option<String> {
    let list_replicas = |expected| {
        Vec::from_iter((0..pressures.len()).filter(|index| pressures[*index] == Some(expected)))
    };
    if let Some(index) = list_replicas(DiskPressure::Filling).first() {
        return Some(format!(
            "it is filling the disk of replica {index}, which has under 10% left"
        ));
    }
    let [first, second, ..] = list_replicas(DiskPressure::Exhausted)[..] else { return None };
    Some(format!("the disks of replicas {first} and {second} are nearly full"))
}

#[cfg(test)]
mod tests {
    use super::DiskPressure::{Exhausted, Filling};
    use super::*;

    const GIB: u64 = 1 << 30;

    /// Returns the pressure after each pair of available and stored GiB, on a disk of 1,000 GiB.
    fn list_pressures<const N: usize>(steps: [(u64, u64); N]) -> [Option<DiskPressure>; N] {
        let mut baseline = None;
        steps.map(|(available, stored)| {
            let space = DiskSpace { size_bytes: 1_000 * GIB, available_bytes: available * GIB };
            GrowthBaseline::assess_disk(&mut baseline, space, stored * GIB)
        })
    }

    #[test]
    fn a_growing_replica_is_stopped_until_it_shrinks_or_space_is_freed() {
        assert_eq!(
            list_pressures([(80, 5), (70, 15), (69, 16), (75, 16), (75, 10), (60, 20), (81, 20)]),
            [None, None, Some(Filling), Some(Filling), None, Some(Filling), None]
        );
    }

    #[test]
    fn a_large_replica_that_hardly_grows_is_not_blamed() {
        assert_eq!(list_pressures([(80, 800), (2, 801), (0, 801)]), [None, None, Some(Exhausted)]);
    }

    #[test]
    fn a_source_stops_at_half_of_the_allowance_before_any_flush() {
        let space =
            DiskSpace { size_bytes: 10_000_000, available_bytes: 800 * STORED_CLAIM_BYTES * 8 };
        let mut baseline = None;
        GrowthBaseline::assess_disk(&mut baseline, space, 0);
        let mut budget = baseline.unwrap().compute_claim_budget(space, 0);
        let accepted_count = (0..).position(|_| {
            budget.record_claim(ChainId(1), Some(1));
            budget.is_exceeded_by(ChainId(1))
        });
        assert_eq!((accepted_count, budget.is_exceeded_by(ChainId(2))), (Some(400), false));
    }

    /// Returns whether the source of 700 claims at log index 7 is stopped. The allowance is for 800.
    fn is_stopped_after_flush(flushed_index: u64, growth_bytes: u64) -> bool {
        let space =
            DiskSpace { size_bytes: 10_000_000, available_bytes: 800 * STORED_CLAIM_BYTES * 8 };
        let mut baseline = None;
        GrowthBaseline::assess_disk(&mut baseline, space, 0);
        let mut before_flush = baseline.unwrap().compute_claim_budget(space, 0);
        (0..700).for_each(|_| before_flush.record_claim(ChainId(1), Some(7)));
        let mut after_flush = baseline.unwrap().compute_claim_budget(space, growth_bytes);
        after_flush.merge_counts(&before_flush);
        FlushTracker::default().update_budget(&mut after_flush, Some(flushed_index));
        after_flush.is_exceeded_by(ChainId(1))
    }

    #[test]
    fn flushed_claims_are_charged_their_measured_size() {
        for (growth_count, expected) in [(0, false), (400, false), (401, true)] {
            let is_stopped = is_stopped_after_flush(7, growth_count * STORED_CLAIM_BYTES);
            assert_eq!(is_stopped, expected, "growth_count {growth_count}");
        }
    }

    /// Source 1's claims take no space, and source 2's then take 500 of an allowance for 800.
    fn build_budget_after_spam() -> ClaimBudget {
        let space =
            DiskSpace { size_bytes: 10_000_000, available_bytes: 800 * STORED_CLAIM_BYTES * 8 };
        let mut baseline = None;
        GrowthBaseline::assess_disk(&mut baseline, space, 0);
        let (mut tracker, mut budget) =
            (FlushTracker::default(), baseline.unwrap().compute_claim_budget(space, 0));
        // Each row is one flush: its source, its claim count and the replica's size after it.
        for (source, claim_count, size_count) in [(1, 5000, 0), (2, 500, 500)] {
            (0..claim_count)
                .for_each(|_| budget.record_claim(ChainId(source), Some(source.into())));
            let mut flushed =
                baseline.unwrap().compute_claim_budget(space, size_count * STORED_CLAIM_BYTES);
            flushed.merge_counts(&budget);
            tracker.update_budget(&mut flushed, Some(source.into()));
            budget = flushed;
        }
        budget
    }

    #[test]
    fn another_sources_earlier_claims_do_not_hide_spam() {
        assert!(build_budget_after_spam().is_exceeded_by(ChainId(2)));
    }

    /// Expected failure. Delete `should_panic` with the fix.
    #[test]
    #[should_panic(expected = "the source whose claims took no space is stopped")]
    fn known_issue_s22_growth_is_charged_to_the_source_that_caused_it() {
        let is_stopped = build_budget_after_spam().is_exceeded_by(ChainId(1));
        assert!(!is_stopped, "the source whose claims took no space is stopped");
    }

    #[test]
    fn flush_of_a_lagging_replica_does_not_measure_later_claims() {
        assert!(is_stopped_after_flush(6, 0));
    }

    #[test]
    fn one_exhausted_disk_does_not_stop_a_chain() {
        assert_eq!(describe_refusal(&[None, Some(Exhausted), None]), None);
        let cause = describe_refusal(&[Some(Exhausted), None, Some(Exhausted)]).unwrap();
        assert!(cause.contains("replicas 0 and 2"), "{cause}");
        assert!(describe_refusal(&[None, Some(Filling), None]).unwrap().contains("replica 1"));
    }
}
