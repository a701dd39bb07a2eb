//! [`LocalCluster`]: runs every node of a [`Deployment`] as a child process.

use std::collections::BTreeMap;
use std::fs::File;
use std::path::PathBuf;
use std::process::Child;
use std::time::Duration;

use buttonwood_protocol::{GroupId, NodeId};
use buttonwood_supervisor::{STOP_TIMEOUT, Spawner};
use parking_lot::Mutex;
use rustix::process::{Pid, Signal, kill_process};
use tokio::time::{Instant, sleep};

use crate::error::IoContext;
use crate::{
    Deployment, DeploymentError, LoopbackPorts, NodeCommand, Operator, raise_open_file_limit,
    read_log_tail,
};

const EXIT_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// Each process costs a system call.
const EXIT_POLL_INTERVAL_PER_PROCESS: Duration = Duration::from_micros(100);

#[derive(Clone, Debug)]
pub struct ClusterOptions {
    pub command: NodeCommand,
    pub command_overrides: BTreeMap<NodeId, NodeCommand>,
}

impl ClusterOptions {
    pub fn new(buttonwood_executable: impl Into<PathBuf>) -> Self {
        Self {
            command: NodeCommand::new(buttonwood_executable),
            command_overrides: BTreeMap::new(),
        }
    }
}

/// Dropping it kills every node, and so does the death of this process. It removes no files.
pub struct LocalCluster {
    deployment: Deployment,
    operator: Operator,
    spawner: Spawner,
    state: Mutex<State>,
}

struct State {
    options: ClusterOptions,
    /// Holds a child until it is reaped, so its process id cannot have been reused.
    children: BTreeMap<NodeId, Child>,
    ports: LoopbackPorts,
}

impl LocalCluster {
    /// Starts no node.
    pub fn new(
        deployment: Deployment,
        ports: LoopbackPorts,
        options: ClusterOptions,
    ) -> Result<Self, DeploymentError> {
        raise_open_file_limit();
        Ok(Self {
            operator: Operator::new(&deployment)?,
            spawner: Spawner::new().with_action("prepare to spawn processes")?,
            state: Mutex::new(State { options, children: BTreeMap::new(), ports }),
            deployment,
        })
    }

    /// Starts every node, initializes the Raft groups if that was never completed, and waits until
    /// every chain has a sequencer and a certified epoch. `ports` is the value that assigned the
    /// deployment's addresses, or a new one for a deployment that ran before.
    pub async fn start(
        deployment: Deployment,
        mut ports: LoopbackPorts,
        options: ClusterOptions,
    ) -> Result<Self, DeploymentError> {
        ports.reserve_deployment(&deployment)?;
        let nodes = deployment.list_nodes();
        Self::start_nodes(deployment, nodes, ports, options).await
    }

    /// As [`Self::start`], but starts only `nodes`. Other hosts run the rest.
    pub async fn start_nodes(
        deployment: Deployment,
        mut nodes: Vec<NodeId>,
        ports: LoopbackPorts,
        options: ClusterOptions,
    ) -> Result<Self, DeploymentError> {
        let cluster = Self::new(deployment, ports, options)?;
        // The hub starts first, so that the chains' first connections succeed.
        nodes.sort_by_key(|node| node.get_chain().is_some());
        for node in nodes {
            cluster.start_node(node)?;
            tokio::task::yield_now().await;
        }
        cluster.wait_until_ready().await?;
        Ok(cluster)
    }

    /// Waits as [`Self::start`] does. Fails at once if a node exits meanwhile.
    pub async fn wait_until_ready(&self) -> Result<(), DeploymentError> {
        let deadline = Instant::now() + self.operator.compute_ready_timeout();
        let watch_exits = async {
            loop {
                self.check_nodes()?;
                let process_count = self.state.lock().children.len() as u32;
                sleep(EXIT_POLL_INTERVAL.max(EXIT_POLL_INTERVAL_PER_PROCESS * process_count)).await;
            }
        };
        let prepare = async {
            self.operator.initialize_network(deadline).await?;
            self.operator.wait_until_ready(deadline).await
        };
        tokio::select! {
            result = watch_exits => result,
            result = prepare => result,
        }
    }

    pub fn get_deployment(&self) -> &Deployment {
        &self.deployment
    }

    pub fn get_operator(&self) -> &Operator {
        &self.operator
    }

    /// Returns a free loopback address that stays reserved, for a proxy or a replacement node.
    pub fn allocate_address(&self) -> Result<String, DeploymentError> {
        self.state.lock().ports.allocate_address()
    }

    /// Returns the replica that leads `group`, waiting up to `timeout` for there to be one.
    pub async fn find_leader(
        &self,
        group: GroupId,
        timeout: Duration,
    ) -> Result<NodeId, DeploymentError> {
        self.operator.find_leader(group, Instant::now() + timeout).await
    }

    /// Returns `None` for a node that was killed, stopped or reported as exited.
    pub fn get_process_id(&self, node: NodeId) -> Option<u32> {
        self.state.lock().children.get(&node).map(Child::id)
    }

    pub fn list_process_ids(&self) -> Vec<(NodeId, u32)> {
        self.state.lock().children.iter().map(|(node, child)| (*node, child.id())).collect()
    }

    /// Sets how `node` starts from now on. `None` restores the cluster's command.
    pub fn set_node_command(&self, node: NodeId, command: Option<NodeCommand>) {
        let overrides = &mut self.state.lock().options.command_overrides;
        match command {
            Some(command) => overrides.insert(node, command),
            None => overrides.remove(&node),
        };
    }

    /// Spawns `node` unless it has a process, and does not wait for it to serve.
    pub fn start_node(&self, node: NodeId) -> Result<(), DeploymentError> {
        self.deployment.get_record(node)?;
        let State { options, children, .. } = &mut *self.state.lock();
        if children.contains_key(&node) {
            return Ok(());
        }
        let command = options.command_overrides.get(&node).unwrap_or(&options.command);
        let config_path = self.deployment.get_config_path(node);
        let log =
            File::options().create(true).append(true).open(self.deployment.get_log_path(node));
        let child = log
            .and_then(|log| self.spawner.spawn_node(node, command, &config_path, log))
            .with_action(format_args!("run {} as {node}", command.program.display()))?;
        children.insert(node, child);
        Ok(())
    }

    /// Sends SIGKILL to each of `nodes` that has a process, and then blocks until all are gone.
    pub fn kill_nodes(&self, nodes: &[NodeId]) -> Result<(), DeploymentError> {
        // The lock is held to the end, so that a node cannot start while its old process holds its ports.
        let children = &mut self.state.lock().children;
        let mut killed = Vec::from_iter(nodes.iter().filter_map(|node| children.remove(node)));
        killed.iter_mut().try_for_each(Child::kill).with_action("kill a node")?;
        killed.iter_mut().try_for_each(|child| child.wait().map(drop)).with_action("reap a node")
    }

    /// Hands the running process of `node` to the caller, so that a replacement can start beside it.
    pub fn detach_node(&self, node: NodeId) -> Option<Child> {
        self.discard_supervisor_memory(node);
        self.state.lock().children.remove(&node)
    }

    /// Makes the next start of `node` like one after a reboot: a replica takes the restart gate.
    pub fn discard_supervisor_memory(&self, node: NodeId) {
        self.spawner.discard_memory(node);
    }

    pub fn kill_node(&self, node: NodeId) -> Result<(), DeploymentError> {
        self.get_process_id(node).ok_or(DeploymentError::NotRunning(node))?;
        self.kill_nodes(&[node])
    }

    /// Kills `node` if it has a process, and starts it again.
    pub fn restart_node(&self, node: NodeId) -> Result<(), DeploymentError> {
        self.kill_nodes(&[node])?;
        self.start_node(node)
    }

    pub fn pause_node(&self, node: NodeId) -> Result<(), DeploymentError> {
        self.send_signal(node, Signal::STOP)
    }

    pub fn resume_node(&self, node: NodeId) -> Result<(), DeploymentError> {
        self.send_signal(node, Signal::CONT)
    }

    /// A planned stop: sends SIGTERM and waits for the exit. Kills a node that takes too long.
    pub async fn stop_node(&self, node: NodeId) -> Result<(), DeploymentError> {
        self.send_signal(node, Signal::TERM)?;
        let deadline = Instant::now() + STOP_TIMEOUT;
        let is_running = |child: &mut Child| matches!(child.try_wait(), Ok(None));
        while Instant::now() < deadline
            && self.state.lock().children.get_mut(&node).is_some_and(is_running)
        {
            sleep(EXIT_POLL_INTERVAL).await;
        }
        self.kill_nodes(&[node])
    }

    fn send_signal(&self, node: NodeId, signal: Signal) -> Result<(), DeploymentError> {
        let children = &mut self.state.lock().children;
        let child = children.get_mut(&node).ok_or(DeploymentError::NotRunning(node))?;
        if !matches!(child.try_wait(), Ok(None)) {
            return Err(DeploymentError::NotRunning(node));
        }
        kill_process(Pid::from_child(child), signal).with_action(format_args!("signal {node}"))
    }

    /// Returns, once each, the nodes that have exited without being killed or stopped through this
    /// value. Each error is a [`DeploymentError::NodeExited`], with the end of the node's log.
    pub fn collect_exited_nodes(&self) -> Vec<(NodeId, DeploymentError)> {
        let mut exited = Vec::new();
        self.state.lock().children.retain(|&node, child| {
            let Ok(Some(status)) = child.try_wait() else { return true };
            let log_tail = read_log_tail(&self.deployment.get_log_path(node));
            exited.push((node, DeploymentError::NodeExited { node, status, log_tail }));
            false
        });
        exited
    }

    /// Fails with the first of [`Self::collect_exited_nodes`].
    pub fn check_nodes(&self) -> Result<(), DeploymentError> {
        self.collect_exited_nodes().into_iter().next().map_or(Ok(()), |(_, error)| Err(error))
    }
}

impl Drop for LocalCluster {
    /// Everything acknowledged is on disk, and there is no one to hand leadership to.
    fn drop(&mut self) {
        if let Err(error) = self.kill_nodes(&self.deployment.list_nodes()) {
            tracing::warn!(%error, "cannot stop the cluster");
        }
    }
}
