//! An epoch in the archive: its record, and a layout with which one item or proof is read without
//! the rest.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_merkle::log::{MerkleLog, compute_root, list_proof_subtrees};
use buttonwood_protocol::{
    Certificate, ChainId, CheckpointClaims, ClaimBundle, ClaimReceipt, ClaimedExit, EpochRecord,
    EpochTransfers, ExecutedEpoch, Exit, Hash, LedgerBatch, OperationInclusion, OperationReceipt,
    Position, SignedOperation, TransferKind, Withdrawal, encode,
};
use buttonwood_storage::{ArchiveReader, Store};

use super::Epoch;
use super::tables::{self, EpochLocation, decode_value};

/// The layout holds each Merkle log's nodes of this level, so a proof rehashes one *group* of leaves.
const GROUP_LEVEL: usize = 5;
const GROUP_SIZE: u32 = 1 << GROUP_LEVEL;
/// The encoded sizes of a list's length, a `Withdrawal` and a `ClaimedExit`.
const LENGTH_BYTES: usize = 4;
const WITHDRAWAL_BYTES: usize = 85;
const CLAIMED_EXIT_BYTES: usize = 97;

/// What receipts and proofs are made from. Every index and position is in the epoch.
pub trait EpochReader {
    fn get_content_hash(&self, index: u32) -> Hash;

    fn build_operation_receipt(
        &self,
        index: u32,
        certificate: Arc<Certificate>,
    ) -> OperationReceipt;

    fn build_claim_receipt(&self, claim_index: u32, certificate: Arc<Certificate>) -> ClaimReceipt;

    /// Bundles up to `max_count` exits from `position` to its destination.
    fn build_claim_bundle(
        &self,
        position: Position,
        max_count: usize,
        certificate: &Certificate,
    ) -> ClaimBundle;

    fn list_transfers(&self, kind: TransferKind, certificate: Arc<Certificate>) -> EpochTransfers;

    /// Returns what delivery needs: the epoch's header, exits and exit log. The rest may be empty.
    fn load_exits(&self, certificate: &Certificate) -> Arc<ExecutedEpoch>;
}

/// Offsets count from the start of the encoded `EpochRecord`.
#[derive(BorshSerialize, BorshDeserialize)]
struct EpochLayout {
    timestamp_ms: u64,
    withdrawals_offset: u32,
    /// For each destination, the index and `range_start` of its first exit.
    destinations: Vec<(u32, Position)>,
    credit_count: u32,
    credit_runs: Vec<CreditRun>,
    /// For each group of operations, its offset and its first index in `exit_indexes`.
    operation_groups: Vec<(u32, u32)>,
    exit_indexes: Vec<u32>,
    authorizations_hash: Hash,
    exit_group_roots: Vec<Hash>,
    credit_group_roots: Vec<Hash>,
    operation_group_roots: Vec<Hash>,
}

/// The credits against one source header, which are adjacent in the record.
#[derive(BorshSerialize, BorshDeserialize)]
struct CreditRun {
    first_index: u32,
    source: ChainId,
    offset: u32,
}

fn measure_bytes(value: &impl BorshSerialize) -> usize {
    borsh::object_length(value).expect("a value can be encoded")
}

/// Walks back through `claims`, whose encoding ends at `offset`.
fn locate_credits(claims: &[CheckpointClaims], mut offset: usize, count: usize) -> Vec<CreditRun> {
    let (mut runs, mut first_index) = (Vec::new(), count as u32);
    for checkpoint in claims.iter().rev() {
        offset -= measure_bytes(&checkpoint.header_proof);
        for claims in checkpoint.sources.iter().rev() {
            offset -= measure_bytes(&claims.exit_proof) + claims.exits.len() * CLAIMED_EXIT_BYTES;
            first_index -= claims.exits.len() as u32;
            runs.push(CreditRun {
                first_index,
                source: claims.source.chain,
                offset: offset as u32,
            });
            offset -= LENGTH_BYTES
                + measure_bytes(&(claims.leaf_index, claims.is_over_quota, &claims.source));
        }
        offset -= LENGTH_BYTES + measure_bytes(&checkpoint.checkpoint);
    }
    runs.reverse();
    runs
}

/// Appends `epoch`, which was made from `record`, to the archive, and indexes it.
pub(super) fn archive_epoch(store: &mut Store, epoch: &Epoch, record: &EpochRecord) {
    let (executed, EpochRecord { witness, operations }) = (&*epoch.executed, record);
    let input = &witness.input;
    // An encoded `EpochRecord` is its witness followed by its operations.
    let mut bytes = epoch.witness.to_vec();
    bytes.extend((operations.len() as u32).to_le_bytes());
    let (mut operation_groups, mut output_count) = (Vec::new(), 0);
    for group in operations.chunks(GROUP_SIZE as usize) {
        operation_groups.push((bytes.len() as u32, output_count));
        for signed in group {
            signed.serialize(&mut bytes).expect("an operation can be encoded in memory");
            output_count += signed.operation.get_outputs().len() as u32;
        }
    }
    let withdrawals_offset = epoch.witness.len()
        - measure_bytes(&witness.retirement_proofs)
        - input.withdrawals.len() * WITHDRAWAL_BYTES;
    let claims_end = withdrawals_offset - LENGTH_BYTES - measure_bytes(&input.token_operations);
    let first_position = executed.header.first_position;
    let destinations = executed.exits.chunk_by(|left, right| left.destination == right.destination);
    let layout = EpochLayout {
        timestamp_ms: input.timestamp_ms,
        withdrawals_offset: withdrawals_offset as u32,
        destinations: destinations
            .map(|exits| ((exits[0].position.0 - first_position.0) as u32, exits[0].range_start))
            .collect(),
        credit_count: executed.header.claim_count,
        credit_runs: locate_credits(&input.claims, claims_end, executed.credits.len()),
        operation_groups,
        exit_indexes: epoch.batch.exit_indexes.clone(),
        authorizations_hash: epoch.batch.authorizations_hash,
        exit_group_roots: executed.exit_log.get_level(GROUP_LEVEL).to_vec(),
        credit_group_roots: executed.claim_log.get_level(GROUP_LEVEL).to_vec(),
        operation_group_roots: epoch.batch.operation_log.get_level(GROUP_LEVEL).to_vec(),
    };
    let location = EpochLocation {
        record: store.append_record(&bytes),
        layout: store.append_record(&encode(&layout)),
        first_position,
        exit_count: executed.header.exit_count,
        operation_count: operations.len() as u32,
        witness_bytes: epoch.witness.len() as u32,
        completed_subtrees: executed.completed_subtrees.clone(),
    };
    tables::EPOCHS.put(store, &executed.header.height, &location);
    if let Some(exit) = executed.exits.last() {
        tables::EXIT_EPOCHS.put(store, &exit.position, &executed.header.height);
    }
}

/// Returns the indexes of the group that holds `index`, in a log of `size` leaves.
fn find_group(index: u32, size: u32) -> Range<u32> {
    let start = index - index % GROUP_SIZE;
    start..size.min(start + GROUP_SIZE)
}

/// Returns the multiproof of the ascending `indexes`. `hash_group` returns a group's leaves.
fn prove_leaves(
    size: u32,
    indexes: &[u64],
    group_roots: &[Hash],
    hash_group: impl Fn(Range<u32>) -> Vec<Hash>,
) -> Vec<Hash> {
    let mut groups = BTreeMap::new();
    for &index in indexes {
        let group = find_group(index as u32, size);
        groups.entry(group.start as usize >> GROUP_LEVEL).or_insert_with(|| hash_group(group));
    }
    let hash_subtree = |subtree: Range<u64>| {
        let (start, end) = (subtree.start as usize, subtree.end as usize);
        match groups.get(&(start >> GROUP_LEVEL)) {
            Some(leaves) => compute_root(&leaves[start % GROUP_SIZE as usize..][..end - start]),
            None => {
                compute_root(&group_roots[start >> GROUP_LEVEL..end.div_ceil(1 << GROUP_LEVEL)])
            }
        }
    };
    let subtrees = list_proof_subtrees(size.into(), indexes).expect("the leaves exist");
    subtrees.into_iter().map(hash_subtree).collect()
}

fn hash_exits(exits: Vec<Exit>) -> Vec<Hash> {
    exits.iter().map(Exit::compute_leaf_hash).collect()
}

pub struct ArchivedEpoch {
    archive: ArchiveReader,
    chain: ChainId,
    location: EpochLocation,
    layout: EpochLayout,
}

impl ArchivedEpoch {
    pub fn open(archive: &ArchiveReader, chain: ChainId, location: EpochLocation) -> Self {
        let layout = decode_value(&archive.read_record(location.layout));
        Self { archive: archive.clone(), chain, location, layout }
    }

    pub fn get_timestamp_ms(&self) -> u64 {
        self.layout.timestamp_ms
    }

    pub fn read_exit(&self, index: u32) -> Exit {
        self.read_exits(index..index + 1)[0]
    }

    pub fn read_credit(&self, index: u32) -> Exit {
        self.read_credits(index..index + 1)[0]
    }

    pub fn read_operation(&self, index: u32) -> SignedOperation {
        self.read_operation_group(index).swap_remove((index % GROUP_SIZE) as usize)
    }

    fn read_bytes(&self, range: Range<usize>) -> Vec<u8> {
        self.archive.read_range(self.location.record, range)
    }

    fn read_exits(&self, indexes: Range<u32>) -> Vec<Exit> {
        let start =
            self.layout.withdrawals_offset as usize + indexes.start as usize * WITHDRAWAL_BYTES;
        let bytes = self.read_bytes(start..start + indexes.len() * WITHDRAWAL_BYTES);
        let build_exit = |(index, bytes)| {
            let Withdrawal { destination, payment } = decode_value(bytes);
            let position = Position(self.location.first_position.0 + u64::from(index));
            let destinations = &self.layout.destinations;
            let first = destinations.binary_search_by_key(&index, |first| first.0);
            let range_start = first.map_or(position, |found| destinations[found].1);
            Exit { source: self.chain, position, range_start, destination, payment }
        };
        indexes.zip(bytes.chunks(WITHDRAWAL_BYTES)).map(build_exit).collect()
    }

    fn read_credits(&self, indexes: Range<u32>) -> Vec<Exit> {
        let runs = &self.layout.credit_runs;
        let locate_credit = |index| {
            let run = &runs[runs.partition_point(|run| run.first_index <= index) - 1];
            let offset = (index - run.first_index) as usize * CLAIMED_EXIT_BYTES;
            (run.source, run.offset as usize + offset)
        };
        let credits = Vec::from_iter(indexes.map(locate_credit));
        let (Some(&(_, start)), Some(&(_, last))) = (credits.first(), credits.last()) else {
            return Vec::new();
        };
        let bytes = self.read_bytes(start..last + CLAIMED_EXIT_BYTES);
        let build_credit = |(source, offset): (ChainId, usize)| {
            let claimed: ClaimedExit = decode_value(&bytes[offset - start..][..CLAIMED_EXIT_BYTES]);
            claimed.to_exit(source, self.chain)
        };
        credits.into_iter().map(build_credit).collect()
    }

    /// Reads the group that holds the operation at `index`.
    fn read_operation_group(&self, index: u32) -> Vec<SignedOperation> {
        let groups = &self.layout.operation_groups[(index / GROUP_SIZE) as usize..];
        let end = groups.get(1).map_or(self.location.record.get_length(), |next| next.0 as usize);
        let bytes = self.read_bytes(groups[0].0 as usize..end);
        let mut remaining = &bytes[..];
        let operations = find_group(index, self.location.operation_count)
            .map(|_| SignedOperation::deserialize(&mut remaining));
        operations.collect::<Result<_, _>>().expect("the layout locates the operations")
    }

    fn prove_exits(&self, indexes: &[u64]) -> Vec<Hash> {
        let hash_group = |group| hash_exits(self.read_exits(group));
        prove_leaves(self.location.exit_count, indexes, &self.layout.exit_group_roots, hash_group)
    }
}

impl EpochReader for ArchivedEpoch {
    fn load_exits(&self, certificate: &Certificate) -> Arc<ExecutedEpoch> {
        let exits = self.read_exits(0..self.location.exit_count);
        Arc::new(ExecutedEpoch {
            header: certificate.header.clone(),
            exit_log: MerkleLog::new(exits.iter().map(Exit::compute_leaf_hash).collect()),
            exits,
            credits: Vec::new(),
            claim_log: MerkleLog::new(Vec::new()),
            completed_subtrees: Vec::new(),
        })
    }

    fn get_content_hash(&self, index: u32) -> Hash {
        self.read_operation(index).compute_content_hash()
    }

    fn build_operation_receipt(
        &self,
        index: u32,
        certificate: Arc<Certificate>,
    ) -> OperationReceipt {
        let (layout, group) = (&self.layout, self.read_operation_group(index));
        let (earlier, rest) = group.split_at((index % GROUP_SIZE) as usize);
        let count_outputs = |signed: &SignedOperation| signed.operation.get_outputs().len();
        let first_output = layout.operation_groups[(index / GROUP_SIZE) as usize].1 as usize
            + earlier.iter().map(count_outputs).sum::<usize>();
        let exit_indexes = &layout.exit_indexes[first_output..][..count_outputs(&rest[0])];
        let inclusion = if exit_indexes.is_empty() {
            let count = self.location.operation_count;
            let hash_group = |_| LedgerBatch::new(&group).operation_log.get_leaves().to_vec();
            OperationInclusion::Ledger {
                content_hash: rest[0].compute_content_hash(),
                index,
                count,
                authorizations_hash: layout.authorizations_hash,
                proof: prove_leaves(
                    count,
                    &[index.into()],
                    &layout.operation_group_roots,
                    hash_group,
                ),
            }
        } else {
            let mut sorted = Vec::from_iter(exit_indexes.iter().copied().map(u64::from));
            sorted.sort_unstable();
            let runs = exit_indexes.chunk_by(|left, right| left + 1 == *right);
            OperationInclusion::Exits {
                exits: runs
                    .flat_map(|run| self.read_exits(run[0]..run[run.len() - 1] + 1))
                    .collect(),
                proof: self.prove_exits(&sorted),
            }
        };
        OperationReceipt { certificate, inclusion }
    }

    fn build_claim_receipt(&self, claim_index: u32, certificate: Arc<Certificate>) -> ClaimReceipt {
        let EpochLayout { credit_count, credit_group_roots, .. } = &self.layout;
        let hash_group = |group| hash_exits(self.read_credits(group));
        let proof =
            prove_leaves(*credit_count, &[claim_index.into()], credit_group_roots, hash_group);
        ClaimReceipt { certificate, exit: self.read_credit(claim_index), claim_index, proof }
    }

    fn build_claim_bundle(
        &self,
        position: Position,
        max_count: usize,
        certificate: &Certificate,
    ) -> ClaimBundle {
        let start = (position.0 - self.location.first_position.0) as u32;
        let mut run_starts = self.layout.destinations.iter().map(|first| first.0);
        let run_end = run_starts.find(|index| *index > start).unwrap_or(self.location.exit_count);
        let indexes = start..run_end.min(start + max_count as u32);
        let exits = self.read_exits(indexes.clone());
        ClaimBundle {
            destination: exits[0].destination,
            source: certificate.header.compute_summary(),
            inclusion: certificate.inclusion.clone(),
            exits: exits.iter().map(Into::into).collect(),
            exit_proof: self.prove_exits(&Vec::from_iter(indexes.map(u64::from))),
        }
    }

    fn list_transfers(&self, kind: TransferKind, certificate: Arc<Certificate>) -> EpochTransfers {
        let transfers = match kind {
            TransferKind::Exits => self.read_exits(0..self.location.exit_count),
            TransferKind::Credits => self.read_credits(0..self.layout.credit_count),
        };
        EpochTransfers { certificate, transfers, witness_bytes: self.location.witness_bytes }
    }
}

impl EpochReader for Epoch {
    fn load_exits(&self, _certificate: &Certificate) -> Arc<ExecutedEpoch> {
        self.executed.clone()
    }

    fn get_content_hash(&self, index: u32) -> Hash {
        self.batch.content_hashes[index as usize]
    }

    fn build_operation_receipt(
        &self,
        index: u32,
        certificate: Arc<Certificate>,
    ) -> OperationReceipt {
        Self::build_operation_receipt(self, index, certificate)
    }

    fn build_claim_receipt(&self, claim_index: u32, certificate: Arc<Certificate>) -> ClaimReceipt {
        Self::build_claim_receipt(self, claim_index, certificate)
    }

    fn build_claim_bundle(
        &self,
        position: Position,
        max_count: usize,
        certificate: &Certificate,
    ) -> ClaimBundle {
        Self::build_claim_bundle(self, position, max_count, certificate)
    }

    fn list_transfers(&self, kind: TransferKind, certificate: Arc<Certificate>) -> EpochTransfers {
        let transfers = match kind {
            TransferKind::Exits => self.executed.exits.clone(),
            TransferKind::Credits => self.executed.credits.clone(),
        };
        EpochTransfers { certificate, transfers, witness_bytes: self.witness.len() as u32 }
    }
}
