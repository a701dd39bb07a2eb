//! Rotates the key of a chain, a checker or the aggregator, once its nodes hold the new one.

use std::collections::BTreeMap;

use buttonwood_node::PushScope;
use buttonwood_protocol::{
    GroupId, KeyHolder, NodeId, PublicKey, REPLICA_COUNT, RegistryChange, RegistryVersion,
};
use buttonwood_transport::Directory;

use super::RegistryAdmin;
use crate::DeploymentError;
use crate::error::refuse_change;
use crate::retry::retry_until;
use crate::signing_keys::find_key_holder;

pub(super) fn join_failures(failures: &BTreeMap<NodeId, String>) -> String {
    Vec::from_iter(failures.iter().map(|(node, cause)| format!("{node}: {cause}"))).join("; ")
}

impl RegistryAdmin {
    /// With `is_forced`, nodes of `holder` may lack `key` as long as the other chains keep settling.
    ///
    /// # Panics
    /// If `holder` is the operator.
    pub async fn rotate_key(
        &mut self,
        holder: KeyHolder,
        key: PublicKey,
        is_forced: bool,
    ) -> Result<(), DeploymentError> {
        assert_ne!(holder, KeyHolder::Operator, "`rotate_operator_key` rotates that key");
        if self.registry.get_key(holder) == Some(key) {
            return Ok(());
        }
        let change = RegistryChange::new_rotation(holder, key);
        if holder != KeyHolder::Aggregator {
            self.check_change(&change)?;
        }
        self.check_next_key(holder, key, is_forced).await?;
        if holder == KeyHolder::Aggregator {
            self.announce_rotation(is_forced).await?;
        }
        self.submit_change(change).await
    }

    /// Tells a majority of the gateways that the next version retires the aggregator's key. With
    /// `is_forced`, it tries only once.
    async fn announce_rotation(&self, is_forced: bool) -> Result<(), DeploymentError> {
        let (gateways, no_records) = (self.list_gateways(), &Directory::new(Vec::new()));
        let next_version = RegistryVersion(self.registry.get_version().0.saturating_add(1));
        let scope = PushScope::RotationNotice(next_version);
        let announce = || async {
            let reports = self.push_to_nodes(gateways.clone(), no_records, scope).await;
            let failures =
                reports.into_iter().filter_map(|(node, it)| Some((node, it.err()?.to_string())));
            let failures = BTreeMap::from_iter(failures);
            if is_forced || failures.is_empty() || 2 * failures.len() < gateways.len() {
                return Ok(());
            }
            Err(format!("start or replace them, or pass --force; {}", join_failures(&failures)))
        };
        retry_until(self.compute_deadline(), "a majority of the gateways", announce).await
    }

    pub(super) async fn check_next_key(
        &self,
        holder: KeyHolder,
        key: PublicKey,
        is_forced: bool,
    ) -> Result<(), DeploymentError> {
        self.check_key_is_unused(key)?;
        let mut nodes = self.list_all_nodes();
        nodes.retain(|node| node.get_key_holder() == Some(holder));
        let failures =
            self.find_missing_keys(nodes.iter().map(|node| (*node, key)).collect()).await;
        let cause = join_failures(&failures);
        match holder {
            _ if failures.is_empty() => {}
            KeyHolder::Aggregator if failures.len() > usize::from(REPLICA_COUNT / 2) => {
                return Err(refuse_change(format!(
                    "a majority of {} must hold key {key}; {cause}",
                    GroupId::Aggregator
                )));
            }
            _ if !is_forced => {
                return Err(refuse_change(format!(
                    "every node of {holder} must hold key {key} first, unless the rotation is \
                     forced; {cause}"
                )));
            }
            KeyHolder::Checker(checker) => self.check_checker_is_spare(checker).await?,
            _ => {}
        }
        Ok(())
    }

    /// A revoked key must stay revoked, and no two parties share one.
    pub(super) fn check_key_is_unused(&self, key: PublicKey) -> Result<(), DeploymentError> {
        match find_key_holder(&self.registry, key) {
            Some(holder) => Err(refuse_change(format!("key {key} is or was the key of {holder}"))),
            None => Ok(()),
        }
    }

    /// Returns, with the cause, the nodes that do not confirm that their files hold their key.
    pub(super) async fn find_missing_keys(
        &self,
        keys: BTreeMap<NodeId, PublicKey>,
    ) -> BTreeMap<NodeId, String> {
        let reports = self.update_nodes(keys.keys().copied().collect()).await;
        let failures = reports.into_iter().filter_map(|(node, report)| {
            match report.and_then(|report| report.signing_keys) {
                Ok(held_keys) if held_keys.contains(&keys[&node]) => None,
                Ok(_) => Some((node, "its signing_key_files lack the key".to_owned())),
                Err(cause) => Some((node, cause)),
            }
        });
        failures.collect()
    }
}
