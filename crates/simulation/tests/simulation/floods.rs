//! One client takes all that it can of a chain, while another's transfers settle.

use std::time::Duration;

use buttonwood_messages::ErrorCode;
use buttonwood_messages::chain::{
    CALL_TIMEOUT, ChainReply, ChainRequest, ChainService, ClientId, ClientRequest, GetBalances,
    ReadEpochs, ReadTransfers, SubmitClaim, SubmitOperations,
};
use buttonwood_protocol::{
    Action, Amount, ChainId, ClaimBundle, ClaimMode, GroupId, Height, NodeId, Output, OutputTerms,
    SignedOperation, TransferKind,
};
use buttonwood_runtime::HostLoad;
use buttonwood_runtime::simulation::Failure;
use buttonwood_simulation::{Client, Cluster, Configuration, Target, Task, Workload, get_token};
use buttonwood_transport::RpcClient;
use buttonwood_transport::testing::list_replicas;
use futures::future::join_all;

use crate::rotation::{create_bundle, rotate_key};
use crate::support::*;

/// In simulated time.
const MAX_CLAIM_TIME: Duration = SECOND;
const FLOOD_CALL_COUNT: usize = 70_000;

/// Sends `requests` to the sequencer of `chain` all at once, as one client, and returns the error of
/// each call and of each operation. All clients call from one node, as those of a gateway do.
pub fn start_flood(
    cluster: &mut Cluster,
    chain: ChainId,
    requests: Vec<ChainRequest>,
) -> Task<Vec<ErrorCode>> {
    let sequencer = cluster.wait_for_leader(GroupId::Chain(chain));
    cluster.spawn_task(NodeId::Operator, move |client| async move {
        let sequencer = &RpcClient::<ChainService>::new(&client.endpoint, sequencer);
        let calls = requests.into_iter().map(async |request| {
            let request = ClientRequest { client: ClientId(1_000), request };
            match sequencer.call(&request, CALL_TIMEOUT).await {
                Ok(Err(error)) => vec![error.code],
                Ok(Ok(ChainReply::SubmitOperations(results))) => {
                    results.into_iter().filter_map(|result| Some(result.err()?.code)).collect()
                }
                _ => Vec::new(),
            }
        });
        join_all(calls).await.concat()
    })
}

fn check_claim_time(cluster: &mut Cluster, bundle: ClaimBundle) {
    let started_at = cluster.simulation.get_elapsed();
    let receipts = cluster
        .run_as_operator("claiming", |client| async move { client.submit_claim(bundle).await });
    let claim_time = cluster.simulation.get_elapsed() - started_at;
    assert!(receipts.len() == 1 && claim_time < MAX_CLAIM_TIME, "it took {claim_time:?}");
}

#[test]
fn a_client_is_charged_before_its_calls_wait_and_delays_no_other() {
    let mut cluster = Cluster::start(Configuration::new(1));
    let bundles = [(); 3].map(|()| create_bundle(&mut cluster));
    let call = ReadTransfers { kind: TransferKind::Exits, from_height: Height(1 << 40) };
    let flood = start_flood(&mut cluster, DESTINATION, vec![call.into(); FLOOD_CALL_COUNT]);
    cluster.simulation.run_for(2 * SECOND);
    bundles.into_iter().for_each(|bundle| check_claim_time(&mut cluster, bundle));
    let codes = cluster.wait_for_task("ending the flood", flood);
    assert!(codes.contains(&ErrorCode::Overloaded), "no call was refused");
}

#[test]
fn a_client_that_fills_the_queue_for_large_replies_delays_no_other() {
    let mut cluster = Cluster::start(Configuration::new(1));
    let bundle = create_bundle(&mut cluster);
    let call = ReadEpochs { from_height: Height(1), max_count: 1 };
    let flood = start_flood(&mut cluster, DESTINATION, vec![call.clone().into(); 5_000]);
    let read = cluster.spawn_task(NodeId::Operator, |client| async move {
        client.call_chain(DESTINATION, Target::Leader, call).await.map(|epochs| epochs.len())
    });
    check_claim_time(&mut cluster, bundle);
    assert_eq!(cluster.wait_for_task("reading an epoch", read), Ok(1));
    let codes = cluster.wait_for_task("ending the flood", flood);
    assert!(codes.contains(&ErrorCode::Overloaded), "no call was refused");
}

#[test]
fn a_flood_of_claims_that_need_fetches_from_the_aggregator_delays_no_other_client() {
    let mut cluster = Cluster::start(Configuration::new(1));
    let bundle = create_bundle(&mut cluster);
    rotate_key(&mut cluster);
    // The destination learns of the rotation.
    let new_bundle = create_bundle(&mut cluster);
    check_claim_time(&mut cluster, new_bundle);
    let mut unknown_version = bundle.clone();
    unknown_version.inclusion.checkpoint.checkpoint.registry_version.0 += 1_000;
    let claims = [unknown_version, bundle.clone()].map(|bundle| SubmitClaim { bundle }.into());
    let flood =
        start_flood(&mut cluster, DESTINATION, claims.into_iter().cycle().take(4_000).collect());
    check_claim_time(&mut cluster, bundle);
    let codes = cluster.wait_for_task("ending the flood", flood);
    assert!(codes.contains(&ErrorCode::UnknownRegistryVersion), "{codes:?}");
}

/// Its refusal needs a long-lived record.
fn sign_overdraft(client: &Client) -> SignedOperation {
    let output = Output {
        destination: DESTINATION,
        recipient: client.get_wallet(1),
        token: get_token(SOURCE),
        amount: Amount(1 << 100),
        claim_mode: ClaimMode::Manual,
        reference: None,
        terms: OutputTerms::Final,
    };
    client.sign_action(SOURCE, 1, u64::MAX, Action::Withdraw { outputs: vec![output] })
}

#[test]
fn a_client_that_takes_its_share_of_the_refusal_records_leaves_others_theirs() {
    let mut cluster = Cluster::start(Configuration::new(1));
    let requests = cluster.run_as_operator("signing", |client| async move {
        let sign_batch = || (0..1_000).map(|_| sign_overdraft(&client)).collect();
        Vec::from_iter((0..21).map(|_| SubmitOperations { operations: sign_batch() }.into()))
    });
    let flood = start_flood(&mut cluster, SOURCE, requests);
    let bundle = create_bundle(&mut cluster);
    check_claim_time(&mut cluster, bundle);
    let codes = cluster.wait_for_task("ending the flood", flood);
    let count_errors = |code| codes.iter().filter(|found| **found == code).count();
    let counts = [ErrorCode::InsufficientBalance, ErrorCode::Overloaded].map(count_errors);
    assert_eq!(counts, [20_000, 1_000]);

    let results = cluster.run_as_operator("overdrawing", |client| async move {
        let call = SubmitOperations { operations: vec![sign_overdraft(&client)] };
        client.call_chain(SOURCE, Target::Leader, call).await.unwrap()
    });
    assert_eq!(results[0].as_ref().unwrap_err().code, ErrorCode::InsufficientBalance);
    assert!(measure_withdrawal_ms(&mut cluster, 1) < MAX_CLAIM_TIME.as_millis() as u64);

    // An unrecorded overdraft can still execute, so a later payment to its wallet must not overtake it.
    let operations = cluster.run_as_operator("signing", |client| async move {
        let (recipient, token) = (client.get_wallet(1), get_token(SOURCE));
        let action = Action::Transfer { recipient, token, amount: Amount(1) };
        vec![sign_overdraft(&client), client.sign_action(SOURCE, 0, u64::MAX, action)]
    });
    // The client's allowance for invalid requests refills meanwhile.
    cluster.simulation.run_for(120 * SECOND);
    let batch = start_flood(&mut cluster, SOURCE, vec![SubmitOperations { operations }.into()]);
    assert_eq!(cluster.wait_for_task("submitting", batch), [ErrorCode::Overloaded; 2]);
}

#[test]
fn a_client_that_repeats_finished_operations_is_refused_before_they_are_checked() {
    let mut cluster = Cluster::start(Configuration::new(1));
    let call = cluster.run_as_operator("withdrawing", |client| async move {
        let operations = vec![sign_withdrawal(&client, 1, ClaimMode::Manual); 1_000];
        client.submit_operations(operations[..1].to_vec()).await;
        SubmitOperations { operations }
    });
    // A new sequencer expects retries.
    cluster.simulation.run_for(10 * SECOND);
    let flood = start_flood(&mut cluster, SOURCE, vec![call.clone().into(); 12]);
    cluster.wait_for_task("using up the allowance", flood);
    let flood = start_flood(&mut cluster, SOURCE, vec![call.into(); 20]);
    let bundle = create_bundle(&mut cluster);
    check_claim_time(&mut cluster, bundle);
    let codes = cluster.wait_for_task("ending the flood", flood);
    let refusal_count = codes.iter().filter(|code| **code == ErrorCode::Overloaded).count();
    assert!(refusal_count >= 17, "{refusal_count} of 20 calls were refused");
}

/// Retries one call of `operation_count` withdrawals until each has a receipt, which must be in order.
/// Returns how many attempts were shed, whole or in part.
async fn submit_in_order(client: &Client, target: Target, operation_count: usize) -> usize {
    let sign_operation = |_| sign_withdrawal(client, 1, ClaimMode::Automatic);
    let call = SubmitOperations { operations: (0..operation_count).map(sign_operation).collect() };
    let mut shed_count = 0;
    loop {
        let results = client.call_chain(SOURCE, target, call.clone()).await;
        let results = results.unwrap_or_else(|error| vec![Err(error); operation_count]);
        let errors = Vec::from_iter(results.iter().filter_map(|result| result.as_ref().err()));
        assert!(errors.iter().all(|error| error.is_retriable()), "{errors:?}");
        let positions = results.iter().flatten().map(|receipt| receipt.get_exits()[0].position);
        assert!(positions.is_sorted(), "a call has executed out of order");
        let Some(error) = errors.first() else { return shed_count };
        shed_count += usize::from(error.code == ErrorCode::Overloaded);
        tokio::time::sleep(SECOND / 4).await;
    }
}

/// `BUTTONWOOD_OVERLOAD_SEEDS` sets the number of seeds.
#[test]
fn calls_that_an_overloaded_chain_sheds_execute_once_and_in_order_across_a_failover() {
    let seed_count =
        std::env::var("BUTTONWOOD_OVERLOAD_SEEDS").map_or(2, |text| text.parse().unwrap());
    for seed in 0..seed_count {
        let cluster = &mut Cluster::start(Configuration::new(seed));
        let leader = cluster.wait_for_leader(GroupId::Chain(SOURCE));
        let machines = cluster.list_machines(&list_replicas(GroupId::Chain(SOURCE)));
        // Odd seeds have a host with spare CPU, whose larger work limit takes more calls to fill.
        let call_count = if seed % 2 == 0 { 48 } else { 128 };
        let load = HostLoad { cores: 1.0, spare_cores: (seed % 2) as f32, ..HostLoad::default() };
        for machine in &machines {
            cluster.simulation.set_host_load(*machine, load);
            cluster.simulation.set_blocking_delay_ms(*machine, 200..=500);
        }
        let workload = Workload::start(cluster);
        let flood = cluster.spawn_task(NodeId::Operator, move |client| async move {
            let client = &client;
            let calls = (0..call_count).map(async |index| {
                tokio::time::sleep(6 * SECOND / call_count * index).await;
                let target = if index % 3 == 0 { Target::Leader } else { Target::Gateway };
                // The larger call takes two jobs, of which the second can be shed.
                submit_in_order(client, target, if index % 2 == 0 { 1_300 } else { 100 }).await
            });
            join_all(calls).await.into_iter().sum::<usize>()
        });
        let crash_time_ms = cluster.simulation.draw_random(3_000..=10_000);
        cluster.simulation.run_for(Duration::from_millis(crash_time_ms));
        let machine = cluster.get_machine(leader);
        cluster.simulation.fail_machine(machine, Failure::PowerLoss);
        cluster.restart_machine(machine);
        let shed_count = cluster.wait_for_task("ending the flood", flood);
        println!("seed {seed}: {shed_count} shed by {:?}", cluster.simulation.get_elapsed());
        assert!(shed_count > 0, "seed {seed} has shed no call");
        let delay_ms = Configuration::new(seed).simulation.blocking_delay_ms;
        for machine in machines {
            cluster.simulation.set_blocking_delay_ms(machine, delay_ms.clone());
        }
        workload.finish(cluster);
        settle_and_check(cluster);
    }
}

/// A host with spare cores polls large batches of reads on blocking threads, and such a poll can outlast its term.
#[test]
fn crowd_of_reads_stays_linearizable_while_its_sequencer_is_cut_off() {
    for seed in 0..2 {
        let cluster = &mut Cluster::start(Configuration::new(seed));
        let leader = cluster.wait_for_leader(GroupId::Chain(SOURCE));
        let load = HostLoad { cores: 8.0, spare_cores: 6.0, ..HostLoad::default() };
        for machine in cluster.list_machines(&list_replicas(GroupId::Chain(SOURCE))) {
            cluster.simulation.set_host_load(machine, load);
        }
        let workload = Workload::start(cluster);
        let reads = cluster.spawn_task(NodeId::Operator, |client| async move {
            let wallet = sign_withdrawal(&client, 1, ClaimMode::Automatic).compute_sender();
            let (client, call) = (&client, &GetBalances { wallets: vec![wallet], token: None });
            let reads = (0..40 * 80).map(async |index| {
                tokio::time::sleep(SECOND / 5 * (index / 80)).await;
                client.call_chain(SOURCE, Target::Gateway, call.clone()).await
            });
            join_all(reads).await
        });
        let cut_time_ms = cluster.simulation.draw_random(1_000..=2_000);
        cluster.simulation.run_for(Duration::from_millis(cut_time_ms));
        let mut peers = list_replicas(GroupId::Chain(SOURCE)).to_vec();
        peers.retain(|node| *node != leader);
        let (own, peers) = ([cluster.get_machine(leader)], cluster.list_machines(&peers));
        cluster.simulation.block_links(&own, &peers);
        cluster.simulation.block_links(&peers, &own);
        cluster.simulation.run_for(4 * SECOND);
        cluster.simulation.heal_network();
        let results = cluster.wait_for_task("reading", reads);
        let errors = Vec::from_iter(results.iter().filter_map(|result| result.as_ref().err()));
        assert!(errors.iter().all(|error| error.is_retriable()), "{errors:?}");
        assert!(errors.len() < results.len() / 2, "seed {seed}: {} errors", errors.len());
        workload.finish(cluster);
        settle_and_check(cluster);
    }
}
