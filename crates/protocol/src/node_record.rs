//! Node identities, and the operator-signed record that binds one to an address and a credential.

use std::fmt;
use std::net::SocketAddr;
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::encoding::{Domain, hash_value};
use crate::keys::Statement;
use crate::{ChainId, NetworkId, ParseError, PublicKey, Registry, SecretKey, Signature};

/// The number of replicas in every Raft group.
pub const REPLICA_COUNT: u8 = 3;
/// The operator's key with index `i`, counted from the genesis, can sign only incarnations below
/// `i + 1` times this. So a later key can replace every record that a stolen one has signed.
const INCARNATIONS_PER_OPERATOR_KEY: u64 = 1_000_000;

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub enum GroupId {
    Aggregator,
    Chain(ChainId),
}

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub enum NodeId {
    Operator,
    Replica {
        group: GroupId,
        index: u8,
    },
    Checker(u16),
    Relayer(u16),
    Gateway(u16),
    /// A host's supervisor. It talks only to the controller, and is in no network's records.
    Supervisor(u32),
    /// Copies every group's log into the object store.
    Archiver,
}

/// `address` is `host:port`.
pub fn is_loopback(address: &str) -> bool {
    address.starts_with("localhost:")
        || address.parse::<SocketAddr>().is_ok_and(|address| address.ip().is_loopback())
}

pub fn list_replicas(group: GroupId) -> impl Iterator<Item = NodeId> {
    (0..REPLICA_COUNT).map(move |index| NodeId::Replica { group, index })
}

impl NodeId {
    /// Returns the Raft group of which this node is a replica.
    pub fn get_group(self) -> Option<GroupId> {
        match self {
            Self::Replica { group, .. } => Some(group),
            _ => None,
        }
    }

    /// Returns the chain of which this node is a replica.
    pub fn get_chain(self) -> Option<ChainId> {
        match self {
            Self::Replica { group: GroupId::Chain(chain), .. } => Some(chain),
            _ => None,
        }
    }
}

impl fmt::Display for GroupId {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Aggregator => write!(formatter, "aggregator"),
            Self::Chain(chain) => write!(formatter, "chain-{chain}"),
        }
    }
}

impl fmt::Display for NodeId {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Operator => write!(formatter, "operator"),
            Self::Replica { group, index } => write!(formatter, "{group}-replica-{index}"),
            Self::Checker(index) => write!(formatter, "checker-{index}"),
            Self::Relayer(index) => write!(formatter, "relayer-{index}"),
            Self::Gateway(index) => write!(formatter, "gateway-{index}"),
            Self::Supervisor(index) => write!(formatter, "supervisor-{index}"),
            Self::Archiver => write!(formatter, "archiver"),
        }
    }
}

impl FromStr for NodeId {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        let parse_replica = |group, index: &str| {
            let index = index.parse().ok().filter(|index| *index < REPLICA_COUNT)?;
            Some(Self::Replica { group, index })
        };
        let node = match text.trim().split('-').collect::<Vec<_>>()[..] {
            ["operator"] => Some(Self::Operator),
            ["archiver"] => Some(Self::Archiver),
            ["aggregator", "replica", index] => parse_replica(GroupId::Aggregator, index),
            ["chain", chain, "replica", index] => {
                chain.parse().ok().and_then(|chain| parse_replica(GroupId::Chain(chain), index))
            }
            ["checker", index] => index.parse().ok().map(Self::Checker),
            ["relayer", index] => index.parse().ok().map(Self::Relayer),
            ["gateway", index] => index.parse().ok().map(Self::Gateway),
            _ => None,
        };
        let cause = "expected a name such as chain-7-replica-0, aggregator-replica-2 or checker-1";
        node.ok_or_else(|| ParseError::new(text, "node name", cause))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct NodeRecord {
    pub node: NodeId,
    /// Higher for each replacement of the node.
    pub incarnation: u64,
    /// Where other nodes connect, as `host:port`. Empty for a node that only opens connections, and
    /// for one that has been removed from its pool.
    pub address: String,
    /// Where clients reach the public API, for a gateway or a chain replica.
    pub public_address: Option<String>,
    /// The node's TLS key.
    pub credential: PublicKey,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedNodeRecord {
    pub record: NodeRecord,
    pub signature: Signature,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the record of {0} is not signed by this network's operator")]
pub struct NodeRecordError(pub NodeId);

impl NodeRecord {
    fn build_statement(&self, network: NetworkId) -> Statement {
        Statement::new(Domain::NodeRecord, network, &hash_value(Domain::NodeRecord, self))
    }

    /// Returns the incarnation of a replacement that the operator's key `key_index` signs. It exceeds
    /// all that earlier keys can sign.
    pub fn compute_next_incarnation(&self, key_index: usize) -> u64 {
        let floor = INCARNATIONS_PER_OPERATOR_KEY.saturating_mul(key_index as u64);
        self.incarnation.max(floor).saturating_add(1)
    }

    /// Returns whether this record shuts out a process of its node that has `incarnation` and
    /// `credential`. Two copies of a deployment can give one incarnation to two processes.
    pub fn fences_process(&self, incarnation: u64, credential: PublicKey) -> bool {
        incarnation < self.incarnation
            || incarnation == self.incarnation && credential != self.credential
    }

    pub fn sign(self, network: NetworkId, operator_key: &SecretKey) -> SignedNodeRecord {
        let signature = operator_key.sign(self.build_statement(network));
        SignedNodeRecord { record: self, signature }
    }
}

impl SignedNodeRecord {
    pub fn is_signed_by_current_key(&self, registry: &Registry) -> bool {
        let (key, key_index) = (registry.get_operator_key(), registry.get_operator_key_index());
        self.verify(registry.get_network(), &key, key_index).is_ok()
    }

    /// `operator_keys` are all of the operator's keys, oldest first.
    pub fn verify_under_any_key(
        &self,
        network: NetworkId,
        operator_keys: &[PublicKey],
    ) -> Result<(), NodeRecordError> {
        let mut keys = operator_keys.iter().enumerate();
        let is_valid = keys.any(|(index, key)| self.verify(network, key, index).is_ok());
        is_valid.then_some(()).ok_or(NodeRecordError(self.record.node))
    }

    /// `key_index` counts the operator's keys before `operator_key`.
    pub fn verify(
        &self,
        network: NetworkId,
        operator_key: &PublicKey,
        key_index: usize,
    ) -> Result<(), NodeRecordError> {
        let check = self.record.build_statement(network).to_check(*operator_key, self.signature);
        let is_in_range =
            self.record.incarnation / INCARNATIONS_PER_OPERATOR_KEY <= key_index as u64;
        (is_in_range && check.is_valid()).then_some(()).ok_or(NodeRecordError(self.record.node))
    }
}
