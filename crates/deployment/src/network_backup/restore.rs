//! Restores the replicas of one host from a network's backup.

use std::collections::BTreeMap;
use std::path::Path;
use std::{fs, io};

use buttonwood_protocol::{GroupId, NodeId};
use buttonwood_replication::has_log_entries;
use buttonwood_runtime::Host;
use buttonwood_storage::{DataDirectory, StorageError};
use futures::{StreamExt, stream};
use tempfile::TempDir;

use super::NetworkBackup;
use super::manifest::{MAX_CONCURRENT_RESTORES, get_group_path};
use crate::backup::{BackupError, has_files, run_isolated};
use crate::error::IoContext;
use crate::files::get_parent;
use crate::layout::list_node_directories;
use crate::{Deployment, DeploymentError, LoadedNode, layout};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RestoreOutcome {
    Restored,
    /// The replica has data of its own, or from an earlier run of the restore.
    Kept,
    /// The replica has no data, and the backup has none for it.
    Missing,
}

impl NetworkBackup {
    /// Restores each replica of `bundle` that has no data under `data_directory`. It can be
    /// repeated, and deletes no replica's data.
    pub async fn restore_bundle(
        &self,
        bundle: &Deployment,
        data_directory: &Path,
    ) -> Result<BTreeMap<NodeId, Result<RestoreOutcome, BackupError>>, BackupError> {
        let (_, key_version) = bundle.read_registry()?.get_aggregator_key();
        let cut_version = self.manifest.cut.registry_version;
        if cut_version < key_version {
            return Err(BackupError::Invalid(format!(
                "its cut is at registry version {cut_version}, before version {key_version} rotated \
                 the aggregator's key and pinned later checkpoints; use a later backup"
            )));
        }
        let nodes = list_node_directories(&bundle.get_root().join(layout::NODES_DIRECTORY))?;
        let replicas = nodes.into_iter().filter_map(|node| Some((node, node.get_group()?)));
        let restores = stream::iter(replicas).map(async |(node, group)| {
            let state_directory = Some(data_directory.join(node.to_string()));
            let result =
                match LoadedNode::load_with_state(&bundle.get_config_path(node), state_directory) {
                    Ok(loaded) => self.restore_replica(loaded, group).await,
                    Err(error) => Err(DeploymentError::from(error).into()),
                };
            (node, result)
        });
        Ok(restores.buffer_unordered(MAX_CONCURRENT_RESTORES).collect().await)
    }

    async fn restore_replica(
        &self,
        node: LoadedNode,
        group: GroupId,
    ) -> Result<RestoreOutcome, BackupError> {
        let (path, target) = (get_group_path(&self.directory, group), node.get_data_path()?);
        let hash = self.manifest.file_hashes.get(&group).copied();
        run_isolated(async move || {
            if has_files(&target) {
                let directory =
                    match DataDirectory::open(&Host::real(), &target, node.get_identity()) {
                        // The replica runs.
                        Err(StorageError::Locked { .. }) => return Ok(RestoreOutcome::Kept),
                        result => result.map_err(io::Error::other).with_path("open", &target)?,
                    };
                if has_log_entries(&directory)
                    .await
                    .map_err(io::Error::other)
                    .with_path("read", &target)?
                {
                    return Ok(RestoreOutcome::Kept);
                }
                // The replica has only started on an empty disk. The rename removes it atomically.
                let removed = TempDir::with_prefix_in(".restore-", get_parent(&target));
                removed
                    .and_then(|removed| fs::rename(&target, &removed))
                    .with_path("remove", &target)?;
            }
            if hash.is_none() {
                return Ok(RestoreOutcome::Missing);
            }
            node.restore_backup(&path, hash).await.map(|_| RestoreOutcome::Restored)
        })
        .await
    }
}
