//! The marker of a network that is not initialized yet. It is valid only in the directory that was generated.
//!
//! Initializing empty disks a second time resets the network. An earlier copy of the deployment has the
//! same bytes as the original had, so only the file system's metadata can tell the two apart. A snapshot has
//! the same metadata too, so the marker also expires, and until then only the log archive shows that the
//! network has run.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use buttonwood_archiver::fetch_archive_status;
use buttonwood_protocol::{GroupId, NodeId, list_replicas};
use futures::future::try_join_all;
use tokio::time::Instant;

use crate::error::{IoContext, refuse_change};
use crate::files::{PUBLIC_MODE, create_file, get_parent};
use crate::retry::retry_until;
use crate::{Deployment, DeploymentError, Operator, layout};

/// An older marker may be in a snapshot, or in an original whose copy has initialized the network.
const MARKER_LIFETIME: Duration = Duration::from_secs(6 * 3_600);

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
        let written_at =
            fs::metadata(&path).and_then(|it| it.modified()).with_path("read", &path)?;
        let age = SystemTime::now().duration_since(written_at).unwrap_or_default();
        let (cause, other_directories) = if recorded
            != describe_inodes(&path).with_path("read", &path)?
        {
            let cause = "is a copy of a generated directory, or is from release 0.2.0 or earlier";
            (cause.to_owned(), "the directory that this one was copied from")
        } else if age > MARKER_LIFETIME {
            let hours = MARKER_LIFETIME.as_secs() / 3_600;
            (format!("was generated over {hours} hours ago"), "its earlier copies")
        } else {
            return Ok(());
        };
        Err(refuse_change(format!(
            "{} {cause}, so it cannot show that the network was never initialized, and a second \
             initialization would reset every balance; if the network has ever run, recover it from \
             a backup; otherwise pass --force, and delete {other_directories}",
            self.get_root().display()
        )))
    }
}

impl Operator {
    /// Fails if the aggregator's disks are empty although the log archive holds this network. It waits until the
    /// archiver has read its store: one that fails may hold the network.
    pub async fn check_archive_is_unused(&self, deadline: Instant) -> Result<(), DeploymentError> {
        if self.deployment.is_initialized() || self.deployment.get_record(NodeId::Archiver).is_err()
        {
            return Ok(());
        }
        let is_store_used = retry_until(deadline, "the archiver to read its store", || async {
            let status = fetch_archive_status(self.get_endpoint()).await;
            let status = status.map_err(|error| error.to_string())?;
            let cause = status.write_error.unwrap_or_else(|| "it is reading the store".to_owned());
            status.is_store_used.ok_or(cause)
        });
        if !is_store_used.await? {
            return Ok(());
        }
        // The archiver may have copied the groups of an interrupted initialization.
        let statuses = retry_until(deadline, "the aggregator's replicas", || {
            try_join_all(
                list_replicas(GroupId::Aggregator).map(|node| self.get_replica_status(node)),
            )
        });
        if statuses.await?.iter().any(|status| status.last_log_index.is_some()) {
            return Ok(());
        }
        Err(refuse_change(
            "the log archive shows that this network was initialized before, and a second \
             initialization would reset every balance; recover it with `buttonwood deploy \
             assemble-backup`",
        ))
    }
}
