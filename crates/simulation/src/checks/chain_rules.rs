//! No epoch exceeds an outflow limit or uses a replaced authority, by the registry's entries alone.

use std::collections::BTreeMap;

use buttonwood_protocol::{
    Action, Address, ChainId, OutflowLimit, RegistryChange, SignedOperation, TokenId,
};

use super::{Model, Verdict, ensure, list_credits};

/// A limit's level in thousandths of a base unit, which rounds nothing.
struct Bucket {
    level: i128,
    updated_at_ms: u64,
}

/// The workload's sums are far below this, so a higher limit never binds.
const MAX_MODELED_AMOUNT: u128 = 1 << 60;

fn to_thousandths(amount: u128) -> i128 {
    amount.min(MAX_MODELED_AMOUNT) as i128 * 1_000
}

pub(super) fn check_chain_rules(model: &Model) -> Verdict {
    for (genesis, epochs) in model.outcome.chain_geneses.iter().zip(&model.outcome.epochs) {
        let (own_chain, mut authority) = (genesis.chain, genesis.token_authority);
        let (mut limits, mut buckets) = (BTreeMap::new(), BTreeMap::<TokenId, Bucket>::new());
        let mut updates = model.outcome.registry_entries.iter().map(|it| &it.update).peekable();
        for epoch in epochs {
            let header = &epoch.certificate.header;
            while let Some(update) = updates.next_if(|it| it.version <= header.registry_version) {
                match update.change {
                    RegistryChange::SetOutflowLimit { chain, token, limit }
                        if chain == own_chain =>
                    {
                        limits.insert(token, limit);
                    }
                    RegistryChange::ReplaceTokenAuthority { chain, authority: next, .. }
                        if chain == own_chain =>
                    {
                        authority = next;
                    }
                    _ => {}
                }
            }
            let (height, mut inflows) = (header.height, BTreeMap::<TokenId, i128>::new());
            for signed in &epoch.record.operations {
                let is_valid = !needs_authority(signed) || signed.compute_sender() == authority;
                ensure!(is_valid, "epoch {height} of chain {own_chain} uses a replaced authority");
                authority = signed.operation.action.get_new_authority().unwrap_or(authority);
                for output in signed.operation.get_outputs() {
                    *inflows.entry(output.token).or_default() -= to_thousandths(output.amount.0);
                }
            }
            for exit in list_credits(epoch) {
                *inflows.entry(exit.payment.token).or_default() +=
                    to_thousandths(exit.payment.amount.0);
            }
            for (token, inflow) in inflows {
                let Some(Some(OutflowLimit { capacity, refill_per_second })) = limits.get(&token)
                else {
                    continue;
                };
                // The protocol may round a refill up by less than one base unit.
                let (capacity, tolerance) = (to_thousandths(capacity.0), 999);
                let refilled = buckets.get(&token).map_or(capacity, |bucket| {
                    let elapsed_ms = i128::from(header.timestamp_ms - bucket.updated_at_ms);
                    bucket.level + to_thousandths(refill_per_second.0) / 1_000 * elapsed_ms
                });
                let level = (refilled.min(capacity) + inflow).min(capacity);
                ensure!(
                    level + tolerance >= 0,
                    "epoch {height} of chain {own_chain} exceeds the limit of {token}"
                );
                buckets.insert(token, Bucket { level, updated_at_ms: header.timestamp_ms });
            }
        }
    }
    Ok(())
}

fn needs_authority(signed: &SignedOperation) -> bool {
    matches!(
        signed.operation.action,
        Action::Issue { .. }
            | Action::SetTokenAuthority { .. }
            | Action::SetWallet { .. }
            | Action::RequireOpenWallets { .. }
    )
}

fn list_changes<'a>(model: &Model<'a>) -> impl Iterator<Item = &'a RegistryChange> {
    model.outcome.registry_entries.iter().map(|entry| &entry.update.change)
}

/// Returns whether `signed` is above a capacity that its chain has ever had.
pub(super) fn exceeds_a_capacity(model: &Model, signed: &SignedOperation) -> bool {
    list_changes(model).any(|change| {
        let &RegistryChange::SetOutflowLimit { chain, token, limit: Some(limit) } = change else {
            return false;
        };
        let outputs = signed.operation.get_outputs().iter().filter(|output| output.token == token);
        let sum = outputs.fold(0u128, |sum, output| sum.saturating_add(output.amount.0));
        chain == signed.operation.chain && sum > limit.capacity.0
    })
}

/// Returns whether `signed` needs an authority that another wallet has ever been given.
pub(super) fn may_lack_authority(model: &Model, signed: &SignedOperation) -> bool {
    let is_other = |chain: ChainId, authority: Address| {
        chain == signed.operation.chain && authority != signed.compute_sender()
    };
    needs_authority(signed)
        && list_changes(model).any(|change| {
            matches!(*change, RegistryChange::ReplaceTokenAuthority { chain, authority, .. } if is_other(chain, authority))
        })
}
