//! Starts a program on given cores and in given control groups, so that it cannot outlive the run.
//!
//! A node sizes its thread pools when it starts, so it must have its cores by then. A hidden
//! subcommand sets them, and replaces itself with the program.

use std::ffi::OsString;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Child, Command};
use std::sync::mpsc;
use std::{fs, io};

use anyhow::Context;
use buttonwood_deployment::NodeCommand;
use rustix::process::{Signal, set_parent_process_death_signal};

use super::cores::pin_thread;

/// With this variable, a user other than root can read a node's counters in `/proc`.
pub const READABLE_PROCESS: (&str, &str) = ("BUTTONWOOD_ALLOW_CORE_DUMPS", "1");

#[derive(Clone, Debug, clap::Args)]
pub struct LaunchOptions {
    #[arg(long, value_delimiter = ',', required = true)]
    cores: Vec<usize>,
    /// The directory of a control group.
    #[arg(long)]
    cgroup: Vec<PathBuf>,
    #[arg(last = true, required = true)]
    command: Vec<OsString>,
}

/// Returns only an error.
pub fn launch_program(options: &LaunchOptions) -> anyhow::Result<std::convert::Infallible> {
    set_parent_process_death_signal(Some(Signal::KILL))?;
    pin_thread(None, &options.cores)?;
    for directory in &options.cgroup {
        fs::write(directory.join("cgroup.procs"), std::process::id().to_string())
            .with_context(|| format!("cannot join cgroup {}", directory.display()))?;
    }
    let (program, arguments) = options.command.split_first().expect("it is required");
    Err(Command::new(program).args(arguments).exec())
        .with_context(|| format!("cannot run {}", program.display()))
}

/// Makes `command` run on `cores` and in `cgroups`.
pub fn confine_command(
    command: &mut NodeCommand,
    cores: &[usize],
    cgroups: impl IntoIterator<Item = PathBuf>,
) -> io::Result<()> {
    let cores = Vec::from_iter(cores.iter().map(usize::to_string)).join(",");
    let mut prefix: Vec<OsString> = vec!["launch".into(), "--cores".into(), cores.into()];
    prefix.extend(cgroups.into_iter().flat_map(|directory| ["--cgroup".into(), directory.into()]));
    let program = std::mem::replace(&mut command.program, std::env::current_exe()?);
    prefix.extend(["--".into(), program.into()]);
    command.arguments.splice(0..0, prefix);
    Ok(())
}

/// Dropping it kills the process, and so does the death of this one.
pub struct ConfinedProcess {
    pub child: Child,
    /// Linux sends the parent-death signal when the spawning thread ends, which it does with this.
    _spawning_thread: mpsc::Sender<()>,
}

impl ConfinedProcess {
    /// Its standard error goes to `log`.
    pub fn spawn(
        program: PathBuf,
        arguments: Vec<OsString>,
        cores: &[usize],
        cgroups: impl IntoIterator<Item = PathBuf>,
        log: impl Into<std::process::Stdio>,
    ) -> io::Result<Self> {
        let mut confined = NodeCommand { arguments, ..NodeCommand::new(program) };
        confine_command(&mut confined, cores, cgroups)?;
        let mut command = Command::new(confined.program);
        // A terminal's Ctrl-C then reaches only this process.
        command.args(confined.arguments).stderr(log).process_group(0).envs([READABLE_PROCESS]);
        let ((reply, result), (_spawning_thread, end)) = (mpsc::channel(), mpsc::channel());
        std::thread::Builder::new().spawn(move || {
            reply.send(command.spawn()).expect("the caller waits for the reply");
            _ = end.recv();
        })?;
        Ok(Self { child: result.recv().expect("the thread replies")?, _spawning_thread })
    }
}

impl Drop for ConfinedProcess {
    fn drop(&mut self) {
        _ = self.child.kill();
        _ = self.child.wait();
    }
}
