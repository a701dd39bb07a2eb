//! A whole network returns to an earlier state: from `deploy backup`, or from its groups' own backups.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::process::Command;
use std::time::Duration;

use buttonwood_client::{
    ErrorCode, RetryPolicy, TransferQuery, TransferStatus, generate_transfer_id,
};
use buttonwood_deployment::NodeConfig;
use buttonwood_messages::chain::GetClaimProof;
use buttonwood_protocol::{
    Action, Amount, ChainId, ClaimMode, GroupId, NodeId, OperationReceipt, list_replicas,
};
use serde_json::{Value, json};

use super::Payments;
use crate::harness::{Network, Outcome, TIMEOUT, TOKEN, wait_until};
use crate::kills::run_with_kills;

const AGGREGATOR: GroupId = GroupId::Aggregator;
const SOURCE: GroupId = GroupId::Chain(ChainId(0));
const DESTINATION: GroupId = GroupId::Chain(ChainId(1));
const BACK_UP: &str = "deploy backup --deployment . --output-directory";
const VERIFY: &str = "deploy verify-backup --deployment .";
const RESTORE: &str = "host restore --bundle . --data-directory nodes";

impl Network {
    pub(super) fn run_operator(&self, arguments: &str) -> Outcome {
        self.run(&format!("operator --deployment . {arguments}"))
    }

    pub(super) async fn back_up_groups(&self, groups: &[GroupId]) {
        for &group in groups {
            let leader = self.cluster.find_leader(group, TIMEOUT).await.unwrap();
            self.run_on_node(&format!("backup --output-file {group}.backup"), leader).expect_json();
        }
    }

    fn kill_all_nodes(&self) {
        self.cluster.kill_nodes(&self.cluster.get_deployment().list_nodes()).unwrap();
    }

    fn start_all_nodes(&self) {
        for node in self.cluster.get_deployment().list_nodes() {
            self.cluster.start_node(node).unwrap();
        }
    }

    pub(super) fn lose_disks(&self, replicas: impl IntoIterator<Item = NodeId>) {
        let replicas = Vec::from_iter(replicas);
        self.cluster.kill_nodes(&replicas).unwrap();
        for node in replicas {
            fs::remove_dir_all(self.cluster.get_deployment().get_data_directory(node)).unwrap();
        }
    }

    /// Restarts every node.
    pub(super) fn restore_groups(&self, groups: &[GroupId]) {
        self.kill_all_nodes();
        for &group in groups {
            self.restore_nodes(&Vec::from_iter(list_replicas(group)), &format!("{group}.backup"));
        }
        self.start_all_nodes();
    }

    fn copy_path(&self, source: &str, destination: &str) {
        let mut command = Command::new("cp");
        command.args(["-a", source, destination]).current_dir(self.directory.path());
        assert!(command.status().unwrap().success());
    }

    pub(super) async fn withdraw_manually(&self, amount: u128) -> OperationReceipt {
        let outputs = vec![self.build_output(amount, ClaimMode::Manual)];
        self.client
            .withdraw(&self.alice, ChainId(0), generate_transfer_id(), outputs)
            .await
            .unwrap()
    }

    fn is_halted(&self) -> bool {
        let outcome = self.run("status --check");
        outcome.exit_code == Some(6) && outcome.stdout.contains("accept-loss")
    }

    /// Returns the option that names the aggregator's next key.
    pub(super) fn add_aggregator_key(&self) -> String {
        let report =
            self.run("add-key aggregator --key-file next.key --deployment .").expect_json();
        format!("--public-key {}", report["public_key"].as_str().unwrap())
    }

    /// The command is killed at several steps first.
    pub(super) fn accept_loss(&self) -> Value {
        let command = format!("operator --deployment . accept-loss {}", self.add_aggregator_key());
        run_with_kills(self.directory.path(), &command)
    }

    async fn check_claim_is_refused(&self, lost: &OperationReceipt) {
        let error = self.client.claim_output(lost, 0).await.unwrap_err();
        assert_eq!(error.code, ErrorCode::UncertifiedProof, "{error}");
    }

    pub(super) fn check_supply(&self) {
        self.run("export --all-chains --output-directory exports").expect_json();
        let report = self.run("reconcile exports --deployment .").expect_json();
        assert_eq!(report["result"], "balanced", "{report}");
        self.cluster.check_nodes().unwrap();
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_proof_of_the_lost_history_is_never_credited() {
    let (network, groups) = (Network::start().await, [AGGREGATOR, SOURCE, DESTINATION]);
    network.back_up_groups(&groups).await;
    let lost = network.withdraw_manually(900_000).await;
    network.restore_groups(&groups);
    let (client, receipt) = (network.client.clone(), lost.clone());
    let early_claim = tokio::spawn(async move { client.claim_output(&receipt, 0).await });
    wait_until("the aggregator halts", || early_claim.is_finished() || network.is_halted());
    assert!(!early_claim.is_finished(), "{:?}", early_claim.await);

    let rotation = format!("rotate-key aggregator {}", network.add_aggregator_key());
    for command in [&rotation, "pause-chain 0"] {
        network.run_operator(command).expect_error(3, "CHANGE_REFUSED", "accept-loss");
    }
    let loss = network.accept_loss();
    assert_eq!(network.accept_loss()["lost_until"], loss["lost_until"]);
    assert!(early_claim.await.unwrap().is_err());
    network.check_claim_is_refused(&lost).await;
    let next = network.withdraw_manually(5).await;
    assert_eq!(next.get_exits()[0].position, lost.get_exits()[0].position);
    network.client.claim_output(&next, 0).await.unwrap();
    network.check_claim_is_refused(&lost).await;
    network.check_balances(5, 5).await;
    network.check_supply();

    // The accepted loss is durable, and a restart is no further restore.
    network.restore_groups(&[]);
    let paid = Payments::start(&network).stop().await;
    network.check_balances(5 + paid, 5 + paid).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_operator_command_succeeds_only_if_the_aggregator_has_the_change() {
    let network = Network::start().await;
    network.run_operator("pause-chain 1").expect_json();
    network.back_up_groups(&[AGGREGATOR]).await;
    network.run_operator("resume-chain 1").expect_json();
    network.run_operator("rotate-key operator").expect_json();
    network.restore_groups(&[AGGREGATOR]);
    for command in ["resume-chain 1", "registry", "publish"] {
        network.run_operator(command).expect_error(3, "CHANGE_REFUSED", "accept-loss");
    }
    assert_eq!(network.accept_loss()["registry_version"], 4);
    let paid = Payments::start(&network).stop().await;
    network.check_balances(paid, paid).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_paused_chain_shows_no_lost_credit_once_the_loss_is_accepted() {
    let network = Network::start().await;
    network.run(&format!("{BACK_UP} backup")).expect_json();
    let lost = network.withdraw_manually(900_000).await;
    network.client.claim_output(&lost, 0).await.unwrap();
    // A paused chain submits no header, so no refusal of the aggregator tells it of the loss.
    network.run_operator("pause-chain 1").expect_json();
    let read_balance =
        format!("balance --chain 1 {} --timeout-seconds 2", network.bob.get_address());
    wait_until("chain 1 has a refused epoch", || network.run(&read_balance).exit_code != Some(0));
    network.lose_disks([AGGREGATOR, SOURCE].into_iter().flat_map(list_replicas));
    network.run(&format!("{RESTORE} backup")).expect_json();
    for node in [AGGREGATOR, SOURCE].into_iter().flat_map(list_replicas) {
        network.cluster.start_node(node).unwrap();
    }

    network.accept_loss();
    let position = lost.get_exits()[0].position;
    let client = network.client.with_retry_policy(RetryPolicy::none());
    match client.get_claim(ChainId(1), ChainId(0), position).await {
        Ok(claim) => assert!(claim.is_none()),
        Err(error) => assert!(error.is_retriable(), "{error}"),
    }
    network.run_operator("resume-chain 1").expect_json();
    network.check_balances(0, 0).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_running_chain_returns_to_the_cut_and_supplies_the_lost_registry_entries() {
    let network = Network::start().await;
    let (client, bob) = (&network.client, &network.bob);
    let kept = network.withdraw_manually(7).await;
    let paid = Payments::start(&network).stop().await;
    let outputs = vec![network.build_output(1, ClaimMode::Automatic)];
    let refused =
        bob.sign_action(client, ChainId(0), generate_transfer_id(), Action::Withdraw { outputs });
    let refused = refused.await.unwrap();
    assert_eq!(
        client.submit(refused.clone()).await.unwrap_err().code,
        ErrorCode::InsufficientBalance
    );
    network.run_operator("set-quota 0 --exits-per-second 30000").expect_json();
    let backup = network.run(&format!("{BACK_UP} backup")).expect_json();
    network.copy_path("network/registry.bin", "saved-registry.bin");

    let lost = network.withdraw_manually(900_000).await;
    for receipt in [&kept, &lost] {
        client.claim_output(receipt, 0).await.unwrap();
    }
    network.run_operator("set-quota 0 --exits-per-second 40000").expect_json();
    Payments::start(&network).stop().await;
    network.run(&format!("{BACK_UP} voided")).expect_json();
    // Only chain 1 survives, and the operator's files go back as well.
    let mut nodes = network.cluster.get_deployment().list_nodes();
    nodes.retain(|node| node.get_group() != Some(DESTINATION));
    network.cluster.kill_nodes(&nodes).unwrap();
    for node in nodes {
        fs::remove_file(
            network.cluster.get_deployment().get_node_directory(node).join("learned.bin"),
        )
        .unwrap();
    }
    network.lose_disks([AGGREGATOR, SOURCE].into_iter().flat_map(list_replicas));
    network.copy_path("saved-registry.bin", "network/registry.bin");

    let report = network.run(&format!("{RESTORE} backup")).expect_json();
    assert_eq!(
        (&report["restored_count"], &report["kept_replicas"][0]),
        (&json!(6), &json!("chain-1-replica-0"))
    );
    network.start_all_nodes();
    let loss = network.accept_loss();
    assert_eq!((&loss["lost_from"], &loss["registry_version"]), (&backup["cut_time"], &json!(3)));
    assert_eq!(
        network.run_operator("registry").expect_json()["chains"][0]["exits_per_second"],
        40_000
    );
    network.check_balances(7 + paid, paid).await;
    network.check_claim_is_refused(&lost).await;
    client.claim_output(&kept, 0).await.unwrap();
    let funding = client.transfer(
        &network.alice,
        ChainId(0),
        generate_transfer_id(),
        bob.get_address(),
        TOKEN,
        Amount(1),
    );
    funding.await.unwrap();
    assert!(!client.submit(refused).await.unwrap_err().is_retriable());
    let paid = 7 + paid + Payments::start(&network).stop().await;
    network.check_balances(paid + 1, paid).await;
    network.check_supply();

    network.kill_all_nodes();
    for command in [RESTORE, VERIFY] {
        network.run(&format!("{command} voided")).expect_error(
            6,
            "BACKUP_INVALID",
            "voided its cut",
        );
    }
    // A member restores its chain only when it is told of the loss.
    network.lose_disks(list_replicas(SOURCE));
    assert_eq!(network.run(&format!("{RESTORE} backup")).expect_json()["restored_count"], 3);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_chain_that_is_missing_from_the_backup_halts_only_itself() {
    let network = Network::start().await;
    network.lose_disks(list_replicas(DESTINATION));
    // One replica of another group is down too.
    network.cluster.kill_node(super::get_replica(0, 1)).unwrap();
    let outcome = network.run(&format!("{BACK_UP} backup --timeout-seconds 10"));
    let report = outcome.expect_error(8, "BACKUP_INCOMPLETE", "1 of the chains");
    assert_eq!(report["failed_chains"][0]["chain"], 1);

    network.lose_disks([AGGREGATOR, SOURCE].into_iter().flat_map(list_replicas));
    // A host may start on its empty disk before it is restored.
    network.start_all_nodes();
    let log_path =
        network.cluster.get_deployment().get_data_directory(super::get_replica(0, 0)).join("log");
    wait_until("a replica has started", || log_path.exists());
    network.kill_all_nodes();
    let report = network.run(&format!("{RESTORE} backup")).expect_error(
        8,
        "BACKUP_INCOMPLETE",
        "3 replicas",
    );
    assert_eq!(report["restored_count"], 6);
    network.start_all_nodes();
    wait_until("the aggregator halts", || network.is_halted());
    let status = network.run("status").expect_json();
    assert_eq!(status["chains"][0]["problems"][0]["kind"], "behind", "{status}");
    let accept = format!("accept-loss {}", network.add_aggregator_key());
    network.run_operator(&format!("{accept} --timeout-seconds 5")).expect_error(
        4,
        "NOT_READY",
        "1 holds it",
    );
    network.run_operator(&format!("{accept} --force")).expect_json();
    network.withdraw_manually(1).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_forced_recovery_that_misses_a_chain_needs_a_majority_of_the_gateways() {
    let network = Network::start().await;
    network.back_up_groups(&[AGGREGATOR]).await;
    network.restore_groups(&[AGGREGATOR]);
    wait_until("the aggregator halts", || network.is_halted());
    let mut unreached = network.cluster.get_deployment().list_nodes();
    unreached
        .retain(|node| matches!(node, NodeId::Gateway(_)) || node.get_group() == Some(DESTINATION));
    network.cluster.kill_nodes(&unreached).unwrap();
    let accept = format!("accept-loss --force {}", network.add_aggregator_key());
    let outcome = network.run_operator(&format!("{accept} --timeout-seconds 10"));
    outcome.expect_error(4, "NOT_READY", "a majority of the gateways");
    unreached.retain(|node| node.get_chain().is_none());
    unreached.into_iter().for_each(|node| network.cluster.start_node(node).unwrap());
    network.run_operator(&accept).expect_json();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn verification_finds_each_damaged_missing_or_foreign_file() {
    let network = Network::start().await;
    let payments = Payments::start(&network);
    network.run(&format!("{BACK_UP} earlier")).expect_json();
    payments.stop().await;
    // An interrupted command has left its files.
    network.copy_path("earlier", ".backup.partial");
    let backup = network.run(&format!("{BACK_UP} backup")).expect_json();
    network.run(&format!("{BACK_UP} backup")).expect_error(2, "DATA_EXISTS", "exists already");
    let accept = format!("accept-loss {}", network.add_aggregator_key());
    network.run_operator(&accept).expect_error(3, "CHANGE_REFUSED", "not halted");
    network.kill_all_nodes();

    let verify = || network.run("deploy verify-backup backup");
    assert_eq!(verify().expect_json(), backup);
    let root = network.directory.path();
    for name in ["manifest.bin", "aggregator.backup", "chain-1.backup", "chain-0-genesis.bin"] {
        let path = root.join("backup").join(name);
        let (original, earlier) =
            (fs::read(&path).unwrap(), fs::read(root.join("earlier").join(name)).unwrap());
        let mut altered = original.clone();
        altered[original.len() - 20] ^= 1;
        for bytes in
            [&altered, &earlier, &original[1..]].into_iter().filter(|bytes| **bytes != original)
        {
            fs::write(&path, bytes).unwrap();
            verify().expect_error(6, "BACKUP_INVALID", "");
        }
        fs::remove_file(&path).unwrap();
        verify().expect_error(6, "BACKUP_INVALID", "");
        fs::write(&path, original).unwrap();
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_backup_links_the_history_of_its_base_and_restores_without_that_base() {
    let network = Network::start_with_spec(|spec| {
        let replication = &mut spec.settings.chain.replication;
        (replication.flush_interval_bytes, replication.min_flush_interval_ms) = (1, 0);
    })
    .await;
    let (root, genesis_part) = (network.directory.path(), format!("archive-{:020}", 0));
    let get_part_path = |backup: &str, chain: u32| {
        root.join(backup).join(format!("chain-{chain}.parts")).join(&genesis_part)
    };
    let count_links = |backup, chain| fs::metadata(get_part_path(backup, chain)).unwrap().nlink();
    let mut paid = Payments::start(&network).stop().await;
    // Each replica's first flush has the genesis.
    wait_until("both chains' backups have an archive", || {
        _ = fs::remove_dir_all(root.join("first"));
        assert_eq!(network.run(&format!("{BACK_UP} first")).expect_json()["reused_bytes"], 0);
        [0, 1].iter().all(|chain| get_part_path("first", *chain).exists())
    });
    paid += Payments::start(&network).stop().await;

    let mut damaged = fs::read(get_part_path("first", 1)).unwrap();
    *damaged.last_mut().unwrap() ^= 1;
    fs::write(get_part_path("first", 1), damaged).unwrap();
    let report = network.run("deploy verify-backup first").expect_error(6, "BACKUP_INVALID", "");
    assert!(report["failed_chains"][0]["cause"].as_str().unwrap().contains(&genesis_part));
    network.run(&format!("{BACK_UP} second --base-directory nodes")).expect_error(
        6,
        "BACKUP_INVALID",
        "manifest.bin",
    );
    // An interrupted command has left its files.
    network.copy_path("first", ".second.partial");
    let report = network.run(&format!("{BACK_UP} second --base-directory first")).expect_json();
    assert!(report["reused_bytes"].as_u64().unwrap() > 0, "{report}");
    assert_eq!([count_links("second", 0), count_links("second", 1)], [2, 1]);

    fs::remove_dir_all(root.join("first")).unwrap();
    assert_eq!(network.run("deploy verify-backup second").expect_json(), report);
    network.kill_all_nodes();
    network.lose_disks([AGGREGATOR, SOURCE, DESTINATION].into_iter().flat_map(list_replicas));
    network.run(&format!("{RESTORE} second")).expect_json();
    network.start_all_nodes();
    network.accept_loss();
    network.check_balances(paid, paid).await;
    network.check_supply();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_restored_aggregator_replica_beside_two_empty_ones_halts_too() {
    let network = Network::start().await;
    network.back_up_groups(&[AGGREGATOR]).await;
    network.kill_all_nodes();
    network.lose_disks(list_replicas(AGGREGATOR).skip(1));
    network.restore_nodes(&Vec::from_iter(list_replicas(AGGREGATOR).take(1)), "aggregator.backup");
    // No chain runs, so none can show the aggregator a later checkpoint.
    for node in list_replicas(AGGREGATOR).chain([NodeId::Gateway(0)]) {
        network.cluster.start_node(node).unwrap();
    }
    wait_until("the aggregator halts", || network.is_halted());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_earlier_copy_of_the_deployment_refuses_the_key_of_a_later_recovery() {
    let network = Network::start().await;
    let deployment = network.cluster.get_deployment();
    let paths = list_replicas(AGGREGATOR).map(|node| deployment.get_config_path(node));
    let copies = Vec::from_iter(paths.map(|path| (fs::read(&path).unwrap(), path)));
    assert_eq!(network.add_aggregator_key(), network.add_aggregator_key());
    copies.iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
    let command = "add-key aggregator --key-file next.key --deployment .";
    network.run(command).expect_error(3, "CHANGE_REFUSED", "an earlier recovery");
    network.run(&format!("{command} --force")).expect_json();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_backup_from_before_a_rotation_of_the_aggregators_key_recovers_the_network() {
    let network = Network::start().await;
    let kept = network.withdraw_manually(7).await;
    network.run(&format!("{BACK_UP} backup")).expect_json();
    let pinned = network.withdraw_manually(400_000).await;
    let added = network.run("add-key aggregator --key-file lost.key --deployment .").expect_json();
    let key = added["public_key"].as_str().unwrap();
    network.run_operator(&format!("rotate-key aggregator --public-key {key}")).expect_json();
    network.run_operator("set-quota 0 --exits-per-second 40000").expect_json();
    let later = network.withdraw_manually(500_000).await;
    // Chain 1 keeps running, with these paths to the first pin in its cache.
    let mut bundles = Vec::new();
    for receipt in [&kept, &pinned] {
        let position = receipt.get_exits()[0].position;
        let request = GetClaimProof { position, max_exit_count: 1, exit_root_height: None };
        let bundle = network.client.get_claim_proof(ChainId(0), request).await.unwrap().bundle;
        assert!(!bundle.inclusion.retirement_proof.is_empty());
        network.client.claim(&bundle).await.unwrap();
        bundles.push(bundle);
    }
    network.run(&format!("{VERIFY} backup")).expect_json();
    let path =
        network.cluster.get_deployment().get_config_path(list_replicas(AGGREGATOR).next().unwrap());
    let config = fs::read_to_string(&path).unwrap();
    let first_key_file = NodeConfig::read(&path).unwrap().signing_key_files.remove(0);
    fs::write(&path, config.replace(&format!("{first_key_file:?},"), "")).unwrap();
    network.run(&format!("{VERIFY} backup")).expect_error(6, "BACKUP_INVALID", "signs its cut");
    fs::write(&path, config).unwrap();

    let replicas = Vec::from_iter([AGGREGATOR, SOURCE].into_iter().flat_map(list_replicas));
    network.lose_disks(replicas.clone());
    network.run(&format!("{RESTORE} backup")).expect_json();
    replicas.into_iter().for_each(|node| network.cluster.start_node(node).unwrap());
    assert_eq!(network.accept_loss()["registry_version"], 3);
    network.check_balances(7, 0).await;
    for receipt in [&pinned, &later] {
        network.check_claim_is_refused(receipt).await;
    }
    assert_eq!(
        network.client.claim(&bundles[1]).await.unwrap_err().code,
        ErrorCode::UncertifiedProof
    );
    network.client.claim(&bundles[0]).await.unwrap();
    network.restore_groups(&[]);
    let paid = 7 + Payments::start(&network).stop().await;
    network.check_balances(paid, paid).await;
    network.check_supply();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restore_refuses_to_keep_an_aggregator_that_is_not_from_its_backup() {
    let network = Network::start_with_spec(|spec| {
        let replication = &mut spec.settings.aggregator.replication;
        (replication.flush_interval_bytes, replication.min_flush_interval_ms) = (1, 0);
    })
    .await;
    network.run(&format!("{BACK_UP} earlier")).expect_json();
    network.withdraw_manually(7).await;
    network.run(&format!("{BACK_UP} later")).expect_json();
    let restore = |name| network.run(&format!("{RESTORE} {name}"));
    restore("later").expect_error(2, "DATA_EXISTS", "another cut");
    network.lose_disks(list_replicas(AGGREGATOR));
    for expected_count in [3, 0] {
        assert_eq!(restore("earlier").expect_json()["restored_count"], expected_count);
    }
    restore("later").expect_error(2, "DATA_EXISTS", "another cut");

    network.start_all_nodes();
    wait_until("the aggregator halts", || network.is_halted());
    network.run(&format!("{BACK_UP} halted")).expect_json();
    network.kill_all_nodes();
    network.add_aggregator_key();
    assert_eq!(restore("earlier").expect_json()["restored_count"], 0);
    network.start_all_nodes();
    network.accept_loss();
    network.withdraw_manually(1).await;
    network.kill_all_nodes();
    assert_eq!(restore("earlier").expect_json()["restored_count"], 0);
    network.run("add-key aggregator --key-file second.key --deployment .").expect_json();
    restore("earlier").expect_error(2, "DATA_EXISTS", "has made checkpoints since");
    for node in list_replicas(AGGREGATOR) {
        let directory = network.cluster.get_deployment().get_data_directory(node);
        fs::remove_dir_all(directory.join("log")).unwrap();
    }
    restore("earlier").expect_error(2, "DATA_EXISTS", "has made checkpoints since");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restore_refuses_a_running_aggregator_that_has_advanced() {
    let network = Network::start().await;
    network.run(&format!("{BACK_UP} backup")).expect_json();
    let restore = || network.run(&format!("{RESTORE} backup"));
    network.lose_disks(list_replicas(AGGREGATOR));
    network.kill_all_nodes();
    network.add_aggregator_key();
    let printed_cut = restore().expect_json()["cut_sequence"].as_u64().unwrap();
    network.start_all_nodes();
    assert_eq!(restore().expect_json()["has_aggregator_resumed"], false);
    network.accept_loss();
    network.withdraw_manually(1).await;
    let latest = network.client.get_network_status().await.unwrap().checkpoint.checkpoint;
    assert!(latest.sequence > printed_cut);
    assert_eq!(restore().expect_json()["has_aggregator_resumed"], true);
    network.run("add-key aggregator --key-file second.key --deployment .").expect_json();
    let outcome = restore();
    assert_ne!(
        outcome.exit_code,
        Some(0),
        "the restore keeps an aggregator that has passed the printed cut"
    );
    outcome.expect_error(2, "DATA_EXISTS", "has made checkpoints since");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_cut_of_an_idle_network_follows_the_start_of_its_backup() {
    let network = Network::start().await;
    for index in 0..2 {
        let latest = network.client.get_network_status().await.unwrap().checkpoint.checkpoint;
        let report = network.run(&format!("{BACK_UP} backup-{index}")).expect_json();
        assert!(report["cut_sequence"].as_u64().unwrap() > latest.sequence + 1, "{report}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_backup_is_incomplete_if_it_reaches_only_one_replica_of_a_chain() {
    let network = Network::start().await;
    let replicas = Vec::from_iter(list_replicas(DESTINATION));
    // The replica that remains then holds the cut's header.
    network.run_operator("pause-chain 1").expect_json();
    network.cluster.kill_node(replicas[2]).unwrap();
    network.run(&format!("{BACK_UP} complete")).expect_json();
    network.cluster.kill_node(replicas[1]).unwrap();
    let outcome = network.run(&format!("{BACK_UP} backup"));
    let report = outcome.expect_error(8, "BACKUP_INCOMPLETE", "1 of the chains");
    let cause = report["failed_chains"][0]["cause"].as_str().unwrap();
    assert!(cause.contains("may lack later committed operations"), "{report}");
    network.kill_all_nodes();
    network.lose_disks([AGGREGATOR, SOURCE, DESTINATION].into_iter().flat_map(list_replicas));
    assert_eq!(network.run(&format!("{RESTORE} backup")).expect_json()["restored_count"], 9);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_backup_fails_if_it_reaches_only_one_aggregator_replica() {
    let network = Network::start().await;
    network.withdraw_manually(1).await;
    let replicas = Vec::from_iter(list_replicas(AGGREGATOR));
    network.cluster.kill_nodes(&replicas[1..]).unwrap();
    let outcome = network.run(&format!("{BACK_UP} backup --timeout-seconds 3"));
    outcome.expect_error(4, "NOT_READY", "the aggregator's leader");
    assert!(!network.directory.path().join("backup").exists());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_unreached_chain_adopts_a_recovery_that_has_used_its_registry_version_again() {
    recover_with_forked_registry(LostEpochs::BeforeChange).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_unreached_chain_discards_lost_epochs_that_all_have_the_version_of_the_loss() {
    recover_with_forked_registry(LostEpochs::AfterChange).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_unreached_chain_discards_an_uncertified_epoch_that_has_the_version_of_the_loss() {
    recover_with_forked_registry(LostEpochs::Uncertified).await;
}

/// The lost epochs of chain 1, relative to the change that the recovery drops.
#[derive(PartialEq)]
enum LostEpochs {
    BeforeChange,
    AfterChange,
    /// The change pauses the chain, which then commits a transfer.
    Uncertified,
}

async fn recover_with_forked_registry(lost_epochs: LostEpochs) {
    let network = Network::start().await;
    let (cluster, deployment) = (&network.cluster, network.cluster.get_deployment());
    let kept = network.withdraw_manually(5).await;
    network.client.claim_output(&kept, 0).await.unwrap();
    network.run_operator("set-quota 0 --exits-per-second 30000").expect_json();
    network.run(&format!("{BACK_UP} backup")).expect_json();
    network.copy_path("network/registry.bin", "saved-registry.bin");
    let claim_withdrawal = async |amount| {
        let lost = network.withdraw_manually(amount).await;
        network.client.claim_output(&lost, 0).await.unwrap();
    };
    if lost_epochs == LostEpochs::BeforeChange {
        claim_withdrawal(900_000).await;
    }
    let change = match lost_epochs {
        LostEpochs::Uncertified => "pause-chain 1",
        _ => "set-quota 0 --exits-per-second 40000",
    };
    network.run_operator(change).expect_json();
    let get_learned_path = |node| deployment.get_node_directory(node).join("learned.bin");
    let (unreached, others): (Vec<_>, Vec<_>) =
        deployment.list_nodes().into_iter().partition(|node| node.get_group() == Some(DESTINATION));
    wait_until("every node has the change", || {
        network.run_operator("publish").expect_json()["unreached_node_count"] == 0
    });
    if lost_epochs == LostEpochs::AfterChange {
        claim_withdrawal(1).await;
        claim_withdrawal(2).await;
    }
    if lost_epochs == LostEpochs::Uncertified {
        // A new sequencer seals its first epoch under the latest version.
        cluster.kill_nodes(&unreached).unwrap();
        network.start_all_nodes();
        let (client, bob, id) = (&network.client, &network.bob, generate_transfer_id());
        let recipient = network.alice.get_address();
        let payment = client.transfer(bob, ChainId(1), id, recipient, TOKEN, Amount(1));
        let wait_for_commit = async {
            let query = TransferQuery {
                source: ChainId(1),
                sender: bob.get_address(),
                transfer_id: id,
                valid_until_ms: None,
            };
            while !matches!(
                client.get_transfer_status(query).await,
                Ok(TransferStatus::Committed { .. })
            ) {
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        };
        tokio::select! {
            result = payment => panic!("the paused chain has answered {result:?}"),
            result = tokio::time::timeout(TIMEOUT, wait_for_commit) => result.unwrap(),
        }
    }

    unreached.iter().for_each(|node| cluster.pause_node(*node).unwrap());
    cluster.kill_nodes(&others).unwrap();
    others.iter().for_each(|node| fs::remove_file(get_learned_path(*node)).unwrap());
    network.lose_disks([AGGREGATOR, SOURCE].into_iter().flat_map(list_replicas));
    network.copy_path("saved-registry.bin", "network/registry.bin");
    network.run(&format!("{RESTORE} backup")).expect_json();
    network.start_all_nodes();
    let accept = format!("accept-loss --force {}", network.add_aggregator_key());
    assert_eq!(network.run_operator(&accept).expect_json()["registry_version"], 2);

    unreached.iter().for_each(|node| cluster.resume_node(*node).unwrap());
    wait_until("each replica of chain 1 exits for a restart", || {
        network.run_operator("publish").expect_json();
        cluster.collect_exited_nodes();
        unreached.iter().all(|node| cluster.get_process_id(*node).is_none())
    });
    network.start_all_nodes();
    network.check_balances(5, 5).await;
    network.check_supply();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn verification_refuses_a_deployment_with_a_forked_registry_or_without_the_cuts_key() {
    let network = Network::start().await;
    let deployment = network.cluster.get_deployment();
    network.run_operator("set-quota 0 --exits-per-second 30000").expect_json();
    let config_path = deployment.get_config_path(list_replicas(AGGREGATOR).next().unwrap());
    let config = fs::read(&config_path).unwrap();
    network.copy_path("network/registry.bin", "saved-registry.bin");
    network.run(&format!("{BACK_UP} first")).expect_json();
    network.run_operator("set-quota 0 --exits-per-second 40000").expect_json();
    network.run(&format!("{BACK_UP} voided")).expect_json();

    network.kill_all_nodes();
    network.lose_disks([AGGREGATOR, SOURCE, DESTINATION].into_iter().flat_map(list_replicas));
    for node in deployment.list_nodes() {
        _ = fs::remove_file(deployment.get_node_directory(node).join("learned.bin"));
    }
    network.copy_path("saved-registry.bin", "network/registry.bin");
    network.run(&format!("{RESTORE} first")).expect_json();
    network.start_all_nodes();
    assert_eq!(network.accept_loss()["registry_version"], 2);
    let expect_refusal = |name, cause| {
        for command in [VERIFY, RESTORE] {
            network.run(&format!("{command} {name}")).expect_error(6, "BACKUP_INVALID", cause);
        }
    };
    expect_refusal("voided", "differs from the deployment's");

    network.run(&format!("{BACK_UP} later")).expect_json();
    network.copy_path("saved-registry.bin", "network/registry.bin");
    network.run(&format!("{VERIFY} later")).expect_json();
    fs::write(&config_path, config).unwrap();
    expect_refusal("later", "signs its cut");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_running_client_adopts_a_recovery_that_has_lost_a_registry_change() {
    let network = Network::start().await;
    network.run(&format!("{BACK_UP} backup")).expect_json();
    let lost = network.withdraw_manually(1).await;
    for exits_per_second in [5_000, 6_000] {
        network
            .run_operator(&format!("set-quota 0 --exits-per-second {exits_per_second}"))
            .expect_json();
    }
    assert_eq!(network.client.fetch_latest_registry().await.unwrap().get_version().0, 2);

    network.kill_all_nodes();
    network.lose_disks([AGGREGATOR, SOURCE, DESTINATION].into_iter().flat_map(list_replicas));
    let deployment = network.cluster.get_deployment();
    fs::remove_file(deployment.get_root().join("network/registry.bin")).unwrap();
    for node in deployment.list_nodes() {
        _ = fs::remove_file(deployment.get_node_directory(node).join("learned.bin"));
    }
    network.run(&format!("{RESTORE} backup")).expect_json();
    network.start_all_nodes();
    assert_eq!(network.accept_loss()["registry_version"], 1);

    let paid = Payments::start(&network).stop().await;
    assert_eq!(network.client.get_registry().get_version().0, 1);
    network.check_claim_is_refused(&lost).await;
    network.check_balances(paid, paid).await;
}
