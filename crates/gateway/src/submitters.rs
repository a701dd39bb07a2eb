//! The requests whose operations share one call to a chain, and how each gets its results.

use std::iter::repeat;

use buttonwood_api::proto;
use buttonwood_messages::chain::{ChainReply, ClientId, SubmitOperations, is_within_batch_limits};
use buttonwood_messages::{ApiError, ErrorCode};
use buttonwood_protocol::{ChainId, OperationReceipt};
use tokio::sync::{mpsc, oneshot};

use crate::admission::Permit;
use crate::credit::CallOutcome;
use crate::gateway::{CallResult, Gateway, refuse_reply};
use crate::receipts::{ReceiptFormat, build_response};

/// Its queue is bounded by the permits in it.
pub(crate) type ResultSender = mpsc::UnboundedSender<SubmissionResults>;

/// Admitted operations that wait for their results.
pub(crate) struct Submitter {
    pub target: ResultTarget,
    /// It is held until the results are read, which bounds what a slow reader leaves behind.
    pub permit: Permit,
}

pub(crate) enum ResultTarget {
    Single(oneshot::Sender<(CallResult<OperationReceipt>, Permit)>),
    /// Has one id for each operation.
    Batch {
        ids: Vec<u64>,
        format: ReceiptFormat,
        sender: ResultSender,
    },
}

pub(crate) struct SubmissionResults {
    pub response: proto::SubmitBatchResponse,
    pub permit: Permit,
}

/// At least one submitter, all of one client and chain, in the order of their operations.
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

impl Submitter {
    fn send_results(self, mut results: impl Iterator<Item = CallResult<OperationReceipt>>) {
        match self.target {
            ResultTarget::Single(sender) => {
                let result = results.next().expect("each operation has a result");
                sender.send((result, self.permit)).ok();
            }
            ResultTarget::Batch { ids, format, sender } => {
                let response = build_response(ids.into_iter().zip(results), format);
                sender.send(SubmissionResults { response, permit: self.permit }).ok();
            }
        }
    }
}

impl Submitters {
    pub fn new(submitters: Vec<Submitter>, operation_count: usize) -> Self {
        let item_count = submitters.iter().map(|submitter| submitter.permit.item_count).sum();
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

    /// Consecutive submissions of one stream share a response, and so its certificates.
    pub fn append_submitters(&mut self, other: Self) {
        self.operation_count += other.operation_count;
        self.item_count += other.item_count;
        for submitter in other.submitters {
            let last = self.submitters.last_mut().expect("there is at least one");
            match (&mut last.target, submitter.target) {
                (
                    ResultTarget::Batch { ids, format, sender },
                    ResultTarget::Batch { ids: new_ids, format: new_format, sender: new_sender },
                ) if sender.same_channel(&new_sender) && *format == new_format => {
                    ids.extend(new_ids);
                    last.permit.merge_permit(submitter.permit);
                }
                (_, target) => self.submitters.push(Submitter { target, ..submitter }),
            }
        }
    }

    pub fn send_error(self, error: proto::Error) {
        for submitter in self.submitters {
            submitter.send_results(repeat(Err(error.clone())));
        }
    }

    pub fn send_results(self, gateway: &Gateway, reply: Result<ChainReply, ApiError>) {
        let pair @ (_, chain) = self.get_pair();
        gateway.credits.return_items(pair, self.item_count, CallOutcome::from_reply(&reply));
        let reply = match gateway.accept_reply::<SubmitOperations>(chain, reply) {
            Ok(results) if results.len() != self.operation_count => Err(refuse_reply(chain)),
            reply => reply.map_err(mark_undecided),
        };
        let describe_error = |error| gateway.describe_error(chain, error);
        let mut results = match reply {
            Ok(results) => results.into_iter().map(|result| result.map_err(describe_error)),
            Err(error) => return self.send_error(error),
        };
        self.submitters.into_iter().for_each(|submitter| submitter.send_results(&mut results));
    }
}
