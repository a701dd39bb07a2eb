//! Accepts the loss of all that followed the last checkpoint of a restored aggregator.

use std::collections::BTreeSet;
use std::time::Duration;

use buttonwood_messages::Call;
use buttonwood_messages::aggregator::{
    AggregatorError, AggregatorReply, AggregatorRequest, UpdateRegistry,
};
use buttonwood_messages::chain::{
    ChainReply, ChainService, ClientId, ClientRequest, GetReplicaStatus,
};
use buttonwood_messages::recovery::{
    AcceptLoss, AcceptedLoss, DeclareLoss, GetRecoveryStatus, Halt, RecoveryStatus,
};
use buttonwood_node::{AggregatorCallError, AggregatorClient, pull_registry_entries};
use buttonwood_protocol::{
    ChainId, GroupId, Height, KeyHolder, NodeId, PublicKey, RegistryChange, list_replicas,
};
use buttonwood_transport::RpcClient;
use futures::future::select_ok;
use futures::{StreamExt, stream};
use tokio::time::{Instant, sleep};

use super::RegistryAdmin;
use crate::error::refuse_change;
use crate::retry::retry_until;
use crate::{Deployment, DeploymentError};

const STATUS_TIMEOUT: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(250);
const MAX_CONCURRENT_CHAINS: usize = 64;

impl RegistryAdmin {
    /// Applies the registry entries that the aggregator has lost, and then retires its key for `key`,
    /// which voids every later checkpoint. With `is_forced` it neither waits for the operator's
    /// chains to reach the cut, nor for the third aggregator replica.
    pub async fn accept_loss(
        deployment: &Deployment,
        timeout: Duration,
        key: PublicKey,
        is_forced: bool,
    ) -> Result<(Self, AcceptedLoss), DeploymentError> {
        let mut admin = Self::open_offline(deployment, timeout)?;
        admin.fetch_registry().await?;
        if admin.aggregator_version < admin.registry.get_version() {
            // Disks that were copied back without `restore` carry no mark.
            admin.call_aggregator("the aggregator to halt", DeclareLoss).await?;
        }
        let mut status = admin.fetch_recovery_status().await?;
        if status.halt.is_some() {
            if !is_forced {
                admin.wait_until_chains_reach(&status.certified_heights).await?;
            }
            admin.collect_registry_entries().await?;
            admin.check_next_key(KeyHolder::Aggregator, key, is_forced).await?;
            admin.reapply_registry_entries().await?;
            let update = admin.sign_change(RegistryChange::RotateAggregatorKey { key })?;
            admin.call_aggregator("the acceptance of the loss", AcceptLoss { update }).await?;
            admin.fetch_registry().await?;
            status = admin.fetch_recovery_status().await?;
        }
        let current_key = admin.registry.get_aggregator_key();
        match status.last_loss.filter(|loss| (key, loss.registry_version) == current_key) {
            Some(loss) => Ok((admin, loss)),
            None => {
                Err(refuse_change("the aggregator is not halted, so there is no loss to accept"))
            }
        }
    }

    /// A command that finds its goal in the operator's registry does nothing, so that registry must
    /// be the aggregator's.
    pub(super) fn check_aggregator_is_current(&self) -> Result<(), DeploymentError> {
        let (found, expected) = (self.aggregator_version, self.registry.get_version());
        if found < expected {
            return Err(refuse_change(format!(
                "the aggregator has lost data: it is at registry version {found}, but had reached \
                 version {expected}; put its later disks back, or run `buttonwood operator accept-loss`"
            )));
        }
        Ok(())
    }

    /// The lost history may have used the next version, even if the operator's files do not show it.
    pub(super) async fn check_aggregator_is_not_restored(&self) -> Result<(), DeploymentError> {
        match self.fetch_recovery_status().await?.halt {
            Some(halt @ Halt::Restored) => Err(refuse_change(halt)),
            _ => Ok(()),
        }
    }

    /// Retries `call` until the aggregator answers or refuses it.
    pub(crate) async fn call_aggregator<C: Call<AggregatorRequest, AggregatorReply> + Clone>(
        &self,
        condition: &str,
        call: C,
    ) -> Result<C::Output, DeploymentError> {
        let aggregator = AggregatorClient::new(&self.endpoint);
        let outcome = retry_until(self.compute_deadline(), condition, || async {
            match aggregator.call(call.clone()).await {
                Err(AggregatorCallError::Refused(AggregatorError::InvalidRequest(cause))) => {
                    Ok(Err(cause))
                }
                result => result.map(Ok).map_err(|error| error.to_string()),
            }
        });
        outcome.await?.map_err(refuse_change)
    }

    async fn fetch_recovery_status(&self) -> Result<RecoveryStatus, DeploymentError> {
        self.call_aggregator("the aggregator's status", GetRecoveryStatus).await
    }

    /// No earlier cut can be restored after an acceptance, so a chain that lacks this one would stay
    /// halted for good.
    async fn wait_until_chains_reach(&self, heights: &[Height]) -> Result<(), DeploymentError> {
        let chains = self.deployment.list_nodes().into_iter().filter_map(NodeId::get_chain);
        let chains = chains.filter_map(|chain| Some((chain, *heights.get(chain.0 as usize)?)));
        let (mut pending, deadline) = (BTreeSet::from_iter(chains), self.compute_deadline());
        loop {
            let checks = stream::iter(pending).map(async |(chain, height)| {
                (!self.has_reached(chain, height).await).then_some((chain, height))
            });
            pending = checks
                .buffer_unordered(MAX_CONCURRENT_CHAINS)
                .flat_map(stream::iter)
                .collect()
                .await;
            if pending.is_empty() {
                return Ok(());
            }
            if Instant::now() >= deadline {
                let chains = Vec::from_iter(pending.iter().map(|(chain, _)| chain.to_string()));
                return Err(DeploymentError::Timeout {
                    condition: "every chain to reach the aggregator's cut".to_owned(),
                    last_error: format!(
                        "no running replica of chains {} holds it; restore them, or restore all three \
                         aggregator replicas from the backup that they came from; --force accepts the \
                         loss and leaves them halted",
                        chains.join(", ")
                    ),
                });
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    async fn has_reached(&self, chain: ChainId, height: Height) -> bool {
        let request = &ClientRequest { client: ClientId(0), request: GetReplicaStatus.into() };
        let checks = list_replicas(GroupId::Chain(chain)).map(async |replica| {
            match RpcClient::<ChainService>::new(&self.endpoint, replica)
                .call(request, STATUS_TIMEOUT)
                .await
            {
                Ok(Ok(ChainReply::GetReplicaStatus(status)))
                    if status.committed_height >= height =>
                {
                    Ok(())
                }
                _ => Err(()),
            }
        });
        select_ok(checks.map(Box::pin)).await.is_ok()
    }

    /// Adds the entries that surviving nodes know, in case the operator's files were restored too.
    /// The operator has signed each, so no node can invent one.
    async fn collect_registry_entries(&mut self) -> Result<(), DeploymentError> {
        for (node, report) in self.update_nodes(self.list_all_nodes()).await {
            if report
                .is_ok_and(|report| report.digest.registry_version > self.registry.get_version())
            {
                let entries =
                    pull_registry_entries(&self.endpoint, node, &self.compute_digest()).await;
                // A member may report any version, and must not be able to block the recovery.
                _ = self.registry.apply_later_entries(&entries.unwrap_or_default());
            }
        }
        self.deployment.write_registry(&self.registry)
    }

    async fn reapply_registry_entries(&self) -> Result<(), DeploymentError> {
        let (cut_version, (_, key_version)) =
            (self.aggregator_version, self.registry.get_aggregator_key());
        if cut_version < key_version {
            return Err(refuse_change(format!(
                "the aggregator is at registry version {cut_version}, before version {key_version} \
                 rotated its key and pinned later checkpoints; restore a later backup"
            )));
        }
        for entry in self.registry.get_entries_after(cut_version) {
            let call = UpdateRegistry { update: entry.update.clone() };
            self.call_aggregator("the registry update", call).await?;
        }
        Ok(())
    }
}
