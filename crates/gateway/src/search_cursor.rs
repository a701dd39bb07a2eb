//! [`SearchCursor`]: where a search over many chains continues. Chains take turns, so that one with
//! very many results, or one that lies about having more, hides no other's.

use std::collections::VecDeque;

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_api::listing::parse_page_token;
use buttonwood_messages::ApiError;
use buttonwood_protocol::ChainId;

/// A chain's turn ends with the page at which it has had this many items.
const MAX_TURN_ITEMS: u32 = 2_000;
/// What a page that is not full counts as, at least.
const SHORT_PAGE_ITEMS: u32 = 100;

/// A chain, and the cursor there after which a search continues, or `None` for its start.
pub(crate) type ChainCursor<Cursor> = (ChainId, Option<Cursor>);

#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct SearchCursor<Cursor> {
    pub current: ChainCursor<Cursor>,
    /// Whether every chain has had its first turn. A page then asks only the current one.
    pub is_later_turn: bool,
    turn_item_count: u32,
    /// The chains that wait for a further turn.
    deferred: VecDeque<(ChainId, Cursor)>,
}

impl<Cursor> SearchCursor<Cursor> {
    pub fn new(current: ChainCursor<Cursor>) -> Self {
        Self { current, is_later_turn: false, turn_item_count: 0, deferred: VecDeque::new() }
    }

    /// Also reads the tokens of earlier releases, which have only `current`.
    pub fn parse_token(text: &str) -> Result<Self, ApiError>
    where
        Cursor: BorshDeserialize,
    {
        let cursor = parse_page_token(text)
            .or_else(|_| parse_page_token(text).map(|current| current.map(Self::new)))?;
        Ok(cursor.unwrap_or_else(|| Self::new((ChainId(0), None))))
    }

    /// Returns the cursor after a page of `item_count` items. `next` is where that page has ended, unless
    /// its chains have nothing more.
    pub fn advance(
        mut self,
        next: Option<ChainCursor<Cursor>>,
        item_count: u32,
        page_size: u32,
    ) -> Option<Self> {
        let cost =
            if item_count == page_size { item_count } else { item_count.max(SHORT_PAGE_ITEMS) };
        let is_same_turn = next.as_ref().is_some_and(|(chain, _)| *chain == self.current.0);
        let turn_item_count =
            if is_same_turn { self.turn_item_count.saturating_add(cost) } else { 0 };
        match next {
            Some((chain, Some(cursor))) if turn_item_count >= MAX_TURN_ITEMS => {
                self.deferred.push_back((chain, cursor));
                if !self.is_later_turn {
                    let current = (ChainId(chain.0.saturating_add(1)), None);
                    return Some(Self { current, turn_item_count: 0, ..self });
                }
            }
            Some(current) => return Some(Self { current, turn_item_count, ..self }),
            None => {}
        }
        let (chain, cursor) = self.deferred.pop_front()?;
        Some(Self {
            current: (chain, Some(cursor)),
            is_later_turn: true,
            turn_item_count: 0,
            ..self
        })
    }
}

#[cfg(test)]
mod tests {
    use buttonwood_api::listing::format_page_token;

    use super::*;

    #[test]
    fn chains_take_turns_and_each_page_is_read_once() {
        let (page_counts, mut pages) = ([5, 1, 3], Vec::new());
        let mut next = Some(SearchCursor::<u32>::parse_token("").unwrap());
        while let Some(cursor) = next {
            let (ChainId(chain), index) = (cursor.current.0, cursor.current.1.unwrap_or(0));
            let page_count = page_counts.get(chain as usize).copied().unwrap_or(0);
            pages.extend((index < page_count).then(|| format!("{chain}.{index}")));
            let end = match index + 1 < page_count {
                true => Some((ChainId(chain), Some(index + 1))),
                false => (chain < 2 && !cursor.is_later_turn).then_some((ChainId(chain + 1), None)),
            };
            let token = cursor.advance(end, 1_000, 1_000).map(|it| format_page_token(Some(it)));
            next = token.map(|token| SearchCursor::parse_token(&token).unwrap());
        }
        assert_eq!(pages.join(" "), "0.0 0.1 1.0 2.0 2.1 0.2 0.3 2.2 0.4");
    }

    #[test]
    fn a_token_of_an_earlier_release_continues() {
        let current = (ChainId(7), Some(9u64));
        let cursor = SearchCursor::parse_token(&format_page_token(Some(current)));
        assert_eq!(cursor, Ok(SearchCursor::new(current)));
    }
}
