//! `deploy` and `host`: four hosts on loopback addresses, with transfers flowing.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::PathBuf;
use std::process::{Child, Command};
use std::time::{Duration, SystemTime};

use buttonwood_client::{Client, ClientSettings, Wallet, generate_transfer_id};
use buttonwood_deployment::{Deployment, LoopbackPorts, PortRange};
use buttonwood_protocol::{Amount, ChainId, ClaimMode, NodeId, Output, OutputTerms};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tempfile::TempDir;
use tokio::sync::watch;
use tokio::task::JoinHandle;

use crate::harness::{
    EXECUTABLE, Outcome, TIMEOUT, TOKEN, build_command_of, run, run_executable, wait_until,
};

pub const HOSTS: [&str; 4] = ["a1", "b1", "c1", "a2"];
/// One sequencer for each host.
pub const CHAIN_COUNT: u32 = 4;
const BALANCE: u128 = 1_000_000;

pub fn get_wallet(seed: u8) -> Wallet {
    Wallet::from_seed([seed; 32])
}

/// Returns the topology's table of a host at 127.0.0.`index`, with the 64 ports from `port`.
pub fn format_host(name: &str, index: u8, port: u16) -> String {
    format!(
        "[[hosts]]\nname = '{name}'\nzone = '{}'\naddress = '127.0.0.{index}'\n\
         listen_address = '127.0.0.{index}'\nfirst_port = {port}\n\
         first_public_port = {}\nfirst_monitoring_port = {}\n",
        &name[..1],
        port + 24,
        port + 40,
    )
}

/// The operator's directory is `deployment`. Each host has its copy of a bundle in `NAME/bundle`.
pub struct Hosts {
    supervisors: BTreeMap<&'static str, Child>,
    pub directory: TempDir,
    pub first_port: u16,
    /// Runs the commands, and the hosts that start from now on.
    pub executable: &'static str,
    _ports: LoopbackPorts,
}

impl Hosts {
    fn generate() -> Self {
        Self::generate_with(|_| {})
    }

    fn generate_with(edit_topology: impl FnOnce(&Self)) -> Self {
        // The first port of a reserved block, so that concurrent tests use other ports.
        let mut ports = LoopbackPorts::new(PortRange::Temporary);
        let address = ports.allocate_address().unwrap();
        let port = address.rsplit_once(':').unwrap().1.parse::<u16>().unwrap();
        let mut topology = format!(
            "chain_count = {CHAIN_COUNT}\nallocations_file = 'allocations.csv'\n\
             gateway_count = {}\ntokens.'{TOKEN}' = {{ symbol = 'GOLD', decimals = 2 }}\n",
            HOSTS.len()
        );
        for (name, index) in HOSTS.iter().zip(2..) {
            topology += &format_host(name, index, port);
        }
        let sender = get_wallet(1).get_address();
        let rows = (0..CHAIN_COUNT).map(|chain| format!("{chain},{sender},{TOKEN},{BALANCE}\n"));
        // Not used by `Load`.
        let rows = rows.chain([format!("0,{},{TOKEN},{BALANCE}\n", get_wallet(4).get_address())]);
        let allocations = "chain,address,token,base_units\n".to_owned() + &String::from_iter(rows);
        let directory = tempfile::tempdir().unwrap();
        fs::write(directory.path().join("topology.toml"), topology).unwrap();
        fs::write(directory.path().join("allocations.csv"), allocations).unwrap();
        let hosts = Self {
            supervisors: BTreeMap::new(),
            directory,
            first_port: port,
            executable: EXECUTABLE,
            _ports: ports,
        };
        edit_topology(&hosts);
        hosts.run("deploy generate topology.toml").expect_json();
        HOSTS.into_iter().for_each(|host| hosts.copy_bundle(host));
        hosts
    }

    pub fn start() -> Self {
        Self::start_with(|_| {})
    }

    pub fn start_with(edit_topology: impl FnOnce(&Self)) -> Self {
        let mut hosts = Self::generate_with(edit_topology);
        HOSTS.into_iter().for_each(|host| hosts.start_host(host));
        hosts.run("deploy init").expect_json();
        hosts
    }

    pub fn get_path(&self, path: &str) -> PathBuf {
        self.directory.path().join(path)
    }

    pub fn run(&self, arguments: &str) -> Outcome {
        let timeout = TIMEOUT.as_secs();
        run_executable(
            self.executable,
            self.directory.path(),
            &format!("--json --timeout-seconds {timeout} {arguments}"),
        )
    }

    pub fn copy_bundle(&self, host: &str) {
        fs::create_dir(self.get_path(host)).unwrap();
        let paths = [format!("deployment/hosts/{host}"), format!("{host}/bundle")];
        let status =
            Command::new("cp").arg("-a").args(paths.map(|path| self.get_path(&path))).status();
        assert!(status.unwrap().success());
    }

    pub fn start_host(&mut self, host: &'static str) {
        let arguments = format!("host run --bundle {host}/bundle --data-directory {host}/data");
        let log = File::create(self.get_path(host).join("supervisor.log")).unwrap();
        let child = build_command_of(self.executable, self.directory.path(), &arguments)
            .stderr(log)
            .spawn()
            .unwrap();
        assert!(self.supervisors.insert(host, child).is_none());
    }

    pub fn stop_host(&mut self, host: &str) {
        let report = self.run(&format!("host stop --data-directory {host}/data")).expect_json();
        assert_eq!(report["was_running"], true);
        assert!(self.supervisors.remove(host).unwrap().wait().unwrap().success());
    }

    pub fn kill_host(&mut self, host: &str) {
        let mut supervisor = self.supervisors.remove(host).unwrap();
        supervisor.kill().unwrap();
        supervisor.wait().unwrap();
    }

    pub fn restart_host(&mut self, host: &'static str) {
        self.stop_host(host);
        self.start_host(host);
        self.run(&format!("deploy wait --host {host}")).expect_json();
    }

    /// Returns the report even if the command fails.
    fn get_report(&self, arguments: &str) -> Value {
        serde_json::from_str(&self.run(arguments).stdout).unwrap()
    }

    /// By host name.
    pub fn count_sequencers(&self) -> Vec<u64> {
        let hosts = self.get_report("deploy status")["hosts"].take();
        let hosts = hosts.as_array().unwrap().iter();
        hosts.map(|host| host["sequencers"].as_u64().unwrap()).collect()
    }

    pub fn get_processes(&self, host: &str) -> BTreeMap<String, Value> {
        let nodes =
            self.get_report(&format!("host status --data-directory {host}/data"))["nodes"].take();
        let nodes = nodes.as_array().into_iter().flatten();
        nodes.map(|node| (node["node"].as_str().unwrap().to_owned(), node.clone())).collect()
    }

    pub fn open_deployment(&self) -> Deployment {
        Deployment::open(&self.get_path("deployment")).unwrap()
    }

    pub async fn connect_client(&self) -> Client {
        let urls = self.open_deployment().list_gateway_urls();
        Client::connect(&urls, ClientSettings::default()).await.unwrap()
    }
}

impl Drop for Hosts {
    fn drop(&mut self) {
        while let Some(host) = self.supervisors.keys().next().copied() {
            self.kill_host(host);
        }
    }
}

/// Pays 1 base unit from each chain to the next, again and again. Any failure fails the test.
pub struct Load {
    is_running: watch::Sender<bool>,
    tasks: Vec<JoinHandle<u128>>,
}

impl Load {
    pub fn start(client: &Client) -> Self {
        let is_running = watch::Sender::new(true);
        let tasks = (0..CHAIN_COUNT).map(|source| {
            let (client, is_running) = (client.clone(), is_running.subscribe());
            tokio::spawn(async move {
                let mut settled_count = 0;
                while *is_running.borrow() || settled_count == 0 {
                    let output = Output {
                        destination: ChainId((source + 1) % CHAIN_COUNT),
                        recipient: get_wallet(2).get_address(),
                        token: TOKEN,
                        amount: Amount(1),
                        claim_mode: ClaimMode::Automatic,
                        reference: None,
                        terms: OutputTerms::Final,
                    };
                    let receipt = client
                        .withdraw(
                            &get_wallet(1),
                            ChainId(source),
                            generate_transfer_id(),
                            vec![output],
                        )
                        .await;
                    client.wait_for_settlement(&receipt.unwrap()).await.unwrap();
                    settled_count += 1;
                }
                settled_count
            })
        });
        Self { tasks: tasks.collect(), is_running }
    }

    pub async fn stop_and_check_balances(self, client: &Client) {
        self.is_running.send_replace(false);
        for (task, source) in self.tasks.into_iter().zip(0..) {
            let (settled_count, destination) = (task.await.unwrap(), (source + 1) % CHAIN_COUNT);
            for (chain, seed, expected) in
                [(source, 1, BALANCE - settled_count), (destination, 2, settled_count)]
            {
                let wallet = get_wallet(seed).get_address();
                assert_eq!(
                    client.get_balance(ChainId(chain), wallet, TOKEN).await,
                    Ok(Amount(expected))
                );
            }
        }
    }
}

#[test]
fn only_the_generated_directory_initializes_its_network() {
    let mut hosts = Hosts::generate_with(|_| {});
    for (option, name) in [("-a", "copy"), ("-al", "links"), ("-a", "released")] {
        let mut command = Command::new("cp");
        command.args([option, "deployment", name]).current_dir(hosts.directory.path());
        assert!(command.status().unwrap().success());
    }
    // Release 0.2.0 left the marker empty.
    fs::write(hosts.get_path("released/operator/uninitialized"), "").unwrap();
    fs::rename(hosts.get_path("deployment"), hosts.get_path("moved")).unwrap();
    HOSTS.into_iter().for_each(|host| hosts.start_host(host));
    // A snapshot of the directory keeps its inodes, and is restored long after it was generated.
    let marker = fs::File::open(hosts.get_path("moved/operator/uninitialized")).unwrap();
    let set_age = |hours: u64| {
        marker.set_modified(SystemTime::now() - Duration::from_secs(hours * 3_600)).unwrap()
    };
    set_age(7);
    let outcome = hosts.run("deploy init --deployment moved");
    outcome.expect_error(3, "CHANGE_REFUSED", "over 6 hours ago");
    set_age(5);
    hosts.run("deploy init --deployment moved").expect_json();
    for name in ["copy", "links", "released"] {
        let outcome = hosts.run(&format!("deploy init --deployment {name}"));
        outcome.expect_error(3, "CHANGE_REFUSED", "is a copy");
    }
    hosts.run("deploy init --deployment copy --force").expect_json();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn rolling_restart_fails_no_transfer_and_sequencers_spread_again() {
    let mut hosts = Hosts::start();
    let client = hosts.connect_client().await;
    let load = Load::start(&client);
    assert_eq!(hosts.run("deploy init").expect_json()["state"], "ready");
    hosts.run("deploy generate topology.toml").expect_error(2, "DEPLOYMENT_EXISTS", "already");

    hosts.stop_host("b1");
    hosts.run("deploy status").expect_error(4, "NOT_READY", "nodes are down or behind");
    let outcome = run(hosts.directory.path(), "deploy wait --host b1 --json --timeout-seconds 1");
    outcome.expect_error(4, "NOT_READY", "nodes to catch up");
    hosts.run("deploy wait --host d1").expect_error(2, "INVALID_ARGUMENT", "a1, a2, b1, c1");
    hosts.run("deploy wait --deployment a1/bundle").expect_error(
        2,
        "INVALID_ARGUMENT",
        "no bundle",
    );
    hosts.start_host("b1");
    hosts.run("deploy wait").expect_json();
    for host in ["a1", "c1", "a2"] {
        hosts.restart_host(host);
    }
    wait_until("each host has one sequencer", || hosts.count_sequencers() == [1; 4]);
    load.stop_and_check_balances(&client).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn dead_host_is_replaced_at_a_new_address_and_no_other_bundle_changes() {
    let mut hosts = Hosts::start();
    let client = hosts.connect_client().await;
    let load = Load::start(&client);
    // With two hosts in zone a, this one has a replica of every group.
    hosts.kill_host("b1");
    let outcome = hosts.run("deploy replace-host b1 --name b2 --address 127.0.0.4");
    outcome.expect_error(2, "INVALID_ARGUMENT", "address \"127.0.0.4\" is that of");
    // This host misses the replacement, and its groups wait at the restart gate until both run.
    hosts.stop_host("a2");
    let report = hosts.run("deploy replace-host b1 --name b2 --address 127.0.0.9").expect_json();
    let other_arguments = "--name b2 --address 127.0.0.9 --public-address 127.0.0.10";
    let outcome = hosts.run(&format!("deploy replace-host b1 {other_arguments}"));
    outcome.expect_error(2, "INVALID_ARGUMENT", "b1");
    // The records are sent although the aggregator may lack a majority.
    let deployment = hosts.open_deployment();
    let count_nodes = |host| deployment.list_host_nodes(host).unwrap().len();
    assert_eq!(report["updated_node_count"], count_nodes("a1") + count_nodes("c1"), "{report}");
    assert_eq!(report["unreached_node_count"], count_nodes("a2"), "{report}");
    let node = deployment.list_host_nodes("b2").unwrap()[0];
    assert!(deployment.load_node(node).unwrap().config.listen_address.starts_with("127.0.0.9:"));
    hosts.copy_bundle("b2");
    hosts.start_host("b2");
    hosts.start_host("a2");
    hosts.run("deploy wait").expect_json();
    for host in ["a1", "c1", "a2"] {
        hosts.restart_host(host);
    }

    // The old machine returns and is ignored. Without c1, every group needs the new host.
    hosts.start_host("b1");
    hosts.stop_host("c1");
    wait_until("the new host has a sequencer", || hosts.count_sequencers()[2] > 0);
    let deployment = hosts.open_deployment();
    for host in ["a1", "a2", "b2"] {
        let mut nodes = deployment.list_host_nodes(host).unwrap().into_iter();
        let gateway = nodes.find(|node| matches!(node, NodeId::Gateway(_))).unwrap();
        let client = client.with_urls(&[deployment.get_public_url(gateway).unwrap()]).unwrap();
        for chain in (0..CHAIN_COUNT).map(ChainId) {
            client.get_balance(chain, get_wallet(1).get_address(), TOKEN).await.unwrap();
        }
    }
    hosts.kill_host("b1");
    load.stop_and_check_balances(&client).await;
}

#[test]
fn a_data_directory_that_a_move_would_remove_is_refused() {
    let (hosts, host) = (Hosts::generate(), HOSTS[0]);
    let bundle = format!("deployment/hosts/{host}");
    let outcome = hosts.run(&format!("host run --bundle {bundle} --data-directory {bundle}/nodes"));
    outcome.expect_error(2, "INVALID_ARGUMENT", "--data-directory");
}

#[test]
fn replacing_a_running_host_does_not_shut_it_out() {
    let hosts = Hosts::start();
    let report = hosts.run("deploy replace-host b1 --address 127.0.0.9").expect_json();
    assert_eq!(report["is_old_host_running"], true);
    assert!(report["updated_node_count"].is_null(), "{report}");
}

#[test]
fn supervisor_restarts_adds_and_removes_single_nodes() {
    let mut hosts = Hosts::generate();
    hosts.run("host status --data-directory a1/data").expect_error(1, "HOST_STOPPED", "host run");
    let nodes = hosts.open_deployment().list_host_nodes("a1").unwrap();
    let gateway = *nodes.iter().find(|node| matches!(node, NodeId::Gateway(_))).unwrap();
    let (node_count, name) = (nodes.len(), gateway.to_string());
    let (installed, removed) =
        (hosts.get_path(&format!("a1/bundle/nodes/{name}")), hosts.get_path("removed"));
    fs::rename(&installed, &removed).unwrap();
    hosts.start_host("a1");
    wait_until("the nodes run", || hosts.get_processes("a1").len() == node_count - 1);
    let initial_processes = hosts.get_processes("a1");
    let second = hosts.run("host run --bundle a1/bundle --data-directory a1/data");
    second.expect_error(4, "HOST_BUSY", "another supervisor");

    // A node that cannot start is retried, with its cause in the status, until it is repaired.
    let config = fs::read_to_string(removed.join("node.toml")).unwrap();
    fs::write(removed.join("node.toml"), format!("colour = 1\n{config}")).unwrap();
    fs::rename(&removed, &installed).unwrap();
    let get_gateway = || hosts.get_processes("a1").remove(&name).unwrap_or_default();
    wait_until("it has failed twice", || get_gateway()["failure_count"].as_u64() >= Some(2));
    assert!(get_gateway()["last_failure"].as_str().unwrap().contains("colour"));
    fs::write(installed.join("node.toml"), config).unwrap();
    let address = hosts.open_deployment().get_record(gateway).unwrap().record.address;
    let is_listening = || std::net::TcpStream::connect(&address).is_ok();
    wait_until("the gateway listens", is_listening);

    wait_until("the status has its process", || get_gateway()["pid"].is_i64());
    let killed = get_gateway()["pid"].as_i64().unwrap();
    kill_process(Pid::from_raw(killed as i32).unwrap(), Signal::KILL).unwrap();
    wait_until("it is restarted", || {
        get_gateway()["pid"].as_i64().is_some_and(|pid| pid != killed)
    });
    wait_until("the gateway listens again", is_listening);

    fs::rename(&installed, &removed).unwrap();
    wait_until("it is stopped", || get_gateway().is_null());
    assert!(!is_listening());
    assert_eq!(hosts.get_processes("a1"), initial_processes);
    assert!(hosts.get_path("a1/data/aggregator-replica-0/data").is_dir());
    assert!(!hosts.get_path("a1/bundle/nodes/aggregator-replica-0/data").exists());
    hosts.stop_host("a1");
}
