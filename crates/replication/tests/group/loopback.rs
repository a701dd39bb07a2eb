//! A group on real sockets and files.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use buttonwood_protocol::NodeId;
use buttonwood_replication::{Replica, ReplicationSettings, Role, StoragePart, initialize_group};
use buttonwood_storage::{DataDirectory, DirectoryIdentity, StorageError};
use buttonwood_transport::Endpoint;
use buttonwood_transport::testing::{TestNetwork, list_replicas};
use tempfile::TempDir;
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

/// Returns a group in `root` that has committed commands 0 to 29.
async fn start_group(root: &TempDir) -> (Vec<Endpoint>, Vec<Replica<History>>) {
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
    (endpoints, replicas)
}

async fn restart_and_wipe() {
    let root = tempfile::tempdir().unwrap();
    let (endpoints, mut replicas) = start_group(&root).await;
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

/// Returns a table that has parity, in the first generation of the data `directory`.
fn find_covered_table(directory: &Path) -> Option<PathBuf> {
    let generation = directory.join("state/generation-0");
    let list_paths = |path: &Path| fs::read_dir(path).unwrap().map(|entry| entry.unwrap().path());
    let parity = list_paths(&generation).filter(|path| path.to_string_lossy().contains("/parity-"));
    let parity = Vec::from_iter(parity.flat_map(|path| fs::read(path).unwrap_or_default()));
    let get_id = |path: &PathBuf| path.file_name()?.to_str()?.parse::<u64>().ok();
    list_paths(&generation.join("tables/tables")).max_by_key(get_id).filter(|path| {
        String::from_utf8_lossy(&parity)
            .contains(path.strip_prefix(&generation).unwrap().to_str().unwrap())
    })
}

async fn damage_all_tables() {
    let root = tempfile::tempdir().unwrap();
    let (_endpoints, replicas) = start_group(&root).await;
    // A further flush could compact a table away. An entry is not flushed if a flush was running.
    for attempt in 1.. {
        sleep(Duration::from_secs(attempt)).await;
        let statuses = Vec::from_iter(replicas.iter().map(Replica::get_status));
        let last_index = statuses.iter().map(|status| status.last_log_index).max().unwrap();
        if statuses.iter().all(|status| status.flushed_index == last_index)
            && ["0", "1", "2"].iter().all(|it| find_covered_table(&root.path().join(it)).is_some())
        {
            break;
        }
        commit_command(&replicas, 29).await;
    }
    for name in ["0", "1", "2"] {
        let path = find_covered_table(&root.path().join(name)).unwrap();
        let mut contents = fs::read(&path).unwrap();
        contents[50] ^= 1;
        fs::write(path, contents).unwrap();
    }
    for replica in &replicas {
        let mut exporter = replica.lock_state().await.store.get_flushed_snapshot().begin_export();
        while let Ok(Some(_)) = exporter.read_chunk(1 << 20) {}
    }
    for replica in &replicas {
        while !replica.get_status().repair_counts.contains_key(&StoragePart::Tables) {
            sleep(POLL_INTERVAL).await;
        }
    }
    let mut ids = commit_command(&replicas, 30).await;
    ids.dedup();
    assert_eq!(ids, Vec::from_iter(0..=30));
}

#[tokio::test]
async fn three_replicas_with_damaged_tables_are_repaired() {
    timeout(Duration::from_secs(120), damage_all_tables()).await.unwrap();
}
