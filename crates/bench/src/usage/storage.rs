//! Measures what the replicas of a network store, on any hosts.

use std::time::Duration;

use buttonwood_deployment::{Operator, list_replicas};
use buttonwood_protocol::{ChainId, GroupId};
use buttonwood_replication::{AdminError, measure_stored_bytes};
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::{Instant, sleep};

/// Each of them flushes.
const MAX_CONCURRENT_REPLICAS: usize = 16;
/// A replica that is starting, or whose machine is overloaded, is asked again for this long.
const RETRY_TIMEOUT: Duration = Duration::from_secs(20);
const RETRY_INTERVAL: Duration = Duration::from_millis(200);

/// Sums the stores and archives of the aggregator and `chains`, if every replica answers.
pub async fn sum_stored_bytes(operator: &Operator, chains: &[ChainId]) -> Option<u64> {
    let endpoint = operator.get_endpoint();
    let measure_replica = |replica| async move {
        let deadline = Instant::now() + RETRY_TIMEOUT;
        loop {
            match measure_stored_bytes(endpoint, replica).await {
                Err(_) if Instant::now() < deadline => sleep(RETRY_INTERVAL).await,
                result => return result,
            }
        }
    };
    let groups = chains.iter().copied().map(GroupId::Chain).chain([GroupId::Aggregator]);
    let sizes = stream::iter(groups.flat_map(list_replicas)).map(measure_replica);
    let sizes: Result<Vec<u64>, AdminError> =
        sizes.buffer_unordered(MAX_CONCURRENT_REPLICAS).try_collect().await;
    let sizes =
        sizes.inspect_err(|error| eprintln!("warning: disk_bytes_stored is unknown: {error}"));
    Some(sizes.ok()?.into_iter().sum())
}
