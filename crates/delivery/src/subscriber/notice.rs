//! Divides the ranges of a notice into claimed and unclaimed parts.

use buttonwood_protocol::{Gap, Position};

use crate::ranges::intersect_ranges;
use crate::wire::MAX_MESSAGE_RANGES;

pub(super) struct NoticeScan {
    /// The next is last.
    remaining: Vec<Gap>,
    /// The last gap that was read, and the position from which it is the first.
    last_gap: Option<(Position, Gap)>,
    max_read_count: usize,
    /// Includes the reads of `last_gap`, so that it bounds the size of the answer too.
    pub read_count: usize,
    pub claimed: Vec<Gap>,
    pub unclaimed: Vec<Gap>,
}

impl NoticeScan {
    pub fn new(mut ranges: Vec<Gap>, max_read_count: usize) -> Self {
        ranges.reverse();
        let (last_gap, read_count, claimed, unclaimed) = Default::default();
        Self { remaining: ranges, last_gap, max_read_count, read_count, claimed, unclaimed }
    }

    pub fn is_truncated(&self) -> bool {
        !self.remaining.is_empty()
    }

    pub fn is_finished(&self) -> bool {
        self.remaining.is_empty()
            || self.read_count >= self.max_read_count
            || self.claimed.len().max(self.unclaimed.len()) >= MAX_MESSAGE_RANGES
    }

    /// Examines the next part. `find_gap` returns the first open gap that ends after a position.
    pub fn advance(&mut self, find_gap: impl FnOnce(Position) -> Gap) {
        let Some(range) = self.remaining.pop() else { return };
        let cached = self.last_gap.filter(|(from, gap)| (*from..gap.end).contains(&range.start));
        let (from, gap) = cached.unwrap_or_else(|| (range.start, find_gap(range.start)));
        self.read_count += 1;
        self.last_gap = Some((from.min(gap.start), gap));
        let parts = [
            (&mut self.claimed, Gap { start: range.start, end: gap.start.min(range.end) }),
            (&mut self.unclaimed, intersect_ranges(range, gap)),
            (&mut self.remaining, Gap { start: gap.end, end: range.end }),
        ];
        for (list, part) in parts.into_iter().filter(|(_, part)| part.start < part.end) {
            list.push(part);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_position_is_classified_as_its_gap_says_until_the_budget_ends() {
        let build = |ranges: &[(u64, u64)]| {
            Vec::from_iter(
                ranges.iter().map(|&(a, b)| Gap { start: Position(a), end: Position(b) }),
            )
        };
        let gaps = build(&[(2, 4), (6, 7), (10, u64::MAX)]);
        let run_scan = |budget| {
            let mut scan = NoticeScan::new(build(&[(9, 12), (3, 8), (0, 1)]), budget);
            while !scan.is_finished() {
                scan.advance(|position| *gaps.iter().find(|gap| gap.end > position).unwrap());
            }
            (scan.is_truncated(), scan.claimed, scan.unclaimed)
        };
        let claimed = build(&[(9, 10), (4, 6), (7, 8), (0, 1)]);
        assert_eq!(run_scan(9), (false, claimed, build(&[(10, 12), (3, 4), (6, 7)])));
        assert_eq!(run_scan(2), (true, build(&[(9, 10)]), build(&[(10, 12), (3, 4)])));
    }
}
