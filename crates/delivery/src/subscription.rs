//! The positions and credit that a destination has outstanding at one source.
//!
//! Source, relayer and destination each hold a copy and apply the same rule to every bundle. An
//! honest relayer therefore never forwards a bundle that is a violation at the destination.

use std::collections::VecDeque;

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_protocol::limits::MAX_BUNDLE_EXITS;
use buttonwood_protocol::{ChainId, ClaimMode, ClaimedExit, Gap, Position};

use crate::wire::RescanProgress;
use crate::{BUNDLE_CREDIT_OVERHEAD, CREDIT_WINDOW, MAX_CREDIT_WINDOW};

pub const MAX_SUBSCRIPTION_GAPS: usize = 2_432;

/// A bundle that its subscription does not allow.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Violation {
    #[error("the bundle has {0} exits; expected 1 to {MAX_BUNDLE_EXITS}")]
    ExitCount(usize),
    #[error("the bundle needs {required} credit, but its subscription has {available}")]
    CreditOverrun { required: u64, available: u64 },
    #[error("the exit at position {0} is manual, repeated, out of order or not in a requested gap")]
    UnrequestedExit(Position),
}

pub fn compute_bundle_credit(exit_count: usize) -> u64 {
    BUNDLE_CREDIT_OVERHEAD + exit_count as u64
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Subscription {
    /// Chosen by the sender and echoed with each bundle, so that the bundles of a replaced
    /// subscription can be ignored.
    pub id: u64,
    pub credit: u64,
    /// Bounds `credit`.
    pub window: u64,
    /// The positions that may still be delivered: ascending, disjoint and not empty. A cursor is one
    /// open-ended gap.
    pub gaps: VecDeque<Gap>,
    /// One past the last exit that was delivered ahead of the backlog.
    pub fresh_position: Position,
    /// Whether the source reports how far it has examined this rescan.
    pub reports_progress: bool,
}

impl Subscription {
    pub fn from_cursor(id: u64, credit: u64, cursor: Position) -> Self {
        Self::from_gaps(id, credit, [Gap { start: cursor, end: Gap::OPEN_END }])
    }

    /// `gaps` are ascending and disjoint. Empty ones are left out.
    pub fn from_gaps(id: u64, credit: u64, gaps: impl IntoIterator<Item = Gap>) -> Self {
        let gaps = gaps.into_iter().filter(|gap| gap.start < gap.end).collect();
        let (window, fresh_position) = (CREDIT_WINDOW, Position(0));
        Self { id, credit, window, gaps, fresh_position, reports_progress: false }
    }

    /// The other methods expect this of a received subscription.
    pub fn is_well_formed(&self) -> bool {
        let mut pairs = self.gaps.iter().zip(self.gaps.iter().skip(1));
        (self.credit..=MAX_CREDIT_WINDOW).contains(&self.window)
            && self.gaps.len() <= MAX_SUBSCRIPTION_GAPS
            && self.gaps.iter().all(|gap| gap.start < gap.end)
            && pairs.all(|(gap, next)| gap.end <= next.start)
    }

    /// Returns the first position that may still be delivered, or [`Gap::OPEN_END`].
    pub fn get_position(&self) -> Position {
        self.gaps.front().map_or(Gap::OPEN_END, |gap| gap.start)
    }

    /// Returns the most exits that the next bundle may hold if it leaves `reserved_credit`.
    pub fn get_bundle_capacity(&self, reserved_credit: u64) -> usize {
        self.credit
            .saturating_sub(reserved_credit + BUNDLE_CREDIT_OVERHEAD)
            .min(MAX_BUNDLE_EXITS as u64) as usize
    }

    pub fn contains_position(&self, position: Position) -> bool {
        let index = self.gaps.partition_point(|gap| gap.end <= position);
        self.gaps.get(index).is_some_and(|gap| gap.start <= position)
    }

    pub fn add_credit(&mut self, credit: u64) {
        self.credit = self.credit.saturating_add(credit).min(self.window);
    }

    /// Removes the positions before `position`.
    pub fn advance_to(&mut self, position: Position) {
        self.gaps.drain(..self.gaps.partition_point(|gap| gap.end <= position));
        if let Some(gap) = self.gaps.front_mut() {
            gap.start = gap.start.max(position);
        }
    }

    pub fn get_progress(&self, chain: ChainId) -> RescanProgress {
        let (subscription_id, position) = (self.id, self.get_position());
        RescanProgress { chain, subscription_id, position, credit: self.credit }
    }

    /// Ignores the progress of another subscription, or one that has overtaken a bundle.
    pub fn apply_progress(&mut self, progress: RescanProgress) {
        if (progress.subscription_id, progress.credit) == (self.id, self.credit) {
            self.advance_to(progress.position);
        }
    }

    /// Takes the credit for one bundle and advances past it. A fresh bundle is one ahead of the
    /// backlog, whose exits come again in order. An error changes nothing.
    pub fn accept_bundle(
        &mut self,
        exits: &[ClaimedExit],
        is_fresh: bool,
    ) -> Result<(), Violation> {
        if !(1..=MAX_BUNDLE_EXITS).contains(&exits.len()) {
            return Err(Violation::ExitCount(exits.len()));
        }
        let (required, available) = (compute_bundle_credit(exits.len()), self.credit);
        if required > available {
            return Err(Violation::CreditOverrun { required, available });
        }
        let mut next_position = if is_fresh { self.fresh_position } else { Position(0) };
        for exit in exits {
            if exit.position < next_position
                || exit.payment.claim_mode != ClaimMode::Automatic
                || !self.contains_position(exit.position)
            {
                return Err(Violation::UnrequestedExit(exit.position));
            }
            next_position = exit.position.next();
        }
        self.credit -= required;
        match is_fresh {
            true => self.fresh_position = next_position,
            false => self.advance_to(next_position),
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use buttonwood_protocol::testing::build_withdrawal;

    use super::*;

    fn build_subscription(credit: u64, gaps: &[(u64, u64)]) -> Subscription {
        let gaps =
            gaps.iter().map(|&(start, end)| Gap { start: Position(start), end: Position(end) });
        Subscription { gaps: gaps.collect(), ..Subscription::from_gaps(1, credit, []) }
    }

    fn build_exits(positions: &[u64]) -> Vec<ClaimedExit> {
        let (range_start, payment) = (Position(0), build_withdrawal(0, 1).payment);
        let positions = positions.iter().copied().map(Position);
        positions.map(|position| ClaimedExit { position, range_start, payment }).collect()
    }

    #[test]
    fn bundle_takes_credit_and_advances_across_gaps() {
        let mut subscription = build_subscription(20, &[(2, 4), (6, 9), (12, 13)]);
        subscription.accept_bundle(&build_exits(&[3, 6]), false).unwrap();
        assert_eq!(subscription, build_subscription(10, &[(7, 9), (12, 13)]));
    }

    #[test]
    fn fresh_exit_is_accepted_once_ahead_of_the_backlog_and_once_in_order() {
        let (mut subscription, exits) =
            (build_subscription(100, &[(2, u64::MAX)]), build_exits(&[9]));
        let results = [true, true, false, false].map(|is_fresh| {
            (subscription.accept_bundle(&exits, is_fresh).is_ok(), subscription.get_position().0)
        });
        assert_eq!(results, [(true, 2), (false, 2), (true, 10), (false, 10)]);
    }

    #[test]
    fn refused_bundle_changes_nothing() {
        let original = build_subscription(10, &[(2, 4), (6, u64::MAX)]);
        let mut manual = build_exits(&[2]);
        manual[0].payment.claim_mode = ClaimMode::Manual;
        for (exits, expected) in [
            (build_exits(&[]), Violation::ExitCount(0)),
            (build_exits(&[2, 3, 6]), Violation::CreditOverrun { required: 11, available: 10 }),
            (build_exits(&[2, 4]), Violation::UnrequestedExit(Position(4))),
            (build_exits(&[3, 3]), Violation::UnrequestedExit(Position(3))),
            (build_exits(&[u64::MAX]), Violation::UnrequestedExit(Gap::OPEN_END)),
            (manual, Violation::UnrequestedExit(Position(2))),
        ] {
            let mut subscription = original.clone();
            assert_eq!(subscription.accept_bundle(&exits, false), Err(expected));
            assert_eq!(subscription, original);
        }
    }

    #[test]
    fn empty_or_overlapping_gaps_are_malformed_but_the_last_cursor_is_not() {
        assert!(!build_subscription(0, &[(2, 2)]).is_well_formed());
        assert!(!build_subscription(0, &[(2, 5), (4, 6)]).is_well_formed());
        assert!(Subscription::from_cursor(1, 0, Gap::OPEN_END).is_well_formed());
    }
}
