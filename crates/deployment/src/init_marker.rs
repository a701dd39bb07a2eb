//! The marker of a network that is not initialized yet. It is valid only in the directory that was generated.
//!
//! Initializing empty disks a second time resets the network. An earlier copy of the deployment has the
//! same bytes as the original had, so only the file system's metadata can tell the two apart.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::UNIX_EPOCH;

use crate::error::{IoContext, refuse_change};
use crate::files::{PUBLIC_MODE, create_file, get_parent};
use crate::{Deployment, DeploymentError, layout};

/// Returns the inode number and creation time of `marker`, and of its directory, which a hard link lacks.
fn describe_inodes(marker: &Path) -> io::Result<String> {
    let describe_inode = |path: &Path| {
        let metadata = fs::metadata(path)?;
        let created = metadata.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
        Ok(format!("{} {}\n", metadata.ino(), created.unwrap_or_default().as_nanos()))
    };
    [marker, get_parent(marker)].into_iter().map(describe_inode).collect()
}

pub(crate) fn create_init_marker(root: &Path) -> Result<(), DeploymentError> {
    let path = root.join(layout::UNINITIALIZED_MARKER);
    create_file(&path, &[], PUBLIC_MODE)?;
    let write_inodes = |mut file: File| {
        file.write_all(describe_inodes(&path)?.as_bytes())?;
        file.sync_all()
    };
    File::options().write(true).open(&path).and_then(write_inodes).with_path("write", &path)
}

impl Deployment {
    /// Fails if this directory may be a copy from before the network's initialization.
    pub fn check_is_not_early_copy(&self) -> Result<(), DeploymentError> {
        if self.is_initialized() {
            return Ok(());
        }
        let path = self.get_root().join(layout::UNINITIALIZED_MARKER);
        let recorded = fs::read_to_string(&path).with_path("read", &path)?;
        if recorded == describe_inodes(&path).with_path("read", &path)? {
            return Ok(());
        }
        Err(refuse_change(format!(
            "{} is a copy of a generated directory, or is from release 0.2.0 or earlier, so it cannot \
             show that the network was never initialized, and a second initialization would reset \
             every balance; if the network has ever run, recover it from a backup; otherwise pass \
             --force, and delete the directory that this one was copied from",
            self.get_root().display()
        )))
    }
}
