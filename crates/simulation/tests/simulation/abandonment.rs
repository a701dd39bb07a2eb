//! A chain commits a claim under a checkpoint that a stolen aggregator key has forged, and the
//! operator then rotates that key.

use std::sync::Arc;

use buttonwood_checker::HeaderSubmitter;
use buttonwood_messages::aggregator::GetNetworkStatus;
use buttonwood_messages::chain::{
    ChainReply, ChainRequest, ChainService, ClientId, ClientRequest, GetBalances, SubmitClaim,
    SubmitOperations,
};
use buttonwood_messages::checker::{CheckError, CheckerRequest, CheckerService, HeaderSubmission};
use buttonwood_messages::header_batch::CheckedHeader;
use buttonwood_messages::listing::{EntryKind, ListHistory, Order};
use buttonwood_messages::recovery::Halt;
use buttonwood_node::NodeContext;
use buttonwood_protocol::testing::derive_key;
use buttonwood_protocol::{
    Action, Amount, Attestation, CheckerId, ClaimBundle, ClaimMode, GroupId, Height, NodeId,
    Output, OutputTerms, SignedHeader, SignedOperation, Witness, verify_witness,
};
use buttonwood_runtime::simulation::{Failure, SimulatedDisk};
use buttonwood_simulation::{
    Cluster, Configuration, Task, forge_checkpoint, get_token, settle_transfers,
};
use buttonwood_transport::testing::list_replicas;
use buttonwood_transport::{RpcClient, serve_rpc};

use crate::restores::read_halt;
use crate::rotation::{create_bundle, rotate_key};
use crate::support::*;

const GROUP: GroupId = GroupId::Chain(DESTINATION);
/// It starts with 100 of each token.
const THIEF_INDEX: usize = 4;
const FORGED_AMOUNT: Amount = Amount(1_000);

/// Redirects the only exit of `bundle` to the thief, under a checkpoint with `sequence`.
fn forge_bundle(cluster: &mut Cluster, mut bundle: ClaimBundle, sequence: u64) -> ClaimBundle {
    cluster.run_as_operator("forging", move |client| async move {
        let payment = &mut bundle.exits[0].payment;
        (payment.recipient, payment.amount) = (client.get_wallet(THIEF_INDEX), FORGED_AMOUNT);
        bundle.inclusion.checkpoint.checkpoint.sequence = sequence;
        forge_checkpoint(
            &mut bundle,
            client.endpoint.get_network_id(),
            &derive_key("aggregator", 0),
        );
        bundle
    })
}

/// Sends `request` once, outside the checked history, and waits until its epoch is committed. The
/// task returns whether the reply holds a receipt.
fn commit_request(cluster: &mut Cluster, request: impl Into<ChainRequest>) -> Task<bool> {
    let sequencer = cluster.wait_for_leader(GROUP);
    let request = ClientRequest { client: ClientId(0), request: request.into() };
    let task = cluster.spawn_task(NodeId::Operator, move |client| async move {
        let sequencer = RpcClient::<ChainService>::new(&client.endpoint, sequencer);
        match sequencer.call(&request, 20 * SECOND).await {
            Ok(Ok(ChainReply::SubmitClaim(results))) => results[0].is_ok(),
            Ok(Ok(ChainReply::SubmitOperations(results))) => results[0].is_ok(),
            _ => false,
        }
    });
    cluster.simulation.run_for(SECOND / 4);
    task
}

fn commit_withdrawal(cluster: &mut Cluster, wallet_index: usize, amount: u128) -> SignedOperation {
    let signed = cluster.run_as_operator("signing", move |client| async move {
        let output = Output {
            destination: SOURCE,
            recipient: client.get_wallet(2),
            token: get_token(SOURCE),
            amount: Amount(amount),
            claim_mode: ClaimMode::Automatic,
            reference: None,
            terms: OutputTerms::Final,
        };
        let action = Action::Withdraw { outputs: vec![output] };
        client.sign_action(DESTINATION, wallet_index, u64::MAX, action)
    });
    commit_request(cluster, SubmitOperations { operations: vec![signed.clone()] });
    signed
}

/// Returns once an epoch has been committed since `send_request` began. Behind an overdue epoch, a batch
/// waits up to 500 ms longer than `commit_request` does.
fn wait_for_commit<T>(cluster: &mut Cluster, send_request: impl FnOnce(&mut Cluster) -> T) -> T {
    let sequencer = cluster.wait_for_leader(GROUP);
    let previous_height = read_status(cluster, sequencer).committed_height;
    let result = send_request(cluster);
    if read_status(cluster, sequencer).committed_height == previous_height {
        cluster.simulation.run_for(SECOND / 2);
    }
    assert!(read_status(cluster, sequencer).committed_height > previous_height);
    result
}

fn block_links(cluster: &mut Cluster, sources: &[NodeId], destinations: &[NodeId]) {
    let (sources, destinations) =
        (cluster.list_machines(sources), cluster.list_machines(destinations));
    cluster.simulation.block_links(&sources, &destinations);
}

/// Returns the thief's balance and the amounts in its history.
fn read_thief_wallet(cluster: &mut Cluster) -> (Amount, Vec<Amount>) {
    cluster.run_as_operator("reading the thief's wallet", |client| async move {
        let (wallet, kinds) = (client.get_wallet(THIEF_INDEX), EntryKind::ALL.to_vec());
        let call = GetBalances { wallets: vec![wallet], token: Some(get_token(SOURCE)) };
        let balances = client.retry_call(DESTINATION, call).await.unwrap();
        let call = ListHistory {
            wallet,
            kinds,
            order: Order::OldestFirst,
            after: None,
            max_count: 10,
            reference: None,
        };
        let entries = client.retry_call(DESTINATION, call).await.unwrap().entries.items;
        (balances.wallets[0][0].1, entries.iter().map(|entry| entry.amount).collect())
    })
}

fn abandon_forged_claim(seed: u64, sequence: u64, inject_fault: impl FnOnce(&mut Cluster)) {
    let mut configuration = Configuration::new(seed);
    let replication = &mut configuration.chains[DESTINATION.0 as usize].replication;
    // The abandoned epochs are flushed, and their entries are purged.
    (replication.min_flush_interval_ms, replication.flush_interval_bytes) = (0, 2 << 10);
    replication.retained_log_bytes = 0;
    let mut cluster = Cluster::start(configuration);
    let bundles = [(); 2].map(|()| create_bundle(&mut cluster));
    let checkers = cluster.list_checkers();
    block_links(&mut cluster, &list_replicas(GROUP), &checkers);

    let withdraw = |cluster: &mut Cluster, wallet_index, amount| {
        wait_for_commit(cluster, |cluster| commit_withdrawal(cluster, wallet_index, amount))
    };
    let claim = |cluster: &mut Cluster, bundle| {
        wait_for_commit(cluster, |cluster| commit_request(cluster, SubmitClaim { bundle }))
    };
    let mut expected = vec![withdraw(&mut cluster, 1, 7)];
    let bundle = forge_bundle(&mut cluster, bundles[0].clone(), sequence);
    let forged_claim = claim(&mut cluster, bundle);
    withdraw(&mut cluster, THIEF_INDEX, 900);
    claim(&mut cluster, bundles[1].clone());
    expected.push(withdraw(&mut cluster, THIEF_INDEX, 30));
    expected.push(withdraw(&mut cluster, 1, 8));
    let sequencer = cluster.wait_for_leader(GROUP);
    let committed_height = read_status(&mut cluster, sequencer).committed_height;

    rotate_key(&mut cluster);
    cluster.simulation.heal_network();
    inject_fault(&mut cluster);
    assert_eq!(read_thief_wallet(&mut cluster), (Amount(70), vec![Amount(30)]));
    assert!(!cluster.wait_for_task("ending the forged claim's call", forged_claim));
    // The source learns of the rotation with its next certificate.
    cluster.simulation.run_for(4 * SECOND);
    // This credits the real exit at the forged claim's position, and audits both chains.
    let outcome = settle_and_check(&mut cluster);
    let replayed = &outcome.epochs[DESTINATION.0 as usize][..committed_height.0 as usize];
    let operations = replayed.iter().flat_map(|epoch| epoch.record.operations.clone());
    assert_eq!(Vec::from_iter(operations), expected);
    assert_eq!(replayed.iter().map(|epoch| epoch.certificate.header.claim_count).sum::<u32>(), 1);
    assert_eq!([SOURCE, DESTINATION].map(|chain| count_credits(&outcome, chain)), [3, 2]);
}

#[test]
fn a_chain_drops_a_forged_claim_and_keeps_every_operation_that_did_not_spend_it() {
    // The first sequence is pinned for the retired key, and the second is the new key's.
    for sequence in [1, 1_000_000] {
        abandon_forged_claim(1, sequence, |_| {});
    }
}

#[test]
fn abandonment_survives_a_power_loss_of_every_replica() {
    for step in 0..8 {
        abandon_forged_claim(step.into(), 1, |cluster| {
            cluster.simulation.run_for(step * SECOND / 12);
            for machine in cluster.list_machines(&list_replicas(GROUP)) {
                cluster.simulation.fail_machine(machine, Failure::PowerLoss);
                cluster.restart_machine(machine);
            }
        });
    }
}

#[test]
fn an_empty_replica_catches_up_past_abandoned_epochs() {
    abandon_forged_claim(2, 1, |cluster| {
        cluster.simulation.run_for(5 * SECOND);
        let sequencer = cluster.wait_for_leader(GROUP);
        let machine = cluster.get_machine(sequencer);
        cluster.simulation.replace_disk(machine, &SimulatedDisk::default());
        cluster.restart_machine(machine);
    });
}

/// Attests without asking the aggregator about the checkpoints, so that a forged claim is certified as
/// in release 0.2.0.
fn start_signature_only_checker(context: NodeContext) {
    let endpoint = context.endpoint.clone();
    let NodeId::Checker(index) = endpoint.get_node_id() else { unreachable!() };
    let submitter = Arc::new(HeaderSubmitter::start(context.aggregator.clone()));
    let check_witness = move |_, CheckerRequest { check: request, submission, .. }| {
        let (cache, key) = (context.registry.clone(), derive_key("checker", index.into()));
        let submitter = submitter.clone();
        async move {
            let version = request.minimum_registry_version;
            let registry = cache.fetch_version(version).await;
            let registry = registry.ok_or(CheckError::UnknownRegistryVersion(version))?;
            let (network, registry_version) = (registry.get_network(), registry.get_version());
            match verify_witness(&registry, &Witness::from_bytes(&request.witness).unwrap()) {
                Ok(header) => {
                    let (hash, checker) = (header.compute_hash(), CheckerId(index));
                    let attestation =
                        Attestation::sign(&hash, checker, registry_version, network, &key);
                    let HeaderSubmission { signature, checked_version } = submission.unwrap();
                    let (signed, checkpoints) = (SignedHeader { header, signature }, Vec::new());
                    submitter
                        .submit_header(CheckedHeader {
                            signed,
                            attestation,
                            checked_version,
                            checkpoints,
                        })
                        .await
                }
                Err(error) => {
                    Err(CheckError::InvalidWitness { registry_version, cause: error.to_string() })
                }
            }
        }
    };
    tokio::spawn(serve_rpc::<CheckerService>(&endpoint, check_witness));
}

/// Returns a cluster whose destination has just certified an epoch, and a forged bundle.
fn prepare_forgery(
    seed: u64,
    mock_checker: Option<fn(NodeContext)>,
) -> (Cluster, NodeId, ClaimBundle) {
    let mut cluster = Cluster::start(Configuration { mock_checker, ..Configuration::new(seed) });
    let bundle = create_bundle(&mut cluster);
    let bundle = forge_bundle(&mut cluster, bundle, 1);
    commit_withdrawal(&mut cluster, 1, 7);
    cluster.simulation.run_for(SECOND / 2);
    let sequencer = cluster.wait_for_leader(GROUP);
    (cluster, sequencer, bundle)
}

fn wait_for_certificate_above(cluster: &mut Cluster, height: Height) {
    let is_certified = (0..60).any(|_| {
        cluster.simulation.run_for(SECOND / 2);
        read_certified_height(cluster, DESTINATION) > height
    });
    assert!(is_certified, "the chain stays at height {height}");
}

#[test]
fn a_forged_claim_halts_the_aggregator_until_the_rotation_and_is_never_credited() {
    let (mut cluster, _, bundle) = prepare_forgery(6, None);
    let claim = commit_request(&mut cluster, SubmitClaim { bundle });
    assert_eq!(read_halt(&mut cluster), Some(Halt::UnknownCheckpoint { sequence: 1 }));
    cluster.simulation.run_for(5 * SECOND);
    rotate_key(&mut cluster);
    assert!(!cluster.wait_for_task("claiming", claim));
    assert_eq!(read_thief_wallet(&mut cluster), (Amount(100), Vec::new()));
    assert_eq!(count_credits(&settle_transfers(&mut cluster), DESTINATION), 1);
}

#[test]
fn a_delayed_submission_of_an_abandoned_header_is_no_equivocation() {
    let (mut cluster, sequencer, bundle) = prepare_forgery(3, Some(start_signature_only_checker));
    let height = read_certified_height(&mut cluster, DESTINATION);
    // The destination's first checker holds the submission.
    block_links(&mut cluster, &[NodeId::Checker(1)], &list_replicas(GroupId::Aggregator));
    block_links(&mut cluster, &[sequencer], &[NodeId::Checker(0)]);
    commit_request(&mut cluster, SubmitClaim { bundle });
    cluster.simulation.set_paused(cluster.get_machine(sequencer), true);
    let checkers = cluster.list_machines(&cluster.list_checkers());
    checkers.iter().for_each(|machine| cluster.simulation.set_paused(*machine, true));
    rotate_key(&mut cluster);
    cluster.simulation.set_paused(checkers[0], false);
    wait_for_certificate_above(&mut cluster, height);

    cluster.simulation.heal_network();
    cluster.simulation.run_for(SECOND / 4);
    let status = cluster.run_as_operator("reading the network status", |client| async move {
        client.call_aggregator(GetNetworkStatus).await.chains.swap_remove(DESTINATION.0 as usize)
    });
    assert!(status.refusal.unwrap().contains("another header is certified"));
    assert_eq!(status.equivocation, None);
    cluster.simulation.set_paused(checkers[1], false);
    cluster.simulation.set_paused(cluster.get_machine(sequencer), false);
    settle_and_check(&mut cluster);
}

#[test]
fn an_epoch_that_was_certified_before_the_rotation_is_kept_although_the_reply_was_lost() {
    let (mut cluster, sequencer, bundle) = prepare_forgery(4, Some(start_signature_only_checker));
    let hub = list_hub_nodes(&cluster);
    block_links(&mut cluster, &hub, &list_replicas(GROUP));
    commit_request(&mut cluster, SubmitClaim { bundle });
    let height = read_status(&mut cluster, sequencer).committed_height;
    assert_eq!(read_certified_height(&mut cluster, DESTINATION), height);
    rotate_key(&mut cluster);
    cluster.simulation.reset_connections(cluster.get_machine(sequencer));
    // This claim makes the sequencer ask for the registry.
    let bundle = create_bundle(&mut cluster);
    commit_request(&mut cluster, SubmitClaim { bundle });
    cluster.simulation.heal_network();
    wait_for_certificate_above(&mut cluster, height);
    assert_eq!(read_thief_wallet(&mut cluster).1, [FORGED_AMOUNT]);
    assert_eq!(cluster.list_halts(), [""; 0]);
}

#[test]
fn a_forged_exit_with_an_invalid_range_is_refused_and_stops_no_replica() {
    let (mut cluster, _, mut bundle) = prepare_forgery(5, None);
    bundle.exits[0].range_start = bundle.exits[0].position.next();
    let bundle = forge_bundle(&mut cluster, bundle, 1);
    let claim = commit_request(&mut cluster, SubmitClaim { bundle });
    assert!(!cluster.wait_for_task("claiming", claim));
    assert_eq!(count_credits(&settle_and_check(&mut cluster), DESTINATION), 1);
}
