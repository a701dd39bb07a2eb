//! A destination's accounting: what each source has queued, and what it has wasted, at each router.
//!
//! A bad bundle may be the fault of its source or of its relayer, and the destination cannot tell which.
//! So each budget belongs to the combination, and neither can use up what the other has elsewhere.

use std::collections::BTreeSet;
use std::time::Duration;

use buttonwood_protocol::{ChainId, Gap, NodeId, Position};
use buttonwood_runtime::RateLimiter;
use foldhash::HashMap;
use tokio::time::Instant;

use crate::ranges::{RangeMap, append_range};
use crate::wire::{MAX_MESSAGE_RANGES, PeerMessage};
use crate::{CREDIT_WINDOW, DeliveryOutcome, MAX_RETURNS_PER_SECOND, compute_bundle_credit};

/// Credit is returned once this much has accumulated. The acknowledgements return the rest.
const MIN_RETURNED_CREDIT: u64 = CREDIT_WINDOW / 8;
/// The credit that may bring nothing, a second. The burst is one window, which a failover may repeat.
const WASTE_PER_SECOND: u64 = 256;
/// Exits that the budget of returns postpones are no waste up to its whole rate, after this burst. An honest source
/// sends no more, even while it has an outdated share.
const POSTPONEMENT_BURST: u64 = CREDIT_WINDOW / 2;
/// A message counts as waste of 1, and one more for this many ranges that its handling reads.
const RANGES_PER_WASTE: usize = 64;
/// Listing this many queued bundles counts as one such range.
const QUEUED_BUNDLES_PER_RANGE: usize = 2;
/// The gaps that are read for notices, a second and in a burst.
const GAP_READS_PER_SECOND: u64 = 2_048;
const GAP_READ_BURST: u64 = 4 * GAP_READS_PER_SECOND;
/// A suspension doubles if the previous one ended within [`SUSPENSION_MEMORY`].
const MIN_SUSPENSION: Duration = Duration::from_millis(50);
const MAX_SUSPENSION: Duration = Duration::from_secs(10);
const SUSPENSION_MEMORY: Duration = Duration::from_secs(5);
/// A relayer is left while this many of its sources were suspended for invalid bundles within
/// [`RELAYER_EXCLUSION`]. Sources may conspire, so only one relayer is left at a time.
const MIN_INVALID_SOURCES: usize = 3;
pub(crate) const RELAYER_EXCLUSION: Duration = Duration::from_secs(60);
const CLEANUP_INTERVAL: Duration = Duration::from_secs(10);
/// A source keeps this many ranges that it has been credited with, to recognize repeats.
const MAX_CREDITED_RANGES: usize = 16;
/// Bounds the gap reads that a source's credited exits have earned.
const MAX_EARNED_GAP_READS: u64 = 8 * MAX_MESSAGE_RANGES as u64;

/// A router, and the chain that it names as the sender.
pub(super) type Sender = (NodeId, ChainId);

/// What the accounting knows of an unverified bundle.
#[derive(Clone, Copy, Debug)]
pub(super) struct BundleSummary {
    pub sender: Sender,
    pub range: Gap,
    pub exit_count: usize,
    /// The runs of exits with adjoining ranges. With one, its exits cover all of `range`.
    pub run_count: usize,
}

type QueueKey = (NodeId, Position, Position, usize);

impl BundleSummary {
    fn get_queue_key(&self) -> QueueKey {
        (self.sender.0, self.range.start, self.range.end, self.exit_count)
    }
}

pub(super) enum Action {
    Suspend(Sender, Duration),
    ReturnCredit(Sender, Vec<Gap>),
    Reject(ChainId, Gap),
    LeaveRelayer(NodeId),
}

#[derive(Default)]
pub(super) struct SubscriberState {
    /// Only those with recent traffic.
    sources: HashMap<ChainId, Source>,
    cleanup_time: Option<Instant>,
    /// The senders of invalid bundles since the last exclusion or the start of the present period.
    invalid_senders: BTreeSet<Sender>,
    invalid_period_end: Option<Instant>,
    exclusion_end: Option<Instant>,
    /// As the sink has last reported it.
    pub return_share: Option<u16>,
    pub actions: Vec<Action>,
}

#[derive(Default)]
struct Source {
    accounts: Vec<(NodeId, Account)>,
    /// The bundles that the sink has.
    queued: BTreeSet<QueueKey>,
    /// Ranges that are claimed in this sequencer's committed epochs, the last extended one last.
    credited: Vec<Gap>,
    /// Each gap that its credited bundles have left pays for reading it.
    earned_gap_reads: u64,
}

struct Account {
    window: u64,
    queued_credit: u64,
    /// The bundles whose credit has not been returned, and its sum.
    committed: Vec<Gap>,
    committed_credit: u64,
    waste: RateLimiter,
    gap_reads: RateLimiter,
    /// Only once an exit has been postponed.
    postponements: Option<Box<RateLimiter>>,
    /// The duration and end of the last suspension.
    suspension: Option<(Duration, Instant)>,
    used_at: Instant,
}

impl Account {
    /// Returns how many of `count` postponed exits are no waste.
    fn excuse_postponed(&mut self, count: usize, now: Instant) -> usize {
        if count == 0 {
            return 0;
        }
        let rate = MAX_RETURNS_PER_SECOND.into();
        let limiter = self
            .postponements
            .get_or_insert_with(|| RateLimiter::new(rate, POSTPONEMENT_BURST, now).into());
        let excused_count = limiter.get_available(now).min(count as u64);
        limiter.take_saturating(excused_count, now);
        excused_count as usize
    }
}

impl Source {
    fn find_account(&mut self, router: NodeId) -> Option<&mut Account> {
        self.accounts.iter_mut().find(|(node, _)| *node == router).map(|(_, account)| account)
    }

    fn add_credited_range(&mut self, mut range: Gap) {
        if let Some(index) = self.credited.iter().rposition(|it| it.end == range.start) {
            range.start = self.credited.remove(index).start;
        } else if self.credited.len() == MAX_CREDITED_RANGES {
            self.credited.remove(0);
        }
        self.credited.push(range);
    }
}

impl SubscriberState {
    /// Returns false while `sender` is suspended. It has to precede the other calls for an item.
    pub fn admit_sender(&mut self, (router, source): Sender, window: u64, now: Instant) -> bool {
        if self.cleanup_time.is_none_or(|time| time <= now) {
            self.cleanup_time = Some(now + CLEANUP_INTERVAL);
            self.sources.retain(|_, source| {
                source.accounts.retain(|(_, account)| {
                    account.queued_credit > 0
                        || account.used_at + MAX_SUSPENSION + SUSPENSION_MEMORY > now
                        || account.waste.get_available(now) < account.window
                });
                !source.accounts.is_empty()
            });
        }
        let source = self.sources.entry(source).or_default();
        if source.find_account(router).is_none() {
            let account = Account {
                window,
                queued_credit: 0,
                committed: Vec::new(),
                committed_credit: 0,
                waste: RateLimiter::new(WASTE_PER_SECOND, window, now),
                gap_reads: RateLimiter::new(GAP_READS_PER_SECOND, GAP_READ_BURST, now),
                postponements: None,
                suspension: None,
                used_at: now,
            };
            source.accounts.reserve_exact(1);
            source.accounts.push((router, account));
        }
        let account = source.find_account(router).expect("it has just been added");
        if std::mem::replace(&mut account.window, window) != window {
            account.waste = RateLimiter::new(WASTE_PER_SECOND, window, now);
        }
        account.used_at = now;
        account.suspension.is_none_or(|(_, end)| end <= now)
    }

    fn get_account(&mut self, (router, source): Sender) -> &mut Account {
        let account = self.sources.get_mut(&source).and_then(|it| it.find_account(router));
        account.expect("the sender was admitted")
    }

    /// Returns false for a bundle beyond the window, and for a repeat. Neither is verified.
    pub fn queue_bundle(&mut self, bundle: BundleSummary, now: Instant) -> bool {
        let BundleSummary { sender, range, exit_count, .. } = bundle;
        let credit = compute_bundle_credit(exit_count);
        let source = self.sources.get_mut(&sender.1).expect("the sender was admitted");
        if source.credited.iter().any(|it| it.start <= range.start && range.end <= it.end) {
            self.return_credit(bundle);
            self.charge_waste(sender, credit, now);
            return false;
        }
        let source_credit: u64 = source.accounts.iter().map(|(_, it)| it.queued_credit).sum();
        let account = source.find_account(sender.0).expect("the sender was admitted");
        let has_capacity = account.queued_credit + credit <= account.window
            && source_credit + credit <= 2 * account.window;
        // Another relayer's copy is queued too, because the first may be invalid.
        let is_queued = has_capacity && source.queued.insert(bundle.get_queue_key());
        match is_queued {
            true => self.get_account(sender).queued_credit += credit,
            false => self.charge_waste(sender, credit, now),
        }
        is_queued
    }

    pub fn record_outcome(
        &mut self,
        bundle: BundleSummary,
        outcome: DeliveryOutcome,
        now: Instant,
    ) {
        let BundleSummary { sender, range, exit_count, run_count } = bundle;
        let credit = compute_bundle_credit(exit_count);
        let source = self.sources.get_mut(&sender.1).expect("the bundle keeps its source");
        source.queued.remove(&bundle.get_queue_key());
        source.find_account(sender.0).expect("the bundle keeps its account").queued_credit -=
            credit;
        match outcome {
            DeliveryOutcome::Committed { credited_count, postponed } => {
                if (credited_count, run_count) == (exit_count, 1) {
                    source.add_credited_range(range);
                }
                let earned = source.earned_gap_reads + 2 * credited_count.min(run_count) as u64;
                source.earned_gap_reads = earned.min(MAX_EARNED_GAP_READS);
                self.return_share = postponed.share.or(self.return_share);
                let useful_count = credited_count
                    + self.get_account(sender).excuse_postponed(postponed.count, now);
                self.return_credit(bundle);
                let waste =
                    if useful_count == 0 { credit } else { (exit_count - useful_count) as u64 };
                self.charge_waste(sender, waste, now);
            }
            DeliveryOutcome::Dropped => {
                self.actions.push(Action::Reject(sender.1, range));
                self.charge_waste(sender, credit, now);
            }
            DeliveryOutcome::Invalid => {
                self.actions.push(Action::Reject(sender.1, range));
                self.record_invalid(sender, now);
            }
        }
    }

    fn return_credit(&mut self, BundleSummary { sender, range, exit_count, .. }: BundleSummary) {
        let account = self.get_account(sender);
        append_range(&mut account.committed, range);
        account.committed_credit += compute_bundle_credit(exit_count);
        if account.committed_credit >= MIN_RETURNED_CREDIT {
            account.committed_credit = 0;
            let ranges = unite_ranges(account.committed.drain(..));
            let ranges = ranges.iter().map(|(range, ())| range).collect();
            self.actions.push(Action::ReturnCredit(sender, ranges));
        }
    }

    pub fn record_invalid(&mut self, sender @ (router, _): Sender, now: Instant) {
        self.suspend_sender(sender, now);
        if self.invalid_period_end.is_none_or(|end| end <= now) {
            self.invalid_period_end = Some(now + RELAYER_EXCLUSION);
            self.invalid_senders.clear();
        }
        self.invalid_senders.insert(sender);
        let mut sources =
            self.invalid_senders.range((router, ChainId(0))..=(router, ChainId(u32::MAX)));
        if matches!(router, NodeId::Relayer(_))
            && sources.nth(MIN_INVALID_SOURCES - 1).is_some()
            && self.exclusion_end.is_none_or(|end| end <= now)
        {
            self.exclusion_end = Some(now + RELAYER_EXCLUSION);
            self.actions.push(Action::LeaveRelayer(router));
        }
    }

    /// Returns the ranges that it has charged for. A notice is compared with all queued bundles of its source.
    pub fn charge_message(&mut self, sender: Sender, message: &PeerMessage, now: Instant) -> usize {
        let mut range_count = message.get_ranges().len();
        if let PeerMessage::Notice(_) = message {
            range_count += self.sources[&sender.1].queued.len() / QUEUED_BUNDLES_PER_RANGE;
        }
        self.charge_waste(sender, 1 + (range_count / RANGES_PER_WASTE) as u64, now);
        range_count
    }

    fn charge_waste(&mut self, sender: Sender, waste: u64, now: Instant) {
        if waste == 0 {
            return;
        }
        let account = self.get_account(sender);
        if !account.waste.try_take(waste, now) {
            account.waste.take_saturating(waste, now);
            self.suspend_sender(sender, now);
        }
    }

    fn suspend_sender(&mut self, sender: Sender, now: Instant) {
        let account = self.get_account(sender);
        let duration = match account.suspension {
            Some((_, end)) if now < end => return,
            Some((last, end)) if now < end + SUSPENSION_MEMORY => (2 * last).min(MAX_SUSPENSION),
            _ => MIN_SUSPENSION,
        };
        account.suspension = Some((duration, now + duration));
        self.actions.push(Action::Suspend(sender, duration));
    }

    /// Returns how many gaps a notice of `sender` may read. The caller charges what it reads.
    pub fn get_gap_budget(&mut self, (router, source): Sender, now: Instant) -> usize {
        let Some(source) = self.sources.get_mut(&source) else { return GAP_READ_BURST as usize };
        let available = source.find_account(router).map(|it| it.gap_reads.get_available(now));
        let earned = if matches!(router, NodeId::Gateway(_)) { source.earned_gap_reads } else { 0 };
        (available.unwrap_or(GAP_READ_BURST) + earned) as usize
    }

    /// Returns how many of `count` the source had not earned. A relayer cannot spend what it has.
    pub fn charge_gap_reads(
        &mut self,
        (router, source): Sender,
        count: usize,
        now: Instant,
    ) -> u64 {
        let mut unearned = count as u64;
        let Some(source) = self.sources.get_mut(&source) else { return unearned };
        if matches!(router, NodeId::Gateway(_)) {
            let earned = source.earned_gap_reads.min(unearned);
            (source.earned_gap_reads, unearned) =
                (source.earned_gap_reads - earned, unearned - earned);
        }
        if let Some(account) = source.find_account(router) {
            account.gap_reads.take_saturating(unearned, now);
        }
        unearned
    }

    pub fn list_queued_ranges(&self, source: ChainId) -> Vec<Gap> {
        let mut ranges = Vec::new();
        for &(_, start, end, _) in self.sources.get(&source).into_iter().flat_map(|it| &it.queued) {
            append_range(&mut ranges, Gap { start, end });
        }
        ranges
    }
}

pub(super) fn unite_ranges(ranges: impl IntoIterator<Item = Gap>) -> RangeMap<()> {
    let mut ranges = Vec::from_iter(ranges);
    ranges.sort_unstable_by_key(|range| range.start);
    ranges.dedup_by(|next, previous| {
        let is_joined = next.start <= previous.end;
        if is_joined {
            previous.end = previous.end.max(next.end);
        }
        is_joined
    });
    let mut united = RangeMap::default();
    ranges.into_iter().for_each(|range| united.fill_range(range, ()));
    united
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::PostponedExits;

    const SENDER: Sender = (NodeId::Relayer(0), ChainId(1));

    fn build_bundle(start: u64, exit_count: usize) -> BundleSummary {
        let range = Gap { start: Position(start), end: Position(start + exit_count as u64) };
        BundleSummary { sender: SENDER, range, exit_count, run_count: 1 }
    }

    #[test]
    fn only_a_source_that_exceeds_the_whole_budget_of_returns_is_suspended_for_postponed_exits() {
        for (bundles_per_second, expected) in [(2, false), (4, true)] {
            let (mut state, start) = (SubscriberState::default(), Instant::now());
            for index in 0..600 * bundles_per_second {
                let now = start + Duration::from_secs(index / bundles_per_second);
                state.admit_sender(SENDER, CREDIT_WINDOW, now);
                assert!(state.queue_bundle(build_bundle(0, 1_000), now));
                let postponed = PostponedExits { count: 1_000, share: Some(1) };
                let outcome = DeliveryOutcome::Committed { credited_count: 0, postponed };
                state.record_outcome(build_bundle(0, 1_000), outcome, now);
            }
            let is_suspended = state.actions.iter().any(|it| matches!(it, Action::Suspend(..)));
            assert_eq!(is_suspended, expected);
        }
    }

    #[test]
    fn a_notice_is_charged_for_the_queued_bundles_of_its_source() {
        let (mut state, now) = (SubscriberState::default(), Instant::now());
        state.admit_sender(SENDER, CREDIT_WINDOW, now);
        (0..3_000).for_each(|index| assert!(state.queue_bundle(build_bundle(2 * index, 1), now)));
        let mut step_count = 0;
        while state.admit_sender(SENDER, CREDIT_WINDOW, now) {
            state.charge_message(SENDER, &PeerMessage::Notice(Vec::new()), now);
            step_count += state.list_queued_ranges(SENDER.1).len();
        }
        let max_count = CREDIT_WINDOW as usize * RANGES_PER_WASTE * QUEUED_BUNDLES_PER_RANGE;
        assert!(step_count <= max_count, "{step_count} steps");
    }
}
