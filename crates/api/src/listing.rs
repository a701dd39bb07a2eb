//! The fields and items of paged listings: page tokens, history entries, unclaimed transfers and
//! balance tree entries.

use borsh::{BorshDeserialize, BorshSerialize};
use buffa::EnumValue;
use buttonwood_merkle::hash_parts;
use buttonwood_messages::ApiError;
use buttonwood_messages::listing::{
    BalanceTreePage, EntryId, EntryKind, HistoryEntry, MAX_PAGE_ITEMS, Order, TokenHolding,
};
use buttonwood_protocol::{
    Address, ChainId, Hash, Height, Payment, Position, TokenSupply, decode, encode,
};

use crate::field::{
    describe_reference, parse_address, parse_amount, parse_chain, parse_height, parse_reference,
    parse_text, refuse_field, require_field,
};
use crate::operation::{describe_claim_mode, parse_claim_mode};
use crate::returns::{describe_terms, parse_terms};
use crate::{ClaimWait, proto};

const DEFAULT_PAGE_SIZE: u32 = 100;

/// A certified exit that its destination has not credited.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct UnclaimedTransfer {
    pub source: ChainId,
    pub position: Position,
    pub destination: ChainId,
    pub payment: Payment,
    pub wait: ClaimWait,
    /// Of the source's epoch.
    pub source_height: Height,
    pub timestamp_ms: u64,
    pub booked_at_ms: u64,
}

/// A committed operation with a given transfer id.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TransferMatch {
    pub source: ChainId,
    pub sender: Address,
    pub source_height: Height,
}

pub fn parse_page_size(page_size: Option<u32>) -> Result<u32, ApiError> {
    parse_bounded_page_size(page_size, MAX_PAGE_ITEMS)
}

pub fn parse_bounded_page_size(page_size: Option<u32>, max_size: usize) -> Result<u32, ApiError> {
    match page_size.unwrap_or(DEFAULT_PAGE_SIZE) {
        size if (1..=max_size).contains(&(size as usize)) => Ok(size),
        size => {
            let cause = format!("the value is {size}; it must be 1 to {max_size}");
            Err(refuse_field("page_size", cause))
        }
    }
}

/// Returns the text of `cursor`, which is empty for `None`.
pub fn format_page_token(cursor: Option<impl BorshSerialize>) -> String {
    cursor.map_or_else(String::new, |cursor| hex::encode(encode(&cursor)))
}

pub fn parse_page_token<T: BorshDeserialize>(text: &str) -> Result<Option<T>, ApiError> {
    let parse = |text| decode(&hex::decode(text).ok()?).ok();
    let refuse = || refuse_field("page_token", "the text is not a token that this call returned");
    let text = Some(text.trim()).filter(|text| !text.is_empty());
    text.map(|text| parse(text).ok_or_else(refuse)).transpose()
}

/// What a page token of `ListHistory` requires the chain to hold still. After a recovery, the chain
/// gives the ids of the discarded entries to others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum HistoryAnchor {
    /// The hash of the entry that the token's id names.
    Entry(Hash),
    /// For a token whose id names no entry.
    Epoch { height: Height, header_hash: Hash },
}

impl HistoryAnchor {
    /// Released tokens never expire, so an entry without a reference has the hash that release 0.3.0 gave it.
    pub fn from_entry(entry: &HistoryEntry) -> Self {
        let epoch = (entry.id, entry.kind, entry.height, entry.timestamp_ms);
        let route = (entry.source, entry.destination, entry.exit, entry.sender, entry.recipient);
        let value = (entry.token, entry.amount, entry.transfer_id);
        let reference = entry.reference.as_ref().map_or(&[][..], |it| it.as_bytes());
        Self::Entry(hash_parts(&[&encode(&(epoch, route, value)), reference]))
    }
}

pub fn format_checked_page_token(entry: &HistoryEntry) -> String {
    format_page_token(Some((entry.id, HistoryAnchor::from_entry(entry))))
}

/// An entry's `page_token` has no anchor, because released clients parse it as an id.
pub fn parse_history_token(
    text: &str,
) -> Result<(Option<EntryId>, Option<HistoryAnchor>), ApiError> {
    parse_page_token(text).map(Option::unzip).or_else(|_| Ok((parse_page_token(text)?, None)))
}

pub fn describe_order(order: Order) -> EnumValue<proto::Order> {
    match order {
        Order::NewestFirst => proto::Order::ORDER_NEWEST_FIRST.into(),
        Order::OldestFirst => proto::Order::ORDER_OLDEST_FIRST.into(),
    }
}

pub fn parse_order(order: EnumValue<proto::Order>) -> Result<Order, ApiError> {
    match order.as_known() {
        Some(proto::Order::ORDER_OLDEST_FIRST) => Ok(Order::OldestFirst),
        Some(_) => Ok(Order::NewestFirst),
        None => Err(refuse_field("order", "expected ORDER_NEWEST_FIRST or ORDER_OLDEST_FIRST")),
    }
}

pub fn describe_entry_kind(kind: EntryKind) -> EnumValue<proto::EntryKind> {
    EnumValue::from(match kind {
        EntryKind::Sent => proto::EntryKind::ENTRY_KIND_SENT,
        EntryKind::Received => proto::EntryKind::ENTRY_KIND_RECEIVED,
        EntryKind::Local => proto::EntryKind::ENTRY_KIND_LOCAL,
        EntryKind::Mint => proto::EntryKind::ENTRY_KIND_MINT,
    })
}

pub fn parse_entry_kind(
    name: &str,
    value: EnumValue<proto::EntryKind>,
) -> Result<EntryKind, ApiError> {
    let kind = EntryKind::ALL.into_iter().find(|kind| describe_entry_kind(*kind) == value);
    let cause =
        "expected ENTRY_KIND_SENT, ENTRY_KIND_RECEIVED, ENTRY_KIND_LOCAL or ENTRY_KIND_MINT";
    kind.ok_or_else(|| refuse_field(name, cause))
}

impl From<&HistoryEntry> for proto::HistoryEntry {
    fn from(entry: &HistoryEntry) -> Self {
        let checked_page_token = format_checked_page_token(entry);
        Self { checked_page_token, ..describe_unchecked_entry(entry) }
    }
}

/// Leaves out `checked_page_token`, which costs a hash.
pub(crate) fn describe_unchecked_entry(entry: &HistoryEntry) -> proto::HistoryEntry {
    proto::HistoryEntry {
        page_token: format_page_token(Some(entry.id)),
        checked_page_token: String::new(),
        kind: describe_entry_kind(entry.kind),
        height: Some(entry.height.0),
        timestamp_ms: Some(entry.timestamp_ms),
        booked_at_ms: Some(entry.booked_at_ms),
        source: Some(entry.source.0),
        destination: Some(entry.destination.0),
        position: entry.exit.map(|(position, _)| position.0),
        sender: entry.sender.to_string(),
        recipient: entry.recipient.to_string(),
        token: entry.token.to_string(),
        amount: entry.amount.to_string(),
        transfer_id: entry.transfer_id.to_string(),
        reference: describe_reference(entry.reference.as_ref()),
        terms: describe_terms(entry.terms).into(),
        self_transfer: entry.is_self_transfer(),
        claim_mode: entry.exit.map(|(_, mode)| describe_claim_mode(mode)).unwrap_or_default(),
    }
}

impl TryFrom<&proto::HistoryEntry> for HistoryEntry {
    type Error = ApiError;

    fn try_from(entry: &proto::HistoryEntry) -> Result<Self, ApiError> {
        let parse_exit =
            |position| parse_claim_mode(entry.claim_mode).map(|mode| (Position(position), mode));
        Ok(Self {
            id: require_field("page_token", parse_page_token(&entry.page_token)?)?,
            kind: parse_entry_kind("kind", entry.kind)?,
            height: parse_height("height", entry.height)?,
            timestamp_ms: require_field("timestamp_ms", entry.timestamp_ms)?,
            booked_at_ms: require_field("booked_at_ms", entry.booked_at_ms)?,
            source: parse_chain("source", entry.source)?,
            destination: parse_chain("destination", entry.destination)?,
            exit: entry.position.map(parse_exit).transpose()?,
            sender: parse_address("sender", &entry.sender)?,
            recipient: parse_address("recipient", &entry.recipient)?,
            token: parse_text("token", &entry.token)?,
            amount: parse_amount("amount", &entry.amount)?,
            transfer_id: parse_text("transfer_id", &entry.transfer_id)?,
            reference: parse_reference("reference", &entry.reference)?,
            terms: parse_terms(entry.terms.as_option())?,
        })
    }
}

impl TryFrom<&proto::UnclaimedTransfer> for UnclaimedTransfer {
    type Error = ApiError;

    fn try_from(transfer: &proto::UnclaimedTransfer) -> Result<Self, ApiError> {
        let exit = &*transfer.exit;
        let source = parse_chain("source", exit.source)?;
        let payment = Payment {
            sender: parse_address("sender", &exit.sender)?,
            recipient: parse_address("recipient", &exit.recipient)?,
            token: parse_text("token", &exit.token)?,
            amount: parse_amount("amount", &exit.amount)?,
            transfer_id: parse_text("transfer_id", &exit.transfer_id)?,
            claim_mode: parse_claim_mode(exit.claim_mode)?,
            reference: parse_reference("reference", &exit.reference)?,
            terms: parse_terms(exit.terms.as_option())?,
        };
        Ok(Self {
            source,
            position: Position(require_field("position", exit.position)?),
            destination: parse_chain("destination", exit.destination)?,
            payment,
            wait: ClaimWait::parse(transfer.waiting_for.as_known(), source, payment.token)?,
            source_height: parse_height("source_height", transfer.source_height)?,
            timestamp_ms: require_field("timestamp_ms", transfer.timestamp_ms)?,
            booked_at_ms: require_field("booked_at_ms", transfer.booked_at_ms)?,
        })
    }
}

impl TryFrom<&proto::TransferMatch> for TransferMatch {
    type Error = ApiError;

    fn try_from(found: &proto::TransferMatch) -> Result<Self, ApiError> {
        Ok(Self {
            source: parse_chain("source", found.source)?,
            sender: parse_address("sender", &found.sender)?,
            source_height: parse_height("source_height", found.source_height)?,
        })
    }
}

impl From<&TokenHolding> for proto::BalanceTreeEntry {
    fn from(holding: &TokenHolding) -> Self {
        Self {
            token: holding.token.to_string(),
            amount: holding.amount.to_string(),
            issued_amount: holding.supply.map(|supply| supply.issued.to_string()),
            supply_cap: holding.supply.map(|supply| supply.cap.to_string()),
        }
    }
}

impl TryFrom<&proto::BalanceTreeEntry> for TokenHolding {
    type Error = ApiError;

    fn try_from(entry: &proto::BalanceTreeEntry) -> Result<Self, ApiError> {
        let parse_supply = |(issued, cap): (&String, &String)| -> Result<_, ApiError> {
            let issued = parse_amount("issued_amount", issued)?;
            Ok(TokenSupply { issued, cap: parse_amount("supply_cap", cap)? })
        };
        let supply = entry.issued_amount.as_ref().zip(entry.supply_cap.as_ref());
        Ok(Self {
            token: parse_text("token", &entry.token)?,
            amount: parse_amount("amount", &entry.amount)?,
            supply: supply.map(parse_supply).transpose()?,
        })
    }
}

impl proto::GetBalanceTreeResponse {
    pub fn new(page: &BalanceTreePage) -> Self {
        Self {
            entries: page.holdings.items.iter().map(Into::into).collect(),
            next_page_token: format_page_token(page.holdings.next),
            height: Some(page.height.0),
            balance_root: hex::encode(page.balance_root),
        }
    }
}
