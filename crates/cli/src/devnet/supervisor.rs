//! The process that holds a devnet's lock, is the parent of its nodes and restarts those that die.

use std::collections::BTreeSet;
use std::io;
use std::os::fd::AsFd;
use std::time::Duration;

use buttonwood_deployment::{ClusterOptions, LocalCluster, LoopbackPorts, PortRange};
use rustix::process::{getpid, setsid};
use tokio::io::AsyncReadExt;
use tokio::net::unix::pipe;
use tokio::signal::unix::{SignalKind, signal};

use super::Devnet;
use crate::failure::{Failure, FailureClass, IoContext};
use crate::output::{Printer, print_notice};
use crate::signals::StopSignals;

/// Limits how fast a node that cannot start is spawned again.
const RESTART_DELAY: Duration = Duration::from_secs(1);

/// With `is_launched`, standard input is the pipe from the launcher.
pub async fn supervise(
    devnet: &Devnet,
    chain_count: Option<u32>,
    is_launched: bool,
    printer: Printer,
) -> Result<(), Failure> {
    let mut signals = StopSignals::install()?;
    if is_launched {
        setsid().with_action("detach from the terminal")?;
    }
    // Held until the process exits, which is what `devnet down` waits for.
    std::mem::forget(devnet.lock()?);
    let start = async {
        let mut ports = LoopbackPorts::new(PortRange::Persistent);
        let deployment = devnet.open_or_generate(chain_count, &mut ports)?;
        let executable = std::env::current_exe().with_action("find this executable")?;
        let cluster =
            LocalCluster::start(deployment, ports, ClusterOptions::new(executable)).await?;
        printer.print_report(&devnet.describe(Some(getpid()))?)?;
        Ok(cluster)
    };
    let wait_for_launcher = async { if is_launched { read_launcher_byte().await } else { Ok(()) } };
    let (cluster, ()) =
        signals.run_until_signal(async { tokio::try_join!(start, wait_for_launcher) }).await?;
    match signals.run_until_signal(restart_dead_nodes(&cluster)).await {
        Err(failure) if failure.class == FailureClass::Interrupted => Ok(()),
        result => result,
    }
}

async fn read_launcher_byte() -> Result<(), Failure> {
    let read = async {
        pipe::Receiver::from_owned_fd(io::stdin().as_fd().try_clone_to_owned()?)?.read_u8().await
    };
    read.await.map(drop).with_action("receive the confirmation of `devnet up`")
}

async fn restart_dead_nodes(cluster: &LocalCluster) -> Result<(), Failure> {
    let mut child_signals = signal(SignalKind::child()).with_action("install a signal handler")?;
    let mut dead_nodes = BTreeSet::new();
    loop {
        for (node, _) in cluster.collect_exited_nodes() {
            let log_path = cluster.get_deployment().get_log_path(node);
            print_notice(&format!(
                "{node} exited and will be restarted; see {}",
                log_path.display()
            ));
            dead_nodes.insert(node);
        }
        if dead_nodes.is_empty() {
            child_signals.recv().await;
            continue;
        }
        tokio::time::sleep(RESTART_DELAY).await;
        dead_nodes.retain(|node| {
            cluster.start_node(*node).inspect_err(|error| print_notice(&error.to_string())).is_err()
        });
    }
}
