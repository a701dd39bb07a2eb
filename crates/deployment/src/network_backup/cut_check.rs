//! Checks that a deployment can return to the cut of a backup.

use buttonwood_protocol::{Checkpoint, GroupId, Registry, RegistryVersion, list_replicas};

use crate::backup::BackupError;
use crate::{Deployment, DeploymentError, LoadedNode};

/// Fails if `registry` gives the sequence of `cut` to a later key.
pub(super) fn check_cut_sequence(registry: &Registry, cut: &Checkpoint) -> Result<(), BackupError> {
    let (_, key_version) = registry.get_checkpoint_key(cut.sequence);
    if cut.registry_version < key_version {
        return Err(BackupError::Invalid(format!(
            "registry version {key_version} has voided its cut, checkpoint {}; use the backup \
                 of that recovery, or a later backup",
            cut.sequence
        )));
    }
    Ok(())
}

/// Fails if `cut_registry` forks from that of `deployment`, or an aggregator replica there lacks its key.
pub(super) fn check_cut_registry(
    deployment: &Deployment,
    cut_registry: &Registry,
) -> Result<(), BackupError> {
    let cut_entries = cut_registry.get_entries_after(RegistryVersion(0));
    if let Some(version) = deployment.read_registry()?.find_fork(cut_entries) {
        return Err(BackupError::Invalid(format!(
            "its registry version {version} differs from the deployment's, so one of the two is \
                 of a history that a recovery has voided"
        )));
    }
    // The deployment's registry may precede the rotation to this key.
    let (key, _) = cut_registry.get_aggregator_key();
    let paths = list_replicas(GroupId::Aggregator).map(|node| deployment.get_config_path(node));
    for path in paths.filter(|path| path.exists()) {
        let node = LoadedNode::load(&path).map_err(DeploymentError::from)?;
        if !node.signing_keys.iter().any(|held| held.get_public_key() == key) {
            return Err(BackupError::Invalid(format!(
                "the signing_key_files of {} lack aggregator key {key}, which signs its cut",
                path.display()
            )));
        }
    }
    Ok(())
}
