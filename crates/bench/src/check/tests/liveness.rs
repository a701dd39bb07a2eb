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
fn an_unfinished_row_fails_unless_a_fault_on_its_chains_outlasts_the_load() {
    let cases = [
        (FaultImpact::Chain(DESTINATION), 2, &[Check::Completion][..]),
        (FaultImpact::Chain(DESTINATION), 1_000, &[]),
        (FaultImpact::Network, 2, &[Check::Completion]),
        (FaultImpact::Network, 1_000, &[]),
        (FaultImpact::Failover, 1_000, &[Check::Completion]),
        (FaultImpact::None, 1_000, &[Check::Completion]),
    ];
    for (impact, ended_s, expected) in cases {
        assert_violations(expected, |history| {
            history.get_epoch(DESTINATION, 2).2.clear();
            history.set_final_balance(DESTINATION, 0);
            history.add_fault(impact, 1, ended_s);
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
fn replicas_that_end_different_fail() {
    assert_violations(&[Check::Recovery], |history| {
        history.0.push(Event::RecoveryFailed { description: "the headers differ".into() });
    });
}

#[test]
fn a_skipped_fault_fails_the_run() {
    let mut history = History::new();
    let (row, skip_reason) = ("1,kill_chain,0,1,".into(), Some("no process".into()));
    history.0.push(Event::Fault(FaultRecord { row, skip_reason, ..FaultRecord::default() }));
    let verdict = check_history(history.write_file().path()).unwrap();
    assert_eq!(verdict.list_skipped_faults(), ["1,kill_chain,0,1,: no process"]);
    assert_eq!(verdict.get_conclusion(), Conclusion::Failed);
}

#[test]
fn a_generator_that_fell_behind_makes_delays_inconclusive_but_not_wrong_answers() {
    for (backlog_s, balance, expected, conclusion) in [
        (5, 10, &[Check::Deadline][..], Conclusion::Failed),
        (6, 10, &[], Conclusion::Inconclusive),
        (6, 11, &[Check::Balances, Check::Conservation], Conclusion::Failed),
    ] {
        let verdict = assert_violations(expected, |history| {
            history.0.push(Event::GeneratorBacklog { duration_us: backlog_s * SECOND_US });
            history.stall_chain(SOURCE, 8);
            history.set_final_balance(DESTINATION, balance);
        });
        assert_eq!(verdict.get_conclusion(), conclusion);
    }
}
