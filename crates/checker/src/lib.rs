//! The checker: re-executes a chain's witness and signs an attestation. It keeps no state.

mod metrics;
mod scheduler;
mod service;
mod settings;
mod worker_pool;

pub use service::start;
pub use settings::CheckerSettings;
