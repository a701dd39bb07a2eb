//! Compares a deployment's node records with those of the running network.

use std::collections::BTreeSet;

use buttonwood_node::{MembershipDigest, pull_membership};
use buttonwood_protocol::{ChainId, GroupId, NodeId, NodeRecord, list_replicas};
use futures::future::join_all;

use crate::error::refuse_change;
use crate::{DeploymentError, Operator, RegistryAdmin, raise_open_file_limit};

impl Operator {
    /// Fails if a reachable node has a later or another record of one of `nodes`. A replacement would
    /// then get an incarnation that is in use. It succeeds if no node answers, as after a disaster.
    pub async fn check_records_are_current(&self, nodes: &[NodeId]) -> Result<(), DeploymentError> {
        let chains = BTreeSet::from_iter(nodes.iter().filter_map(|node| node.get_chain()));
        let mut sources = self.get_endpoint().get_directory().list_nodes();
        sources.retain(|source| {
            !nodes.contains(source)
                && source.get_chain().is_none_or(|chain| chains.contains(&chain))
        });
        self.compare_records(sources, |node| nodes.contains(&node)).await
    }

    /// Fails if one of `sources` has a record of a node for which `is_checked` holds, and the deployment
    /// has none or an earlier one.
    async fn compare_records(
        &self,
        sources: Vec<NodeId>,
        is_checked: impl Fn(NodeId) -> bool,
    ) -> Result<(), DeploymentError> {
        raise_open_file_limit();
        let (endpoint, registry) = (self.get_endpoint(), self.deployment.read_registry()?);
        let digest = MembershipDigest::compute(&registry, endpoint.get_directory());
        let pulls = sources.into_iter().map(|source| pull_membership(endpoint, source, &digest));
        for signed in join_all(pulls).await.iter().flatten().flat_map(|update| &update.node_records)
        {
            let NodeRecord { node, incarnation, .. } = signed.record;
            let own = self.deployment.get_record(node).ok().map(|own| own.record);
            if is_checked(node)
                && own
                    .is_none_or(|own| signed.record.fences_process(own.incarnation, own.credential))
                && signed.is_signed_by_current_key(&registry)
            {
                return Err(refuse_change(format!(
                    "the network has a record of {node} at {}, with incarnation {incarnation}, that {} \
                     lacks; it is an older or a second copy of the deployment",
                    signed.record.address,
                    self.deployment.get_root().display()
                )));
            }
        }
        Ok(())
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
