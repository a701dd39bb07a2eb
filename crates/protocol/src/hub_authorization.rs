//! A chain's signature on one public call to the checkers or the aggregator.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::encoding::{Domain, hash_value};
use crate::keys::Statement;
use crate::{ChainId, Hash, NetworkId, PublicKey, Registry, SecretKey, Signature};

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum HubMethod {
    GetChainView,
    CheckWitness,
    SubmitHeaders,
    GetRetirementProof,
}

impl HubMethod {
    pub fn compute_request_hash(self, payload: &[u8]) -> Hash {
        hash_value(Domain::HubRequest, &(self, payload))
    }
}

/// Unique for each attempt. Only its order relative to the chain's other nonces is checked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct HubNonce {
    pub time_ms: u64,
    pub random: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HubAuthorization {
    pub chain: ChainId,
    pub nonce: HubNonce,
    /// Lets a server refuse an invalid signature before it hashes the payload.
    pub request_hash: Hash,
    pub signature: Signature,
}

fn build_statement(network: NetworkId, fields: (ChainId, HubNonce, Hash)) -> Statement {
    let hash = hash_value(Domain::HubAuthorization, &fields);
    Statement::new(Domain::HubAuthorization, network, &hash)
}

impl HubAuthorization {
    pub fn sign(
        chain: ChainId,
        nonce: HubNonce,
        request_hash: Hash,
        network: NetworkId,
        chain_key: &SecretKey,
    ) -> Self {
        let signature = chain_key.sign(build_statement(network, (chain, nonce, request_hash)));
        Self { chain, nonce, request_hash, signature }
    }

    /// Returns the chain's key in `registry`, if that key has signed this.
    pub fn find_signer(&self, registry: &Registry) -> Option<PublicKey> {
        let key = registry.get_chain(self.chain)?.key;
        let statement =
            build_statement(registry.get_network(), (self.chain, self.nonce, self.request_hash));
        statement.to_check(key, self.signature).is_valid().then_some(key)
    }
}
