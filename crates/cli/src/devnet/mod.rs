//! `devnet up`, `status` and `down`.

mod directory;
mod launcher;
mod supervisor;

use std::path::{Path, PathBuf};
use std::pin::pin;
use std::time::Duration;

use buttonwood_deployment::{Deployment, Operator, raise_open_file_limit};
use buttonwood_protocol::{NodeId, ProtocolVersion};
use clap::builder::TypedValueParser;
use clap::{Args, Subcommand, value_parser};
pub use directory::Devnet;
use futures::stream::{self, StreamExt};
use serde_json::{Value, json};
use tokio::time::{Instant, timeout};

use crate::failure::Failure;
use crate::output::{Printer, print_notice};

/// Each chain takes three processes, and three of the supervisor's descriptors.
const MAX_DEVNET_CHAINS: i64 = 5_000;
const SUPERVISOR_POLL_INTERVAL: Duration = Duration::from_millis(100);
const MAX_CONCURRENT_ROLE_REQUESTS: usize = 128;

/// They apply to a new devnet. An existing one must match them.
#[derive(Args, Clone, Copy, Default)]
pub struct GenesisOptions {
    /// The number of chains [default: 3, or as many as the devnet has]
    #[arg(long, value_parser = value_parser!(u32).range(1..=MAX_DEVNET_CHAINS))]
    chains: Option<u32>,
    /// With 1, clients of release 0.3.0 or earlier work, and references do not [default: 2]
    #[arg(long, value_name = "VERSION")]
    #[arg(value_parser = value_parser!(u8).try_map(ProtocolVersion::try_from))]
    protocol_version: Option<ProtocolVersion>,
}

#[derive(Subcommand)]
pub enum DevnetCommand {
    /// Create the network or start it again with its data, and return once it is ready
    Up {
        #[command(flatten)]
        genesis: GenesisOptions,
        /// For a new devnet: a file with a topology's `object_store` table, which also starts the archiver
        #[arg(long, value_name = "FILE")]
        object_store: Option<PathBuf>,
        /// Supervise the nodes in this process, until Ctrl-C
        #[arg(long)]
        foreground: bool,
        /// Marks the supervisor that `devnet up` spawns.
        #[arg(long, hide = true, requires = "foreground")]
        detach_when_ready: bool,
    },
    /// Print the URLs, the wallets and each replica's role
    Status,
    /// Stop every process and keep the data
    Down,
}

pub async fn run_command(
    command: DevnetCommand,
    root: &Path,
    printer: Printer,
) -> Result<(), Failure> {
    let devnet = Devnet::new(root)?;
    let report = match command {
        DevnetCommand::Up { genesis, object_store, foreground: true, detach_when_ready } => {
            let devnet = devnet.with_object_store(object_store)?;
            return supervisor::supervise(&devnet, genesis, detach_when_ready, printer).await;
        }
        DevnetCommand::Up { genesis, object_store, .. } => {
            start_devnet(&devnet.with_object_store(object_store)?, genesis).await?
        }
        DevnetCommand::Status => get_status(&devnet).await?,
        DevnetCommand::Down => stop_devnet(&devnet).await?,
    };
    printer.print_report(&report)
}

async fn start_devnet(devnet: &Devnet, genesis: GenesisOptions) -> Result<Value, Failure> {
    devnet.check_genesis(genesis)?;
    if !wait_for_supervisor(devnet).await? {
        launcher::launch_supervisor(devnet, genesis).await?;
    }
    devnet.describe(devnet.find_supervisor()?)
}

/// Returns `true` once the nodes of a running supervisor are ready, and `false` if none runs or it
/// exits, as that of a killed `devnet up` does.
async fn wait_for_supervisor(devnet: &Devnet) -> Result<bool, Failure> {
    let Some(supervisor) = devnet.find_supervisor()? else { return Ok(false) };
    if !Deployment::exists(devnet.get_root()) {
        return Err(devnet.get_lock().build_busy_failure());
    }
    print_notice(&format!("waiting for the nodes of supervisor {supervisor}"));
    let operator = Operator::new(&devnet.open()?)?;
    let mut readiness =
        pin!(operator.wait_until_ready(Instant::now() + operator.compute_ready_timeout()));
    loop {
        let result = timeout(SUPERVISOR_POLL_INTERVAL, &mut readiness).await;
        if devnet.find_supervisor()?.is_none() {
            return Ok(false);
        }
        if let Ok(result) = result {
            return Ok(result.map(|()| true)?);
        }
    }
}

async fn get_status(devnet: &Devnet) -> Result<Value, Failure> {
    let supervisor = devnet.find_supervisor()?;
    let mut report = devnet.describe(supervisor)?;
    if supervisor.is_none() {
        return Err(devnet.build_stopped_failure().with_partial_report(report));
    }
    raise_open_file_limit();
    let deployment = &devnet.open()?;
    let operator = &Operator::new(deployment)?;
    let describe_node = |node| async move {
        let role = match node {
            NodeId::Replica { .. } => operator.get_role(node).await.map(|role| role.to_string()),
            _ => operator.probe_node(node).await.map(|()| "listening".to_owned()),
        };
        json!({
            "node": node.to_string(),
            "url": deployment.get_public_url(node),
            "state": role.unwrap_or_else(|error| format!("unreachable: {error}")),
        })
    };
    let nodes = stream::iter(deployment.list_nodes()).map(describe_node);
    report["nodes"] = nodes.buffered(MAX_CONCURRENT_ROLE_REQUESTS).collect::<Vec<_>>().await.into();
    Ok(report)
}

async fn stop_devnet(devnet: &Devnet) -> Result<Value, Failure> {
    let was_running = devnet.get_lock().stop_holder().await?;
    if !was_running {
        devnet.open()?;
    }
    Ok(json!({ "state": "stopped", "was_running": was_running }))
}
