//! `replace_replica`: replaces a replica that is only cut off, and then lets it reach its peers again.

use std::collections::BTreeMap;
use std::process::Child;
use std::task::Poll;
use std::time::Duration;

use anyhow::{Context, ensure};
use buttonwood_deployment::{Deployment, LoadedNode, NodeAddresses, Operator, Role, list_replicas};
use buttonwood_messages::aggregator::AggregatorService;
use buttonwood_protocol::NodeId;
use buttonwood_runtime::Host;
use buttonwood_transport::{Directory, Endpoint, Refusal, TransportError};
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::sync::MutexGuard;
use tokio::task::block_in_place;
use tokio::time::{Instant, sleep, timeout};

use super::Injection;
use super::nodes::Condition;
use super::partition::{Peers, resolve_node, route_through_proxies};
use super::proxy::Party;
use crate::trace::{Direction, ReplicaRole};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// For an old process that has just been started to listen.
const START_TIMEOUT: Duration = Duration::from_secs(60);
/// For the replacement to pass its gate, which needs both peers.
const GATE_TIMEOUT: Duration = Duration::from_secs(60);
/// How long the old process runs with its connections back: several election timeouts.
const REJOIN_PERIOD: Duration = Duration::from_secs(4);

/// The old processes, which the cluster no longer supervises. Dropping it kills them.
#[derive(Default)]
pub(super) struct ReplacedProcesses(Mutex<BTreeMap<Party, Child>>);

impl ReplacedProcesses {
    fn kill_matching(&self, is_match: impl Fn(&Party) -> bool) {
        self.0.lock().retain(|party, child| {
            if is_match(party)
                && let Err(error) = child.kill().and_then(|()| child.wait())
            {
                eprintln!("warning: cannot kill a replaced replica: {error}");
            }
            !is_match(party)
        });
    }

    pub fn kill_all(&self) {
        self.kill_matching(|_| true);
    }
}

impl Drop for ReplacedProcesses {
    fn drop(&mut self) {
        self.kill_all();
    }
}

/// What the old process knows: its credential, and the records from before the replacement.
struct OldReplica {
    party: Party,
    loaded: LoadedNode,
    operator: Operator,
}

impl Injection<'_> {
    pub(super) async fn replace_replicas(&self, role: ReplicaRole) -> anyhow::Result<()> {
        let replace_all = |replicas: Vec<NodeId>| async move {
            join_all(replicas.into_iter().map(|node| self.replace_replica(node)))
                .await
                .into_iter()
                .collect()
        };
        self.run_disk_fault(role, replace_all).await
    }

    async fn replace_replica(&self, node: NodeId) -> anyhow::Result<()> {
        let hold = self.cut_node(node, Peers::All, Direction::Both);
        let disk_guard = self.detach_old_process(node).await?;
        let old = block_in_place(|| self.issue_replacement(node));
        drop(disk_guard);
        self.harness.nodes.remove_condition(self.cluster, &[node], Condition::Killed)?;
        let old = old?;
        self.wait_for_duration().await;
        let passing = timeout(GATE_TIMEOUT, self.wait_until_past_gate(node)).await;
        drop(hold);
        if passing.is_ok() {
            self.check_old_replica(&old).await;
        }
        self.harness.replaced_processes.kill_matching(|party| *party == old.party);
        passing
            .with_context(|| format!("the replacement of {node} is gated after {GATE_TIMEOUT:?}"))
    }

    /// Leaves `node` in the condition `Killed`, so that no other fault starts it from files that are
    /// half edited. Returns the guard of `disk_lock`.
    async fn detach_old_process(&self, node: NodeId) -> anyhow::Result<MutexGuard<'_, ()>> {
        let deadline = Instant::now() + START_TIMEOUT;
        loop {
            // Under this lock, a power loss finds the process in the cluster or among the replaced.
            let disk_guard = self.harness.disk_lock.lock().await;
            if let Poll::Ready(child) = self.harness.nodes.detach_process(self.cluster, node) {
                let party = resolve_node(self.cluster.get_deployment(), node).0;
                self.harness.replaced_processes.0.lock().extend(child.map(|child| (party, child)));
                return Ok(disk_guard);
            }
            drop(disk_guard);
            ensure!(Instant::now() < deadline, "{node} does not listen after {START_TIMEOUT:?}");
            sleep(POLL_INTERVAL).await;
        }
    }

    /// The replacement gets new ports and an empty disk. The proxies send connections for the node
    /// to it from now on, as a host name would.
    fn issue_replacement(&self, node: NodeId) -> anyhow::Result<OldReplica> {
        let deployment = self.cluster.get_deployment();
        let old = OldReplica {
            party: resolve_node(deployment, node).0,
            loaded: deployment.load_node(node)?.close_genesis_file(),
            operator: Operator::new(&Deployment::open(deployment.get_root())?)?,
        };
        let public_address =
            node.get_chain().map(|_| self.cluster.allocate_address()).transpose()?;
        let addresses = NodeAddresses::new(self.cluster.allocate_address()?, public_address);
        let incarnation = deployment.issue_replacement(node, Some(addresses))?.record.incarnation;
        deployment.edit_config(node, |config| {
            config.data_directory = Some(format!("data-{incarnation}").into())
        })?;
        let servers = old.loaded.config.address_overrides.keys().copied();
        route_through_proxies(self.get_proxies(), deployment, node, servers)?;
        Ok(old)
    }

    async fn wait_until_past_gate(&self, node: NodeId) {
        while !matches!(
            self.cluster.get_operator().get_role(node).await,
            Ok(Role::CatchingUp | Role::Follower { .. } | Role::Leader { .. })
        ) {
            sleep(POLL_INTERVAL).await;
        }
    }

    async fn check_old_replica(&self, old: &OldReplica) {
        let (node, deadline) = (old.party.node, Instant::now() + REJOIN_PERIOD);
        // A leader takes an election timeout to notice that it has no quorum.
        let mut role = Err(String::new());
        while Instant::now() < deadline {
            sleep(POLL_INTERVAL).await;
            role = old.operator.get_role(node).await;
        }
        if let Ok(role @ Role::Leader { .. }) = role {
            self.context.record_recovery_failure(format!("the replaced {node} is {role}"));
        }
        let LoadedNode { config, genesis, records, credential, .. } = old.loaded.clone();
        let record =
            records.iter().find(|signed| signed.record.node == node).expect("it is listed").clone();
        let endpoint = Endpoint::new(
            Host::real(),
            config.network,
            genesis.operator_key,
            record,
            credential,
            Directory::new(records),
        );
        let group = node.get_group().expect("the node is a replica");
        for peer in list_replicas(group).filter(|peer| *peer != node) {
            // A handshake checks the incarnation before the service.
            match endpoint.open::<AggregatorService>(peer).await.err() {
                Some(TransportError::Refused {
                    refusal: Refusal::OldIncarnation { .. }, ..
                }) => self.add_count("refusing_peer_count", 1),
                None | Some(TransportError::Refused { .. }) if self.has_passed_gate(peer).await => {
                    self.context
                        .record_recovery_failure(format!("{peer} accepts the replaced {node}"));
                }
                _ => self.add_note(format!("{peer} was down when the replaced {node} called it")),
            }
        }
    }

    async fn has_passed_gate(&self, node: NodeId) -> bool {
        self.context
            .fetch_status(node)
            .await
            .is_some_and(|status| !matches!(status.role, Role::Gated { .. }))
    }
}
