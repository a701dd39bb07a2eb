//! Delivery beside relayers and sources that break the protocol.

use std::time::Duration;

use buttonwood_delivery::wire::{
    Acknowledgement, BundleBody, DeliveryService, EpochContext, PeerMessage, PushedBundle,
    RouterItem, RouterRequest,
};
use buttonwood_delivery::{CREDIT_WINDOW, CertifiedExits, ExitFilter, compute_bundle_credit};
use buttonwood_node::NodeContext;
use buttonwood_protocol::testing::{TOKEN, build_withdrawal};
use buttonwood_protocol::{Amount, ChainId, ClaimedExit, Gap, Position, encode};

use crate::cluster::*;
use crate::mock_router::{Counter, Delivery, run_mock_router};

type Distortion = fn(Delivery) -> Vec<Delivery>;

/// Also returns the number of bundles that the lying relayer has got.
fn start_with_lying_relayer(mut cluster: Cluster, distort: Distortion) -> (Cluster, Counter) {
    let bundle_count = Counter::default();
    let shared_count = bundle_count.clone();
    cluster.start_node(PRIMARY_RELAYER, move |context| {
        let bundle_count = shared_count.clone();
        run_mock_router(context, move |delivery, _| {
            bundle_count.add(delivery.get_body().is_some().into());
            distort(delivery)
        })
    });
    cluster.start_remaining_nodes();
    (cluster, bundle_count)
}

/// Publishes an exit every 500 ms for 20 s, with and without gateways. The source has to leave the relayer.
fn check_source_leaves_relayer(distort: Distortion) {
    for has_gateways in [true, false] {
        let mut cluster = Cluster::new();
        if !has_gateways {
            cluster.disable_gateways();
        }
        let (mut cluster, bundle_count) = start_with_lying_relayer(cluster, distort);
        for _ in 0..40 {
            cluster.publish_exits(SOURCE, 1);
            cluster.run_for_ms(500);
        }
        cluster.wait_for_credits(DESTINATION, 40, Duration::ZERO);
        assert!((1..10).contains(&bundle_count.take()));
        (0..2).for_each(|_| cluster.publish_exits(SOURCE, 1));
        cluster.wait_for_credits(DESTINATION, 42, Duration::from_millis(40));
    }
}

#[test]
fn relayer_that_skips_exits_is_left_and_the_exits_are_credited() {
    check_source_leaves_relayer(|delivery| {
        let is_skipped = delivery.get_body().is_some_and(|body| body.exits[0].position.0 % 2 == 0);
        Vec::from_iter((!is_skipped).then_some(delivery))
    });
}

#[test]
fn relayer_that_withholds_everything_is_left() {
    check_source_leaves_relayer(|_| Vec::new());
}

#[test]
fn relayer_that_acknowledges_what_it_withholds_is_left() {
    check_source_leaves_relayer(|Delivery { sender, recipient, delay, .. }| {
        let claimed = vec![Gap { start: Position(0), end: Gap::OPEN_END }];
        let (generation, filter_id, is_truncated, return_share) = Default::default();
        let committed = PeerMessage::Committed(claimed.clone());
        let answer = Acknowledgement { generation, claimed, filter_id, is_truncated, return_share };
        let items = [committed, PeerMessage::Acknowledgement(answer)].map(RouterItem::Message);
        items.map(|item| Delivery { sender: recipient, recipient: sender, item, delay }).into()
    });
}

#[test]
fn relayer_that_forges_a_filter_holds_no_exit_for_long() {
    let (mut cluster, _) = start_with_lying_relayer(Cluster::new(), |delivery| {
        let Delivery { sender, recipient, delay, .. } = delivery;
        vec![match delivery.item {
            RouterItem::Filter(_) => {
                Delivery { item: RouterItem::Filter(ExitFilter::BLOCKING.into()), ..delivery }
            }
            RouterItem::Bundle { .. } => {
                let item = RouterItem::Subscribed(ExitFilter::BLOCKING.compute_id());
                Delivery { sender: recipient, recipient: sender, item, delay }
            }
            _ => delivery,
        }]
    });
    let destination = cluster.get_chain(DESTINATION);
    destination.update_policy(|policy| _ = policy.minimum_amounts.insert(TOKEN, Amount(2)));
    cluster.publish_exits(SOURCE, 1);
    cluster.wait_for_credits(DESTINATION, 1, Duration::from_secs(10));
}

#[test]
fn relayer_that_alters_an_exit_is_left_at_once() {
    let (mut cluster, _) = start_with_lying_relayer(Cluster::new(), |delivery| {
        vec![delivery.alter_body(|body| body.exits[0].payment.amount.0 += 1)]
    });
    for count in 1..=3 {
        cluster.publish_exits(SOURCE, 1);
        cluster.wait_for_credits(DESTINATION, count, Duration::from_millis(100));
    }
    assert_eq!(cluster.get_chain(DESTINATION).lock_state().invalid_count, 1);
}

#[test]
fn relayer_that_repeats_bundles_gets_no_repeat_verified_and_is_left() {
    let (mut cluster, bundle_count) = start_with_lying_relayer(Cluster::new(), |delivery| {
        let copy_count = if delivery.get_body().is_some() { 100 } else { 1 };
        let build_copy =
            |index| Delivery { delay: Duration::from_millis(index), ..delivery.clone() };
        (0..copy_count).map(build_copy).collect()
    });
    for count in 1..=100 {
        cluster.publish_exits(SOURCE, 100);
        cluster.wait_for_credits(DESTINATION, 100 * count, Duration::from_secs(3));
        cluster.run_for_ms(100);
    }
    assert!(sort(cluster.list_arrivals(SOURCE)).into_iter().eq(0..10_000));
    assert!(bundle_count.take() < 50);
}

#[test]
fn source_with_invalid_proofs_is_suspended_and_delays_no_other_source() {
    let mut cluster = Cluster::start();
    cluster.publish_altered_epoch(SOURCE, vec![build_withdrawal(DESTINATION, 5)], |epoch, _| {
        epoch.exits[0].payment.amount.0 += 1;
    });
    for count in 1..=100 {
        cluster.publish_exits(OTHER_CHAIN, 1);
        cluster.wait_for_credits(DESTINATION, count, Duration::from_millis(40));
        cluster.run_for_ms(200);
    }
    assert_eq!(cluster.list_arrivals(OTHER_CHAIN), Vec::from_iter(0..100));
    let invalid_count = cluster.get_chain(DESTINATION).lock_state().invalid_count;
    assert!((2..20).contains(&invalid_count), "invalid_count={invalid_count}");
}

/// Returns a push of `copy_count` copies of the epoch's first exit.
pub fn build_push(
    CertifiedExits { certificate, log }: &CertifiedExits,
    copy_count: usize,
) -> RouterRequest {
    let (destination, exits) =
        (log.get_exits()[0].destination, vec![ClaimedExit::from(&log.get_exits()[0])]);
    let body = encode(&BundleBody { exit_proof: log.prove_exits(&exits), exits }).into();
    let (source, inclusion) = (certificate.header.compute_summary(), certificate.inclusion.clone());
    let context = encode(&EpochContext { source, inclusion, source_durations: Default::default() });
    let bundle = PushedBundle { destination, filter_id: Default::default(), body };
    RouterRequest::Push { context: context.into(), bundles: vec![bundle; copy_count] }
}

/// Runs [`SOURCE`] as a node that pushes 10,000 copies a second of the first exit of `owner`, through the
/// relayer of [`OTHER_CHAIN`].
fn start_with_lying_source(mut cluster: Cluster, owner: u32) -> Cluster {
    let push = build_push(&cluster.get_chain(owner).lock_state().history[0], 1_000);
    cluster.start_node(get_replica(SOURCE, 0), move |context: NodeContext| {
        let push = push.clone();
        async move {
            tokio::time::sleep(Duration::from_millis(100)).await;
            let (sender, mut receiver) =
                context.endpoint.open::<DeliveryService>(OTHER_RELAYER).await.unwrap();
            tokio::spawn(async move { while receiver.receive().await.is_ok() {} });
            sender.send(&RouterRequest::Subscribe(Default::default())).await.unwrap();
            while sender.send(&push).await.is_ok() {
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        }
    });
    cluster.start_remaining_nodes();
    cluster
}

#[test]
fn flood_of_repeated_bundles_stops_at_the_relayer() {
    let mut cluster = Cluster::new();
    cluster.publish_exits(SOURCE, 1);
    let mut cluster = start_with_lying_source(cluster, SOURCE);
    for count in 2..100 {
        cluster.publish_exits(OTHER_CHAIN, 1);
        cluster.wait_for_credits(DESTINATION, count, Duration::from_millis(40));
        cluster.run_for_ms(300);
    }
    let count_ignored = |it: &Cluster| it.get_chain(DESTINATION).monitor.count_ignored_bundles();
    let initial_count = count_ignored(&cluster);
    cluster.run_for_ms(60_000);
    assert_eq!(cluster.list_arrivals(SOURCE), [0]);
    // Of 600,000. Each suspension lasts for 10 s, and at most a window arrives between two.
    let credit = (count_ignored(&cluster) - initial_count) * compute_bundle_credit(1);
    assert!(credit <= 6 * CREDIT_WINDOW, "credit={credit}");
}

#[test]
fn source_cannot_publish_as_another_chain() {
    let mut cluster = Cluster::new();
    cluster.publish_exits(OTHER_CHAIN, 1);
    cluster.get_chain(OTHER_CHAIN).leader.send_replace(None);
    let mut cluster = start_with_lying_source(cluster, OTHER_CHAIN);
    cluster.run_for_ms(10_000);
    assert_eq!(cluster.get_chain(DESTINATION).lock_state().arrivals, []);
}

#[test]
fn blocked_source_that_ignores_its_filter_reaches_no_destination() {
    let mut cluster = Cluster::new();
    cluster.publish_exits(SOURCE, 1);
    cluster.get_chain(DESTINATION).lock_state().filter.blocked_sources.insert(ChainId(SOURCE));
    let mut cluster = start_with_lying_source(cluster, SOURCE);
    cluster.run_for_ms(5_000);
    assert_eq!(cluster.get_chain(DESTINATION).lock_state().arrivals, []);
}
