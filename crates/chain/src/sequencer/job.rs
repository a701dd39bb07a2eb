//! The units of work that pass from the intake to the draft, and how each is answered.

use buttonwood_delivery::{BUNDLE_CREDIT_OVERHEAD, DeliveryOutcome, DeliveryPath};
use buttonwood_messages::ApiError;
use buttonwood_messages::chain::ClientId;
use buttonwood_protocol::{Address, ClaimBundle, Height, SignedOperation, VerifiedClaims};
use buttonwood_storage::StoreSnapshot;
use tokio::sync::oneshot;

use crate::state::tables::ItemLocation;

/// Dropping a job, or its answer, leaves a client with a retriable error.
#[allow(clippy::large_enum_variant, reason = "claims are the common case")]
pub enum Job<B = ClaimBundle> {
    Operations(OperationJob),
    Claims(ClaimJob<B>),
}

/// A job whose signatures or proofs have been checked.
pub type VerifiedJob = Job<VerifiedClaims>;

/// An operation with its signer's address, which every later step needs and which costs a hash.
pub struct QueuedOperation {
    pub sender: Address,
    pub signed: SignedOperation,
}

pub struct OperationJob {
    pub client: ClientId,
    /// The operations that are not yet decided. An error stands for one that failed a check.
    pub operations: std::vec::IntoIter<Result<QueuedOperation, ApiError>>,
    /// A flush that holds none of the operations' transfer ids.
    pub absent_from: Option<StoreSnapshot>,
    pub decisions: OperationDecisions,
    pub reply: oneshot::Sender<OperationDecisions>,
}

#[derive(Default)]
pub struct OperationDecisions {
    /// For each operation, the committed one that has its transfer id, or why there is none.
    pub results: Vec<Result<ItemLocation, ApiError>>,
    /// The results may be reported once this height is certified. For a refusal by the ledger, that
    /// proves that it was decided on the chain's real state.
    pub required_height: Height,
    /// How many of the operations were executed for the first time.
    pub executed_count: usize,
}

pub struct ClaimJob<B = ClaimBundle> {
    pub bundle: B,
    pub origin: ClaimOrigin,
}

pub enum ClaimOrigin {
    Client(oneshot::Sender<Result<ClaimDecisions, ApiError>>),
    Relayer { path: DeliveryPath, report: Box<dyn FnOnce(DeliveryOutcome) + Send> },
}

pub struct ClaimDecisions {
    /// For each exit, `Ok` if its range is spent in a committed epoch.
    pub results: Vec<Result<(), ApiError>>,
    /// How many of the exits were credited for the first time.
    pub credited_count: usize,
}

impl From<SignedOperation> for QueuedOperation {
    fn from(signed: SignedOperation) -> Self {
        Self { sender: signed.compute_sender(), signed }
    }
}

impl OperationJob {
    pub fn new(
        client: ClientId,
        operations: Vec<Result<QueuedOperation, ApiError>>,
    ) -> (Self, oneshot::Receiver<OperationDecisions>) {
        let (reply, receiver) = oneshot::channel();
        let decisions = OperationDecisions::default();
        (
            Self {
                client,
                operations: operations.into_iter(),
                absent_from: None,
                decisions,
                reply,
            },
            receiver,
        )
    }

    pub fn send_answer(self) {
        let _ = self.reply.send(self.decisions);
    }
}

impl ClaimOrigin {
    pub fn send_answer(self, answer: Result<ClaimDecisions, ApiError>) {
        match self {
            Self::Client(reply) => drop(reply.send(answer)),
            Self::Relayer { report, .. } => report(match answer {
                Ok(ClaimDecisions { credited_count, .. }) => {
                    DeliveryOutcome::Committed { credited_count }
                }
                Err(error) if error.is_retriable() => DeliveryOutcome::Dropped,
                Err(_) => DeliveryOutcome::Invalid,
            }),
        }
    }
}

impl Job {
    /// Returns the job's cost in the fair queues: about one for each exit.
    pub fn get_cost(&self) -> u64 {
        match self {
            Self::Operations(job) => {
                let operations = job.operations.as_slice().iter().flatten();
                operations
                    .map(|queued| queued.signed.operation.get_outputs().len().max(1) as u64)
                    .sum()
            }
            Self::Claims(job) => job.bundle.exits.len() as u64 + BUNDLE_CREDIT_OVERHEAD,
        }
    }

    /// Returns whether the client has stopped waiting for the answer.
    pub fn is_abandoned(&self) -> bool {
        match self {
            Self::Operations(job) => job.reply.is_closed(),
            Self::Claims(ClaimJob { origin: ClaimOrigin::Client(reply), .. }) => reply.is_closed(),
            Self::Claims(_) => false,
        }
    }
}
