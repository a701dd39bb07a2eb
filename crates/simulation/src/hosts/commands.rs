//! Runs `deploy controller` and `deploy apply`, each on a simulated machine of its own.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use buttonwood_deployment::{
    ControllerOptions, Deployment, DeploymentError, NetworkSpec, Topology, apply_topology,
    run_controller,
};
use buttonwood_runtime::simulation::{Failure, MachineId, ProcessStatus};
use parking_lot::Mutex;
use send_wrapper::SendWrapper;
use tokio::time::sleep;

use super::build_topology;
use crate::Cluster;

const CONTROLLER_OPTIONS: ControllerOptions =
    ControllerOptions { dead_host_timeout: Duration::from_secs(5), busy_host_percent: 50 };
/// Short, so that the command also fails by a timeout and is repeated.
const APPLY_TIMEOUT: Duration = Duration::from_secs(8);
const REPEAT_DELAY: Duration = Duration::from_millis(400);

pub struct Command {
    machine: MachineId,
    output: Output,
}

#[derive(Clone, Default)]
struct Output(Arc<Mutex<String>>);

impl Output {
    fn print_line(&self, line: &str) {
        tracing::info!(line, "command output");
        *self.0.lock() += &format!("{line}\n");
    }
}

impl Command {
    pub fn count_lines_with(&self, text: &str) -> usize {
        self.output.0.lock().lines().filter(|line| line.contains(text)).count()
    }

    pub fn has_exited(&self, cluster: &Cluster) -> bool {
        cluster.simulation.get_status(self.machine) == ProcessStatus::Exited
    }

    pub fn kill(&self, cluster: &mut Cluster) {
        cluster.simulation.fail_machine(self.machine, Failure::ProcessCrash);
    }

    pub fn restart(&self, cluster: &mut Cluster) {
        cluster.simulation.restart_process(self.machine);
    }
}

impl Cluster {
    fn add_command<F: Future<Output = ()> + 'static>(
        &mut self,
        name: &str,
        run: impl Fn(Output) -> F + 'static,
    ) -> Command {
        let output = Output::default();
        let own_output = output.clone();
        // The whole simulation is one thread.
        let program = move |_| SendWrapper::new(run(own_output.clone()));
        let machine = self.simulation.add_machine(name, program);
        self.hosts.command_machines.push(machine);
        self.block_host_links();
        Command { machine, output }
    }

    /// Starts a controller on the operator's directory that is in use now.
    pub fn start_controller(&mut self) -> Command {
        self.start_controller_on(&self.network.files.get_root())
    }

    /// The controller exits only with an error, which it prints.
    pub fn start_controller_on(&mut self, root: &Path) -> Command {
        let root = root.to_owned();
        self.add_command("controller", move |output| {
            let root = root.clone();
            async move {
                let deployment = Deployment::open(&root).expect("the deployment can be read");
                let print_line = |line: &str| output.print_line(line);
                let Err(error) = run_controller(&deployment, CONTROLLER_OPTIONS, &print_line).await;
                print_line(&error.to_string());
            }
        })
    }

    /// Applies the topology in which only `drained_host` has no role. The command is repeated until it
    /// succeeds, and then exits.
    pub fn start_apply(&mut self, drained_host: Option<&'static str>) -> Command {
        self.log_action(format_args!("applying the topology without {drained_host:?}"));
        self.start_apply_of(build_topology(self.network.files.spec.clone(), drained_host))
    }

    /// As [`Self::start_apply`], for the topology with every host and `checker_count` checkers.
    pub fn start_checker_resize(&mut self, checker_count: u16) -> Command {
        let spec = NetworkSpec { checker_count, ..self.network.files.spec.clone() };
        self.start_apply_of(build_topology(spec, None))
    }

    /// As [`Self::start_apply`], for the topology that lacks the host `name`.
    pub fn start_host_removal(&mut self, name: &str) -> Command {
        let mut topology = build_topology(self.network.files.spec.clone(), None);
        topology.hosts.retain(|host| host.name != name);
        self.start_apply_of(topology)
    }

    fn start_apply_of(&mut self, topology: Topology) -> Command {
        let (network, topology) = (self.network.clone(), Arc::new(topology));
        self.add_command("deploy apply", move |output| {
            let (network, topology) = (network.clone(), topology.clone());
            async move {
                let print_line = |line: &str| output.print_line(line);
                loop {
                    let deployment = network.files.open_deployment();
                    match apply_topology(&deployment, &topology, APPLY_TIMEOUT, |_| {}, &print_line)
                        .await
                    {
                        Ok(_) => return,
                        Err(error @ DeploymentError::ChangeRefused(_)) => panic!("{error}"),
                        Err(error) => print_line(&error.to_string()),
                    }
                    sleep(REPEAT_DELAY).await;
                }
            }
        })
    }

    pub fn open_deployment(&self) -> Deployment {
        self.network.files.open_deployment()
    }

    /// Returns the path of a copy of the operator's directory as it is now.
    pub fn copy_deployment(&self, name: &str) -> PathBuf {
        self.network.files.copy_files(&self.network.files.get_root(), name)
    }

    /// Makes the operator use the copy at `root` from now on.
    pub fn switch_deployment(&self, root: PathBuf) {
        self.network.files.set_root(root);
    }
}
