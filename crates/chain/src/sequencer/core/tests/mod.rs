//! Transcripts of events and the actions that they cause. [`driver`] lists the commands.

mod driver;
mod failover;
mod overload;

use self::driver::{BALANCE, Driver};
use crate::state::MIN_EPOCH_BYTES;
use crate::{ChainSettings, EpochCadence};

fn build_settings() -> ChainSettings {
    ChainSettings { seal_delay_ms: 30, ..ChainSettings::default() }
}

fn start_driver() -> Driver {
    Driver::start(build_settings(), &[100; 3])
}

#[test]
fn oldest_job_sets_the_deadline_and_later_jobs_cause_no_action() {
    let transcript = "
        at 1000
        pay 1 5    -> timer 1030
        at 1020
        pay 2 5
        deliver 0
        at 1030    -> verify 0
        verify 0   -> execute 3 jobs
        execute    -> propose 2 with 3 items, storing 1; timer 4030
        commit     -> deliver 0: Committed { credited_count: 1, postponed: PostponedExits { count: 0, share: None } }
        certify    -> pay 1: 2.0; pay 2: 2.1
        at 4030    -> execute 0 jobs
        execute    -> propose 3 with 0 items, storing 2; timer 7030";
    start_driver().check_transcript(true, transcript);
}

#[test]
fn prefetched_credits_add_to_the_stored_balance() {
    let mut driver = Driver::start(build_settings(), &[3; 500]);
    (0..500).for_each(|index| drop(driver.run_command(&format!("deliver {index}"))));
    // The first chunk is verified last, so that one task gets the credits of all.
    driver.check_transcript(false, "verify 1");
    driver.check_transcript(false, "verify 0 -> execute 456 jobs");
    for command in ["execute", "close", "commit"] {
        driver.run_command(command);
    }
    assert_eq!(driver.get_balance(), BALANCE + 1_500);
}

#[test]
fn job_that_misses_a_batch_keeps_its_own_deadline() {
    let transcript = "
        pay 1 5    -> timer 30
        at 30      -> verify 0
        at 32
        pay 2 5
        at 40
        verify 0   -> execute 1 jobs
        execute    -> propose 2 with 1 items, storing 1; timer 62";
    start_driver().check_transcript(true, transcript);
}

#[test]
fn repeats_of_certified_items_cause_no_epoch() {
    let transcript = "
        pay 1 5
        claim 0
        close      -> propose 2 with 2 items, storing 1
        commit
        certify    -> pay 1: 2.0; claim 0: credited 1
        pay 1 5
        claim 0
        close      -> pay 1: 2.0; claim 0: credited 0";
    start_driver().check_transcript(false, transcript);
}

#[test]
fn ids_claims_refusals_balances_and_supplies_cover_every_unapplied_epoch() {
    let transcript = format!(
        "
        pay 1 {BALANCE}
        pay 2 60
        create 8 70
        close      -> propose 2 with 2 items, storing 1
        claim 1
        close      -> propose 3 with 1 items, storing 1
        pay 3 60
        mint 9 30
        close      -> propose 4 with 2 items, storing 1
        pay 1 {BALANCE}
        claim 1
        pay 2 40
        pay 4 41
        pay 5 40
        mint 10 1
        close      -> propose 5 with 1 items, storing 1
        commit
        commit
        commit
        commit
        certify    -> pay 1: 2.0; pay 2: INSUFFICIENT_BALANCE; create 8: 2.1; pay 1: 2.0
        certify    -> claim 1: credited 1; claim 1: credited 0
        certify    -> pay 3: 4.0; mint 9: 4.1
        certify    -> pay 2: INSUFFICIENT_BALANCE; pay 4: INSUFFICIENT_BALANCE; pay 5: 5.0; \
                      mint 10: SUPPLY_CAP_EXCEEDED"
    );
    let mut driver = start_driver();
    driver.check_transcript(false, &transcript);
    assert_eq!(driver.get_balance(), 0);
    assert!(driver.chain.list_rows() == driver.follower.list_rows());
}

#[test]
fn quota_counts_every_uncertified_epoch() {
    let transcript = "
        close      -> propose 2 with 0 items, storing 1
        commit
        certify 2
        pay 1 5
        close      -> propose 3 with 1 items, storing 2
        commit
        pay 2 5
        close      -> propose 4 with 1 items, storing 2
        pay 3 5
        close      -> pay 3: QUOTA_EXCEEDED; propose 5 with 0 items, storing 2
        certify 2  -> pay 1: 3.0
        pay 3 5
        pay 4 5
        close      -> pay 4: QUOTA_EXCEEDED; propose 6 with 1 items, storing 3";
    start_driver().check_transcript(false, transcript);
}

#[test]
fn credit_that_would_overflow_the_holding_is_refused() {
    let transcript = "
        claim 0
        close      -> propose 2 with 1 items, storing 1
        claim 1
        close      -> claim 1: UNAVAILABLE
        commit
        claim 1
        close      -> claim 1: UNAVAILABLE";
    Driver::start(build_settings(), &[u128::MAX - BALANCE, 1]).check_transcript(false, transcript);
}

#[test]
fn slow_disk_lengthens_epochs_and_then_holds_the_draft_open() {
    let transcript = "
        pay 1 5    -> timer 30
        close      -> propose 2 with 1 items, storing 1; timer 3030
        pay 2 5    -> timer 60
        close      -> propose 3 with 1 items, storing 1; timer 3060
        pay 3 5    -> timer 590
        close      -> propose 4 with 1 items, storing 1; timer 3590
        pay 4 5    -> timer 1120
        close      -> propose 5 with 1 items, storing 1; timer 4120
        pay 5 5    -> timer 1650
        close
        pay 6 5    -> timer 2180
        close
        commit     -> propose 6 with 2 items, storing 1; timer 5180";
    start_driver().check_transcript(true, transcript);
}

#[test]
fn full_chunks_are_verified_at_once_and_executed_in_order() {
    let transcript = "
        at 100
        pay 1000 5 1000 -> verify 0; timer 110
        pay 2000 5 1000 -> verify 1
        pay 3000 5 1000 -> verify 2
        verify 1
        verify 0        -> execute 2 jobs
        verify 2
        execute         -> execute 1 jobs
        execute         -> propose 2 with 2995 items, storing 1; execute 1 jobs
        execute
        close           -> propose 3 with 5 items, storing 1; timer 3110
        commit
        certify         -> pay 1000: 2.999; pay 2000: 2.1999
        commit
        certify         -> pay 3000: 3.4";
    let settings = ChainSettings { max_epoch_bytes: MIN_EPOCH_BYTES, ..build_settings() };
    Driver::start(settings, &[]).check_transcript(true, transcript);
}

#[test]
fn pipeline_of_a_silent_hub_fills_slowly_and_is_bounded() {
    let mut driver = start_driver();
    for id in 0..super::MAX_UNCERTIFIED_EPOCHS {
        for command in [&format!("pay {id} 5"), "close", "commit"] {
            driver.run_command(command);
        }
    }
    let transcript = "
        pay 99 5   -> timer 8010
        close
        certify    -> pay 0: 2.0; propose 18 with 1 items, storing 2; timer 11010";
    driver.check_transcript(true, transcript);
}

#[test]
fn min_epoch_interval_spaces_the_seals() {
    let transcript = "
        at 500
        pay 1 5    -> timer 500
        at 500     -> verify 0
        verify 0   -> execute 1 jobs
        execute    -> propose 2 with 1 items, storing 1; timer 3500
        pay 2 5    -> timer 504
        close      -> timer 600
        close      -> propose 3 with 1 items, storing 1; timer 3600";
    let settings =
        ChainSettings { seal_delay_ms: 0, min_epoch_interval_ms: 100, ..build_settings() };
    Driver::start(settings, &[]).check_transcript(true, transcript);
}

#[test]
fn fixed_cadence_seals_in_its_slot_or_to_refill_the_quota() {
    let transcript = "
        pay 1 5    -> timer 30
        close      -> timer 10000
        close      -> propose 2 with 1 items, storing 1; timer 20000
        commit
        certify 0  -> pay 1: 2.0
        pay 2 5    -> timer 10030
        close      -> pay 2: QUOTA_EXCEEDED; timer 11000
        close      -> propose 3 with 0 items, storing 2; timer 20000";
    let settings = ChainSettings { epoch_cadence: EpochCadence::Fixed, ..build_settings() };
    Driver::start(settings, &[]).check_transcript(true, transcript);
}

#[test]
fn only_a_quiet_chain_with_an_empty_pipeline_defers_input_and_late_jobs_join_its_batch() {
    let mut driver = start_driver();
    for (transcript, expected_end_ms) in [
        ("", None),
        ("pay 1 5", Some(30)),
        ("sleep 31 \n pay 2 5 \n pay 3 5 \n close -> propose 2 with 3 items, storing 1", None),
        ("pay 4 5 \n commit", None),
        ("certify -> pay 1: 2.0; pay 2: 2.1; pay 3: 2.2", Some(61)),
        ("pay 100 5 100", None),
    ] {
        driver.check_transcript(false, transcript);
        assert_eq!(driver.get_idle_end_ms(), expected_end_ms, "{transcript}");
    }
}
