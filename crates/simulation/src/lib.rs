//! A deterministic simulation of a whole network: every role and the operator's commands, started
//! from a generated deployment on simulated machines.
//!
//! [`run_seed`] draws a [`Configuration`], starts a [`Cluster`], runs a [`Workload`] while it injects
//! faults, heals the cluster, waits until everything has settled, and applies the [`checks`] to the
//! [`Outcome`]. A seed and a commit replay a run exactly. A failed run panics.

mod archive_check;
mod backup;
pub mod checks;
mod client;
mod cluster;
mod configuration;
mod deployment_files;
mod disaster;
mod faults;
mod gateway_calls;
mod history;
mod hosts;
mod network;
mod node;
mod observer;
mod operator;
mod recovery;
mod retirement;
mod run;
mod settlement;
mod undecided_expiry;
mod workload;

pub use archive_check::ArchiveMonitor;
pub use client::{Client, Target};
pub use cluster::{Cluster, Task};
pub use configuration::Configuration;
pub use faults::{ReturnLie, forge_checkpoint};
pub use history::{Call, CallStart, CheckpointRead, ClockFaults, Outcome};
pub use hosts::{Command, HOST_NAMES};
pub use network::get_token;
pub use observer::Counters;
pub use operator::OperatorCommand;
pub use run::{Report, run_seed};
pub use settlement::settle_transfers;
pub use undecided_expiry::resolve_undecided_expiries;
pub use workload::Workload;

/// The same sequence on every platform and in every release of `rand`.
type Random = rand::rngs::Xoshiro256PlusPlus;
