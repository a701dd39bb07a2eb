//! Histories in which a refusal, an expiry or a certified height is taken back.

use super::*;

/// The transfers that these tests add.
const FIRST_ADDED: u32 = 3;

impl History {
    /// Returns 10 to the sender, so that it can afford the overdrawn row from 16 s on.
    fn fund_sender(&mut self) {
        let (source, destination) = (DESTINATION, SOURCE);
        let refund =
            Transfer { source, sender: 1, destination, recipient: 0, ..build_transfer(10, None) };
        self.0.insert(2, Event::Transfers(vec![refund]));
        self.get_epoch(DESTINATION, 3).1.exit_count = 1;
        (4..=LAST_HEIGHT)
            .for_each(|height| self.get_epoch(DESTINATION, height).1.first_position.0 = 1);
        let reply = Reply::Withdrawn(build_receipt(DESTINATION, 3, FIRST_ADDED, 0));
        self.add_call(12, DESTINATION, Request::Withdraw(FIRST_ADDED), Ok(reply));
        self.get_epoch(SOURCE, 4).2.push(build_exit(FIRST_ADDED, 0));
        self.set_final_balance(DESTINATION, 0);
        self.set_final_balance(SOURCE, 80);
    }

    fn add_expiring_transfer(&mut self, expiry_s: u64) {
        self.0.push(Event::Transfers(vec![build_transfer(5, Some(NEVER_MS))]));
        self.0.push(Event::Expiry { transfer: FIRST_ADDED, time_us: expiry_s * SECOND_US });
    }

    /// The withdrawal is sent at 40 s.
    fn execute_in_last_epoch(&mut self, transfer: u32, final_balance: u128) {
        self.get_epoch(SOURCE, LAST_HEIGHT).1.exit_count = 1;
        self.add_withdrawal(transfer, LAST_HEIGHT, 2);
        self.set_final_balance(SOURCE, final_balance);
    }
}

#[test]
fn a_refused_transfer_must_stay_refused_after_its_wallet_is_funded() {
    assert_violations(&[], |history| {
        history.fund_sender();
        let request = Request::Withdraw(OVERDRAWN_ROW);
        history.add_error(30, SOURCE, request, ErrorCode::InsufficientBalance);
    });
    assert_violations(&[Check::FinalError], |history| {
        history.fund_sender();
        history.execute_in_last_epoch(OVERDRAWN_ROW, 9);
    });
}

#[test]
fn a_transfer_that_is_sent_long_after_its_expiry_must_not_execute() {
    for (expiry_s, expected) in [(35, &[][..]), (34, &[Check::Expiry])] {
        assert_violations(expected, |history| {
            history.add_expiring_transfer(expiry_s);
            history.execute_in_last_epoch(FIRST_ADDED, 65);
        });
    }
}

#[test]
fn a_transfer_whose_status_was_expired_must_not_execute() {
    assert_violations(&[Check::Expiry], |history| {
        history.add_expiring_transfer(37);
        history.add_status(38, FIRST_ADDED, Stage::Expired);
        history.execute_in_last_epoch(FIRST_ADDED, 65);
    });
}

#[test]
fn a_transfer_must_not_be_refused_as_expired_long_before_its_expiry() {
    for (sent_s, expected) in [(24, &[][..]), (23, &[Check::RetriableErrors])] {
        assert_violations(expected, |history| {
            history.add_expiring_transfer(30);
            history.add_error(sent_s, SOURCE, Request::Withdraw(FIRST_ADDED), ErrorCode::Expired);
        });
    }
}

/// The credit stream delivers height 2 only at 8 s.
#[test]
fn every_read_must_cover_a_height_that_the_network_status_has_shown() {
    let claim = Request::GetClaim { source: SOURCE, position: Position(0) };
    let status = Reply::Status { stage: Stage::ClaimCommitted, exit: None, credit: None };
    for (check, request, reply) in [
        (Check::DurableClaim, claim, Reply::Claim(None)),
        (Check::StatusOrder, Request::GetStatus(SETTLED_ROW), status),
        (
            Check::HeightOrder,
            Request::GetLatestCertificate,
            Reply::Certificate(build_header(DESTINATION, 1)),
        ),
    ] {
        for (sent_s, expected) in [(6, &[][..]), (7, &[check])] {
            assert_violations(expected, |history| {
                let header = Reply::Certificate(build_header(DESTINATION, 2));
                history.add_call(5, DESTINATION, Request::GetNetworkStatus, Ok(header));
                history.add_call(sent_s, DESTINATION, request.clone(), Ok(reply.clone()));
            });
        }
    }
}
