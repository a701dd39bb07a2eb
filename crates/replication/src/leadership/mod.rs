//! Decides when a leader that has its quorum hands over, and to whom.
//!
//! This only affects which replica leads. A handover is an ordinary election, and passes the same
//! restart gate.

mod dependencies;
mod faults;
mod handover;
mod moves;
mod peer_hosts;
mod policy;
mod speed;
mod symptoms;

pub(crate) use dependencies::report_redirect;
pub use dependencies::{LeaderCheck, LeaderDependency, MAX_LEADER_CHECK_TIME};
pub(crate) use faults::{FITNESS_CALL_TIMEOUT, LeaderFault, compare_fitness, hand_over_on_fault};
pub(crate) use handover::hand_over_before_stop;
pub(crate) use moves::{answer_offer, create_policy, report_applied_index, run_leader_policy};
pub(crate) use peer_hosts::{LeaderNote, PeerHosts, choose_successor};
pub(crate) use policy::{LeaderPolicy, Offer};
pub(crate) use speed::HostReport;
pub(crate) use symptoms::RedirectSeries;
