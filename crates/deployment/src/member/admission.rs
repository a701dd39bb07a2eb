//! The two files of an admission: the member's request and the operator's answer. Both are public.

use std::collections::BTreeSet;
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_protocol::{
    Address, ChainGenesis, ChainId, Genesis, GroupId, Hash, NodeRecord, Position, PublicKey,
    REPLICA_COUNT, Registry, RegistryEntry, RegistryError, SignedNodeRecord,
};
use serde::{Deserialize, Serialize};
use serde_with::hex::Hex;
use serde_with::{As, DisplayFromStr};

use crate::addresses::parse_port;
use crate::files::{ADMISSION, PUBLIC_MODE, read_toml_file, replace_file};
use crate::{ConfigError, ConfigErrorCode, DeploymentError, list_replicas};

/// A DNS name and a port. It keeps a record within the size of a handshake.
const MAX_ADDRESS_BYTES: usize = 259;

/// `docs/operations.md` describes each key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AdmissionRequest {
    /// The chain's first key.
    #[serde(with = "As::<DisplayFromStr>")]
    pub key: PublicKey,
    /// Set exactly for a chain that runs `buttonwood`.
    #[serde(default, with = "As::<Option<DisplayFromStr>>")]
    pub token_authority: Option<Address>,
    /// Set exactly for a chain that runs other software. It goes into the first header.
    #[serde(default, with = "As::<Option<Hex>>")]
    pub ledger_hash: Option<Hash>,
    /// By replica index.
    #[serde(default)]
    pub replicas: Vec<RequestedReplica>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RequestedReplica {
    pub address: String,
    pub public_address: Option<String>,
    #[serde(with = "As::<DisplayFromStr>")]
    pub credential: PublicKey,
}

impl AdmissionRequest {
    pub fn read(path: &Path) -> Result<Self, ConfigError> {
        let request: Self = read_toml_file(path)?;
        let refuse = |cause| ConfigError::new(ConfigErrorCode::InvalidValue, path, cause);
        request.validate().map_err(refuse)?;
        Ok(request)
    }

    pub fn write(&self, path: &Path) -> Result<(), DeploymentError> {
        let text = toml::to_string(self).expect("a request is a table of strings");
        replace_file(path, text.as_bytes(), PUBLIC_MODE)
    }

    pub(crate) fn validate(&self) -> Result<(), String> {
        let (count, full_count) = (self.replicas.len(), usize::from(REPLICA_COUNT));
        let has_public_addresses =
            self.replicas.iter().all(|replica| replica.public_address.is_some());
        match (self.token_authority, self.ledger_hash) {
            (Some(_), None) if count == full_count && has_public_addresses => {}
            (Some(_), None) => {
                return Err(format!("expected {full_count} replicas, each with a public address"));
            }
            (None, Some(_)) if count <= full_count => {}
            (None, Some(_)) => return Err(format!("expected at most {full_count} replicas")),
            _ => return Err("expected either token_authority or ledger_hash".to_owned()),
        }
        let (mut keys, mut addresses) = (BTreeSet::new(), BTreeSet::new());
        for key in self.replicas.iter().map(|replica| replica.credential).chain([self.key]) {
            if !key.is_valid() || !keys.insert(key) {
                return Err(format!("key {key} is repeated or is not a usable Ed25519 key"));
            }
        }
        for RequestedReplica { address, public_address, .. } in &self.replicas {
            for address in public_address.iter().chain([address]) {
                let is_plain = address
                    .bytes()
                    .all(|byte| byte.is_ascii_alphanumeric() || b".-_:[]".contains(&byte));
                if address.len() > MAX_ADDRESS_BYTES || !is_plain {
                    return Err(format!(
                        "an address is not host:port in at most {MAX_ADDRESS_BYTES} ASCII characters"
                    ));
                }
                parse_port(address)?;
                if !addresses.insert(address) {
                    return Err(format!("address {address:?} is repeated"));
                }
            }
        }
        Ok(())
    }

    /// Returns `None` for a chain that runs other software.
    pub(crate) fn build_chain_genesis(&self, chain: ChainId) -> Option<ChainGenesis> {
        Some(ChainGenesis {
            chain,
            token_authority: self.token_authority?,
            first_position: Position(0),
            tokens: Vec::new(),
            allocations: Vec::new(),
        })
    }

    pub(crate) fn compute_ledger_hash(&self, chain: ChainId) -> Hash {
        let genesis = self.build_chain_genesis(chain);
        let state = genesis.map(|genesis| genesis.build_state().expect("it allocates nothing"));
        let own_hash = state.map(|state| state.get_header().ledger_hash);
        own_hash.or(self.ledger_hash).expect("a valid request has one of the two")
    }

    pub(crate) fn build_records(&self, chain: ChainId, incarnation: u64) -> Vec<NodeRecord> {
        let replicas = list_replicas(GroupId::Chain(chain)).zip(self.replicas.iter().cloned());
        let records =
            replicas.map(|(node, RequestedReplica { address, public_address, credential })| {
                NodeRecord { node, incarnation, address, public_address, credential }
            });
        records.collect()
    }
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Admission {
    pub chain: ChainId,
    pub genesis: Genesis,
    pub registry_entries: Vec<RegistryEntry>,
    /// Of every node, the member's replicas included.
    pub node_records: Vec<SignedNodeRecord>,
}

impl Admission {
    pub fn read(path: &Path) -> Result<Self, ConfigError> {
        Ok(ADMISSION.read(path, None)?.1)
    }

    pub fn encode(&self) -> Vec<u8> {
        ADMISSION.encode(self.genesis.compute_network_id(), self)
    }

    pub fn build_registry(&self) -> Result<Registry, RegistryError> {
        let mut registry = Registry::from_genesis(&self.genesis)?;
        registry.apply_later_entries(&self.registry_entries)?;
        Ok(registry)
    }
}
