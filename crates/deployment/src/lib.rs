//! The operator's and the members' side of a network: generates its keys and files, places its nodes
//! on hosts, administers it while it runs, and backs it up.
//!
//! ```text
//!                      topology.toml ─▶ Topology::generate ─▶ Deployment ─▶ Supervisor on each host
//! LoopbackPorts ─ addresses ─▶ generate_network(NetworkSpec) ─▶ Deployment ─▶ LocalCluster::start
//! ```

mod admin;
mod deployment;
mod generate;
mod host_usage;
mod init_marker;
mod local_cluster;
mod loopback_ports;
mod member;
mod network_backup;
mod network_health;
mod object_store_spec;
mod operator;
mod placement;
mod prometheus_targets;
mod record_check;
mod replacement;
mod retry;
mod signing_keys;
mod spec;
mod topology;
mod upgrade;

pub use admin::{Publication, RegistryAdmin};
pub use buttonwood_archiver::{ArchiveStatus, ArchiverSettings, fetch_archive_status};
pub use buttonwood_chain::{ChainSettings, EpochCadence};
pub use buttonwood_protocol::list_replicas;
pub use buttonwood_replication::Role;
pub use buttonwood_server::backup::{BACKUP_MAGIC, BackupError, BackupSummary};
pub use buttonwood_server::*;
pub use buttonwood_supervisor::*;
pub use deployment::Deployment;
pub use generate::{NodeLocation, SigningKeys, generate_files, generate_network};
pub use local_cluster::{ClusterOptions, LocalCluster};
pub use loopback_ports::{LoopbackPorts, PortRange};
pub use member::{
    Admission, AdmissionRequest, Member, MonitoringOptions, ReplicaAddresses, RequestedReplica,
};
pub use network_backup::{
    AssemblyOptions, AssemblyReport, CutOption, ExportVisitor, NetworkBackup, NetworkBackupReport,
    RebuildReport, RecoverySources, RestoreOutcome, rebuild_chain, select_cut,
};
pub use network_health::NodeHealth;
pub use object_store_spec::ObjectStoreSpec;
pub use operator::Operator;
pub use placement::{ControllerOptions, NodeMove, TopologyPlan, apply_topology, run_controller};
pub use spec::{ChainSpec, NetworkSpec, RoleSettings};
pub use topology::{HostAddresses, HostRole, HostSpec, Topology, ZoneLoss, ZoneModel};
pub use upgrade::UpgradeStatus;
