//! [`ReturnPacer`]: the returnable exits that a destination's filter refuses, and the rate at which they go.

use buttonwood_protocol::{Gap, NodeId, Position};
use tokio::time::Instant;

use crate::MAX_RETURNS_PER_SECOND;
use crate::ranges::span_ranges;

/// Until the destination has named one.
const INITIAL_SHARE: u16 = 100;
/// Other destinations' exits take positions too, so a prefix grows while it has less than a share.
const MIN_PREFIX_POSITIONS: u64 = 4_096;
const PREFIX_GROWTH: u64 = 4;

/// Covers postponed exits. The other fields are those of the oldest range in which they were found.
#[derive(Clone, Copy)]
pub(super) struct PostponedSpan {
    pub range: Gap,
    pub created_at: Instant,
    pub is_new: bool,
}

#[derive(Default)]
pub(super) struct ReturnPacer {
    /// Covers the postponed exits that are in no range of the pair.
    span: Option<PostponedSpan>,
    /// Whether the next prefix may be released before the next tick.
    is_release_due: bool,
    /// The length of the last prefix, unless that has ended the span, and the exits that were sent since.
    prefix_length: Option<u64>,
    sent_count: usize,
    /// How many exits the destination takes a second, and how many may go until the next tick.
    share: Option<u16>,
    allowance: u16,
    /// The index of the relayer that carries them in the pair's order of preference, and the last that has.
    pub relayer_index: usize,
    pub last_relayer: Option<NodeId>,
}

impl ReturnPacer {
    pub fn get_span(&self) -> Option<PostponedSpan> {
        self.span
    }

    pub fn add_span(&mut self, added: PostponedSpan) {
        let span = self.span.get_or_insert(added);
        span.range = span_ranges(span.range, added.range);
        span.created_at = span.created_at.min(added.created_at);
        span.is_new &= added.is_new;
    }

    pub fn clear_span(&mut self) {
        (self.span, self.prefix_length) = (None, None);
    }

    pub fn set_share(&mut self, share: u16) {
        self.share = Some(share.clamp(1, MAX_RETURNS_PER_SECOND));
    }

    /// Call it at most once a second.
    pub fn renew_allowance(&mut self) {
        (self.allowance, self.is_release_due) = (self.share.unwrap_or(INITIAL_SHARE), true);
    }

    pub fn has_allowance(&self) -> bool {
        self.allowance > 0
    }

    /// Returns whether one more exit may go.
    pub fn take_allowance(&mut self) -> bool {
        let Some(allowance) = self.allowance.checked_sub(1) else { return false };
        (self.allowance, self.sent_count) = (allowance, self.sent_count + 1);
        true
    }

    /// Removes the oldest part of the span. What is added to an empty span waits for a tick, to share a notice.
    pub fn take_prefix(&mut self) -> Option<PostponedSpan> {
        let span @ PostponedSpan { range, .. } = self.span.filter(|_| self.is_release_due)?;
        let share = self.share.unwrap_or(INITIAL_SHARE).into();
        let growth = if std::mem::take(&mut self.sent_count) < share { PREFIX_GROWTH } else { 1 };
        let length =
            self.prefix_length.map_or(MIN_PREFIX_POSITIONS, |it| it.saturating_mul(growth));
        let end = range.end.min(Position(range.start.0.saturating_add(length)));
        self.is_release_due = end < range.end;
        let remainder = PostponedSpan { range: Gap { start: end, ..range }, ..span };
        (self.span, self.prefix_length) =
            self.is_release_due.then_some((remainder, length)).unzip();
        Some(PostponedSpan { range: Gap { end, ..range }, ..span })
    }

    /// The destination lacks exits that went through `relayer`. It may have been beyond its budget, so that
    /// counts as no loss of the relayer, and only the next such exits take another.
    pub fn record_missing(&mut self, relayer: NodeId) {
        if self.last_relayer.take_if(|last| *last == relayer).is_some() {
            self.relayer_index += 1;
        }
    }
}
