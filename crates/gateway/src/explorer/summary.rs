//! The network's status in the compact form that explorers poll. All of them share one fetch, and those
//! that may read every chain one encoding, so a further explorer costs only the bytes that it is sent.
//!
//! `explorer/public/types.d.ts` declares the same form.

use std::sync::Arc;
use std::time::Duration;

use buttonwood_api::proto::ReplicaScope;
use buttonwood_api::{ChainProblem, NetworkHealth, ProblemKind};
use buttonwood_messages::aggregator::ChainStatus;
use buttonwood_protocol::Registry;
use bytes::Bytes;
use hyper::StatusCode;
use serde_json::{Value, json};
use tokio::sync::Mutex;
use tokio::time::{Instant, timeout};

use crate::access::Scope;
use crate::gateway::Gateway;
use crate::network::restrict_health;

/// How long a response, or a failure, is reused after its fetch has completed.
const MAX_SUMMARY_AGE: Duration = Duration::from_secs(1);
/// Below the page's own timeout, so that the page can tell a dead aggregator from a dead gateway.
const FETCH_TIMEOUT: Duration = Duration::from_secs(4);

/// The network's health with its encoded summary, or why it is unavailable.
type FetchResult = Result<(Arc<NetworkHealth>, Bytes), String>;

/// The lock is held during a fetch.
#[derive(Default)]
pub(crate) struct SummaryCache(Mutex<Option<(Instant, FetchResult)>>);

impl SummaryCache {
    pub async fn get_response(&self, gateway: &Gateway, scope: &Scope) -> (StatusCode, Bytes) {
        match self.get_result(gateway).await {
            Ok((health, body)) if scope.has_all_chains(health.status.chains.len() as u32) => {
                (StatusCode::OK, body)
            }
            Ok((health, _)) => {
                let health = restrict_health(Arc::unwrap_or_clone(health), scope);
                (StatusCode::OK, encode_summary(gateway, &health))
            }
            Err(message) => {
                (StatusCode::SERVICE_UNAVAILABLE, json!({ "message": message }).to_string().into())
            }
        }
    }

    async fn get_result(&self, gateway: &Gateway) -> FetchResult {
        let called_at = Instant::now();
        let mut cached = self.0.lock().await;
        if let Some((fetched_at, result)) = &*cached
            && called_at < *fetched_at + MAX_SUMMARY_AGE
        {
            return result.clone();
        }
        let result = fetch_summary(gateway).await;
        *cached = Some((Instant::now(), result.clone()));
        result
    }
}

async fn fetch_summary(gateway: &Gateway) -> FetchResult {
    let fetch = gateway.fetch_network_health(ReplicaScope::REPLICA_SCOPE_STALLED_CHAINS);
    let health = timeout(FETCH_TIMEOUT, fetch).await;
    let health =
        health.map_err(|_| format!("the aggregator did not answer within {FETCH_TIMEOUT:?}"))?;
    let health = health.map_err(|error| error.message)?;
    let body = encode_summary(gateway, &health);
    Ok((Arc::new(health), body))
}

fn encode_summary(gateway: &Gateway, health: &NetworkHealth) -> Bytes {
    let checkpoint = &health.status.checkpoint.checkpoint;
    let [exits_per_second, claims_per_second] = health.status.sum_recent_counts().compute_rates();
    let registry = gateway.backend.get_registry();
    let chains = health.status.chains.iter().map(|chain| summarize_chain(health, &registry, chain));
    let problems = health.list_network_problems().into_iter();
    let summary = json!({
        "sequence": checkpoint.sequence,
        "timeMs": checkpoint.time_ms,
        "exitsPerSecond": exits_per_second,
        "claimsPerSecond": claims_per_second,
        "problems": Vec::from_iter(problems.map(|problem| problem.cause)),
        "chains": Vec::from_iter(chains),
    });
    summary.to_string().into()
}

/// An array, because field names would make the response four times as large.
fn summarize_chain(health: &NetworkHealth, registry: &Registry, chain: &ChainStatus) -> Value {
    let problems = health.list_problems(chain).into_iter();
    let problems = problems.map(|ChainProblem { kind, cause }| match kind {
        ProblemKind::Paused if registry.is_chain_retired(chain.header.chain) => {
            json!(["closed", "the operator has retired it"])
        }
        ProblemKind::Paused if registry.is_chain_closed(chain.header.chain) => {
            json!(["closed", "the operator has closed it"])
        }
        _ => json!([kind.get_name(), cause]),
    });
    let [exits_per_second, claims_per_second] = chain.recent.compute_rates();
    json!([
        chain.header.height.0,
        health.get_lag_ms(chain),
        exits_per_second,
        claims_per_second,
        chain.total.exits,
        chain.total.claims,
        Vec::from_iter(problems),
    ])
}
