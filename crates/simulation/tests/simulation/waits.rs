//! Waits for settlement, and calls that expire or share a message with other clients' calls.

use std::time::Duration;

use buttonwood_chain::EpochCadence;
use buttonwood_messages::ApiError;
use buttonwood_messages::call_batch::{BatchedCall, CallBatch, CallTimeout};
use buttonwood_messages::chain::{
    CALL_TIMEOUT, ChainReply, ChainRequest, ChainService, ClientId, ClientRequest, ExitStatus,
    GetCertificate, SubmitOperations,
};
use buttonwood_messages::credit_waits::{WaitForCredits, WaitMode};
use buttonwood_protocol::{
    Action, Amount, ClaimMode, GroupId, NodeId, OperationReceipt, SignedOperation, decode, encode,
};
use buttonwood_runtime::simulation::Failure;
use buttonwood_simulation::{Client, Cluster, Configuration, Outcome, Target, Task, get_token};
use buttonwood_transport::GroupClient;
use buttonwood_transport::testing::list_replicas;
use futures::future::join_all;
use tokio::sync::mpsc;
use tokio::time::Instant;

use crate::support::*;

type Results = Vec<Result<OperationReceipt, ApiError>>;

fn start_submission(
    cluster: &Cluster,
    operations: Vec<SignedOperation>,
    timeout_ms: u32,
) -> Task<Results> {
    cluster.spawn_task(GATEWAY, move |client| async move {
        let (target, call) =
            (Target::WaitingGateway { timeout_ms }, SubmitOperations { operations });
        client.call_chain(SOURCE, target, call).await.unwrap()
    })
}

fn sign_one(cluster: &mut Cluster, claim_mode: ClaimMode) -> Vec<SignedOperation> {
    cluster.run_as_operator("signing", move |client| async move {
        vec![sign_withdrawal(&client, 1, claim_mode)]
    })
}

/// Lists what the answers to waiting submissions said about `receipt`'s exit.
fn list_exit_statuses<'a>(outcome: &'a Outcome, receipt: &OperationReceipt) -> Vec<&'a ExitStatus> {
    let statuses = outcome.calls.iter().filter_map(|call| match (&call.request, &call.result) {
        (ChainRequest::GetExitStatus(request), Ok(ChainReply::GetExitStatus(status))) => {
            (request.exit == receipt.get_exits()[0]).then_some(status)
        }
        _ => None,
    });
    statuses.collect()
}

fn start_cluster(configuration: Configuration) -> Cluster {
    let mut cluster = Cluster::start(configuration);
    measure_withdrawal_ms(&mut cluster, 1);
    cluster.simulation.run_for(SECOND);
    cluster
}

#[test]
fn a_wait_is_registered_again_at_the_next_sequencer_of_its_destination() {
    for is_paused in [false, true] {
        let (cluster, group) =
            (&mut start_cluster(Configuration::new(1)), GroupId::Chain(DESTINATION));
        let replicas = cluster.list_machines(&list_replicas(group));
        let sequencer = cluster.wait_for_leader(group);
        let sequencer = cluster.get_machine(sequencer);
        // The credit cannot be certified before the failover.
        cluster.simulation.block_links(&replicas, &cluster.list_machines(&cluster.list_checkers()));
        let operations = sign_one(cluster, ClaimMode::Automatic);
        let submission = start_submission(cluster, operations, 15_000);
        cluster.simulation.run_for(SECOND / 2);
        assert!(!submission.is_finished());
        match is_paused {
            true => cluster.simulation.set_paused(sequencer, true),
            false => cluster.simulation.fail_machine(sequencer, Failure::PowerLoss),
        }
        cluster.simulation.heal_network();
        let failed_at = cluster.simulation.get_elapsed();
        let receipt = cluster.wait_for_task("waiting", submission).remove(0).unwrap();
        // The read at the timeout would find the credit too.
        assert!(cluster.simulation.get_elapsed() - failed_at < 10 * SECOND);
        match is_paused {
            true => cluster.simulation.set_paused(sequencer, false),
            false => cluster.restart_machine(sequencer),
        }
        let outcome = settle_and_check(cluster);
        assert!(matches!(list_exit_statuses(&outcome, &receipt)[..], [ExitStatus::Claimed(_), ..]));
    }
}

#[test]
fn a_wait_gives_the_receipt_for_a_manual_exit_at_once_and_for_a_silent_destination_at_its_timeout()
{
    let cluster = &mut start_cluster(Configuration::new(2));
    let wait_for_receipt = |cluster: &mut Cluster, claim_mode| {
        let (operations, started_at) =
            (sign_one(cluster, claim_mode), cluster.simulation.get_elapsed());
        let submission = start_submission(cluster, operations, 5_000);
        let receipt = cluster.wait_for_task("waiting", submission).remove(0).unwrap();
        (receipt, (cluster.simulation.get_elapsed() - started_at).as_secs())
    };
    let (manual, manual_seconds) = wait_for_receipt(cluster, ClaimMode::Manual);
    let replicas = cluster.list_machines(&list_replicas(GroupId::Chain(DESTINATION)));
    cluster.simulation.partition_machines(&replicas);
    let (_, silent_seconds) = wait_for_receipt(cluster, ClaimMode::Automatic);
    assert_eq!([manual_seconds, silent_seconds], [0, 5 + 3]);
    cluster.simulation.heal_network();
    let outcome = settle_and_check(cluster);
    assert!(matches!(
        list_exit_statuses(&outcome, &manual)[..],
        [ExitStatus::Unclaimed { .. }, ..]
    ));
}

#[test]
fn a_wait_spans_the_long_polls_of_a_destination_at_the_fixed_cadence() {
    let mut configuration = Configuration::new(3);
    configuration.chains[DESTINATION.0 as usize].epoch_cadence = EpochCadence::Fixed;
    let cluster = &mut start_cluster(configuration);
    // The first answer marks the start of a slot, so the second wait takes all of the next.
    let receipts = [(); 2].map(|()| {
        let operations = sign_one(cluster, ClaimMode::Automatic);
        let submission = start_submission(cluster, operations, 15_000);
        cluster.wait_for_task("waiting", submission).remove(0).unwrap()
    });
    let outcome = settle_and_check(cluster);
    for receipt in receipts {
        assert!(matches!(list_exit_statuses(&outcome, &receipt)[..], [ExitStatus::Claimed(_), ..]));
    }
}

fn sign_transfers(client: &Client, count: usize) -> Vec<SignedOperation> {
    let (recipient, token) = (client.get_wallet(1), get_token(SOURCE));
    let action = Action::Transfer { recipient, token, amount: Amount(1) };
    (0..count).map(|_| client.sign_action(SOURCE, 0, u64::MAX, action.clone())).collect()
}

fn count_operations(outcome: &Outcome, operations: &[SignedOperation]) -> usize {
    let executed = outcome.epochs[SOURCE.0 as usize].iter().flat_map(|it| &it.record.operations);
    executed.filter(|signed| operations.contains(signed)).count()
}

#[test]
fn operations_that_expire_during_a_failover_are_not_executed_by_the_next_sequencer() {
    let (cluster, group) = (&mut start_cluster(Configuration::new(4)), GroupId::Chain(SOURCE));
    let replicas = cluster.list_machines(&list_replicas(group));
    replicas
        .iter()
        .for_each(|machine| cluster.simulation.fail_machine(*machine, Failure::PowerLoss));
    let [short, long] = cluster.run_as_operator("signing", |client| async move {
        [3, 3].map(|count| sign_transfers(&client, count))
    });
    let submissions = [(&short, 500), (&long, 15_000)]
        .map(|(operations, timeout_ms)| start_submission(cluster, operations.clone(), timeout_ms));
    cluster.simulation.run_for(SECOND);
    replicas.iter().for_each(|machine| cluster.restart_machine(*machine));
    let [expired, executed] = submissions.map(|task| cluster.wait_for_task("submitting", task));
    assert!(expired.iter().all(|result| result.as_ref().is_err_and(ApiError::is_retriable)));
    assert!(executed.iter().all(Result::is_ok), "{executed:?}");
    let outcome = settle_and_check(cluster);
    assert_eq!([&short, &long].map(|operations| count_operations(&outcome, operations)), [0, 3]);
}

#[test]
fn a_call_that_expires_midway_executes_a_prefix_and_an_admitted_one_never_expires() {
    const OPERATION_COUNT: usize = 3_001;
    let cluster = &mut start_cluster(Configuration::new(5));
    let mut calls = Vec::new();
    for timeout_ms in [0, 2, 4, 8, 16, 32, 64, 128, 15_000] {
        let operations = cluster.run_as_operator("signing", |client| async move {
            sign_transfers(&client, OPERATION_COUNT)
        });
        let submission = start_submission(cluster, operations.clone(), timeout_ms);
        let results = cluster.wait_for_task("submitting", submission);
        let receipt_count = results.iter().take_while(|result| result.is_ok()).count();
        let later = &results[receipt_count..];
        assert!(later.iter().all(|result| result.as_ref().is_err_and(ApiError::is_retriable)));
        calls.push((operations, receipt_count));
    }
    let counts = Vec::from_iter(calls.iter().map(|call| call.1));
    assert_eq!([counts[0], counts[8]], [0, OPERATION_COUNT]);
    assert!(counts.iter().any(|count| (1..OPERATION_COUNT).contains(count)), "{counts:?}");
    let outcome = settle_and_check(cluster);
    for (operations, receipt_count) in calls {
        let first_expired = operations.get(receipt_count..=receipt_count).unwrap_or_default();
        assert_eq!(count_operations(&outcome, first_expired), 0);
    }
}

/// Repeats one call until each of its withdrawals has its own receipt. Those of each attempt must be in order.
async fn repeat_withdrawals(client: &Client, target: Target, count: usize) {
    let sign_operation = |_| sign_withdrawal(client, 1, ClaimMode::Automatic);
    let call = SubmitOperations { operations: (0..count).map(sign_operation).collect() };
    loop {
        let results = client.call_chain(SOURCE, target, call.clone()).await;
        let results = results.unwrap_or_else(|error| vec![Err(error); count]);
        for (signed, result) in call.operations.iter().zip(&results) {
            let is_right =
                result.as_ref().map_or_else(ApiError::is_retriable, |it| it.is_for(signed));
            assert!(is_right, "{result:?}");
        }
        assert!(results.iter().flatten().map(|it| it.get_exits()[0].position).is_sorted());
        if results.iter().all(Result::is_ok) {
            return;
        }
        tokio::time::sleep(SECOND / 4).await;
    }
}

/// A gateway merges the calls of one client that wait for the same batch, and gives them the latest deadline.
#[test]
fn merged_calls_with_different_timeouts_execute_once_and_in_order_across_a_failover() {
    for seed in 0..3 {
        let configuration = Configuration { has_trusted_proxy: true, ..Configuration::new(seed) };
        let cluster = &mut Cluster::start(configuration);
        let leader = cluster.wait_for_leader(GroupId::Chain(SOURCE));
        let calls = cluster.spawn_task(NodeId::Operator, |client| async move {
            let client = client.with_forwarded_address("192.0.2.1");
            let calls = (0..400).map(async |index: usize| {
                tokio::time::sleep(Duration::from_millis(index as u64)).await;
                let target = match index % 3 {
                    0 => Target::WaitingGateway { timeout_ms: 100 },
                    _ => Target::Gateway,
                };
                repeat_withdrawals(&client, target, 2 + index % 5).await
            });
            join_all(calls).await;
        });
        let crash_time_ms = cluster.simulation.draw_random(100..=300);
        cluster.simulation.run_for(Duration::from_millis(crash_time_ms));
        let machine = cluster.get_machine(leader);
        cluster.simulation.fail_machine(machine, Failure::PowerLoss);
        cluster.restart_machine(machine);
        cluster.wait_for_task("ending the calls", calls);
        let outcome = settle_and_check(cluster);
        let epochs = outcome.epochs[SOURCE.0 as usize].iter();
        let operation_count: usize = epochs.map(|epoch| epoch.record.operations.len()).sum();
        assert_eq!(operation_count, 1_600, "seed {seed}");
    }
}

#[test]
fn a_reply_does_not_wait_for_another_clients_call_in_its_batch() {
    let cluster = &mut start_cluster(Configuration::new(6));
    let replies = cluster.run_as_operator("calling", |client| async move {
        let signed = sign_withdrawal(&client, 1, ClaimMode::Manual);
        let exits = client.submit_operations(vec![signed]).await[0].get_exits().to_vec();
        let started_at = Instant::now();
        let build_call = |(client, request): (u64, Vec<u8>)| BatchedCall {
            client: ClientId(client),
            timeout: CallTimeout::from_deadline(started_at + 5 * SECOND),
            request,
        };
        let nested = CallBatch { calls: Vec::new(), max_reply_bytes: 0, sink: None };
        let requests = [
            encode(&ChainRequest::from(WaitForCredits {
                exits,
                mode: WaitMode::UntilClaimedOrHeld,
            })),
            encode(&ChainRequest::from(GetCertificate { height: None })),
            encode(&ChainRequest::from(nested)),
            vec![0xff],
        ];
        let (sender, mut receiver) = mpsc::unbounded_channel();
        let sink = move |response| sender.send((response, started_at.elapsed())).is_ok();
        let batch = CallBatch {
            calls: (0..).zip(requests).map(build_call).collect(),
            max_reply_bytes: 1 << 20,
            sink: Some(std::sync::Arc::new(sink.clone())),
        };
        let group = GroupClient::<ChainService>::new(&client.endpoint, GroupId::Chain(DESTINATION));
        let call = ClientRequest { client: ClientId(0), request: batch.into() };
        sink(group.call(&call, CALL_TIMEOUT).await.unwrap());
        let mut replies = Vec::new();
        while let Ok((response, elapsed)) = receiver.try_recv() {
            let Ok(ChainReply::CallBatch(part)) = response else { panic!("{response:?}") };
            replies.extend(part.into_iter().map(|it| (it.call_index, it.reply, elapsed)));
        }
        replies.sort();
        replies
    });
    let describe = |(_, reply, elapsed): &(u16, Vec<u8>, Duration)| {
        let description = match decode::<Result<ChainReply, ApiError>>(reply).unwrap() {
            Ok(ChainReply::WaitForCredits(outcomes)) => {
                assert!(outcomes.is_empty(), "{outcomes:?}");
                "no credit"
            }
            Ok(ChainReply::GetCertificate(_)) => "certificate",
            Err(error) if error.is_retriable() => "retriable",
            reply => panic!("{reply:?}"),
        };
        (description, elapsed.as_secs())
    };
    let expected = [("no credit", 5), ("certificate", 0), ("retriable", 0), ("retriable", 0)];
    assert_eq!(Vec::from_iter(replies.iter().map(describe)), expected);
}
