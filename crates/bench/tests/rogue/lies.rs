//! Lying chains and relayers: nothing invalid is certified, and every transfer still settles.

use buttonwood_bench::trace::LyingMode;
use buttonwood_rogue::Lie;
use strum::VariantNames;

use crate::{ROGUE, run_until_all_rows_settle, write_trace};

const LASTING_LIES: [&str; 3] = ["flood", "read_slowly", "read_never"];

#[test]
fn every_lie_is_a_lying_mode() {
    assert_eq!(
        LyingMode::VARIANTS,
        [Lie::VARIANTS, &["withhold_exit_data", "oversized_errors"]].concat()
    );
}

#[test]
fn the_hub_refuses_every_invalid_epoch_beside_the_honest_replicas() {
    let lies = Lie::VARIANTS.iter().filter(|lie| !LASTING_LIES.contains(lie));
    let faults = (1..)
        .zip(lies)
        .map(|(index, lie)| format!("{},start_lying,{ROGUE},1,mode={lie}", 400 * index));
    let faults = Vec::from_iter(faults);
    run_until_all_rows_settle(&write_trace(
        7_000,
        &Vec::from_iter(faults.iter().map(String::as_str)),
    ));
}

#[test]
fn floods_and_slow_reads_stop_no_transfer() {
    let faults = [
        "200,start_lying,1,3000,mode=read_slowly",
        "200,start_lying,1,3000,mode=read_never",
        "3000,start_lying,1,4000,mode=flood",
    ];
    run_until_all_rows_settle(&write_trace(7_000, &faults));
}

#[test]
fn withheld_exits_are_certified_but_settle_only_once_they_are_served() {
    let workspace = write_trace(4_000, &["500,start_lying,1,6000,mode=withhold_exit_data"]);
    run_until_all_rows_settle(&workspace);
    let (rows, results) =
        (workspace.read_file("trace/transfers.csv"), workspace.read_file("result/transfers.csv"));
    let (last_row, result) = (rows.lines().zip(results.lines()))
        .filter(|(row, _)| row.split(',').nth(1) == Some("1"))
        .last()
        .unwrap();
    let read_number =
        |line: &str, index| line.split(',').nth(index).unwrap().parse::<f64>().unwrap();
    assert!(read_number(last_row, 0) + read_number(result, 2) >= 6_500.0, "{last_row}: {result}");
}

#[test]
fn exits_that_a_relayer_skips_repeats_or_alters_settle_once() {
    let faults = [
        "500,start_lying_relayer,all,2500,mode=alter",
        "4000,start_lying_relayer,all,2500,mode=repeat",
        "7500,start_lying_relayer,all,2500,mode=skip",
    ];
    run_until_all_rows_settle(&write_trace(10_000, &faults));
}
