//! What the archiver reports: its status for the operator and the gateways, and its metrics.

use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_messages::health::{ArchiveHealth, ArchiveHealthService, CutAge};
use buttonwood_metrics::{Counter, Monitored, Scrape};
use buttonwood_protocol::NodeId;
use buttonwood_runtime::{BoxFuture, Host};
use buttonwood_transport::{Endpoint, RpcClient, Service, TransportError, serve_rpc};
use parking_lot::Mutex;

use crate::catalog::{ArchivedCut, Catalog};

const STATUS_TIMEOUT: Duration = Duration::from_secs(3);

/// Only what the store has confirmed.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct ArchiveStatus {
    /// By the archiver's clock.
    pub time_ms: u64,
    pub cut: Option<ArchivedCut>,
    /// The time of the newest cut that missed no chain.
    pub complete_cut_time_ms: Option<u64>,
    /// Whether any archiver has written to the store. `None` until this one has read it.
    pub is_store_used: Option<bool>,
    /// Why the latest attempt to load the catalog or store a log object has failed.
    pub write_error: Option<String>,
    /// Why the latest attempt to delete expired objects has failed.
    pub expiry_error: Option<String>,
}

impl From<ArchiveStatus> for ArchiveHealth {
    fn from(status: ArchiveStatus) -> Self {
        let compute_age_ms = |time_ms| status.time_ms.saturating_sub(time_ms);
        Self {
            cut: status.cut.as_ref().map(|&ArchivedCut { sequence, time_ms, .. }| CutAge {
                sequence,
                time_ms,
                age_ms: compute_age_ms(time_ms),
            }),
            complete_cut_age_ms: status.complete_cut_time_ms.map(compute_age_ms),
            missing_chains: status.cut.map(|cut| cut.missing_chains).unwrap_or_default(),
            problem: status.write_error.or(status.expiry_error),
        }
    }
}

struct StatusService;

impl Service for StatusService {
    const ID: u8 = 73;
    const NAME: &str = "archive-status";
    type Request = ();
    type Response = ArchiveStatus;
    const MAX_REQUEST_BYTES: usize = 64;
    const MAX_RESPONSE_BYTES: usize = 1 << 20;

    fn is_allowed(client: NodeId, server: NodeId) -> bool {
        (client, server) == (NodeId::Operator, NodeId::Archiver)
    }
}

pub async fn fetch_archive_status(endpoint: &Endpoint) -> Result<ArchiveStatus, TransportError> {
    RpcClient::<StatusService>::new(endpoint, NodeId::Archiver).call(&(), STATUS_TIMEOUT).await
}

pub(crate) struct StatusBoard {
    host: Host,
    start_time_ms: u64,
    status: Mutex<ArchiveStatus>,
    pub log_bytes: Counter,
    pub base_bytes: Counter,
    pub failed_bases: Counter,
    pub damaged_runs: Counter,
    pub deleted_objects: Counter,
}

/// Logs an error unless it only repeats the previous one's state.
fn replace_error(known: &mut Option<String>, error: Option<String>) {
    if let (None, Some(error)) = (&known, &error) {
        tracing::warn!(%error, "the log archive fails");
    }
    *known = error;
}

impl StatusBoard {
    pub fn new(host: Host) -> Self {
        let (status, log_bytes, base_bytes, failed_bases, damaged_runs, deleted_objects) =
            Default::default();
        let start_time_ms = host.get_unix_time_ms();
        Self {
            host,
            start_time_ms,
            status,
            log_bytes,
            base_bytes,
            failed_bases,
            damaged_runs,
            deleted_objects,
        }
    }

    pub fn publish_cut(&self, stored: &Catalog, is_store_used: bool) {
        let mut status = self.status.lock();
        status.is_store_used = Some(is_store_used);
        (status.cut, status.complete_cut_time_ms) =
            (stored.cut.clone(), stored.complete_cut.as_ref().map(|cut| cut.time_ms));
    }

    pub fn set_write_error(&self, error: Option<String>) {
        replace_error(&mut self.status.lock().write_error, error);
    }

    pub fn set_expiry_error(&self, error: Option<String>) {
        replace_error(&mut self.status.lock().expiry_error, error);
    }

    fn get_status(&self) -> ArchiveStatus {
        ArchiveStatus { time_ms: self.host.get_unix_time_ms(), ..self.status.lock().clone() }
    }

    /// Every client may read this, so it leaves out the store's error, which can name its address.
    pub fn serve_health(self: Arc<Self>, endpoint: &Endpoint) -> impl Future<Output = ()> + use<> {
        serve_rpc::<ArchiveHealthService>(endpoint, move |_, ()| {
            let health = ArchiveHealth::from(self.get_status());
            let problem = health.problem.map(|_| "the object store fails".to_owned());
            std::future::ready(ArchiveHealth { problem, ..health })
        })
    }

    pub fn serve_status(self: Arc<Self>, endpoint: &Endpoint) -> impl Future<Output = ()> + use<> {
        serve_rpc::<StatusService>(endpoint, move |_, ()| std::future::ready(self.get_status()))
    }
}

/// The archiver is always ready: a store that fails must not block a rolling restart.
impl Monitored for StatusBoard {
    fn collect_metrics<'a>(&'a self, scrape: &'a mut Scrape) -> BoxFuture<'a, ()> {
        let status = self.get_status();
        let compute_age = |time_ms: Option<u64>| {
            status.time_ms.saturating_sub(time_ms.unwrap_or(self.start_time_ms)) as f64 / 1e3
        };
        let cut = status.cut.as_ref();
        for (name, help, value) in [
            (
                "buttonwood_archiver_cut_age_seconds",
                "The age of the newest cut in the log archive, or without one of this process",
                compute_age(cut.map(|cut| cut.time_ms)),
            ),
            (
                "buttonwood_archiver_complete_cut_age_seconds",
                "Likewise, of the newest cut that misses no chain",
                compute_age(status.complete_cut_time_ms),
            ),
            (
                "buttonwood_archiver_missing_chains",
                "The chains whose header in the newest cut the log archive lacks",
                cut.map_or(0, |cut| cut.missing_chains.len()) as f64,
            ),
            (
                "buttonwood_archiver_is_expiry_failing",
                "1 while expired objects cannot be listed or deleted",
                status.expiry_error.is_some().into(),
            ),
        ] {
            scrape.add_gauge(name, help, value);
        }
        for (name, help, counter) in [
            ("buttonwood_archiver_log_bytes", "Stored log objects", &self.log_bytes),
            ("buttonwood_archiver_base_bytes", "Stored parts of bases", &self.base_bytes),
            ("buttonwood_archiver_failed_bases", "Failed copies of a group", &self.failed_bases),
            (
                "buttonwood_archiver_damaged_groups",
                "Groups that needed a new base because the store had lost an object",
                &self.damaged_runs,
            ),
            ("buttonwood_archiver_deleted_objects", "Expired objects", &self.deleted_objects),
        ] {
            scrape.add_counter(name, help, counter);
        }
        Box::pin(async {})
    }
}
