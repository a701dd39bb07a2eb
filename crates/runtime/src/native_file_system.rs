//! The operating system's files.

use std::fs;
use std::io;
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::sync::Arc;

use crate::{
    DIRECT_IO_ALIGNMENT_BYTES, DiskSpace, File, FileLock, FileStatus, FileSystem, LockedFile,
    record_io_failure,
};

pub(crate) struct NativeFileSystem;

struct NativeFile {
    file: fs::File,
    /// `O_DIRECT` needs aligned memory, so reads and unaligned writes go through an aligned copy.
    is_direct: bool,
}

/// Wraps a file that the process has inherited.
pub(crate) fn adopt_file(file: fs::File) -> Arc<dyn File> {
    Arc::new(NativeFile { file, is_direct: false })
}

/// Calls `operation` with a zeroed buffer of `length` bytes that is aligned for `O_DIRECT`.
fn with_aligned_buffer<T>(length: usize, operation: impl FnOnce(&mut [u8]) -> T) -> T {
    let mut buffer = vec![0u8; length + DIRECT_IO_ALIGNMENT_BYTES];
    let start = buffer.as_ptr().addr().wrapping_neg() % DIRECT_IO_ALIGNMENT_BYTES;
    operation(&mut buffer[start..start + length])
}

impl File for NativeFile {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        if !self.is_direct {
            return self.file.read_exact_at(buffer, offset).inspect_err(record_io_failure);
        }
        with_aligned_buffer(buffer.len(), |aligned| {
            self.file.read_exact_at(aligned, offset).inspect_err(record_io_failure)?;
            buffer.copy_from_slice(aligned);
            Ok(())
        })
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        if !self.is_direct || bytes.as_ptr().addr().is_multiple_of(DIRECT_IO_ALIGNMENT_BYTES) {
            return self.file.write_all_at(bytes, offset).inspect_err(record_io_failure);
        }
        with_aligned_buffer(bytes.len(), |aligned| {
            aligned.copy_from_slice(bytes);
            self.file.write_all_at(aligned, offset).inspect_err(record_io_failure)
        })
    }

    fn get_status(&self) -> io::Result<FileStatus> {
        self.file.metadata().inspect_err(record_io_failure).map(convert_metadata)
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.file.set_len(length).inspect_err(record_io_failure)
    }

    fn sync(&self) -> io::Result<()> {
        self.file.sync_data().inspect_err(record_io_failure)
    }

    fn is_direct(&self) -> bool {
        self.is_direct
    }

    fn get_descriptor(&self) -> Option<BorrowedFd<'_>> {
        Some(self.file.as_fd())
    }

    fn wait_for_orphaned_writes(&self) -> io::Result<()> {
        self.file.lock().inspect_err(record_io_failure)?;
        self.file.unlock().inspect_err(record_io_failure)
    }

    #[cfg(target_os = "linux")]
    fn deallocate_before(&self, end_offset: u64) -> io::Result<()> {
        use rustix::fs::{FallocateFlags, fallocate};
        let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        Ok(fallocate(&self.file, flags, 0, end_offset)?)
    }

    #[cfg(target_os = "linux")]
    fn evict_from_cache(&self, end_offset: std::num::NonZeroU64) -> io::Result<()> {
        Ok(rustix::fs::fadvise(&self.file, 0, Some(end_offset), rustix::fs::Advice::DontNeed)?)
    }
}

fn convert_metadata(metadata: fs::Metadata) -> FileStatus {
    let id = (metadata.dev(), metadata.ino());
    // `st_blocks` counts units of 512 bytes on every file system.
    let allocated_bytes = metadata.len().min(metadata.blocks() * 512);
    FileStatus {
        id,
        length: metadata.len(),
        allocated_bytes,
        modified_at: metadata.modified().ok(),
    }
}

fn compute_disk_space([total_bytes, free_bytes, available_bytes]: [u64; 3]) -> DiskSpace {
    let reserved_bytes = free_bytes.saturating_sub(available_bytes);
    DiskSpace { size_bytes: total_bytes.saturating_sub(reserved_bytes), available_bytes }
}

fn build_open_options() -> fs::OpenOptions {
    let mut options = fs::OpenOptions::new();
    options.read(true).write(true);
    options
}

impl FileSystem for NativeFileSystem {
    fn open(&self, path: &Path) -> io::Result<Arc<dyn File>> {
        Ok(Arc::new(NativeFile {
            file: build_open_options().open(path).inspect_err(record_io_failure)?,
            is_direct: false,
        }))
    }

    fn open_direct(&self, path: &Path) -> io::Result<Arc<dyn File>> {
        #[cfg(target_os = "linux")]
        {
            use std::os::unix::fs::OpenOptionsExt;
            match build_open_options()
                .custom_flags(libc::O_DIRECT)
                .open(path)
                .inspect_err(record_io_failure)
            {
                // The file system does not support `O_DIRECT`.
                Err(error) if error.raw_os_error() == Some(libc::EINVAL) => {}
                result => return Ok(Arc::new(NativeFile { file: result?, is_direct: true })),
            }
        }
        self.open(path)
    }

    fn create(&self, path: &Path) -> io::Result<Arc<dyn File>> {
        let file = build_open_options()
            .create(true)
            .truncate(true)
            .open(path)
            .inspect_err(record_io_failure)?;
        Ok(Arc::new(NativeFile { file, is_direct: false }))
    }

    fn rename(&self, source: &Path, destination: &Path) -> io::Result<()> {
        fs::rename(source, destination).inspect_err(record_io_failure)
    }

    fn link(&self, source: &Path, destination: &Path) -> io::Result<()> {
        fs::hard_link(source, destination).inspect_err(record_io_failure)
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        if fs::symlink_metadata(path).inspect_err(record_io_failure)?.is_dir() {
            fs::remove_dir_all(path).inspect_err(record_io_failure)
        } else {
            fs::remove_file(path).inspect_err(record_io_failure)
        }
    }

    fn get_status(&self, path: &Path) -> io::Result<FileStatus> {
        fs::metadata(path).inspect_err(record_io_failure).map(convert_metadata)
    }

    fn list(&self, directory: &Path) -> io::Result<Vec<String>> {
        let mut names = fs::read_dir(directory)
            .inspect_err(record_io_failure)?
            .map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()))
            .collect::<io::Result<Vec<_>>>()
            .inspect_err(record_io_failure)?;
        names.sort_unstable();
        Ok(names)
    }

    fn create_directory(&self, directory: &Path) -> io::Result<()> {
        fs::create_dir_all(directory).inspect_err(record_io_failure)
    }

    fn sync_directory(&self, directory: &Path) -> io::Result<()> {
        fs::File::open(directory).and_then(|file| file.sync_all()).inspect_err(record_io_failure)
    }

    fn lock_directory(&self, directory: &Path) -> io::Result<FileLock> {
        let lock = fs::File::open(directory).and_then(LockedFile::try_lock);
        Ok(Box::new(lock.inspect_err(record_io_failure)?))
    }

    fn measure_space(&self, path: &Path) -> io::Result<DiskSpace> {
        let usage = rustix::fs::statvfs(path)?;
        let block_counts = [usage.f_blocks, usage.f_bfree, usage.f_bavail];
        Ok(compute_disk_space(block_counts.map(|count| count.saturating_mul(usage.f_frsize))))
    }

    fn is_native(&self) -> bool {
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reserved_blocks_are_not_part_of_a_disks_size() {
        let expected = DiskSpace { size_bytes: 44, available_bytes: 24 };
        assert_eq!(compute_disk_space([252, 232, 24]), expected);
    }
}
