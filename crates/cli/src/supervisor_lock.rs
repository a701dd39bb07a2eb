//! [`SupervisorLock`]: lets one supervisor use a directory, and lets other commands find and stop it.

use std::fs::{self, File};
use std::io;
use std::path::Path;
use std::time::Duration;

use rustix::fs::{FlockOperation, fcntl_lock};
use rustix::io::Errno;
use rustix::process::{Flock, FlockType, Pid, Signal, fcntl_getlk, kill_process};
use tokio::time::{Instant, sleep};

use crate::failure::{Failure, FailureClass, IoContext};

pub const LOCK_FILE: &str = "supervisor.lock";
const POLL_INTERVAL: Duration = Duration::from_millis(20);
const STOP_TIMEOUT: Duration = Duration::from_secs(30);

/// With a POSIX lock the kernel tells others the holder's process id, so there is no process id file
/// that could be stale.
#[derive(Clone, Copy)]
pub struct SupervisorLock<'a> {
    pub directory: &'a Path,
    /// The error code for a directory that another supervisor holds.
    pub busy_code: &'static str,
}

impl SupervisorLock<'_> {
    pub fn build_busy_failure(self) -> Failure {
        let message = format!("another supervisor has locked {}", self.directory.display());
        Failure::new(FailureClass::Retriable, self.busy_code, message)
    }

    /// Makes this process the supervisor until it exits. It must not call [`Self::find_holder`]:
    /// closing any descriptor of the file releases the lock.
    pub fn acquire(self) -> Result<(), Failure> {
        let path = self.directory.join(LOCK_FILE);
        let action = format!("lock {}", path.display());
        let file = fs::create_dir_all(self.directory).and_then(|()| File::create(&path));
        let file = file.with_action(&action)?;
        match fcntl_lock(&file, FlockOperation::NonBlockingLockExclusive) {
            Err(Errno::AGAIN | Errno::ACCESS) => Err(self.build_busy_failure()),
            result => result.map(|()| std::mem::forget(file)).with_action(&action),
        }
    }

    pub fn find_holder(self) -> Result<Option<Pid>, Failure> {
        let path = self.directory.join(LOCK_FILE);
        let action = format!("read the lock of {}", path.display());
        let file = match File::open(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            result => result.with_action(&action)?,
        };
        let holder = fcntl_getlk(&file, &Flock::from(FlockType::WriteLock)).with_action(&action)?;
        Ok(holder.and_then(|lock| lock.pid))
    }

    /// Returns whether a supervisor ran. It releases the lock only after its nodes are gone.
    pub async fn stop_holder(self) -> Result<bool, Failure> {
        let Some(supervisor) = self.find_holder()? else { return Ok(false) };
        for signal in [Signal::TERM, Signal::KILL] {
            match kill_process(supervisor, signal) {
                Err(Errno::SRCH) => {}
                result => result.with_action(format_args!("signal supervisor {supervisor}"))?,
            }
            let deadline = Instant::now() + STOP_TIMEOUT;
            while Instant::now() < deadline {
                if self.find_holder()? != Some(supervisor) {
                    return Ok(true);
                }
                sleep(POLL_INTERVAL).await;
            }
        }
        let message = format!("supervisor {supervisor} has not exited after SIGKILL");
        Err(Failure::new(FailureClass::Retriable, self.busy_code, message))
    }
}
