//! The router's batching, credit accounting and isolation.

use buttonwood_delivery::wire::CreditGrant;
use buttonwood_delivery::{CREDIT_WINDOW, Subscription};
use buttonwood_protocol::testing::{TOKEN, TestNetwork, build_withdrawal};
use buttonwood_protocol::{Amount, ClaimBundle, ClaimedExit, Position, measure_encoding};

use super::*;

const PATH: DeliveryPath = DeliveryPath::Subscription;
const SOURCE: ChainId = ChainId(0);
/// The subscription id that every destination uses.
const DESTINATION_ID: u64 = 77;

fn subscribe_destination(router: &mut Router, destination: u32, credit: u64) -> SessionId {
    let id = router.open_session((ChainId(destination), PATH));
    let subscriptions =
        vec![(SOURCE, Subscription::from_cursor(DESTINATION_ID, credit, Position(0)))];
    let request = RelayRequest::Subscribe { filter: Arc::default(), subscriptions };
    router.apply_request(id, request).unwrap();
    id
}

fn grant_credit(router: &mut Router, id: SessionId, credit: u64) {
    let grant = CreditGrant { chain: SOURCE, subscription_id: DESTINATION_ID, credit };
    router.apply_request(id, RelayRequest::Credit(vec![grant])).unwrap();
}

fn take_subscriptions(router: &mut Router) -> Vec<Subscription> {
    let forwarded = router.take_request(SOURCE, PATH).unwrap().subscriptions;
    forwarded.into_iter().map(|forwarded| forwarded.subscription).collect()
}

/// The router verifies no proof, so one bundle serves as a template for all.
fn build_template() -> ClaimBundle {
    let mut network = TestNetwork::new(2, Amount(10), Position(0));
    network.certify_withdrawals(SOURCE.0, vec![build_withdrawal(1, 1)]).remove(0)
}

fn forward_exits(
    router: &mut Router,
    template: &ClaimBundle,
    (destination, subscription_id): (u32, u64),
    positions: std::ops::Range<u64>,
) -> Result<(), Violation> {
    let exits = positions.map(|at| ClaimedExit { position: Position(at), ..template.exits[0] });
    let (destination, exits) = (ChainId(destination), exits.collect());
    let bundle = ClaimBundle { destination, exits, ..template.clone() };
    let delivery =
        Delivery { subscription_id, is_fresh: false, source_durations: Default::default(), bundle };
    let size_bytes = measure_encoding(&delivery);
    router.forward_bundles(SOURCE, PATH, vec![(delivery, size_bytes)])
}

#[test]
fn subscriptions_of_many_destinations_share_one_request_and_one_filter() {
    let mut router = Router::default();
    (1..=300).for_each(|destination| _ = subscribe_destination(&mut router, destination, 100));
    assert_eq!(router.take_wakeups().sources, [(SOURCE, PATH)]);
    let request = router.take_request(SOURCE, PATH).unwrap();
    assert_eq!((request.filters.len(), request.subscriptions.len()), (1, 300));
    assert_eq!(router.take_request(SOURCE, PATH), None);
}

#[test]
fn new_connection_gets_the_forwarded_position_and_the_remaining_credit() {
    let (mut router, template) = (Router::default(), build_template());
    let session = subscribe_destination(&mut router, 1, 100);
    let id = take_subscriptions(&mut router)[0].id;
    forward_exits(&mut router, &template, (1, id), 5..7).unwrap();
    grant_credit(&mut router, session, 3);
    router.resend_subscriptions(SOURCE);
    assert_eq!(take_subscriptions(&mut router), [Subscription::from_cursor(id, 93, Position(7))]);
    assert_eq!(router.take_deliveries(session).unwrap().0[0].subscription_id, DESTINATION_ID);
}

#[test]
fn grants_are_summed_and_never_exceed_the_window() {
    let mut router = Router::default();
    let session = subscribe_destination(&mut router, 1, 100);
    take_subscriptions(&mut router);
    [5, u64::MAX, 5].into_iter().for_each(|credit| grant_credit(&mut router, session, credit));
    let grants = router.take_request(SOURCE, PATH).unwrap().grants;
    assert_eq!(Vec::from_iter(grants.iter().map(|grant| grant.credit)), [CREDIT_WINDOW - 100]);
}

#[test]
fn bundle_beyond_the_credit_is_not_forwarded() {
    let (mut router, template) = (Router::default(), build_template());
    let session = subscribe_destination(&mut router, 1, 10);
    let id = take_subscriptions(&mut router)[0].id;
    let result = forward_exits(&mut router, &template, (1, id), 0..3);
    assert_eq!(result, Err(Violation::CreditOverrun { required: 11, available: 10 }));
    assert_eq!(router.take_deliveries(session), Ok((Vec::new(), false)));
}

#[test]
fn later_session_replaces_the_earlier_one_and_ignores_its_bundles() {
    let (mut router, template) = (Router::default(), build_template());
    let earlier = subscribe_destination(&mut router, 1, 100);
    let earlier_id = take_subscriptions(&mut router)[0].id;
    let later = subscribe_destination(&mut router, 1, 100);
    forward_exits(&mut router, &template, (1, earlier_id), 0..1).unwrap();
    assert_eq!(router.take_deliveries(earlier), Err(SessionError::Replaced));
    router.close_session(earlier);
    assert_eq!(router.take_deliveries(later), Ok((Vec::new(), false)));
    assert_eq!(take_subscriptions(&mut router).len(), 1);
    router.close_session(later);
    assert_eq!(router.take_request(SOURCE, PATH).unwrap().cancellations, [ChainId(1)]);
}

#[test]
fn destination_that_grants_credit_without_reading_is_paused_and_loses_nothing() {
    let (mut router, template) = (Router::default(), build_template());
    let slow = subscribe_destination(&mut router, 1, CREDIT_WINDOW);
    let other = subscribe_destination(&mut router, 2, CREDIT_WINDOW);
    let ids =
        Vec::from_iter(take_subscriptions(&mut router).iter().map(|subscription| subscription.id));
    for start in (0..100_000).step_by(1000) {
        forward_exits(&mut router, &template, (1, ids[0]), start..start + 1000).unwrap();
        grant_credit(&mut router, slow, CREDIT_WINDOW);
    }
    assert_eq!(router.take_request(SOURCE, PATH).unwrap().cancellations, [ChainId(1)]);
    forward_exits(&mut router, &template, (2, ids[1]), 0..1).unwrap();
    assert_eq!(router.take_deliveries(other).unwrap().0.len(), 1);

    let mut bundle_count = 0;
    while let (deliveries, _) = router.take_deliveries(slow).unwrap()
        && !deliveries.is_empty()
    {
        bundle_count += deliveries.len() as u64;
    }
    assert!((1..30).contains(&bundle_count), "bundle_count={bundle_count}");
    assert_eq!(take_subscriptions(&mut router)[0].get_position(), Position(bundle_count * 1000));
}

#[test]
fn subscription_with_more_than_a_window_of_credit_is_refused() {
    let mut router = Router::default();
    let id = router.open_session((ChainId(1), PATH));
    let subscriptions =
        vec![(SOURCE, Subscription::from_cursor(1, CREDIT_WINDOW + 1, Position(0)))];
    let request = RelayRequest::Subscribe { filter: Arc::default(), subscriptions };
    assert_eq!(router.apply_request(id, request), Err(SessionError::MalformedSubscription(SOURCE)));
}

#[test]
fn destination_cannot_make_the_relayer_hold_a_filter_for_each_source() {
    let mut router = Router::default();
    let id = router.open_session((ChainId(1), PATH));
    let filters = Vec::from_iter((0..100).map(|index: u32| {
        let minimum_amounts = [(TOKEN, Amount(index.into()))].into();
        let filter = Arc::new(ExitFilter { accepted_tokens: None, minimum_amounts });
        let reference = Arc::downgrade(&filter);
        let subscriptions = vec![(ChainId(index), Subscription::from_cursor(1, 10, Position(0)))];
        router.apply_request(id, RelayRequest::Subscribe { filter, subscriptions }).unwrap();
        reference
    }));
    assert!(filters.iter().filter(|filter| filter.strong_count() > 0).count() <= 2);
}
