//! `policy show` and `policy set`.

use buttonwood_client::{
    ClaimWait, ErrorCode, OutputStatus, PolicyHold, TransferQuery, TransferStatus,
};
use buttonwood_protocol::{ChainId, ClaimMode, GroupId, NodeId, OperationReceipt, VersionedPolicy};
use buttonwood_replication::Role;
use serde_json::json;
use tokio::time::{sleep, timeout};

use super::{Payments, get_replica};
use crate::guards::kill_group;
use crate::harness::{Network, TIMEOUT, TOKEN, wait_until, withdraw_unchecked};
use crate::three_chains::build_output;

const SET: &str = "policy set --chain 1 --key alice.key";

async fn withdraw_held(network: &Network, amount: u128, expected: PolicyHold) -> OperationReceipt {
    let outputs = vec![network.build_output(amount, ClaimMode::Automatic)];
    let receipt = withdraw_unchecked(&network.client, &network.alice, ChainId(0), outputs).await;
    let (source, payment) = (ChainId(0), receipt.get_exits()[0].payment);
    let (sender, transfer_id) = (payment.sender, payment.transfer_id);
    let query = TransferQuery { source, sender, transfer_id, valid_until_ms: None };
    let status = network.client.get_transfer_status(query).await.unwrap();
    let TransferStatus::Certified { outputs, .. } = status else { panic!("{status:?}") };
    assert_eq!(outputs, [OutputStatus::ExitCertified(ClaimWait::DestinationPolicy(expected))]);
    receipt
}

/// A restarted replica cannot elect a successor before it has passed the restart gate and caught up.
async fn wait_until_voting(network: &Network, replica: NodeId) {
    let poll = async {
        while !matches!(
            network.cluster.get_operator().get_role(replica).await,
            Ok(Role::Follower { leader: Some(_) } | Role::Leader { .. })
        ) {
            sleep(TIMEOUT / 1000).await;
        }
    };
    timeout(TIMEOUT, poll).await.unwrap_or_else(|_| panic!("{replica} does not vote"));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn policy_needs_the_authority_survives_restarts_and_releases_held_exits() {
    // Every entry is flushed on some replica soon, so restarts read the policy from the store.
    let network = Network::start_with_spec(|spec| {
        let replication = &mut spec.settings.chain.replication;
        (replication.flush_interval_bytes, replication.min_flush_interval_ms) = (16 << 10, 0);
    });
    let network = network.await;
    let (client, payments) = (&network.client, Payments::start_unchecked(&network));
    let outcome = network.run("policy set --chain 1 --key bob.key --block 0");
    outcome.expect_error(3, "PERMISSION_DENIED", "is not the token authority");
    network.run(&format!("{SET} --block 9")).expect_error(3, "UNKNOWN_CHAIN", "chain 9");
    network.run(&format!("{SET} --unblock 9")).expect_error(3, "UNKNOWN_CHAIN", "chain 9");
    network.run(&format!("{SET} --block 1")).expect_error(2, "INVALID_ARGUMENT", "own chain");
    let minimums = format!("{SET} --minimum {TOKEN}=5base --minimum {TOKEN}=6base");
    network.run(&minimums).expect_error(2, "INVALID_ARGUMENT", "the second for its token");
    for change in ["--accept 0:7", "--refuse 1:0", "--minimum 0:7=5base"] {
        network.run(&format!("{SET} {change}")).expect_error(3, "UNKNOWN_TOKEN", "has not created");
    }
    assert_eq!(network.run("policy show --chain 1").expect_json()["version"], 0);

    network.run(&format!("{SET} --minimum {TOKEN}=5base")).expect_json();
    let first = client.get_claim_policy(ChainId(1)).await.unwrap();
    let small = withdraw_held(&network, 3, PolicyHold::BelowMinimum(TOKEN)).await;
    network.run(&format!("{SET} --refuse {TOKEN}")).expect_json();
    let refused = withdraw_held(&network, 7, PolicyHold::UnacceptedToken(TOKEN)).await;
    let outputs = vec![build_output(1, network.alice.get_address(), 1, ClaimMode::Automatic)];
    let action = buttonwood_protocol::Action::Withdraw { outputs };
    let given_id = buttonwood_client::generate_transfer_id();
    for (result, may_execute) in [
        (network.alice.sign_action(client, ChainId(0), given_id, action.clone()).await, true),
        (network.alice.sign_new_action(client, ChainId(0), action).await, false),
    ] {
        let error = result.unwrap_err();
        assert_eq!((error.code, error.is_retriable()), (ErrorCode::RefusedByPolicy, may_execute));
    }
    let early = VersionedPolicy { version: 99, ..VersionedPolicy::default() };
    let single_attempt = client.with_retry_policy(buttonwood_client::RetryPolicy::none());
    let error =
        single_attempt.set_claim_policy(&network.alice, ChainId(1), early).await.unwrap_err();
    assert!(error.is_retriable(), "the update becomes valid after version 98: {error}");
    let block = format!("{SET} --accept-listed --block 0");
    let expected = network.run(&block).expect_json();
    assert_eq!(network.run(&block).expect_json(), expected);
    assert_eq!((&expected["version"], &expected["blocked_sources"]), (&json!(3), &json!([0])));
    client.set_claim_policy(&network.alice, ChainId(1), first.clone()).await.unwrap();
    assert_eq!(network.run("policy show --chain 1").expect_json(), expected);
    for version in 1..=3 {
        let stale = VersionedPolicy { version, ..VersionedPolicy::default() };
        let error = client.set_claim_policy(&network.alice, ChainId(1), stale).await.unwrap_err();
        assert_eq!(error.code, ErrorCode::InvalidArgument);
    }

    let replicas = [0, 1, 2].map(|index| get_replica(1, index));
    network.cluster.kill_nodes(&replicas).unwrap();
    replicas.iter().for_each(|node| network.cluster.start_node(*node).unwrap());
    assert_eq!(network.run("policy show --chain 1").expect_json(), expected);
    network.cluster.wait_until_ready().await.unwrap();
    for replica in replicas {
        wait_until_voting(&network, replica).await;
    }
    let sequencer = client.get_replica_status(ChainId(1), None).await.unwrap().node;
    network.cluster.kill_node(sequencer).unwrap();
    client.set_claim_policy(&network.alice, ChainId(1), first).await.unwrap();
    assert_eq!(network.run("policy show --chain 1").expect_json(), expected);
    let blocked = withdraw_held(&network, 11, PolicyHold::BlockedSource(ChainId(0))).await;
    let error = client.claim_output(&blocked, 0).await.unwrap_err();
    assert_eq!(error.code, ErrorCode::RefusedByPolicy);

    network.run(&format!("{SET} --unblock 0 --minimum {TOKEN}=0base")).expect_json();
    for receipt in [small, refused, blocked] {
        client.wait_for_settlement(&receipt).await.unwrap();
    }
    let paid = payments.stop().await + 3 + 7 + 11;
    network.check_balances(paid, paid).await;
}

#[tokio::test]
async fn a_change_that_needs_no_complete_token_list_works_without_the_aggregator() {
    let network = Network::start().await;
    network.run(&format!("{SET} --accept {TOKEN}")).expect_json();
    kill_group(&network, GroupId::Aggregator);
    let report = network.run(&format!("{SET} --refuse {TOKEN} --minimum {TOKEN}=5base"));
    assert_eq!(report.expect_json()["accepted_tokens"], json!([]));
    for (command, field) in [("token list", "tokens"), ("policy show --chain 0", "accepted_tokens")]
    {
        wait_until("the command prints the known tokens", || {
            let outcome = network.run(&format!("{command} --timeout-seconds 5"));
            outcome.expect_error(4, "UNAVAILABLE", "")[field].is_array()
        });
    }
}
