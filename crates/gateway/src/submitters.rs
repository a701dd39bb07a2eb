//! The requests whose operations share one call to a chain, and how each gets its results.

use std::iter::repeat;
use std::sync::Arc;

use buttonwood_api::proto;
use buttonwood_messages::chain::{ChainReply, ClientId, is_within_batch_limits};
use buttonwood_messages::packed::{FailedRange, PackedOperations, PackedResults, SubmitPacked};
use buttonwood_messages::{ApiError, ErrorCode};
use buttonwood_protocol::{ChainId, OperationReceipt};
use tokio::sync::oneshot;

use crate::admission::Permit;
use crate::credit::CallOutcome;
use crate::gateway::{CallResult, Gateway, refuse_reply};
use crate::packed_stream::build_packed_failure;
use crate::receipts::{ReceiptFormat, build_response};
use crate::response_stream::{AdmittedResults, ResultSender};

/// Admitted operations that wait for their results: one part of a call.
pub(crate) struct Submitter {
    pub target: ResultTarget,
    pub permit: Permit,
}

/// `ids` has one for each operation.
pub(crate) enum ResultTarget {
    Single(oneshot::Sender<(CallResult<OperationReceipt>, Permit)>),
    Batch { ids: Vec<u64>, format: ReceiptFormat, sender: ResultSender<proto::SubmitBatchResponse> },
    Packed { ids: Vec<u64>, sender: ResultSender<proto::PackedResponse> },
}

/// At least one submitter, all of one client and chain, in the order of their call's parts.
pub(crate) struct Submitters {
    submitters: Vec<Submitter>,
    operation_count: usize,
    pub item_count: usize,
}

/// Makes the errors retriable that say that a call has not reached its chain. Another server may
/// reach it, and an unknown chain may be admitted, so the operations can still execute.
fn mark_undecided(mut error: proto::Error) -> proto::Error {
    let codes = [ErrorCode::UnknownChain, ErrorCode::WrongChain, ErrorCode::NotFound];
    if codes.iter().any(|code| code.get_name() == error.code) {
        error.retriable = Some(true);
    }
    error
}

impl ResultTarget {
    fn count_operations(&self) -> usize {
        match self {
            Self::Single(_) => 1,
            Self::Batch { ids, .. } | Self::Packed { ids, .. } => ids.len(),
        }
    }

    /// Takes over the ids of `later`, if its results go to the same stream in the same form.
    fn try_append_ids(&mut self, later: &mut Self) -> bool {
        match (self, later) {
            (
                Self::Batch { ids, format, sender },
                Self::Batch { ids: later_ids, format: later_format, sender: later_sender },
            ) if sender.same_channel(later_sender) && format == later_format => {
                ids.append(later_ids)
            }
            (
                Self::Packed { ids, sender },
                Self::Packed { ids: later_ids, sender: later_sender },
            ) if sender.same_channel(later_sender) => ids.append(later_ids),
            _ => return false,
        }
        true
    }

    fn has_same_stream(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Batch { sender, .. }, Self::Batch { sender: other, .. }) => {
                sender.same_channel(other)
            }
            (Self::Packed { sender, .. }, Self::Packed { sender: other, .. }) => {
                sender.same_channel(other)
            }
            _ => false,
        }
    }
}

fn send_packed(
    sender: ResultSender<proto::PackedResponse>,
    results: proto::PackedResults,
    permit: Permit,
) {
    let response = proto::PackedResponse { results: vec![results], claims: Vec::new() };
    sender.send(AdmittedResults { response, permit: Arc::new(permit) }).ok();
}

impl Submitter {
    fn send_error(self, error: proto::Error) {
        match self.target {
            ResultTarget::Packed { ids, sender } => {
                send_packed(sender, build_packed_failure(ids, error), self.permit)
            }
            _ => self.send_decoded(repeat(Err(error))),
        }
    }

    fn send_results(self, gateway: &Gateway, results: PackedResults) {
        let (chain, operation_count) = (self.permit.chain, self.target.count_operations());
        let describe_error = |error| gateway.describe_error(chain, error);
        match self.target {
            _ if !results.has_valid_failures(operation_count) => {
                self.send_error(refuse_reply(chain))
            }
            ResultTarget::Packed { ids, sender } => {
                let convert_failure =
                    |FailedRange { first_index, count, error }| proto::PackedFailure {
                        first_index: first_index.into(),
                        count: count.into(),
                        // A batch may name another chain than its operations.
                        error: mark_undecided(describe_error(error)).into(),
                    };
                let failures = results.failures.into_iter().map(convert_failure).collect();
                let results =
                    proto::PackedResults { ids, receipts: results.receipts.into(), failures };
                send_packed(sender, results, self.permit);
            }
            _ => match results.into_results(operation_count) {
                Some(results) => {
                    self.send_decoded(results.into_iter().map(|it| it.map_err(describe_error)))
                }
                None => self.send_error(refuse_reply(chain)),
            },
        }
    }

    fn send_decoded(self, mut results: impl Iterator<Item = CallResult<OperationReceipt>>) {
        match self.target {
            ResultTarget::Single(sender) => {
                let result = results.next().expect("each operation has a result");
                sender.send((result, self.permit)).ok();
            }
            ResultTarget::Batch { ids, format, sender } => {
                let response = build_response(ids.into_iter().zip(results), format);
                sender.send(AdmittedResults { response, permit: Arc::new(self.permit) }).ok();
            }
            ResultTarget::Packed { .. } => unreachable!("packed results are never decoded"),
        }
    }
}

impl Submitters {
    pub fn new(submitters: Vec<Submitter>) -> Self {
        let item_count = submitters.iter().map(|submitter| submitter.permit.item_count).sum();
        let operation_count = submitters.iter().map(|it| it.target.count_operations()).sum();
        Self { submitters, operation_count, item_count }
    }

    pub fn get_pair(&self) -> (ClientId, ChainId) {
        let Permit { client, chain, .. } = self.submitters[0].permit;
        (client, chain)
    }

    /// Appending to a large request would merge its groups into one oversized multiproof.
    pub fn can_append(&self, other: &Self) -> bool {
        is_within_batch_limits(
            self.operation_count + other.operation_count,
            self.item_count + other.item_count,
        )
    }

    /// Adds `later`, with its `later_parts`, to these submitters and their `parts`. A stream's submissions
    /// stay in order, and share a part, and so its certificates and multiproofs.
    pub fn append_submitters(
        &mut self,
        parts: &mut Vec<PackedOperations>,
        (later, later_parts): (Self, Vec<PackedOperations>),
    ) {
        self.operation_count += later.operation_count;
        self.item_count += later.item_count;
        for (mut submitter, part) in later.submitters.into_iter().zip(later_parts) {
            let has_same_stream =
                |earlier: &Submitter| earlier.target.has_same_stream(&submitter.target);
            if let Some(index) = self.submitters.iter().rposition(has_same_stream)
                && self.submitters[index].target.try_append_ids(&mut submitter.target)
            {
                self.submitters[index].permit.merge_permit(submitter.permit);
                parts[index].bytes.extend_from_slice(&part.bytes);
            } else {
                self.submitters.push(submitter);
                parts.push(part);
            }
        }
    }

    pub fn send_error(self, error: proto::Error) {
        self.submitters.into_iter().for_each(|submitter| submitter.send_error(error.clone()));
    }

    pub fn send_results(self, gateway: &Gateway, reply: Result<ChainReply, ApiError>) {
        let pair @ (_, chain) = self.get_pair();
        gateway.credits.return_items(pair, self.item_count, CallOutcome::from_reply(&reply));
        match gateway.accept_reply::<SubmitPacked>(chain, reply) {
            Ok(parts) if parts.len() == self.submitters.len() => {
                let submitters = self.submitters.into_iter().zip(parts);
                submitters
                    .for_each(|(submitter, results)| submitter.send_results(gateway, results));
            }
            Ok(_) => self.send_error(refuse_reply(chain)),
            Err(error) => self.send_error(mark_undecided(error)),
        }
    }
}
