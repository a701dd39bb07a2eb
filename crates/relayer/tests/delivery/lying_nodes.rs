//! Delivery beside relayers and sources that break the protocol.

use std::sync::Arc;
use std::time::Duration;

use buttonwood_delivery::CREDIT_WINDOW;
use buttonwood_delivery::CertifiedExits;
use buttonwood_delivery::DeliveryPath::{Rescan, Subscription};
use buttonwood_delivery::wire::{
    Delivery, EpochExits, Publication, PublishedBundle, PublisherService, RelayRequest,
    RescanService, SubscriptionService,
};
use buttonwood_node::NodeContext;
use buttonwood_protocol::testing::build_withdrawal;
use buttonwood_protocol::{ChainId, ClaimBundle};

use crate::cluster::*;
use crate::mock_chain::MockChain;

/// Maps the bundle of a one-exit epoch to what a lying relayer sends for it.
type Distortion = fn(ClaimBundle) -> Vec<ClaimBundle>;

/// Serves the subscriptions to [`SOURCE`] straight from its epochs, and ignores rescans.
async fn run_lying_relayer(context: NodeContext, source: Arc<MockChain>, distort: Distortion) {
    let _rescans = context.endpoint.accept::<RescanService>();
    let mut incoming = context.endpoint.accept::<SubscriptionService>();
    loop {
        let (peer, sender, mut receiver) = incoming.next().await;
        if peer.node.get_chain() != Some(ChainId(DESTINATION)) {
            continue;
        }
        let mut epochs = source.epochs.subscribe();
        tokio::spawn(async move {
            let Ok(RelayRequest::Subscribe { subscriptions, .. }) = receiver.receive().await else {
                return;
            };
            let subscription = subscriptions.iter().find(|(chain, _)| chain.0 == SOURCE);
            let subscription_id = subscription.unwrap().1.id;
            let probe_sender = sender.clone();
            tokio::spawn(async move {
                while receiver.receive().await.is_ok() {
                    let _ = probe_sender.send(&Vec::new()).await;
                }
            });
            while let Ok(certified) = epochs.recv().await {
                for bundle in distort(bundle_first_exit(&certified)) {
                    let _ = sender
                        .send(&vec![Delivery {
                            subscription_id,
                            is_fresh: false,
                            source_durations: Default::default(),
                            bundle,
                        }])
                        .await;
                }
            }
        });
    }
}

fn bundle_first_exit(CertifiedExits { certificate, log }: &CertifiedExits) -> ClaimBundle {
    let exit = &log.get_exits()[0];
    ClaimBundle {
        destination: exit.destination,
        source: certificate.header.compute_summary(),
        inclusion: certificate.inclusion.clone(),
        exits: vec![exit.into()],
        exit_proof: log.prove_exits(&[exit.into()]),
    }
}

fn start_with_lying_relayer(distort: Distortion) -> Cluster {
    let mut cluster = Cluster::new();
    let source = cluster.chains[SOURCE as usize].clone();
    cluster.start_node(PRIMARY_RELAYER, move |context| {
        run_lying_relayer(context, source.clone(), distort)
    });
    cluster.start_remaining_nodes();
    cluster
}

/// Publishes an exit every 500 ms for 20 s, then checks that the relayer has been changed.
fn check_rescans_replace_relayer(distort: Distortion) {
    let mut cluster = start_with_lying_relayer(distort);
    for _ in 0..40 {
        cluster.publish_exits(SOURCE, 1);
        cluster.run_for_ms(500);
    }
    cluster.wait_for_credits(DESTINATION, 40, Duration::from_secs(15));
    assert_ne!(cluster.list_arrivals(SOURCE, Rescan), []);
    (0..2).for_each(|_| cluster.publish_exits(SOURCE, 1));
    cluster.wait_for_credits(DESTINATION, 42, SUBSCRIPTION_TIMEOUT);
}

#[test]
fn relayer_that_skips_exits_is_replaced_and_the_exits_are_credited() {
    check_rescans_replace_relayer(|bundle| {
        Vec::from_iter((bundle.exits[0].position.0 % 2 == 1).then_some(bundle))
    });
}

#[test]
fn relayer_that_withholds_all_exits_is_replaced() {
    check_rescans_replace_relayer(|_| Vec::new());
}

#[test]
fn relayer_that_alters_an_exit_is_replaced_at_once() {
    let mut cluster = start_with_lying_relayer(|mut bundle| {
        bundle.exits[0].payment.amount.0 += 1;
        vec![bundle]
    });
    cluster.publish_exits(SOURCE, 1);
    cluster.wait_for_credits(DESTINATION, 1, SUBSCRIPTION_TIMEOUT);
    assert_eq!(cluster.get_chain(DESTINATION).lock_state().invalid_count, 1);
}

#[test]
fn relayer_that_repeats_an_exit_is_replaced_at_once() {
    let mut cluster = start_with_lying_relayer(|bundle| vec![bundle; 2]);
    cluster.publish_exits(SOURCE, 1);
    cluster.run_for_ms(500);
    // The lying relayer does not serve this source.
    cluster.publish_exits(OTHER_CHAIN, 1);
    cluster.wait_for_credits(DESTINATION, 2, SUBSCRIPTION_TIMEOUT);
    assert_eq!(cluster.list_arrivals(SOURCE, Subscription), [0]);
}

#[test]
fn source_with_invalid_proofs_is_suspended_and_delays_no_other_source() {
    let mut cluster = Cluster::start();
    cluster.publish_altered_epoch(SOURCE, vec![build_withdrawal(DESTINATION, 5)], |epoch, _| {
        epoch.exits[0].payment.amount.0 += 1;
    });
    // The first invalid bundle costs one change of relayer.
    cluster.run_for_ms(500);
    for count in 1..=100 {
        cluster.publish_exits(OTHER_CHAIN, 1);
        cluster.wait_for_credits(DESTINATION, count, Duration::from_millis(40));
        cluster.run_for_ms(200);
    }
    assert_eq!(cluster.list_arrivals(OTHER_CHAIN, Subscription), Vec::from_iter(0..100));
    let invalid_count = cluster.get_chain(DESTINATION).lock_state().invalid_count;
    assert!((2..20).contains(&invalid_count), "invalid_count={invalid_count}");
}

/// Answers each subscription with `copy_count` copies of the first epoch of `owner`.
async fn run_lying_source(context: NodeContext, owner: Arc<MockChain>, copy_count: usize) {
    let certified = owner.lock_state().history[0].clone();
    let ClaimBundle { destination, source, inclusion, exits, exit_proof } =
        bundle_first_exit(&certified);
    let mut incoming = context.endpoint.accept::<PublisherService>();
    loop {
        let (_, sender, mut receiver) = incoming.next().await;
        let _ = sender.send(&Publication::Serving).await;
        let Ok(request) = receiver.receive().await else { continue };
        for forwarded in request.subscriptions {
            let (exits, exit_proof) = (exits.clone(), exit_proof.clone());
            let subscription_id = forwarded.subscription.id;
            let bundle = PublishedBundle {
                destination,
                subscription_id,
                is_fresh: false,
                exits,
                exit_proof,
            };
            let (inclusion, bundles) = (inclusion.clone(), vec![bundle; copy_count]);
            let message = EpochExits {
                source,
                inclusion,
                path: forwarded.path,
                source_durations: Default::default(),
                bundles,
            };
            let _ = sender.send(&Publication::Exits(Box::new(message))).await;
        }
    }
}

#[test]
fn flood_of_repeated_bundles_stops_at_the_relayer() {
    let mut cluster = Cluster::new();
    cluster.publish_exits(SOURCE, 1);
    let owner = cluster.chains[SOURCE as usize].clone();
    // Together, more than two credit windows.
    let copy_count = CREDIT_WINDOW as usize / 4;
    cluster.start_node(get_replica(SOURCE, 0), move |context| {
        run_lying_source(context, owner.clone(), copy_count)
    });
    cluster.start_remaining_nodes();
    cluster.run_for_ms(10_000);
    assert_eq!(cluster.list_arrivals(SOURCE, Subscription), [0]);
    cluster.publish_exits(OTHER_CHAIN, 1);
    cluster.wait_for_credits(DESTINATION, 2, Duration::from_millis(40));
}

#[test]
fn source_cannot_publish_as_another_chain() {
    let mut cluster = Cluster::new();
    cluster.publish_exits(OTHER_CHAIN, 1);
    cluster.get_chain(OTHER_CHAIN).leader.send_replace(None);
    let owner = cluster.chains[OTHER_CHAIN as usize].clone();
    cluster.start_node(get_replica(SOURCE, 0), move |context| {
        run_lying_source(context, owner.clone(), 1)
    });
    cluster.start_remaining_nodes();
    cluster.run_for_ms(10_000);
    assert_eq!(cluster.get_chain(DESTINATION).lock_state().arrivals, []);
}
