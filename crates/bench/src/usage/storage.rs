//! Measures what the replicas of a network store, on any hosts.

use std::time::Duration;

use buttonwood_deployment::list_replicas;
use buttonwood_protocol::{ChainId, GroupId, REPLICA_COUNT};
use buttonwood_replication::{AdminError, get_replica_status, measure_stored_bytes};
use buttonwood_transport::Endpoint;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::{Instant, sleep};

/// Each of them flushes.
const MAX_CONCURRENT_REPLICAS: usize = 128;
/// A replica that is starting, or whose machine is overloaded, is asked again for this long.
const RETRY_TIMEOUT: Duration = Duration::from_secs(20);
const RETRY_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Clone, Copy)]
pub struct StoredBytes {
    /// The replicas' stores and archives, and the objects.
    pub total: u64,
    /// Each object counts once.
    pub in_object_store: u64,
}

/// Sums what the aggregator and `chains` store, if every replica answers.
pub async fn sum_stored_bytes(
    endpoint: &Endpoint,
    chains: &[ChainId],
    has_object_store: bool,
) -> Option<StoredBytes> {
    let measure_replica = |replica| async move {
        let deadline = Instant::now() + RETRY_TIMEOUT;
        loop {
            let measure = async {
                let local_bytes = measure_stored_bytes(endpoint, replica).await?;
                let object_bytes = match has_object_store {
                    true => get_replica_status(endpoint, replica).await?.cold.totals.byte_count,
                    false => 0,
                };
                Ok((local_bytes, object_bytes))
            };
            match measure.await {
                Err(_) if Instant::now() < deadline => sleep(RETRY_INTERVAL).await,
                result => return result,
            }
        }
    };
    let groups = chains.iter().copied().map(GroupId::Chain).chain([GroupId::Aggregator]);
    let sizes = stream::iter(groups.flat_map(list_replicas)).map(measure_replica);
    let sizes: Result<Vec<(u64, u64)>, AdminError> =
        sizes.buffered(MAX_CONCURRENT_REPLICAS).try_collect().await;
    let sizes =
        sizes.inspect_err(|error| eprintln!("warning: disk_bytes_stored is unknown: {error}"));
    let sizes = sizes.ok()?;
    let groups = sizes.chunks(REPLICA_COUNT.into());
    let in_object_store = groups.filter_map(|group| group.iter().map(|size| size.1).max()).sum();
    let local_bytes: u64 = sizes.iter().map(|size| size.0).sum();
    Some(StoredBytes { total: local_bytes + in_object_store, in_object_store })
}
