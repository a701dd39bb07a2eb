//! Stops a chain's new operations and claims before it fills a disk that it shares with others.
//!
//! Each replica measures its own disk. While that is under pressure it tells its peers, so whichever
//! replica leads knows. Otherwise nothing is sent. See `journal/disk-guard.md`.

mod pressure;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use buttonwood_messages::{ApiError, ErrorCode};
use buttonwood_protocol::{ChainId, GroupId, NodeId, NodeRecord, REPLICA_COUNT, list_replicas};
use buttonwood_transport::{RpcClient, Service, serve_rpc};
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use self::pressure::{
    DiskPressure, GrowthBaseline, compute_check_interval, describe_refusal, is_low,
};
use crate::sequencer::Chain;

const REPORT_TIMEOUT: Duration = Duration::from_secs(1);
/// A report is repeated every second, or every two while a peer is silent. A dead replica's expires.
const REPORT_LIFETIME: Duration = Duration::from_secs(5);

struct DiskPressureService;

impl Service for DiskPressureService {
    const ID: u8 = 75;
    const NAME: &str = "disk-pressure";
    type Request = DiskPressure;
    type Response = ();
    const MAX_REQUEST_BYTES: usize = 64;
    const MAX_RESPONSE_BYTES: usize = 64;

    fn is_allowed(client: NodeId, server: NodeId) -> bool {
        client.get_chain().is_some() && client.get_chain() == server.get_chain()
    }
}

/// Each replica's latest pressure, with the time of its report.
#[derive(Default)]
pub struct DiskGuard(Mutex<[Option<(DiskPressure, Instant)>; REPLICA_COUNT as usize]>);

impl DiskGuard {
    /// Returns why the chain takes no new operations or claims.
    pub fn get_problem(&self) -> Option<String> {
        let reports = *self.0.lock();
        describe_refusal(&reports.map(|report| {
            report
                .filter(|(_, time)| time.elapsed() < REPORT_LIFETIME)
                .map(|(pressure, _)| pressure)
        }))
    }

    pub fn check_space(&self, chain: ChainId) -> Result<(), ApiError> {
        let Some(problem) = self.get_problem() else { return Ok(()) };
        let message = format!("chain {chain} takes no operations or claims: {problem}");
        Err(ApiError::new(ErrorCode::ChainStopped, message))
    }

    fn record_pressure(&self, replica: NodeId, pressure: DiskPressure) {
        if let NodeId::Replica { index, .. } = replica
            && let Some(report) = self.0.lock().get_mut(usize::from(index))
        {
            *report = Some((pressure, Instant::now()));
        }
    }
}

/// Runs forever. `data_path` is the replica's data directory.
pub async fn run_disk_guard(chain: Arc<Chain>, data_path: PathBuf) {
    let server = chain.clone();
    let handle_report = move |peer: Arc<NodeRecord>, pressure| {
        server.disk_guard.record_pressure(peer.node, pressure);
        std::future::ready(())
    };
    let reports = serve_rpc::<DiskPressureService>(&chain.context.endpoint, handle_report);
    tokio::join!(reports, watch_disk(&chain, data_path));
}

async fn watch_disk(chain: &Chain, data_path: PathBuf) {
    let (endpoint, host) = (&chain.context.endpoint, chain.context.get_host());
    let own_node = endpoint.get_node_id();
    let (mut baseline, mut previous_pressure, mut peers) = (None, None, None);
    loop {
        let (file_system, path) = (host.get_file_system().clone(), data_path.clone());
        // The scan reports a data directory that cannot be read.
        let space = host.run_blocking(move || file_system.measure_space(&path)).await.ok();
        let mut pressure = None;
        match space.filter(|space| is_low(*space)) {
            Some(space) => {
                let snapshot = chain.replica.lock_state().await.store.get_flushed_snapshot();
                let stored_bytes = host.run_blocking(move || snapshot.measure_stored_bytes()).await;
                pressure = GrowthBaseline::assess_disk(&mut baseline, space, stored_bytes);
            }
            None => (baseline, peers) = (None, None),
        }
        if std::mem::replace(&mut previous_pressure, pressure) != pressure {
            tracing::warn!(?pressure, ?space, "the pressure on this replica's disk has changed");
        }
        if let Some(pressure) = pressure {
            chain.disk_guard.record_pressure(own_node, pressure);
            let peers = peers.get_or_insert_with(|| {
                let nodes = list_replicas(GroupId::Chain(chain.id)).filter(|it| *it != own_node);
                Vec::from_iter(nodes.map(|it| RpcClient::<DiskPressureService>::new(endpoint, it)))
            });
            // A peer that misses this report gets the next.
            join_all(peers.iter().map(|peer| peer.call(&pressure, REPORT_TIMEOUT))).await;
        }
        sleep(space.map_or(REPORT_LIFETIME, compute_check_interval)).await;
    }
}
