//! Recoveries from the log archive in a real SeaweedFS, from surviving disks, and from exports.

use std::fs;
use std::path::PathBuf;

use buttonwood_protocol::{ChainId, GroupId, NodeId, list_replicas};
use serde_json::{Value, json};

use super::object_store::{SeaweedFs, start_network};
use super::{Payments, get_replica};
use crate::harness::{Network, Outcome, TIMEOUT, wait_until};
use crate::kills::run_with_kills;

impl Network {
    pub(super) fn wait_for_archived_cut(&self) {
        let get_status = || self.run("status --deployment .").expect_json();
        let sequence = get_status()["checkpoint_sequence"].as_u64();
        wait_until("the archive has a complete cut", || {
            let archive = &get_status()["archive"];
            archive["cut_sequence"].as_u64() >= sequence && archive["missing_chains"] == json!([])
        });
    }

    /// Kills the replicas, and moves their data to `lost/NODE/data`.
    pub(super) fn remove_disks(&self, nodes: Vec<NodeId>) {
        self.cluster.kill_nodes(&nodes).unwrap();
        for node in nodes {
            fs::create_dir_all(self.get_lost_path(node)).unwrap();
            let directory = self.cluster.get_deployment().get_data_directory(node);
            fs::rename(directory, self.get_lost_path(node).join("data")).unwrap();
        }
    }

    fn get_lost_path(&self, node: NodeId) -> PathBuf {
        self.directory.path().join(format!("lost/{node}"))
    }

    fn restore_second_chain(&self, file: &str) {
        for node in list_replicas(GroupId::Chain(ChainId(1))) {
            self.run_on_node(&format!("restore {file}"), node).expect_json();
            self.cluster.start_node(node).unwrap();
        }
    }

    pub(super) fn recover_from_backup(&self) {
        self.run("host restore --bundle . --data-directory nodes backup").expect_json();
        list_all_replicas().into_iter().for_each(|node| self.cluster.start_node(node).unwrap());
        self.accept_loss();
        self.check_supply();
    }

    fn rebuild_second_chain(&self, arguments: &str) -> Outcome {
        self.run_on_node(&format!("rebuild {arguments}"), get_replica(1, 0))
    }

    pub(super) fn assemble_backup(&self, arguments: &str) -> Outcome {
        self.run(&format!("deploy assemble-backup --deployment . --output-directory {arguments}"))
    }
}

fn find_chosen(report: &Value) -> &Value {
    report["choices"].as_array().unwrap().iter().find(|it| it["is_chosen"] == true).unwrap()
}

pub(super) fn list_all_replicas() -> Vec<NodeId> {
    let groups = [GroupId::Aggregator, GroupId::Chain(ChainId(0)), GroupId::Chain(ChainId(1))];
    groups.into_iter().flat_map(list_replicas).collect()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_archive_rebuilds_one_chain_and_then_the_whole_network() {
    let mut server = SeaweedFs::start();
    let network = start_network(&server).await;
    let mut paid = Payments::start(&network).stop().await;
    network.wait_for_archived_cut();
    for command in ["status --deployment .", "status"] {
        let text = network.run_text(command).expect_text();
        assert!(text.contains("log archive: the newest cut is"), "{text}");
    }
    crate::monitoring::check_archiver_metrics(&network);

    server.kill_process();
    paid += Payments::start(&network).stop().await;
    wait_until("status shows the outage", || {
        network.run("status --deployment .").expect_json()["archive"]["problem"].is_string()
    });
    // A client learns nothing about the store but that it fails.
    assert_eq!(network.run("status").expect_json()["archive"]["problem"], "the object store fails");
    network.assemble_backup("backup").expect_error(4, "NOT_READY", "cannot read the log archive");
    server.start_process();

    network.run("operator pause-chain 1 --deployment .").expect_json();
    network.wait_for_archived_cut();
    network.remove_disks(Vec::from_iter(list_replicas(GroupId::Chain(ChainId(1)))));
    network.run("operator resume-chain 1 --deployment .").expect_json();
    let payments = Payments::start_unchecked(&network);
    network
        .run("deploy extract-chain --deployment . --chain 1 --output-file archived")
        .expect_json();
    let report =
        network.rebuild_second_chain("--backup archived --output-file rebuilt").expect_json();
    assert_eq!(report["has_lost_refusals_and_policy"], false);
    network.restore_second_chain("rebuilt");
    paid += payments.stop().await;
    network.check_balances(paid, paid).await;

    network.wait_for_archived_cut();
    fs::remove_dir_all(network.directory.path().join("lost")).unwrap();
    network.remove_disks(list_all_replicas());
    let command = "deploy assemble-backup --deployment . --dry-run --output-directory backup";
    assert_eq!(
        find_chosen(&run_with_kills(network.directory.path(), command))["lacking_chains"],
        json!([])
    );
    let report = network.assemble_backup("backup").expect_json();
    assert_eq!(report["sources"], json!([{ "source": "the log archive", "group_count": 3 }]));
    network.run("deploy verify-backup backup --deployment .").expect_json();
    network.recover_from_backup();
    paid += Payments::start(&network).stop().await;
    network.check_balances(paid, paid).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_recovery_keeps_what_one_surviving_replica_of_each_group_holds() {
    let network = Network::start().await;
    let mut paid = Payments::start(&network).stop().await;
    let old = network.run("deploy backup --deployment . --output-directory old").expect_json();
    paid += Payments::start(&network).stop().await;
    network.assemble_backup("backup --disk nodes").expect_error(2, "DATA_EXISTS", "stop its host");
    network
        .cluster
        .get_operator()
        .wait_until_caught_up(list_all_replicas(), tokio::time::Instant::now() + TIMEOUT)
        .await
        .unwrap();
    network.remove_disks(list_all_replicas());
    for node in
        list_all_replicas().into_iter().filter(|it| !matches!(it, NodeId::Replica { index: 2, .. }))
    {
        fs::remove_dir_all(network.get_lost_path(node)).unwrap();
    }

    // Without its disk, chain 1 holds the cut back to the old backup, unless it is omitted.
    let (second_chain, aside) =
        (network.get_lost_path(get_replica(1, 2)), network.directory.path().join("aside"));
    fs::rename(&second_chain, &aside).unwrap();
    let report = network.assemble_backup("backup --backup old --disk lost --dry-run").expect_json();
    let (newest, chosen) = (&report["choices"][0], find_chosen(&report));
    assert_eq!((&newest["lacking_chains"], &chosen["lacking_chains"]), (&json!([1]), &json!([])));
    assert!(chosen["cut_sequence"].as_u64() >= old["cut_sequence"].as_u64());
    assert!(chosen["lost_ms"].as_u64() > Some(0), "{report}");
    let report = network.assemble_backup("partial --backup old --disk lost --omit-chain 1");
    let report = report.expect_error(8, "BACKUP_INCOMPLETE", "cannot fully restore 1");
    assert_eq!(report["failed_chains"][0]["chain"], 1);
    // A relative path of one component has no parent's name.
    fs::rename(aside.join("data"), network.directory.path().join("bare")).unwrap();
    network.assemble_backup("backup --disk lost --disk bare --backup old --dry-run").expect_json();
    fs::rename(network.directory.path().join("bare"), aside.join("data")).unwrap();
    assert!(!network.directory.path().join("backup").exists());

    let report =
        network.assemble_backup("backup --backup old --disk lost --disk aside").expect_json();
    assert_eq!(find_chosen(&report)["lost_exit_count"], 0, "{report}");
    network.recover_from_backup();
    network.check_balances(paid, paid).await;
    paid += Payments::start(&network).stop().await;
    network.check_balances(paid, paid).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn exports_bring_a_chain_to_its_certified_header_with_a_closed_policy() {
    let network = Network::start().await;
    let mut paid = Payments::start(&network).stop().await;
    network.run_on_node("backup --output-file old", get_replica(1, 0)).expect_json();
    paid += Payments::start(&network).stop().await;
    network.run("export --chain 1 --output-file early").expect_json();
    paid += Payments::start(&network).stop().await;
    for (index, sources) in
        ["--backup old --export export", "--export export"].into_iter().enumerate()
    {
        network.run("operator pause-chain 1 --deployment .").expect_json();
        _ = fs::remove_file(network.directory.path().join("export"));
        network.run("export --chain 1 --output-file export").expect_json();
        _ = fs::remove_dir_all(network.directory.path().join("lost"));
        network.remove_disks(Vec::from_iter(list_replicas(GroupId::Chain(ChainId(1)))));
        let outcome =
            network.rebuild_second_chain("--backup old --export early --output-file none");
        outcome.expect_error(6, "BACKUP_INVALID", "no source reaches the certified header");
        assert!(!network.directory.path().join("none").exists());

        let report =
            network.rebuild_second_chain(&format!("{sources} --output-file rebuilt-{index}"));
        assert_eq!(report.expect_json()["has_lost_refusals_and_policy"], true);
        network.restore_second_chain(&format!("rebuilt-{index}"));
        network.run("operator resume-chain 1 --deployment .").expect_json();
        network.check_balances(paid, paid).await;
        assert_eq!(
            network.run("policy show --chain 1").expect_json()["accepted_tokens"],
            json!([])
        );
        let payments = Payments::start_unchecked(&network);
        network.run("policy set --chain 1 --key alice.key --accept-listed").expect_json();
        paid += payments.stop().await;
        network.check_balances(paid, paid).await;
    }
}

#[test]
fn a_zone_with_a_majority_needs_consent_unless_it_is_the_only_one() {
    let directory = tempfile::tempdir().unwrap();
    let generate = |zones: &str, option: &str| {
        let hosts = zones.chars().zip(1..).map(|(zone, index)| {
            format!("[[hosts]]\nname = 'h{index}'\nzone = '{zone}'\naddress = '127.0.0.{index}'\n")
        });
        let topology = format!("chain_count = 2\n{}", String::from_iter(hosts));
        fs::write(directory.path().join("topology.toml"), topology).unwrap();
        let command = format!("--json deploy generate topology.toml --deployment {zones}{option}");
        crate::harness::run(directory.path(), &command)
    };
    generate("aab", "").expect_error(2, "ZONE_HOLDS_MAJORITY", "3 in zone \"a\"");
    assert!(!directory.path().join("aab").exists());
    for (zones, option) in [("aab", " --accept-zone-majority"), ("aaa", ""), ("aabc", "")] {
        generate(zones, option).expect_json();
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_early_copy_of_the_deployment_does_not_reset_an_archived_network() {
    let mut server = SeaweedFs::start();
    let network = start_network(&server).await;
    let paid = Payments::start(&network).stop().await;
    network.wait_for_archived_cut();
    let marker = network.directory.path().join("operator/uninitialized");
    let initialize = |options: &str| {
        fs::write(&marker, "").unwrap();
        network.run(&format!("deploy init --force --deployment .{options}"))
    };
    // As after an interruption.
    initialize("").expect_json();

    network.remove_disks(list_all_replicas());
    network.cluster.kill_node(NodeId::Archiver).unwrap();
    server.kill_process();
    for node in list_all_replicas().into_iter().chain([NodeId::Archiver]) {
        network.cluster.start_node(node).unwrap();
    }
    initialize(" --timeout-seconds 5").expect_error(
        4,
        "NOT_READY",
        "the archiver to read its store",
    );
    server.start_process();
    initialize("").expect_error(3, "CHANGE_REFUSED", "was initialized before");

    network.cluster.kill_nodes(&list_all_replicas()).unwrap();
    network.assemble_backup("backup").expect_json();
    network.recover_from_backup();
    network.check_balances(paid, paid).await;
}
