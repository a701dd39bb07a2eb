//! Placement that changes while the network runs. See `journal/placement.md`.
//!
//! A node is on the host whose bundle holds its directory. [`editor`] changes those directories and
//! publishes them, and [`bundle_server`] hands them to the supervisors. [`apply`] drives both for an
//! edited topology, and [`controller`] for a dead host.

mod apply;
mod assignment;
mod bundle_server;
mod controller;
mod editor;
mod moves;
mod plan;
mod publication;
mod settings;
mod state;

pub use self::apply::apply_topology;
pub use self::controller::run_controller;
pub(crate) use self::editor::{PlacementEditor, initialize_placement};
pub use self::plan::{NodeMove, TopologyPlan};
pub(crate) use self::state::{Hosting, Placement};
