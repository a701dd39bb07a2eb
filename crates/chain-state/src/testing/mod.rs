//! A machine on a temporary store, and epochs with every kind of item for it.

mod exports;
mod random_epochs;

use std::sync::Arc;

use buttonwood_merkle::map::{PrunedNode, StoredNode};
use buttonwood_protocol::testing::{TOKEN, TestNetwork, build_withdrawal, derive_key};
use buttonwood_protocol::{
    Action, Address, Amount, Certificate, ChainId, CheckpointInclusion, ClaimMode, EpochInput,
    EpochRecord, Height, NodeId, Operation, Output, OutputTerms, Position, PrunedState,
    SignedOperation, TokenOperation, TransferId, Witness, encode,
};
use buttonwood_replication::StateMachine;
use buttonwood_runtime::Host;
use buttonwood_storage::{DataDirectory, DirectoryIdentity, Key, Store, Value};
use bytes::Bytes;

pub use self::random_epochs::{
    FIRST_EXTENDED_KEY_SEED, FIRST_RETURNING_SEED, FIRST_UPGRADED_SEED, build_row_command,
};
use super::history::HistoryForm;
use super::machine::rewind::ReplayableEpoch;
use super::tables::{MAP_NODES, decode_value};
use super::{ChainMachine, Command, Epoch};

pub struct TestChain {
    pub machine: ChainMachine,
    pub store: Store,
    pub form: HistoryForm,
    /// The stored ones, in order.
    pub certificates: Vec<Certificate>,
    pub network: TestNetwork,
    /// Changes the inclusion of a height before it is stored.
    pub modify_inclusion: fn(Height, &mut CheckpointInclusion),
    _directory: tempfile::TempDir,
}

impl TestChain {
    /// Returns chain 0 at its genesis. Chain 1 is the source of its claims.
    #[allow(clippy::new_without_default, reason = "it creates a directory")]
    pub fn new() -> Self {
        let network = TestNetwork::new(3, Amount(1 << 40), Position(7));
        let identity =
            DirectoryIdentity { network: network.registry.get_network(), node: NodeId::Operator };
        let path = tempfile::tempdir().unwrap();
        let directory = DataDirectory::open(&Host::real(), path.path(), identity).unwrap();
        let mut store = Store::open(&directory).unwrap();
        let machine = ChainMachine::from_genesis(&network.chain_geneses[0], &mut store);
        Self {
            machine,
            store,
            form: HistoryForm::Compact,
            certificates: Vec::new(),
            network,
            modify_inclusion: |_, _| {},
            _directory: path,
        }
    }

    /// Applies an epoch with `count` claims, each after a gap, and as many operations of each kind.
    /// The 401st withdrawal has three outputs. Every second epoch stores the certificates of those before it.
    pub fn apply_epoch(&mut self, count: u16) -> Arc<Epoch> {
        let height = self.machine.get_header().height.next().0;
        let exits = vec![build_withdrawal(0, height.into()); 2 * usize::from(count)];
        let bundles = self.network.certify_withdrawals(1, exits).into_iter().skip(1).step_by(2);
        let input = self.network.build_input(0, bundles.collect(), Vec::new());
        let list_actions = |item: u16| {
            let (recipient, token, amount) =
                (Address([item as u8; 20]), TOKEN, Amount(height.into()));
            let (destination, claim_mode) =
                (ChainId(1 + u32::from(item % 2)), ClaimMode::Automatic);
            let (index, cap) = ((height as u32) << 16 | u32::from(item), Amount(1 << 40));
            let output = Output {
                destination,
                recipient,
                token,
                amount,
                claim_mode,
                reference: None,
                terms: OutputTerms::Final,
            };
            let mut outputs = vec![output];
            if item == 400 {
                let (claim_mode, amount) = (ClaimMode::Manual, Amount(9));
                outputs.insert(0, Output { destination: ChainId(2), claim_mode, amount, ..output });
                outputs.push(Output { recipient: Address([7; 20]), ..output });
            }
            [
                Action::Withdraw { outputs },
                Action::Transfer { recipient, token, amount },
                Action::Issue {
                    recipient,
                    operation: TokenOperation::Create { index, amount, cap },
                },
                Action::Issue { recipient, operation: TokenOperation::Mint { index, amount } },
            ]
        };
        let operations = (0..).zip((0..count).flat_map(list_actions)).map(|(index, action)| {
            let transfer_id = TransferId((u128::from(height) << 64 | index).to_be_bytes());
            Operation {
                chain: ChainId(0),
                transfer_id,
                valid_until_ms: u64::MAX,
                action,
                guard: None,
            }
            .sign(self.network.registry.get_network(), &derive_key("wallet", 0))
        });
        let epoch = self.complete_epoch(input, operations.collect());
        self.machine.replay_epoch(&mut self.store, epoch, self.form)
    }

    /// Certifies the earlier epochs if the next one's height is even.
    pub(crate) fn complete_epoch(
        &mut self,
        mut input: EpochInput,
        operations: Vec<SignedOperation>,
    ) -> ReplayableEpoch {
        let header = self.machine.get_header().clone();
        let height = header.height.next().0;
        input.timestamp_ms += height;
        let unstored = self.machine.get_unstored_epochs().iter().map(|epoch| epoch.get_header());
        let headers = Vec::from_iter(unstored.filter(|_| height.is_multiple_of(2)));
        let mut inclusions = self.network.certify_headers(&headers);
        for (header, inclusion) in headers.iter().zip(&mut inclusions) {
            (self.modify_inclusion)(header.height, inclusion);
        }
        let certified = headers.into_iter().cloned().zip(inclusions.clone());
        self.certificates
            .extend(certified.map(|(header, inclusion)| Certificate { header, inclusion }));
        let (frontier, balances, nullifiers, exit_cursors) = Default::default();
        let previous = PrunedState { header, frontier, balances, nullifiers, exit_cursors };
        let record = EpochRecord { witness: Witness::new(previous, input), operations };
        ReplayableEpoch { record, inclusions }
    }

    /// Returns the command that a sequencer with this state would propose to compact its history.
    pub fn prepare_compaction(&self) -> Option<Bytes> {
        let (view, stored_height) =
            (self.store.get_view(), self.machine.get_header().stored_height);
        let compaction =
            self.machine.get_compactor().prepare_compaction(&view, Height(0), stored_height);
        compaction.unwrap().map(|compaction| Command::Compact(compaction).compress())
    }

    pub fn compact_history(&mut self) {
        while let Some(command) = self.prepare_compaction() {
            self.machine.apply(&mut self.store, &command);
        }
    }

    /// Replaces the store with an import of its flush, which lacks the discarded part of the archive.
    /// Returns the size of the rest.
    pub fn reload_from_snapshot(&mut self) -> u64 {
        self.machine.prepare_flush(&mut self.store);
        self.store.freeze().run();
        self.discard_unflushed_writes()
    }

    /// [`Self::reload_from_snapshot`] without a flush, as after a crash.
    pub fn discard_unflushed_writes(&mut self) -> u64 {
        let snapshot = self.store.get_flushed_snapshot();
        let (mut exporter, mut importer) = (snapshot.begin_export(), snapshot.begin_import());
        while let Some(chunk) = exporter.read_chunk(1 << 20).unwrap() {
            importer.write_chunk(&chunk).unwrap();
        }
        self.store = importer.finish().unwrap().commit();
        self.machine = ChainMachine::load(&self.store).unwrap();
        let archive = snapshot.get_archive_prefix();
        archive.get_length() - archive.get_start()
    }

    /// Has a row for each node of the Merkle maps, because their pages depend on when they were flushed.
    pub fn list_rows(&mut self) -> Vec<(Key, Value)> {
        self.machine.prepare_flush(&mut self.store);
        let mut rows = self.store.scan(&[1], &[u8::MAX], usize::MAX);
        let pages = Vec::from_iter(rows.extract_if(.., |(key, _)| key[0] == MAP_NODES.prefix));
        let nodes =
            pages.iter().flat_map(|(_, page)| decode_value::<StoredNode>(page).into_page().nodes);
        rows.extend(
            nodes
                .filter(|node| !matches!(node, PrunedNode::Hash(_)))
                .map(|node| (Key::from_vec(encode(&(MAP_NODES.prefix, node))), Value::new(&[]))),
        );
        rows.sort();
        rows
    }
}
