//! Checkers submit the headers: what an outage of the aggregator costs, and checkers that it cannot hear.

use std::cell::RefCell;
use std::sync::Arc;

use buttonwood_chain::ChainSettings;
use buttonwood_messages::chain::GetClaim;
use buttonwood_metrics::{Monitored, Scrape};
use buttonwood_node::NodeContext;
use buttonwood_protocol::testing::derive_key;
use buttonwood_protocol::{ChainId, ClaimMode, GroupId, NodeId};
use buttonwood_runtime::simulation::Failure;
use buttonwood_simulation::{Cluster, Configuration, Workload};
use buttonwood_transport::testing::list_replicas;
use futures::FutureExt;

use crate::support::*;

const CHAIN_COUNT: u32 = 5;

thread_local! {
    /// A simulation runs on its test's thread.
    static CHECKERS: RefCell<Vec<Arc<dyn Monitored>>> = RefCell::default();
}

fn start_observed_checker(context: NodeContext) {
    let NodeId::Checker(index) = context.endpoint.get_node_id() else { unreachable!() };
    let key = derive_key("checker", index.into());
    let checker = buttonwood_checker::start(context, key, Default::default());
    CHECKERS.with_borrow_mut(|checkers| checkers.push(checker));
}

/// Returns the witnesses that all checkers have checked.
fn count_checks() -> u64 {
    let count_own = |checker: &Arc<dyn Monitored>| {
        let mut scrape = Scrape::default();
        checker.collect_metrics(&mut scrape).now_or_never().unwrap();
        let text = scrape.encode_text();
        let series = "buttonwood_checker_check_seconds_count ";
        text.lines().find_map(|line| line.strip_prefix(series)).unwrap().parse::<u64>().unwrap()
    };
    CHECKERS.with_borrow(|checkers| checkers.iter().map(count_own).sum())
}

fn count_certified_epochs(cluster: &mut Cluster) -> u64 {
    (0..CHAIN_COUNT).map(|chain| read_certified_height(cluster, ChainId(chain)).0).sum()
}

/// Returns the checks beyond one for each epoch, while `inject_fault` runs under load and the network recovers.
fn count_repeated_checks(seed: u64, inject_fault: impl FnOnce(&mut Cluster)) -> u64 {
    CHECKERS.take();
    let mut cluster = Cluster::start(Configuration {
        chains: vec![ChainSettings::default(); CHAIN_COUNT as usize],
        checker_count: 8,
        mock_checker: Some(start_observed_checker),
        ..Configuration::new(seed)
    });
    let workload = Workload::start(&cluster);
    cluster.simulation.run_for(2 * SECOND);
    let surplus = count_checks().saturating_sub(count_certified_epochs(&mut cluster));
    inject_fault(&mut cluster);
    cluster.simulation.run_for(2 * SECOND);
    workload.finish(&mut cluster);
    cluster.simulation.run_for(SECOND);
    let repeat_count =
        count_checks().saturating_sub(surplus + count_certified_epochs(&mut cluster));
    settle_and_check(&mut cluster);
    println!("seed {seed}: {repeat_count} repeated checks");
    repeat_count
}

/// When sequencers submitted their headers, each epoch with claims was checked again after an election, and
/// meanwhile went to further checkers. With thousands of chains, that work caused the next election.
#[test]
fn an_election_of_the_aggregator_repeats_at_most_two_checks_for_each_chain() {
    for seed in 0..3 {
        let repeat_count = count_repeated_checks(seed, |cluster| {
            let leader = cluster.wait_for_leader(GroupId::Aggregator);
            cluster.simulation.fail_machine(cluster.get_machine(leader), Failure::PowerLoss);
            cluster.simulation.run_for(2 * SECOND);
            cluster.restart_machine(cluster.get_machine(leader));
        });
        assert!(repeat_count <= 2 * u64::from(CHAIN_COUNT));
    }
}

#[test]
fn a_silent_aggregator_causes_repeated_checks_of_only_the_oldest_epochs() {
    let repeat_count = count_repeated_checks(1, |cluster| {
        let machines = cluster.list_machines(&list_replicas(GroupId::Aggregator));
        machines.iter().for_each(|machine| cluster.simulation.set_paused(*machine, true));
        cluster.simulation.run_for(3 * SECOND);
        machines.iter().for_each(|machine| cluster.simulation.set_paused(*machine, false));
    });
    assert!(repeat_count <= 4 * u64::from(CHAIN_COUNT));
}

/// Returns the time from the submission of a withdrawal until its credit is certified.
fn measure_transfer_ms(cluster: &mut Cluster) -> u64 {
    let started_at = cluster.simulation.get_elapsed();
    cluster.run_as_operator("transferring", |client| async move {
        let withdrawal = sign_withdrawal(&client, 1, ClaimMode::Automatic);
        let position = client.submit_operations(vec![withdrawal]).await[0].get_exits()[0].position;
        let request = GetClaim { source: SOURCE, position };
        while client.retry_call(DESTINATION, request.clone()).await.unwrap().is_none() {
            tokio::time::sleep(SECOND / 50).await;
        }
    });
    (cluster.simulation.get_elapsed() - started_at).as_millis() as u64
}

#[test]
fn transfers_need_no_link_between_a_chain_and_the_aggregator_also_across_its_election() {
    let mut cluster = Cluster::start(Configuration::new(1));
    measure_transfer_ms(&mut cluster);
    let aggregator = cluster.list_machines(&list_replicas(GroupId::Aggregator));
    for chain in [SOURCE, DESTINATION] {
        let replicas = cluster.list_machines(&list_replicas(GroupId::Chain(chain)));
        cluster.simulation.block_links(&replicas, &aggregator);
    }
    assert!(measure_transfer_ms(&mut cluster) < 500);
    let leader = cluster.wait_for_leader(GroupId::Aggregator);
    cluster.simulation.fail_machine(cluster.get_machine(leader), Failure::PowerLoss);
    assert!(measure_transfer_ms(&mut cluster) < 1_500);
}

#[test]
fn a_checker_that_is_cut_off_from_the_aggregator_delays_one_withdrawal_by_less_than_800_ms() {
    for is_outbound in [true, false] {
        let mut cluster = Cluster::start(Configuration::new(2));
        measure_withdrawal_ms(&mut cluster, 1);
        let checker = [cluster.get_machine(NodeId::Checker(0))];
        let aggregator = cluster.list_machines(&list_replicas(GroupId::Aggregator));
        match is_outbound {
            true => cluster.simulation.block_links(&checker, &aggregator),
            false => cluster.simulation.block_links(&aggregator, &checker),
        }
        let delays_ms = [(); 2].map(|()| measure_withdrawal_ms(&mut cluster, 1));
        assert!((400..800).contains(&delays_ms[0]) && delays_ms[1] < 200, "{delays_ms:?} ms");
        cluster.simulation.heal_network();
        assert_eq!(count_credits(&settle_and_check(&mut cluster), DESTINATION), 3);
    }
}

#[test]
fn a_checker_that_is_cut_off_under_load_costs_no_transfer() {
    let mut cluster = Cluster::start(Configuration::new(3));
    let workload = Workload::start(&cluster);
    let aggregator = cluster.list_machines(&list_replicas(GroupId::Aggregator));
    for index in [0, 1, 0] {
        cluster.simulation.run_for(2 * SECOND);
        cluster.simulation.heal_network();
        let checker = [cluster.get_machine(NodeId::Checker(index))];
        cluster.simulation.block_links(&checker, &aggregator);
        let delay_ms = measure_transfer_ms(&mut cluster);
        assert!(delay_ms < 2_500, "{delay_ms} ms without checker {index}");
    }
    cluster.simulation.heal_network();
    workload.finish(&mut cluster);
    settle_and_check(&mut cluster);
}
