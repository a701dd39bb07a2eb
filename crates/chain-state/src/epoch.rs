//! A committed epoch in memory, and the receipts and proofs that are made from it.

use std::sync::{Arc, OnceLock};

use buttonwood_delivery::ExitLog;
use buttonwood_messages::ApiError;
use buttonwood_protocol::{
    Certificate, ChainId, ClaimBundle, ClaimMode, ClaimReceipt, EpochHeader, EpochRecord,
    EpochTransfers, ExecutedEpoch, Exit, Hash, LedgerBatch, OperationInclusion, OperationReceipt,
    Position, SignedOperation, TransferKind, Witness,
};

use super::EncodedWitness;
use super::epoch_reader::check_credited;
use super::tables::decode_value;

#[derive(Debug)]
pub struct Epoch {
    pub executed: Arc<ExecutedEpoch>,
    pub witness: EncodedWitness,
    /// The lowest sequence among the checkpoints of its claims and refunds.
    pub first_claimed_sequence: Option<u64>,
    /// Without its withdrawals and token operations, which are in the witness. Its `exit_indexes` count
    /// the derived exits too.
    pub batch: LedgerBatch,
    /// Operation `i` has the outputs from `output_offsets[i]` up to `output_offsets[i + 1]`.
    output_offsets: Vec<usize>,
    /// The credits' indexes in order of source and position, from the first search on.
    credit_order: OnceLock<Vec<u32>>,
}

impl Epoch {
    pub fn new(record: &EpochRecord, executed: ExecutedEpoch, batch: LedgerBatch) -> Self {
        Self::from_record(record.witness.clone(), &record.operations, executed, batch)
    }

    fn from_record(
        witness: Witness,
        operations: &[SignedOperation],
        executed: ExecutedEpoch,
        batch: LedgerBatch,
    ) -> Self {
        let mut output_offsets = vec![0];
        for (index, signed) in operations.iter().enumerate() {
            output_offsets.push(output_offsets[index] + signed.operation.get_outputs().len());
        }
        let epoch = Self::from_parts(Arc::new(witness), output_offsets, Arc::new(executed), batch);
        // Caches count the encoding's bytes, which are fewer.
        epoch.witness.encode_now();
        epoch
    }

    pub(crate) fn from_parts(
        witness: Arc<Witness>,
        output_offsets: Vec<usize>,
        executed: Arc<ExecutedEpoch>,
        batch: LedgerBatch,
    ) -> Self {
        let mut batch =
            LedgerBatch { withdrawals: Vec::new(), token_operations: Vec::new(), ..batch };
        if !executed.returns.is_empty() {
            let exits = (0..).zip(&executed.exits);
            let indexes = Vec::from_iter(exits.filter(|(_, it)| !it.payment.terms.is_return()));
            batch.exit_indexes.iter_mut().for_each(|index| *index = indexes[*index as usize].0);
        }
        let first_claimed_sequence =
            witness.input.iterate_checkpoints().map(|signed| signed.checkpoint.sequence).min();
        Self {
            executed,
            witness: EncodedWitness::new(witness),
            first_claimed_sequence,
            batch,
            output_offsets,
            credit_order: OnceLock::new(),
        }
    }

    /// Rebuilds an epoch from its archived `EpochRecord`.
    pub fn from_archive(record: &[u8]) -> Self {
        let EpochRecord { witness, operations } = decode_value(record);
        let executed = witness.execute().expect("an archived witness executes");
        let batch = LedgerBatch::new(&operations, executed.header.timestamp_ms);
        Self::from_record(witness, &operations, executed, batch)
    }

    pub fn get_header(&self) -> &EpochHeader {
        &self.executed.header
    }

    /// Returns the index among the exits of each output of the operation at `index`.
    pub fn get_exit_indexes(&self, index: u32) -> &[u32] {
        let outputs = self.output_offsets[index as usize]..self.output_offsets[index as usize + 1];
        &self.batch.exit_indexes[outputs]
    }

    /// Returns the index of the credit of the exit at `position` of `source`.
    pub fn find_credit(&self, source: ChainId, position: Position) -> Option<u32> {
        let credits = &self.executed.credits;
        let get_key =
            |index: &u32| (credits[*index as usize].source, credits[*index as usize].position);
        let order = self.credit_order.get_or_init(|| {
            let mut order = Vec::from_iter(0..credits.len() as u32);
            // This sort merges the ascending runs, of which each bundle is one.
            order.sort_by_key(get_key);
            order
        });
        order.binary_search_by_key(&(source, position), get_key).ok().map(|rank| order[rank])
    }

    /// Lists each destination of an automatic exit, with the position of the last one to it.
    pub fn list_deliveries(&self) -> impl Iterator<Item = (ChainId, Position)> {
        let groups =
            self.executed.exits.chunk_by(|left, right| left.destination == right.destination);
        groups.filter_map(|exits| Some((exits[0].destination, find_last_automatic(exits)?)))
    }

    /// Returns the position of the last automatic exit to `destination`.
    pub fn find_last_delivery(&self, destination: ChainId) -> Option<Position> {
        let exits = &self.executed.exits;
        let start = exits.partition_point(|exit| exit.destination < destination);
        find_last_automatic(
            &exits[start..exits.partition_point(|exit| exit.destination <= destination)],
        )
    }
}

/// The methods of `EpochReader`, whose reads cannot fail in memory.
impl Epoch {
    pub fn load_exit_log(&self) -> ExitLog {
        ExitLog::from_executed(self.executed.clone())
    }

    pub fn get_content_hash(&self, index: u32) -> Hash {
        self.batch.content_hashes[index as usize]
    }

    pub fn build_operation_receipt(
        &self,
        index: u32,
        certificate: Arc<Certificate>,
    ) -> OperationReceipt {
        let exit_indexes = self.get_exit_indexes(index);
        let inclusion = if exit_indexes.is_empty() {
            OperationInclusion::Ledger {
                content_hash: self.batch.content_hashes[index as usize],
                index,
                count: self.batch.content_hashes.len() as u32,
                authorizations_hash: self.batch.authorizations_hash,
                proof: self
                    .batch
                    .operation_log
                    .prove(&[index.into()])
                    .expect("the operation exists"),
            }
        } else {
            let mut sorted = Vec::from_iter(exit_indexes.iter().copied().map(u64::from));
            sorted.sort_unstable();
            OperationInclusion::Exits {
                exits: exit_indexes
                    .iter()
                    .map(|index| self.executed.exits[*index as usize])
                    .collect(),
                proof: self.executed.exit_log.prove(&sorted).expect("the exits exist"),
            }
        };
        OperationReceipt { certificate, inclusion }
    }

    pub fn build_claim_receipt(
        &self,
        claim_index: u32,
        certificate: Arc<Certificate>,
    ) -> Result<ClaimReceipt, ApiError> {
        let proof =
            self.executed.claim_log.prove(&[claim_index.into()]).expect("the credit exists");
        let exit = self.executed.credits[claim_index as usize];
        check_credited(
            ClaimReceipt { certificate, exit, claim_index, proof },
            &self.executed.returns,
        )
    }

    pub fn build_claim_bundle(
        &self,
        position: Position,
        max_count: usize,
        certificate: &Certificate,
    ) -> ClaimBundle {
        let first_index = position.0 - self.get_header().first_position.0;
        let exits = &self.executed.exits[first_index as usize..];
        let selected = exits
            .iter()
            .take(max_count)
            .take_while(|exit| exit.destination == exits[0].destination);
        let indexes = Vec::from_iter(first_index..first_index + selected.count() as u64);
        ClaimBundle::from_epoch(&self.executed, &certificate.inclusion, &indexes)
    }

    pub fn list_transfers(
        &self,
        kind: TransferKind,
        certificate: Arc<Certificate>,
    ) -> EpochTransfers {
        let transfers = match kind {
            TransferKind::Exits => (self.executed.exits.clone(), &[][..]),
            TransferKind::Credits => (self.executed.credits.clone(), &self.executed.returns[..]),
        };
        EpochTransfers::new(certificate, transfers, self.witness.len() as u32)
    }
}

/// `exits` share a destination, so the automatic ones come first.
fn find_last_automatic(exits: &[Exit]) -> Option<Position> {
    let count = exits.partition_point(|exit| exit.payment.claim_mode == ClaimMode::Automatic);
    exits[..count].last().map(|exit| exit.position)
}
