//! Money is neither created nor lost.

use std::collections::{BTreeMap, BTreeSet};

use buttonwood_audit::{Auditor, ChainOrigin};
use buttonwood_messages::chain::{ChainReply, ChainRequest};
use buttonwood_protocol::{Action, Amount, Height, TokenId};

use super::model::list_inflows;
use super::{Model, Verdict, check_calls, ensure, list_credits};

/// Each credit is a certified exit to that chain, and no exit is credited twice.
pub(super) fn check_credits(model: &Model) -> Verdict {
    let mut credited = BTreeSet::new();
    for credit in model.outcome.epochs.iter().flatten().flat_map(list_credits) {
        let key = (credit.source, credit.position);
        ensure!(
            model.exits.get(&key) == Some(&credit),
            "{key:?} is credited, but is not such an exit"
        );
        ensure!(credited.insert(key), "{key:?} is credited twice");
    }
    Ok(())
}

pub(super) fn check_balances(model: &Model) -> Verdict {
    for (key, balances) in &model.balances {
        for changes in balances.chunk_by(|left, right| left.0 == right.0) {
            let (height, balance) = changes[changes.len() - 1];
            ensure!(balance >= 0, "{key:?} is {balance} at height {height}");
        }
    }
    check_calls(model, |_, call| {
        let (ChainRequest::GetBalances(request), Ok(ChainReply::GetBalances(reply))) =
            (&call.request, &call.result)
        else {
            return Ok(());
        };
        let expected = Vec::from_iter(request.wallets.iter().map(|&wallet| {
            let keys = model.balances.keys().filter(|key| (key.0, key.1) == (call.chain, wallet));
            let tokens = keys
                .map(|key| key.2)
                .filter(|token| request.token.is_none_or(|only| only == *token));
            let balances = tokens.map(|token| {
                let balance =
                    model.list_balances_from((call.chain, wallet, token), reply.height)[0].1;
                (token, Amount(balance as u128))
            });
            Vec::from_iter(balances.filter(|(_, amount)| *amount != Amount::ZERO))
        }));
        let (found, height) = (&reply.wallets, reply.height);
        ensure!(
            *found == expected,
            "balances at height {height} are {found:?}, expected {expected:?}"
        );
        Ok(())
    })
}

/// The last balances that each chain reported, plus the exits that were open at those heights,
/// equal each token's issued amount.
pub(super) fn check_supply(model: &Model) -> Verdict {
    let mut surpluses = BTreeMap::<TokenId, i128>::new();
    let mut add_surplus = |token, amount: Amount, sign: i128| {
        *surpluses.entry(token).or_default() += sign * amount.0 as i128;
    };
    for (genesis, epochs) in model.outcome.chain_geneses.iter().zip(&model.outcome.epochs) {
        let chain = genesis.chain;
        let last_read =
            model.outcome.calls.iter().rev().find_map(|call| match (&call.request, &call.result) {
                (ChainRequest::GetBalances(request), Ok(ChainReply::GetBalances(reply))) => {
                    (call.chain == chain && request.token.is_none()).then_some(reply)
                }
                _ => None,
            });
        let balances = last_read.ok_or(format!("chain {chain} has reported no balances"))?;
        let Height(height) = balances.height;
        balances
            .wallets
            .iter()
            .flatten()
            .for_each(|&(token, amount)| add_surplus(token, amount, 1));
        for token in &genesis.tokens {
            add_surplus(TokenId { issuer: chain, index: token.index }, token.supply.issued, -1);
        }
        for epoch in epochs.iter().take(height as usize) {
            for withdrawal in &epoch.record.witness.input.withdrawals {
                add_surplus(withdrawal.payment.token, withdrawal.payment.amount, 1);
            }
            list_inflows(epoch).for_each(|(_, token, amount)| add_surplus(token, amount, -1));
            for signed in &epoch.record.operations {
                if let Action::Issue { operation, .. } = signed.operation.action {
                    let (index, amount) = operation.get_issuance();
                    add_surplus(TokenId { issuer: chain, index }, amount, -1);
                }
            }
        }
    }
    for (token, surplus) in surpluses {
        ensure!(surplus == 0, "token {token} differs from its issued amount by {surplus}");
    }
    Ok(())
}

pub(super) fn check_audits(model: &Model) -> Verdict {
    let outcome = model.outcome;
    // Seeds run in parallel, so each audit gets one thread.
    let pool = rayon::ThreadPoolBuilder::new().num_threads(1).build();
    let pool = pool.expect("a thread can be started");
    for (chain_genesis, epochs) in outcome.chain_geneses.iter().zip(&outcome.epochs) {
        let origin = ChainOrigin {
            genesis: outcome.genesis.clone(),
            registry_entries: outcome.registry_entries.clone(),
            chain_genesis: chain_genesis.clone(),
        };
        let result = pool.install(|| Auditor::new(&origin)?.verify_epochs(epochs));
        result.map_err(|error| error.to_string())?;
    }
    Ok(())
}
