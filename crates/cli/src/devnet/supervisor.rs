//! The process that holds a devnet's lock, is the parent of its nodes and restarts those that die.

use std::io;
use std::os::fd::AsFd;

use buttonwood_deployment::{
    DeploymentError, LogQueue, LoopbackPorts, NodeCommand, Operator, PortRange, RESTART_EXIT_CODE,
    Supervisor, SupervisorEvent, SupervisorOptions,
};
use rustix::process::{getpid, setsid};
use tokio::io::AsyncReadExt;
use tokio::net::unix::pipe;
use tokio::time::Instant;

use super::{Devnet, GenesisOptions};
use crate::failure::{Failure, FailureClass, IoContext};
use crate::output::Printer;
use crate::signals::StopSignals;

/// With `is_launched`, standard input is the pipe from the launcher.
pub async fn supervise(
    devnet: &Devnet,
    genesis: GenesisOptions,
    is_launched: bool,
    printer: Printer,
) -> Result<(), Failure> {
    let mut signals = StopSignals::install()?;
    if is_launched {
        setsid().with_action("detach from the terminal")?;
    }
    devnet.get_lock().acquire()?;
    let start = async {
        let mut ports = LoopbackPorts::new(PortRange::Persistent);
        let deployment = devnet.open_or_generate(genesis, &mut ports)?;
        let executable = std::env::current_exe().with_action("find this executable")?;
        ports.reserve_deployment(&deployment)?;
        let options = SupervisorOptions::new(NodeCommand::new(executable), devnet.get_root());
        let mut supervisor = Supervisor::new(options)?;
        let halt = wait_until_ready(&mut supervisor, &Operator::new(&deployment)?).await?;
        let mut report = devnet.describe(Some(getpid()))?;
        if let Some(cause) = halt {
            report["problem"] = cause.into();
        }
        printer.print_report(&report)?;
        Ok((supervisor, ports))
    };
    let wait_for_launcher = async { if is_launched { read_launcher_byte().await } else { Ok(()) } };
    let ((mut supervisor, _ports), ()) =
        signals.run_until_signal(async { tokio::try_join!(start, wait_for_launcher) }).await?;
    match signals.run_until_signal(restart_dead_nodes(&mut supervisor)).await {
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

/// Fails at once if a node exits meanwhile, unless it asks for a restart. A halted network has to run for the command that resumes
/// it, so it counts as ready, and its cause is returned.
async fn wait_until_ready(
    supervisor: &mut Supervisor,
    operator: &Operator,
) -> Result<Option<String>, DeploymentError> {
    let wait_for_failure = async {
        loop {
            for event in supervisor.wait_for_events().await {
                match event {
                    SupervisorEvent::Failed(_, DeploymentError::NodeExited { status, .. })
                        if status.code() == Some(RESTART_EXIT_CODE) => {}
                    SupervisorEvent::Failed(_, error) => return Err(error),
                    _ => {}
                }
            }
        }
    };
    let prepare = async {
        let deadline = Instant::now() + operator.compute_ready_timeout();
        operator.initialize_network(deadline).await?;
        match operator.find_halt(deadline).await? {
            Some(halt) => Ok(Some(halt.to_string())),
            None => operator.wait_until_ready(deadline).await.map(|()| None),
        }
    };
    tokio::select! {
        result = wait_for_failure => result,
        result = prepare => result,
    }
}

async fn restart_dead_nodes(supervisor: &mut Supervisor) -> Result<(), Failure> {
    loop {
        for event in supervisor.wait_for_events().await {
            LogQueue::push_line(&event.to_string());
        }
    }
}
