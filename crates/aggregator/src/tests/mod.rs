//! Tests that span several modules.

mod clock;
mod cluster;
mod fixture;
mod headers;
mod pipeline;
mod recovery;
mod registry;
