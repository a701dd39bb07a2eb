//! [`RangeMap`]: disjoint ranges of positions, each with a value.

use std::collections::BTreeMap;

use buttonwood_protocol::{Gap, Position};

/// By start, the end and the value of each range.
pub(crate) struct RangeMap<T>(BTreeMap<Position, (Position, T)>);

impl<T> Default for RangeMap<T> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

pub(crate) fn intersect_ranges(left: Gap, right: Gap) -> Gap {
    Gap { start: left.start.max(right.start), end: left.end.min(right.end) }
}

/// Returns the shortest range that covers both.
pub(crate) fn span_ranges(left: Gap, right: Gap) -> Gap {
    Gap { start: left.start.min(right.start), end: left.end.max(right.end) }
}

/// Joins `range` to the last of `ranges` if they adjoin, so that a pair without manual exits keeps one.
pub(crate) fn append_range(ranges: &mut Vec<Gap>, range: Gap) {
    match ranges.last_mut() {
        Some(last) if last.end == range.start => last.end = range.end,
        _ => ranges.push(range),
    }
}

impl<T: Copy> RangeMap<T> {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = (Gap, &T)> {
        self.0.iter().map(|(&start, (end, value))| (Gap { start, end: *end }, value))
    }

    pub fn iter_mut(&mut self) -> impl DoubleEndedIterator<Item = (Gap, &mut T)> {
        self.0.iter_mut().map(|(&start, (end, value))| (Gap { start, end: *end }, value))
    }

    /// Returns the parts within `bounds`, in ascending order.
    pub fn iterate_overlaps(&self, bounds: Gap) -> impl Iterator<Item = (Gap, &T)> {
        let previous = self.0.range(..bounds.start).next_back();
        let later = self.0.range(bounds.start..).take_while(move |(start, _)| **start < bounds.end);
        let parts = previous.into_iter().chain(later).map(move |(&start, (end, value))| {
            (intersect_ranges(Gap { start, end: *end }, bounds), value)
        });
        parts.filter(|(part, _)| part.start < part.end)
    }

    /// Returns the parts of `bounds` that no range covers, in ascending order.
    pub fn list_uncovered(&self, bounds: Gap) -> Vec<Gap> {
        let (mut parts, mut start) = (Vec::new(), bounds.start);
        for (covered, _) in self.iterate_overlaps(bounds) {
            parts.extend((start < covered.start).then_some(Gap { start, end: covered.start }));
            start = covered.end;
        }
        parts.extend((start < bounds.end).then_some(Gap { start, end: bounds.end }));
        parts
    }

    /// Gives `value` to the parts of `bounds` that have none.
    pub fn fill_range(&mut self, bounds: Gap, value: T) {
        for part in self.list_uncovered(bounds) {
            self.0.insert(part.start, (part.end, value));
        }
    }

    /// Replaces or removes the parts within `bounds` whose value `is_selected`. Their other parts keep it.
    pub fn replace_parts(
        &mut self,
        bounds: Gap,
        is_selected: impl Fn(&T) -> bool,
        mut replace: impl FnMut(T) -> Option<T>,
    ) {
        let parts = self.iterate_overlaps(bounds).filter(|(_, value)| is_selected(value));
        for part in Vec::from_iter(parts.map(|(part, _)| part)) {
            let (&start, &(end, value)) =
                self.0.range(..=part.start).next_back().expect("a range covers the part");
            if start < part.start {
                self.0.insert(start, (part.start, value));
            }
            if part.end < end {
                self.0.insert(part.end, (end, value));
            }
            match replace(value) {
                Some(value) => self.0.insert(part.start, (part.end, value)),
                None => self.0.remove(&part.start),
            };
        }
    }

    /// Replaces two consecutive ranges by one that spans them, wherever `merge` returns its value.
    pub fn merge_neighbors(&mut self, mut merge: impl FnMut((Gap, T), (Gap, T)) -> Option<T>) {
        let mut merged = Vec::<(Gap, T)>::with_capacity(self.len());
        for (range, &value) in self.iter() {
            match merged.last_mut().and_then(|last| Some((merge(*last, (range, value))?, last))) {
                Some((value, last)) => *last = (Gap { start: last.0.start, end: range.end }, value),
                None => merged.push((range, value)),
            }
        }
        self.0 =
            merged.into_iter().map(|(range, value)| (range.start, (range.end, value))).collect();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_sequence_of_three_changes_matches_an_array() {
        const LENGTH: u64 = 5;
        let bounds = (0..LENGTH).flat_map(|start| (start..=LENGTH).map(move |end| (start, end)));
        let changes = Vec::from_iter(bounds.flat_map(|it| (0..3).map(move |kind| (it, kind))));
        for number in 0..changes.len().pow(3) {
            let (mut map, mut expected) = (RangeMap::default(), [None::<u32>; LENGTH as usize]);
            for step in 0..3 {
                let ((start, end), kind) =
                    changes[number / changes.len().pow(step) % changes.len()];
                let bounds = Gap { start: Position(start), end: Position(end) };
                let replace = |value| (kind == 1).then_some(value + 10);
                match kind {
                    0 => map.fill_range(bounds, step),
                    _ => map.replace_parts(bounds, |value| *value != 1, replace),
                }
                for slot in &mut expected[start as usize..end as usize] {
                    *slot = match (kind, *slot) {
                        (0, value) => value.or(Some(step)),
                        (_, Some(1)) => Some(1),
                        (_, value) => value.and_then(replace),
                    };
                }
            }
            let mut actual = [None; LENGTH as usize];
            for (range, value) in map.iter() {
                assert!(range.start < range.end);
                for slot in &mut actual[range.start.0 as usize..range.end.0 as usize] {
                    assert_eq!(slot.replace(*value), None);
                }
            }
            assert_eq!(actual, expected);
        }
    }
}
