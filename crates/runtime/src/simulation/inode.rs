//! A simulated file or directory: what is visible, what is durable, and the changes in between.

use std::collections::BTreeMap;
use std::sync::Arc;

use rand::RngExt;

use super::Random;

/// The unit that a disk writes atomically.
const SECTOR_BYTES: usize = 512;

pub(super) type InodeId = usize;

pub(super) trait Change: Clone {
    type State: Clone + Default;
    fn apply_to(&self, state: &mut Self::State);
    /// Returns the parts of this change that a power loss keeps or drops independently.
    fn split_atomically(&self) -> Vec<Self>;
}

#[derive(Clone)]
pub(super) enum FileChange {
    Write { offset: usize, bytes: Arc<[u8]> },
    SetLength(usize),
}

impl Change for FileChange {
    type State = Vec<u8>;

    fn apply_to(&self, contents: &mut Vec<u8>) {
        match self {
            Self::Write { offset, bytes } => {
                contents.resize(contents.len().max(offset + bytes.len()), 0);
                contents[*offset..][..bytes.len()].copy_from_slice(bytes);
            }
            Self::SetLength(length) => contents.resize(*length, 0),
        }
    }

    fn split_atomically(&self) -> Vec<Self> {
        let Self::Write { offset, bytes } = self else { return vec![self.clone()] };
        let (first, rest) = bytes.split_at(bytes.len().min(SECTOR_BYTES - offset % SECTOR_BYTES));
        let mut next_offset = *offset;
        let build_write = |sector: &[u8]| {
            next_offset += sector.len();
            Self::Write { offset: next_offset - sector.len(), bytes: sector.into() }
        };
        std::iter::once(first).chain(rest.chunks(SECTOR_BYTES)).map(build_write).collect()
    }
}

/// Removes one name and adds another, atomically.
#[derive(Clone)]
pub(super) struct DirectoryChange {
    pub removed: Option<String>,
    pub added: Option<(String, InodeId)>,
}

impl Change for DirectoryChange {
    type State = BTreeMap<String, InodeId>;

    fn apply_to(&self, entries: &mut Self::State) {
        if let Some(name) = &self.removed {
            entries.remove(name);
        }
        entries.extend(self.added.clone());
    }

    fn split_atomically(&self) -> Vec<Self> {
        vec![self.clone()]
    }
}

/// The states are copied on write, so copying a disk is cheap.
#[derive(Clone)]
pub(super) struct Cached<C: Change> {
    visible: Arc<C::State>,
    durable: Arc<C::State>,
    unsynced: Vec<C>,
}

impl<C: Change> Cached<C> {
    pub fn new() -> Self {
        Self { visible: Arc::default(), durable: Arc::default(), unsynced: Vec::new() }
    }

    pub fn get_visible(&self) -> &C::State {
        &self.visible
    }

    pub fn apply_change(&mut self, change: C) {
        change.apply_to(Arc::make_mut(&mut self.visible));
        self.unsynced.push(change);
    }

    pub fn sync(&mut self) {
        for change in self.unsynced.drain(..) {
            change.apply_to(Arc::make_mut(&mut self.durable));
        }
    }

    /// Keeps none, all or a random subset of the unsynced changes.
    pub fn lose_power(&mut self, random: &mut Random) {
        let keep_probability = [0.0, 0.0, 0.5, 0.9, 1.0][random.random_range(0..5)];
        let parts = self.unsynced.iter().flat_map(C::split_atomically);
        self.unsynced = parts.filter(|_| random.random_bool(keep_probability)).collect();
        self.sync();
        self.visible = self.durable.clone();
    }
}

impl Cached<FileChange> {
    pub fn corrupt_byte(&mut self, offset: usize) {
        for contents in [&mut self.visible, &mut self.durable] {
            if let Some(byte) = Arc::make_mut(contents).get_mut(offset) {
                *byte = !*byte;
            }
        }
    }
}

#[derive(Clone)]
pub(super) enum Inode {
    File(Cached<FileChange>),
    Directory(Cached<DirectoryChange>),
}
