//! Compares a deployment's node records with those of the running network.

use std::collections::{BTreeMap, BTreeSet};

use buttonwood_node::{MembershipDigest, pull_membership};
use buttonwood_protocol::{ChainId, GroupId, NodeId, NodeRecord, list_replicas};
use futures::future::join_all;

use crate::error::refuse_change;
use crate::placement::PlacementEditor;
use crate::{Deployment, DeploymentError, Operator, RegistryAdmin, raise_open_file_limit};

/// Exceeds the incarnations of one node that a later copy of the deployment is likely to have issued.
const INCARNATION_MARGIN: u64 = 1000;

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
        let records = match self.pull_unknown_records(sources, |node| nodes.contains(&node)).await?
        {
            Some(records) => {
                for record in records.values() {
                    self.endpoint
                        .get_directory()
                        .set_address_override(record.node, &record.address);
                }
                let replies =
                    self.pull_unknown_records(records.keys().copied().collect(), |_| false);
                if let (Some(_), Some(record)) = (replies.await?, records.values().next()) {
                    return Err(self.refuse_unknown_record(record));
                }
                Vec::from_iter(records.into_values())
            }
            None => {
                let records =
                    self.deployment.list_records().into_iter().map(|signed| signed.record);
                records.filter(|record| nodes.contains(&record.node)).collect()
            }
        };
        let key_index = self.deployment.read_registry()?.get_operator_key_index();
        let compute_floor =
            |record: &NodeRecord| record.compute_next_incarnation(key_index) + INCARNATION_MARGIN;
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
        let records = self.pull_unknown_records(sources, is_checked).await?.unwrap_or_default();
        records.values().next().map_or(Ok(()), |record| Err(self.refuse_unknown_record(record)))
    }

    /// Returns the latest of those records for each node, or `None` if none of `sources` answers.
    async fn pull_unknown_records(
        &self,
        sources: Vec<NodeId>,
        is_checked: impl Fn(NodeId) -> bool,
    ) -> Result<Option<BTreeMap<NodeId, NodeRecord>>, DeploymentError> {
        raise_open_file_limit();
        let (endpoint, registry) = (self.get_endpoint(), self.deployment.read_registry()?);
        let digest = MembershipDigest::compute(&registry, endpoint.get_directory());
        let pulls = sources.into_iter().map(|source| pull_membership(endpoint, source, &digest));
        let updates = Vec::from_iter(join_all(pulls).await.into_iter().flatten());
        let mut records = Vec::new();
        for signed in updates.iter().flat_map(|update| &update.node_records) {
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
        Ok((!updates.is_empty()).then(|| records.into_iter().collect()))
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

impl Deployment {
    /// Signs each record that is below its node's floor again, with that incarnation. No process may
    /// have used those records yet. Returns the changed deployment.
    pub fn raise_incarnations(
        self,
        floors: &BTreeMap<NodeId, u64>,
    ) -> Result<Self, DeploymentError> {
        if floors.is_empty() {
            return Ok(self);
        }
        let (deployment, _lock) = self.lock_and_reopen()?;
        let editor = PlacementEditor::open_existing(&deployment)?;
        let deployment = Self::open(deployment.get_root())?;
        let (key, _) = deployment.read_current_operator_key()?;
        let records = deployment.list_records().into_iter().filter_map(|signed| {
            let incarnation = signed.record.incarnation.max(*floors.get(&signed.record.node)?);
            Some(
                NodeRecord { incarnation, ..signed.record }.sign(deployment.get_network_id(), &key),
            )
        });
        deployment.insert_records(records.collect())?;
        editor.map_or(Ok(()), |mut editor| editor.renew_standbys())?;
        Ok(deployment)
    }
}

impl RegistryAdmin {
    /// Fails if the hub has a record that this directory lacks. A rotation of the operator's key would
    /// take it for a forgery, and shut its node out.
    pub async fn check_records_before_rotation(&self) -> Result<(), DeploymentError> {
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
