//! Booking times follow cause and effect, and a statement is what the exported epochs say.

use std::collections::BTreeMap;

use buttonwood_messages::chain::{ChainReply, ChainRequest};
use buttonwood_messages::statement::{Statement, StatementBalance, StatementScope};
use buttonwood_protocol::{Action, Address, Amount, CertifiedEpoch, ChainId, Height, TokenId};

use super::model::list_inflows;
use super::{Model, Verdict, check_calls, ensure, find_exit_epoch, list_credits};

fn get_booking_time_ms(epoch: &CertifiedEpoch) -> u64 {
    epoch.certificate.inclusion.get_checkpoint().time_ms
}

/// No credit is booked before its debit, and every listed entry has its epoch's booking time.
pub(super) fn check_booking_times(model: &Model) -> Verdict {
    for epoch in model.outcome.epochs.iter().flatten() {
        for exit in list_credits(epoch) {
            let debited_at_ms =
                find_exit_epoch(&model.outcome.epochs, &exit).map(get_booking_time_ms);
            let credited_at_ms = get_booking_time_ms(epoch);
            ensure!(
                debited_at_ms <= Some(credited_at_ms),
                "{exit:?} is credited at {credited_at_ms} ms, and debited at {debited_at_ms:?} ms"
            );
        }
    }
    check_calls(model, |_, call| {
        let entries = match &call.result {
            Ok(ChainReply::ListHistory(page)) => &page.entries.items,
            Ok(ChainReply::ListStatementEntries(page)) => &page.items,
            _ => return Ok(()),
        };
        for entry in entries {
            let expected_ms = model.get_epoch(call.chain, entry.height).map(get_booking_time_ms);
            ensure!(expected_ms == Some(entry.booked_at_ms), "{entry:?}, expected {expected_ms:?}");
        }
        Ok(())
    })
}

/// Lists the wallet and token of each debit in `epoch`, and of each credit.
fn list_changes(epoch: &CertifiedEpoch) -> [Vec<(Address, TokenId)>; 2] {
    let withdrawals = epoch.record.witness.input.withdrawals.iter();
    let mut debits = Vec::from_iter(withdrawals.map(|it| (it.payment.sender, it.payment.token)));
    let mut credits = Vec::from_iter(list_inflows(epoch).map(|(wallet, token, _)| (wallet, token)));
    for signed in &epoch.record.operations {
        match signed.operation.action {
            Action::Transfer { recipient, token, .. }
            | Action::TransferWithReference { recipient, token, .. }
                if recipient != signed.compute_sender() =>
            {
                debits.push((signed.compute_sender(), token));
                credits.push((recipient, token));
            }
            Action::Issue { recipient, operation } => {
                let (issuer, (index, _)) = (signed.operation.chain, operation.get_issuance());
                credits.push((recipient, TokenId { issuer, index }));
            }
            _ => {}
        }
    }
    [debits, credits]
}

/// Sums forward from the genesis, where a chain reverts from its latest state.
fn compute_balances(
    model: &Model,
    (chain, scope): (ChainId, StatementScope),
    heights: [Height; 2],
) -> BTreeMap<TokenId, StatementBalance> {
    let is_covered = |wallet, token| {
        scope.wallet.is_none_or(|only| only == wallet)
            && scope.token.is_none_or(|only| only == token)
    };
    let mut balances = BTreeMap::<_, StatementBalance>::new();
    for &key in model.balances.keys().filter(|key| key.0 == chain && is_covered(key.1, key.2)) {
        let [opening, closing] = heights.map(|height| model.list_balances_from(key, height)[0].1);
        let balance = balances.entry(key.2).or_default();
        balance.opening = Amount(balance.opening.0.wrapping_add_signed(opening));
        balance.closing = Amount(balance.closing.0.wrapping_add_signed(closing));
    }
    let epochs = model.outcome.epochs[chain.0 as usize].iter();
    for epoch in epochs.take(heights[1].0 as usize).skip(heights[0].0 as usize) {
        let [debits, credits] = list_changes(epoch);
        for (_, token) in debits.into_iter().filter(|it| is_covered(it.0, it.1)) {
            balances.entry(token).or_default().debit_count += 1;
        }
        for (_, token) in credits.into_iter().filter(|it| is_covered(it.0, it.1)) {
            balances.entry(token).or_default().credit_count += 1;
        }
    }
    balances.retain(|_, balance| *balance != StatementBalance::default());
    balances.extend(
        scope.token.map(|token| (token, balances.get(&token).copied().unwrap_or_default())),
    );
    balances
}

/// A statement covers exactly the epochs that were ever booked in its period.
pub(super) fn check_statements(model: &Model) -> Verdict {
    check_calls(model, |_, call| {
        let (ChainRequest::GetStatement(request), Ok(ChainReply::GetStatement(progress))) =
            (&call.request, &call.result)
        else {
            return Ok(());
        };
        let Statement { from_ms, to_ms, opening_height, closing_epoch, balances } =
            &progress.statement;
        let epochs = &model.outcome.epochs[call.chain.0 as usize];
        let expected_heights = [from_ms, to_ms].map(|time_ms| {
            Height(
                epochs.iter().filter(|epoch| get_booking_time_ms(epoch) < *time_ms).count() as u64
            )
        });
        let heights = [*opening_height, closing_epoch.height];
        ensure!(heights == expected_heights, "heights {heights:?}, expected {expected_heights:?}");
        let is_current = closing_epoch.height >= model.get_acknowledged_height(call);
        ensure!(
            request.progress.is_some() || request.to_ms.map_or(is_current, |it| it == *to_ms),
            "the statement ends at {to_ms} ms"
        );
        let expected = compute_balances(model, (call.chain, request.scope), heights);
        ensure!(
            progress.unreverted_entries.is_some() || *balances == expected,
            "balances {balances:?}, expected {expected:?}"
        );
        Ok(())
    })
}
