//! Measures the disk space of a running replica's data directory, wherever its supervisor has put that.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

/// Returns the directory on which the process holds its lock.
pub(super) fn find_data_directory(process_id: u32) -> Option<PathBuf> {
    let descriptors = fs::read_dir(format!("/proc/{process_id}/fd")).ok()?.flatten();
    let mut targets = descriptors.filter_map(|entry| fs::read_link(entry.path()).ok());
    targets.find(|target| target.is_absolute() && target.join("identity").is_file())
}

/// Counts allocated blocks, as `du` does. A file that is removed meanwhile counts as empty.
pub(super) fn measure_allocated_bytes(directory: &Path) -> u64 {
    let measure_entry = |entry: fs::DirEntry| match entry.metadata() {
        Ok(metadata) if metadata.is_dir() => measure_allocated_bytes(&entry.path()),
        result => result.map_or(0, |metadata| metadata.blocks() * 512),
    };
    fs::read_dir(directory).into_iter().flatten().flatten().map(measure_entry).sum()
}
