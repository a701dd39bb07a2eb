//! Tests of the `buttonwood` binary, on clusters of real processes.

mod api;
mod commands;
mod harness;
mod nodes;
#[cfg(target_os = "linux")]
mod processes;
