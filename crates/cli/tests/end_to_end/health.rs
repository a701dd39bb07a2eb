//! Status, readiness, logs and metrics while transfers do not settle.

use std::fs;
use std::time::Instant;

use buttonwood_client::generate_transfer_id;
use buttonwood_protocol::{ChainId, ClaimMode, GroupId, NodeId};
use rustix::process::{Pid, Signal, kill_process};

use crate::curl::{fetch_monitoring_path, sum_series};
use crate::harness::{Network, TIMEOUT, TOKEN, run, wait_until, withdraw_unchecked};
use crate::hosts::{HOSTS, Hosts, get_wallet};

const RELAYERS: [NodeId; 2] = [NodeId::Relayer(0), NodeId::Relayer(1)];
const GATEWAY: NodeId = NodeId::Gateway(0);
const AGE_SERIES: &str = "buttonwood_delivery_oldest_exit_age_seconds";

#[tokio::test]
async fn stopped_relayers_show_everywhere_but_exits_that_are_meant_to_wait_do_not() {
    let network = Network::start().await;
    let Network { cluster, client, alice, .. } = &network;
    let policy = format!("policy set --chain 1 --key alice.key --minimum {TOKEN}=5base");
    network.run(&policy).expect_json();
    cluster.kill_nodes(&RELAYERS).unwrap();
    let withdraw = |amount, claim_mode| {
        withdraw_unchecked(
            client,
            alice,
            ChainId(0),
            vec![network.build_output(amount, claim_mode)],
        )
    };
    withdraw(1, ClaimMode::Automatic).await;
    withdraw(5, ClaimMode::Manual).await;
    let claimed_position = withdraw(5, ClaimMode::Automatic).await.get_exits()[0].position;
    network.run(&format!("claim --source 0 --position {claimed_position}")).expect_json();
    let sent_at = Instant::now();
    let receipt = withdraw(5, ClaimMode::Automatic).await;
    let certified_at = Instant::now();

    let cause = format!("exit {} of chain 0 has waited", receipt.get_exits()[0].position);
    wait_until("the status names the exit", || network.run_text("status").stdout.contains(&cause));
    let status = network.run("status --check").expect_error(6, "UNHEALTHY", &cause);
    assert!(status["oldest_undelivered_exit_age_ms"].as_u64() > Some(12_000), "{status}");
    assert_eq!(status["chains"][1]["problems"][0]["kind"], "no_relayer");
    assert!(sum_series(cluster, &[GATEWAY], AGE_SERIES) > 12.0);
    let sequencer = cluster.find_leader(GroupId::Chain(ChainId(1)), TIMEOUT).await.unwrap();
    let readiness = fetch_monitoring_path(cluster, sequencer, "/readyz").unwrap();
    assert!(readiness.status == 503 && readiness.body.contains("no relayer"), "{readiness:?}");
    for (node, expected) in [(GATEWAY, "exits_undelivered"), (sequencer, "no relayer")] {
        let path = cluster.get_deployment().get_log_path(node);
        wait_until(expected, || fs::read_to_string(&path).unwrap().contains(expected));
    }

    let least_seconds = certified_at.elapsed().as_secs_f64();
    cluster.start_node(RELAYERS[0]).unwrap();
    client.wait_for_settlement(&receipt).await.unwrap();
    // Checkpoint time may differ from the client's by its slew and by one checkpoint's commit.
    let expected_seconds = 0.9 * least_seconds..1.1 * sent_at.elapsed().as_secs_f64();
    let nodes = Vec::from_iter(buttonwood_deployment::list_replicas(GroupId::Chain(ChainId(1))));
    let sum = |series| sum_series(cluster, &nodes, &format!("buttonwood_transfer_{series}"));
    assert_eq!(sum("settlement_seconds_count"), 1.0);
    for series in ["settlement_seconds_sum", r#"stage_seconds_sum{stage="delivery"}"#] {
        assert!(expected_seconds.contains(&sum(series)), "{series}: {}", sum(series));
    }
    wait_until("no exit is overdue", || network.run("status --check").exit_code == Some(0));
    assert_eq!(sum_series(cluster, &[GATEWAY], AGE_SERIES), 0.0);
}

#[tokio::test]
async fn held_exits_do_not_hide_a_later_undelivered_one() {
    let network = Network::start().await;
    let Network { cluster, client, alice, .. } = &network;
    let policy = format!("policy set --chain 1 --key alice.key --minimum {TOKEN}=5base");
    network.run(&policy).expect_json();
    cluster.kill_nodes(&RELAYERS).unwrap();
    let withdraw = |amount| {
        let outputs = vec![network.build_output(amount, ClaimMode::Automatic)];
        withdraw_unchecked(client, alice, ChainId(0), outputs)
    };
    // Surveys are a second apart, so one epoch in each would take longer than `TIMEOUT`.
    for _ in 0..2 * TIMEOUT.as_secs() {
        withdraw(1).await;
    }
    let cause = format!("exit {} of chain 0 has waited", withdraw(5).await.get_exits()[0].position);
    wait_until("the status names the exit", || network.run_text("status").stdout.contains(&cause));
}

#[tokio::test]
async fn settlement_time_includes_the_wait_at_the_source() {
    let network = Network::start_with_spec(|spec| {
        spec.settings.chain.min_epoch_interval_ms = 1_000;
    })
    .await;
    let Network { cluster, client, alice, .. } = &network;
    let mut receipts = Vec::new();
    // Each withdrawal follows the previous one's epoch, and so waits for most of an interval.
    for _ in 0..3 {
        let outputs = vec![network.build_output(1, ClaimMode::Automatic); 2];
        let withdrawal = client.withdraw(alice, ChainId(0), generate_transfer_id(), outputs);
        receipts.push(withdrawal.await.unwrap());
    }
    for receipt in &receipts {
        client.wait_for_settlement(receipt).await.unwrap();
    }
    let nodes = cluster.get_deployment().list_nodes();
    let sum = |series: &str| sum_series(cluster, &nodes, &format!("buttonwood_transfer_{series}"));
    let stages = [
        "source_commit",
        "source_certification",
        "delivery",
        "destination_commit",
        "destination_certification",
    ];
    let stages = stages.map(|stage| sum(&format!("stage_seconds_sum{{stage=\"{stage}\"}}")));
    assert_eq!(sum("settlement_seconds_count"), 6.0);
    assert!([0, 1, 3, 4].iter().all(|index| stages[*index] > 0.0), "{stages:?}");
    assert!((sum("settlement_seconds_sum") - stages.iter().sum::<f64>()).abs() < 1e-6);
}

fn signal_nodes(hosts: &Hosts, role: &str, signal: Signal) {
    let processes = HOSTS.iter().flat_map(|host| hosts.get_processes(host));
    for (_, process) in processes.filter(|(name, _)| name.starts_with(role)) {
        let pid = Pid::from_raw(process["pid"].as_i64().unwrap() as i32).unwrap();
        kill_process(pid, signal).unwrap();
    }
}

fn expect_deploy_checks_to_fail(hosts: &Hosts, cause: &str) {
    wait_until(&format!("deploy status reports {cause}"), || {
        let outcome = hosts.run("deploy status");
        outcome.exit_code == Some(4) && outcome.stdout.contains(cause)
    });
    let outcome = run(hosts.directory.path(), "deploy wait --json --timeout-seconds 1");
    outcome.expect_error(4, "NOT_READY", "nodes to catch up");
}

/// A stopped process accepts connections and never answers.
#[test]
fn deploy_checks_fail_while_a_pool_is_frozen() {
    let hosts = Hosts::start();
    for role in ["relayer", "checker", "gateway"] {
        hosts.run("deploy wait").expect_json();
        signal_nodes(&hosts, role, Signal::STOP);
        expect_deploy_checks_to_fail(&hosts, &format!("{role}-0"));
        signal_nodes(&hosts, role, Signal::CONT);
    }
}

#[test]
fn deploy_checks_fail_while_every_node_runs_but_a_sequencer_gets_no_certificate() {
    let hosts = Hosts::start();
    let unknown_key = get_wallet(9).get_key().get_public_key();
    let operator = "operator --deployment deployment";
    hosts
        .run(&format!("{operator} rotate-key chain-2 --public-key {unknown_key} --force"))
        .expect_json();
    expect_deploy_checks_to_fail(&hosts, "no certificate");
    // The replicas hand over in turn, so each of them is a healthy follower at some time.
    let outcome = run(hosts.directory.path(), "deploy wait --json --timeout-seconds 10");
    outcome.expect_error(4, "NOT_READY", "nodes to catch up");
    hosts.run(&format!("{operator} pause-chain 2")).expect_json();
    hosts.run("deploy wait").expect_json();
}

#[cfg(target_os = "linux")]
#[test]
fn deploy_status_measures_the_hosts_that_would_carry_a_lost_zone() {
    let hosts = Hosts::start();
    let mut report = serde_json::Value::Null;
    wait_until("every host has reported its load", || {
        let outcome = hosts.run("deploy status --topology topology.toml");
        report = serde_json::from_str(&outcome.stdout).unwrap();
        let losses = report["zone_losses"].as_array().unwrap();
        losses.iter().all(|loss| loss["is_load_carried"].is_boolean())
    });
    let losses = report["zone_losses"].as_array().unwrap();
    assert_eq!(losses.len(), 3, "{report}");
    for loss in losses {
        assert_eq!(loss["stops_settlement"], false, "{loss}");
        assert!((30..90).contains(&loss["max_busy_percent"].as_u64().unwrap()), "{loss}");
        let busy_percent = loss["its_busy_percent"].as_u64().unwrap();
        assert!(loss["is_load_carried"] == (busy_percent < 90) || busy_percent == 90, "{loss}");
    }
}
