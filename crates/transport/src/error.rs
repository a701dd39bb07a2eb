//! Why a connection was refused, or a call or a channel failed.

use std::io;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_protocol::{GroupId, NetworkId, NodeId};

/// Why one side of a handshake does not accept the other. A server sends it to the client.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, BorshSerialize, BorshDeserialize)]
pub enum Refusal {
    #[error("the transport format version is {actual}, expected {expected}")]
    WrongVersion { expected: u16, actual: u16 },
    #[error("the handshake frame is malformed")]
    MalformedHandshake,
    #[error("the network id is {actual}, expected {expected}")]
    WrongNetwork { expected: NetworkId, actual: NetworkId },
    #[error("the record of {node} is not signed by this network's operator")]
    InvalidSignature { node: NodeId },
    #[error("the TLS key is not the credential in the record of {node}")]
    WrongCredential { node: NodeId },
    #[error("the address belongs to {actual}, expected {expected}")]
    WrongNode { expected: NodeId, actual: NodeId },
    #[error("incarnation {incarnation} of {node} was replaced by incarnation {highest}")]
    OldIncarnation { node: NodeId, incarnation: u64, highest: u64 },
    #[error("{client} may not use service {service_id} of {server}")]
    NotAllowed { service_id: u8, client: NodeId, server: NodeId },
    #[error("service {service_id} is not accepting connections")]
    ServiceUnavailable { service_id: u8 },
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TransportError {
    #[error("the directory has no record of {node}")]
    UnknownNode { node: NodeId },
    #[error("cannot listen on {address}: {cause}")]
    Listen { address: String, cause: String },
    /// The message omits `address`, which is private, because public errors quote it.
    #[error("cannot connect to {node}: {cause}")]
    Connect { node: NodeId, address: String, cause: String },
    #[error("{node} refused the connection: {refusal}")]
    Refused { node: NodeId, refusal: Refusal },
    #[error("the peer that should be {node} failed authentication: {refusal}")]
    Unauthenticated { node: NodeId, refusal: Refusal },
    #[error("the connection with {node} is closed: {cause}")]
    Closed { node: NodeId, cause: String },
    #[error("{node} was replaced by incarnation {incarnation}")]
    Replaced { node: NodeId, incarnation: u64 },
    #[error("{node} did not answer a ping within {timeout:?}")]
    Unresponsive { node: NodeId, timeout: Duration },
    #[error("{node} did not answer within {timeout:?}")]
    Timeout { node: NodeId, timeout: Duration },
    #[error("no leader of {group} answered within {timeout:?}: {cause}")]
    GroupTimeout { group: GroupId, timeout: Duration, cause: String },
    #[error("the send queue for {node} has reached its limit of {limit_bytes} bytes")]
    QueueFull { node: NodeId, limit_bytes: usize },
    #[error("{node} discarded the response because its send queue is full")]
    Overloaded { node: NodeId },
    #[error("a message of {size_bytes} bytes exceeds the limit of {limit_bytes} bytes")]
    TooLarge { size_bytes: usize, limit_bytes: usize },
    #[error("{node} sent a malformed frame: {cause}")]
    Malformed { node: NodeId, cause: String },
}

impl TransportError {
    /// Returns whether the same request can succeed later with the same configuration.
    pub fn is_retriable(&self) -> bool {
        match self {
            Self::Refused { refusal, .. } => matches!(refusal, Refusal::ServiceUnavailable { .. }),
            Self::Listen { .. } | Self::TooLarge { .. } | Self::Malformed { .. } => false,
            _ => true,
        }
    }

    pub(crate) fn closed(node: NodeId, cause: &str) -> Self {
        Self::Closed { node, cause: cause.to_owned() }
    }

    pub(crate) fn closed_locally(node: NodeId) -> Self {
        Self::closed(node, "this node closed it")
    }

    pub(crate) fn closed_by_peer(node: NodeId) -> Self {
        Self::closed(node, "the peer closed it")
    }

    pub(crate) fn malformed(node: NodeId, cause: impl ToString) -> Self {
        Self::Malformed { node, cause: cause.to_string() }
    }

    pub(crate) fn from_io(node: NodeId, error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::UnexpectedEof => Self::closed_by_peer(node),
            _ => Self::Closed { node, cause: error.to_string() },
        }
    }
}
