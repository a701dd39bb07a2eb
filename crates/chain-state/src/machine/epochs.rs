//! Applies one epoch, from an entry in rows or in the form of a release up to 0.3.0.

use std::mem::{replace, take};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use buttonwood_protocol::{
    Certificate, CheckpointClaims, CheckpointInclusion, EpochExtension, EpochInput, Height,
    LedgerBatch, PartScheduler, RegistryVersion, UnhashedItems, Witness, hash_operations,
};
use buttonwood_runtime::{join_computations, report_epoch_size};
use buttonwood_storage::{PostingStorage, StorageError, Store};

use super::returns::{index_returns, save_former_rules};
use super::{ChainMachine, OPERATION_COST};
use crate::history::{self, EntryItems, HistoryForm};
use crate::ledger::LedgerChanges;
use crate::operation_index::index_operations_beside;
use crate::operation_summary::OperationSummary;
use crate::rows::{DecodedEntry, RowEntry};
use crate::tables::{self, ClaimRun, DetachedNodes, ItemLocation};
use crate::{Epoch, EpochEntry, SealedEpoch, SequencerRun};

const IS_VALID: &str = "a sequencer commits only valid epochs";
/// An epoch with this many exits and claims fills large batches of postings. Part of the archive's format.
const MIN_LARGE_BATCH_ITEMS: usize = 4_096;

/// Runs the parts of an execution on several cores if the whole epoch's estimated cost is high.
struct PartCost(Duration);

impl PartScheduler for PartCost {
    fn join_parts<L, R: Send>(
        &self,
        left: impl FnOnce() -> L,
        right: impl FnOnce() -> R + Send,
    ) -> (L, R) {
        join_computations(self.0, left, right)
    }
}

/// What either form of entry gives.
struct NextEpoch<'a> {
    inclusions: Vec<CheckpointInclusion>,
    ledger_changes: LedgerChanges,
    summary: OperationSummary,
    content: EpochContent<'a>,
}

/// What the header and the history are made from.
struct EpochContent<'a> {
    timestamp_ms: u64,
    registry_version: RegistryVersion,
    claims: Vec<CheckpointClaims>,
    extension: EpochExtension,
    batch: LedgerBatch,
    items: EntryItems<'a>,
    form: HistoryForm,
    /// Whether this replica sends the witness.
    is_sequencer: bool,
}

fn select_form(skips_block: bool) -> HistoryForm {
    if skips_block { HistoryForm::Packed } else { HistoryForm::Compact }
}

impl ChainMachine {
    fn is_next_epoch(
        &self,
        run: SequencerRun,
        (height, stored_height): (Height, Height),
        inclusion_count: usize,
    ) -> bool {
        let header = self.get_header();
        self.is_tip_of_run(run)
            && height == header.height.next()
            && stored_height.0 == header.stored_height.0 + inclusion_count as u64
    }

    /// `prepared` is what this replica has derived from `bytes` as their sequencer.
    pub(super) fn apply_rows(
        &mut self,
        store: &mut Store,
        bytes: &[u8],
        prepared: Option<DecodedEntry>,
    ) -> Option<Arc<Epoch>> {
        let entry = RowEntry::open(bytes).expect(IS_VALID);
        let heights = (entry.header.height, entry.header.stored_height);
        if !self.is_next_epoch(entry.header.run, heights, entry.header.inclusions.len()) {
            return None;
        }
        let is_sequencer = prepared.is_some();
        let decoded = prepared.unwrap_or_else(|| entry.decode_rows().expect(IS_VALID));
        let RowEntry { header, items: rows, .. } = entry;
        assert_eq!(rows.header.chain, self.get_header().chain, "the rows are another chain's");
        self.check_inclusions(store, &header.inclusions);
        header.refusals.write_to(store);
        let next = NextEpoch {
            inclusions: header.inclusions,
            ledger_changes: decoded.ledger_changes,
            summary: decoded.items.summary,
            content: EpochContent {
                timestamp_ms: rows.header.timestamp_ms,
                registry_version: rows.header.registry_version,
                claims: decoded.items.claims,
                extension: rows.header.extension.clone(),
                batch: decoded.items.batch,
                items: EntryItems::Rows(&rows),
                form: select_form(header.skips_block),
                is_sequencer,
            },
        };
        let epoch = self.apply_epoch(store, next);
        self.last_run = Some((header.run.id, self.header_hash));
        if let Some(time_ms) = header.sealed_at_ms {
            tables::SEAL_TIMES.put(store, &header.height, &time_ms);
        }
        Some(epoch)
    }

    pub(crate) fn apply_sealed_epoch(
        &mut self,
        store: &mut Store,
        sealed: SealedEpoch,
    ) -> Option<Arc<Epoch>> {
        let run = SequencerRun { id: sealed.run, base_hash: sealed.entry.parent_hash };
        let heights = (sealed.height, sealed.stored_height);
        self.is_next_epoch(run, heights, sealed.entry.inclusions.len()).then(|| {
            sealed.refusals.write_to(store);
            let epoch = self.apply_entry(store, sealed.entry, select_form(sealed.skips_block));
            self.last_run = Some((sealed.run, self.header_hash));
            epoch
        })
    }

    pub(super) fn apply_entry(
        &mut self,
        store: &mut Store,
        entry: EpochEntry,
        form: HistoryForm,
    ) -> Arc<Epoch> {
        let (operations, hashes) = (&entry.operations, hash_operations(&entry.operations));
        let next = NextEpoch {
            inclusions: entry.inclusions,
            ledger_changes: entry.ledger_changes,
            summary: OperationSummary::from_operations(operations, &hashes),
            content: EpochContent {
                timestamp_ms: entry.timestamp_ms,
                registry_version: entry.registry_version,
                claims: entry.claims,
                extension: entry.extension,
                batch: LedgerBatch::from_hashes(operations, &hashes, entry.timestamp_ms),
                items: EntryItems::Operations(operations),
                form,
                is_sequencer: false,
            },
        };
        self.apply_epoch(store, next)
    }

    fn apply_epoch(&mut self, store: &mut Store, next: NextEpoch) -> Arc<Epoch> {
        let NextEpoch { inclusions, ledger_changes, summary, content } = next;
        let stored_height = Height(self.get_header().stored_height.0 + inclusions.len() as u64);
        for inclusion in inclusions {
            let height = self.store_certificate(store, inclusion);
            if matches!(content.items, EntryItems::Operations(_)) {
                history::compact_due_epochs(store, height);
            }
        }
        save_former_rules(store, self.get_header().height.next(), &summary.records);
        for (key, record) in &summary.records {
            tables::RECORDS.put(store, key, record);
        }
        if let Some(authority) = summary.new_authority.or(content.extension.new_authority) {
            let former = replace(&mut self.token_authority, authority);
            tables::FORMER_AUTHORITIES.put(store, &self.get_header().height.next(), &former);
        }

        let sources = content.claims.iter().flat_map(|claims| &claims.sources);
        let item_count = summary.keys.len() + sources.map(|it| it.exits.len()).sum::<usize>();
        report_epoch_size(item_count);
        self.unflushed_item_count += item_count;
        let cost = OPERATION_COST * item_count as u32;
        let time = (self.get_header().height.next(), content.timestamp_ms);
        let epoch = index_operations_beside(store, &summary.keys, time, |store| {
            ledger_changes.write_beside(store, cost, |store| {
                self.build_epoch(store, content, &summary, stored_height, cost)
            })
        });
        self.unstored_epochs.push_back(epoch.clone());
        epoch
    }

    /// Executes and stores an epoch, apart from its transfer ids and ledger changes. If its `cost` is
    /// high, whatever needs no store runs beside the writes.
    fn build_epoch(
        &mut self,
        store: &mut Store,
        content: EpochContent,
        summary: &OperationSummary,
        stored_height: Height,
        cost: Duration,
    ) -> Arc<Epoch> {
        let EpochContent {
            timestamp_ms,
            registry_version,
            claims,
            extension,
            mut batch,
            items: entry_items,
            form,
            is_sequencer,
        } = content;
        let input = EpochInput {
            timestamp_ms,
            registry_version,
            stored_height,
            ledger_hash: batch.compute_ledger_hash(),
            claims,
            token_operations: take(&mut batch.token_operations),
            withdrawals: take(&mut batch.withdrawals),
            extension,
        };
        if form != HistoryForm::Whole && !replace(&mut self.has_begun_migration, true) {
            history::begin_migration(store, self.get_header().height);
        }
        let nodes = DetachedNodes::new(store);
        let write_indexes = |items: UnhashedItems| {
            index_claims(store, items);
            index_returns(store, items);
            let storage = select_posting_storage(form, entry_items, items);
            Arc::make_mut(&mut self.wallet_index).add_epoch(store, storage, items, summary);
        };
        let result = self.state.execute_beside(&input, &nodes, &PartCost(cost), write_indexes);
        let (executed, previous) = result.expect(IS_VALID);
        self.header_hash = executed.header.compute_hash();
        let (witness, output_offsets) =
            (Arc::new(Witness::new(previous, input)), summary.output_offsets.clone());
        let epoch = Epoch::from_parts(witness.clone(), output_offsets, Arc::new(executed), batch);
        let mut append_epoch = || {
            let encoded = history::encode_epoch(&epoch, &witness, entry_items, form);
            history::append_epoch(store, &epoch, &encoded);
        };
        match is_sequencer {
            // Its main thread reads the witness next.
            true => _ = join_computations(cost, append_epoch, || epoch.witness.encode_now()),
            false => append_epoch(),
        }
        Arc::new(epoch)
    }

    /// Stops the process unless `inclusions` prove this replica's own next headers. The next start then
    /// replaces the state with a peer's, because this one could prove none of the certified exits.
    fn check_inclusions(&self, store: &Store, inclusions: &[CheckpointInclusion]) {
        for (epoch, inclusion) in self.unstored_epochs.iter().zip(inclusions) {
            let header = epoch.get_header();
            let result = inclusion.verify_proof(&header.compute_hash()).map_err(|error| {
                let (chain, height) = (header.chain, header.height);
                let cause = format!(
                    "this replica's header of chain {chain} at height {height} is not the certified one: {error}"
                );
                StorageError::Corrupt { path: PathBuf::from("tables"), cause }
            });
            store.stop_on_failure(result);
        }
    }

    /// Returns the certificate's height.
    fn store_certificate(&mut self, store: &mut Store, inclusion: CheckpointInclusion) -> Height {
        let epoch = self.unstored_epochs.pop_front().expect("only committed epochs are certified");
        let header = epoch.get_header().clone();
        let height = header.height;
        if !inclusion.is_over_quota {
            for (destination, position) in epoch.list_deliveries() {
                tables::PACKED_DELIVERY_EPOCHS.insert_row(store, destination, position, &height);
            }
        }
        let certificate = Certificate { header, inclusion };
        history::append_certificate(store, &self.compactor, &epoch, certificate);
        height
    }
}

fn index_claims(store: &mut Store, UnhashedItems { height, credits, .. }: UnhashedItems) {
    let mut first_credit = ItemLocation { height, index: 0 };
    let mut rows = Vec::from_iter(tables::split_claim_runs(credits).map(|run| {
        let (first, last) = (&run[0], &run[run.len() - 1]);
        let value = ClaimRun { first_position: first.position, first_credit };
        first_credit.index += run.len() as u32;
        (last.source, last.position, value)
    }));
    // Consecutive writes then share their path in the store's B-tree. Each source keeps its order.
    rows.sort_by_key(|row| row.0);
    for (source, position, value) in rows {
        tables::PACKED_CLAIM_RUNS.insert_row(store, source, position, &value);
    }
}

/// It determines the archive's bytes, so an entry of a release keeps the storage of that release.
fn select_posting_storage(
    form: HistoryForm,
    entry_items: EntryItems,
    items: UnhashedItems,
) -> PostingStorage {
    let is_large = items.credits.len() + items.exits.len() >= MIN_LARGE_BATCH_ITEMS;
    match (form, entry_items) {
        (HistoryForm::Whole, _) => PostingStorage::Tables,
        (_, EntryItems::Rows(_)) if is_large => PostingStorage::LargeBatches,
        _ => PostingStorage::TablesAndArchive,
    }
}
