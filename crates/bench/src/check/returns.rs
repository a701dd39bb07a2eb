//! Checks that a returned exit is never credited, is returned once, and pays its sender back once.

use std::collections::BTreeMap;

use buttonwood_protocol::{ChainId, Exit, Position};

use super::facts::Return;
use super::{Facts, Violations, add_violation};
use crate::history::ObservedExit;
use crate::trace::AccountIndex;

fn locate_exit(facts: &Facts, exit: &ObservedExit) -> (ChainId, Position) {
    match exit {
        ObservedExit::Matched { transfer, position, .. } => {
            (facts.transfers[*transfer as usize].source, *position)
        }
        ObservedExit::Unmatched { exit, .. } => (exit.source, exit.position),
    }
}

/// Returns whether `exit`, which pays `recipient`, gives back exactly what `returned` has debited.
fn is_repayment(
    facts: &Facts,
    returned: &Return,
    exit: &Exit,
    recipient: Option<AccountIndex>,
) -> bool {
    let expected = match &returned.receipt.exit {
        ObservedExit::Matched { transfer, .. } => {
            let transfer = &facts.transfers[*transfer as usize];
            (facts.get_token_id(transfer.token), transfer.amount, Some(transfer.sender))
        }
        ObservedExit::Unmatched { exit, .. } => {
            (exit.payment.token, exit.payment.amount.0, recipient)
        }
    };
    exit.source == returned.receipt.header.chain
        && (exit.payment.token, exit.payment.amount.0, recipient) == expected
}

pub(super) fn check_returns(facts: &Facts, violations: &mut Violations) {
    let mut observations = BTreeMap::<_, Vec<&Return>>::new();
    for returned in &facts.returns {
        observations.entry(locate_exit(facts, &returned.receipt.exit)).or_default().push(returned);
    }
    let mut report = |(source, position): (ChainId, Position), cause: &str| {
        add_violation!(violations, SingleOutcome, "position {position} of chain {source} {cause}");
    };
    for (key, returns) in &observations {
        let header = returns[0].receipt.header;
        let stream_count = returns.iter().filter(|it| it.is_in_stream).count();
        if facts.credits.binary_search_by_key(key, |it| (it.source, it.position)).is_ok() {
            report(*key, "is both credited and returned");
        }
        if stream_count > 1 || returns.iter().any(|it| it.receipt.header != header) {
            report(*key, "is returned twice");
        }
        if stream_count == 0 && header.height <= facts.get_chain(header.chain).get_streamed_height()
        {
            report(*key, "has a return receipt, but that epoch does not return it");
        }
    }
    for credit in &facts.credits {
        let ObservedExit::Unmatched { exit, recipient } = &credit.exit else { continue };
        let Some((position, _)) = exit.payment.terms.get_origin() else { continue };
        let key = (credit.destination, position);
        // The returning chain's stream may have ended before the epoch of the return.
        let last_epoch = facts.get_chain(exit.source).epochs.last();
        let is_streamed = last_epoch
            .is_some_and(|it| exit.position.0 < it.first_position.0 + u64::from(it.exit_count));
        match observations.remove(&key) {
            Some(returns) if is_repayment(facts, returns[0], exit, *recipient) => {}
            Some(_) => report(key, "is paid back with another amount, token or wallet"),
            None if is_streamed => report(key, "is paid back twice, or without a return"),
            None => {}
        }
    }
}
