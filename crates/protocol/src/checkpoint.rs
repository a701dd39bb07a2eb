//! Checkpoints, and the certificates that prove a header's inclusion in one.

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_merkle::log::compute_root_from_proof;

use crate::checkpoint_cache::Entry;
use crate::encoding::{Domain, hash_log_leaf, hash_value};
use crate::keys::Statement;
use crate::{
    CheckpointCache, EpochHeader, Hash, NetworkId, PublicKey, Registry, RegistryVersion, SecretKey,
    Signature, SignatureCheck,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Checkpoint {
    /// Counts from 1.
    pub sequence: u64,
    pub time_ms: u64,
    /// The network id for the first checkpoint.
    pub previous_hash: Hash,
    pub registry_version: RegistryVersion,
    pub header_count: u32,
    /// The root of the Merkle log of the headers accepted since the previous checkpoint.
    pub headers_root: Hash,
    pub chain_count: u32,
    /// The root of the Merkle log of every chain's latest header, by chain id.
    pub network_root: Hash,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedCheckpoint {
    pub checkpoint: Checkpoint,
    pub signature: Signature,
}

/// A header's path in a signed checkpoint.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CheckpointInclusion {
    pub checkpoint: SignedCheckpoint,
    pub leaf_index: u32,
    /// The exits of an epoch that exceeded its chain's quota are never delivered automatically.
    pub is_over_quota: bool,
    pub proof: Vec<Hash>,
    /// The checkpoint's path to the root pinned for its key. Empty until that key is retired.
    pub retirement_proof: Vec<Hash>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Certificate {
    pub header: EpochHeader,
    pub inclusion: CheckpointInclusion,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CertificateError {
    /// Never final: the verifier fetches that version and tries again.
    #[error("registry version {0} is not known here yet")]
    UnknownRegistryVersion(RegistryVersion),
    #[error("checkpoint {sequence} is not signed by this network's aggregator")]
    InvalidSignature { sequence: u64 },
    #[error("checkpoint {sequence} has a retired key and no valid path to that key's pinned root")]
    InvalidRetirementProof { sequence: u64 },
    #[error("checkpoint {sequence} has a retirement proof, but its key is not retired")]
    UnusedRetirementProof { sequence: u64 },
    #[error("the header is not included in checkpoint {sequence}")]
    HeaderNotIncluded { sequence: u64 },
}

/// Returns a header's leaf hash under `headers_root`.
pub fn hash_checkpoint_leaf(header_hash: &Hash, is_over_quota: bool) -> Hash {
    hash_log_leaf(Domain::CheckpointHeader, &(header_hash, is_over_quota))
}

/// Returns a header's leaf hash under `network_root`.
pub fn hash_network_leaf(header_hash: &Hash) -> Hash {
    hash_log_leaf(Domain::NetworkHeader, header_hash)
}

/// Returns a checkpoint's leaf hash under the root that is pinned when its key is retired.
pub fn hash_retired_checkpoint_leaf(checkpoint_hash: &Hash) -> Hash {
    hash_log_leaf(Domain::RetiredCheckpoint, checkpoint_hash)
}

impl Checkpoint {
    pub fn compute_hash(&self) -> Hash {
        hash_value(Domain::Checkpoint, self)
    }

    pub fn sign(self, network: NetworkId, aggregator_key: &SecretKey) -> SignedCheckpoint {
        let statement = Statement::new(Domain::Checkpoint, network, &self.compute_hash());
        SignedCheckpoint { checkpoint: self, signature: aggregator_key.sign(statement) }
    }

    /// Checks a multiproof of `(leaf index, leaf hash)` pairs against `headers_root`.
    pub(crate) fn verify_headers(
        &self,
        leaves: &[(u64, Hash)],
        proof: &[Hash],
    ) -> Result<(), CertificateError> {
        match compute_root_from_proof(self.header_count.into(), leaves, proof) {
            Ok(root) if root == self.headers_root => Ok(()),
            _ => Err(CertificateError::HeaderNotIncluded { sequence: self.sequence }),
        }
    }
}

impl SignedCheckpoint {
    /// Returns the signature's verification, with the cache entry that stands for it.
    pub(crate) fn build_check(&self, registry: &Registry) -> (Entry, SignatureCheck) {
        self.build_check_with_key_of(self.checkpoint.sequence, registry)
    }

    /// Returns whether the signer is the key that `registry` has for the checkpoint `sequence`.
    pub fn is_signed_by_key_of(&self, sequence: u64, registry: &Registry) -> bool {
        self.build_check_with_key_of(sequence, registry).1.is_valid()
    }

    pub fn is_signed_by(&self, network: NetworkId, key: PublicKey) -> bool {
        let statement =
            Statement::new(Domain::Checkpoint, network, &self.checkpoint.compute_hash());
        statement.to_check(key, self.signature).is_valid()
    }

    fn build_check_with_key_of(
        &self,
        sequence: u64,
        registry: &Registry,
    ) -> (Entry, SignatureCheck) {
        let hash = self.checkpoint.compute_hash();
        let key = registry.get_key_period(sequence).key;
        let statement = Statement::new(Domain::Checkpoint, registry.get_network(), &hash);
        ((hash, key, self.signature), statement.to_check(key, self.signature))
    }

    /// Unlike [`Self::verify`], it accepts a `registry_version` that `registry` lacks.
    pub fn is_signed_by_current_key(&self, registry: &Registry) -> bool {
        self.checkpoint.sequence >= registry.get_key_period(u64::MAX).first_sequence
            && self.build_check(registry).1.is_valid()
    }

    pub fn verify(
        &self,
        retirement_proof: &[Hash],
        registry: &Registry,
        cache: &CheckpointCache,
    ) -> Result<(), CertificateError> {
        let Checkpoint { sequence, registry_version, .. } = self.checkpoint;
        if registry_version > registry.get_version() {
            return Err(CertificateError::UnknownRegistryVersion(registry_version));
        }
        if sequence < registry.get_key_period(sequence).first_sequence
            || !cache.verify_once(self.build_check(registry))
        {
            return Err(CertificateError::InvalidSignature { sequence });
        }
        self.verify_retirement_proof(retirement_proof, registry)
    }

    /// The part of [`Self::verify`] that follows the check of the signature.
    pub fn verify_retirement_proof(
        &self,
        retirement_proof: &[Hash],
        registry: &Registry,
    ) -> Result<(), CertificateError> {
        let sequence = self.checkpoint.sequence;
        let period = registry.get_key_period(sequence);
        let Some(retirement) = &period.retirement else {
            return match retirement_proof {
                [] => Ok(()),
                _ => Err(CertificateError::UnusedRetirementProof { sequence }),
            };
        };
        let hash = self.checkpoint.compute_hash();
        let leaf = (sequence - period.first_sequence, hash_retired_checkpoint_leaf(&hash));
        match compute_root_from_proof(retirement.checkpoint_count, &[leaf], retirement_proof) {
            Ok(root) if root == retirement.checkpoints_root => Ok(()),
            _ => Err(CertificateError::InvalidRetirementProof { sequence }),
        }
    }
}

impl CheckpointInclusion {
    pub fn verify(
        &self,
        header_hash: &Hash,
        registry: &Registry,
        cache: &CheckpointCache,
    ) -> Result<(), CertificateError> {
        self.verify_proof(header_hash)?;
        self.checkpoint.verify(&self.retirement_proof, registry, cache)
    }

    /// Checks that the checkpoint includes the header, but not who signed the checkpoint.
    pub fn verify_proof(&self, header_hash: &Hash) -> Result<(), CertificateError> {
        let leaf = (self.leaf_index.into(), hash_checkpoint_leaf(header_hash, self.is_over_quota));
        self.checkpoint.checkpoint.verify_headers(&[leaf], &self.proof)
    }

    pub fn get_checkpoint(&self) -> &Checkpoint {
        &self.checkpoint.checkpoint
    }
}

impl Certificate {
    pub fn verify(
        &self,
        registry: &Registry,
        cache: &CheckpointCache,
    ) -> Result<(), CertificateError> {
        self.inclusion.verify(&self.header.compute_hash(), registry, cache)
    }
}
