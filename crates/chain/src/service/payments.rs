//! Reads that need only a transfer's source: what it pays, and on which chains a wallet is paid.

use buttonwood_messages::ApiError;
use buttonwood_messages::listing::{
    ExitDestinations, GetAction, MAX_PAGE_ITEMS, ReadExits, SearchExitDestinations,
};
use buttonwood_protocol::{Address, ChainId, Position, SignedOperation};
use buttonwood_storage::Direction;

use super::Call;
use crate::epoch_store::MAX_READ_LOOKUPS;

/// The pages of a search together examine at least this many of the latest certified exits.
const MIN_EXAMINED_EXITS: u64 = 250_000;
/// One call returns a cursor after this many index searches past exits with a colliding index tag.
const MAX_CALL_SEARCHES: usize = 24;

impl Call<'_> {
    /// Waits for no certificate, so it also answers on a paused chain.
    pub(super) async fn get_action(
        &self,
        GetAction { sender, transfer_id }: GetAction,
    ) -> Result<Option<SignedOperation>, ApiError> {
        self.confirm_leadership().await?;
        let key = (sender, transfer_id);
        if self.is_retired() {
            let location = self.epochs.find_operation(self.client, key).await?;
            if self.omit_if_void(location).await?.is_none() {
                return Ok(None);
            }
        }
        self.epochs.read_operation(self.client, key).await
    }

    pub(super) async fn search_exit_destinations(
        &self,
        SearchExitDestinations { recipient, start }: SearchExitDestinations,
    ) -> Result<ExitDestinations, ApiError> {
        self.confirm_recency().await?;
        self.confirm_certified_height().await?;
        let end = self.epochs.get_certification().get_certified_header().get_next_position().0;
        let window_start = end.saturating_sub(MIN_EXAMINED_EXITS);
        let chain_count = self.sequencer.chain.context.registry.get().get_chain_count();
        let (first_chain, first_end) = start.unwrap_or((ChainId(0), Position(end)));
        let chains = Vec::from_iter((first_chain.0..chain_count).map(ChainId));
        let (mut page, mut search_count) = (ExitDestinations::default(), 0);
        for chunk in chains.chunks(MAX_READ_LOOKUPS) {
            let destinations = chunk.to_vec();
            let candidates =
                self.epochs.read_archived_snapshot(self.client, chunk.len(), move |state| {
                    state.wallet_index.find_latest_exits(
                        &state.view,
                        &destinations,
                        recipient,
                        window_start,
                    )
                });
            let candidates = candidates.await?;
            let positions = candidates.iter().flat_map(|latest| latest.items.iter().copied());
            let positions = positions.filter(|position| *position < end).map(Position).collect();
            let confirmed = self.read_destinations(recipient, positions).await?;
            for (&destination, latest) in chunk.iter().zip(candidates) {
                let mut is_paid = confirmed.contains(&destination);
                // The exits below this are unexamined. The latest one may be uncertified or another wallet's.
                let mut cursor = match latest.items.is_empty() {
                    true => latest.stopped_at,
                    false if destination == first_chain => Some(end.min(first_end.0)),
                    false => Some(end),
                };
                let mut max_count = 1;
                while let Some(range_end) =
                    cursor.filter(|position| !is_paid && *position > window_start)
                {
                    if search_count == MAX_CALL_SEARCHES {
                        page.next = Some((destination, Position(range_end)));
                        return Ok(page);
                    }
                    (is_paid, cursor) = self
                        .search_earlier_exits((destination, recipient), range_end, max_count)
                        .await?;
                    (search_count, max_count) =
                        (search_count + 1, MAX_PAGE_ITEMS.min(10 * max_count));
                }
                page.chains.extend(is_paid.then_some(destination));
                page.is_partial |= !is_paid && cursor.is_some_and(|position| position > 0);
            }
        }
        Ok(page)
    }

    /// Reads the last `max_count` exits below `range_end` that have the index tag of `key`. Returns whether
    /// one is to that destination and recipient, and the next `range_end` if earlier ones remain.
    async fn search_earlier_exits(
        &self,
        key: (ChainId, Address),
        range_end: u64,
        max_count: usize,
    ) -> Result<(bool, Option<u64>), ApiError> {
        let search =
            self.epochs.read_archived_snapshot(self.client, MAX_READ_LOOKUPS, move |state| {
                let range = (0..range_end, Direction::Descending);
                state.wallet_index.search_exits(&state.view, key, range, max_count)
            });
        let (matches, (destination, recipient)) = (search.await?, key);
        let positions = matches.items.into_iter().map(Position).collect();
        let destinations = self.read_destinations(recipient, positions).await?;
        Ok((destinations.contains(&destination), matches.stopped_at))
    }

    /// Returns the destinations of those exits at `positions` that pay `recipient`.
    async fn read_destinations(
        &self,
        recipient: Address,
        positions: Vec<Position>,
    ) -> Result<Vec<ChainId>, ApiError> {
        let exits = self.read_exits(ReadExits { positions }).await?.into_iter();
        let exits = exits.filter(|certified| certified.exit.payment.recipient == recipient);
        Ok(exits.map(|certified| certified.exit.destination).collect())
    }
}
