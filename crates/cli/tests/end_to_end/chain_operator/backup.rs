//! `backup` and `restore`.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use buttonwood_protocol::{ChainId, GroupId, NodeId};
use tokio::time::Instant;

use super::{Payments, get_replica};
use crate::harness::{Network, Outcome, TIMEOUT, generate_deployment, wait_until};

impl Network {
    pub fn run_on_node(&self, arguments: &str, node: NodeId) -> Outcome {
        let config_path = self.cluster.get_deployment().get_config_path(node);
        self.run(&format!("{arguments} --config {}", config_path.display()))
    }

    fn get_node_file(&self, node: NodeId, name: &str) -> PathBuf {
        self.cluster.get_deployment().get_config_path(node).with_file_name(name)
    }

    pub fn restore_nodes(&self, nodes: &[NodeId], backup_file: &str) {
        self.cluster.kill_nodes(nodes).unwrap();
        for node in nodes {
            fs::remove_dir_all(self.get_node_file(*node, "data")).unwrap();
            self.run_on_node(&format!("restore {backup_file}"), *node).expect_json();
            self.cluster.start_node(*node).unwrap();
        }
    }
}

/// A chain's backup then holds a flush. The aggregator's holds only log entries.
async fn start_flushing_network() -> Network {
    let network = Network::start_with_spec(|spec| {
        let replication = &mut spec.settings.chain.replication;
        (replication.flush_interval_bytes, replication.min_flush_interval_ms) = (8 << 10, 0);
    });
    network.await
}

fn check_refusals(network: &Network, node: NodeId) {
    let root = network.directory.path();
    let bytes = fs::read(root.join("chain.backup")).unwrap();
    for name in ["signing.key", "credential.key"] {
        let text = fs::read_to_string(network.get_node_file(node, name)).unwrap();
        for secret in [text.trim().as_bytes(), &hex::decode(text.trim()).unwrap()] {
            assert!(!bytes.windows(secret.len()).any(|window| window == secret));
        }
    }
    let outcome = network.run_on_node("backup --output-file chain.backup", node);
    outcome.expect_error(2, "DATA_EXISTS", "exists already");
    network.run_on_node("restore chain.backup", node).expect_error(2, "DATA_EXISTS", "not empty");

    let restore = "restore --state-directory empty";
    let outcome = network.run_on_node(&format!("{restore} chain.backup"), get_replica(0, 0));
    outcome.expect_error(5, "CONFIG_FOREIGN_DATA", "is of chain 1");
    let (other, _ports) = generate_deployment(&root.join("other"), &network.alice);
    let config = other.get_config_path(node);
    let outcome = network.run(&format!("{restore} chain.backup --config {}", config.display()));
    outcome.expect_error(5, "CONFIG_FOREIGN_DATA", "is of network");
    let mut altered = bytes.clone();
    altered[bytes.len() / 2] ^= 1;
    for damaged in [&altered, &bytes[..bytes.len() - 1], &[&bytes[..], &[0]].concat(), &[]] {
        fs::write(root.join("damaged.backup"), damaged).unwrap();
        let outcome = network.run_on_node(&format!("{restore} damaged.backup"), node);
        outcome.expect_error(6, "BACKUP_INVALID", "");
    }
    assert_eq!(fs::read_dir(root.join("empty")).unwrap().count(), 0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restored_replicas_catch_up_and_a_wholly_restored_chain_never_forks() {
    let network = start_flushing_network().await;
    let mut paid = Payments::start(&network).stop().await;
    let payments = Payments::start(&network);
    let replicas = [0, 1, 2].map(|index| get_replica(1, index));
    let aggregator = NodeId::Replica { group: GroupId::Aggregator, index: 1 };
    network.run_on_node("backup --output-file hub.backup", aggregator).expect_json();
    network.run_on_node("backup --output-file chain.backup", replicas[0]).expect_json();
    check_refusals(&network, replicas[0]);
    network.restore_nodes(&[aggregator], "hub.backup");
    for node in replicas {
        network.restore_nodes(&[node], "chain.backup");
        network.cluster.wait_until_ready().await.unwrap();
        // The other two serve without it, but a group may roll back only one disk at a time.
        let deadline = Instant::now() + TIMEOUT;
        network.cluster.get_operator().wait_until_caught_up(vec![node], deadline).await.unwrap();
    }
    paid += payments.stop().await;
    network.check_balances(paid, paid).await;

    // A paused chain gets no certificate after its backup, so the backup alone restores it.
    let operator = "operator --deployment .";
    network.run(&format!("{operator} pause-chain 1")).expect_json();
    let sequencer = network.client.get_replica_status(ChainId(1), None).await.unwrap().node;
    network.run_on_node("backup --output-file paused.backup", sequencer).expect_json();
    network.restore_nodes(&replicas, "paused.backup");
    network.run(&format!("{operator} resume-chain 1")).expect_json();
    paid += Payments::start(&network).stop().await;
    network.check_balances(paid, paid).await;

    network.restore_nodes(&replicas, "chain.backup");
    wait_until("the chain halts", || {
        network.run("status --chain 1").stdout.contains("halted to prevent a fork")
    });
    let status = network.client.get_network_status().await.unwrap();
    assert!(status.chains[1].equivocation.is_none());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_backup_finds_a_corrupt_archive_block_and_succeeds_after_its_repair() {
    const CORRUPT_OFFSET: usize = 20;
    let network = start_flushing_network().await;
    let payments = Payments::start(&network);
    let node = get_replica(1, 0);
    let generation = network.get_node_file(node, "data/state/generation-0");
    let archive_path = generation.join("archive-00000000");
    // Each flush or compaction writes one version of the tables, and one flush runs at a time.
    wait_until("the replica has flushed", || {
        fs::read(generation.join("tables/current")).is_ok_and(|pointer| pointer[0] >= 3)
    });
    let original = fs::read(&archive_path).unwrap()[CORRUPT_OFFSET];
    let archive = fs::File::options().write(true).open(&archive_path).unwrap();
    archive.write_all_at(&[!original], CORRUPT_OFFSET as u64).unwrap();

    let backup = "backup --output-file chain.backup";
    network.run_on_node(backup, node).expect_error(4, "NOT_READY", "checksum mismatch");
    wait_until("the block is repaired", || {
        fs::read(&archive_path).unwrap()[CORRUPT_OFFSET] == original
    });
    network.run_on_node(backup, node).expect_json();
    let paid = payments.stop().await;
    network.check_balances(paid, paid).await;
}
