//! Histories in which the destination returns the second row at height 3.

use buttonwood_protocol::{ReturnReason, Unaligned};

use super::*;

fn add_return(history: &mut History, height: u64, row: u32, is_in_stream: bool) {
    let receipt = build_receipt(DESTINATION, height, row, row.into());
    history.0.push(Event::Returned { receipt, is_in_stream });
    if is_in_stream {
        history.get_epoch(DESTINATION, height).1.exit_count += 1;
        for later in height + 1..=LAST_HEIGHT {
            history.get_epoch(DESTINATION, later).1.first_position.0 += 1;
        }
    }
}

/// Has the source credit a return of `amount` for its exit at `original_position`.
fn add_repayment(history: &mut History, original_position: u64, amount: u128) {
    let ObservedExit::Unmatched { mut exit, .. } = build_unmatched_exit(amount) else {
        unreachable!()
    };
    (exit.source, exit.destination, exit.position) = (DESTINATION, SOURCE, Position(0));
    let original_position = Unaligned(Position(original_position));
    exit.payment.terms = PaymentTerms::Return { original_position, reason: ReturnReason::Expired };
    history.get_epoch(SOURCE, 4).2.push(ObservedExit::Unmatched { exit, recipient: Some(0) });
    history.set_final_balance(SOURCE, 70 + amount);
}

#[test]
fn a_return_pays_its_own_amount_back() {
    let expected_violations: [&[_]; 2] = [&[], &[Check::SingleOutcome]];
    for (original_position, amount, is_wrong) in [(1, 20, false), (1, 19, true), (0, 20, true)] {
        assert_violations(expected_violations[usize::from(is_wrong)], |history| {
            add_return(history, 3, UNCLAIMED_ROW, true);
            add_return(history, 3, UNCLAIMED_ROW, false);
            add_repayment(history, original_position, amount);
        });
    }
}

#[test]
fn a_credited_exit_is_not_returned_and_no_exit_is_returned_twice() {
    for (height, row, is_in_stream) in
        [(4, SETTLED_ROW, true), (4, UNCLAIMED_ROW, true), (4, UNCLAIMED_ROW, false)]
    {
        assert_violations(&[Check::SingleOutcome], |history| {
            add_return(history, 3, UNCLAIMED_ROW, true);
            add_return(history, height, row, is_in_stream);
        });
    }
}

#[test]
fn an_acknowledged_return_that_its_epoch_lacks_fails() {
    assert_violations(&[Check::SingleOutcome], |it| add_return(it, 3, UNCLAIMED_ROW, false));
}
