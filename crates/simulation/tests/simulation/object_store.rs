//! Calls about history that has moved to the object store, and recoveries that need it.

use buttonwood_messages::ErrorCode;
use buttonwood_messages::aggregator::AggregatorError;
use buttonwood_messages::chain::{
    GetClaim, GetClaimProof, GetOperation, ReadEpochs, SubmitOperations,
};
use buttonwood_messages::listing::{
    EntryKind, ListExitPositions, ListHistory, Order, SearchExitDestinations,
};
use buttonwood_messages::recovery::{GetRecoveryStatus, Halt, ReportCheckpoint};
use buttonwood_node::{AggregatorCallError, AggregatorClient};
use buttonwood_protocol::testing::derive_key;
use buttonwood_protocol::{
    Action, Address, ClaimMode, GroupId, Height, NodeId, OperationReceipt, Output, Position,
    SignedOperation, encode,
};
use buttonwood_replication::get_replica_status;
use buttonwood_runtime::simulation::{Failure, ObjectStoreFault};
use buttonwood_simulation::{Cluster, Configuration, Target, Workload};
use buttonwood_storage::ColdStatus;
use buttonwood_transport::testing::list_replicas;
use futures::future::join_all;

use crate::compaction::{read_answers, settle_until_height};
use crate::restores::{copy_disks, swap_disks, write_restore_marker};
use crate::rotation::create_bundle;
use crate::support::*;

/// The first block, and the 128 epochs that stay local after it.
const COLD_HEIGHT: u64 = 275;
/// Enough for an epoch that is archived whole.
const LARGE_EPOCH_OPERATIONS: usize = 16;

fn start_cluster(seed: u64) -> Cluster {
    let mut configuration = Configuration::new(seed).with_object_store();
    let chains = configuration.chains.iter_mut().map(|chain| &mut chain.replication);
    for replication in chains.chain([&mut configuration.aggregator.replication]) {
        (replication.min_flush_interval_ms, replication.flush_interval_bytes) = (0, 16 << 10);
        replication.retained_log_bytes = 0;
    }
    Cluster::start(configuration)
}

/// Returns the last withdrawal of one call.
fn withdraw(
    cluster: &mut Cluster,
    operation_count: usize,
    output_count: usize,
) -> (SignedOperation, OperationReceipt) {
    cluster.run_as_operator("withdrawing", move |client| async move {
        let sign = |_| sign_withdrawal(&client, output_count, ClaimMode::Automatic);
        let mut operations = Vec::from_iter((0..operation_count).map(sign));
        let receipt = client.submit_operations(operations.clone()).await.pop().unwrap();
        (operations.pop().unwrap(), receipt)
    })
}

/// Settles transfers until the epochs up to `height` are in the object store and on no disk.
pub fn settle_until_cold(cluster: &mut Cluster, height: Height) {
    settle_until_height(cluster, height.0 + COLD_HEIGHT);
    cluster.simulation.run_for(2 * SECOND);
    settle_until_height(cluster, height.0 + COLD_HEIGHT + 40);
}

fn read_cold_status(cluster: &mut Cluster, node: NodeId) -> ColdStatus {
    cluster.run_as_operator("reading a status", move |client| async move {
        *get_replica_status(&client.endpoint, node).await.unwrap().cold
    })
}

#[test]
fn answers_about_small_and_large_cold_epochs_are_the_same_after_a_power_loss_and_a_snapshot() {
    let mut cluster = start_cluster(1);
    let transfers =
        [withdraw(&mut cluster, 1, 3), withdraw(&mut cluster, LARGE_EPOCH_OPERATIONS, 256)];
    settle_until_height(&mut cluster, 30);
    let read_all = |cluster: &mut Cluster| {
        transfers.clone().map(|(signed, receipt)| read_answers(cluster, signed, receipt)).concat()
    };
    let expected = read_all(&mut cluster);
    settle_until_cold(&mut cluster, Height(30));
    restart_chains_with_one_empty_disk(&mut cluster);
    for (answer, expected) in read_all(&mut cluster).iter().zip(&expected) {
        assert!(answer == expected, "{}", expected.0);
    }

    // The same calls fail without the objects, so those answers came from them.
    cluster.object_store.set_fault(Some(ObjectStoreFault::HidesObjects));
    cluster.simulation.run_for(10 * SECOND);
    for (signed, receipt) in transfers {
        let errors = cluster.run_as_operator("reading cold history", move |client| async move {
            let (exit, target) = (receipt.get_exits()[0], Target::Leader);
            let (position, from_height) = (exit.position, receipt.certificate.header.height);
            let (sender, transfer_id) = (exit.payment.sender, exit.payment.transfer_id);
            let proof = GetClaimProof { position, max_exit_count: 1, exit_root_height: None };
            [
                client.call_chain(SOURCE, target, GetOperation { sender, transfer_id }).await.err(),
                client
                    .call_chain(SOURCE, target, SubmitOperations { operations: vec![signed] })
                    .await
                    .unwrap()
                    .remove(0)
                    .err(),
                client.call_chain(SOURCE, target, proof).await.err(),
                client
                    .call_chain(SOURCE, target, ReadEpochs { from_height, max_count: 1 })
                    .await
                    .err(),
                client
                    .call_chain(DESTINATION, target, GetClaim { source: SOURCE, position })
                    .await
                    .err(),
            ]
        });
        let names = Vec::from_iter(cluster.object_store.lock_objects().keys().cloned());
        for error in errors.map(Option::unwrap) {
            assert_eq!(error.code, ErrorCode::Unavailable);
            assert!(
                names.iter().any(|name| error.message.contains(name.split_once('/').unwrap().1)),
                "{error}"
            );
        }
    }
    cluster.object_store.set_fault(None);
    settle_and_check(&mut cluster);
}

#[test]
fn wallet_indexes_in_the_store_give_the_same_pages_and_tokens_or_an_error() {
    const RARE_RECIPIENT_COUNT: u8 = 24;
    let mut cluster = start_cluster(6);
    // The first withdrawal's recipients are rare. The others fill two batches of postings.
    let first_receipt = cluster.run_as_operator("withdrawing", |client| async move {
        let Action::Withdraw { outputs } =
            sign_withdrawal(&client, 1, ClaimMode::Manual).operation.action
        else {
            unreachable!("it is a withdrawal")
        };
        let build_output = |byte| Output { recipient: Address([byte; _]), ..outputs[0] };
        let action =
            Action::Withdraw { outputs: (0..RARE_RECIPIENT_COUNT).map(build_output).collect() };
        let mut receipts =
            client.submit_operations(vec![client.sign_action(SOURCE, 0, u64::MAX, action)]).await;
        for _ in 0..8 {
            let sign = |_| sign_withdrawal(&client, 256, ClaimMode::Manual);
            client.submit_operations((0..LARGE_EPOCH_OPERATIONS).map(sign).collect()).await;
        }
        receipts.remove(0)
    });
    let exits = first_receipt.get_exits().to_vec();
    let read_pages = |cluster: &mut Cluster| {
        let exits = exits.clone();
        cluster.run_as_operator("listing by wallet", move |client| async move {
            let mut pages = Vec::new();
            for exit in &exits {
                let (destination, recipient) = (exit.destination, exit.payment.recipient);
                let request = ListExitPositions { destination, recipient, after: None };
                let positions = client.call_chain(SOURCE, Target::Leader, request).await;
                pages.push(positions.map(|page| {
                    assert_eq!(page.items, [exit.position]);
                    encode(&page)
                }));
                let request = SearchExitDestinations { recipient, start: None };
                let destinations = client.call_chain(SOURCE, Target::Leader, request).await;
                pages.push(destinations.map(|destinations| encode(&destinations)));
            }
            // The last page spans the end of the first batch.
            let (wallet, kinds) = (exits[0].payment.sender, vec![EntryKind::Sent]);
            let (mut after, order) = (None, Order::OldestFirst);
            for _ in 0..17 {
                let request = ListHistory {
                    wallet,
                    kinds: kinds.clone(),
                    order,
                    after,
                    max_count: 1_000,
                    reference: None,
                };
                let page = client.call_chain(SOURCE, Target::Leader, request).await;
                after = page.as_ref().ok().and_then(|page| page.entries.next);
                pages.push(page.map(|page| {
                    assert_eq!(page.entries.items.len(), 1_000);
                    encode(&page.entries)
                }));
            }
            pages
        })
    };
    let expected = read_pages(&mut cluster);
    assert!(expected.iter().all(Result::is_ok));
    let height = read_certified_height(&mut cluster, SOURCE);
    settle_until_cold(&mut cluster, height);
    assert!(read_pages(&mut cluster) == expected);

    cluster.object_store.set_fault(Some(ObjectStoreFault::HidesObjects));
    cluster.simulation.run_for(10 * SECOND);
    let pages = read_pages(&mut cluster);
    for (page, expected) in pages.iter().zip(&expected) {
        assert!(page == expected || page.as_ref().is_err_and(|error| error.is_retriable()));
    }
    // A listing of positions reads only the index, so some of that was cold.
    let mut position_pages = pages[..2 * exits.len()].iter().step_by(2);
    assert!(position_pages.any(Result::is_err));
}

#[test]
fn calls_that_wait_for_a_silent_store_delay_no_other_call() {
    let mut cluster = start_cluster(2);
    let (signed, receipt) = withdraw(&mut cluster, 1, 1);
    settle_until_cold(&mut cluster, Height(1));
    cluster.object_store.set_fault(Some(ObjectStoreFault::NeverResponds));
    let position = receipt.get_exits()[0].position;
    let cold_calls = cluster.spawn_task(NodeId::Operator, move |client| async move {
        let proof = GetClaimProof { position, max_exit_count: 1, exit_root_height: None };
        let page = ReadEpochs { from_height: Height(1), max_count: 1 };
        let proofs =
            join_all((0..16).map(|_| client.call_chain(SOURCE, Target::Leader, proof.clone())));
        let pages =
            join_all((0..4).map(|_| client.call_chain(SOURCE, Target::Leader, page.clone())));
        let (proofs, pages) = tokio::join!(proofs, pages);
        proofs.iter().all(Result::is_err) && pages.iter().all(Result::is_err)
    });
    cluster.simulation.run_for(SECOND / 2);
    // The same client, which has used up its permits for cold reads.
    let started_at = cluster.simulation.get_elapsed();
    let from_height = withdraw(&mut cluster, 1, 1).1.certificate.header.height;
    cluster.run_as_operator("reading a local epoch", move |client| async move {
        client
            .call_chain(SOURCE, Target::Leader, ReadEpochs { from_height, max_count: 1 })
            .await
            .unwrap()
    });
    assert!(cluster.simulation.get_elapsed() - started_at < SECOND && !cold_calls.is_finished());
    assert!(cluster.wait_for_task("the cold calls", cold_calls));

    // A repeated cold operation fails alone, in a small call and in a large one.
    for new_count in [1, 20] {
        let (signed, started_at) = (signed.clone(), cluster.simulation.get_elapsed());
        let mut results =
            cluster.run_as_operator("repeating an operation", move |client| async move {
                let sign = |_| sign_withdrawal(&client, 1, ClaimMode::Automatic);
                let operations = (0..new_count).map(sign).chain([signed]).collect();
                client
                    .call_chain(SOURCE, Target::Leader, SubmitOperations { operations })
                    .await
                    .unwrap()
            });
        assert_eq!(results.pop().unwrap().unwrap_err().code, ErrorCode::Unavailable);
        assert!(results.iter().all(Result::is_ok));
        assert!(cluster.simulation.get_elapsed() - started_at < SECOND);
    }
    cluster.object_store.set_fault(None);
    settle_and_check(&mut cluster);
}

#[test]
fn cold_exits_reach_a_destination_that_returns_while_the_aggregator_has_no_store() {
    let mut cluster = start_cluster(3);
    cluster.simulation.run_for(4 * SECOND);
    let machines = cluster.list_machines(&list_replicas(GroupId::Chain(DESTINATION)));
    machines
        .iter()
        .for_each(|machine| cluster.simulation.fail_machine(*machine, Failure::PowerLoss));
    let height = read_certified_height(&mut cluster, DESTINATION);
    let (_, receipt) = withdraw(&mut cluster, 1, 1);
    (0..COLD_HEIGHT + 60).for_each(|_| _ = withdraw(&mut cluster, 1, 1));

    // The checkpoint of the destination's last certificate is cold by now, but stays local too.
    cluster.object_store.set_fault(Some(ObjectStoreFault::RefusesConnections));
    machines.into_iter().for_each(|machine| cluster.restart_machine(machine));
    cluster.simulation.run_for(10 * SECOND);
    assert!(read_certified_height(&mut cluster, DESTINATION) > height);
    let position = receipt.get_exits()[0].position;
    let claim = cluster.run_as_operator("reading the claim", move |client| async move {
        client.retry_call(DESTINATION, GetClaim { source: SOURCE, position }).await.unwrap()
    });
    assert!(claim.is_none(), "the exit is cold");
    cluster.object_store.set_fault(None);
    assert_eq!(
        count_credits(&settle_and_check(&mut cluster), DESTINATION) as u64,
        COLD_HEIGHT + 61
    );
}

#[test]
fn a_cold_checkpoint_is_no_evidence_but_another_one_of_its_sequence_is() {
    let mut cluster = start_cluster(4);
    let signed = withdraw(&mut cluster, 1, 1).1.certificate.inclusion.checkpoint;
    settle_until_height(&mut cluster, 150);
    let leader = cluster.wait_for_leader(GroupId::Aggregator);
    let read_count = read_cold_status(&mut cluster, leader).read_count;
    let halts = cluster.run_as_operator("reporting checkpoints", move |client| async move {
        let mut conflicting = signed.checkpoint;
        conflicting.time_ms += 1;
        let conflicting =
            conflicting.sign(client.endpoint.get_network_id(), &derive_key("aggregator", 0));
        let mut halts = Vec::new();
        for checkpoint in [signed, conflicting] {
            client.call_aggregator(ReportCheckpoint { checkpoint }).await;
            halts.push(client.call_aggregator(GetRecoveryStatus).await.halt);
        }
        halts
    });
    assert_eq!(
        halts,
        [None, Some(Halt::UnknownCheckpoint { sequence: signed.checkpoint.sequence })]
    );
    assert!(read_cold_status(&mut cluster, leader).read_count > read_count);
}

#[test]
fn a_claim_under_a_cold_checkpoint_is_certified_while_the_store_is_down() {
    let mut cluster = start_cluster(4);
    let bundle = create_bundle(&mut cluster);
    settle_until_height(&mut cluster, 150);
    cluster.object_store.set_fault(Some(ObjectStoreFault::RefusesConnections));
    cluster.run_as_operator("claiming", move |client| async move {
        let report = ReportCheckpoint { checkpoint: bundle.inclusion.checkpoint };
        let result = AggregatorClient::new(&client.endpoint).call(report).await;
        assert!(result.is_err(), "the checkpoint is cold");
        assert_eq!(client.submit_claim(bundle).await.len(), 1);
    });
}

#[test]
fn the_aggregator_names_a_missing_or_altered_object() {
    let mut cluster = start_cluster(7);
    let checkpoint = withdraw(&mut cluster, 1, 1).1.certificate.inclusion.checkpoint;
    settle_until_height(&mut cluster, 150);
    for (fault, expected) in [
        (ObjectStoreFault::HidesObjects, "is missing"),
        (ObjectStoreFault::CorruptsReads, "in the object store does not have"),
    ] {
        cluster.object_store.set_fault(Some(fault));
        let result = cluster.run_as_operator("reporting a checkpoint", move |client| async move {
            AggregatorClient::new(&client.endpoint).call(ReportCheckpoint { checkpoint }).await
        });
        let Err(AggregatorCallError::Refused(AggregatorError::Unavailable(cause))) = result else {
            panic!("{fault:?}: {result:?}")
        };
        let path = cluster.object_store.lock_objects().keys().next().unwrap().clone();
        let name = path.strip_prefix("aggregator/").unwrap();
        assert!(cause.contains(&format!("{name} {expected}")), "{cause}");
    }
}

/// Runs the random workload during `fault`. The final check exports and audits all history, so it fails
/// if a replica has deleted what the store lacks.
fn check_fault_under_load(fault: ObjectStoreFault, expected_problem: &str) {
    let mut cluster = start_cluster(8);
    let (workload, group) = (Workload::start(&cluster), GroupId::Chain(SOURCE));
    let read_leader_status = |cluster: &mut Cluster| {
        let leader = cluster.wait_for_leader(group);
        read_cold_status(cluster, leader)
    };
    let wait_for_status = |cluster: &mut Cluster, is_expected: &dyn Fn(&ColdStatus) -> bool| {
        for _ in 0..150 {
            assert!(measure_withdrawal_ms(cluster, 1) < 1_000);
            cluster.simulation.run_for(SECOND);
            let status = read_leader_status(cluster);
            if is_expected(&status) {
                return status;
            }
        }
        panic!("{:?}", read_leader_status(cluster));
    };
    cluster.object_store.set_fault(Some(fault));
    let has_problem =
        |status: &ColdStatus| status.problem.iter().any(|it| it.contains(expected_problem));
    wait_for_status(&mut cluster, &has_problem);
    settle_until_cold(&mut cluster, Height(1));
    let status = read_leader_status(&mut cluster);
    assert!(has_problem(&status) && status.totals.byte_count == 0, "{status:?}");
    cluster.object_store.set_fault(None);
    wait_for_status(&mut cluster, &|it| it.problem.is_none() && it.totals.byte_count > 16 << 10);
    workload.finish(&mut cluster);
    settle_and_check(&mut cluster);
}

#[test]
fn transfers_settle_and_history_stays_local_while_the_store_is_full() {
    check_fault_under_load(ObjectStoreFault::Full, "no storage space");
}

#[test]
fn transfers_settle_and_history_stays_local_while_the_store_is_down() {
    check_fault_under_load(ObjectStoreFault::RefusesConnections, "connection refused");
}

#[test]
fn transfers_settle_and_history_stays_local_while_the_store_times_out() {
    check_fault_under_load(ObjectStoreFault::Slow(40 * SECOND), "no response within");
}

#[test]
fn transfers_settle_and_history_stays_local_while_the_store_alters_uploads() {
    check_fault_under_load(ObjectStoreFault::CorruptsWrites, "no follower has verified");
}

#[test]
fn a_chain_returns_to_a_cut_in_cold_history_once_the_store_answers() {
    let (cluster, group) = (&mut start_cluster(5), GroupId::Aggregator);
    withdraw(cluster, LARGE_EPOCH_OPERATIONS, 256);
    let (signed, receipt) = withdraw(cluster, 1, 3);
    settle_until_height(cluster, 30);
    let expected = read_answers(cluster, signed.clone(), receipt.clone());
    let (cut_height, backups) =
        (read_certified_height(cluster, SOURCE), copy_disks(cluster, group));
    withdraw(cluster, LARGE_EPOCH_OPERATIONS, 256);
    settle_until_cold(cluster, Height(cut_height.0 + 10));

    cluster.object_store.set_fault(Some(ObjectStoreFault::RefusesConnections));
    backups.iter().for_each(write_restore_marker);
    swap_disks(cluster, group, &backups);
    cluster.run_as_operator("accepting the loss", |client| async move {
        assert_eq!(client.call_aggregator(GetRecoveryStatus).await.halt, Some(Halt::Restored));
        accept_loss(&client).await;
    });
    cluster.simulation.run_for(10 * SECOND);
    let leader = cluster.wait_for_leader(GroupId::Chain(SOURCE));
    let status = read_status(cluster, leader);
    assert!(!status.is_sequencer && status.committed_height.0 > COLD_HEIGHT, "{status:?}");

    cluster.object_store.set_fault(None);
    let height = withdraw(cluster, 1, 1).1.certificate.header.height;
    assert!(height.0 < cut_height.0 + 10, "height {height}");
    // A restart loads the last epochs, which has to work without the store.
    cluster.object_store.set_fault(Some(ObjectStoreFault::RefusesConnections));
    let disks = copy_disks(cluster, GroupId::Chain(SOURCE));
    swap_disks(cluster, GroupId::Chain(SOURCE), &disks);
    withdraw(cluster, 1, 1);
    cluster.object_store.set_fault(None);
    // The certificates have gained retirement proofs.
    let get_exits = |answers: Vec<(String, Vec<u8>)>| {
        Vec::from_iter(answers.into_iter().filter(|(call, _)| call.starts_with("ReadExits")))
    };
    assert!(get_exits(read_answers(cluster, signed, receipt)) == get_exits(expected));
}

/// Expected failure. Delete `should_panic` with the fix.
#[test]
#[should_panic(expected = "an exit on the source's disks waits for the object store")]
fn known_issue_r19_uncredited_exit_in_a_failed_store_blocks_no_later_exit() {
    (1..=4).for_each(credit_exits_behind_one_in_a_failed_store);
}

fn credit_exits_behind_one_in_a_failed_store(seed: u64) {
    let mut cluster = start_cluster(seed);
    let machines = cluster.list_machines(&list_replicas(GroupId::Chain(DESTINATION)));
    machines.iter().for_each(|it| cluster.simulation.fail_machine(*it, Failure::PowerLoss));
    let send_exit = |cluster: &mut Cluster| withdraw(cluster, 1, 1).1.get_exits()[0].position;
    let positions = Vec::from_iter((0..2 * COLD_HEIGHT).map(|_| send_exit(&mut cluster)));
    cluster.simulation.run_for(10 * SECOND);
    cluster.object_store.set_fault(Some(ObjectStoreFault::HidesObjects));
    machines.iter().for_each(|machine| cluster.restart_machine(*machine));
    cluster.simulation.run_for(20 * SECOND);
    let new_position = send_exit(&mut cluster);
    cluster.simulation.run_for(60 * SECOND);
    let has_proof = |position: &&Position| {
        let call =
            GetClaimProof { position: **position, max_exit_count: 1, exit_root_height: None };
        cluster.run_as_operator("reading a proof", move |client| async move {
            client.call_chain(SOURCE, Target::Leader, call).await.is_ok()
        })
    };
    let local_positions = Vec::from_iter(positions.iter().rev().take_while(has_proof).copied());
    assert!(!local_positions.is_empty(), "no exit is on the source's disks");
    let mut is_credited = |position| {
        cluster.run_as_operator("reading a claim", move |client| async move {
            let claim = client.retry_call(DESTINATION, GetClaim { source: SOURCE, position }).await;
            claim.unwrap().is_some()
        })
    };
    assert!(!is_credited(positions[0]), "the first exit is not only in the object store");
    assert!(is_credited(new_position), "a new exit is not credited");
    assert!(
        local_positions.into_iter().all(is_credited),
        "an exit on the source's disks waits for the object store"
    );
}
