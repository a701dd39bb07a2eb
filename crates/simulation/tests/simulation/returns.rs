//! Returns: their reasons, deadlines and budget, and random runs that have them.

use std::time::Duration;

use buttonwood_delivery::MAX_RETURNS_PER_SECOND;
use buttonwood_messages::chain::{GetClaim, GetClaimProof, SetClaimPolicy, SubmitClaim};
use buttonwood_messages::credit_waits::{WaitForCredits, WaitMode, WaitOutcome};
use buttonwood_protocol::limits::{MAX_WITHDRAWAL_OUTPUTS, MIN_LIFETIME_SECONDS};
use buttonwood_protocol::testing::derive_key;
use buttonwood_protocol::{
    Action, Amount, ChainId, ClaimMode, ClaimPolicy, EpochError, Exit, GroupId, OperationReceipt,
    Output, OutputTerms, PolicyUpdate, Quota, RegistryChange, RegistryVersion, ReturnReason,
    VersionedPolicy, WalletState,
};
use buttonwood_runtime::simulation::Failure;
use buttonwood_simulation::{
    Client, Cluster, Configuration, Outcome, ReturnLie, get_token, run_seed,
};
use buttonwood_transport::testing::list_replicas;
use futures::future::{join, join_all};
use tokio::time::Instant;

use crate::support::*;

const BLOCKED_WALLET: usize = 2;

fn build_output(client: &Client, terms: OutputTerms) -> Output {
    Output { terms, ..sign_withdrawal(client, 1, ClaimMode::Automatic).operation.get_outputs()[0] }
}

async fn execute_action(client: &Client, chain: ChainId, action: Action) -> OperationReceipt {
    client.submit_operations(vec![client.sign_action(chain, 0, u64::MAX, action)]).await.remove(0)
}

async fn withdraw(client: &Client, outputs: Vec<Output>) -> OperationReceipt {
    execute_action(client, SOURCE, Action::Withdraw { outputs }).await
}

async fn set_policy(client: &Client, chain: ChainId, version: u64, policy: ClaimPolicy) {
    let (next, key) = (VersionedPolicy::new(version, policy), derive_key("wallet", 0));
    let update = PolicyUpdate::sign(chain, next, client.get_network_id(), &key);
    client.retry_call(chain, SetClaimPolicy { update }).await.unwrap();
}

async fn block_wallet(client: &Client, chain: ChainId, wallet_index: usize) {
    let (wallet, state) = (client.get_wallet(wallet_index), WalletState::Blocked);
    execute_action(client, chain, Action::SetWallet { wallet, state }).await;
}

/// Returns `None` for a credit. It claims nothing.
async fn wait_for_outcome(client: &Client, exit: Exit) -> Option<ReturnReason> {
    loop {
        let call = WaitForCredits { exits: vec![exit], mode: WaitMode::UntilClaimed };
        match client.retry_call(exit.destination, call).await.unwrap().pop() {
            Some((_, WaitOutcome::Returned(receipt))) => return Some(receipt.reason),
            Some(_) => return None,
            None => {}
        }
    }
}

async fn claim_output(
    client: &Client,
    receipt: &OperationReceipt,
    index: usize,
) -> Option<ReturnReason> {
    let bundle = receipt.build_claim_bundle(index).unwrap();
    let result = client.retry_call(DESTINATION, SubmitClaim { bundle }).await.unwrap().remove(0);
    result.err().map(|error| error.return_receipt.expect("the error is a return").reason)
}

/// Lists the booking time and the reason of each return by `chain`.
fn list_returns(outcome: &Outcome, chain: ChainId) -> Vec<(u64, ReturnReason)> {
    Vec::from_iter(outcome.epochs[chain.0 as usize].iter().flat_map(|epoch| {
        let time_ms = epoch.certificate.inclusion.get_checkpoint().time_ms;
        epoch.record.witness.input.extension.returns.iter().map(move |it| (time_ms, it.reason))
    }))
}

#[test]
fn each_refusal_returns_the_exit_and_its_source_credits_that_whatever_its_own_rules_are() {
    let cluster = &mut Cluster::start(Configuration::new(1));
    cluster.run_as_operator("returning exits", |client| async move {
        let (token, refused_token) = (get_token(SOURCE), get_token(DESTINATION));
        let policy = ClaimPolicy {
            accepted_tokens: Some([token].into()),
            minimum_amounts: [(token, Amount(5))].into(),
            ..ClaimPolicy::default()
        };
        set_policy(&client, DESTINATION, 1, policy).await;
        let refusing_policy = ClaimPolicy {
            blocked_sources: [DESTINATION].into(),
            accepted_tokens: Some([].into()),
            minimum_amounts: [(token, Amount(1_000))].into(),
        };
        set_policy(&client, SOURCE, 1, refusing_policy).await;
        block_wallet(&client, DESTINATION, BLOCKED_WALLET).await;
        let (wallet, state) = (client.get_wallet(1), WalletState::Open);
        execute_action(&client, DESTINATION, Action::SetWallet { wallet, state }).await;
        for chain in [SOURCE, DESTINATION] {
            execute_action(&client, chain, Action::RequireOpenWallets { is_required: true }).await;
        }

        let accepted =
            Output { amount: Amount(5), ..build_output(&client, OutputTerms::Returnable) };
        let to_blocked = Output { recipient: client.get_wallet(BLOCKED_WALLET), ..accepted };
        let cases = [
            (accepted, None),
            (Output { token: refused_token, ..accepted }, Some(ReturnReason::UnacceptedToken)),
            (Output { amount: Amount(4), ..accepted }, Some(ReturnReason::BelowMinimum)),
            (to_blocked, Some(ReturnReason::BlockedRecipient)),
            (
                Output { recipient: client.get_wallet(3), ..accepted },
                Some(ReturnReason::UnopenedRecipient),
            ),
            (Output { terms: OutputTerms::Final, ..to_blocked }, None),
        ];
        let receipt = withdraw(&client, cases.map(|(output, _)| output).into()).await;
        for (index, (exit, (_, expected))) in receipt.get_exits().iter().zip(cases).enumerate() {
            assert_eq!(wait_for_outcome(&client, *exit).await, expected);
            assert_eq!(claim_output(&client, &receipt, index).await, expected);
            let call = GetClaim { source: SOURCE, position: exit.position };
            assert_eq!(
                client.retry_call(DESTINATION, call).await.unwrap().is_some(),
                expected.is_none()
            );
        }

        let policy = ClaimPolicy { blocked_sources: [SOURCE].into(), ..ClaimPolicy::default() };
        set_policy(&client, DESTINATION, 2, policy).await;
        let receipt = withdraw(&client, vec![accepted]).await;
        let outcome =
            tokio::time::timeout(8 * SECOND, wait_for_outcome(&client, receipt.get_exits()[0]));
        assert!(outcome.await.is_err(), "only a manual claim returns a blocked source's exit");
        assert_eq!(claim_output(&client, &receipt, 0).await, Some(ReturnReason::BlockedSource));
    });
    assert_eq!(count_credits(&settle_and_check(cluster), SOURCE), 5);
}

#[test]
fn an_exit_is_credited_up_to_its_deadline_and_returned_after_it() {
    let cluster = &mut Cluster::start(Configuration::new(2));
    let receipt = cluster.run_as_operator("withdrawing", |client| async move {
        let output = build_output(&client, OutputTerms::Lifetime { seconds: MIN_LIFETIME_SECONDS });
        withdraw(&client, vec![Output { claim_mode: ClaimMode::Manual, ..output }; 60]).await
    });
    cluster.simulation.run_for(SECOND * (MIN_LIFETIME_SECONDS - 10));
    let outcomes = cluster.run_as_operator("claiming across the deadline", |client| async move {
        let mut outcomes = Vec::new();
        for index in 0..receipt.get_exits().len() {
            let credits = client.submit_claim(receipt.build_claim_bundle(index).unwrap()).await;
            outcomes.push(credits.len());
            tokio::time::sleep(SECOND / 4).await;
        }
        outcomes
    });
    assert!(outcomes.is_sorted_by(|left, right| left >= right), "{outcomes:?}");
    assert_eq!([outcomes[0], outcomes[outcomes.len() - 1]], [1, 0]);
    settle_and_check(cluster);
}

/// Has `SOURCE` send `count` exits that `DESTINATION` returns, half by its filter and half by a wallet.
async fn send_spam(client: &Client, count: usize) {
    let accepted_tokens = Some([get_token(SOURCE)].into());
    set_policy(client, DESTINATION, 1, ClaimPolicy { accepted_tokens, ..ClaimPolicy::default() })
        .await;
    block_wallet(client, DESTINATION, BLOCKED_WALLET).await;
    let output = build_output(client, OutputTerms::Returnable);
    let outputs = [
        Output { token: get_token(DESTINATION), ..output },
        Output { recipient: client.get_wallet(BLOCKED_WALLET), ..output },
    ];
    let operations = (0..count / MAX_WITHDRAWAL_OUTPUTS).map(|_| {
        let outputs = outputs.repeat(MAX_WITHDRAWAL_OUTPUTS / 2);
        client.sign_action(SOURCE, 0, u64::MAX, Action::Withdraw { outputs })
    });
    for operation in operations {
        client.submit_operations(vec![operation]).await;
    }
}

#[test]
fn spam_is_returned_within_the_budget_and_delays_no_other_exit_of_its_source() {
    const SPAM_COUNT: usize = 40_000;
    let cluster = &mut Cluster::start(Configuration::new(3));
    cluster.run_as_operator("sending spam", |client| async move {
        send_spam(&client, SPAM_COUNT).await
    });
    let (latency, settled_at_ms) =
        cluster.run_as_operator("paying beside it", |client| async move {
            let mut latency = Duration::ZERO;
            for _ in 0..5 {
                let started_at = Instant::now();
                let receipt =
                    withdraw(&client, vec![build_output(&client, OutputTerms::Returnable)]).await;
                assert_eq!(wait_for_outcome(&client, receipt.get_exits()[0]).await, None);
                latency = latency.max(started_at.elapsed());
            }
            (latency, client.endpoint.get_host().get_unix_time_ms())
        });
    let returns = list_returns(&settle_and_check(cluster), DESTINATION);
    assert_eq!(returns.len(), SPAM_COUNT);
    let refused = returns.iter().filter(|it| it.1 == ReturnReason::UnacceptedToken);
    let times_ms = Vec::from_iter(refused.map(|it| it.0));
    assert_eq!(times_ms.len(), SPAM_COUNT / 2);
    assert!(times_ms[SPAM_COUNT / 4] > settled_at_ms, "the payments had no backlog beside them");
    assert!(latency < 2 * SECOND, "{latency:?} of simulated time");
    // Five seconds overlap six periods, and certificates can bunch up by one more.
    let window = 7 * usize::from(MAX_RETURNS_PER_SECOND);
    assert!(times_ms.windows(window + 1).all(|times| times[window] - times[0] > 5_000));
}

#[test]
fn a_blocked_source_gets_50_returns_a_second_for_its_own_claims() {
    let cluster = &mut Cluster::start(Configuration::new(6));
    cluster.run_as_operator("claiming for a blocked source", |client| async move {
        let policy = ClaimPolicy { blocked_sources: [SOURCE].into(), ..ClaimPolicy::default() };
        set_policy(&client, DESTINATION, 1, policy).await;
        let output = build_output(&client, OutputTerms::Returnable);
        let outputs = vec![Output { claim_mode: ClaimMode::Manual, ..output }; 400];
        let position = withdraw(&client, outputs).await.get_exits()[0].position;
        let call = GetClaimProof { position, max_exit_count: 400, exit_root_height: None };
        client.submit_claim(client.retry_call(SOURCE, call).await.unwrap().bundle).await;
    });
    let returns = list_returns(&settle_and_check(cluster), DESTINATION);
    assert_eq!(returns.len(), 400);
    assert!(returns[399].0 - returns[0].0 > 4_000, "{:?} to {:?}", returns[0], returns[399]);
}

#[test]
fn returns_at_a_large_quota_delay_no_payment_of_a_destination_with_a_small_one() {
    const SPAM_SECONDS: usize = 3;
    let quota = Quota { exits_per_second: 30_000, burst_seconds: 1 };
    let cluster = &mut Cluster::start(Configuration { quota, ..Configuration::new(7) });
    cluster.run_as_operator("lowering the quota", |client| async move {
        let quota = Quota { exits_per_second: 5, burst_seconds: 1 };
        let change = RegistryChange::SetChainQuota { chain: DESTINATION, quota };
        client.update_registry(RegistryVersion(1), change).await;
        block_wallet(&client, DESTINATION, BLOCKED_WALLET).await;
    });
    let latency = cluster.run_as_operator("paying beside returns", move |client| async move {
        let output = build_output(&client, OutputTerms::Returnable);
        let to_blocked = Output { recipient: client.get_wallet(BLOCKED_WALLET), ..output };
        let count = SPAM_SECONDS * quota.exits_per_second as usize / MAX_WITHDRAWAL_OUTPUTS;
        let spam = (0..count).map(async |index| {
            tokio::time::sleep(SECOND * (SPAM_SECONDS * index) as u32 / count as u32).await;
            withdraw(&client, vec![to_blocked; MAX_WITHDRAWAL_OUTPUTS]).await;
        });
        let payments = (0..3 * SPAM_SECONDS as u32).map(async |index| {
            tokio::time::sleep(SECOND * index / 2).await;
            let outputs = vec![Output { destination: SOURCE, ..output }];
            let (started_at, action) = (Instant::now(), Action::Withdraw { outputs });
            let receipt = execute_action(&client, DESTINATION, action).await;
            assert_eq!(wait_for_outcome(&client, receipt.get_exits()[0]).await, None);
            started_at.elapsed()
        });
        join(join_all(spam), join_all(payments)).await.1.into_iter().max().unwrap()
    });
    let outcome = settle_and_check(cluster);
    assert_eq!(list_returns(&outcome, DESTINATION).len(), 30_000 * SPAM_SECONDS);
    let mut epochs = outcome.epochs[DESTINATION.0 as usize].iter();
    assert!(epochs.all(|epoch| !epoch.certificate.inclusion.is_over_quota));
    assert!(latency < 2 * SECOND, "{latency:?} of simulated time");
}

#[test]
fn postponed_returns_outlast_the_power_loss_of_both_chains_and_take_no_quota() {
    const SPAM_COUNT: usize = 12_000;
    let quota = Quota { exits_per_second: 1, burst_seconds: SPAM_COUNT as u32 };
    let cluster = &mut Cluster::start(Configuration { quota, ..Configuration::new(4) });
    cluster.run_as_operator("sending spam", |client| async move {
        // It leaves the destination less quota than it has exits to return.
        let output = Output { destination: SOURCE, ..build_output(&client, OutputTerms::Final) };
        execute_action(&client, DESTINATION, Action::Withdraw { outputs: vec![output; 1_000] })
            .await;
        send_spam(&client, SPAM_COUNT).await;
    });
    for chain in [SOURCE, DESTINATION, SOURCE] {
        cluster.simulation.run_for(2 * SECOND);
        for machine in cluster.list_machines(&list_replicas(GroupId::Chain(chain))) {
            cluster.simulation.fail_machine(machine, Failure::PowerLoss);
            cluster.restart_machine(machine);
        }
    }
    assert_eq!(list_returns(&settle_and_check(cluster), DESTINATION).len(), SPAM_COUNT);
}

#[test]
fn the_hub_refuses_each_lie_about_returns_for_its_own_cause() {
    let cluster = &mut Cluster::start(Configuration::new(5));
    cluster.run_as_operator("settling exits", |client| async move {
        block_wallet(&client, DESTINATION, BLOCKED_WALLET).await;
        let lifetime = OutputTerms::Lifetime { seconds: MIN_LIFETIME_SECONDS };
        let mut outputs = [OutputTerms::Returnable, OutputTerms::Final, lifetime]
            .map(|terms| build_output(&client, terms));
        outputs[0].recipient = client.get_wallet(BLOCKED_WALLET);
        for exit in withdraw(&client, outputs.into()).await.get_exits() {
            wait_for_outcome(&client, *exit).await;
        }
    });
    for lie in ReturnLie::ALL {
        let expected = match lie {
            ReturnLie::ReturnFinalExit => EpochError::NotReturnable { claim_index: 1 }.to_string(),
            ReturnLie::ReturnTwice => EpochError::ReturnOrder.to_string(),
            ReturnLie::ExpireEarly => EpochError::NotExpired { claim_index: 0 }.to_string(),
            ReturnLie::CreditExpiredExit => "is credited after its deadline".to_owned(),
            ReturnLie::RedirectReturn => "not included in epoch".to_owned(),
            ReturnLie::ForgeReturn => EpochError::ForgedReturn.to_string(),
            ReturnLie::RepeatWithOtherOutcome => "not all unclaimed".to_owned(),
            ReturnLie::EquivocateOutcome => "height".to_owned(),
        };
        let refusal = cluster.wait_for_task("lying", cluster.start_lie(DESTINATION, lie));
        assert!(refusal.as_ref().is_some_and(|it| it.contains(&expected)), "{lie:?}: {refusal:?}");
    }
    assert_eq!(list_returns(&settle_and_check(cluster), DESTINATION).len(), 1);
}

fn run_seeds(seeds: std::ops::Range<u64>, modify: fn(Configuration) -> Configuration) {
    let reports = Vec::from_iter(seeds.map(|seed| {
        println!("seed {seed}");
        run_seed(modify(Configuration::draw(seed).with_returns()))
    }));
    for name in ["run: returns", "error: TRANSFER_RETURNED"] {
        assert!(reports.iter().any(|report| report.counters.get_count(name) > 0), "no {name}");
    }
    let mut names = reports.iter().flat_map(|report| report.counters.0.keys());
    assert!(names.any(|name| name.starts_with("refused lie")), "no lie was answered");
}

#[test]
fn seeds_with_returns_keep_every_invariant() {
    run_seeds(100..108, |configuration| configuration);
}

#[test]
fn recoveries_with_returns_keep_every_invariant() {
    run_seeds(108..112, |configuration| Configuration { has_recovery: true, ..configuration });
}
