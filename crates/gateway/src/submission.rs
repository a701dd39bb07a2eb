//! Submits wallet operations: alone, in a batch or on a stream, grouped by chain.

use std::collections::BTreeMap;
use std::sync::Arc;

use buttonwood_api::field::{check_length, refuse_field};
use buttonwood_api::limits::MAX_REQUEST_OPERATIONS;
use buttonwood_api::{Detail, proto};
use buttonwood_messages::chain::{ClientId, is_within_batch_limits};
use buttonwood_messages::{ApiError, ErrorCode};
use buttonwood_protocol::{ChainId, SignedOperation};
use futures::{Stream, StreamExt};
use tokio::sync::mpsc;

use crate::coalescer::{ResultSender, SubmissionResults, Submitter};
use crate::gateway::{CallResult, Gateway};
use crate::receipts::{ReceiptFormat, append_response, build_failure, count_results};

/// A response message takes no further results once it has this many.
const TARGET_RESPONSE_RESULTS: usize = 1_000;

/// Operations that are admitted together, and whose receipts may share a multiproof.
#[derive(Default)]
struct Group {
    ids: Vec<u64>,
    operations: Vec<SignedOperation>,
    item_count: usize,
}

/// Checks what needs neither the registry nor the chain's state.
fn parse_operation(
    request: impl TryInto<SignedOperation, Error = ApiError>,
) -> Result<SignedOperation, ApiError> {
    let signed = request.try_into()?;
    signed.operation.validate(signed.operation.chain, u32::MAX)?;
    Ok(signed)
}

fn count_items(signed: &SignedOperation) -> usize {
    signed.operation.get_outputs().len().max(1)
}

fn check_request(request: &proto::SubmitBatchRequest) -> Result<(), ApiError> {
    let count = request.operations.len();
    check_length("operations", count, MAX_REQUEST_OPERATIONS)?;
    if request.first_id.checked_add(count as u64).is_none() {
        let cause = format!("{count} ids from {} on overflow 64 bits", request.first_id);
        return Err(refuse_field("first_id", cause));
    }
    Ok(())
}

/// Appends to the last of a chain's `groups`, or to a new one.
fn add_operation(groups: &mut Vec<Group>, id: u64, signed: SignedOperation) {
    let item_count = count_items(&signed);
    if groups.last().is_none_or(|group| {
        !is_within_batch_limits(group.ids.len() + 1, group.item_count + item_count)
    }) {
        groups.push(Group::default());
    }
    let group = groups.last_mut().expect("a group was pushed if there was none");
    group.ids.push(id);
    group.operations.push(signed);
    group.item_count += item_count;
}

impl Gateway {
    /// Returns the results of the operations that were refused. The others go to `sender`.
    fn start_request(
        self: &Arc<Self>,
        client: ClientId,
        request: &proto::SubmitBatchRequest,
        sender: &ResultSender,
    ) -> Result<proto::SubmitBatchResponse, ApiError> {
        check_request(request)?;
        let format = ReceiptFormat::from_request(request);
        let (mut groups, mut refusals) = (BTreeMap::<ChainId, Vec<Group>>::new(), Vec::new());
        for (operation, id) in request.operations.iter().zip(request.first_id..) {
            match parse_operation(operation) {
                Ok(signed) => {
                    add_operation(groups.entry(signed.operation.chain).or_default(), id, signed);
                }
                Err(error) => refusals.push(build_failure(id, error.into())),
            }
        }
        for (chain, groups) in groups {
            let (mut calls, mut groups) = (Vec::new(), groups.into_iter());
            while let Some(Group { ids, operations, item_count }) = groups.next() {
                match self.admission.try_acquire(client, chain, item_count) {
                    Ok(permit) => {
                        calls.push((
                            Submitter { ids, format, sender: sender.clone(), permit },
                            operations,
                        ));
                    }
                    Err(error) => {
                        // The later groups must not overtake this one.
                        let ids =
                            ids.into_iter().chain(groups.by_ref().flat_map(|group| group.ids));
                        let error = proto::Error::from(error);
                        refusals.extend(ids.map(|id| build_failure(id, error.clone())));
                    }
                }
            }
            self.submit_operations(calls);
        }
        Ok(proto::SubmitBatchResponse { results: refusals, ..Default::default() })
    }

    /// Submits a request of any of the single-operation types.
    pub async fn submit<R>(
        self: &Arc<Self>,
        client: ClientId,
        request: R,
    ) -> CallResult<proto::SubmitResponse>
    where
        SignedOperation: for<'a> TryFrom<&'a R, Error = ApiError>,
    {
        let signed = parse_operation(&request)?;
        let permit =
            self.admission.try_acquire(client, signed.operation.chain, count_items(&signed))?;
        let (sender, mut receiver) = mpsc::unbounded_channel();
        let format = ReceiptFormat::Whole(Detail::Readable);
        let submitter = Submitter { ids: vec![0], format, sender, permit };
        self.submit_operations(vec![(submitter, vec![signed])]);
        let result = receiver.recv().await.and_then(|mut results| results.response.results.pop());
        let proto::OperationResult { receipt, error, .. } = result
            .ok_or_else(|| ApiError::new(ErrorCode::Unavailable, "the gateway is stopping"))?;
        error.into_option().map_or(Ok(proto::SubmitResponse { receipt }), Err)
    }

    pub async fn submit_batch(
        self: &Arc<Self>,
        client: ClientId,
        request: proto::SubmitBatchRequest,
    ) -> CallResult<proto::SubmitBatchResponse> {
        let (sender, mut receiver) = mpsc::unbounded_channel();
        let mut response = self.start_request(client, &request, &sender)?;
        drop((sender, request));
        // One chain's results count as in flight while the call waits for another's.
        let mut permits = Vec::new();
        while let Some(results) = receiver.recv().await {
            permits.push(results.permit);
            append_response(&mut response, results.response);
        }
        response.results.sort_unstable_by_key(|result| result.id);
        Ok(response)
    }

    /// Reads requests only while the responses are read. It ends after the last request's results,
    /// or at a malformed message.
    pub fn submit_stream<S>(
        self: Arc<Self>,
        client: ClientId,
        requests: S,
    ) -> impl Stream<Item = CallResult<proto::SubmitBatchResponse>> + use<S>
    where
        S: Stream<Item = CallResult<proto::SubmitBatchRequest>> + Unpin,
    {
        let (sender, receiver) = mpsc::unbounded_channel();
        let stream =
            SubmitStream { gateway: self, client, requests, sender: Some(sender), receiver };
        futures::stream::try_unfold(stream, |mut stream| async move {
            Ok(stream.receive_results().await?.map(|response| (response, stream)))
        })
    }
}

struct SubmitStream<S> {
    gateway: Arc<Gateway>,
    client: ClientId,
    requests: S,
    /// `None` after the last request.
    sender: Option<ResultSender>,
    receiver: mpsc::UnboundedReceiver<SubmissionResults>,
}

impl<S: Stream<Item = CallResult<proto::SubmitBatchRequest>> + Unpin> SubmitStream<S> {
    async fn receive_results(&mut self) -> CallResult<Option<proto::SubmitBatchResponse>> {
        loop {
            let request = tokio::select! {
                results = self.receiver.recv() => {
                    return Ok(results.map(|results| self.append_ready_results(results.response)));
                }
                request = self.requests.next(), if self.sender.is_some() => request,
            };
            let Some((request, sender)) = request.zip(self.sender.as_ref()) else {
                self.sender = None;
                continue;
            };
            let refusals = self.gateway.start_request(self.client, &request?, sender)?;
            if !refusals.results.is_empty() {
                return Ok(Some(refusals));
            }
        }
    }

    fn append_ready_results(
        &mut self,
        mut response: proto::SubmitBatchResponse,
    ) -> proto::SubmitBatchResponse {
        let mut result_count = count_results(&response);
        while result_count < TARGET_RESPONSE_RESULTS
            && let Ok(results) = self.receiver.try_recv()
        {
            result_count += count_results(&results.response);
            append_response(&mut response, results.response);
        }
        response
    }
}
