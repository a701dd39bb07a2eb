//! Checks, before the sender is debited, that each destination's policy would credit its outputs.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use buttonwood_messages::{ApiError, ErrorCode};
use buttonwood_protocol::{ChainId, ClaimMode, ClaimPolicy, Output, TokenId};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::{Client, RetryPolicy};

/// Bounds a read that a transfer can do without, if its destination is down. Covers an election.
pub const DESTINATION_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a policy that was read may accept outputs. Only a new read refuses one.
const MAX_POLICY_AGE: Duration = Duration::from_secs(10);
const MAX_CONCURRENT_DESTINATIONS: usize = 256;

pub(crate) struct PolicyReading {
    result: Result<ClaimPolicy, ApiError>,
    finished_at: Instant,
}

/// Has an entry only for chains in the registry. Its lock is held during a read.
pub(crate) type PolicyCache =
    Mutex<BTreeMap<ChainId, Arc<tokio::sync::Mutex<Option<PolicyReading>>>>>;

impl Client {
    /// Fails with `REFUSED_BY_POLICY` if the destination of an automatic output blocks `source` or
    /// refuses its token. A destination that does not answer is assumed to have the default policy.
    pub async fn check_destinations<'a>(
        &self,
        source: ChainId,
        outputs: impl IntoIterator<Item = &'a Output>,
    ) -> Result<(), ApiError> {
        let mut tokens_by_destination = BTreeMap::<_, BTreeSet<_>>::new();
        for output in outputs {
            if output.destination != source && output.claim_mode == ClaimMode::Automatic {
                tokens_by_destination.entry(output.destination).or_default().insert(output.token);
            }
        }
        let checks = stream::iter(tokens_by_destination)
            .map(|(destination, tokens)| self.check_destination(source, destination, tokens));
        checks.buffered(MAX_CONCURRENT_DESTINATIONS).try_collect().await
    }

    async fn check_destination(
        &self,
        source: ChainId,
        destination: ChainId,
        tokens: BTreeSet<TokenId>,
    ) -> Result<(), ApiError> {
        if self.get_registry().get_chain(destination).is_none() {
            self.get_network_info().await?;
        }
        let (registry, started_at) = (self.get_registry(), Instant::now());
        // The source refuses an unknown or closed destination, and other software has no policy to read.
        if registry.get_chain(destination).is_none()
            || registry.is_chain_closed(destination)
            || registry.lacks_replicas(destination)
        {
            return Ok(());
        }
        let entry = self.policies.lock().entry(destination).or_default().clone();
        let mut cached = entry.lock().await;
        let check =
            |reading: &PolicyReading| self.apply_policy(reading, source, destination, &tokens);
        if let Some(reading) = &*cached {
            let result = check(reading);
            let is_recent = reading.finished_at.elapsed() < MAX_POLICY_AGE;
            if reading.finished_at > started_at || (is_recent && result.is_ok()) {
                return result;
            }
        }
        let client = self.with_retry_policy(RetryPolicy::from_deadline(DESTINATION_TIMEOUT));
        let result = client.get_claim_policy(destination).await.map(|current| current.policy);
        let mut reading = PolicyReading { result, finished_at: Instant::now() };
        if check(&reading).is_err() {
            // A token may have been listed since the last fetch of the registry.
            let is_stale = self.get_network_info().await?.checkpoint.is_none();
            let depends_on_listings = reading.result.as_ref().is_ok_and(|policy| {
                policy.accepted_tokens.is_none() && !policy.blocked_sources.contains(&source)
            });
            if is_stale && depends_on_listings && check(&reading).is_err() {
                let message = "cannot ask the aggregator whether the token is listed";
                return Err(ApiError::new(ErrorCode::Unavailable, message));
            }
            reading.finished_at = Instant::now();
        }
        check(cached.insert(reading))
    }

    fn apply_policy(
        &self,
        reading: &PolicyReading,
        source: ChainId,
        destination: ChainId,
        tokens: &BTreeSet<TokenId>,
    ) -> Result<(), ApiError> {
        let (registry, default_policy) = (self.get_registry(), ClaimPolicy::default());
        let policy = reading.result.as_ref().unwrap_or(&default_policy);
        let is_refused = |token: &&_| !policy.accepts_token(**token, registry.get_listed_tokens());
        let message = match (tokens.iter().find(is_refused), &reading.result) {
            _ if policy.blocked_sources.contains(&source) => {
                format!("chain {destination} blocks source chain {source}")
            }
            (None, _) => return Ok(()),
            (Some(token), Err(error)) => {
                let message = format!(
                    "{}; the policy of chain {destination} is unknown, and token {token} is not listed",
                    error.message
                );
                return Err(ApiError::new(error.code, message));
            }
            (Some(token), Ok(_)) => match registry.get_token_listing(*token) {
                Some(listing) => {
                    format!("chain {destination} does not accept token {}", listing.symbol)
                }
                None => format!(
                    "chain {destination} does not accept token {token}, which is not listed"
                ),
            },
        };
        Err(ApiError::new(ErrorCode::RefusedByPolicy, message))
    }
}
