//! A chain that fills a disk refuses new work until space is freed, and other chains carry on.

use buttonwood_messages::ErrorCode;
use buttonwood_messages::chain::SubmitOperations;
use buttonwood_protocol::{Action, Amount, ChainId, ClaimMode, GroupId, NodeId, list_replicas};
use buttonwood_runtime::simulation::SimulatedDisk;
use buttonwood_runtime::{DiskSpace, FileSystem};
use buttonwood_simulation::{Cluster, Configuration, Target, get_token};

use crate::support::*;

const DISK_BYTES: u64 = 20 << 20;

fn start_cluster() -> Cluster {
    let mut configuration = Configuration::new(1);
    for replication in configuration.chains.iter_mut().map(|chain| &mut chain.replication) {
        (replication.min_flush_interval_ms, replication.flush_interval_bytes) = (0, 16 << 10);
    }
    Cluster::start(configuration)
}

/// Also waits for the replica's longest interval between checks.
fn set_available_bytes(cluster: &mut Cluster, node: NodeId, available_bytes: u64) {
    let disk = cluster.simulation.get_disk(cluster.get_machine(node));
    disk.set_space(DiskSpace { size_bytes: DISK_BYTES, available_bytes });
    cluster.simulation.run_for(32 * SECOND);
}

fn find_follower(cluster: &mut Cluster, chain: ChainId) -> NodeId {
    let leader = cluster.wait_for_leader(GroupId::Chain(chain));
    list_replicas(GroupId::Chain(chain)).find(|node| *node != leader).unwrap()
}

fn read_disk_problem(cluster: &mut Cluster, chain: ChainId) -> Option<String> {
    let leader = cluster.wait_for_leader(GroupId::Chain(chain));
    read_status(cluster, leader).disk_problem
}

fn transfer_locally(cluster: &mut Cluster, chain: ChainId) {
    cluster.run_as_operator("transferring", move |client| async move {
        let (recipient, token) = (client.get_wallet(1), get_token(chain));
        let action = Action::Transfer { recipient, token, amount: Amount(1) };
        client.submit_operations(vec![client.sign_action(chain, 0, u64::MAX, action)]).await
    });
}

#[test]
fn a_chain_that_fills_a_followers_disk_is_refused_until_space_is_freed() {
    let mut cluster = start_cluster();
    let [filler, neighbour] = [SOURCE, DESTINATION].map(|chain| find_follower(&mut cluster, chain));
    for node in [filler, neighbour] {
        set_available_bytes(&mut cluster, node, DISK_BYTES / 20);
    }
    let NodeId::Replica { index, .. } = cluster.wait_for_leader(GroupId::Chain(SOURCE)) else {
        unreachable!("a leader is a replica")
    };
    let (refused, error) = cluster.run_as_operator("filling the disk", move |client| async move {
        for _ in 0..200 {
            let operations = vec![sign_withdrawal(&client, 100, ClaimMode::Manual)];
            let request = SubmitOperations { operations: operations.clone() };
            if let Err(error) = client.call_chain(SOURCE, Target::Replica(index), request).await {
                return (operations, error);
            }
        }
        panic!("200 withdrawals of 100 exits were accepted");
    });
    assert!(error.code == ErrorCode::ChainStopped && error.is_retriable(), "{error}");
    assert!(error.message.contains("filling the disk"), "{error}");
    assert!(read_disk_problem(&mut cluster, SOURCE).is_some());
    transfer_locally(&mut cluster, DESTINATION);
    assert_eq!(read_disk_problem(&mut cluster, DESTINATION), None);

    let height = read_certified_height(&mut cluster, SOURCE);
    cluster.simulation.run_for(20 * SECOND);
    assert!(read_disk_problem(&mut cluster, SOURCE).is_some());
    assert!(read_certified_height(&mut cluster, SOURCE) > height, "empty epochs continue");

    cluster.restart_machine(cluster.get_machine(filler));
    set_available_bytes(&mut cluster, filler, DISK_BYTES / 20);
    assert!(read_disk_problem(&mut cluster, SOURCE).is_some(), "a restart renewed the allowance");

    set_available_bytes(&mut cluster, filler, DISK_BYTES / 2);
    assert_eq!(read_disk_problem(&mut cluster, SOURCE), None);
    cluster.run_as_operator(
        "retrying",
        |client| async move { client.submit_operations(refused).await },
    );
    // Claiming each of the exits alone may use up the destination's own allowance.
    set_available_bytes(&mut cluster, neighbour, DISK_BYTES / 2);
    settle_and_check(&mut cluster);
}

#[test]
fn the_repair_of_a_replica_on_a_low_disk_does_not_stop_its_chain() {
    for loses_whole_disk in [true, false] {
        let mut cluster = start_cluster();
        for _ in 0..60 {
            cluster.run_as_operator("withdrawing", |client| async move {
                let withdrawal = sign_withdrawal(&client, 100, ClaimMode::Manual);
                client.submit_operations(vec![withdrawal]).await
            });
        }
        let follower = find_follower(&mut cluster, SOURCE);
        let machine = cluster.get_machine(follower);
        set_available_bytes(&mut cluster, follower, DISK_BYTES / 40);
        if loses_whole_disk {
            cluster.simulation.replace_disk(machine, &SimulatedDisk::default());
        } else {
            let disk = cluster.simulation.get_disk(machine);
            let files = disk.list_files("".as_ref()).unwrap();
            let (path, _) = files.iter().find(|(path, _)| path.ends_with("tables")).unwrap();
            disk.remove(path).unwrap();
        }
        cluster.restart_machine(machine);
        // The deleted files have freed space.
        set_available_bytes(&mut cluster, follower, DISK_BYTES / 39);
        assert_eq!(read_disk_problem(&mut cluster, SOURCE), None, "{loses_whole_disk}");
        transfer_locally(&mut cluster, SOURCE);
        settle_and_check(&mut cluster);
    }
}

#[test]
fn credits_wait_while_two_disks_of_their_destination_are_nearly_full_but_not_for_one() {
    let mut cluster = start_cluster();
    let replicas = Vec::from_iter(list_replicas(GroupId::Chain(DESTINATION)));
    set_available_bytes(&mut cluster, replicas[0], 0);
    transfer_locally(&mut cluster, DESTINATION);

    set_available_bytes(&mut cluster, replicas[1], 0);
    assert!(read_disk_problem(&mut cluster, DESTINATION).unwrap().contains("replicas 0 and 1"));
    let position = cluster.run_as_operator("withdrawing", |client| async move {
        let withdrawal = sign_withdrawal(&client, 3, ClaimMode::Automatic);
        client.submit_operations(vec![withdrawal]).await[0].get_exits()[0].position
    });
    cluster.simulation.run_for(10 * SECOND);
    let claim = cluster.run_as_operator("reading the claim", move |client| async move {
        let request = buttonwood_messages::chain::GetClaim { source: SOURCE, position };
        client.retry_call(DESTINATION, request).await.unwrap()
    });
    assert!(claim.is_none());

    set_available_bytes(&mut cluster, replicas[1], DISK_BYTES / 2);
    assert_eq!(count_credits(&settle_and_check(&mut cluster), DESTINATION), 3);
}

#[test]
fn a_source_that_fills_its_destinations_disk_stops_only_its_own_claims() {
    let mut cluster = start_cluster();
    let replica = find_follower(&mut cluster, DESTINATION);
    set_available_bytes(&mut cluster, replica, DISK_BYTES / 11);
    for _ in 0..120 {
        cluster.run_as_operator("withdrawing", |client| async move {
            client
                .submit_operations(vec![sign_withdrawal(&client, 100, ClaimMode::Automatic)])
                .await
        });
        cluster.simulation.run_for(SECOND / 4);
    }
    assert_eq!(read_disk_problem(&mut cluster, DESTINATION), None);
    transfer_locally(&mut cluster, DESTINATION);
    let claim = cluster.run_as_operator("reading the last claim", move |client| async move {
        let position = buttonwood_protocol::Position(11_999);
        let request = buttonwood_messages::chain::GetClaim { source: SOURCE, position };
        client.retry_call(DESTINATION, request).await.unwrap()
    });
    assert!(claim.is_none());

    set_available_bytes(&mut cluster, replica, DISK_BYTES / 2);
    assert_eq!(count_credits(&settle_and_check(&mut cluster), DESTINATION), 12_000);
}

#[test]
fn neither_a_failover_nor_a_restart_renews_a_stopped_sources_share() {
    let mut cluster = start_cluster();
    let (group, replica) = (GroupId::Chain(DESTINATION), find_follower(&mut cluster, DESTINATION));
    set_available_bytes(&mut cluster, replica, DISK_BYTES / 11);
    let send_exits = |cluster: &mut Cluster| {
        for _ in 0..40 {
            cluster.run_as_operator("withdrawing", |client| async move {
                let withdrawal = sign_withdrawal(&client, 100, ClaimMode::Automatic);
                client.submit_operations(vec![withdrawal]).await
            });
            cluster.simulation.run_for(SECOND / 4);
        }
        cluster.run_as_operator("reading the credits", |client| async move {
            let call = buttonwood_messages::chain::GetCertificate { height: None };
            client.retry_call(DESTINATION, call).await.unwrap().header.nullifier_root
        })
    };
    let expected_root = send_exits(&mut cluster);
    let leader = cluster.wait_for_leader(group);
    for nodes in [vec![leader], Vec::from_iter(list_replicas(group))] {
        nodes.iter().for_each(|node| cluster.restart_machine(cluster.get_machine(*node)));
        // A simulated restart resets the disk's reported space.
        set_available_bytes(&mut cluster, replica, DISK_BYTES / 11);
        assert_eq!(send_exits(&mut cluster), expected_root, "after a restart of {nodes:?}");
    }
    transfer_locally(&mut cluster, DESTINATION);
}

#[test]
fn a_source_whose_flushed_claims_fit_on_a_low_disk_is_not_stopped() {
    let mut configuration = Configuration::new(1);
    for replication in configuration.chains.iter_mut().map(|chain| &mut chain.replication) {
        // No regular flush is due in this test.
        replication.flush_interval_bytes = 64 << 20;
    }
    let mut cluster = Cluster::start(configuration);
    let replica = find_follower(&mut cluster, DESTINATION);
    // Half of the allowance is 8,192 claims at their estimated size.
    let disk = cluster.simulation.get_disk(cluster.get_machine(replica));
    disk.set_space(DiskSpace { size_bytes: 200 << 20, available_bytes: 16 << 20 });
    cluster.simulation.run_for(32 * SECOND);
    for _ in 0..20 {
        cluster.run_as_operator("withdrawing", |client| async move {
            let withdrawal = sign_withdrawal(&client, 500, ClaimMode::Automatic);
            client.submit_operations(vec![withdrawal]).await
        });
        cluster.simulation.run_for(SECOND);
    }
    cluster.simulation.run_for(30 * SECOND);
    let claim = cluster.run_as_operator("reading the last claim", move |client| async move {
        let position = buttonwood_protocol::Position(9_999);
        let request = buttonwood_messages::chain::GetClaim { source: SOURCE, position };
        client.retry_call(DESTINATION, request).await.unwrap()
    });
    assert!(claim.is_some(), "the source is stopped");
}
