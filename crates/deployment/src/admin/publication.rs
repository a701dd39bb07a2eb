//! Pushes the registry and the node records to nodes, and collects their reports.

use std::collections::BTreeMap;
use std::time::Duration;

use buttonwood_node::{MembershipDigest, MembershipUpdate, NodeReport, PushClient, PushScope};
use buttonwood_protocol::NodeId;
use futures::{StreamExt, stream};
use tokio::time::{Instant, sleep_until};

use super::RegistryAdmin;
use crate::{Deployment, DeploymentError};

/// A node that takes longer pulls the change later.
const PUSH_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_CONCURRENT_PUSHES: usize = 512;
/// Between the pushes to two nodes. Each costs a handshake, and after a change two syncs.
const PUSH_SPACING: Duration = Duration::from_millis(2);
const GRADUAL_PUSH_SPACING: Duration = Duration::from_millis(10);

pub struct Publication {
    pub updated_count: usize,
    /// With the cause. Each pulls the changes when it starts, or within two minutes of reaching an
    /// aggregator replica.
    pub unreached_nodes: BTreeMap<NodeId, String>,
}

impl RegistryAdmin {
    /// Brings every reachable node up to date, and removes the records that a retired operator key
    /// has forged. A node whose records then differ from the operator's counts as unreached.
    pub async fn publish(&self) -> Publication {
        self.publish_to(self.list_all_nodes()).await
    }

    /// Updates one node after another, for a change that is not urgent. That spreads over time the
    /// verification and the sync that hundreds of new records cost each node.
    pub(crate) async fn publish_gradually(&self) {
        self.update_nodes_with_spacing(self.list_all_nodes(), GRADUAL_PUSH_SPACING).await;
    }

    /// As [`Self::publish`], without `excluded_nodes`, and also while the aggregator is down.
    pub async fn publish_records(
        deployment: &Deployment,
        excluded_nodes: &[NodeId],
    ) -> Result<Publication, DeploymentError> {
        let admin = Self::open_offline(deployment, PUSH_TIMEOUT)?;
        let mut nodes = admin.list_all_nodes();
        nodes.retain(|node| !excluded_nodes.contains(node));
        Ok(admin.publish_to(nodes).await)
    }

    pub(super) fn compute_digest(&self) -> MembershipDigest {
        MembershipDigest::compute(&self.registry, self.endpoint.get_directory())
    }

    pub(crate) async fn publish_to(&self, nodes: Vec<NodeId>) -> Publication {
        let reports = self.update_nodes(nodes).await;
        let node_count = reports.len();
        let expected = self.compute_digest();
        let failures = reports.into_iter().filter_map(|(node, report)| match report {
            Ok(report) if report.digest.has_same_records(&expected) => None,
            Ok(_) => Some((node, "its node records differ from the operator's".to_owned())),
            Err(cause) => Some((node, cause)),
        });
        let unreached_nodes = BTreeMap::from_iter(failures);
        Publication { updated_count: node_count - unreached_nodes.len(), unreached_nodes }
    }

    pub(super) async fn update_nodes(
        &self,
        nodes: Vec<NodeId>,
    ) -> BTreeMap<NodeId, Result<NodeReport, String>> {
        self.update_nodes_with_spacing(nodes, PUSH_SPACING).await
    }

    async fn update_nodes_with_spacing(
        &self,
        nodes: Vec<NodeId>,
        spacing: Duration,
    ) -> BTreeMap<NodeId, Result<NodeReport, String>> {
        let started_at = Instant::now();
        let updates = stream::iter(nodes.into_iter().zip(0..)).map(|(node, index)| async move {
            sleep_until(started_at + spacing * index).await;
            (node, self.update_node(node).await)
        });
        updates.buffer_unordered(MAX_CONCURRENT_PUSHES).collect().await
    }

    async fn update_node(&self, node: NodeId) -> Result<NodeReport, String> {
        let client = &PushClient::new(&self.endpoint, node);
        let push = |update, scope| async move {
            client.push_update(update, scope, PUSH_TIMEOUT).await.map_err(|error| error.to_string())
        };
        let mut report = push(MembershipUpdate::default(), PushScope::Changes).await?;
        let update = report.digest.build_update(&self.registry, self.endpoint.get_directory());
        if update != MembershipUpdate::default() {
            report = push(update, PushScope::Changes).await?;
        }
        if self.registry.get_operator_key_index() > 0
            && !report.digest.has_same_records(&self.compute_digest())
        {
            let node_records = self.deployment.list_records();
            let update = MembershipUpdate { node_records, ..MembershipUpdate::default() };
            report = push(update, PushScope::AllRecords).await?;
        }
        match report.digest.registry_version {
            version if version < self.registry.get_version() => {
                Err(format!("it stays at registry version {version}"))
            }
            version
                if version == self.registry.get_version()
                    && !report.digest.is_prefix_of(&self.registry) =>
            {
                Err("its registry differs from the operator's".to_owned())
            }
            _ => Ok(report),
        }
    }
}
