//! The checker's service: a witness in, and an attestation or the aggregator's answer out.

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_protocol::{Attestation, RegistryVersion, Signature};
use bytes::Bytes;

use crate::header_batch::{PartialSink, SubmissionResult};

pub struct CheckerService;

/// [`CheckerService`] for a gateway, which forwards a chain's signed public call.
pub struct ForwardedCheckerService;

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct CheckWitness {
    /// The checker fetches this version first, if its own is lower.
    pub minimum_registry_version: RegistryVersion,
    /// An encoded witness of the calling chain.
    pub witness: Bytes,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct CheckerRequest {
    pub check: CheckWitness,
    /// With it, the checker submits the witness's header instead of returning its attestation.
    pub submission: Option<HeaderSubmission>,
    #[borsh(skip)]
    pub sink: PartialSink<Result<CheckerReply, CheckError>>,
}

impl From<CheckWitness> for CheckerRequest {
    fn from(check: CheckWitness) -> Self {
        Self { check, submission: None, sink: PartialSink::default() }
    }
}

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct HeaderSubmission {
    /// The chain's, on the header that the witness yields.
    pub signature: Signature,
    /// As in `SubmitHeaders`.
    pub checked_version: RegistryVersion,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum CheckerReply {
    /// To a request without a submission.
    Attested(Attestation),
    /// Only as a partial response: the witness is valid, and the aggregator's answer is late.
    Checked,
    Answered {
        result: SubmissionResult,
        /// How long the checker has waited for `result`.
        wait_us: u32,
    },
    /// The header may be certified. Holds why the checker has no answer.
    Unanswered(String),
}

impl CheckerReply {
    pub fn into_attestation(self) -> Option<Attestation> {
        match self {
            Self::Attested(attestation) => Some(attestation),
            _ => None,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
pub enum CheckError {
    #[error("the checker's queue for this chain is full")]
    Overloaded,
    #[error("the checker has yet to fetch registry version {0}")]
    UnknownRegistryVersion(RegistryVersion),
    #[error("this checker's key is not active in the registry")]
    InactiveChecker,
    /// Final under the checker's registry version.
    #[error("the witness is invalid under registry version {registry_version}: {cause}")]
    InvalidWitness { registry_version: RegistryVersion, cause: String },
    /// The aggregator's key may have been rotated since the witness was built.
    #[error("the key of checkpoint {sequence} is retired; add its retirement proof to the witness")]
    MissingRetirementProof { sequence: u64 },
    /// Retriable. The aggregator is unreachable, or its log lacks one of the checkpoints.
    #[error("the checkpoints of the witness's claims are not confirmed: {0}")]
    UnconfirmedCheckpoint(String),
}
