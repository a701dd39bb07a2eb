//! Only the aggregator is restored from a backup, and the chains return to its cut.

use buttonwood_chain::EpochCadence;
use buttonwood_messages::ErrorCode;
use buttonwood_messages::chain::{GetOperation, OperationStatus, SubmitOperations};
use buttonwood_messages::recovery::{AcceptLoss, DeclareLoss};
use buttonwood_protocol::testing::derive_key;
use buttonwood_protocol::{
    ClaimMode, GroupId, KeyHolder, NodeId, RegistryChange, RegistryUpdate, RegistryVersion,
    SignedOperation,
};
use buttonwood_runtime::simulation::{Failure, SimulatedDisk};
use buttonwood_simulation::{Cluster, Configuration, Target};
use buttonwood_transport::testing::list_replicas;

use crate::final_errors::{sign_again, sign_token_operations, submit_operation};
use crate::restores::{copy_disks, read_halt, swap_disks, write_restore_marker};
use crate::support::*;
use crate::time::{list_aggregator_machines, set_clock_offsets};

fn restore_aggregator_and_accept_loss(cluster: &mut Cluster, backups: &[SimulatedDisk]) {
    backups.iter().for_each(write_restore_marker);
    swap_disks(cluster, GroupId::Aggregator, backups);
    assert!(read_halt(cluster).is_some());
    cluster.simulation.run_for(2 * SECOND);
    cluster.run_as_operator("accepting the loss", |client| async move {
        accept_loss(&client).await;
    });
}

fn recover_aggregator(cluster: &mut Cluster, backups: &[SimulatedDisk]) {
    restore_aggregator_and_accept_loss(cluster, backups);
    // The source learns of the rotation with its next pull of the membership.
    cluster.simulation.run_for(90 * SECOND);
}

fn read_operation_status(cluster: &mut Cluster, signed: &SignedOperation) -> OperationStatus {
    let (sender, transfer_id) = (signed.compute_sender(), signed.operation.transfer_id);
    cluster.run_as_operator("reading an operation", move |client| async move {
        client.retry_call(SOURCE, GetOperation { sender, transfer_id }).await.unwrap()
    })
}

fn commit_uncertified_withdrawal(cluster: &mut Cluster) -> SignedOperation {
    let signed = cluster.run_as_operator("withdrawing", |client| async move {
        let signed = sign_withdrawal(&client, 1, ClaimMode::Automatic);
        let call = SubmitOperations { operations: vec![signed.clone()] };
        _ = tokio::time::timeout(SECOND / 4, client.call_chain(SOURCE, Target::Leader, call)).await;
        signed
    });
    cluster.simulation.run_for(SECOND);
    let status = read_operation_status(cluster, &signed);
    assert!(matches!(status, OperationStatus::Committed { .. }), "{status:?}");
    signed
}

#[test]
fn a_recovery_keeps_only_the_uncertified_operations_from_before_the_cut() {
    for is_certified_after_cut in [false, true] {
        let cluster = &mut Cluster::start(Configuration::new(1));
        measure_withdrawal_ms(cluster, 1);
        let replicas = cluster.list_machines(&list_replicas(GroupId::Chain(SOURCE)));
        let checkers = cluster.list_machines(&cluster.list_checkers());
        cluster.simulation.block_links(&replicas, &checkers);
        // Both epochs have the timestamp of the last certificate, which precedes the cut.
        let earlier = commit_uncertified_withdrawal(cluster);
        let backups = copy_disks(cluster, GroupId::Aggregator);
        cluster.simulation.run_for(SECOND / 4);
        let later = commit_uncertified_withdrawal(cluster);
        cluster.simulation.heal_network();
        if is_certified_after_cut {
            (0..3).for_each(|_| _ = measure_withdrawal_ms(cluster, 1));
        }
        recover_aggregator(cluster, &backups);
        let status = read_operation_status(cluster, &earlier);
        assert!(matches!(status, OperationStatus::Certified { .. }), "{status:?}");
        let status = read_operation_status(cluster, &later);
        assert!(matches!(status, OperationStatus::Unknown { .. }), "{status:?}");
        assert_eq!(submit_operation(cluster, &later), None);
    }
}

#[test]
fn a_recovery_discards_an_epoch_that_was_opened_before_the_cut_and_sealed_after_it() {
    let mut configuration = Configuration::new(5);
    configuration.chains[SOURCE.0 as usize].epoch_cadence = EpochCadence::Fixed;
    let cluster = &mut Cluster::start(configuration);
    // The second receipt marks the start of a slot.
    (0..2).for_each(|_| _ = measure_withdrawal_ms(cluster, 1));
    let [payment, _, creation] = sign_token_operations(cluster, 600_000);
    cluster.run_as_operator("opening an epoch", |client| async move {
        let call = SubmitOperations { operations: vec![creation] };
        _ = tokio::time::timeout(2 * SECOND, client.call_chain(SOURCE, Target::Leader, call)).await;
    });
    let backups = copy_disks(cluster, GroupId::Aggregator);
    assert_eq!(submit_operation(cluster, &payment), None);
    recover_aggregator(cluster, &backups);
    let status = read_operation_status(cluster, &payment);
    assert!(matches!(status, OperationStatus::Unknown { .. }), "{status:?}");
}

#[test]
fn a_refusal_holds_although_the_clocks_of_a_lost_history_passed_its_expiry() {
    let (cluster, group) = (&mut Cluster::start(Configuration::new(2)), GroupId::Aggregator);
    let [payment, _, creation] = &sign_token_operations(cluster, 600_000);
    assert_eq!(submit_operation(cluster, payment), Some(ErrorCode::InsufficientBalance));
    assert_eq!(submit_operation(cluster, creation), None);
    let backups = copy_disks(cluster, group);

    set_clock_offsets(cluster, [3_600_000; 3]);
    swap_disks(cluster, group, &backups);
    (0..3).for_each(|_| _ = measure_withdrawal_ms(cluster, 1));
    set_clock_offsets(cluster, [0; 3]);
    recover_aggregator(cluster, &backups);
    assert_eq!(submit_operation(cluster, payment), Some(ErrorCode::InsufficientBalance));
    let payment = sign_again(cluster, payment, 1);
    assert_eq!(submit_operation(cluster, &payment), None);
}

#[test]
fn a_chain_that_is_cut_off_during_a_recovery_serves_no_lost_receipt() {
    assert_no_lost_receipt_is_served(&[]);
}

#[test]
fn a_chain_that_is_cut_off_together_with_a_gateway_serves_no_lost_receipt() {
    assert_no_lost_receipt_is_served(&[NodeId::Gateway(2)]);
}

/// `SOURCE` and `isolated_gateways` reach only each other during a recovery.
fn assert_no_lost_receipt_is_served(isolated_gateways: &[NodeId]) {
    let cluster = &mut Cluster::start(Configuration::new(3));
    measure_withdrawal_ms(cluster, 1);
    let backups = copy_disks(cluster, GroupId::Aggregator);
    cluster.simulation.run_for(SECOND);
    let signed = cluster.run_as_operator("signing", |client| async move {
        sign_withdrawal(&client, 1, ClaimMode::Manual)
    });
    assert_eq!(submit_operation(cluster, &signed), None);
    let isolated_nodes = [&list_replicas(GroupId::Chain(SOURCE))[..], isolated_gateways].concat();
    let isolated_machines = cluster.list_machines(&isolated_nodes);
    let mut hub_nodes = cluster.list_servers();
    hub_nodes.retain(|node| node.get_chain().is_none() && !isolated_gateways.contains(node));
    // The simulated clients have the records of gateways.
    hub_nodes.extend([0, 1].map(NodeId::Gateway));
    cluster.simulation.block_links(&isolated_machines, &cluster.list_machines(&hub_nodes));
    restore_aggregator_and_accept_loss(cluster, &backups);

    let (sender, transfer_id) = (signed.compute_sender(), signed.operation.transfer_id);
    let result = cluster.run_as_operator("reading an operation", move |client| async move {
        client.call_chain(SOURCE, Target::Leader, GetOperation { sender, transfer_id }).await
    });
    assert!(result.unwrap_err().is_retriable());
    cluster.simulation.heal_network();
    let status = read_operation_status(cluster, &signed);
    assert!(matches!(status, OperationStatus::Unknown { .. }), "{status:?}");
}

#[test]
fn a_chain_that_reaches_a_gateway_serves_receipts_without_the_aggregator() {
    let cluster = &mut Cluster::start(Configuration::new(4));
    let [_, _, creation] = &sign_token_operations(cluster, 600_000);
    assert_eq!(submit_operation(cluster, creation), None);
    for machine in list_aggregator_machines(cluster) {
        cluster.simulation.set_paused(machine, true);
    }
    cluster.simulation.run_for(30 * SECOND);
    let status = read_operation_status(cluster, creation);
    assert!(matches!(status, OperationStatus::Certified(_)), "{status:?}");
}

#[test]
fn a_chain_that_misses_two_recoveries_keeps_only_the_operations_from_before_the_first_cut() {
    let cluster = &mut Cluster::start(Configuration::new(6));
    cluster.add_signing_key(KeyHolder::Aggregator, &derive_key("aggregator", 2));
    measure_withdrawal_ms(cluster, 1);
    let replicas = cluster.list_machines(&list_replicas(GroupId::Chain(SOURCE)));
    let checkers = cluster.list_machines(&cluster.list_checkers());
    cluster.simulation.block_links(&replicas, &checkers);
    let earlier = commit_uncertified_withdrawal(cluster);
    let backups = copy_disks(cluster, GroupId::Aggregator);
    cluster.simulation.run_for(SECOND);
    let later = commit_uncertified_withdrawal(cluster);
    replicas.iter().for_each(|it| cluster.simulation.fail_machine(*it, Failure::PowerLoss));
    cluster.simulation.heal_network();
    recover_aggregator(cluster, &backups);
    cluster.run_as_operator("accepting a second loss", |client| async move {
        let key = derive_key("aggregator", 2).get_public_key();
        let update = RegistryUpdate::sign(
            RegistryVersion(2),
            RegistryChange::RotateAggregatorKey { key },
            client.endpoint.get_network_id(),
            &derive_key("operator", 0),
        );
        client.call_aggregator(DeclareLoss).await;
        client.call_aggregator(AcceptLoss { update }).await;
    });

    replicas.iter().for_each(|machine| cluster.restart_machine(*machine));
    measure_withdrawal_ms(cluster, 1);
    let status = read_operation_status(cluster, &earlier);
    assert!(matches!(status, OperationStatus::Certified { .. }), "{status:?}");
    let status = read_operation_status(cluster, &later);
    assert!(matches!(status, OperationStatus::Unknown { .. }), "{status:?}");
}
