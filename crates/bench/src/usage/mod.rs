//! What processes, roles and machines use of CPU, memory and disk.

mod data_directory;
mod host;
mod process;
mod roles;
mod storage;

pub use host::{HostMonitor, HostUsage};
pub use process::{ProcessCounters, read_cpu_ticks, read_pss_bytes};
pub use roles::{LOAD_GENERATOR_ROLE, ResourceSample, ResourceUsage, SAMPLE_PERIOD_SECONDS};
pub use storage::{StoredBytes, sum_stored_bytes};
