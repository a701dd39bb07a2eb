//! What makes a read linearizable. The chain's log, the aggregator's certificates and the registry
//! can each be ahead of this sequencer, so a read confirms those on which its answer depends.

use std::time::Duration;

use buttonwood_messages::aggregator::GetChain;
use buttonwood_messages::{ApiError, ErrorCode};
use buttonwood_protocol::{Exit, Height};

use super::Call;
use crate::chain::HEIGHT_FETCH_DELAY;
use crate::handle::report_not_sequencer;

/// A quorum usually confirms leadership within this time. Only then does a call fetch the registry.
const REGISTRY_FETCH_DELAY: Duration = Duration::from_millis(100);

impl Call<'_> {
    /// After this, the applied state has every epoch that was committed before the call, and no other
    /// sequencer has acknowledged an epoch that this one takes for uncertified.
    pub(super) async fn confirm_recency(&self) -> Result<(), ApiError> {
        self.confirm_leadership().await?;
        let height = self.sequencer.inherited_height;
        if self.epochs.wait_until_readable(height).await.is_err() {
            // The hub refuses the chain, so no sequencer has acknowledged more than the aggregator has.
            Box::pin(self.is_certified(height)).await?;
        }
        Ok(())
    }

    /// After this, the applied state has every entry that was committed before the call.
    pub(super) async fn confirm_leadership(&self) -> Result<(), ApiError> {
        self.confirm_quorum().await?;
        self.sequencer.history_lease.confirm_history().await
    }

    async fn confirm_quorum(&self) -> Result<(), ApiError> {
        let chain = &self.sequencer.chain;
        // Boxed, because the calls' nested futures would otherwise exceed the compiler's depth limit.
        let confirmed = Box::pin(chain.replica.confirm_leadership()).await;
        confirmed
            .map_err(|error| report_not_sequencer(chain.id, "it has lost its quorum", error.leader))
    }

    /// After this, the registry is at least that of every epoch committed before the call. Without it,
    /// a deposed sequencer that has missed a key rotation would omit retirement proofs.
    /// [`Self::confirm_leadership`] implies it.
    pub(super) async fn confirm_registry(&self) -> Result<(), ApiError> {
        let fetch = async {
            tokio::time::sleep(REGISTRY_FETCH_DELAY).await;
            // Boxed, because this rare path would otherwise enlarge every call's future.
            Box::pin(self.sequencer.chain.context.registry.fetch_latest()).await
        };
        tokio::select! {
            biased;
            result = self.confirm_quorum() => result?,
            Some(_) = fetch => {}
        }
        self.sequencer.history_lease.confirm_history().await
    }

    /// Returns a certified height that is at least the aggregator's at the start of the call. It
    /// requires [`Self::confirm_leadership`].
    pub(super) async fn confirm_certified_height(&self) -> Result<Height, ApiError> {
        let submitted_height = self.epochs.get_certification().submitted_height;
        self.is_certified(submitted_height).await?;
        Ok(self.epochs.get_certified_height())
    }

    /// Returns `false` only if the aggregator had not certified `height` at the start of the call.
    /// It requires [`Self::confirm_leadership`].
    pub(super) async fn is_certified(&self, height: Height) -> Result<bool, ApiError> {
        let submitted_height = self.epochs.get_certification().submitted_height;
        if self.epochs.get_certified_height() < height && height <= submitted_height {
            tokio::select! {
                biased;
                () = self.epochs.wait_until_certified(height) => {}
                // Boxed, because this rare path would otherwise enlarge every call's future.
                result = Box::pin(self.catch_up_with_aggregator(height)) => result?,
            }
        }
        Ok(height <= self.epochs.get_certified_height())
    }

    async fn catch_up_with_aggregator(&self, max_height: Height) -> Result<(), ApiError> {
        tokio::time::sleep(HEIGHT_FETCH_DELAY).await;
        let (height, _) = self.fetch_certified_height().await?;
        self.epochs.wait_until_readable(height.min(max_height)).await
    }

    /// Returns the chain's height in the aggregator's latest checkpoint, and that checkpoint's time.
    pub(super) async fn fetch_certified_height(&self) -> Result<(Height, u64), ApiError> {
        let chain = &self.sequencer.chain;
        let fetch = chain.height_fetches.0.run_fetch(async {
            let view = chain.context.aggregator.call(GetChain { chain: chain.id }).await;
            view.map(|view| (view.header.height, view.quota.time_ms)).map_err(|error| {
                let message =
                    format!("chain {} cannot learn which epochs are certified: {error}", chain.id);
                ApiError::new(ErrorCode::ChainStopped, message)
            })
        });
        fetch.await
    }

    /// Fetches the latest registry if the policy would refuse one of `exits` for an unlisted token.
    pub(super) async fn confirm_token_listings(&self, exits: &[Exit]) -> Result<(), ApiError> {
        let (cache, current) =
            (&self.sequencer.chain.context.registry, self.sequencer.get_policy());
        let registry = cache.get();
        let is_unlisted = |exit: &&Exit| {
            current.policy.accepted_tokens.is_none()
                && !registry.get_listed_tokens().contains(&exit.payment.token)
        };
        let Some(Exit { payment, .. }) = exits.iter().find(is_unlisted) else { return Ok(()) };
        let question = format!("whether token {} is listed", payment.token);
        Box::pin(cache.fetch_latest_for(question)).await.map(drop)
    }
}
