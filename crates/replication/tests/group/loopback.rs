//! A group on real sockets and files.

use std::path::Path;
use std::time::Duration;

use buttonwood_protocol::NodeId;
use buttonwood_replication::{Replica, ReplicationSettings, Role, initialize_group};
use buttonwood_storage::{DataDirectory, DirectoryIdentity, StorageError};
use buttonwood_transport::Endpoint;
use buttonwood_transport::testing::{TestNetwork, list_replicas};
use tokio::time::{sleep, timeout};

use crate::cluster::{GROUP, build_small_settings};
use crate::history::{History, build_command, load_history, read_ids};

const POLL_INTERVAL: Duration = Duration::from_millis(10);

async fn start_replica(endpoint: &Endpoint, path: &Path) -> Replica<History> {
    let identity =
        DirectoryIdentity { network: endpoint.get_network_id(), node: endpoint.get_node_id() };
    // A dropped replica releases its directory once its tasks have ended.
    let directory = loop {
        match DataDirectory::open(endpoint.get_host(), path, identity) {
            Err(StorageError::Locked { .. }) => sleep(POLL_INTERVAL).await,
            result => break result.unwrap(),
        }
    };
    let settings =
        ReplicationSettings { use_io_uring: path.ends_with("1"), ..build_small_settings() };
    Replica::start(endpoint, directory, settings, load_history).await.unwrap()
}

/// Commits command `id`, and returns the leader's history. A retry may repeat the command.
async fn commit_command(replicas: &[Replica<History>], id: u64) -> Vec<u64> {
    loop {
        for replica in replicas {
            if replica.propose(build_command(id, 20_000)).await.is_ok() {
                return read_ids(&*replica.lock_state().await);
            }
        }
        sleep(POLL_INTERVAL).await;
    }
}

async fn restart_and_wipe() {
    let root = tempfile::tempdir().unwrap();
    let mut network = TestNetwork::default();
    let nodes = [list_replicas(GROUP), vec![NodeId::Operator]].concat();
    let endpoints = network.start_endpoints(&nodes).await;
    let mut replicas = Vec::new();
    for (endpoint, name) in endpoints.iter().zip(["0", "1", "2"]) {
        replicas.push(start_replica(endpoint, &root.path().join(name)).await);
    }
    tokio::select! {
        () = replicas[0].serve_admin(false, || async { Ok(()) }) => unreachable!(),
        result = initialize_group(&endpoints[3], GROUP, 0) => result.unwrap(),
    }
    for id in 0..30 {
        commit_command(&replicas, id).await;
    }

    replicas.clear();
    for (endpoint, name) in endpoints.iter().zip(["0", "1", "empty"]) {
        replicas.push(start_replica(endpoint, &root.path().join(name)).await);
    }
    let mut expected = commit_command(&replicas, 30).await;
    while !read_ids(&*replicas[2].lock_state().await).starts_with(&expected) {
        sleep(POLL_INTERVAL).await;
    }
    expected.dedup();
    assert_eq!(expected, Vec::from_iter(0..=30));
    assert_ne!(*replicas[2].watch_role().borrow(), Role::Uninitialized);
}

#[tokio::test]
async fn a_group_restarts_with_one_empty_directory() {
    timeout(Duration::from_secs(120), restart_and_wipe()).await.unwrap();
}
