//! Unflushed writes, in layers that views share with the store.

use std::collections::BTreeMap;
use std::sync::Arc;

use buttonwood_runtime::BlockingDrop;
use itertools::Itertools;

use crate::tables::KeyRange;
use crate::{Direction, Key, Value};

/// `None` is a deletion.
type Layer = BTreeMap<Key, Option<Value>>;
type SharedLayer = Arc<BlockingDrop<Layer>>;

/// A clone takes no time and never changes. While none exists, this is one B-tree.
#[derive(Clone, Default)]
pub(crate) struct Overlay {
    /// Oldest first. A view that outlives a flush or a merge is a layer's last owner.
    layers: Vec<SharedLayer>,
}

impl Overlay {
    pub fn get(&self, key: &[u8]) -> Option<&Option<Value>> {
        self.layers.iter().rev().find_map(|layer| layer.get(key))
    }

    /// Returns the replaced entry, unless a clone has held it since it was written.
    pub fn insert(&mut self, key: Key, value: Option<Value>) -> Option<Option<Value>> {
        if self.layers.last().is_none_or(|layer| Arc::strong_count(layer) > 1) {
            // Each shared layer is over twice the next, so there are few, and copies are amortized.
            self.merge_layers(|older, newer| older.len() <= 2 * newer.len());
            self.layers.push(Arc::default());
        }
        self.merge_layers(|older, _| Arc::strong_count(older) == 1);
        Arc::make_mut(self.layers.last_mut().expect("a layer was pushed")).insert(key, value)
    }

    fn merge_layers(&mut self, is_mergeable: impl Fn(&SharedLayer, &SharedLayer) -> bool) {
        while let [.., older, newer] = &mut self.layers[..]
            && is_mergeable(older, newer)
        {
            Arc::make_mut(older).extend(std::mem::take(&mut **Arc::make_mut(newer)));
            self.layers.pop();
        }
    }

    /// Yields the newest entry of each key in `range`.
    pub fn iterate_range<'a>(
        &'a self,
        range: KeyRange<'a>,
        direction: Direction,
    ) -> impl Iterator<Item = (&'a Key, &'a Option<Value>)> {
        let layers = self.layers.iter().rev().enumerate().map(move |(age, layer)| {
            direction.orient(layer.range::<[u8], _>(range)).map(move |entry| (entry, age))
        });
        layers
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

    #[test]
    fn clones_keep_their_entries_and_the_layers_stay_few() {
        let (mut overlay, mut model, mut clones) = (Overlay::default(), Layer::new(), Vec::new());
        for number in 0..2_000u32 {
            let key = Key::from_slice(&(number * 7 % 601).to_be_bytes());
            let value = (number % 5 > 0).then(|| Value::new(&number.to_be_bytes()));
            model.insert(key.clone(), value.clone());
            overlay.insert(key, value);
            clones.extend((number % 3 == 0).then(|| (overlay.clone(), model.clone())));
            assert!(overlay.layers.len() <= 11, "{} layers", overlay.layers.len());
        }
        for (clone, model) in clones {
            assert!(model.iter().all(|(key, value)| clone.get(key) == Some(value)));
            for direction in [Direction::Ascending, Direction::Descending] {
                let entries = clone.iterate_range((Unbounded, Unbounded), direction);
                assert!(entries.eq(direction.orient(model.iter())));
            }
        }
        overlay.insert(Key::from_slice(&[1]), None);
        assert_eq!(overlay.layers.len(), 1);
    }
}
