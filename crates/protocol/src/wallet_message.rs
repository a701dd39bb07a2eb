//! [`WalletMessage`]: what a wallet is asked to sign, in each form that a holder's signer may need.

use std::cell::LazyCell;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::claim_policy::build_policy_statement;
use crate::ecdsa::{list_ethereum_forms, list_p256_forms};
use crate::keys::Statement;
use crate::{
    ChainId, NetworkId, Operation, SecretKey, Signature, SignatureError, TypedData,
    VersionedPolicy, WalletKey, WalletSignature,
};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum WalletRequest {
    Operation(Operation),
    Policy { chain: ChainId, next: VersionedPolicy },
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct WalletMessage {
    pub network: NetworkId,
    pub signer: WalletKey,
    pub request: WalletRequest,
}

impl WalletMessage {
    fn build_statement(&self) -> Statement {
        match &self.request {
            WalletRequest::Operation(it) => {
                it.build_statement(&it.compute_content_hash(&self.signer), self.network)
            }
            WalletRequest::Policy { chain, next } => {
                build_policy_statement(self.network, *chain, next)
            }
        }
    }

    /// Returns the bytes that an Ed25519 key signs, and whose SHA-256 hash a P-256 key signs.
    pub fn encode_statement(&self) -> Vec<u8> {
        self.build_statement().as_bytes().to_vec()
    }

    /// Returns what an Ethereum key signs.
    pub fn build_typed_data(&self) -> TypedData {
        let (network, sender) = (self.network, self.signer.compute_address());
        match &self.request {
            WalletRequest::Operation(it) => TypedData::from_operation(network, sender, it),
            WalletRequest::Policy { chain, next } => {
                TypedData::from_policy(network, sender, *chain, next)
            }
        }
    }

    /// Returns the signature of an Ed25519 holder.
    pub fn sign(&self, holder_key: &SecretKey) -> Signature {
        holder_key.sign(self.build_statement())
    }

    pub fn verify_signature(&self, signature: &WalletSignature) -> Result<(), SignatureError> {
        self.signer.verify_signature(signature, self.build_statement(), || self.build_typed_data())
    }

    /// Returns the index of the holder that has signed the message with `bytes`, and that signature in the
    /// protocol's form. An ECDSA signature may be in DER, have a high `s`, and have or lack a recovery byte.
    pub fn identify_signature(&self, bytes: &[u8]) -> Option<(u8, Signature)> {
        let statement = self.build_statement();
        let typed_digest = LazyCell::new(|| self.build_typed_data().compute_digest());
        (0..).zip(self.signer.get_holders()).find_map(|(index, holder)| {
            let forms = match holder {
                WalletKey::P256(_) => list_p256_forms(bytes),
                WalletKey::Ethereum(_) => list_ethereum_forms(bytes),
                _ => Vec::from_iter(bytes.try_into().map(Signature)),
            };
            let is_valid = |it: &Signature| holder.verify_holder(it, statement, || *typed_digest);
            Some((index, forms.into_iter().find(is_valid)?))
        })
    }
}
