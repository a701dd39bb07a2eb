//! Proves many operations or credits with one receipt for each epoch.

use buttonwood_messages::batch_receipts::{
    MAX_PROVEN_EPOCHS, MAX_PROVEN_ITEMS, ProveCredits, ProveOperations, ProvenItems,
};
use buttonwood_messages::{ApiError, check_length};

use super::Call;
use crate::epoch_store::MAX_READ_LOOKUPS;
use crate::state::ProvenKind;
use crate::state::tables::{self, ItemLocation};

impl Call<'_> {
    pub(super) async fn prove_operations(
        &self,
        ProveOperations { sender, transfer_ids }: ProveOperations,
    ) -> Result<ProvenItems, ApiError> {
        check_length("transfer_ids", transfer_ids.len(), MAX_PROVEN_ITEMS)?;
        self.confirm_recency().await?;
        let keys = Vec::from_iter(transfer_ids.into_iter().map(|id| (sender, id)));
        let results = self.epochs.find_operations(self.client, &keys).await?.results;
        let locations = results.into_iter().collect::<Result<_, _>>()?;
        self.prove_items(ProvenKind::Operations, locations).await
    }

    pub(super) async fn prove_credits(
        &self,
        ProveCredits { source, positions }: ProveCredits,
    ) -> Result<ProvenItems, ApiError> {
        check_length("positions", positions.len(), MAX_PROVEN_ITEMS)?;
        self.confirm_recency().await?;
        let mut locations = Vec::with_capacity(positions.len());
        for positions in positions.chunks(MAX_READ_LOOKUPS).map(<[_]>::to_vec) {
            let found = self.epochs.read_snapshot(self.client, positions.len(), move |state| {
                let claims = tables::find_claims(&state.view, source, &positions)?.into_iter();
                let returns = tables::find_returns(&state.view, source, &positions)?;
                let credits = claims.zip(returns).map(|(claim, it)| claim.filter(|_| it.is_none()));
                Ok(Vec::from_iter(credits))
            });
            locations.append(&mut found.await?);
        }
        self.prove_items(ProvenKind::Credits, locations).await
    }

    /// Waits for the certificates of the earliest epochs of `locations`.
    async fn prove_items(
        &self,
        kind: ProvenKind,
        locations: Vec<Option<ItemLocation>>,
    ) -> Result<ProvenItems, ApiError> {
        let (mut reply, mut found) = (ProvenItems::default(), Vec::new());
        for (request_index, location) in (0..).zip(locations) {
            match self.omit_if_void(location).await? {
                Some(ItemLocation { height, index }) => found.push((height, index, request_index)),
                None => reply.absent_indexes.push(request_index),
            }
        }
        found.sort_unstable();
        // A multiproof has each leaf once, so a repeated item is left to the next call.
        found.dedup_by_key(|(height, index, _)| (*height, *index));
        for group in found.chunk_by(|left, right| left.0 == right.0).take(MAX_PROVEN_EPOCHS) {
            let (indexes, request_indexes): (Vec<_>, Vec<_>) =
                group.iter().map(|item| (item.1, item.2)).unzip();
            self.epochs.wait_until_readable(group[0].0).await?;
            let receipt = self.epochs.read_certified(
                self.client,
                group[0].0,
                group.len(),
                move |epoch, certificate| epoch.build_batch_receipt(kind, &indexes, certificate),
            );
            reply.receipts.push((request_indexes, receipt.await?));
        }
        Ok(reply)
    }
}
