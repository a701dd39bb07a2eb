//! Which exits a chain claims, and its token authority's signature on a change of that.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize, io};

use crate::encoding::{Domain, hash_value};
use crate::keys::Statement;
use crate::{
    Amount, ChainId, NetworkId, Payment, SecretKey, TokenId, TypedData, WalletKey, WalletSignature,
};

/// The most entries in each list of a [`ClaimPolicy`].
pub const MAX_POLICY_ENTRIES: usize = 10_000;

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ClaimPolicy {
    pub blocked_sources: BTreeSet<ChainId>,
    /// The accepted tokens. `None` stands for those that the registry lists.
    pub accepted_tokens: Option<BTreeSet<TokenId>>,
    /// The smallest amount of a token that is claimed automatically, where it is above 1.
    pub minimum_amounts: BTreeMap<TokenId, Amount>,
}

impl ClaimPolicy {
    pub fn accepts_token(&self, token: TokenId, listed_tokens: &BTreeSet<TokenId>) -> bool {
        self.accepted_tokens.as_ref().unwrap_or(listed_tokens).contains(&token)
    }

    pub fn meets_minimum(&self, payment: &Payment) -> bool {
        self.minimum_amounts.get(&payment.token).is_none_or(|minimum| payment.amount >= *minimum)
    }
}

/// A chain starts with the default policy at version 0. Only the next version can replace one, so
/// an old update cannot be replayed.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct VersionedPolicy {
    pub version: u64,
    pub policy: ClaimPolicy,
    /// True for the policy that a rebuild from exports leaves, which returns no exit automatically.
    /// It is local to the chain's replicas, and is neither signed nor sent.
    #[borsh(skip)]
    pub is_placeholder: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize)]
pub struct PolicyUpdate {
    pub signer: WalletKey,
    pub chain: ChainId,
    pub next: VersionedPolicy,
    pub signature: WalletSignature,
}

impl BorshDeserialize for PolicyUpdate {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (signer, chain, next) = <_>::deserialize_reader(reader)?;
        Ok(Self { signature: WalletSignature::read_from(reader, &signer)?, signer, chain, next })
    }
}

impl VersionedPolicy {
    pub fn new(version: u64, policy: ClaimPolicy) -> Self {
        Self { version, policy, is_placeholder: false }
    }

    pub fn compute_hash(&self, chain: ChainId) -> crate::Hash {
        hash_value(Domain::PolicyUpdate, &(chain, self))
    }
}

pub(crate) fn build_policy_statement(
    network: NetworkId,
    chain: ChainId,
    next: &VersionedPolicy,
) -> Statement {
    Statement::new(Domain::PolicyUpdate, network, &next.compute_hash(chain))
}

impl PolicyUpdate {
    pub fn sign(
        chain: ChainId,
        next: VersionedPolicy,
        network: NetworkId,
        key: &SecretKey,
    ) -> Self {
        let signature = key.sign(build_policy_statement(network, chain, &next)).into();
        Self { signer: WalletKey::Ed25519(key.get_public_key()), chain, next, signature }
    }

    pub fn has_valid_signature(&self, network: NetworkId) -> bool {
        let Self { signer, chain, next, signature } = self;
        let statement = build_policy_statement(network, *chain, next);
        let build_typed_data =
            || TypedData::from_policy(network, signer.compute_address(), *chain, next);
        signer.verify_signature(signature, statement, build_typed_data).is_ok()
    }
}
