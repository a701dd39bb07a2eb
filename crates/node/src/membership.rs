//! A network's membership is its registry entries and node records. This compares two copies of it.
//!
//! A chain replica holds only the records in its [`RecordScope`], so a comparison with it covers only those.

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_protocol::{
    GroupId, NodeId, Registry, RegistryEntry, RegistryVersion, Signature, SignedNodeRecord,
};
use buttonwood_transport::{Directory, RecordScope};

/// A changed record is sent with the others of its bucket: about 7 KB at 1,000 chains.
const BUCKET_COUNT: usize = 64;

/// A part of the membership.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct MembershipUpdate {
    /// With consecutive versions.
    pub registry_entries: Vec<RegistryEntry>,
    pub node_records: Vec<SignedNodeRecord>,
}

/// Tells what a node's copy lacks.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct MembershipDigest {
    pub registry_version: RegistryVersion,
    /// As a bucket, for the registry's entries.
    registry_checksum: u64,
    /// For each bucket of records, the XOR of the first 8 bytes of their signatures.
    buckets: [u64; BUCKET_COUNT],
}

fn get_bucket(node: NodeId) -> usize {
    match node {
        NodeId::Replica { group: GroupId::Chain(chain), .. } => chain.0 as usize % BUCKET_COUNT,
        _ => 0,
    }
}

fn get_prefix(signature: &Signature) -> u64 {
    u64::from_le_bytes(*signature.0.first_chunk().expect("a signature has 64 bytes"))
}

fn compute_registry_checksum(registry: &Registry, version: RegistryVersion) -> u64 {
    let entries = registry.get_entries_after(RegistryVersion(0)).iter().take(version.0 as usize);
    entries.fold(0, |checksum, entry| checksum ^ get_prefix(&entry.update.signature))
}

impl MembershipDigest {
    pub fn compute(registry: &Registry, directory: &Directory) -> Self {
        Self::compute_for_node(NodeId::Operator, registry, directory)
    }

    /// Returns the digest that `node` reports once it has its part of `registry` and `directory`.
    pub fn compute_for_node(node: NodeId, registry: &Registry, directory: &Directory) -> Self {
        let mut buckets = [0; BUCKET_COUNT];
        directory.visit_records_in(
            RecordScope::from_node(node),
            |SignedNodeRecord { record, signature }| {
                buckets[get_bucket(record.node)] ^= get_prefix(signature);
            },
        );
        let registry_version = registry.get_version();
        let registry_checksum = compute_registry_checksum(registry, registry_version);
        Self { registry_version, registry_checksum, buckets }
    }

    /// Returns whether `registry` has every entry of the digested copy.
    pub fn is_prefix_of(&self, registry: &Registry) -> bool {
        self.registry_checksum == compute_registry_checksum(registry, self.registry_version)
    }

    pub fn has_same_records(&self, other: &Self) -> bool {
        self.buckets == other.buckets
    }

    /// Returns at least those parts of `registry` and `directory` that `node`, which has reported this
    /// digest, lacks.
    pub fn build_update(
        &self,
        node: NodeId,
        registry: &Registry,
        directory: &Directory,
    ) -> MembershipUpdate {
        let (own, mut node_records) =
            (Self::compute_for_node(node, registry, directory), Vec::new());
        directory.visit_records_in(RecordScope::from_node(node), |signed| {
            let bucket = get_bucket(signed.record.node);
            if own.buckets[bucket] != self.buckets[bucket] {
                node_records.push(signed.clone());
            }
        });
        let shared_version =
            if self.is_prefix_of(registry) { self.registry_version } else { RegistryVersion(0) };
        let registry_entries = registry.get_entries_after(shared_version).to_vec();
        MembershipUpdate { registry_entries, node_records }
    }
}
