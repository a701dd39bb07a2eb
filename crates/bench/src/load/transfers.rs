//! [`TransferTable`]: every transfer of a run with its signature, and how far each has come.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::BuildHasher;
use std::sync::Arc;
use std::sync::atomic::{AtomicU8, AtomicUsize, Ordering};
use std::time::Duration;

use buttonwood_protocol::{
    Action, Amount, Exit, Genesis, NetworkId, Operation, Output, OutputTerms, Position, PublicKey,
    Reference, Signature, SignedOperation, TransferId, WalletKey,
};
use buttonwood_runtime::Host;
use parking_lot::RwLock;
use rayon::prelude::*;
use tokio::sync::Notify;

use super::signing::sign_operations;
use super::transfer_id::invert_transfer_id;
use super::{Shard, Wallets, build_transfer_id};
use crate::history::{Event, ITEMS_PER_EVENT, ObservedExit, Recorder};
use crate::trace::{Trace, Transfer, TransferIndex};

/// Long enough that no operation expires in any run.
const OPERATION_LIFETIME_MS: u64 = 30 * 86_400_000;
const ROWS_PER_SIGNING_TASK: usize = 1_024;

/// The source has given a receipt or a final error.
const ANSWERED: u8 = 1;
/// The exit is credited, or no credit is expected.
const RESOLVED: u8 = 2;
const CREDITED: u8 = 4;
const FINISHED: u8 = ANSWERED | RESOLVED;

pub struct TransferTable {
    trace: Arc<Trace>,
    shard: Shard,
    wallets: Wallets,
    recorder: Arc<Recorder>,
    network: NetworkId,
    valid_until_ms: u64,
    reference_bytes: Option<u8>,
    /// Of the shard's rows, in their order.
    signatures: Vec<(PublicKey, Signature)>,
    /// By row: an index into `signatures`, or beyond it for another shard's row.
    signature_indexes: Vec<u32>,
    /// By row.
    flags: Vec<AtomicU8>,
    added_transfers: RwLock<Vec<(Transfer, AtomicU8)>>,
    /// The certified batch withdrawals, by the index of their first output, which is their transfer
    /// id: that output's position, and the number of outputs.
    batches: RwLock<BTreeMap<TransferIndex, (Position, u32)>>,
    /// The `valid_until_ms` of the added transfers that expire during the run.
    expiries_ms: RwLock<BTreeMap<TransferIndex, u64>>,
    returnable_transfers: RwLock<BTreeSet<TransferIndex>>,
    unfinished_row_count: AtomicUsize,
    rows_finished: Notify,
}

/// Returns `length` letters that differ between almost all transfers, and do not compress.
fn build_reference(transfer: &Transfer, length: u8) -> Reference {
    let hasher = foldhash::fast::FixedState::default();
    let seed = (transfer.sender, transfer.recipient, transfer.amount);
    let bytes = (0u8..).flat_map(|index| hasher.hash_one((seed, index)).to_le_bytes());
    let text = Vec::from_iter(bytes.take(length.into()).map(|byte| b'A' + byte % 26));
    Reference::from_bytes(&text).expect("the option's range bounds the length")
}

impl TransferTable {
    /// Signs the rows of `shard`, on all cores, and defines the rows in the history.
    pub fn new(
        trace: Arc<Trace>,
        shard: Shard,
        wallets: Wallets,
        genesis: &Genesis,
        reference_bytes: Option<u8>,
        recorder: Arc<Recorder>,
    ) -> Self {
        for rows in trace.transfers.chunks(ITEMS_PER_EVENT).filter(|_| shard.is_first()) {
            recorder.record_event(&Event::Transfers(rows.to_vec()));
        }
        // Another shard's row starts as finished.
        let build_flags = |row| AtomicU8::new(if shard.has_row(row) { 0 } else { FINISHED });
        let row_count = trace.transfers.iter().filter(|row| shard.has_row(row)).count();
        let mut table = Self {
            network: genesis.compute_network_id(),
            valid_until_ms: genesis.time_ms + OPERATION_LIFETIME_MS,
            reference_bytes,
            signatures: Vec::new(),
            signature_indexes: Vec::new(),
            flags: trace.transfers.iter().map(build_flags).collect(),
            added_transfers: RwLock::default(),
            batches: RwLock::default(),
            expiries_ms: RwLock::default(),
            returnable_transfers: RwLock::default(),
            unfinished_row_count: AtomicUsize::new(row_count),
            rows_finished: Notify::new(),
            trace,
            shard,
            wallets,
            recorder,
        };
        (table.signatures, table.signature_indexes) = table.sign_rows();
        table
    }

    /// Signing ahead leaves the load generator's cores to the load.
    fn sign_rows(&self) -> (Vec<(PublicKey, Signature)>, Vec<u32>) {
        let rows = &self.trace.transfers;
        let own_rows = (0..).zip(rows).filter(|(_, row)| self.shard.has_row(row));
        let own_rows = Vec::from_iter(own_rows.map(|(index, _)| index));
        let blank = (PublicKey([0; 32]), Signature([0; 64]));
        let mut signatures = Vec::from_par_iter(rayon::iter::repeat_n(blank, own_rows.len()));
        let tasks = signatures.par_chunks_mut(ROWS_PER_SIGNING_TASK);
        tasks.zip(own_rows.par_chunks(ROWS_PER_SIGNING_TASK)).for_each(|(signatures, indexes)| {
            let get_row = |index: TransferIndex| &rows[index as usize];
            let senders =
                indexes.iter().map(|index| (*index, self.get_sender_wallet(get_row(*index))));
            let senders = Vec::from_iter(senders);
            let build_operation = |index| self.build_operation(index, get_row(index));
            let signed = sign_operations(self.network, &senders, build_operation);
            for (signature, signed) in signatures.iter_mut().zip(signed) {
                let (key, value) = signed.get_ed25519_parts().expect("the key is Ed25519");
                *signature = (key, *value);
            }
        });
        let mut signature_indexes = vec![u32::MAX; rows.len()];
        for (signature_index, index) in (0..).zip(own_rows) {
            signature_indexes[index as usize] = signature_index;
        }
        (signatures, signature_indexes)
    }

    fn get_sender_wallet(&self, transfer: &Transfer) -> u64 {
        self.trace.accounts[transfer.sender as usize].wallet
    }

    fn sign_operation(&self, index: TransferIndex, operation: &Operation) -> SignedOperation {
        let senders = [(index, self.get_sender_wallet(&self.get_transfer(index)))];
        let signed = sign_operations(self.network, &senders, |_| operation.clone()).next();
        signed.expect("there is one for each transfer")
    }

    fn build_output(&self, index: TransferIndex, transfer: &Transfer) -> Output {
        let is_row = (index as usize) < self.flags.len();
        let is_returnable = !is_row && self.returnable_transfers.read().contains(&index);
        Output {
            destination: transfer.destination,
            recipient: self.wallets.get_address(transfer.recipient),
            token: self.trace.get_token_id(transfer.token),
            amount: Amount(transfer.amount),
            claim_mode: transfer.get_claim_mode(),
            reference: self.reference_bytes.map(|length| build_reference(transfer, length)),
            terms: OutputTerms::new(is_returnable, None),
        }
    }

    fn build_operation(&self, index: TransferIndex, transfer: &Transfer) -> Operation {
        Operation {
            chain: transfer.source,
            transfer_id: build_transfer_id(index),
            valid_until_ms: self.get_valid_until_ms(index),
            action: Action::Withdraw { outputs: vec![self.build_output(index, transfer)] },
            guard: None,
        }
    }

    pub fn get_trace(&self) -> &Trace {
        &self.trace
    }

    pub fn get_network_id(&self) -> NetworkId {
        self.network
    }

    pub fn get_shard(&self) -> &Shard {
        &self.shard
    }

    pub fn get_wallets(&self) -> &Wallets {
        &self.wallets
    }

    /// Defines a transfer that is not a row. The checks account for it like a row, except that it
    /// need not finish and has no latency.
    pub fn add_transfer(&self, transfer: Transfer) -> TransferIndex {
        self.add_copies(transfer, 1)
    }

    /// As [`Self::add_transfer`], for a transfer that expires `validity` from now.
    pub fn add_expiring_transfer(&self, transfer: Transfer, validity: Duration) -> TransferIndex {
        let index = self.add_transfer(transfer);
        let valid_until_ms = Host::real().get_unix_time_ms() + validity.as_millis() as u64;
        let time_us = self.recorder.get_time_us() + validity.as_micros() as u64;
        self.expiries_ms.write().insert(index, valid_until_ms);
        self.recorder.record_event(&Event::Expiry { transfer: index, time_us });
        index
    }

    /// As [`Self::add_transfer`], for a transfer that its destination may return.
    pub fn add_returnable_transfer(&self, transfer: Transfer) -> TransferIndex {
        let index = self.add_transfer(transfer);
        self.returnable_transfers.write().insert(index);
        index
    }

    pub fn get_valid_until_ms(&self, index: TransferIndex) -> u64 {
        let is_row = (index as usize) < self.flags.len();
        let expiry_ms = (!is_row).then(|| self.expiries_ms.read().get(&index).copied());
        expiry_ms.flatten().unwrap_or(self.valid_until_ms)
    }

    /// Defines `count` equal transfers, and returns the index of the first.
    pub(super) fn add_copies(&self, transfer: Transfer, count: u32) -> TransferIndex {
        let mut added_transfers = self.added_transfers.write();
        let first_index = (self.flags.len() + added_transfers.len()) as TransferIndex;
        // Recorded under the lock, because the order of the events assigns the indexes.
        self.recorder.record_event(&Event::Transfers(vec![transfer; count as usize]));
        added_transfers.extend((0..count).map(|_| (transfer, AtomicU8::new(0))));
        first_index
    }

    /// Signs one withdrawal whose outputs are the `count` copies from `first_index` on.
    pub(super) fn build_signed_batch(
        &self,
        first_index: TransferIndex,
        count: u32,
    ) -> SignedOperation {
        let transfer = self.get_transfer(first_index);
        let action = Action::Withdraw {
            outputs: vec![self.build_output(first_index, &transfer); count as usize],
        };
        let operation = Operation { action, ..self.build_operation(first_index, &transfer) };
        self.sign_operation(first_index, &operation)
    }

    /// From now on, each exit of the batch matches the copy that its position names.
    pub(super) fn locate_batch(
        &self,
        first_index: TransferIndex,
        first_position: Position,
        count: u32,
    ) {
        self.batches.write().insert(first_index, (first_position, count));
    }

    /// Returns whether the transfer is a later output of a batch, so that its index is no transfer id.
    pub(super) fn is_later_output(&self, index: TransferIndex) -> bool {
        let batches = self.batches.read();
        let batch = batches.range(..index).next_back();
        batch.is_some_and(|(first_index, (_, count))| index - first_index < *count)
    }

    fn find_transfer_index(&self, id: TransferId, position: Position) -> Option<TransferIndex> {
        let index = invert_transfer_id(id)?;
        if (index as usize) < self.flags.len() {
            return Some(index);
        }
        let Some(&(first_position, count)) = self.batches.read().get(&index) else {
            return Some(index);
        };
        let offset = u32::try_from(position.0.checked_sub(first_position.0)?).ok()?;
        (offset < count).then(|| index + offset)
    }

    fn visit_entry<T>(
        &self,
        index: TransferIndex,
        visit: impl FnOnce(&Transfer, &AtomicU8) -> T,
    ) -> Option<T> {
        let index = index as usize;
        let Some(added_index) = index.checked_sub(self.flags.len()) else {
            return Some(visit(&self.trace.transfers[index], &self.flags[index]));
        };
        let added_transfers = self.added_transfers.read();
        added_transfers.get(added_index).map(|(transfer, flags)| visit(transfer, flags))
    }

    pub fn get_transfer(&self, index: TransferIndex) -> Transfer {
        self.visit_entry(index, |transfer, _| *transfer).expect("the transfer is defined")
    }

    pub fn build_signed_operation(&self, index: TransferIndex) -> SignedOperation {
        let transfer = self.get_transfer(index);
        let operation = self.build_operation(index, &transfer);
        let signature_index = self.signature_indexes.get(index as usize);
        match signature_index.and_then(|index| self.signatures.get(*index as usize)) {
            Some(&(key, signature)) => SignedOperation {
                signer: WalletKey::Ed25519(key),
                operation,
                signature: signature.into(),
            },
            None => self.sign_operation(index, &operation),
        }
    }

    /// Compares every field of `exit` with the transfer that its transfer id names.
    pub fn match_exit(&self, exit: &Exit) -> ObservedExit {
        let Exit { source, position, range_start, destination, payment } = *exit;
        let index = self.find_transfer_index(payment.transfer_id, position);
        let is_match = |index, transfer: &Transfer| {
            let sender = self.wallets.get_address(transfer.sender);
            let expected =
                self.build_output(index, transfer).to_withdrawal(sender, payment.transfer_id, 0);
            (transfer.source, expected.destination, expected.payment)
                == (source, destination, payment)
        };
        match index
            .filter(|index| self.visit_entry(*index, |it, _| is_match(*index, it)) == Some(true))
        {
            Some(transfer) => ObservedExit::Matched { transfer, position, range_start },
            None => ObservedExit::Unmatched {
                exit: Box::new(*exit),
                recipient: self.wallets.find_account(destination, payment.recipient),
            },
        }
    }

    fn set_flags(&self, index: TransferIndex, added: u8) {
        let previous = self.visit_entry(index, |_, flags| flags.fetch_or(added, Ordering::Relaxed));
        let is_finishing = previous.is_some_and(|flags| {
            flags & FINISHED != FINISHED && (flags | added) & FINISHED == FINISHED
        });
        if is_finishing
            && (index as usize) < self.flags.len()
            && self.unfinished_row_count.fetch_sub(1, Ordering::AcqRel) == 1
        {
            self.rows_finished.notify_one();
        }
    }

    pub(super) fn mark_answered(&self, index: TransferIndex, is_credit_expected: bool) {
        self.set_flags(index, if is_credit_expected { ANSWERED } else { ANSWERED | RESOLVED });
    }

    pub(super) fn mark_credited(&self, exit: &ObservedExit) {
        if let ObservedExit::Matched { transfer, .. } = exit {
            self.set_flags(*transfer, RESOLVED | CREDITED);
        }
    }

    /// Returns whether the destination's credit stream has delivered the transfer.
    pub fn is_credited(&self, index: TransferIndex) -> bool {
        self.visit_entry(index, |_, flags| flags.load(Ordering::Relaxed) & CREDITED != 0)
            == Some(true)
    }

    pub(super) fn is_row_finished(&self, index: TransferIndex) -> bool {
        self.flags[index as usize].load(Ordering::Relaxed) & FINISHED == FINISHED
    }

    pub(super) async fn wait_until_rows_finish(&self) {
        if self.unfinished_row_count.load(Ordering::Acquire) > 0 {
            self.rows_finished.notified().await;
        }
    }

    pub(super) fn list_unanswered_transfers(&self) -> Vec<TransferIndex> {
        let added_transfers = self.added_transfers.read();
        let all_flags = self.flags.iter().chain(added_transfers.iter().map(|(_, flags)| flags));
        let is_unanswered = |flags: &AtomicU8| flags.load(Ordering::Relaxed) & ANSWERED == 0;
        (0..)
            .zip(all_flags)
            .filter_map(|(index, flags)| is_unanswered(flags).then_some(index))
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use buttonwood_protocol::{Address, ChainId, ClaimMode};

    use super::*;
    use crate::scenario::{GenerateOptions, generate_trace};

    /// Returns the table and the index of its last transfer, which is not a row.
    fn build_table() -> (TransferTable, TransferIndex) {
        let scenario = "peak".into();
        let options = GenerateOptions {
            scenario,
            scale: 1e-5,
            seed: 1,
            duration_s: Some(1),
            rate: Some(50.0),
            ..Default::default()
        };
        let trace = Arc::new(generate_trace(&options).unwrap());
        let genesis = Genesis {
            time_ms: 0,
            operator_key: PublicKey([1; 32]),
            aggregator_key: PublicKey([2; 32]),
            attestation_threshold: 1,
            checker_keys: Vec::new(),
            chains: Vec::new(),
            listed_tokens: Vec::new(),
            protocol_version: buttonwood_protocol::ProtocolVersion::LATEST,
        };
        let recorder = Recorder::create(
            tempfile::NamedTempFile::new().unwrap().path(),
            std::time::Instant::now(),
        )
        .unwrap();
        let shard = Shard::split_trace(&trace, 0, 1);
        let wallets = Wallets::derive(&trace);
        let table =
            TransferTable::new(trace.clone(), shard, wallets, &genesis, None, recorder.into());
        let index = table.add_transfer(Transfer { claim_delay_ms: None, ..trace.transfers[0] });
        assert_eq!(index as usize, trace.transfers.len());
        (table, index)
    }

    #[test]
    fn rows_and_added_transfers_have_valid_signatures() {
        let (table, last_index) = build_table();
        for index in 0..=last_index {
            assert!(table.build_signed_operation(index).verify_signature(table.network).is_ok());
        }
    }

    #[test]
    fn an_exit_matches_its_transfer_only_if_every_field_is_equal() {
        let (table, transfer) = build_table();
        let signed = table.build_signed_operation(transfer);
        let Operation { chain: source, transfer_id, .. } = signed.operation;
        let withdrawal = signed.operation.get_outputs()[0].to_withdrawal(
            signed.compute_sender(),
            transfer_id,
            0,
        );
        let (position, range_start) = (Position(9), Position(4));
        let exit = Exit {
            source,
            position,
            range_start,
            destination: withdrawal.destination,
            payment: withdrawal.payment,
        };
        assert_eq!(
            table.match_exit(&exit),
            ObservedExit::Matched { transfer, position, range_start }
        );
        let changes: [fn(&mut Exit); 8] = [
            |exit| exit.source = ChainId(7),
            |exit| exit.destination = ChainId(7),
            |exit| exit.payment.sender = Address([0; 20]),
            |exit| exit.payment.recipient = Address([0; 20]),
            |exit| exit.payment.token.issuer = ChainId(7),
            |exit| exit.payment.amount.0 += 1,
            |exit| exit.payment.transfer_id.0[0] = 1,
            |exit| exit.payment.claim_mode = ClaimMode::Manual,
        ];
        for change in changes {
            let mut changed = exit;
            change(&mut changed);
            let observed = table.match_exit(&changed);
            assert!(matches!(observed, ObservedExit::Unmatched { exit, .. } if *exit == changed));
        }
    }
}
