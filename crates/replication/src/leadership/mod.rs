//! Decides when a leader that has its quorum hands over, and to whom.
//!
//! This only affects which replica leads. A handover is an ordinary election, and passes the same
//! restart gate.

mod dependencies;
mod faults;
mod preference;
mod symptoms;

pub use dependencies::{LeaderCheck, LeaderDependency, MAX_LEADER_CHECK_TIME};
pub(crate) use dependencies::{list_missing_dependencies, report_redirect};
pub(crate) use faults::{FITNESS_CALL_TIMEOUT, LeaderFault, compare_fitness, hand_over_on_fault};
pub(crate) use preference::{
    follow_leader_preference, hand_over, hand_over_before_stop, report_applied_index,
};
pub(crate) use symptoms::RedirectSeries;
