//! A deterministic simulation of a whole network: the real chain, aggregator, checker and relayer
//! code on simulated machines.
//!
//! [`run_seed`] draws a [`Configuration`], starts a [`Cluster`], runs a [`Workload`] while it injects
//! faults, heals the cluster, waits until everything has settled, and applies the [`checks`] to the
//! [`Outcome`]. A seed and a commit replay a run exactly. A failed run panics.

pub mod checks;
mod client;
mod cluster;
mod configuration;
mod faults;
mod history;
mod network;
mod node;
mod observer;
mod run;
mod settlement;
mod workload;

pub use client::{Client, Target};
pub use cluster::{Cluster, Task};
pub use configuration::Configuration;
pub use history::{Call, CheckpointRead, Outcome};
pub use network::get_token;
pub use observer::Counters;
pub use run::{Report, run_seed};
pub use settlement::settle_transfers;
pub use workload::Workload;

/// The same sequence on every platform and in every release of `rand`.
type Random = rand::rngs::Xoshiro256PlusPlus;
