//! Records change by compare-and-swap, and a guarded operation executes only under its run id.

use std::collections::BTreeMap;

use buttonwood_messages::chain::{ChainReply, ChainRequest};
use buttonwood_protocol::{Height, RecordKey, SignedOperation, WalletRecord};

use super::model::RecordId;
use super::{Model, Verdict, check_calls, ensure};

/// Returns whether the guard and the expected records of `signed` hold for the record at `key`.
fn is_precondition_met(
    signed: &SignedOperation,
    key: RecordKey,
    current: Option<&WalletRecord>,
) -> bool {
    let mut changes = signed.operation.action.get_record_changes().iter();
    let mut guards = signed.operation.guard.iter().filter(|guard| guard.key == key);
    guards.all(|guard| current.is_some_and(|record| record.run_id == guard.run_id))
        && changes.all(|change| change.key != key || change.expected.as_ref() == current)
}

fn list_record_ids(signed: &SignedOperation) -> impl Iterator<Item = RecordId> {
    let changed = signed.operation.action.get_record_changes().iter().map(|change| change.key);
    let keys = changed.chain(signed.operation.guard.as_ref().map(|guard| guard.key));
    keys.map(|key| (signed.operation.chain, signed.compute_sender(), key))
}

/// Lists a record at the end of `height`, and then after each later change.
fn list_records_from<'a>(
    model: &Model<'a>,
    id: RecordId,
    height: Height,
) -> Vec<Option<&'a WalletRecord>> {
    let changes = model.records.get(&id).map_or(&[][..], Vec::as_slice);
    let skipped_count = changes.partition_point(|(changed_at, _)| *changed_at <= height);
    let records = changes.iter().map(|(_, record)| Some(*record));
    std::iter::once(None).chain(records).skip(skipped_count).collect()
}

/// Returns whether a precondition of `signed` was false at some time from the end of `height`.
pub(super) fn has_failed_precondition(
    model: &Model,
    signed: &SignedOperation,
    height: Height,
) -> bool {
    list_record_ids(signed).any(|id| {
        let records = list_records_from(model, id, height);
        records.into_iter().any(|record| !is_precondition_met(signed, id.2, record))
    })
}

pub(super) fn check_records(model: &Model) -> Verdict {
    let mut records = BTreeMap::new();
    for epoch in model.outcome.epochs.iter().flatten() {
        for signed in &epoch.record.operations {
            for id @ (chain, sender, key) in list_record_ids(signed) {
                ensure!(
                    is_precondition_met(signed, key, records.get(&id).copied()),
                    "operation {} of {sender} on chain {chain} executed against record {key}",
                    signed.operation.transfer_id
                );
            }
            for change in signed.operation.action.get_record_changes() {
                let id = (signed.operation.chain, signed.compute_sender(), change.key);
                records.insert(id, &change.record);
            }
        }
    }
    check_calls(model, |_, call| {
        if let (ChainRequest::GetRecords(request), Ok(ChainReply::GetRecords(reply))) =
            (&call.request, &call.result)
        {
            let height = model.get_acknowledged_height(call);
            for (&key, record) in request.keys.iter().zip(reply) {
                let records = list_records_from(model, (call.chain, request.wallet, key), height);
                ensure!(records.contains(&record.as_ref()), "record {key} is stale or unknown");
            }
        }
        Ok(())
    })
}
