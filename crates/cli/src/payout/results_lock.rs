//! [`ResultsLock`]: keeps a results file from calling a row `unpaid` while another run pays it.

use std::cell::Cell;
use std::ffi::OsString;
use std::fs::{File, TryLockError};
use std::path::{Path, PathBuf};
use std::time::Duration;

use buttonwood_client::ErrorCode;
use buttonwood_client::payout::PaymentStatus;
use tokio::time::{Instant, sleep};

use crate::failure::{Failure, IoContext};

const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Runs hold it shared while they pay. Only a run that has held it exclusively since before its
/// look-up knows that no run with the same results file has paid a row since.
pub struct ResultsLock {
    file: File,
    path: PathBuf,
    is_exclusive: Cell<bool>,
    timeout: Duration,
}

impl ResultsLock {
    /// Takes the exclusive lock if it is free.
    pub fn open(results_path: &Path, timeout: Duration) -> Result<Self, Failure> {
        let results_name = results_path.file_name().unwrap_or_default();
        let name = OsString::from_iter([".".as_ref(), results_name, ".lock".as_ref()]);
        let path = results_path.with_file_name(name);
        // Another user's lock file may be read-only.
        let file = File::options().read(true).append(true).create(true).open(&path);
        let file = file.or_else(|error| File::open(&path).map_err(|_| error));
        let file = file.with_action(format_args!("create {}", path.display()))?;
        let lock = Self { file, path, is_exclusive: Cell::new(false), timeout };
        lock.is_exclusive.set(lock.try_acquire(File::try_lock)?);
        Ok(lock)
    }

    /// Returns the least status that this run may report for a row.
    pub fn get_minimum_status(&self) -> PaymentStatus {
        if self.is_exclusive.get() { PaymentStatus::Unpaid } else { PaymentStatus::Unknown }
    }

    /// Waits until no other run can still write `unpaid`.
    pub async fn acquire_shared(&self) -> Result<(), Failure> {
        self.is_exclusive.set(false);
        let started_at = Instant::now();
        while !self.try_acquire(File::try_lock_shared)? {
            if started_at.elapsed() >= self.timeout {
                let message =
                    format!("another run has locked {}; end that run", self.path.display());
                return Err(Failure::from_code(ErrorCode::Unavailable, message));
            }
            sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }

    fn try_acquire(&self, lock: fn(&File) -> Result<(), TryLockError>) -> Result<bool, Failure> {
        match lock(&self.file) {
            Err(TryLockError::WouldBlock) => Ok(false),
            result => {
                result.map(|()| true).with_action(format_args!("lock {}", self.path.display()))
            }
        }
    }
}
