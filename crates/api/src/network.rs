//! Converts network information from and to its message.

use std::sync::Arc;

use buttonwood_messages::{ApiError, ErrorCode};
use buttonwood_protocol::{
    ChainId, Genesis, NodeId, ProtocolVersion, Registry, RegistryEntry, SignedCheckpoint,
    TokenListing,
};

use crate::field::{decode_field, decode_optional_field, encode_field, parse_text};
use crate::proto;

/// What this release's clients send as a request's `protocol_version`.
pub const CLIENT_PROTOCOL_VERSION: Option<u32> = Some(ProtocolVersion::LATEST.to_number() as u32);

/// Refuses a caller whose `protocol_version` cannot decode `subject`, which has the version `required`.
pub fn check_protocol_version(
    protocol_version: Option<u32>,
    required: ProtocolVersion,
    subject: impl std::fmt::Display,
) -> Result<(), ApiError> {
    let version = protocol_version.unwrap_or(ProtocolVersion::V1.to_number().into());
    if version >= required.to_number().into() {
        return Ok(());
    }
    let message = format!(
        "{subject} has protocol version {required}, but the request's protocol_version is {version}; \
         upgrade this program"
    );
    Err(ApiError::new(ErrorCode::UpgradeRequired, message))
}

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
        genesis: Option<&Genesis>,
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
            protocol_version: Some(registry.get_protocol_version().to_number().into()),
            version_1_chains: (0..registry.get_chain_count())
                .filter(|chain| !registry.is_chain_upgraded(ChainId(*chain)))
                .collect(),
            checkpoint: checkpoint.map(|signed| proto::Checkpoint::from(&signed.checkpoint)).into(),
            nodes: nodes.into_iter().map(describe_node).collect(),
            listed_tokens: registry.iterate_token_listings().map(describe_listing).collect(),
            encoded_genesis: genesis.map(encode_field).unwrap_or_default(),
            encoded_registry_entries: entries.iter().map(encode_field).collect(),
            encoded_checkpoint: checkpoint.map(encode_field).unwrap_or_default(),
        }
    }
}

impl TryFrom<proto::GetNetworkInfoResponse> for NetworkInfo {
    type Error = ApiError;

    fn try_from(response: proto::GetNetworkInfoResponse) -> Result<Self, ApiError> {
        let genesis = decode_field("encoded_genesis", &response.encoded_genesis)?;
        Self::from_response(response, genesis)
    }
}

impl NetworkInfo {
    /// Ignores the response's own genesis, which the answer to a refresh lacks.
    pub fn from_response(
        response: proto::GetNetworkInfoResponse,
        genesis: Arc<Genesis>,
    ) -> Result<Self, ApiError> {
        let entries = response.encoded_registry_entries.iter();
        let entries = entries.map(|entry| decode_field("encoded_registry_entries", entry));
        let nodes = response.nodes.into_iter();
        let nodes = nodes.map(|node| parse_text("node", &node.node).map(|id| (id, node.address)));
        Ok(Self {
            genesis,
            registry_entries: entries.collect::<Result<_, _>>()?,
            checkpoint: decode_optional_field("encoded_checkpoint", &response.encoded_checkpoint)?,
            nodes: nodes.collect::<Result<_, _>>()?,
        })
    }
}
