//! Serves a destination that has no relayer subscription the exits that a relayer would deliver.

use buttonwood_messages::ApiError;
use buttonwood_messages::chain::{GetClaimProof, GetIncomingExits};
use buttonwood_protocol::limits::MAX_BUNDLE_EXITS;
use buttonwood_protocol::{ClaimBundle, ClaimMode, Exit, Gap};

use super::Call;

impl Call<'_> {
    pub(super) async fn get_incoming_exits(
        &self,
        GetIncomingExits { destination, from }: GetIncomingExits,
    ) -> Result<Option<ClaimBundle>, ApiError> {
        let Some(height) = self
            .epochs
            .find_delivery_height(self.client, destination, Gap { start: from, end: Gap::OPEN_END })
            .await?
        else {
            return Ok(None);
        };
        let (epoch, _) = self.epochs.load_certified(self.client, height).await?;
        let exits = &epoch.executed.exits;
        let start =
            exits.partition_point(|exit| exit.destination < destination || exit.position < from);
        let is_delivered = |exit: &&Exit| {
            (exit.destination, exit.payment.claim_mode) == (destination, ClaimMode::Automatic)
        };
        let count = exits[start..].iter().take(MAX_BUNDLE_EXITS).take_while(is_delivered).count();
        let Some(first) = exits.get(start).filter(is_delivered) else { return Ok(None) };
        let (position, max_exit_count) = (first.position, count as u32);
        let request = GetClaimProof { position, max_exit_count, exit_root_height: None };
        Ok(Some(self.get_claim_proof(request).await?.bundle))
    }
}
