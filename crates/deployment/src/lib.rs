//! Generates a network's keys and files, starts a node from its configuration file, and runs a whole
//! network as local processes.
//!
//! ```text
//! LoopbackPorts ─ addresses ─▶ generate_network(NetworkSpec) ─▶ Deployment ─▶ LocalCluster::start
//!                                         node.toml ─▶ LoadedNode::load ─▶ run_node
//! ```

mod config;
mod deployment;
mod error;
mod files;
mod generate;
mod loaded_node;
mod local_cluster;
mod monitoring;
mod operator;
mod ports;
mod process;
mod run;
mod spec;

pub use buttonwood_chain::{ChainSettings, EpochCadence};
pub use buttonwood_replication::Role;
pub use config::NodeConfig;
pub use deployment::Deployment;
pub use error::{ConfigError, ConfigErrorCode, DeploymentError};
pub use files::{create_key_file, read_key_file, read_text_file, remove_byte_order_mark};
pub use generate::generate_network;
pub use loaded_node::LoadedNode;
pub use local_cluster::{ClusterOptions, LocalCluster};
pub use operator::Operator;
pub use ports::{LoopbackPorts, PortRange};
pub use process::{NodeCommand, raise_open_file_limit, read_log_tail};
pub use run::{NodeLifetime, prepare_node_process, run_node};
pub use spec::{ChainSpec, NetworkSpec, NodeAddresses, RoleSettings, list_replicas};
