//! The node server: reads a node's configuration and files, and runs its role as one process.
//!
//! ```text
//! node.toml ─▶ LoadedNode::load ─▶ run_node ─▶ start_role
//! ```

#![allow(unexpected_cfgs, reason = "`.cargo/config.toml` sets `tokio_unstable`")]

pub mod addresses;
pub mod backup;
pub mod config;
#[cfg(tokio_unstable)]
mod elastic_workers;
pub mod error;
mod file_limit;
pub mod files;
mod genesis_file;
pub mod layout;
pub mod loaded_node;
mod log_queue;
mod logging;
pub mod membership_files;
#[cfg(all(target_os = "linux", target_env = "gnu"))]
mod memory_release;
mod monitoring;
pub mod object_store;
pub mod predecessors;
mod preferred_leader;
mod run;

pub use addresses::NodeAddresses;
pub use config::NodeConfig;
pub use error::{ConfigError, ConfigErrorCode, DeploymentError};
pub use files::{create_key_file, read_key_file, read_text_file, remove_byte_order_mark};
pub use loaded_node::LoadedNode;
pub use log_queue::LogQueue;
pub use preferred_leader::watch_preferred_leader;
pub use run::{
    NodeLifetime, RESTART_EXIT_CODE, RunningRole, prepare_node_process, raise_open_file_limit,
    run_node, start_role,
};
