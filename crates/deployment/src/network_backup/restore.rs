//! Restores the replicas of one host from a network's backup.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;
use std::{fs, io};

use buttonwood_protocol::{GroupId, KeyHolder, NodeId};
use buttonwood_replication::{
    has_log_entries, has_running_replica_advanced, has_stopped_replica_advanced, list_cold_segments,
};
use buttonwood_runtime::Host;
use buttonwood_storage::{DataDirectory, StorageError};
use futures::{StreamExt, stream};
use tempfile::TempDir;
use tokio::time::Instant;

use super::NetworkBackup;
use super::cut_check::check_cut_sequence;
use super::manifest::{BackupFiles, MAX_CONCURRENT_RESTORES, get_group_path};
use super::source_file::SourceFile;
use crate::backup::{BackupError, ObjectDirectory, has_files, run_isolated};
use crate::error::IoContext;
use crate::files::{create_directory, get_parent};
use crate::layout::list_node_directories;
use crate::retry::retry_until;
use crate::{Deployment, DeploymentError, LoadedNode, layout};

/// A replica locks its directory before it listens.
const START_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RestoreOutcome {
    Restored,
    /// The replica has data of its own, or from an earlier run of the restore.
    Kept,
    /// Likewise, of an aggregator replica that has since resumed from the backup's cut.
    KeptAfterResumption,
    /// The replica has no data, and the backup has none for it.
    Missing,
}

/// Uploads from `objects` what the kept `directory` needs and the store lacks. Its later manifest
/// replaces the restored replicas' local history, so a missing object would be lost for the group.
async fn restore_kept_objects(
    node: &LoadedNode,
    directory: &DataDirectory,
    objects: ObjectDirectory,
) -> Result<(), BackupError> {
    let (host, path) = (node.attach_object_store(Host::real()), directory.get_path());
    if host.get_object_store().is_none() {
        return Ok(());
    }
    let segments =
        list_cold_segments(directory).await.map_err(io::Error::other).with_path("read", path)?;
    objects.restore_objects(&segments, host).await.map_err(|error| match error {
        BackupError::Invalid(cause) => BackupError::Exists(format!(
            "{} needs an object that the store lacks, and {cause}; put the store's contents back, \
             or move that directory away, and repeat the command",
            path.display()
        )),
        error => error,
    })
}

/// Returns whether the aggregator replica `node` has been given the key for another recovery.
fn has_next_key(node: &LoadedNode) -> bool {
    let used_keys = node.get_registry().list_keys(KeyHolder::Aggregator);
    node.signing_keys.last().is_some_and(|key| !used_keys.contains(&key.get_public_key()))
}

async fn ask_running_replica(
    node: &LoadedNode,
    last_log_index: Option<u64>,
) -> Result<bool, DeploymentError> {
    let endpoint = node.create_local_client(Host::real());
    let condition = format!("the running {} to say whether it has left the cut", node.config.node);
    let ask = || async {
        has_running_replica_advanced(&endpoint, last_log_index)
            .await
            .map_err(|error| error.to_string())
    };
    retry_until(Instant::now() + START_TIMEOUT, condition, ask).await
}

impl NetworkBackup {
    /// Restores each replica of `bundle` that has no data under `data_directory`. It can be
    /// repeated, and deletes no replica's data.
    pub async fn restore_bundle(
        &self,
        bundle: &Deployment,
        data_directory: &Path,
    ) -> Result<BTreeMap<NodeId, Result<RestoreOutcome, BackupError>>, BackupError> {
        check_cut_sequence(&bundle.read_registry()?, self.get_cut())?;
        let nodes = list_node_directories(&bundle.get_root().join(layout::NODES_DIRECTORY))?;
        // Other hosts need not have the aggregator's file, which holds the registry of the cut.
        if nodes.iter().any(|node| node.get_group() == Some(GroupId::Aggregator)) {
            create_directory(data_directory)?;
            let files = BackupFiles::new(&self.directory, bundle.get_network_id(), data_directory);
            self.verify_cut(&files, Some(bundle)).await?;
        }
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
        let (runtime, is_aggregator) =
            (tokio::runtime::Handle::current(), group == GroupId::Aggregator);
        run_isolated(async move || {
            let source = SourceFile::new(&target);
            // The aggregator's data determines the cut.
            let is_from_backup = hash.is_some_and(|hash| source.has_hash(&hash));
            let may_advance = is_aggregator && is_from_backup;
            let keep_data =
                |has_advanced: bool| match (!is_aggregator || is_from_backup, has_advanced) {
                    (true, false) => Ok(RestoreOutcome::Kept),
                    // This is a late restore of a chain, after `accept-loss`.
                    (true, true) if !has_next_key(&node) => Ok(RestoreOutcome::KeptAfterResumption),
                    _ => Err(BackupError::Exists(format!(
                        "{} was not restored from this backup or has made checkpoints since, so a \
                     recovery would return to another cut; to recover, stop every host, then move \
                     away that directory and each one that is from another backup",
                        target.display()
                    ))),
                };
            if has_files(&target) {
                let directory =
                    match DataDirectory::open(&Host::real(), &target, node.get_identity()) {
                        // The replica runs.
                        Err(StorageError::Locked { .. }) if !may_advance => {
                            return keep_data(false);
                        }
                        Err(StorageError::Locked { .. }) => {
                            // This thread's runtime has no sockets.
                            let (running, index) = (node.clone(), source.read_log_index());
                            let answer = runtime
                                .spawn(async move { ask_running_replica(&running, index).await });
                            return keep_data(answer.await.expect("the call does not panic")?);
                        }
                        result => result.map_err(io::Error::other).with_path("open", &target)?,
                    };
                if has_log_entries(&directory)
                    .await
                    .map_err(io::Error::other)
                    .with_path("read", &target)?
                {
                    let has_advanced = may_advance
                        && has_stopped_replica_advanced(&directory, source.read_log_index())
                            .await
                            .map_err(io::Error::other)
                            .with_path("read", &target)?;
                    let outcome = keep_data(has_advanced)?;
                    restore_kept_objects(&node, &directory, ObjectDirectory::new(&path, group))
                        .await?;
                    return Ok(outcome);
                }
                // The replica has only started on an empty disk. The rename removes it atomically.
                let removed = TempDir::with_prefix_in(".restore-", get_parent(&target));
                removed
                    .and_then(|removed| fs::rename(&target, &removed))
                    .with_path("remove", &target)?;
            }
            let Some(hash) = hash else { return Ok(RestoreOutcome::Missing) };
            source.write_pending(&hash)?;
            let summary = node.restore_backup(&path, Some(hash)).await?;
            source.commit_pending()?;
            if group == GroupId::Aggregator {
                source.write_log_index(summary.last_log_index)?;
            }
            Ok(RestoreOutcome::Restored)
        })
        .await
    }
}
