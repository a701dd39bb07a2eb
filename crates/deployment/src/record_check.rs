//! Compares a deployment's node records with those of the running network.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use buttonwood_node::{MembershipDigest, PullError, pull_from_reachable_nodes};
use buttonwood_protocol::{ChainId, GroupId, NodeId, NodeRecord, list_replicas};
use buttonwood_transport::RecordScope;

use crate::error::refuse_change;
use crate::{DeploymentError, Operator, RegistryAdmin, raise_open_file_limit};

/// Exceeds the incarnations of one node that a later copy of the deployment is likely to have issued.
const INCARNATION_MARGIN: u64 = 1000;
/// 2026-01-01, as a Unix time.
const CLOCK_ORIGIN: Duration = Duration::from_secs(1_767_225_600);
/// An operator key signs only 1,000,000 incarnations of a node, so the interval cannot be much shorter.
const CLOCK_INTERVAL_SECONDS: u64 = 600;
/// Reached in 2043. Leaves incarnations for further replacements, whatever the clock shows.
const MAX_CLOCK_INTERVAL_COUNT: u64 = 900_000;

/// Returns an incarnation above those that another copy of the deployment is likely to have issued.
/// That copy may have added the margin too, so the result also increases with `now`.
fn compute_incarnation_floor(record: &NodeRecord, key_index: usize, now: SystemTime) -> u64 {
    let elapsed = now.duration_since(UNIX_EPOCH + CLOCK_ORIGIN).unwrap_or_default();
    let interval_count = (elapsed.as_secs() / CLOCK_INTERVAL_SECONDS).min(MAX_CLOCK_INTERVAL_COUNT);
    let key_floor =
        NodeRecord { incarnation: 0, ..record.clone() }.compute_next_incarnation(key_index);
    record.compute_next_incarnation(key_index).max(key_floor + interval_count) + INCARNATION_MARGIN
}

/// The records that running nodes hold and the deployment lacks.
struct UnknownRecords {
    /// The latest one of each node.
    records: BTreeMap<NodeId, NodeRecord>,
    /// The nodes that have answered.
    sources: Vec<NodeId>,
}

/// The error is retriable.
pub(crate) fn report_rate_limit(error: PullError) -> DeploymentError {
    let condition = "the registry and the node records of a running node".to_owned();
    DeploymentError::Timeout { condition, last_error: error.to_string() }
}

impl Operator {
    /// Fails if a reachable node has a later or another record of one of `nodes`. A replacement would
    /// then get an incarnation that is in use. It succeeds if no node answers, as after a disaster.
    pub async fn check_records_are_current(&self, nodes: &[NodeId]) -> Result<(), DeploymentError> {
        self.compare_records(self.list_record_sources(nodes), |node| nodes.contains(&node)).await
    }

    /// Returns the lowest safe incarnation for each of `nodes` whose record may be outdated. Fails if
    /// a process runs with a record of one of them that the deployment lacks.
    pub async fn find_incarnation_floors(
        &self,
        nodes: &[NodeId],
    ) -> Result<BTreeMap<NodeId, u64>, DeploymentError> {
        let sources = self.list_record_sources(nodes);
        let UnknownRecords { records, sources } =
            self.pull_unknown_records(sources, |node| nodes.contains(&node)).await?;
        for record in records.values() {
            self.endpoint.get_directory().set_address_override(record.node, &record.address);
        }
        let replies = self.pull_unknown_records(records.keys().copied().collect(), |_| false);
        if let Some(node) = replies.await?.sources.first() {
            return Err(self.refuse_unknown_record(&records[node]));
        }
        // The replicas of another chain cannot tell whether a record is current.
        let is_unconfirmed = |node: NodeId| {
            nodes.contains(&node)
                && !records.contains_key(&node)
                && !sources.iter().any(|source| RecordScope::from_node(*source).contains(node))
        };
        let own_records = self.deployment.list_records().into_iter().map(|signed| signed.record);
        let unconfirmed = own_records.filter(|record| is_unconfirmed(record.node));
        let records = Vec::from_iter(unconfirmed.chain(records.values().cloned()));
        let key_index = self.deployment.read_registry()?.get_operator_key_index();
        let now = SystemTime::now();
        let compute_floor = |record| compute_incarnation_floor(record, key_index, now);
        Ok(records.iter().map(|record| (record.node, compute_floor(record))).collect())
    }

    fn list_record_sources(&self, nodes: &[NodeId]) -> Vec<NodeId> {
        let chains = BTreeSet::from_iter(nodes.iter().filter_map(|node| node.get_chain()));
        let mut sources = self.get_endpoint().get_directory().list_nodes();
        sources.retain(|source| {
            !nodes.contains(source)
                && source.get_chain().is_none_or(|chain| chains.contains(&chain))
        });
        sources
    }

    /// Fails if one of `sources` has a record of a node for which `is_checked` holds, and the deployment
    /// has none or an earlier one.
    async fn compare_records(
        &self,
        sources: Vec<NodeId>,
        is_checked: impl Fn(NodeId) -> bool,
    ) -> Result<(), DeploymentError> {
        let records = self.pull_unknown_records(sources, is_checked).await?.records;
        records.values().next().map_or(Ok(()), |record| Err(self.refuse_unknown_record(record)))
    }

    async fn pull_unknown_records(
        &self,
        sources: Vec<NodeId>,
        is_checked: impl Fn(NodeId) -> bool,
    ) -> Result<UnknownRecords, DeploymentError> {
        raise_open_file_limit();
        let (endpoint, registry) = (self.get_endpoint(), self.deployment.read_registry()?);
        let digest = MembershipDigest::compute(&registry, endpoint.get_directory());
        let updates = pull_from_reachable_nodes(endpoint, sources, &digest).await;
        let updates = updates.map_err(report_rate_limit)?;
        let mut records = Vec::new();
        for signed in updates.values().flat_map(|update| &update.node_records) {
            let own = self.deployment.get_record(signed.record.node).ok().map(|own| own.record);
            if is_checked(signed.record.node)
                && own
                    .is_none_or(|own| signed.record.fences_process(own.incarnation, own.credential))
                && signed.is_signed_by_current_key(&registry)
            {
                records.push((signed.record.node, signed.record.clone()));
            }
        }
        records.sort_by_key(|(_, record)| record.incarnation);
        let (records, sources) = (records.into_iter().collect(), updates.into_keys().collect());
        Ok(UnknownRecords { records, sources })
    }

    fn refuse_unknown_record(&self, record: &NodeRecord) -> DeploymentError {
        let NodeRecord { node, incarnation, address, .. } = record;
        refuse_change(format!(
            "the network has a record of {node} at {address}, with incarnation {incarnation}, that {} \
             lacks; it is an older or a second copy of the deployment",
            self.deployment.get_root().display()
        ))
    }
}

impl RegistryAdmin {
    /// Fails if the hub has a record that this directory lacks. A rotation of the operator's key would
    /// take it for a forgery, and shut its node out. Also fails while a replacement is withheld.
    pub async fn check_records_before_rotation(&self) -> Result<(), DeploymentError> {
        self.check_replacements_run().await?;
        let mut sources = self.get_deployment().list_nodes();
        sources.retain(|source| source.get_chain().is_none());
        match Operator::new(self.get_deployment())?.compare_records(sources, |_| true).await {
            Err(DeploymentError::ChangeRefused(cause)) => Err(refuse_change(format!(
                "{cause}, or else pass --force to revoke forged records"
            ))),
            result => result,
        }
    }

    /// [`Operator::check_records_are_current`] for the replicas of `chain`.
    pub async fn check_replica_records(&self, chain: ChainId) -> Result<(), DeploymentError> {
        let replicas = Vec::from_iter(list_replicas(GroupId::Chain(chain)));
        Operator::new(self.get_deployment())?.check_records_are_current(&replicas).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::files::generate_key;

    #[test]
    fn the_incarnation_floor_increases_with_time_within_the_operator_keys_range() {
        let record = NodeRecord {
            node: NodeId::Checker(0),
            incarnation: 1,
            address: String::new(),
            public_address: None,
            credential: generate_key().get_public_key(),
        };
        for key_index in [0, 1] {
            let floors = [0, 1_800_000_000, 1_800_000_600, 100_000_000_000].map(|seconds| {
                compute_incarnation_floor(
                    &record,
                    key_index,
                    UNIX_EPOCH + Duration::from_secs(seconds),
                )
            });
            assert!(floors.is_sorted_by(|earlier, later| earlier < later), "{floors:?}");
            assert_eq!(floors[0], record.compute_next_incarnation(key_index) + INCARNATION_MARGIN);
            assert_eq!(floors[3] / 1_000_000, key_index as u64);
        }
    }
}
