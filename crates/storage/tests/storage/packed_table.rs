//! A packed table agrees with an ordered map, and takes a few bytes for each ascending row.

use std::collections::BTreeMap;

use buttonwood_protocol::{Height, Position};
use buttonwood_storage::{PackedTable, Table};
use xxhash_rust::xxh3::xxh3_64;

use super::*;

const TABLE: PackedTable<u32, Height, 2> = PackedTable::new(2, 1);
const PLAIN_TABLE: Table<(u32, Position), Height> = Table::new(1);

#[test]
fn look_ups_match_a_map_after_late_inserts_removals_and_flushes() {
    let mut store = open_simulated_store(&SimulatedDisk::default());
    let mut model = BTreeMap::new();
    // Release 0.1.0 wrote these rows.
    for position in [5, 700, 3_000] {
        PLAIN_TABLE.put(&mut store, &(1, Position(position)), &Height(1));
        model.insert((1, position), Height(1));
    }
    let mut numbers = (0u64..).map(|counter| xxh3_64(&counter.to_le_bytes()));
    let mut draw_below = |limit: u64| numbers.next().unwrap() % limit;
    for round in 0..12 {
        for step in round * 500..(round + 1) * 500 {
            let lag = [0, 0, 0, draw_below(40), draw_below(step + 1)][draw_below(5) as usize];
            let (group, position) = (draw_below(2) as u32, step.saturating_sub(lag));
            model.entry((group, position)).or_insert_with(|| {
                let height = Height(draw_below(1 << 30));
                TABLE.insert_row(&mut store, group, Position(position), &height);
                height
            });
        }
        // The first range empties the open page, and the second one pages in the middle.
        let (end, group) = ((round + 1) * 500, draw_below(2) as u32);
        for position in (end - draw_below(400)..end).rev().chain(end / 3..end / 3 + 200) {
            TABLE.remove_row(&mut store, group, Position(position));
            model.remove(&(group, position));
        }
        if round % 3 == 0 {
            store.freeze().run();
        }
        let view = store.get_view();
        for (group, start) in itertools::iproduct!(0..3, (0..=end).chain([u64::MAX])) {
            let expected = model.range((group, start)..=(group, u64::MAX)).next();
            let expected = expected.map(|((_, position), height)| (Position(*position), *height));
            assert_eq!(TABLE.find_first(&view, group, Position(start)).unwrap(), expected);
        }
    }
}

#[test]
fn ascending_rows_take_under_3_bytes_each() {
    let mut store = open_simulated_store(&SimulatedDisk::default());
    for index in 0..10_000 {
        TABLE.insert_row(&mut store, 0, Position((1 << 40) + 50 * index), &Height(3 * index));
    }
    let rows = store.scan(&[1], &[3], usize::MAX);
    let byte_count: usize = rows.iter().map(|(key, value)| key.len() + value.len()).sum();
    assert!(byte_count < 30_000, "the table takes {byte_count} bytes");
}
