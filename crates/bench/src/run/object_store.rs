//! In a run with an object store: reads old transfers again during the load, and counts the replicas'
//! downloads.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use buttonwood_deployment::{Deployment, NodeConfig, list_replicas};
use buttonwood_protocol::{ChainId, GroupId, NodeId, Position};
use buttonwood_replication::get_replica_status;
use buttonwood_transport::Endpoint;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use rand::seq::IndexedRandom;
use serde::Serialize;
use tokio::time::{sleep, timeout};

use crate::history::Route;
use crate::load::Load;
use crate::trace::TransferIndex;

/// The most rows that are read again. They are spread evenly over the trace.
const MAX_SAMPLED_ROWS: usize = 10_000;
const READ_INTERVAL: Duration = Duration::from_millis(100);
/// Covers a failed download and its retry, and bounds the reads in flight.
const READ_TIMEOUT: Duration = Duration::from_secs(15);
const COUNT_INTERVAL: Duration = Duration::from_secs(3);
const STATUS_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_CONCURRENT_REPLICAS: usize = 128;

pub(super) fn has_object_store(deployment: &Deployment) -> bool {
    let path = deployment.get_config_path(NodeId::Replica { group: GroupId::Aggregator, index: 0 });
    NodeConfig::read(&path).is_ok_and(|config| config.object_store.is_some())
}

/// Never returns. Reads the status and the claim of random earlier rows. The history's check compares
/// the receipts with the first ones.
pub(super) async fn read_old_rows(load: &Arc<Load>) {
    let rows = Arc::new(Mutex::new(Vec::<(TransferIndex, Position)>::new()));
    let (sampled_rows, step) =
        (rows.clone(), load.get_trace().transfers.len() / MAX_SAMPLED_ROWS + 1);
    load.observe_receipts(move |_, index, receipt| {
        if (index as usize).is_multiple_of(step) {
            sampled_rows.lock().push((index, receipt.get_exits()[0].position));
        }
    });
    loop {
        sleep(READ_INTERVAL).await;
        let Some(&(index, position)) = rows.lock().choose(&mut rand::rng()) else { continue };
        let shared_load = load.clone();
        load.spawn_task(async move {
            let client = shared_load.get_client();
            let row = client.get_table().get_transfer(index);
            let claim = client.get_claim(Route::Gateways, row.destination, row.source, position);
            let reads = async { tokio::join!(claim, client.get_status(index)) };
            drop(timeout(READ_TIMEOUT, reads).await);
        });
    }
}

/// Lower bounds: a replica that restarts loses what it counted since the last poll.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct ObjectStoreCounts {
    /// Ranged reads, including the failed ones.
    pub read_count: u64,
    /// Failed reads, uploads and verifications of uploads.
    pub failure_count: u64,
}

/// Sums the counters of the aggregator's and the honest chains' replicas across their restarts.
pub(super) struct ObjectStoreCounter {
    last_counts: BTreeMap<NodeId, ObjectStoreCounts>,
    total: ObjectStoreCounts,
}

impl ObjectStoreCounter {
    pub fn new(chains: &[ChainId]) -> Self {
        let groups = chains.iter().copied().map(GroupId::Chain).chain([GroupId::Aggregator]);
        let last_counts = groups.flat_map(list_replicas).map(|node| (node, Default::default()));
        Self { last_counts: last_counts.collect(), total: Default::default() }
    }

    /// Polls each replica, and returns the totals.
    pub async fn update_counts(&mut self, endpoint: &Endpoint) -> ObjectStoreCounts {
        let poll = |node| async move {
            (node, timeout(STATUS_TIMEOUT, get_replica_status(endpoint, node)).await)
        };
        let replicas = stream::iter(Vec::from_iter(self.last_counts.keys().copied()));
        let mut statuses = replicas.map(poll).buffer_unordered(MAX_CONCURRENT_REPLICAS);
        while let Some((node, result)) = statuses.next().await {
            let Ok(Ok(status)) = result else { continue };
            let (read_count, failure_count) = (status.cold.read_count, status.cold.failure_count);
            let counts = ObjectStoreCounts { read_count, failure_count };
            let last = self.last_counts.insert(node, counts).unwrap_or_default();
            // A counter that has decreased is that of a new process.
            let compute_growth = |count: u64, last| count.checked_sub(last).unwrap_or(count);
            self.total.read_count += compute_growth(read_count, last.read_count);
            self.total.failure_count += compute_growth(failure_count, last.failure_count);
        }
        self.total
    }

    /// Never returns.
    pub async fn poll_replicas(&mut self, get_endpoint: impl Fn() -> Endpoint) {
        loop {
            sleep(COUNT_INTERVAL).await;
            self.update_counts(&get_endpoint()).await;
        }
    }
}
