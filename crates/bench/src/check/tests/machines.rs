//! Histories from two load machines, whose clocks may differ.

use super::*;

const ERROR_US: u64 = 1_000;
/// When the first machine sees height 3 of each chain.
const SEEN_US: u64 = 3 * EPOCH_US;

/// A read of the source's latest height that is answered with 2.
fn build_stale_read(sent_us: u64) -> Event {
    Event::Call(Call {
        sent_us,
        received_us: sent_us + 1,
        route: Route::Gateways,
        chain: SOURCE,
        request: Request::GetLatestCertificate,
        result: Ok(Reply::Certificate(build_header(SOURCE, 2))),
    })
}

fn write_histories(first_events: Vec<Event>, second_events: Vec<Event>) -> tempfile::TempDir {
    let (mut first, mut second) = (History::new(), History(second_events));
    first.get_setup().joined_machine_count = 1;
    first.0.extend(first_events);
    second.0.push(Event::LoadEnded { time_us: END_US });
    second.0.push(Event::ClockError { error_us: ERROR_US });
    let directory = first.write_file();
    second.write_shard(&directory, 1);
    directory
}

fn count_violations(first_events: Vec<Event>, second_events: Vec<Event>) -> u64 {
    let directory = write_histories(first_events, second_events);
    check_history(directory.path()).unwrap().violations.get_count()
}

#[test]
fn a_stale_read_on_another_machine_counts_only_beyond_the_clock_margin() {
    let margin_us = 2 * ERROR_US;
    assert_eq!(count_violations(vec![], vec![build_stale_read(SEEN_US + margin_us)]), 0);
    assert_eq!(count_violations(vec![], vec![build_stale_read(SEEN_US + margin_us + 1)]), 1);
}

#[test]
fn a_stale_read_on_the_same_machine_counts_once_without_a_margin() {
    assert_eq!(count_violations(vec![build_stale_read(SEEN_US + 1)], vec![]), 1);
    assert_eq!(count_violations(vec![build_stale_read(SEEN_US + SECOND_US)], vec![]), 1);
}

#[test]
fn two_machines_must_see_the_same_header_at_a_height() {
    let mut second = History(Vec::new());
    let header = HeaderId { hash_prefix: 0, ..build_header(SOURCE, LAST_HEIGHT) };
    second.add_call(41, SOURCE, Request::GetLatestCertificate, Ok(Reply::Certificate(header)));
    assert_eq!(count_violations(vec![], second.0), 1);
}

#[test]
fn a_missing_history_is_an_error() {
    let directory = write_histories(vec![], vec![]);
    std::fs::remove_file(directory.path().join(get_history_file_name(1))).unwrap();
    assert!(check_history(directory.path()).err().unwrap().to_string().contains("history-1.bin"));
}
