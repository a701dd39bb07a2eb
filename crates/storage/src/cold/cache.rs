//! The pages that were downloaded last, and those whose download is under way.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use tokio::sync::SetOnce;

use super::ColdError;

/// 32 MiB. A reader keeps the pages that it needs, so an eviction never fails a read.
const MAX_CACHED_PAGES: usize = 256;

/// Set when the download ends, to the verified bytes or the failure.
pub(crate) type PageSlot = Arc<SetOnce<Result<Bytes, ColdError>>>;

#[derive(Default)]
pub(super) struct PageCache {
    /// By the page's offset in the archive, the most recently used last.
    slots: VecDeque<(u64, PageSlot)>,
    was_used: bool,
    pub has_expiry_task: bool,
}

impl PageCache {
    /// Forgets a failed download, so that the next read repeats it.
    pub fn get_slot(&mut self, offset: u64) -> Option<PageSlot> {
        let index = self.slots.iter().rposition(|(cached, _)| *cached == offset)?;
        let (_, slot) =
            self.slots.remove(index).filter(|it| !matches!(it.1.get(), Some(Err(_))))?;
        self.insert_slot(offset, slot.clone());
        Some(slot)
    }

    pub fn insert_slot(&mut self, offset: u64, slot: PageSlot) {
        self.was_used = true;
        if self.slots.len() == MAX_CACHED_PAGES {
            self.slots.pop_front();
        }
        self.slots.push_back((offset, slot));
    }

    /// Empties the cache if it was not used since the last call, and returns whether it did.
    pub fn clear_if_unused(&mut self) -> bool {
        let is_unused = !std::mem::take(&mut self.was_used);
        if is_unused {
            *self = Self::default();
        }
        is_unused
    }
}
