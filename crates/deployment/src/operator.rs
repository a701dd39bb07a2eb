//! [`Operator`]: the admin calls that initialize a network and tell whether it is ready.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use buttonwood_messages::chain::{ChainService, ClientId, ClientRequest, GetCertificate};
use buttonwood_messages::recovery::{GetRecoveryStatus, Halt};
use buttonwood_node::{AggregatorClient, MembershipDigest, PullError, pull_registry_entries};
use buttonwood_protocol::{
    ChainId, CheckerId, GroupId, NodeId, REPLICA_COUNT, Registry, SecretKey, SignedNodeRecord,
};
use buttonwood_replication::{
    AdminError, ReplicaStatus, Role, get_replica_status, initialize_group,
};
use buttonwood_runtime::Host;
use buttonwood_transport::{Endpoint, GroupClient, TransportError};
use futures::future::join_all;
use futures::stream::{self, FuturesUnordered, StreamExt, TryStreamExt};
use tokio::time::Instant;

use crate::error::refuse_change;
use crate::layout;
use crate::loaded_node::create_endpoint;
use crate::record_check::report_rate_limit;
use crate::retry::retry_until;
use crate::topology::get_preferred_leader;
use crate::{Deployment, DeploymentError, list_replicas, read_key_file};

const CALL_TIMEOUT: Duration = Duration::from_secs(5);
/// A stopped replica accepts a connection and never answers.
const STATUS_TIMEOUT: Duration = Duration::from_secs(2);
/// Bounds the operator's open connections.
pub(crate) const MAX_CONCURRENT_GROUPS: usize = 128;
const READY_TIMEOUT: Duration = Duration::from_secs(120);
const READY_TIMEOUT_PER_CHAIN: Duration = Duration::from_millis(100);

pub struct Operator {
    pub(crate) deployment: Deployment,
    pub(crate) endpoint: Endpoint,
    /// The version of the deployment's records that the endpoint's directory has.
    records_version: AtomicU64,
}

impl Operator {
    /// Reads the operator's credential. Connections open on demand.
    pub fn new(deployment: &Deployment) -> Result<Self, DeploymentError> {
        let credential =
            read_key_file(&deployment.get_root().join(layout::OPERATOR_CREDENTIAL_FILE))?;
        Self::from_credential(deployment, deployment.get_record(NodeId::Operator)?, credential)
    }

    /// With the record of a chain's replica, the admin calls reach only that chain.
    pub(crate) fn from_credential(
        deployment: &Deployment,
        record: SignedNodeRecord,
        credential: SecretKey,
    ) -> Result<Self, DeploymentError> {
        let records_version = deployment.get_records_version().into();
        let (genesis, records) = (deployment.get_genesis(), deployment.list_records());
        let endpoint = create_endpoint(Host::real(), genesis, record, credential, &records);
        let registry = deployment.read_registry()?;
        endpoint.set_operator_key(registry.get_operator_key(), registry.get_operator_key_index());
        Ok(Self { deployment: deployment.clone(), endpoint, records_version })
    }

    /// Returns the operator's endpoint, which knows every replacement issued so far.
    pub fn get_endpoint(&self) -> &Endpoint {
        let version = self.deployment.get_records_version();
        if version != self.records_version.load(Ordering::SeqCst) {
            for record in self.deployment.list_records() {
                self.endpoint.get_directory().insert_record(record);
            }
            self.records_version.store(version, Ordering::SeqCst);
        }
        &self.endpoint
    }

    /// Returns how long one machine may take to start and initialize every node.
    pub fn compute_ready_timeout(&self) -> Duration {
        READY_TIMEOUT + READY_TIMEOUT_PER_CHAIN * self.deployment.get_chain_count()
    }

    async fn run_for_each_chain<F: Future<Output = Result<(), DeploymentError>>>(
        &self,
        run: impl Fn(ChainId) -> F,
    ) -> Result<(), DeploymentError> {
        let chains = stream::iter(0..self.deployment.get_chain_count());
        chains.map(ChainId).map(run).buffer_unordered(MAX_CONCURRENT_GROUPS).try_collect().await
    }

    /// Initializes the aggregator and then each chain, unless that has been completed before. After
    /// an interruption it continues with the groups that remain.
    pub async fn initialize_network(&self, deadline: Instant) -> Result<(), DeploymentError> {
        if self.deployment.is_initialized() {
            return Ok(());
        }
        self.initialize_group(GroupId::Aggregator, 0, deadline).await?;
        self.run_for_each_chain(|chain| {
            self.initialize_group(GroupId::Chain(chain), get_preferred_leader(chain), deadline)
        })
        .await?;
        self.deployment.mark_initialized()
    }

    /// Returns once the group has a leader.
    pub async fn initialize_group(
        &self,
        group: GroupId,
        first_leader: u8,
        deadline: Instant,
    ) -> Result<(), DeploymentError> {
        let endpoint = self.get_endpoint();
        retry_until(deadline, format!("the initialization of {group}"), || async move {
            match initialize_group(endpoint, group, first_leader).await {
                Ok(()) | Err(AdminError::AlreadyInitialized(_)) => Ok(()),
                Err(error) => Err(error.to_string()),
            }
        })
        .await?;
        // A leader shows that the initialization is committed, and so survives a crash.
        self.find_leader(group, deadline).await.map(drop)
    }

    /// Waits until every chain's sequencer returns a certificate, and every node accepts connections.
    /// It leaves out paused chains and removed checkers.
    pub async fn wait_until_ready(&self, deadline: Instant) -> Result<(), DeploymentError> {
        let endpoint = self.get_endpoint();
        self.find_leader(GroupId::Aggregator, deadline).await?;
        let registry = &self.deployment.read_registry()?;
        let request = GetCertificate { height: None }.into();
        let request = &ClientRequest { client: ClientId(0), request };
        self.run_for_each_chain(|chain| async move {
            if registry.get_chain(chain).is_some_and(|record| !record.is_active) {
                return Ok(());
            }
            let client = &GroupClient::<ChainService>::new(endpoint, GroupId::Chain(chain));
            retry_until(deadline, format!("a certified epoch of chain {chain}"), || async move {
                let reply = client.call(request, CALL_TIMEOUT).await;
                reply
                    .map_err(|error| error.to_string())?
                    .map(drop)
                    .map_err(|error| error.to_string())
            })
            .await
        })
        .await?;
        let mut nodes = self.deployment.list_nodes();
        nodes.retain(|node| {
            !matches!(node, NodeId::Checker(id) if registry.get_checker_key(CheckerId(*id)).is_none())
        });
        let probes = stream::iter(nodes).map(|node| {
            retry_until(deadline, format!("{node} to listen"), move || self.probe_node(node))
        });
        probes.buffer_unordered(MAX_CONCURRENT_GROUPS).try_collect().await
    }

    /// Returns the latest registry of the aggregator replicas that answer, of which one must.
    pub(crate) async fn pull_registry(&self) -> Result<Registry, String> {
        let registry = self.find_running_registry().await.map_err(|error| error.to_string())?;
        registry.map_err(|error| error.to_string())
    }

    /// As [`Self::pull_registry`]. The inner error means that no aggregator replica is reachable.
    pub(crate) async fn find_running_registry(
        &self,
    ) -> Result<Result<Registry, TransportError>, DeploymentError> {
        let mut registry = self.deployment.read_registry()?;
        let digest = MembershipDigest::compute(&registry, self.endpoint.get_directory());
        let pulls = list_replicas(GroupId::Aggregator)
            .map(|node| pull_registry_entries(&self.endpoint, node, &digest));
        let mut errors = Vec::new();
        for reply in join_all(pulls).await {
            match reply {
                Ok(entries) => registry.apply_later_entries(&entries).map_err(refuse_change)?,
                Err(PullError::Unreachable(error)) => errors.push(error),
                Err(error) => return Err(report_rate_limit(error)),
            }
        }
        let is_unreachable = errors.len() == usize::from(REPLICA_COUNT);
        Ok(if is_unreachable { Err(errors.swap_remove(0)) } else { Ok(registry) })
    }

    /// Returns why the aggregator's leader certifies nothing, if it has halted.
    pub async fn find_halt(&self, deadline: Instant) -> Result<Option<Halt>, DeploymentError> {
        let aggregator = &AggregatorClient::new(self.get_endpoint());
        retry_until(deadline, "the aggregator's status", || async {
            Ok(aggregator.call(GetRecoveryStatus).await.map_err(|error| error.to_string())?.halt)
        })
        .await
    }

    /// Opens and closes a TCP connection to the node's public address, or else to its only one.
    pub async fn probe_node(&self, node: NodeId) -> Result<(), String> {
        let record = self.deployment.get_record(node).map_err(|error| error.to_string())?.record;
        self.probe_address(&record.public_address.unwrap_or(record.address)).await
    }

    pub(crate) async fn probe_address(&self, address: &str) -> Result<(), String> {
        match tokio::time::timeout(CALL_TIMEOUT, self.endpoint.get_host().connect(address)).await {
            Ok(socket) => socket.map(drop).map_err(|error| format!("{address}: {error}")),
            Err(_) => Err(format!("{address}: no connection within {CALL_TIMEOUT:?}")),
        }
    }

    /// Returns a replica's Raft role, or why it did not answer.
    pub async fn get_role(&self, replica: NodeId) -> Result<Role, String> {
        Ok(self.get_replica_status(replica).await?.role)
    }

    pub(crate) async fn get_replica_status(
        &self,
        replica: NodeId,
    ) -> Result<ReplicaStatus, String> {
        let record = self.deployment.get_record(replica).map_err(|error| error.to_string())?;
        self.endpoint.get_directory().insert_record(record);
        let status = get_replica_status(&self.endpoint, replica);
        match tokio::time::timeout(STATUS_TIMEOUT, status).await {
            Ok(status) => status.map_err(|error| error.to_string()),
            Err(_) => Err(format!("no reply within {STATUS_TIMEOUT:?}")),
        }
    }

    /// Returns the first replica of `group` that reports that it leads.
    pub async fn find_leader(
        &self,
        group: GroupId,
        deadline: Instant,
    ) -> Result<NodeId, DeploymentError> {
        let wait_for_leadership = |replica| async move {
            retry_until(deadline, format!("a leader of {group}"), || async move {
                match self.get_role(replica).await {
                    Ok(Role::Leader { .. }) => Ok(replica),
                    Ok(role) => Err(format!("{replica}: {role}")),
                    Err(error) => Err(format!("{replica}: {error}")),
                }
            })
            .await
        };
        // Each wait ends only with leadership or at the deadline, so the first result is the answer.
        let mut waits = FuturesUnordered::from_iter(list_replicas(group).map(wait_for_leadership));
        waits.next().await.expect("a group has replicas")
    }
}
