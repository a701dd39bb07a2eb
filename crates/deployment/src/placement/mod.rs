//! Placement that changes while the network runs. See `journal/product/placement.md`.
//!
//! A node is on the host whose bundle holds its directory. [`editor`] changes those directories and
//! publishes them, and [`bundle_server`] hands them to the supervisors. [`apply`] drives both for an
//! edited topology, and [`controller`] for what [`rebuilds`] and [`balancer`] decide.

mod apply;
mod assignment;
mod balancer;
mod bundle_server;
mod controller;
mod editor;
mod fixed_keys;
mod key_check;
mod moves;
mod old_data;
mod peer_logs;
mod plan;
mod publication;
mod rebuilds;
mod settings;
mod state;
mod switch;

pub use self::apply::apply_topology;
pub use self::controller::{ControllerOptions, run_controller};
pub(crate) use self::editor::{PlacementEditor, initialize_placement};
pub use self::plan::{NodeMove, TopologyPlan};
pub(crate) use self::state::{Hosting, Placement};
