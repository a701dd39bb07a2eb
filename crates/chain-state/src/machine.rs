//! The chain's state machine: applies each committed entry to the ledger, maps, indexes and archive.

mod abandonment;
mod epochs;
mod lost_history;
mod rebuild;
mod returns;
pub(super) mod rewind;
#[cfg(test)]
mod rule_tests;

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Weak};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_protocol::{
    Address, Amount, BalanceTree, ChainGenesis, ChainId, ChainRules, ChainState, EpochHeader, Gap,
    Hash, Height, Ledger, LedgerState, NetworkId, NullifierSet, OutflowLevel, Position, PublicKey,
    TokenId, VersionedPolicy, encode,
};
use buttonwood_replication::{AppliedMark, HeaderMark, StateMachine};
use buttonwood_runtime::BoxFuture;
use buttonwood_storage::{RecordLocation, Store};
use tokio::sync::watch;

pub use self::abandonment::Abandonment;
pub use self::lost_history::{Replay, Rewind, RuleException, check_backup_holds_header};
pub use self::rebuild::{HeldHeaders, ReplayedChain};
use super::history::{self, Compactor, HistoryForm};
use super::operation_index::has_table_operations;
use super::tables::{self, StoredNodes};
use super::{
    Command, DraftLedger, Epoch, EpochEntry, PreparedEpochs, RunId, SequencerRun, WalletIndex,
};

/// A Merkle map with more nodes than this in memory drops its idle ones at the next flush. A node
/// takes about 150 bytes, and each unclaimed exit adds two to the nullifier set on every replica.
const MAX_LOADED_MAP_NODES: usize = 1 << 10;
/// The balance tree has a node for each token and about as many branches, and a busy chain soon visits
/// each again. So its limit grows by about one path for each item since the last flush, up to 40 MB.
const BALANCE_NODES_PER_ITEM: usize = 16;
const MAX_LOADED_BALANCE_NODES: usize = 1 << 18;
/// About 100 operations, which take under a millisecond to apply.
const MAX_SMALL_COMMAND_BYTES: usize = 16 << 10;
const GENESIS_CHUNK_BYTES: usize = 2 << 20;
/// The time to index, hash and encode one operation.
pub(super) const OPERATION_COST: Duration = Duration::from_micros(3);

pub struct ChainMachine {
    state: ChainState,
    header_hash: Hash,
    /// The run of the last sealed epoch, with that epoch's header hash. So any other change of the
    /// header ends the run.
    last_run: Option<(RunId, Hash)>,
    prepared_epochs: Weak<PreparedEpochs>,
    token_authority: Address,
    genesis_chunks: Vec<RecordLocation>,
    /// The epochs above `stored_height`, in order.
    unstored_epochs: VecDeque<Arc<Epoch>>,
    /// The operations and credits since the last flush. It affects only memory.
    unflushed_item_count: usize,
    /// Saves each epoch a look-up. False if that is unknown.
    has_begun_migration: bool,
    compactor: Compactor,
    wallet_index: Arc<WalletIndex>,
    /// Saves each new operation a look-up, on a chain that release 0.1.0 never ran.
    pub has_table_operations: bool,
    policy: watch::Sender<Arc<VersionedPolicy>>,
}

/// The part of the machine that is in no other table.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct MachineSnapshot {
    header: EpochHeader,
    frontier: Vec<Hash>,
    token_authority: Address,
    genesis_chunks: Vec<RecordLocation>,
    /// Only releases up to 0.3.0 used it.
    delivery_cursors: BTreeMap<ChainId, Position>,
}

impl ChainMachine {
    /// Restores the machine of the last flush, or returns `None` for an empty `store`.
    pub fn load(store: &Store) -> Option<Self> {
        let snapshot = tables::SNAPSHOT.get(store, &())?;
        let unstored_heights = snapshot.header.stored_height.0 + 1..=snapshot.header.height.0;
        let unstored_epochs = unstored_heights.map(|height| {
            Arc::new(Epoch::from_archive(&history::read_unstored_record(store, Height(height))))
        });
        Some(Self {
            unstored_epochs: unstored_epochs.collect(),
            header_hash: snapshot.header.compute_hash(),
            state: ChainState::open(snapshot.header, snapshot.frontier)
                .expect("the header and its frontier are flushed together"),
            last_run: tables::LAST_RUN.get(store, &()),
            prepared_epochs: Weak::new(),
            token_authority: snapshot.token_authority,
            genesis_chunks: snapshot.genesis_chunks,
            policy: watch::Sender::new(Arc::new(load_policy(store))),
            wallet_index: Arc::new(WalletIndex::load(store)),
            unflushed_item_count: 0,
            has_begun_migration: false,
            compactor: Compactor::default(),
            has_table_operations: has_table_operations(store),
        })
    }

    /// Writes a valid `genesis` into an empty `store`.
    pub fn from_genesis(genesis: &ChainGenesis, store: &mut Store) -> Self {
        let state = genesis.build_state().expect("the genesis was validated");
        let mut ledger = DraftLedger::default();
        Ledger::from_genesis(genesis, ledger.overlay_store(store.get_view()));
        ledger.into_changes().write_to(store);
        let bytes = encode(genesis);
        let mut machine = Self {
            header_hash: state.get_header().compute_hash(),
            state,
            last_run: None,
            prepared_epochs: Weak::new(),
            token_authority: genesis.token_authority,
            genesis_chunks: bytes
                .chunks(GENESIS_CHUNK_BYTES)
                .map(|chunk| store.append_record(chunk))
                .collect(),
            unstored_epochs: VecDeque::new(),
            policy: watch::Sender::default(),
            wallet_index: Arc::new(WalletIndex::load(store)),
            unflushed_item_count: 0,
            has_begun_migration: false,
            compactor: Compactor::default(),
            has_table_operations: false,
        };
        machine.prepare_flush(store);
        machine
    }

    pub fn get_header(&self) -> &EpochHeader {
        self.state.get_header()
    }

    pub fn get_header_hash(&self) -> Hash {
        self.header_hash
    }

    pub fn get_token_authority(&self) -> Address {
        self.token_authority
    }

    pub fn watch_policy(&self) -> watch::Receiver<Arc<VersionedPolicy>> {
        self.policy.subscribe()
    }

    pub fn get_genesis_chunks(&self) -> &[RecordLocation] {
        &self.genesis_chunks
    }

    pub fn get_unstored_epochs(&self) -> &VecDeque<Arc<Epoch>> {
        &self.unstored_epochs
    }

    pub fn get_compactor(&self) -> &Compactor {
        &self.compactor
    }

    pub fn get_wallet_index(&self) -> &Arc<WalletIndex> {
        &self.wallet_index
    }

    /// Returns a balance tree whose other nodes are in the store as it is now.
    pub fn copy_balance_tree(&mut self) -> BalanceTree {
        self.state.balances.copy_unstored()
    }

    /// Likewise returns the nullifier set for the ascending `positions` of `source`.
    pub fn copy_nullifiers(&mut self, source: ChainId, positions: &[Position]) -> NullifierSet {
        self.state.nullifiers.copy_source(source, positions)
    }

    pub fn get_holding(&mut self, store: &Store, token: TokenId) -> Amount {
        let holding = self.state.balances.get_balance(token, &StoredNodes(store));
        holding.expect("the store holds every node of the balance tree")
    }

    pub fn list_outflow_levels(&mut self, store: &Store) -> BTreeMap<TokenId, OutflowLevel> {
        let levels = self.state.balances.list_outflow_levels(&StoredNodes(store));
        levels.expect("the store holds every node of the balance tree")
    }

    /// Returns whether the header is the base of `run`, or one that `run` has sealed.
    pub fn is_tip_of_run(&self, run: SequencerRun) -> bool {
        run.base_hash == self.header_hash || self.last_run == Some((run.id, self.header_hash))
    }

    /// Returns where a sequencer leaves its proposals for this machine, until it drops the result.
    pub fn open_prepared_epochs(&mut self) -> Arc<PreparedEpochs> {
        let epochs = Arc::default();
        self.prepared_epochs = Arc::downgrade(&epochs);
        epochs
    }

    /// Returns the first open gap of `source` that ends after `position`.
    pub fn find_gap(&mut self, store: &Store, source: ChainId, position: Position) -> Gap {
        let gap = self.state.nullifiers.find_gap(source, position, &StoredNodes(store));
        gap.expect("the store holds every node of the nullifier set")
    }

    /// Returns one past the position of the last exit to `destination`, or 0.
    pub fn get_exit_cursor(&mut self, store: &Store, destination: ChainId) -> Position {
        let cursor = self.state.get_exit_cursor(destination, &StoredNodes(store));
        cursor.expect("the store holds every node of the exit cursors")
    }

    fn replace_policy(&mut self, store: &mut Store, next: VersionedPolicy) {
        tables::POLICY.put(store, &(), &next);
        if next.is_placeholder {
            tables::PLACEHOLDER_POLICY_VERSION.put(store, &(), &next.version);
        }
        let replaced = self.policy.send_replace(Arc::new(next));
        let hash = replaced.compute_hash(self.get_header().chain);
        tables::REPLACED_POLICIES.put(store, &replaced.version, &hash);
    }

    /// Does nothing unless the parent of `entry` is the current header.
    fn apply_child_entry(
        &mut self,
        store: &mut Store,
        entry: EpochEntry,
        form: HistoryForm,
    ) -> Option<Arc<Epoch>> {
        (entry.parent_hash == self.header_hash).then(|| self.apply_entry(store, entry, form))
    }

    /// Returns this chain's ledger over `state`.
    pub fn open_ledger<S: LedgerState>(&self, state: S) -> Ledger<S> {
        Ledger { chain: self.get_header().chain, token_authority: self.token_authority, state }
    }
}

fn load_policy(store: &Store) -> VersionedPolicy {
    let policy = tables::POLICY.get(store, &()).unwrap_or_default();
    let is_placeholder = tables::PLACEHOLDER_POLICY_VERSION.get(store, &()) == Some(policy.version);
    VersionedPolicy { is_placeholder, ..policy }
}

impl StateMachine for ChainMachine {
    /// `None` for a policy, an abandonment, and for an epoch that was built on another header.
    type Output = Option<Arc<Epoch>>;

    /// Every command that adds or discards an epoch.
    fn is_irrevocable(command: &[u8]) -> bool {
        Command::borrow_rows(command).is_some()
            || !matches!(
                Command::decompress(command),
                Command::SetPolicy(_)
                    | Command::Migrate(_)
                    | Command::Compact(_)
                    | Command::RecordLoss(_)
                    | Command::RaiseFence(_)
                    | Command::SetDeliveryProgress(_)
            )
    }

    fn apply(&mut self, store: &mut Store, command: &[u8]) -> Self::Output {
        if let Some(rows) = Command::borrow_rows(command) {
            let prepared = self.prepared_epochs.upgrade().and_then(|it| it.take_epoch(command));
            return self.apply_rows(store, rows, prepared);
        }
        match Command::decompress(command) {
            Command::Rows(rows) => self.apply_rows(store, &rows, None),
            Command::Epoch(entry) => self.apply_child_entry(store, entry, HistoryForm::Whole),
            Command::ExtendedEpoch(entry, extension) => {
                self.apply_child_entry(store, EpochEntry { extension, ..entry }, HistoryForm::Whole)
            }
            Command::ExportedEpoch(entry, extension) => {
                let entry = EpochEntry { extension, ..entry };
                self.apply_child_entry(store, entry, HistoryForm::Compact)
            }
            Command::SealedEpoch(sealed) => self.apply_sealed_epoch(store, sealed),
            Command::TimedEpoch(sealed, sealed_at_ms) => {
                let epoch = self.apply_sealed_epoch(store, sealed)?;
                tables::SEAL_TIMES.put(store, &epoch.get_header().height, &sealed_at_ms);
                Some(epoch)
            }
            Command::Replay(replay) => {
                self.apply_replay(store, &replay, &ChainRules::default(), None);
                None
            }
            Command::ReplayUnderRules(replay, rules) => {
                self.apply_replay(store, &replay, &rules, None);
                None
            }
            Command::ReplayBeforeRules(replay, rules, exception) => {
                self.apply_replay(store, &replay, &rules, Some(exception));
                None
            }
            Command::RecordLoss(version) => {
                tables::LOSS_VERSION.put(store, &(), &version);
                None
            }
            Command::SetDeliveryProgress(progress) => {
                tables::DELIVERY_PROGRESS.put(store, &(), &progress);
                None
            }
            Command::Abandon(abandonment) => {
                self.abandon_epochs(store, &abandonment);
                None
            }
            Command::Rewind(rewind) => {
                self.apply_rewind(store, &rewind);
                None
            }
            Command::Migrate(step) => {
                step.apply_to(store, &mut self.genesis_chunks);
                None
            }
            Command::Compact(compaction) => {
                self.compactor.apply_compaction(store, &compaction);
                None
            }
            Command::Recall(recall) => {
                recall.apply_to(store);
                None
            }
            Command::Part(part) => {
                let command = part.assemble_command(store)?;
                self.apply(store, &command)
            }
            Command::SetPolicy(next) => {
                if self.policy.borrow().version.checked_add(1) == Some(next.version) {
                    self.replace_policy(store, next);
                }
                None
            }
            Command::RaiseFence(fence) => {
                let stored = tables::SIGNING_FENCE.get(store, &()).unwrap_or_default();
                tables::SIGNING_FENCE.put(store, &(), &stored.merge_fence(fence));
                let mut policy = VersionedPolicy::clone(&self.policy.borrow());
                // Only a rebuild from exports loses the refusals, and it loses the policy too.
                policy.is_placeholder |= fence.refusals_lost_at_ms != 0;
                policy.version = fence.choose_policy_version(policy.version);
                self.replace_policy(store, policy);
                None
            }
        }
    }

    /// A small epoch reads few rows, of which nearly all are recent. See `journal/replication/replica-cost.md`.
    fn can_apply_inline(&self, command: &[u8]) -> bool {
        command.len() <= MAX_SMALL_COMMAND_BYTES && Command::borrow_rows(command).is_some()
    }

    fn has_seen_aggregator_key(
        &self,
        store: &Store,
        network: NetworkId,
        key: PublicKey,
    ) -> BoxFuture<'static, bool> {
        let fetch = self.fetch_certificate(store, self.get_header().stored_height);
        Box::pin(async move {
            let certificate = fetch.await.ok().flatten();
            certificate.is_some_and(|it| it.inclusion.checkpoint.is_signed_by(network, key))
        })
    }

    fn shows_aggregator_key(command: &[u8], network: NetworkId, key: PublicKey) -> bool {
        let entry = match Command::decompress(command) {
            Command::Epoch(entry) => entry,
            Command::SealedEpoch(sealed) | Command::TimedEpoch(sealed, _) => sealed.entry,
            _ => return false,
        };
        entry.inclusions.last().is_some_and(|it| it.checkpoint.is_signed_by(network, key))
    }

    fn get_applied_mark(&self) -> Option<AppliedMark> {
        let epochs = self.unstored_epochs.iter();
        let pairs = epochs.clone().zip(epochs.skip(1));
        let earlier = pairs
            .map(|(it, next)| HeaderMark::new(it.get_header(), &next.get_header().previous_hash));
        let last = HeaderMark::new(self.get_header(), &self.header_hash);
        Some(AppliedMark::Epochs(earlier.chain([last]).collect()))
    }

    fn find_offload_limit(&self, store: &Store) -> u64 {
        history::find_offload_limit(store, self.get_header().height)
    }

    fn prepare_flush(&mut self, store: &mut Store) {
        let balance_limit = (BALANCE_NODES_PER_ITEM
            * std::mem::take(&mut self.unflushed_item_count))
        .clamp(MAX_LOADED_MAP_NODES, MAX_LOADED_BALANCE_NODES);
        let limits = [balance_limit, MAX_LOADED_MAP_NODES, MAX_LOADED_MAP_NODES];
        for (map, max_loaded_nodes) in self.state.get_maps().into_iter().zip(limits) {
            map.store_changes(max_loaded_nodes, |hash, node| match node {
                Some(node) => tables::MAP_NODES.put(store, hash, &node),
                None => tables::MAP_NODES.delete(store, hash),
            });
        }
        Arc::make_mut(&mut self.wallet_index).prepare_flush(store);
        if let Some(last_run) = &self.last_run {
            tables::LAST_RUN.put(store, &(), last_run);
        }
        let snapshot = MachineSnapshot {
            header: self.get_header().clone(),
            frontier: self.state.get_frontier().to_vec(),
            token_authority: self.token_authority,
            genesis_chunks: self.genesis_chunks.clone(),
            delivery_cursors: BTreeMap::new(),
        };
        tables::SNAPSHOT.put(store, &(), &snapshot);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::TestChain;

    #[test]
    fn a_busy_chain_keeps_its_balance_tree_in_memory_and_an_idle_one_drops_it() {
        let mut chain = TestChain::new();
        // Each count creates that many tokens, of three entries each, and has five times as many items.
        let loaded_counts = [300, 100, 100, 0].map(|count| {
            chain.apply_epoch(count);
            chain.machine.prepare_flush(&mut chain.store);
            chain.machine.state.get_maps()[0].list_loaded_entries().len()
        });
        assert!(
            loaded_counts[..3].iter().zip([900, 1_200, 1_500]).all(|(count, min)| *count >= min)
        );
        assert_eq!(loaded_counts[3], 0);
    }
}
