//! A sequencer on a saturated host, and one with more work than it can finish.

use std::time::Duration;

use buttonwood_protocol::{ChainId, Height};

use super::driver::Driver;
use super::start_driver;
use crate::state::EpochSource;

/// Each second, certifies an epoch with the next of `operation_counts`.
fn run_epochs(operation_counts: &[u64], epoch_interval_ms: u64) -> Driver {
    let mut driver = start_driver();
    driver.host_load.epoch_interval = Duration::from_millis(epoch_interval_ms);
    for (start_ms, operation_count) in (0..).step_by(1_000).zip(operation_counts) {
        driver.run_command(&format!("at {start_ms}"));
        let commands = format!("pay {start_ms} 1 {operation_count}; close; commit; certify");
        commands.split("; ").for_each(|command| drop(driver.run_command(command)));
    }
    driver
}

#[test]
fn all_replicas_archive_large_epochs_alone_and_medium_ones_of_an_overloaded_sequencer() {
    for (epoch_interval_ms, expected_heights) in [(100, vec![6]), (200, vec![4, 6])] {
        let mut driver = run_epochs(&[1, 1, 35, 1, 100, 1], epoch_interval_ms);
        assert!(driver.chain.list_rows() == driver.follower.list_rows());
        let view = driver.follower.store.get_view();
        let archived_heights = (1..=6).filter(|height| {
            let source = EpochSource::locate(&view, ChainId(0), Height(*height), None);
            matches!(source.unwrap(), EpochSource::Archived(_))
        });
        assert_eq!(Vec::from_iter(archived_heights), expected_heights);
    }
}

#[test]
fn overloaded_sequencer_has_longer_batches_and_sleeps_through_larger_ones() {
    let compute_sleeps_ms = |epoch_interval_ms| {
        let mut driver = run_epochs(&[1; 3], epoch_interval_ms);
        ["pay 10000 1", "pay 10001 1 100"].map(|command| {
            driver.run_command(command);
            driver
                .get_idle_end_ms()
                .map(|end_ms| (end_ms - driver.get_time_ms()).next_multiple_of(10))
        })
    };
    assert_eq!(compute_sleeps_ms(10), [Some(30), None]);
    assert_eq!(compute_sleeps_ms(820), [Some(820), Some(500)]);
}

/// Certifies an epoch of 1,000 withdrawals in `latency_ms`, and returns how many of 20 more such calls
/// then leave the intake before the next certificate. The host has no spare CPU.
fn count_calls_in_flight(latency_ms: u64) -> (Driver, usize) {
    let mut driver = start_driver();
    driver.host_load.cores = 32.0;
    let commands =
        format!("pay 0 1 1000; verify 0; execute; close; sleep {latency_ms}; commit; certify");
    commands.split("; ").for_each(|command| drop(driver.run_command(command)));
    let actions = (1..=20).flat_map(|call| driver.run_command(&format!("pay {call}000 1 1000")));
    let count = actions.filter(|action| action.starts_with("verify")).count();
    (driver, count)
}

#[test]
fn backlog_of_a_slow_chain_stays_in_the_intake_where_a_delivery_overtakes_it() {
    assert_eq!(count_calls_in_flight(40).1, 6);
    let (mut driver, count) = count_calls_in_flight(2_000);
    assert_eq!(count, 1);
    let transcript = "
        deliver 0
        verify 1   -> execute 1 jobs
        execute    -> verify 2
        verify 2   -> execute 2 jobs";
    driver.check_transcript(false, transcript);
}
