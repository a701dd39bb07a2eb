//! The operator's commands, through the real administration code.

use buttonwood_messages::ErrorCode;
use buttonwood_messages::aggregator::{FenceUpdates, FencingToken, UpdateUnlessFenced};
use buttonwood_protocol::{CheckerId, ClaimMode, GroupId, Quota, RegistryChange, RegistryVersion};
use buttonwood_simulation::{Call, Cluster, Configuration, OperatorCommand, Workload};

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
