//! Drains, sweeps and retires the last chain, and refunds the exits to it under faults. The seed decides
//! whether the aggregator's key is rotated meanwhile, or the network recovered from a backup.

use std::time::Duration;

use buttonwood_messages::aggregator::GetNetworkStatus;
use buttonwood_messages::chain::{CALL_TIMEOUT, GetBalances, GetClaimProof, SubmitClaim};
use buttonwood_messages::wind_down::{FindLastExits, ListChainBalances, SubmitRefund};
use buttonwood_protocol::testing::derive_key;
use buttonwood_protocol::{
    Action, Amount, ChainId, ClaimBundle, ClaimMode, FinalState, Gap, GroupId, KeyHolder, NoSource,
    NullifierSet, Output, OutputTerms, RefundProof,
};
use buttonwood_runtime::simulation::Failure;
use buttonwood_transport::testing::list_replicas;
use futures::future::join_all;
use rand::SeedableRng;
use tokio::time::sleep;

use crate::checks::{list_claims, list_exits};
use crate::cluster::CLIENTS;
use crate::recovery::{back_up_disk, draw_fault, restart_servers};
use crate::settlement::extend_epochs;
use crate::{CallStart, Client, Cluster, OperatorCommand, Random, Target, Task, get_token};

const SOURCES: [ChainId; 2] = [ChainId(0), ChainId(1)];
const RETIRED: ChainId = ChainId(2);
const WITHDRAWAL_COUNT: usize = 12;
const OUTPUT_COUNT: usize = 6;
const CRASH_COUNT: usize = 5;

pub(crate) fn retire_last_chain(cluster: &mut Cluster) {
    // No change to the nodes alters which of them a seed has.
    let random = &mut Random::seed_from_u64(cluster.network.configuration.seed);
    let [has_recovery, has_late_backup, has_rotation] =
        ["a retirement", "a backup among refunds", "a rotation among refunds"]
            .map(|name| draw_fault(cluster, random, name));
    let bundles = cluster.run_as_operator("paying the last chain", send_exits);
    cluster.run_command(OperatorCommand::DrainChain { chain: RETIRED, successor: SOURCES[0] });
    cluster.run_as_operator("sweeping", sweep_wallets);
    // Some of these are committed and never certified, which is no credit.
    let claims = cluster.spawn_task(CLIENTS[0], |client| send_claims(client, bundles));
    run_for_up_to(cluster, 1_000);
    cluster.run_command(OperatorCommand::CloseChain(RETIRED));
    cluster.wait_for_task("claiming across the closing", claims);

    let take_backup = |cluster: &mut Cluster| {
        let elapsed_ms = cluster.simulation.get_elapsed().as_millis() as u64;
        let cut = CallStart { elapsed_ms, ..cluster.history.lock().start_call() };
        let replicas = list_replicas(GroupId::Aggregator).into_iter();
        (cut, Vec::from_iter(replicas.map(|node| back_up_disk(cluster, node))))
    };
    let mut backup = (has_recovery && !has_late_backup).then(|| take_backup(cluster));
    cluster.run_command(OperatorCommand::RetireChain(RETIRED));
    let tasks = start_refunds(cluster);
    run_for_up_to(cluster, 3_000);
    if has_recovery && has_late_backup {
        backup = Some(take_backup(cluster));
    }
    if has_rotation && !has_recovery {
        let key = derive_key("rotated", 0);
        cluster.add_signing_key(KeyHolder::Aggregator, &key);
        let (holder, key) = (KeyHolder::Aggregator, key.get_public_key());
        cluster.start_command(OperatorCommand::RotateKey { holder, key });
    }
    crash_leaders(cluster);
    let proofs =
        Vec::from_iter(tasks.into_iter().flat_map(|it| cluster.wait_for_task("refunding", it)));
    let Some((cut, disks)) = backup else { return };

    cluster.log_action(format_args!("loss of the aggregator's disks"));
    for machine in cluster.list_machines(&list_replicas(GroupId::Aggregator)) {
        cluster.simulation.fail_machine(machine, Failure::PowerLoss);
    }
    cluster.simulation.run_for(2 * CALL_TIMEOUT);
    let key = derive_key("recovered", 0);
    cluster.add_signing_key(KeyHolder::Aggregator, &key);
    cluster.observations.lock().elections.clear();
    restart_servers(cluster, disks);
    cluster.run_command(OperatorCommand::AcceptLoss(key.get_public_key()));
    // The network is meant to halt until the loss is accepted.
    cluster.observations.lock().halts.clear();
    cluster.history.lock().discard_answers_after(cut);
    cluster.run_as_operator("repeating lost proofs", |client| async move {
        join_all(proofs.iter().map(|proof| submit_refund(&client, proof))).await;
    });
    for task in start_refunds(cluster) {
        cluster.wait_for_task("refunding again", task);
    }
}

fn run_for_up_to(cluster: &mut Cluster, max_ms: u64) {
    let duration_ms = cluster.simulation.draw_random(0..=max_ms);
    cluster.simulation.run_for(Duration::from_millis(duration_ms));
}

fn crash_leaders(cluster: &mut Cluster) {
    let groups = [GroupId::Chain(SOURCES[0]), GroupId::Chain(SOURCES[1]), GroupId::Aggregator];
    for _ in 0..CRASH_COUNT {
        let group = groups[cluster.simulation.draw_random(0..=2) as usize];
        let leader = cluster.wait_for_leader(group);
        let machine = cluster.get_machine(leader);
        cluster.log_action(format_args!("power loss of {leader}"));
        cluster.simulation.fail_machine(machine, Failure::PowerLoss);
        run_for_up_to(cluster, 2_000);
        cluster.restart_machine(machine);
        run_for_up_to(cluster, 2_000);
    }
}

/// Mixes the exits to the last chain with others. Returns a proof of some of the manual ones.
async fn send_exits(client: Client) -> Vec<ClaimBundle> {
    let mut bundles = Vec::new();
    for index in 0..WITHDRAWAL_COUNT {
        let (source, other) = (SOURCES[index % 2], SOURCES[(index + 1) % 2]);
        let draw = |bound| client.draw_below(bound) as usize;
        let outputs = Vec::from_iter((0..OUTPUT_COUNT).map(|_| Output {
            destination: [other, RETIRED, RETIRED, RETIRED][draw(4)],
            recipient: client.get_wallet(draw(3)),
            token: get_token(source),
            amount: Amount(1 + draw(9) as u128),
            claim_mode: [ClaimMode::Automatic, ClaimMode::Manual, ClaimMode::Manual][draw(3)],
            reference: ["", "invoice"][draw(2)].parse().ok(),
            terms: [OutputTerms::Final, OutputTerms::Returnable][draw(2)],
        }));
        let signed = client.sign_action(source, draw(3), u64::MAX, Action::Withdraw { outputs });
        for receipt in client.submit_operations(vec![signed]).await {
            let indexes = (0..OUTPUT_COUNT).filter(|_| draw(3) == 0);
            bundles.extend(indexes.filter_map(|index| receipt.build_claim_bundle(index)));
        }
    }
    bundles
}

/// Moves half of each balance, and reads the rest for the check of the supply.
async fn sweep_wallets(client: Client) {
    let balances = client.retry_call(RETIRED, ListChainBalances { after: None }).await;
    let outputs = balances.expect("the balances can be listed").into_iter();
    let outputs = outputs.map(|(recipient, token, amount)| Output {
        destination: SOURCES[0],
        recipient,
        token,
        amount: Amount(amount.0.div_ceil(2)),
        claim_mode: ClaimMode::Automatic,
        reference: None,
        terms: OutputTerms::Sweep,
    });
    let action = Action::Withdraw { outputs: outputs.collect() };
    // A sequencer that has yet to learn of the successor would refuse it.
    sleep(CALL_TIMEOUT).await;
    let receipts =
        client.submit_operations(vec![client.sign_action(RETIRED, 0, u64::MAX, action)]).await;
    assert_eq!(receipts.len(), 1, "the sweep was refused");
    let call = GetBalances { wallets: client.network.wallets.clone(), token: None };
    client.retry_call(RETIRED, call).await.expect("the balances can be read");
}

async fn send_claims(client: Client, bundles: Vec<ClaimBundle>) {
    let client = &client;
    join_all(bundles.into_iter().map(|bundle| async move {
        sleep(Duration::from_millis(client.draw_below(2_000))).await;
        client.call_chain(bundle.destination, Target::Leader, SubmitClaim { bundle }).await.ok();
    }))
    .await;
}

/// Two clients refund every exit at once. Each task returns the proofs that it has sent.
fn start_refunds(cluster: &Cluster) -> Vec<Task<Vec<RefundProof>>> {
    CLIENTS.into_iter().map(|node| cluster.spawn_task(node, refund_exits)).collect()
}

async fn submit_refund(client: &Client, proof: &RefundProof) -> bool {
    let call = SubmitRefund { proof: Box::new(proof.clone()) };
    client.retry_call(proof.bundle.source.chain, call).await.is_ok()
}

async fn fetch_final_state(client: &Client) -> FinalState {
    let status = client.call_aggregator(GetNetworkStatus).await;
    let headers = Vec::from_iter(status.chains.into_iter().map(|status| status.header));
    FinalState::new(status.checkpoint, &headers, RETIRED).expect("the chain is listed")
}

async fn refund_exits(client: Client) -> Vec<RefundProof> {
    let (client, mut epochs) = (&client, vec![Vec::new(); 3]);
    extend_epochs(client, &mut epochs).await;
    let genesis = &client.network.chain_geneses[RETIRED.0 as usize];
    let mut state = genesis.build_state().expect("the genesis is valid");
    let retired_epochs = &epochs[RETIRED.0 as usize];
    for epoch in retired_epochs {
        state.execute(&epoch.record.witness.input, &NoSource).expect("a certified epoch executes");
    }
    let mut proofs = Vec::new();
    let claimed = Vec::from_iter(retired_epochs.iter().flat_map(list_claims).map(|it| it.0));
    for source in SOURCES {
        let exits = list_exits(&epochs[source.0 as usize]);
        if let Some(exit) = exits.iter().rfind(|exit| claimed.contains(exit)) {
            let call = GetClaimProof {
                position: exit.position,
                max_exit_count: 1,
                exit_root_height: None,
            };
            let bundle =
                client.retry_call(source, call).await.expect("the exit is certified").bundle;
            send_false_proofs(client, &mut state.nullifiers, bundle).await;
        }
        for Gap { start, end } in state.nullifiers.list_gaps(source).expect("the set is in memory")
        {
            let mut end = Some(end).filter(|end| *end != Gap::OPEN_END);
            while let Some(bundle) = client
                .retry_call(source, FindLastExits { destination: RETIRED, start, end })
                .await
                .expect("a gap ends after an exit")
            {
                end = Some(bundle.exits[0].range_start);
                // A rotation makes a final state's checkpoint unusable.
                loop {
                    sleep(Duration::from_millis(client.draw_below(1_000))).await;
                    let destination = fetch_final_state(client).await;
                    let proof =
                        RefundProof::new(&destination, &mut state.nullifiers, bundle.clone());
                    proofs.push(proof.expect("the exits are in a gap"));
                    if submit_refund(client, &proofs[proofs.len() - 1]).await {
                        break;
                    }
                }
            }
        }
    }
    proofs
}

/// Asks for the refund of the claimed exit of `bundle`: under the real set, an empty one, and the first header.
async fn send_false_proofs(client: &Client, nullifiers: &mut NullifierSet, bundle: ClaimBundle) {
    let destination = fetch_final_state(client).await;
    let mut unclaimed = bundle.clone();
    unclaimed.exits[0].position.0 = Gap::OPEN_END.0 - 1;
    unclaimed.exits[0].range_start = unclaimed.exits[0].position;
    let real = RefundProof::new(&destination, nullifiers, unclaimed).expect("the last gap is open");
    let header = client.network.genesis.chains[RETIRED.0 as usize].first_header.clone();
    for destination in [real.destination, destination.clone(), FinalState { header, ..destination }]
    {
        let is_refunded =
            submit_refund(client, &RefundProof { destination, bundle: bundle.clone() }).await;
        assert!(!is_refunded, "a claimed exit was refunded");
    }
}
