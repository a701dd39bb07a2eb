use buttonwood_delivery::wire::{PeerMessage, Subscription};
use buttonwood_delivery::{ExitFilter, FilterId};
use buttonwood_protocol::{Gap, Position};

use super::*;

const DESTINATION: ChainId = ChainId(0);
const SOURCE: ChainId = ChainId(1);
const OTHER_SOURCE: ChainId = ChainId(2);
const BODY_BYTES: usize = 64 << 10;

fn get_session(chain: ChainId) -> SessionId {
    SessionId { chain, number: 1 }
}

fn subscribe_chain(router: &mut Router, id: SessionId, subscription: Subscription) -> bool {
    router.subscribe(id, SourceFilters::new(subscription))
}

/// Each chain has a session, whose first message has been taken.
fn build_router() -> Router {
    let mut router = Router::new(true);
    for chain in [DESTINATION, SOURCE, OTHER_SOURCE] {
        subscribe_chain(&mut router, get_session(chain), Subscription::default());
        take_items(&mut router, chain);
    }
    router
}

fn build_token_subscription() -> Subscription {
    let filter = ExitFilter { accepted_tokens: Some([7.into()].into()), ..Default::default() };
    Subscription { filter: filter.into(), ..Default::default() }
}

/// Pushes a bundle under the default filter. Each byte of its body is `tag`.
fn push_bundle(router: &mut Router, source: ChainId, tag: u8, now: Instant) {
    let (filter_id, body) = (FilterId::default(), vec![tag; BODY_BYTES].into());
    let bundles = vec![PushedBundle { destination: DESTINATION, filter_id, body }];
    router.forward_bundles((source, CREDIT_WINDOW), &Bytes::new(), bundles, now);
}

fn take_items(router: &mut Router, chain: ChainId) -> Vec<(ChainId, RouterItem)> {
    let mut items = Vec::new();
    loop {
        let (message, has_more) = router.take_message(get_session(chain)).unwrap();
        assert!(measure_encoding(&message) < TARGET_MESSAGE_BYTES + 2 * BODY_BYTES);
        items.extend(message.items);
        if !has_more {
            return items;
        }
    }
}

fn take_tags(router: &mut Router) -> Vec<(ChainId, u8)> {
    let items = take_items(router, DESTINATION).into_iter();
    Vec::from_iter(items.filter_map(|(source, item)| match item {
        RouterItem::Bundle { body, .. } => Some((source, body[0])),
        _ => None,
    }))
}

#[test]
fn bundles_of_several_sources_share_a_message_and_a_wakeup_and_each_push_gets_a_receipt() {
    let (mut router, now) = (build_router(), Instant::now());
    router.wakeups.clear();
    for source in [SOURCE, OTHER_SOURCE, SOURCE] {
        push_bundle(&mut router, source, 0, now);
    }
    assert_eq!(router.wakeups.iter().filter(|(chain, _)| *chain == DESTINATION).count(), 1);
    let counts = [DESTINATION, SOURCE, OTHER_SOURCE].map(|chain| {
        let (message, has_more) = router.take_message(get_session(chain)).unwrap();
        (message.items.len(), message.receipt_count, has_more)
    });
    assert_eq!(counts, [(3, 0, false), (0, 2, false), (0, 1, false)]);
}

#[test]
fn source_beyond_its_share_of_an_unread_queue_is_told_and_delays_no_other() {
    let (mut router, now) = (build_router(), Instant::now());
    (0..120).for_each(|tag| push_bundle(&mut router, SOURCE, tag, now));
    push_bundle(&mut router, OTHER_SOURCE, 0, now);
    let mut tags = take_tags(&mut router);
    let index = tags.iter().position(|(source, _)| *source == OTHER_SOURCE).unwrap();
    assert!(index <= TARGET_MESSAGE_BYTES / BODY_BYTES + 1, "index={index}");
    tags.remove(index);
    let max_bytes = (QUEUED_BYTES_PER_CREDIT * CREDIT_WINDOW) as usize + TARGET_MESSAGE_BYTES;
    assert_eq!(
        tags,
        Vec::from_iter((0..max_bytes / BODY_BYTES - 1).map(|tag| (SOURCE, tag as u8)))
    );
    let replies = take_items(&mut router, SOURCE);
    assert_eq!(replies, vec![(DESTINATION, RouterItem::Unreachable); 120 - tags.len()]);
    assert_eq!(take_items(&mut router, OTHER_SOURCE), []);
}

#[test]
fn notice_stays_behind_the_bundles_of_its_source() {
    let (mut router, now) = (build_router(), Instant::now());
    (0..20).for_each(|tag| push_bundle(&mut router, SOURCE, tag, now));
    router.take_message(get_session(DESTINATION));
    let message = PeerMessage::Notice(vec![Gap { start: Position(0), end: Position(1) }]);
    let addressed =
        AddressedMessage { recipient: DESTINATION, is_watching: false, message: message.clone() };
    router.forward_messages(SOURCE, true, vec![addressed], now);
    assert_eq!(
        take_items(&mut router, DESTINATION).pop(),
        Some((SOURCE, RouterItem::Message(message)))
    );
}

#[test]
fn later_session_replaces_the_earlier_one_and_tells_each_recent_source_once() {
    let (mut router, now) = (build_router(), Instant::now());
    push_bundle(&mut router, OTHER_SOURCE, 0, now);
    router.expire_entries(now);
    push_bundle(&mut router, SOURCE, 0, now);
    router.expire_entries(now);
    push_bundle(&mut router, SOURCE, 0, now);
    let [earlier, later] = [1, 2].map(|number| SessionId { chain: DESTINATION, number });
    for id in [later, earlier, later] {
        subscribe_chain(&mut router, id, Subscription::default());
    }
    router.close_session(earlier);
    assert_eq!(router.take_message(earlier), None);
    let items = router.take_message(later).unwrap().0.items;
    assert_eq!(items, [(DESTINATION, RouterItem::FilteringChains(Vec::new()))]);
    let expected = [(DESTINATION, RouterItem::Subscribed(FilterId::default()))];
    assert_eq!(take_items(&mut router, SOURCE), expected);
    assert_eq!(take_items(&mut router, OTHER_SOURCE), []);
}

#[test]
fn bundle_under_another_filter_or_for_no_session_is_answered_and_not_forwarded() {
    let (mut router, now) = (build_router(), Instant::now());
    let subscription = build_token_subscription();
    let filter_id = subscription.filter.compute_id();
    subscribe_chain(&mut router, get_session(DESTINATION), subscription);
    take_items(&mut router, SOURCE);
    push_bundle(&mut router, SOURCE, 0, now);
    assert_eq!(take_tags(&mut router), []);
    router.close_session(get_session(DESTINATION));
    push_bundle(&mut router, SOURCE, 0, now);
    let expected = [RouterItem::Subscribed(filter_id), RouterItem::Unreachable];
    assert_eq!(take_items(&mut router, SOURCE), expected.map(|item| (DESTINATION, item)));
}

#[test]
fn suspension_discards_only_that_sources_bundles_until_it_ends() {
    let (mut router, now) = (build_router(), Instant::now());
    let end = now + Duration::from_secs(1);
    router.suspend_source(DESTINATION, SOURCE, end);
    for (source, tag, time) in [(SOURCE, 0, now), (OTHER_SOURCE, 1, now), (SOURCE, 2, end)] {
        push_bundle(&mut router, source, tag, time);
    }
    assert_eq!(take_tags(&mut router), [(OTHER_SOURCE, 1), (SOURCE, 2)]);
}

#[test]
fn filtering_chain_is_listed_once_to_each_session_however_often_it_subscribes() {
    let mut router = build_router();
    let blocking = Subscription { blocked_sources: [SOURCE].into(), ..Default::default() };
    let results = [build_token_subscription(), Subscription::default(), blocking.clone()]
        .map(|subscription| subscribe_chain(&mut router, get_session(DESTINATION), subscription));
    assert_eq!(results, [true, false, false]);
    let build_list = |chains: &[ChainId]| RouterItem::FilteringChains(chains.to_vec());
    assert_eq!(take_items(&mut router, SOURCE), [(SOURCE, build_list(&[DESTINATION]))]);
    assert!(subscribe_chain(&mut router, get_session(OTHER_SOURCE), blocking));
    assert_eq!(take_items(&mut router, SOURCE), [(SOURCE, build_list(&[OTHER_SOURCE]))]);
    assert_eq!(take_items(&mut router, SOURCE), []);
    let expected = [(OTHER_SOURCE, build_list(&[DESTINATION, OTHER_SOURCE]))];
    assert_eq!(take_items(&mut router, OTHER_SOURCE), expected);
}

#[test]
fn equal_filters_of_many_destinations_share_their_memory() {
    let mut router = build_router();
    let filters = [DESTINATION, OTHER_SOURCE].map(|chain| {
        subscribe_chain(&mut router, get_session(chain), build_token_subscription());
        std::sync::Arc::as_ptr(&router.sessions[&chain].filters.get_filter(SOURCE).1)
    });
    assert_eq!(filters[0], filters[1]);
}
