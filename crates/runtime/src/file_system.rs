//! The synchronous file interface. Calls that sync belong inside `Host::run_blocking`.
//!
//! A file's contents and length survive a power loss only after [`File::sync`]. Its creation,
//! renaming or removal survives only after [`FileSystem::sync_directory`] on its parent.

use std::io;
use std::num::NonZeroU64;
use std::os::fd::BorrowedFd;
use std::path::Path;
use std::sync::Arc;
use std::time::SystemTime;

/// Offsets and lengths on a file from [`FileSystem::open_direct`] are multiples of this.
pub const DIRECT_IO_ALIGNMENT_BYTES: usize = 4096;

/// Releases the lock when it is dropped, or when the process ends.
pub type FileLock = Box<dyn Send + Sync>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FileStatus {
    /// The device and inode numbers, which no other file has while this one is open.
    pub id: (u64, u64),
    pub length: u64,
    /// At most `length`. A hole takes no disk space.
    pub allocated_bytes: u64,
    pub modified_at: Option<SystemTime>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DiskSpace {
    /// What is used or available, without the free blocks that are reserved for privileged processes.
    pub size_bytes: u64,
    /// What a process without privileges can still use.
    pub available_bytes: u64,
}

/// An open file. It stays usable after its path is renamed or removed.
pub trait File: Send + Sync {
    /// Fills all of `buffer`, or fails with `UnexpectedEof`.
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;
    /// Writes all of `bytes`, extending the file if necessary.
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;
    fn get_status(&self) -> io::Result<FileStatus>;
    fn get_length(&self) -> io::Result<u64> {
        Ok(self.get_status()?.length)
    }
    /// Truncates the file, or extends it with zeros without allocating blocks.
    fn set_length(&self, length: u64) -> io::Result<()>;
    /// Makes the contents and the length durable (`fdatasync`).
    fn sync(&self) -> io::Result<()>;
    /// Returns whether reads and writes bypass the page cache.
    fn is_direct(&self) -> bool {
        false
    }
    /// Returns the operating system's descriptor, if this is one of its files.
    fn get_descriptor(&self) -> Option<BorrowedFd<'_>> {
        None
    }
    /// Waits for the writes that a process which has ended left in a `WriteRing`.
    fn wait_for_orphaned_writes(&self) -> io::Result<()> {
        Ok(())
    }
    /// Frees the disk space below `end_offset`, which then reads as zeros. The length stays.
    fn deallocate_before(&self, _end_offset: u64) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }
    /// Hints that the synced bytes below `end_offset` need not stay in the page cache.
    fn evict_from_cache(&self, _end_offset: NonZeroU64) -> io::Result<()> {
        Ok(())
    }
}

pub trait FileSystem: Send + Sync {
    /// Opens an existing file for reading and writing, or fails with `NotFound`.
    fn open(&self, path: &Path) -> io::Result<Arc<dyn File>>;
    /// Like `open`, but bypasses the page cache (`O_DIRECT`) where the file system supports that.
    /// Offsets and lengths must be multiples of [`DIRECT_IO_ALIGNMENT_BYTES`]; buffers need no
    /// alignment.
    fn open_direct(&self, path: &Path) -> io::Result<Arc<dyn File>>;
    /// Creates an empty file for reading and writing, truncating an existing one.
    fn create(&self, path: &Path) -> io::Result<Arc<dyn File>>;
    /// Atomically renames a file, replacing a file at `destination`.
    fn rename(&self, source: &Path, destination: &Path) -> io::Result<()>;
    /// Gives a file a second name (a hard link), which must be unused.
    fn link(&self, source: &Path, destination: &Path) -> io::Result<()>;
    /// Removes a file, or a directory with all its contents.
    fn remove(&self, path: &Path) -> io::Result<()>;
    fn get_status(&self, path: &Path) -> io::Result<FileStatus>;
    /// Returns the names of the directory's entries in ascending order.
    fn list(&self, directory: &Path) -> io::Result<Vec<String>>;
    /// Creates the directory and any missing ancestors. An existing directory is not an error.
    fn create_directory(&self, directory: &Path) -> io::Result<()>;
    fn sync_directory(&self, directory: &Path) -> io::Result<()>;
    /// Locks an existing directory exclusively, or fails with `WouldBlock`.
    fn lock_directory(&self, directory: &Path) -> io::Result<FileLock>;
    /// Returns whether paths name the operating system's files, so that a library can open them.
    fn is_native(&self) -> bool;
    /// Measures the file system that holds `path`.
    fn measure_space(&self, path: &Path) -> io::Result<DiskSpace>;

    /// Returns the contents of a small file, or `None` if it does not exist.
    fn read_file(&self, path: &Path) -> io::Result<Option<Vec<u8>>> {
        let file = match self.open(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            result => result?,
        };
        let mut contents = vec![0; file.get_length()? as usize];
        file.read_at(0, &mut contents)?;
        Ok(Some(contents))
    }

    /// Like `remove`, but a missing `path` is not an error.
    fn remove_if_present(&self, path: &Path) -> io::Result<()> {
        match self.remove(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result,
        }
    }

    /// Replaces a file durably. A crash leaves the old or the new contents, and possibly a file
    /// whose name is `path` with `.tmp` appended.
    fn write_file_atomically(&self, path: &Path, contents: &[u8]) -> io::Result<()> {
        let mut temporary_path = path.as_os_str().to_owned();
        temporary_path.push(".tmp");
        let file = self.create(temporary_path.as_ref())?;
        file.write_at(0, contents)?;
        file.sync()?;
        self.rename(temporary_path.as_ref(), path)?;
        self.sync_parent_directory(path)
    }

    /// Makes the creation, renaming or removal of `path` durable.
    fn sync_parent_directory(&self, path: &Path) -> io::Result<()> {
        match path.parent() {
            Some(parent) if parent.as_os_str().is_empty() => self.sync_directory(Path::new(".")),
            Some(parent) => self.sync_directory(parent),
            None => Ok(()),
        }
    }
}
