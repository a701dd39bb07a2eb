//! What every role starts from: its endpoint, the genesis, the registry and a way to the aggregator.

mod aggregator_client;
mod aggregator_forwarding;
mod announcement;
mod genesis_source;
mod keyring;
mod membership;
mod membership_sync;
mod reachability;
mod registry_cache;
mod registry_proxy;
mod rotation_notice;

use std::sync::Arc;

pub use aggregator_client::{AggregatorCallError, AggregatorClient, compute_search_delay};
pub use aggregator_forwarding::serve_forwarded_calls;
pub use announcement::{FIRST_INCARNATION, start_announcements};
use buttonwood_protocol::{
    ChainId, Genesis, REPLICA_COUNT, Registry, RegistryError, RegistryVersion,
};
use buttonwood_runtime::Host;
use buttonwood_transport::Endpoint;
pub use genesis_source::GenesisSource;
pub use keyring::Keyring;
pub use membership::{MembershipDigest, MembershipUpdate};
pub use membership_sync::{
    MembershipSync, NodeReport, PullError, PushClient, PushScope, pull_from_reachable_nodes,
    pull_membership, pull_registry_entries, start_membership_sync,
};
pub use reachability::PoolProbe;
pub use registry_cache::RegistryCache;
pub use registry_proxy::serve_registry_proxy;

/// Returns the index of the replica that a chain starts with, and prefers, as its sequencer.
pub fn get_preferred_leader(chain: ChainId) -> u8 {
    (chain.0 % u32::from(REPLICA_COUNT)) as u8
}

#[derive(Clone)]
pub struct NodeContext {
    /// Already listening.
    pub endpoint: Endpoint,
    genesis: GenesisSource,
    pub aggregator: AggregatorClient,
    pub registry: RegistryCache,
}

impl NodeContext {
    pub fn new(endpoint: Endpoint, genesis: Genesis) -> Result<Self, RegistryError> {
        let registry = Registry::from_genesis(&genesis)?;
        Ok(Self::from_registry(endpoint, GenesisSource::InMemory(Arc::new(genesis)), registry))
    }

    /// `registry` is any version of the network of `genesis`.
    pub fn from_registry(endpoint: Endpoint, genesis: GenesisSource, registry: Registry) -> Self {
        let aggregator = AggregatorClient::new(&endpoint);
        if endpoint.get_node_id().get_chain().is_some() {
            aggregator.share_search_rate(registry.get_chain_count());
        }
        let registry = RegistryCache::new(registry, endpoint.clone(), aggregator.clone());
        Self { endpoint, genesis, aggregator, registry }
    }

    /// Only a chain replica can fail, because it reads a file.
    pub async fn load_genesis(&self) -> Result<Arc<Genesis>, String> {
        match self.genesis.clone() {
            GenesisSource::InMemory(genesis) => Ok(genesis),
            source => self.get_host().run_blocking(move || source.read_genesis()).await,
        }
    }

    /// Returns whether `chain` is not of the genesis.
    pub fn is_admitted_chain(&self, chain: ChainId) -> bool {
        chain.0 >= self.registry.get().get_chain_count_at(RegistryVersion(0))
    }

    pub fn get_host(&self) -> &Host {
        self.endpoint.get_host()
    }
}
