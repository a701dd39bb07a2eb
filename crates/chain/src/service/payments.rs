//! Reads that need only a transfer's source: what it pays, and on which chains a wallet is paid.

use buttonwood_messages::ApiError;
use buttonwood_messages::listing::{GetAction, ListExitDestinations, ReadExits};
use buttonwood_protocol::{Action, ChainId, Position};

use super::{Call, MAX_TURN_LOOKUPS};
use crate::state::{ArchivedEpoch, State, tables};

impl Call<'_> {
    /// Waits for no certificate, so it also answers on a paused chain.
    pub(super) async fn get_action(
        &self,
        GetAction { sender, transfer_id }: GetAction,
    ) -> Result<Option<Action>, ApiError> {
        self.confirm_leadership().await?;
        let find =
            move |state: &mut State| tables::OPERATIONS.get(&state.store, &(sender, transfer_id));
        let location = self.sequencer.read_state(self.client, 1, find).await?;
        let item = location.map(|location| (location.height, location.index));
        let operations =
            self.sequencer.read_items(self.client, item.as_slice(), ArchivedEpoch::read_operation);
        let operation =
            operations.await?.pop().map(|signed| (signed.compute_sender(), signed.operation));
        // An uncertified epoch may have been replaced between the two reads.
        let operation =
            operation.filter(|found| (found.0, found.1.transfer_id) == (sender, transfer_id));
        Ok(operation.map(|(_, operation)| operation.action))
    }

    pub(super) async fn list_exit_destinations(
        &self,
        ListExitDestinations { recipient }: ListExitDestinations,
    ) -> Result<Vec<ChainId>, ApiError> {
        self.confirm_recency().await?;
        let end = self.sequencer.certification.borrow().get_certified_header().get_next_position();
        let chain_count = self.sequencer.chain.context.registry.get().get_chain_count();
        let chains = Vec::from_iter((0..chain_count).map(ChainId));
        let mut destinations = Vec::new();
        for chunk in chains.chunks(MAX_TURN_LOOKUPS).map(<[_]>::to_vec) {
            let find_exits = move |state: &mut State| {
                state.machine.get_wallet_index().find_latest_exits(&state.store, &chunk, recipient)
            };
            let mut positions: Vec<Position> =
                self.sequencer.read_state(self.client, 4 * MAX_TURN_LOOKUPS, find_exits).await?;
            positions.retain(|position| *position < end);
            let exits = self
                .read_exits(ReadExits { positions })
                .await?
                .into_iter()
                .map(|certified| certified.exit);
            destinations.extend(
                exits
                    .filter(|exit| exit.payment.recipient == recipient)
                    .map(|exit| exit.destination),
            );
        }
        Ok(destinations)
    }
}
