//! [`EpochBlock`]: consecutive certified epochs, without what executing them yields.
//!
//! A block keeps one pruned state, the signed operations, the claims with their proofs, and each
//! checkpoint once. It needs nothing outside itself to regenerate every record and certificate byte
//! for byte. See `journal/chain/compact-history.md`.

mod bit_coder;
mod encoding;

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_merkle::log::compute_root_from_proof;
use buttonwood_merkle::map::{MerkleMap, PrunedMap};
use buttonwood_protocol::{
    Certificate, CertifiedEpoch, ChainId, Checkpoint, CheckpointClaims, CheckpointInclusion,
    EpochExtension, EpochInput, EpochRecord, ExecutedEpoch, Hash, Height, LedgerBatch, NoSource,
    PrunedState, RegistryVersion, SignedCheckpoint, SignedOperation, SourceClaims, Witness,
    assign_positions, encode, hash_checkpoint_leaf, insert_derived_exits, iterate_refund_credits,
};
use buttonwood_storage::decode_value;

use super::compaction::StagedEpoch;
use crate::EpochItems;

const IS_VERIFIED: &str = "a block is verified before it is stored";

/// An epoch with the results of executing it. The batch lacks what is in the witness.
type RegeneratedEpoch = (CertifiedEpoch, ExecutedEpoch, LedgerBatch);

/// Each root that a proof implies is zero: a checkpoint's `headers_root`, and a source's
/// `epoch_exit_root`. So is the `previous_hash` of a checkpoint whose predecessor is earlier in the list.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct EpochBlock {
    /// The part of the state before the first epoch that any epoch reads.
    previous: PrunedState,
    checkpoints: Vec<SignedCheckpoint>,
    epochs: Vec<CompactEpoch>,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct CompactEpoch {
    timestamp_ms: u64,
    registry_version: RegistryVersion,
    stored_height: Height,
    claims: Vec<CompactClaims>,
    operations: Vec<SignedOperation>,
    inclusion: CompactInclusion,
    #[borsh(skip)]
    extension: EpochExtension,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct CompactClaims {
    checkpoint_index: u32,
    sources: Vec<SourceClaims>,
    header_proof: Vec<Hash>,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct CompactInclusion {
    checkpoint_index: u32,
    leaf_index: u32,
    is_over_quota: bool,
    proof: Vec<Hash>,
    retirement_proof: Vec<Hash>,
}

/// A block's checkpoints during its execution, which uses them first in the order of their list.
struct CheckpointRestorer {
    checkpoints: Vec<SignedCheckpoint>,
    /// By sequence, those restored so far.
    restored: BTreeMap<u64, Checkpoint>,
}

impl CheckpointRestorer {
    /// Returns checkpoint `index` with the `headers_root` that `leaves` and `proof` imply.
    fn restore_checkpoint(
        &mut self,
        index: u32,
        leaves: &[(u64, Hash)],
        proof: &[Hash],
    ) -> Option<SignedCheckpoint> {
        let stored = &mut self.checkpoints[index as usize];
        if stored.checkpoint.previous_hash == Hash::default()
            && let Some(previous) = self.restored.get(&stored.checkpoint.sequence.wrapping_sub(1))
        {
            stored.checkpoint.previous_hash = previous.compute_hash();
        }
        let mut signed = *stored;
        let root = compute_root_from_proof(signed.checkpoint.header_count.into(), leaves, proof);
        signed.checkpoint.headers_root = root.ok()?;
        self.restored.insert(signed.checkpoint.sequence, signed.checkpoint);
        Some(signed)
    }
}

impl CompactClaims {
    fn restore_roots(
        self,
        chain: ChainId,
        checkpoints: &mut CheckpointRestorer,
    ) -> Option<CheckpointClaims> {
        let Self { checkpoint_index, mut sources, header_proof } = self;
        let header_leaves = Option::<Vec<_>>::from_iter(sources.iter_mut().map(|claims| {
            let source = &mut claims.source;
            let leaves = Vec::from_iter(claims.exits.iter().map(|exit| {
                let index = exit.position.0 - source.first_position.0;
                (index, exit.to_exit(source.chain, chain).compute_leaf_hash())
            }));
            let root =
                compute_root_from_proof(source.exit_count.into(), &leaves, &claims.exit_proof);
            source.epoch_exit_root = root.ok()?;
            let leaf = hash_checkpoint_leaf(&source.compute_header_hash(), claims.is_over_quota);
            Some((claims.leaf_index.into(), leaf))
        }))?;
        let checkpoint =
            checkpoints.restore_checkpoint(checkpoint_index, &header_leaves, &header_proof)?;
        Some(CheckpointClaims { checkpoint, sources, header_proof })
    }
}

impl EpochBlock {
    /// Returns the bytes of the block of `epochs`, or `None` unless they regenerate every epoch byte for
    /// byte. `epochs` are consecutive, and there is at least one.
    pub(super) fn encode_verified(epochs: &[StagedEpoch]) -> Option<Vec<u8>> {
        let header = &epochs[0].0.header;
        let (chain, first_height) = (header.chain, header.height);
        let verified = Self::encode_unverified(epochs).filter(|bytes| {
            let regenerated = Self::try_from_bytes(bytes).and_then(Self::try_regenerate_epochs);
            regenerated.is_some_and(|mut regenerated| {
                epochs.iter().all(|(certificate, record)| {
                    regenerated.next().flatten().is_some_and(|(epoch, ..)| {
                        epoch.certificate == *certificate && encode(&epoch.record) == *record
                    })
                }) && regenerated.next().is_none()
            })
        });
        if verified.is_none() {
            tracing::warn!(%chain, %first_height, "a block does not regenerate its epochs; archiving them whole");
        }
        verified
    }

    /// The result may be stored only if [`Self::encode_verified`] has returned the same bytes for `epochs`.
    pub(super) fn encode_unverified(epochs: &[StagedEpoch]) -> Option<Vec<u8>> {
        let epochs = epochs.iter().map(|(certificate, record)| CertifiedEpoch {
            certificate: certificate.clone(),
            record: decode_value(record),
        });
        Self::from_epochs(epochs.collect())?.into_bytes()
    }

    fn from_epochs(epochs: Vec<CertifiedEpoch>) -> Option<Self> {
        let states = Vec::from_iter(epochs.iter().map(|epoch| &epoch.record.witness.previous));
        let merge_maps = |get_map: fn(&PrunedState) -> &PrunedMap| {
            PrunedMap::merge_recordings(states.iter().map(|state| get_map(state))).ok()
        };
        let previous = PrunedState {
            header: states[0].header.clone(),
            frontier: states[0].frontier.clone(),
            balances: merge_maps(|state| &state.balances)?,
            nullifiers: merge_maps(|state| &state.nullifiers)?,
            exit_cursors: merge_maps(|state| &state.exit_cursors)?,
        };
        let (mut checkpoints, mut added) =
            (Vec::new(), BTreeMap::<_, (SignedCheckpoint, _)>::new());
        let mut add_checkpoint = |signed: SignedCheckpoint| {
            let Checkpoint { sequence, previous_hash, .. } = signed.checkpoint;
            // A forged checkpoint shares its sequence with another.
            if let Some((_, index)) = added.get(&sequence).filter(|known| known.0 == signed) {
                return *index;
            }
            let (mut stored, index) = (signed, checkpoints.len() as u32);
            stored.checkpoint.headers_root = Hash::default();
            let previous = added.get(&sequence.wrapping_sub(1));
            if previous.is_some_and(|known| known.0.checkpoint.compute_hash() == previous_hash) {
                stored.checkpoint.previous_hash = Hash::default();
            }
            checkpoints.push(stored);
            added.insert(sequence, (signed, index));
            index
        };
        let compact_epoch = |CertifiedEpoch { certificate, record }| {
            let EpochInput {
                timestamp_ms, registry_version, stored_height, claims, extension, ..
            } = record.witness.input;
            let compact_claims = |CheckpointClaims { checkpoint, mut sources, header_proof }| {
                for claims in &mut sources {
                    claims.source.epoch_exit_root = Hash::default();
                }
                CompactClaims {
                    checkpoint_index: add_checkpoint(checkpoint),
                    sources,
                    header_proof,
                }
            };
            let claims = claims.into_iter().map(compact_claims).collect();
            let CheckpointInclusion {
                checkpoint,
                leaf_index,
                is_over_quota,
                proof,
                retirement_proof,
            } = certificate.inclusion;
            let checkpoint_index = add_checkpoint(checkpoint);
            let inclusion = CompactInclusion {
                checkpoint_index,
                leaf_index,
                is_over_quota,
                proof,
                retirement_proof,
            };
            let operations = record.operations;
            CompactEpoch {
                timestamp_ms,
                registry_version,
                stored_height,
                claims,
                operations,
                inclusion,
                extension,
            }
        };
        let epochs = epochs.into_iter().map(compact_epoch).collect();
        Some(Self { previous, checkpoints, epochs })
    }

    pub fn from_bytes(bytes: &[u8]) -> Self {
        Self::try_from_bytes(bytes).expect(IS_VERIFIED)
    }

    /// Executes the epochs of a stored block.
    pub fn regenerate_epochs(self) -> impl Iterator<Item = RegeneratedEpoch> {
        self.try_regenerate_epochs().expect(IS_VERIFIED).map(|epoch| epoch.expect(IS_VERIFIED))
    }

    fn try_regenerate_epochs(self) -> Option<impl Iterator<Item = Option<RegeneratedEpoch>>> {
        let Self { previous, checkpoints, epochs } = self;
        let mut checkpoints = CheckpointRestorer { checkpoints, restored: BTreeMap::new() };
        let (chain, mut state) = (previous.header.chain, previous.open_state().ok()?);
        Some(epochs.into_iter().map(move |epoch| {
            let mut batch = LedgerBatch::new(&epoch.operations, epoch.timestamp_ms);
            let claims = epoch.claims.into_iter();
            let input = EpochInput {
                timestamp_ms: epoch.timestamp_ms,
                registry_version: epoch.registry_version,
                stored_height: epoch.stored_height,
                ledger_hash: batch.compute_ledger_hash(),
                claims: claims
                    .map(|claims| claims.restore_roots(chain, &mut checkpoints))
                    .collect::<Option<_>>()?,
                token_operations: std::mem::take(&mut batch.token_operations),
                withdrawals: std::mem::take(&mut batch.withdrawals),
                extension: epoch.extension,
            };
            let (executed, previous) = state.execute(&input, &NoSource).ok()?;
            let CompactInclusion {
                checkpoint_index,
                leaf_index,
                is_over_quota,
                proof,
                retirement_proof,
            } = epoch.inclusion;
            let leaf = hash_checkpoint_leaf(&executed.header.compute_hash(), is_over_quota);
            let checkpoint = checkpoints.restore_checkpoint(
                checkpoint_index,
                &[(leaf_index.into(), leaf)],
                &proof,
            )?;
            let inclusion = CheckpointInclusion {
                checkpoint,
                leaf_index,
                is_over_quota,
                proof,
                retirement_proof,
            };
            let certificate = Certificate { header: executed.header.clone(), inclusion };
            let record = EpochRecord {
                witness: Witness::new(previous, input),
                operations: epoch.operations,
            };
            Some((CertifiedEpoch { certificate, record }, executed, batch))
        }))
    }

    /// Yields each epoch's items, for a fraction of the work of executing it.
    pub fn into_items(self) -> impl Iterator<Item = EpochItems> {
        let mut cursors = MerkleMap::from_pruned(&self.previous.exit_cursors).expect(IS_VERIFIED);
        // Only its chain and its exits' positions are kept up to date.
        let mut header = self.previous.header;
        self.epochs.into_iter().map(move |epoch| {
            let (chain, first_position) = (header.chain, header.get_next_position());
            let sources = epoch.claims.iter().flat_map(|claims| &claims.sources);
            let mut credits = Vec::from_iter(sources.flat_map(|claims| {
                claims.exits.iter().map(move |exit| exit.to_exit(claims.source.chain, chain))
            }));
            credits.extend(iterate_refund_credits(&epoch.extension.refunds));
            let withdrawals = LedgerBatch::new(&epoch.operations, epoch.timestamp_ms).withdrawals;
            let withdrawals =
                insert_derived_exits(&withdrawals, &credits, &epoch.extension.returns);
            let exits = assign_positions(&header, &withdrawals, &mut cursors, &NoSource);
            (header.first_position, header.exit_count) = (first_position, withdrawals.len() as u32);
            EpochItems {
                timestamp_ms: epoch.timestamp_ms,
                first_position,
                is_over_quota: epoch.inclusion.is_over_quota,
                booked_at_ms: self.checkpoints[epoch.inclusion.checkpoint_index as usize]
                    .checkpoint
                    .time_ms,
                exits: exits.expect(IS_VERIFIED),
                credits,
                returns: epoch.extension.returns,
                operations: epoch.operations,
            }
        })
    }
}
