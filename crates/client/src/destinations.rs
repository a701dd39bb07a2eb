//! Checks, before the sender is debited, that each destination's policy would credit its outputs.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use buttonwood_messages::{ApiError, ErrorCode};
use buttonwood_protocol::{
    ChainId, ClaimMode, ClaimPolicy, OperationError, Output, Registry, TokenId,
};
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use crate::Client;

/// Bounds a read that a transfer can do without, if its destination is down. Covers an election.
pub const DESTINATION_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a policy that was read may accept outputs. Only a new read refuses one.
const MAX_POLICY_AGE: Duration = Duration::from_secs(10);
const MAX_CONCURRENT_DESTINATIONS: usize = 256;

#[derive(Clone)]
pub(crate) struct PolicyReading {
    result: Result<Arc<ClaimPolicy>, ApiError>,
    finished_at: Instant,
}

#[derive(Default)]
pub(crate) struct PolicyEntry {
    /// Locked during a read.
    reading: tokio::sync::Mutex<Option<PolicyReading>>,
    /// Of the last read that succeeded.
    last_policy: Mutex<Option<Arc<ClaimPolicy>>>,
}

/// Has an entry only for chains in the registry.
pub(crate) type PolicyCache = Mutex<BTreeMap<ChainId, Arc<PolicyEntry>>>;

/// By destination and token: why an output would not be credited, or why that is unknown.
pub(crate) type Refusals = BTreeMap<(ChainId, TokenId), ApiError>;

/// Fails with one of `errors`, a final one if there is any.
pub(crate) fn check_refusals<'a>(
    errors: impl Iterator<Item = &'a ApiError>,
) -> Result<(), ApiError> {
    errors.min_by_key(|error| error.is_retriable()).cloned().map_or(Ok(()), Err)
}

fn apply_policy(
    policy: &ClaimPolicy,
    registry: &Registry,
    (source, destination): (ChainId, ChainId),
    token: TokenId,
) -> Result<(), ApiError> {
    let message = if policy.blocked_sources.contains(&source) {
        format!("chain {destination} blocks source chain {source}")
    } else if policy.accepts_token(token, registry.get_listed_tokens()) {
        return Ok(());
    } else if let Some(listing) = registry.get_token_listing(token) {
        format!("chain {destination} does not accept token {}", listing.symbol)
    } else {
        format!("chain {destination} does not accept token {token}, which is not listed")
    };
    Err(ApiError::new(ErrorCode::RefusedByPolicy, message))
}

impl Client {
    /// Fails with `REFUSED_BY_POLICY` if the destination of an automatic output blocks `source` or
    /// refuses its token, or if an output is returnable and `source` is draining, with `INVALID_DESTINATION` if it is closed or draining, and with the read's
    /// error if its policy cannot be read.
    pub async fn check_destinations<'a>(
        &self,
        source: ChainId,
        outputs: impl IntoIterator<Item = &'a Output>,
    ) -> Result<(), ApiError> {
        check_refusals(self.find_refusals(source, outputs).await.values())
    }

    /// Applies the last policy that was read from each destination, however old it is.
    pub(crate) fn check_last_policies(
        &self,
        source: ChainId,
        outputs: &[Output],
    ) -> Result<(), ApiError> {
        let (registry, policies) = (self.get_registry(), self.policies.lock());
        let mut outputs = outputs.iter().filter(|output| output.claim_mode == ClaimMode::Automatic);
        outputs.try_for_each(|&Output { destination, token, .. }| {
            let policy = policies.get(&destination).and_then(|it| it.last_policy.lock().clone());
            policy.map_or(Ok(()), |it| apply_policy(&it, &registry, (source, destination), token))
        })
    }

    pub(crate) async fn find_refusals<'a>(
        &self,
        source: ChainId,
        outputs: impl IntoIterator<Item = &'a Output>,
    ) -> Refusals {
        let mut tokens_by_destination = BTreeMap::<_, BTreeSet<_>>::new();
        let mut returnable_keys = BTreeSet::new();
        for output in outputs {
            if output.destination != source && output.terms.is_returnable() {
                returnable_keys.insert((output.destination, output.token));
            }
            if output.destination != source && output.claim_mode == ClaimMode::Automatic {
                tokens_by_destination.entry(output.destination).or_default().insert(output.token);
            }
        }
        let checks = stream::iter(tokens_by_destination).map(|(destination, tokens)| async move {
            self.check_destination(source, destination, &tokens).await.unwrap_or_else(|error| {
                tokens.iter().map(|token| ((destination, *token), error.clone())).collect()
            })
        });
        let mut refusals = checks.buffer_unordered(MAX_CONCURRENT_DESTINATIONS).concat().await;
        if !returnable_keys.is_empty()
            && let Err(error) = self.check_source_takes_returns(source).await
        {
            for key in returnable_keys {
                refusals.entry(key).or_insert_with(|| error.clone());
            }
        }
        refusals
    }

    async fn check_source_takes_returns(&self, source: ChainId) -> Result<(), ApiError> {
        // The operator may have ended the draining.
        match self.get_registry().is_chain_draining(source)
            && self.fetch_latest_registry().await?.is_chain_draining(source)
        {
            true => Err(OperationError::DrainingSource(source).into()),
            false => Ok(()),
        }
    }

    /// An error applies to all `tokens`.
    async fn check_destination(
        &self,
        source: ChainId,
        destination: ChainId,
        tokens: &BTreeSet<TokenId>,
    ) -> Result<Refusals, ApiError> {
        let list_refusals = |policy: Arc<ClaimPolicy>| {
            let registry = self.get_registry();
            Refusals::from_iter(tokens.iter().filter_map(|&token| {
                let error = apply_policy(&policy, &registry, (source, destination), token).err()?;
                Some(((destination, token), error))
            }))
        };
        let (registry, mut read_error) = (self.get_registry(), None);
        if let Some(record) = registry
            .get_chain(destination)
            .filter(|record| !record.is_closed && !record.is_draining)
        {
            // Other software has no policy to read.
            if !record.has_replicas {
                return Ok(Refusals::new());
            }
            let started_at = Instant::now();
            let reading = self.read_policy(destination, MAX_POLICY_AGE).await;
            match reading.result {
                Ok(policy) if list_refusals(policy.clone()).is_empty() => {
                    return Ok(Refusals::new());
                }
                // No change of the registry lifts this refusal.
                Ok(policy)
                    if policy.accepted_tokens.is_some()
                        || policy.blocked_sources.contains(&source) =>
                {
                    return match self.read_policy(destination, Duration::ZERO).await.result {
                        Err(_) if reading.finished_at > started_at => Ok(list_refusals(policy)),
                        result => result.map(list_refusals),
                    };
                }
                result => read_error = result.err(),
            }
        }
        // The chain may have been admitted, closed or reopened, or a token listed.
        let registry = self.fetch_latest_registry().await?;
        if registry.is_chain_closed(destination) {
            return Err(OperationError::ClosedDestination(destination).into());
        }
        if registry.is_chain_draining(destination) {
            return Err(OperationError::DrainingDestination(destination).into());
        }
        // The source refuses an unknown destination.
        if registry.get_chain(destination).is_none_or(|record| !record.has_replicas) {
            return Ok(Refusals::new());
        }
        read_error.map_or(Ok(()), Err)?;
        self.read_policy(destination, Duration::ZERO).await.result.map(list_refusals)
    }

    /// Concurrent callers share one read. A failed read is not reused by a later caller.
    async fn read_policy(&self, destination: ChainId, max_age: Duration) -> PolicyReading {
        let explain_error = |error: ApiError| {
            let message =
                format!("{}; the policy of chain {destination} is unknown", error.message);
            ApiError { message, ..error }
        };
        let entry = self.policies.lock().entry(destination).or_default().clone();
        let (started_at, retry) = (Instant::now(), self.caller.policy);
        // The read in flight may be that of a client with a later deadline.
        let limit = retry.deadline.max(retry.get_attempt_timeout(retry.deadline));
        let Ok(mut cached) = timeout(limit, entry.reading.lock()).await else {
            let error = ApiError::new(ErrorCode::Unavailable, format!("no answer in {limit:?}"));
            return PolicyReading {
                result: Err(explain_error(error)),
                finished_at: Instant::now(),
            };
        };
        if let Some(reading @ PolicyReading { result, finished_at }) = &*cached
            && (*finished_at > started_at || (result.is_ok() && finished_at.elapsed() < max_age))
        {
            return reading.clone();
        }
        let result = self.get_claim_policy(destination).await.map_err(explain_error);
        let result = result.map(|current| Arc::new(current.policy));
        if let Ok(policy) = &result {
            *entry.last_policy.lock() = Some(policy.clone());
        }
        cached.insert(PolicyReading { result, finished_at: Instant::now() }).clone()
    }
}
