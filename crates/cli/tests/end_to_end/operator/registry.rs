//! Pauses, quotas and checkers change on four hosts that carry transfers.

use std::fs;

use buttonwood_protocol::NodeId;

use super::list_problem_kinds;
use crate::harness::wait_until;
use crate::hosts::{Hosts, Load};

fn get_height(hosts: &Hosts, chain: usize) -> u64 {
    hosts.run_client("status").expect_json()["chains"][chain]["height"].as_u64().unwrap()
}

fn wait_for_epochs(hosts: &Hosts, chain: usize) {
    let height = get_height(hosts, chain);
    wait_until("the chain certifies more epochs", || get_height(hosts, chain) > height + 2);
}

fn pause_and_resume_chain(hosts: &Hosts) {
    hosts.run_operator("pause-chain 9").expect_error(3, "CHANGE_REFUSED", "chain 9 is not in");
    hosts.apply_change("pause-chain 1");
    let height = get_height(hosts, 1);
    wait_for_epochs(hosts, 3);
    let status = hosts.run_client("status --check").expect_json();
    assert_eq!(list_problem_kinds(&status, 1), ["paused"]);
    assert_eq!(status["chains"][1]["height"], height);
    hosts.apply_change("resume-chain 1");
    wait_for_epochs(hosts, 1);
}

fn lower_and_raise_quota(hosts: &Hosts) {
    let outcome = hosts.run_operator("set-quota 2 --exits-per-second 0");
    outcome.expect_error(3, "CHANGE_REFUSED", "at least 1");
    hosts.apply_change("set-quota 2 --exits-per-second 1 --burst-seconds 1");
    wait_until("the chain is at its quota", || {
        list_problem_kinds(&hosts.run_client("status").expect_json(), 2).contains(&"at_quota")
    });
    hosts.apply_change("set-quota 2 --exits-per-second 5000");
    let status = hosts.run_client("status").expect_json();
    assert_eq!(status["chains"][2]["quota_exits_per_second"], 5000);
}

/// Leaves the new checker as the only one.
fn replace_checkers(hosts: &Hosts) {
    let count = hosts.run_operator("registry").expect_json()["checkers"].as_array().unwrap().len();
    let add = format!("add-checker {count}");
    hosts.run_operator("add-checker 99").expect_error(3, "CHANGE_REFUSED", "the next checker id");
    hosts.run_operator(&add).expect_error(3, "CHANGE_REFUSED", "needs a host: one of a1, a2");
    hosts.install_checker(count, "b1");
    hosts.apply_change(&format!("{add} --host b1"));

    hosts.apply_change(&format!("set-threshold {}", count + 1));
    wait_for_epochs(hosts, 0);
    hosts.run_operator("remove-checker 0").expect_error(
        3,
        "CHANGE_REFUSED",
        "is not between 1 and",
    );
    hosts.apply_change("set-threshold 1");
    let host = hosts.open_deployment().get_host_name(NodeId::Checker(0)).unwrap().to_owned();
    fs::remove_dir_all(hosts.get_path(&format!("{host}/bundle/nodes/checker-0"))).unwrap();
    wait_until("checker 0 has stopped", || !hosts.get_processes(&host).contains_key("checker-0"));
    let outcome = hosts.run_operator(&format!("set-threshold {}", count + 1));
    outcome.expect_error(3, "CHANGE_REFUSED", "stalls every chain; checker-0: ");
    for checker in 1..count {
        hosts.apply_change(&format!("remove-checker {checker}"));
    }
    let outcome = hosts.run_operator(&format!("remove-checker {count}"));
    outcome.expect_error(3, "CHANGE_REFUSED", "with 0 working checkers");
    hosts.apply_change("remove-checker 0");
    let targets = hosts.get_path("deployment/operator/prometheus-targets.json");
    let targets = fs::read_to_string(targets).unwrap();
    assert!(!targets.contains("checker-0") && targets.contains(&format!("checker-{count}")));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn pauses_quotas_and_checkers_change_without_a_restart_or_a_failed_transfer() {
    let hosts = Hosts::start();
    let client = hosts.connect_client().await;
    let load = Load::start(&client);
    let mut process_ids = hosts.get_process_ids();
    pause_and_resume_chain(&hosts);
    lower_and_raise_quota(&hosts);
    replace_checkers(&hosts);
    (0..4).for_each(|chain| wait_for_epochs(&hosts, chain));
    wait_until("claims_per_second is above 0", || {
        hosts.run_client("status").expect_json()["claims_per_second"].as_f64().unwrap() > 0.0
    });
    load.stop_and_check_balances(&client).await;

    process_ids.remove("checker-0");
    let current_ids = hosts.get_process_ids();
    assert!(process_ids.iter().all(|(node, id)| current_ids[node] == *id));
}
