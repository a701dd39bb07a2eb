//! Brings a running network to an edited topology. Each step starts from what the files say, so the
//! command can be repeated after any interruption.

use std::collections::BTreeMap;
use std::time::Duration;

use buttonwood_protocol::{CheckerId, NodeId};
use tokio::time::{Instant, sleep};

use super::assignment::renew_generation;
use super::bundle_server::BundleServer;
use super::{PlacementEditor, TopologyPlan};
use crate::files::remove_path;
use crate::{Deployment, DeploymentError, HostReport, Operator, RegistryAdmin, Topology};

const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// Nodes and clients space their fetches of the registry. Transfers would wait for the next fetch if a
/// change followed another sooner than this.
const REGISTRY_CHANGE_INTERVAL: Duration = Duration::from_secs(1);

pub(super) struct Application<'a> {
    pub admin: RegistryAdmin,
    pub editor: PlacementEditor,
    pub server: BundleServer,
    pub plan: &'a TopologyPlan,
    /// How long each wait may last without progress.
    pub timeout: Duration,
    pub report_progress: &'a dyn Fn(&str),
}

/// `report_plan` runs before the first change. Returns the plan and the changed deployment.
pub async fn apply_topology(
    deployment: &Deployment,
    topology: &Topology,
    timeout: Duration,
    report_plan: impl FnOnce(&TopologyPlan),
    report_progress: &dyn Fn(&str),
) -> Result<(TopologyPlan, Deployment), DeploymentError> {
    // After an interrupted move, the aggregator may have no leader until the bundles are served.
    let admin = RegistryAdmin::open_without_leader(deployment, timeout).await?;
    let mut editor = PlacementEditor::open(deployment)?;
    let plan = TopologyPlan::compute(&editor.deployment, topology)?;
    Operator::new(&editor.deployment)?
        .check_signing_keys(admin.get_registry(), plan.list_member_configs())
        .await?;
    report_plan(&plan);
    editor.placement.hosting = plan.merge_hosting(&editor.placement.hosting);
    editor.placement.needs_rebalancing = plan.needs_rebalancing;
    editor.save_placement()?;
    editor.enroll_hosts()?;
    editor.abandon_copies()?;
    editor.publish_bundles(&[])?;
    let required_hosts = plan.hosting.hosts.iter().map(|host| host.name.clone()).collect();
    let server = BundleServer::start(&editor.deployment, &editor.placement, required_hosts).await?;
    let mut application =
        Application { admin, editor, server, plan: &plan, timeout, report_progress };
    let result = application.run_steps().await;
    let Application { mut editor, server, .. } = application;
    // A move has dropped its node's standbys, without which the controller cannot rebuild it.
    let mut nodes = editor.deployment.map_nodes_to_hosts().into_keys();
    if nodes.any(|node| !editor.placement.standbys.contains_key(&node))
        && let Err(error) = editor.renew_standbys()
    {
        report_progress(&format!("cannot renew the standbys: {error}"));
    }
    server.close().await;
    result.map(|()| (plan, editor.unlock().0))
}

impl Application<'_> {
    async fn run_steps(&mut self) -> Result<(), DeploymentError> {
        (self.report_progress)("waiting for every host's supervisor");
        self.distribute_bundles().await?;
        self.release_withheld_replicas().await?;
        self.admin.reopen_deployment()?;
        self.admin.confirm_registry().await?;
        self.remove_nodes_without_directory().await?;
        self.move_nodes().await?;
        // The plan has balanced the hosts for the configured sequencers.
        if self.plan.needs_rebalancing || self.plan.hosting.pins_sequencers() {
            self.editor.placement.preferred_leaders.values_mut().for_each(|index| *index = None);
        }
        self.update_pools().await?;
        self.change_settings().await?;
        let moving_nodes = self.editor.placement.list_moving_nodes();
        self.wait_until_replicating(self.list_placed_nodes(&moving_nodes)).await?;
        // A halted chain fails the command, but delays none of its steps.
        let release = self.wait_until_old_data_is_released(moving_nodes).await;
        for host in &self.plan.removed_hosts {
            self.editor.revoke_enrollment(host)?;
            remove_path(&self.editor.deployment.get_bundle_directory(host))?;
        }
        self.editor.placement.hosting = self.plan.hosting.clone();
        self.editor.placement.needs_rebalancing = false;
        self.editor.renew_standbys()?;
        release?;
        (self.report_progress)("waiting until every node is ready");
        let nodes = self.editor.deployment.map_nodes_to_hosts().into_keys().collect();
        self.create_operator()?.wait_until_caught_up(nodes, Instant::now() + self.timeout).await
    }

    pub fn create_operator(&self) -> Result<Operator, DeploymentError> {
        Operator::new(&self.editor.deployment)
    }

    pub async fn wait_until_replicating(&self, nodes: Vec<NodeId>) -> Result<(), DeploymentError> {
        self.create_operator()?.wait_until_replicating(nodes, Instant::now() + self.timeout).await
    }

    fn list_placed_nodes(&self, nodes: &[NodeId]) -> Vec<NodeId> {
        let is_placed = |node: &NodeId| self.editor.deployment.get_host_name(*node).is_some();
        nodes.iter().copied().filter(is_placed).collect()
    }

    /// Waits until `host` has installed its bundle and `check` accepts its report. The timeout starts
    /// again whenever `check` fails without a cause.
    pub async fn wait_for_host(
        &self,
        host: &str,
        check: impl Fn(&HostReport) -> Result<(), Option<String>>,
    ) -> Result<(), DeploymentError> {
        let (supervisor, mut progressed_at) =
            (self.editor.placement.supervisors[host], Instant::now());
        loop {
            let report = self
                .server
                .get_current_report(supervisor)?
                .filter(|_| self.server.is_polling(supervisor));
            match report.as_ref().map(&check) {
                Some(Ok(())) => return Ok(()),
                Some(Err(None)) => progressed_at = Instant::now(),
                _ if progressed_at.elapsed() < self.timeout => {}
                result => {
                    let bundle = self.editor.deployment.get_bundle_directory(host);
                    let last_error = result.and_then(|result| result.err().flatten()).unwrap_or_else(|| {
                        format!(
                            "its supervisor has not installed its bundle; copy {} to it, run it, and \
                             see its log, or remove a dead host from the topology",
                            bundle.display()
                        )
                    });
                    return Err(DeploymentError::Timeout {
                        condition: format!("host {host}"),
                        last_error,
                    });
                }
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// A host that leaves the topology may be dead.
    pub fn is_awaited_host(&self, host: &String) -> bool {
        !self.plan.removed_hosts.contains(host)
            || self.server.is_polling(self.editor.placement.supervisors[host])
    }

    async fn wait_for_hosts(&self) -> Result<(), DeploymentError> {
        let kept_hosts = self.plan.hosting.hosts.iter().map(|host| &host.name);
        for host in kept_hosts.chain(&self.plan.removed_hosts) {
            if self.is_awaited_host(host) {
                self.wait_for_host(host, |_| Ok(())).await?;
            }
        }
        Ok(())
    }

    pub async fn distribute_bundles(&mut self) -> Result<(), DeploymentError> {
        self.editor.publish_bundles(&[])?;
        self.wait_for_hosts().await
    }

    /// Lets the old hosts of `nodes` delete the data that no group needs. Returns the other nodes, with
    /// the cause.
    pub async fn release_old_data(
        &mut self,
        mut nodes: Vec<NodeId>,
    ) -> Result<BTreeMap<NodeId, String>, DeploymentError> {
        let causes =
            self.create_operator()?.find_needed_data(&self.list_placed_nodes(&nodes)).await;
        nodes.retain(|node| !causes.contains_key(node));
        self.editor.placement.release_old_data(&nodes);
        self.editor.save_placement()?;
        self.distribute_bundles().await.map(|()| causes)
    }

    pub async fn wait_until_old_data_is_released(
        &mut self,
        mut nodes: Vec<NodeId>,
    ) -> Result<(), DeploymentError> {
        let deadline = Instant::now() + self.timeout;
        loop {
            let causes = self.release_old_data(nodes).await?;
            let Some((node, cause)) = causes.first_key_value() else { return Ok(()) };
            if Instant::now() >= deadline {
                let condition =
                    format!("{} moved nodes to catch up, whose old data is kept", causes.len());
                let last_error = format!("{node}: {cause}");
                return Err(DeploymentError::Timeout { condition, last_error });
            }
            nodes = causes.into_keys().collect();
        }
    }

    /// Their ports count as free, so they must have exited before any node starts.
    async fn remove_nodes_without_directory(&mut self) -> Result<(), DeploymentError> {
        let signer = self.editor.create_signer()?;
        for &node in &self.plan.removed_nodes {
            if self.editor.deployment.get_host_name(node).is_none() {
                (self.report_progress)(&format!("removing {node}"));
                self.editor.remove_node(&signer, node)?;
            }
        }
        self.distribute_bundles().await
    }

    /// New checkers count before any other stops counting, and a removed node stops before it is fenced.
    async fn update_pools(&mut self) -> Result<(), DeploymentError> {
        self.admin.reopen_deployment()?;
        // First, because adding a checker pushes whatever the nodes lack to all of them at once.
        self.admin.publish_gradually().await;
        let first_version = self.admin.get_registry().get_version();
        for node in self.editor.deployment.map_nodes_to_hosts().into_keys() {
            if let NodeId::Checker(id) = node
                && !self.admin.get_registry().is_removed_checker(node)
                && self.admin.get_registry().get_checker_key(CheckerId(id)).is_none()
            {
                match self.plan.removed_nodes.contains(&node) {
                    true => self.admin.remove_unlisted_checker(CheckerId(id)).await?,
                    false => self.admin.add_checker(CheckerId(id), None).await?,
                }
                sleep(REGISTRY_CHANGE_INTERVAL).await;
            }
        }
        let signer = self.editor.create_signer()?;
        for node in self.list_placed_nodes(&self.plan.removed_nodes) {
            (self.report_progress)(&format!("removing {node}"));
            if let NodeId::Checker(id) = node {
                self.admin.remove_checker(CheckerId(id)).await?;
                sleep(REGISTRY_CHANGE_INTERVAL).await;
            }
            self.editor.remove_node(&signer, node)?;
        }
        self.distribute_bundles().await?;
        self.admin.reopen_deployment()?;
        if self.admin.get_registry().get_version() > first_version
            || !self.plan.removed_nodes.is_empty()
        {
            self.admin.publish_gradually().await;
        }
        Ok(())
    }

    /// Restarts the changed nodes of one host at a time, and only while every group is complete.
    async fn change_settings(&mut self) -> Result<(), DeploymentError> {
        let deployment = self.editor.deployment.clone();
        if let Some(store) = &self.plan.settings.object_store {
            store.record_credentials_directory(deployment.get_root())?;
        }
        for host in deployment.list_hosts() {
            let mut configs = Vec::new();
            for node in deployment.list_host_nodes(&host)? {
                configs.extend(self.plan.settings.apply_to(&deployment, node)?);
            }
            if configs.is_empty() {
                continue;
            }
            // A node that an earlier, wrong setting keeps from starting must not block its correction.
            let nodes = deployment.map_nodes_to_hosts().into_iter();
            let other_nodes = nodes
                .filter(|(_, own_host)| own_host.as_ref() != Some(&host))
                .map(|(node, _)| node);
            self.wait_until_replicating(other_nodes.collect()).await?;
            (self.report_progress)(&format!(
                "restarting {} nodes of host {host} with new settings",
                configs.len()
            ));
            for config in configs {
                let directory = deployment.get_node_directory(config.node);
                renew_generation(&directory)?;
                if let Some(store) = &self.plan.settings.object_store {
                    store.write_credential(config.node, &directory)?;
                }
                deployment.edit_config(config.node, |current| *current = config)?;
            }
            self.distribute_bundles().await?;
        }
        Ok(())
    }
}
