//! Generates a network's keys and files, starts a node from its configuration file, and runs a host's
//! nodes or a whole network as local processes.
//!
//! ```text
//!                      topology.toml ─▶ Topology::generate ─▶ Deployment ─▶ Supervisor on each host
//! LoopbackPorts ─ addresses ─▶ generate_network(NetworkSpec) ─▶ Deployment ─▶ LocalCluster::start
//!                                         node.toml ─▶ LoadedNode::load ─▶ run_node
//! ```

mod addresses;
mod admin;
mod backup;
mod config;
mod deployment;
mod error;
mod files;
mod generate;
mod layout;
mod loaded_node;
mod member;
mod membership_files;
#[cfg(all(target_os = "linux", target_env = "gnu"))]
mod memory_release;
mod monitoring;
mod network_health;
mod operator;
mod replacement;
mod retry;
mod run;
mod signing_keys;
mod spec;
mod supervision;
mod topology;

pub use addresses::NodeAddresses;
pub use admin::{Publication, RegistryAdmin};
pub use backup::{
    BACKUP_MAGIC, BackupError, BackupSummary, NetworkBackup, NetworkBackupReport, RestoreOutcome,
};
pub use buttonwood_chain::{ChainSettings, EpochCadence};
pub use buttonwood_protocol::list_replicas;
pub use buttonwood_replication::Role;
pub use config::NodeConfig;
pub use deployment::Deployment;
pub use error::{ConfigError, ConfigErrorCode, DeploymentError};
pub use files::{create_key_file, read_key_file, read_text_file, remove_byte_order_mark};
pub use generate::{NodeLocation, SigningKeys, generate_files, generate_network};
pub use loaded_node::LoadedNode;
pub use member::{Admission, AdmissionRequest, Member, ReplicaAddresses, RequestedReplica};
pub use network_health::NodeHealth;
pub use operator::Operator;
pub use run::{NodeLifetime, RunningRole, prepare_node_process, run_node, start_role};
pub use spec::{ChainSpec, NetworkSpec, RoleSettings};
pub use supervision::*;
pub use topology::{HostAddresses, HostRole, HostSpec, Topology};
