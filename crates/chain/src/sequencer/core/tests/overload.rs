//! A sequencer of a busy network, whose thread waits for a CPU or does not.

use buttonwood_protocol::{ChainId, Height, Position};

use super::driver::Driver;
use super::start_driver;
use crate::state::EpochSource;

/// Each second, certifies an epoch with the next of `operation_counts`.
fn run_epochs(operation_counts: &[u64], wakeup_delay_us: u64) -> Driver {
    let mut driver = start_driver();
    for (start_ms, operation_count) in (0..).step_by(1_000).zip(operation_counts) {
        driver.run_command(&format!("at {start_ms}"));
        driver.record_busy_sources();
        let commands =
            format!("pay {start_ms} 1 {operation_count}; close; commit {wakeup_delay_us}; certify");
        commands.split("; ").for_each(|command| drop(driver.run_command(command)));
    }
    driver
}

#[test]
fn only_an_overloaded_sequencer_has_all_replicas_archive_its_larger_epochs_alone() {
    for (wakeup_delay_us, expected_heights) in [(0, vec![]), (1_000, vec![4, 6])] {
        let mut driver = run_epochs(&[100, 100, 100, 1, 100, 1], wakeup_delay_us);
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
    let compute_sleeps_ms = |wakeup_delay_us| {
        let mut driver = run_epochs(&[1; 5], wakeup_delay_us);
        ["pay 10000 1", "pay 10001 1 100"].map(|command| {
            driver.run_command(command);
            driver
                .get_idle_end_ms()
                .map(|end_ms| (end_ms - driver.get_time_ms()).next_multiple_of(10))
        })
    };
    assert_eq!(compute_sleeps_ms(0), [Some(30), None]);
    assert_eq!(compute_sleeps_ms(1_000), [Some(430); 2]);
}

#[test]
fn verified_bundle_shows_the_end_of_its_source_epoch() {
    let mut driver = start_driver();
    driver.run_command("deliver 1");
    assert!(driver.get_overload_estimate().exit_ends.is_empty());
    driver.run_command("close");
    // Positions start at 7, and each of chain 1's epochs has one exit.
    assert_eq!(driver.get_overload_estimate().exit_ends[&ChainId(1)].0, Position(9));
}
