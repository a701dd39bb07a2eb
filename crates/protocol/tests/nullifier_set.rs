//! The gap map against a plain set of spent positions.

use std::collections::BTreeSet;

use buttonwood_merkle::map::NoSource;
use buttonwood_protocol::{ChainId, EpochError, Gap, NullifierSet, Position};
use proptest::prelude::*;

/// Small windows at 0, across 2^32 and at the end of the position space.
const WINDOW_STARTS: [u64; 3] = [0, (1 << 32) - 8, u64::MAX - 15];

fn generate_position() -> impl Strategy<Value = u64> {
    (prop::sample::select(&WINDOW_STARTS[..]), 0..16u64).prop_map(|(start, offset)| start + offset)
}

fn spend_range(
    set: &mut NullifierSet,
    source: u32,
    first: u64,
    last: u64,
) -> Result<(), EpochError> {
    set.spend_range(ChainId(source), Position(first), Position(last), &NoSource)
}

fn find_gap(set: &mut NullifierSet, source: u32, position: u64) -> Gap {
    set.find_gap(ChainId(source), Position(position), &NoSource).unwrap()
}

#[test]
fn a_copy_omits_the_gaps_of_other_positions() {
    let mut set = NullifierSet::default();
    (0..2_000)
        .step_by(2)
        .for_each(|position| spend_range(&mut set, 0, position, position).unwrap());
    let mut copy = set.copy_source(ChainId(0), &[Position(701)]);
    let is_readable =
        |position: &u64| copy.find_gap(ChainId(0), Position(*position), &NoSource).is_ok();
    let readable = Vec::from_iter((0..2_000).filter(is_readable));
    assert!(readable.contains(&701) && readable.len() < 50, "{} positions", readable.len());
}

proptest! {
    #[test]
    fn a_copy_has_the_gap_of_each_of_its_positions(
        claims in prop::collection::btree_set((0..3u32, generate_position()), 0..120),
        positions in prop::collection::btree_set(generate_position(), 0..8),
    ) {
        let mut set = NullifierSet::default();
        for (source, position) in claims.into_iter().filter(|claim| claim.1 < u64::MAX) {
            spend_range(&mut set, source, position, position).unwrap();
        }
        let positions = Vec::from_iter(positions.range(..u64::MAX).copied().map(Position));
        let mut copy = set.copy_source(ChainId(1), &positions);
        for Position(position) in positions {
            prop_assert_eq!(find_gap(&mut copy, 1, position), find_gap(&mut set, 1, position));
        }
    }

    #[test]
    fn no_position_is_spent_twice_whatever_range_start_a_source_gives(
        claims in prop::collection::vec((0..3u32, generate_position(), generate_position(), 0..3u64, any::<bool>()), 0..120),
    ) {
        let mut set = NullifierSet::default();
        let mut spent = Vec::<(u32, u64, u64)>::new();
        for (source, position, lying_start, width, is_lying) in claims {
            let first = if is_lying { lying_start } else { position.saturating_sub(width) };
            let is_free = first <= position && position < u64::MAX && !spent.iter().any(|range| {
                range.0 == source && range.1 <= position && first <= range.2
            });
            prop_assert_eq!(spend_range(&mut set, source, first, position).is_ok(), is_free);
            spent.extend(is_free.then_some((source, first, position)));
        }
        for source in 0..3 {
            for position in WINDOW_STARTS.iter().flat_map(|start| *start..start + 15) {
                let is_spent = spent.iter().any(|range| range.0 == source && (range.1..=range.2).contains(&position));
                prop_assert_eq!(find_gap(&mut set, source, position).start.0 > position, is_spent);
            }
        }
    }

    #[test]
    fn tiling_ranges_are_each_claimable_once_in_any_order_and_leave_one_gap(
        positions in prop::collection::btree_set(0..1u64 << 40, 1..40),
        order in prop::collection::vec(any::<prop::sample::Index>(), 0..80),
    ) {
        let starts = std::iter::once(0).chain(positions.iter().map(|position| position + 1));
        let ranges = Vec::from_iter(starts.zip(positions.iter().copied()));
        let (mut set, mut claimed) = (NullifierSet::default(), BTreeSet::new());
        for &(first, last) in order.iter().map(|index| index.get(&ranges)).chain(&ranges) {
            prop_assert_eq!(spend_range(&mut set, 5, first, last).is_ok(), claimed.insert(last));
        }
        let start = Position(positions.last().unwrap() + 1);
        prop_assert_eq!(find_gap(&mut set, 5, 0), Gap { start, end: Gap::OPEN_END });
    }
}

#[test]
fn spending_the_whole_position_space_does_not_reopen_it() {
    let mut set = NullifierSet::default();
    spend_range(&mut set, 1, 0, u64::MAX - 1).unwrap();
    assert!(matches!(spend_range(&mut set, 1, 0, 0), Err(EpochError::AlreadyClaimed { .. })));
}
