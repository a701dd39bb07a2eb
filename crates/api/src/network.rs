//! Converts network information, network status and replica status from and to their messages.

use std::sync::Arc;

use buttonwood_messages::ApiError;
use buttonwood_messages::aggregator::{ChainStanding, NetworkStatus};
use buttonwood_messages::chain::ReplicaStatus;
use buttonwood_protocol::{
    Genesis, Height, NodeId, Registry, RegistryEntry, SignedCheckpoint, TokenListing,
};

use crate::field::{
    decode_field, decode_optional_field, encode_field, parse_text, refuse_field, require_field,
};
use crate::proto;

/// What a client needs to verify receipts, sign operations and find servers.
#[derive(Clone, Debug)]
pub struct NetworkInfo {
    pub genesis: Arc<Genesis>,
    pub registry_entries: Vec<RegistryEntry>,
    /// The latest checkpoint, or `None` if the aggregator did not answer the server.
    pub checkpoint: Option<SignedCheckpoint>,
    /// The nodes with a public address (`host:port`). No proof covers them.
    pub nodes: Vec<(NodeId, String)>,
}

impl proto::GetNetworkInfoResponse {
    pub fn new(
        genesis: &Genesis,
        registry: &Registry,
        checkpoint: Option<&SignedCheckpoint>,
        nodes: Vec<(NodeId, String)>,
    ) -> Self {
        let entries = registry.get_entries_after(Default::default());
        let describe_node = |(node, address): (NodeId, String)| proto::PublicNode {
            node: node.to_string(),
            address,
        };
        let describe_listing = |listing: &TokenListing| proto::TokenListing {
            token: listing.token.to_string(),
            symbol: listing.symbol.clone(),
            decimals: Some(listing.decimals.into()),
        };
        Self {
            network_id: registry.get_network().to_string(),
            chain_count: Some(registry.get_chain_count()),
            registry_version: Some(registry.get_version().0),
            checkpoint: checkpoint.map(|signed| proto::Checkpoint::from(&signed.checkpoint)).into(),
            nodes: nodes.into_iter().map(describe_node).collect(),
            listed_tokens: registry.iterate_token_listings().map(describe_listing).collect(),
            encoded_genesis: encode_field(genesis),
            encoded_registry_entries: entries.iter().map(encode_field).collect(),
            encoded_checkpoint: checkpoint.map(encode_field).unwrap_or_default(),
        }
    }
}

impl TryFrom<proto::GetNetworkInfoResponse> for NetworkInfo {
    type Error = ApiError;

    fn try_from(response: proto::GetNetworkInfoResponse) -> Result<Self, ApiError> {
        let entries = response.encoded_registry_entries.iter();
        let entries = entries.map(|entry| decode_field("encoded_registry_entries", entry));
        let nodes = response.nodes.into_iter();
        let nodes = nodes.map(|node| parse_text("node", &node.node).map(|id| (id, node.address)));
        Ok(Self {
            genesis: decode_field("encoded_genesis", &response.encoded_genesis)?,
            registry_entries: entries.collect::<Result<_, _>>()?,
            checkpoint: decode_optional_field("encoded_checkpoint", &response.encoded_checkpoint)?,
            nodes: nodes.collect::<Result<_, _>>()?,
        })
    }
}

impl From<&NetworkStatus> for proto::GetNetworkStatusResponse {
    fn from(status: &NetworkStatus) -> Self {
        let describe_chain = |chain: &ChainStanding| proto::ChainStanding {
            header: proto::Header::from(&chain.header).into(),
            certified_at_ms: Some(chain.certified_at_ms),
            active: Some(chain.is_active),
            over_quota: Some(chain.is_over_quota),
            available_exits: Some(chain.available_exits),
            refusal: chain.refusal.clone(),
            equivocated: Some(chain.equivocation.is_some()),
            encoded_header: encode_field(&chain.header),
            encoded_equivocation: chain.equivocation.as_ref().map(encode_field).unwrap_or_default(),
        };
        Self {
            checkpoint: proto::Checkpoint::from(&status.checkpoint.checkpoint).into(),
            chains: status.chains.iter().map(describe_chain).collect(),
            encoded_checkpoint: encode_field(&status.checkpoint),
        }
    }
}

impl TryFrom<proto::GetNetworkStatusResponse> for NetworkStatus {
    type Error = ApiError;

    fn try_from(response: proto::GetNetworkStatusResponse) -> Result<Self, ApiError> {
        let parse_standing = |chain: proto::ChainStanding| {
            let equivocation = &chain.encoded_equivocation;
            Ok(ChainStanding {
                header: decode_field("encoded_header", &chain.encoded_header)?,
                certified_at_ms: require_field("certified_at_ms", chain.certified_at_ms)?,
                is_active: require_field("active", chain.active)?,
                is_over_quota: require_field("over_quota", chain.over_quota)?,
                available_exits: require_field("available_exits", chain.available_exits)?,
                equivocation: decode_optional_field("encoded_equivocation", equivocation)?,
                refusal: chain.refusal,
            })
        };
        let chains = response.chains.into_iter().map(parse_standing);
        Ok(Self {
            checkpoint: decode_field("encoded_checkpoint", &response.encoded_checkpoint)?,
            chains: chains.collect::<Result<_, ApiError>>()?,
        })
    }
}

impl From<ReplicaStatus> for proto::GetReplicaStatusResponse {
    fn from(status: ReplicaStatus) -> Self {
        Self {
            node: status.node.to_string(),
            sequencer: Some(status.is_sequencer),
            role: status.role,
            problem: status.problem,
            committed_height: Some(status.committed_height.0),
            header_hash: hex::encode(status.header_hash),
            certified_height: Some(status.certified_height.0),
        }
    }
}

impl TryFrom<proto::GetReplicaStatusResponse> for ReplicaStatus {
    type Error = ApiError;

    fn try_from(response: proto::GetReplicaStatusResponse) -> Result<Self, ApiError> {
        Ok(Self {
            node: parse_text("node", &response.node)?,
            is_sequencer: require_field("sequencer", response.sequencer)?,
            role: response.role,
            problem: response.problem,
            committed_height: Height(require_field("committed_height", response.committed_height)?),
            header_hash: hex::FromHex::from_hex(&response.header_hash)
                .map_err(|error| refuse_field("header_hash", error))?,
            certified_height: Height(require_field("certified_height", response.certified_height)?),
        })
    }
}
