//! The signatures that the aggregator requires on a header: its chain's and the checkers'.

use std::num::NonZeroU32;

use borsh::{BorshDeserialize, BorshSerialize, io};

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
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Attestation {
    pub checker: CheckerId,
    /// The checker's own registry version. One that predates the current aggregator key could have
    /// accepted a checkpoint forged with a retired key, so the aggregator refuses it.
    pub registry_version: RegistryVersion,
    /// The epoch's derived exits, which its chain's quota does not count.
    pub return_count: u32,
    pub signature: Signature,
}

/// The bit of an encoded `registry_version` that announces a nonzero `return_count` after it.
const RETURN_COUNT_BIT: u32 = 1 << 31;

impl BorshSerialize for Attestation {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { checker, registry_version: RegistryVersion(version), return_count, signature } =
            *self;
        match return_count {
            0 => (checker, version, signature).serialize(writer),
            _ => (checker, version | RETURN_COUNT_BIT, return_count, signature).serialize(writer),
        }
    }
}

impl BorshDeserialize for Attestation {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (checker, version) = <(CheckerId, u32)>::deserialize_reader(reader)?;
        let return_count = match version & RETURN_COUNT_BIT {
            0 => 0,
            _ => NonZeroU32::deserialize_reader(reader)?.get(),
        };
        let registry_version = RegistryVersion(version & !RETURN_COUNT_BIT);
        let signature = Signature::deserialize_reader(reader)?;
        Ok(Self { checker, registry_version, return_count, signature })
    }
}

fn build_statement(
    network: NetworkId,
    (header_hash, return_count): (&Hash, u32),
    version: RegistryVersion,
) -> Statement {
    if return_count == 0 {
        let hash = hash_value(Domain::Attestation, &(header_hash, version));
        return Statement::new(Domain::Attestation, network, &hash);
    }
    let hash = hash_value(Domain::ReturnAttestation, &(header_hash, version, return_count));
    Statement::new(Domain::ReturnAttestation, network, &hash)
}

impl Attestation {
    /// [`Self::sign_with_returns`] for an epoch without any.
    pub fn sign(
        header_hash: &Hash,
        checker: CheckerId,
        registry_version: RegistryVersion,
        network: NetworkId,
        checker_key: &SecretKey,
    ) -> Self {
        Self::sign_with_returns((header_hash, 0), checker, registry_version, network, checker_key)
    }

    pub fn sign_with_returns(
        epoch @ (_, return_count): (&Hash, u32),
        checker: CheckerId,
        registry_version: RegistryVersion,
        network: NetworkId,
        checker_key: &SecretKey,
    ) -> Self {
        let signature = checker_key.sign(build_statement(network, epoch, registry_version));
        Self { checker, registry_version, return_count, signature }
    }

    pub fn build_check(
        &self,
        header_hash: &Hash,
        network: NetworkId,
        checker_key: PublicKey,
    ) -> SignatureCheck {
        build_statement(network, (header_hash, self.return_count), self.registry_version)
            .to_check(checker_key, self.signature)
    }
}
