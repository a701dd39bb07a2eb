//! The request and reply services between nodes, and the error codes that reach clients.

pub mod aggregator;
pub mod batch_receipts;
mod call;
pub mod call_batch;
pub mod chain;
pub mod chain_rules;
pub mod checker;
pub mod credit_waits;
mod error;
pub mod header_batch;
pub mod health;
pub mod listing;
pub mod packed;
pub mod recovery;
mod reply_limits;
#[cfg(feature = "transport")]
mod services;
mod shared_certificates;
pub mod signed_answers;
pub mod statement;
pub mod wallet_records;
pub mod wind_down;

pub use call::Call;
pub use error::{ApiError, ErrorCode, check_length};
