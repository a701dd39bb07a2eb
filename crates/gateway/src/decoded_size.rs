//! Estimates the memory that a request's lists hold while its call waits. An element of two encoded
//! bytes can hold hundreds, in the decoder's view, its owned copy and its result.
//!
//! A list above its limit is refused before any wait, so it counts only up to that limit.

use buttonwood_api::limits::{MAX_REQUEST_CLAIMS, MAX_REQUEST_OPERATIONS, MAX_REQUEST_WAITS};
use buttonwood_api::proto;
use buttonwood_messages::batch_receipts::MAX_PROVEN_ITEMS;
use buttonwood_messages::chain::MAX_BATCH_WALLETS;
use buttonwood_protocol::limits::MAX_WITHDRAWAL_OUTPUTS;

/// An operation or a claim, with its result.
const BATCH_ITEM_BYTES: usize = 1 << 10;
const OUTPUT_BYTES: usize = 256;
/// An address, a transfer id or a position.
const IDENTIFIER_BYTES: usize = 64;

pub(crate) fn measure_withdrawal(request: &proto::WithdrawRequest) -> usize {
    request.outputs.len().min(MAX_WITHDRAWAL_OUTPUTS) * OUTPUT_BYTES
}

pub(crate) fn measure_operation(request: &proto::Operation) -> usize {
    measure_withdrawal(&request.withdraw) + measure_record_changes(request)
}

pub(crate) fn measure_operations(request: &proto::SubmitBatchRequest) -> usize {
    // A refused operation stays decoded while the others wait, so all of its outputs count.
    let operations = request.operations.iter().take(MAX_REQUEST_OPERATIONS);
    operations
        .map(|item| {
            BATCH_ITEM_BYTES
                + item.withdraw.outputs.len() * OUTPUT_BYTES
                + measure_record_changes(item)
        })
        .sum()
}

fn measure_record_changes(request: &proto::Operation) -> usize {
    request.set_records.changes.len() * OUTPUT_BYTES
}

pub(crate) fn measure_claims(request: &proto::ClaimBatchRequest) -> usize {
    request.claims.len().min(MAX_REQUEST_CLAIMS) * BATCH_ITEM_BYTES
}

pub(crate) fn measure_transfers(request: &proto::WaitForSettlementRequest) -> usize {
    // Each has a read's future, and then a receipt.
    request.transfers.len().min(MAX_REQUEST_WAITS) * 4 * BATCH_ITEM_BYTES
}

pub(crate) fn measure_wallets(request: &proto::GetBalancesRequest) -> usize {
    request.wallets.len().min(MAX_BATCH_WALLETS) * IDENTIFIER_BYTES
}

pub(crate) fn measure_transfer_ids(request: &proto::ProveOperationsRequest) -> usize {
    request.transfer_ids.len().min(MAX_PROVEN_ITEMS) * IDENTIFIER_BYTES
}

pub(crate) fn measure_positions(request: &proto::ProveCreditsRequest) -> usize {
    request.positions.len().min(MAX_PROVEN_ITEMS) * IDENTIFIER_BYTES
}
