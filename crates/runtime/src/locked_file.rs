//! [`LockedFile`]: an exclusive lock on one of the operating system's files.

use std::fs::File;
use std::io;
use std::ops::Deref;

/// Unlocks the file when it is dropped. Closing would not suffice: the lock lasts while any copy of
/// the descriptor is open, and a child that another thread spawns has one between fork and exec.
#[derive(Debug)]
pub struct LockedFile(File);

impl LockedFile {
    /// Fails with `WouldBlock` if the lock has another owner.
    pub fn try_lock(file: File) -> io::Result<Self> {
        file.try_lock()?;
        Ok(Self(file))
    }
}

impl Deref for LockedFile {
    type Target = File;

    fn deref(&self) -> &File {
        &self.0
    }
}

impl Drop for LockedFile {
    fn drop(&mut self) {
        // After a failure, closing the last descriptor still releases the lock.
        self.0.unlock().ok();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn dropping_releases_the_lock_while_a_duplicate_descriptor_is_open() {
        let directory = tempfile::tempdir().unwrap();
        let try_lock = || LockedFile::try_lock(File::open(&directory).unwrap());
        let lock = try_lock().unwrap();
        let _duplicate = lock.try_clone().unwrap();
        assert_eq!(try_lock().unwrap_err().kind(), io::ErrorKind::WouldBlock);
        drop(lock);
        try_lock().unwrap();
    }
}
