//! The controller: serves the bundles, rebuilds the nodes of a host that stays dead on their standby
//! hosts, and moves sequencers by load. It needs no signing key, and settlement does not need it.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::time::Duration;

use buttonwood_protocol::{GroupId, NodeId, list_replicas};
use futures::future::join_all;
use tokio::time::{Instant, sleep};

use super::balancer::{HostSample, LoadBalancer, Samples, SequencerMove};
use super::bundle_server::BundleServer;
use super::rebuilds::find_rebuild_obstacle;
use super::state::Assignment;
use super::{Placement, PlacementEditor};
use crate::error::refuse_spec;
use crate::network_health::{find_unready_peer, list_peers};
use crate::{Deployment, DeploymentError, NodeHealth, Operator};

const ROUND_INTERVAL: Duration = Duration::from_secs(1);
/// The most replacements that are catching up at a time.
const MAX_CONCURRENT_REBUILDS: usize = 16;
/// A replacement counts towards that limit for this long, or for `dead_host_timeout` if that is longer.
/// One that cannot catch up would otherwise block the rebuilds of other groups.
const MIN_REBUILD_SLOT_TIME: Duration = Duration::from_secs(60);
/// How long the check of a rebuilt replica's peers lets its new host fetch it.
const RELEASE_LIFETIME: Duration = Duration::from_secs(5);

#[derive(Clone, Copy)]
pub struct ControllerOptions {
    /// How long a host must be silent before its nodes are rebuilt.
    pub dead_host_timeout: Duration,
    /// No sequencer leaves a host whose nodes need less than this percentage of its cores.
    pub busy_host_percent: u32,
}

struct Controller<'a> {
    /// Only its root is used.
    deployment: &'a Deployment,
    dead_host_timeout: Duration,
    balancer: LoadBalancer,
    report: &'a dyn Fn(&str),
    /// `None` while another command has the placement, and with it the port.
    server: Option<BundleServer>,
    /// The withheld replicas whose peers have answered in the last round.
    released_replicas: BTreeSet<NodeId>,
    /// When this process first found each node that has yet to catch up on its new host.
    move_start_times: BTreeMap<NodeId, Instant>,
    /// What the last round has reported.
    problems: BTreeSet<String>,
}

/// What one round decides on.
struct Round<'a> {
    deployment: &'a Deployment,
    placement: &'a Placement,
    server: &'a BundleServer,
    operator: Operator,
}

#[derive(Default)]
struct Decisions {
    caught_up_nodes: Vec<NodeId>,
    rebuilds: Vec<Assignment>,
    /// The released replicas that their new hosts have installed.
    installed_replicas: Vec<NodeId>,
    sequencer_moves: Vec<SequencerMove>,
    problems: BTreeSet<String>,
}

impl Decisions {
    fn changes_nodes(&self) -> bool {
        !(self.caught_up_nodes.is_empty()
            && self.rebuilds.is_empty()
            && self.installed_replicas.is_empty())
    }
}

/// Runs until the deployment's files turn out not to be the latest.
pub async fn run_controller(
    deployment: &Deployment,
    options: ControllerOptions,
    report: &dyn Fn(&str),
) -> Result<Infallible, DeploymentError> {
    if Placement::read(deployment)?.is_none() {
        return Err(refuse_spec(
            "it has no controller; add controller_address to the topology, and run `buttonwood deploy apply`",
        ));
    }
    let mut controller = Controller {
        deployment,
        dead_host_timeout: options.dead_host_timeout,
        balancer: LoadBalancer::new(f64::from(options.busy_host_percent) / 100.0, Instant::now()),
        report,
        server: None,
        released_replicas: BTreeSet::new(),
        move_start_times: BTreeMap::new(),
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

    fn open_editor(&self) -> Result<PlacementEditor, DeploymentError> {
        let mut editor = PlacementEditor::try_open(self.deployment)?;
        editor.released_replicas = self.released_replicas.clone();
        Ok(editor)
    }

    /// Holds no lock while it waits for nodes, so that it delays no operator command.
    async fn run_round(&mut self) -> Result<(), DeploymentError> {
        let editor = self.open_editor();
        if editor.is_err()
            && let Some(server) = self.server.take()
        {
            self.released_replicas.clear();
            server.close().await;
        }
        let mut editor = editor?;
        if !editor.placement.pending_switches.is_empty() {
            let _lock = editor.lock_deployment()?;
            editor.complete_switches()?;
        }
        editor.deployment.renew_store_credentials()?;
        editor.publish_bundles(&[])?;
        let (deployment, placement) = &editor.unlock();
        let operator = Operator::new(deployment)?;
        let server = match &self.server {
            Some(server) => server,
            None => {
                if let Ok(registry) = operator.pull_registry().await {
                    operator.check_signing_keys(&registry, []).await?;
                }
                let server = BundleServer::start(deployment, placement, Vec::new()).await?;
                let address = &placement.hosting.controller_address;
                (self.report)(&format!("serving the bundles at {address}"));
                self.balancer.restart_measurement(Instant::now());
                self.server.insert(server)
            }
        };
        server.check_deployment_is_latest()?;
        let round = Round { deployment, placement, server, operator };
        let installed_replicas = round.list_installed_replicas(&self.released_replicas)?;
        if !installed_replicas.is_empty() {
            let decisions = Decisions { installed_replicas, ..Decisions::default() };
            return self.publish_decisions(deployment, placement, decisions);
        }
        if round.renew_releases(&mut self.released_replicas, self.report).await? {
            return Ok(());
        }
        let moving_nodes = placement.list_moving_nodes();
        self.move_start_times.retain(|node, _| moving_nodes.contains(node));
        let slot_time = self.dead_host_timeout.max(MIN_REBUILD_SLOT_TIME);
        let overdue_nodes = BTreeSet::from_iter(moving_nodes.into_iter().filter(|node| {
            self.move_start_times.entry(*node).or_insert_with(Instant::now).elapsed() >= slot_time
        }));
        let mut decisions = round.decide_rebuilds(self.dead_host_timeout, &overdue_nodes).await?;
        if decisions.changes_nodes() {
            // Catching up is a load that ends by itself.
            self.balancer.restart_measurement(Instant::now());
        } else {
            decisions.sequencer_moves = round.decide_sequencer_moves(&mut self.balancer).await?;
        }
        server.check_deployment_is_latest()?;
        let foreign_versions = server.describe_foreign_versions().into_iter();
        decisions
            .problems
            .extend(foreign_versions.map(|problem| format!("{problem}; it gets no bundle")));
        self.report_problems(std::mem::take(&mut decisions.problems));
        self.publish_decisions(deployment, placement, decisions)
    }

    /// Changes nothing if another command has changed `deployment` or `placement` during the round.
    fn publish_decisions(
        &mut self,
        deployment: &Deployment,
        placement: &Placement,
        decisions: Decisions,
    ) -> Result<(), DeploymentError> {
        if !decisions.changes_nodes() && decisions.sequencer_moves.is_empty() {
            return Ok(());
        }
        let Decisions { caught_up_nodes, rebuilds, installed_replicas, sequencer_moves, .. } =
            decisions;
        self.released_replicas
            .retain(|node| rebuilds.iter().all(|rebuild| rebuild.get_node() != *node));
        let mut editor = self.open_editor()?;
        let _lock = editor.lock_deployment()?;
        if editor.deployment.list_records() != deployment.list_records()
            || editor.placement.version_tags != placement.version_tags
        {
            return Ok(());
        }
        for Assignment { host, signed, .. } in &rebuilds {
            self.move_start_times.remove(&signed.record.node);
            (self.report)(&format!("rebuilding {} on host {host}", signed.record.node));
        }
        caught_up_nodes.iter().for_each(|node| (self.report)(&format!("{node} has caught up")));
        for SequencerMove { chain, index, source, target } in sequencer_moves {
            (self.report)(&format!(
                "moving the sequencer of chain {chain} from host {source} to host {target}"
            ));
            editor.placement.preferred_leaders.insert(chain, Some(index));
        }
        let withheld_replicas = &mut editor.placement.withheld_replicas;
        withheld_replicas.retain(|node| !installed_replicas.contains(node));
        let rebuilt_nodes = rebuilds.iter().map(Assignment::get_node);
        withheld_replicas.extend(rebuilt_nodes.filter(|node| node.get_group().is_some()));
        editor.placement.release_old_data(&caught_up_nodes);
        editor.placement.needs_rebalancing |= !rebuilds.is_empty();
        editor.switch_nodes(rebuilds)?;
        editor.publish_bundles(&[])
    }
}

impl Round<'_> {
    /// Returns whether the hosts of the other replicas of the group of `node` are in `live_hosts`.
    fn has_live_peer_hosts(&self, node: NodeId, live_hosts: &Samples) -> bool {
        list_peers(node)
            .filter_map(|peer| self.deployment.get_host_name(peer))
            .all(|host| live_hosts.contains_key(host))
    }

    fn has_live_host(&self, node: NodeId, live_hosts: &Samples) -> bool {
        self.deployment.get_host_name(node).is_some_and(|host| live_hosts.contains_key(host))
    }

    fn has_polling_host(&self, node: NodeId) -> bool {
        let host = self.deployment.get_host_name(node);
        host.and_then(|host| self.placement.supervisors.get(host))
            .is_some_and(|supervisor| self.server.is_polling(*supervisor))
    }

    /// Requires that `released_replicas` are published.
    fn list_installed_replicas(
        &self,
        released_replicas: &BTreeSet<NodeId>,
    ) -> Result<Vec<NodeId>, DeploymentError> {
        let mut replicas = Vec::from_iter(released_replicas & &self.placement.withheld_replicas);
        if !replicas.is_empty() {
            let live_hosts = self.collect_samples()?;
            replicas.retain(|node| self.has_live_host(*node, &live_hosts));
        }
        Ok(replicas)
    }

    /// A peer behind its restart gate counts, because it may be waiting for this very replacement.
    async fn has_peers_with_data(&self, node: NodeId) -> bool {
        let statuses = self.operator.fetch_peer_statuses(node).await;
        statuses.is_ok_and(|statuses| statuses.iter().all(|status| status.last_log_index.is_some()))
    }

    /// Publishes the withheld replicas that may start now, and withdraws the others. Returns whether
    /// `released_replicas` has gained any.
    ///
    /// Both peers' hosts must have installed the layout that names a replica. No other copy of the
    /// deployment can then serve those hosts, so none can rebuild a second replica of the group. And
    /// both peers must hold the log, because the replacement fences a process that may have returned.
    async fn renew_releases(
        &self,
        released_replicas: &mut BTreeSet<NodeId>,
        report: &dyn Fn(&str),
    ) -> Result<bool, DeploymentError> {
        let mut candidates = self.placement.withheld_replicas.clone();
        released_replicas.retain(|node| candidates.contains(node));
        if !candidates.is_empty() {
            let live_hosts = self.collect_samples()?;
            // A new host that cannot install its bundle would keep the old process fenced.
            candidates.retain(|node| {
                released_replicas.contains(node)
                    || (self.has_live_host(*node, &live_hosts)
                        && self.has_live_peer_hosts(*node, &live_hosts))
            });
        }
        // The check fences the old process, which the group needs while no replacement can start.
        candidates.retain(|node| self.has_polling_host(*node));
        let sync_logs = async |node| {
            self.operator.sync_peer_logs_of_withheld(node).await.is_ok().then_some(node)
        };
        let candidates = join_all(candidates.into_iter().map(sync_logs)).await;
        let expiry = Instant::now() + RELEASE_LIFETIME;
        let check_replica = async |node| self.has_peers_with_data(node).await.then_some(node);
        let replicas = BTreeSet::from_iter(
            join_all(candidates.into_iter().flatten().map(check_replica))
                .await
                .into_iter()
                .flatten(),
        );
        let added_replicas = &replicas - released_replicas;
        if replicas != *released_replicas {
            self.server.set_expiry(Some(Instant::now()));
            let mut editor = PlacementEditor::try_open(self.deployment)?;
            editor.released_replicas = replicas.clone();
            editor.publish_bundles(&[])?;
            let withdrawn_replicas = released_replicas.difference(&replicas);
            join_all(withdrawn_replicas.map(|node| self.operator.remove_temporary_fence(*node)))
                .await;
            *released_replicas = replicas;
        }
        self.server.set_expiry((!released_replicas.is_empty()).then_some(expiry));
        added_replicas.iter().for_each(|node| report(&format!("starting {node}")));
        Ok(!added_replicas.is_empty())
    }

    /// Returns the nodes of the hosts that have not polled for `timeout`, and of which no node answers.
    async fn find_dead_nodes(
        &self,
        timeout: Duration,
        problems: &mut BTreeSet<String>,
    ) -> Vec<NodeId> {
        let hosts = self.placement.supervisors.iter();
        let silent_hosts =
            hosts.filter(|(_, supervisor)| self.server.measure_silence(**supervisor) >= timeout);
        let probes = silent_hosts.map(|(host, _)| async move {
            let nodes = self.deployment.list_host_nodes(host).unwrap_or_default();
            let answers =
                join_all(nodes.iter().map(|node| self.operator.fetch_report(*node))).await;
            (host, nodes, answers.iter().any(Result::is_ok))
        });
        let mut dead_nodes = Vec::new();
        for (host, nodes, has_answered) in join_all(probes).await {
            if has_answered {
                problems.insert(format!(
                    "the nodes of host {host} run, but its supervisor does not reach the controller"
                ));
            } else {
                problems.insert(format!("host {host} is dead"));
                dead_nodes.extend(nodes);
            }
        }
        dead_nodes
    }

    /// Otherwise the controller may be on the minority's side of a partition, and silent hosts alive.
    async fn reaches_aggregator_majority(&self) -> bool {
        let replicas = list_replicas(GroupId::Aggregator);
        let statuses = join_all(replicas.map(|node| self.operator.get_replica_status(node))).await;
        2 * statuses.iter().flatten().count() > statuses.len()
    }

    async fn decide_rebuilds(
        &self,
        timeout: Duration,
        overdue_nodes: &BTreeSet<NodeId>,
    ) -> Result<Decisions, DeploymentError> {
        let Self { deployment, placement, operator, .. } = self;
        let mut decisions = Decisions::default();
        let mut dead_nodes = self.find_dead_nodes(timeout, &mut decisions.problems).await;
        // Every chain depends on the hub's nodes.
        dead_nodes.sort_by_key(|node| node.get_chain().is_some());
        let mut moving_nodes = placement.list_moving_nodes();
        moving_nodes.retain(|node| !dead_nodes.contains(node));
        let peers = dead_nodes.iter().filter_map(|node| node.get_group()).flat_map(list_replicas);
        let nodes =
            BTreeSet::from_iter(peers.chain(dead_nodes.iter().chain(&moving_nodes).copied()));
        if nodes.is_empty() {
            return Ok(decisions);
        }
        let health = operator.check_replication(&Vec::from_iter(nodes)).await;
        decisions.caught_up_nodes =
            moving_nodes.extract_if(.., |node| health[node].is_ready()).collect();
        for (node, cause) in operator.find_needed_data(&decisions.caught_up_nodes).await {
            decisions.caught_up_nodes.retain(|other| *other != node);
            decisions.problems.insert(format!("the old data of {node} is kept: {cause}"));
        }

        let (registry, live_hosts) = (deployment.read_registry()?, self.collect_samples()?);
        let reaches_majority = dead_nodes.is_empty() || self.reaches_aggregator_majority().await;
        for &node in &dead_nodes {
            let mut standbys = placement.standbys.get(&node).into_iter().flatten();
            let standby = standbys.find(|standby| {
                live_hosts.contains_key(&standby.host)
                    && placement.is_usable(deployment, &registry, standby)
            });
            let cause = match (find_rebuild_obstacle(node, &dead_nodes, &health), standby) {
                _ if self.has_polling_host(node) => continue,
                (None, _) if node.get_group().is_none() && !reaches_majority => {
                    "the controller does not reach a majority of the aggregator"
                }
                (None, _) if !self.has_live_peer_hosts(node, &live_hosts) => {
                    "the supervisor of another replica of its group does not reach the controller"
                }
                (None, Some(standby)) => {
                    decisions.rebuilds.push(standby.clone());
                    continue;
                }
                (Some(cause), _) => cause,
                (None, None) => "none of its standby hosts runs",
            };
            decisions.problems.insert(format!("cannot rebuild {node}: {cause}"));
        }
        for node in moving_nodes.extract_if(.., |node| overdue_nodes.contains(node)) {
            decisions.problems.insert(format!("the replacement of {node} is slow to catch up"));
        }
        decisions.rebuilds.truncate(MAX_CONCURRENT_REBUILDS.saturating_sub(moving_nodes.len()));
        Ok(decisions)
    }

    /// Covers the hosts that poll, and have installed their bundles.
    fn collect_samples(&self) -> Result<Samples, DeploymentError> {
        let mut samples = Samples::new();
        for (name, &supervisor) in &self.placement.supervisors {
            if let Some(host) = self.placement.find_host(name)
                && self.server.is_polling(supervisor)
                && let Some(report) = self.server.get_current_report(supervisor)?
            {
                let (core_count, mut cpu_sample) = (host.cores.into(), report.cpu_sample);
                // A report about another host's node could move that host's sequencer.
                cpu_sample.cpu_times_ms.retain(|node, _| {
                    self.deployment.get_host_name(*node).is_none_or(|own_host| own_host == name)
                });
                samples.insert(name.clone(), HostSample { core_count, cpu_sample });
            }
        }
        Ok(samples)
    }

    async fn decide_sequencer_moves(
        &self,
        balancer: &mut LoadBalancer,
    ) -> Result<Vec<SequencerMove>, DeploymentError> {
        let loads = balancer.observe_samples(self.collect_samples()?, Instant::now());
        let Some(loads) = loads.filter(|_| !self.placement.hosting.pins_sequencers()) else {
            return Ok(Vec::new());
        };
        // A member's replica that is in no bundle would not get the preference.
        let list_group = |node: &NodeId| node.get_group().into_iter().flat_map(list_replicas);
        let mut sequencers = Vec::from_iter(loads.list_overloaded_replicas().filter(|node| {
            list_group(node).all(|replica| self.deployment.get_host_name(replica).is_some())
        }));
        let replicas = Vec::from_iter(sequencers.iter().flat_map(list_group));
        let health = self.operator.check_replication(&replicas).await;
        sequencers.retain(|node| {
            health[node] == NodeHealth::Leader && find_unready_peer(&health, *node).is_none()
        });
        Ok(balancer.plan_moves(loads, &sequencers, Instant::now()))
    }
}
