//! What every role starts from: its endpoint, the genesis, the registry and a way to the aggregator.

mod aggregator_client;
mod announcement;
mod registry_cache;

use std::sync::Arc;

pub use aggregator_client::{AggregatorClient, HubError};
pub use announcement::{FIRST_INCARNATION, start_announcements};
use buttonwood_protocol::{Genesis, Registry, RegistryError};
use buttonwood_runtime::Host;
use buttonwood_transport::Endpoint;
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
        let aggregator = AggregatorClient::new(&endpoint);
        let registry = RegistryCache::new(Registry::from_genesis(&genesis)?, aggregator.clone());
        Ok(Self { endpoint, genesis: Arc::new(genesis), aggregator, registry })
    }

    pub fn get_host(&self) -> &Host {
        self.endpoint.get_host()
    }
}
