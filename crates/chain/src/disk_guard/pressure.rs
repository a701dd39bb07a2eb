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
/// Beyond this many samples between two flushes, each replaces the last.
const MAX_SAMPLE_COUNT: usize = 32;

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
            flushed: BTreeMap::new(),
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
    /// Only the replica of this budget changes it.
    flushed: BTreeMap<ChainId, FlushedClaims>,
}

/// Those of one source's claims in [`ClaimBudget::used_counts`] that the replica has flushed.
#[derive(Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct FlushedClaims {
    claim_count: u64,
    /// Their share of the measured growth, in claims of the estimated size. At most `claim_count`.
    charged_count: u64,
}

impl ClaimBudget {
    pub fn record_claim(&mut self, source: ChainId, last_log_index: Option<u64>) {
        self.counted_index = self.counted_index.max(last_log_index);
        *self.used_counts.entry(source).or_default() += 1;
    }

    /// Only the sequencer adds to the counts, so the higher of two is the later. `other` is not later in
    /// what has been flushed.
    pub fn merge_counts(&mut self, other: &Self) {
        if self.baseline_id == other.baseline_id {
            self.counted_index = self.counted_index.max(other.counted_index);
            if self.flushed.is_empty() {
                self.flushed.clone_from(&other.flushed);
            }
            for (source, count) in &other.used_counts {
                let used_count = self.used_counts.entry(*source).or_default();
                *used_count = (*used_count).max(*count);
            }
        }
    }

    /// Returns whether `source` has used more than is left. So each leaves a share to the others and to
    /// the chain's own users.
    pub fn is_exceeded_by(&self, source: ChainId) -> bool {
        self.compute_charge(source) > self.count_unused()
    }

    /// Flushed claims are charged their share of the measured growth, and the others the estimate.
    fn compute_charge(&self, source: ChainId) -> u64 {
        let flushed = self.flushed.get(&source).copied().unwrap_or_default();
        let used_count = self.used_counts.get(&source).copied().unwrap_or(0);
        flushed.charged_count + used_count.saturating_sub(flushed.claim_count)
    }

    fn count_unused(&self) -> u64 {
        let charged_count = self.count_unflushed() + self.sum_flushed(|it| it.charged_count);
        self.remaining_count.min(self.total_count.saturating_sub(charged_count))
    }

    /// Splits the growth that no claim is charged yet among the claims that `flushed_counts` add. If the
    /// replica has shrunk instead, as by a move to the object store, it lowers every charge in proportion.
    fn charge_growth(&mut self, flushed_counts: &BTreeMap<ChainId, u64>) {
        let scale = |count: u64, numerator: u64, denominator: u64| match numerator < denominator {
            true => (u128::from(count) * u128::from(numerator) / u128::from(denominator)) as u64,
            false => count,
        };
        let growth_count = self.total_count.saturating_sub(self.remaining_count);
        let charged_count = self.sum_flushed(|it| it.charged_count);
        for flushed in self.flushed.values_mut() {
            flushed.charged_count = scale(flushed.charged_count, growth_count, charged_count);
        }
        let new_counts = Vec::from_iter(flushed_counts.iter().map(|(source, count)| {
            (*source, count.saturating_sub(self.flushed.get(source).map_or(0, |it| it.claim_count)))
        }));
        let new_sum = new_counts.iter().map(|(_, count)| count).sum();
        for (source, new_count) in new_counts {
            let flushed = self.flushed.entry(source).or_default();
            flushed.claim_count += new_count;
            flushed.charged_count +=
                scale(new_count, growth_count.saturating_sub(charged_count), new_sum);
        }
    }

    /// A stopped source adds no entries, so the regular flush that measures its claims may be far off.
    pub fn needs_flush(&self) -> bool {
        let (unflushed_count, unused_count) = (self.count_unflushed(), self.count_unused());
        let is_any_stopped =
            || self.used_counts.keys().any(|source| self.compute_charge(*source) > unused_count);
        unflushed_count > self.total_count / UNFLUSHED_DIVISOR
            || unflushed_count > 0 && is_any_stopped()
    }

    fn count_unflushed(&self) -> u64 {
        self.used_counts.values().sum::<u64>().saturating_sub(self.sum_flushed(|it| it.claim_count))
    }

    fn sum_flushed(&self, get_count: impl Fn(&FlushedClaims) -> u64) -> u64 {
        self.flushed.values().map(get_count).sum()
    }
}

/// Determines which of a budget's claims its replica has flushed.
#[derive(Default)]
pub struct FlushTracker {
    baseline_id: (u64, u64),
    /// Earlier values of the budget's `counted_index` and `used_counts` that no flush covers yet.
    samples: VecDeque<(Option<u64>, BTreeMap<ChainId, u64>)>,
}

impl FlushTracker {
    /// `flushed_index` must have been read before the measurement from which `budget` was computed.
    pub fn update_budget(&mut self, budget: &mut ClaimBudget, flushed_index: Option<u64>) {
        if std::mem::replace(&mut self.baseline_id, budget.baseline_id) != budget.baseline_id {
            self.samples.clear();
        }
        let is_full = self.samples.len() >= MAX_SAMPLE_COUNT;
        self.samples.pop_back_if(|(index, _)| is_full || *index == budget.counted_index);
        self.samples.push_back((budget.counted_index, budget.used_counts.clone()));
        let mut flushed_counts = BTreeMap::new();
        while let Some((_, counts)) =
            self.samples.pop_front_if(|(index, _)| *index <= flushed_index)
        {
            flushed_counts = counts;
        }
        budget.charge_growth(&flushed_counts);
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

    /// Returns whether sources 1 and 2 are stopped, with an allowance for 800 claims. Each row is one flush:
    /// the claim counts of both sources, and the replica's size after it.
    fn list_stopped_sources(flushes: &[([u64; 2], u64)]) -> [bool; 2] {
        let space =
            DiskSpace { size_bytes: 10_000_000, available_bytes: 800 * STORED_CLAIM_BYTES * 8 };
        let mut baseline = None;
        GrowthBaseline::assess_disk(&mut baseline, space, 0);
        let (mut tracker, mut budget) =
            (FlushTracker::default(), baseline.unwrap().compute_claim_budget(space, 0));
        let sources = [ChainId(1), ChainId(2)];
        for (log_index, (claim_counts, size_count)) in (1..).zip(flushes) {
            for (source, claim_count) in sources.into_iter().zip(claim_counts) {
                (0..*claim_count).for_each(|_| budget.record_claim(source, Some(log_index)));
            }
            let mut flushed =
                baseline.unwrap().compute_claim_budget(space, size_count * STORED_CLAIM_BYTES);
            flushed.merge_counts(&budget);
            tracker.update_budget(&mut flushed, Some(log_index));
            // A peer returns the previous report.
            flushed.merge_counts(&budget);
            budget = flushed;
        }
        sources.map(|source| budget.is_exceeded_by(source))
    }

    #[test]
    fn growth_is_charged_to_the_source_that_caused_it() {
        for (flushes, expected) in [
            (&[([5_000, 0], 0), ([0, 500], 500)][..], [false, true]),
            (&[([5_000, 0], 0), ([10, 500], 510)], [false, true]),
            (&[([0, 500], 500), ([5_000, 0], 500)], [false, true]),
            // The object store takes the first source's claims off the disk.
            (&[([500, 0], 500)], [true, false]),
            (&[([500, 0], 500), ([0, 0], 20), ([0, 500], 520)], [false, true]),
            (&[([300, 300], 600)], [true, true]),
        ] {
            assert_eq!(list_stopped_sources(flushes), expected, "{flushes:?}");
        }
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
