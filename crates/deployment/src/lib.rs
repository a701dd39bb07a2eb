//! Generates a network's keys and files, starts a node from its configuration file, and runs a host's
//! nodes or a whole network as local processes.
//!
//! ```text
//!                      topology.toml ─▶ Topology::generate ─▶ Deployment ─▶ Supervisor on each host
//! LoopbackPorts ─ addresses ─▶ generate_network(NetworkSpec) ─▶ Deployment ─▶ LocalCluster::start
//!                                         node.toml ─▶ LoadedNode::load ─▶ run_node
//! ```

mod admin;
mod allocations_file;
mod backup;
mod config;
mod deployment;
mod error;
mod files;
mod generate;
mod host_replacement;
mod host_spec;
mod loaded_node;
mod local_cluster;
mod member;
mod membership_files;
mod monitoring;
mod network_health;
mod operator;
mod placement;
mod ports;
mod process;
mod rotating_log;
mod run;
mod signing_keys;
mod spec;
mod supervisor;
mod topology;
mod topology_file;

pub use admin::{Publication, RegistryAdmin};
pub use backup::{BACKUP_MAGIC, BackupError, BackupSummary};
pub use buttonwood_chain::{ChainSettings, EpochCadence};
pub use buttonwood_replication::Role;
pub use config::NodeConfig;
pub use deployment::Deployment;
pub use error::{ConfigError, ConfigErrorCode, DeploymentError};
pub use files::{create_key_file, read_key_file, read_text_file, remove_byte_order_mark};
pub use generate::generate_network;
pub use host_spec::{HostAddresses, HostRole, HostSpec};
pub use loaded_node::LoadedNode;
pub use local_cluster::{ClusterOptions, LocalCluster};
pub use member::{Admission, AdmissionRequest, Member, ReplicaAddresses, RequestedReplica};
pub use network_health::NodeHealth;
pub use operator::Operator;
pub use ports::{LoopbackPorts, PortRange};
pub use process::{NodeCommand, raise_open_file_limit, read_log_tail};
pub use run::{NodeLifetime, prepare_node_process, run_node};
pub use spec::{ChainSpec, NetworkSpec, NodeAddresses, RoleSettings, list_replicas};
pub use supervisor::{SupervisedNode, Supervisor, SupervisorEvent, SupervisorOptions};
pub use topology::Topology;
