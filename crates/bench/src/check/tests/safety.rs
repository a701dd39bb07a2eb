//! Histories with a wrong answer.

use super::*;

#[test]
fn a_position_credited_twice_fails() {
    for height in [2, 3] {
        assert_violations(&[Check::SingleCredit], |history| {
            history.get_epoch(DESTINATION, height).2.push(build_exit(SETTLED_ROW, 0));
        });
    }
}

#[test]
fn a_repeated_claim_must_get_the_first_receipt() {
    assert_violations(&[], |history| {
        history.add_claim(build_receipt(DESTINATION, 2, SETTLED_ROW, 0))
    });
    assert_violations(&[Check::SingleCredit], |history| {
        history.add_claim(build_receipt(DESTINATION, 3, SETTLED_ROW, 0));
    });
}

#[test]
fn an_acknowledged_claim_that_its_epoch_lacks_fails() {
    assert_violations(&[Check::DurableClaim], |history| {
        history.add_claim(build_receipt(DESTINATION, 3, UNCLAIMED_ROW, 1));
        history.set_final_balance(DESTINATION, 30);
    });
}

#[test]
fn a_claim_read_as_unclaimed_fails_only_after_its_acknowledgement() {
    for (sent_s, expected) in [(8, &[][..]), (9, &[Check::DurableClaim])] {
        assert_violations(expected, |history| {
            let request = Request::GetClaim { source: SOURCE, position: Position(0) };
            history.add_call(sent_s, DESTINATION, request, Ok(Reply::Claim(None)));
        });
    }
}

#[test]
fn a_credit_that_differs_from_the_sources_exit_fails() {
    assert_violations(&[Check::CertifiedExit], |history| {
        *history.get_epoch(DESTINATION, 2).2 = vec![build_exit(SETTLED_ROW, 5)];
    });
    assert_violations(&[Check::CertifiedExit], |history| {
        history.get_epoch(DESTINATION, 3).2.push(build_unmatched_exit(1));
        history.set_final_balance(DESTINATION, 11);
    });
}

#[test]
fn a_manual_exit_credited_without_a_claim_fails() {
    assert_violations(&[Check::CertifiedExit], |history| {
        history.get_epoch(DESTINATION, 3).2.push(build_exit(UNCLAIMED_ROW, 1));
        history.set_final_balance(DESTINATION, 30);
    });
}

#[test]
fn a_transfer_that_executes_twice_fails() {
    assert_violations(&[], |history| history.add_withdrawal(SETTLED_ROW, 1, 0));
    assert_violations(&[Check::SingleExecution], |history| {
        history.add_withdrawal(SETTLED_ROW, 2, 2)
    });
    assert_violations(&[Check::SingleExecution], |history| {
        history.get_epoch(SOURCE, LAST_HEIGHT).1.exit_count = 1;
    });
}

#[test]
fn a_streamed_exit_counts_as_the_receipt_of_an_unanswered_row() {
    let stream_exit = |transfer, position| Event::ExitsStreamed {
        received_us: END_US,
        header: build_header(SOURCE, 1),
        exits: vec![build_exit(transfer, position)],
    };
    assert_violations(&[], |history| {
        history.remove_calls(|call| matches!(call.request, Request::Withdraw(UNCLAIMED_ROW)));
        history.add_error(0, SOURCE, Request::Withdraw(UNCLAIMED_ROW), ErrorCode::Unavailable);
        history.0.push(stream_exit(UNCLAIMED_ROW, 1));
    });
    assert_violations(&[Check::SingleExecution], |history| {
        history.0.push(stream_exit(SETTLED_ROW, 1));
    });
}

#[test]
fn a_rejected_transfer_that_executes_fails() {
    assert_violations(&[Check::FinalError], |history| {
        history.add_status(20, OVERDRAWN_ROW, Stage::Committed);
    });
    assert_violations(&[Check::FinalError, Check::RetriableErrors], |history| {
        history.add_error(0, SOURCE, Request::Withdraw(SETTLED_ROW), ErrorCode::Expired);
    });
}

#[test]
fn two_headers_at_one_height_fail() {
    assert_violations(&[Check::HeightOrder], |history| {
        let header = HeaderId { hash_prefix: 999, ..build_header(SOURCE, 2) };
        history.add_call(8, SOURCE, Request::GetLatestCertificate, Ok(Reply::Certificate(header)));
    });
}

#[test]
fn a_stream_with_a_gap_or_a_fork_fails() {
    assert_violations(&[Check::HeightOrder], |history| {
        let is_skipped = |epoch: &Epoch| epoch.header == build_header(SOURCE, 5);
        history.0.retain(|event| !matches!(event, Event::Epoch { epoch, .. } if is_skipped(epoch)));
    });
    assert_violations(&[Check::HeightOrder], |history| {
        history.get_epoch(SOURCE, 5).1.previous_hash_prefix += 1;
    });
}

#[test]
fn a_latest_height_that_goes_back_in_real_time_fails() {
    for (sent_s, expected) in [(12, &[][..]), (13, &[Check::HeightOrder])] {
        assert_violations(expected, |history| {
            let reply = Reply::Certificate(build_header(SOURCE, 2));
            history.add_call(sent_s, SOURCE, Request::GetLatestCertificate, Ok(reply));
        });
    }
}

#[test]
fn a_status_that_goes_back_fails() {
    for (sent_s, expected) in [(0, &[][..]), (2, &[Check::StatusOrder])] {
        assert_violations(expected, |history| {
            history.add_status(0, SETTLED_ROW, Stage::Committed);
            history.add_status(sent_s, SETTLED_ROW, Stage::Unknown);
        });
    }
    for (transfer, stage) in
        [(UNCLAIMED_ROW, Stage::Committed), (SETTLED_ROW, Stage::ClaimCommitted)]
    {
        assert_violations(&[Check::StatusOrder], |history| history.add_status(20, transfer, stage));
    }
}

#[test]
fn a_final_error_for_a_valid_request_fails() {
    for (is_valid, expected) in [(false, &[][..]), (true, &[Check::RetriableErrors])] {
        assert_violations(expected, |history| {
            let request = Request::Claim { exits: vec![build_exit(SETTLED_ROW, 0)], is_valid };
            history.add_error(5, DESTINATION, request, ErrorCode::InvalidProof);
        });
    }
    assert_violations(&[Check::RetriableErrors], |history| {
        history.add_error(5, SOURCE, Request::GetLatestCertificate, ErrorCode::InvalidResponse);
    });
}

#[test]
fn an_overdraft_error_for_a_funded_wallet_fails() {
    assert_violations(&[Check::RetriableErrors], |history| {
        let Event::Transfers(rows) = &mut history.0[1] else { panic!("the rows follow the setup") };
        rows[OVERDRAWN_ROW as usize].amount = 70;
    });
}

#[test]
fn a_balance_must_hold_at_the_height_of_its_read() {
    assert_violations(&[], |history| history.add_balance(DESTINATION, 1, 0, false));
    assert_violations(&[Check::Balances], |history| history.add_balance(DESTINATION, 2, 0, false));
}

#[test]
fn a_wrong_or_missing_final_balance_breaks_the_tokens_total() {
    let expected = [Check::Balances, Check::Conservation];
    assert_violations(&expected, |history| history.set_final_balance(DESTINATION, 11));
    assert_violations(&expected, |history| {
        history.remove_calls(|call| matches!(call.request, Request::GetBalances { .. }));
    });
}

#[test]
fn a_dishonest_chain_may_pay_out_what_it_holds_and_no_more() {
    for (amount, expected) in [(90, &[][..]), (91, &[Check::Conservation])] {
        assert_violations(expected, |history| {
            history.get_setup().dishonest_chains.push(SOURCE);
            history.get_epoch(DESTINATION, 3).2.push(build_unmatched_exit(amount));
            history.set_final_balance(DESTINATION, 10 + amount);
        });
    }
}

#[test]
fn a_transfer_that_a_fault_adds_counts_in_balances_but_is_no_row() {
    let verdict = assert_violations(&[], |history| {
        history.0.push(Event::Transfers(vec![build_transfer(5, Some(0))]));
        history.get_epoch(SOURCE, LAST_HEIGHT).1.exit_count = 1;
        history.add_withdrawal(3, LAST_HEIGHT, 2);
        history.set_final_balance(SOURCE, 65);
    });
    assert_eq!(verdict.facts.iterate_rows().count(), 3);
}

#[test]
fn a_failed_or_missing_audit_fails() {
    assert_violations(&[Check::Audit], |history| {
        history.0.push(Event::Audit { chain: SOURCE, error: Some("a wallet is negative".into()) });
    });
    assert_violations(&[Check::Audit], |history| {
        history.0.retain(|event| !matches!(event, Event::Audit { chain: SOURCE, .. }));
    });
}

#[test]
fn a_recorded_isolation_violation_fails() {
    assert_violations(&[Check::Isolation], |history| {
        let description = "an invalid claim was credited".into();
        history.0.push(Event::IsolationViolation { description });
    });
}
