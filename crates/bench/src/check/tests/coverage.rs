//! Histories whose reads gave the checks nothing to judge.

use super::*;

#[test]
fn reads_of_one_type_that_all_fail_are_a_violation() {
    let add_failed_reads = |history: &mut History| {
        for _ in 0..50 {
            history.add_error(40, SOURCE, Request::GetLatestCertificate, ErrorCode::Unavailable);
        }
    };
    assert_violations(&[Check::Coverage], add_failed_reads);
    assert_violations(&[], |history| {
        add_failed_reads(history);
        let reply = Reply::Certificate(build_header(SOURCE, LAST_HEIGHT));
        history.add_call(41, SOURCE, Request::GetLatestCertificate, Ok(reply));
    });
}

#[test]
fn a_history_without_a_direct_reply_is_a_violation() {
    assert_violations(&[Check::Coverage], |history| {
        for event in &mut history.0 {
            if let Event::Call(call) = event {
                call.route = Route::Gateways;
            }
        }
    });
}
