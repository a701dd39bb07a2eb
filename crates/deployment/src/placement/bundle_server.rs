//! [`BundleServer`]: gives each supervisor its own published bundle, and keeps its latest report.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{Read, Seek, SeekFrom};
use std::sync::Arc;
use std::time::Duration;

use buttonwood_protocol::{ChainId, NodeId};
use buttonwood_runtime::Host;
use buttonwood_transport::{Endpoint, serve_rpc};
use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio::time::Instant;

use super::Placement;
use super::editor::read_controller_identity;
use super::publication::read_published;
use crate::addresses::get_listen_address;
use crate::error::{IoContext, refuse_change};
use crate::retry::retry_until;
use crate::{
    BundleReply, BundleRequest, BundleService, Deployment, DeploymentError, GENESIS_CHUNK_BYTES,
    HostReport, create_bundle_endpoint, layout,
};

/// A running controller gives up the port within this time of another command's start.
const LISTEN_TIMEOUT: Duration = Duration::from_secs(30);
const MAX_POLL_AGE: Duration = Duration::from_secs(5);
/// A server sends no bundle until most hosts have polled, or for this long. An older copy of the
/// deployment then stops before it gives a version of its own to a host that has returned late.
const MAX_STARTUP_DELAY: Duration = Duration::from_secs(12);

/// Dropping it stops serving, but only [`Self::close`] releases the port.
pub(super) struct BundleServer {
    shared: Arc<Shared>,
    endpoint: Endpoint,
    /// By supervisor, the first call of [`Self::measure_silence`].
    listing_times: Mutex<BTreeMap<NodeId, Instant>>,
    _task: JoinSet<()>,
}

struct Shared {
    /// Only its root and network id are used.
    deployment: Deployment,
    started_at: Instant,
    /// By supervisor, at the start.
    host_names: BTreeMap<NodeId, String>,
    /// Those that must not have a foreign version.
    required_hosts: Vec<String>,
    reports: Mutex<BTreeMap<NodeId, (Instant, HostReport)>>,
    /// By supervisor, the number of a version that it has and this deployment has not published.
    foreign_versions: Mutex<BTreeMap<NodeId, u64>>,
    /// From then on, no bundle is sent.
    expiry: Mutex<Option<Instant>>,
}

impl BundleServer {
    /// One host with a foreign version is treated as if its supervisor were cut off, unless it is one
    /// of `required_hosts`. Two such hosts show that `deployment` is not the latest.
    pub async fn start(
        deployment: &Deployment,
        placement: &Placement,
        required_hosts: Vec<String>,
    ) -> Result<Self, DeploymentError> {
        let (key, record) = read_controller_identity(deployment, placement)?;
        let address = get_listen_address(&record.record.address);
        let endpoint =
            create_bundle_endpoint(deployment.get_network_id(), record.clone(), record, key);
        let (reports, foreign_versions, expiry) = Default::default();
        let shared = Arc::new(Shared {
            deployment: deployment.clone(),
            started_at: Instant::now(),
            host_names: placement
                .supervisors
                .iter()
                .map(|(name, id)| (*id, name.clone()))
                .collect(),
            required_hosts,
            reports,
            foreign_versions,
            expiry,
        });
        let (server, mut task) = (shared.clone(), JoinSet::new());
        task.spawn(serve_rpc::<BundleService>(&endpoint, move |peer, request| {
            let server = server.clone();
            let answer = move || {
                server.answer_request(peer.node, request).map_err(|error| error.to_string())
            };
            async move { Host::real().run_blocking(answer).await }
        }));
        let listen = || async {
            endpoint.listen(&address).await.map(drop).map_err(|error| error.to_string())
        };
        retry_until(Instant::now() + LISTEN_TIMEOUT, "the port of controller_address", listen)
            .await?;
        Ok(Self { shared, endpoint, listing_times: Mutex::default(), _task: task })
    }

    /// Releases the port.
    pub async fn close(self) {
        self.endpoint.close().await;
    }

    /// Returns how long `supervisor` has not polled this server. For one that has never polled, that
    /// counts from the first call, because it may have been enrolled just before.
    pub fn measure_silence(&self, supervisor: NodeId) -> Duration {
        let polled_at = self.shared.reports.lock().get(&supervisor).map(|(time, _)| *time);
        let listed_at = *self.listing_times.lock().entry(supervisor).or_insert_with(Instant::now);
        polled_at.unwrap_or(listed_at).elapsed()
    }

    pub fn is_polling(&self, supervisor: NodeId) -> bool {
        let is_foreign = self.shared.foreign_versions.lock().contains_key(&supervisor);
        !is_foreign
            && self
                .shared
                .reports
                .lock()
                .get(&supervisor)
                .is_some_and(|(time, _)| time.elapsed() < MAX_POLL_AGE)
    }

    /// Sends no bundle after `expiry`, at which the checks behind the published ones are too old.
    pub fn set_expiry(&self, expiry: Option<Instant>) {
        *self.shared.expiry.lock() = expiry;
    }

    pub fn describe_foreign_versions(&self) -> Vec<String> {
        let versions = self.shared.foreign_versions.lock();
        versions
            .iter()
            .map(|(id, number)| self.shared.describe_foreign_version(*id, *number))
            .collect()
    }

    /// Returns the report of `supervisor` if it has installed its published bundle.
    pub fn get_current_report(
        &self,
        supervisor: NodeId,
    ) -> Result<Option<HostReport>, DeploymentError> {
        self.check_deployment_is_latest()?;
        let version =
            read_published(&self.shared.deployment, supervisor)?.map(|(version, _)| version);
        let report = self.shared.reports.lock().get(&supervisor).map(|(_, report)| report.clone());
        Ok(report.filter(|report| report.is_installed && Some(report.version) == version))
    }

    pub fn check_deployment_is_latest(&self) -> Result<(), DeploymentError> {
        self.shared.check_deployment_is_latest()
    }
}

impl Shared {
    fn get_host_name(&self, supervisor: NodeId) -> String {
        self.host_names.get(&supervisor).cloned().unwrap_or_else(|| supervisor.to_string())
    }

    fn describe_foreign_version(&self, supervisor: NodeId, number: u64) -> String {
        let (host, root) = (self.get_host_name(supervisor), self.deployment.get_root().display());
        format!("host {host} has layout version {number}, which {root} has not published")
    }

    fn check_deployment_is_latest(&self) -> Result<(), DeploymentError> {
        let versions = self.foreign_versions.lock();
        let refused = versions.iter().find(|(supervisor, _)| {
            versions.len() > 1 || self.required_hosts.contains(&self.get_host_name(**supervisor))
        });
        refused.map_or(Ok(()), |(supervisor, number)| {
            let alternative = match versions.len() {
                1 => {
                    ", or else copy that host's bundle to it again, or remove it from the topology"
                }
                _ => "",
            };
            Err(refuse_change(format!(
                "{}; it is an older or a second copy of the deployment{alternative}",
                self.describe_foreign_version(*supervisor, *number)
            )))
        })
    }

    fn answer_request(
        &self,
        supervisor: NodeId,
        request: BundleRequest,
    ) -> Result<BundleReply, DeploymentError> {
        let published = read_published(&self.deployment, supervisor)?;
        let (version, contents) =
            published.ok_or_else(|| refuse_change("the controller has no bundle for this host"))?;
        match request {
            BundleRequest::Poll(report) => {
                let is_known = report.version == version
                    || Placement::read(&self.deployment)?
                        .is_some_and(|placement| placement.has_published(report.version));
                // A refusal is final, even if a host returns to a known version.
                self.check_deployment_is_latest()?;
                if !is_known {
                    let number = report.version.number;
                    self.foreign_versions.lock().insert(supervisor, number);
                    return Err(refuse_change(self.describe_foreign_version(supervisor, number)));
                }
                self.foreign_versions.lock().remove(&supervisor);
                let is_current = report.is_installed && report.version == version;
                let mut reports = self.reports.lock();
                reports.insert(supervisor, (Instant::now(), report));
                let is_starting = 2 * reports.len() <= self.host_names.len()
                    && self.started_at.elapsed() < MAX_STARTUP_DELAY;
                let is_expired = self.expiry.lock().is_some_and(|expiry| expiry <= Instant::now());
                Ok(if is_current || is_starting || is_expired {
                    BundleReply::Unchanged
                } else {
                    BundleReply::Bundle(version, contents)
                })
            }
            BundleRequest::ReadChainGenesis { chain, offset } => {
                self.read_genesis_chunk(supervisor, chain, offset).map(BundleReply::Chunk)
            }
        }
    }

    fn read_genesis_chunk(
        &self,
        supervisor: NodeId,
        chain: ChainId,
        offset: u64,
    ) -> Result<Vec<u8>, DeploymentError> {
        let mut supervisors =
            Placement::read(&self.deployment)?.unwrap_or_default().supervisors.into_iter();
        let (host, _) = supervisors
            .find(|(_, node)| *node == supervisor)
            .ok_or(DeploymentError::UnknownNode(supervisor))?;
        let path =
            self.deployment.get_bundle_directory(&host).join(layout::get_chain_genesis_file(chain));
        let mut chunk = Vec::new();
        let result = File::open(&path).and_then(|mut file| {
            file.seek(SeekFrom::Start(offset))?;
            file.take(GENESIS_CHUNK_BYTES as u64).read_to_end(&mut chunk)
        });
        result.map(|_| chunk).with_path("read", &path)
    }
}
