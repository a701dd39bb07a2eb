//! Builds the response to a batch of operations, in the form that the client asked for.

use std::sync::Arc;

use buttonwood_api::field::encode_field;
use buttonwood_api::{Detail, proto};
use buttonwood_messages::packed::ReceiptGroup;
use buttonwood_protocol::OperationReceipt;

use crate::gateway::CallResult;
use crate::response_stream::BatchResponse;

/// The proofs of fewer receipts overlap little.
const MIN_SHARING_RECEIPTS: usize = 16;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ReceiptFormat {
    Whole(Detail),
    /// In `receipt_groups`, one for each run of receipts that share a certificate.
    Grouped {
        shares_proofs: bool,
    },
}

impl ReceiptFormat {
    pub fn from_request(request: &proto::SubmitBatchRequest) -> Self {
        match request.group_receipts {
            true => Self::Grouped { shares_proofs: request.share_proofs },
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
    let mut grouped = Vec::new();
    for (id, result) in results {
        match (result, format) {
            (Err(error), _) => response.results.push(build_failure(id, error)),
            (Ok(receipt), ReceiptFormat::Whole(detail)) => {
                let receipt = proto::OperationReceipt::new(&receipt, detail).into();
                let result = proto::OperationResult { id: Some(id), receipt, ..Default::default() };
                response.results.push(result);
            }
            (Ok(receipt), ReceiptFormat::Grouped { .. }) => grouped.push((id, receipt)),
        }
    }
    let shares_proofs = format == ReceiptFormat::Grouped { shares_proofs: true };
    let runs =
        grouped.chunk_by(|left, right| Arc::ptr_eq(&left.1.certificate, &right.1.certificate));
    response.receipt_groups.extend(runs.map(|receipts| build_group(receipts, shares_proofs)));
    response
}

/// `receipts` are 1 to `MAX_BATCH_OPERATIONS`, and share a certificate.
fn build_group(receipts: &[(u64, OperationReceipt)], shares_proofs: bool) -> proto::ReceiptGroup {
    let shares_proofs = shares_proofs && receipts.len() >= MIN_SHARING_RECEIPTS;
    let indexed = Vec::from_iter((0..).zip(receipts.iter().map(|(_, receipt)| receipt)));
    let group = ReceiptGroup::from_receipts(&indexed, shares_proofs);
    let get_id = |index: &u16| receipts[usize::from(*index)].0;
    let has_shared_exits = !group.exits.is_empty();
    proto::ReceiptGroup {
        certificate: encode_field(&group.certificate),
        ids: group.inclusions.iter().map(|(index, _)| get_id(index)).collect(),
        inclusions: group.inclusions.iter().map(|(_, inclusion)| encode_field(inclusion)).collect(),
        shared_ids: group.shared_indexes.iter().map(get_id).collect(),
        shared_exits: match has_shared_exits {
            true => encode_field(&(group.exits, group.proof)),
            false => Default::default(),
        },
    }
}

impl BatchResponse for proto::SubmitBatchResponse {
    fn measure_weight(&self) -> usize {
        let groups = self.receipt_groups.iter();
        self.results.len()
            + groups.map(|group| group.ids.len() + group.shared_ids.len()).sum::<usize>()
    }

    fn append_response(&mut self, other: Self) {
        self.results.extend(other.results);
        self.receipt_groups.extend(other.receipt_groups);
    }
}

#[cfg(test)]
mod tests {
    use buttonwood_protocol::testing::{TestNetwork, build_withdrawal};
    use buttonwood_protocol::{
        Amount, Certificate, Exit, Hash, OperationInclusion, Position, decode,
    };

    use super::*;

    #[test]
    fn group_shares_one_multiproof_only_on_request_and_without_repeats() {
        let mut network = TestNetwork::new(2, Amount(1_000), Position(7));
        let input = network.build_input(0, Vec::new(), vec![build_withdrawal(1, 1); 50]);
        let (epoch, _) = network.execute_epoch(0, input).unwrap();
        let inclusion = network.certify_headers(&[&epoch.header]).remove(0);
        let certificate = Arc::new(Certificate { header: epoch.header, inclusion });
        let build_receipt = |index: u64| {
            let (exits, proof) =
                (vec![epoch.exits[index as usize]], epoch.exit_log.prove(&[index]));
            let inclusion = OperationInclusion::Exits { exits, proof: proof.unwrap() };
            (index, OperationReceipt { certificate: certificate.clone(), inclusion })
        };
        let mut receipts = Vec::from_iter((1..22).rev().map(|half| build_receipt(2 * half + 1)));
        let group = build_group(&receipts, true);
        let (exits, proof): (Vec<Exit>, Vec<Hash>) = decode(&group.shared_exits).unwrap();
        let split = OperationReceipt::split_multiproof(&certificate, exits, &proof).unwrap();
        assert!(group.ids.is_empty());
        assert!(group.shared_ids.into_iter().zip(split).eq(receipts.iter().rev().cloned()));

        assert_eq!(build_group(&receipts, false).ids.len(), receipts.len());
        receipts.push(build_receipt(5));
        assert_eq!(build_group(&receipts, true).ids.len(), receipts.len());
    }
}
