//! The answers that only small clients and their reads get.

use super::*;

const CREDIT: HistoryItem = HistoryItem {
    height: Height(2),
    is_sent: false,
    source: SOURCE,
    position: Position(0),
    transfer: Some(SETTLED_ROW),
};
const FIRST_EXIT: HistoryItem = HistoryItem { height: Height(1), is_sent: true, ..CREDIT };
const SECOND_EXIT: HistoryItem =
    HistoryItem { position: Position(1), transfer: Some(UNCLAIMED_ROW), ..FIRST_EXIT };

impl History {
    /// Each chain has one account, with its number.
    fn add_page(
        &mut self,
        sent_s: u64,
        chain: ChainId,
        items: &[HistoryItem],
        has_next_page: bool,
    ) {
        let reply = Reply::History { items: items.to_vec(), has_next_page };
        self.add_call(sent_s, chain, Request::ListHistory(chain.0), Ok(reply));
    }
}

#[test]
fn complete_early_and_partial_pages_pass() {
    assert_violations(&[], |history| {
        history.add_page(20, SOURCE, &[SECOND_EXIT, FIRST_EXIT], false);
        history.add_page(20, SOURCE, &[SECOND_EXIT], true);
        history.add_page(20, SOURCE, &[], true);
        history.add_page(20, DESTINATION, &[CREDIT], false);
        history.add_page(7, DESTINATION, &[], false);
    });
}

#[test]
fn a_page_with_a_wrong_repeated_or_missing_entry_fails() {
    let pages: [(u64, _, &[_]); 8] = [
        (20, DESTINATION, &[HistoryItem { height: Height(3), ..CREDIT }]),
        (20, DESTINATION, &[CREDIT, HistoryItem { transfer: None, ..CREDIT }]),
        (20, DESTINATION, &[CREDIT, FIRST_EXIT]),
        (20, DESTINATION, &[CREDIT, CREDIT]),
        (9, DESTINATION, &[]),
        (20, SOURCE, &[SECOND_EXIT]),
        // The read precedes the certificate, but shows a part of its epoch.
        (3, SOURCE, &[FIRST_EXIT]),
        (20, SOURCE, &[FIRST_EXIT, SECOND_EXIT, CREDIT]),
    ];
    for (sent_s, chain, items) in pages {
        assert_violations(&[Check::WalletHistory], |history| {
            history.add_page(sent_s, chain, items, false)
        });
    }
}

#[test]
fn a_small_clients_row_settles_only_when_that_client_has_its_credit() {
    assert_violations(&[Check::Completion], |history| history.0.push(Event::ClientsObtainCredits));
    let facts = assert_violations(&[], |history| {
        history.0.push(Event::ClientsObtainCredits);
        history.0.push(Event::CreditObtained { transfer: SETTLED_ROW, time_us: 3 * EPOCH_US });
    })
    .facts;
    let outcome = facts.get_outcome(&facts.transfers[0], &facts.progress[0]);
    assert_eq!(outcome, Outcome::Settled { latency_us: 3 * EPOCH_US });
}

#[test]
fn a_waiting_submission_is_checked_as_a_receipt_a_credit_and_a_status() {
    let add_answer = |history: &mut History, stage, position, credit_height: Option<u64>| {
        let exit = Some(build_receipt(SOURCE, 1, SETTLED_ROW, position));
        let credit = credit_height.map(|height| build_receipt(DESTINATION, height, SETTLED_ROW, 0));
        let reply = Reply::Status { stage, exit, credit };
        history.add_call(20, SOURCE, Request::Withdraw(SETTLED_ROW), Ok(reply));
    };
    assert_violations(&[], |history| add_answer(history, Stage::Settled, 0, Some(2)));
    assert_violations(&[Check::SingleExecution], |history| {
        add_answer(history, Stage::Settled, 1, Some(2))
    });
    assert_violations(&[Check::SingleCredit], |history| {
        add_answer(history, Stage::Settled, 0, Some(3))
    });
    assert_violations(&[Check::StatusOrder], |history| {
        add_answer(history, Stage::ExitCertified, 0, None)
    });
}
