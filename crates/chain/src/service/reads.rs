//! Linearizable reads of state that can still change.

use std::sync::Arc;

use buttonwood_messages::chain::{
    ExitStatus, GetCertificate, GetClaim, GetExitStatus, GetOperation, GetPendingClaim,
    OperationStatus,
};
use buttonwood_messages::{ApiError, ErrorCode};
use buttonwood_protocol::{Certificate, ChainId, ClaimReceipt, Height, Position};

use super::Call;
use crate::sequencer::find_policy_hold;
use crate::state::tables::{self, ItemLocation};

impl Call<'_> {
    pub(super) async fn get_operation(
        &self,
        GetOperation { sender, transfer_id }: GetOperation,
    ) -> Result<OperationStatus, ApiError> {
        self.confirm_recency().await?;
        let find_operation = async || {
            self.omit_if_void(self.epochs.find_operation(self.client, (sender, transfer_id)).await?)
                .await
        };
        let (mut location, mut certified_timestamp_ms) = (find_operation().await?, 0);
        if location.is_none() {
            self.confirm_certified_height().await?;
            // Read before the look-up: an operation that is absent then is absent from this header.
            certified_timestamp_ms =
                self.epochs.get_certification().get_certified_header().timestamp_ms;
            location = find_operation().await?;
        }
        Ok(match location {
            None => OperationStatus::Unknown { certified_timestamp_ms },
            Some(ItemLocation { height, .. }) if !self.is_certified(height).await? => {
                OperationStatus::Committed { height }
            }
            Some(ItemLocation { height, index }) => {
                let receipt = self.epochs.read_certified(
                    self.client,
                    height,
                    4,
                    move |epoch, certificate| epoch.build_operation_receipt(index, certificate),
                );
                OperationStatus::Certified(receipt.await?)
            }
        })
    }

    pub(super) async fn get_exit_status(
        &self,
        GetExitStatus { exit }: GetExitStatus,
    ) -> Result<ExitStatus, ApiError> {
        let chain = &self.sequencer.chain;
        Ok(match self.find_claim(exit.source, exit.position).await? {
            None => {
                self.confirm_token_listings(&[exit]).await?;
                let registry = chain.context.registry.get();
                ExitStatus::Unclaimed {
                    hold: find_policy_hold(
                        &self.sequencer.get_policy().policy,
                        &registry,
                        exit.source,
                        &exit.payment,
                    ),
                }
            }
            Some(ItemLocation { height, .. }) if !self.is_certified(height).await? => {
                ExitStatus::Committed { height }
            }
            Some(location) => match self.load_claim_receipt(location).await {
                Err(ApiError { return_receipt: Some(receipt), .. }) => {
                    ExitStatus::Returned(receipt)
                }
                result => ExitStatus::Claimed(result?),
            },
        })
    }

    pub(super) async fn get_claim(
        &self,
        GetClaim { source, position }: GetClaim,
    ) -> Result<Option<ClaimReceipt>, ApiError> {
        match self.find_claim(source, position).await? {
            Some(location) => match self.load_claim_receipt(location).await {
                Err(ApiError { return_receipt: Some(_), .. }) => Ok(None),
                result => result.map(Some),
            },
            None => Ok(None),
        }
    }

    pub(super) async fn get_pending_claim(
        &self,
        GetPendingClaim { source, position }: GetPendingClaim,
    ) -> Result<Option<Height>, ApiError> {
        let height = self.find_claim(source, position).await?.map(|location| location.height);
        Ok(height.filter(|height| *height > self.epochs.get_certified_height()))
    }

    async fn find_claim(
        &self,
        source: ChainId,
        position: Position,
    ) -> Result<Option<ItemLocation>, ApiError> {
        self.confirm_recency().await?;
        let location = self.epochs.read_snapshot(self.client, 1, move |state| {
            tables::find_claim(&state.view, source, position)
        });
        self.omit_if_void(location.await?).await
    }

    async fn load_claim_receipt(&self, location: ItemLocation) -> Result<ClaimReceipt, ApiError> {
        let ItemLocation { height, index } = location;
        self.epochs
            .read_certified(self.client, height, 4, move |epoch, certificate| {
                epoch.build_claim_receipt(index, certificate)
            })
            .await
    }

    pub(super) async fn get_certificate(
        &self,
        GetCertificate { height }: GetCertificate,
    ) -> Result<Arc<Certificate>, ApiError> {
        let height = match height {
            Some(height) => self.confirm_registry().await.map(|()| height)?,
            None => {
                // A new chain's first epoch is sealed as soon as it has a sequencer.
                let height = self.read_committed_height().await?.max(Height(1));
                self.epochs.wait_until_readable(height).await.map(|()| height)?
            }
        };
        if height != Height(1) {
            self.check_height(height).await?;
        }
        self.epochs.load_certificate(self.client, height).await
    }

    /// Refuses a `height` that no committed epoch has. The caller waits for its certificate.
    pub(super) async fn check_height(&self, height: Height) -> Result<(), ApiError> {
        check_nonzero_height(height)?;
        if height <= self.epochs.get_certified_height() {
            return Ok(());
        }
        let committed_height = self.read_committed_height().await?;
        if height <= committed_height {
            return Ok(());
        }
        let message = format!("height {height} is above the chain's latest, {committed_height}");
        Err(ApiError::new(ErrorCode::NotCertified, message))
    }

    pub(super) async fn read_committed_height(&self) -> Result<Height, ApiError> {
        self.confirm_recency().await?;
        self.epochs.read_snapshot(self.client, 1, |state| Ok(state.height)).await
    }
}

pub(super) fn check_nonzero_height(height: Height) -> Result<(), ApiError> {
    let message =
        "height 0 is the genesis, which has no epoch or certificate; heights count from 1";
    (height > Height(0))
        .then_some(())
        .ok_or_else(|| ApiError::new(ErrorCode::InvalidArgument, message))
}
