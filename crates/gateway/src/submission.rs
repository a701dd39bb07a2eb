//! Submits wallet operations: alone, in a batch or on a stream, grouped by chain.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use buttonwood_api::field::{check_length, refuse_field};
use buttonwood_api::limits::MAX_REQUEST_OPERATIONS;
use buttonwood_api::{Detail, proto};
use buttonwood_messages::ApiError;
use buttonwood_messages::chain::{ClientId, is_within_batch_limits};
use buttonwood_protocol::{ChainId, SignedOperation};
use futures::{Stream, StreamExt};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until};

use crate::admission::Permit;
use crate::gateway::{CallResult, Gateway, refuse_reply};
use crate::receipts::{
    ReceiptFormat, append_response, build_failure, build_response, count_results,
};

/// A stream passes an operation on at once, unless it has called the same chain in this interval or
/// at its start. So a quiet chain's operations never wait, and a busy chain gets one call an interval.
const DISPATCH_INTERVAL: Duration = Duration::from_millis(8);
/// A stream that has collected this many items passes them on at once.
const MAX_COLLECTED_ITEMS: usize = 10_000;
/// A response message takes no further group once it has this many results.
const TARGET_RESPONSE_RESULTS: usize = 1_000;

/// Operations that fit in one `SubmitOperations`.
#[derive(Default)]
struct Group {
    ids: Vec<u64>,
    operations: Vec<SignedOperation>,
    item_count: usize,
}

/// The permit is held until the results are read, which bounds what a slow reader leaves behind.
struct GroupResults {
    response: proto::SubmitBatchResponse,
    _permit: Arc<Permit>,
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

/// Collects operations into groups, and then starts one task for each group.
#[derive(Default)]
struct Dispatch {
    groups: BTreeMap<(ChainId, ReceiptFormat), Vec<Group>>,
    refusals: Vec<proto::OperationResult>,
    /// In `groups` and `refusals`.
    item_count: usize,
}

impl Dispatch {
    fn add_request(&mut self, request: &proto::SubmitBatchRequest) -> Result<(), ApiError> {
        check_request(request)?;
        let format = ReceiptFormat::from_request(request);
        for (operation, id) in request.operations.iter().zip(request.first_id..) {
            match parse_operation(operation) {
                Ok(signed) => self.add_operation(id, signed, format),
                Err(error) => {
                    self.refusals.push(build_failure(id, error.into()));
                    self.item_count += 1;
                }
            }
        }
        Ok(())
    }

    fn add_operation(&mut self, id: u64, signed: SignedOperation, format: ReceiptFormat) {
        let item_count = count_items(&signed);
        let groups = self.groups.entry((signed.operation.chain, format)).or_default();
        if groups.last().is_none_or(|group| {
            !is_within_batch_limits(group.ids.len() + 1, group.item_count + item_count)
        }) {
            groups.push(Group::default());
        }
        let group = groups.last_mut().expect("a group was pushed if there was none");
        group.ids.push(id);
        group.operations.push(signed);
        group.item_count += item_count;
        self.item_count += item_count;
    }

    /// Removes the refusals, and the groups of every chain but `held_chains`.
    fn take_groups(&mut self, held_chains: &BTreeSet<ChainId>) -> Self {
        let groups = self.groups.extract_if(.., |(chain, _), _| !held_chains.contains(chain));
        let (groups, refusals) = (BTreeMap::from_iter(groups), std::mem::take(&mut self.refusals));
        let item_count =
            refusals.len() + groups.values().flatten().map(|group| group.item_count).sum::<usize>();
        self.item_count -= item_count;
        Self { groups, refusals, item_count }
    }

    /// Returns the results of the operations that were refused. The others go to `sender`, whose
    /// queue is bounded by their permits.
    fn start_calls(
        mut self,
        gateway: &Arc<Gateway>,
        client: ClientId,
        sender: &mpsc::UnboundedSender<GroupResults>,
    ) -> proto::SubmitBatchResponse {
        for ((chain, format), groups) in self.groups {
            for group in groups {
                let permit = match gateway.admission.try_acquire(client, chain, group.item_count) {
                    Ok(permit) => Arc::new(permit),
                    Err(error) => {
                        let refuse = |id: &u64| build_failure(*id, error.clone().into());
                        self.refusals.extend(group.ids.iter().map(refuse));
                        continue;
                    }
                };
                // A task of its own, so that a slow reader never suspends a call midway.
                let (gateway, sender) = (gateway.clone(), sender.clone());
                tokio::spawn(async move {
                    let response = gateway.submit_group(&permit, group, format).await;
                    sender.send(GroupResults { response, _permit: permit }).ok();
                });
            }
        }
        proto::SubmitBatchResponse { results: self.refusals, ..Default::default() }
    }
}

impl Gateway {
    async fn submit_group(
        self: &Arc<Self>,
        permit: &Arc<Permit>,
        Group { ids, operations, .. }: Group,
        format: ReceiptFormat,
    ) -> proto::SubmitBatchResponse {
        match self.submit_operations(permit, operations).await {
            Ok(results) => {
                let describe = |error| self.describe_error(permit.chain, error);
                let results = results.into_iter().map(|result| result.map_err(describe));
                build_response(ids.into_iter().zip(results), format)
            }
            Err(error) => {
                build_response(ids.into_iter().map(|id| (id, Err(error.clone()))), format)
            }
        }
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
        let (chain, item_count) = (signed.operation.chain, count_items(&signed));
        let permit = Arc::new(self.admission.try_acquire(client, chain, item_count)?);
        let result = self.submit_operations(&permit, vec![signed]).await?.pop();
        let receipt = result.ok_or_else(|| refuse_reply(chain))?;
        let receipt = receipt.map_err(|error| self.describe_error(chain, error))?;
        let receipt = proto::OperationReceipt::new(&receipt, Detail::Readable);
        Ok(proto::SubmitResponse { receipt: receipt.into() })
    }

    pub async fn submit_batch(
        self: &Arc<Self>,
        client: ClientId,
        request: proto::SubmitBatchRequest,
    ) -> CallResult<proto::SubmitBatchResponse> {
        let mut dispatch = Dispatch::default();
        dispatch.add_request(&request)?;
        let (sender, mut receiver) = mpsc::unbounded_channel();
        let mut response = dispatch.start_calls(self, client, &sender);
        drop(sender);
        while let Some(group) = receiver.recv().await {
            append_response(&mut response, group.response);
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
        let (collected, dispatch_at) = (Dispatch::default(), Instant::now());
        let stream = SubmitStream {
            gateway: self,
            client,
            requests,
            collected,
            dispatch_at,
            called_chains: BTreeSet::new(),
            sender: Some(sender),
            receiver,
        };
        futures::stream::try_unfold(stream, |mut stream| async move {
            Ok(stream.receive_results().await?.map(|response| (response, stream)))
        })
    }
}

struct SubmitStream<S> {
    gateway: Arc<Gateway>,
    client: ClientId,
    requests: S,
    collected: Dispatch,
    /// The end of the current interval, when `collected` is passed on.
    dispatch_at: Instant,
    called_chains: BTreeSet<ChainId>,
    /// `None` after the last request.
    sender: Option<mpsc::UnboundedSender<GroupResults>>,
    receiver: mpsc::UnboundedReceiver<GroupResults>,
}

impl<S: Stream<Item = CallResult<proto::SubmitBatchRequest>> + Unpin> SubmitStream<S> {
    async fn receive_results(&mut self) -> CallResult<Option<proto::SubmitBatchResponse>> {
        loop {
            let mut has_ended = false;
            tokio::select! {
                group = self.receiver.recv() => {
                    return Ok(group.map(|group| self.append_ready_results(group.response)));
                }
                request = self.requests.next(), if self.sender.is_some() => match request {
                    Some(request) => self.collected.add_request(&request?)?,
                    None => has_ended = true,
                },
                () = sleep_until(self.dispatch_at), if self.collected.item_count > 0 => {}
            }
            let now = Instant::now();
            let Some(sender) = &self.sender else { continue };
            let held_count = self.collected.item_count + self.called_chains.len();
            if has_ended || now >= self.dispatch_at || held_count >= MAX_COLLECTED_ITEMS {
                self.called_chains.clear();
                self.dispatch_at = now + DISPATCH_INTERVAL;
            }
            let collected = self.collected.take_groups(&self.called_chains);
            self.called_chains.extend(collected.groups.keys().map(|(chain, _)| chain));
            let refusals = collected.start_calls(&self.gateway, self.client, sender);
            self.sender.take_if(|_| has_ended);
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
            && let Ok(group) = self.receiver.try_recv()
        {
            result_count += count_results(&group.response);
            append_response(&mut response, group.response);
        }
        response
    }
}
