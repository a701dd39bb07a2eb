//! [`PackedTable`]: an ordered table whose keys mostly ascend within a group, at a few bytes a row.
//!
//! A *page* is one value of the store with consecutive rows of a group, highest position first.
//!
//! ```text
//! prefix group u64::MAX   the open page, which has the group's highest positions
//! prefix group position   a full page, whose rows are at or below position
//! ```
//!
//! A row below the open page goes to the plain table instead, because finding its page would take a
//! scan. That table also has the rows of release 0.1.0.

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_protocol::{Height, Position};

use crate::error::Result;
use crate::packed_rows::{pack_rows, unpack_rows};
use crate::{Direction, KeyBuffer, OrderedKey, Store, StoreView, Table, decode_value};

/// An insert copies the open page, and a flush writes it again if it has changed.
const FULL_PAGE_BYTES: usize = 192;
const OPEN_PAGE_POSITION: Position = Position(u64::MAX);

/// A value as `N` columns that differ little between adjacent rows. The first is the row's position.
pub trait PackedValue<const N: usize>: BorshSerialize + BorshDeserialize {
    fn to_columns(&self, position: Position) -> [u64; N];
    fn from_columns(columns: [u64; N]) -> Self;
}

impl PackedValue<2> for Height {
    fn to_columns(&self, position: Position) -> [u64; 2] {
        [position.0, self.0]
    }

    fn from_columns([_, height]: [u64; 2]) -> Self {
        Self(height)
    }
}

/// Maps a group `G` and a position below `u64::MAX` to a value. `V` is the value in the plain table.
pub struct PackedTable<G, V, const N: usize> {
    pages: Table<(G, Position), ()>,
    plain_rows: Table<(G, Position), V>,
}

fn read_position(key: &[u8]) -> Position {
    Position(u64::from_be_bytes(*key.last_chunk().expect("the key ends with a position")))
}

impl<G: OrderedKey + Copy, V: PackedValue<N>, const N: usize> PackedTable<G, V, N> {
    pub const fn new(page_prefix: u8, plain_prefix: u8) -> Self {
        Self { pages: Table::new(page_prefix), plain_rows: Table::new(plain_prefix) }
    }

    /// The table must lack `position` in `group`.
    pub fn insert_row(&self, store: &mut Store, group: G, position: Position, value: &V) {
        let open_key = self.pages.build_key(&(group, OPEN_PAGE_POSITION));
        let (page, row) = (store.get(&open_key), value.to_columns(position));
        let page = page.as_deref().unwrap_or_default();
        let (mut lower_rows, mut bytes) = (page, Vec::with_capacity(2 * FULL_PAGE_BYTES));
        let highest = unpack_rows::<N>(&mut lower_rows).next();
        match highest {
            None => pack_rows([row], &mut bytes),
            Some(highest) if highest[0] < position.0 && page.len() >= FULL_PAGE_BYTES => {
                store.put(&self.pages.build_key(&(group, Position(highest[0]))), page);
                pack_rows([row], &mut bytes);
            }
            Some(highest) if highest[0] < position.0 => {
                pack_rows([row, highest], &mut bytes);
                bytes.extend_from_slice(lower_rows);
            }
            Some(_) => {
                let mut rows = Vec::from_iter(unpack_rows::<N>(&mut &page[..]));
                let index = rows.iter().position(|lower| lower[0] < position.0);
                let Some(index) = index.filter(|_| page.len() < 2 * FULL_PAGE_BYTES) else {
                    return self.plain_rows.put(store, &(group, position), value);
                };
                rows.insert(index, row);
                pack_rows(rows, &mut bytes);
            }
        }
        store.put(&open_key, &bytes);
    }

    /// Removes the row at `position`, if there is one.
    pub fn remove_row(&self, store: &mut Store, group: G, position: Position) {
        self.plain_rows.delete(store, &(group, position));
        let (start, end) = self.build_page_range(group, position);
        let Some((key, page)) = store.scan(&start, &end, 1).pop() else { return };
        let mut bytes = Vec::new();
        pack_rows(unpack_rows::<N>(&mut &page[..]).filter(|row| row[0] != position.0), &mut bytes);
        if !bytes.is_empty() {
            return store.put(&key, &bytes);
        }
        store.delete(&key);
        if read_position(&key) == OPEN_PAGE_POSITION {
            self.reopen_last_page(store, group);
        }
    }

    /// An insert takes a group without an open page for one without any page.
    fn reopen_last_page(&self, store: &mut Store, group: G) {
        let (start, end) = self.build_page_range(group, Position(0));
        let last = store.get_view().read_range(&start, &end, Direction::Descending, |it| it.next());
        if let Some((key, page)) = store.stop_on_failure(last) {
            store.delete(&key);
            store.put(&self.pages.build_key(&(group, OPEN_PAGE_POSITION)), &page);
        }
    }

    /// Returns the first row of `group` at or after `start`.
    pub fn find_first(
        &self,
        view: &StoreView,
        group: G,
        start: Position,
    ) -> Result<Option<(Position, V)>> {
        let packed = self.find_packed_row(view, group, start)?;
        let end = packed.map_or(OPEN_PAGE_POSITION, |row| Position(row[0]));
        let [start, end] = [start, end].map(|it| self.plain_rows.build_key(&(group, it)));
        Ok(match view.scan(&start, &end, 1)?.pop() {
            Some((key, value)) => Some((read_position(&key), decode_value(&value))),
            None => packed.map(|row| (Position(row[0]), V::from_columns(row))),
        })
    }

    fn find_packed_row(
        &self,
        view: &StoreView,
        group: G,
        start: Position,
    ) -> Result<Option<[u64; N]>> {
        let find_row = |mut page: &[u8]| {
            unpack_rows::<N>(&mut page).take_while(|row| row[0] >= start.0).last()
        };
        let open_page = view.get(&self.pages.build_key(&(group, OPEN_PAGE_POSITION)))?;
        let Some(open_page) = open_page else { return Ok(None) };
        // Most look-ups are of recent positions, and need no scan.
        if unpack_rows::<N>(&mut &open_page[..]).any(|row| row[0] <= start.0) {
            return Ok(find_row(&open_page));
        }
        let (start, end) = self.build_page_range(group, start);
        view.read_range(&start, &end, Direction::Ascending, |pages| {
            pages.filter_map(|(_, page)| find_row(&page)).next()
        })
    }

    /// Returns the key range of the pages of `group` that can hold `start` or a later position.
    fn build_page_range(&self, group: G, start: Position) -> (KeyBuffer, KeyBuffer) {
        let [start, mut end] =
            [start, OPEN_PAGE_POSITION].map(|position| self.pages.build_key(&(group, position)));
        // A key followed by a zero byte is its successor.
        end.push(0);
        (start, end)
    }
}
