//! [`RangeMap`]: disjoint ranges of positions, each with a value.

use std::collections::BTreeMap;

use buttonwood_protocol::{Gap, Position};

const CLASS_COUNT: usize = 5;

#[cfg(test)]
thread_local! {
    /// How many ranges this thread has read or written.
    pub(crate) static STEP_COUNT: std::cell::Cell<usize> = const { std::cell::Cell::new(0) };
}

fn count_step() {
    #[cfg(test)]
    STEP_COUNT.set(STEP_COUNT.get() + 1);
}

/// A value of a [`RangeMap`], which counts the ranges of each class, so that no caller has to search for none.
pub(crate) trait Classified: Copy {
    /// Returns whether it belongs to each class.
    fn get_classes(&self) -> [bool; CLASS_COUNT] {
        [false; _]
    }
}

impl Classified for () {}

#[derive(Default)]
struct ClassCounts([u32; CLASS_COUNT]);

impl ClassCounts {
    fn replace_value<T: Classified>(&mut self, removed: Option<&T>, added: Option<&T>) {
        let [removed, added] = [removed, added].map(|it| it.map_or([false; _], T::get_classes));
        for (class, count) in self.0.iter_mut().enumerate() {
            *count = *count + u32::from(added[class]) - u32::from(removed[class]);
        }
    }
}

/// By start, the end and the value of each range.
pub(crate) struct RangeMap<T>(BTreeMap<Position, (Position, T)>, ClassCounts);

impl<T> Default for RangeMap<T> {
    fn default() -> Self {
        Self(BTreeMap::new(), ClassCounts::default())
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

impl<T: Classified> RangeMap<T> {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = (Gap, &T)> {
        let entries = self.0.iter().inspect(|_| count_step());
        entries.map(|(&start, (end, value))| (Gap { start, end: *end }, value))
    }

    pub fn has_class(&self, class: usize) -> bool {
        self.1.0[class] > 0
    }

    /// Visits the ranges in descending order.
    pub fn modify_values(&mut self, mut modify: impl FnMut(Gap, &mut T)) {
        for (&start, (end, value)) in self.0.iter_mut().rev() {
            count_step();
            let previous = *value;
            modify(Gap { start, end: *end }, value);
            self.1.replace_value(Some(&previous), Some(value));
        }
    }

    /// Returns the end of the last range, or position 0.
    pub fn get_end(&self) -> Position {
        self.0.last_key_value().map_or(Position(0), |(_, (end, _))| *end)
    }

    /// Replaces the range that has the same start, or with `None` removes it.
    fn set_range(&mut self, Gap { start, end }: Gap, value: Option<T>) {
        count_step();
        let removed = match value {
            Some(value) => self.0.insert(start, (end, value)),
            None => self.0.remove(&start),
        };
        self.1.replace_value(removed.as_ref().map(|(_, value)| value), value.as_ref());
    }

    /// Returns the parts within `bounds`, in ascending order.
    pub fn iterate_overlaps(&self, bounds: Gap) -> impl Iterator<Item = (Gap, &T)> {
        let previous = self.0.range(..bounds.start).next_back();
        let later = self.0.range(bounds.start..).take_while(move |(start, _)| **start < bounds.end);
        let parts = previous.into_iter().chain(later).map(move |(&start, (end, value))| {
            count_step();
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
        if (self.get_end()..bounds.end).contains(&bounds.start) {
            return self.set_range(bounds, Some(value));
        }
        for part in self.list_uncovered(bounds) {
            self.set_range(part, Some(value));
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
                self.set_range(Gap { start, end: part.start }, Some(value));
            }
            if part.end < end {
                self.set_range(Gap { start: part.end, end }, Some(value));
            }
            self.set_range(part, replace(value));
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
        self.1 = ClassCounts::default();
        merged.iter().for_each(|(_, value)| self.1.replace_value(None, Some(value)));
        self.0 =
            merged.into_iter().map(|(range, value)| (range.start, (range.end, value))).collect();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    impl Classified for u32 {
        fn get_classes(&self) -> [bool; CLASS_COUNT] {
            [*self == 0, *self >= 10, true, false, false]
        }
    }

    fn check_counts(map: &RangeMap<u32>) {
        let count_class = |class: usize| map.iter().filter(|it| it.1.get_classes()[class]).count();
        assert_eq!(map.1.0.map(|count| count as usize), std::array::from_fn(count_class));
    }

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
            check_counts(&map);
            map.modify_values(|range, value| *value *= range.start.0 as u32);
            check_counts(&map);
            map.merge_neighbors(|(_, left), (_, right)| (left <= right).then_some(right));
            check_counts(&map);
        }
    }
}
