//! Halts the aggregator when it may have lost checkpoints, and resumes it under a new key.
//!
//! A checkpoint that the log lacks still verifies everywhere, so certifying another history under
//! the same key would create money. See `journal/replication/network-recovery.md`.

mod calls;
mod confirmation;
mod cut;
mod disk_origin;
mod guard;
mod loss_time;
mod origin_marker;

pub use cut::{ChainCut, Cut, CutChoice, list_cut_choices, read_cut};
pub use guard::RestoreGuard;
pub use origin_marker::mark_missing_log;
