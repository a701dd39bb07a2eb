//! Reads that need only a transfer's source: what it pays, and on which chains a wallet is paid.

use buttonwood_messages::ApiError;
use buttonwood_messages::listing::{GetAction, ListExitDestinations, ReadExits};
use buttonwood_protocol::{Action, ChainId};

use super::Call;
use crate::epoch_store::MAX_READ_LOOKUPS;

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
        let mut destinations = Vec::new();
        for chunk in chains.chunks(MAX_READ_LOOKUPS).map(<[_]>::to_vec) {
            let positions =
                self.epochs.read_archived_snapshot(self.client, chunk.len(), move |state| {
                    state.wallet_index.find_latest_exits(&state.view, &chunk, recipient)
                });
            let mut positions = positions.await?;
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
