//! One relayer's subscriptions on one path, and whose history look-up comes next.

use std::collections::{BTreeMap, BTreeSet, BinaryHeap};
use std::ops::Bound::{Excluded, Unbounded};
use std::sync::Arc;
use std::time::Duration;

use buttonwood_protocol::{ChainId, Gap};
use tokio::time::Instant;

use super::exit_index::ExitIndex;
use crate::wire::{ExitFilter, RescanProgress};
use crate::{CREDIT_WINDOW, DeliveryPath, Subscription};

/// A backlog has only this much credit in flight, so that its destination's epochs stay small.
const CATCH_UP_CREDIT: u64 = CREDIT_WINDOW / 4;
/// It also gets that of this many of the pair's present epochs, so that it outruns them.
const CATCH_UP_EPOCHS: u64 = 8;
/// A destination skips a turn for each further such time that its look-up took.
const TURN_DURATION: Duration = Duration::from_millis(2);

#[derive(Default)]
pub(super) struct SubscriptionTable {
    pub entries: BTreeMap<ChainId, (Arc<ExitFilter>, Subscription)>,
    /// The destinations that may need a look-up. They take turns, starting after `last_destination`.
    pub behind: BTreeSet<ChainId>,
    /// The destinations whose look-up goes on in the background. They get no other meanwhile.
    pub waiting: BTreeSet<ChainId>,
    /// By destination, the progress of the rescans that the relayer has not been sent yet.
    pub unsent_progress: BTreeMap<ChainId, RescanProgress>,
    last_destination: ChainId,
    /// The turns that each destination has yet to skip. They outlive its subscription.
    skipped_turns: BTreeMap<ChainId, u16>,
    is_busiest_destinations_turn: bool,
    /// The time that the others get before the busiest destination's next extra look-up.
    busiest_debt_turns: u16,
}

/// Returns the credit that bundles from the history leave to those of new epochs.
pub(super) fn compute_reserved_credit(
    subscription: &Subscription,
    (destination, path): (ChainId, DeliveryPath),
    index: &ExitIndex,
) -> u64 {
    let catch_up_credit =
        CATCH_UP_CREDIT + CATCH_UP_EPOCHS * index.get_last_run_length(destination);
    match path {
        DeliveryPath::Subscription => {
            subscription.window.saturating_sub(catch_up_credit).max(subscription.window / 8)
        }
        DeliveryPath::Rescan => 0,
    }
}

impl SubscriptionTable {
    /// Returns the next destination that needs a look-up, and its first gap.
    ///
    /// Up to half of the time for subscriptions is for the busiest destination that is behind. It has
    /// exits in the most epochs, so it passes through them in order and the others share its
    /// look-ups. By turns alone it would advance one epoch for each turn of all destinations.
    pub fn find_lookup(
        &mut self,
        path: DeliveryPath,
        index: &ExitIndex,
        now: Instant,
    ) -> Option<(ChainId, Gap)> {
        self.is_busiest_destinations_turn = !self.is_busiest_destinations_turn
            && self.busiest_debt_turns == 0
            && path == DeliveryPath::Subscription;
        if self.is_busiest_destinations_turn {
            let mut candidates = BinaryHeap::from_iter(
                self.behind.iter().map(|chain| (index.get_published_count(*chain), *chain)),
            );
            while let Some((1.., destination)) = candidates.pop() {
                if let Some(gap) = self.find_lookup_start(destination, path, index, now) {
                    return Some((destination, gap));
                }
            }
            self.is_busiest_destinations_turn = false;
        }
        loop {
            let mut later = self.behind.range((Excluded(self.last_destination), Unbounded));
            let destination = *later.next().or(self.behind.first())?;
            self.last_destination = destination;
            if let Some(count @ 1..) = self.skipped_turns.get_mut(&destination) {
                *count -= 1;
            } else if let Some(gap) = self.find_lookup_start(destination, path, index, now) {
                return Some((destination, gap));
            }
        }
    }

    pub fn charge_lookup(&mut self, destination: ChainId, duration: Duration) {
        let turn_count = duration.div_duration_f32(TURN_DURATION) as u16;
        self.busiest_debt_turns = match self.is_busiest_destinations_turn {
            true => turn_count,
            false => self.busiest_debt_turns.saturating_sub(turn_count.max(1)),
        };
        self.skipped_turns.insert(destination, turn_count);
    }

    /// Returns the gap in which `destination` needs a look-up, or removes it from `behind`.
    fn find_lookup_start(
        &mut self,
        destination: ChainId,
        path: DeliveryPath,
        index: &ExitIndex,
        now: Instant,
    ) -> Option<Gap> {
        if self.waiting.contains(&destination) {
            self.behind.remove(&destination);
            return None;
        }
        if let Some((filter, subscription)) = self.entries.get_mut(&destination) {
            while let Some(end) =
                index.find_empty_range_end(destination, filter, subscription.get_position())
            {
                subscription.advance_to(end);
            }
            let position = subscription.get_position();
            if path == DeliveryPath::Rescan && subscription.reports_progress {
                let mut progress = subscription.get_progress(destination);
                let exit_end = index.get_exit_end(destination, DeliveryPath::Subscription, now);
                if exit_end.is_some_and(|end| end <= position) {
                    progress.position = Gap::OPEN_END;
                }
                self.unsent_progress.insert(destination, progress);
            }
            let reserved_credit = compute_reserved_credit(subscription, (destination, path), index);
            if subscription.get_bundle_capacity(reserved_credit) > 0
                && !subscription.gaps.is_empty()
                && index.get_exit_end(destination, path, now).is_none_or(|end| position < end)
            {
                return subscription.gaps.front().copied();
            }
        }
        self.behind.remove(&destination);
        if path == DeliveryPath::Rescan {
            self.entries.remove(&destination);
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use buttonwood_protocol::Position;

    use super::*;

    #[test]
    fn busiest_destination_gets_every_other_lookup_and_the_others_take_turns() {
        let (mut table, mut index) = (SubscriptionTable::default(), ExitIndex::default());
        for (destination, exit_count) in (1..).map(ChainId).zip([5, 1, 0, 90, 7]) {
            index.add_published_count(destination, exit_count);
            let subscription = Subscription::from_cursor(1, CREDIT_WINDOW, Position(0));
            table.entries.insert(destination, (Arc::default(), subscription));
            table.behind.insert(destination);
        }
        let mut take_destinations = |index: &ExitIndex| {
            [(); 4].map(|()| {
                table.find_lookup(DeliveryPath::Subscription, index, Instant::now()).unwrap().0.0
            })
        };
        assert_eq!(take_destinations(&index), [4, 1, 4, 2]);
        index.record_history_end(ChainId(4), Position(0));
        assert_eq!(take_destinations(&index), [5, 3, 5, 5]);
    }
}
