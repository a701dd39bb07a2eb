//! Checks, before the sender is debited, that each destination's policy would credit its outputs.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use buttonwood_client::{Client, ErrorCode, RetryPolicy};
use buttonwood_protocol::{ChainId, ClaimPolicy, Output, TokenId};
use futures::{StreamExt, TryStreamExt, stream};

use crate::amounts::format_token;
use crate::failure::Failure;
use crate::output::print_notice;

/// Bounds a read that a transfer can do without, if its destination is down. Covers an election.
pub const DESTINATION_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_CONCURRENT_DESTINATIONS: usize = 256;

/// Fails with `REFUSED_BY_POLICY` if a destination blocks `source` or refuses an output's token.
pub async fn check_destinations<'a>(
    client: &Client,
    source: ChainId,
    outputs: impl IntoIterator<Item = &'a Output>,
) -> Result<(), Failure> {
    let mut tokens_by_destination = BTreeMap::<_, BTreeSet<_>>::new();
    for output in outputs.into_iter().filter(|output| output.destination != source) {
        tokens_by_destination.entry(output.destination).or_default().insert(output.token);
    }
    let client = &client.with_retry_policy(RetryPolicy::from_deadline(DESTINATION_TIMEOUT));
    let checks = stream::iter(tokens_by_destination)
        .map(|(destination, tokens)| check_destination(client, source, destination, tokens));
    checks.buffered(MAX_CONCURRENT_DESTINATIONS).try_collect().await
}

async fn check_destination(
    client: &Client,
    source: ChainId,
    destination: ChainId,
    tokens: BTreeSet<TokenId>,
) -> Result<(), Failure> {
    let registry = &client.get_registry();
    // The source refuses an unknown destination, and other software has no policy to read.
    if registry.get_chain(destination).is_none() || registry.lacks_replicas(destination) {
        return Ok(());
    }
    warn_if_paused(client, destination);
    let find_refused_token = |policy: &ClaimPolicy| {
        let is_refused = |token: &&_| !policy.accepts_token(**token, registry.get_listed_tokens());
        tokens.iter().find(is_refused).copied()
    };
    let policy = match client.get_claim_policy(destination).await {
        Ok(current) => current.policy,
        // Exits wait for a destination that is down, so it stops only those that it refuses by default.
        Err(error) => {
            let cause = format!("the policy of chain {destination} is unknown");
            if let Some(token) = find_refused_token(&ClaimPolicy::default()) {
                let note = format!("{cause}, and token {token} is not listed");
                return Err(Failure::from(error).with_note(note));
            }
            print_notice(&format!("{cause}, because it did not answer; assuming the default"));
            return Ok(());
        }
    };
    let message = if policy.blocked_sources.contains(&source) {
        format!("chain {destination} blocks source chain {source}")
    } else if let Some(token) = find_refused_token(&policy) {
        let cause = if policy.accepted_tokens.is_none() { ", which is not listed" } else { "" };
        let token = format_token(token, registry);
        format!("chain {destination} does not accept token {token}{cause}")
    } else {
        return Ok(());
    };
    Err(Failure::from_code(ErrorCode::RefusedByPolicy, message))
}

/// Explains in advance why a command that needs `chain` will time out.
pub fn warn_if_paused(client: &Client, chain: ChainId) {
    if client.get_registry().get_chain(chain).is_some_and(|record| !record.is_active) {
        print_notice(&format!("chain {chain} is paused; its transfers wait until it is resumed"));
    }
}
