//! The checker's service: a witness in, an attestation out.

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_protocol::limits::MAX_WITNESS_BYTES;
use buttonwood_protocol::{Attestation, HubAuthorization, NodeId, RegistryVersion};
use buttonwood_transport::Service;
use bytes::Bytes;

pub struct CheckerService;

impl Service for CheckerService {
    const ID: u8 = 16;
    const NAME: &str = "checker";
    type Request = CheckWitness;
    type Response = Result<Attestation, CheckError>;
    const MAX_REQUEST_BYTES: usize = MAX_WITNESS_BYTES + 64;
    const MAX_RESPONSE_BYTES: usize = 4096;

    fn is_allowed(client: NodeId, server: NodeId) -> bool {
        client.get_chain().is_some() && matches!(server, NodeId::Checker(_))
    }
}

/// [`CheckerService`] for a gateway, which forwards a chain's signed public call.
pub struct ForwardedCheckerService;

impl Service for ForwardedCheckerService {
    const ID: u8 = 30;
    const NAME: &str = "forwarded-checker";
    type Request = (HubAuthorization, CheckWitness);
    type Response = Result<Attestation, CheckError>;
    const MAX_REQUEST_BYTES: usize = 4 << 20;
    const MAX_RESPONSE_BYTES: usize = CheckerService::MAX_RESPONSE_BYTES;

    fn is_allowed(client: NodeId, server: NodeId) -> bool {
        matches!((client, server), (NodeId::Gateway(_), NodeId::Checker(_)))
    }
}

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
}
