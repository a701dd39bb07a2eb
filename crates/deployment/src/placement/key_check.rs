//! Refuses to publish a node's files that lack its current signing key.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::Duration;

use buttonwood_node::{MembershipUpdate, PushClient, PushScope};
use buttonwood_protocol::{NodeId, PublicKey, Registry};
use futures::future::join_all;

use crate::error::refuse_change;
use crate::files::get_parent;
use crate::{DeploymentError, NodeConfig, Operator, read_key_file};

const REPORT_TIMEOUT: Duration = Duration::from_secs(5);

/// A listed file that cannot be read here may exist only on the node's host.
fn may_list_key(config_path: &Path, key: PublicKey) -> Result<bool, DeploymentError> {
    Ok(NodeConfig::read(config_path)?.signing_key_files.iter().any(|file| {
        let secret = read_key_file(&get_parent(config_path).join(file)).ok();
        secret.is_none_or(|secret| secret.get_public_key() == key)
    }))
}

fn refuse_missing_key(node: NodeId, config_path: &Path, key: PublicKey) -> DeploymentError {
    refuse_change(format!(
        "the signing_key_files of {} lack the current key {key} of {node}; use the latest directory, \
         or add that key with `buttonwood add-key`",
        config_path.display()
    ))
}

impl Operator {
    /// Covers every bundle and `member_configs`. Files without the key are accepted only if the running
    /// nodes lack it too, as after a forced rotation, or if it is that of an unreachable checker
    /// without which the attestation threshold is met.
    pub(super) async fn check_signing_keys(
        &self,
        registry: &Registry,
        member_configs: impl IntoIterator<Item = (NodeId, PathBuf)>,
    ) -> Result<(), DeploymentError> {
        let nodes_without_key = self.list_nodes_without_key(registry, member_configs)?;
        let checkers_with_key = registry
            .iterate_active_checkers()
            .filter(|(_, key)| !nodes_without_key.contains_key(key));
        let is_threshold_met =
            checkers_with_key.count() >= usize::from(registry.get_attestation_threshold());
        for (key, nodes) in nodes_without_key {
            let (node, path) = &nodes[0];
            let reports = join_all(nodes.iter().map(|(node, _)| self.fetch_held_keys(*node))).await;
            let reports = Vec::from_iter(reports.into_iter().flatten());
            if reports.is_empty() && matches!(node, NodeId::Checker(_)) && is_threshold_met {
                continue;
            }
            if reports.is_empty() || reports.iter().any(|held_keys| held_keys.contains(&key)) {
                return Err(refuse_missing_key(*node, path, key));
            }
        }
        Ok(())
    }

    /// Fails if the files of one of `replaced_nodes` lack a current key that a running node holds. It
    /// succeeds if no aggregator replica answers, as after a disaster.
    pub async fn check_replacement_keys(
        &self,
        replaced_nodes: &[NodeId],
    ) -> Result<(), DeploymentError> {
        let Ok(registry) = self.find_running_registry().await? else { return Ok(()) };
        let nodes_without_key = self.list_nodes_without_key(&registry, [])?;
        let checks = nodes_without_key.iter().map(async |(key, nodes)| {
            let (node, path) = nodes.iter().find(|(node, _)| replaced_nodes.contains(node))?;
            let reports = join_all(nodes.iter().map(|(node, _)| self.fetch_held_keys(*node))).await;
            let is_held = reports.iter().flatten().any(|held_keys| held_keys.contains(key));
            is_held.then(|| refuse_missing_key(*node, path, *key))
        });
        join_all(checks).await.into_iter().flatten().next().map_or(Ok(()), Err)
    }

    /// Returns, by current key, the nodes whose configuration does not list it.
    fn list_nodes_without_key(
        &self,
        registry: &Registry,
        member_configs: impl IntoIterator<Item = (NodeId, PathBuf)>,
    ) -> Result<BTreeMap<PublicKey, Vec<(NodeId, PathBuf)>>, DeploymentError> {
        let mut nodes_without_key = BTreeMap::<PublicKey, Vec<(NodeId, PathBuf)>>::new();
        let nodes = self.deployment.map_nodes_to_hosts().into_keys();
        let configs = nodes.map(|node| (node, self.deployment.get_config_path(node)));
        for (node, path) in configs.chain(member_configs) {
            if let Some(key) = node.get_key_holder().and_then(|holder| registry.get_key(holder))
                && !may_list_key(&path, key)?
            {
                nodes_without_key.entry(key).or_default().push((node, path));
            }
        }
        Ok(nodes_without_key)
    }

    /// Returns `None` unless `node` runs with its current credential.
    pub(crate) async fn fetch_held_keys(&self, node: NodeId) -> Option<Vec<PublicKey>> {
        let client = PushClient::new(&self.endpoint, node);
        let push =
            client.push_update(MembershipUpdate::default(), PushScope::Changes, REPORT_TIMEOUT);
        push.await.ok()?.signing_keys.ok()
    }
}
