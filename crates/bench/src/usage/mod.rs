//! What processes, roles and machines use of CPU, memory and disk.

mod host;
mod process;
mod roles;
mod storage;

pub use host::{HostMonitor, HostUsage};
pub use process::{ProcessCounters, read_cpu_ticks, read_pss_bytes};
pub use roles::{LOAD_GENERATOR_ROLE, ResourceUsage};
pub use storage::sum_stored_bytes;
