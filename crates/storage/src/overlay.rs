//! Unflushed writes, in layers that views share with the store.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::sync::Arc;

use buttonwood_runtime::BlockingDrop;
use itertools::{Either, Itertools};

use crate::sorted_runs::SortedRuns;
use crate::tables::KeyRange;
use crate::{Direction, MAX_KEY_BYTES, MAX_VALUE_BYTES, Value};

/// Sorts as its bytes do. Most comparisons end with the first field, without a call of `memcmp`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct LayerKey {
    /// The first bytes, and zeros after a shorter key.
    prefix: [u64; 2],
    bytes: Value,
}

impl LayerKey {
    fn new(key: &[u8]) -> Self {
        let (mut padded, length) = ([0; 16], key.len().min(16));
        padded[..length].copy_from_slice(&key[..length]);
        let prefix = u128::from_be_bytes(padded);
        Self { prefix: [(prefix >> u64::BITS) as u64, prefix as u64], bytes: Value::new(key) }
    }
}

/// `None` is a deletion.
type Layer = BTreeMap<LayerKey, Option<Value>>;
type SharedLayer = Arc<BlockingDrop<Layer>>;

/// The memory of one entry apart from its key's and value's bytes, in a B-tree that is 2/3 full.
const ENTRY_BYTES: usize = size_of::<(LayerKey, Option<Value>)>() * 3 / 2;

/// Such a layer is freed in some microseconds. Every merge drops an empty one.
const MAX_INLINE_DROP_ENTRIES: usize = 128;

/// A clone copies no entry and never changes.
#[derive(Clone, Default)]
pub(crate) struct Overlay {
    /// In ascending order of the first byte of their keys.
    tables: Vec<(u8, Arc<TableOverlay>)>,
}

impl Overlay {
    fn find_table(&self, prefix: u8) -> Result<usize, usize> {
        self.tables.binary_search_by_key(&prefix, |(prefix, _)| *prefix)
    }

    pub fn get(&self, key: &[u8]) -> Option<Option<Value>> {
        self.tables[self.find_table(*key.first()?).ok()?].1.get(key)
    }

    /// Returns a clone without the keys that start with another byte than `prefix`.
    pub fn select_table(&self, prefix: u8) -> Self {
        Self { tables: Vec::from_iter(self.find_table(prefix).map(|it| self.tables[it].clone())) }
    }

    /// Returns the part that holds the keys that start with `prefix`.
    pub fn open_table(&mut self, prefix: u8) -> &mut TableOverlay {
        let index = self.find_table(prefix).unwrap_or_else(|index| {
            self.tables.insert(index, (prefix, Arc::default()));
            index
        });
        Arc::make_mut(&mut self.tables[index].1)
    }

    /// Yields the newest entry of each key in `range`.
    pub fn iterate_range<'a>(
        &'a self,
        range: KeyRange<'a>,
        direction: Direction,
    ) -> impl Iterator<Item = (&'a [u8], Option<Value>)> {
        let get_prefix = |bound: Bound<&[u8]>| match bound {
            Bound::Included(key) | Bound::Excluded(key) => key.first().copied(),
            Bound::Unbounded => None,
        };
        let prefixes = get_prefix(range.0).unwrap_or(0)..=get_prefix(range.1).unwrap_or(u8::MAX);
        direction
            .orient(self.tables.iter())
            .filter(move |(prefix, _)| prefixes.contains(prefix))
            .flat_map(move |(_, table)| table.iterate_range(range, direction))
    }
}

/// Changes the keys that start with one byte.
pub(crate) struct TableWriter<'a> {
    pub prefix: u8,
    pub overlay: &'a mut TableOverlay,
    pub unflushed_bytes: &'a mut usize,
}

impl TableWriter<'_> {
    /// `key` has 1 to `MAX_KEY_BYTES` bytes, and `value` at most `MAX_VALUE_BYTES`.
    pub fn put(&mut self, key: &[u8], value: &[u8]) {
        let length = value.len();
        assert!(length <= MAX_VALUE_BYTES, "value length {length} exceeds {MAX_VALUE_BYTES}");
        self.write_entry(key, Some(Value::new(value)));
    }

    pub fn delete(&mut self, key: &[u8]) {
        self.write_entry(key, None);
    }

    fn write_entry(&mut self, key: &[u8], value: Option<Value>) {
        let length = key.len();
        assert!((1..=MAX_KEY_BYTES).contains(&length), "key length {length} is out of range");
        assert_eq!(key[0], self.prefix, "the key's first byte is not the writer's prefix");
        let get_bytes =
            |value: &Option<Value>| ENTRY_BYTES + length + value.as_ref().map_or(0, |it| it.len());
        *self.unflushed_bytes += get_bytes(&value);
        if let Some(previous) = self.overlay.insert(key, value) {
            *self.unflushed_bytes -= get_bytes(&previous);
        }
    }
}

/// A table is written either by row, to `layers`, or by batch, to `runs`.
#[derive(Clone, Default)]
pub(crate) struct TableOverlay {
    /// Oldest first. A view that outlives a flush or a merge is a layer's last owner. While no clone
    /// exists, this is one B-tree.
    layers: Vec<SharedLayer>,
    runs: SortedRuns,
}

impl TableOverlay {
    pub fn is_empty(&self) -> bool {
        self.layers.is_empty() && self.runs.is_empty()
    }

    pub fn open_runs(&mut self) -> &mut SortedRuns {
        assert!(self.layers.is_empty(), "a table that is written by row was written by batch");
        &mut self.runs
    }

    fn get(&self, key: &[u8]) -> Option<Option<Value>> {
        if self.layers.is_empty() {
            return self.runs.get(key);
        }
        let key = LayerKey::new(key);
        self.layers.iter().rev().find_map(|layer| layer.get(&key).cloned())
    }

    /// Returns the replaced entry, unless a clone has held it since it was written.
    fn insert(&mut self, key: &[u8], value: Option<Value>) -> Option<Option<Value>> {
        assert!(self.runs.is_empty(), "a table that is written by batch was written by row");
        if self.layers.last().is_none_or(|layer| Arc::strong_count(layer) > 1) {
            // Each shared layer is over twice the next, so there are few, and copies are amortized.
            self.merge_layers(|older, newer| older.len() <= 2 * newer.len());
            let is_small = |layer: &Layer| layer.len() <= MAX_INLINE_DROP_ENTRIES;
            self.layers.push(Arc::new(BlockingDrop::unless_cheap(Layer::new(), is_small)));
        }
        self.merge_layers(|older, _| Arc::strong_count(older) == 1);
        let layer = Arc::make_mut(self.layers.last_mut().expect("a layer was pushed"));
        layer.insert(LayerKey::new(key), value)
    }

    fn merge_layers(&mut self, is_mergeable: impl Fn(&SharedLayer, &SharedLayer) -> bool) {
        while let [.., older, newer] = &mut self.layers[..]
            && is_mergeable(older, newer)
        {
            Arc::make_mut(older).extend(std::mem::take(&mut **Arc::make_mut(newer)));
            self.layers.pop();
        }
    }

    fn iterate_range<'a>(
        &'a self,
        range: KeyRange<'a>,
        direction: Direction,
    ) -> impl Iterator<Item = (&'a [u8], Option<Value>)> {
        let layers = self.layers.iter().rev().map(move |layer| {
            let entries = layer.range((range.0.map(LayerKey::new), range.1.map(LayerKey::new)));
            Either::Left(entries.map(|(key, value)| (&key.bytes[..], value.clone())))
        });
        let runs = self.runs.select_range(range);
        let runs =
            runs.map(|run| Either::Right(run.iter().map(|it| (it.get_key(), it.get_value()))));
        layers
            .chain(runs)
            .enumerate()
            .map(move |(age, entries)| direction.orient(entries).map(move |entry| (entry, age)))
            .kmerge_by(move |((left, _), left_age), ((right, _), right_age)| {
                direction.compare(left, right).then(left_age.cmp(right_age)).is_lt()
            })
            .map(|(entry, _)| entry)
            .dedup_by(|newer, older| newer.0 == older.0)
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Bound::Unbounded;

    use super::*;
    use crate::Key;
    use crate::sorted_runs::RunEntry;

    type Model = BTreeMap<Key, Option<Value>>;

    #[test]
    fn clones_keep_their_entries_and_the_layers_stay_few() {
        let (mut overlay, mut model, mut clones) =
            (TableOverlay::default(), Model::new(), Vec::new());
        for number in 0..2_000u32 {
            let key = Key::from_slice(&(number * 7 % 601).to_be_bytes());
            let value = (number % 5 > 0).then(|| Value::new(&number.to_be_bytes()));
            model.insert(key.clone(), value.clone());
            overlay.insert(&key, value);
            clones.extend((number % 3 == 0).then(|| (overlay.clone(), model.clone())));
            assert!(overlay.layers.len() <= 11, "{} layers", overlay.layers.len());
        }
        for (clone, model) in clones {
            assert!(model.iter().all(|(key, value)| clone.get(key).as_ref() == Some(value)));
            for direction in [Direction::Ascending, Direction::Descending] {
                let entries = clone.iterate_range((Unbounded, Unbounded), direction);
                assert!(entries.eq(
                    direction.orient(model.iter()).map(|(key, value)| (&key[..], value.clone()))
                ));
            }
        }
        overlay.insert(&[1], None);
        assert_eq!(overlay.layers.len(), 1);
    }

    #[test]
    fn layer_keys_sort_as_their_bytes() {
        let keys = itertools::iproduct!(0..20, [0, 1, 255], [0, 1])
            .map(|(length, last, fill)| [vec![fill; length], vec![last]].concat());
        for (left, right) in itertools::iproduct!(keys.clone(), keys) {
            assert_eq!(LayerKey::new(&left).cmp(&LayerKey::new(&right)), left.cmp(&right));
        }
    }

    #[test]
    fn clones_keep_their_batches_and_the_runs_stay_few() {
        let (mut overlay, mut model, mut clones) =
            (TableOverlay::default(), Model::new(), Vec::new());
        // Many keys differ only in their length, or in their second half.
        let build_key = |number: u32| {
            let key = [[0; 15], [(number / 48) as u8; 15]].concat();
            Key::from_slice(
                &[&[(number % 3) as u8], &key[..15 + number as usize / 3 % 16]].concat(),
            )
        };
        for batch in 0..300u32 {
            let rows = Model::from_iter((0..batch * 13 % 41).map(|index| {
                let number = (batch * 31 + index * 17) % 601;
                (build_key(number), (index % 5 > 0).then(|| Value::new(&batch.to_be_bytes())))
            }));
            let run = rows.iter().map(|(key, value)| RunEntry::from_row(key, value.as_deref()));
            overlay.open_runs().push_run(run.collect());
            model.extend(rows);
            clones.extend((batch % 7 == 0).then(|| (overlay.clone(), model.clone())));
            assert!(overlay.runs.count_bytes() <= 2 * model.len() * size_of::<RunEntry>());
            assert!(overlay.runs.select_range((Unbounded, Unbounded)).count() <= 10);
        }
        for (clone, model) in clones {
            assert!((0..700).map(build_key).all(|key| clone.get(&key).as_ref() == model.get(&key)));
            assert_eq!(clone.get(&[0; 40]), None);
            let (start, end) = (build_key(9), build_key(301));
            for (range, direction) in itertools::iproduct!(
                [(Unbounded, Unbounded), (Bound::Excluded(&start[..]), Bound::Included(&end[..]))],
                [Direction::Ascending, Direction::Descending]
            ) {
                let expected = direction.orient(model.range::<[u8], _>(range));
                assert!(
                    clone
                        .iterate_range(range, direction)
                        .eq(expected.map(|it| (&it.0[..], it.1.clone())))
                );
            }
        }
    }

    #[test]
    fn clones_keep_their_entries_in_ranges_that_span_tables() {
        let (mut overlay, mut model, mut clones) = (Overlay::default(), Model::new(), Vec::new());
        for number in 0..60u8 {
            let key = Key::from_slice(&[[7, 0, 255, 3][usize::from(number % 4)], number % 7]);
            let value = (number % 5 > 0).then(|| Value::new(&[number]));
            model.insert(key.clone(), value.clone());
            match key[0] {
                3 => overlay
                    .open_table(3)
                    .open_runs()
                    .push_run(vec![RunEntry::from_row(&key, value.as_deref())]),
                prefix => _ = overlay.open_table(prefix).insert(&key, value),
            }
            clones.extend((number % 3 == 0).then(|| (overlay.clone(), model.clone())));
        }
        let keys: [&[u8]; 7] = [&[], &[0, 2], &[3], &[3, 4], &[5], &[7, 1], &[255, 3]];
        for ((clone, model), (start, end), direction) in itertools::iproduct!(
            &clones,
            keys.into_iter().tuple_combinations(),
            [Direction::Ascending, Direction::Descending]
        ) {
            assert_eq!(clone.get(start).as_ref(), model.get(start));
            let [starts, ends] =
                [start, end].map(|key| [Bound::Included(key), Bound::Excluded(key), Unbounded]);
            for range in itertools::iproduct!(starts, ends) {
                let expected = direction
                    .orient(model.range::<[u8], _>(range))
                    .map(|(key, value)| (&key[..], value.clone()));
                assert!(clone.iterate_range(range, direction).eq(expected), "range {range:?}");
            }
        }
    }
}
