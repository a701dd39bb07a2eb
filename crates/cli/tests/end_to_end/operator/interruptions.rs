//! With one host dead, each operator command is killed again and again, and then completes.

use std::fs;
use std::time::SystemTime;

use serde_json::Value;

use super::placement::CONTROLLER;
use crate::harness::wait_until;
use crate::hosts::{HOSTS, Hosts, Load, get_wallet};
use crate::kills::{kill_repeatedly, run_with_kills};

const DEAD_HOST: &str = "b1";

impl Hosts {
    #[track_caller]
    fn run_with_kills(&self, arguments: &str) -> Value {
        run_with_kills(self.directory.path(), arguments)
    }

    fn get_registry_version(&self) -> u64 {
        self.run_operator("registry").expect_json()["registry_version"].as_u64().unwrap()
    }

    #[track_caller]
    fn apply_change_with_kills(&self, arguments: &str) {
        let expected = self.get_registry_version() + 1;
        let report = self.run_with_kills(&format!("operator --deployment deployment {arguments}"));
        assert_eq!(report["registry_version"], expected, "{arguments}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn killed_commands_complete_when_they_are_repeated_beside_a_dead_host() {
    let mut hosts = Hosts::start();
    let client = hosts.connect_client().await;
    let load = Load::start(&client);
    hosts.run("deploy wait").expect_json();
    hosts.kill_host(DEAD_HOST);

    for change in ["pause-chain 1", "resume-chain 1", "set-quota 2 --exits-per-second 5000"] {
        hosts.apply_change_with_kills(change);
    }
    for change in ["set-threshold 2", "set-threshold 1", "remove-checker 0"] {
        hosts.apply_change_with_kills(change);
    }
    hosts.apply_change_with_kills("list-token 0:6 --symbol NEW --decimals 0 --force");
    let now = humantime::format_rfc3339_seconds(SystemTime::now());
    hosts.run_with_kills(&format!("operator --deployment deployment set-time {now}"));

    // This command ends only once the checker runs, for which its host needs the new bundle.
    let (directory, add) = (hosts.directory.path(), "add-checker 4 --host a1");
    let command = format!("operator --deployment deployment {add}");
    assert_eq!(kill_repeatedly(directory, &command, || false), None);
    hosts.install_checker(4, "a1");
    hosts.apply_change_with_kills(add);

    // The directory gets its name last, and is never overwritten.
    let (back_up, has_backup) =
        ("deploy backup --output-directory backup", || hosts.get_path("backup").exists());
    kill_repeatedly(directory, back_up, has_backup);
    if !has_backup() {
        hosts.run(back_up).expect_json();
    }
    hosts
        .run(&format!("deploy verify-backup backup --network {}", client.get_network_id()))
        .expect_json();
    let authority = get_wallet(3).get_address();
    let replicas = [20, 21, 22].map(|index| {
        let [node_port, public_port] = [0, 1].map(|offset| hosts.first_port + offset);
        format!("--replica 127.0.0.{index}:{node_port},127.0.0.{index}:{public_port}")
    });
    hosts
        .run(&format!("member request --token-authority {authority} {}", replicas.join(" ")))
        .expect_json();
    hosts.apply_change_with_kills("admit-chain member/request.toml --output-file admission.bin");
    hosts.run_with_kills("operator --deployment deployment close-chain 4");

    for holder in ["chain-0", "aggregator"] {
        let report = hosts.run_with_kills(&format!(
            "add-key {holder} --key-file {holder}.key --deployment deployment"
        ));
        HOSTS.into_iter().for_each(|host| hosts.update_bundle(host));
        let key = report["public_key"].as_str().unwrap();
        hosts.apply_change_with_kills(&format!("rotate-key {holder} --public-key {key} --force"));
    }
    // A repeat after the last step is another rotation, so the number of versions is not fixed.
    let old_key = hosts.run_operator("registry").expect_json()["operator_key"].take();
    let report = hosts.run_with_kills("operator --deployment deployment rotate-key operator");
    assert!(old_key.is_string() && report["public_key"] != old_key, "{report}");

    hosts.run_with_kills(
        "deploy replace-host b1 --name b2 --address 127.0.0.9 --listen-address 127.0.0.9",
    );
    hosts.start_new_host("b2");
    for host in HOSTS.into_iter().filter(|host| *host != DEAD_HOST).chain(["b2"]) {
        hosts.run(&format!("deploy wait --host {host}")).expect_json();
    }
    load.stop_and_check_balances(&client).await;
}

/// A failed switch restarts the old replica in the same way.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_replica_that_a_layout_restarts_rejoins_beside_a_dead_peer() {
    let mut hosts = Hosts::start_with(Hosts::add_controller_address);
    let _controller = hosts.run_until(CONTROLLER, "serving the bundles");
    hosts.run("deploy wait").expect_json();
    hosts.kill_host("c1");
    let (deployment, replica) = (hosts.open_deployment(), "aggregator-replica-1");
    let get_process_id = || hosts.get_processes("b1").get(replica)?["pid"].as_u64();
    let first_process_id = get_process_id().unwrap();
    let directory = deployment.get_node_directory(replica.parse().unwrap());
    fs::write(directory.join(buttonwood_deployment::layout::GENERATION_FILE), "1\n").unwrap();
    wait_until("the replica restarts", || {
        get_process_id().is_some_and(|id| id != first_process_id)
    });
    let client = hosts.connect_client().await;
    Load::start(&client).stop_and_check_balances(&client).await;
}
