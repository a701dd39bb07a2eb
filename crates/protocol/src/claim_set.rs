//! An epoch's claims, grouped so that each checkpoint and each source header appears once.

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_merkle::log::{PartialLog, merge_proofs};

use crate::claim::{list_exit_indexes, verify_exit_leaves};
use crate::{
    ClaimBundle, ClaimError, ClaimedExit, ExitSummary, Hash, SignedCheckpoint, VerifiedClaims,
    hash_checkpoint_leaf,
};

/// The claims against the source headers of one checkpoint.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CheckpointClaims {
    pub checkpoint: SignedCheckpoint,
    /// In ascending order of `leaf_index`.
    pub sources: Vec<SourceClaims>,
    pub header_proof: Vec<Hash>,
}

/// The claims against one source header.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SourceClaims {
    pub leaf_index: u32,
    pub is_over_quota: bool,
    pub source: ExitSummary,
    /// In ascending order of position.
    pub exits: Vec<ClaimedExit>,
    pub exit_proof: Vec<Hash>,
}

impl CheckpointClaims {
    /// Checks every proof up to the checkpoint's `headers_root`, taking each exit's leaf hash from
    /// `leaves`. The caller verifies the checkpoint.
    pub(crate) fn verify_inclusion(
        &self,
        leaves: &mut impl Iterator<Item = Hash>,
    ) -> Result<(), ClaimError> {
        let mut header_leaves = Vec::with_capacity(self.sources.len());
        for claims in &self.sources {
            let positions = claims.exits.iter().map(|exit| exit.position);
            verify_exit_leaves(&claims.source, positions, leaves.by_ref(), &claims.exit_proof)?;
            let header_hash = claims.source.compute_header_hash();
            let leaf = hash_checkpoint_leaf(&header_hash, claims.is_over_quota);
            header_leaves.push((claims.leaf_index.into(), leaf));
        }
        Ok(self.checkpoint.checkpoint.verify_headers(&header_leaves, &self.header_proof)?)
    }
}

/// Merges `bundles`, which share a destination and no exit, into an epoch's canonical form.
pub fn merge_claims(bundles: Vec<VerifiedClaims>) -> Vec<CheckpointClaims> {
    let get_sequence = |bundle: &ClaimBundle| bundle.inclusion.get_checkpoint().sequence;
    let mut bundles = bundles.into_iter().map(VerifiedClaims::into_bundle).collect::<Vec<_>>();
    bundles.sort_by_cached_key(|bundle| (get_sequence(bundle), bundle.inclusion.leaf_index));
    let groups = bundles.chunk_by_mut(|left, right| get_sequence(left) == get_sequence(right));
    groups.map(merge_checkpoint).collect()
}

fn merge_checkpoint(bundles: &mut [ClaimBundle]) -> CheckpointClaims {
    let checkpoint = bundles[0].inclusion.checkpoint;
    let is_same_source = |left: &ClaimBundle, right: &ClaimBundle| left.source == right.source;
    let inclusions = bundles.chunk_by(is_same_source).map(|group| &group[0].inclusion);
    let proofs = Vec::from_iter(inclusions.map(|it| (it.leaf_index.into(), &it.proof[..])));
    let header_proof = merge_proofs(checkpoint.checkpoint.header_count.into(), &proofs)
        .expect("verified proofs of one log can be merged");
    let sources = bundles.chunk_by_mut(is_same_source).map(merge_source).collect();
    CheckpointClaims { checkpoint, sources, header_proof }
}

fn merge_source(bundles: &mut [ClaimBundle]) -> SourceClaims {
    let source = bundles[0].source;
    let (exits, exit_proof) = if let [bundle] = bundles {
        (std::mem::take(&mut bundle.exits), std::mem::take(&mut bundle.exit_proof))
    } else {
        let mut log = PartialLog::new(source.exit_count.into());
        let mut exits = Vec::new();
        for bundle in bundles.iter() {
            let indexes = list_exit_indexes(&source, &bundle.exits);
            log.insert_proof(&indexes, &bundle.exit_proof).expect("the proof was verified");
            exits.extend_from_slice(&bundle.exits);
        }
        exits.sort_by_key(|exit| exit.position);
        let proof = log.prove(&list_exit_indexes(&source, &exits));
        (exits, proof.expect("verified proofs of distinct exits can be merged"))
    };
    let inclusion = &bundles[0].inclusion;
    let (leaf_index, is_over_quota) = (inclusion.leaf_index, inclusion.is_over_quota);
    SourceClaims { leaf_index, is_over_quota, source, exits, exit_proof }
}
