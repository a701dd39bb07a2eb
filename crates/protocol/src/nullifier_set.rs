//! The nullifier set: for each source, the gaps of positions that are not yet spent.
//!
//! It is a Merkle map `(source, gap end) -> gap start`. The last gap of a source ends at `u64::MAX`
//! and is never deleted, because a source with no entry has one gap that starts at 0.

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_merkle::map::{MapError, MerkleMap, NodeSource};

use crate::map_key::{KeyKind, build_map_key, convert_position};
use crate::{ChainId, EpochError, Position};

/// The positions from `start` up to, but not including, `end`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Gap {
    pub start: Position,
    pub end: Position,
}

impl Gap {
    /// The end of each source's last gap.
    pub const OPEN_END: Position = Position(u64::MAX);

    /// Returns up to `limit` consecutive gaps of a source. `find_gap` returns the first one that ends
    /// after a position.
    pub fn list_consecutive(
        from: Position,
        limit: usize,
        mut find_gap: impl FnMut(Position) -> Self,
    ) -> Vec<Self> {
        let gaps = std::iter::successors(Some(find_gap(from)), |gap| {
            (gap.end != Self::OPEN_END).then(|| find_gap(gap.end))
        });
        gaps.take(limit).collect()
    }
}

#[derive(Debug, Default)]
pub struct NullifierSet(pub(crate) MerkleMap);

fn build_gap_key(source: ChainId, end: Position) -> u128 {
    build_map_key(KeyKind::Gap, source, end.0)
}

impl NullifierSet {
    /// Returns a set on which [`Self::find_gap`] works for the ascending `positions` of `source`, with
    /// the present node source. Each position must be below [`Gap::OPEN_END`].
    pub fn copy_source(&mut self, source: ChainId, positions: &[Position]) -> Self {
        let ends = positions.iter().map(|position| position.next()).chain([Gap::OPEN_END]);
        let keys = ends.map(|end| build_gap_key(source, end));
        Self(self.0.copy_ranges(&Vec::from_iter(keys.map(|key| key..=key))))
    }

    /// Returns the first gap of `source` that ends after `position`.
    pub fn find_gap(
        &mut self,
        source: ChainId,
        position: Position,
        nodes: &impl NodeSource,
    ) -> Result<Gap, MapError> {
        // The search for a successor would add the path of the last closed gap to the witness.
        let open_key = build_gap_key(source, Gap::OPEN_END);
        let open_start = convert_position(self.0.get(open_key, nodes)?.unwrap_or(0))?;
        if open_start <= position {
            return Ok(Gap { start: open_start, end: Gap::OPEN_END });
        }
        let gap = self.0.find_successor(build_gap_key(source, position.next()), nodes)?;
        // `open_key` is present, so only a trie whose keys are out of order has no such entry.
        let (key, start) = gap
            .filter(|(key, _)| *key <= open_key)
            .ok_or(MapError::Malformed("the search for a gap missed the source's last gap"))?;
        Ok(Gap { start: convert_position(start)?, end: Position(key as u64) })
    }

    /// Spends the positions from `first` to `last`, inclusive, which must lie in one gap.
    pub fn spend_range(
        &mut self,
        source: ChainId,
        first: Position,
        last: Position,
        nodes: &impl NodeSource,
    ) -> Result<(), EpochError> {
        check_range(source, first, last)?;
        let gap = self.find_gap(source, last, nodes)?;
        if gap.start > first {
            return Err(EpochError::AlreadyClaimed { chain: source, first, last });
        }
        let key = build_gap_key(source, gap.end);
        if last.next() < gap.end || gap.end == Gap::OPEN_END {
            self.0.put(key, last.next().0.into(), nodes)?;
        } else {
            self.0.delete(key, nodes)?;
        }
        if gap.start < first {
            self.0.put(build_gap_key(source, first), gap.start.0.into(), nodes)?;
        }
        Ok(())
    }
}

pub(crate) fn check_range(
    source: ChainId,
    range_start: Position,
    position: Position,
) -> Result<(), EpochError> {
    if range_start <= position && position < Gap::OPEN_END {
        return Ok(());
    }
    Err(EpochError::InvalidRange { chain: source, range_start, position })
}

#[cfg(test)]
mod tests {
    use buttonwood_merkle::map::NoSource;

    use super::*;

    #[test]
    fn the_witness_of_an_in_order_claim_does_not_grow_with_the_closed_gaps() {
        let count_witness_nodes = |gap_count: u64| {
            let mut set = NullifierSet::default();
            let spend_position = |set: &mut NullifierSet, position| {
                set.spend_range(ChainId(1), Position(position), Position(position), &NoSource)
            };
            (0..gap_count).for_each(|index| spend_position(&mut set, 2 * index + 1).unwrap());
            set.0.start_recording();
            spend_position(&mut set, 2 * gap_count).unwrap();
            set.0.finish_recording().nodes.len()
        };
        assert_eq!([1, 1_000].map(count_witness_nodes), [3, 3]);
    }
}
