//! Asks the replicas of many chains for their status, for the network's status.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use buttonwood_api::proto::ReplicaScope;
use buttonwood_api::{NetworkHealth, ReplicaReports};
use buttonwood_messages::chain::{ChainReply, ClientId, ClientRequest, GetReplicaStatus};
use buttonwood_protocol::{ChainId, GroupId, REPLICA_COUNT, list_replicas};
use futures::future::join_all;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::OnceCell;
use tokio::time::{Instant, timeout};

use crate::Backend;

/// A dead replica delays the reports by at most this.
const REPLICA_TIMEOUT: Duration = Duration::from_secs(1);
/// However many clients ask, a chain's replicas are asked at most once in this time.
const MAX_REPORT_AGE: Duration = Duration::from_secs(1);
const MAX_CONCURRENT_CHAINS: usize = 512;

/// Set by the first caller that needs it, with the time of its completion.
type SharedReports = Arc<OnceCell<(ReplicaReports, Instant)>>;

/// Holds an entry only for chains of the registry.
#[derive(Default)]
pub(crate) struct ReplicaReportCache(Mutex<BTreeMap<ChainId, SharedReports>>);

impl ReplicaReportCache {
    pub async fn add_reports(
        &self,
        backend: &dyn Backend,
        health: &mut NetworkHealth,
        scope: ReplicaScope,
    ) {
        let statuses = health.status.chains.iter().filter(|chain| match scope {
            ReplicaScope::REPLICA_SCOPE_NONE => false,
            ReplicaScope::REPLICA_SCOPE_STALLED_CHAINS => health.is_stalled(chain),
            ReplicaScope::REPLICA_SCOPE_ALL_CHAINS => true,
        });
        let registry = backend.get_registry();
        let chains = statuses.map(|status| status.header.chain);
        let chains = Vec::from_iter(chains.filter(|chain| !registry.lacks_replicas(*chain)));
        let reports = stream::iter(chains).map(|chain| async move {
            let shared = self.get_current_entry(chain);
            let fetch = || async { (fetch_reports(backend, chain).await, Instant::now()) };
            (chain, shared.get_or_init(fetch).await.0.clone())
        });
        health.replicas = reports.buffer_unordered(MAX_CONCURRENT_CHAINS).collect().await;
    }

    fn get_current_entry(&self, chain: ChainId) -> SharedReports {
        let mut entries = self.0.lock();
        let entry = entries.entry(chain).or_default();
        if entry.get().is_some_and(|(_, fetched_at)| fetched_at.elapsed() > MAX_REPORT_AGE) {
            *entry = SharedReports::default();
        }
        entry.clone()
    }
}

async fn fetch_reports(backend: &dyn Backend, chain: ChainId) -> ReplicaReports {
    let fetch_report = |index| async move {
        let request = ClientRequest { client: ClientId(0), request: GetReplicaStatus.into() };
        match timeout(REPLICA_TIMEOUT, backend.call_chain(chain, Some(index), request)).await {
            // A client that cannot parse one node's name discards the status of the whole network.
            Ok(Ok(ChainReply::GetReplicaStatus(status)))
                if list_replicas(GroupId::Chain(chain)).any(|node| node == status.node) =>
            {
                Ok(status)
            }
            Ok(Ok(_)) => Err("the reply does not match the request".to_owned()),
            Ok(Err(error)) => Err(error.message),
            Err(_) => Err(format!("no reply within {REPLICA_TIMEOUT:?}")),
        }
    };
    join_all((0..REPLICA_COUNT).map(fetch_report)).await
}
