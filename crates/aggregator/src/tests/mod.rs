//! Tests that span several modules.

mod clock;
mod cluster;
mod fixture;
mod headers;
mod held;
mod pipeline;
mod recovery;
mod registry;
mod withdrawal_lags;
