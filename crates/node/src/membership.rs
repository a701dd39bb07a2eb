//! A network's membership is its registry entries and node records. This compares two copies of it.

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_protocol::{
    GroupId, NodeId, Registry, RegistryEntry, RegistryVersion, SignedNodeRecord,
};
use buttonwood_transport::Directory;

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
    /// For each bucket of records, the XOR of the first 8 bytes of their signatures.
    buckets: [u64; BUCKET_COUNT],
}

fn get_bucket(node: NodeId) -> usize {
    match node {
        NodeId::Replica { group: GroupId::Chain(chain), .. } => chain.0 as usize % BUCKET_COUNT,
        _ => 0,
    }
}

impl MembershipDigest {
    pub fn compute(registry: &Registry, directory: &Directory) -> Self {
        let mut buckets = [0; BUCKET_COUNT];
        directory.visit_records(|SignedNodeRecord { record, signature }| {
            let prefix = signature.0.first_chunk().expect("a signature has 64 bytes");
            buckets[get_bucket(record.node)] ^= u64::from_le_bytes(*prefix);
        });
        Self { registry_version: registry.get_version(), buckets }
    }

    pub fn has_same_records(&self, other: &Self) -> bool {
        self.buckets == other.buckets
    }

    /// Returns at least those parts of `registry` and `directory` that the digested copy lacks.
    pub fn build_update(&self, registry: &Registry, directory: &Directory) -> MembershipUpdate {
        let (own, mut node_records) = (Self::compute(registry, directory), Vec::new());
        directory.visit_records(|signed| {
            let bucket = get_bucket(signed.record.node);
            if own.buckets[bucket] != self.buckets[bucket] {
                node_records.push(signed.clone());
            }
        });
        let registry_entries = registry.get_entries_after(self.registry_version).to_vec();
        MembershipUpdate { registry_entries, node_records }
    }
}
