//! Pushes the registry and the node records to nodes, and collects their reports.

use std::collections::BTreeMap;
use std::time::Duration;

use buttonwood_node::{MembershipDigest, MembershipUpdate, NodeReport, PushScope, pull_membership};
use buttonwood_protocol::{ChainId, NodeId, SignedNodeRecord};
use buttonwood_transport::{Directory, RecordScope, TransportError};
use futures::future::join_all;
use futures::{StreamExt, stream};
use tokio::time::{Instant, sleep_until};

use super::RegistryAdmin;
use crate::error::refuse_change;
use crate::{Deployment, DeploymentError, Operator};

/// A node that takes longer pulls the change later.
const PUSH_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_CONCURRENT_PUSHES: usize = 512;
/// Between the pushes to two nodes. Each costs a handshake, and after a change two syncs.
const PUSH_SPACING: Duration = Duration::from_millis(2);
/// The pushes of one publication start within this time, and so closer together in a large network.
const MAX_PUSH_SPREAD: Duration = Duration::from_secs(2);
const GRADUAL_PUSH_SPACING: Duration = Duration::from_millis(10);
const MAX_GRADUAL_PUSH_SPREAD: Duration = Duration::from_secs(10);

pub struct Publication {
    pub updated_count: usize,
    /// With the cause. Each pulls the changes when it starts, or within two minutes of reaching an
    /// aggregator replica.
    pub unreached_nodes: BTreeMap<NodeId, String>,
}

/// Gives `call` a start time for each of `nodes`: one after each `spacing`, or sooner so that all are within
/// `max_spread`. It waits until then before a handshake or a change.
async fn call_nodes<F: Future>(
    nodes: Vec<NodeId>,
    (spacing, max_spread): (Duration, Duration),
    call: impl Fn(NodeId, Instant) -> F,
) -> BTreeMap<NodeId, F::Output> {
    let spacing = spacing.min(max_spread / nodes.len().max(1) as u32);
    let (started_at, call) = (Instant::now(), &call);
    let calls = stream::iter(nodes.into_iter().zip(0..))
        .map(|(node, index)| async move { (node, call(node, started_at + spacing * index).await) });
    calls.buffer_unordered(MAX_CONCURRENT_PUSHES).collect().await
}

/// Returns those of `records` that `node` holds.
fn select_records(records: &Directory, node: NodeId) -> MembershipUpdate {
    let mut node_records = Vec::new();
    let scope = RecordScope::from_node(node);
    records.visit_records_in(scope, |signed| node_records.push(signed.clone()));
    MembershipUpdate { node_records, ..MembershipUpdate::default() }
}

impl RegistryAdmin {
    /// For a change that revokes nothing, and adds no record to another chain's scope. The other chains'
    /// sequencers fetch it when a checkpoint names its version, and their followers pull it.
    pub async fn publish_to_hub_and_chain(&self, chain: ChainId) -> Publication {
        let mut nodes = self.list_all_nodes();
        nodes.retain(|node| RecordScope::Chain(chain).contains(*node));
        self.publish_to(nodes).await
    }

    /// Brings every reachable node up to date, and removes the records that a retired operator key
    /// has forged. A node whose records then differ from the operator's counts as unreached.
    pub async fn publish(&self) -> Publication {
        self.publish_to(self.list_all_nodes()).await
    }

    /// Updates one node after another, for a change that is not urgent. That spreads over time the
    /// verification and the sync that hundreds of new records cost each node.
    pub(crate) async fn publish_gradually(&self) {
        let pacing = (GRADUAL_PUSH_SPACING, MAX_GRADUAL_PUSH_SPREAD);
        call_nodes(self.list_all_nodes(), pacing, |node, time| self.update_node(node, time)).await;
    }

    /// As [`Self::publish`], without `excluded_nodes`, and also while the aggregator is down.
    pub async fn publish_records(
        deployment: &Deployment,
        excluded_nodes: &[NodeId],
    ) -> Result<Publication, DeploymentError> {
        let mut admin = Self::open_offline(deployment, PUSH_TIMEOUT)?;
        // Their records revoke the credentials of a replaced host.
        admin.withheld_replicas.retain(|node| !excluded_nodes.contains(node));
        let mut nodes = admin.list_all_nodes();
        nodes.retain(|node| !excluded_nodes.contains(node));
        Ok(admin.publish_to(nodes).await)
    }

    pub(super) fn list_gateways(&self) -> Vec<NodeId> {
        let nodes = self.list_all_nodes().into_iter();
        nodes.filter(|node| matches!(node, NodeId::Gateway(_))).collect()
    }

    pub(super) fn compute_digest(&self) -> MembershipDigest {
        MembershipDigest::compute(&self.registry, self.endpoint.get_directory())
    }

    pub(crate) async fn publish_to(&self, nodes: Vec<NodeId>) -> Publication {
        let reports = self.update_nodes(nodes).await;
        let node_count = reports.len();
        let failures = stream::iter(reports).map(|(node, report)| async move {
            match report {
                Ok(report) if self.has_published_records(node, &report.digest).await => None,
                Ok(_) => Some((node, "its node records differ from the operator's".to_owned())),
                Err(cause) => Some((node, cause)),
            }
        });
        let failures = failures.buffer_unordered(MAX_CONCURRENT_PUSHES).flat_map(stream::iter);
        let unreached_nodes: BTreeMap<_, _> = failures.collect().await;
        Publication { updated_count: node_count - unreached_nodes.len(), unreached_nodes }
    }

    fn remove_withheld_records(&self, mut records: Vec<SignedNodeRecord>) -> Vec<SignedNodeRecord> {
        records.retain(|signed| !self.withheld_replicas.contains(&signed.record.node));
        records
    }

    fn compute_expected_digest(&self, node: NodeId) -> MembershipDigest {
        MembershipDigest::compute_for_node(node, &self.registry, self.endpoint.get_directory())
    }

    /// Returns whether `node`, which has reported `digest`, has the operator's records, apart from
    /// those of withheld replicas.
    async fn has_published_records(&self, node: NodeId, digest: &MembershipDigest) -> bool {
        let expected = &self.compute_expected_digest(node);
        let is_equal = digest.has_same_records(expected);
        if is_equal || self.withheld_replicas.is_empty() {
            return is_equal;
        }
        let own =
            digest.build_update(node, &self.registry, self.endpoint.get_directory()).node_records;
        pull_membership(&self.endpoint, node, expected).await.is_ok_and(|pulled| {
            self.remove_withheld_records(pulled.node_records) == self.remove_withheld_records(own)
        })
    }

    /// Fails if a withheld replacement does not run. A rotation of the operator's key revokes the record
    /// of the old process, which may be its group's only third replica.
    pub(crate) async fn check_replacements_run(&self) -> Result<(), DeploymentError> {
        let operator = &Operator::new(&self.deployment)?;
        let probes = self.withheld_replicas.iter().map(|node| async move {
            operator.fetch_held_keys(*node).await.is_none().then_some(node)
        });
        match join_all(probes).await.into_iter().flatten().next() {
            Some(node) => Err(refuse_change(format!(
                "the replacement of {node} has not started, and the rotation would shut out its old \
                 process; let `buttonwood deploy controller` start it, or pass --force"
            ))),
            None => Ok(()),
        }
    }

    pub(super) async fn update_nodes(
        &self,
        nodes: Vec<NodeId>,
    ) -> BTreeMap<NodeId, Result<NodeReport, String>> {
        call_nodes(nodes, (PUSH_SPACING, MAX_PUSH_SPREAD), |node, time| {
            self.update_node(node, time)
        })
        .await
    }

    /// Sends each of `nodes` its part of `records`.
    pub(super) async fn push_to_nodes(
        &self,
        nodes: Vec<NodeId>,
        records: &Directory,
        scope: PushScope,
    ) -> BTreeMap<NodeId, Result<NodeReport, TransportError>> {
        let push = |node, start_time| async move {
            let client = self.push_connections.get_client(&self.endpoint, node, start_time).await;
            client.push_update(select_records(records, node), scope, PUSH_TIMEOUT).await
        };
        call_nodes(nodes, (PUSH_SPACING, MAX_PUSH_SPREAD), push).await
    }

    async fn update_node(&self, node: NodeId, start_time: Instant) -> Result<NodeReport, String> {
        let client = &self.push_connections.get_client(&self.endpoint, node, start_time).await;
        let push = |update, scope| async move {
            client.push_update(update, scope, PUSH_TIMEOUT).await.map_err(|error| error.to_string())
        };
        let mut report = push(MembershipUpdate::default(), PushScope::Changes).await?;
        let mut update =
            report.digest.build_update(node, &self.registry, self.endpoint.get_directory());
        update.node_records = self.remove_withheld_records(update.node_records);
        if update != MembershipUpdate::default() {
            sleep_until(start_time).await;
            report = push(update, PushScope::Changes).await?;
        }
        if self.registry.get_operator_key_index() > 0
            && !report.digest.has_same_records(&self.compute_expected_digest(node))
        {
            let node_records = self.deployment.list_records_in(RecordScope::from_node(node));
            let node_records = self.remove_withheld_records(node_records);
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
