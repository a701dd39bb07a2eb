//! The calls that the aggregator answers: network information and network status.

use std::sync::Arc;
use std::time::Duration;

use buttonwood_api::field::refuse_field;
use buttonwood_api::{NetworkHealth, check_protocol_version, proto};
use buttonwood_messages::ApiError;
use buttonwood_messages::aggregator::NetworkStatus;
use buttonwood_messages::chain::ClientId;
use buttonwood_messages::health::{
    ArchiveHealth, ArchiveHealthService, NetworkProblem, NetworkProblemKind,
};
use buttonwood_protocol::NodeId;
use buttonwood_transport::RpcClient;
use futures::future::OptionFuture;
use tokio::time::timeout;

use crate::access::Scope;
use crate::gateway::{CallResult, Gateway};

/// The archiver is at another site. A silent one delays a status by at most twice this.
const ARCHIVER_TIMEOUT: Duration = Duration::from_secs(1);
/// However many clients ask, fetches of the network status are spaced by at least this.
pub(crate) const MIN_STATUS_INTERVAL: Duration = Duration::from_millis(100);
/// On a replica's port, each chain of the status adds this to the spacing. Its clients then use about half
/// of the replica's read budget at the aggregator, and leave the rest to its sequencer.
const REPLICA_INTERVAL_PER_CHAIN: Duration = Duration::from_millis(1);
/// After this, network information is answered from what the node knows, so that a client can
/// connect while the aggregator is down.
const INFO_FETCH_TIMEOUT: Duration = Duration::from_secs(1);
/// A gateway that has just started would otherwise report no undelivered exit.
const FIRST_SURVEY_TIMEOUT: Duration = Duration::from_secs(6);

/// Removes the replicas' reports and the exits of chains outside `scope`.
pub(crate) fn restrict_health(mut health: NetworkHealth, scope: &Scope) -> NetworkHealth {
    health.replicas.retain(|chain, _| scope.contains(*chain));
    let exits = &mut health.survey.undelivered_exits;
    exits.retain(|exit| scope.contains(exit.source) || scope.contains(exit.destination));
    health
}

impl Gateway {
    /// Callers share a fetch that started after they called, so no gateway shows an earlier state
    /// than a client has already seen.
    pub async fn fetch_network_status(&self) -> Result<Arc<NetworkStatus>, ApiError> {
        let fetch = async { self.backend.fetch_network_status().await.map(Arc::new) };
        let interval = match self.backend.get_hub_context() {
            Some(_) => MIN_STATUS_INTERVAL,
            None => REPLICA_INTERVAL_PER_CHAIN * self.backend.get_registry().get_chain_count(),
        };
        self.status_fetches.run_spaced_fetch(interval, fetch).await
    }

    pub async fn fetch_network_health(
        &self,
        scope: proto::ReplicaScope,
    ) -> Result<NetworkHealth, ApiError> {
        let status = Arc::unwrap_or_clone(self.fetch_network_status().await?);
        let mut health = NetworkHealth::from(status);
        let needs_survey = scope != proto::ReplicaScope::REPLICA_SCOPE_NONE
            && self.backend.get_hub_context().is_some();
        let (_, problem, archive) = tokio::join!(
            self.replica_reports.add_reports(&*self.backend, &mut health, scope),
            OptionFuture::from(needs_survey.then(|| self.wait_for_first_survey())),
            OptionFuture::from(needs_survey.then(|| self.fetch_archive_health()))
        );
        health.archive = archive.flatten();
        health.status.problems.extend(problem.and_then(Result::err));
        health.survey = self.survey.borrow().clone().unwrap_or_default();
        Ok(health)
    }

    async fn fetch_archive_health(&self) -> Option<ArchiveHealth> {
        let endpoint = &self.backend.get_hub_context()?.endpoint;
        endpoint.get_directory().get_record(NodeId::Archiver)?;
        let fetch = async {
            let archiver = RpcClient::<ArchiveHealthService>::new(endpoint, NodeId::Archiver);
            // The transport's error can name the archiver's address.
            let result = archiver.call(&(), ARCHIVER_TIMEOUT).await;
            result.unwrap_or_else(|_| ArchiveHealth::from_call_error("the gateway's call failed"))
        };
        Some(self.archive_fetches.run_fetch(fetch).await)
    }

    pub async fn wait_for_first_survey(&self) -> Result<(), NetworkProblem> {
        let mut survey = self.survey.subscribe();
        let result = timeout(FIRST_SURVEY_TIMEOUT, survey.wait_for(Option::is_some)).await;
        result.map(drop).map_err(|_| NetworkProblem {
            kind: NetworkProblemKind::SurveyPending,
            cause: "this gateway's first search for undelivered exits has not ended".to_owned(),
        })
    }

    pub async fn get_network_status(
        &self,
        _: ClientId,
        request: proto::GetNetworkStatusRequest,
        key_scope: &Scope,
    ) -> CallResult<proto::GetNetworkStatusResponse> {
        let scope = request.replica_scope.as_known();
        let scope = scope.ok_or_else(|| refuse_field("replica_scope", "the value is unknown"))?;
        Ok((&restrict_health(self.fetch_network_health(scope).await?, key_scope)).into())
    }

    pub async fn get_network_info(
        &self,
        _: ClientId,
        request: proto::GetNetworkInfoRequest,
    ) -> CallResult<proto::GetNetworkInfoResponse> {
        let backend = &self.backend;
        let fetch_status = async { backend.fetch_checkpoint_status().await };
        let (status, _) = tokio::join!(
            timeout(INFO_FETCH_TIMEOUT, self.checkpoint_fetches.run_fetch(fetch_status)),
            timeout(INFO_FETCH_TIMEOUT, backend.fetch_registry()),
        );
        let registry = backend.get_registry();
        // A caller without a version may need only the network id and the time, to sign.
        if request.protocol_version.is_some() {
            let required = registry.get_protocol_version();
            check_protocol_version(request.protocol_version, required, "the registry")?;
        }
        // Clients take the checkpoint's time as the current time.
        let status = status.ok().and_then(Result::ok);
        let status =
            status.filter(|status| !status.problems.iter().any(NetworkProblem::stops_checkpoints));
        let checkpoint = status.map(|status| status.checkpoint);
        // A client can verify the checkpoint only with the registry version that it names.
        let checkpoint = checkpoint
            .filter(|signed| signed.checkpoint.registry_version <= registry.get_version());
        if request.is_refresh {
            let checkpoint = checkpoint.as_ref();
            return Ok(proto::GetNetworkInfoResponse::new(None, &registry, checkpoint, Vec::new()));
        }
        let nodes = backend.list_nodes().into_iter();
        let nodes = nodes.filter_map(|node| Some((node, backend.get_public_address(node)?)));
        Ok(proto::GetNetworkInfoResponse::new(
            Some(&*backend.load_genesis().await?),
            &registry,
            checkpoint.as_ref(),
            nodes.collect(),
        ))
    }
}
