//! The epochs that a source keeps in memory while their exits are unacknowledged.
//!
//! A busy chain's history answers only between two epochs, so a repair that reads it falls behind the new ones.

use std::collections::BTreeMap;
use std::time::Duration;

use buttonwood_protocol::{ChainId, Gap, Position};
use tokio::time::Instant;

use super::bundling::find_exit_run;
use crate::CertifiedExits;

/// The cache holds the exits of this many credit windows. An exit takes at most 400 bytes.
const WINDOW_COUNT: u64 = 4;
/// What an epoch counts as beside its exits, which bounds the number of epochs too.
const EPOCH_OVERHEAD_EXITS: u64 = 64;
/// Covers the failover of a destination. One that stays down holds no memory for longer.
const MAX_AGE: Duration = Duration::from_secs(15);

#[derive(Default)]
pub(super) struct RecentEpochs {
    /// By the position of its last exit, each epoch and the time of its insertion.
    epochs: BTreeMap<Position, (CertifiedExits, Instant)>,
    total_weight: u64,
}

fn compute_weight(certified: &CertifiedExits) -> u64 {
    EPOCH_OVERHEAD_EXITS + certified.log.get_exits().len() as u64
}

impl RecentEpochs {
    /// `certified` is within quota. The lowest positions are evicted first, so a catch-up displaces no new epoch.
    pub fn insert_epoch(&mut self, certified: &CertifiedExits, window: u64, now: Instant) {
        let Some(last) = certified.log.get_exits().last() else { return };
        self.epochs.entry(last.position).or_insert_with(|| {
            self.total_weight += compute_weight(certified);
            let certificate = certified.certificate.clone();
            (CertifiedExits { certificate, log: certified.log.detach_credits() }, now)
        });
        while self.total_weight > WINDOW_COUNT * window {
            let (_, (evicted, _)) = self.epochs.pop_first().expect("the weight is that of epochs");
            self.total_weight -= compute_weight(&evicted);
        }
    }

    /// Keeps the epochs that have an exit at `min_position` or later, unless they are old.
    pub fn remove_unneeded(&mut self, min_position: Position, now: Instant) {
        self.epochs.retain(|last_position, (certified, inserted_at)| {
            let is_kept = *last_position >= min_position && now < *inserted_at + MAX_AGE;
            self.total_weight -= if is_kept { 0 } else { compute_weight(certified) };
            is_kept
        });
    }

    /// Returns the first epoch with a deliverable exit to `destination` in `gap`, if the cached ones
    /// show that no other precedes it.
    pub fn find_epoch(&self, destination: ChainId, gap: Gap) -> Option<CertifiedExits> {
        // A gap mostly spans many epochs, and has exits only in the last.
        let last_epoch = self.epochs.range(Position(gap.end.0.saturating_sub(1))..).next();
        if let Some((_, (certified, _))) = last_epoch
            && let Some(run) = find_exit_run(&certified.log, destination)
            && run.range.start <= gap.start
            && !run.get_exits_within(gap).is_empty()
        {
            return Some(certified.clone());
        }
        // `gap` has no such exit before this position.
        let mut empty_end = gap.start;
        for (last_position, (certified, _)) in self.epochs.range(gap.start..) {
            let first_position = certified.log.get_exits()[0].position;
            if first_position >= gap.end {
                break;
            }
            let run = find_exit_run(&certified.log, destination);
            let run_start = run.as_ref().map_or(first_position, |run| run.range.start);
            let is_adjacent = run_start.min(first_position) <= empty_end;
            if run.is_some_and(|run| !run.get_exits_within(gap).is_empty()) {
                return is_adjacent.then(|| certified.clone());
            }
            if is_adjacent {
                empty_end = last_position.next();
            }
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use buttonwood_protocol::testing::{TestNetwork, build_withdrawal};
    use buttonwood_protocol::{Amount, Certificate, ClaimMode, Withdrawal};

    use super::*;
    use crate::ExitLog;

    /// Each digit is an exit to that chain, and `m` is a manual one to chain 1.
    fn build_epochs(descriptions: &[&str]) -> Vec<CertifiedExits> {
        let mut network = TestNetwork::new(3, Amount(1_000), Position(0));
        Vec::from_iter(descriptions.iter().map(|description| {
            let mut withdrawals = Vec::from_iter(description.chars().map(|character| {
                let mut withdrawal = build_withdrawal(character.to_digit(10).unwrap_or(1), 1);
                if character == 'm' {
                    withdrawal.payment.claim_mode = ClaimMode::Manual;
                }
                withdrawal
            }));
            withdrawals.sort_by_key(Withdrawal::get_sort_key);
            let input = network.build_input(0, Vec::new(), withdrawals);
            let (epoch, _) = network.execute_epoch(0, input).unwrap();
            let inclusion = network.certify_headers(&[&epoch.header]).remove(0);
            let certificate = Certificate { header: epoch.header.clone(), inclusion }.into();
            CertifiedExits { certificate, log: ExitLog::from_executed(epoch.into()) }
        }))
    }

    #[test]
    fn any_subset_of_epochs_gives_the_first_epoch_of_a_gap_or_none() {
        let epochs = build_epochs(&["12", "2", "m2", "11m", "2", "12"]);
        let get_height = |certified: &CertifiedExits| certified.certificate.header.height;
        for subset in 0..1 << epochs.len() {
            let mut recent = RecentEpochs::default();
            for (_, certified) in (0..).zip(&epochs).filter(|(index, _)| subset >> index & 1 == 1) {
                recent.insert_epoch(certified, 1_000, Instant::now());
            }
            for (start, end) in (0..12).flat_map(|end| (0..end).map(move |start| (start, end))) {
                let gap = Gap { start: Position(start), end: Position(end) };
                let expected = epochs.iter().find(|certified| {
                    let run = find_exit_run(&certified.log, ChainId(1));
                    run.is_some_and(|run| !run.get_exits_within(gap).is_empty())
                });
                let found = recent.find_epoch(ChainId(1), gap);
                if found.is_some() || subset + 1 == 1 << epochs.len() {
                    assert_eq!(found.as_ref().map(get_height), expected.map(get_height));
                }
            }
        }
    }

    #[test]
    fn weight_age_and_acknowledgements_evict_epochs() {
        let (mut recent, now) = (RecentEpochs::default(), Instant::now());
        for certified in build_epochs(&["1"; 6]).iter().rev() {
            recent.insert_epoch(certified, EPOCH_OVERHEAD_EXITS + 1, now);
        }
        assert!(recent.epochs.keys().map(|position| position.0).eq(2..6));
        recent.remove_unneeded(Position(4), now);
        assert_eq!((recent.epochs.len(), recent.total_weight), (2, 2 * EPOCH_OVERHEAD_EXITS + 2));
        recent.remove_unneeded(Position(4), now + MAX_AGE);
        assert_eq!((recent.epochs.len(), recent.total_weight), (0, 0));
    }
}
