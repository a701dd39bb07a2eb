//! The layout of a chain's store: each table's key and value, and the look-ups on it.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_delivery::DeliveryProgress;
use buttonwood_merkle::map::{NodeSource, StoredNode};
use buttonwood_protocol::{
    Address, Amount, ChainId, Exit, Hash, Height, Position, RecordKey, RegistryVersion, TokenId,
    TokenSupply, TransferId, VersionedPolicy, WalletRecord,
};
pub use buttonwood_storage::decode_value;
use buttonwood_storage::{
    PackedTable, PackedValue, RecordLocation, StorageError, Store, StoreView, Table,
};

use super::command_part::CommandPart;
use super::history::{BlockLocation, MigrationProgress, StagedCertificate};
use super::machine::MachineSnapshot;
use super::{Refusal, RunId, SigningFence};

pub const SNAPSHOT: Table<(), MachineSnapshot> = Table::new(1);
/// The pages of the three Merkle maps.
pub const MAP_NODES: Table<Hash, StoredNode> = Table::new(2);
/// Nonzero balances only.
pub const BALANCES: Table<(Address, TokenId), Amount> = Table::new(3);
/// The chain's own tokens, by index.
pub const SUPPLIES: Table<u32, TokenSupply> = Table::new(4);
pub const RECORDS: Table<(Address, RecordKey), WalletRecord> = Table::new(40);
/// The token authority before each epoch that has changed it.
pub const FORMER_AUTHORITIES: Table<Height, Address> = Table::new(41);
/// The records with reserved keys as they were before each epoch that has set some.
pub const FORMER_WALLET_RULES: Table<Height, FormerRecords> = Table::new(42);
/// By source and position, the height of each claim that was returned.
pub const RETURNED_CLAIMS: Table<(ChainId, Position), Height> = Table::new(43);
/// Only what release 0.1.0 executed; see `operation_index.rs`.
pub const OPERATIONS: Table<OperationKey, ItemLocation> = Table::new(5);
/// By source and the last position of the run.
pub const PACKED_CLAIM_RUNS: PackedTable<ChainId, ClaimRun, 4> =
    PackedTable::new(13, CLAIM_RUNS.prefix);
const CLAIM_RUNS: Table<(ChainId, Position), ClaimRun> = Table::new(6);
/// The epochs that are archived whole.
pub const EPOCHS: Table<Height, EpochLocation> = Table::new(7);
/// Their certificates, up to `stored_height`.
pub const CERTIFICATES: Table<Height, RecordLocation> = Table::new(8);
/// Each epoch that has exits, by the position of its last exit.
pub const PACKED_EXIT_EPOCHS: PackedTable<(), Height, 2> = PackedTable::new(14, EXIT_EPOCHS.prefix);
const EXIT_EPOCHS: Table<Position, Height> = Table::new(9);
/// Each epoch up to `stored_height` that is within quota, by a destination and the position of its
/// last automatic exit to that destination.
pub const PACKED_DELIVERY_EPOCHS: PackedTable<ChainId, Height, 2> =
    PackedTable::new(15, DELIVERY_EPOCHS.prefix);
const DELIVERY_EPOCHS: Table<(ChainId, Position), Height> = Table::new(10);
/// The prefixes of the two posting indexes in `wallet_index.rs`.
pub const ENTRY_INDEX_PREFIX: u8 = 11;
pub const RECIPIENT_INDEX_PREFIX: u8 = 12;
/// The encoded `EpochRecord` of each small epoch that is in no block yet.
pub const STAGED_RECORDS: Table<Height, Vec<u8>> = Table::new(30);
/// Their certificates, up to `stored_height`.
pub const STAGED_CERTIFICATES: Table<Height, StagedCertificate> = Table::new(31);
/// By last height.
pub const BLOCKS: Table<Height, BlockLocation> = Table::new(32);
/// Absent until the first epoch in compact form.
pub const MIGRATION: Table<(), MigrationProgress> = Table::new(33);
/// By index, the parts of a command whose last part is not applied yet.
pub const COMMAND_PARTS: Table<u32, CommandPart> = Table::new(34);
/// Absent until the policy is first set.
pub const POLICY: Table<(), VersionedPolicy> = Table::new(20);
/// By version, the hash of each policy that a later one has replaced.
pub const REPLACED_POLICIES: Table<u64, Hash> = Table::new(28);
pub const REFUSALS: Table<OperationKey, Refusal> = Table::new(21);
/// For each bucket of keys, the deleted record with the latest `valid_until_ms`.
pub const EXPIRED_REFUSALS: Table<u32, Refusal> = Table::new(22);
/// The seal time of each [`super::Command::TimedEpoch`].
pub const SEAL_TIMES: Table<Height, u64> = Table::new(23);
/// The registry version of the last loss whose epochs the chain has discarded. Release 0.2.0 wrote none.
pub const LOSS_VERSION: Table<(), RegistryVersion> = Table::new(24);
/// Absent until a sequencer has stored which exits their destinations have acknowledged.
pub const DELIVERY_PROGRESS: Table<(), DeliveryProgress> = Table::new(25);
/// The `accepted_at_ms` of the last loss after which epochs have kept their registry version.
pub const EXCEPTED_LOSS: Table<(), u64> = Table::new(61);
/// The version of the last policy that had `is_placeholder`.
pub const PLACEHOLDER_POLICY_VERSION: Table<(), u64> = Table::new(62);
/// Absent until the chain's first rebuild or recovery.
pub const SIGNING_FENCE: Table<(), SigningFence> = Table::new(60);
/// The run of the last sealed epoch, and its header hash.
pub const LAST_RUN: Table<(), (RunId, Hash)> = Table::new(19);

/// Stored with the transfer id first, so that one range holds every sender of an id.
pub type OperationKey = (Address, TransferId);

pub type FormerRecords = BTreeMap<(Address, RecordKey), Option<WalletRecord>>;

/// An operation or a credit, by its epoch and its index there.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ItemLocation {
    pub height: Height,
    pub index: u32,
}

/// Credits with consecutive positions and consecutive indexes in one epoch.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct ClaimRun {
    pub first_position: Position,
    pub first_credit: ItemLocation,
}

/// Splits an epoch's `credits` into the runs that each have one [`ClaimRun`].
pub fn split_claim_runs(credits: &[Exit]) -> impl DoubleEndedIterator<Item = &[Exit]> {
    credits.chunk_by(|left, right| {
        left.source == right.source && left.position.next() == right.position
    })
}

impl PackedValue<4> for ClaimRun {
    fn to_columns(&self, last: Position) -> [u64; 4] {
        let ItemLocation { height, index } = self.first_credit;
        [last.0, last.0 - self.first_position.0, height.0, index.into()]
    }

    fn from_columns([last, span, height, index]: [u64; 4]) -> Self {
        let first_credit = ItemLocation { height: Height(height), index: index as u32 };
        Self { first_position: Position(last - span), first_credit }
    }
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct EpochLocation {
    /// An encoded `EpochRecord`, or its packed form.
    pub record: RecordLocation,
    /// An encoded `EpochLayout`.
    pub layout: RecordLocation,
    pub first_position: Position,
    pub exit_count: u32,
    pub operation_count: u32,
    pub witness_bytes: u32,
    /// By level, the perfect subtrees of the exit tree that end with this epoch.
    pub completed_subtrees: Vec<Hash>,
}

/// Returns where `position` of `source` was credited or returned, if it was.
pub fn find_claim(
    view: &StoreView,
    source: ChainId,
    position: Position,
) -> Result<Option<ItemLocation>, StorageError> {
    Ok(find_claims(view, source, &[position])?[0])
}

/// [`find_claim`] for each of `positions`. Adjacent ones of one run share a look-up.
pub fn find_claims(
    view: &StoreView,
    source: ChainId,
    positions: &[Position],
) -> Result<Vec<Option<ItemLocation>>, StorageError> {
    let mut locations = Vec::with_capacity(positions.len());
    while let Some(&start) = positions.get(locations.len()) {
        let (last, run) = PACKED_CLAIM_RUNS.find_first(view, source, start)?.unzip();
        let last = last.unwrap_or(Position(u64::MAX));
        let covered =
            positions[locations.len()..].iter().take_while(|it| (start..=last).contains(it));
        locations.extend(covered.map(|position| {
            let ClaimRun { first_position, first_credit } = run.as_ref()?;
            let offset = position.0.checked_sub(first_position.0)?;
            Some(ItemLocation { index: first_credit.index + offset as u32, ..*first_credit })
        }));
    }
    Ok(locations)
}

/// Returns for each of the `positions` of `source` the height at which it was returned, if it was.
pub fn find_returns(
    view: &StoreView,
    source: ChainId,
    positions: &[Position],
) -> Result<Vec<Option<Height>>, StorageError> {
    let span = positions.iter().min().zip(positions.iter().max());
    let find_any = |(first, last): (&Position, &Position)| {
        RETURNED_CLAIMS.find_first(view, &(source, *first), &(source, last.next()))
    };
    match span.map(find_any).transpose()?.flatten() {
        None => Ok(vec![None; positions.len()]),
        Some(_) => positions.iter().map(|it| RETURNED_CLAIMS.read(view, &(source, *it))).collect(),
    }
}

/// Returns the height of the first epoch with an exit at or after `position`.
pub fn find_exit_height(
    view: &StoreView,
    position: Position,
) -> Result<Option<Height>, StorageError> {
    Ok(PACKED_EXIT_EPOCHS.find_first(view, (), position)?.map(|(_, height)| height))
}

/// Returns up to `limit` nonzero balances of `wallet`, of the tokens above `after`, in token order.
pub fn list_balances(
    view: &StoreView,
    wallet: Address,
    after: Option<TokenId>,
    limit: usize,
) -> Result<Vec<(TokenId, Amount)>, StorageError> {
    let [mut start, mut end] = [after.unwrap_or(0.into()), u64::MAX.into()]
        .map(|token| BALANCES.build_key(&(wallet, token)));
    start.extend(after.map(|_| 0));
    end.push(0);
    let rows = view.scan(&start, &end, limit)?;
    Ok(rows.iter().map(|(key, value)| (decode_balance_key(key).1, decode_value(value))).collect())
}

/// Returns up to `limit` nonzero balances in key order from `first`, of the wallets whose address
/// starts with a byte up to `last_address_byte`.
pub fn list_balances_from(
    view: &StoreView,
    first: (Address, TokenId),
    last_address_byte: u8,
    limit: usize,
) -> Vec<((Address, TokenId), Amount)> {
    let end = (u16::from_be_bytes([BALANCES.prefix, last_address_byte]) + 1).to_be_bytes();
    let rows = view.stop_on_failure(view.scan(&BALANCES.build_key(&first), &end, limit));
    rows.iter().map(|(key, value)| (decode_balance_key(key), decode_value(value))).collect()
}

/// Returns up to `limit` nonzero balances of all wallets, in key order from the one after `after`.
pub fn list_all_balances(
    view: &StoreView,
    after: Option<(Address, TokenId)>,
    limit: usize,
) -> Result<Vec<(Address, TokenId, Amount)>, StorageError> {
    let mut start = BALANCES.build_key(&after.unwrap_or((Address([0; 20]), 0.into())));
    start.extend(after.map(|_| 0));
    let rows = view.scan(&start, &[BALANCES.prefix + 1], limit)?;
    Ok(Vec::from_iter(rows.iter().map(|(key, value)| {
        let (wallet, token) = decode_balance_key(key);
        (wallet, token, decode_value(value))
    })))
}

fn decode_balance_key(key: &[u8]) -> (Address, TokenId) {
    let wallet = *key[1..].first_chunk().expect("a wallet follows the prefix");
    let token = u64::from_be_bytes(*key.last_chunk().expect("the key ends with a token"));
    (Address(wallet), token.into())
}

/// Loads the Merkle maps' nodes from the store.
pub struct StoredNodes<'a>(pub &'a Store);

impl NodeSource for StoredNodes<'_> {
    fn load_node(&self, hash: &Hash) -> Option<StoredNode> {
        MAP_NODES.get(self.0, hash)
    }
}

/// Likewise, while other tables of the store change.
pub struct DetachedNodes(StoreView);

impl DetachedNodes {
    pub fn new(store: &Store) -> Self {
        Self(store.get_table_view(MAP_NODES.prefix))
    }
}

impl NodeSource for DetachedNodes {
    fn load_node(&self, hash: &Hash) -> Option<StoredNode> {
        MAP_NODES.read_or_stop(&self.0, hash)
    }
}

/// Likewise from a view. A failed read is a missing node, which fails the map's operation.
pub struct ViewedNodes<'a>(pub &'a StoreView);

impl NodeSource for ViewedNodes<'_> {
    fn load_node(&self, hash: &Hash) -> Option<StoredNode> {
        MAP_NODES.read(self.0, hash).ok()?
    }
}
