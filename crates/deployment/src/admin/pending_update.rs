//! Keeps an update whose command failed from committing after a later command.
//!
//! A signed update stays valid until its version is used. A command that changes the registry uses that
//! version, but one that finds its goal already met would leave the update free to reverse it.

use buttonwood_protocol::{KeyHolder, RegistryChange, RegistryUpdate};

use super::RegistryAdmin;
use crate::error::refuse_change;
use crate::files::{PUBLIC_MODE, is_file_present, replace_file};
use crate::{DeploymentError, read_text_file};

/// Holds the version of the last valid update that a command has sent, in decimal.
const SENT_VERSION_FILE: &str = "operator/last-sent-version";

impl RegistryAdmin {
    /// Must precede the sending of `update`.
    pub(super) fn save_sent_version(&self, update: &RegistryUpdate) -> Result<(), DeploymentError> {
        let rotation = update.change.get_rotation();
        let may_commit = matches!(rotation, Some((KeyHolder::Aggregator, _)))
            || self.check_change(&update.change).is_ok();
        if !may_commit {
            return Ok(());
        }
        let text = format!("{}\n", update.version.0);
        replace_file(&self.get_path(SENT_VERSION_FILE), text.as_bytes(), PUBLIC_MODE)
    }

    /// Returns whether an update has been sent whose version the known registry has not reached.
    pub(super) fn has_pending_update(&self) -> Result<bool, DeploymentError> {
        let path = self.get_path(SENT_VERSION_FILE);
        if !is_file_present(&path)? {
            return Ok(false);
        }
        let sent_version: u32 = read_text_file(&path)?.trim().parse().map_err(|error| {
            refuse_change(format!("{} is not a registry version: {error}", path.display()))
        })?;
        Ok(sent_version > self.registry.get_version().0)
    }

    /// Ends a command that has nothing to change. If an update may still be in flight, it commits one
    /// without effect under the same version, and fails if the other commits first.
    pub(super) async fn supersede_pending_update(&mut self) -> Result<(), DeploymentError> {
        if !self.has_pending_update()? {
            return Ok(());
        }
        let threshold = self.registry.get_attestation_threshold();
        self.submit_change(RegistryChange::SetAttestationThreshold { threshold }).await
    }
}
