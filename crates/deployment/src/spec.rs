//! [`NetworkSpec`]: what a new network consists of.

use std::collections::BTreeMap;

use buttonwood_aggregator::AggregatorSettings;
use buttonwood_chain::{ChainSettings, EpochCadence};
use buttonwood_checker::CheckerSettings;
use buttonwood_gateway::GatewaySettings;
use buttonwood_protocol::{
    Address, Allocation, Amount, ChainId, GroupId, NodeId, Position, Quota, REPLICA_COUNT, TokenId,
    TokenListing,
};
use buttonwood_relayer::RelayerSettings;
use serde::Deserialize;

/// Every pool survives the loss of one node.
const MIN_POOL_SIZE: usize = 2;
const CHAINS_PER_CHECKER: usize = 75;
const CHAINS_PER_RELAYER: usize = 100;
const CHAINS_PER_GATEWAY: usize = 150;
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
    pub settings: RoleSettings,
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
            relayer_count: compute_pool_size(CHAINS_PER_RELAYER),
            gateway_count: compute_pool_size(CHAINS_PER_GATEWAY),
            attestation_threshold: 1,
            settings: RoleSettings::default(),
            chains,
        }
    }

    /// Returns every node that runs as a process.
    pub fn list_nodes(&self) -> Vec<NodeId> {
        let chains = (0..self.chains.len() as u32).map(|chain| GroupId::Chain(ChainId(chain)));
        list_replicas(GroupId::Aggregator)
            .chain((0..self.checker_count).map(NodeId::Checker))
            .chain((0..self.relayer_count).map(NodeId::Relayer))
            .chain((0..self.gateway_count).map(NodeId::Gateway))
            .chain(chains.flat_map(list_replicas))
            .collect()
    }
}

pub fn list_replicas(group: GroupId) -> impl Iterator<Item = NodeId> {
    (0..REPLICA_COUNT).map(move |index| NodeId::Replica { group, index })
}

pub(crate) fn has_public_api(node: NodeId) -> bool {
    matches!(node, NodeId::Gateway(_)) || node.get_chain().is_some()
}

/// Each address is `host:port`. The public ones are set exactly for gateways and chain replicas.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct NodeAddresses {
    /// Where other nodes connect.
    pub address: String,
    pub listen_address: String,
    /// Where clients connect.
    pub public_address: Option<String>,
    pub public_listen_address: Option<String>,
    /// Where the node listens for Prometheus, which connects to that port on the host of `address`.
    /// It has no authentication, so it belongs on a private network.
    pub monitoring_address: Option<String>,
}

impl NodeAddresses {
    /// Returns the addresses of a node that listens where it is reached.
    pub fn new(address: String, public_address: Option<String>) -> Self {
        Self {
            listen_address: address.clone(),
            public_listen_address: public_address.clone(),
            monitoring_address: None,
            address,
            public_address,
        }
    }

    pub(crate) fn validate(&self, node: NodeId) -> Result<(), String> {
        let public_addresses = [&self.public_address, &self.public_listen_address];
        if public_addresses.iter().any(|address| address.is_some() != has_public_api(node)) {
            return Err(format!(
                "{node}: gateways and chain replicas, and no other nodes, need public addresses"
            ));
        }
        let addresses = public_addresses.into_iter().chain([&self.monitoring_address]).flatten();
        addresses.chain([&self.address, &self.listen_address]).try_for_each(|address| {
            parse_port(address).map(drop).map_err(|cause| format!("{node}: {cause}"))
        })
    }
}

/// Checks the form `host:port` without resolving the host.
pub(crate) fn parse_port(address: &str) -> Result<u16, String> {
    address
        .rsplit_once(':')
        .filter(|(host, _)| {
            !host.is_empty() && !host.contains(|c: char| c == '/' || c.is_whitespace())
        })
        .and_then(|(_, port)| port.parse().ok())
        .filter(|port| *port != 0)
        .ok_or_else(|| format!("{address:?} is not host:port with a port from 1 to 65535"))
}

/// `address` has passed [`parse_port`].
pub(crate) fn replace_port(address: &str, port: u16) -> String {
    format!("{}:{port}", address.rsplit_once(':').map_or(address, |(host, _)| host))
}
