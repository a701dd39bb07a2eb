//! [`NodeControl`]: kills and pauses nodes for faults that may overlap. A node runs again when the
//! last fault on it is undone.

use std::collections::{BTreeMap, BTreeSet};
use std::net::TcpStream;
use std::process::Child;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use buttonwood_deployment::{DeploymentError, LocalCluster};
use buttonwood_protocol::{ChainId, NodeId};
use parking_lot::Mutex;
use tokio::task::block_in_place;

use crate::history::{Event, Recorder};

const CONNECT_TIMEOUT: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Condition {
    Killed,
    Paused,
    /// The node runs, and may exit by itself.
    Failing,
}

pub(super) struct NodeControl {
    recorder: Arc<Recorder>,
    dishonest_chains: Vec<ChainId>,
    /// One entry for each fault that lasts. Locked while processes are signalled or started.
    conditions: Mutex<BTreeMap<NodeId, Vec<Condition>>>,
    /// A rogue process holds its chain in memory, so a fault pauses it instead of killing it. That
    /// is equivalent to a restart from a disk that has lost nothing.
    rogue_processes: Mutex<BTreeSet<NodeId>>,
}

/// A node that is not running has no process to pause or resume.
fn ignore_missing_process(result: Result<(), DeploymentError>) -> Result<(), DeploymentError> {
    match result {
        Err(DeploymentError::NotRunning(_)) => Ok(()),
        result => result,
    }
}

/// A node listens only after it has read its configuration, credential and records.
fn is_listening(cluster: &LocalCluster, node: NodeId) -> bool {
    let record = cluster.get_deployment().get_record(node);
    let address = record.ok().and_then(|signed| signed.record.address.parse().ok());
    address.is_some_and(|address| TcpStream::connect_timeout(&address, CONNECT_TIMEOUT).is_ok())
}

impl NodeControl {
    pub fn new(recorder: Arc<Recorder>, dishonest_chains: Vec<ChainId>) -> Self {
        Self {
            recorder,
            dishonest_chains,
            conditions: Mutex::default(),
            rogue_processes: Mutex::default(),
        }
    }

    pub fn add_rogue_process(&self, node: NodeId) {
        self.rogue_processes.lock().insert(node);
    }

    pub fn is_honest_chain(&self, chain: ChainId) -> bool {
        !self.dishonest_chains.contains(&chain)
    }

    pub fn is_honest(&self, node: NodeId) -> bool {
        node.get_chain().is_none_or(|chain| self.is_honest_chain(chain))
    }

    /// Returns whether no fault acts on the node's process.
    pub fn is_running(&self, node: NodeId) -> bool {
        self.conditions.lock().get(&node).is_none_or(Vec::is_empty)
    }

    /// Records each honest node that has exited although no fault allows that.
    pub fn record_exits(&self, cluster: &LocalCluster) {
        self.record_exits_under(cluster, &self.conditions.lock());
    }

    /// Returns whether `node`, on which only `Failing` conditions act, has exited by itself.
    pub fn has_failed(&self, cluster: &LocalCluster, node: NodeId) -> bool {
        let conditions = self.conditions.lock();
        self.record_exits_under(cluster, &conditions);
        conditions[&node].iter().all(|added| *added == Condition::Failing)
            && cluster.get_process_id(node).is_none()
    }

    fn record_exits_under(
        &self,
        cluster: &LocalCluster,
        conditions: &BTreeMap<NodeId, Vec<Condition>>,
    ) {
        for (node, error) in cluster.collect_exited_nodes() {
            let may_exit =
                conditions.get(&node).is_some_and(|all| all.contains(&Condition::Failing));
            if self.is_honest(node) && !may_exit {
                self.recorder.record_event(&Event::NodeExited { description: error.to_string() });
            }
        }
    }

    pub fn add_condition(
        &self,
        cluster: &LocalCluster,
        nodes: &[NodeId],
        condition: Condition,
    ) -> Result<(), DeploymentError> {
        block_in_place(|| {
            let mut conditions = self.conditions.lock();
            // Killing a node would hide that it had exited before.
            self.record_exits_under(cluster, &conditions);
            for node in nodes {
                conditions.entry(*node).or_default().push(condition);
            }
            let rogue_processes = self.rogue_processes.lock();
            let (paused, killed): (Vec<_>, Vec<_>) = match condition {
                Condition::Killed => nodes.iter().partition(|node| rogue_processes.contains(node)),
                Condition::Paused => (nodes.to_vec(), Vec::new()),
                Condition::Failing => return Ok(()),
            };
            paused.iter().try_for_each(|node| ignore_missing_process(cluster.pause_node(*node)))?;
            cluster.kill_nodes(&killed)
        })
    }

    /// Adds `Killed` to `node`, but returns its process instead of killing it, so that the caller
    /// can edit the node's files beside it. Does nothing while that process may still read them.
    pub fn detach_process(&self, cluster: &LocalCluster, node: NodeId) -> Poll<Option<Child>> {
        block_in_place(|| {
            let mut conditions = self.conditions.lock();
            self.record_exits_under(cluster, &conditions);
            let added = conditions.entry(node).or_default();
            // Nothing resumes a detached process.
            let is_active =
                cluster.get_process_id(node).is_some() && !added.contains(&Condition::Paused);
            if is_active && !is_listening(cluster, node) {
                return Poll::Pending;
            }
            added.push(Condition::Killed);
            Poll::Ready(cluster.detach_node(node))
        })
    }

    pub fn remove_condition(
        &self,
        cluster: &LocalCluster,
        nodes: &[NodeId],
        condition: Condition,
    ) -> Result<(), DeploymentError> {
        block_in_place(|| {
            let mut conditions = self.conditions.lock();
            for &node in nodes {
                let remaining = conditions.entry(node).or_default();
                let index = remaining.iter().position(|added| *added == condition);
                remaining.remove(index.expect("the condition was added"));
                if remaining.iter().all(|added| *added == Condition::Failing) {
                    ignore_missing_process(cluster.resume_node(node))?;
                    cluster.start_node(node)?;
                }
            }
            Ok(())
        })
    }
}
