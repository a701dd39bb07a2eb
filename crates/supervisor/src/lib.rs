//! Runs the nodes of one host's bundle as child processes.

mod process;
mod rotating_log;
mod supervisor;

pub use process::{NodeCommand, Spawner, read_log_tail};
pub use supervisor::{
    STOP_TIMEOUT, SupervisedNode, Supervisor, SupervisorEvent, SupervisorOptions,
};
