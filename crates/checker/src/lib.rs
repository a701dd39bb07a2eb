//! The checker: re-executes a chain's witness, signs an attestation, and submits the header to the
//! aggregator. It keeps no state.

mod confirmation;
mod metrics;
mod service;
mod settings;
mod submitter;

pub use service::start;
pub use settings::CheckerSettings;
pub use submitter::HeaderSubmitter;
