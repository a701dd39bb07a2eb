//! Exits with a deadline, at a destination whose confirmed time is not recent.

use buttonwood_chain::EpochCadence;
use buttonwood_messages::chain::SubmitClaim;
use buttonwood_messages::credit_waits::{WaitForCredits, WaitMode, WaitOutcome};
use buttonwood_protocol::limits::{MAX_WITHDRAWAL_OUTPUTS, MIN_LIFETIME_SECONDS};
use buttonwood_protocol::{
    Action, ClaimMode, Exit, GroupId, OperationReceipt, Output, OutputTerms,
};
use buttonwood_simulation::{Client, Cluster, Configuration, Outcome, Target};
use buttonwood_transport::testing::list_replicas;

use crate::support::*;

const LIFETIME: OutputTerms = OutputTerms::Lifetime { seconds: MIN_LIFETIME_SECONDS };

async fn withdraw(client: &Client, mode: ClaimMode, terms: &[OutputTerms]) -> OperationReceipt {
    let output = sign_withdrawal(client, 1, mode).operation.get_outputs()[0];
    let outputs = Vec::from_iter(terms.iter().map(|&terms| Output { terms, ..output }));
    let operation = client.sign_action(SOURCE, 0, u64::MAX, Action::Withdraw { outputs });
    client.submit_operations(vec![operation]).await.remove(0)
}

async fn wait_for_credit(client: &Client, exit: Exit) {
    loop {
        let call = WaitForCredits { exits: vec![exit], mode: WaitMode::UntilClaimed };
        if let Some((_, outcome)) = client.retry_call(DESTINATION, call).await.unwrap().pop() {
            return assert!(!matches!(outcome, WaitOutcome::Returned(_)), "{exit:?}");
        }
    }
}

/// Returns once the confirmed time of `DESTINATION` is no longer recent.
fn disconnect_destination(cluster: &mut Cluster) {
    let replicas = cluster.list_machines(&list_replicas(GroupId::Chain(DESTINATION)));
    let hub = cluster.list_machines(&list_hub_nodes(cluster));
    cluster.simulation.block_links(&replicas, &hub);
    cluster.simulation.run_for(6 * SECOND);
}

/// Lists the timestamp and the number of claims of each epoch of `DESTINATION` that has any.
fn list_claims(outcome: &Outcome) -> Vec<(u64, u32)> {
    let headers = outcome.epochs[DESTINATION.0 as usize].iter().map(|it| &it.certificate.header);
    headers.filter(|it| it.claim_count > 0).map(|it| (it.timestamp_ms, it.claim_count)).collect()
}

#[test]
fn a_backlog_with_deadlines_is_credited_at_once_after_a_stall() {
    const EXIT_COUNT: usize = 20_000;
    let cluster = &mut Cluster::start(Configuration::new(1));
    cluster.wait_for_leader(GroupId::Chain(DESTINATION));
    cluster.simulation.run_for(SECOND);
    disconnect_destination(cluster);
    cluster.run_as_operator("withdrawing", |client| async move {
        for _ in 0..EXIT_COUNT / MAX_WITHDRAWAL_OUTPUTS {
            withdraw(&client, ClaimMode::Automatic, &[LIFETIME; MAX_WITHDRAWAL_OUTPUTS]).await;
        }
    });
    cluster.simulation.heal_network();
    let outcome = settle_and_check(cluster);
    let claims = list_claims(&outcome);
    assert_eq!(count_credits(&outcome, DESTINATION), EXIT_COUNT);
    assert!(claims[claims.len() - 1].0 - claims[0].0 < 4_000, "{claims:?}");
}

#[test]
fn a_deadline_delays_no_delivery_or_claim_at_the_fixed_cadence() {
    let mut configuration = Configuration::new(2);
    configuration.chains[DESTINATION.0 as usize].epoch_cadence = EpochCadence::Fixed;
    let cluster = &mut Cluster::start(configuration);
    cluster.run_as_operator("paying late in a slot", |client| async move {
        // Each credit ends a slot.
        let receipt = withdraw(&client, ClaimMode::Automatic, &[OutputTerms::Final]).await;
        wait_for_credit(&client, receipt.get_exits()[0]).await;
        let receipt = withdraw(&client, ClaimMode::Manual, &[LIFETIME]).await;
        client.submit_claim(receipt.build_claim_bundle(0).unwrap()).await;

        tokio::time::sleep(6 * SECOND).await;
        let terms = [OutputTerms::Returnable, LIFETIME];
        let receipt = withdraw(&client, ClaimMode::Automatic, &terms).await;
        wait_for_credit(&client, receipt.get_exits()[1]).await;

        tokio::time::sleep(6 * SECOND).await;
        let receipt = withdraw(&client, ClaimMode::Manual, &[LIFETIME]).await;
        let call = SubmitClaim { bundle: receipt.build_claim_bundle(0).unwrap() };
        client.call_chain(DESTINATION, Target::Leader, call).await.unwrap().remove(0).unwrap();
    });
    let claims = list_claims(&settle_and_check(cluster));
    assert_eq!(Vec::from_iter(claims.iter().map(|it| it.1)), [1, 1, 2, 1]);
}

#[test]
fn an_exit_does_not_wait_for_the_staggered_deadlines_of_its_bundle() {
    let cluster = &mut Cluster::start(Configuration::new(3));
    cluster.wait_for_leader(GroupId::Chain(DESTINATION));
    cluster.simulation.run_for(SECOND);
    disconnect_destination(cluster);
    let receipt = cluster.run_as_operator("withdrawing", |client| async move {
        let seconds = MIN_LIFETIME_SECONDS..MIN_LIFETIME_SECONDS + 60;
        let terms = Vec::from_iter(seconds.map(|seconds| OutputTerms::Lifetime { seconds }));
        withdraw(&client, ClaimMode::Automatic, &terms).await
    });
    cluster.simulation.run_for(SECOND * (MIN_LIFETIME_SECONDS + 5));
    cluster.simulation.heal_network();
    cluster.run_as_operator("waiting", |client| async move {
        wait_for_credit(&client, receipt.get_exits()[25]).await;
    });
    assert_eq!(count_credits(&settle_and_check(cluster), DESTINATION), 60);
}
