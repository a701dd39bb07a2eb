//! [`SupervisorMemory`]: an anonymous file in memory that a supervisor lends to a node's processes.
//!
//! It is passed as standard output, because adopting any other descriptor needs unsafe code.

use std::os::fd::AsFd;
use std::process::Command;
use std::sync::Arc;
use std::{env, io};

use crate::File;
use crate::native_file_system::adopt_file;

const VARIABLE: &str = "BUTTONWOOD_STDOUT_IS_SUPERVISOR_MEMORY";

/// A mapping of the file that the last process got. A descriptor would count against the supervisor's
/// limit, and enlarge the descriptor table of every process that it spawns.
///
/// It stays empty on a system other than Linux, where a node then runs as if it had no supervisor.
#[derive(Default)]
pub struct SupervisorMemory(Option<memmap2::MmapRaw>);

impl SupervisorMemory {
    /// Gives `command` a new file with the contents of the previous one, whose process must have ended.
    #[cfg(target_os = "linux")]
    #[allow(unsafe_code, reason = "no safe call writes from a mapping that may have no page")]
    pub fn lend_to(&mut self, command: &mut Command) -> io::Result<()> {
        use std::os::fd::AsRawFd;

        const SIZE_BYTES: usize = 4096;
        let file = rustix::fs::memfd_create("buttonwood", rustix::fs::MemfdFlags::CLOEXEC)?;
        if let Some(previous) = &self.0 {
            // SAFETY: the mapping has `SIZE_BYTES`, and only the kernel reads it.
            let count =
                unsafe { libc::pwrite(file.as_raw_fd(), previous.as_ptr().cast(), SIZE_BYTES, 0) };
            // The mapping of an empty file has no page.
            let error = io::Error::last_os_error();
            if count < 0 && error.raw_os_error() != Some(libc::EFAULT) {
                return Err(error);
            }
        }
        self.0 = Some(memmap2::MmapOptions::new().len(SIZE_BYTES).map_raw_read_only(&file)?);
        command.env(VARIABLE, "1").stdout(file);
        Ok(())
    }

    #[cfg(not(target_os = "linux"))]
    pub fn lend_to(&mut self, _: &mut Command) -> io::Result<()> {
        Ok(())
    }

    /// Returns the memory that was lent to this process, if any was.
    pub fn open_inherited() -> io::Result<Option<Arc<dyn File>>> {
        let descriptor = env::var_os(VARIABLE).map(|_| io::stdout().as_fd().try_clone_to_owned());
        Ok(descriptor.transpose()?.map(|descriptor| adopt_file(descriptor.into())))
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn each_process_reads_what_the_earlier_ones_wrote_or_erased() {
        let mut memory = SupervisorMemory::default();
        let read_script = "test \"$(head -c 9 /proc/self/fd/3)\" = watermark";
        for (script, expected) in [
            (read_script, false),
            ("printf watermark", true),
            ("true", true),
            (read_script, true),
            (": > /proc/self/fd/3", true),
            ("test ! -s /proc/self/fd/3", true),
        ] {
            let mut command = Command::new("sh");
            command.args(["-c", &format!("exec 3>&1; {script}")]);
            memory.lend_to(&mut command).unwrap();
            assert_eq!(command.status().unwrap().success(), expected, "{script}");
        }
    }
}
