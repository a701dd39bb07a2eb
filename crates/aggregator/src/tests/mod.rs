//! Tests that span several modules.

mod cluster;
mod fixture;
mod headers;
mod registry;
