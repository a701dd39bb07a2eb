//! Large batches, a contended exit quota, and repeats while the aggregator is down.

use buttonwood_chain::EpochCadence;
use buttonwood_messages::chain::{
    CALL_TIMEOUT, ChainService, ClientId, ClientRequest, SubmitOperations,
    WITHDRAWAL_LEASE_DURATION,
};
use buttonwood_messages::{Call, ErrorCode};
use buttonwood_protocol::{
    Action, Amount, ClaimMode, GroupId, Quota, RegistryChange, RegistryVersion, SignedOperation,
};
use buttonwood_simulation::{Client, Cluster, Configuration, Target, get_token};
use buttonwood_transport::GroupClient;
use buttonwood_transport::testing::list_replicas;

use crate::final_errors::{sign_token_operations, submit_operation};
use crate::support::*;

/// Calls a gateway once, and returns each operation's error.
fn submit_batch(cluster: &mut Cluster, operations: Vec<SignedOperation>) -> Vec<Option<ErrorCode>> {
    let results = cluster.run_as_operator("submitting", |client| async move {
        client.call_chain(SOURCE, Target::Gateway, SubmitOperations { operations }).await
    });
    results.unwrap().into_iter().map(|result| result.err().map(|error| error.code)).collect()
}

#[test]
fn a_large_batch_executes_in_order_within_one_slot_of_the_fixed_cadence() {
    let mut configuration = Configuration::new(1);
    configuration.chains[0].epoch_cadence = EpochCadence::Fixed;
    let cluster = &mut Cluster::start(configuration);
    measure_withdrawal_ms(cluster, 1);
    let [payment, mint, creation] = sign_token_operations(cluster, 600_000);
    let mut operations = cluster.run_as_operator("signing", |client| async move {
        let (recipient, token) = (client.get_wallet(1), get_token(SOURCE));
        let action = Action::Transfer { recipient, token, amount: Amount(1) };
        Vec::from_iter((0..3_001).map(|_| client.sign_action(SOURCE, 0, u64::MAX, action.clone())))
    });
    (operations[999], operations[1_000], operations[3_000]) = (creation, mint, payment);
    let started_at = cluster.simulation.get_elapsed();
    assert_eq!(submit_batch(cluster, operations), [None; 3_001]);
    assert!(cluster.simulation.get_elapsed() - started_at < 12 * SECOND);
    settle_and_check(cluster);
}

/// Sends withdrawals of `output_count` outputs as `client_id` for 20 s, and returns the exits made.
async fn count_accepted_exits(
    client: &Client,
    client_id: u64,
    output_count: usize,
    operation_count: usize,
) -> usize {
    let group = GroupClient::<ChainService>::new(&client.endpoint, GroupId::Chain(SOURCE));
    let (deadline, mut exit_count) = (tokio::time::Instant::now() + 20 * SECOND, 0);
    while tokio::time::Instant::now() < deadline {
        let operations =
            (0..operation_count).map(|_| sign_withdrawal(client, output_count, ClaimMode::Manual));
        let request = SubmitOperations { operations: operations.collect() }.into();
        let request = ClientRequest { client: ClientId(client_id), request };
        let reply = group.call(&request, CALL_TIMEOUT).await.unwrap().unwrap();
        let results = SubmitOperations::extract_output(reply).unwrap();
        exit_count += output_count * results.iter().flatten().count();
        tokio::time::sleep(SECOND / 10).await;
    }
    exit_count
}

#[test]
fn a_flood_of_small_withdrawals_leaves_a_share_of_the_quota_to_large_ones() {
    let quota = Quota { exits_per_second: 20, burst_seconds: 2 };
    let cluster = &mut Cluster::start(Configuration { quota, ..Configuration::new(2) });
    measure_withdrawal_ms(cluster, 40);
    let exit_counts = cluster.run_as_operator("withdrawing", |client| async move {
        tokio::join!(
            count_accepted_exits(&client, 1, 1, 20),
            count_accepted_exits(&client, 2, 30, 1)
        )
    });
    // The quota refills 400 exits meanwhile.
    assert!(exit_counts.0 >= 100 && exit_counts.1 >= 100, "exit_counts={exit_counts:?}");
}

#[test]
fn a_repeat_that_the_registry_would_now_refuse_gets_its_receipt_without_the_aggregator() {
    let cluster = &mut Cluster::start(Configuration::new(3));
    let [repeated, new] = cluster.run_as_operator("signing", |client| async move {
        [(); 2].map(|()| sign_withdrawal(&client, 20, ClaimMode::Automatic))
    });
    assert_eq!(submit_operation(cluster, &repeated), None);
    cluster.run_as_operator("lowering the quota", |client| async move {
        let quota = Quota { exits_per_second: 10, burst_seconds: 1 };
        let change = RegistryChange::SetChainQuota { chain: SOURCE, quota };
        client.update_registry(RegistryVersion(1), change).await;
    });
    cluster.simulation.run_for(5 * SECOND);
    for machine in cluster.list_machines(&list_replicas(GroupId::Aggregator)) {
        cluster.simulation.set_paused(machine, true);
    }
    assert_eq!(submit_batch(cluster, vec![new, repeated]), [Some(ErrorCode::Unavailable), None]);
}

#[test]
fn only_other_wallets_overtake_a_withdrawal_that_waits_for_quota() {
    let quota = Quota { exits_per_second: 20, burst_seconds: 2 };
    let cluster = &mut Cluster::start(Configuration { quota, ..Configuration::new(4) });
    measure_withdrawal_ms(cluster, 40);
    let operations = cluster.run_as_operator("signing", |client| async move {
        let sign_transfer = |sender_index, recipient_index| {
            let (recipient, token) = (client.get_wallet(recipient_index), get_token(SOURCE));
            let action = Action::Transfer { recipient, token, amount: Amount(1) };
            client.sign_action(SOURCE, sender_index, u64::MAX, action)
        };
        let withdrawal = sign_withdrawal(&client, 40, ClaimMode::Manual);
        vec![withdrawal, sign_transfer(1, 2), sign_transfer(0, 1), sign_transfer(1, 2)]
    });
    let refusal = Some(ErrorCode::QuotaExceeded);
    assert_eq!(submit_batch(cluster, operations), [refusal, None, refusal, refusal]);
}

#[test]
fn a_chain_that_misses_the_push_of_a_closure_refuses_withdrawals_after_its_lease() {
    let mut configuration = Configuration::new(1);
    configuration.chains[SOURCE.0 as usize].epoch_cadence = EpochCadence::Fixed;
    let cluster = &mut Cluster::start(configuration);
    // The second receipt marks the start of a slot.
    (0..2).for_each(|_| _ = measure_withdrawal_ms(cluster, 1));
    let signed = cluster.run_as_operator("closing the destination", |client| async move {
        for version in [1, 2].map(RegistryVersion) {
            let change = RegistryChange::SetChainActive { chain: DESTINATION, is_active: false };
            client.update_registry(version, change).await;
        }
        tokio::time::sleep(WITHDRAWAL_LEASE_DURATION).await;
        sign_withdrawal(&client, 1, ClaimMode::Automatic)
    });
    assert_eq!(submit_operation(cluster, &signed), Some(ErrorCode::InvalidDestination));
}
