//! `host run`, `status`, `stop` and `restore`: the supervisor of one host's bundle.

use std::fs;
use std::path::{Path, PathBuf};

use buttonwood_client::ErrorCode;
use buttonwood_deployment::{
    BundleSync, Deployment, LogQueue, NodeCommand, ProcessRunner, Supervisor, SupervisorEvent,
    SupervisorOptions, read_text_file,
};
use clap::{Args, Subcommand, value_parser};
use serde_json::{Value, json};

use crate::backup::restore_host;
use crate::failure::{Failure, FailureClass, IoContext};
use crate::output::Printer;
use crate::signals::StopSignals;
use crate::supervisor_lock::SupervisorLock;

const STATUS_FILE: &str = "supervisor-status.json";

#[derive(Subcommand)]
pub enum HostCommand {
    /// Run every node of a bundle and restart those that die, until SIGTERM or Ctrl-C
    Run {
        /// The host's directory from `deploy generate`; with a controller, it is kept up to date
        #[arg(long, value_name = "DIRECTORY")]
        bundle: PathBuf,
        #[command(flatten)]
        data: DataOption,
        /// Where each node's log is written [default: the data directory]
        #[arg(long, value_name = "DIRECTORY")]
        log_directory: Option<PathBuf>,
        /// The size at which a node's log is rotated; one older file is kept
        #[arg(long, default_value_t = SupervisorOptions::DEFAULT_MAX_LOG_BYTES)]
        #[arg(value_parser = value_parser!(u64).range(1..))]
        max_log_bytes: u64,
    },
    /// Print each node's process and failures; fail unless all run
    Status(DataOption),
    /// Hand over leadership, drain the gateways, and wait until every process has exited
    Stop(DataOption),
    /// Restore each replica of a stopped host that has no data, from `deploy backup`; safe to repeat
    Restore {
        backup_directory: PathBuf,
        /// The host's directory from `deploy generate`; it is only read
        #[arg(long, value_name = "DIRECTORY")]
        bundle: PathBuf,
        #[command(flatten)]
        data: DataOption,
    },
}

#[derive(Args)]
pub struct DataOption {
    /// Where the host's nodes keep their state
    #[arg(long, env = "BUTTONWOOD_DATA_DIRECTORY", default_value = "/var/lib/buttonwood")]
    #[arg(value_name = "DIRECTORY")]
    data_directory: PathBuf,
}

impl DataOption {
    fn get_lock(&self) -> SupervisorLock<'_> {
        SupervisorLock { directory: &self.data_directory, busy_code: "HOST_BUSY" }
    }
}

/// The bundle loses a moved node's directory at once, but its data must stay until its replacement
/// has caught up.
fn check_data_directory(options: &SupervisorOptions) -> Result<(), Failure> {
    let resolve = |path: &Path| {
        fs::canonicalize(path).with_action(format_args!("resolve {}", path.display()))
    };
    if resolve(&options.data_directory)? != resolve(&options.nodes_directory)? {
        return Ok(());
    }
    let message = format!(
        "--data-directory {} is the bundle's own directory of nodes; move each node's state out of it",
        options.data_directory.display()
    );
    Err(Failure::from_code(ErrorCode::InvalidArgument, message))
}

pub async fn run_command(command: HostCommand, printer: Printer) -> Result<(), Failure> {
    match command {
        HostCommand::Run { bundle, data, log_directory, max_log_bytes } => {
            let mut signals = StopSignals::install()?;
            Deployment::open(&bundle)?;
            let executable = std::env::current_exe().with_action("find this executable")?;
            let options = SupervisorOptions {
                data_directory: data.data_directory.clone(),
                log_directory: log_directory.unwrap_or_else(|| data.data_directory.clone()),
                max_log_bytes,
                ..SupervisorOptions::new(NodeCommand::new(executable), &bundle)
            };
            let mut supervisor = Supervisor::new(options.clone())?;
            check_data_directory(&options)?;
            data.get_lock().acquire()?;
            let status_path = data.data_directory.join(STATUS_FILE);
            // Only a signal ends it.
            let runner = ProcessRunner {
                supervisor: supervisor.get_handle(),
                data_directory: data.data_directory,
            };
            let run = async {
                tokio::select! {
                    result = supervise(&mut supervisor, &status_path) => result,
                    never = BundleSync { bundle, runner }.run(LogQueue::push_line) => match never {},
                }
            };
            _ = signals.run_until_signal(run).await;
            LogQueue::push_line("stopping");
            supervisor.drain_nodes().await;
            Ok(())
        }
        HostCommand::Restore { backup_directory, bundle, data } => {
            let bundle = Deployment::open(&bundle)?;
            data.get_lock().acquire()?;
            printer.print_report(
                &restore_host(&backup_directory, &bundle, &data.data_directory).await?,
            )
        }
        HostCommand::Status(data) => printer.print_report(&get_status(&data)?),
        HostCommand::Stop(data) => {
            let was_running = data.get_lock().stop_holder().await?;
            printer.print_report(&json!({ "state": "stopped", "was_running": was_running }))
        }
    }
}

async fn supervise(supervisor: &mut Supervisor, status_path: &Path) -> Result<(), Failure> {
    loop {
        let nodes = supervisor.get_nodes().iter().map(|(node, state)| {
            json!({
                "node": node.to_string(),
                "pid": state.get_process_id(),
                "failure_count": state.failure_count,
                "last_failure": state.last_failure,
            })
        });
        let status =
            json!({ "supervisor_pid": std::process::id(), "nodes": Vec::from_iter(nodes) });
        // It is not synced: a slow disk must not delay a restart, and no later supervisor reads it.
        let temporary_path = status_path.with_extension("tmp");
        let result = fs::write(&temporary_path, status.to_string())
            .and_then(|()| fs::rename(&temporary_path, status_path));
        if let Err(error) = result {
            LogQueue::push_line(&format!("cannot write {}: {error}", status_path.display()));
        }
        let events = supervisor.wait_for_events().await;
        events.iter().map(SupervisorEvent::to_string).for_each(|text| LogQueue::push_line(&text));
    }
}

fn get_status(data: &DataOption) -> Result<Value, Failure> {
    let directory = data.data_directory.display();
    let supervisor = data.get_lock().find_holder()?.ok_or_else(|| {
        let message =
            format!("no supervisor uses {directory}; start one with `buttonwood host run`");
        Failure::new(FailureClass::Local, "HOST_STOPPED", message)
    })?;
    let text = read_text_file(&data.data_directory.join(STATUS_FILE)).unwrap_or_default();
    let status: Value = serde_json::from_str(&text).unwrap_or_default();
    let refuse = |message: String| Failure::new(FailureClass::Retriable, "NODES_DOWN", message);
    let nodes = status["nodes"].as_array().filter(|nodes| !nodes.is_empty());
    let nodes = nodes.filter(|_| status["supervisor_pid"] == supervisor.as_raw_nonzero().get());
    let nodes = nodes.ok_or_else(|| refuse("the supervisor has started no node".to_owned()))?;
    match nodes.iter().filter(|node| node["pid"].is_null()).count() {
        0 => Ok(status),
        down_count => {
            let message = format!("{down_count} of {} nodes wait for a restart", nodes.len());
            Err(refuse(message).with_partial_report(status))
        }
    }
}
