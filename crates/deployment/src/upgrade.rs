//! Finalizes a rolling upgrade: makes each group write the highest format version of this executable.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use buttonwood_protocol::{ChainId, CheckerId, GroupId, NodeId};
use buttonwood_replication::{
    AdminError, FormatVersions, fetch_format_versions, finalize_format_version,
};
use buttonwood_runtime::{FormatVersion, Host};
use futures::future::join_all;
use futures::stream::{self, StreamExt};
use tokio::time::Instant;

use crate::error::refuse_change;
use crate::files::{PUBLIC_MODE, is_file_present, replace_file};
use crate::operator::MAX_CONCURRENT_GROUPS;
use crate::retry::retry_until;
use crate::{
    ConfigError, ConfigErrorCode, DeploymentError, Operator, layout, list_replicas, read_text_file,
};

/// Returns the version whose finalization has begun in `root`. Fails if this executable lacks it, because its
/// commands would take the later data for damage: `assemble-backup` would then choose an older cut.
pub(crate) fn read_finalized_version(root: &Path) -> Result<FormatVersion, ConfigError> {
    let path = root.join(layout::FORMAT_VERSION_FILE);
    if !is_file_present(&path)? {
        return Ok(FormatVersion::MIN);
    }
    let version = read_text_file(&path)?.trim().parse().map(FormatVersion);
    let version =
        version.map_err(|error| ConfigError::new(ConfigErrorCode::Malformed, &path, error))?;
    let supported = Host::real().check_format_version(version);
    supported.map_err(|error| ConfigError::new(ConfigErrorCode::ForeignData, &path, error))?;
    Ok(version)
}

/// How far a set of nodes is from the highest format version of this executable.
pub struct UpgradeStatus {
    pub version: FormatVersion,
    /// Those whose executable lacks `version`, with the highest that it supports.
    pub outdated_nodes: BTreeMap<NodeId, FormatVersion>,
    /// With the cause.
    pub unreachable_nodes: BTreeMap<NodeId, String>,
    /// Those with a replica that has not reported that it has applied `version`.
    pub pending_groups: BTreeSet<GroupId>,
}

impl UpgradeStatus {
    fn check_executables(&self) -> Result<(), DeploymentError> {
        let Some((node, max)) = self.outdated_nodes.first_key_value() else { return Ok(()) };
        Err(refuse_change(format!(
            "{} nodes lack format version {}, such as {node}, whose executable supports {max}; \
             upgrade their hosts first",
            self.outdated_nodes.len(),
            self.version
        )))
    }
}

impl Operator {
    /// Lists the nodes that the operator upgrades. A replica in none of its bundles is a member's.
    pub fn list_upgraded_nodes(&self) -> Result<Vec<NodeId>, DeploymentError> {
        let (deployment, registry) = (&self.deployment, self.deployment.read_registry()?);
        let (mut nodes, hosts) = (deployment.list_nodes(), deployment.map_nodes_to_hosts());
        nodes.retain(|node| match *node {
            NodeId::Checker(id) => registry.get_checker_key(CheckerId(id)).is_some(),
            _ => node.get_chain().is_none() || hosts.is_empty() || hosts.contains_key(node),
        });
        Ok(nodes)
    }

    /// Lists the chains with a replica that the operator does not run, and that is outdated or unreachable.
    pub async fn list_lagging_members(&self) -> Result<BTreeSet<ChainId>, DeploymentError> {
        let own_nodes = BTreeSet::from_iter(self.list_upgraded_nodes()?);
        let nodes = self.deployment.list_records().into_iter().map(|signed| signed.record.node);
        let nodes = nodes.filter(|node| node.get_chain().is_some() && !own_nodes.contains(node));
        let status = self.fetch_upgrade_status(&Vec::from_iter(nodes)).await;
        let lagging = status.outdated_nodes.into_keys().chain(status.unreachable_nodes.into_keys());
        Ok(lagging.filter_map(NodeId::get_chain).collect())
    }

    pub async fn fetch_upgrade_status(&self, nodes: &[NodeId]) -> UpgradeStatus {
        let endpoint = self.get_endpoint();
        let version = endpoint.get_host().get_max_format_version();
        let retired = self.list_retired_replicas(nodes).await;
        let replies = stream::iter(Vec::from_iter(
            nodes.iter().copied().filter(|node| !retired.contains(node)),
        ))
        .map(async |node| (node, fetch_format_versions(endpoint, node).await))
        .buffer_unordered(MAX_CONCURRENT_GROUPS);
        let mut status = UpgradeStatus {
            version,
            outdated_nodes: BTreeMap::new(),
            unreachable_nodes: BTreeMap::new(),
            pending_groups: BTreeSet::new(),
        };
        for (node, reply) in replies.collect::<Vec<_>>().await {
            if !reply.as_ref().is_ok_and(|versions| versions.active >= Some(version)) {
                status.pending_groups.extend(node.get_group());
            }
            match reply {
                Ok(FormatVersions { max, .. }) if max >= version => {}
                Ok(FormatVersions { max, .. }) => _ = status.outdated_nodes.insert(node, max),
                Err(error) => _ = status.unreachable_nodes.insert(node, error.to_string()),
            }
        }
        status
    }

    /// Changes nothing unless each of `nodes` answers, and supports this executable's highest version. It then
    /// finalizes that in each group whose three replicas are among them. It can be interrupted and repeated.
    pub async fn finalize_upgrade(
        &self,
        nodes: &[NodeId],
        deadline: Instant,
    ) -> Result<UpgradeStatus, DeploymentError> {
        let status = retry_until(deadline, "the format version of every node", || async {
            let status = self.fetch_upgrade_status(nodes).await;
            match status.unreachable_nodes.values().next() {
                Some(cause) if status.outdated_nodes.is_empty() => Err(cause.clone()),
                _ => Ok(status),
            }
        });
        let mut status = status.await?;
        status.check_executables()?;
        self.record_finalized_version(status.version)?;
        let nodes = BTreeSet::from_iter(nodes);
        let is_owned = |group: &GroupId| list_replicas(*group).all(|node| nodes.contains(&node));
        let groups = Vec::from_iter(status.pending_groups.extract_if(.., is_owned));
        self.finalize_groups(&groups, status.version, deadline).await?;
        Ok(status)
    }

    fn record_finalized_version(&self, version: FormatVersion) -> Result<(), DeploymentError> {
        let root = self.deployment.get_root();
        if read_finalized_version(root)? >= version {
            return Ok(());
        }
        let path = root.join(layout::FORMAT_VERSION_FILE);
        replace_file(&path, format!("{version}\n").as_bytes(), PUBLIC_MODE)
    }

    /// Returns once all three replicas of each of `groups` have applied `version`. A group that fails delays no
    /// other, except the aggregator, which comes first.
    pub async fn finalize_groups(
        &self,
        groups: &[GroupId],
        version: FormatVersion,
        deadline: Instant,
    ) -> Result<(), DeploymentError> {
        if groups.contains(&GroupId::Aggregator) {
            self.finalize_group(GroupId::Aggregator, version, deadline).await?;
        }
        let chains = groups.iter().copied().filter(|group| *group != GroupId::Aggregator);
        let results = stream::iter(Vec::from_iter(chains))
            .map(|group| self.finalize_group(group, version, deadline))
            .buffer_unordered(MAX_CONCURRENT_GROUPS);
        results.collect::<Vec<_>>().await.into_iter().collect()
    }

    async fn finalize_group(
        &self,
        group: GroupId,
        version: FormatVersion,
        deadline: Instant,
    ) -> Result<(), DeploymentError> {
        let endpoint = self.get_endpoint();
        retry_until(deadline, format!("format version {version} in {group}"), || async {
            let calls =
                list_replicas(group).map(|node| finalize_format_version(endpoint, node, version));
            let errors = join_all(calls).await.into_iter().filter_map(Result::err);
            // A follower only says that it waits for its leader.
            let cause = errors.min_by_key(|error| matches!(error, AdminError::NotReady { .. }));
            cause.map_or(Ok(()), |error| Err(error.to_string()))
        })
        .await
    }
}
