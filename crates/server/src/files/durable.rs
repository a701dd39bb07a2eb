//! Writes files and directories so that they survive a power loss.

use std::fs::{self, File, OpenOptions, Permissions};
use std::io::Write;
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt};
use std::path::Path;

use crate::DeploymentError;
use crate::error::IoContext;

pub const PUBLIC_MODE: u32 = 0o644;

/// The caller syncs the directory.
pub fn create_file(path: &Path, bytes: &[u8], mode: u32) -> Result<(), DeploymentError> {
    let file = OpenOptions::new().write(true).create_new(true).mode(mode).open(path);
    file.and_then(|mut file| file.write_all(bytes).and_then(|()| file.sync_all()))
        .with_path("create", path)
}

/// A crash leaves the old or the new contents.
pub fn replace_file(path: &Path, bytes: &[u8], mode: u32) -> Result<(), DeploymentError> {
    let mut builder = tempfile::Builder::new();
    let builder = builder.permissions(Permissions::from_mode(mode));
    let mut file = builder.tempfile_in(get_parent(path)).with_path("create", path)?;
    file.write_all(bytes).and_then(|()| file.as_file().sync_all()).with_path("write", path)?;
    file.persist(path).with_path("replace", path)?;
    sync_parent_directory(path)
}

/// Also creates its missing ancestors.
pub fn create_directory(path: &Path) -> Result<(), DeploymentError> {
    let is_missing = |ancestor: &&Path| !ancestor.as_os_str().is_empty() && !ancestor.exists();
    let missing = Vec::from_iter(path.ancestors().take_while(is_missing));
    fs::create_dir_all(path).with_path("create", path)?;
    missing.into_iter().try_for_each(sync_parent_directory)
}

/// Removes a file, or a directory with its contents, if it exists.
pub fn remove_path(path: &Path) -> Result<(), DeploymentError> {
    if !path.exists() {
        return Ok(());
    }
    let removed = if path.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) };
    removed.with_path("remove", path)?;
    sync_parent_directory(path)
}

pub fn get_parent(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

pub fn sync_parent_directory(path: &Path) -> Result<(), DeploymentError> {
    let parent = get_parent(path);
    File::open(parent).and_then(|directory| directory.sync_all()).with_path("sync", parent)
}
