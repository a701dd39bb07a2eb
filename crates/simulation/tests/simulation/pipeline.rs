//! A sequencer is killed or paused at each step of the pipeline, with 5,000 claims in flight.

use buttonwood_chain::EpochCadence;
use buttonwood_messages::chain::GetClaimProof;
use buttonwood_protocol::{ClaimBundle, ClaimMode, GroupId, NodeId, Position};
use buttonwood_replication::get_replica_status;
use buttonwood_runtime::simulation::Failure;
use buttonwood_simulation::{Cluster, Configuration, Task};
use buttonwood_transport::testing::list_replicas;

use crate::support::*;

const CLAIM_COUNT: usize = 5_000;
const BUNDLE_EXIT_COUNT: usize = 100;
const GROUP: GroupId = GroupId::Chain(DESTINATION);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    BeforeCommit,
    AfterCommit,
    AfterAttestation,
    AfterCertification,
    /// The sequencer holds the certificate, and its replies are held in the network.
    BeforeReplyArrives,
}

#[derive(Clone, Copy, Debug)]
enum Fault {
    Kill,
    Pause,
}

fn create_bundles(cluster: &mut Cluster) -> Vec<ClaimBundle> {
    cluster.run_as_operator("creating the exits", |client| async move {
        let withdrawals =
            (0..CLAIM_COUNT / 1_000).map(|_| sign_withdrawal(&client, 1_000, ClaimMode::Manual));
        client.submit_operations(withdrawals.collect()).await;
        let mut bundles = Vec::new();
        for position in (0..CLAIM_COUNT as u64).step_by(BUNDLE_EXIT_COUNT).map(Position) {
            let max_exit_count = BUNDLE_EXIT_COUNT as u32;
            let call = GetClaimProof { position, max_exit_count, exit_root_height: None };
            bundles.push(client.retry_call(SOURCE, call).await.unwrap().bundle);
        }
        bundles
    })
}

fn block_step(cluster: &mut Cluster, sequencer: NodeId, step: Step) {
    let aggregators = list_replicas(GroupId::Aggregator);
    let (sources, destinations) = match step {
        Step::BeforeCommit => (vec![sequencer], list_replicas(GROUP)),
        Step::AfterCommit => (vec![sequencer], cluster.list_checkers()),
        Step::AfterAttestation => {
            // The header stays between the chain's first checker and the aggregator.
            let other_checker = cluster.get_machine(NodeId::Checker(0));
            cluster.simulation.block_links(&[cluster.get_machine(sequencer)], &[other_checker]);
            (vec![NodeId::Checker(1)], aggregators)
        }
        Step::AfterCertification => {
            ([aggregators, cluster.list_checkers()].concat(), vec![sequencer])
        }
        Step::BeforeReplyArrives => (vec![sequencer], vec![GATEWAY]),
    };
    let (sources, destinations) =
        (cluster.list_machines(&sources), cluster.list_machines(&destinations));
    cluster.simulation.block_links(&sources, &destinations);
}

/// Returns how far the sequencer has got with its next epochs: whether they are in its log, are
/// committed, are certified, and are known by it to be certified.
fn read_progress(cluster: &mut Cluster, sequencer: NodeId) -> [u64; 4] {
    let log = cluster.run_as_operator("reading the log's status", move |client| async move {
        get_replica_status(&client.endpoint, sequencer).await.unwrap()
    });
    let status = read_status(cluster, sequencer);
    let certified_height = read_certified_height(cluster, DESTINATION);
    [
        log.last_log_index.unwrap(),
        status.committed_height.0,
        certified_height.0,
        status.certified_height.0,
    ]
}

fn interrupt_sequencer(cadence: EpochCadence, step: Step, fault: Fault) {
    println!("{fault:?} at {step:?}");
    let mut configuration = Configuration::new(step as u64);
    configuration.chains[DESTINATION.0 as usize].epoch_cadence = cadence;
    let mut cluster = Cluster::start(configuration);
    let bundles = create_bundles(&mut cluster);
    let sequencer = cluster.wait_for_leader(GROUP);
    // Connects the gateway to the sequencer, and waits until an epoch has just been sealed.
    let warm_up = cluster.spawn_task(GATEWAY, |client| async move {
        let call = buttonwood_messages::chain::GetCertificate { height: None };
        client.retry_call(DESTINATION, call).await.unwrap();
    });
    cluster.wait_for_task("connecting", warm_up);
    cluster.simulation.run_for(SECOND);
    let height = read_status(&mut cluster, sequencer).certified_height;
    while read_status(&mut cluster, sequencer).certified_height == height {}
    if cadence == EpochCadence::Fixed {
        // A blocked leader keeps its role for less than a second, so the slot must be near.
        cluster.simulation.run_for(SECOND * 95 / 10);
    }

    let before = read_progress(&mut cluster, sequencer);
    block_step(&mut cluster, sequencer, step);
    let claims = Vec::from_iter(bundles.into_iter().map(|bundle| {
        cluster.spawn_task(GATEWAY, |client| async move { client.submit_claim(bundle).await })
    }));
    cluster.simulation.run_for(SECOND * 6 / 10);
    let after = read_progress(&mut cluster, sequencer);
    let reached_count = before.iter().zip(after).filter(|(before, after)| after > before).count();
    let expected_count = match step {
        Step::BeforeCommit => 1,
        Step::AfterCommit | Step::AfterAttestation => 2,
        Step::AfterCertification => 3,
        Step::BeforeReplyArrives => 4,
    };
    assert_eq!(reached_count, expected_count, "progress went from {before:?} to {after:?}");
    assert!(!claims.iter().any(Task::is_finished));

    let machine = cluster.get_machine(sequencer);
    match fault {
        Fault::Kill => cluster.simulation.fail_machine(machine, Failure::PowerLoss),
        Fault::Pause => cluster.simulation.set_paused(machine, true),
    }
    // The successor has to answer every claim by itself. The old sequencer's held messages arrive
    // when it returns.
    cluster.wait_until("answering the claims", |_| claims.iter().all(Task::is_finished));
    cluster.simulation.heal_network();
    match fault {
        Fault::Kill => cluster.restart_machine(machine),
        Fault::Pause => cluster.simulation.set_paused(machine, false),
    }

    let receipts =
        Vec::from_iter(claims.into_iter().flat_map(|task| cluster.wait_for_task("claiming", task)));
    assert_eq!(receipts.len(), CLAIM_COUNT);
    let inherited_count =
        receipts.iter().filter(|receipt| receipt.certificate.header.height.0 <= after[1]).count();
    assert_eq!(inherited_count, if step == Step::BeforeCommit { 0 } else { CLAIM_COUNT });
    assert_eq!(count_credits(&settle_and_check(&mut cluster), DESTINATION), CLAIM_COUNT);
}

fn interrupt_at_every_step(cadence: EpochCadence, fault: Fault) {
    use Step::*;
    for step in
        [BeforeCommit, AfterCommit, AfterAttestation, AfterCertification, BeforeReplyArrives]
    {
        interrupt_sequencer(cadence, step, fault);
    }
}

#[test]
fn a_killed_sequencer_credits_each_claim_once_at_the_adaptive_cadence() {
    interrupt_at_every_step(EpochCadence::Adaptive, Fault::Kill);
}

#[test]
fn a_paused_sequencer_credits_each_claim_once_at_the_adaptive_cadence() {
    interrupt_at_every_step(EpochCadence::Adaptive, Fault::Pause);
}

#[test]
fn a_killed_sequencer_credits_each_claim_once_at_the_fixed_cadence() {
    interrupt_at_every_step(EpochCadence::Fixed, Fault::Kill);
}

#[test]
fn a_paused_sequencer_credits_each_claim_once_at_the_fixed_cadence() {
    interrupt_at_every_step(EpochCadence::Fixed, Fault::Pause);
}

#[test]
fn fixed_cadence_credits_more_than_a_credit_window_in_one_slot() {
    let mut configuration = Configuration::new(1);
    configuration.chains[DESTINATION.0 as usize].epoch_cadence = EpochCadence::Fixed;
    let mut cluster = Cluster::start(configuration);
    let mut positions = Vec::new();
    // Over three windows within the quota, in less than a slot.
    for _ in 0..10 {
        positions.push(cluster.run_as_operator("withdrawing", |client| async move {
            let withdrawals =
                (0..10).map(|_| sign_withdrawal(&client, 1_000, ClaimMode::Automatic));
            client.submit_operations(withdrawals.collect()).await[9].get_exits()[999].position
        }));
    }
    cluster.simulation.run_for(12 * SECOND);
    cluster.run_as_operator("reading the claims", |client| async move {
        for position in positions {
            let request = buttonwood_messages::chain::GetClaim { source: SOURCE, position };
            assert!(client.retry_call(DESTINATION, request).await.unwrap().is_some(), "{position}");
        }
    });
}
