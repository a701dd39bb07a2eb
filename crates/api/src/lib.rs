//! The public API: the `buttonwood.v1` protobuf schema, and conversions between its messages and
//! domain types. `docs/api.md` is the reference.

mod api_key;
mod chain_rules;
mod error;
pub mod field;
mod health;
pub mod limits;
pub mod listing;
mod network;
mod network_status;
mod operation;
mod readable;
pub mod returns;
mod statement;
mod transfer_status;
mod wallet_record;
mod wallet_signature;

pub use api_key::{ApiKey, ApiKeyEntry, KeyScope, parse_api_keys};
pub use error::{convert_connect_error, read_connect_error, to_connect_error};
pub use health::{ChainProblem, NetworkHealth, ProblemKind, ReplicaReports};
pub use network::{CLIENT_PROTOCOL_VERSION, NetworkInfo, check_protocol_version};
pub use readable::Detail;
pub use transfer_status::{ClaimWait, OutputStatus, Stage, TransferQuery, TransferStatus};

#[allow(clippy::all, reason = "generated code")]
mod generated {
    connectrpc::include_generated!();
}

/// The generated messages, service trait and client stub.
pub mod proto {
    pub use crate::generated::buttonwood::v1::*;
}

/// The HTTP header with the id of the network that a request is for.
pub const NETWORK_HEADER: &str = "buttonwood-network";
