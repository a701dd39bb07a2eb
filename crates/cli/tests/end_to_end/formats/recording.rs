//! Runs a network, kills it, and archives its files with the answers that it gave.

use std::fs;
use std::path::Path;
use std::process::Command;

use buttonwood_client::{ErrorCode, Wallet, generate_transfer_id};
use buttonwood_protocol::{Action, ChainId, ClaimMode, GroupId, NodeId, Operation, Output, encode};
use serde_json::{Value, json};

use super::version_2;
use crate::harness::{FIRST_POSITION, Network, TIMEOUT, TOKEN, wait_until};

pub const ARCHIVE_FILE: &str = "network.tar.xz";
pub const EXPECTED_FILE: &str = "expected.json";
pub const NETWORK_BACKUP: &str = "network-backup";
pub const OPERATOR: &str = "operator --deployment .";
/// With 1,000 outputs each, they fill a batch of both wallet indexes on both chains.
const BULK_WITHDRAWAL_COUNT: u128 = 17;
/// Each takes an epoch on both chains, so each chain has more epochs than a block of history holds.
const SMALL_WITHDRAWAL_COUNT: u128 = 160;

pub fn run_tar(arguments: &[&str], archive: &Path, directory: &Path) {
    let mut command = Command::new("tar");
    command.arg("-f").arg(archive).arg("-C").arg(directory).args(arguments).env("XZ_OPT", "-9e");
    assert!(command.status().expect("tar is installed").success(), "{command:?} failed");
}

pub fn pack_directory(directory: &Path, archive: &Path) {
    let options = ["-cJ", "--sort=name", "--owner=0", "--group=0", "--exclude=node.log", "."];
    run_tar(&options, archive, directory);
}

/// Leaves out the chains that the rounds retire.
fn list_replicas() -> Vec<NodeId> {
    let groups = [GroupId::Aggregator, GroupId::Chain(ChainId(0)), GroupId::Chain(ChainId(1))];
    groups.into_iter().flat_map(buttonwood_protocol::list_replicas).collect()
}

/// Each flush or compaction writes the next version of the tables.
fn read_table_version(network: &Network, node: NodeId) -> u64 {
    let directory = network.cluster.get_deployment().get_data_directory(node);
    let pointer = fs::read(directory.join("state/generation-0/tables/current")).unwrap();
    u64::from_le_bytes(*pointer.first_chunk().unwrap())
}

/// Waits for a flush of every replica, and restarts it with a threshold that it will not reach.
async fn flush_and_restart(network: &Network) {
    let (cluster, replicas) = (&network.cluster, list_replicas());
    let versions = Vec::from_iter(replicas.iter().map(|node| read_table_version(network, *node)));
    for (&node, version) in replicas.iter().zip(versions) {
        // A flush that is already running, and its compaction, may write the next two versions.
        wait_until("the replica has flushed", || read_table_version(network, node) > version + 2);
    }
    cluster.kill_nodes(&replicas).unwrap();
    for node in replicas {
        let edited = cluster.get_deployment().edit_config(node, |config| {
            let chain = config.chain.iter_mut().map(|settings| &mut settings.replication);
            let aggregator = config.aggregator.iter_mut().map(|settings| &mut settings.replication);
            chain.chain(aggregator).for_each(|settings| settings.flush_interval_bytes = 64 << 20);
        });
        edited.unwrap();
        cluster.start_node(node).unwrap();
    }
    cluster.wait_until_ready().await.unwrap();
}

/// Makes one operation of each kind, with ids and amounts from `round`. Alice pays 1,110 times
/// `round`, and Bob is credited 110 times it. Returns the commands that are safe to repeat.
fn run_round(network: &Network, round: u128) -> Vec<String> {
    let run = |command: &str| network.run(command).expect_json();
    let (alice, bob) = (network.alice.get_address(), network.bob.get_address());
    let format_id = |index: u128| format!("{:032x}", 16 * round + index);
    let sign = |index| format!("--key alice.key --chain 0 --id {}", format_id(index));
    let withdraw = format!("transfer --destination 1 --to {bob} --token {TOKEN} --amount");
    let mut commands = vec![
        format!("{withdraw} {}base {}", 10 * round, sign(0)),
        format!("{withdraw} {}base {} --manual", 100 * round, sign(1)),
        format!("{withdraw} {}base {} --manual", 1000 * round, sign(2)),
        format!("token create --index {round} --amount 7base --cap 9base --to {bob} {}", sign(3)),
        format!("token mint --index {round} --amount 1base {}", sign(4)),
        format!("transfer --to {bob} --token 0:{round} --amount 1base {}", sign(5)),
    ];
    let reports = Vec::from_iter(commands.iter().map(|command| run(command)));
    let position = reports[1]["outputs"][0]["position"].as_str().unwrap();
    run(&format!("claim-proof --source 0 --position {position} --output-file {round}.proof"));
    run(&format!("claim {round}.proof"));
    run(&format!("{OPERATOR} list-token 0:{round} --symbol T{round} --decimals 0"));
    run(&format!("policy set --chain 1 --key alice.key --minimum 0:{round}=2base"));
    commands.push(format!("claim {round}.proof"));
    commands.push(format!("is-claimed --source 0 --position {position}"));
    commands.push(format!("find-transfer {}", format_id(1)));
    commands.extend((0..6).map(|index| {
        format!("transfer-status --chain 0 --sender {alice} --id {}", format_id(index))
    }));
    commands
}

/// Alice pays 1,003 to Bob on chain 1, in two batches. Returns the command.
fn run_payout(network: &Network) -> String {
    let row = |amount| format!("1,{},{TOKEN},{amount}base\n", network.bob.get_address());
    let file = format!("destination,recipient,token,amount\n{}{}", row(10).repeat(100), row(3));
    fs::write(network.directory.path().join("payout.csv"), file).unwrap();
    let command = "transfer --file payout.csv --name first --key alice.key --chain 0";
    network.run(command).expect_json();
    command.to_owned()
}

/// Alice pays one base unit for each output to a third wallet.
async fn run_withdrawals(network: &Network, withdrawal_count: u128, output_count: usize) {
    let recipient = Wallet::from_seed([3; 32]).get_address();
    let output = Output { recipient, ..network.build_output(1, ClaimMode::Automatic) };
    for _ in 0..withdrawal_count {
        let (client, transfer_id) = (&network.client, generate_transfer_id());
        let outputs = vec![output; output_count];
        let receipt = client.withdraw(&network.alice, ChainId(0), transfer_id, outputs);
        client.wait_for_settlement(&receipt.await.unwrap()).await.unwrap();
    }
}

/// Alice pays 5 to Bob on chain 1. Returns the signed operation and its two receipts.
async fn record_receipts(network: &Network) -> Value {
    let (client, transfer_id) = (&network.client, generate_transfer_id());
    let action = Action::Withdraw { outputs: vec![network.build_output(5, ClaimMode::Automatic)] };
    let operation =
        Operation { chain: ChainId(0), transfer_id, valid_until_ms: u64::MAX, action, guard: None };
    let signed = network.alice.sign_operation(client.get_network_id(), operation);
    let receipt = client.submit(signed.clone()).await.unwrap();
    let credits = client.wait_for_settlement(&receipt).await.unwrap();
    json!([encode(&signed), encode(&receipt), encode(&credits[0])].map(hex::encode))
}

/// Returns a signed withdrawal of Bob's that was refused, and that his unclaimed exits would fund.
async fn record_refusal(network: &Network, balance: u128) -> String {
    let output = network.build_output(balance + 1, ClaimMode::Automatic);
    let action = Action::Withdraw { outputs: vec![Output { destination: ChainId(0), ..output }] };
    let transfer_id = generate_transfer_id();
    let operation =
        Operation { chain: ChainId(1), transfer_id, valid_until_ms: u64::MAX, action, guard: None };
    let signed = network.bob.sign_operation(network.client.get_network_id(), operation);
    let error = network.client.submit(signed.clone()).await.unwrap_err();
    assert_eq!(error.code, ErrorCode::InsufficientBalance);
    hex::encode(encode(&signed))
}

fn record_outputs(network: &Network, mut commands: Vec<String>) -> Value {
    let (alice, bob) = (network.alice.get_address(), network.bob.get_address());
    commands.extend([
        "address encrypted.key".to_owned(),
        "token list".to_owned(),
        "policy show --chain 1".to_owned(),
        "certificate --chain 0 --height 1".to_owned(),
        "witness --chain 1 --height 2".to_owned(),
        format!("is-claimed --source 0 --position {}", FIRST_POSITION + 2),
        format!("unclaimed --chain 1 {bob}"),
        format!("history --chain 0 {alice} --oldest-first --limit 20"),
        format!("history --chain 0 {alice} --limit 20"),
        format!("history --chain 0 {bob}"),
        format!("history --chain 1 {bob} --limit 1000"),
        format!("balance --chain 0 {alice} {bob}"),
        format!("balance --chain 1 {alice} {bob}"),
    ]);
    let record_output = |command: String| {
        let mut output = network.run(&command).expect_json();
        // These have the height or the registry version at which they were read.
        if ["balance", "wallet-state", "token rules"].iter().any(|name| command.starts_with(name)) {
            let fields = output.as_object_mut().unwrap();
            fields.retain(|name, _| name != "height" && name != "registry_version");
        }
        json!({ "command": command, "output": output })
    };
    commands.into_iter().map(record_output).collect()
}

/// Pauses chain 1, so that no certificate follows its backup, and backs up it, the aggregator and
/// the whole network.
async fn write_backups(network: &Network) {
    network.run(&format!("{OPERATOR} pause-chain 1")).expect_json();
    let command = format!("deploy backup --deployment . --output-directory {NETWORK_BACKUP}");
    network.run(&command).expect_json();
    for group in [GroupId::Chain(ChainId(1)), GroupId::Aggregator] {
        let node = network.cluster.find_leader(group, TIMEOUT).await.unwrap();
        let command =
            format!("backup --output-file {group}.backup --config nodes/{node}/node.toml");
        network.run(&command).expect_json();
    }
}

/// Round 1 ends up in the tables and the archive, and round 2 only in the logs.
pub async fn record_network(release: &Path) {
    let network = Network::start_with_spec(|spec| {
        spec.chains.resize(4, spec.chains[1].clone());
        let settings = &mut spec.settings;
        for replication in [&mut settings.chain.replication, &mut settings.aggregator.replication] {
            (replication.flush_interval_bytes, replication.min_flush_interval_ms) = (1 << 10, 0);
        }
    });
    let network = network.await;
    let (root, run) =
        (network.directory.path(), |command: &str| network.run(command).expect_json());
    fs::write(root.join("passphrase"), "test passphrase\n").unwrap();
    run("keygen encrypted.key --passphrase-file passphrase");
    let mut commands = run_round(&network, 1);
    commands.extend(version_2::run_round(&network, 1));
    commands.push(run_payout(&network));
    run_withdrawals(&network, BULK_WITHDRAWAL_COUNT, 1000).await;
    run_withdrawals(&network, SMALL_WITHDRAWAL_COUNT, 1).await;
    let added = run("add-key aggregator --key-file next.key --deployment .");
    let public_key = added["public_key"].as_str().unwrap();
    run(&format!("{OPERATOR} rotate-key aggregator --public-key {public_key}"));
    // After the rotation, because that gives earlier receipts a proof under the new key.
    let receipts = record_receipts(&network).await;
    let network_id = network.client.get_network_id();
    fs::create_dir(root.join("audit-state")).unwrap();
    run("export --all-chains --output-directory exports");
    run(&format!("reconcile exports --state audit-state --network {network_id}"));

    flush_and_restart(&network).await;
    let replicas = list_replicas();
    let read_versions =
        || Vec::from_iter(replicas.iter().map(|node| read_table_version(&network, *node)));
    let flushed_versions = read_versions();
    commands.extend(run_round(&network, 2));
    commands.extend(version_2::run_round(&network, 2));
    let outputs = record_outputs(&network, commands);
    let credited = 3 * 110 + 5 + 1003;
    let bulk_amount = 1000 * BULK_WITHDRAWAL_COUNT + SMALL_WITHDRAWAL_COUNT;
    let debited = credited + 3 * 1000 + bulk_amount + 2 * version_2::ROUND_DEBIT;
    network.check_balances(debited, credited).await;
    let refused_operation = record_refusal(&network, credited).await;
    write_backups(&network).await;
    network.cluster.kill_nodes(&network.cluster.get_deployment().list_nodes()).unwrap();
    assert_eq!(read_versions(), flushed_versions, "round 2 was flushed");

    let expected = json!({
        "debited": debited,
        "credited": credited,
        "unclaimed": 3 * 1000,
        "receipts": receipts,
        "refused_operation": refused_operation,
        "outputs": outputs,
    });
    fs::write(root.join(EXPECTED_FILE), format!("{expected:#}\n")).unwrap();
    pack_directory(root, &release.join(ARCHIVE_FILE));
}
