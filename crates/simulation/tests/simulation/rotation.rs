//! The operator rotates the aggregator's key.

use buttonwood_messages::ErrorCode;
use buttonwood_messages::aggregator::{GetRegistry, GetRetirementProof};
use buttonwood_messages::chain::{
    ContinueTransfers, GetCertificate, GetClaimProof, GetOperation, OperationStatus, ReadEpochs,
    ReadTransfers, SubmitClaim, SubmitOperations,
};
use buttonwood_messages::recovery::HISTORY_LEASE_DURATION;
use buttonwood_protocol::testing::derive_key;
use buttonwood_protocol::{
    CheckpointCache, ClaimBundle, ClaimMode, GroupId, KeyHolder, NodeId, OperationReceipt,
    Registry, RegistryChange, RegistryVersion, SignedOperation, TransferKind,
};
use buttonwood_runtime::simulation::Failure;
use buttonwood_simulation::{Cluster, Configuration, OperatorCommand, Outcome, Target, Workload};
use buttonwood_transport::testing::list_replicas;
use futures::TryFutureExt;

use crate::support::*;

pub fn rotate_key(cluster: &mut Cluster) {
    cluster.run_as_operator("rotating the key", |client| async move {
        let key = derive_key("aggregator", 1).get_public_key();
        client
            .update_registry(RegistryVersion(1), RegistryChange::RotateAggregatorKey { key })
            .await;
        let entries = client.call_aggregator(GetRegistry { after: RegistryVersion(0) }).await;
        assert!(entries[0].retirement.is_some());
    });
}

fn withdraw(cluster: &mut Cluster, claim_mode: ClaimMode) -> (SignedOperation, OperationReceipt) {
    cluster.run_as_operator("withdrawing", move |client| async move {
        let signed = sign_withdrawal(&client, 1, claim_mode);
        let receipt = client.submit_operations(vec![signed.clone()]).await.remove(0);
        (signed, receipt)
    })
}

pub fn create_bundle(cluster: &mut Cluster) -> ClaimBundle {
    withdraw(cluster, ClaimMode::Manual).1.build_claim_bundle(0).unwrap()
}

/// Submits `bundle` once, and returns the number of receipts.
fn claim_once(cluster: &mut Cluster, bundle: &ClaimBundle) -> Result<usize, ErrorCode> {
    let call = SubmitClaim { bundle: bundle.clone() };
    cluster.run_as_operator("claiming", |client| async move {
        let results = client.call_chain(DESTINATION, Target::Leader, call).await;
        results.map(|results| results.iter().flatten().count()).map_err(|error| error.code)
    })
}

/// Which of the links between the destination and its peers are blocked.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Direction {
    /// A relayer keeps delivering over its open subscription.
    Outbound,
    Both,
}

fn block_destination(cluster: &mut Cluster, peers: &[NodeId], direction: Direction) {
    let replicas = cluster.list_machines(&list_replicas(GroupId::Chain(DESTINATION)));
    let peers = cluster.list_machines(peers);
    cluster.simulation.block_links(&replicas, &peers);
    if direction == Direction::Both {
        cluster.simulation.block_links(&peers, &replicas);
    }
}

fn build_registry(outcome: &Outcome) -> Registry {
    let mut registry = Registry::from_genesis(&outcome.genesis).unwrap();
    for entry in &outcome.registry_entries {
        registry.apply_entry(entry.clone()).unwrap();
    }
    registry
}

/// Waits until the destination has certified an epoch with the rotation's registry version.
fn wait_for_rotated_epoch(cluster: &mut Cluster) {
    cluster.run_as_operator("waiting for the rotation's version", |client| async move {
        let fetch_certificate = || client.retry_call(DESTINATION, GetCertificate { height: None });
        while fetch_certificate().await.unwrap().header.registry_version < RegistryVersion(1) {
            tokio::time::sleep(SECOND / 10).await;
        }
    });
}

/// The destination cannot reach `list_blocked_peers` from before the rotation until after it.
fn rotate_under_load(
    seed: u64,
    direction: Direction,
    list_blocked_peers: fn(&Cluster) -> Vec<NodeId>,
) -> Outcome {
    let mut cluster = Cluster::start(Configuration::new(seed));
    let (signed, old_receipt) = withdraw(&mut cluster, ClaimMode::Manual);
    let old_bundle = old_receipt.build_claim_bundle(0).unwrap();
    let workload = Workload::start(&cluster);
    cluster.simulation.run_for(2 * SECOND);
    let peers = list_blocked_peers(&cluster);
    block_destination(&mut cluster, &peers, direction);
    withdraw(&mut cluster, ClaimMode::Automatic);
    cluster.simulation.run_for(SECOND / 2);
    rotate_key(&mut cluster);
    withdraw(&mut cluster, ClaimMode::Automatic);
    cluster.simulation.run_for(SECOND / 2);
    if peers.iter().all(|peer| matches!(peer, NodeId::Relayer(_))) {
        // Otherwise the destination can seal its backlog under the earlier version.
        wait_for_rotated_epoch(&mut cluster);
    }
    cluster.simulation.heal_network();
    // The chain hears from the checkers first.
    let aggregator = list_replicas(GroupId::Aggregator);
    if peers.contains(&aggregator[0]) {
        block_destination(&mut cluster, &aggregator, direction);
        cluster.simulation.run_for(SECOND);
        cluster.simulation.heal_network();
    }
    cluster.simulation.run_for(2 * SECOND);
    workload.finish(&mut cluster);

    let (claim_receipts, status, proof) =
        cluster.run_as_operator("using the old exit", |client| async move {
            let position = old_bundle.exits[0].position;
            let (sender, transfer_id) = (signed.compute_sender(), signed.operation.transfer_id);
            let call = GetClaimProof { position, max_exit_count: 1, exit_root_height: None };
            (
                client.submit_claim(old_bundle).await,
                client.retry_call(SOURCE, GetOperation { sender, transfer_id }).await.unwrap(),
                client.retry_call(SOURCE, call).await.unwrap(),
            )
        });
    // This audits every chain's export under the latest registry.
    let outcome = settle_and_check(&mut cluster);
    let (registry, cache) = (&build_registry(&outcome), &CheckpointCache::default());
    assert_eq!(claim_receipts.len(), 1);
    claim_receipts[0].verify(registry, cache).unwrap();
    let OperationStatus::Certified(receipt) = status else { panic!("the status is {status:?}") };
    assert!(old_receipt.verify(registry, cache).is_err());
    receipt.verify(registry, cache).unwrap();
    proof.bundle.verify(registry, cache).unwrap();
    outcome
}

/// Counts the destination's epochs that were sealed under `sealed_version`, certified after the
/// rotation, and claim from a checkpoint of the retired key.
fn count_epochs_with_old_claims(outcome: &Outcome, sealed_version: RegistryVersion) -> usize {
    let epochs = outcome.epochs[DESTINATION.0 as usize].iter().filter(|epoch| {
        epoch.certificate.header.registry_version == sealed_version
            && epoch.certificate.inclusion.retirement_proof.is_empty()
            && !epoch.record.witness.retirement_proofs.is_empty()
    });
    epochs.count()
}

#[test]
fn unattested_epochs_are_certified_after_a_key_rotation() {
    for direction in [Direction::Outbound, Direction::Both] {
        let outcome = rotate_under_load(1, direction, Cluster::list_checkers);
        assert!(count_epochs_with_old_claims(&outcome, RegistryVersion(0)) > 0);
    }
}

#[test]
fn a_chain_that_learns_of_a_key_rotation_after_the_checkers_certifies_its_epochs() {
    for direction in [Direction::Outbound, Direction::Both] {
        let outcome = rotate_under_load(2, direction, list_hub_nodes);
        assert!(count_epochs_with_old_claims(&outcome, RegistryVersion(0)) > 0);
    }
}

#[test]
fn undelivered_exits_are_credited_after_a_key_rotation() {
    let outcome =
        rotate_under_load(3, Direction::Both, |_| vec![NodeId::Relayer(0), NodeId::Relayer(1)]);
    // One of these epochs is for the manual exit.
    assert!(count_epochs_with_old_claims(&outcome, RegistryVersion(1)) > 1);
}

#[test]
fn exits_are_credited_across_a_key_rotation_while_the_destination_only_hears_the_relayers() {
    let outcome =
        rotate_under_load(3, Direction::Outbound, |_| vec![NodeId::Relayer(0), NodeId::Relayer(1)]);
    // Only the manual exit is certain to be claimed after the rotation.
    assert!(count_epochs_with_old_claims(&outcome, RegistryVersion(1)) > 0);
}

#[test]
fn a_destination_fetches_the_registry_for_an_unexpected_retirement_proof() {
    let mut cluster = Cluster::start(Configuration::new(4));
    let mut bundle = create_bundle(&mut cluster);
    let mut premature = bundle.clone();
    premature.inclusion.retirement_proof = vec![[0; 32]];
    assert_eq!(claim_once(&mut cluster, &premature), Err(ErrorCode::UncertifiedProof));

    rotate_key(&mut cluster);
    let call = GetRetirementProof { sequence: bundle.inclusion.get_checkpoint().sequence };
    bundle.inclusion.retirement_proof = cluster
        .run_as_operator("fetching the path", |client| async move {
            client.call_aggregator(call).await
        });
    assert_eq!(claim_once(&mut cluster, &bundle), Ok(1));
}

#[test]
fn a_forged_checkpoint_is_a_final_error_and_an_unreachable_aggregator_a_retriable_one() {
    let mut cluster = Cluster::start(Configuration::new(5));
    let network = build_registry(&settle_and_check(&mut cluster)).get_network();
    let (first_bundle, bundle) = (create_bundle(&mut cluster), create_bundle(&mut cluster));
    rotate_key(&mut cluster);
    // A checkpoint of the new key makes the destination fetch the registry.
    let new_bundle = create_bundle(&mut cluster);
    assert_eq!(claim_once(&mut cluster, &new_bundle), Ok(1));

    for sequence in [0, first_bundle.inclusion.get_checkpoint().sequence] {
        let mut forged = bundle.clone();
        let mut checkpoint = *forged.inclusion.get_checkpoint();
        checkpoint.sequence = sequence;
        forged.inclusion.checkpoint = checkpoint.sign(network, &derive_key("aggregator", 0));
        assert_eq!(claim_once(&mut cluster, &forged), Err(ErrorCode::UncertifiedProof));
    }

    for direction in [Direction::Outbound, Direction::Both] {
        let hub = list_hub_nodes(&cluster);
        block_destination(&mut cluster, &hub, direction);
        assert_eq!(claim_once(&mut cluster, &bundle), Err(ErrorCode::Unavailable));
    }
    cluster.simulation.heal_network();
    let receipts = cluster
        .run_as_operator("claiming", |client| async move { client.submit_claim(bundle).await });
    assert_eq!(receipts.len(), 1);
}

/// Suspends both sequencers across a key rotation, and then sends them each call that returns an old
/// certificate. They cannot reach `list_blocked_peers`. Every proof that they return must verify.
fn call_deposed_sequencers(
    list_blocked_peers: fn(&Cluster) -> Vec<NodeId>,
) -> [Result<(), ErrorCode>; 6] {
    let mut cluster = Cluster::start(Configuration::new(6));
    let (signed, receipt) = withdraw(&mut cluster, ClaimMode::Manual);
    let bundle = receipt.build_claim_bundle(0).unwrap();
    assert_eq!(claim_once(&mut cluster, &bundle), Ok(1));

    let [source, destination] = [SOURCE, DESTINATION].map(|chain| {
        let leader = cluster.wait_for_leader(GroupId::Chain(chain));
        let NodeId::Replica { index, .. } = leader else { unreachable!("only replicas lead") };
        let machine = cluster.get_machine(leader);
        let mut peers = cluster.list_machines(&list_blocked_peers(&cluster));
        peers.retain(|peer| *peer != machine);
        cluster.simulation.block_links(&[machine], &peers);
        cluster.simulation.block_links(&peers, &[machine]);
        cluster.simulation.set_paused(machine, true);
        (machine, Target::Replica(index))
    });
    rotate_key(&mut cluster);
    let (_, new_receipt) = withdraw(&mut cluster, ClaimMode::Manual);
    assert_eq!(new_receipt.certificate.header.registry_version, RegistryVersion(1));
    let new_bundle = new_receipt.build_claim_bundle(0).unwrap();
    let credits = cluster
        .run_as_operator("claiming", |client| async move { client.submit_claim(new_bundle).await });
    assert_eq!(credits[0].certificate.header.registry_version, RegistryVersion(1));
    let [source, destination] = [source, destination].map(|(machine, target)| {
        cluster.simulation.resume_from_suspension(machine);
        target
    });

    let results =
        cluster.run_as_operator("calling the deposed sequencers", move |client| async move {
            let (from_height, position) = (bundle.source.height, bundle.exits[0].position);
            let certificate = GetCertificate { height: Some(from_height) };
            let proof = GetClaimProof { position, max_exit_count: 1, exit_root_height: None };
            let epochs = ReadEpochs { from_height, max_count: 1 };
            let transfers = ReadTransfers { kind: TransferKind::Exits, from_height };
            let resubmission = SubmitOperations { operations: vec![signed] };
            tokio::join!(
                client.call_chain(SOURCE, source, certificate).map_ok(drop),
                client.call_chain(SOURCE, source, proof).map_ok(drop),
                client.call_chain(SOURCE, source, epochs).map_ok(drop),
                client.call_chain(SOURCE, source, transfers).map_ok(drop),
                client.call_chain(SOURCE, source, resubmission).map_ok(drop),
                client.call_chain(DESTINATION, destination, SubmitClaim { bundle }).map_ok(drop),
            )
        });
    cluster.simulation.heal_network();
    settle_and_check(&mut cluster);
    <[_; 6]>::from(results).map(|result| result.map_err(|error| error.code))
}

#[test]
fn a_deposed_sequencer_that_cannot_learn_of_a_key_rotation_returns_no_certificate() {
    assert_eq!(call_deposed_sequencers(Cluster::list_servers), [Err(ErrorCode::NotSequencer); 6]);
}

#[test]
fn a_deposed_sequencer_that_reaches_the_aggregator_returns_retirement_proofs() {
    let results = call_deposed_sequencers(|_| {
        [SOURCE, DESTINATION].map(|chain| list_replicas(GroupId::Chain(chain))).concat()
    });
    assert_eq!(results, [Ok(()); 6]);
}

#[test]
fn a_new_subscription_gets_no_page_that_was_pushed_before_a_key_rotation() {
    let mut cluster = Cluster::start(Configuration::new(6));
    let read_page = |cluster: &mut Cluster, from_height, is_continuation| {
        cluster.run_as_operator("reading a page", move |client| async move {
            let call = ReadTransfers { kind: TransferKind::Exits, from_height };
            let page = match is_continuation {
                true => client.call_chain(SOURCE, Target::Leader, ContinueTransfers(call)).await,
                false => client.call_chain(SOURCE, Target::Leader, call).await,
            };
            page.unwrap()
        })
    };
    let height = withdraw(&mut cluster, ClaimMode::Manual).1.certificate.header.height;
    let page = read_page(&mut cluster, height, true);
    let pushed_height = page.last().unwrap().certificate.header.height.next();
    withdraw(&mut cluster, ClaimMode::Manual);
    rotate_key(&mut cluster);
    withdraw(&mut cluster, ClaimMode::Manual);

    let has_retirement_proof = [false, true].map(|is_continuation| {
        let page = read_page(&mut cluster, pushed_height, is_continuation);
        !page[0].certificate.inclusion.retirement_proof.is_empty()
    });
    assert_eq!(has_retirement_proof, [true, false]);
}

#[test]
fn an_idle_chain_that_missed_a_rotation_serves_retirement_proofs_once_its_lease_ends() {
    let mut cluster = Cluster::start(Configuration::new(21));
    let bundle = create_bundle(&mut cluster);
    // This rotation is not published to the nodes.
    rotate_key(&mut cluster);
    cluster.simulation.run_for(HISTORY_LEASE_DURATION);
    let call = GetCertificate { height: Some(bundle.source.height) };
    let certificate = cluster.run_as_operator("reading a certificate", |client| async move {
        client.call_chain(SOURCE, Target::Leader, call).await.unwrap()
    });
    let registry = build_registry(&settle_and_check(&mut cluster));
    certificate.verify(&registry, &CheckpointCache::default()).unwrap();
}

/// The gateways, which renew the chain's lease, have missed the rotation too.
#[test]
fn a_chain_without_the_aggregator_serves_no_certificate_without_its_proof() {
    let mut cluster = Cluster::start(Configuration::new(21));
    let bundle = create_bundle(&mut cluster);
    let (holder, key) = (KeyHolder::Aggregator, derive_key("aggregator", 1));
    let (command, _) =
        cluster.start_command(OperatorCommand::RotateKey { holder, key: key.get_public_key() });
    // The command is killed before it has published the rotation.
    cluster.run_as_operator("waiting for the rotation", |client| async move {
        while client.call_aggregator(GetRegistry { after: RegistryVersion(0) }).await.is_empty() {}
    });
    cluster.simulation.fail_machine(command, Failure::ProcessCrash);
    let machines = cluster.list_machines(&list_replicas(GroupId::Aggregator));
    machines.iter().for_each(|machine| cluster.simulation.set_paused(*machine, true));
    cluster.simulation.run_for(2 * HISTORY_LEASE_DURATION);
    let call = GetCertificate { height: Some(bundle.source.height) };
    let result = cluster.run_as_operator("reading a certificate", |client| async move {
        client.call_chain(SOURCE, Target::Leader, call).await
    });
    match result {
        Ok(certificate) => assert!(
            !certificate.inclusion.retirement_proof.is_empty(),
            "the certificate lacks its retirement proof"
        ),
        Err(error) => assert!(error.is_retriable(), "{error}"),
    }
}

/// `rotate-key --force` can commit a rotation that no gateway has heard of.
#[test]
fn after_an_unannounced_rotation_no_certificate_verifies_without_its_proof() {
    let mut cluster = Cluster::start(Configuration::new(21));
    let height = Some(create_bundle(&mut cluster).source.height);
    rotate_key(&mut cluster);
    let [during_outage, after_outage] = [true, false].map(|is_paused| {
        for machine in cluster.list_machines(&list_replicas(GroupId::Aggregator)) {
            cluster.simulation.set_paused(machine, is_paused);
        }
        cluster.simulation.run_for(2 * HISTORY_LEASE_DURATION);
        cluster.run_as_operator("reading a certificate", move |client| async move {
            client.call_chain(SOURCE, Target::Leader, GetCertificate { height }).await
        })
    });
    let registry = build_registry(&settle_and_check(&mut cluster));
    let cache = CheckpointCache::default();
    after_outage.unwrap().verify(&registry, &cache).unwrap();
    match during_outage {
        Ok(certificate) => {
            let has_proof = !certificate.inclusion.retirement_proof.is_empty();
            assert_eq!(certificate.verify(&registry, &cache).is_ok(), has_proof);
        }
        Err(error) => assert!(error.is_retriable(), "{error}"),
    }
}
