//! The indexes by wallet: its history entries, and the exits that are addressed to it.

use std::ops::Range;

use buttonwood_messages::listing::{EntryId, EntryKind};
use buttonwood_protocol::{Address, ChainId, EpochHeader, Exit, Height, Reference, UnhashedItems};
use buttonwood_storage::{
    Direction, PostingIndex, PostingMatches, PostingQuery, PostingStorage, StorageError, Store,
    StoreView,
};

use super::operation_summary::{LocalPayment, OperationSummary};
use super::tables::{ENTRY_INDEX_PREFIX, RECIPIENT_INDEX_PREFIX};

/// From its highest bits, an entry id is a height, a section, an index and whether it is a mint.
const HEIGHT_SHIFT: u32 = 24;
const SECTION_SHIFT: u32 = 22;
const INDEX_MASK: u64 = (1 << (SECTION_SHIFT - 1)) - 1;
const _: () = assert!(crate::MAX_EPOCH_BYTES as u64 / 64 <= INDEX_MASK);

/// Where a history entry is in the archive.
#[derive(Clone, Copy)]
pub struct EntryLocation {
    pub height: Height,
    pub kind: EntryKind,
    /// Among the epoch's credits, operations or exits.
    pub index: u32,
}

impl EntryLocation {
    pub fn to_id(self) -> EntryId {
        let section = match self.kind {
            EntryKind::Received => 0,
            EntryKind::Local | EntryKind::Mint => 1,
            EntryKind::Sent => 2,
        };
        let suffix = u64::from(self.index) << 1 | u64::from(self.kind == EntryKind::Mint);
        EntryId(self.height.0 << HEIGHT_SHIFT | section << SECTION_SHIFT | suffix)
    }

    pub fn from_id(EntryId(id): EntryId) -> Self {
        let kind = match (id >> SECTION_SHIFT & 3, id & 1) {
            (0, _) => EntryKind::Received,
            (1, 0) => EntryKind::Local,
            (1, _) => EntryKind::Mint,
            _ => EntryKind::Sent,
        };
        Self { height: Height(id >> HEIGHT_SHIFT), kind, index: (id >> 1 & INDEX_MASK) as u32 }
    }

    /// Returns the first index at `height` with which an entry of `kind` has an id above `after`.
    pub fn find_index_after(height: Height, kind: EntryKind, after: EntryId) -> u32 {
        let first_id = Self { height, kind, index: 0 }.to_id();
        let index = after.0.checked_sub(first_id.0).map_or(0, |offset| offset / 2 + 1);
        u32::try_from(index).unwrap_or(u32::MAX)
    }

    /// Returns a number above the id of every entry up to `height`, and not above any later one.
    pub fn compute_id_bound(height: Height) -> u64 {
        height.next().0 << HEIGHT_SHIFT
    }
}

fn build_recipient_key(destination: ChainId, recipient: Address) -> [u8; 24] {
    let mut key = [0; 24];
    key[..20].copy_from_slice(&recipient.0);
    key[20..].copy_from_slice(&destination.0.to_be_bytes());
    key
}

/// Returns the key of the entries of `wallet` with `reference`. It is longer than an address.
fn build_reference_key(wallet: Address, reference: &Reference) -> Vec<u8> {
    [&wallet.0, reference.as_bytes()].concat()
}

/// A search may also return items of other wallets, which the caller drops when it reads them.
#[derive(Clone)]
pub struct WalletIndex {
    /// From an address, or from an address and a reference, to entry ids.
    entries: PostingIndex,
    /// From a destination and a recipient to exit positions.
    recipients: PostingIndex,
}

impl WalletIndex {
    pub fn load(store: &Store) -> Self {
        Self {
            entries: PostingIndex::load(store, ENTRY_INDEX_PREFIX),
            recipients: PostingIndex::load(store, RECIPIENT_INDEX_PREFIX),
        }
    }

    pub fn prepare_flush(&mut self, store: &mut Store) {
        self.entries.prepare_flush(store);
        self.recipients.prepare_flush(store);
    }

    pub fn add_epoch(
        &mut self,
        store: &mut Store,
        storage: PostingStorage,
        epoch: UnhashedItems,
        operations: &OperationSummary,
    ) {
        let height = epoch.height;
        let build_id = |kind, index| EntryLocation { height, kind, index }.to_id().0;
        for (index, Exit { payment, .. }) in epoch.iterate_credits() {
            let id = build_id(EntryKind::Received, index);
            self.add_entry(store, storage, id, payment.recipient, payment.reference.as_ref());
        }
        for payment in &operations.local_payments {
            let &LocalPayment { operation_index, kind, recipient, .. } = payment;
            let (sender, _) = operations.keys[operation_index as usize];
            let id = build_id(kind, operation_index);
            if let Some(reference) = &payment.reference {
                let keys = [sender, recipient].map(|wallet| build_reference_key(wallet, reference));
                let keys: [&[u8]; 4] = [&sender.0, &recipient.0, &keys[0], &keys[1]];
                self.entries.add_item(store, storage, id, &keys);
            } else {
                self.entries.add_item(store, storage, id, &[&sender.0, &recipient.0]);
            }
        }
        for (index, exit) in (0..).zip(epoch.exits) {
            let (id, payment) = (build_id(EntryKind::Sent, index), &exit.payment);
            if !payment.terms.is_return() {
                self.add_entry(store, storage, id, payment.sender, payment.reference.as_ref());
            }
            let key = build_recipient_key(exit.destination, exit.payment.recipient);
            self.recipients.add_item(store, storage, exit.position.0, &[&key]);
        }
    }

    fn add_entry(
        &mut self,
        store: &mut Store,
        storage: PostingStorage,
        id: u64,
        wallet: Address,
        reference: Option<&Reference>,
    ) {
        match reference {
            Some(reference) => {
                let key = build_reference_key(wallet, reference);
                self.entries.add_item(store, storage, id, &[&wallet.0, &key]);
            }
            None => self.entries.add_item(store, storage, id, &[&wallet.0]),
        }
    }

    /// Removes the entries and exits of every epoch above `header`.
    pub fn truncate_epochs(&mut self, store: &mut Store, header: &EpochHeader) {
        self.entries.truncate_items(store, EntryLocation::compute_id_bound(header.height));
        self.recipients.truncate_items(store, header.get_next_position().0);
    }

    pub fn search_entries(
        &self,
        view: &StoreView,
        (wallet, reference): (Address, Option<Reference>),
        kinds: &[EntryKind],
        (ids, direction): (Range<u64>, Direction),
        max_count: usize,
    ) -> Result<PostingMatches, StorageError> {
        let is_selected = &|id| kinds.contains(&EntryLocation::from_id(EntryId(id)).kind);
        let key =
            reference.map_or_else(|| wallet.0.to_vec(), |it| build_reference_key(wallet, &it));
        let query = PostingQuery { key: &key, items: ids, direction, max_count, is_selected };
        self.entries.search(view, &query)
    }

    /// Returns the latest exit to `recipient` for each of `destinations`. See [`PostingIndex::find_latest_items`].
    pub fn find_latest_exits(
        &self,
        view: &StoreView,
        destinations: &[ChainId],
        recipient: Address,
        first_required_position: u64,
    ) -> Result<Vec<PostingMatches>, StorageError> {
        let keys =
            Vec::from_iter(destinations.iter().map(|chain| build_recipient_key(*chain, recipient)));
        self.recipients.find_latest_items(view, &keys, first_required_position)
    }

    pub fn search_exits(
        &self,
        view: &StoreView,
        (destination, recipient): (ChainId, Address),
        (positions, direction): (Range<u64>, Direction),
        max_count: usize,
    ) -> Result<PostingMatches, StorageError> {
        let (key, is_selected) = (&build_recipient_key(destination, recipient), &|_| true);
        let query = PostingQuery { key, items: positions, direction, max_count, is_selected };
        self.recipients.search(view, &query)
    }
}
