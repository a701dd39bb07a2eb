//! Repairs that follow an interrupted command, a rotation or another repair.

use std::fs;

use buttonwood_deployment::NodeConfig;
use buttonwood_protocol::{ChainId, GroupId, list_replicas};
use serde_json::Value;

use super::admission::install_admission;
use super::rotation::add_key;
use crate::harness::{run, wait_until};
use crate::hosts::{CHAIN_COUNT, HOSTS, Hosts, Load, get_wallet};

const REPLACE_B1: &str = "deploy replace-host b1 --name b2 --address 127.0.0.9";
/// Those of a1, b1 and c1.
const MEMBER_ADDRESSES: [&str; 3] = ["127.0.0.2", "127.0.0.3", "127.0.0.4"];

impl Hosts {
    /// Admits a chain whose replicas have unused ports of the block that this value has reserved.
    pub fn admit_member_at(&self, addresses: [&str; 3]) {
        let port = self.first_port;
        let replicas =
            addresses.map(|host| format!("--replica {host}:{},{host}:{}", port + 38, port + 39));
        let authority = get_wallet(3).get_address();
        self.run(&format!("member request --token-authority {authority} {}", replicas.join(" ")))
            .expect_json();
        self.run_operator("admit-chain member/request.toml --output-file admission.bin")
            .expect_json();
        install_admission(self, "admission.bin").expect_json();
    }

    pub fn start_new_host(&mut self, host: &'static str) {
        self.copy_bundle(host);
        self.start_host(host);
    }

    fn remove_learned_files(&self, host: &str) {
        for node in self.open_deployment().list_host_nodes(host).unwrap() {
            fs::remove_file(self.get_path(&format!("{host}/data/{node}/learned.bin"))).unwrap();
        }
    }

    async fn check_settlement(&self) {
        self.run("deploy wait").expect_json();
        let client = self.connect_client().await;
        Load::start(&client).stop_and_check_balances(&client).await;
    }
}

#[test]
fn replicas_of_a_hosted_member_are_checked_and_replaced_with_their_host() {
    let mut hosts = Hosts::start();
    hosts.admit_member_at(MEMBER_ADDRESSES);
    for (address, host) in MEMBER_ADDRESSES.into_iter().zip(HOSTS) {
        hosts
            .copy_files(&format!("member/hosts/at-{address}"), &format!("deployment/hosts/{host}"));
        hosts.update_bundle(host);
    }
    hosts.run("member init").expect_json();
    hosts.run("deploy wait").expect_json();
    let report: Value = serde_json::from_str(&hosts.run("deploy status").stdout).unwrap();
    assert_eq!(report["hosts"][0]["nodes"], hosts.get_processes("a1").len());

    hosts.kill_host("b1");
    hosts.run("deploy replace-host b1 --name b2 --address 127.0.0.3").expect_json();
    hosts.start_new_host("b2");
    hosts.run("deploy wait").expect_json();
    let backup = hosts.run("deploy backup --output-directory backup").expect_json();
    assert_eq!(backup["verified_chain_count"], CHAIN_COUNT + 1);
}

#[test]
fn an_older_copy_of_the_deployment_cannot_replace_a_host_again() {
    let mut hosts = Hosts::start();
    hosts.copy_files("deployment", "older-copy");
    hosts.kill_host("b1");
    hosts.run(REPLACE_B1).expect_json();
    hosts.start_new_host("b2");
    hosts.run("deploy wait").expect_json();
    hosts
        .run("deploy replace-host b1 --name b3 --address 127.0.0.10 --deployment older-copy")
        .expect_error(3, "CHANGE_REFUSED", "older or a second copy");
    assert!(!hosts.get_path("older-copy/hosts/b3").exists());
}

#[test]
fn an_older_copy_of_the_deployment_supersedes_a_replacement_that_is_dead() {
    for stopped_hosts in [&[][..], &["a1", "c1", "a2"]] {
        let mut hosts = Hosts::start();
        hosts.copy_files("deployment", "older-copy");
        hosts.kill_host("b1");
        hosts.run(REPLACE_B1).expect_json();
        hosts.start_new_host("b2");
        hosts.run("deploy wait").expect_json();
        hosts.kill_host("b2");
        stopped_hosts.iter().for_each(|host| hosts.stop_host(host));
        fs::remove_dir_all(hosts.get_path("deployment")).unwrap();
        fs::rename(hosts.get_path("older-copy"), hosts.get_path("deployment")).unwrap();
        hosts
            .run(
                "deploy replace-host b1 --name b3 --address 127.0.0.10 --listen-address 127.0.0.10",
            )
            .expect_json();
        stopped_hosts.iter().for_each(|host| hosts.start_host(host));
        hosts.start_new_host("b3");
        hosts.run("deploy wait").expect_json();
    }
}

#[test]
fn a_members_replica_outside_the_bundle_is_reported_until_it_is_replaced_too() {
    let mut hosts = Hosts::start();
    hosts.admit_member_at(MEMBER_ADDRESSES);
    for (address, host) in MEMBER_ADDRESSES.into_iter().zip(HOSTS) {
        hosts.copy_files(&format!("member/hosts/at-{address}"), &format!("{host}/bundle"));
    }
    hosts.run("member init").expect_json();
    hosts.kill_host("b1");
    assert_eq!(hosts.run(REPLACE_B1).expect_json()["stranded_replicas"][0], "chain-4-replica-1");
    hosts.start_new_host("b2");
    wait_until("only that replica is not ready", || {
        let outcome = run(hosts.directory.path(), "deploy wait --json --timeout-seconds 1");
        let report = outcome.expect_error(4, "NOT_READY", "nodes to catch up");
        report.to_string().contains("for 1 nodes to catch up: chain-4-replica-1")
    });
    assert!(hosts.run("deploy status").stdout.contains("member replace"));

    let record =
        hosts.open_deployment().get_record("chain-4-replica-1".parse().unwrap()).unwrap().record;
    let addresses = [record.address, record.public_address.unwrap()]
        .join(",")
        .replace("127.0.0.3", "127.0.0.9");
    hosts.run(&format!("member replace 1 --replica {addresses}")).expect_json();
    hosts
        .run_operator("replace-replica 4 member/request.toml --output-file admission.bin")
        .expect_json();
    install_admission(&hosts, "admission.bin").expect_json();
    hosts.copy_files("member/hosts/at-127.0.0.9", "b2/bundle");
    hosts.run("deploy wait").expect_json();

    let targets = fs::read_to_string(hosts.get_path("member/prometheus-targets.json")).unwrap();
    let targets: [Value; 3] = serde_json::from_str(&targets).unwrap();
    for target in targets {
        let address = target["targets"][0].as_str().unwrap();
        wait_until("the replica serves metrics", || std::net::TcpStream::connect(address).is_ok());
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn replacing_a_host_completes_an_interrupted_rotation_without_an_aggregator_leader() {
    let mut hosts = Hosts::start();
    hosts.copy_files("deployment", "interrupted");
    hosts.run_operator("rotate-key operator").expect_json();
    // The files as an interruption leaves them just after the aggregator has committed the rotation.
    fs::rename(hosts.get_path("deployment"), hosts.get_path("completed")).unwrap();
    fs::rename(hosts.get_path("interrupted"), hosts.get_path("deployment")).unwrap();
    for name in ["operator.key", "credential.key"] {
        let next = hosts.get_path(&format!("deployment/operator/next-{name}"));
        fs::copy(hosts.get_path(&format!("completed/operator/{name}")), next).unwrap();
    }
    hosts.kill_host("b1");
    hosts.stop_host("c1");
    hosts.start_host("c1");
    let report = hosts.run(REPLACE_B1).expect_json();
    assert_ne!(report["updated_node_count"], 0, "{report}");
    // As after an interruption of its last step.
    assert_eq!(hosts.run(REPLACE_B1).expect_json()["bundle"], report["bundle"]);
    hosts.start_new_host("b2");
    hosts.check_settlement().await;
    assert_eq!(hosts.run_operator("registry").expect_json()["registry_version"], 1);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_that_knows_no_address_of_the_aggregator_learns_them_from_other_nodes() {
    let mut hosts = Hosts::start();
    for (old, new, address) in [("a1", "a3", 11), ("b1", "b3", 12), ("c1", "c3", 13)] {
        hosts.kill_host(old);
        hosts
            .run(&format!("deploy replace-host {old} --name {new} --address 127.0.0.{address}"))
            .expect_json();
        hosts.start_new_host(new);
        hosts.run("deploy wait").expect_json();
    }
    hosts.run_operator("rotate-key operator").expect_json();
    hosts.stop_host("a2");
    hosts.remove_learned_files("a2");
    hosts.start_host("a2");
    hosts.check_settlement().await;
    wait_until("every node accepts the operator", || {
        hosts.run_operator("publish").expect_json()["unreached_node_count"] == 0
    });
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_replica_with_only_its_rotated_key_is_backed_up_restored_and_started() {
    let mut hosts = Hosts::start();
    let rotation = add_key(&hosts, "chain-0");
    HOSTS.into_iter().for_each(|host| hosts.update_bundle(host));
    hosts.run_operator(&rotation).expect_json();
    let node = list_replicas(GroupId::Chain(ChainId(0))).next().unwrap();
    let deployment = hosts.open_deployment();
    let host = HOSTS.into_iter().find(|host| deployment.get_host_name(node) == Some(host)).unwrap();
    let config = format!("{host}/bundle/nodes/{node}/node.toml");
    let text = fs::read_to_string(hosts.get_path(&config)).unwrap();
    fs::write(hosts.get_path(&config), text.replace("\"signing.key\", ", "")).unwrap();
    assert_eq!(NodeConfig::read(&hosts.get_path(&config)).unwrap().signing_key_files.len(), 1);

    hosts.run(&format!("backup --config {config} --output-file chain.backup")).expect_json();
    hosts.stop_host(host);
    fs::remove_dir_all(hosts.get_path(&format!("{host}/data/{node}"))).unwrap();
    for (option, cause) in [
        (String::new(), "pass --state-directory"),
        (format!(" --state-directory {host}/data"), "is a supervisor's directory"),
    ] {
        let outcome = hosts.run(&format!("restore chain.backup --config {config}{option}"));
        outcome.expect_error(2, "INVALID_ARGUMENT", cause);
    }
    hosts
        .run(&format!(
            "restore chain.backup --config {config} --state-directory {host}/data/{node}"
        ))
        .expect_json();
    hosts.start_host(host);
    hosts.check_settlement().await;
    assert_eq!(hosts.get_processes(host)[&node.to_string()]["failure_count"], 0);
}

#[test]
fn a_removed_checker_is_not_unreached_and_leaves_room_for_another() {
    let hosts = Hosts::start();
    for checker in [4, 5] {
        let add = format!("add-checker {checker} --host a1");
        hosts.install_checker(checker, "a1");
        hosts.run_operator(&add).expect_json();
        hosts.run_operator(&format!("remove-checker {checker}")).expect_json();
        for bundle in ["deployment/hosts/a1", "a1/bundle"] {
            fs::remove_dir_all(hosts.get_path(&format!("{bundle}/nodes/checker-{checker}")))
                .unwrap();
        }
        wait_until("it is stopped", || {
            !hosts.get_processes("a1").contains_key(&format!("checker-{checker}"))
        });
    }
    let report = hosts.run_operator("publish").expect_json();
    assert_eq!(report["unreached_node_count"], 0, "{report}");
}
