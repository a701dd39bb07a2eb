//! The log entry of an epoch: its item rows, followed by a section that only applying needs.

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_protocol::{
    Address, Amount, ChainId, CheckpointInclusion, Height, OperationHashes, TokenId, TokenSupply,
};
use foldhash::{HashMap, HashMapExt};

use super::decoder::DecodedItems;
use super::encoder::{RowAssignment, append_items};
use super::schema::{ItemRows, build_token};
use super::table::{
    Row, Table, TableDirectory, TableEncoder, TableShape, append_header, split_header,
};
use super::{RowError, require};
use crate::ledger::LedgerChanges;
use crate::{RefusalChanges, SealedEpoch, SequencerRun};

/// Reserved for each item, so that the buffer rarely grows.
const OPERATION_CAPACITY_BYTES: usize = 168;
const CREDIT_CAPACITY_BYTES: usize = 96;
const FIXED_CAPACITY_BYTES: usize = 1 << 10;

/// The fields are those of [`SealedEpoch`].
#[derive(BorshSerialize, BorshDeserialize)]
pub struct EntryHeader {
    pub run: SequencerRun,
    pub height: Height,
    pub stored_height: Height,
    pub skips_block: bool,
    /// The Unix time of the seal, if a recovery needs it beside the epoch's timestamp.
    pub sealed_at_ms: Option<u64>,
    pub inclusions: Vec<CheckpointInclusion>,
    pub refusals: RefusalChanges,
    supplies: Vec<(u32, TokenSupply)>,
    tables: Vec<TableShape>,
}

/// The absolute balance of a wallet after the epoch.
#[derive(Clone, Copy)]
struct BalanceRow {
    /// Counts through the operation rows' senders, the credit rows' recipients and the wallet rows.
    wallet_index: u32,
    token: TokenId,
    amount: Amount,
}

impl Row<4> for BalanceRow {
    #[inline(always)]
    fn get_numbers(&self) -> [u128; 4] {
        let Self { wallet_index, token, amount } = *self;
        [wallet_index.into(), token.issuer.0.into(), token.index.into(), amount.0]
    }

    #[inline(always)]
    fn from_parts([wallet_index, issuer, index, amount]: [u128; 4], _: &[u8]) -> Self {
        let token = build_token(issuer, index);
        Self { wallet_index: wallet_index as u32, token, amount: Amount(amount) }
    }
}

/// A wallet row.
impl Row<0> for Address {
    const FIELD_BYTES: usize = size_of::<Self>();

    fn get_numbers(&self) -> [u128; 0] {
        []
    }

    fn write_fields(&self, fields: &mut [u8]) {
        fields.copy_from_slice(&self.0);
    }

    fn from_parts([]: [u128; 0], fields: &[u8]) -> Self {
        Self(*fields.first_chunk().expect("the row is one address"))
    }
}

/// Appends the entry of `sealed` to `bytes`, and returns its ledger changes. `hashes` are those of its
/// operations.
pub fn encode_entry(
    chain: ChainId,
    sealed: SealedEpoch,
    sealed_at_ms: Option<u64>,
    hashes: &[OperationHashes],
    bytes: &mut Vec<u8>,
) -> LedgerChanges {
    let SealedEpoch { run, height, stored_height, mut entry, refusals, skips_block } = sealed;
    let (claims, changes) = (std::mem::take(&mut entry.claims), &entry.ledger_changes);
    let assignment = RowAssignment::new(&entry.operations);
    let mut wallet_indexes = HashMap::with_capacity(changes.balances.len());
    for (hashes, row) in hashes.iter().zip(&assignment.operation_rows) {
        wallet_indexes.entry(hashes.sender).or_insert(*row);
    }
    let mut wallet_count = hashes.len() as u32;
    for exit in claims.iter().flat_map(|claims| &claims.sources).flat_map(|claims| &claims.exits) {
        wallet_indexes.entry(exit.payment.recipient).or_insert(wallet_count);
        wallet_count += 1;
    }
    bytes.reserve(
        FIXED_CAPACITY_BYTES
            + OPERATION_CAPACITY_BYTES * hashes.len()
            + CREDIT_CAPACITY_BYTES * (wallet_count as usize - hashes.len()),
    );
    let header = (chain, entry.timestamp_ms, entry.registry_version, entry.extension);
    append_items(header, &entry.operations, claims, &assignment, bytes);

    let mut wallets = Vec::new();
    let balances = Vec::from_iter(changes.balances.iter().map(|&((wallet, token), amount)| {
        let wallet_index = *wallet_indexes.entry(wallet).or_insert_with(|| {
            wallets.push(wallet);
            wallet_count + wallets.len() as u32 - 1
        });
        BalanceRow { wallet_index, token, amount }
    }));
    let mut tables = TableEncoder::new(bytes);
    tables.add_table(balances.iter().copied());
    tables.add_table(wallets.iter().copied());
    let header = EntryHeader {
        run: SequencerRun { id: run, base_hash: entry.parent_hash },
        height,
        stored_height,
        skips_block,
        sealed_at_ms,
        inclusions: entry.inclusions,
        refusals,
        supplies: entry.ledger_changes.supplies.clone(),
        tables: tables.into_shapes(),
    };
    append_header(&header, bytes);
    entry.ledger_changes
}

/// An entry, read in place. Opening it checks only its headers.
pub struct RowEntry<'a> {
    pub header: EntryHeader,
    pub items: ItemRows<'a>,
    /// In strictly ascending order of wallet and token.
    balances: Table<BalanceRow, 4>,
    /// The wallets of `balances` that no item row names.
    wallets: Table<Address, 0>,
    table_bytes: &'a [u8],
}

/// All that applying derives from an entry's rows alone.
pub struct DecodedEntry {
    pub items: DecodedItems,
    pub ledger_changes: LedgerChanges,
}

impl<'a> RowEntry<'a> {
    pub fn open(bytes: &'a [u8]) -> Result<Self, RowError> {
        let (header, body) = split_header::<EntryHeader>(bytes)?;
        let mut directory = TableDirectory::new(&header.tables);
        let (balances, wallets) = (directory.open_next()?, directory.open_next()?);
        let item_bytes = body.len().checked_sub(directory.into_byte_count()?);
        let item_bytes =
            item_bytes.ok_or(RowError::Malformed("the entry's tables are truncated"))?;
        let (items, table_bytes) = body.split_at(item_bytes);
        Ok(Self { header, items: ItemRows::open(items)?, balances, wallets, table_bytes })
    }

    /// Checks and hashes every row.
    pub fn decode_rows(&self) -> Result<DecodedEntry, RowError> {
        let mut items = self.items.decode_items()?;
        let mut wallets = std::mem::take(&mut items.senders);
        let credits = self.items.tables.credits.iterate_rows(self.items.section);
        wallets.extend(credits.map(|credit| credit.recipient));
        wallets.extend(self.wallets.iterate_rows(self.table_bytes));
        let mut balances = Vec::with_capacity(self.balances.get_row_count() as usize);
        for BalanceRow { wallet_index, token, amount } in
            self.balances.iterate_rows(self.table_bytes)
        {
            let wallet = wallets.get(wallet_index as usize);
            let wallet = wallet.ok_or(RowError::Malformed("a balance row names no wallet"))?;
            balances.push(((*wallet, token), amount));
        }
        let is_ascending = balances.is_sorted_by(|left, right| left.0 < right.0);
        require(is_ascending, "the balance rows are not in strictly ascending order")?;
        let ledger_changes = LedgerChanges { balances, supplies: self.header.supplies.clone() };
        Ok(DecodedEntry { items, ledger_changes })
    }
}
