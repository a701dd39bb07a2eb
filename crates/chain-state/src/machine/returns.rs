//! Stores and undoes what an epoch adds for returns: the index of its returned claims, and wallet rules.

use buttonwood_protocol::{
    Address, ChainId, ClaimReturn, ExecutedEpoch, Exit, Height, Position, RecordKey, UnhashedItems,
    WalletRecord,
};
use buttonwood_storage::Store;

use crate::tables::{FORMER_WALLET_RULES, FormerRecords, RECORDS, RETURNED_CLAIMS};

fn iterate_returned_keys(
    credits: &[Exit],
    returns: &[ClaimReturn],
) -> impl Iterator<Item = (ChainId, Position)> {
    let exits = returns.iter().map(|it| &credits[it.claim_index as usize]);
    exits.map(|exit| (exit.source, exit.position))
}

pub(super) fn index_returns(store: &mut Store, items: UnhashedItems) {
    for key in iterate_returned_keys(items.credits, items.returns) {
        RETURNED_CLAIMS.put(store, &key, &items.height);
    }
}

/// Precedes the writes of `records`, which the epoch at `height` sets. Unlike a wallet's change of a
/// record, the authority's does not state what it replaces.
pub(super) fn save_former_rules(
    store: &mut Store,
    height: Height,
    records: &[((Address, RecordKey), WalletRecord)],
) {
    let keys = records.iter().map(|(key, _)| *key).filter(|(_, key)| key.is_reserved());
    let former = FormerRecords::from_iter(keys.map(|key| (key, RECORDS.get(store, &key))));
    if !former.is_empty() {
        FORMER_WALLET_RULES.put(store, &height, &former);
    }
}

/// Undoes both for the latest `epoch`.
pub(super) fn revert_returns_and_rules(store: &mut Store, epoch: &ExecutedEpoch) {
    iterate_returned_keys(&epoch.credits, &epoch.returns)
        .for_each(|key| RETURNED_CLAIMS.delete(store, &key));
    let Some(former) = FORMER_WALLET_RULES.get(store, &epoch.header.height) else { return };
    FORMER_WALLET_RULES.delete(store, &epoch.header.height);
    for (key, record) in former {
        match record {
            Some(record) => RECORDS.put(store, &key, &record),
            None => RECORDS.delete(store, &key),
        }
    }
}
