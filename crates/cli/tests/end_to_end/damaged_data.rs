//! Replicas whose files are corrupted or deleted while they run.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use buttonwood_audit::audit_chain;
use buttonwood_client::generate_transfer_id;
use buttonwood_deployment::list_replicas;
use buttonwood_protocol::{Address, ChainId, ClaimMode, GroupId, NodeId, Output};

use crate::curl::{is_ready, sum_series};
use crate::harness::{Network, TIMEOUT, wait_until, withdraw_unchecked};

const SOURCE: GroupId = GroupId::Chain(ChainId(0));

/// Each has 20 outputs.
pub async fn settle_transfers(network: &Network, transfer_count: usize) {
    let Network { client, alice, .. } = network;
    for _ in 0..transfer_count {
        let outputs = vec![network.build_output(1, ClaimMode::Automatic); 20];
        let receipt = client.withdraw(alice, ChainId(0), generate_transfer_id(), outputs).await;
        client.wait_for_settlement(&receipt.unwrap()).await.unwrap();
    }
}

/// Returns a network whose replicas have flushed tables and archives.
async fn start_flushed_network() -> Network {
    let network = Network::start_with_spec(|spec| {
        spec.settings.chain.replication.flush_interval_bytes = 4 << 10;
        spec.settings.chain.replication.min_flush_interval_ms = 0;
        spec.settings.aggregator.replication = spec.settings.chain.replication.clone();
    });
    let network = network.await;
    settle_transfers(&network, 10).await;
    network
}

fn get_first_generation(network: &Network, node: NodeId) -> PathBuf {
    network.cluster.get_deployment().get_data_directory(node).join("state/generation-0")
}

#[tokio::test(flavor = "multi_thread")]
async fn a_leader_with_a_corrupt_table_rebuilds_itself_and_reports_it() {
    let network = start_flushed_network().await;
    let cluster = &network.cluster;
    let mut leaders = Vec::new();
    for group in [SOURCE, GroupId::Aggregator] {
        leaders.push(cluster.find_leader(group, TIMEOUT).await.unwrap());
    }
    let mut exited_nodes = Vec::new();
    let mut is_rebuilt = |leader: &NodeId| {
        for (node, error) in cluster.collect_exited_nodes() {
            assert!(leaders.contains(&node) && !exited_nodes.contains(&node), "{error}");
            exited_nodes.push(node);
            cluster.start_node(node).unwrap();
        }
        // Repeated, because a compaction may have read a table just before it is corrupted.
        let generation = get_first_generation(&network, *leader);
        for table in fs::read_dir(generation.join("tables/tables")).into_iter().flatten().flatten()
        {
            if let Ok(file) = File::options().write(true).open(table.path()) {
                file.write_all_at(b"corrupt", 50).unwrap();
            }
        }
        generation.with_file_name("current").exists() && is_ready(cluster, *leader)
    };
    wait_until("both are rebuilt", || leaders.iter().filter(|node| is_rebuilt(node)).count() == 2);
    let series = r#"buttonwood_storage_repairs_total{part="tables"}"#;
    assert_eq!(sum_series(cluster, &leaders, series), 2.0);

    // Without a third replica, a transfer settles only if the rebuilt one takes part.
    for leader in leaders {
        let mut replicas = list_replicas(leader.get_group().unwrap());
        cluster.kill_node(replicas.find(|node| *node != leader).unwrap()).unwrap();
    }
    settle_transfers(&network, 1).await;
    network.check_balances(220, 220).await;
    cluster.check_nodes().unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn an_audit_passes_without_an_exit_although_every_replicas_archive_is_corrupt() {
    const CORRUPT_BYTE_COUNT: u64 = 20;
    const SPACING_BYTES: u64 = 800;
    let network = start_flushed_network().await;
    // These fill a block, which moves the epochs so far to the archive. A block keeps equal outputs
    // once, so each has its own recipient.
    for _ in 0..7 {
        let output = network.build_output(1, ClaimMode::Automatic);
        let build_output = |_| Output { recipient: Address(rand::random()), ..output };
        let outputs = Vec::from_iter((0..1_000).map(build_output));
        withdraw_unchecked(&network.client, &network.alice, ChainId(0), outputs).await;
    }
    settle_transfers(&network, 30).await;
    let replicas = Vec::from_iter(list_replicas(SOURCE));
    for (index, node) in (0..).zip(&replicas) {
        let path = get_first_generation(&network, *node).join("archive-00000000");
        let file = File::options().read(true).write(true).open(path).unwrap();
        // The first and the third replica have no corrupt block in common.
        for number in index * CORRUPT_BYTE_COUNT..(index + 1) * CORRUPT_BYTE_COUNT {
            let mut byte = [0];
            file.read_exact_at(&mut byte, number * SPACING_BYTES).unwrap();
            file.write_all_at(&[!byte[0]], number * SPACING_BYTES).unwrap();
        }
    }
    let audit = audit_chain(&network.client, ChainId(0), |_, _| {}).await;
    network.cluster.check_nodes().unwrap();
    assert_eq!(audit.unwrap().get_totals().exit_count, 7_800);
    let series = r#"buttonwood_storage_repairs_total{part="archive"}"#;
    assert!(sum_series(&network.cluster, &replicas, series) > 0.0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_leader_whose_directory_is_deleted_stops_and_then_catches_up() {
    let network = Network::start().await;
    let cluster = &network.cluster;
    for group in [SOURCE, GroupId::Aggregator] {
        let leader = cluster.find_leader(group, TIMEOUT).await.unwrap();
        let directory = cluster.get_deployment().get_data_directory(leader);
        wait_until("the directory is deleted", || fs::remove_dir_all(&directory).is_ok());
        settle_transfers(&network, 1).await;
        let mut exit = None;
        wait_until("the leader exits", || {
            exit = cluster.collect_exited_nodes().pop();
            exit.is_some()
        });
        let (node, error) = exit.unwrap();
        let error = error.to_string();
        // A supervisor shows only the last line.
        let last_line = error.lines().last().unwrap();
        assert!(node == leader && last_line.contains("deleted or replaced"), "{error}");
        cluster.start_node(leader).unwrap();
        wait_until("it has caught up", || is_ready(cluster, leader));
    }
    network.check_balances(40, 40).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn damage_that_no_peer_can_repair_shows_in_the_status() {
    let network = start_flushed_network().await;
    for node in list_replicas(SOURCE) {
        let path = get_first_generation(&network, node).join("archive-00000000");
        File::options().write(true).open(path).unwrap().write_all_at(b"corrupt", 10).unwrap();
    }
    wait_until("the scan has found it", || {
        network.run_text("status --replicas").stdout.contains("is repairing its archive")
    });
    assert_eq!(network.run("status --check --replicas").exit_code, Some(6));
    settle_transfers(&network, 1).await;
}
