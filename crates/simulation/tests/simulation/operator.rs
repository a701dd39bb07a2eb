//! The operator's commands, through the real administration code.

use buttonwood_chain::EpochCadence;
use buttonwood_messages::ErrorCode;
use buttonwood_messages::aggregator::{FenceUpdates, FencingToken, UpdateUnlessFenced};
use buttonwood_messages::chain::{
    GetClaim, GetOperation, OperationStatus, SubmitClaim, SubmitOperations,
};
use buttonwood_messages::wind_down::FindLastExits;
use buttonwood_protocol::{
    Action, Amount, CheckerId, ClaimBundle, ClaimMode, GroupId, OutflowLimit, Position, Quota,
    RegistryChange, RegistryVersion,
};
use buttonwood_simulation::{
    Call, Cluster, Configuration, OperatorCommand, Target, Task, Workload, get_token,
};

use crate::support::*;

#[test]
fn a_sequencer_stays_within_a_lowered_quota_before_its_next_certificate() {
    let mut cluster = Cluster::start(Configuration::new(1));
    cluster.simulation.run_for(SECOND / 2);
    let quota = Quota { exits_per_second: 8, burst_seconds: 2 };
    cluster.run_command(OperatorCommand::SetChainQuota { chain: SOURCE, quota });
    let receipts = cluster.run_as_operator("withdrawing", |client| async move {
        let withdrawals = (0..3).map(|_| sign_withdrawal(&client, 10, ClaimMode::Automatic));
        client.submit_operations(withdrawals.collect()).await
    });
    assert_eq!(receipts.len(), 3);
    assert!(receipts.iter().all(|receipt| !receipt.certificate.inclusion.is_over_quota));
}

/// The aggregator refuses the epochs in flight that a removed checker has attested.
#[test]
fn the_removal_of_a_checker_reports_no_chain_as_stopped() {
    const CHECKER_COUNT: u16 = 10;
    let mut cluster =
        Cluster::start(Configuration { checker_count: CHECKER_COUNT, ..Configuration::new(1) });
    let workloads = [(); 4].map(|()| Workload::start(&cluster));
    for id in 1..CHECKER_COUNT {
        cluster.simulation.run_for(SECOND / 4);
        cluster.run_command(OperatorCommand::RemoveChecker(CheckerId(id)));
    }
    workloads.iter().for_each(Workload::stop);
    workloads.into_iter().for_each(|workload| workload.finish(&mut cluster));
    for error in settle_and_check(&mut cluster).calls.iter().flat_map(Call::list_errors) {
        assert_ne!(error.code, ErrorCode::ChainStopped, "{error}");
    }
}

#[test]
fn a_lowered_quota_spares_admitted_exits() {
    let mut configuration = Configuration::new(1);
    configuration.chains[0].epoch_cadence = buttonwood_chain::EpochCadence::Fixed;
    let mut cluster = Cluster::start(configuration);
    // This returns at the start of a slot.
    measure_withdrawal_ms(&mut cluster, 1);
    let receipts = cluster.run_as_operator("withdrawing", |client| async move {
        let lower_quota = async {
            tokio::time::sleep(2 * SECOND).await;
            let quota = Quota { exits_per_second: 10, burst_seconds: 20 };
            let change = RegistryChange::SetChainQuota { chain: SOURCE, quota };
            client.update_registry(RegistryVersion(1), change).await;
        };
        let withdrawals = (0..30).map(|_| sign_withdrawal(&client, 10, ClaimMode::Automatic));
        tokio::join!(client.submit_operations(withdrawals.collect()), lower_quota).0
    });
    assert!(
        receipts.iter().all(|receipt| !receipt.certificate.inclusion.is_over_quota),
        "exits that the quota admitted need manual claims"
    );
}

/// Sends a pause of the source under `token`, as the delayed request of a command that has failed.
fn send_delayed_pause(cluster: &mut Cluster, token: FencingToken) -> Option<RegistryVersion> {
    cluster.run_as_operator("sending the delayed update", move |client| async move {
        let change = RegistryChange::SetChainActive { chain: SOURCE, is_active: false };
        let update = client.sign_update(RegistryVersion(1), change);
        client.call_aggregator(UpdateUnlessFenced { update, token }).await
    })
}

fn fetch_token(cluster: &mut Cluster) -> FencingToken {
    cluster.run_as_operator("fencing", |client| async move {
        client.call_aggregator(FenceUpdates).await
    })
}

#[test]
fn a_delayed_update_cannot_follow_a_command_that_had_nothing_to_change() {
    let mut cluster = Cluster::start(Configuration::new(1));
    let token = fetch_token(&mut cluster);
    cluster.run_command(OperatorCommand::SetChainActive { chain: SOURCE, is_active: true });
    assert_eq!(send_delayed_pause(&mut cluster, token), None);
    let token = fetch_token(&mut cluster);
    assert_eq!(send_delayed_pause(&mut cluster, token), Some(RegistryVersion(1)));
}

/// Another leader may have fenced it meanwhile.
#[test]
fn a_token_is_void_when_its_leader_leads_again() {
    let mut cluster = Cluster::start(Configuration::new(1));
    let token = fetch_token(&mut cluster);
    let issuer = cluster.find_leader(GroupId::Aggregator).unwrap();
    let mut leader = issuer;
    for attempt in 0.. {
        assert!(attempt < 30, "{issuer} is not elected again");
        let machine = cluster.get_machine(leader);
        cluster.simulation.set_paused(machine, true);
        cluster.simulation.run_for(5 * SECOND);
        cluster.simulation.set_paused(machine, false);
        cluster.simulation.run_for(5 * SECOND);
        leader = cluster.find_leader(GroupId::Aggregator).unwrap();
        if leader == issuer {
            break;
        }
    }
    assert_eq!(send_delayed_pause(&mut cluster, token), None);
}

/// Withdrawals are sealed before, during and between two outages that are each longer than a timely lag.
#[test]
fn an_honest_chain_with_an_outflow_limit_never_waits_for_its_timestamps() {
    for outage_gap_ms in [30, 60, 100, 200, 400, 1_000] {
        let mut cluster = Cluster::start(Configuration::new(1));
        let (capacity, refill_per_second) = (Amount(1_000_000), Amount(1));
        let (token, limit) =
            (get_token(SOURCE), Some(OutflowLimit { capacity, refill_per_second }));
        cluster.run_command(OperatorCommand::SetOutflowLimit { chain: SOURCE, token, limit });
        measure_withdrawal_ms(&mut cluster, 1);
        let checkers = cluster.list_machines(&cluster.list_checkers());
        let mut withdrawals = Vec::new();
        for (outage_seconds, gap_ms) in [(300, outage_gap_ms), (70, 0)] {
            checkers.iter().for_each(|machine| cluster.simulation.set_paused(*machine, true));
            for _ in 0..outage_seconds / 35 {
                withdrawals.push(cluster.spawn_task(GATEWAY, |client| async move {
                    let withdrawal = sign_withdrawal(&client, 1, ClaimMode::Manual);
                    client.submit_operations(vec![withdrawal]).await.len()
                }));
                cluster.simulation.run_for(35 * SECOND);
            }
            checkers.iter().for_each(|machine| cluster.simulation.set_paused(*machine, false));
            cluster.simulation.run_for(gap_ms * SECOND / 1_000);
        }
        cluster.simulation.run_for(25 * SECOND);
        assert!(withdrawals.iter().all(Task::is_finished), "outage_gap_ms {outage_gap_ms}");
    }
}

#[test]
fn a_closed_chain_answers_repeats_and_a_retired_one_omits_what_it_never_certified() {
    let cluster = &mut Cluster::start(Configuration::new(1));
    let [credited, committed] = [(); 2].map(|()| crate::rotation::create_bundle(cluster));
    let bundle = credited.clone();
    let (executed, uncertified, new) = cluster.run_as_operator("submitting", |client| async move {
        let (recipient, token) = (client.get_wallet(1), get_token(SOURCE));
        let action = Action::Transfer { recipient, token, amount: Amount(1) };
        let [executed, uncertified, new] =
            [(); 3].map(|()| client.sign_action(DESTINATION, 0, u64::MAX, action.clone()));
        client.submit_claim(bundle).await;
        client.submit_operations(vec![executed.clone()]).await;
        (executed, uncertified, new)
    });
    let claim_once = |cluster: &mut Cluster, bundle: &ClaimBundle| {
        let call = SubmitClaim { bundle: bundle.clone() };
        cluster.run_as_operator("claiming", |client| async move {
            let results = client.call_chain(DESTINATION, Target::Leader, call).await;
            results.and_then(|mut results| results.remove(0)).err().map(|error| error.code)
        })
    };
    let (sender, transfer_id) = (uncertified.compute_sender(), uncertified.operation.transfer_id);
    let is_committed = |cluster: &mut Cluster| {
        let status = cluster.run_as_operator("reading", move |client| async move {
            client
                .call_chain(DESTINATION, Target::Leader, GetOperation { sender, transfer_id })
                .await
        });
        matches!(status.unwrap(), OperationStatus::Committed { .. })
    };
    cluster.run_command(OperatorCommand::SetChainActive { chain: DESTINATION, is_active: false });
    cluster.spawn_task(GATEWAY, |client| async move {
        let call = SubmitOperations { operations: vec![uncertified] };
        drop(client.call_chain(DESTINATION, Target::Leader, call).await);
    });
    assert!(claim_once(cluster, &committed).is_some_and(ErrorCode::is_retriable));
    cluster.run_command(OperatorCommand::CloseChain(DESTINATION));
    cluster.simulation.run_for(3 * SECOND);
    assert!(is_committed(cluster));
    let codes = cluster.run_as_operator("repeating", |client| async move {
        let call = SubmitOperations { operations: vec![new, executed] };
        let results = client.call_chain(DESTINATION, Target::Leader, call).await.unwrap();
        Vec::from_iter(results.into_iter().map(|result| Some(result.err()?.code)))
    });
    assert_eq!(codes, [Some(ErrorCode::ChainStopped), None]);
    let list_codes =
        |cluster: &mut Cluster| [&credited, &committed].map(|it| claim_once(cluster, it));
    assert_eq!(list_codes(cluster), [None, Some(ErrorCode::ChainStopped)]);

    cluster.run_command(OperatorCommand::RetireChain(DESTINATION));
    cluster.simulation.run_for(3 * SECOND);
    assert_eq!(list_codes(cluster), [None, Some(ErrorCode::InvalidDestination)]);
    assert!(!is_committed(cluster));
    let are_claimed = [credited, committed].map(|bundle| {
        let call = GetClaim { source: SOURCE, position: bundle.exits[0].position };
        cluster.run_as_operator("reading", |client| async move {
            client.call_chain(DESTINATION, Target::Leader, call).await.unwrap().is_some()
        })
    });
    assert_eq!(are_claimed, [true, false]);
}

#[test]
fn the_last_exits_to_a_closed_chain_include_a_withdrawal_that_was_in_the_draft() {
    let mut configuration = Configuration::new(1);
    configuration.chains[0].epoch_cadence = EpochCadence::Fixed;
    let cluster = &mut Cluster::start(configuration);
    // Its receipt marks the start of a slot.
    measure_withdrawal_ms(cluster, 1);
    let withdrawal = cluster.spawn_task(GATEWAY, |client| async move {
        client.submit_operations(vec![sign_withdrawal(&client, 1, ClaimMode::Manual)]).await
    });
    cluster.simulation.run_for(SECOND);
    cluster.run_command(OperatorCommand::CloseChain(DESTINATION));
    assert!(!withdrawal.is_finished());
    let bundle = cluster.run_as_operator("reading", |client| async move {
        let call = FindLastExits { destination: DESTINATION, start: Position(0), end: None };
        client.retry_call(SOURCE, call).await.unwrap().unwrap()
    });
    let receipts = cluster.wait_for_task("withdrawing", withdrawal);
    assert_eq!(Vec::from_iter(bundle.iterate_exits()), receipts[0].get_exits());
}
