//! Spawns node processes that cannot outlive the process that supervises them.
//!
//! A node that runs with `--exit-with-parent` exits when its standard input, a pipe that only the
//! supervisor writes to, closes. A stopped process cannot notice that, so it also asks for SIGKILL
//! when its parent dies.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs::File;
use std::io::{self, PipeReader, PipeWriter, Read, Seek, SeekFrom};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::mpsc::{self, SyncSender};

use buttonwood_protocol::NodeId;
use buttonwood_runtime::{HostMeter, SupervisorMemory, TASK_LIMITS};
use parking_lot::Mutex;

pub(super) const LOG_TAIL_BYTES: u64 = 4096;
/// glibc raises both thresholds with the largest block that is freed. Each thread's arena then keeps its
/// peak, which `malloc_trim` does not release. See `journal/replication/replica-cost.md`.
const REPLICA_MALLOC_SETTINGS: [(&str, &str); 2] =
    [("MALLOC_TRIM_THRESHOLD_", "262144"), ("MALLOC_MMAP_THRESHOLD_", "4194304")];

/// How to start a node. `--config FILE --exit-with-parent` follow `arguments`.
#[derive(Clone, Debug)]
pub struct NodeCommand {
    pub program: PathBuf,
    pub arguments: Vec<OsString>,
    pub environment: Vec<(OsString, OsString)>,
}

impl NodeCommand {
    /// Returns the command `<buttonwood_executable> node`.
    pub fn new(buttonwood_executable: impl Into<PathBuf>) -> Self {
        let program = buttonwood_executable.into();
        Self { program, arguments: vec!["node".into()], environment: Vec::new() }
    }
}

/// Dropping it ends every node that it has spawned. They count as one host, with the cores and the cgroup
/// of the thread that has created it.
pub struct Spawner {
    meter: HostMeter,
    /// Each replica's `Host::get_supervisor_memory`.
    memories: Mutex<BTreeMap<NodeId, SupervisorMemory>>,
    requests: SyncSender<(Command, SyncSender<io::Result<Child>>)>,
    pipe_reader: PipeReader,
    _pipe_writer: PipeWriter,
}

impl Spawner {
    pub fn new() -> io::Result<Self> {
        let (pipe_reader, _pipe_writer) = io::pipe()?;
        let (requests, receiver) = mpsc::sync_channel::<(Command, SyncSender<_>)>(0);
        // Linux sends the parent-death signal when the spawning thread ends, so one thread that lives
        // as long as this value spawns every node.
        std::thread::Builder::new().name("node-spawner".to_owned()).spawn(move || {
            for (mut command, reply) in receiver {
                reply.send(command.spawn()).expect("the caller waits for the reply");
            }
        })?;
        let meter = HostMeter::start()?;
        Ok(Self { meter, memories: Mutex::default(), requests, pipe_reader, _pipe_writer })
    }

    /// Makes the next start of `node` like one after a reboot.
    pub fn discard_memory(&self, node: NodeId) {
        self.memories.lock().remove(&node);
    }

    /// The previous process of `node` must have ended, or else its memory must have been discarded.
    pub fn spawn_node(
        &self,
        node: NodeId,
        node_command: &NodeCommand,
        config_path: &Path,
        log: impl Into<Stdio>,
    ) -> io::Result<Child> {
        let mut command = Command::new(&node_command.program);
        command
            .args(&node_command.arguments)
            .arg("--config")
            .arg(config_path)
            .arg("--exit-with-parent")
            .envs(node_command.environment.iter().cloned())
            .stdin(self.pipe_reader.try_clone()?)
            .stdout(Stdio::null())
            .stderr(log)
            // A terminal's Ctrl-C then reaches only the supervisor.
            .process_group(0);
        self.meter.share_with(&mut command);
        if node.get_group().is_some() {
            let is_unset = |(name, _): &(&str, _)| std::env::var_os(name).is_none();
            command.envs(REPLICA_MALLOC_SETTINGS.into_iter().filter(is_unset));
            self.memories.lock().entry(node).or_default().lend_to(&mut command)?;
        }
        let (reply, receiver) = mpsc::sync_channel(1);
        self.requests.send((command, reply)).expect("the spawning thread is running");
        receiver.recv().expect("the spawning thread replies").map_err(|error| match error.kind() {
            io::ErrorKind::WouldBlock => {
                io::Error::other(format!("{error}, because of {TASK_LIMITS}"))
            }
            _ => error,
        })
    }
}

/// Returns the last few kilobytes of a log, or the reason why they cannot be read.
pub fn read_log_tail(path: &Path) -> String {
    let mut bytes = Vec::new();
    let result = File::open(path).and_then(|mut file| {
        file.seek(SeekFrom::Start(file.metadata()?.len().saturating_sub(LOG_TAIL_BYTES)))?;
        file.take(LOG_TAIL_BYTES).read_to_end(&mut bytes)
    });
    match result {
        // A supervisor creates the file at the node's first line.
        Err(error) if error.kind() != io::ErrorKind::NotFound => {
            format!("(cannot read {}: {error})", path.display())
        }
        _ => format_log_tail(&bytes),
    }
}

pub(super) fn format_log_tail(bytes: &[u8]) -> String {
    match bytes {
        [] => "(no output)".to_owned(),
        _ => String::from_utf8_lossy(bytes).trim_end().to_owned(),
    }
}

#[cfg(test)]
mod tests {
    use buttonwood_protocol::{ChainId, GroupId};

    use super::*;

    #[test]
    fn replicas_of_every_group_get_a_fixed_trim_threshold() {
        let script = "test -n \"$MALLOC_TRIM_THRESHOLD_\"";
        let arguments = ["-c", script, "sh"].map(OsString::from).into();
        let command = NodeCommand { program: "sh".into(), arguments, environment: Vec::new() };
        let spawner = Spawner::new().unwrap();
        for group in [GroupId::Aggregator, GroupId::Chain(ChainId(0))] {
            let node = NodeId::Replica { group, index: 0 };
            let child = spawner.spawn_node(node, &command, Path::new("node.toml"), Stdio::null());
            assert!(child.unwrap().wait().unwrap().success(), "{node}");
        }
    }
}
