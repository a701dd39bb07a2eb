//! `SubmitPacked`: the gateway reads only the operations' lengths, and forwards receipts as they are.

use std::sync::Arc;

use buttonwood_api::field::{check_length, parse_chain};
use buttonwood_api::limits::{MAX_REQUEST_CLAIMS, MAX_REQUEST_OPERATIONS};
use buttonwood_api::proto;
use buttonwood_messages::ApiError;
use buttonwood_messages::chain::{ClientId, MAX_BATCH_OUTPUTS};
use buttonwood_messages::packed::{estimate_item_count, split_operations};
use bytes::Bytes;
use futures::Stream;

use crate::access::Scope;
use crate::claims::build_claim_failure;
use crate::deadlines::Deadlines;
use crate::gateway::{CallResult, Gateway};
use crate::response_stream::{AdmittedResults, BatchResponse, ResultSender, answer_requests};
use crate::submission::{OperationGroups, check_id_range};
use crate::submitters::ResultTarget;

/// So that a response has about a megabyte beside its last results, whatever a chain sends.
const BYTES_PER_WEIGHT: usize = 1 << 10;

impl BatchResponse for proto::PackedResponse {
    fn measure_weight(&self) -> usize {
        let results = self.results.iter();
        let claims = self.claims.iter().map(|claim| 1 + claim.response.results.len());
        let results = results.map(|it| it.ids.len() + it.receipts.len() / BYTES_PER_WEIGHT);
        results.chain(claims).sum()
    }

    fn append_response(&mut self, other: Self) {
        self.results.extend(other.results);
        self.claims.extend(other.claims);
    }
}

pub(crate) fn build_packed_failure(ids: Vec<u64>, error: proto::Error) -> proto::PackedResults {
    let failure =
        proto::PackedFailure { first_index: 0, count: ids.len() as u32, error: error.into() };
    proto::PackedResults { ids, receipts: Bytes::new(), failures: vec![failure] }
}

/// Returns the operations of `request`, the results of the oversized ones, and the first claim's id.
fn group_operations(
    request: &proto::PackedRequest,
) -> Result<(OperationGroups, Vec<proto::PackedResults>, u64), ApiError> {
    check_length("claim_proofs", request.claim_proofs.len(), MAX_REQUEST_CLAIMS)?;
    let (mut groups, mut refusals, mut count) = (OperationGroups::default(), Vec::new(), 0);
    for batch in &request.batches {
        let chain = parse_chain("batches.chain", batch.chain)?;
        for encoded in split_operations(&batch.operations) {
            let (encoded, id) = (encoded?, request.first_id.wrapping_add(count as u64));
            count += 1;
            check_length("operations", count, MAX_REQUEST_OPERATIONS)?;
            let item_count = estimate_item_count(encoded);
            match check_length("outputs", item_count, MAX_BATCH_OUTPUTS) {
                Ok(()) => groups.add_operation(chain, id, item_count).add_encoding(encoded),
                Err(error) => refusals.push(build_packed_failure(vec![id], error.into())),
            }
        }
    }
    check_id_range(request.first_id, count + request.claim_proofs.len())?;
    Ok((groups, refusals, request.first_id + count as u64))
}

impl Gateway {
    pub fn submit_packed<S>(
        self: Arc<Self>,
        client: ClientId,
        requests: S,
    ) -> impl Stream<Item = CallResult<proto::PackedResponse>> + use<S>
    where
        S: Stream<Item = CallResult<(proto::PackedRequest, Scope)>> + Unpin,
    {
        answer_requests(requests, move |request, sender| self.start_packed(client, request, sender))
    }

    /// Starts nothing of a malformed `request`.
    fn start_packed(
        self: &Arc<Self>,
        client: ClientId,
        (request, scope): (proto::PackedRequest, Scope),
        sender: &ResultSender<proto::PackedResponse>,
    ) -> Result<proto::PackedResponse, ApiError> {
        let (groups, mut results, first_claim_id) = group_operations(&request)?;
        // Claims finish transfers, so they get the client's share first.
        let claims = request.claim_proofs.into_iter().zip(first_claim_id..);
        let claims = claims.filter_map(|(proof, id)| {
            let error = self.start_claim(client, (id, proof), &scope, sender).err()?;
            Some(proto::PackedClaimResponse {
                id,
                response: build_claim_failure(error.into()).into(),
            })
        });
        let claims = claims.collect();
        let deadline = Deadlines::new(request.timeout_ms, None).timeout;
        let build_target = |ids| ResultTarget::Packed { ids, sender: sender.clone() };
        let refusals = self.submit_groups((client, 0), groups, deadline, &scope, build_target);
        results.extend(refusals.into_iter().map(|(ids, error)| build_packed_failure(ids, error)));
        Ok(proto::PackedResponse { results, claims })
    }

    /// The claim is a task of its own, so that a slow reader never suspends it in its client's window.
    fn start_claim(
        self: &Arc<Self>,
        client: ClientId,
        (id, proof): (u64, Bytes),
        scope: &Scope,
        sender: &ResultSender<proto::PackedResponse>,
    ) -> Result<(), ApiError> {
        let request = proto::ClaimRequest { proof, chain: None, encoded_only: true };
        let claim = self.admit_claim(client, request, scope)?;
        let (gateway, sender, permit) = (self.clone(), sender.clone(), claim.permit.clone());
        tokio::spawn(async move {
            let response =
                gateway.run_claim(claim).await.unwrap_or_else(build_claim_failure).into();
            let claims = vec![proto::PackedClaimResponse { id, response }];
            let response = proto::PackedResponse { results: Vec::new(), claims };
            sender.send(AdmittedResults { response, permit }).ok();
        });
        Ok(())
    }
}
