//! `deploy apply` and `deploy controller`, on hosts that carry transfers.

mod hosted_members;

use std::fs::{self, File};
use std::process::Child;
use std::time::Instant;

use buttonwood_deployment::layout::PREFERRED_LEADER_FILE;
use buttonwood_deployment::{Enrollment, LayoutVersion, NodeConfig};
use buttonwood_protocol::{ChainId, GroupId, NodeId, list_replicas};
use serde_json::{Value, json};

use crate::harness::{TIMEOUT, build_command, wait_until};
use crate::hosts::{CHAIN_COUNT, HOSTS, Hosts, Load, format_host};

pub const APPLY: &str = "deploy apply topology.toml";
pub const CONTROLLER: &str = "deploy controller --dead-host-seconds 5";

/// Dropping it kills the command.
pub struct Background(Child);

impl Drop for Background {
    fn drop(&mut self) {
        _ = (self.0.kill(), self.0.wait());
    }
}

impl Hosts {
    pub fn edit_topology(&self, edit: impl FnOnce(String) -> String) {
        let path = self.get_path("topology.toml");
        fs::write(&path, edit(fs::read_to_string(&path).unwrap())).unwrap();
    }

    pub fn add_controller_address(&self) {
        self.edit_topology(|text| {
            format!("controller_address = '127.0.0.1:{}'\n{text}", self.first_port)
        });
    }

    /// Returns once the command has printed `text` to `command.log`.
    pub fn run_until(&self, arguments: &str, text: &str) -> Background {
        let arguments = format!("{arguments} --timeout-seconds {}", TIMEOUT.as_secs());
        let log = File::create(self.get_path("command.log")).unwrap();
        let mut command = Background(
            build_command(self.directory.path(), &arguments).stderr(log).spawn().unwrap(),
        );
        self.wait_for_output(&mut command, text);
        command
    }

    fn wait_for_output(&self, command: &mut Background, text: &str) {
        self.wait_while_running(command, |log| log.contains(text));
    }

    /// `condition` gets the command's log. It must hold before the command exits.
    fn wait_while_running(&self, command: &mut Background, condition: impl Fn(&str) -> bool) {
        let started_at = Instant::now();
        wait_until("the command reaches a step", || {
            let status = command.0.try_wait().unwrap();
            let log = fs::read_to_string(self.get_path("command.log")).unwrap();
            let is_reached = condition(&log);
            assert!(is_reached || status.is_none() && started_at.elapsed() < TIMEOUT, "{log}");
            is_reached
        });
    }

    fn get_plan(&self) -> Value {
        self.run(&format!("{APPLY} --dry-run")).expect_json()
    }

    /// Also requires that nothing is left to do, and that each host has only its own nodes' keys and data.
    #[track_caller]
    fn apply_topology(&self) -> Value {
        let report = self.run(APPLY).expect_json();
        let expected = json!({
            "added_hosts": [], "removed_hosts": [], "moves": [], "removed_nodes": [], "restarted_node_count": 0,
        });
        assert_eq!(self.get_plan(), expected);
        self.open_deployment().list_hosts().iter().for_each(|host| self.wait_until_clean(host));
        report
    }

    fn list_directories(&self, path: &str) -> Vec<NodeId> {
        let entries = fs::read_dir(self.get_path(path)).unwrap();
        let mut nodes = Vec::from_iter(
            entries.filter_map(|entry| entry.unwrap().file_name().to_str()?.parse().ok()),
        );
        nodes.sort();
        nodes
    }

    fn wait_until_clean(&self, host: &str) {
        let expected = self.open_deployment().list_host_nodes(host).unwrap();
        for path in ["bundle/nodes", "data"].map(|name| format!("{host}/{name}")) {
            wait_until(&format!("{path} has only {expected:?}"), || {
                self.list_directories(&path) == expected
            });
        }
        assert!(!self.get_path(&format!("{host}/bundle/incoming")).exists());
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn hosts_are_added_drained_and_removed_through_interruptions_without_a_failed_transfer() {
    // As release 0.1.0 generated it, without a controller.
    let mut hosts = Hosts::start();
    let client = hosts.connect_client().await;
    let load = Load::start(&client);
    hosts.run(APPLY).expect_error(2, "INVALID_ARGUMENT", "controller_address");
    hosts.add_controller_address();
    let [b1, b2] =
        [("b1", 3), ("b2", 9)].map(|(name, index)| format_host(name, index, hosts.first_port));
    hosts.edit_topology(|text| text + &b2);
    let topology = fs::read_to_string(hosts.get_path("topology.toml")).unwrap();
    hosts.edit_topology(|text| text.replace(&format_host("c1", 4, hosts.first_port), ""));
    hosts.run(APPLY).expect_error(2, "ZONE_HOLDS_MAJORITY", "--accept-zone-majority");
    hosts.edit_topology(|_| topology);
    let plan = hosts.get_plan();
    assert!(
        plan["moves"]
            .as_array()
            .unwrap()
            .iter()
            .any(|step| step["from"] == "b1" && step["to"] == "b2"),
        "{plan}"
    );
    assert!(!hosts.get_path("deployment/hosts/b2").exists());

    let mut command = hosts.run_until(APPLY, "waiting for every host's supervisor");
    HOSTS.into_iter().for_each(|host| hosts.update_bundle(host));
    hosts.start_new_host("b2");
    hosts.wait_while_running(&mut command, |_| hosts.get_path("b2/bundle/incoming").exists());
    drop(command);
    hosts.apply_topology();

    hosts.edit_topology(|text| text.replace(&b1, &format!("{b1}roles = []\n")));
    let node_count = hosts.list_directories("deployment/hosts/b1/nodes").len();
    command = hosts.run_until(APPLY, "waiting for every host's supervisor");
    hosts.wait_while_running(&mut command, |_| {
        hosts.list_directories("deployment/hosts/b1/nodes").len() < node_count
    });
    drop(command);
    hosts.apply_topology();
    assert!(hosts.get_processes("b1").is_empty());

    // One host leaves empty, and the other dead.
    hosts.kill_host("a2");
    let a2 = format_host("a2", 5, hosts.first_port);
    hosts.edit_topology(|text| text.replace(&format!("{b1}roles = []\n"), "").replace(&a2, ""));
    hosts.apply_topology();
    assert_eq!(hosts.open_deployment().list_hosts(), ["a1", "b2", "c1"]);
    hosts.kill_host("c1");
    load.stop_and_check_balances(&client).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn pools_and_settings_change_without_a_failed_transfer() {
    let hosts = Hosts::start_with(Hosts::add_controller_address);
    let client = hosts.connect_client().await;
    let load = Load::start(&client);
    let original = fs::read_to_string(hosts.get_path("topology.toml")).unwrap();
    for (text, cause) in [
        (format!("quota.exits_per_second = 5\n{original}"), "set-quota"),
        (original.replace("127.0.0.3", "127.0.0.9"), "replace-host"),
    ] {
        hosts.edit_topology(|_| text);
        hosts.run(APPLY).expect_error(2, "INVALID_ARGUMENT", cause);
    }
    let read_epoch_sizes = || {
        let deployment = hosts.open_deployment();
        Vec::from_iter(deployment.list_nodes().into_iter().filter_map(|node| {
            let path = format!("{}/bundle/nodes/{node}/node.toml", deployment.get_host_name(node)?);
            Some(NodeConfig::read(&hosts.get_path(&path)).unwrap().chain?.max_epoch_bytes)
        }))
    };
    let (default_sizes, process_ids) = (read_epoch_sizes(), hosts.get_process_ids());

    let keys = "checker_count = 5\nrelayer_count = 4\nsettings.chain.max_epoch_bytes = 3000000\n";
    hosts.edit_topology(|_| {
        format!("{keys}{original}").replace("gateway_count = 4", "gateway_count = 5")
    });
    let report = hosts.apply_topology();
    assert_eq!(read_epoch_sizes(), [3_000_000; 3 * CHAIN_COUNT as usize]);
    for (node, process_id) in hosts.get_process_ids() {
        let is_restarted = process_ids.get(&node).is_some_and(|earlier| *earlier != process_id);
        assert_eq!(is_restarted, node.starts_with("chain"), "{node}");
    }
    hosts.run(&format!("status --url {}", report["gateways"][4].as_str().unwrap())).expect_json();
    assert_eq!(hosts.run_operator("registry").expect_json()["checkers"][4]["is_active"], true);

    let keys = "checker_count = 2\nrelayer_count = 1\n";
    hosts.edit_topology(|_| {
        format!("{keys}{original}").replace("gateway_count = 4", "gateway_count = 2")
    });
    let report = hosts.apply_topology();
    assert_eq!(
        (&report["removed_node_count"], report["gateways"].as_array().unwrap().len()),
        (&json!(9), 2)
    );
    assert_eq!(read_epoch_sizes(), default_sizes);
    assert_eq!(hosts.run_operator("publish").expect_json()["unreached_node_count"], 0);
    load.stop_and_check_balances(&client).await;
}

#[test]
fn an_object_store_and_a_new_credential_reach_the_running_replicas() {
    let hosts = Hosts::start_with(Hosts::add_controller_address);
    let write_credential = |group: &str, secret: &str| {
        let text = format!("access_key_id = '{group}'\nsecret_access_key = '{secret}'\n");
        fs::write(hosts.get_path(&format!("{group}.toml")), text).unwrap();
    };
    write_credential("aggregator", "first");
    (0..CHAIN_COUNT).for_each(|chain| write_credential(&format!("chain-{chain}"), "first"));
    // No history is old enough for a request.
    let silent_store = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let original = fs::read_to_string(hosts.get_path("topology.toml")).unwrap();
    let table = format!(
        "[object_store]\nendpoint = 'http://{}'\nregion = 'r'\nbucket = 'b'\nprefix = 'p'\ncredentials_directory = '.'\n",
        silent_store.local_addr().unwrap()
    );
    hosts.edit_topology(|text| format!("{text}\n{table}"));
    assert_eq!(hosts.get_plan()["restarted_node_count"], 3 * (CHAIN_COUNT + 1));
    hosts.apply_topology();
    write_credential("chain-1", "second");
    assert_eq!(hosts.get_plan()["restarted_node_count"], 3);
    hosts.apply_topology();
    hosts.edit_topology(|_| original);
    hosts.apply_topology();

    let deployment = hosts.open_deployment();
    for node in deployment.list_nodes() {
        let (Some(group), Some(host)) = (node.get_group(), deployment.get_host_name(node)) else {
            continue;
        };
        let directory = hosts.get_path(&format!("{host}/bundle/nodes/{node}"));
        let store = NodeConfig::read(&directory.join("node.toml")).unwrap().object_store.unwrap();
        assert_eq!(store.prefix, format!("p/{group}"));
        let credential = fs::read_to_string(directory.join(store.credential_file)).unwrap();
        assert_eq!(credential.contains("second"), group.to_string() == "chain-1", "{node}");
    }
}

fn check_member_is_hosted(hosts: &Hosts) {
    hosts.edit_topology(|text| format!("hosted_members = ['member']\n{text}"));
    assert_eq!(hosts.apply_topology()["moved_node_count"], 3);
    let mut replicas = list_replicas(GroupId::Chain(ChainId(CHAIN_COUNT)));
    assert!(replicas.all(|replica| hosts.open_deployment().get_host_name(replica).is_some()));
    wait_until("the chain is healthy", || {
        hosts.run_client(&format!("status --chain {CHAIN_COUNT} --check")).exit_code == Some(0)
    });
}

#[test]
fn an_admitted_chain_starts_on_the_operators_hosts() {
    let hosts = Hosts::start_with(Hosts::add_controller_address);
    hosts.admit_member_at(["127.0.0.21", "127.0.0.22", "127.0.0.23"]);
    check_member_is_hosted(&hosts);
}

#[test]
fn an_initialized_chain_without_a_certificate_is_not_started_on_empty_disks() {
    let mut hosts = Hosts::start_with(Hosts::add_controller_address);
    let addresses = ["127.0.0.21", "127.0.0.22", "127.0.0.23"];
    hosts.admit_member_at(addresses);
    hosts.run_operator(&format!("pause-chain {CHAIN_COUNT}")).expect_json();
    addresses.into_iter().for_each(|host| hosts.start_member_host(host));
    let mut initialization = hosts.run_until("member init", "");
    hosts
        .wait_while_running(&mut initialization, |_| hosts.get_path("member/initialized").exists());
    drop(initialization);
    addresses.into_iter().for_each(|host| hosts.kill_host(host));

    hosts.edit_topology(|text| format!("hosted_members = ['member']\n{text}"));
    drop(hosts.run_until(APPLY, &format!("waiting for the replicas of chain {CHAIN_COUNT}")));
    assert_eq!(hosts.get_plan()["moves"].as_array().unwrap().len(), 3);

    addresses.into_iter().for_each(|host| hosts.start_host(host));
    hosts.run_operator(&format!("resume-chain {CHAIN_COUNT}")).expect_json();
    assert_eq!(hosts.apply_topology()["moved_node_count"], 3);
}

#[test]
fn a_host_with_an_unknown_layout_version_can_be_removed() {
    let mut hosts = Hosts::start_with(Hosts::add_controller_address);
    hosts.kill_host("a2");
    let bundle = hosts.get_path("a2/bundle");
    let (network, enrollment) = Enrollment::read(&bundle).unwrap().unwrap();
    let version = LayoutVersion { number: 1_000, tag: 1 };
    Enrollment { version, ..enrollment }.write(&bundle, network).unwrap();
    hosts.start_host("a2");
    hosts.run(APPLY).expect_error(3, "CHANGE_REFUSED", "host a2 has layout version 1000");
    hosts.edit_topology(|text| {
        let tables = text.split("[[hosts]]").filter(|table| !table.contains("'a2'"));
        Vec::from_iter(tables).join("[[hosts]]")
    });
    hosts.apply_topology();
    assert_eq!(hosts.open_deployment().list_hosts(), ["a1", "b1", "c1"]);
}

#[test]
fn an_older_controller_changes_nothing_after_the_bundles_are_copied_again() {
    let hosts = Hosts::start_with(Hosts::add_controller_address);
    let a2 = format_host("a2", 5, hosts.first_port);
    hosts.edit_topology(|text| text.replace(&a2, &format!("{a2}roles = []\n")));
    hosts.apply_topology();
    assert!(hosts.list_directories("a2/data").is_empty());
    hosts.copy_files("deployment", "older-copy");
    fs::create_dir_all(hosts.get_path("older-copy/hosts/a2/nodes")).unwrap();
    hosts.edit_topology(|text| text.replace("roles = []\n", ""));
    hosts.apply_topology();
    let nodes = hosts.list_directories("a2/data");
    assert!(nodes.iter().any(|node| node.get_group().is_some()), "{nodes:?}");

    HOSTS.into_iter().for_each(|host| hosts.update_bundle(host));
    let command = format!("{CONTROLLER} --deployment older-copy");
    drop(hosts.run_until(&command, "older or a second copy"));

    // As in the bundles of release 0.2.0. Only the replicas' data now shows that the layout is old.
    for bundle in HOSTS.map(|host| hosts.get_path(&format!("{host}/bundle"))) {
        Enrollment::write_version(&bundle, LayoutVersion::default()).unwrap();
    }
    let mut controller = hosts.run_until(&command, "serving the bundles");
    hosts.wait_while_running(&mut controller, |_| {
        assert_eq!(hosts.list_directories("a2/bundle/nodes"), nodes);
        let log = fs::read_to_string(hosts.get_path("a2/supervisor.log")).unwrap();
        log.contains("whose data is on this host")
    });
    drop(controller);
    assert_eq!(hosts.list_directories("a2/data"), nodes);
    hosts.run("deploy wait").expect_json();
}

#[test]
fn a_members_running_chain_moves_to_the_operators_hosts_while_a_controller_runs() {
    let mut hosts = Hosts::start_with(Hosts::add_controller_address);
    let mut controller = hosts.run_until(CONTROLLER, "serving the bundles");
    let addresses = ["127.0.0.21", "127.0.0.22", "127.0.0.23"];
    hosts.admit_member_at(addresses);
    addresses.into_iter().for_each(|host| hosts.start_member_host(host));
    hosts.run("member init").expect_json();
    check_member_is_hosted(&hosts);
    assert!(controller.0.try_wait().unwrap().is_none());
}

#[test]
fn a_wait_that_starts_before_a_rebuild_follows_the_nodes_to_their_new_hosts() {
    let mut hosts = Hosts::start_with(Hosts::add_controller_address);
    let _controller = hosts.run_until(CONTROLLER, "serving the bundles");
    hosts.kill_host("b1");
    hosts.run("deploy wait").expect_json();
    assert!(hosts.list_directories("deployment/hosts/b1/nodes").is_empty());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_controller_rebuilds_a_dead_host_without_the_operators_key_and_a_second_can_die() {
    let mut hosts = Hosts::start_with(Hosts::add_controller_address);
    let client = hosts.connect_client().await;
    let load = Load::start(&client);
    hosts.run_operator("rotate-key operator").expect_json();
    fs::remove_file(hosts.get_path("deployment/operator/operator.key")).unwrap();
    let mut controller = hosts.run_until(CONTROLLER, "serving the bundles");
    hosts.copy_files("deployment", "older-copy");
    hosts.kill_host("b1");
    hosts.wait_for_output(&mut controller, "rebuilding");
    drop(controller);
    controller = hosts.run_until(CONTROLLER, "serving the bundles");
    wait_until("b1 has no node", || hosts.list_directories("deployment/hosts/b1/nodes").is_empty());

    // The dead host returns with its disks, and later gives them up.
    hosts.start_host("b1");
    hosts.wait_until_clean("b1");
    hosts.run("deploy wait").expect_json();
    drop(controller);
    let nodes = hosts.list_directories("a1/bundle/nodes");
    hosts.run(&format!("{CONTROLLER} --deployment older-copy")).expect_error(
        3,
        "CHANGE_REFUSED",
        "older or a second copy",
    );
    assert_eq!(hosts.list_directories("a1/bundle/nodes"), nodes);
    hosts.kill_host("c1");
    load.stop_and_check_balances(&client).await;
}

#[test]
fn the_controller_leaves_a_group_alone_while_a_second_replica_is_down() {
    let mut hosts = Hosts::start_with(Hosts::add_controller_address);
    let records = hosts.open_deployment().list_records();
    // With two hosts in zone a, these two have a replica of every group.
    ["b1", "c1"].into_iter().for_each(|host| hosts.kill_host(host));
    let mut controller = hosts.run_until(CONTROLLER, "another replica of its group is down");
    hosts.wait_for_output(&mut controller, "does not reach a majority");
    assert_eq!(hosts.open_deployment().list_records(), records);
    drop(controller);

    // A replaced host follows the controller as well.
    hosts.start_host("c1");
    hosts
        .run("deploy replace-host b1 --name b2 --address 127.0.0.9 --listen-address 127.0.0.9")
        .expect_json();
    hosts.start_new_host("b2");
    hosts.edit_topology(|text| text.replace("'b1'", "'b2'").replace("127.0.0.3", "127.0.0.9"));
    hosts.apply_topology();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_controller_moves_sequencers_off_an_overloaded_host_without_a_restart() {
    // b1 has a replica of every chain, so its share of the CPU time exceeds its share of the cores.
    let hosts = Hosts::start_with(|hosts| {
        hosts.add_controller_address();
        hosts.edit_topology(|text| {
            text.replace("zone = 'b'", "zone = 'b'\ncores = 1")
                .replace("zone = 'a'", "zone = 'a'\ncores = 16")
                .replace("zone = 'c'", "zone = 'c'\ncores = 16")
        });
    });
    let client = hosts.connect_client().await;
    let load = Load::start(&client);
    let (deployment, process_ids) = (hosts.open_deployment(), hosts.get_process_ids());
    for node in deployment.list_host_nodes("b1").unwrap() {
        let NodeId::Replica { group: group @ GroupId::Chain(_), index } = node else { continue };
        for replica in list_replicas(group) {
            let path = deployment.get_node_directory(replica).join(PREFERRED_LEADER_FILE);
            fs::write(path, index.to_string()).unwrap();
        }
    }
    // In the order a1, a2, b1, c1.
    let count_sequencers = || hosts.count_sequencers()[2];
    let controller = hosts.run_until("deploy controller --busy-host-percent 1000", "serving");
    wait_until("b1 has every sequencer", || count_sequencers() == u64::from(CHAIN_COUNT));
    drop(controller);

    let controller = hosts.run_until("deploy controller --busy-host-percent 0", "from host b1");
    wait_until("b1 has no sequencer", || count_sequencers() == 0);
    drop(controller);
    assert_eq!(hosts.get_process_ids(), process_ids);
    load.stop_and_check_balances(&client).await;
}

#[test]
fn a_new_gateway_does_not_get_the_tls_key_of_another() {
    let hosts = Hosts::start_with(Hosts::add_controller_address);
    let (deployment, peer) = (hosts.open_deployment(), NodeId::Gateway(0));
    let identity = rcgen::generate_simple_self_signed(["localhost".to_owned()]).unwrap();
    let directory = deployment.get_node_directory(peer);
    fs::write(directory.join("tls.pem"), identity.cert.pem()).unwrap();
    fs::write(directory.join("tls.key"), identity.signing_key.serialize_pem()).unwrap();
    let add_certificate = |config: &mut NodeConfig| {
        let gateway = config.gateway.get_or_insert_default();
        gateway.tls_certificate_file = Some("tls.pem".into());
        gateway.tls_key_file = Some("tls.key".into());
    };
    deployment.edit_config(peer, add_certificate).unwrap();

    hosts.edit_topology(|text| text.replace("gateway_count = 4", "gateway_count = 5"));
    hosts.apply_topology();
    let directory = hosts.open_deployment().get_node_directory(NodeId::Gateway(4));
    assert!(!directory.join("tls.key").exists());
    let gateway = NodeConfig::read(&directory.join("node.toml")).unwrap().gateway.unwrap();
    assert_eq!((gateway.tls_key_file, gateway.self_signed_tls), (None, Some(true)));
}

#[test]
fn a_removed_checker_stops_although_its_directory_has_left_the_bundle() {
    let hosts = Hosts::start_with(Hosts::add_controller_address);
    hosts.run_operator("remove-checker 0").expect_json();
    fs::remove_dir_all(hosts.open_deployment().get_node_directory(NodeId::Checker(0))).unwrap();
    assert_eq!(hosts.get_plan()["removed_nodes"], json!(["checker-0"]));
    hosts.apply_topology();
}

#[test]
fn no_key_is_added_while_a_topology_is_applied() {
    let hosts = Hosts::start_with(Hosts::add_controller_address);
    hosts.edit_topology(|text| text + &format_host("b2", 9, hosts.first_port));
    let _command = hosts.run_until(APPLY, "waiting for every host's supervisor");
    let outcome = hosts.run("add-key chain-0 --key-file next.key --deployment deployment");
    outcome.expect_error(4, "OPERATOR_BUSY", "");
}

#[test]
fn a_members_replicas_on_the_operators_hosts_stay_there() {
    let hosts = Hosts::start_with(Hosts::add_controller_address);
    let (addresses, names) = (["127.0.0.4", "127.0.0.2", "127.0.0.3"], ["c1", "a1", "b1"]);
    hosts.admit_member_at(addresses);
    for (address, host) in addresses.into_iter().zip(names) {
        hosts.copy_files(&format!("member/hosts/at-{address}"), &format!("{host}/bundle"));
    }
    hosts.run("member init").expect_json();
    check_member_is_hosted(&hosts);
    for (replica, expected) in list_replicas(GroupId::Chain(ChainId(CHAIN_COUNT))).zip(names) {
        assert_eq!(hosts.open_deployment().get_host_name(replica), Some(expected));
    }
}
