//! Accepts the loss of all that followed the last checkpoint of a restored aggregator.

use std::collections::BTreeSet;
use std::time::Duration;

use buttonwood_messages::Call;
use buttonwood_messages::aggregator::{
    AggregatorError, AggregatorReply, AggregatorRequest, UpdateRegistry,
};
use buttonwood_messages::chain::{
    ChainReply, ChainRequest, ChainService, ClientId, ClientRequest, GetReplicaStatus,
    ReplicaStatus,
};
use buttonwood_messages::recovery::{
    AcceptLoss, AcceptedLoss, DeclareLoss, GetRecoveryStatus, GetStartVersion,
    HISTORY_LEASE_DURATION, Halt, RecoveryStatus,
};
use buttonwood_node::{AggregatorCallError, AggregatorClient, PushScope, pull_registry_entries};
use buttonwood_protocol::{
    ChainId, GroupId, Height, KeyHolder, NodeId, PublicKey, RegistryChange, RegistryVersion,
    list_replicas,
};
use buttonwood_transport::{Directory, Refusal, RpcClient, TransportError};
use futures::future::select_ok;
use futures::{StreamExt, stream};
use tokio::time::{Instant, sleep};

use super::{Publication, RegistryAdmin};
use crate::error::refuse_change;
use crate::retry::retry_until;
use crate::{Deployment, DeploymentError};

const STATUS_TIMEOUT: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(250);
const MAX_CONCURRENT_CHAINS: usize = 64;

impl RegistryAdmin {
    /// Applies the registry entries that the aggregator has lost, and then retires its key for `key`,
    /// which voids every later checkpoint, and waits until the operator's chains are at the cut. With
    /// `is_forced` it neither waits for chains that lack the cut, nor for the third aggregator replica.
    pub async fn accept_loss(
        deployment: &Deployment,
        timeout: Duration,
        key: PublicKey,
        is_forced: bool,
    ) -> Result<(AcceptedLoss, Publication), DeploymentError> {
        let deployment = &Self::complete_interrupted_rotation(deployment).await?;
        let mut admin = Self::open_offline(deployment, timeout)?;
        // The restored hosts run from the deployment's bundles, which have every replacement.
        admin.withheld_replicas.clear();
        let fetch_result = admin.fetch_registry().await;
        admin.check_operator_key_is_accepted(is_forced).await?;
        fetch_result?;
        if admin.aggregator_version < admin.registry.get_version() {
            // Disks that were copied back without `restore` carry no mark.
            admin.call_aggregator("the aggregator to halt", DeclareLoss).await?;
        }
        let mut status = admin.fetch_recovery_status().await?;
        if status.halt.is_some() {
            if !is_forced {
                admin.wait_until_chains_reach(&status.certified_heights).await?;
            }
            admin.collect_registry_entries(is_forced).await?;
            admin.check_next_key(KeyHolder::Aggregator, key, is_forced).await?;
            admin.adopt_pending_rotation().await?;
            let change = admin.registry.plan_retirement(admin.find_cut_key_version(), key);
            // The aggregator applies the lost entries together with a revert.
            if matches!(change, RegistryChange::RotateAggregatorKey { .. }) {
                admin.reapply_registry_entries().await?;
            }
            let update = admin.sign_change(change)?;
            admin.call_aggregator("the acceptance of the loss", AcceptLoss { update }).await?;
            admin.fetch_registry().await?;
            status = admin.fetch_recovery_status().await?;
        }
        let current_key = admin.registry.get_aggregator_key();
        let loss = status.last_loss.filter(|loss| (key, loss.registry_version) == current_key);
        let loss = loss.ok_or_else(|| {
            refuse_change("the aggregator is not halted, so there is no loss to accept")
        })?;
        let publication = admin.publish().await;
        let has_unreached_chain =
            publication.unreached_nodes.keys().any(|node| node.get_chain().is_some());
        if !is_forced || has_unreached_chain {
            admin.wait_for_gateway_majority(&publication).await?;
        }
        if has_unreached_chain {
            // A sequencer that has missed the push answers from the lost history until then.
            sleep(HISTORY_LEASE_DURATION).await;
        }
        admin.wait_until_chains_discard(&loss, is_forced).await?;
        Ok((loss, publication))
    }

    /// Fails if a node refuses the operator's key. No node drops a rotation of that key, so an acceptance
    /// under the retired one would fork the registry for good. With `is_forced`, members are not asked.
    async fn check_operator_key_is_accepted(&self, is_forced: bool) -> Result<(), DeploymentError> {
        let nodes = if is_forced { self.deployment.list_nodes() } else { self.list_all_nodes() };
        let mut nodes = self.list_nodes_refusing_key(nodes).await;
        // A node that has missed one of the known rotations pulls it from the aggregator.
        let deadline = self.compute_deadline();
        while !nodes.is_empty()
            && self.registry.get_operator_key_index() > 0
            && Instant::now() < deadline
        {
            sleep(POLL_INTERVAL).await;
            nodes = self.list_nodes_refusing_key(nodes).await;
        }
        let Some(node) = nodes.iter().min() else { return Ok(()) };
        Err(refuse_change(format!(
            "{node} refuses the operator key {} of {}, so that key has probably been rotated; \
             recover with a copy of the deployment from after the rotation; --force \
             ignores members' replicas",
            self.registry.get_operator_key(),
            self.deployment.get_root().display()
        )))
    }

    async fn list_nodes_refusing_key(&self, nodes: Vec<NodeId>) -> Vec<NodeId> {
        let results = self.push_to_nodes(nodes, &Directory::default(), PushScope::Changes).await;
        let key_refusal = Refusal::InvalidSignature { node: NodeId::Operator };
        let refusals = results.into_iter().filter(|(_, result)| {
            matches!(result, Err(TransportError::Refused { refusal, .. }) if *refusal == key_refusal)
        });
        refusals.map(|(node, _)| node).collect()
    }

    /// A sequencer that is cut off from the aggregator asks half of the gateways whether it may serve.
    async fn wait_for_gateway_majority(
        &self,
        publication: &Publication,
    ) -> Result<(), DeploymentError> {
        let gateways = self.list_gateways();
        let check_majority = |publication: &Publication| {
            let unreached =
                gateways.iter().filter(|it| publication.unreached_nodes.contains_key(it));
            let names = Vec::from_iter(unreached.map(NodeId::to_string));
            if names.is_empty() || 2 * names.len() < gateways.len() {
                return Ok(());
            }
            Err(format!(
                "the loss is accepted, but a chain that reaches only {} can still answer from the lost \
                 history; start or replace them, and repeat the command",
                names.join(", ")
            ))
        };
        if check_majority(publication).is_ok() {
            return Ok(());
        }
        let publish_again = || async { check_majority(&self.publish_to(gateways.clone()).await) };
        retry_until(self.compute_deadline(), "a majority of the gateways", publish_again).await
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
        let has_reached = async |chain: ChainId| {
            let Some(&height) = heights.get(chain.0 as usize) else { return true };
            let holds_cut = |status: &ReplicaStatus| status.committed_height >= height;
            self.registry.is_chain_retired(chain)
                || self.any_replica(chain, GetReplicaStatus, holds_cut).await
        };
        self.wait_for_chains(has_reached).await.map_err(|chains| DeploymentError::Timeout {
            condition: "every chain to reach the aggregator's cut".to_owned(),
            last_error: format!(
                "no running replica of chains {chains} holds it; restore them, or restore all three \
                 aggregator replicas from the backup that they came from; --force accepts the loss \
                 and leaves them halted"
            ),
        })
    }

    /// A chain whose disks survived serves the lost history until its sequencer learns of `loss`.
    /// With `is_forced`, only a sequencer that answers and has not learned of it is waited for.
    async fn wait_until_chains_discard(
        &self,
        loss: &AcceptedLoss,
        is_forced: bool,
    ) -> Result<(), DeploymentError> {
        let is_current = |version: &RegistryVersion| *version >= loss.registry_version;
        let has_discarded = async |chain| {
            // A retired chain may have no replica left.
            if is_forced || self.registry.is_chain_retired(chain) {
                !self.any_replica(chain, GetStartVersion, |version| !is_current(version)).await
            } else {
                self.any_replica(chain, GetStartVersion, is_current).await
            }
        };
        self.wait_for_chains(has_discarded).await.map_err(|chains| DeploymentError::Timeout {
            condition: "every chain to discard its lost epochs".to_owned(),
            last_error: format!(
                "the loss is accepted, but chains {chains} have no sequencer that started after it; \
                 start two replicas of each and repeat the command, or repeat it with --force"
            ),
        })
    }

    /// Polls until `is_done` has held for each of the operator's chains, or lists the others.
    async fn wait_for_chains(&self, is_done: impl AsyncFn(ChainId) -> bool) -> Result<(), String> {
        let chains = self.deployment.list_nodes().into_iter().filter_map(NodeId::get_chain);
        let (mut pending, deadline) = (BTreeSet::from_iter(chains), self.compute_deadline());
        loop {
            pending = stream::iter(pending)
                .map(async |chain| (!is_done(chain).await).then_some(chain))
                .buffer_unordered(MAX_CONCURRENT_CHAINS)
                .flat_map(stream::iter)
                .collect()
                .await;
            if pending.is_empty() {
                return Ok(());
            }
            if Instant::now() >= deadline {
                return Err(Vec::from_iter(pending.iter().map(ChainId::to_string)).join(", "));
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Returns whether a replica of `chain` gives an answer to `call` that satisfies `predicate`.
    async fn any_replica<C: Call<ChainRequest, ChainReply>>(
        &self,
        chain: ChainId,
        call: C,
        predicate: impl Fn(&C::Output) -> bool,
    ) -> bool {
        let request = &ClientRequest { client: ClientId(0), request: call.into() };
        let checks = list_replicas(GroupId::Chain(chain)).map(async |replica| {
            let client = RpcClient::<ChainService>::new(&self.endpoint, replica);
            let reply = client.call(request, STATUS_TIMEOUT).await.ok().and_then(Result::ok);
            reply.and_then(C::extract_output).filter(&predicate).ok_or(())
        });
        select_ok(checks.map(Box::pin)).await.is_ok()
    }

    /// Adds the entries that surviving nodes know, in case the operator's files were restored too.
    /// The operator has signed each, so no node can invent one. Without `is_forced`, it fails if one of
    /// the operator's nodes reports a later version and then does not send it.
    async fn collect_registry_entries(&mut self, is_forced: bool) -> Result<(), DeploymentError> {
        let (mut failures, own_nodes) = (Vec::new(), self.deployment.list_nodes());
        for (node, report) in self.update_nodes(self.list_all_nodes()).await {
            let Ok(version) = report.map(|report| report.digest.registry_version) else { continue };
            if version <= self.registry.get_version() {
                continue;
            }
            // A member may report any version, and must not be able to block the recovery.
            match pull_registry_entries(&self.endpoint, node, &self.compute_digest()).await {
                Ok(entries) => _ = self.registry.apply_later_entries(&entries),
                Err(error) if own_nodes.contains(&node) => failures.push((node, version, error)),
                Err(_) => {}
            }
        }
        failures.retain(|(_, version, _)| !is_forced && *version > self.registry.get_version());
        if let Some((node, version, error)) = failures.first() {
            return Err(DeploymentError::Timeout {
                condition: format!("registry version {version}, which {node} holds"),
                last_error: format!("{error}; --force accepts the loss without it"),
            });
        }
        self.deployment.write_registry(&self.registry)
    }

    /// Returns the version that installed the key of the aggregator's last checkpoint.
    fn find_cut_key_version(&self) -> RegistryVersion {
        let entries = self.registry.get_entries_after(RegistryVersion(0));
        let mut entries = entries.iter().take(self.aggregator_version.0 as usize);
        entries
            .rfind(|entry| entry.retirement.is_some())
            .map_or(RegistryVersion(0), |entry| entry.update.version)
    }

    async fn reapply_registry_entries(&self) -> Result<(), DeploymentError> {
        for entry in self.registry.get_entries_after(self.aggregator_version) {
            let call = UpdateRegistry { update: entry.update.clone() };
            self.call_aggregator("the registry update", call).await?;
        }
        Ok(())
    }
}
