//! The controller: serves the bundles, and rebuilds the nodes of a host that stays dead on their
//! standby hosts. It needs no signing key, and settlement does not need it.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::time::Duration;

use buttonwood_protocol::{NodeId, list_replicas};
use futures::future::join_all;
use tokio::time::sleep;

use super::bundle_server::BundleServer;
use super::state::Assignment;
use super::{Placement, PlacementEditor};
use crate::error::refuse_spec;
use crate::network_health::find_unready_peer;
use crate::{Deployment, DeploymentError, Operator};

const ROUND_INTERVAL: Duration = Duration::from_secs(1);
/// The most replacements that are catching up at a time.
const MAX_CONCURRENT_REBUILDS: usize = 16;

struct Controller<'a> {
    /// Only its root is used.
    deployment: &'a Deployment,
    dead_host_timeout: Duration,
    report: &'a dyn Fn(&str),
    /// `None` while another command has the placement, and with it the port.
    server: Option<BundleServer>,
    /// What the last round has reported.
    problems: BTreeSet<String>,
}

#[derive(Default)]
struct Decisions {
    caught_up_nodes: Vec<NodeId>,
    rebuilds: Vec<Assignment>,
    problems: BTreeSet<String>,
}

/// Runs until the deployment's files turn out not to be the latest.
pub async fn run_controller(
    deployment: &Deployment,
    dead_host_timeout: Duration,
    report: &dyn Fn(&str),
) -> Result<Infallible, DeploymentError> {
    if Placement::read(deployment)?.is_none() {
        return Err(refuse_spec(
            "it has no controller; add controller_address to the topology, and run `buttonwood deploy apply`",
        ));
    }
    let mut controller = Controller {
        deployment,
        dead_host_timeout,
        report,
        server: None,
        problems: BTreeSet::new(),
    };
    loop {
        match controller.run_round().await {
            Ok(()) | Err(DeploymentError::Locked(_)) => {}
            Err(error @ DeploymentError::ChangeRefused(_)) => return Err(error),
            Err(error) => controller.report_problems(BTreeSet::from([error.to_string()])),
        }
        sleep(ROUND_INTERVAL).await;
    }
}

impl Controller<'_> {
    /// Reports only those that are new.
    fn report_problems(&mut self, problems: BTreeSet<String>) {
        problems.difference(&self.problems).for_each(|problem| (self.report)(problem));
        self.problems = problems;
    }

    /// Holds no lock while it waits for nodes, so that it delays no operator command.
    async fn run_round(&mut self) -> Result<(), DeploymentError> {
        let editor = PlacementEditor::try_open(self.deployment);
        if editor.is_err()
            && let Some(server) = self.server.take()
        {
            server.close().await;
        }
        let mut editor = editor?;
        if !editor.placement.pending_switches.is_empty() {
            let _lock = editor.lock_deployment()?;
            editor.complete_switches()?;
        }
        editor.publish_bundles(&[])?;
        let (deployment, placement) = editor.unlock();
        if self.server.is_none() {
            self.server = Some(BundleServer::start(&deployment, &placement).await?);
            (self.report)(&format!(
                "serving the bundles at {}",
                placement.hosting.controller_address
            ));
        }
        let decisions = self.decide_round(&deployment, &placement).await?;
        self.report_problems(decisions.problems);
        if decisions.caught_up_nodes.is_empty() && decisions.rebuilds.is_empty() {
            return Ok(());
        }

        let mut editor = PlacementEditor::try_open(self.deployment)?;
        let _lock = editor.lock_deployment()?;
        if editor.deployment.list_records() != deployment.list_records()
            || editor.placement.version_tags != placement.version_tags
        {
            return Ok(());
        }
        for Assignment { host, signed, .. } in &decisions.rebuilds {
            (self.report)(&format!("rebuilding {} on host {host}", signed.record.node));
        }
        decisions
            .caught_up_nodes
            .iter()
            .for_each(|node| (self.report)(&format!("{node} has caught up")));
        editor.placement.release_old_data(&decisions.caught_up_nodes);
        editor.placement.needs_rebalancing |= !decisions.rebuilds.is_empty();
        editor.switch_nodes(decisions.rebuilds)?;
        editor.publish_bundles(&[])
    }

    async fn decide_round(
        &self,
        deployment: &Deployment,
        placement: &Placement,
    ) -> Result<Decisions, DeploymentError> {
        let server = self.server.as_ref().expect("the round has started it");
        server.check_deployment_is_latest()?;
        let (operator, mut decisions, mut dead_nodes) =
            (Operator::new(deployment)?, Decisions::default(), Vec::new());
        for (host, &supervisor) in &placement.supervisors {
            if server.measure_silence(supervisor) >= self.dead_host_timeout {
                let nodes = deployment.list_host_nodes(host).unwrap_or_default();
                let answers = join_all(nodes.iter().map(|node| operator.fetch_report(*node))).await;
                if answers.iter().any(Result::is_ok) {
                    decisions.problems.insert(format!("the nodes of host {host} run, but its supervisor does not reach the controller"));
                } else {
                    decisions.problems.insert(format!("host {host} is dead"));
                    dead_nodes.extend(nodes);
                }
            }
        }
        // Every chain depends on the hub's nodes.
        dead_nodes.sort_by_key(|node| node.get_chain().is_some());
        let mut moving_nodes = placement.list_moving_nodes();
        moving_nodes.retain(|node| !dead_nodes.contains(node));
        let peers = dead_nodes.iter().filter_map(|node| node.get_group()).flat_map(list_replicas);
        let health = operator
            .check_replication(&Vec::from_iter(peers.chain(moving_nodes.iter().copied())))
            .await;
        decisions.caught_up_nodes =
            moving_nodes.extract_if(.., |node| health[node].is_ready()).collect();

        let (registry, mut live_hosts) = (deployment.read_registry()?, BTreeSet::new());
        for (host, &supervisor) in &placement.supervisors {
            if server.is_polling(supervisor) && server.get_current_report(supervisor)?.is_some() {
                live_hosts.insert(host);
            }
        }
        for node in dead_nodes {
            let mut standbys = placement.standbys.get(&node).into_iter().flatten();
            let standby = standbys.find(|standby| {
                live_hosts.contains(&standby.host)
                    && placement.is_usable(deployment, &registry, standby)
            });
            let cause = match (find_unready_peer(&health, node), standby) {
                (None, Some(standby)) => {
                    decisions.rebuilds.push(standby.clone());
                    continue;
                }
                (Some(_), _) => "another replica of its group is down or behind",
                (None, None) => "none of its standby hosts runs",
            };
            decisions.problems.insert(format!("cannot rebuild {node}: {cause}"));
        }
        decisions.rebuilds.truncate(MAX_CONCURRENT_REBUILDS.saturating_sub(moving_nodes.len()));
        Ok(decisions)
    }
}
