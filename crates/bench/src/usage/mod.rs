//! What processes, roles and machines use of CPU, memory and disk.

mod data_directory;
mod host;
mod machine;
mod node_metrics;
mod process;
mod roles;
mod sockets;
mod storage;

pub use host::{HostMonitor, HostUsage, MachinePart, PartMonitor, ProcessLister};
pub use machine::CpuShares;
pub use node_metrics::{MetricsSnapshot, NodeMetrics, NodeStage};
pub use process::{ProcessCounters, read_cpu_ticks, read_pss_bytes};
pub use roles::{LOAD_GENERATOR_ROLE, ResourceSample, ResourceUsage, SAMPLE_PERIOD_SECONDS};
pub use sockets::SocketCounters;
pub use storage::{StoredBytes, sum_stored_bytes};
