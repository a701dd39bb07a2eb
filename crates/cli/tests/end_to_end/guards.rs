//! Commands refuse a mistake before it has a lasting effect, and name its cause.

use buttonwood_deployment::list_replicas;
use buttonwood_protocol::{ChainId, GroupId, NodeId};

use crate::harness::{Network, run, wait_until};
use crate::wallets::start_usd_network;

pub fn kill_group(network: &Network, group: GroupId) {
    network.cluster.kill_nodes(&Vec::from_iter(list_replicas(group))).unwrap();
}

#[tokio::test]
async fn a_transfer_that_its_destination_would_refuse_debits_nothing() {
    let network = start_usd_network().await;
    let bob = network.bob.get_address();
    let set_policy = |change: &str| {
        network.run(&format!("policy set --chain 1 --key alice.key {change}")).expect_json();
    };
    let transfer = format!("transfer --key alice.key --chain 0 --destination 1 --to {bob} --token");
    let payment = format!("{transfer} USD --amount 1");
    let repeatable = format!("{payment} --id 550e8400-e29b-41d4-a716-446655440000");
    let first_report = network.run(&repeatable).expect_json();
    assert_eq!(first_report["transfer_id"], "550e8400e29b41d4a716446655440000");

    set_policy("--block 0");
    network.run(&payment).expect_error(3, "REFUSED_BY_POLICY", "blocks source chain 0");
    set_policy("--unblock 0 --refuse USD");
    let new_id = format!("{payment} --id {}", "1".repeat(32));
    network.run(&payment).expect_error(3, "REFUSED_BY_POLICY", "token USD; this run sent nothing");
    network.run(&new_id).expect_error(4, "REFUSED_BY_POLICY", "execute; this run sent nothing");
    assert_eq!(network.run(&repeatable).expect_json(), first_report);
    network.check_balances(100, 100).await;

    // The policy decides, not the listing.
    network.run("token create --key alice.key --chain 0 --index 1 --amount 9base").expect_json();
    let unlisted = format!("{transfer} 0:1 --amount 1base");
    set_policy("--accept 0:1");
    assert_eq!(network.run(&unlisted).expect_json()["stage"], "settled");

    // A destination that is down may have any policy.
    kill_group(&network, GroupId::Chain(ChainId(1)));
    network.run(&payment).expect_error(4, "UNAVAILABLE", "is unknown; this run sent nothing");
    for command in [format!("{payment} --manual"), format!("{repeatable} --no-wait")] {
        assert_eq!(network.run(&command).expect_json()["stage"], "exit_certified");
    }
}

#[tokio::test]
async fn errors_name_amounts_missing_tokens_pauses_and_outages() {
    let network = start_usd_network().await;
    let bob = network.bob.get_address();
    let payment = format!("transfer --key bob.key --chain 0 --to {bob} --token USD --amount 12.5");
    let cause = "holds 0 USD of token 0:0, less than the 12.5 USD required";
    network.run(&payment).expect_error(3, "INSUFFICIENT_BALANCE", cause);
    let mint = "token mint --key alice.key --chain 0 --index 0 --amount 0.5";
    network.run(mint).expect_error(3, "SUPPLY_CAP_EXCEEDED", "issuing 0.5 USD on top of");

    let run_operator = |command: &str| network.run(&format!("operator --deployment . {command}"));
    network.run("token create --key alice.key --chain 0 --index 5 --amount 9base").expect_json();
    for token in ["0:4", "0:6", "1:0"] {
        let outcome = run_operator(&format!("list-token {token} --symbol NEW --decimals 0"));
        outcome.expect_error(3, "CHANGE_REFUSED", &format!("has not created token {token}"));
    }
    run_operator("list-token 0:5 --symbol NEW --decimals 0").expect_json();
    run_operator("list-token 0:6 --symbol LATER --decimals 0 --force").expect_json();

    run_operator("pause-chain 1").expect_json();
    let payment =
        format!("transfer --key alice.key --chain 0 --output 1,{bob},USD,1 --no-wait --json");
    let outcome = network.run_text(&payment);
    assert!(outcome.stderr.contains("chain 1 is paused"), "{outcome:?}");
    outcome.expect_json();
    wait_until("the aggregator has refused the paused chain", || {
        network.run_text("status --chain 1 --json").stdout.contains("paused in the registry")
    });
    // No replica is left to submit again, which would also clear the refusal.
    kill_group(&network, GroupId::Chain(ChainId(1)));
    run_operator("resume-chain 1").expect_json();
    let status = network.run_text("status").expect_text();
    assert!(!status.contains("refused"), "{status}");

    let url = network.get_url().replace("http:", "https:");
    let outcome =
        run(network.directory.path(), &format!("status --json --timeout-seconds 5 --url {url}"));
    let report = outcome.expect_error(4, "UNAVAILABLE", "does not serve TLS");
    assert!(report["error"]["message"].as_str().unwrap().contains(&url), "{report}");

    let replicas = [1, 2].map(|index| NodeId::Replica { group: GroupId::Aggregator, index });
    network.cluster.kill_nodes(&replicas).unwrap();
    let urls = network.cluster.get_deployment().list_gateway_urls().join(",");
    network.cluster.kill_node(NodeId::Gateway(1)).unwrap();
    let outcome = run(network.directory.path(), &format!("status --json --url {urls}"));
    outcome.expect_error(4, "AGGREGATOR_UNAVAILABLE", "Cause: the aggregator");
}

#[tokio::test]
async fn client_commands_use_the_deployment_and_keep_a_tls_key() {
    let network = Network::start().await;
    let directory = network.directory.path();
    let run_client =
        |arguments: &str| run(directory, &format!("{arguments} --json --deployment ."));
    assert_eq!(run_client("policy show --chain 1").expect_json()["chain"], 1);
    run_client("status --devnet other").expect_error(2, "INVALID_ARGUMENT", "are both set");

    std::fs::write(directory.join("key.pem"), "-----BEGIN EC PRIVATE KEY-----\n").unwrap();
    let outcome = run_client("witness --chain 0 --height 1 --output-file key.pem");
    outcome.expect_error(2, "DATA_EXISTS", "a secret key");

    let combined = format!("{}\n-----BEGIN PRIVATE KEY-----\n", "certificate".repeat(500));
    std::fs::write(directory.join("combined.pem"), combined).unwrap();
    let outcome = run_client("witness --chain 0 --height 1 --output-file combined.pem");
    outcome.expect_error(2, "DATA_EXISTS", "a secret key");

    std::fs::create_dir_all(directory.join("hosts/a1/nodes")).unwrap();
    let outcome = run(directory, "devnet up --json --devnet .");
    outcome.expect_error(2, "DEVNET_MISMATCH", "not a devnet");
}

#[tokio::test]
async fn an_output_file_replaces_no_file_of_a_network_backup() {
    let network = Network::start().await;
    network.run("deploy backup --output-directory backup --deployment .").expect_json();
    let write_witness = |name: &str| {
        network.run(&format!("witness --chain 0 --height 1 --output-file backup/{name}"))
    };
    for name in ["manifest.bin", "chain-0-genesis.bin"] {
        write_witness(name).expect_error(2, "DATA_EXISTS", "a backup");
    }
    (0..2).for_each(|_| drop(write_witness("witness.bin").expect_json()));
}
