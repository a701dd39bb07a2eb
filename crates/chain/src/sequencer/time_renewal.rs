//! Asks the aggregator for the time when no recent certificate has brought it.

use std::time::Duration;

use buttonwood_messages::aggregator::{ChainView, GetChainAndTime, TimedReply};
use buttonwood_messages::chain::WITHDRAWAL_LEASE_DURATION;
use buttonwood_messages::{ApiError, ErrorCode};
use buttonwood_node::AggregatorCallError;

use super::confirmed_time::ConfirmedTime;
use super::{Chain, Sequencer};

/// After this, a call proceeds without a recent time, and so gets only the receipts of repeats.
const RENEWAL_TIMEOUT: Duration = Duration::from_secs(1);
/// Covers the wait for the registry cache's previous fetch, and a distant aggregator.
const REGISTRY_FETCH_TIMEOUT: Duration = Duration::from_secs(3);
/// Spaces the calls to an aggregator that refuses them.
const RETRY_INTERVAL: Duration = Duration::from_millis(100);

pub async fn fetch_view_and_time(
    chain: &Chain,
) -> Result<(ChainView, ConfirmedTime), AggregatorCallError> {
    let host = chain.context.get_host();
    let requested_at = host.get_local_time();
    let TimedReply { value: view, max_time_ms } =
        chain.context.aggregator.call_for_commit(GetChainAndTime { chain: chain.id }).await?;
    let (time_ms, received_at) = (view.quota.time_ms, host.get_local_time());
    let registry_version = view.quota.registry_version;
    Ok((view, ConfirmedTime { time_ms, max_time_ms, registry_version, requested_at, received_at }))
}

impl Sequencer {
    /// After this, the cached registry has every change that is older than
    /// [`WITHDRAWAL_LEASE_DURATION`]. It requires [`Self::renew_time`], and its error is retriable.
    pub async fn confirm_withdrawal_lease(&self) -> Result<(), ApiError> {
        let (context, time) = (&self.chain.context, *self.time.lock());
        let now = context.get_host().get_local_time();
        // While the cache lags, the previous confirmation stays, so that a change delays no withdrawal.
        if time.registry_version <= context.registry.get().get_version() {
            *self.registry_confirmed_at.lock() = Some(time.requested_at);
        }
        let confirmed_at = *self.registry_confirmed_at.lock();
        if confirmed_at.is_some_and(|it| now.duration_since(it) <= WITHDRAWAL_LEASE_DURATION) {
            return Ok(());
        }
        // Otherwise `renew_time` has just failed to reach the aggregator.
        if !time.needs_renewal(now) {
            // Boxed, because this rare path would otherwise enlarge every call's future.
            let fetch = Box::pin(context.registry.fetch_latest());
            if let Ok(Some(_)) = tokio::time::timeout(REGISTRY_FETCH_TIMEOUT, fetch).await {
                return Ok(());
            }
        }
        let message = "the aggregator has not confirmed that the destinations are open";
        Err(ApiError::new(ErrorCode::Unavailable, message))
    }

    /// Returns at once if the confirmed time is recent. Concurrent callers share one call.
    pub async fn renew_time(&self) {
        let context = &self.chain.context;
        let needs_renewal = || self.time.lock().needs_renewal(context.get_host().get_local_time());
        let renew = || async {
            let _guard = self.time_renewal.lock().await;
            while needs_renewal() {
                match fetch_view_and_time(&self.chain).await {
                    Ok((_, time)) => return self.time.lock().merge_reply(time),
                    Err(_) => tokio::time::sleep(RETRY_INTERVAL).await,
                }
            }
        };
        if needs_renewal() {
            // Boxed, because this rare path would otherwise enlarge every call's future.
            let _ = Box::pin(tokio::time::timeout(RENEWAL_TIMEOUT, renew())).await;
        }
    }
}
