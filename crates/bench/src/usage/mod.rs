//! What processes, roles and machines use of CPU, memory and disk, as `/proc` reports it.

mod host;
mod process;
mod roles;

pub use host::{HostMonitor, HostUsage};
pub use process::{ProcessCounters, read_cpu_ticks, read_pss_bytes};
pub use roles::{LOAD_GENERATOR_ROLE, ResourceUsage};
