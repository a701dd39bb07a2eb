//! A run against a cluster on other hosts, from several load machines.
//!
//! ```text
//! prepare ─▶ bundles ─▶ hosts ◀─ load ─┬─ run --deployment (the coordinator, and shard 0)
//!                         │            └─ join (one for each further shard) ─ history ─▶ run
//!                      monitor ─ resource usage ─▶ run ◀─ times ─ mark-fault
//! ```

mod clock;
mod connection;
mod coordinator;
mod deployment;
mod external_faults;
mod load_machine;
mod monitor;
mod prepare;

pub(super) use coordinator::Coordinator;
pub(super) use deployment::check_network_is_unused;
pub(super) use deployment::{count_terms, list_local_nodes, open_deployment};
pub use external_faults::{MarkFaultOptions, mark_fault};
pub(super) use load_machine::RunPlan;
pub use load_machine::{JoinOptions, join_run};
pub use monitor::{MonitorOptions, monitor_host};
pub(super) use prepare::compute_weights;
pub use prepare::{PrepareOptions, prepare_deployment};
