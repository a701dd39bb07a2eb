//! Answers submissions while the chain takes no job, from its certified epochs alone. A receipt proves
//! itself, so no signature or claim proof is checked.

use buttonwood_messages::{ApiError, ErrorCode};
use buttonwood_protocol::{ChainId, ClaimReceipt, Exit, Height, SignedOperation, hash_operations};

use super::Call;
use super::submissions::build_claim_receipt;
use crate::sequencer::OperationDecisions;
use crate::state::tables::ItemLocation;

impl Call<'_> {
    /// Returns why the chain takes no claims of `source`, or no operations, unless the cause is overload.
    pub(super) fn find_stop(&self, source: Option<ChainId>) -> Option<ApiError> {
        let error = self.sequencer.check_admission(source).err();
        error.filter(|error| error.code == ErrorCode::ChainStopped)
    }

    /// Locates the operations whose transfer ids are certified. The others get `stop`.
    pub(super) async fn find_certified_repeats(
        &self,
        operations: &[SignedOperation],
        stop: ApiError,
    ) -> Result<OperationDecisions, ApiError> {
        self.charge_invalid_items(self.admit_items(operations.len())?, 0);
        let contents = operations.iter().zip(hash_operations(operations));
        let contents =
            Vec::from_iter(contents.map(|(it, hashes)| (it.operation.transfer_id, hashes)));
        let keys = Vec::from_iter(contents.iter().map(|(id, hashes)| (hashes.sender, *id)));
        let certified_height = self.epochs.get_certified_height();
        let locations = self.epochs.find_operations(self.client, &keys).await?.results;
        let items = operations.iter().zip(contents).zip(locations);
        let results = Vec::from_iter(items.map(|((signed, content), location)| match location {
            Ok(Some(location))
                if location.height <= certified_height
                    && signed.operation.chain == self.sequencer.chain.id =>
            {
                Ok((location, content))
            }
            _ => Err(stop.clone()),
        }));
        match results.iter().any(Result::is_ok) {
            true => Ok(OperationDecisions { results, ..Default::default() }),
            false => Err(stop),
        }
    }

    /// Returns the first result of each of `exits` whose claim is certified. The others get `stop`, or on a
    /// retired chain a final error.
    pub(super) async fn find_certified_claims(
        &self,
        exits: Vec<Exit>,
        stop: ApiError,
    ) -> Result<Vec<Result<ClaimReceipt, ApiError>>, ApiError> {
        let chain = self.sequencer.chain.id;
        if exits.iter().any(|exit| exit.destination != chain) {
            return Err(stop);
        }
        let (certified_height, unclaimed_error) = if self.is_retired() {
            self.confirm_recency().await?;
            let message = format!(
                "chain {chain} is retired and has not claimed the exit; its source refunds it"
            );
            let error = ApiError::new(ErrorCode::InvalidDestination, message);
            (self.confirm_certified_height().await?, error)
        } else {
            (self.epochs.get_certified_height(), stop.clone())
        };
        let is_certified = |location: &ItemLocation| location.height <= certified_height;
        let locations = self.find_credits(&exits).await?.into_iter().zip(exits);
        let items = Vec::from_iter(locations.map(|(location, exit)| {
            Ok((location.filter(is_certified).ok_or_else(|| unclaimed_error.clone())?, exit))
        }));
        if unclaimed_error.is_retriable() && items.iter().all(Result::is_err) {
            return Err(stop);
        }
        self.confirm_registry().await?;
        self.build_receipts(items, build_claim_receipt).await
    }

    /// Returns whether `height` is above the last header of a retired chain, and so is never certified. It
    /// requires [`Self::confirm_leadership`].
    pub(super) async fn is_void(&self, height: Height) -> Result<bool, ApiError> {
        // Boxed, because this rare path would otherwise enlarge every read's future.
        Ok(self.is_retired() && !Box::pin(self.is_certified(height)).await?)
    }

    /// Returns `None` for an item whose height [`Self::is_void`].
    pub(super) async fn omit_if_void(
        &self,
        location: Option<ItemLocation>,
    ) -> Result<Option<ItemLocation>, ApiError> {
        Ok(match location {
            Some(it) if self.is_void(it.height).await? => None,
            location => location,
        })
    }

    pub(super) fn is_retired(&self) -> bool {
        let chain = &self.sequencer.chain;
        chain.context.registry.get().is_chain_retired(chain.id)
    }
}
