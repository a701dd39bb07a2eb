//! Supplies the paths without which the checkpoints of a retired aggregator key do not verify.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use buttonwood_merkle::log::MerkleLog;
use buttonwood_messages::aggregator::{GetRetirementRange, RetirementRange};
use buttonwood_messages::chain::ClientId;
use buttonwood_messages::{ApiError, ErrorCode};
use buttonwood_protocol::limits::MAX_EPOCH_CHECKPOINTS;
use buttonwood_protocol::{CheckpointInclusion, Hash, Registry, RegistryVersion, Witness};
use buttonwood_runtime::{FairSemaphore, FairSemaphoreLimits};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::{Mutex, MutexGuard};

use crate::chain::Chain;

const MAX_CACHED_PROOFS: usize = 4 * MAX_EPOCH_CHECKPOINTS;
/// Each takes 17 KiB.
const MAX_CACHED_RANGES: usize = 32;
/// Untrusted input can name any checkpoint, so fetches start at least this far apart. That uses
/// half of the read budget that the aggregator gives a replica.
const MIN_FETCH_INTERVAL: Duration = Duration::from_millis(10);
/// In fetches.
const FETCH_LIMITS: FairSemaphoreLimits = FairSemaphoreLimits {
    permit_count: 1,
    permits_per_party: 1,
    party_cost: 500,
    total_cost: 1_000,
    quantum: 1,
};
const MAX_CONCURRENT_WITNESS_FETCHES: usize = 16;

/// Paths by checkpoint sequence. Only a revert of checkpoints changes a pinned root.
pub struct RetirementCache {
    entries: Mutex<Entries>,
    fetchers: FairSemaphore,
}

impl Default for RetirementCache {
    fn default() -> Self {
        Self { entries: Mutex::default(), fetchers: FairSemaphore::new(FETCH_LIMITS) }
    }
}

#[derive(Default)]
struct Entries {
    /// That of the registry whose pinned roots the paths lead to.
    revert_version: RegistryVersion,
    proofs: BTreeMap<u64, Vec<Hash>>,
    insertion_order: VecDeque<u64>,
    /// The latest last. An export names neighbouring checkpoints, so one fetch serves many.
    ranges: VecDeque<CachedRange>,
}

/// A [`RetirementRange`] with the nodes above its leaves.
struct CachedRange {
    first_sequence: u64,
    left_hashes: Vec<Hash>,
    log: MerkleLog,
    right_hashes: Vec<Hash>,
}

impl CachedRange {
    fn new(range: RetirementRange) -> Self {
        let RetirementRange { first_sequence, left_hashes, leaves, right_hashes } = range;
        Self { first_sequence, left_hashes, log: MerkleLog::new(leaves), right_hashes }
    }

    /// Returns `None` unless the range holds checkpoint `sequence`.
    fn build_proof(&self, sequence: u64) -> Option<Vec<Hash>> {
        let inner_hashes = self.log.prove(&[sequence.checked_sub(self.first_sequence)?]).ok()?;
        Some([&self.left_hashes[..], &inner_hashes, &self.right_hashes].concat())
    }
}

/// Returns whether `inclusion` has no path although `registry` has retired its key, or one that a
/// revert may have made invalid.
pub fn lacks_retirement_proof(inclusion: &CheckpointInclusion, registry: &Registry) -> bool {
    let sequence = inclusion.get_checkpoint().sequence;
    let proof = &inclusion.retirement_proof;
    let is_outdated = || {
        registry.get_revert_version() > RegistryVersion(0)
            && inclusion.checkpoint.verify_retirement_proof(proof, registry).is_err()
    };
    // Sequences count from 1, so verification refuses 0 with any path.
    sequence > 0
        && registry.is_checkpoint_key_retired(sequence)
        && (proof.is_empty() || is_outdated())
}

/// Returns whether `inclusion` has a path although its key is current in `registry`.
pub fn has_unexpected_retirement_proof(
    inclusion: &CheckpointInclusion,
    registry: &Registry,
) -> bool {
    !inclusion.retirement_proof.is_empty()
        && !registry.is_checkpoint_key_retired(inclusion.get_checkpoint().sequence)
}

impl RetirementCache {
    /// Discards the paths from before the last revert of `registry`. Returns `None` if it lacks a revert.
    fn lock_entries(&self, registry: &Registry) -> Option<MutexGuard<'_, Entries>> {
        let (mut entries, revert_version) = (self.entries.lock(), registry.get_revert_version());
        if entries.revert_version < revert_version {
            *entries = Entries { revert_version, ..Entries::default() };
        }
        (entries.revert_version == revert_version).then_some(entries)
    }

    pub fn get_proof(&self, registry: &Registry, sequence: u64) -> Option<Vec<Hash>> {
        let Entries { proofs, ranges, .. } = &*self.lock_entries(registry)?;
        let build_proof = || ranges.iter().rev().find_map(|range| range.build_proof(sequence));
        proofs.get(&sequence).cloned().or_else(build_proof)
    }

    fn insert_range(&self, registry: &Registry, range: CachedRange) {
        let Some(mut entries) = self.lock_entries(registry) else { return };
        let ranges = &mut entries.ranges;
        ranges.retain(|cached| cached.first_sequence != range.first_sequence);
        if ranges.len() == MAX_CACHED_RANGES {
            ranges.pop_front();
        }
        ranges.push_back(range);
    }

    /// `proof` must have been verified, or come from the aggregator.
    pub fn insert_proof(&self, registry: &Registry, sequence: u64, proof: &[Hash]) {
        let Some(mut entries) = self.lock_entries(registry) else { return };
        let Entries { proofs, insertion_order, .. } = &mut *entries;
        if proofs.insert(sequence, proof.to_vec()).is_none() {
            insertion_order.push_back(sequence);
        }
        if insertion_order.len() > MAX_CACHED_PROOFS
            && let Some(oldest) = insertion_order.pop_front()
        {
            proofs.remove(&oldest);
        }
    }
}

impl Chain {
    /// Returns the path of checkpoint `sequence`, whose key is retired. Every error is retriable.
    async fn fetch_retirement_proof(
        &self,
        client: ClientId,
        sequence: u64,
    ) -> Result<Vec<Hash>, ApiError> {
        let (cache, registry) = (&self.retirement_cache, &self.context.registry.get());
        if let Some(proof) = cache.get_proof(registry, sequence) {
            return Ok(proof);
        }
        let guard = cache.fetchers.acquire_permit(client.0, 1).await.ok_or_else(|| {
            ApiError::new(ErrorCode::Overloaded, "this client waits for too many retirement proofs")
        })?;
        if let Some(proof) = cache.get_proof(registry, sequence) {
            return Ok(proof);
        }
        tokio::time::sleep(MIN_FETCH_INTERVAL).await;
        drop(guard);
        let report_failure = |cause: String| {
            let message =
                format!("cannot fetch the retirement proof of checkpoint {sequence}: {cause}");
            ApiError::new(ErrorCode::Unavailable, message)
        };
        let range = self.context.aggregator.call(GetRetirementRange { sequence }).await;
        let range = CachedRange::new(range.map_err(|error| report_failure(error.to_string()))?);
        let proof = range.build_proof(sequence);
        let proof = proof.ok_or_else(|| report_failure("the reply is another range".into()))?;
        cache.insert_range(registry, range);
        cache.insert_proof(registry, sequence, &proof);
        Ok(proof)
    }

    /// Attaches the path that `inclusion` lacks, or fetches the registry if its path is unexpected.
    /// It does not verify `inclusion`, and every error is retriable.
    pub async fn complete_inclusion(
        &self,
        client: ClientId,
        inclusion: &mut CheckpointInclusion,
    ) -> Result<(), ApiError> {
        let (registry, sequence) =
            (self.context.registry.get(), inclusion.get_checkpoint().sequence);
        if lacks_retirement_proof(inclusion, &registry) {
            inclusion.retirement_proof = self.fetch_retirement_proof(client, sequence).await?;
        } else if has_unexpected_retirement_proof(inclusion, &registry) {
            let question = format!("whether the key of checkpoint {sequence} is retired");
            self.context.registry.fetch_latest_for(question).await?;
        }
        Ok(())
    }

    /// Sets the paths that `witness` needs under `registry`. Every error is retriable.
    pub async fn complete_witness(
        &self,
        client: ClientId,
        witness: &mut Witness,
        registry: &Registry,
    ) -> Result<(), ApiError> {
        let checkpoints = witness.input.iterate_checkpoints();
        let mut sequences = Vec::from_iter(checkpoints.map(|signed| signed.checkpoint.sequence));
        sequences.retain(|sequence| registry.is_checkpoint_key_retired(*sequence));
        witness.retirement_proofs = stream::iter(sequences)
            .map(|sequence| self.fetch_retirement_proof(client, sequence))
            .buffered(MAX_CONCURRENT_WITNESS_FETCHES)
            .try_collect()
            .await?;
        Ok(())
    }
}
