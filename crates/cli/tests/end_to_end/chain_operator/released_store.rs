//! Recovers each release's network from only its object store and its deployment's files.

use std::fs;
use std::path::Path;

use buttonwood_deployment::{ClusterOptions, LocalCluster};
use buttonwood_protocol::{ChainId, GroupId};
use serde_json::{Value, json};

use super::Payments;
use super::log_archive::list_all_replicas;
use super::object_store::{SeaweedFs, start_network};
use crate::formats::{
    EXPECTED_FILE, connect_to_cluster, get_fixture_directory, list_releases, pack_directory,
    unpack_deployment,
};
use crate::harness::{EXECUTABLE, TIMEOUT, run};

const ARCHIVE_FILE: &str = "object-store.tar.xz";
const RELEASES_WITHOUT_ARCHIVE: [&str; 3] = ["0.1.0", "0.2.0", "0.3.0"];
const STORE_DIRECTORY: &str = "store";

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "writes to the repository; scripts/freeze-formats runs it"]
async fn create_fixture() {
    let path = get_fixture_directory().join(ARCHIVE_FILE);
    assert!(!path.exists(), "{} is frozen; raise the version in Cargo.toml", path.display());
    let server = SeaweedFs::start();
    let network = start_network(&server).await;
    let (root, deadline) = (network.directory.path(), std::time::Instant::now() + TIMEOUT);
    let mut paid = 0;
    for group in [GroupId::Aggregator, GroupId::Chain(ChainId(0)), GroupId::Chain(ChainId(1))] {
        while network.read_cold_bytes(group).await == 0 {
            assert!(std::time::Instant::now() < deadline, "no history of {group} has moved");
            paid += Payments::start(&network).stop().await;
        }
    }
    network.wait_for_archived_cut();
    let deployment = network.cluster.get_deployment();
    network.cluster.kill_nodes(&deployment.list_nodes()).unwrap();
    for node in list_all_replicas() {
        fs::remove_dir_all(deployment.get_data_directory(node)).unwrap();
    }
    server.save_contents(&root.join(STORE_DIRECTORY)).await;
    let expected = json!({ "paid": paid, "endpoint": server.get_endpoint() });
    fs::write(root.join(EXPECTED_FILE), format!("{expected:#}\n")).unwrap();
    pack_directory(root, &path);
}

async fn check_recovery(release: &Path) {
    let (directory, deployment, ports) = unpack_deployment(&release.join(ARCHIVE_FILE));
    let root = directory.path().to_owned();
    let expected: Value =
        serde_json::from_slice(&fs::read(root.join(EXPECTED_FILE)).unwrap()).unwrap();
    let server = SeaweedFs::start_with_contents(&root.join(STORE_DIRECTORY)).await;
    for node in deployment.list_nodes() {
        let path = root.join(format!("nodes/{node}/node.toml"));
        let (text, endpoint) = (fs::read_to_string(&path).unwrap(), &expected["endpoint"]);
        fs::write(path, text.replace(endpoint.as_str().unwrap(), &server.get_endpoint())).unwrap();
    }
    run(&root, "deploy assemble-backup --deployment . --output-directory backup").expect_text();
    run(&root, "host restore --bundle . --data-directory nodes backup").expect_text();
    let (nodes, options) = (deployment.list_nodes(), ClusterOptions::new(EXECUTABLE));
    let cluster = LocalCluster::new(deployment, ports, options).unwrap();
    nodes.into_iter().for_each(|node| cluster.start_node(node).unwrap());
    let network = connect_to_cluster(cluster, directory).await;
    network.accept_loss();

    let mut paid = u128::from(expected["paid"].as_u64().unwrap());
    network.check_balances(paid, paid).await;
    paid += Payments::start(&network).stop().await;
    network.check_balances(paid, paid).await;
    network.check_supply();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_released_log_archive_and_history_recover_their_network() {
    for release in list_releases() {
        if !RELEASES_WITHOUT_ARCHIVE.iter().any(|version| release.ends_with(version)) {
            check_recovery(&release).await;
        }
    }
}
