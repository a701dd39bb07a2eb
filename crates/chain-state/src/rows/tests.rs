//! An entry in rows gives the state, history and answers that the same epoch gave in release 0.3.0.

use std::collections::BTreeSet;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use buttonwood_merkle::hash_parts;
use buttonwood_messages::listing::{EntryId, EntryKind};
use buttonwood_protocol::{
    Action, ChainId, Height, PaymentFlags, Position, TransferKind, Witness, encode,
};
use buttonwood_replication::StateMachine;
use buttonwood_storage::{Direction, Key, PostingMatches, Value};
use bytes::Bytes;

use super::schema::ExitRow;
use super::table::{Row, Table, TableDirectory, TableEncoder, append_header};
use super::*;
use crate::tables::{
    BALANCES, BLOCKS, CERTIFICATES, ENTRY_INDEX_PREFIX, EPOCHS, RECORDS, RETURNED_CLAIMS,
};
use crate::testing::{
    FIRST_EXTENDED_KEY_SEED, FIRST_RETURNING_SEED, FIRST_UPGRADED_SEED, TestChain,
    build_row_command,
};
use crate::{
    ChainMachine, Command, EntryReader, Epoch, EpochReader, EpochSource, ItemReader, ProvenKind,
    SealedEpoch,
};

/// The second key bytes of a posting index's rows whose values are offsets in the archive.
const PAGE_ROW_KIND: u8 = 3;
const ARCHIVED_ROW_KIND: u8 = 4;
/// One command in hexadecimal on each line.
const GOLDEN_COMMANDS: &str = include_str!("golden_commands.txt");

/// Two replicas of one history. Only `rows` gets its entries in rows.
struct ChainPair {
    old: TestChain,
    rows: TestChain,
    /// As `old` has them in memory.
    epochs: Vec<Arc<Epoch>>,
}

impl ChainPair {
    fn new() -> Self {
        Self { old: TestChain::new(), rows: TestChain::new(), epochs: Vec::new() }
    }

    fn apply_epoch(&mut self, seed: u64, count: usize, skips_block: bool) {
        let Self { old, rows, epochs } = self;
        let sealed = old.seal_random_epoch(seed, count, skips_block);
        // The old commands cannot encode an extension.
        let has_extension = !sealed.entry.extension.is_empty();
        let is_timed = seed.is_multiple_of(3) && !has_extension;
        let sealed_at_ms = is_timed.then_some(sealed.entry.timestamp_ms + 500);
        let command = build_row_command(sealed.clone(), sealed_at_ms);
        let decoded = open_entry(&command).decode_rows().unwrap();
        assert_eq!(decoded.ledger_changes, sealed.entry.ledger_changes);
        let mut apply_old =
            |command: Command| old.machine.apply(&mut old.store, &command.compress());
        let expected = match sealed_at_ms {
            Some(time_ms) => apply_old(Command::TimedEpoch(sealed, time_ms)),
            None if has_extension => old.machine.apply_sealed_epoch(&mut old.store, sealed),
            None => apply_old(Command::SealedEpoch(sealed)),
        };
        let expected = expected.unwrap();
        let actual = rows.machine.apply(&mut rows.store, &command).unwrap();
        assert_eq!(actual.get_header(), expected.get_header(), "seed {seed}");
        assert_eq!(actual.witness.len(), expected.witness[..].len());
        assert!(*actual.witness == *expected.witness, "seed {seed}");
        assert!(rows.machine.apply(&mut rows.store, &command).is_none(), "it applies only once");
        epochs.push(expected);
        old.compact_history();
        rows.compact_history();
    }

    /// Leaves out the rows that locate records, whose lengths differ.
    /// With `masks_posting_offsets`, [`Self::check_searches`] must compare the postings in the archive.
    fn check_tables(&mut self, masks_posting_offsets: bool) {
        let [expected, actual] = [&mut self.old, &mut self.rows].map(|chain| {
            let mut rows: Vec<(Key, Value)> = chain.list_rows();
            rows.retain(|(key, _)| {
                ![EPOCHS.prefix, CERTIFICATES.prefix, BLOCKS.prefix].contains(&key[0])
            });
            let locators = rows.iter_mut().filter(|(key, _)| {
                masks_posting_offsets
                    && matches!(
                        key[..],
                        [ENTRY_INDEX_PREFIX, PAGE_ROW_KIND | ARCHIVED_ROW_KIND, ..]
                    )
            });
            locators.for_each(|(_, value)| *value = Value::new(&[]));
            rows
        });
        let difference = actual.iter().zip(&expected).find(|(left, right)| left != right);
        let difference = difference.map(|(left, right)| (&left.0[..], &right.0[..]));
        assert!(actual == expected, "the first rows that differ have the keys {difference:?}");
    }

    /// Searches both replicas for each wallet of each payment, without and with its reference.
    fn check_searches(&self) {
        self.check_some_searches(1);
    }

    /// Likewise, but for only one reference in `key_step`.
    fn check_some_searches(&self, key_step: usize) {
        let mut keys = BTreeSet::new();
        for certificate in &self.old.certificates {
            let epochs = locate_epoch(&self.old, certificate.header.height).read_records().unwrap();
            for record in epochs.into_iter().map(|epoch| epoch.record) {
                let input = &record.witness.input;
                let credits = input.iterate_credits().map(|exit| exit.payment);
                keys.extend(credits.map(|payment| (payment.recipient, payment.reference)));
                let debits = input.withdrawals.iter().map(|withdrawal| withdrawal.payment);
                keys.extend(debits.map(|payment| (payment.sender, payment.reference)));
                for signed in &record.operations {
                    let action = &signed.operation.action;
                    if let Action::Transfer { recipient, .. }
                    | Action::TransferWithReference { recipient, .. }
                    | Action::Issue { recipient, .. } = *action
                    {
                        let reference = action.get_local_reference().copied();
                        keys.extend([signed.compute_sender(), recipient].map(|it| (it, reference)));
                    }
                }
            }
        }
        keys.extend(Vec::from_iter(keys.iter().map(|&(wallet, _)| (wallet, None))));
        let is_selected =
            |(index, key): &(usize, (_, Option<_>))| index % key_step == 0 || key.1.is_none();
        for (_, key) in keys.into_iter().enumerate().filter(is_selected) {
            let [expected, actual] = [&self.old, &self.rows].map(|chain| {
                let (index, view) = (chain.machine.get_wallet_index(), chain.store.get_view());
                let (mut start, mut found) = (Some(0), Vec::new());
                while let Some(range) = start.map(|start| (start..u64::MAX, Direction::Ascending)) {
                    let matches =
                        index.search_entries(&view, key, &EntryKind::ALL, range, usize::MAX);
                    let PostingMatches { items, stopped_at } = matches.unwrap();
                    found.extend(items);
                    start = stopped_at.map(|item| item + 1);
                }
                found
            });
            assert!(!expected.is_empty() && actual == expected, "{key:?}");
        }
    }
}

fn open_entry(command: &[u8]) -> RowEntry<'_> {
    RowEntry::open(Command::borrow_rows(command).unwrap()).unwrap()
}

fn locate_epoch(chain: &TestChain, height: Height) -> EpochSource {
    EpochSource::locate(&chain.store.get_view(), ChainId(0), height, None).unwrap()
}

/// Returns every receipt and proof that `reader` can give about `epoch`, encoded.
fn read_answers(reader: &dyn EpochReader, epoch: &Epoch, chain: &TestChain) -> Vec<Vec<u8>> {
    let header = epoch.get_header();
    let certificate = Arc::new(chain.certificates[header.height.0 as usize - 1].clone());
    let (operation_count, mut answers) = (epoch.batch.content_hashes.len() as u32, Vec::new());
    for index in 0..operation_count {
        answers.push(encode(&reader.build_operation_receipt(index, certificate.clone()).unwrap()));
        answers.push(encode(&reader.get_content_hash(index).unwrap()));
    }
    for index in 0..header.claim_count {
        let receipt = reader.build_claim_receipt(index, certificate.clone());
        let (registry, cache) = (&chain.network.registry, &Default::default());
        match &receipt {
            Ok(receipt) => receipt.verify(registry, cache).unwrap(),
            Err(error) => error.return_receipt.as_ref().unwrap().verify(registry, cache).unwrap(),
        }
        answers.push(encode(&receipt));
    }
    for position in (header.first_position.0..header.get_next_position().0).map(Position) {
        answers.push(encode(&reader.build_claim_bundle(position, 5, &certificate).unwrap()));
    }
    for (kind, count) in
        [(ProvenKind::Operations, operation_count), (ProvenKind::Credits, header.claim_count)]
    {
        let indexes = Vec::from_iter((0..count).step_by(7));
        let receipt =
            (count > 0).then(|| reader.build_batch_receipt(kind, &indexes, certificate.clone()));
        answers.push(encode(&receipt.transpose().unwrap()));
    }
    for kind in [TransferKind::Exits, TransferKind::Credits] {
        answers.push(encode(&reader.list_transfers(kind, certificate.clone()).unwrap()));
    }
    answers
}

#[test]
fn rows_give_the_headers_witnesses_tables_exports_and_proofs_of_the_old_entry() {
    compare_entry_forms(0);
}

#[test]
fn epochs_that_several_threads_apply_have_the_header_and_postings_of_one_thread() {
    let mut pair = ChainPair::new();
    // The old entries fill several batches of postings, and the rows part of one large batch.
    for seed in FIRST_RETURNING_SEED..FIRST_RETURNING_SEED + 4 {
        pair.apply_epoch(seed, 3_500, true);
    }
    for epoch in &pair.epochs {
        let header = epoch.get_header();
        let item_count = header.exit_count + header.claim_count;
        assert!(item_count > 4_096, "{item_count} items fill no large batch");
        let witness = Witness::from_bytes(&epoch.witness).unwrap();
        assert_eq!(witness.execute().unwrap().header, *header);
    }
    pair.check_some_searches(97);
}

#[test]
fn both_entry_forms_keep_references_records_and_guards_in_blocks_and_in_the_archive() {
    let pair = compare_entry_forms(FIRST_UPGRADED_SEED);
    assert!(!BLOCKS.list_after(&pair.rows.store, None, 1).is_empty());
    let heights = pair.old.certificates.iter().map(|certificate| certificate.header.height);
    let epochs =
        heights.flat_map(|height| locate_epoch(&pair.rows, height).read_records().unwrap());
    let operations =
        Vec::from_iter(epochs.flat_map(|it| it.record.operations).map(|it| it.operation));
    assert!(operations.iter().any(|it| it.guard.is_some() && it.measure_optional_fields() > 0));
    assert!(operations.iter().any(|it| it.action.get_local_reference().is_some()));
    assert!(operations.iter().any(|it| !it.action.get_record_changes().is_empty()));
}

#[test]
fn every_stored_form_keeps_the_keys_and_signatures_of_every_scheme() {
    let pair = compare_entry_forms(FIRST_EXTENDED_KEY_SEED);
    let mut stored_forms = BTreeSet::new();
    for height in pair.old.certificates.iter().map(|certificate| certificate.header.height) {
        let source = locate_epoch(&pair.rows, height);
        let is_archived = matches!(source, EpochSource::Archived(_));
        let operations =
            source.read_records().unwrap().into_iter().flat_map(|it| it.record.operations);
        for signed in operations.filter(|signed| !signed.signer.is_ed25519()) {
            assert_eq!(signed.verify_signature(pair.rows.network.registry.get_network()), Ok(()));
            stored_forms.insert((is_archived, signed.signer.to_string()));
        }
    }
    assert_eq!(stored_forms.len(), 2 * 3);
}

#[test]
fn every_stored_form_derives_the_exits_of_returns_and_keeps_deadlines() {
    let pair = compare_entry_forms(FIRST_RETURNING_SEED);
    assert!(!BLOCKS.list_after(&pair.rows.store, None, 1).is_empty());
    let mut return_count = 0;
    for (certificate, epoch) in pair.old.certificates.iter().zip(&pair.epochs) {
        let (height, executed) = (certificate.header.height, &epoch.executed);
        let read_items = |items: &dyn ItemReader, ()| {
            let count = items.count_items().exit_count;
            let ranges = (0..count).step_by(3).map(|start| start..count.min(start + 3));
            let exits =
                ranges.map(|range| items.list_exits(range)).collect::<Result<Vec<_>, _>>()?;
            let reader = EntryReader { epoch: items, chain: ChainId(0), height };
            Ok((exits.concat(), reader.list_entries(EntryId(0), u32::MAX)?.items))
        };
        let read = locate_epoch(&pair.rows, height).read_items(&[(height, ())], read_items);
        let (exits, entries) = read.unwrap().remove(0);
        assert!(exits == executed.exits, "height {height}");
        let count_entries = |kind| entries.iter().filter(|entry| entry.kind == kind).count();
        let expected = [&executed.credits, &exits].map(|it| it.len() - executed.returns.len());
        assert_eq!([EntryKind::Received, EntryKind::Sent].map(count_entries), expected);
        return_count += executed.returns.len();
    }
    assert!(return_count > 1_000);
    assert_eq!(RETURNED_CLAIMS.list_after(&pair.rows.store, None, usize::MAX).len(), return_count);
}

#[test]
fn rewinding_restores_records_and_replaying_sets_them_again() {
    check_rewinding(FIRST_UPGRADED_SEED);
}

#[test]
fn rewinding_and_replaying_keep_the_senders_of_every_scheme() {
    check_rewinding(FIRST_EXTENDED_KEY_SEED);
}

#[test]
fn rewinding_restores_wallet_rules_and_returned_claims_and_replaying_returns_them_again() {
    check_rewinding(FIRST_RETURNING_SEED);
}

fn check_rewinding(first_seed: u64) {
    let (mut chain, mut states, mut epochs) = (TestChain::new(), Vec::new(), Vec::new());
    let read_state = |chain: &TestChain| {
        let (store, limit) = (&chain.store, usize::MAX);
        (
            RECORDS.list_after(store, None, limit),
            RETURNED_CLAIMS.list_after(store, None, limit),
            BALANCES.list_after(store, None, limit),
            chain.machine.get_header_hash(),
        )
    };
    for seed in first_seed..first_seed + 8 {
        states.push(read_state(&chain));
        let command = build_row_command(chain.seal_random_epoch(seed, 40, seed % 4 > 0), None);
        chain.machine.apply(&mut chain.store, &command).unwrap();
    }
    states.push(read_state(&chain));
    assert!(states.windows(2).all(|pair| pair[0].0 != pair[1].0));
    for height in [7, 4, 1, 0] {
        chain.machine.rewind_to(&mut chain.store, Height(height), |epoch| epochs.push(epoch));
        assert_eq!(read_state(&chain), states[height as usize]);
    }
    for expected in &states[1..] {
        chain.machine.replay_epoch(&mut chain.store, epochs.pop().unwrap(), chain.form);
        assert_eq!(read_state(&chain), *expected);
    }
}

fn compare_entry_forms(seed_offset: u64) -> ChainPair {
    let mut pair = ChainPair::new();
    let counts = [3, 0, 1, 2, 70, 33, 1_500, 32, 5, 1_400, 300, 1, 1, 0, 64, 9, 0, 0];
    for (seed, count) in (1..).zip(counts.into_iter().cycle().take(2 * counts.len())) {
        // The second pass archives even the small epochs alone.
        pair.apply_epoch(
            seed_offset + seed + u64::from(seed > 18),
            count,
            seed > 18 || seed % 5 == 0,
        );
    }
    pair.check_tables(true);
    pair.check_searches();
    let mut archived_count = 0;
    for (certificate, epoch) in pair.old.certificates.iter().zip(&pair.epochs) {
        let height = certificate.header.height;
        let [expected, actual] = [&pair.old, &pair.rows]
            .map(|chain| locate_epoch(chain, height).read_records().unwrap());
        assert!(encode(&actual) == encode(&expected), "height {height}");
        let EpochSource::Archived(source) = locate_epoch(&pair.rows, height) else { continue };
        assert_eq!(source.get_archive().read_record(source.location.record)[0], ROW_RECORD_TAG);
        let archived = source.open().unwrap();
        assert!(
            read_answers(&archived, epoch, &pair.old) == read_answers(&**epoch, epoch, &pair.old)
        );
        if let EpochSource::Archived(source) = locate_epoch(&pair.old, height) {
            let answers = read_answers(&source.open().unwrap(), epoch, &pair.old);
            assert!(answers == read_answers(&**epoch, epoch, &pair.old));
        }
        for (index, signed) in (0..).zip(&expected[0].record.operations) {
            assert_eq!(archived.read_operation(index).as_ref(), Ok(signed));
        }
        archived_count += 1;
    }
    assert_eq!(archived_count, 21);
    pair
}

#[test]
fn epochs_in_rows_are_reloaded_and_undone_like_those_of_old_entries() {
    let mut pair = ChainPair::new();
    (1..=11).for_each(|seed| pair.apply_epoch(seed, 40, seed % 4 > 0));
    for height in [11, 10, 5, 0].map(Height) {
        let [expected, actual] = [&mut pair.old, &mut pair.rows].map(|chain| {
            chain.machine.prepare_flush(&mut chain.store);
            chain.machine = ChainMachine::load(&chain.store).unwrap();
            let unstored = chain.machine.get_unstored_epochs().iter();
            let mut encodings = Vec::from_iter(unstored.map(|epoch| epoch.witness.to_vec()));
            let keep_epoch = |epoch: crate::machine::rewind::ReplayableEpoch| {
                encodings.push(encode(&(epoch.record, epoch.inclusions)));
            };
            chain.machine.rewind_to(&mut chain.store, height, keep_epoch);
            encodings
        });
        assert!(actual == expected, "height {height}");
        pair.check_tables(false);
    }
}

#[test]
fn a_crash_at_any_entry_of_an_upgraded_log_leaves_the_same_tables_and_archive() {
    let (mut leader, mut log) = (TestChain::new(), Vec::new());
    for seed in 1..=7 {
        let sealed = leader.seal_random_epoch(seed, 6, seed % 3 > 0);
        log.push(match seed {
            1 => Command::Epoch(sealed.entry).compress(),
            2..=4 => Command::SealedEpoch(sealed).compress(),
            _ => build_row_command(sealed, None),
        });
        leader.machine.apply(&mut leader.store, &log[log.len() - 1]).unwrap();
    }
    let read_state = |chain: &mut TestChain| {
        chain.reload_from_snapshot();
        let offsets = chain.store.get_local_offsets();
        (chain.list_rows(), chain.store.get_flushed_snapshot().read_local_blocks(offsets).unwrap())
    };
    let expected = read_state(&mut leader);
    let apply_commands = |chain: &mut TestChain, commands: &[Bytes]| {
        commands.iter().for_each(|it| _ = chain.machine.apply(&mut chain.store, it).unwrap());
    };
    for flushed_count in 0..log.len() {
        let mut chain = TestChain::new();
        apply_commands(&mut chain, &log[..flushed_count]);
        chain.reload_from_snapshot();
        for applied_count in flushed_count + 1..=log.len() {
            apply_commands(&mut chain, &log[flushed_count..applied_count]);
            chain.discard_unflushed_writes();
        }
        apply_commands(&mut chain, &log[flushed_count..]);
        assert!(read_state(&mut chain) == expected, "flushed after {flushed_count} entries");
    }
}

#[test]
fn the_archive_is_smaller_in_rows() {
    let mut pair = ChainPair::new();
    (1..=6).for_each(|seed| pair.apply_epoch(2 * seed, 500, true));
    let [old_bytes, row_bytes] = [&pair.old, &pair.rows].map(|it| it.store.get_local_offsets().end);
    assert!(row_bytes < old_bytes * 9 / 10, "{row_bytes} bytes, and {old_bytes} before");
}

/// Replicas repair each other by offset, so no release may write other bytes for the same log.
#[test]
fn the_bytes_of_entries_and_of_what_they_archive_are_frozen() {
    let (mut chain, mut commands) = (TestChain::new(), String::new());
    for (seed, count) in [(1, 12), (2, 6), (3, 0), (5, 12)] {
        let command = build_row_command(chain.seal_random_epoch(seed, count, true), Some(u64::MAX));
        chain.machine.apply(&mut chain.store, &command).unwrap();
        commands += &(hex::encode(command) + "\n");
    }

    let mut chain = TestChain::new();
    for line in commands.lines() {
        chain.machine.apply(&mut chain.store, &hex::decode(line).unwrap()).unwrap();
    }
    let locations = EPOCHS.list_after(&chain.store, None, usize::MAX);
    let records = locations.iter().flat_map(|it| [it.record, it.layout]);
    let archive = Vec::from_iter(records.flat_map(|it| chain.store.get_archive().read_record(it)));
    let prefixes = [chain.machine.get_header_hash(), hash_parts(&[&archive])];
    let prefixes = prefixes.map(|hash| hex::encode(&hash[..8]));
    assert!(
        commands == GOLDEN_COMMANDS,
        "the encoder writes other bytes, for {prefixes:?}:\n{commands}"
    );
    assert_eq!(prefixes, ["d0c9e1a127221d7b", "494f003e664a2878"]);
}

/// Returns the result of applying the second epoch, after `modify` has changed it.
fn apply_modified_epoch(modify: impl FnOnce(&mut SealedEpoch)) -> Result<bool, String> {
    let mut chain = TestChain::new();
    let command = build_row_command(chain.seal_random_epoch(1, 4, false), None);
    chain.machine.apply(&mut chain.store, &command).unwrap();
    let mut sealed = chain.seal_random_epoch(2, 4, false);
    modify(&mut sealed);
    let command = build_row_command(sealed, None);
    let apply = AssertUnwindSafe(|| chain.machine.apply(&mut chain.store, &command).is_some());
    catch_unwind(apply).map_err(|panic| *panic.downcast().unwrap())
}

#[test]
fn a_replica_stops_at_the_certificate_of_another_header_than_its_own() {
    assert_eq!(apply_modified_epoch(|_| {}), Ok(true));
    let message = apply_modified_epoch(|sealed| {
        sealed.entry.inclusions[0].checkpoint.checkpoint.headers_root[0] ^= 1;
    });
    assert!(message.unwrap_err().contains("chain 0 at height 1 is not the certified one"));
}

#[test]
#[should_panic(expected = "the rows do not hold the operations whose signatures were verified")]
fn a_sequencer_proposes_no_rows_with_other_operations_than_it_verified() {
    let mut sealed = TestChain::new().seal_random_epoch(2, 4, false);
    let hashes = buttonwood_protocol::hash_operations(&sealed.entry.operations);
    sealed.entry.operations[0].operation.transfer_id.0[0] ^= 1;
    crate::PreparedEpoch::new(ChainId(0), sealed, None, &hashes);
}

#[test]
fn rows_on_another_parent_are_ignored() {
    assert_eq!(apply_modified_epoch(|sealed| sealed.entry.parent_hash[0] ^= 1), Ok(false));
    assert_eq!(apply_modified_epoch(|sealed| sealed.height = Height(3)), Ok(false));
    assert_eq!(apply_modified_epoch(|sealed| sealed.stored_height = Height(0)), Ok(false));
}

#[test]
fn rows_whose_exits_are_not_their_operations_outputs_in_order_are_refused() {
    let command = build_row_command(TestChain::new().seal_random_epoch(2, 40, true), None);
    let rows = open_entry(&command).items;
    let decode_with_exits = |modify: &dyn Fn(&mut Vec<ExitRow>)| {
        let (tables, section, mut bytes) = (&rows.tables, rows.section, Vec::new());
        let mut exits = Vec::from_iter(tables.exits.iterate_rows(section));
        modify(&mut exits);
        let mut encoder = TableEncoder::new(&mut bytes);
        encoder.add_table(Vec::from_iter(tables.operations.iterate_rows(section)).into_iter());
        encoder.add_table(Vec::from_iter(tables.order.iterate_rows(section)).into_iter());
        encoder.add_table(exits.into_iter());
        (0..3).for_each(|_| encoder.add_table(std::iter::empty::<u8>()));
        encoder.add_table(Vec::from_iter(tables.escapes.iterate_rows(section)).into_iter());
        append_header(
            &ItemsHeader { tables: encoder.into_shapes(), ..rows.header.clone() },
            &mut bytes,
        );
        ItemRows::open(&bytes).unwrap().decode_items().err()
    };
    assert_eq!(decode_with_exits(&|_| {}), None);
    let unsorted = Some(RowError::Malformed("the exit rows are not the stably sorted outputs"));
    assert_eq!(decode_with_exits(&|exits| exits[0].destination = ChainId(9)), unsorted);
    // The keys then ascend, but the outputs of one key are not in execution order.
    let flags = PaymentFlags(0);
    assert_eq!(
        decode_with_exits(&|exits| exits.iter_mut().for_each(|it| it.flags = flags)),
        unsorted
    );
    let foreign = Some(RowError::Malformed("an operation names an exit row that is not its own"));
    assert_eq!(decode_with_exits(&|exits| exits[1].operation_distance = 1), foreign);
    assert_eq!(decode_with_exits(&|exits| _ = exits.pop()), foreign);
    let unowned = Some(RowError::Malformed("an exit row is no output"));
    assert_eq!(decode_with_exits(&|exits| exits.push(exits[0])), unowned);
    let flagged = ExitRow::from_parts([0, 1, 0, 0, 1, 1 << 6, 0, 0], &[0; 20]);
    assert_eq!(
        decode_with_exits(&|it| it[0] = flagged),
        Some(RowError::Unsupported("payment flag"))
    );
    let unannounced = Some(RowError::Malformed("no flag announces an extension"));
    assert_eq!(decode_with_exits(&|exits| exits[0].extension.length = 2), unannounced);
    let flags = PaymentFlags(1 << 2);
    let missing = Some(RowError::Malformed("an extension does not match its flags"));
    assert_eq!(decode_with_exits(&|exits| exits[0].flags = flags), missing);
}

#[derive(Clone, Copy, Debug, PartialEq)]
struct NumberRow<const N: usize>([u128; N]);

impl<const N: usize> Row<N> for NumberRow<N> {
    fn get_numbers(&self) -> [u128; N] {
        self.0
    }

    fn from_parts(numbers: [u128; N], _: &[u8]) -> Self {
        Self(numbers)
    }
}

#[test]
fn a_column_takes_only_the_bytes_of_its_range() {
    for (base, bit_count) in
        [0, 1, 1 << 64].into_iter().flat_map(|it| (1..=127).map(move |n| (it, n)))
    {
        let top = u128::MAX >> (128 - bit_count);
        let rows =
            [[7, base + top, u128::MAX], [7, base, 0], [7, base + top / 2, 1]].map(NumberRow);
        let mut bytes = Vec::new();
        let mut encoder = TableEncoder::new(&mut bytes);
        encoder.add_table(rows.into_iter());
        let shapes = encoder.into_shapes();
        assert_eq!(bytes.len(), 3 * (usize::div_ceil(bit_count, 8) + 16));
        let table: Table<NumberRow<3>, 3> = TableDirectory::new(&shapes).open_next().unwrap();
        assert_eq!(Vec::from_iter(table.iterate_rows(&bytes)), rows);
    }
}

#[test]
fn a_later_column_or_table_changes_no_byte_until_it_is_used_and_is_then_refused() {
    let encode_tables = |later_number, later_row_count| {
        let mut bytes = Vec::new();
        let mut encoder = TableEncoder::new(&mut bytes);
        encoder.add_table([[4, 0], [5, later_number]].map(NumberRow).into_iter());
        encoder.add_table(std::iter::repeat_n(0u8, later_row_count));
        (encoder.into_shapes(), bytes)
    };
    let open_first_column = |(shapes, bytes): (Vec<_>, Vec<u8>)| {
        let mut directory = TableDirectory::new(&shapes);
        let table: Table<NumberRow<1>, 1> = directory.open_next()?;
        directory.into_byte_count().map(|_| Vec::from_iter(table.iterate_rows(&bytes)))
    };
    assert_eq!(open_first_column(encode_tables(0, 0)), Ok(vec![NumberRow([4]), NumberRow([5])]));
    assert_eq!(open_first_column(encode_tables(1, 0)), Err(RowError::Unsupported("column")));
    assert_eq!(open_first_column(encode_tables(0, 1)), Err(RowError::Unsupported("table")));
}
