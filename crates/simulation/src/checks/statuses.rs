//! What any client was told about a claim or an operation is never taken back.

use std::collections::BTreeMap;
use std::fmt::Debug;

use buttonwood_messages::ErrorCode;
use buttonwood_messages::chain::{ChainReply, ChainRequest, ExitStatus, OperationStatus};
use buttonwood_messages::credit_waits::WaitMode;
use buttonwood_protocol::Height;

use super::model::{ExitKey, OperationKey, get_operation_key};
use super::{Model, Verdict, check_calls, ensure};
use crate::Call;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Status {
    Absent,
    Committed(Height),
    Certified(Height),
}

pub(super) fn check_claim_statuses(model: &Model) -> Verdict {
    let list_statuses = |call: &Call| {
        let mut statuses = list_claim_statuses(call);
        // That call reports only credits.
        statuses.retain(|(key, status)| {
            !(matches!(call.request, ChainRequest::GetClaim(_))
                && *status == Status::Absent
                && model.returns.contains_key(key))
        });
        statuses
    };
    let find_return = |key: &ExitKey| Some(model.returns.get(key)?.0);
    let find_height = |key: &ExitKey| model.credits.get(key).map(|it| it.0).or(find_return(key));
    check_statuses(model, list_statuses, find_height)?;
    check_calls(model, |_, call| {
        if let (ChainRequest::WaitForCredits(request), Ok(ChainReply::WaitForCredits(outcomes))) =
            (&call.request, &call.result)
            && request.mode == WaitMode::LinearizableRead
        {
            for (index, exit) in (0..).zip(&request.exits) {
                let key = (exit.source, exit.position);
                ensure!(
                    outcomes.iter().any(|outcome| outcome.0 == index)
                        || find_height(&key)
                            .is_none_or(|it| it > model.get_acknowledged_height(call)),
                    "{key:?} had no outcome after its claim was certified"
                );
            }
        }
        Ok(())
    })
}

pub(super) fn check_operation_statuses(model: &Model) -> Verdict {
    check_statuses(model, list_operation_statuses, |key| Some(model.operations.get(key)?.0))
}

/// A status names the height in the export, is no lower than any that was answered before its call
/// began, and is `Certified` once any client has seen that height certified.
fn check_statuses<K: Ord + Copy + Debug>(
    model: &Model,
    list_statuses: impl Fn(&Call) -> Vec<(K, Status)>,
    find_height: impl Fn(&K) -> Option<Height>,
) -> Verdict {
    // For each key, the index of the first call that reported it committed.
    let mut committed_indexes = BTreeMap::new();
    check_calls(model, |index, call| {
        for (key, status) in list_statuses(call) {
            let height = find_height(&key);
            if let Status::Committed(reported) | Status::Certified(reported) = status {
                ensure!(
                    height == Some(reported),
                    "{key:?} was {status:?}, but is exported at {height:?}"
                );
                committed_indexes.entry(key).or_insert(index);
            }
            let Some(height) = height else { continue };
            let minimum = if height <= model.get_acknowledged_height(call) {
                Status::Certified(height)
            } else if committed_indexes
                .get(&key)
                .is_some_and(|index| *index < call.start.call_count)
            {
                Status::Committed(height)
            } else {
                Status::Absent
            };
            ensure!(status >= minimum, "{key:?} was {status:?} after it was {minimum:?}");
        }
        Ok(())
    })
}

fn list_claim_statuses(call: &Call) -> Vec<(ExitKey, Status)> {
    match (&call.request, &call.result) {
        (ChainRequest::GetClaim(request), Ok(ChainReply::GetClaim(None))) => {
            return vec![((request.source, request.position), Status::Absent)];
        }
        (ChainRequest::GetExitStatus(request), Ok(ChainReply::GetExitStatus(status))) => {
            let key = (request.exit.source, request.exit.position);
            match status {
                ExitStatus::Unclaimed { .. } => return vec![(key, Status::Absent)],
                ExitStatus::Committed { height } => return vec![(key, Status::Committed(*height))],
                ExitStatus::Claimed(_) | ExitStatus::Returned(_) => {}
            }
        }
        _ => {}
    }
    let credits = call.list_claim_receipts().into_iter().map(|it| (&it.exit, &it.certificate));
    let returns = call.list_return_receipts().into_iter().map(|it| (&it.exit, &it.certificate));
    let statuses = credits.chain(returns).map(|(exit, certificate)| {
        ((exit.source, exit.position), Status::Certified(certificate.header.height))
    });
    statuses.collect()
}

fn list_operation_statuses(call: &Call) -> Vec<(OperationKey, Status)> {
    if let (ChainRequest::GetOperation(request), Ok(ChainReply::GetOperation(status))) =
        (&call.request, &call.result)
    {
        let status = match status {
            OperationStatus::Unknown { .. } => Status::Absent,
            OperationStatus::Committed { height } => Status::Committed(*height),
            OperationStatus::Certified(receipt) => {
                Status::Certified(receipt.certificate.header.height)
            }
        };
        return vec![((call.chain, request.sender, request.transfer_id), status)];
    }
    let statuses = call.list_operation_results().into_iter().filter_map(|(signed, result)| {
        let status = match result {
            Ok(receipt) => Status::Certified(receipt.certificate.header.height),
            // The ledger judges only an operation whose transfer id is unused.
            Err(error)
                if matches!(error.code, ErrorCode::InsufficientBalance | ErrorCode::Expired) =>
            {
                Status::Absent
            }
            Err(_) => return None,
        };
        Some((get_operation_key(signed), status))
    });
    statuses.collect()
}

/// A signing that got a final error never executes, nor does one of its id that expires earlier.
pub(super) fn check_refusals(model: &Model) -> Verdict {
    check_calls(model, |_, call| {
        for (signed, result) in call.list_operation_results() {
            if let Err(error) = result
                && !error.is_retriable()
                && let key = get_operation_key(signed)
                && let Some((height, executed)) = model.operations.get(&key)
            {
                let is_other_attempt = match error.code {
                    ErrorCode::TransferIdConflict => {
                        executed.operation.action != signed.operation.action
                    }
                    _ => executed.operation.valid_until_ms > signed.operation.valid_until_ms,
                };
                ensure!(
                    is_other_attempt,
                    "{key:?} got {}, and executed at height {height}",
                    error.code
                );
            }
        }
        Ok(())
    })
}

/// An operation whose status shows that it has expired never executes.
pub(super) fn check_expiry(model: &Model) -> Verdict {
    check_calls(model, |_, call| {
        if let (ChainRequest::GetOperation(request), Ok(ChainReply::GetOperation(status))) =
            (&call.request, &call.result)
            && let OperationStatus::Unknown { certified_timestamp_ms } = *status
            && let key = (call.chain, request.sender, request.transfer_id)
            && let Some((_, executed)) = model.operations.get(&key)
        {
            ensure!(
                executed.operation.valid_until_ms >= certified_timestamp_ms,
                "{key:?} was unknown after its valid_until_ms, and executed"
            );
        }
        Ok(())
    })
}
