//! One node sends as fast as its peer reads, while other chains' exits are credited.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use buttonwood_delivery::DeliveryPath;
use buttonwood_delivery::wire::{
    AnnouncementService, CreditGrant, EpochExits, Publication, PublisherRequest, PublisherService,
    RelayRequest, RescanService, SubscriptionService,
};
use buttonwood_node::NodeContext;
use buttonwood_protocol::testing::build_withdrawal;
use buttonwood_protocol::{ChainId, NodeId, measure_encoding};
use buttonwood_transport::{Message, Sender};

use crate::cluster::*;

const EXIT_COUNT: usize = 20;
const EXIT_INTERVAL_MS: u64 = 200;
/// As without a flood.
const CREDIT_TIMEOUT: Duration = Duration::from_millis(40);

#[derive(Clone, Default)]
struct Counter(Arc<AtomicU64>);

impl Counter {
    /// Adds `weight` for each message that is sent, until the connection ends.
    async fn send_repeatedly<T: Message>(&self, sender: &Sender<T>, message: &T, weight: usize) {
        while sender.send(message).await.is_ok() {
            self.0.fetch_add(weight as u64, Ordering::Relaxed);
        }
    }
}

/// Runs `flood` as `node`. After its burst, the counter must grow at about `expected_rate` a second,
/// and each exit from [`SOURCE`] to [`DESTINATION`] must be credited within `timeout`.
fn check_flood<F: Future<Output = ()> + Send + 'static>(
    mut cluster: Cluster,
    node: NodeId,
    (expected_rate, timeout): (u64, Duration),
    flood: impl Fn(NodeContext, Counter) -> F + Clone + Send + 'static,
) {
    let counter = Counter::default();
    let shared_counter = counter.clone();
    cluster.start_node(node, move |context| flood(context, shared_counter.clone()));
    cluster.start_remaining_nodes();
    cluster.run_for_ms(2_000);
    counter.0.store(0, Ordering::Relaxed);
    let started_at = cluster.simulation.get_elapsed();
    for count in 1..=EXIT_COUNT {
        cluster.publish_exits(SOURCE, 1);
        cluster.wait_for_credits(DESTINATION, count, timeout);
        cluster.run_for_ms(EXIT_INTERVAL_MS);
    }
    let elapsed = cluster.simulation.get_elapsed() - started_at;
    let rate = counter.0.load(Ordering::Relaxed) as f64 / elapsed.as_secs_f64();
    let ratio = rate / expected_rate as f64;
    assert!((0.5..1.25).contains(&ratio), "the rate is {rate}; expected {expected_rate}");
}

#[test]
fn relayer_reads_512_kib_of_requests_a_second_from_a_destination() {
    let flood = |context: NodeContext, counter: Counter| async move {
        let grant = CreditGrant { chain: ChainId(SOURCE), subscription_id: 1, credit: 1 };
        let request = RelayRequest::Credit(vec![grant; 1_000]);
        loop {
            tokio::time::sleep(Duration::from_millis(20)).await;
            let channel = context.endpoint.open::<SubscriptionService>(PRIMARY_RELAYER).await;
            let Ok((sender, _receiver)) = channel else { continue };
            counter.send_repeatedly(&sender, &request, measure_encoding(&request)).await;
        }
    };
    check_flood(Cluster::new(), get_replica(OTHER_CHAIN, 0), (512 << 10, CREDIT_TIMEOUT), flood);
}

#[test]
fn source_reads_512_requests_a_second_from_a_relayer() {
    let flood = |context: NodeContext, counter: Counter| async move {
        let cancellations = vec![ChainId(DESTINATION); 1_000];
        let request = PublisherRequest { cancellations, ..Default::default() };
        loop {
            tokio::time::sleep(Duration::from_millis(20)).await;
            let channel = context.endpoint.open::<PublisherService>(get_replica(SOURCE, 0)).await;
            let Ok((sender, _receiver)) = channel else { continue };
            counter.send_repeatedly(&sender, &request, 1).await;
        }
    };
    check_flood(Cluster::new(), OTHER_RELAYER, (512, CREDIT_TIMEOUT), flood);
}

#[test]
fn relayer_reads_8192_messages_a_second_from_a_source() {
    let mut cluster = Cluster::new();
    cluster.publish_epoch(OTHER_CHAIN, vec![build_withdrawal(SOURCE, 5)]);
    let certificate = cluster.get_chain(OTHER_CHAIN).lock_state().history[0].certificate.clone();
    let message = Publication::Exits(Box::new(EpochExits {
        source: certificate.header.compute_summary(),
        inclusion: certificate.inclusion.clone(),
        path: DeliveryPath::Subscription,
        source_durations: Default::default(),
        bundles: Vec::new(),
    }));
    let flood = move |context: NodeContext, counter: Counter| {
        let message = message.clone();
        async move {
            let mut incoming = context.endpoint.accept::<PublisherService>();
            loop {
                let (peer, sender, _receiver) = incoming.next().await;
                if peer.node == PRIMARY_RELAYER && sender.send(&Publication::Serving).await.is_ok()
                {
                    counter.send_repeatedly(&sender, &message, 1).await;
                }
            }
        }
    };
    check_flood(cluster, get_replica(OTHER_CHAIN, 0), (8_192, CREDIT_TIMEOUT), flood);
}

#[test]
fn relayer_connects_four_times_a_second_to_a_source_that_closes_each_connection() {
    let flood = |context: NodeContext, counter: Counter| async move {
        let mut incoming = context.endpoint.accept::<PublisherService>();
        loop {
            let (peer, sender, _receiver) = incoming.next().await;
            if peer.node == PRIMARY_RELAYER && sender.send(&Publication::Serving).await.is_ok() {
                counter.0.fetch_add(1, Ordering::Relaxed);
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        }
    };
    check_flood(Cluster::new(), get_replica(OTHER_CHAIN, 0), (4, CREDIT_TIMEOUT), flood);
}

#[test]
fn relayer_follows_ten_announcements_a_second_from_a_source() {
    let flood = |context: NodeContext, counter: Counter| async move {
        let mut incoming = context.endpoint.accept::<PublisherService>();
        tokio::spawn(async move {
            loop {
                let is_primary = incoming.next().await.0.node == PRIMARY_RELAYER;
                counter.0.fetch_add(is_primary.into(), Ordering::Relaxed);
            }
        });
        loop {
            drop(context.endpoint.open::<AnnouncementService>(PRIMARY_RELAYER).await);
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    };
    check_flood(Cluster::new(), get_replica(OTHER_CHAIN, 1), (10, CREDIT_TIMEOUT), flood);
}

/// The relayer delivers nothing, so the first exits wait for rescans through the other one.
#[test]
fn destination_reads_20000_messages_a_second_from_a_relayer() {
    let flood = |context: NodeContext, counter: Counter| async move {
        let _rescans = context.endpoint.accept::<RescanService>();
        let mut incoming = context.endpoint.accept::<SubscriptionService>();
        loop {
            let (peer, sender, _receiver) = incoming.next().await;
            if peer.node.get_chain() == Some(ChainId(DESTINATION)) {
                counter.send_repeatedly(&sender, &Vec::new(), 1).await;
            }
        }
    };
    let mut cluster = Cluster::new();
    let counter = Counter::default();
    let shared_counter = counter.clone();
    cluster.start_node(PRIMARY_RELAYER, move |context| flood(context, shared_counter.clone()));
    cluster.start_remaining_nodes();
    counter.0.store(0, Ordering::Relaxed);
    cluster.publish_exits(SOURCE, 1);
    cluster.run_for_ms(4_000);
    let count = counter.0.load(Ordering::Relaxed);
    assert!((40_000..120_000).contains(&count), "{count} messages were sent in 4 s");
    cluster.wait_for_credits(DESTINATION, 1, Duration::from_secs(15));
}
