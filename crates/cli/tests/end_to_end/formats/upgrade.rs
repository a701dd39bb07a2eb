//! Starts this build on the files of each release's killed network.

use std::fs;
use std::path::Path;
use std::time::Duration;

use buttonwood_client::{Client, ClientSettings, ErrorCode, Wallet};
use buttonwood_deployment::{
    ClusterOptions, Deployment, LocalCluster, LoopbackPorts, PortRange, list_replicas,
    read_key_file,
};
use buttonwood_protocol::{ChainId, GroupId, NodeId, decode, encode};
use serde_json::Value;
use tempfile::TempDir;

use super::recording::{ARCHIVE_FILE, EXPECTED_FILE, NETWORK_BACKUP, OPERATOR, run_tar};
use super::{get_repository_root, list_releases};
use crate::harness::{EXECUTABLE, Network, TIMEOUT, TOKEN, run, wait_until};

pub fn unpack_network(release: &Path) -> (TempDir, Deployment, LoopbackPorts) {
    unpack_deployment(&release.join(ARCHIVE_FILE))
}

/// Unpacks `archive`, and moves each node to free ports as an operator would: with a new record.
pub fn unpack_deployment(archive: &Path) -> (TempDir, Deployment, LoopbackPorts) {
    let directory = tempfile::tempdir().unwrap();
    run_tar(&["-xJp", "--touch"], archive, directory.path());
    let deployment = Deployment::open(directory.path()).unwrap();
    let mut ports = LoopbackPorts::new(PortRange::Temporary);
    for node in deployment.list_nodes() {
        let addresses = ports.allocate_node_addresses(node).unwrap();
        deployment.issue_replacement(node, Some(addresses)).unwrap();
    }
    (directory, deployment, ports)
}

/// `actual` may have more fields than `expected`, but no other difference.
fn check_output(expected: &Value, actual: &Value, path: &str) {
    match (expected, actual) {
        (Value::Object(fields), Value::Object(actual)) => {
            for (name, expected) in fields {
                let path = format!("{path}.{name}");
                check_output(expected, actual.get(name).expect(&path), &path);
            }
        }
        (Value::Array(items), Value::Array(actual)) if items.len() == actual.len() => {
            for (index, (expected, actual)) in items.iter().zip(actual).enumerate() {
                check_output(expected, actual, &format!("{path}[{index}]"));
            }
        }
        // A history's token now ends with an anchor.
        (Value::String(token), Value::String(actual))
            if path.starts_with("`history") && path.ends_with("page_token") =>
        {
            assert!(actual.starts_with(token), "{path}: {actual} does not start with {token}");
        }
        _ => assert_eq!(actual, expected, "{path}"),
    }
}

/// Repeats the release's transfers, claims, payout and queries, which must change nothing.
async fn check_recorded_answers(network: &Network, expected: &Value) {
    let [operation, receipt, credit] =
        [0, 1, 2].map(|index| hex::decode(expected["receipts"][index].as_str().unwrap()).unwrap());
    let repeated = network.client.submit(decode(&operation).unwrap()).await.unwrap();
    let credits = network.client.wait_for_settlement(&repeated).await.unwrap();
    assert_eq!(hex::encode(encode(&repeated)), hex::encode(receipt));
    assert_eq!(hex::encode(encode(&credits[0])), hex::encode(credit));
    for recorded in expected["outputs"].as_array().unwrap() {
        let command = recorded["command"].as_str().unwrap();
        let output = network.run(command).expect_json();
        check_output(&recorded["output"], &output, &format!("`{command}`"));
        if command.starts_with("history") {
            check_recorded_tokens(network, command, &recorded["output"], &output);
        }
    }
}

/// The release's tokens must give the same pages as this build's.
fn check_recorded_tokens(network: &Network, command: &str, recorded: &Value, output: &Value) {
    let run_after = |token: &str| network.run(&format!("{command} --page-token {token}"));
    for pointer in ["/next_page_token", "/entries/0/page_token"] {
        if let Some(Value::String(token)) = recorded.pointer(pointer) {
            let expected = run_after(output.pointer(pointer).unwrap().as_str().unwrap());
            assert_eq!(run_after(token).expect_json(), expected.expect_json(), "`{command}`");
        }
    }
    // The release's network has a retired key, so it may have been recovered.
    if command.contains("--oldest-first") {
        run_after("0000000000000001").expect_error(3, "NOT_FOUND", "recovery");
    }
}

/// The wallet can pay by now, so only the stored refusal keeps the operation from executing.
async fn check_recorded_refusal(network: &Network, expected: &Value) {
    let operation = hex::decode(expected["refused_operation"].as_str().unwrap()).unwrap();
    let error = network.client.submit(decode(&operation).unwrap()).await.unwrap_err();
    assert_eq!(error.code, ErrorCode::InsufficientBalance);
}

fn claim_old_exits(network: &Network) {
    let list_unclaimed = || {
        let command = format!("unclaimed --chain 1 {}", network.bob.get_address());
        network.run(&command).expect_json()["transfers"].as_array().unwrap().clone()
    };
    for transfer in list_unclaimed() {
        let position = transfer["position"].as_str().unwrap();
        network.run(&format!("claim --source 0 --position {position}")).expect_json();
    }
    assert_eq!(list_unclaimed(), [Value::Null; 0]);
}

/// Sends 3 base units from Alice to the encrypted key on chain 1, and from there to Bob.
fn settle_new_transfers(network: &Network) {
    let address = network.run("address encrypted.key").expect_json()["address"].take();
    let (address, bob) = (address.as_str().unwrap(), network.bob.get_address());
    let transfer = format!("transfer --token {TOKEN} --amount 3base");
    for options in [
        format!("--key alice.key --chain 0 --destination 1 --to {address}"),
        format!("--key encrypted.key --passphrase-file passphrase --chain 1 --to {bob}"),
    ] {
        network.run(&format!("{transfer} {options}")).expect_json();
    }
}

fn check_audits(network: &Network) {
    let network_id = network.client.get_network_id();
    network.run("export --all-chains --output-directory whole").expect_json();
    network.run("export --all-chains --output-directory later --state audit-state").expect_json();
    let reports = ["whole", "exports later", "later --state audit-state"].map(|inputs| {
        let report =
            network.run(&format!("reconcile {inputs} --network {network_id}")).expect_json();
        assert_eq!(report["result"], "balanced", "{inputs}: {report}");
        report["supply"].clone()
    });
    assert_eq!(reports[0].as_array().unwrap().len(), 3, "{}", reports[0]);
    assert_eq!([&reports[1], &reports[2]], [&reports[0]; 2]);
}

fn wait_until_migrated(deployment: &Deployment, chain: ChainId) {
    wait_until("the chain's history is in compact form", || {
        list_replicas(GroupId::Chain(chain)).any(|node| {
            let log = fs::read_to_string(deployment.get_log_path(node)).unwrap();
            log.contains("the old history is migrated")
        })
    });
}

/// Leaves no replica of chain 1 with a record that its migration has discarded.
async fn restore_from_new_backup(network: &Network) {
    let (cluster, group) = (&network.cluster, GroupId::Chain(ChainId(1)));
    network.run(&format!("{OPERATOR} pause-chain 1")).expect_json();
    let leader = cluster.find_leader(group, TIMEOUT).await.unwrap();
    network.run_on_node("backup --output-file new.backup", leader).expect_json();
    let nodes = Vec::from_iter(list_replicas(group));
    cluster.kill_nodes(&nodes).unwrap();
    for node in nodes {
        fs::remove_dir_all(cluster.get_deployment().get_data_directory(node)).unwrap();
        network.run_on_node("restore new.backup", node).expect_json();
        cluster.start_node(node).unwrap();
    }
    network.run(&format!("{OPERATOR} resume-chain 1")).expect_json();
    cluster.wait_until_ready().await.unwrap();
}

/// Replaces the data of `restored_nodes` with their groups' backups before the start. Kills and starts the
/// chains' replicas after each of `kill_delays`.
async fn start_upgraded_network(
    release: &Path,
    restored_nodes: &[NodeId],
    kill_delays: &[Duration],
) -> Network {
    let (directory, deployment, ports) = unpack_network(release);
    let root = directory.path();
    for &node in restored_nodes {
        fs::remove_dir_all(deployment.get_data_directory(node)).unwrap();
        let group = node.get_group().unwrap();
        run(root, &format!("restore {group}.backup --config nodes/{node}/node.toml")).expect_text();
    }
    let nodes = deployment.list_nodes();
    for &node in &nodes {
        let filter = Some("warn,buttonwood_chain=info,openraft=off".to_owned());
        deployment.edit_config(node, |config| config.log_filter = filter).unwrap();
    }
    let cluster = LocalCluster::new(deployment, ports, ClusterOptions::new(EXECUTABLE)).unwrap();
    nodes.into_iter().for_each(|node| cluster.start_node(node).unwrap());
    let replicas = Vec::from_iter((0..2).flat_map(|it| list_replicas(GroupId::Chain(ChainId(it)))));
    for delay in kill_delays {
        tokio::time::sleep(*delay).await;
        cluster.check_nodes().unwrap();
        cluster.kill_nodes(&replicas).unwrap();
        replicas.iter().for_each(|node| cluster.start_node(*node).unwrap());
    }
    let resumed = run(root, &format!("{OPERATOR} resume-chain 1"));
    cluster.check_nodes().unwrap();
    resumed.expect_text();
    cluster.wait_until_ready().await.unwrap();
    connect_to_cluster(cluster, directory).await
}

pub async fn connect_to_cluster(cluster: LocalCluster, directory: TempDir) -> Network {
    let (root, urls) = (directory.path(), cluster.get_deployment().list_gateway_urls());
    let client = Client::connect(&urls, ClientSettings::default()).await.unwrap();
    let [alice, bob] =
        ["alice.key", "bob.key"].map(|name| Wallet::new(read_key_file(&root.join(name)).unwrap()));
    Network { cluster, client, alice, bob, directory }
}

async fn check_upgrade(release: &Path, restored_nodes: &[NodeId], kill_delays: &[Duration]) {
    let network = start_upgraded_network(release, restored_nodes, kill_delays).await;
    let expected_path = network.directory.path().join(EXPECTED_FILE);
    let expected: Value = serde_json::from_slice(&fs::read(expected_path).unwrap()).unwrap();
    let [debited, credited, unclaimed] = ["debited", "credited", "unclaimed"]
        .map(|name| u128::from(expected[name].as_u64().unwrap()));

    check_recorded_answers(&network, &expected).await;
    network.check_balances(debited, credited).await;
    let is_first_release = release.ends_with("0.1.0");
    if is_first_release {
        for chain in [0, 1].map(ChainId) {
            wait_until_migrated(network.cluster.get_deployment(), chain);
        }
        restore_from_new_backup(&network).await;
        check_recorded_answers(&network, &expected).await;
    }
    claim_old_exits(&network);
    if !is_first_release {
        check_recorded_refusal(&network, &expected).await;
        network.run(&format!("deploy verify-backup {NETWORK_BACKUP}")).expect_json();
    }
    settle_new_transfers(&network);
    network.check_balances(debited + 3, credited + unclaimed + 3).await;
    check_audits(&network);
    crate::statements::check_whole_statements(&network).await;
    network.cluster.check_nodes().unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn released_data_directories_open_whole_and_keep_settling() {
    for release in list_releases() {
        check_upgrade(&release, &[], &[]).await;
    }
}

/// The delays double from 1 ms, which is before a replica opens its files, to 4 s.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn released_data_directories_survive_kills_throughout_their_first_start() {
    let kill_delays = Vec::from_iter((0..13).map(|exponent| Duration::from_millis(1 << exponent)));
    for release in list_releases() {
        check_upgrade(&release, &[], &kill_delays).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn released_backups_restore_a_whole_chain_and_an_aggregator_replica() {
    let aggregator = list_replicas(GroupId::Aggregator).take(1);
    let nodes = Vec::from_iter(list_replicas(GroupId::Chain(ChainId(1))).chain(aggregator));
    for release in list_releases() {
        check_upgrade(&release, &nodes, &[]).await;
    }
}

#[test]
fn a_devnet_starts_with_a_backup_from_before_its_upgrade() {
    let (directory, deployment, ports) =
        unpack_network(&get_repository_root().join("fixtures/0.2.0"));
    let run_devnet = |command: &str| run(directory.path(), &format!("{command} --devnet . --json"));
    let node = list_replicas(GroupId::Chain(ChainId(1))).next().unwrap();
    drop(ports);
    let start = || run_devnet("devnet up");
    let upgraded = (start(), run_devnet("operator resume-chain 1"), run_devnet("devnet down"));
    fs::remove_dir_all(deployment.get_data_directory(node)).unwrap();
    let restore = format!("restore chain-1.backup --config nodes/{node}/node.toml");
    run(directory.path(), &restore).expect_text();
    let restarted = (start(), run_devnet("devnet down"));
    for outcome in [upgraded.0, upgraded.1, upgraded.2, restarted.0, restarted.1] {
        outcome.expect_json();
    }
    let log = fs::read_to_string(deployment.get_log_path(node)).unwrap();
    assert!(log.contains("copies its peers' data") && !log.contains("recovery"), "{log}");
}

/// Expected failure. Delete `should_panic` with the fix.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "an operation that release 0.1.0 refused has executed")]
async fn known_issue_r24_a_refusal_of_the_first_release_outlasts_the_upgrade() {
    /// Bob's withdrawal of 1,339 base units from chain 1, where he holds 1,338. On this fixture,
    /// release 0.1.0 answers it with a final `INSUFFICIENT_BALANCE`, and stores no refusal.
    const REFUSED_OPERATION: &str = "\
        008139770ea87d175f56a35466c34c7ecccb8d8a91b4ee37a25df60f5b8fc9b39401000000242424242424\
        24242424242424242424ffffffffffffffff00010000000000000068887f34fa2ca786ff6da8b42ebb5ae7\
        8f0105ad00000000000000003b0500000000000000000000000000000045ace7e3f58d7e65dc06f4ad215d\
        e98a62ad10718cab90ab4278052b815e68cb8b29a2be749209b7df4cee691a2257c8a9d72aad409a3434d6\
        ca1f363bcf3c03";
    let network =
        start_upgraded_network(&get_repository_root().join("fixtures/0.1.0"), &[], &[]).await;
    claim_old_exits(&network);
    let operation = decode(&hex::decode(REFUSED_OPERATION).unwrap()).unwrap();
    let result = network.client.submit(operation).await;
    let error = result.expect_err("an operation that release 0.1.0 refused has executed");
    assert!(!error.is_retriable(), "{error}");
}
