//! [`RegistryAdmin`]: the operator's changes to a running network.
//!
//! Every change first compares the registry with its goal, so it can be repeated after an
//! interruption. It ends by pushing the registry and the node records to every node.

mod chain_rules;
mod chains;
mod checkers;
mod operator_key;
mod publication;
mod push_connections;
mod recovery;
mod rotation;
mod time;
mod tokens;

use std::collections::BTreeSet;
use std::time::Duration;

use buttonwood_messages::aggregator::{
    AggregatorError, FenceUpdates, GetRegistry, UpdateUnlessFenced,
};
use buttonwood_node::{AggregatorCallError, AggregatorClient};
use buttonwood_protocol::{
    NodeId, NodeRecord, Registry, RegistryChange, RegistryEntry, RegistryUpdate, RegistryVersion,
    SignedNodeRecord,
};
use buttonwood_runtime::LockedFile;
use buttonwood_transport::Endpoint;
use tokio::time::Instant;

pub use self::publication::Publication;
use self::push_connections::PushConnections;
use crate::error::refuse_change;
use crate::layout::REGISTRY_FILE;
use crate::placement::Placement;
use crate::retry::retry_until;
use crate::{Deployment, DeploymentError, Operator, raise_open_file_limit};

pub struct RegistryAdmin {
    deployment: Deployment,
    endpoint: Endpoint,
    /// Of `endpoint`.
    push_connections: PushConnections,
    /// The latest version that the operator has seen.
    registry: Registry,
    /// The aggregator's version at the last fetch. It is lower only after a loss of data.
    aggregator_version: RegistryVersion,
    /// How long each step is retried.
    timeout: Duration,
    /// Whether this value has completed a rotation, its own or an interrupted one.
    has_rotated_operator_key: bool,
    /// Their records are not pushed, because that would fence the old process before the replacement
    /// can start. A replacement that runs presents its record itself.
    withheld_replicas: BTreeSet<NodeId>,
    _lock: LockedFile,
}

/// Returns the entries above `after`, or why the aggregator did not answer. No command that has ended
/// before this call can add to them.
async fn fetch_entries(
    endpoint: &Endpoint,
    after: RegistryVersion,
) -> Result<Vec<RegistryEntry>, String> {
    let aggregator = AggregatorClient::new(endpoint);
    aggregator.call(FenceUpdates).await.map_err(|error| error.to_string())?;
    aggregator.call(GetRegistry { after }).await.map_err(|error| error.to_string())
}

impl RegistryAdmin {
    /// Locks the operator's directory, fetches the registry, and completes an interrupted rotation
    /// of the operator's key.
    pub async fn open(deployment: &Deployment, timeout: Duration) -> Result<Self, DeploymentError> {
        let mut admin = Self::open_offline(deployment, timeout)?;
        admin.confirm_registry().await?;
        Ok(admin)
    }

    /// As [`Self::open`], but takes the registry from whichever aggregator replicas answer, of which one
    /// must. A change of the registry needs [`Self::confirm_registry`] first.
    pub(crate) async fn open_without_leader(
        deployment: &Deployment,
        timeout: Duration,
    ) -> Result<Self, DeploymentError> {
        let deployment = Self::complete_interrupted_rotation(deployment).await?;
        let mut admin = Self::open_offline(&deployment, timeout)?;
        // The caller releases them, and fences old processes with their records.
        admin.withheld_replicas.clear();
        let operator = Operator::new(&admin.deployment)?;
        admin.registry =
            retry_until(admin.compute_deadline(), "the registry", || operator.pull_registry())
                .await?;
        admin.deployment.write_registry(&admin.registry)?;
        Ok(admin)
    }

    /// Fetches the registry from the aggregator's leader, which must have every known entry.
    pub(crate) async fn confirm_registry(&mut self) -> Result<(), DeploymentError> {
        self.fetch_registry().await?;
        self.check_aggregator_is_current()
    }

    /// Locks the operator's directory, and takes the registry from its files.
    fn open_offline(deployment: &Deployment, timeout: Duration) -> Result<Self, DeploymentError> {
        raise_open_file_limit();
        deployment.read_operator_key()?;
        let (deployment, lock) = deployment.lock_and_reopen()?;
        let endpoint = Operator::new(&deployment)?.get_endpoint().clone();
        let registry = deployment.read_registry()?;
        Ok(Self {
            withheld_replicas: Placement::read(&deployment)?.unwrap_or_default().withheld_replicas,
            deployment,
            endpoint,
            push_connections: PushConnections::default(),
            aggregator_version: registry.get_version(),
            registry,
            timeout,
            has_rotated_operator_key: false,
            _lock: lock,
        })
    }

    pub fn get_registry(&self) -> &Registry {
        &self.registry
    }

    pub fn get_deployment(&self) -> &Deployment {
        &self.deployment
    }

    /// Reads the nodes and records again, after the holder of this value has changed them.
    pub(crate) fn reopen_deployment(&mut self) -> Result<(), DeploymentError> {
        self.deployment = Deployment::open(self.deployment.get_root())?;
        let directory = self.endpoint.get_directory();
        self.deployment
            .list_records()
            .into_iter()
            .for_each(|signed| _ = directory.insert_record(signed));
        Ok(())
    }

    fn compute_deadline(&self) -> Instant {
        Instant::now() + self.timeout
    }

    async fn fetch_registry(&mut self) -> Result<(), DeploymentError> {
        // From the start, to find an aggregator that has lost or replaced an entry.
        let version = RegistryVersion(0);
        // During a rotation of the operator's key, the aggregator accepts exactly one of these.
        let next_endpoint = self.create_next_endpoint()?;
        let endpoints = Vec::from_iter([&self.endpoint].into_iter().chain(&next_endpoint));
        let entries = retry_until(self.compute_deadline(), "the registry", || async {
            let fetches =
                endpoints.iter().map(|endpoint| Box::pin(fetch_entries(endpoint, version)));
            Ok(futures::future::select_ok(fetches).await?.0)
        })
        .await?;
        let mut pairs = entries.iter().zip(self.registry.get_entries_after(version));
        if let Some((entry, _)) = pairs.find(|(fetched, own)| fetched != own) {
            return Err(refuse_change(format!(
                "the aggregator's registry version {} differs from the one in {REGISTRY_FILE}",
                entry.update.version
            )));
        }
        self.aggregator_version = RegistryVersion(entries.len() as u32);
        self.registry.apply_later_entries(&entries).map_err(refuse_change)?;
        self.deployment.write_registry(&self.registry)?;
        self.complete_operator_rotation().await
    }

    fn sign_change(&self, change: RegistryChange) -> Result<RegistryUpdate, DeploymentError> {
        let version = RegistryVersion(self.registry.get_version().0.saturating_add(1));
        let key = self.deployment.read_operator_key()?;
        Ok(RegistryUpdate::sign(version, change, self.registry.get_network(), &key))
    }

    /// Applies `change` to a copy of the registry. It cannot be a rotation of the aggregator's key.
    fn check_change(&self, change: &RegistryChange) -> Result<(), DeploymentError> {
        let entry = RegistryEntry { update: self.sign_change(change.clone())?, retirement: None };
        self.registry.clone().apply_entry(entry).map_err(refuse_change)
    }

    /// Returns once the aggregator has committed `change` as the next version.
    async fn submit_change(&mut self, change: RegistryChange) -> Result<(), DeploymentError> {
        self.check_aggregator_is_not_restored().await?;
        let (update, aggregator) =
            (&self.sign_change(change)?, &AggregatorClient::new(&self.endpoint));
        let next_endpoint = &self.create_next_endpoint()?;
        if matches!(update.change, RegistryChange::RotateOperatorKey { .. }) {
            self.save_sent_version(update.version)?;
        }
        let outcome = retry_until(self.compute_deadline(), "the registry update", || async move {
            let send_update = async {
                let token = aggregator.call(FenceUpdates).await?;
                aggregator.call(UpdateUnlessFenced { update: update.clone(), token }).await
            };
            match send_update.await {
                Ok(Some(_)) => Ok(Ok(())),
                Ok(None) => Err("another command or a new leader has fenced the update".to_owned()),
                Err(AggregatorCallError::Refused(AggregatorError::InvalidRequest(cause))) => {
                    Ok(Err(cause))
                }
                // The reply to a rotation of the operator's key may be lost, and the old credential
                // cannot ask again.
                Err(error) => match next_endpoint {
                    Some(next) if fetch_entries(next, update.version).await.is_ok() => Ok(Ok(())),
                    _ => Err(error.to_string()),
                },
            }
        });
        outcome.await?.map_err(refuse_change)?;
        let previous_version = self.registry.get_version();
        self.fetch_registry().await?;
        match self.registry.get_entries_after(previous_version).first() {
            Some(entry) if entry.update == *update => Ok(()),
            _ => Err(refuse_change(format!("another change became version {}", update.version))),
        }
    }

    /// Signs `records` and adds them to the deployment's files.
    fn issue_records(&self, records: Vec<NodeRecord>) -> Result<(), DeploymentError> {
        let (key, network) = (self.deployment.read_operator_key()?, self.registry.get_network());
        let records = Vec::from_iter(records.into_iter().map(|record| record.sign(network, &key)));
        self.deployment.insert_records(records.clone())?;
        let directory = self.endpoint.get_directory();
        records.into_iter().for_each(|signed| _ = directory.insert_record(signed));
        Ok(())
    }

    /// Refuses a record whose address or credential is another node's.
    fn check_record_is_distinct(&self, record: &NodeRecord) -> Result<(), DeploymentError> {
        let list_addresses = |record: &NodeRecord| {
            Vec::from_iter(record.public_address.iter().chain([&record.address]).cloned())
        };
        let (node, addresses) = (record.node, list_addresses(record));
        for SignedNodeRecord { record: other, .. } in self.deployment.list_records() {
            let used = list_addresses(&other).into_iter().find(|used| addresses.contains(used));
            let shared = used
                .or((other.credential == record.credential).then(|| "the credential".to_owned()));
            if let Some(shared) = shared.filter(|_| other.node != node) {
                return Err(refuse_change(format!(
                    "{node} would share {shared} with {}",
                    other.node
                )));
            }
        }
        Ok(())
    }

    /// Returns every node of the network, members' replicas included and removed checkers not.
    fn list_all_nodes(&self) -> Vec<NodeId> {
        let nodes = self.endpoint.get_directory().list_nodes().into_iter();
        nodes.filter(|node| !self.registry.is_removed_checker(*node)).collect()
    }
}
