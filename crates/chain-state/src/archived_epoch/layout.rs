//! Writes an epoch to the archive: its record, and a layout that locates each item in the record.

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_protocol::{
    ChainId, CheckpointClaims, Hash, Position, ProtocolVersion, SignedOperation, Witness, encode,
    measure_encoding,
};
use buttonwood_storage::Store;

use super::derived_exits::DerivedExits;
use super::packing::{erase_payments, pack_pages, unpack_record};
use crate::Epoch;
use crate::history::HistoryForm;
use crate::rows::{ItemRows, encode_items, encode_record};
use crate::tables::{self, EpochLocation};

/// The layout holds each Merkle log's nodes of this level, so a proof rehashes one *group* of leaves.
pub const GROUP_LEVEL: usize = 5;
pub const GROUP_SIZE: u32 = 1 << GROUP_LEVEL;
/// The encoded sizes of a list's length, a `Withdrawal` and a `ClaimedExit` without a reference.
const LENGTH_BYTES: usize = 4;
pub const WITHDRAWAL_BYTES: usize = 85;
pub const CLAIMED_EXIT_BYTES: usize = 97;

/// Offsets count from the start of the encoded `EpochRecord`. The layout of a packed record is followed
/// by the `Vec<u32>` of its page offsets. That of a record in rows has no offsets and no `exit_indexes`,
/// and is followed by the `ItemsHeader` and, if the epoch has returns, by its [`DerivedExits`].
#[derive(BorshSerialize, BorshDeserialize)]
pub struct EpochLayout {
    pub timestamp_ms: u64,
    pub withdrawals_offset: u32,
    /// For each destination, the index and `range_start` of its first exit.
    pub destinations: Vec<(u32, Position)>,
    pub credit_count: u32,
    pub credit_runs: Vec<CreditRun>,
    /// For each group of operations, its offset and its first index in `exit_indexes`.
    pub operation_groups: Vec<(u32, u32)>,
    pub exit_indexes: Vec<u32>,
    pub authorizations_hash: Hash,
    pub exit_group_roots: Vec<Hash>,
    pub credit_group_roots: Vec<Hash>,
    pub operation_group_roots: Vec<Hash>,
}

impl EpochLayout {
    /// Returns the layout of a record in rows.
    fn new(epoch: &Epoch) -> Self {
        let executed = &*epoch.executed;
        let first_position = executed.header.first_position;
        let destinations =
            executed.exits.chunk_by(|left, right| left.destination == right.destination);
        Self {
            timestamp_ms: executed.header.timestamp_ms,
            withdrawals_offset: 0,
            destinations: destinations
                .map(|exits| {
                    ((exits[0].position.0 - first_position.0) as u32, exits[0].range_start)
                })
                .collect(),
            credit_count: executed.header.claim_count,
            credit_runs: Vec::new(),
            operation_groups: Vec::new(),
            exit_indexes: Vec::new(),
            authorizations_hash: epoch.batch.authorizations_hash,
            exit_group_roots: executed.exit_log.get_level(GROUP_LEVEL).to_vec(),
            credit_group_roots: executed.claim_log.get_level(GROUP_LEVEL).to_vec(),
            operation_group_roots: epoch.batch.operation_log.get_level(GROUP_LEVEL).to_vec(),
        }
    }

    /// In an `EpochRecord`, the previous header precedes the withdrawals.
    pub fn is_for_rows(&self) -> bool {
        self.withdrawals_offset == 0
    }
}

/// The credits against one source header, which are adjacent in the record.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct CreditRun {
    pub first_index: u32,
    pub source: ChainId,
    pub offset: u32,
}

/// Walks back through `claims`, whose encoding ends at `offset`.
fn locate_credits(claims: &[CheckpointClaims], mut offset: usize, count: usize) -> Vec<CreditRun> {
    let (mut runs, mut first_index) = (Vec::new(), count as u32);
    for checkpoint in claims.iter().rev() {
        offset -= measure_encoding(&checkpoint.header_proof);
        for claims in checkpoint.sources.iter().rev() {
            offset -=
                measure_encoding(&claims.exit_proof) + claims.exits.len() * CLAIMED_EXIT_BYTES;
            first_index -= claims.exits.len() as u32;
            runs.push(CreditRun {
                first_index,
                source: claims.source.chain,
                offset: offset as u32,
            });
            offset -= LENGTH_BYTES
                + measure_encoding(&(claims.leaf_index, claims.is_over_quota, &claims.source));
        }
        offset -= LENGTH_BYTES + measure_encoding(&checkpoint.checkpoint);
    }
    runs.reverse();
    runs
}

/// The encoding of an epoch's operations, which follows its witness in an encoded `EpochRecord`.
struct EncodedOperations {
    bytes: Vec<u8>,
    /// As in the layout, but with offsets in `bytes`.
    groups: Vec<(u32, u32)>,
    /// The offset and the output count of each operation that has outputs.
    withdrawing: Vec<(u32, u32)>,
}

impl EncodedOperations {
    fn new(operations: &[SignedOperation]) -> Self {
        let mut bytes = Vec::with_capacity(measure_encoding(&operations));
        bytes.extend((operations.len() as u32).to_le_bytes());
        let (mut groups, mut output_count) = (Vec::new(), 0);
        let mut withdrawing = Vec::with_capacity(operations.len());
        for group in operations.chunks(GROUP_SIZE as usize) {
            groups.push((bytes.len() as u32, output_count));
            for signed in group {
                let count = signed.operation.get_outputs().len() as u32;
                withdrawing.extend((count > 0).then_some((bytes.len() as u32, count)));
                signed.serialize(&mut bytes).expect("an operation can be encoded in memory");
                output_count += count;
            }
        }
        Self { bytes, groups, withdrawing }
    }
}

/// An epoch's record and layout, as the archive holds them.
pub struct ArchivableEpoch {
    record: Vec<u8>,
    layout: Vec<u8>,
}

/// Encodes `epoch`, which was made from `witness` and `operations`.
pub fn encode_for_archive(
    epoch: &Epoch,
    witness: &Witness,
    operations: &[SignedOperation],
    form: HistoryForm,
) -> ArchivableEpoch {
    if witness.version != ProtocolVersion::V1.to_number()
        || operations.iter().any(SignedOperation::has_extended_authorization)
    {
        // A record's layout locates only payments and outputs at fixed offsets.
        let section = encode_items(witness, operations);
        let rows = ItemRows::open(&section).expect("the encoder writes valid rows");
        return encode_rows_for_archive(epoch, witness, &rows);
    }
    let operations = EncodedOperations::new(operations);
    let (executed, input) = (&*epoch.executed, &witness.input);
    let mut bytes = [&epoch.witness[..], &operations.bytes].concat();
    let mut operation_groups = operations.groups;
    operation_groups.iter_mut().for_each(|(offset, _)| *offset += epoch.witness.len() as u32);
    let withdrawals_offset = epoch.witness.len()
        - measure_encoding(&witness.retirement_proofs)
        - input.withdrawals.len() * WITHDRAWAL_BYTES;
    let claims_end = withdrawals_offset - LENGTH_BYTES - measure_encoding(&input.token_operations);
    let layout = EpochLayout {
        withdrawals_offset: withdrawals_offset as u32,
        credit_runs: locate_credits(&input.claims, claims_end, executed.credits.len()),
        operation_groups,
        exit_indexes: epoch.batch.exit_indexes.clone(),
        ..EpochLayout::new(epoch)
    };
    let mut layout = encode(&layout);
    if form != HistoryForm::Whole {
        for (offset, count) in operations.withdrawing {
            erase_payments(&mut bytes[epoch.witness.len() + offset as usize..], count as usize);
        }
        let page_offsets;
        (bytes, page_offsets) = pack_pages(&bytes);
        layout.extend(encode(&page_offsets));
        debug_assert!(
            unpack_record(bytes.clone()) == [&epoch.witness[..], &operations.bytes].concat()
        );
    }
    ArchivableEpoch { record: bytes, layout }
}

/// Encodes `epoch`, which was made from `witness` and `rows`.
pub fn encode_rows_for_archive(
    epoch: &Epoch,
    witness: &Witness,
    rows: &ItemRows,
) -> ArchivableEpoch {
    let mut layout = encode(&(EpochLayout::new(epoch), &rows.header));
    if !epoch.executed.returns.is_empty() {
        layout.extend(encode(&DerivedExits::new(&epoch.executed)));
    }
    ArchivableEpoch { record: encode_record(rows, witness), layout }
}

/// Appends `encoded` to the archive, and indexes it as `epoch`.
pub fn archive_epoch(store: &mut Store, epoch: &Epoch, encoded: &ArchivableEpoch) {
    let executed = &*epoch.executed;
    let location = EpochLocation {
        record: store.append_record(&encoded.record),
        layout: store.append_record(&encoded.layout),
        first_position: executed.header.first_position,
        exit_count: executed.header.exit_count,
        operation_count: epoch.batch.content_hashes.len() as u32,
        witness_bytes: epoch.witness.len() as u32,
        completed_subtrees: executed.completed_subtrees.clone(),
    };
    tables::EPOCHS.put(store, &executed.header.height, &location);
}
