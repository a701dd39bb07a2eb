//! Runs nodes as child processes: a host's bundle, or a whole network on one machine.

mod local_cluster;
mod ports;
mod process;
mod rotating_log;
mod supervisor;

pub use local_cluster::{ClusterOptions, LocalCluster};
pub use ports::{LoopbackPorts, PortRange};
pub use process::{NodeCommand, raise_open_file_limit, read_log_tail};
pub use supervisor::{SupervisedNode, Supervisor, SupervisorEvent, SupervisorOptions};
