//! The signatures that the aggregator requires on a header: its chain's and the checkers'.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::encoding::{Domain, hash_value};
use crate::keys::Statement;
use crate::{
    CheckerId, EpochHeader, Hash, NetworkId, PublicKey, RegistryVersion, SecretKey, Signature,
    SignatureCheck,
};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedHeader {
    pub header: EpochHeader,
    pub signature: Signature,
}

impl SignedHeader {
    pub fn sign(header: EpochHeader, network: NetworkId, chain_key: &SecretKey) -> Self {
        let statement = Statement::new(Domain::Header, network, &header.compute_hash());
        Self { header, signature: chain_key.sign(statement) }
    }

    pub fn build_check(&self, network: NetworkId, chain_key: PublicKey) -> SignatureCheck {
        let statement = Statement::new(Domain::Header, network, &self.header.compute_hash());
        statement.to_check(chain_key, self.signature)
    }
}

/// A checker's statement that a witness yields the header with some hash.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Attestation {
    pub checker: CheckerId,
    /// The checker's own registry version. One that predates the current aggregator key could have
    /// accepted a checkpoint forged with a retired key, so the aggregator refuses it.
    pub registry_version: RegistryVersion,
    pub signature: Signature,
}

fn build_statement(network: NetworkId, header_hash: &Hash, version: RegistryVersion) -> Statement {
    let hash = hash_value(Domain::Attestation, &(header_hash, version));
    Statement::new(Domain::Attestation, network, &hash)
}

impl Attestation {
    pub fn sign(
        header_hash: &Hash,
        checker: CheckerId,
        registry_version: RegistryVersion,
        network: NetworkId,
        checker_key: &SecretKey,
    ) -> Self {
        let signature = checker_key.sign(build_statement(network, header_hash, registry_version));
        Self { checker, registry_version, signature }
    }

    pub fn build_check(
        &self,
        header_hash: &Hash,
        network: NetworkId,
        checker_key: PublicKey,
    ) -> SignatureCheck {
        build_statement(network, header_hash, self.registry_version)
            .to_check(checker_key, self.signature)
    }
}
