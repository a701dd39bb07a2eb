//! Stops a chain's new operations and claims before it fills a disk that it shares with others.
//!
//! Each replica measures its own disk. While that is under pressure it tells its peers, so whichever
//! replica leads knows. Otherwise nothing is sent. See `journal/disk-guard.md`.

mod catch_up;
mod pressure;

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_messages::{ApiError, ErrorCode};
use buttonwood_protocol::{
    ChainId, GroupId, NodeId, NodeRecord, REPLICA_COUNT, decode, encode, list_replicas,
};
use buttonwood_runtime::Host;
use buttonwood_transport::{RpcClient, Service, serve_rpc};
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use self::catch_up::CatchUpTracker;
use self::pressure::{
    DiskPressure, GrowthBaseline, compute_check_interval, describe_refusal, is_low,
};
use crate::sequencer::Chain;

const REPORT_TIMEOUT: Duration = Duration::from_secs(1);
/// A report is repeated every second, or every two while a peer is silent. A dead replica's expires.
const REPORT_LIFETIME: Duration = Duration::from_secs(5);
/// In the data directory while its disk is low, so that a restart does not renew the allowance.
const BASELINE_FILE: &str = "disk-baseline";

#[derive(Clone, Copy, Default, PartialEq, BorshSerialize, BorshDeserialize)]
struct DiskReport {
    pressure: Option<DiskPressure>,
    /// See [`GrowthBaseline::compute_claim_limit`].
    claim_limit: Option<u64>,
}

struct DiskPressureService;

impl Service for DiskPressureService {
    const ID: u8 = 75;
    const NAME: &str = "disk-pressure";
    type Request = DiskReport;
    type Response = ();
    const MAX_REQUEST_BYTES: usize = 64;
    const MAX_RESPONSE_BYTES: usize = 64;

    fn is_allowed(client: NodeId, server: NodeId) -> bool {
        client.get_chain().is_some() && client.get_chain() == server.get_chain()
    }
}

#[derive(Default)]
pub struct DiskGuard {
    /// Each replica's latest report, with its time.
    reports: Mutex<[Option<(DiskReport, Instant)>; REPLICA_COUNT as usize]>,
    /// By source, the claims that this replica has sequenced under the present claim limit.
    claim_counts: Mutex<BTreeMap<ChainId, u64>>,
}

impl DiskGuard {
    /// Returns why the chain takes no new operations or claims.
    pub fn get_problem(&self) -> Option<String> {
        describe_refusal(&self.list_reports().map(|report| report.pressure))
    }

    /// Counts the claims of a committed epoch.
    pub fn record_claims(&self, sources: impl Iterator<Item = ChainId>) {
        let mut counts = self.claim_counts.lock();
        match self.get_claim_limit() {
            Some(_) => sources.for_each(|source| *counts.entry(source).or_default() += 1),
            None => counts.clear(),
        }
    }

    /// Fails if `source` has used its share of a low disk.
    pub fn check_source(&self, chain: ChainId, source: ChainId) -> Result<(), ApiError> {
        let count = self.claim_counts.lock().get(&source).copied().unwrap_or(0);
        if self.get_claim_limit().is_none_or(|limit| count <= limit) {
            return Ok(());
        }
        let message = format!(
            "chain {chain} takes no claims from chain {source}: they are filling a disk that has under 10% left"
        );
        Err(ApiError::new(ErrorCode::ChainStopped, message))
    }

    fn get_claim_limit(&self) -> Option<u64> {
        self.list_reports().iter().filter_map(|report| report.claim_limit).min()
    }

    fn list_reports(&self) -> [DiskReport; REPLICA_COUNT as usize] {
        self.reports.lock().map(|report| {
            let report = report.filter(|(_, time)| time.elapsed() < REPORT_LIFETIME);
            report.map(|(report, _)| report).unwrap_or_default()
        })
    }

    pub fn check_space(&self, chain: ChainId) -> Result<(), ApiError> {
        let Some(problem) = self.get_problem() else { return Ok(()) };
        let message = format!("chain {chain} takes no operations or claims: {problem}");
        Err(ApiError::new(ErrorCode::ChainStopped, message))
    }

    fn record_pressure(&self, replica: NodeId, report: DiskReport) {
        if let NodeId::Replica { index, .. } = replica
            && let Some(latest) = self.reports.lock().get_mut(usize::from(index))
        {
            *latest = Some((report, Instant::now()));
        }
    }
}

/// Runs forever. `data_path` is the replica's data directory.
pub async fn run_disk_guard(chain: Arc<Chain>, data_path: PathBuf) {
    let server = chain.clone();
    let handle_report = move |peer: Arc<NodeRecord>, report| {
        server.disk_guard.record_pressure(peer.node, report);
        std::future::ready(())
    };
    let reports = serve_rpc::<DiskPressureService>(&chain.context.endpoint, handle_report);
    tokio::join!(reports, watch_disk(&chain, data_path));
}

async fn watch_disk(chain: &Chain, data_path: PathBuf) {
    let (endpoint, host) = (&chain.context.endpoint, chain.context.get_host());
    let own_node = endpoint.get_node_id();
    let baseline_path = data_path.join(BASELINE_FILE);
    let mut stored_baseline = read_baseline(host, &baseline_path).await;
    let (mut baseline, mut previous_report, mut peers) =
        (stored_baseline, DiskReport::default(), None);
    let mut catch_up = CatchUpTracker::default();
    loop {
        // Before the measurements, so that a catch-up that ends during them leaves no baseline.
        let has_all_data = catch_up.has_all_data(&chain.replica.get_status());
        let (file_system, path) = (host.get_file_system().clone(), data_path.clone());
        // The scan reports a data directory that cannot be read.
        let space = host.run_blocking(move || file_system.measure_space(&path)).await.ok();
        let mut report = DiskReport::default();
        match space.filter(|space| is_low(*space)) {
            Some(space) => {
                let snapshot = chain.replica.lock_state().await.store.get_flushed_snapshot();
                let stored_bytes = host.run_blocking(move || snapshot.measure_stored_bytes()).await;
                // What a repair or a catch-up writes is no growth of the chain.
                if catch_up.take_repair(&chain.replica.get_status()) {
                    baseline = None;
                }
                let mut assessed = baseline;
                report.pressure = GrowthBaseline::assess_disk(&mut assessed, space, stored_bytes);
                report.claim_limit =
                    assessed.and_then(|it| it.compute_claim_limit(space, stored_bytes));
                if has_all_data {
                    baseline = assessed;
                }
            }
            None if space.is_none() => {}
            None => (baseline, peers) = (None, None),
        }
        if baseline != stored_baseline {
            match write_baseline(host, &baseline_path, baseline).await {
                Ok(()) => stored_baseline = baseline,
                Err(error) => tracing::debug!(%error, "cannot store the disk's baseline yet"),
            }
        }
        let previous = std::mem::replace(&mut previous_report, report);
        let (pressure, limits_claims) = (report.pressure, report.claim_limit.is_some());
        if (previous.pressure, previous.claim_limit.is_some()) != (pressure, limits_claims) {
            tracing::warn!(
                ?pressure,
                limits_claims,
                ?space,
                "the pressure on this replica's disk has changed"
            );
        }
        if report != DiskReport::default() {
            chain.disk_guard.record_pressure(own_node, report);
            let peers = peers.get_or_insert_with(|| {
                let nodes = list_replicas(GroupId::Chain(chain.id)).filter(|it| *it != own_node);
                Vec::from_iter(nodes.map(|it| RpcClient::<DiskPressureService>::new(endpoint, it)))
            });
            // A peer that misses this report gets the next.
            join_all(peers.iter().map(|peer| peer.call(&report, REPORT_TIMEOUT))).await;
        }
        sleep(space.map_or(REPORT_LIFETIME, compute_check_interval)).await;
    }
}

/// Returns `None` for an unreadable file too. That allows one more eighth of what is available.
async fn read_baseline(host: &Host, path: &Path) -> Option<GrowthBaseline> {
    let (file_system, path) = (host.get_file_system().clone(), path.to_owned());
    decode(&host.run_blocking(move || file_system.read_file(&path)).await.ok()??).ok()
}

async fn write_baseline(
    host: &Host,
    path: &Path,
    baseline: Option<GrowthBaseline>,
) -> io::Result<()> {
    let (file_system, path) = (host.get_file_system().clone(), path.to_owned());
    let write = move || match baseline {
        Some(baseline) => file_system.write_file_atomically(&path, &encode(&baseline)),
        None => file_system.remove_if_present(&path),
    };
    host.run_blocking(write).await
}
