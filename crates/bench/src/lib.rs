//! The load generator, fault injector and history checker. See `docs/benchmark.md`.
//!
//! ```text
//! scenario ─▶ trace ─▶ run (load + faults) ─▶ history ─▶ check ─▶ report
//! ```

pub mod check;
pub mod faults;
pub mod history;
pub mod hosts;
pub mod load;
mod output_file;
pub mod progress;
pub mod recovery_drill;
pub mod report;
pub mod run;
pub mod scenario;
pub mod trace;
pub mod usage;
