//! Backs up one running replica with its own credential, and restores one data directory.

use std::fs;
use std::path::{Path, PathBuf};

use buttonwood_protocol::Hash;
use buttonwood_replication::RESTORE_MARKER_FILE;
use buttonwood_runtime::Host;
use buttonwood_storage::{DataDirectory, DirectoryIdentity};

use super::file::{UnpackedBackup, copy_replica, run_isolated, unpack_backup};
use super::{BackupError, BackupSummary};
use crate::error::IoContext;
use crate::files::{create_directory, get_parent, sync_parent_directory};
use crate::{DeploymentError, LoadedNode};

pub fn has_files(directory: &Path) -> bool {
    fs::read_dir(directory).is_ok_and(|mut entries| entries.next().is_some())
}

/// A move's copy is no rollback: it starts only after both peers have synced all that it lacks.
pub fn remove_restore_marker(directory: &DataDirectory) -> Result<(), DeploymentError> {
    let (file_system, path) =
        (directory.get_host().get_file_system(), directory.get_path().join(RESTORE_MARKER_FILE));
    let result = file_system.remove(&path).and_then(|()| file_system.sync_parent_directory(&path));
    result.with_path("remove", &path)
}

impl LoadedNode {
    pub fn get_identity(&self) -> DirectoryIdentity {
        DirectoryIdentity { network: self.config.network, node: self.config.node }
    }

    pub fn get_data_path(&self) -> Result<PathBuf, BackupError> {
        let path = self.config.data_directory.as_ref();
        Ok(self.resolve_state_path(path.ok_or(BackupError::NotReplica(self.config.node))?))
    }

    /// Copies the running replica to a new file, which gets the name `path` only once a trial
    /// restore of it has succeeded.
    pub async fn write_backup(&self, path: &Path) -> Result<BackupSummary, BackupError> {
        if path.exists() {
            return Err(BackupError::Exists(format!("{} exists already", path.display())));
        }
        let endpoint = self.create_local_client(Host::real());
        let file =
            copy_replica(&endpoint, self.config.node, path, None, async |_| Ok(0)).await?.file;
        let (file_path, identity) = (file.path().to_owned(), self.get_identity());
        let unpack =
            async move || unpack_backup(&file_path, identity, get_parent(&file_path)).await;
        let trial = run_isolated(unpack).await?;
        trial.objects.copy_objects(&trial.cold_segments, None, &endpoint, self.config.node).await?;
        endpoint.close().await;
        file.persist_noclobber(path).with_path("create", path)?;
        sync_parent_directory(path)?;
        Ok(trial.summary)
    }

    /// Creates the data directory from the same replica, which still runs on another machine.
    pub async fn copy_running_replica(self) -> Result<(), BackupError> {
        let target = self.get_data_path()?;
        create_directory(get_parent(&target))?;
        let endpoint = self.create_client(Host::real());
        let file =
            copy_replica(&endpoint, self.config.node, &target, None, async |_| Ok(0)).await?.file;
        endpoint.close().await;
        // The objects stay where they are.
        run_isolated(async move || {
            let unpacked = self.unpack_beside(file.path(), &target).await?;
            remove_restore_marker(&unpacked.data_directory)?;
            install_backup(unpacked, &target).map(drop)
        })
        .await
    }

    /// Creates the replica's data directory, which must be absent or empty, from a backup of any
    /// replica of its group, and uploads the objects that the replica's store lacks. A failure leaves the
    /// directory as it was. It blocks its runtime.
    pub async fn restore_backup(
        &self,
        path: &Path,
        expected_hash: Option<Hash>,
    ) -> Result<BackupSummary, BackupError> {
        let target = self.get_data_path()?;
        let unpacked = self.unpack_beside(path, &target).await?;
        unpacked.summary.check_hash(expected_hash)?;
        // First, because the replica frees its copies as it replays the log.
        let host = self.attach_object_store(Host::real());
        unpacked.objects.restore_objects(&unpacked.cold_segments, host).await?;
        install_backup(unpacked, &target)
    }

    async fn unpack_beside(
        &self,
        path: &Path,
        target: &Path,
    ) -> Result<UnpackedBackup, BackupError> {
        if has_files(target) {
            return Err(BackupError::Exists(format!(
                "the data directory {} is not empty; stop the node and move the directory away",
                target.display()
            )));
        }
        create_directory(get_parent(target))?;
        unpack_backup(path, self.get_identity(), get_parent(target)).await
    }
}

fn install_backup(
    mut unpacked: UnpackedBackup,
    target: &Path,
) -> Result<BackupSummary, BackupError> {
    drop(unpacked.data_directory);
    // This fails if the node has started meanwhile: it replaces only an empty directory.
    fs::rename(unpacked.temporary_directory.path(), target).with_path("create", target)?;
    unpacked.temporary_directory.disable_cleanup(true);
    sync_parent_directory(target)?;
    Ok(unpacked.summary)
}
