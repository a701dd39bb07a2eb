//! The latency from a withdrawal to its credit under load, while zones fail and the placement changes. All
//! times are simulated.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::time::Duration;

use buttonwood_chain::ChainSettings;
use buttonwood_messages::chain::ReadTransfers;
use buttonwood_protocol::{
    Action, Amount, ChainId, ClaimMode, GroupId, Height, NodeId, Output, OutputTerms,
    REPLICA_COUNT, TransferKind,
};
use buttonwood_simulation::{Client, Cluster, Command, Configuration, Task, get_token};
use futures::future::select_all;
use tokio::time::{Instant, sleep};

use crate::support::{GATEWAY, SECOND};

const CHAIN_COUNT: u32 = 6;
const TRANSFER_INTERVAL: Duration = Duration::from_millis(12);

/// Zone N has replica N of every group, checker N and relayer N.
fn build_configuration(seed: u64) -> Configuration {
    Configuration {
        chains: vec![ChainSettings::default(); CHAIN_COUNT as usize],
        checker_count: REPLICA_COUNT.into(),
        relayer_count: REPLICA_COUNT.into(),
        ..Configuration::new(seed)
    }
}

fn get_zone(node: NodeId) -> Option<u16> {
    match node {
        NodeId::Replica { index, .. } => Some(index.into()),
        NodeId::Checker(index) | NodeId::Relayer(index) => Some(index),
        _ => None,
    }
}

/// Sends transfers between all pairs of chains for `duration`, whatever has been answered. Returns the
/// highest latency.
async fn measure_max_latency_ms(client: Client, duration: Duration) -> u128 {
    let transfer_count = duration.div_duration_f64(TRANSFER_INTERVAL) as u32;
    let (send_times, latencies) = (&Mutex::new(BTreeMap::new()), &Mutex::new(Vec::new()));
    let client = &client;
    let send_transfers = async {
        for index in 0..transfer_count {
            let source = ChainId(index % CHAIN_COUNT);
            let destination = ChainId((index + 1 + index % (CHAIN_COUNT - 1)) % CHAIN_COUNT);
            let outputs = vec![Output {
                destination,
                recipient: client.get_wallet(1),
                token: get_token(source),
                amount: Amount(1),
                claim_mode: ClaimMode::Automatic,
                reference: None,
                terms: OutputTerms::Final,
            }];
            let signed = client.sign_action(source, 0, u64::MAX, Action::Withdraw { outputs });
            send_times.lock().unwrap().insert(signed.operation.transfer_id, Instant::now());
            let client = client.clone();
            tokio::spawn(async move { client.submit_operations(vec![signed]).await });
            sleep(TRANSFER_INTERVAL).await;
        }
    };
    let read_credits = |chain| async move {
        let mut from_height = Height(1);
        while latencies.lock().unwrap().len() < transfer_count as usize {
            let call = ReadTransfers { kind: TransferKind::Credits, from_height };
            for epoch in client.retry_call(ChainId(chain), call).await.unwrap() {
                from_height = from_height.next();
                for exit in epoch.transfers {
                    let sent_at: Instant = send_times.lock().unwrap()[&exit.payment.transfer_id];
                    latencies.lock().unwrap().push(sent_at.elapsed().as_millis());
                }
            }
        }
    };
    let readers = select_all((0..CHAIN_COUNT).map(read_credits).map(Box::pin));
    tokio::join!(biased; send_transfers, readers);
    latencies.lock().unwrap().iter().copied().max().unwrap()
}

fn start_load(cluster: &Cluster, duration: Duration) -> Task<u128> {
    cluster.spawn_task(GATEWAY, move |client| measure_max_latency_ms(client, duration))
}

/// Cuts off the zone that has every leader, in one direction.
fn assert_latency_of_one_way_cut(can_send: bool) {
    for seed in 0..6 {
        let mut cluster = Cluster::start(build_configuration(seed.into()));
        cluster.run_for(SECOND);
        let load = start_load(&cluster, 5 * SECOND);
        cluster.run_for(3 * SECOND + SECOND / 10 * seed);
        let zone = get_zone(cluster.wait_for_leader(GroupId::Aggregator));
        let nodes = cluster.list_servers().into_iter().chain([GATEWAY]);
        let (sources, destinations): (Vec<_>, Vec<_>) =
            nodes.partition(|node| (get_zone(*node) == zone) != can_send);
        let [sources, destinations] =
            [sources, destinations].map(|nodes| cluster.list_machines(&nodes));
        cluster.simulation.block_links(&sources, &destinations);
        let latency_ms = cluster.wait_for_task("settling", load);
        println!("seed {seed}: {latency_ms} ms with can_send = {can_send}");
        assert!(latency_ms <= 1_000);
    }
}

#[test]
fn every_transfer_settles_within_a_second_if_a_zone_cannot_receive() {
    assert_latency_of_one_way_cut(true);
}

#[test]
fn every_transfer_settles_within_a_second_if_a_zone_cannot_send() {
    assert_latency_of_one_way_cut(false);
}

/// Runs `deploy apply` with the network delays of one data centre.
fn assert_latency_of_apply(limit_ms: u128, start_apply: impl Fn(&mut Cluster) -> Command) {
    for seed in 0..2 {
        let mut configuration = Configuration { has_controller: true, ..build_configuration(seed) };
        (configuration.simulation.tick_ms, configuration.simulation.network_delay_ms) = (1, 0..=1);
        let mut cluster = Cluster::start(configuration);
        cluster.run_for(SECOND);
        let load = start_load(&cluster, 15 * SECOND);
        cluster.run_for(SECOND);
        let apply = start_apply(&mut cluster);
        cluster.wait_until("applying", |cluster| apply.has_exited(cluster));
        assert!(!load.is_finished());
        let latency_ms = cluster.wait_for_task("settling", load);
        println!("seed {seed}: {latency_ms} ms with limit_ms = {limit_ms}");
        assert!(latency_ms <= limit_ms);
    }
}

#[test]
fn every_transfer_settles_within_300_ms_during_a_drain() {
    assert_latency_of_apply(300, |cluster| cluster.start_apply(Some("a1")));
}

#[test]
fn every_transfer_settles_within_250_ms_while_three_checkers_join() {
    assert_latency_of_apply(250, |cluster| cluster.start_checker_resize(6));
}
