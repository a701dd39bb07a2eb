//! Keeps an enrolled host's bundle equal to the one that its controller publishes. The nodes never
//! wait for it: without a controller they run from the files that they have.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use buttonwood_protocol::{ChainId, NetworkId, NodeId, SecretKey};
use buttonwood_runtime::Host;
use buttonwood_server::error::refuse_change;
use buttonwood_server::files::{PUBLIC_MODE, remove_path, replace_file};
use buttonwood_server::{DeploymentError, layout};
use buttonwood_transport::RpcClient;
use futures::future::{AbortHandle, Abortable, LocalBoxFuture, abortable};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::time::{Instant, sleep};

use crate::layout_check::{check_layout_follows_bundle, check_layout_is_current};
use crate::{
    BundleContents, BundleReply, BundleRequest, BundleService, CpuSample, Enrollment,
    GENESIS_CHUNK_BYTES, HostReport, NodeRunner, OldData, create_bundle_endpoint, write_files,
};

const POLL_INTERVAL: Duration = Duration::from_millis(250);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
const CPU_SAMPLE_INTERVAL: Duration = Duration::from_millis(750);
const CALL_TIMEOUT: Duration = Duration::from_secs(10);

pub struct BundleSync<R> {
    pub bundle: PathBuf,
    pub runner: R,
}

impl<R: NodeRunner> BundleSync<R> {
    /// `report` gets each change of the state, as one line.
    pub async fn run(self, report: impl Fn(&str)) -> Infallible {
        let (mut session, mut last_state) = (None, None);
        loop {
            let (state, pause) = match self.poll_controller(&mut session).await {
                Ok(Some(number)) => {
                    (Some(format!("the bundle is at layout version {number}")), POLL_INTERVAL)
                }
                Ok(None) => (None, RETRY_INTERVAL),
                Err(error) => (Some(format!("cannot update the bundle: {error}")), RETRY_INTERVAL),
            };
            if state != last_state {
                state.iter().for_each(|text| report(text));
                last_state = state;
            }
            match &mut session {
                Some(session) => _ = tokio::time::timeout(pause, session.drive_copies()).await,
                None => sleep(pause).await,
            }
        }
    }

    /// Returns the installed version's number, or `None` if the host is not enrolled.
    async fn poll_controller<'a>(
        &'a self,
        session: &mut Option<Session<'a, R>>,
    ) -> Result<Option<u64>, DeploymentError> {
        let enrolled = Enrollment::read(&self.bundle)?;
        session.take_if(|session| {
            enrolled.as_ref().is_none_or(|(_, current)| *current != session.enrollment)
        });
        let Some((network, enrollment)) = enrolled else { return Ok(None) };
        let session = session.get_or_insert_with(|| Session::new(self, network, enrollment));
        session.update_cpu_sample().await;
        session.update_bundle().await?;
        session.delete_old_data().await?;
        Ok(Some(session.enrollment.version.number))
    }

    async fn copy_incoming_replica(&self, node: NodeId) -> Result<(), String> {
        // A member's replica that already runs on this host keeps its data.
        if layout::get_node_directory(&self.bundle, node).exists() {
            return Ok(());
        }
        let directory = self.bundle.join(layout::INCOMING_DIRECTORY).join(node.to_string());
        self.runner.copy_replica(node, directory.join(layout::CONFIG_FILE)).await
    }
}

type CopyTask<'a> = Abortable<LocalBoxFuture<'a, (NodeId, Result<(), String>)>>;

/// What the supervisor keeps for as long as no one else changes its enrollment.
struct Session<'a, R> {
    sync: &'a BundleSync<R>,
    network: NetworkId,
    enrollment: Enrollment,
    client: RpcClient<BundleService>,
    installed: Option<Arc<BundleContents>>,
    /// The controller bounds the incoming replicas.
    copy_tasks: FuturesUnordered<CopyTask<'a>>,
    running_copies: BTreeMap<NodeId, AbortHandle>,
    copy_results: BTreeMap<NodeId, Result<(), String>>,
    started_at: Instant,
    cpu_sample: CpuSample,
}

impl<'a, R: NodeRunner> Session<'a, R> {
    fn new(sync: &'a BundleSync<R>, network: NetworkId, enrollment: Enrollment) -> Self {
        let Enrollment { controller, supervisor, credential_seed, .. } = enrollment.clone();
        let endpoint = create_bundle_endpoint(
            network,
            controller,
            supervisor,
            SecretKey::from_seed(credential_seed),
        );
        let client = RpcClient::new(&endpoint, NodeId::Operator);
        let (copy_tasks, running_copies, copy_results) = Default::default();
        Self {
            sync,
            network,
            enrollment,
            client,
            installed: None,
            copy_tasks,
            running_copies,
            copy_results,
            started_at: Instant::now(),
            cpu_sample: CpuSample::default(),
        }
    }

    async fn update_cpu_sample(&mut self) {
        let sample_time = Duration::from_millis(self.cpu_sample.time_ms);
        if self.started_at.elapsed() >= sample_time + CPU_SAMPLE_INTERVAL {
            self.cpu_sample = self.sync.runner.measure_cpu().await;
            self.cpu_sample.time_ms = self.started_at.elapsed().as_millis() as u64;
        }
    }

    async fn call_controller(
        &self,
        request: BundleRequest,
    ) -> Result<BundleReply, DeploymentError> {
        self.client
            .call(&request, CALL_TIMEOUT)
            .await
            .map_err(refuse_change)?
            .map_err(refuse_change)
    }

    async fn update_bundle(&mut self) -> Result<(), DeploymentError> {
        let own_version = self.enrollment.version;
        let report = HostReport {
            version: own_version,
            is_installed: self.installed.is_some(),
            copies: self.copy_results.clone(),
            cpu_sample: self.cpu_sample.clone(),
        };
        if let BundleReply::Bundle(version, contents) =
            self.call_controller(BundleRequest::Poll(report)).await?
        {
            if version.number <= own_version.number && version != own_version {
                return Err(refuse_change(format!(
                    "the controller's layout version {} does not follow version {}",
                    version.number, own_version.number
                )));
            }
            let contents = Arc::new(contents);
            let BundleSync { bundle, runner } = self.sync;
            check_layout_is_current(runner, bundle, self.network, &contents).await?;
            if own_version.number == 0 {
                check_layout_follows_bundle(bundle, self.network, &contents)?;
            }
            self.forget_changed_copies(&contents);
            self.install_contents(contents.clone()).await?;
            // A removed replica may have passed its restart gate before it stopped.
            check_layout_is_current(runner, bundle, self.network, &contents).await?;
            let enrollment = Enrollment { version, ..self.enrollment.clone() };
            enrollment.write(&self.sync.bundle, self.network)?;
            (self.enrollment, self.installed) = (enrollment, Some(contents));
        }
        self.start_copies();
        Ok(())
    }

    async fn install_contents(&self, contents: Arc<BundleContents>) -> Result<(), DeploymentError> {
        for chain in contents.list_chains() {
            self.fetch_chain_genesis(chain).await?;
        }
        let bundle = self.sync.bundle.clone();
        let write = move || {
            let mut changes = NodeChanges::default();
            (write_contents(&bundle, &contents, &mut changes), changes)
        };
        let (result, changes) = Host::real().run_blocking(write).await;
        self.sync.runner.reload_preferred_leader(changes.reloaded_nodes).await;
        self.sync.runner.stop_nodes(changes.stopped_nodes).await;
        result
    }

    async fn fetch_chain_genesis(&self, chain: ChainId) -> Result<(), DeploymentError> {
        let (path, mut bytes) =
            (self.sync.bundle.join(layout::get_chain_genesis_file(chain)), Vec::new());
        if path.exists() {
            return Ok(());
        }
        loop {
            let request = BundleRequest::ReadChainGenesis { chain, offset: bytes.len() as u64 };
            let BundleReply::Chunk(chunk) = self.call_controller(request).await? else {
                return Err(refuse_change("the controller's reply does not match the request"));
            };
            bytes.extend(&chunk);
            if chunk.len() < GENESIS_CHUNK_BYTES {
                return Host::real()
                    .run_blocking(move || replace_file(&path, &bytes, PUBLIC_MODE))
                    .await;
            }
        }
    }

    /// A copy that an earlier, interrupted move asked for may be far behind.
    fn forget_changed_copies(&mut self, next: &BundleContents) {
        for (node, files) in self.installed.iter().flat_map(|contents| &contents.incoming_replicas)
        {
            if next.incoming_replicas.get(node) != Some(files) {
                self.copy_results.remove(node);
                self.running_copies.remove(node).inspect(AbortHandle::abort);
            }
        }
    }

    fn start_copies(&mut self) {
        for &node in self.installed.iter().flat_map(|contents| contents.incoming_replicas.keys()) {
            if self.copy_results.get(&node) != Some(&Ok(()))
                && !self.running_copies.contains_key(&node)
            {
                let copy = self.sync.copy_incoming_replica(node);
                let (task, handle) =
                    abortable(copy.map(move |result| (node, result)).boxed_local());
                self.copy_tasks.push(task);
                self.running_copies.insert(node, handle);
            }
        }
    }

    /// Runs until it is cancelled.
    async fn drive_copies(&mut self) {
        while let Some(outcome) = self.copy_tasks.next().await {
            if let Ok((node, result)) = outcome {
                self.running_copies.remove(&node);
                self.copy_results.insert(node, result);
            }
        }
        std::future::pending().await
    }

    async fn delete_old_data(&self) -> Result<(), DeploymentError> {
        for (node, old_data) in self.installed.iter().flat_map(|contents| &contents.removed_nodes) {
            if *old_data == OldData::Delete
                && !layout::get_node_directory(&self.sync.bundle, *node).exists()
            {
                self.sync.runner.delete_data(*node).await?;
            }
        }
        Ok(())
    }
}

#[derive(Default)]
struct NodeChanges {
    /// Those that must stop, restart or start.
    stopped_nodes: BTreeSet<NodeId>,
    /// Those with another preferred leader.
    reloaded_nodes: BTreeSet<NodeId>,
}

/// `changes` covers what has been written, also after an error.
fn write_contents(
    bundle: &Path,
    contents: &BundleContents,
    changes: &mut NodeChanges,
) -> Result<(), DeploymentError> {
    write_files(&bundle.join(layout::NETWORK_DIRECTORY), &contents.network_files)?;
    for &node in contents.removed_nodes.keys() {
        remove_path(&layout::get_node_directory(bundle, node))?;
        changes.stopped_nodes.insert(node);
    }
    let incoming_directory = bundle.join(layout::INCOMING_DIRECTORY);
    if contents.incoming_replicas.is_empty() {
        remove_path(&incoming_directory)?;
    }
    for (node, files) in &contents.incoming_replicas {
        write_files(&incoming_directory.join(node.to_string()), files)?;
    }
    for (&node, files) in &contents.nodes {
        let names = write_files(&layout::get_node_directory(bundle, node), files)?;
        if names.contains(&layout::GENERATION_FILE) {
            changes.stopped_nodes.insert(node);
        } else if names.contains(&layout::PREFERRED_LEADER_FILE) {
            changes.reloaded_nodes.insert(node);
        }
    }
    Ok(())
}
