//! Reads that need only a transfer's source: what it pays, and on which chains a wallet is paid.

use buttonwood_messages::listing::{GetAction, ListExitDestinations, MAX_PAGE_ITEMS, ReadExits};
use buttonwood_messages::{ApiError, ErrorCode};
use buttonwood_protocol::{Action, Address, ChainId, Position};
use buttonwood_storage::Direction;

use super::Call;
use crate::epoch_store::MAX_READ_LOOKUPS;

/// One call fails after reading this many exits whose index tag collides with its wallet's.
const MAX_COLLISIONS: usize = 64 * MAX_PAGE_ITEMS;

impl Call<'_> {
    /// Waits for no certificate, so it also answers on a paused chain.
    pub(super) async fn get_action(
        &self,
        GetAction { sender, transfer_id }: GetAction,
    ) -> Result<Option<Action>, ApiError> {
        self.confirm_leadership().await?;
        let signed = self.epochs.read_operation(self.client, (sender, transfer_id)).await?;
        Ok(signed.map(|signed| signed.operation.action))
    }

    pub(super) async fn list_exit_destinations(
        &self,
        ListExitDestinations { recipient }: ListExitDestinations,
    ) -> Result<Vec<ChainId>, ApiError> {
        self.confirm_recency().await?;
        let end = self.epochs.get_certification().get_certified_header().get_next_position();
        let chain_count = self.sequencer.chain.context.registry.get().get_chain_count();
        let chains = Vec::from_iter((0..chain_count).map(ChainId));
        let (mut destinations, mut collision_count) = (Vec::new(), 0);
        for chunk in chains.chunks(MAX_READ_LOOKUPS).map(<[_]>::to_vec) {
            let candidates =
                self.epochs.read_archived_snapshot(self.client, chunk.len(), move |state| {
                    state.wallet_index.find_latest_exits(&state.view, &chunk, recipient)
                });
            let candidates = candidates.await?;
            let positions = candidates.iter().map(|(_, position)| *position);
            let positions = positions.filter(|position| *position < end).collect();
            let confirmed = self.read_destinations(recipient, positions).await?;
            for (destination, _) in candidates {
                if confirmed.contains(&destination)
                    || self.has_certified_exit(destination, recipient, &mut collision_count).await?
                {
                    destinations.push(destination);
                }
            }
        }
        Ok(destinations)
    }

    /// Searches past the exits that are uncertified or another wallet's, and adds the latter to
    /// `collision_count`. One index search without a match covers all recent exits, so it is the last.
    async fn has_certified_exit(
        &self,
        destination: ChainId,
        recipient: Address,
        collision_count: &mut usize,
    ) -> Result<bool, ApiError> {
        self.confirm_certified_height().await?;
        let mut end = self.epochs.get_certification().get_certified_header().get_next_position().0;
        let mut max_count = 1;
        while *collision_count < MAX_COLLISIONS {
            let search =
                self.epochs.read_archived_snapshot(self.client, MAX_READ_LOOKUPS, move |state| {
                    let range = (0..end, Direction::Descending);
                    state.wallet_index.search_exits(
                        &state.view,
                        (destination, recipient),
                        range,
                        max_count,
                    )
                });
            let items = search.await?.items;
            let Some(&oldest_item) = items.last() else { return Ok(false) };
            let positions = items.iter().copied().map(Position).collect();
            if self.read_destinations(recipient, positions).await?.contains(&destination) {
                return Ok(true);
            }
            *collision_count += items.len();
            (end, max_count) = (oldest_item, MAX_PAGE_ITEMS.min(2 * max_count));
        }
        let message = format!(
            "{collision_count} exits to other wallets have the index tag of {recipient}; list its \
             unclaimed transfers on chain {destination} instead"
        );
        Err(ApiError::new(ErrorCode::Overloaded, message))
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
