//! What every role starts from: its endpoint, the genesis, the registry and a way to the aggregator.

mod aggregator_client;
mod aggregator_forwarding;
mod announcement;
mod keyring;
mod membership;
mod membership_sync;
mod reachability;
mod registry_cache;

use std::sync::Arc;

pub use aggregator_client::{AggregatorCallError, AggregatorClient};
pub use aggregator_forwarding::serve_forwarded_calls;
pub use announcement::{FIRST_INCARNATION, start_announcements};
use buttonwood_protocol::{Genesis, Registry, RegistryError};
use buttonwood_runtime::Host;
use buttonwood_transport::Endpoint;
pub use keyring::Keyring;
pub use membership::{MembershipDigest, MembershipUpdate};
pub use membership_sync::{
    MembershipSync, NodeReport, PullError, PushClient, PushScope, pull_from_reachable_nodes,
    pull_membership, pull_registry_entries, start_membership_sync,
};
pub use reachability::PoolProbe;
pub use registry_cache::RegistryCache;

#[derive(Clone)]
pub struct NodeContext {
    /// Already listening.
    pub endpoint: Endpoint,
    pub genesis: Arc<Genesis>,
    pub aggregator: AggregatorClient,
    pub registry: RegistryCache,
}

impl NodeContext {
    pub fn new(endpoint: Endpoint, genesis: Genesis) -> Result<Self, RegistryError> {
        let registry = Registry::from_genesis(&genesis)?;
        Ok(Self::from_registry(endpoint, genesis, registry))
    }

    /// `registry` is any version of the network of `genesis`.
    pub fn from_registry(endpoint: Endpoint, genesis: Genesis, registry: Registry) -> Self {
        let aggregator = AggregatorClient::new(&endpoint);
        let registry = RegistryCache::new(registry, endpoint.clone(), aggregator.clone());
        Self { endpoint, genesis: Arc::new(genesis), aggregator, registry }
    }

    pub fn get_host(&self) -> &Host {
        self.endpoint.get_host()
    }
}
