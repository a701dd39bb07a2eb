//! A source's unacknowledged exits to one destination.
//!
//! The invariants:
//! - Each deliverable exit that the publisher knows of is in `ranges` or `held`, or claimed in a certified epoch.
//!   So a position leaves these only in [`Pair::remove_claimed`], on a gateway's word, and in
//!   [`Pair::take_bundle`] and [`Pair::remove_unsent`], on the source's own history.
//! - A returnable exit that the filter refuses is *postponed*, unless the source is blocked. It is in `ranges` or
//!   in the span of `returns`, and only a *paced* range sends it.
//! - `held` covers that span and the paced ranges, and its filter refuses each unclaimed exit in the latter. So no
//!   accepted exit waits for the budget of returns, and releasing `held` releases them all.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use buttonwood_protocol::limits::MAX_BUNDLE_EXITS;
use buttonwood_protocol::{ClaimedExit, Gap, NodeId, Position, TokenId};
use tokio::time::Instant;

use super::bundling::{EncodedBundle, ExitRun};
use super::item_budget::ItemBudget;
use super::return_pacer::{PostponedSpan, ReturnPacer};
use crate::filter::FilterRefusal;
use crate::ranges::{Classified, RangeMap, span_ranges};
use crate::wire::{MAX_MESSAGE_RANGES, PeerMessage, RouterItem};
use crate::{
    BUNDLE_CREDIT_OVERHEAD, CREDIT_WINDOW, ExitFilter, FilterId, HeldExits, compute_bundle_credit,
};

/// With more, neighbouring ranges are merged, and the destination has to list their gaps.
const MAX_RANGES: usize = 4 * MAX_MESSAGE_RANGES;
/// An urgent notice shares the source's budget at a relayer with its bundles.
const MAX_URGENT_RANGES: usize = 4_096;
/// An exit is part of a backlog from this age on. Younger ones are sent first, except for its reserved credit.
const BACKLOG_AGE: Duration = Duration::from_millis(2_500);
/// A backlog has only this much credit in flight, so that its destination's epochs stay small.
const BACKLOG_CREDIT: u64 = CREDIT_WINDOW / 4;
/// It also gets that of this many of the pair's present epochs, so that it outruns them.
const BACKLOG_EPOCHS: u64 = 8;
/// While both wait, a backlog keeps this fraction of the window, and younger exits keep the second.
const BACKLOG_RESERVE_DIVISOR: u64 = 4;
const RECENT_RESERVE_DIVISOR: u64 = 8;
/// Postponed exits have this much credit in flight, which covers their acknowledgements' delay.
const PACED_CREDIT: u64 = CREDIT_WINDOW / 4;
/// One in this many look-ups for older exits serves the latest of a backlog, which a fault may just have delayed.
/// Every second one serves the postponed exits first.
const LOOKUP_TURN_COUNT: usize = 4;
/// A backlog keeps a range for each such interval, so that its latest exits can be found.
const BACKLOG_RANGE_INTERVAL: Duration = Duration::from_secs(5);
/// A range of unknown state is cut into pieces that grow by this factor towards its start, so that the
/// gaps of old manual exits delay no recent exit.
const PIECE_GROWTH: u64 = 16;
const LAST_PIECE_POSITIONS: u64 = 4_096;

/// An unanswered notice is repeated after an interval that doubles between these.
const MIN_REPEAT_INTERVAL: Duration = Duration::from_secs(3);
const MAX_REPEAT_INTERVAL: Duration = Duration::from_secs(30);
/// The interval for a range that only a relayer has reported as claimed, while there is no gateway.
const UNCONFIRMED_REPEAT_INTERVAL: Duration = Duration::from_secs(10);
/// After this many unanswered notices, new ranges wait for the next repeat.
const MAX_PROMPT_REPEATS: u32 = 2;

/// After a second loss within [`LOSS_MEMORY`], look-ups pause for a time that doubles between these.
const MIN_RESEND_DELAY: Duration = Duration::from_millis(50);
const MAX_RESEND_DELAY: Duration = Duration::from_secs(2);
const LOSS_MEMORY: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum RangeState {
    /// Its deliverable exits have to be sent.
    Unsent,
    /// Its exits went through this relayer.
    Sent(NodeId),
    /// The destination has to say what it lacks.
    Unknown,
}

#[derive(Clone, Copy, Debug)]
struct Range {
    state: RangeState,
    created_at: Instant,
    /// False if its epoch was certified before `created_at`.
    is_new: bool,
    changed_at: Instant,
    noticed_at: Option<Instant>,
    /// Its bundle has probably been lost, so the next urgent notice lists it.
    is_suspect: bool,
    /// A relayer has reported it as claimed.
    is_unconfirmed: bool,
    /// It is unsent, but may hold only manual exits or none. No look-up starts until the index has trimmed it.
    is_untrimmed: bool,
    /// It was filled from the span of postponed exits, where the pair had no other range.
    is_paced: bool,
}

/// Each class has its own credit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum ExitClass {
    Recent,
    Backlog,
    Paced,
}

/// The classes of a [`Range`]. A pending one is paced, and may have exits that are not sent.
const UNSENT: usize = 0;
const SUSPECT: usize = 1;
const UNTRIMMED: usize = 2;
const PACED: usize = 3;
const PENDING: usize = 4;

impl Classified for Range {
    fn get_classes(&self) -> [bool; 5] {
        let (is_unsent, is_paced) = (self.is_unsent(), self.is_paced);
        let is_unanswered = self.state == RangeState::Unknown && !self.is_unconfirmed;
        let is_pending = is_paced && (is_unsent || is_unanswered);
        [is_unsent, self.is_suspect, is_unsent && self.is_untrimmed, is_paced, is_pending]
    }
}

impl Range {
    fn new(state: RangeState, is_new: bool, now: Instant) -> Self {
        let (noticed_at, is_suspect, is_unconfirmed, is_untrimmed) = Default::default();
        Self {
            state,
            created_at: now,
            is_new,
            changed_at: now,
            noticed_at,
            is_suspect,
            is_unconfirmed,
            is_untrimmed,
            is_paced: false,
        }
    }

    fn change_state(self, state: RangeState, now: Instant) -> Self {
        let is_untrimmed = self.state == RangeState::Unknown;
        let Self { created_at, is_paced, .. } = self;
        Self { created_at, is_untrimmed, is_paced, ..Self::new(state, self.is_new, now) }
    }

    fn is_unsent(&self) -> bool {
        self.state == RangeState::Unsent
    }

    fn get_exit_class(&self, now: Instant) -> ExitClass {
        match self.is_new && now < self.created_at + BACKLOG_AGE {
            _ if self.is_paced => ExitClass::Paced,
            true => ExitClass::Recent,
            false => ExitClass::Backlog,
        }
    }
}

/// The rules under which exits are selected.
pub(super) struct Selection<'a> {
    pub filter: &'a ExitFilter,
    pub filter_id: FilterId,
    pub listed_tokens: &'a BTreeSet<TokenId>,
    pub relayer: NodeId,
    pub window: u64,
    pub class: ExitClass,
}

#[derive(Default)]
pub(super) struct Pair {
    ranges: RangeMap<Range>,
    pub held: Option<HeldExits>,
    /// Whether `held` may have an exit that is not postponed. Otherwise it ends with the last of those.
    has_final_held: bool,
    pub returns: ReturnPacer,
    /// By the position of its first exit, the credit of each bundle in flight.
    credits: BTreeMap<Position, (u64, ExitClass)>,
    /// Their sums, by class.
    credit_sums: [u64; 3],
    /// The look-ups for older exits since the last loss.
    lookup_turn: usize,
    /// The end and the length of the last run that was published.
    published_end: Position,
    last_run_length: u64,
    /// Changes whenever ranges are added below the others.
    pub revision: u64,

    /// When the last notice was sent, and whether its filter id has been found equal to that of `held`.
    noticed_at: Option<Instant>,
    pub is_held_confirmed: bool,
    /// The repeats since the last answer, and since the last one through a gateway.
    repeat_count: u32,
    pub unconfirmed_count: usize,
    pub is_repeat_due: bool,
    /// The relayers that carried the last urgent and the last periodic notice. Only they may answer.
    pub notice_relayers: [Option<NodeId>; 2],
    urgent_noticed_at: Option<Instant>,
    pub next_urgent_time: Option<Instant>,

    /// Set while the destination has another filter than the cached one, or may have.
    pub is_filter_stale: bool,
    /// The relayer that was last asked for it, and the time from which the next request's interval counts.
    pub filter_request: Option<(NodeId, Instant)>,
    /// The consecutive answers that have shown a stale filter.
    pub filter_mismatch_count: u32,
    /// Whether the cached filter has been compared with the destination's since the pair was opened.
    pub is_filter_checked: bool,
    /// The relayer whose receipt completes that comparison.
    pub filter_check_relayer: Option<NodeId>,

    /// The duration and the end of the last pause of look-ups.
    resend_pause: Option<(Duration, Instant)>,
    pub item_budget: ItemBudget,
}

impl Pair {
    pub fn is_empty(&self) -> bool {
        self.ranges.is_empty() && self.held.is_none()
    }

    /// Returns whether exits may go under the cached filter. `may_filter` if the relayer may have seen another.
    pub fn is_filter_known(&self, may_filter: bool) -> bool {
        !self.is_filter_stale && (self.is_filter_checked || !may_filter)
    }

    /// Returns how many more ranges the handling of `item` may visit than it lists.
    pub fn count_visits(&self, item: &RouterItem) -> usize {
        match item {
            RouterItem::Message(PeerMessage::Acknowledgement(acknowledgement))
                if self.held.is_some_and(|held| held.filter_id != acknowledgement.filter_id) =>
            {
                self.ranges.len()
            }
            RouterItem::Message(message) => {
                let listed = message.get_ranges();
                let overlaps = listed.iter().flat_map(|it| self.ranges.iterate_overlaps(*it));
                overlaps.count().saturating_sub(listed.len())
            }
            _ => self.ranges.len(),
        }
    }

    /// Returns how many ranges the search for its next look-up or urgent notice may visit.
    pub fn count_searched_ranges(&self) -> usize {
        if self.has_unsent_range() || self.has_suspect_range() { self.ranges.len() } else { 0 }
    }

    pub fn get_first_position(&self) -> Option<Position> {
        self.ranges.iter().next().map(|(range, _)| range.start)
    }

    /// Like [`Self::get_first_position`], without the ranges that [`Self::compute_postponed_span`] covers.
    pub fn find_first_prompt_position(&self) -> Option<Position> {
        self.ranges.iter().find(|(_, range)| !range.is_paced).map(|(gap, _)| gap.start)
    }

    /// Like [`Self::get_first_position`], with all postponed exits.
    pub fn find_first_waiting_position(&self) -> Option<Position> {
        let span_start = self.returns.get_span().map(|span| span.range.start);
        self.get_first_position().into_iter().chain(span_start).min()
    }

    /// Returns a range that covers every postponed exit that is in no other than a paced range.
    pub fn compute_postponed_span(&self) -> Option<Gap> {
        let ranges = self.ranges.has_class(PACED).then(|| self.ranges.iter()).into_iter().flatten();
        let paced = ranges.filter(|(_, range)| range.is_paced).map(|(gap, _)| gap);
        paced.chain(self.returns.get_span().map(|span| span.range)).reduce(span_ranges)
    }

    /// Returns `held`, without the postponed exits that are claimed if it has no others.
    pub fn compute_stored_held(&self) -> Option<HeldExits> {
        let held = self.held?;
        let range = if self.has_final_held { held.range } else { self.compute_postponed_span()? };
        Some(HeldExits { range, ..held })
    }

    /// Takes the results of [`Self::compute_stored_held`] and [`Self::compute_postponed_span`].
    pub fn restore_held(&mut self, held: Option<HeldExits>, postponed: Option<Gap>, now: Instant) {
        // If they are equal, each exit of `held` is examined again.
        (self.held, self.has_final_held) = (held, held.map(|it| it.range) != postponed);
        self.is_filter_stale = held.is_some_and(|it| it.filter_id != FilterId::default());
        match postponed {
            Some(span) if held.is_some_and(|it| span_ranges(it.range, span) == it.range) => {
                self.returns.add_span(PostponedSpan {
                    range: span,
                    created_at: now,
                    is_new: false,
                });
            }
            // Release 0.4.0 also postponed accepted exits, and stored no filter with them.
            Some(span) => self.add_unknown(span, now),
            None => {}
        }
    }

    /// Asks the destination about the next postponed exits, once the earlier ones are sent.
    pub fn advance_postponed(&mut self, now: Instant) {
        if self.held.is_none() {
            return;
        }
        if !self.ranges.has_class(PENDING)
            && let Some(PostponedSpan { range: prefix, created_at, is_new }) =
                self.returns.take_prefix()
        {
            let unknown = Range::new(RangeState::Unknown, is_new, now);
            self.ranges.fill_range(
                prefix,
                Range { created_at, is_suspect: true, is_paced: true, ..unknown },
            );
            self.limit_range_count(now);
        }
        if !(self.has_final_held || self.ranges.has_class(PACED))
            && self.returns.get_span().is_none()
        {
            self.held = None;
        }
    }

    /// Returns a position in the first epoch that may have to be sent again.
    pub fn find_first_needed_position(&self) -> Option<Position> {
        self.ranges.iter().next().map(|(gap, range)| match range.state {
            RangeState::Sent(_) => Position(gap.end.0 - 1),
            RangeState::Unsent | RangeState::Unknown => gap.start,
        })
    }

    /// A range that an earlier sequencer may have published counts as older by `inherited_age`.
    pub fn get_max_age(&self, inherited_age: Duration, now: Instant) -> Option<Duration> {
        let origins = self.ranges.iter().map(|(_, range)| (range.created_at, range.is_new));
        let origins = origins.chain(self.returns.get_span().map(|it| (it.created_at, it.is_new)));
        origins.map(|(time, is_new)| now - time + inherited_age * u32::from(!is_new)).max()
    }

    /// Adds the automatic exits of a newly certified epoch, and returns the range that it has added.
    pub fn add_run(&mut self, run: &ExitRun, now: Instant) -> Gap {
        let last_exit = run.automatic_exits.last().expect("the run has an automatic exit");
        let mut added = Gap { start: run.range.start, end: last_exit.position.next() };
        // Spanning the manual exits in between lets a backlog become one range.
        if self
            .ranges
            .iter()
            .next_back()
            .is_some_and(|(last, range)| range.is_unsent() && last.end == self.published_end)
        {
            added.start = added.start.min(self.published_end);
        }
        self.ranges.fill_range(added, Range::new(RangeState::Unsent, true, now));
        (self.published_end, self.last_run_length) = (added.end, run.automatic_exits.len() as u64);
        added
    }

    /// Adds a newly certified run as sent through `relayer`, with the result of [`Self::add_run`] and
    /// [`Self::take_bundle`]. Returns false, and changes nothing, unless nothing is unsent and the window holds it.
    pub fn add_sent_run(
        &mut self,
        bundles: &[EncodedBundle],
        (relayer, window): (NodeId, u64),
        now: Instant,
    ) -> bool {
        let credit: u64 = bundles.iter().map(|it| compute_bundle_credit(it.exit_count)).sum();
        if self.has_unsent_range()
            || bundles[0].range.start < self.ranges.get_end()
            || credit > self.compute_free_credit(ExitClass::Recent, window, now)
        {
            return false;
        }
        for bundle in bundles {
            self.ranges.fill_range(bundle.range, Range::new(RangeState::Sent(relayer), true, now));
            self.take_credit(bundle.first_position, bundle.exit_count, ExitClass::Recent);
        }
        self.published_end = bundles[bundles.len() - 1].range.end;
        self.last_run_length = bundles.iter().map(|bundle| bundle.exit_count as u64).sum();
        self.limit_range_count(now);
        true
    }

    fn take_credit(&mut self, first_position: Position, exit_count: usize, class: ExitClass) {
        let credit = compute_bundle_credit(exit_count);
        let (held_credit, class) = self.credits.entry(first_position).or_insert((0, class));
        *held_credit += credit;
        self.credit_sums[*class as usize] += credit;
    }

    /// The destination is asked about `bounds` in the next urgent notice. It may have accepted exits.
    pub fn add_unknown(&mut self, mut bounds: Gap, now: Instant) {
        let replace = |range| Some(Range { is_paced: false, ..range });
        self.ranges.replace_parts(bounds, |range| range.is_paced, replace);
        let range = Range { is_suspect: true, ..Range::new(RangeState::Unknown, false, now) };
        let mut length = LAST_PIECE_POSITIONS;
        while bounds.start < bounds.end {
            let start = bounds.start.max(Position(bounds.end.0.saturating_sub(length)));
            self.ranges.fill_range(Gap { start, end: bounds.end }, range);
            (bounds.end, length) = (start, length.saturating_mul(PIECE_GROWTH));
        }
        self.revision = self.revision.wrapping_add(1);
        self.limit_range_count(now);
    }

    /// Examines the held exits again, with the postponed ones.
    pub fn release_held(&mut self, now: Instant) {
        if let Some(held) = self.held.take() {
            self.returns.clear_span();
            self.add_unknown(held.range, now);
        }
    }

    /// Returns the credit that further bundles of `class` may take.
    fn compute_free_credit(&self, class: ExitClass, window: u64, now: Instant) -> u64 {
        let [recent_credit, backlog_credit, paced_credit] = self.credit_sums;
        let free_credit = window.saturating_sub(recent_credit + backlog_credit + paced_credit);
        if class == ExitClass::Paced {
            return free_credit.min(PACED_CREDIT.saturating_sub(paced_credit));
        }
        let max_backlog_credit = BACKLOG_CREDIT + BACKLOG_EPOCHS * self.last_run_length;
        let backlog_reserve = max_backlog_credit.min(window / BACKLOG_RESERVE_DIVISOR);
        let reserve = backlog_reserve.saturating_sub(backlog_credit);
        if class == ExitClass::Backlog {
            let shared = free_credit.saturating_sub(window / RECENT_RESERVE_DIVISOR);
            let max_credit = max_backlog_credit.saturating_sub(backlog_credit);
            return shared.max(reserve).min(free_credit).min(max_credit);
        }
        // With this much free credit the reserve limits no bundle, which saves the search.
        let has_backlog = free_credit < reserve + compute_bundle_credit(MAX_BUNDLE_EXITS)
            && self.iterate_unsent().any(|(_, it)| it.get_exit_class(now) == ExitClass::Backlog);
        free_credit.saturating_sub(if has_backlog { reserve } else { 0 })
    }

    fn iterate_unsent(&self) -> impl DoubleEndedIterator<Item = (Gap, &Range)> {
        let ranges = self.has_unsent_range().then(|| self.ranges.iter());
        ranges.into_iter().flatten().filter(|(_, range)| range.is_unsent())
    }

    pub fn has_unsent_range(&self) -> bool {
        self.ranges.has_class(UNSENT)
    }

    /// Returns the oldest recent range that there is credit for, or else the older one whose turn it is.
    pub fn find_lookup(&self, window: u64, now: Instant) -> Option<(Gap, ExitClass)> {
        use ExitClass::*;
        let mut candidates = [None::<(Instant, Gap)>; 3];
        for (gap, range) in self.iterate_unsent().filter(|(_, range)| !range.is_untrimmed) {
            let class = range.get_exit_class(now);
            let found = &mut candidates[class as usize];
            if found.is_none_or(|(created_at, _)| range.created_at < created_at)
                || (class, self.lookup_turn) == (Backlog, 0)
            {
                *found = Some((range.created_at, gap));
            }
        }
        candidates[Paced as usize].take_if(|_| !self.returns.has_allowance());
        let classes = [[Recent, Backlog, Paced], [Recent, Paced, Backlog]][self.lookup_turn % 2];
        classes.into_iter().find_map(|class| {
            let (_, gap) = candidates[class as usize]?;
            let free_credit = self.compute_free_credit(class, window, now);
            (free_credit > BUNDLE_CREDIT_OVERHEAD).then_some((gap, class))
        })
    }

    /// Follows a [`Self::find_lookup`] that has returned `class`.
    pub fn record_lookup(&mut self, class: ExitClass) {
        if class != ExitClass::Recent {
            self.lookup_turn = (self.lookup_turn + 1) % LOOKUP_TURN_COUNT;
        }
    }

    pub fn has_untrimmed_range(&self) -> bool {
        self.ranges.has_class(UNTRIMMED)
    }

    /// Lists the latest first, because the earlier ones are mostly the gaps of manual exits.
    pub fn iterate_untrimmed(&self) -> impl Iterator<Item = Gap> {
        self.iterate_unsent().rev().filter(|(_, range)| range.is_untrimmed).map(|(gap, _)| gap)
    }

    /// The caller has found no deliverable exit in `bounds` from `end` on.
    pub fn trim_range(&mut self, bounds: Gap, end: Position) {
        let end = end.clamp(bounds.start, bounds.end);
        self.remove_unsent(Gap { start: end, end: bounds.end });
        let replace = |range| Some(Range { is_untrimmed: false, ..range });
        self.ranges.replace_parts(bounds, |range| range.is_untrimmed, replace);
    }

    /// Returns the class of the first unsent part of `bounds` that `is_paced`, or that is not.
    pub fn find_class(&self, bounds: Gap, is_paced: bool, now: Instant) -> Option<ExitClass> {
        let mut parts = self.ranges.iterate_overlaps(bounds);
        let (_, range) = parts.find(|(_, it)| it.is_unsent() && it.is_paced == is_paced)?;
        Some(range.get_exit_class(now))
    }

    /// The caller has found no deliverable exit in `bounds`.
    pub fn remove_unsent(&mut self, bounds: Gap) {
        self.ranges.replace_parts(bounds, Range::is_unsent, |_| None);
    }

    /// Selects the next bundle among the unsent parts of `bounds`, whose deliverable exits are all in `run`,
    /// and advances `bounds` past it. The bundle is empty if all of them are refused. The paced parts are only
    /// for a selection of that class.
    pub fn take_bundle(
        &mut self,
        run: &ExitRun,
        bounds: &mut Gap,
        selection: &Selection,
        now: Instant,
    ) -> Option<Vec<ClaimedExit>> {
        let free_credit = self.compute_free_credit(selection.class, selection.window, now);
        let capacity = free_credit.checked_sub(BUNDLE_CREDIT_OVERHEAD + 1)? as usize + 1;
        let capacity = capacity.min(MAX_BUNDLE_EXITS);
        let mut exits = Vec::with_capacity(capacity.min(run.get_exits_within(*bounds).len()));
        let (mut sent, mut examined) = (Vec::<(Gap, Range)>::new(), *bounds);
        let (mut refused, mut postponed) = (None::<Gap>, None::<PostponedSpan>);
        let (mut has_unlisted_token, mut has_final_refusal) = (false, false);
        let is_paced = selection.class == ExitClass::Paced;
        let is_selected = |range: &Range| range.is_unsent() && range.is_paced == is_paced;
        let unsent = self.ranges.iterate_overlaps(*bounds).filter(|(_, range)| is_selected(range));
        'parts: for (part, range) in unsent {
            for exit in run.get_exits_within(part) {
                let own =
                    Gap { start: exit.range_start.max(part.start), end: exit.position.next() };
                let refusal = selection.filter.find_refusal(&exit.payment, selection.listed_tokens);
                let is_postponed = refusal.is_some()
                    && exit.payment.terms.is_returnable()
                    && !selection.filter.is_source_blocked;
                let needs_allowance = is_postponed && is_paced;
                if exits.len() == capacity || needs_allowance && !self.returns.take_allowance() {
                    examined.end = own.start;
                    break 'parts;
                }
                if let Some(refusal) = refusal.filter(|_| !needs_allowance) {
                    refused.get_or_insert(own).end = own.end;
                    has_unlisted_token |= refusal == FilterRefusal::UnlistedToken;
                    has_final_refusal |= !is_postponed;
                    if is_postponed {
                        let Range { created_at, is_new, .. } = *range;
                        let span = PostponedSpan { range: own, created_at, is_new };
                        postponed.get_or_insert(span).range.end = own.end;
                    }
                    continue;
                }
                exits.push(ClaimedExit::from(exit));
                match sent.last_mut() {
                    Some((last, _)) if last.end == own.start => last.end = own.end,
                    _ => sent
                        .push((own, range.change_state(RangeState::Sent(selection.relayer), now))),
                }
            }
        }
        self.ranges.replace_parts(examined, is_selected, |_| None);
        sent.into_iter().for_each(|(gap, range)| self.ranges.fill_range(gap, range));
        bounds.start = examined.end;
        if let Some(range) = refused {
            let count = has_unlisted_token.then_some(selection.listed_tokens.len() as u64);
            let filter_id = selection.filter_id;
            self.add_held(HeldExits { range, filter_id, listed_token_count: count }, now);
            self.has_final_held |= has_final_refusal;
        }
        postponed.inspect(|span| self.returns.add_span(*span));
        if let Some(first) = exits.first() {
            self.take_credit(first.position, exits.len(), selection.class);
            if is_paced {
                self.returns.last_relayer = Some(selection.relayer);
            }
        }
        self.limit_range_count(now);
        (refused.is_some() || !exits.is_empty()).then_some(exits)
    }

    fn add_held(&mut self, added: HeldExits, now: Instant) {
        if self.held.is_some_and(|held| held.filter_id != added.filter_id) {
            self.release_held(now);
        }
        if self.held.is_none() {
            (self.is_held_confirmed, self.noticed_at, self.has_final_held) = (false, None, false);
        }
        let held = self.held.get_or_insert(added);
        held.range = span_ranges(held.range, added.range);
        held.listed_token_count = held.listed_token_count.or(added.listed_token_count);
    }

    /// A gateway has brought the destination's word that `claimed` is claimed in certified epochs.
    pub fn remove_claimed(&mut self, claimed: &[Gap], now: Instant) {
        for &bounds in claimed {
            self.return_credit(bounds);
            self.ranges.replace_parts(bounds, |_| true, |_| None);
        }
        self.limit_range_count(now);
    }

    /// `relayer` says that the destination has processed `processed`. If it carried no notice, only its own
    /// bundles count, and the unknown ranges into which they may have been merged.
    pub fn record_unconfirmed(&mut self, processed: &[Gap], relayer: NodeId, now: Instant) {
        let has_carried_notice = self.notice_relayers.contains(&Some(relayer));
        let is_selected = |it: &Range| {
            has_carried_notice
                || [RangeState::Sent(relayer), RangeState::Unknown].contains(&it.state)
        };
        for &bounds in processed {
            if self.ranges.iterate_overlaps(bounds).any(|(_, range)| is_selected(range)) {
                self.return_credit(bounds);
            }
            let replace = |range| Some(Range { is_unconfirmed: true, is_suspect: false, ..range });
            self.ranges.replace_parts(bounds, is_selected, replace);
        }
        self.limit_range_count(now);
    }

    /// Makes `missing` unsent, and returns the relayers through which parts of it had gone. An answer to a
    /// notice says nothing about what was sent after that.
    pub fn record_missing(
        &mut self,
        missing: &[Gap],
        is_answer: bool,
        now: Instant,
    ) -> BTreeSet<NodeId> {
        let mut relayers = BTreeSet::new();
        let is_selected = |range: &Range| match range.state {
            RangeState::Unsent => false,
            RangeState::Sent(_) => !is_answer || range.noticed_at.is_some(),
            RangeState::Unknown => is_answer,
        };
        for &bounds in missing {
            let parts = self.ranges.iterate_overlaps(bounds).filter(|(_, it)| is_selected(it));
            for (part, range) in Vec::from_iter(parts.map(|(part, range)| (part, *range))) {
                self.return_credit(part);
                match range.state {
                    RangeState::Sent(relayer) if range.is_paced => {
                        self.returns.record_missing(relayer)
                    }
                    RangeState::Sent(relayer) => _ = relayers.insert(relayer),
                    RangeState::Unsent | RangeState::Unknown => {}
                }
                if !range.is_paced {
                    self.lookup_turn = 0;
                }
            }
            let replace = |range: Range| Some(range.change_state(RangeState::Unsent, now));
            self.ranges.replace_parts(bounds, is_selected, replace);
        }
        if !relayers.is_empty() && self.get_resend_time(now).is_none() {
            let delay = match self.resend_pause {
                Some((delay, end)) if now < end + LOSS_MEMORY => {
                    (2 * delay).clamp(MIN_RESEND_DELAY, MAX_RESEND_DELAY)
                }
                _ => Duration::ZERO,
            };
            self.resend_pause = Some((delay, now + delay));
        }
        self.limit_range_count(now);
        relayers
    }

    /// Returns the end of the present pause of look-ups.
    pub fn get_resend_time(&self, now: Instant) -> Option<Instant> {
        self.resend_pause.map(|(_, end)| end).filter(|end| *end > now)
    }

    fn return_credit(&mut self, bounds: Gap) {
        let returned = self.credits.extract_if(bounds.start..bounds.end, |_, _| true);
        for (_, (credit, class)) in returned {
            self.credit_sums[class as usize] -= credit;
        }
    }

    /// Marks for the next urgent notice what went through `relayer`, in a bundle or in the last such notice,
    /// and what is unknown.
    pub fn suspect_ranges(&mut self, relayer: NodeId) {
        self.filter_check_relayer.take_if(|asked| *asked == relayer);
        let noticed_at =
            self.urgent_noticed_at.filter(|_| self.notice_relayers[0] == Some(relayer));
        self.ranges.modify_values(|_, range| {
            range.is_suspect |= !range.is_unconfirmed
                && ([RangeState::Sent(relayer), RangeState::Unknown].contains(&range.state)
                    || noticed_at.is_some() && range.noticed_at == noticed_at);
        });
    }

    pub fn suspect_unknown_ranges(&mut self) {
        self.ranges.modify_values(|_, range| {
            range.is_suspect |= !range.is_unconfirmed && range.state == RangeState::Unknown;
        });
    }

    /// `relayer` has only been slow, so the notices that may have overtaken its bundles are void.
    pub fn void_notices(&mut self, relayer: NodeId) {
        self.ranges.modify_values(|_, range| {
            if range.state == RangeState::Sent(relayer) {
                (range.noticed_at, range.is_suspect) = (None, false);
            }
        });
    }

    pub fn has_suspect_range(&self) -> bool {
        self.ranges.has_class(SUSPECT)
    }

    pub fn take_urgent_notice(&mut self, now: Instant) -> Vec<Gap> {
        self.urgent_noticed_at = Some(now);
        // Consecutive lost bundles are one gap at the destination, whatever their number of ranges.
        if self.ranges.iter().filter(|(_, it)| it.is_suspect).nth(MAX_URGENT_RANGES).is_some() {
            self.merge_ranges(now, |length, left, right| {
                left.is_suspect && right.is_suspect && length <= LAST_PIECE_POSITIONS
            });
        }
        let notice = self.take_ranges(|range| range.is_suspect, MAX_URGENT_RANGES, now);
        self.ranges.modify_values(|_, range| range.is_suspect = false);
        notice
    }

    /// Returns the ranges of a notice if one is due, and whether it is a repeat. A bundle that is younger
    /// than `get_min_age` of its relayer may still be in flight.
    pub fn take_periodic_notice(
        &mut self,
        get_min_age: impl Fn(NodeId) -> Duration,
        has_gateway: bool,
        now: Instant,
    ) -> Option<(Vec<Gap>, bool)> {
        let interval = self.compute_repeat_interval();
        let is_eligible = |range: &Range| match range.state {
            RangeState::Unsent => false,
            RangeState::Sent(relayer) => range.changed_at + get_min_age(relayer) <= now,
            RangeState::Unknown => true,
        };
        let is_overdue = |range: &Range, interval: Duration| {
            let interval = match range.is_unconfirmed && !has_gateway {
                true => interval.max(UNCONFIRMED_REPEAT_INTERVAL),
                false => interval,
            };
            is_eligible(range) && range.noticed_at.is_some_and(|time| time + interval <= now)
        };
        let is_filter_due = self.get_filter_notice_time(now).is_some_and(|time| time <= now);
        let is_repeat = self.ranges.iter().any(|(_, range)| is_overdue(range, interval))
            || is_filter_due && self.noticed_at.is_some() && !self.is_held_confirmed;
        let lists_all = is_repeat | std::mem::take(&mut self.is_repeat_due);
        if !lists_all && !is_filter_due && self.repeat_count >= MAX_PROMPT_REPEATS {
            return None;
        }
        let notice = self.take_ranges(
            |range| {
                is_eligible(range) && range.noticed_at.is_none()
                    || lists_all && is_overdue(range, Duration::ZERO)
            },
            MAX_MESSAGE_RANGES,
            now,
        );
        if notice.is_empty() && !is_filter_due && !(lists_all && self.held.is_some()) {
            return None;
        }
        self.repeat_count = self.repeat_count.saturating_add(is_repeat.into());
        self.unconfirmed_count += usize::from(is_repeat);
        (self.noticed_at, self.is_held_confirmed) = (Some(now), false);
        Some((notice, is_repeat))
    }

    /// Returns when the destination has to be asked for its filter id, even without a range.
    pub fn get_filter_notice_time(&self, now: Instant) -> Option<Instant> {
        let needs_filter = self.is_filter_stale && !self.ranges.is_empty();
        let interval = match self.is_held_confirmed && !needs_filter {
            true => MAX_REPEAT_INTERVAL,
            false => self.compute_repeat_interval(),
        };
        (self.held.is_some() || needs_filter)
            .then(|| self.noticed_at.map_or(now, |time| time + interval))
    }

    fn compute_repeat_interval(&self) -> Duration {
        (MIN_REPEAT_INTERVAL * (1 << self.repeat_count.min(4))).min(MAX_REPEAT_INTERVAL)
    }

    /// The destination has shown that it runs.
    pub fn reset_repeats(&mut self) {
        self.repeat_count = 0;
    }

    /// Lists the latest first, the paced ones after the others, and the unconfirmed ones last.
    fn take_ranges(
        &mut self,
        is_selected: impl Fn(&Range) -> bool,
        max_count: usize,
        now: Instant,
    ) -> Vec<Gap> {
        let (mut notice, mut is_truncated) = (Vec::<Gap>::new(), false);
        let get_rank = |it: &Range| if it.is_unconfirmed { 2 } else { u8::from(it.is_paced) };
        let has_paced_range = self.ranges.has_class(PACED);
        for rank in (0..3).filter(|rank| *rank != 1 || has_paced_range) {
            self.ranges.modify_values(|gap, range| {
                if is_truncated || get_rank(range) != rank || !is_selected(range) {
                    return;
                }
                let is_full = notice.len() == max_count;
                match notice.last_mut() {
                    Some(last) if last.start == gap.end && range.state != RangeState::Unknown => {
                        last.start = gap.start;
                    }
                    _ if is_full => return is_truncated = true,
                    _ => notice.push(gap),
                }
                range.noticed_at = Some(now);
            });
        }
        notice
    }

    /// Joins the ranges of a backlog that has grown by one for each epoch.
    pub fn merge_backlog(&mut self, now: Instant) {
        let is_backlog = |it: &Range| {
            it.is_unsent() && it.is_new && it.get_exit_class(now) == ExitClass::Backlog
        };
        let should_merge = |(left_gap, left): (Gap, &Range), (right_gap, right): (Gap, &Range)| {
            left_gap.end == right_gap.start
                && is_backlog(left)
                && is_backlog(right)
                && right.created_at < left.created_at + BACKLOG_RANGE_INTERVAL
        };
        let mut neighbors = self.iterate_unsent().zip(self.iterate_unsent().skip(1));
        let has_merge = neighbors.any(|(left, right)| should_merge(left, right));
        drop(neighbors);
        if has_merge {
            self.ranges.merge_neighbors(|(left_gap, left), (right_gap, right)| {
                should_merge((left_gap, &left), (right_gap, &right)).then_some(left)
            });
        }
    }

    /// Exits that alternate with refused ones are a range each, and can outrun the acknowledgements. So the
    /// unconfirmed ranges stay apart from those that may be lost, which a notice lists first.
    fn limit_range_count(&mut self, now: Instant) {
        if self.ranges.len() <= MAX_RANGES {
            return;
        }
        let is_committed = |range: &Range| range.is_unconfirmed && !range.is_unsent();
        self.merge_ranges(now, |_, left, right| is_committed(left) && is_committed(right));
        for may_mix in [false, true] {
            if self.ranges.len() <= MAX_RANGES / 4 * 3 {
                return;
            }
            // Each four of the lower half become one, so the credits stay within the ranges.
            let mut index = 0;
            self.merge_ranges(now, |_, left, right| {
                index += 1;
                (index < MAX_RANGES / 2 && index % 4 != 0)
                    && (may_mix || left.is_unconfirmed == right.is_unconfirmed)
            });
        }
    }

    /// Replaces two consecutive ranges by an unknown one wherever `should_merge`, which also gets its length.
    fn merge_ranges(
        &mut self,
        now: Instant,
        mut should_merge: impl FnMut(u64, &Range, &Range) -> bool,
    ) {
        self.ranges.merge_neighbors(|(left_gap, left), (right_gap, right)| {
            should_merge(right_gap.end.0 - left_gap.start.0, &left, &right).then(|| Range {
                created_at: left.created_at.min(right.created_at),
                is_suspect: left.is_suspect || right.is_suspect,
                is_unconfirmed: left.is_unconfirmed && right.is_unconfirmed,
                is_paced: left.is_paced && right.is_paced,
                ..Range::new(RangeState::Unknown, false, now)
            })
        });
    }
}

#[cfg(test)]
mod tests {
    use buttonwood_protocol::testing::{TestNetwork, build_withdrawal};
    use buttonwood_protocol::{Amount, ChainId, ClaimMode, Registry, encode};

    use super::*;
    use crate::ExitLog;
    use crate::publisher::bundling::{EncodedEpoch, find_exit_run};
    use crate::wire::BundleBody;

    const RELAYER: NodeId = NodeId::Relayer(0);

    /// Each epoch has that many automatic exits to chain 1, then a manual one, and then one to chain 2.
    fn build_epochs(exit_counts: &[usize]) -> (Vec<ExitLog>, Registry) {
        let mut network = TestNetwork::new(3, Amount(10_000), Position(0));
        let logs = Vec::from_iter(exit_counts.iter().map(|&count| {
            let mut withdrawals = vec![build_withdrawal(1, 1); count + 1];
            withdrawals[count].payment.claim_mode = ClaimMode::Manual;
            withdrawals.push(build_withdrawal(2, 1));
            let input = network.build_input(0, Vec::new(), withdrawals);
            ExitLog::from_executed(network.execute_epoch(0, input).unwrap().0.into())
        }));
        (logs, network.registry)
    }

    fn describe_pair(pair: &Pair) -> String {
        let Pair { credits, credit_sums, published_end, last_run_length, .. } = pair;
        let ranges = Vec::from_iter(pair.ranges.iter());
        format!("{ranges:?} {credits:?} {credit_sums:?} {published_end} {last_run_length}")
    }

    #[test]
    fn encoded_run_gives_the_bundles_and_the_state_of_a_selection() {
        let (logs, registry) = build_epochs(&[1, 1_000, 2_300, 7]);
        let (mut selecting, mut sending, now) = (Pair::default(), Pair::default(), Instant::now());
        let selection = Selection {
            filter: &ExitFilter::default(),
            filter_id: FilterId::default(),
            listed_tokens: registry.get_listed_tokens(),
            relayer: RELAYER,
            window: CREDIT_WINDOW,
            class: ExitClass::Recent,
        };
        for log in &logs {
            let (run, mut expected) = (find_exit_run(log, ChainId(1)).unwrap(), Vec::new());
            let mut bounds = selecting.add_run(&run, now);
            while let Some(exits) = selecting.take_bundle(&run, &mut bounds, &selection, now) {
                expected.push(encode(&BundleBody { exit_proof: log.prove_exits(&exits), exits }));
            }
            let encoded = EncodedEpoch::new(log, &registry);
            let bundles = &encoded.bundles[encoded.runs[0].1.clone()];
            assert!(sending.add_sent_run(bundles, (RELAYER, CREDIT_WINDOW), now));
            assert!(bundles.iter().map(|it| &encoded.bodies[it.body_bytes.clone()]).eq(&expected));
            assert_eq!(describe_pair(&sending), describe_pair(&selecting));
        }
    }

    #[test]
    fn encoded_run_is_refused_beyond_the_window_behind_unsent_exits_and_within_a_known_range() {
        let ((logs, registry), now) = (build_epochs(&[5, 20]), Instant::now());
        let encoded = EncodedEpoch::new(&logs[1], &registry);
        let (bundles, credit) = (&encoded.bundles[..1], compute_bundle_credit(20));
        let mut pairs = <[Pair; 3]>::default();
        pairs[1].add_run(&find_exit_run(&logs[0], ChainId(1)).unwrap(), now);
        pairs[2].add_unknown(Gap { start: Position(0), end: Position(10) }, now);
        for (pair, window) in pairs.iter_mut().zip([credit - 1, credit, credit]) {
            let expected = describe_pair(pair);
            assert!(!pair.add_sent_run(bundles, (RELAYER, window), now));
            assert_eq!(describe_pair(pair), expected);
        }
        assert!(pairs[0].add_sent_run(bundles, (RELAYER, credit), now));
    }
}
