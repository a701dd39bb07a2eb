//! The checker: re-executes a chain's witness and signs an attestation. It keeps no state.

mod confirmation;
mod metrics;
mod service;
mod settings;

pub use service::start;
pub use settings::CheckerSettings;
