//! Builds the response to a batch of operations, in the form that the client asked for.

use std::sync::Arc;

use buttonwood_api::field::encode_field;
use buttonwood_api::{Detail, proto};
use buttonwood_protocol::OperationReceipt;

use crate::gateway::CallResult;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ReceiptFormat {
    Whole(Detail),
    /// In `receipt_groups`, one for each run of receipts that share a certificate.
    Grouped,
}

impl ReceiptFormat {
    pub fn from_request(request: &proto::SubmitBatchRequest) -> Self {
        match request.group_receipts {
            true => Self::Grouped,
            false => Self::Whole(Detail::from_encoded_only(request.encoded_only)),
        }
    }
}

pub(crate) fn build_failure(id: u64, error: proto::Error) -> proto::OperationResult {
    proto::OperationResult { id: Some(id), error: error.into(), ..Default::default() }
}

pub(crate) fn build_response(
    results: impl Iterator<Item = (u64, CallResult<OperationReceipt>)>,
    format: ReceiptFormat,
) -> proto::SubmitBatchResponse {
    let mut response = proto::SubmitBatchResponse::default();
    let mut group_certificate = None;
    for (id, result) in results {
        match (result, format) {
            (Err(error), _) => response.results.push(build_failure(id, error)),
            (Ok(receipt), ReceiptFormat::Whole(detail)) => {
                let receipt = proto::OperationReceipt::new(&receipt, detail).into();
                let result = proto::OperationResult { id: Some(id), receipt, ..Default::default() };
                response.results.push(result);
            }
            (Ok(OperationReceipt { certificate, inclusion }), ReceiptFormat::Grouped) => {
                if !group_certificate.as_ref().is_some_and(|held| Arc::ptr_eq(held, &certificate)) {
                    let certificate = encode_field(group_certificate.insert(certificate));
                    let group = proto::ReceiptGroup { certificate, ..Default::default() };
                    response.receipt_groups.push(group);
                }
                let group = response.receipt_groups.last_mut().expect("a group was pushed");
                group.ids.push(id);
                group.inclusions.push(encode_field(&inclusion));
            }
        }
    }
    response
}

pub(crate) fn count_results(response: &proto::SubmitBatchResponse) -> usize {
    let groups = response.receipt_groups.iter();
    response.results.len() + groups.map(|group| group.ids.len()).sum::<usize>()
}

pub(crate) fn append_response(
    response: &mut proto::SubmitBatchResponse,
    other: proto::SubmitBatchResponse,
) {
    response.results.extend(other.results);
    response.receipt_groups.extend(other.receipt_groups);
}
