//! [`Site`]: a deployment whose hosts are loopback addresses of this machine.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::process::Stdio;

use anyhow::{Context, ensure};
use buttonwood_deployment::Deployment;
use buttonwood_protocol::{ChainId, GroupId, NodeId, list_replicas};
use serde_json::Value;
use tokio::process::{Child, Command};

/// How long each step of a command may take.
const TIMEOUT_SECONDS: u32 = 180;

/// Killed nodes have exited after this, and the load has received their last answers.
const EXIT_DELAY: std::time::Duration = std::time::Duration::from_secs(2);
const ARCHIVER_HOST: &str = "archive";
const MEMBER_HOST: &str = "member";
const MAX_HUB_NODES_PER_HOST: u32 = 32;
const LOWEST_PORT: u16 = 7_000;

/// Returns the first ports of three ranges. Another program may listen on a port of every address.
fn find_free_ranges(address: &str, port_count: u16) -> anyhow::Result<[u16; 3]> {
    let is_free = |first: &u16| {
        (*first..first + port_count).all(|port| TcpListener::bind((address, port)).is_ok())
    };
    let first_ports =
        (LOWEST_PORT..=u16::MAX - port_count).step_by(port_count.into()).filter(is_free);
    let first_ports = Vec::from_iter(first_ports.take(3)).try_into().ok();
    first_ports.with_context(|| format!("{address} lacks three ranges of {port_count} free ports"))
}

/// Dropping it kills every node.
pub struct Site {
    directory: PathBuf,
    /// Runs the commands, and the hosts that start from now on.
    pub node_binary: PathBuf,
    pub hosts: Vec<String>,
    /// By host, those that run.
    supervisors: BTreeMap<String, Child>,
}

impl Site {
    /// Writes `topology.toml` into `directory`.
    pub fn create(
        directory: &Path,
        node_binary: PathBuf,
        chain_count: u32,
        host_count: u8,
        store_table: Option<String>,
    ) -> anyhow::Result<Self> {
        // A subnet of its own keeps the ports apart from those of other networks on this machine.
        let subnet = format!("127.{}.{}", rand::random_range(1..=254), rand::random::<u8>());
        let port_count = u16::try_from(chain_count + MAX_HUB_NODES_PER_HOST)?;
        let [port, public_port, monitoring_port] =
            find_free_ranges(&format!("{subnet}.1"), port_count)?;
        let mut hosts = Vec::from_iter((1..=host_count).map(|index| format!("host{index}")));
        hosts.extend(store_table.is_some().then(|| ARCHIVER_HOST.to_owned()));
        let tables = hosts.iter().zip(1..).map(|(name, index)| {
            format!(
                "[[hosts]]\nname = '{name}'\nzone = 'zone{}'\naddress = '{subnet}.{index}'\n\
                 listen_address = '{subnet}.{index}'\nfirst_port = {port}\n\
                 first_public_port = {public_port}\nfirst_monitoring_port = {monitoring_port}\n",
                index % 3
            )
        });
        let mut topology = format!("chain_count = {chain_count}\n{}", String::from_iter(tables));
        topology.extend(store_table.map(|table| format!("roles = ['archiver']\n{table}")));
        fs::write(directory.join("topology.toml"), topology)?;
        Ok(Self {
            directory: directory.to_owned(),
            node_binary,
            hosts,
            supervisors: BTreeMap::new(),
        })
    }

    pub fn has_archiver(&self) -> bool {
        self.hosts.iter().any(|host| host == ARCHIVER_HOST)
    }

    /// `arguments` are separated by spaces.
    pub fn build_command(&self, program: &Path, arguments: &str) -> Command {
        let mut command = Command::new(program);
        command.args(arguments.split(' ')).current_dir(&self.directory).kill_on_drop(true);
        command.env_clear().env("TMPDIR", &self.directory).stdin(Stdio::null());
        command
    }

    /// Runs `buttonwood`, and returns its report if it exits with `expected_exit_code`.
    pub async fn run_expecting(
        &self,
        arguments: &str,
        expected_exit_code: i32,
    ) -> anyhow::Result<Value> {
        let options = format!("--json --deployment deployment --timeout-seconds {TIMEOUT_SECONDS}");
        let output = self
            .build_command(&self.node_binary, &format!("{arguments} {options}"))
            .output()
            .await?;
        ensure!(
            output.status.code() == Some(expected_exit_code),
            "`buttonwood {arguments}` ended with {}, expected {expected_exit_code}: {}",
            output.status,
            String::from_utf8_lossy(&[output.stdout, output.stderr].concat())
        );
        serde_json::from_slice(&output.stdout)
            .with_context(|| format!("`buttonwood {arguments}` printed no report"))
    }

    pub async fn run_command(&self, arguments: &str) -> anyhow::Result<Value> {
        self.run_expecting(arguments, 0).await
    }

    /// Lists the hosts that do not run, with their options.
    fn list_stopped_hosts(&self) -> impl Iterator<Item = (&str, String)> {
        let build_options =
            |host| format!("--bundle deployment/hosts/{host} --data-directory disks/{host}");
        let hosts = self.hosts.iter().filter(|host| !self.supervisors.contains_key(*host));
        hosts.map(move |host| (host.as_str(), build_options(host)))
    }

    /// Starts those that do not run. The logs go to `log_directory`, where they outlast the disks.
    pub fn start_hosts(&mut self, log_directory: &Path) -> anyhow::Result<()> {
        fs::create_dir_all(log_directory)?;
        let supervisors = self.list_stopped_hosts().map(|(host, options)| {
            self.spawn_supervisor(host, &options, log_directory).map(|it| (host.to_owned(), it))
        });
        let supervisors = supervisors.collect::<Result<Vec<_>, _>>()?;
        self.supervisors.extend(supervisors);
        Ok(())
    }

    fn spawn_supervisor(
        &self,
        name: &str,
        options: &str,
        log_directory: &Path,
    ) -> io::Result<Child> {
        let log = File::create(log_directory.join(format!("{name}.log")))?;
        let mut command = self.build_command(&self.node_binary, &format!("host run {options}"));
        command.arg("--log-directory").arg(log_directory).stderr(log).spawn()
    }

    /// Moves the replicas of `chain` out of the operator's bundles, and starts them under a member's supervisor.
    pub fn start_member(&mut self, chain: ChainId, log_directory: &Path) -> anyhow::Result<()> {
        let deployment = Deployment::open(&self.directory.join("deployment"))?;
        let bundle = self.directory.join(MEMBER_HOST);
        for directory in [&bundle.join("nodes"), &bundle.join("network"), log_directory] {
            fs::create_dir_all(directory)?;
        }
        for node in list_replicas(GroupId::Chain(chain)) {
            let directory = deployment.get_node_directory(node);
            for entry in fs::read_dir(directory.join("../../network"))? {
                let entry = entry?;
                fs::copy(entry.path(), bundle.join("network").join(entry.file_name()))?;
            }
            fs::rename(directory, bundle.join("nodes").join(node.to_string()))?;
        }
        let options = format!("--bundle {MEMBER_HOST} --data-directory disks/{MEMBER_HOST}");
        let supervisor = self.spawn_supervisor(MEMBER_HOST, &options, log_directory)?;
        self.supervisors.insert(MEMBER_HOST.to_owned(), supervisor);
        Ok(())
    }

    /// Returns the process of each node that runs.
    pub async fn list_processes(&self) -> anyhow::Result<Vec<(NodeId, u32)>> {
        let mut processes = Vec::new();
        for host in self.supervisors.keys() {
            let status =
                self.run_command(&format!("host status --data-directory disks/{host}")).await?;
            for entry in status["nodes"].as_array().into_iter().flatten() {
                let node = entry["node"].as_str().and_then(|name| name.parse().ok());
                let process = node.zip(entry["pid"].as_u64().map(|id| id as u32));
                processes.push(process.with_context(|| format!("`host status` printed {entry}"))?);
            }
        }
        Ok(processes)
    }

    pub async fn stop_host(&mut self, host: &str) -> anyhow::Result<()> {
        self.run_command(&format!("host stop --data-directory disks/{host}")).await?;
        self.supervisors.remove(host);
        Ok(())
    }

    pub async fn stop_hosts(&mut self) -> anyhow::Result<()> {
        let stops = self.supervisors.keys().map(async |host| {
            self.run_command(&format!("host stop --data-directory disks/{host}")).await
        });
        futures::future::try_join_all(stops).await?;
        self.supervisors.clear();
        Ok(())
    }

    pub async fn lose_every_disk(&mut self) -> anyhow::Result<()> {
        self.stop_hosts().await?;
        Ok(fs::remove_dir_all(self.directory.join("disks"))?)
    }

    /// Kills all hosts but the archiver's at once, and deletes their disks. With `keeps_last_disk`, that one
    /// is moved away instead, and its path is returned.
    pub async fn kill_hosts(
        &mut self,
        keeps_last_disk: bool,
    ) -> anyhow::Result<Option<&'static str>> {
        let mut killed =
            Vec::from_iter(self.supervisors.extract_if(.., |host, _| host != ARCHIVER_HOST));
        // The nodes get SIGKILL when their supervisor dies.
        killed.iter_mut().try_for_each(|(_, supervisor)| supervisor.start_kill())?;
        let survivor = keeps_last_disk.then_some("survivor");
        let last_index = killed.len() - 1;
        tokio::time::sleep(EXIT_DELAY).await;
        for (index, (host, mut supervisor)) in killed.into_iter().enumerate() {
            supervisor.wait().await?;
            let disk = self.directory.join("disks").join(host);
            match survivor.filter(|_| index == last_index) {
                Some(name) => fs::rename(disk, self.directory.join(name))?,
                None => fs::remove_dir_all(disk)?,
            }
        }
        Ok(survivor)
    }

    pub async fn restore_hosts(&self, backup: &str) -> anyhow::Result<()> {
        let restores = self.list_stopped_hosts().map(async |(_, options)| {
            self.run_command(&format!("host restore {backup} {options}")).await
        });
        futures::future::try_join_all(restores).await.map(drop)
    }
}
