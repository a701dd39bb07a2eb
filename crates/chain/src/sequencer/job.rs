//! The units of work that pass from the intake to the draft, and their replies.

use buttonwood_delivery::{BUNDLE_CREDIT_OVERHEAD, DeliveryOutcome, PostponedExits};
use buttonwood_messages::chain::ClientId;
use buttonwood_messages::{ApiError, ErrorCode};
use buttonwood_protocol::{
    ChainId, ClaimBundle, FinalState, Height, OperationHashes, SignedOperation, TransferId,
    VerifiedClaims,
};
use buttonwood_storage::{IdMatch, UnflushedId};
use tokio::sync::oneshot;
use tokio::time::Instant;

use super::undecided_operations::UndecidedOperations;
use crate::state::tables::{ItemLocation, OperationKey};

/// Dropping a job, or its reply, leaves a client with a retriable error.
#[allow(clippy::large_enum_variant, reason = "claims are the common case")]
pub enum Job<O = SignedOperation, B = ClaimBundle> {
    Operations(OperationJob<O>),
    Claims(ClaimJob<B>),
}

/// A job whose signatures or proofs have been checked.
pub type VerifiedJob = Job<CheckedOperation, VerifiedClaims>;
pub type CheckedOperation = Result<VerifiedOperation, ApiError>;

pub struct VerifiedOperation {
    pub signed: SignedOperation,
    pub hashes: OperationHashes,
    /// Set if the flushed ids lacked it when it was verified.
    pub unflushed: Option<UnflushedId>,
    /// Where the applied state has its transfer id. Each execution task looks that up first.
    pub applied_match: IdMatch<ItemLocation>,
}

pub struct OperationJob<O = SignedOperation> {
    pub client: ClientId,
    pub received_at: Instant,
    /// The operations that are not yet decided.
    pub operations: std::vec::IntoIter<O>,
    pub decisions: OperationDecisions,
    pub reply: ReplySender<OperationDecisions>,
}

#[derive(Default)]
pub struct OperationDecisions {
    /// For each operation, the executed one that has its transfer id, or why there is none.
    pub results: Vec<Result<(ItemLocation, SubmittedContent), ApiError>>,
    /// The results may be reported once this height is certified. For a refusal by the ledger, that
    /// proves that it was decided on the chain's real state, and is recorded.
    pub required_height: Height,
    /// How many of the operations were executed for the first time.
    pub executed_count: usize,
    /// The cost of their signatures.
    pub executed_signature_cost: usize,
    /// The caller has confirmed that no epoch up to this height has any of the job's transfer ids.
    pub searched_height: Height,
    /// The first operation that the id index may have above that height, and every later one that is not
    /// a known repeat. Each has the index of its retriable error in `results`.
    pub deferred_operations: Vec<(usize, VerifiedOperation)>,
    pub undecided_operations: UndecidedOperations,
    /// Set by a caller that could not confirm the registry. Each new operation gets this retriable error.
    pub registry_error: Option<ApiError>,
    /// Set by the caller. A refusal also covers the later signings of its transfer id up to this time.
    pub refuse_until_ms: u64,
    /// Gets `executed_signature_cost`, before any commit, once the executor has decided every operation. It
    /// is dropped instead if one has a retriable error.
    pub execution_sender: Option<oneshot::Sender<usize>>,
    pub call_part: CallPart,
}

/// A call waits for its turn once, with the cost of all its jobs.
#[derive(Clone, Copy)]
pub enum CallPart {
    First { later_cost: u64 },
    Later,
}

impl Default for CallPart {
    fn default() -> Self {
        Self::First { later_cost: 0 }
    }
}

/// Tells a repeat from a conflict.
pub type SubmittedContent = (TransferId, OperationHashes);

pub struct ClaimJob<B = ClaimBundle> {
    pub bundle: B,
    pub origin: ClaimOrigin,
}

pub enum ClaimOrigin {
    Client(ReplySender<ClaimDecisions>),
    Relayer {
        report: Box<dyn FnOnce(DeliveryOutcome) + Send>,
    },
    /// A client asks for the refund of a bundle of this chain's own exits, to this retired chain.
    Refund(ReplySender<ClaimDecisions>, Box<FinalState>),
}

pub struct ClaimDecisions {
    /// For each exit, `Ok` if its range is spent in a committed epoch.
    pub results: Vec<Result<(), ApiError>>,
    /// How many of the exits were credited or returned for the first time.
    pub credited_count: usize,
    pub postponed: PostponedExits,
    /// The epoch that has those.
    pub draft_height: Height,
}

type ReplySender<T> = oneshot::Sender<Result<T, ApiError>>;
pub type ReplyReceiver<T> = oneshot::Receiver<Result<T, ApiError>>;

/// A job's result, which may depend on an epoch that is not committed yet.
pub enum PendingReply {
    Operations(ReplySender<OperationDecisions>, Result<OperationDecisions, ApiError>),
    Claims(ClaimOrigin, Result<ClaimDecisions, ApiError>),
}

impl VerifiedOperation {
    pub fn get_key(&self) -> OperationKey {
        (self.hashes.sender, self.signed.operation.transfer_id)
    }
}

impl ClaimJob<VerifiedClaims> {
    /// Returns the source under which the nullifier set has the positions that the job spends.
    pub fn get_nullifier_source(&self) -> ChainId {
        match self.origin {
            ClaimOrigin::Refund(..) => self.bundle.destination.to_refund_source(),
            _ => self.bundle.source.chain,
        }
    }
}

impl OperationDecisions {
    pub fn mark_undecided(&mut self, verified: &VerifiedOperation, error: &ApiError) {
        let (sender, action) = (verified.hashes.sender, &verified.signed.operation.action);
        self.undecided_operations.add_operation(sender, action, error.code);
    }

    pub fn find_retriable_error(&self) -> Option<&ApiError> {
        self.results
            .iter()
            .filter_map(|result| result.as_ref().err())
            .find(|error| error.is_retriable())
    }

    /// Returns the provisional result of `verified`, which the caller adds to `results` next.
    pub fn defer_operation(&mut self, verified: VerifiedOperation) -> ApiError {
        self.deferred_operations.push((self.results.len(), verified));
        let message = "the sequencer has yet to confirm that a transfer id of this call is new";
        ApiError::new(ErrorCode::Unavailable, message)
    }
}

impl OperationJob {
    pub fn new(
        client: ClientId,
        operations: Vec<SignedOperation>,
        received_at: Instant,
    ) -> (Self, ReplyReceiver<OperationDecisions>) {
        let (reply, receiver) = oneshot::channel();
        let (operations, decisions) = (operations.into_iter(), OperationDecisions::default());
        (Self { client, received_at, operations, decisions, reply }, receiver)
    }
}

impl PendingReply {
    pub fn is_for_relayer(&self) -> bool {
        matches!(self, Self::Claims(ClaimOrigin::Relayer { .. }, _))
    }

    pub fn send(self) {
        match self {
            Self::Operations(reply, result) => drop(reply.send(result)),
            Self::Claims(ClaimOrigin::Client(reply) | ClaimOrigin::Refund(reply, _), result) => {
                drop(reply.send(result))
            }
            Self::Claims(ClaimOrigin::Relayer { report, .. }, result) => report(match result {
                Ok(ClaimDecisions { credited_count, postponed, .. }) => {
                    DeliveryOutcome::Committed { credited_count, postponed }
                }
                Err(error) if error.is_retriable() => DeliveryOutcome::Dropped,
                Err(_) => DeliveryOutcome::Invalid,
            }),
        }
    }
}

impl CallPart {
    pub fn from_later_operations(operations: &[SignedOperation]) -> Self {
        Self::First { later_cost: compute_cost(operations) }
    }
}

fn compute_cost(operations: &[SignedOperation]) -> u64 {
    let costs = operations.iter().map(|signed| {
        signed.operation.get_outputs().len().saturating_sub(1) + signed.compute_signature_cost()
    });
    costs.sum::<usize>() as u64
}

/// Returns the number of `operations`, if all have Ed25519 keys, and otherwise more.
pub fn sum_signature_costs(operations: &[SignedOperation]) -> usize {
    operations.iter().map(SignedOperation::compute_signature_cost).sum()
}

impl Job {
    /// Returns the job's cost in the fair queues: about one for each exit or Ed25519 signature.
    pub fn get_cost(&self) -> u64 {
        match self {
            Self::Operations(job) => compute_cost(job.operations.as_slice()).max(1),
            Self::Claims(job) => job.bundle.exits.len() as u64 + BUNDLE_CREDIT_OVERHEAD,
        }
    }

    /// Returns whether the client has stopped waiting for the reply.
    pub fn is_abandoned(&self) -> bool {
        match self {
            Self::Operations(job) => job.reply.is_closed(),
            Self::Claims(ClaimJob {
                origin: ClaimOrigin::Client(reply) | ClaimOrigin::Refund(reply, _),
                ..
            }) => reply.is_closed(),
            Self::Claims(_) => false,
        }
    }

    pub fn into_refusal(self, error: ApiError) -> PendingReply {
        match self {
            Self::Operations(job) => PendingReply::Operations(job.reply, Err(error)),
            Self::Claims(job) => PendingReply::Claims(job.origin, Err(error)),
        }
    }
}
