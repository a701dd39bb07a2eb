//! [`Supervisor`]: runs a process for each node in a directory, and restarts those that die.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::path::{Path, PathBuf};
use std::process::Child;
use std::time::Duration;
use std::{fmt, fs, io, iter};

use buttonwood_protocol::NodeId;
use buttonwood_runtime::Backoff;
use buttonwood_server::error::IoContext;
use buttonwood_server::files::create_directory;
use buttonwood_server::layout::{self, list_node_directories};
use buttonwood_server::{DeploymentError, raise_open_file_limit};
use rustix::process::{Pid, Signal, kill_process};
use tokio::net::unix::pipe;
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until, timeout_at};

use super::process::Spawner;
use super::rotating_log::RotatingLog;
use super::stop_plan::{StopStage, plan_stop};
use crate::NodeCommand;

const SCAN_INTERVAL: Duration = Duration::from_secs(1);
/// A node is stopped once it has been absent for this long, so that its directory can be copied anew.
const REMOVAL_DELAY: Duration = Duration::from_secs(5);
/// The delay doubles with each restart, until a process has run for `MAX_RESTART_DELAY`.
const MIN_RESTART_DELAY: Duration = Duration::from_millis(250);
const MAX_RESTART_DELAY: Duration = Duration::from_secs(16);
/// Between two steps the supervisor copies logs, reaps nodes and handles signals.
const MAX_STARTS_PER_STEP: usize = 256;
/// How long a node may take to exit after SIGTERM.
pub const STOP_TIMEOUT: Duration = Duration::from_secs(10);
/// A stage of a planned stop waits this long for its nodes' exits. It covers a node's own handover timeout.
const STAGE_TIMEOUT: Duration = Duration::from_millis(2_500);

#[derive(Clone, Debug)]
pub struct SupervisorOptions {
    pub command: NodeCommand,
    /// Holds `NAME/node.toml` for each node, and is only read.
    pub nodes_directory: PathBuf,
    /// Each node writes its state below `NAME/`.
    pub data_directory: PathBuf,
    /// Receives `NAME/node.log`.
    pub log_directory: PathBuf,
    /// The size at which a log is rotated.
    pub max_log_bytes: u64,
}

impl SupervisorOptions {
    pub const DEFAULT_MAX_LOG_BYTES: u64 = 8 << 20;

    /// Runs the nodes of a host's bundle or of a local network, with data and logs in their directories.
    pub fn new(command: NodeCommand, root: &Path) -> Self {
        let nodes_directory = root.join(layout::NODES_DIRECTORY);
        Self {
            command,
            data_directory: nodes_directory.clone(),
            log_directory: nodes_directory.clone(),
            nodes_directory,
            max_log_bytes: Self::DEFAULT_MAX_LOG_BYTES,
        }
    }

    pub fn get_log_path(&self, node: NodeId) -> PathBuf {
        self.log_directory.join(node.to_string()).join(layout::LOG_FILE)
    }
}

#[derive(Debug)]
pub enum SupervisorEvent {
    Started(NodeId),
    /// The node exited or could not be spawned. It starts again after a delay.
    Failed(NodeId, DeploymentError),
    /// The node was removed from the directory, or the supervisor is stopping.
    Stopped(NodeId),
}

impl fmt::Display for SupervisorEvent {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Started(node) => write!(formatter, "{node} started"),
            Self::Failed(node, DeploymentError::NodeExited { status, log_tail, .. }) => {
                let last_line = log_tail.lines().last().unwrap_or_default();
                write!(formatter, "{node} exited ({status}); its last log line: {last_line:?}")
            }
            Self::Failed(_, error) => write!(formatter, "{error}"),
            Self::Stopped(node) => write!(formatter, "{node} stopped"),
        }
    }
}

pub struct SupervisedNode {
    pub failure_count: u64,
    pub last_failure: Option<String>,
    /// Held until it is reaped, so its process id cannot have been reused.
    child: Option<Child>,
    /// When the process started or, without one, when the next starts.
    start_time: Instant,
    backoff: Backoff,
    last_listed_at: Instant,
    /// Set once the process has been told to stop.
    kill_time: Option<Instant>,
    /// Dropped once the process has exited.
    stop_waiter: Option<StopWaiter>,
}

impl SupervisedNode {
    fn new(now: Instant) -> Self {
        Self {
            failure_count: 0,
            last_failure: None,
            child: None,
            start_time: now,
            backoff: Backoff::new(MIN_RESTART_DELAY, MAX_RESTART_DELAY),
            last_listed_at: now,
            kill_time: None,
            stop_waiter: None,
        }
    }

    pub fn get_process_id(&self) -> Option<u32> {
        self.child.as_ref().map(Child::id)
    }

    fn record_failure(&mut self, node: NodeId, error: DeploymentError) -> SupervisorEvent {
        if self.start_time.elapsed() >= MAX_RESTART_DELAY {
            self.backoff.reset_delay();
        }
        self.start_time = Instant::now() + self.backoff.take_delay();
        self.failure_count += 1;
        let event = SupervisorEvent::Failed(node, error);
        self.last_failure = Some(event.to_string());
        event
    }

    /// Sends SIGTERM the first time, and SIGKILL after `STOP_TIMEOUT`.
    fn stop_process(&mut self, now: Instant) {
        let signal = match self.kill_time {
            None => Signal::TERM,
            Some(kill_time) if kill_time <= now => Signal::KILL,
            Some(_) => return,
        };
        self.kill_time.get_or_insert(now + STOP_TIMEOUT);
        self.send_signal(signal);
    }

    fn send_signal(&self, signal: Signal) {
        if let Some(child) = &self.child {
            // A signal to a child that has not been reaped cannot fail.
            _ = kill_process(Pid::from_child(child), signal);
        }
    }
}

type StopWaiter = mpsc::Sender<Infallible>;

enum Request {
    Stop(BTreeSet<NodeId>, StopWaiter),
    ReloadPreferredLeader(BTreeSet<NodeId>),
    ListProcessIds(oneshot::Sender<BTreeMap<NodeId, u32>>),
}

/// Gives another task access to single nodes.
#[derive(Clone)]
pub struct SupervisorHandle(mpsc::Sender<Request>);

impl SupervisorHandle {
    pub(crate) async fn stop_nodes(&self, nodes: BTreeSet<NodeId>) {
        let (waiter, mut exits) = mpsc::channel(1);
        _ = self.0.send(Request::Stop(nodes, waiter)).await;
        exits.recv().await;
    }

    pub(crate) async fn reload_preferred_leader(&self, nodes: BTreeSet<NodeId>) {
        _ = self.0.send(Request::ReloadPreferredLeader(nodes)).await;
    }

    pub(crate) async fn list_process_ids(&self) -> BTreeMap<NodeId, u32> {
        let (sender, receiver) = oneshot::channel();
        _ = self.0.send(Request::ListProcessIds(sender)).await;
        receiver.await.unwrap_or_default()
    }
}

/// Dropping it kills every node, and so does the death of this process.
pub struct Supervisor {
    options: SupervisorOptions,
    spawner: Spawner,
    nodes: BTreeMap<NodeId, SupervisedNode>,
    /// Each copies a process's standard error, and returns its tail when that process ends.
    log_tasks: JoinSet<(NodeId, String)>,
    next_scan_time: Instant,
    is_stopping: bool,
    handle: SupervisorHandle,
    requests: mpsc::Receiver<Request>,
}

impl Supervisor {
    /// The nodes start in the first [`Self::wait_for_events`].
    pub fn new(options: SupervisorOptions) -> Result<Self, DeploymentError> {
        raise_open_file_limit();
        list_node_directories(&options.nodes_directory)?;
        create_directory(&options.data_directory)?;
        let (request_sender, requests) = mpsc::channel(1);
        Ok(Self {
            options,
            spawner: Spawner::new().with_action("prepare to spawn processes")?,
            nodes: BTreeMap::new(),
            log_tasks: JoinSet::new(),
            next_scan_time: Instant::now(),
            is_stopping: false,
            handle: SupervisorHandle(request_sender),
            requests,
        })
    }

    pub fn get_nodes(&self) -> &BTreeMap<NodeId, SupervisedNode> {
        &self.nodes
    }

    pub fn get_handle(&self) -> SupervisorHandle {
        self.handle.clone()
    }

    fn handle_request(&mut self, request: Request) {
        match request {
            Request::Stop(nodes, waiter) => self.begin_stops(&nodes, &waiter),
            Request::ReloadPreferredLeader(nodes) => {
                let states = nodes.iter().filter_map(|node| self.nodes.get(node));
                states.for_each(|state| state.send_signal(Signal::WINCH));
            }
            Request::ListProcessIds(reply) => {
                let nodes = self.nodes.iter();
                let ids = nodes.filter_map(|(node, state)| Some((*node, state.get_process_id()?)));
                _ = reply.send(ids.collect());
            }
        }
    }

    fn begin_stops(&mut self, nodes: &BTreeSet<NodeId>, waiter: &StopWaiter) {
        self.next_scan_time = Instant::now();
        self.nodes.retain(|node, state| !nodes.contains(node) || state.child.is_some());
        for (_, state) in self.nodes.iter_mut().filter(|(node, _)| nodes.contains(node)) {
            state.stop_process(Instant::now());
            state.stop_waiter = Some(waiter.clone());
        }
    }

    /// Supervises until something happens. It can be cancelled and called again.
    pub async fn wait_for_events(&mut self) -> Vec<SupervisorEvent> {
        loop {
            let waiting_nodes = self.nodes.values().filter(|state| state.child.is_none());
            let start_times = waiting_nodes.map(|state| state.start_time);
            let wake_time = start_times.fold(self.next_scan_time, Instant::min);
            tokio::select! {
                Some(result) = self.log_tasks.join_next() => {
                    let others = Vec::from_iter(iter::from_fn(|| self.log_tasks.try_join_next()));
                    return Vec::from_iter(iter::once(result).chain(others).map(|result| {
                        let (node, log_tail) = result.expect("copying a log does not panic");
                        self.reap_node(node, log_tail)
                    }));
                }
                Some(request) = self.requests.recv() => self.handle_request(request),
                () = sleep_until(wake_time) => {}
            }
            let mut events = self.scan_directory();
            events.extend(self.start_due_nodes());
            if !events.is_empty() {
                return events;
            }
        }
    }

    /// A planned stop of a whole network: every node gets SIGTERM at once.
    pub async fn stop_nodes(mut self) {
        self.prepare_stop();
        self.nodes.values_mut().for_each(|state| state.stop_process(Instant::now()));
        while !self.nodes.is_empty() {
            self.wait_for_events().await;
        }
    }

    /// A planned stop of one host of a running network, in the stages of [`plan_stop`].
    pub async fn drain_nodes(mut self) {
        self.prepare_stop();
        for StopStage { nodes, interval } in plan_stop(self.nodes.keys().copied()) {
            for node in &nodes {
                let Some(state) = self.nodes.get_mut(node) else { continue };
                state.stop_process(Instant::now());
                let next_time = Instant::now() + interval;
                while timeout_at(next_time, self.wait_for_events()).await.is_ok() {}
            }
            let deadline = Instant::now() + STAGE_TIMEOUT;
            while nodes.iter().any(|node| self.nodes.contains_key(node))
                && timeout_at(deadline, self.wait_for_events()).await.is_ok()
            {}
        }
        self.stop_nodes().await;
    }

    /// No node starts after this.
    fn prepare_stop(&mut self) {
        self.is_stopping = true;
        self.nodes.retain(|_, state| state.child.is_some());
    }

    /// Adds new nodes and stops removed ones, if a scan is due.
    fn scan_directory(&mut self) -> Vec<SupervisorEvent> {
        let (now, mut events) = (Instant::now(), Vec::new());
        if now < self.next_scan_time {
            return events;
        }
        self.next_scan_time = now + SCAN_INTERVAL;
        let listed_nodes = match self.is_stopping {
            true => BTreeSet::new(),
            // An unreadable directory is no reason to stop a node.
            false => list_node_directories(&self.options.nodes_directory)
                .unwrap_or_else(|_| self.nodes.keys().copied().collect()),
        };
        for node in listed_nodes {
            self.nodes.entry(node).or_insert_with(|| SupervisedNode::new(now)).last_listed_at = now;
        }
        self.nodes.retain(|node, state| {
            let is_removed = !self.is_stopping && now >= state.last_listed_at + REMOVAL_DELAY;
            if is_removed && state.child.is_none() {
                self.spawner.discard_memory(*node);
                events.push(SupervisorEvent::Stopped(*node));
                return false;
            }
            if is_removed || state.kill_time.is_some() {
                state.stop_process(now);
            }
            true
        });
        events
    }

    fn start_due_nodes(&mut self) -> Vec<SupervisorEvent> {
        let now = Instant::now();
        let is_due = |state: &SupervisedNode| state.child.is_none() && state.start_time <= now;
        let due_nodes = self.nodes.iter().filter(|(_, state)| is_due(state));
        let mut due_nodes = Vec::from_iter(due_nodes.map(|(node, _)| *node));
        // The hub starts first, so that the chains' first connections succeed.
        due_nodes.sort_by_key(|node| node.get_chain().is_some());
        due_nodes.truncate(MAX_STARTS_PER_STEP);
        Vec::from_iter(due_nodes.into_iter().map(|node| {
            let child = self.spawn_node(node).with_action(format_args!("start {node}"));
            let state = self.nodes.get_mut(&node).expect("the node is supervised");
            state.start_time = Instant::now();
            match child {
                Ok(child) => state.child = Some(child),
                Err(error) => return state.record_failure(node, error),
            }
            SupervisorEvent::Started(node)
        }))
    }

    fn spawn_node(&mut self, node: NodeId) -> io::Result<Child> {
        let (options, name) = (&self.options, node.to_string());
        let mut command = options.command.clone();
        let state_directory = options.data_directory.join(&name);
        create_directory(&state_directory).map_err(io::Error::other)?;
        command.arguments.extend(["--state-directory".into(), state_directory.into()]);
        // A node runs without its log if the log's disk is full.
        _ = fs::create_dir_all(options.log_directory.join(&name));
        let log = RotatingLog::new(options.get_log_path(node), options.max_log_bytes);
        let (writer, reader) = pipe::pipe()?;
        let config_path = options.nodes_directory.join(&name).join(layout::CONFIG_FILE);
        let child =
            self.spawner.spawn_node(node, &command, &config_path, writer.into_blocking_fd()?)?;
        self.log_tasks.spawn(async move { (node, log.copy_lines(reader).await) });
        Ok(child)
    }

    /// The process of `node` has closed its standard error, so it is exiting.
    fn reap_node(&mut self, node: NodeId, log_tail: String) -> SupervisorEvent {
        let state = self.nodes.get_mut(&node).expect("a node with a process is supervised");
        // The signal does not change the exit status, and bounds the wait.
        state.send_signal(Signal::KILL);
        let mut child = state.child.take().expect("a log task belongs to a process");
        let status = child.wait().expect("nothing else reaps the child");
        if state.kill_time.is_some() || self.is_stopping {
            // A layout may start the node again, after a move that a dead peer has prevented.
            if state.stop_waiter.is_none() {
                self.spawner.discard_memory(node);
            }
            self.nodes.remove(&node);
            return SupervisorEvent::Stopped(node);
        }
        state.record_failure(node, DeploymentError::NodeExited { node, status, log_tail })
    }
}

impl Drop for Supervisor {
    fn drop(&mut self) {
        self.nodes.values().for_each(|state| state.send_signal(Signal::KILL));
        for child in self.nodes.values_mut().filter_map(|state| state.child.as_mut()) {
            _ = child.wait();
        }
    }
}
