//! Histories with a late answer.

use super::*;

#[test]
fn a_gap_longer_than_the_deadline_fails() {
    assert_violations(&[], |history| history.stall_chain(SOURCE, 4));
    let verdict = assert_violations(&[Check::Deadline], |history| history.stall_chain(SOURCE, 8));
    assert_eq!(verdict.missed_deadline_count, 2);
}

#[test]
fn the_fixed_cadence_allows_a_long_gap_but_no_empty_slot() {
    for (height, expected) in [(5, &[][..]), (8, &[Check::Deadline])] {
        assert_violations(expected, |history| {
            history.get_setup().cadence = Cadence::Fixed;
            history.stall_chain(SOURCE, height);
        });
    }
}

#[test]
fn a_fault_excuses_only_its_target_or_the_time_of_a_network_outage() {
    let cases = [
        (FaultImpact::Chain(SOURCE), 0..1, &[][..]),
        (FaultImpact::Chain(DESTINATION), 9..31, &[Check::Deadline]),
        (FaultImpact::None, 9..31, &[Check::Deadline]),
        (FaultImpact::Network, 9..23, &[]),
        (FaultImpact::Network, 0..1, &[Check::Deadline]),
    ];
    for cadence in [Cadence::Adaptive, Cadence::Fixed] {
        for (impact, seconds, expected) in cases.clone() {
            assert_violations(expected, |history| {
                history.get_setup().cadence = cadence;
                history.stall_chain(SOURCE, 8);
                history.add_fault(impact, seconds.start, seconds.end);
            });
        }
    }
}

#[test]
fn an_unfinished_row_fails_only_between_healthy_chains() {
    let cases =
        [(FaultImpact::Chain(DESTINATION), &[][..]), (FaultImpact::Network, &[Check::Completion])];
    for (impact, expected) in cases {
        assert_violations(expected, |history| {
            history.get_epoch(DESTINATION, 2).2.clear();
            history.set_final_balance(DESTINATION, 0);
            history.add_fault(impact, 1, 2);
        });
    }
}

#[test]
fn a_node_that_exits_by_itself_fails() {
    assert_violations(&[Check::NodeExit], |history| {
        history.0.push(Event::NodeExited { description: "gateway-0 exited".into() });
    });
}

#[test]
fn a_skipped_fault_fails_the_run() {
    let mut history = History::new();
    let (row, skip_reason) = ("1,kill_chain,0,1,".into(), Some("no process".into()));
    let impact = FaultImpact::None;
    history.0.push(Event::Fault(FaultRecord {
        row,
        started_us: 1,
        ended_us: 1,
        impact,
        skip_reason,
    }));
    let verdict = check_history(history.write_file().path()).unwrap();
    assert_eq!(verdict.list_skipped_faults(), ["1,kill_chain,0,1,: no process"]);
    assert!(!verdict.is_success());
}
