//! The calls of a chain's service that list: wallet history, unclaimed exits, the senders of a
//! transfer id, certificates and the balance tree.
//!
//! The work of each call is bounded, so a page may be short or empty and still have a successor.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_protocol::{
    Address, Amount, Certificate, ChainId, ClaimMode, Exit, Hash, Height, PaymentTerms, Position,
    Reference, TokenId, TokenSupply, TransferId,
};

/// The most items in one page.
pub const MAX_PAGE_ITEMS: usize = 1_000;
/// The most positions in a reply to [`ListExitPositions`], or in a [`FilterUnclaimed`].
pub const MAX_PAGE_POSITIONS: usize = 16_384;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Order {
    #[default]
    NewestFirst,
    OldestFirst,
}

/// The items of one call, and the cursor after which the next call continues, if one has to.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct CursorPage<Item, Cursor> {
    pub items: Vec<Item>,
    pub next: Option<Cursor>,
}

/// The variants are in the order in which an epoch's entries are listed, except that the two kinds
/// of local operation keep their order of execution. So no wallet's running balance is negative.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum EntryKind {
    Received,
    Local,
    Mint,
    Sent,
}

impl EntryKind {
    pub const ALL: [Self; 4] = [Self::Received, Self::Local, Self::Mint, Self::Sent];
}

/// Orders a chain's history entries. Every replica gives an entry the same id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct EntryId(pub u64);

/// One movement of one token in a certified epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HistoryEntry {
    pub id: EntryId,
    pub kind: EntryKind,
    pub height: Height,
    /// The header's, which lags by seconds and differs between chains.
    pub timestamp_ms: u64,
    /// The time of the checkpoint that certifies the epoch.
    pub booked_at_ms: u64,
    /// The two chains are the same for a local operation.
    pub source: ChainId,
    pub destination: ChainId,
    /// The exit's position and claim mode, for a transfer between chains.
    pub exit: Option<(Position, ClaimMode)>,
    pub sender: Address,
    pub recipient: Address,
    pub token: TokenId,
    pub amount: Amount,
    pub transfer_id: TransferId,
    pub reference: Option<Reference>,
    pub terms: PaymentTerms,
}

impl HistoryEntry {
    /// Such an entry changes no balance. Payouts of protocol version 1 use them as markers.
    pub fn is_self_transfer(&self) -> bool {
        self.kind == EntryKind::Local && self.sender == self.recipient
    }
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct ListHistory {
    pub wallet: Address,
    pub kinds: Vec<EntryKind>,
    pub order: Order,
    pub after: Option<EntryId>,
    pub max_count: u32,
    /// Lists only the entries with exactly this reference.
    pub reference: Option<Reference>,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct HistoryPage {
    pub entries: CursorPage<HistoryEntry, EntryId>,
    /// The page covers the certified epochs up to this one.
    pub height: Height,
}

/// Asks a source for the positions, in ascending order, of its certified exits to `recipient` on
/// `destination`. In rare cases the reply also has other positions.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct ListExitPositions {
    pub destination: ChainId,
    pub recipient: Address,
    pub after: Option<Position>,
}

/// Asks a destination which of the ascending `positions` of exits to it it has not credited. The reply's
/// cursor is the last position that was examined.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct FilterUnclaimed {
    pub source: ChainId,
    pub positions: Vec<Position>,
    pub max_count: u32,
}

/// Asks a source for its certified exits at `positions`.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct ReadExits {
    pub positions: Vec<Position>,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct CertifiedExit {
    pub exit: Exit,
    pub height: Height,
    pub timestamp_ms: u64,
    pub booked_at_ms: u64,
    pub is_over_quota: bool,
}

/// Asks a destination what its policy has against each of `exits`.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct GetPolicyHolds {
    pub exits: Vec<Exit>,
}

/// Asks what the operation with this id does, if it is in a committed epoch.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct GetAction {
    pub sender: Address,
    pub transfer_id: TransferId,
}

/// A destination, and the position below which the search for its exits continues.
pub type DestinationCursor = (ChainId, Position);

/// Asks a source for the chains on which its certified exits pay `recipient`.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct SearchExitDestinations {
    pub recipient: Address,
    pub start: Option<DestinationCursor>,
}

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct ExitDestinations {
    pub chains: Vec<ChainId>,
    pub next: Option<DestinationCursor>,
    /// Whether an old exit that no page examines may have a further destination.
    pub is_partial: bool,
}

/// Only earlier node protocols have this call. It keeps its index in the released format.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct ListExitDestinations {
    pub recipient: Address,
}

/// Asks for the senders, in ascending order, that have used `transfer_id` in a committed epoch,
/// each with that epoch's height.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct ListSenders {
    pub transfer_id: TransferId,
    pub after: Option<Address>,
    pub max_count: u32,
}

/// Asks for consecutive certified epochs, at least one. The reply's cursor is the next height.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct ListCertificates {
    /// `None` starts at the newest or the oldest.
    pub from_height: Option<Height>,
    pub order: Order,
    pub max_count: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EpochSummary {
    pub certificate: Arc<Certificate>,
    /// No proof covers these two.
    pub operation_count: u32,
    pub witness_bytes: u32,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct GetBalanceTree {
    pub from_token: TokenId,
    pub max_count: u32,
}

/// Asks for one wallet's nonzero balances, in token order.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct ListBalances {
    pub wallet: Address,
    pub after: Option<TokenId>,
    pub max_count: u32,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct BalancePage {
    pub balances: CursorPage<(TokenId, Amount), TokenId>,
    /// The certified height at which the page held.
    pub height: Height,
}

/// One token in a chain's balance tree.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TokenHolding {
    pub token: TokenId,
    pub amount: Amount,
    /// Only for a token that the chain issues.
    pub supply: Option<TokenSupply>,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct BalanceTreePage {
    /// The cursor is the next page's first token.
    pub holdings: CursorPage<TokenHolding, TokenId>,
    /// The certified height at which the page held.
    pub height: Height,
    pub balance_root: Hash,
}
