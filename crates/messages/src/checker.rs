//! The checker's service: a witness in, an attestation out.

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_protocol::RegistryVersion;
use bytes::Bytes;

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
