//! The Rust SDK: a [`Client`] that retries safely, follows the sequencer and verifies every proof.
//!
//! ```no_run
//! use buttonwood_client::protocol::{Amount, ChainId, ClaimMode, Output, OutputTerms};
//! use buttonwood_client::{Client, ClientSettings, Wallet, generate_transfer_id};
//!
//! # async fn pay(wallet: Wallet, recipient: Wallet) -> Result<(), buttonwood_client::ApiError> {
//! let client = Client::connect(&["127.0.0.1:8080"], ClientSettings::default()).await?;
//! let output = Output {
//!     destination: ChainId(1),
//!     recipient: recipient.get_address(),
//!     token: "0:0".parse()?,
//!     amount: Amount(25),
//!     claim_mode: ClaimMode::Automatic,
//!     reference: None,
//!     terms: OutputTerms::Final,
//! };
//! let transfer_id = generate_transfer_id(); // keep it until the outcome is known
//! let receipt = client.withdraw(&wallet, ChainId(0), transfer_id, vec![output]).await?;
//! let credits = client.wait_for_settlement(&receipt).await?;
//! # Ok(()) }
//! ```
//!
//! Every error is an [`ApiError`]. A retriable one means that the outcome is unknown. A response
//! that fails verification is [`ErrorCode::InvalidResponse`], and is retried on the next server.

mod batch;
mod certificate_scope;
mod claims;
mod client;
mod confirmation;
mod connector;
mod credit_waits;
mod deposits;
mod destinations;
mod failure;
mod hub;
pub mod listings;
mod message_pacer;
mod network;
mod operations;
pub mod payout;
mod policy;
mod reachability;
mod reads;
mod receipts;
mod retry;
mod retry_budget;
mod routes;
mod self_signed;
mod server;
mod settlement;
mod shared_certificate;
mod signed_lookups;
pub mod signing;
mod silence_detector;
pub mod statement;
mod submit_stream;
mod submitter;
mod transfer_stream;
mod trust_roots;
mod verifier;
mod wallet;
mod wind_down;

pub use buttonwood_api::limits::MAX_HUB_PAYLOAD_BYTES;
pub use buttonwood_api::proto::ReplicaScope;
pub use buttonwood_api::{
    ChainProblem, ClaimWait, NetworkHealth, NetworkInfo, OutputStatus, ProblemKind, Stage,
    TransferQuery, TransferStatus,
};
pub use buttonwood_messages as messages;
pub use buttonwood_protocol as protocol;
pub use claims::ClaimResults;
pub use client::{Client, ClientSettings};
pub use deposits::{Deposit, DepositReader, LocalDeposit};
pub use destinations::DESTINATION_TIMEOUT;
pub use hub::HubClient;
pub use messages::aggregator::NetworkStatus;
pub use messages::chain::{Balances, ClaimProof, GetClaimProof, PolicyHold, ReplicaStatus};
pub use messages::wallet_records::WalletStates;
pub use messages::{ApiError, ErrorCode};
pub use receipts::ProvenItem;
pub use retry::{FailedAttempt, RetryPolicy};
pub use self_signed::fetch_tls_certificate;
pub use shared_certificate::SharedReceipt;
#[allow(deprecated, reason = "programs for release 0.1.0 name this type")]
pub use submitter::Answer;
pub use submitter::{Submitter, UnverifiedReply};
pub use transfer_stream::TransferStream;
pub use trust_roots::TrustRoots;
pub use wallet::{DEFAULT_OPERATION_LIFETIME, Wallet, generate_transfer_id};
pub use wind_down::RefundTotals;

/// A gateway's API keys, and the file that lists them.
pub mod api_keys {
    pub use buttonwood_api::{ApiKey, ApiKeyEntry, KeyScope, parse_api_keys};
}
