//! Checks that a deployment can return to the cut of a backup.

use buttonwood_protocol::{GroupId, PublicKey, list_replicas};

use super::NetworkBackup;
use crate::backup::BackupError;
use crate::{Deployment, DeploymentError, LoadedNode};

impl NetworkBackup {
    /// Returns the aggregator key that signs the cut, unless the registry of `deployment` has voided it.
    pub(super) fn find_cut_key(&self, deployment: &Deployment) -> Result<PublicKey, BackupError> {
        let cut = self.get_cut();
        let (key, key_version) = deployment.read_registry()?.get_checkpoint_key(cut.sequence);
        if cut.registry_version < key_version {
            return Err(BackupError::Invalid(format!(
                "registry version {key_version} has voided its cut, checkpoint {}; use the backup \
                 of that recovery, or a later backup",
                cut.sequence
            )));
        }
        Ok(key)
    }

    /// Fails if the cut is void, or if an aggregator replica in `deployment` lacks the key that signs it.
    pub fn check_deployment(&self, deployment: &Deployment) -> Result<(), BackupError> {
        let key = self.find_cut_key(deployment)?;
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
}
