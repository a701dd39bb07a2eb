//! A signed operation that got a final error never executes, although its cause has gone. A
//! deposed sequencer gives no final error.

use std::collections::BTreeSet;

use buttonwood_messages::ErrorCode;
use buttonwood_messages::chain::{SetClaimPolicy, SubmitClaim, SubmitOperations};
use buttonwood_messages::signed_answers::{
    ConfirmOperation, ConfirmedOutcome, MAX_REFUSAL_EXTENSION_MS,
};
use buttonwood_protocol::testing::derive_key;
use buttonwood_protocol::{
    Action, Amount, AnswerNonce, ChainId, ClaimBundle, ClaimMode, ClaimPolicy, GroupId, NodeId,
    Operation, PolicyUpdate, Quota, RegistryChange, RegistryVersion, SignedOperation, TokenId,
    TokenOperation, VersionedPolicy, encode,
};
use buttonwood_runtime::simulation::Failure;
use buttonwood_simulation::{Cluster, Configuration, Target, settle_transfers};
use buttonwood_transport::testing::list_replicas;

use crate::rotation::create_bundle;
use crate::support::*;

const GROUP: GroupId = GroupId::Chain(SOURCE);
const TOKEN: TokenId = TokenId { issuer: SOURCE, index: 7 };

/// Returns the final error of `signed`, or `None` for a receipt.
pub fn submit_operation(cluster: &mut Cluster, signed: &SignedOperation) -> Option<ErrorCode> {
    let call = SubmitOperations { operations: vec![signed.clone()] };
    cluster.run_as_operator("submitting", |client| async move {
        loop {
            match client.retry_call(SOURCE, call.clone()).await.unwrap().remove(0) {
                Err(error) if error.is_retriable() => tokio::time::sleep(SECOND).await,
                result => return result.err().map(|error| error.code),
            }
        }
    })
}

/// Signs an operation of wallet 0 again, with `offset_ms` added to its `valid_until_ms`.
pub fn sign_again(
    cluster: &mut Cluster,
    signed: &SignedOperation,
    offset_ms: i64,
) -> SignedOperation {
    let valid_until_ms = signed.operation.valid_until_ms.checked_add_signed(offset_ms).unwrap();
    let operation = Operation { valid_until_ms, ..signed.operation.clone() };
    cluster.run_as_operator("signing", |client| async move {
        operation.sign(client.endpoint.get_network_id(), &derive_key("wallet", 0))
    })
}

/// Returns a payment and a mint of `TOKEN`, and the creation of that token, which both need.
pub fn sign_token_operations(cluster: &mut Cluster, lifetime_ms: u64) -> [SignedOperation; 3] {
    cluster.run_as_operator("signing", move |client| async move {
        let valid_until_ms = client.endpoint.get_host().get_unix_time_ms() + lifetime_ms;
        let (index, amount, recipient) = (TOKEN.index, Amount(50), client.get_wallet(0));
        let creation = TokenOperation::Create { index, amount: Amount(100), cap: Amount(1_000) };
        [
            Action::Transfer { recipient: client.get_wallet(1), token: TOKEN, amount },
            Action::Issue { recipient, operation: TokenOperation::Mint { index, amount } },
            Action::Issue { recipient, operation: creation },
        ]
        .map(|action| client.sign_action(SOURCE, 0, valid_until_ms, action))
    })
}

#[test]
fn a_refusal_outlasts_its_cause_a_failover_and_a_power_loss() {
    for lifetime_ms in [600_000, 1 << 50] {
        let cluster = &mut Cluster::start(Configuration::new(1));
        let [payment, mint, creation] = &sign_token_operations(cluster, lifetime_ms);
        let assert_refused = |cluster: &mut Cluster| {
            assert_eq!(submit_operation(cluster, payment), Some(ErrorCode::InsufficientBalance));
            assert_eq!(submit_operation(cluster, mint), Some(ErrorCode::UnknownToken));
        };
        assert_refused(cluster);
        assert_eq!(submit_operation(cluster, creation), None);
        assert_refused(cluster);

        let sequencer = cluster.wait_for_leader(GROUP);
        cluster.simulation.fail_machine(cluster.get_machine(sequencer), Failure::PowerLoss);
        assert_refused(cluster);
        for machine in cluster.list_machines(&list_replicas(GROUP)) {
            cluster.simulation.fail_machine(machine, Failure::PowerLoss);
            cluster.restart_machine(machine);
        }
        assert_refused(cluster);

        let [earlier, later] = [-1, 1].map(|offset_ms| sign_again(cluster, payment, offset_ms));
        assert_eq!(submit_operation(cluster, &earlier), Some(ErrorCode::InsufficientBalance));
        assert_eq!(submit_operation(cluster, &later), None);
        assert_eq!(submit_operation(cluster, payment), None, "an executed id gets its receipt");
        let outcome = settle_and_check(cluster);
        let executed = outcome.epochs[0].iter().flat_map(|epoch| &epoch.record.operations);
        assert_eq!(Vec::from_iter(executed), [creation, &later]);
    }
}

#[test]
fn a_refusal_becomes_an_expiry_once_its_time_has_passed() {
    let cluster = &mut Cluster::start(Configuration::new(2));
    let [payment, _, creation] = &sign_token_operations(cluster, 20_000);
    assert_eq!(submit_operation(cluster, payment), Some(ErrorCode::InsufficientBalance));
    assert_eq!(submit_operation(cluster, creation), None);
    let mut codes = Vec::from_iter((0..30).map(|_| {
        cluster.simulation.run_for(SECOND);
        submit_operation(cluster, payment)
    }));
    codes.dedup();
    assert_eq!(codes, [Some(ErrorCode::InsufficientBalance), Some(ErrorCode::Expired)]);
}

/// Returns the signed final error of `signed`, or `None` for a receipt.
fn confirm_operation(
    cluster: &mut Cluster,
    signed: &SignedOperation,
    refuse_until_ms: u64,
) -> Option<ErrorCode> {
    let (encoded, nonce) = (encode(signed).into(), AnswerNonce([0; 16]));
    let call = ConfirmOperation { encoded, refuse_until_ms, nonce };
    cluster.run_as_operator("confirming", |client| async move {
        match client.retry_call(SOURCE, call).await.unwrap() {
            ConfirmedOutcome::Executed(_) => None,
            ConfirmedOutcome::Refused(error, _) => Some(error.code),
        }
    })
}

#[test]
fn a_confirmation_extends_a_new_recorded_or_expired_refusal_up_to_the_limit() {
    use ErrorCode::{Expired, InsufficientBalance};
    for (is_recorded, wait_seconds, code) in
        [(false, 0, InsufficientBalance), (true, 0, InsufficientBalance), (false, 30, Expired)]
    {
        let cluster = &mut Cluster::start(Configuration::new(2));
        let [payment, ..] = &sign_token_operations(cluster, 20_000);
        if is_recorded {
            assert_eq!(submit_operation(cluster, payment), Some(code));
        }
        cluster.simulation.run_for(wait_seconds * SECOND);
        assert_eq!(confirm_operation(cluster, payment, u64::MAX), Some(code));
        // A shorter extension must not replace it.
        let refuse_until_ms = payment.operation.valid_until_ms + 60_000;
        assert_eq!(confirm_operation(cluster, payment, refuse_until_ms), Some(code));
        let [.., creation] = &sign_token_operations(cluster, 20_000);
        assert_eq!(confirm_operation(cluster, creation, u64::MAX), None);

        let sequencer = cluster.wait_for_leader(GROUP);
        cluster.simulation.fail_machine(cluster.get_machine(sequencer), Failure::PowerLoss);
        let [covered, later] = [0, 1].map(|excess_ms| {
            sign_again(cluster, payment, MAX_REFUSAL_EXTENSION_MS as i64 + excess_ms)
        });
        assert_eq!(submit_operation(cluster, &covered), Some(code));
        assert_eq!(submit_operation(cluster, &later), None);
        assert_eq!(confirm_operation(cluster, payment, u64::MAX), None);
    }
}

#[test]
fn an_invalid_signature_does_not_block_the_transfer_id() {
    let cluster = &mut Cluster::start(Configuration::new(3));
    let [payment, _, creation] = &sign_token_operations(cluster, 600_000);
    let forged = SignedOperation { signature: creation.signature.clone(), ..payment.clone() };
    assert_eq!(submit_operation(cluster, &forged), Some(ErrorCode::InvalidSignature));
    assert_eq!(submit_operation(cluster, creation), None);
    assert_eq!(submit_operation(cluster, payment), None);
}

#[test]
fn a_withdrawal_above_the_burst_stays_refused_after_the_quota_is_raised() {
    let cluster = &mut Cluster::start(Configuration::new(4));
    let withdrawal = cluster.run_as_operator("signing", |client| async move {
        sign_withdrawal(&client, 20, ClaimMode::Automatic)
    });
    for (version, exits_per_second) in [(1, 10), (2, 1_000)] {
        cluster.run_as_operator("setting the quota", move |client| async move {
            let quota = Quota { exits_per_second, burst_seconds: 1 };
            let change = RegistryChange::SetChainQuota { chain: SOURCE, quota };
            client.update_registry(RegistryVersion(version), change).await;
        });
        cluster.simulation.run_for(5 * SECOND);
        assert_eq!(submit_operation(cluster, &withdrawal), Some(ErrorCode::RequestTooLarge));
    }
}

fn set_blocked_sources(cluster: &mut Cluster, version: u64, blocked_sources: BTreeSet<ChainId>) {
    cluster.run_as_operator("setting the policy", move |client| async move {
        let policy = ClaimPolicy { blocked_sources, ..Default::default() };
        let (network, key) = (client.endpoint.get_network_id(), derive_key("wallet", 0));
        let update =
            PolicyUpdate::sign(DESTINATION, VersionedPolicy::new(version, policy), network, &key);
        let call = SetClaimPolicy { update };
        while let Err(error) = client.call_chain(DESTINATION, Target::Leader, call.clone()).await {
            assert!(error.is_retriable(), "{error}");
        }
    });
}

fn claim_exit(
    cluster: &mut Cluster,
    target: Target,
    bundle: &ClaimBundle,
) -> Result<(), ErrorCode> {
    let call = SubmitClaim { bundle: bundle.clone() };
    let result = cluster.run_as_operator("claiming", move |client| async move {
        client.call_chain(DESTINATION, target, call).await?.remove(0)
    });
    result.map(drop).map_err(|error| error.code)
}

#[test]
fn a_deposed_sequencer_does_not_refuse_a_claim_that_its_successor_has_credited() {
    let mut cluster = Cluster::start(Configuration::new(6));
    let (group, bundle) = (GroupId::Chain(DESTINATION), create_bundle(&mut cluster));
    set_blocked_sources(&mut cluster, 1, [SOURCE].into());
    assert_eq!(claim_exit(&mut cluster, Target::Leader, &bundle), Err(ErrorCode::RefusedByPolicy));

    let leader = cluster.wait_for_leader(group);
    let NodeId::Replica { index, .. } = leader else { unreachable!("only replicas lead") };
    let machine = cluster.get_machine(leader);
    let mut peers = cluster.list_machines(&list_replicas(group));
    peers.retain(|peer| *peer != machine);
    cluster.simulation.block_links(&[machine], &peers);
    cluster.simulation.block_links(&peers, &[machine]);
    cluster.simulation.set_paused(machine, true);
    set_blocked_sources(&mut cluster, 2, BTreeSet::new());
    assert_eq!(claim_exit(&mut cluster, Target::Leader, &bundle), Ok(()));

    cluster.simulation.resume_from_suspension(machine);
    let result = claim_exit(&mut cluster, Target::Replica(index), &bundle);
    assert_eq!(result, Err(ErrorCode::NotSequencer));
    cluster.simulation.heal_network();
    assert_eq!(count_credits(&settle_transfers(&mut cluster), DESTINATION), 1);
}

#[test]
fn a_withdrawal_is_accepted_as_soon_as_the_aggregator_has_raised_the_quota() {
    let cluster = &mut Cluster::start(Configuration::new(5));
    for (version, exits_per_second, expected) in
        [(1, 10, Some(ErrorCode::RequestTooLarge)), (2, 1_000, None)]
    {
        let withdrawal = cluster.run_as_operator("setting the quota", move |client| async move {
            let quota = Quota { exits_per_second, burst_seconds: 1 };
            let change = RegistryChange::SetChainQuota { chain: SOURCE, quota };
            client.update_registry(RegistryVersion(version), change).await;
            sign_withdrawal(&client, 20, ClaimMode::Automatic)
        });
        if expected.is_some() {
            // The chain learns of the lower quota with its next certificate.
            cluster.simulation.run_for(5 * SECOND);
        }
        assert_eq!(submit_operation(cluster, &withdrawal), expected);
    }
}
