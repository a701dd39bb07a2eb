//! [`SupervisorMemory`]: an anonymous file in memory that a supervisor lends to a node's processes.
//!
//! It is passed as standard output, because adopting any other descriptor needs unsafe code.

use std::os::fd::AsFd;
use std::process::Command;
use std::sync::Arc;
use std::{env, fs, io};

use crate::File;
use crate::native_file_system::adopt_file;

const VARIABLE: &str = "BUTTONWOOD_STDOUT_IS_SUPERVISOR_MEMORY";

/// Empty on a system other than Linux, where a node then runs as if it had no supervisor.
pub struct SupervisorMemory(Option<fs::File>);

impl SupervisorMemory {
    #[cfg(target_os = "linux")]
    pub fn create() -> io::Result<Self> {
        let descriptor = rustix::fs::memfd_create("buttonwood", rustix::fs::MemfdFlags::CLOEXEC)?;
        Ok(Self(Some(descriptor.into())))
    }

    #[cfg(not(target_os = "linux"))]
    pub fn create() -> io::Result<Self> {
        Ok(Self(None))
    }

    pub fn lend_to(&self, command: &mut Command) -> io::Result<()> {
        if let Some(file) = &self.0 {
            command.env(VARIABLE, "1").stdout(file.try_clone()?);
        }
        Ok(())
    }

    /// Returns the memory that was lent to this process, if any was.
    pub fn open_inherited() -> io::Result<Option<Arc<dyn File>>> {
        let descriptor = env::var_os(VARIABLE).map(|_| io::stdout().as_fd().try_clone_to_owned());
        Ok(descriptor.transpose()?.map(|descriptor| adopt_file(descriptor.into())))
    }
}
