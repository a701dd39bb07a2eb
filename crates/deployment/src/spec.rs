//! [`NetworkSpec`]: what a new network consists of.

use std::collections::BTreeMap;

use buttonwood_aggregator::AggregatorSettings;
use buttonwood_archiver::ArchiverSettings;
use buttonwood_chain::{ChainSettings, EpochCadence};
use buttonwood_checker::CheckerSettings;
use buttonwood_gateway::GatewaySettings;
use buttonwood_protocol::{
    Address, Allocation, Amount, ChainId, GroupId, NodeId, Position, ProtocolVersion, Quota,
    TokenId, TokenListing, list_replicas,
};
use buttonwood_relayer::RelayerSettings;
use serde::Deserialize;

use crate::{ObjectStoreSpec, SigningKeys};

/// Every pool survives the loss of one node.
const MIN_POOL_SIZE: usize = 2;
const CHAINS_PER_CHECKER: usize = 75;
const CHAINS_PER_RELAYER: usize = 100;
const CHAINS_PER_GATEWAY: usize = 150;
/// The work of relayers and gateways follows the traffic, and each one adds connections to the chains. So the
/// chains alone give those pools at most this size, and [`crate::Topology`] enlarges them for its hosts.
const MAX_TRAFFIC_POOL_SIZE: u16 = 3;
/// At the fixed cadence, a chain that has used up its quota seals this often.
const FIXED_CADENCE_SUBMISSION_INTERVAL_MS: u64 = 1_000;

#[derive(Clone, Debug)]
pub struct ChainSpec {
    pub allocations: Vec<Allocation>,
    /// The only wallet that may create and mint the chain's tokens.
    pub token_authority: Address,
    pub first_position: Position,
    pub quota: Quota,
    /// The expected traffic, relative to other chains. It guides the placement on hosts.
    pub weight: u32,
}

impl ChainSpec {
    pub fn new(token_authority: Address, allocations: Vec<Allocation>) -> Self {
        Self {
            allocations,
            token_authority,
            first_position: Position(0),
            quota: Quota::default(),
            weight: 1,
        }
    }
}

/// The settings that every node of a role starts with.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct RoleSettings {
    pub chain: ChainSettings,
    pub aggregator: AggregatorSettings,
    pub checker: CheckerSettings,
    pub relayer: RelayerSettings,
    pub gateway: GatewaySettings,
    pub archiver: ArchiverSettings,
}

impl RoleSettings {
    /// Returns `aggregator` with the defaults that depend on the chains' cadence.
    pub(crate) fn build_aggregator_settings(&self) -> AggregatorSettings {
        let mut settings = self.aggregator.clone();
        if self.chain.epoch_cadence == EpochCadence::Fixed {
            settings.submission_interval_ms.get_or_insert(FIXED_CADENCE_SUBMISSION_INTERVAL_MS);
        }
        settings
    }

    /// An error holds the role's key and the cause.
    pub(crate) fn validate(&self) -> Result<(), (&'static str, String)> {
        let results = [
            ("chain", self.chain.validate()),
            ("aggregator", self.aggregator.validate()),
            ("checker", self.checker.validate()),
            ("relayer", self.relayer.validate()),
            ("gateway", self.gateway.validate()),
            ("archiver", self.archiver.validate()),
        ];
        results.into_iter().try_for_each(|(key, result)| result.map_err(|cause| (key, cause)))
    }
}

/// The registry lists every token that is allocated, has a supply cap or has a listing.
#[derive(Clone, Debug)]
pub struct NetworkSpec {
    /// By chain id.
    pub chains: Vec<ChainSpec>,
    /// A token without an entry is capped at the sum of its allocations.
    pub supply_caps: BTreeMap<TokenId, Amount>,
    /// A token without an entry gets [`TokenListing::new_indivisible`].
    pub token_listings: Vec<TokenListing>,
    pub checker_count: u16,
    pub relayer_count: u16,
    pub gateway_count: u16,
    pub attestation_threshold: u8,
    /// Of the genesis. With version 1, the programs of earlier releases can read the registry.
    pub protocol_version: ProtocolVersion,
    pub settings: RoleSettings,
    pub object_store: Option<ObjectStoreSpec>,
    /// One for each checker and chain. `None` generates them.
    pub signing_keys: Option<SigningKeys>,
}

impl NetworkSpec {
    /// Sizes the pools for the number of `chains`, and takes the default settings.
    pub fn new(chains: Vec<ChainSpec>) -> Self {
        let compute_pool_size = |chains_per_node| {
            let size = chains.len().div_ceil(chains_per_node).max(MIN_POOL_SIZE);
            u16::try_from(size).unwrap_or(u16::MAX)
        };
        Self {
            supply_caps: BTreeMap::new(),
            token_listings: Vec::new(),
            checker_count: compute_pool_size(CHAINS_PER_CHECKER),
            relayer_count: compute_pool_size(CHAINS_PER_RELAYER).min(MAX_TRAFFIC_POOL_SIZE),
            gateway_count: compute_pool_size(CHAINS_PER_GATEWAY).min(MAX_TRAFFIC_POOL_SIZE),
            attestation_threshold: 1,
            protocol_version: ProtocolVersion::LATEST,
            settings: RoleSettings::default(),
            object_store: None,
            signing_keys: None,
            chains,
        }
    }

    pub fn has_archiver(&self) -> bool {
        self.object_store.as_ref().is_some_and(ObjectStoreSpec::has_archiver)
    }

    /// Returns every node that runs as a process.
    pub fn list_nodes(&self) -> Vec<NodeId> {
        let chains = (0..self.chains.len() as u32).map(|chain| GroupId::Chain(ChainId(chain)));
        list_replicas(GroupId::Aggregator)
            .chain((0..self.checker_count).map(NodeId::Checker))
            .chain((0..self.relayer_count).map(NodeId::Relayer))
            .chain((0..self.gateway_count).map(NodeId::Gateway))
            .chain(self.has_archiver().then_some(NodeId::Archiver))
            .chain(chains.flat_map(list_replicas))
            .collect()
    }
}
