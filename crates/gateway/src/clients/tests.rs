use super::*;

fn connect(clients: &Arc<Clients>, address: &str) -> Option<Peer> {
    clients.admit_connection(address.parse().unwrap())
}

fn identify_client(clients: &Arc<Clients>, peer: &str, forwarded_for: &[&str]) -> ClientId {
    let mut headers = HeaderMap::new();
    for value in forwarded_for {
        headers.append("x-forwarded-for", value.parse().unwrap());
    }
    connect(clients, peer).unwrap().admit_request(&headers).unwrap().id
}

fn count_admitted_requests(peer: &Peer) -> usize {
    std::iter::from_fn(|| peer.admit_request(&HeaderMap::new()).ok()).count()
}

#[test]
fn client_is_an_address_a_prefix_or_a_local_connection() {
    let clients = Clients::new(GatewaySettings::default());
    let is_same_client =
        |left, right| identify_client(&clients, left, &[]) == identify_client(&clients, right, &[]);
    assert!(is_same_client("192.0.2.1", "::ffff:192.0.2.1"));
    assert!(!is_same_client("192.0.2.1", "192.0.2.2"));
    assert!(is_same_client("2001:db8:0:100::1", "2001:db8:0:1ff::2"));
    assert!(!is_same_client("2001:db8:0:100::1", "2001:db8:0:200::1"));
    assert!(!is_same_client("127.0.0.1", "127.0.0.1"));
}

#[test]
fn only_hops_that_trusted_proxies_wrote_name_the_client() {
    let trusted_proxies = vec!["10.0.0.0/8".to_owned()];
    let clients = Clients::new(GatewaySettings { trusted_proxies, ..Default::default() });
    for (peer, forwarded_for, expected) in [
        ("192.0.2.1", &["192.0.2.2"][..], "192.0.2.1"),
        ("10.0.0.1", &["192.0.2.2, 192.0.2.3"], "192.0.2.3"),
        ("10.0.0.1", &["192.0.2.2", "192.0.2.3:4000, 10.0.0.2"], "192.0.2.3"),
        ("10.0.0.1", &["192.0.2.2, unknown"], "10.0.0.1"),
        ("10.0.0.1", &[], "10.0.0.1"),
    ] {
        let expected = clients.compute_id(expected.parse().unwrap());
        assert_eq!(identify_client(&clients, peer, forwarded_for), expected, "{forwarded_for:?}");
    }
}

#[test]
fn address_leaves_connections_for_others() {
    let clients = Clients::new(GatewaySettings { max_connections: 100, ..Default::default() });
    let held = ["192.0.2.1", "192.0.2.2"]
        .map(|address| Vec::from_iter(std::iter::from_fn(|| connect(&clients, address))));
    assert_eq!(held.each_ref().map(Vec::len), [50, 25]);
    drop(held);
    assert_eq!(clients.get_connection_count(), 0);
}

#[tokio::test(start_paused = true)]
async fn client_keeps_its_own_rate_after_another_used_the_shared_rate() {
    let clients = Clients::new(GatewaySettings {
        requests_per_second_per_client: 3,
        shared_requests_per_second: 10,
        ..Default::default()
    });
    let count_requests = |address| count_admitted_requests(&connect(&clients, address).unwrap());
    assert_eq!(["192.0.2.1", "192.0.2.1", "192.0.2.2"].map(count_requests), [130, 0, 30]);
    tokio::time::advance(Duration::from_secs(1)).await;
    assert_eq!(["192.0.2.1", "192.0.2.2"].map(count_requests), [13, 3]);
}

#[tokio::test(start_paused = true)]
async fn table_is_bounded_and_drops_idle_addresses() {
    let clients = Clients::new(GatewaySettings::default());
    let _connected = connect(&clients, "192.0.2.1").unwrap();
    for index in 0..2 * MAX_TRACKED_ADDRESSES as u32 {
        identify_client(&clients, &Ipv4Addr::from_bits(index).to_string(), &[]);
    }
    assert_eq!(clients.table.lock().entries.len(), MAX_TRACKED_ADDRESSES + 1);
    tokio::time::advance(Duration::from_secs(BURST_SECONDS)).await;
    assert_ne!(identify_client(&clients, "192.0.2.2", &[]), OVERFLOW_ID);
    assert_eq!(clients.table.lock().entries.len(), 2);
}

#[test]
fn only_local_connections_are_distinct_between_servers() {
    let count_distinct_ids = |peer| {
        let get_first_id = || identify_client(&Clients::new(GatewaySettings::default()), peer, &[]);
        let gateway_ids = [0, 1, u16::MAX].map(|index| qualify_client_id(get_first_id(), index));
        std::collections::BTreeSet::from_iter(gateway_ids.into_iter().chain([get_first_id()])).len()
    };
    assert_eq!(count_distinct_ids("127.0.0.1"), 4);
    assert_eq!(count_distinct_ids("192.0.2.1"), 1);
    assert_eq!(count_distinct_ids("2001:db8::1"), 1);
}

#[tokio::test(start_paused = true)]
async fn first_refusals_after_a_long_idle_time_leave_at_the_recent_rate_of_answers() {
    let peer = Clients::new(GatewaySettings::default()).admit_connection([10, 0, 0, 1].into());
    let peer = peer.unwrap();
    let client = peer.admit_request(&HeaderMap::new()).unwrap();
    tokio::time::advance(Duration::from_secs(3_600)).await;
    for _ in 0..30 {
        (0..1_000).for_each(|_| peer.count_answer());
        tokio::time::advance(Duration::from_millis(100)).await;
    }
    let started_at = Instant::now();
    futures::future::join_all((0..2_000).map(|_| peer.hold_refusal(&client))).await;
    assert_eq!(started_at.elapsed(), Duration::ZERO);
}
