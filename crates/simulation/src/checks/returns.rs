//! Each exit has at most one outcome, which every answer reports, and which the wallet rules explain.

use std::collections::BTreeSet;

use buttonwood_messages::ErrorCode;
use buttonwood_messages::chain::ChainRequest;
use buttonwood_protocol::{
    Action, Address, ChainId, Height, ReturnReason, SignedOperation, WalletState,
};

use super::model::list_refunds;
use super::{Model, Verdict, check_calls, ensure, list_claims};

/// Promise P8.
pub(super) fn check_outcomes(model: &Model) -> Verdict {
    let mut claimed = BTreeSet::new();
    for (exit, reason) in model.outcome.epochs.iter().flatten().flat_map(list_claims) {
        let key = (exit.source, exit.position);
        ensure!(claimed.insert(key), "{key:?} is credited or returned twice");
        ensure!(
            reason.is_none()
                || model.exits.get(&key) == Some(&exit) && exit.payment.terms.is_returnable(),
            "{key:?} is returned, but is not such a returnable exit"
        );
    }
    let mut refunded = BTreeSet::new();
    for epoch in model.outcome.epochs.iter().flatten() {
        for exit in list_refunds(epoch) {
            let (key, header) = ((exit.source, exit.position), &epoch.certificate.header);
            ensure!(
                !claimed.contains(&key) && refunded.insert(key),
                "{key:?} is refunded, and settled again"
            );
            ensure!(
                model.exits.get(&key) == Some(&exit)
                    && exit.source == header.chain
                    && !exit.payment.terms.is_return()
                    && model.registry.is_chain_retired(exit.destination),
                "{key:?} is refunded, but is not such a payment to a retired chain"
            );
        }
    }
    check_calls(model, |_, call| {
        if let (ChainRequest::SubmitRefund(request), Ok(_)) = (&call.request, &call.result) {
            for exit in
                request.proof.bundle.iterate_exits().filter(|it| !it.payment.terms.is_return())
            {
                let key = (exit.source, exit.position);
                ensure!(
                    refunded.contains(&key),
                    "the refund of {key:?} is acknowledged, but in no epoch"
                );
            }
        }
        for receipt in call.list_claim_receipts() {
            let key = (receipt.exit.source, receipt.exit.position);
            ensure!(!model.returns.contains_key(&key), "{key:?} has a receipt, but is returned");
        }
        for receipt in call.list_return_receipts() {
            let key = (receipt.exit.source, receipt.exit.position);
            let (reported, exported) =
                ((receipt.certificate.header.height, receipt.reason), model.returns.get(&key));
            ensure!(
                exported == Some(&reported),
                "{key:?} was {reported:?}, but is exported as {exported:?}"
            );
        }
        Ok(())
    })
}

/// Lists the state of `wallet`, and whether open wallets are required, at the end of the epoch at `from`,
/// and then after each change up to the end of the epoch at `to`.
fn list_rules(
    model: &Model,
    (chain, wallet): (ChainId, Address),
    (from, to): (Height, Height),
) -> Vec<(WalletState, bool)> {
    let mut rules = vec![(WalletState::Unopened, false)];
    for &(height, action) in model.wallet_rules[chain.0 as usize].iter().filter(|it| it.0 <= to) {
        let (state, is_required) = rules[rules.len() - 1];
        let next = match *action {
            Action::SetWallet { wallet: changed, state } if changed == wallet => {
                (state, is_required)
            }
            Action::RequireOpenWallets { is_required } => (state, is_required),
            _ => continue,
        };
        rules.retain(|_| height > from);
        rules.push(next);
    }
    rules
}

fn find_refusal(rule: (WalletState, bool)) -> Option<ReturnReason> {
    match rule {
        (WalletState::Blocked, _) => Some(ReturnReason::BlockedRecipient),
        (WalletState::Unopened, true) => Some(ReturnReason::UnopenedRecipient),
        _ => None,
    }
}

/// A returnable exit's outcome follows from its deadline, and from its recipient's state at some time in
/// its epoch. The claim policy is in no export, so this accepts its reasons.
pub(super) fn check_reasons(model: &Model) -> Verdict {
    for epoch in model.outcome.epochs.iter().flatten() {
        let header = &epoch.certificate.header;
        let heights = (Height(header.height.0 - 1), header.height);
        for (exit, reason) in list_claims(epoch).filter(|it| it.0.payment.terms.is_returnable()) {
            let deadline_ms = exit.payment.terms.get_deadline_ms().unwrap_or(u64::MAX);
            let rules = list_rules(model, (header.chain, exit.payment.recipient), heights);
            let is_justified = match reason {
                _ if header.timestamp_ms > deadline_ms => reason == Some(ReturnReason::Expired),
                Some(
                    ReturnReason::UnacceptedToken
                    | ReturnReason::BelowMinimum
                    | ReturnReason::BlockedSource,
                ) => true,
                _ => rules.iter().any(|rule| find_refusal(*rule) == reason),
            };
            ensure!(is_justified, "{exit:?} has the reason {reason:?} under {rules:?}");
        }
    }
    Ok(())
}

/// Returns whether the wallets of `signed` justify `code` at some time from `height` on.
pub(super) fn has_refused_wallet(
    model: &Model,
    (signed, code): (&SignedOperation, ErrorCode),
    height: Height,
) -> bool {
    let has_refusal = |wallet, reason| {
        let rules = list_rules(model, (signed.operation.chain, wallet), (height, Height(u64::MAX)));
        rules.into_iter().any(|rule| find_refusal(rule) == Some(reason))
    };
    let recipient = match signed.operation.action {
        Action::Transfer { recipient, .. } | Action::TransferWithReference { recipient, .. } => {
            Some(recipient)
        }
        Action::Withdraw { .. } => None,
        _ => return false,
    };
    match code {
        ErrorCode::WalletNotOpen => {
            recipient.is_some_and(|it| has_refusal(it, ReturnReason::UnopenedRecipient))
        }
        _ => {
            let mut wallets = recipient.into_iter().chain([signed.compute_sender()]);
            wallets.any(|wallet| has_refusal(wallet, ReturnReason::BlockedRecipient))
        }
    }
}
