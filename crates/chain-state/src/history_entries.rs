//! Builds history entries from an epoch's items.

use std::ops::Range;

use buttonwood_messages::ApiError;
use buttonwood_messages::listing::{CursorPage, EntryId, EntryKind, HistoryEntry};
use buttonwood_protocol::{
    Action, ChainId, Exit, Height, PaymentTerms, SignedOperation, TokenId, find_return_reason,
};

use super::{EntryLocation, ItemReader};

/// Reads the entries of one epoch. Those of an uncertified epoch have the booking time 0.
pub struct EntryReader<'a> {
    pub epoch: &'a dyn ItemReader,
    pub chain: ChainId,
    pub height: Height,
}

impl EntryReader<'_> {
    /// Reads the entry `first_id` of this epoch, and the next `count - 1` items, which must be entries too.
    pub fn read_run(&self, first_id: EntryId, count: u32) -> Result<Vec<HistoryEntry>, ApiError> {
        let EntryLocation { kind, index, .. } = EntryLocation::from_id(first_id);
        let entries = self.read_section(kind, index..index + count)?;
        assert_eq!(
            entries.len(),
            count as usize,
            "only a local payment is indexed by its operation"
        );
        Ok(entries)
    }

    /// Lists the entries above `after` among the next `max_item_count` items. The page has a cursor if
    /// further items remain in this epoch.
    pub fn list_entries(
        &self,
        after: EntryId,
        max_item_count: u32,
    ) -> Result<CursorPage<HistoryEntry, EntryId>, ApiError> {
        let (counts, height) = (self.epoch.count_items(), self.height);
        let (mut page, mut budget) = (CursorPage { items: Vec::new(), next: None }, max_item_count);
        // Of an operation's two possible ids, that of a mint is the higher.
        for (kind, count) in [
            (EntryKind::Received, counts.credit_count),
            (EntryKind::Mint, counts.operation_count),
            (EntryKind::Sent, counts.exit_count),
        ] {
            let start = EntryLocation::find_index_after(height, kind, after).min(count);
            let end = count.min(start.saturating_add(budget));
            page.items.extend(self.read_section(kind, start..end)?);
            budget -= end - start;
            if end > start {
                page.next = Some(EntryLocation { height, kind, index: end - 1 }.to_id());
            }
            if end < count {
                page.items.retain(|entry| entry.id > after);
                return Ok(CursorPage { next: page.next.or(Some(after)), ..page });
            }
        }
        page.items.retain(|entry| entry.id > after);
        Ok(CursorPage { next: None, ..page })
    }

    fn read_section(
        &self,
        kind: EntryKind,
        indexes: Range<u32>,
    ) -> Result<Vec<HistoryEntry>, ApiError> {
        let exits = match kind {
            _ if indexes.is_empty() => return Ok(Vec::new()),
            EntryKind::Received => self.epoch.list_credits(indexes.clone())?,
            EntryKind::Sent => self.epoch.list_exits(indexes.clone())?,
            EntryKind::Local | EntryKind::Mint => {
                let operations = indexes.clone().zip(self.epoch.list_operations(indexes)?);
                let entries =
                    operations.filter_map(|(index, signed)| self.build_local_entry(index, &signed));
                return Ok(entries.collect());
            }
        };
        // A returned claim and its derived exit change no balance here.
        let is_entry = |(index, exit): &(u32, Exit)| match kind {
            EntryKind::Received => find_return_reason(self.epoch.get_returns(), *index).is_none(),
            _ => !exit.payment.terms.is_return(),
        };
        Ok(indexes
            .zip(exits)
            .filter(is_entry)
            .map(|(index, exit)| self.build_exit_entry(kind, index, exit))
            .collect())
    }

    fn build_exit_entry(&self, kind: EntryKind, index: u32, exit: Exit) -> HistoryEntry {
        let Exit { source, destination, position, payment, .. } = exit;
        HistoryEntry {
            id: EntryLocation { height: self.height, kind, index }.to_id(),
            kind,
            height: self.height,
            timestamp_ms: self.epoch.get_timestamp_ms(),
            booked_at_ms: self.epoch.get_booking_time_ms(),
            source,
            destination,
            exit: Some((position, payment.claim_mode)),
            sender: payment.sender,
            recipient: payment.recipient,
            token: payment.token,
            amount: payment.amount,
            transfer_id: payment.transfer_id,
            reference: payment.reference,
            terms: payment.terms,
        }
    }

    /// Returns `None` for a withdrawal, whose entries are its exits, and for an operation that pays nobody.
    fn build_local_entry(&self, index: u32, signed: &SignedOperation) -> Option<HistoryEntry> {
        let (kind, recipient, token, amount) = match signed.operation.action {
            Action::Transfer { recipient, token, amount }
            | Action::TransferWithReference { recipient, token, amount, .. } => {
                (EntryKind::Local, recipient, token, amount)
            }
            Action::Issue { recipient, operation } => {
                let (index, amount) = operation.get_issuance();
                (EntryKind::Mint, recipient, TokenId { issuer: self.chain, index }, amount)
            }
            Action::Withdraw { .. }
            | Action::SetRecords { .. }
            | Action::SetTokenAuthority { .. }
            | Action::SetWallet { .. }
            | Action::RequireOpenWallets { .. } => return None,
        };
        Some(HistoryEntry {
            id: EntryLocation { height: self.height, kind, index }.to_id(),
            kind,
            height: self.height,
            timestamp_ms: self.epoch.get_timestamp_ms(),
            booked_at_ms: self.epoch.get_booking_time_ms(),
            source: self.chain,
            destination: self.chain,
            exit: None,
            sender: signed.compute_sender(),
            recipient,
            token,
            amount,
            transfer_id: signed.operation.transfer_id,
            reference: signed.operation.action.get_local_reference().copied(),
            terms: PaymentTerms::Final,
        })
    }
}
