//! Stops a chain's new operations and claims before it fills a disk that it shares with others.
//!
//! Each replica measures its own disk. While that is low it tells its peers, so whichever
//! replica leads knows. Otherwise it only asks them once at its start. See `journal/chain/disk-guard.md`.

mod catch_up;
mod pressure;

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
    ClaimBudget, DiskPressure, FlushTracker, GrowthBaseline, compute_check_interval,
    describe_refusal, is_low,
};
use crate::chain::Chain;

const REPORT_TIMEOUT: Duration = Duration::from_secs(1);
/// A report is repeated every second, or every two while a peer is silent. A dead replica's expires.
const REPORT_LIFETIME: Duration = Duration::from_secs(5);
/// In the data directory while its disk is low, so that a restart does not renew the allowance.
const BASELINE_FILE: &str = "disk-baseline";

/// What [`BASELINE_FILE`] holds.
type StoredBaseline = (GrowthBaseline, ClaimBudget);

#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
struct DiskReport {
    pressure: Option<DiskPressure>,
    budget: Option<ClaimBudget>,
}

struct DiskPressureService;

impl Service for DiskPressureService {
    const ID: u8 = 75;
    const NAME: &str = "disk-pressure";
    /// The client's report, which returns with the server's counts. `None` asks for the server's report.
    type Request = Option<DiskReport>;
    type Response = Option<DiskReport>;
    /// A source takes 32 bytes.
    const MAX_REQUEST_BYTES: usize = 768 << 10;
    const MAX_RESPONSE_BYTES: usize = Self::MAX_REQUEST_BYTES;

    fn is_allowed(client: NodeId, server: NodeId) -> bool {
        client.get_chain().is_some() && client.get_chain() == server.get_chain()
    }
}

#[derive(Default)]
pub struct DiskGuard {
    /// Each replica's latest report, with its time.
    reports: Mutex<[Option<(DiskReport, Instant)>; REPLICA_COUNT as usize]>,
}

impl DiskGuard {
    /// Returns why the chain takes no new operations or claims.
    pub fn get_problem(&self) -> Option<String> {
        describe_refusal(&self.map_reports(|report| report.pressure))
    }

    /// Counts the claims of a committed epoch. `get_last_log_index` is called only while a disk is low.
    pub fn record_claims(
        &self,
        sources: impl Iterator<Item = ChainId> + Clone,
        get_last_log_index: impl FnOnce() -> Option<u64>,
    ) {
        if !self.map_reports(|report| report.budget.is_some()).contains(&true) {
            return;
        }
        let last_log_index = get_last_log_index();
        let mut reports = self.reports.lock();
        let reports = reports.iter_mut().flatten().filter(|(_, time)| is_current(*time));
        for budget in reports.filter_map(|(report, _)| report.budget.as_mut()) {
            sources.clone().for_each(|source| budget.record_claim(source, last_log_index));
        }
    }

    /// Fails if `source` has used its share of a low disk.
    pub fn check_source(&self, chain: ChainId, source: ChainId) -> Result<(), ApiError> {
        let is_exceeded = |report: &DiskReport| {
            report.budget.as_ref().is_some_and(|budget| budget.is_exceeded_by(source))
        };
        if !self.map_reports(is_exceeded).contains(&true) {
            return Ok(());
        }
        let message = format!(
            "chain {chain} takes no claims from chain {source}: they are filling a disk that has under 10% left"
        );
        Err(ApiError::new(ErrorCode::ChainStopped, message))
    }

    /// By replica index, with the default for a replica without a current report.
    fn map_reports<T: Default>(
        &self,
        read: impl Fn(&DiskReport) -> T,
    ) -> [T; REPLICA_COUNT as usize] {
        self.reports.lock().each_ref().map(|report| {
            let report = report.as_ref().filter(|(_, time)| is_current(*time));
            report.map(|(report, _)| read(report)).unwrap_or_default()
        })
    }

    pub fn check_space(&self, chain: ChainId) -> Result<(), ApiError> {
        let Some(problem) = self.get_problem() else { return Ok(()) };
        let message = format!("chain {chain} takes no operations or claims: {problem}");
        Err(ApiError::new(ErrorCode::ChainStopped, message))
    }

    /// Returns the report with the claims that this replica has counted or heard of.
    fn record_pressure(&self, replica: NodeId, mut report: DiskReport) -> Option<DiskReport> {
        let NodeId::Replica { index, .. } = replica else { return None };
        let mut reports = self.reports.lock();
        let latest = reports.get_mut(usize::from(index))?;
        report.merge_counts(latest.as_ref().and_then(|(previous, _)| previous.budget.as_ref()));
        Some(latest.insert((report, Instant::now())).0.clone())
    }

    fn get_report(&self, replica: NodeId) -> Option<DiskReport> {
        let NodeId::Replica { index, .. } = replica else { return None };
        self.map_reports(|report| Some(report.clone())).get_mut(usize::from(index))?.take()
    }
}

impl DiskReport {
    fn merge_counts(&mut self, other: Option<&ClaimBudget>) {
        if let Some((budget, other)) = self.budget.as_mut().zip(other) {
            budget.merge_counts(other);
        }
    }
}

fn is_current(report_time: Instant) -> bool {
    report_time.elapsed() < REPORT_LIFETIME
}

/// Runs forever. `data_path` is the replica's data directory.
pub async fn run_disk_guard(chain: Arc<Chain>, data_path: PathBuf) {
    let server = chain.clone();
    let handle_report = move |peer: Arc<NodeRecord>, report| {
        std::future::ready(match report {
            Some(report) => server.disk_guard.record_pressure(peer.node, report),
            None => server.disk_guard.get_report(server.context.endpoint.get_node_id()),
        })
    };
    let reports = serve_rpc::<DiskPressureService>(&chain.context.endpoint, handle_report);
    tokio::join!(reports, watch_disk(&chain, data_path), fetch_reports(&chain));
}

fn build_clients(chain: &Chain) -> Vec<RpcClient<DiskPressureService>> {
    let endpoint = &chain.context.endpoint;
    let peers = list_replicas(GroupId::Chain(chain.id)).filter(|it| *it != endpoint.get_node_id());
    peers.map(|peer| RpcClient::new(endpoint, peer)).collect()
}

/// A restarted replica can lead before its peers' next reports, and would then take a stopped source's
/// whole backlog. A peer that starts later reports at once.
async fn fetch_reports(chain: &Chain) {
    let fetch_report = async |peer: RpcClient<DiskPressureService>| {
        let report = peer.call(&None, REPORT_TIMEOUT).await.ok()??;
        chain.disk_guard.record_pressure(peer.get_node_id(), report)
    };
    join_all(build_clients(chain).into_iter().map(fetch_report)).await;
}

async fn watch_disk(chain: &Chain, data_path: PathBuf) {
    let (endpoint, host) = (&chain.context.endpoint, chain.context.get_host());
    let own_node = endpoint.get_node_id();
    let baseline_path = data_path.join(BASELINE_FILE);
    let mut stored_baseline = read_baseline(host, &baseline_path).await;
    let (mut baseline, budget) = stored_baseline.clone().unzip();
    let (mut previous_report, mut peers) = (DiskReport { pressure: None, budget }, None);
    let (mut catch_up, mut flushes) = (CatchUpTracker::default(), FlushTracker::default());
    loop {
        // Before the measurements, so that a catch-up that ends during them leaves no baseline.
        let status = chain.replica.get_status();
        let has_all_data = catch_up.has_all_data(&status);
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
                // A start drops the unflushed data, which only the replay brings back.
                if !has_all_data && baseline.is_some_and(|it| it.was_filling(space)) {
                    report.pressure = Some(DiskPressure::Filling);
                }
                report.budget = assessed.map(|it| it.compute_claim_budget(space, stored_bytes));
                report.merge_counts(previous_report.budget.as_ref());
                if let Some(budget) = &mut report.budget {
                    flushes.update_budget(budget, status.flushed_index);
                    if has_all_data && budget.needs_flush() {
                        chain.replica.expedite_flush();
                    }
                }
                if has_all_data {
                    baseline = assessed;
                }
            }
            None if space.is_none() => {}
            None => (baseline, peers) = (None, None),
        }
        let (pressure, limits_claims) = (report.pressure, report.budget.is_some());
        if (previous_report.pressure, previous_report.budget.is_some()) != (pressure, limits_claims)
        {
            tracing::warn!(
                ?pressure,
                limits_claims,
                ?space,
                "the pressure on this replica's disk has changed"
            );
        }
        if report != DiskReport::default() {
            let request = chain.disk_guard.record_pressure(own_node, report.clone());
            let peers = peers.get_or_insert_with(|| build_clients(chain));
            // A peer that misses this report gets the next.
            let replies =
                join_all(peers.iter().map(|peer| peer.call(&request, REPORT_TIMEOUT))).await;
            for known in replies.into_iter().flatten().chain([request]).flatten() {
                report.merge_counts(known.budget.as_ref());
            }
        }
        if space.is_some() {
            let current = baseline.zip(report.budget.clone());
            if current != stored_baseline {
                match write_baseline(host, &baseline_path, current.clone()).await {
                    Ok(()) => stored_baseline = current,
                    Err(error) => tracing::debug!(%error, "cannot store the disk's baseline yet"),
                }
            }
            previous_report = report;
        }
        sleep(space.map_or(REPORT_LIFETIME, compute_check_interval)).await;
    }
}

/// Returns `None` for an unreadable file too. That allows one more eighth of what is available.
async fn read_baseline(host: &Host, path: &Path) -> Option<StoredBaseline> {
    let (file_system, path) = (host.get_file_system().clone(), path.to_owned());
    decode_baseline(&host.run_blocking(move || file_system.read_file(&path)).await.ok()??)
}

fn decode_baseline(bytes: &[u8]) -> Option<StoredBaseline> {
    decode(bytes).ok().or_else(|| {
        // Up to format version 4, one `u64` for all sources stood in place of the map of flushed claims.
        let (fields, _) = bytes.split_last_chunk::<{ size_of::<u64>() }>()?;
        decode(&[fields, &encode(&0_u32)].concat()).ok()
    })
}

async fn write_baseline(
    host: &Host,
    path: &Path,
    baseline: Option<StoredBaseline>,
) -> io::Result<()> {
    let (file_system, path) = (host.get_file_system().clone(), path.to_owned());
    let write = move || match baseline {
        Some(baseline) => file_system.write_file_atomically(&path, &encode(&baseline)),
        None => file_system.remove_if_present(&path),
    };
    host.run_blocking(write).await
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn baseline_of_format_version_4_keeps_its_counts() {
        let (baseline, baseline_id) = ((1_000_u64, 0_u64, false), (1_000_u64, 0_u64));
        let used_counts = vec![(ChainId(1), 500_u64)];
        let budget = (baseline_id, 800_u64, 300_u64, used_counts, Some(7_u64), 500_u64);
        let (_, budget) = decode_baseline(&encode(&(baseline, budget))).unwrap();
        assert!(budget.is_exceeded_by(ChainId(1)));
    }
}
