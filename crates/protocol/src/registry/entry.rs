//! The registry's entries: the changes that the operator signs, and the retirement of an aggregator key.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::encoding::{Domain, hash_value};
use crate::keys::Statement;
use crate::{
    Address, ChainId, CheckerId, Hash, NetworkId, OutflowLimit, PublicKey, Quota, RegistryVersion,
    SecretKey, Signature, TokenId, TokenListing,
};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum RegistryChange {
    /// The chain takes the next id and starts from [`crate::EpochHeader::new_empty`].
    AdmitChain {
        key: PublicKey,
        quota: Quota,
        ledger_hash: Hash,
        has_replicas: bool,
    },
    /// Pausing a chain that is already paused closes it. So a verifier that predates closing still
    /// accepts the registry.
    SetChainActive {
        chain: ChainId,
        is_active: bool,
    },
    SetChainQuota {
        chain: ChainId,
        quota: Quota,
    },
    RotateChainKey {
        chain: ChainId,
        key: PublicKey,
    },
    ListToken(TokenListing),
    /// The checker takes the next id.
    AddChecker {
        key: PublicKey,
    },
    RemoveChecker {
        checker: CheckerId,
    },
    SetAttestationThreshold {
        threshold: u8,
    },
    RotateAggregatorKey {
        key: PublicKey,
    },
    RotateOperatorKey {
        key: PublicKey,
    },
    RotateCheckerKey {
        checker: CheckerId,
        key: PublicKey,
    },
    /// Returns to a cut that precedes a rotation. It pins the aggregator key that `key_version`
    /// installed again, voids the checkpoints of every later key, and installs `key`.
    RevertCheckpoints {
        key: PublicKey,
        key_version: RegistryVersion,
    },
    /// Irreversibly raises `chains`, which are strictly ascending, to protocol version 2. A program
    /// that knows only version 1 cannot read the registry from then on.
    UpgradeChains {
        chains: Vec<ChainId>,
    },
    /// Limits the net outflow of `token` from the upgraded `chain`, or ends that limit.
    SetOutflowLimit {
        chain: ChainId,
        token: TokenId,
        limit: Option<OutflowLimit>,
    },
    /// Replaces a stolen or lost token authority of the upgraded `chain`, whose key has signed the
    /// [`crate::AuthorityReplacement`].
    ReplaceTokenAuthority {
        chain: ChainId,
        authority: Address,
        chain_signature: Signature,
    },
    /// While a chain drains, honest chains send it no new exit, and its token authority may sweep its
    /// wallets to `successor`.
    SetChainDraining {
        chain: ChainId,
        successor: Option<ChainId>,
        is_draining: bool,
    },
    /// Irreversibly makes the latest header of the closed `chain` its last, so that the sources of the
    /// exits that it has not claimed can refund them.
    RetireChain {
        chain: ChainId,
    },
}

/// A change, signed by the operator for exactly one version.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RegistryUpdate {
    pub version: RegistryVersion,
    pub change: RegistryChange,
    pub signature: Signature,
}

/// Pins the checkpoints of a retired aggregator key. The new key signs it, because only the
/// aggregator knows which checkpoint was the last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct KeyRetirement {
    pub checkpoint_count: u64,
    pub checkpoints_root: Hash,
    pub signature: Signature,
}

/// An update as the aggregator ordered it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RegistryEntry {
    pub update: RegistryUpdate,
    /// Present exactly for [`RegistryChange::RotateAggregatorKey`] and
    /// [`RegistryChange::RevertCheckpoints`].
    pub retirement: Option<KeyRetirement>,
}

impl RegistryUpdate {
    pub(super) fn build_statement(
        network: NetworkId,
        version: RegistryVersion,
        change: &RegistryChange,
    ) -> Statement {
        let hash = hash_value(Domain::RegistryUpdate, &(version, change));
        Statement::new(Domain::RegistryUpdate, network, &hash)
    }

    pub fn sign(
        version: RegistryVersion,
        change: RegistryChange,
        network: NetworkId,
        operator_key: &SecretKey,
    ) -> Self {
        let signature = operator_key.sign(Self::build_statement(network, version, &change));
        Self { version, change, signature }
    }

    pub fn is_signed_by(&self, network: NetworkId, operator_key: PublicKey) -> bool {
        let statement = Self::build_statement(network, self.version, &self.change);
        statement.to_check(operator_key, self.signature).is_valid()
    }
}

impl KeyRetirement {
    pub(super) fn build_statement(
        network: NetworkId,
        version: RegistryVersion,
        checkpoint_count: u64,
        checkpoints_root: &Hash,
    ) -> Statement {
        let hash =
            hash_value(Domain::KeyRetirement, &(version, checkpoint_count, checkpoints_root));
        Statement::new(Domain::KeyRetirement, network, &hash)
    }

    pub fn sign(
        version: RegistryVersion,
        checkpoint_count: u64,
        checkpoints_root: Hash,
        network: NetworkId,
        new_key: &SecretKey,
    ) -> Self {
        let statement =
            Self::build_statement(network, version, checkpoint_count, &checkpoints_root);
        Self { checkpoint_count, checkpoints_root, signature: new_key.sign(statement) }
    }
}
