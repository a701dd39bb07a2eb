//! Runs the nodes of one host's bundle as child processes, and keeps that bundle current.

mod bundle_files;
mod bundle_service;
mod bundle_sync;
mod cpu_time;
mod layout_check;
mod node_runner;
mod process;
mod rotating_log;
mod stop_plan;
mod supervisor;

pub use bundle_files::{read_files, write_files};
pub use bundle_service::*;
pub use bundle_sync::BundleSync;
pub use cpu_time::CpuSample;
pub use node_runner::{NodeRunner, ProcessRunner};
pub use process::{NodeCommand, Spawner, read_log_tail};
pub use supervisor::{
    STOP_TIMEOUT, SupervisedNode, Supervisor, SupervisorEvent, SupervisorHandle, SupervisorOptions,
};
