//! Following the leader of a group of three mock replicas.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use buttonwood_protocol::GroupId;
use buttonwood_transport::testing::list_replicas;
use buttonwood_transport::{GroupClient, LeaderService, Redirect, SearchBudget};
use tokio::task::JoinSet;

use super::*;

/// The leader answers with its index, or never if the request is `true`.
struct LeaderIndex;

impl Service for LeaderIndex {
    const ID: u8 = 101;
    const NAME: &str = "leader-index";
    type Request = bool;
    type Response = Result<u8, Redirect>;
    const MAX_REQUEST_BYTES: usize = 1;
    const MAX_RESPONSE_BYTES: usize = 3;

    fn is_allowed(_: NodeId, _: NodeId) -> bool {
        true
    }
}

impl LeaderService for LeaderIndex {
    fn get_redirect(response: &Self::Response) -> Option<Redirect> {
        response.err()
    }
}

struct Group {
    replicas: Vec<Endpoint>,
    client_endpoint: Endpoint,
    client: GroupClient<LeaderIndex>,
    leader: watch::Sender<Option<u8>>,
    redirect_count: Arc<AtomicUsize>,
}

impl Group {
    async fn start(leader: Option<u8>) -> Self {
        let mut network = TestNetwork::default();
        let replicas = network.start_endpoints(&list_replicas(GroupId::Aggregator)).await;
        let client_endpoint = network.start_endpoints(&[CLIENT]).await.remove(0);
        let leader = watch::Sender::new(leader);
        let redirect_count = Arc::new(AtomicUsize::new(0));
        for (index, replica) in (0..).zip(&replicas) {
            let (leader, redirect_count) = (leader.subscribe(), redirect_count.clone());
            tokio::spawn(serve_rpc::<LeaderIndex>(replica, move |_, is_long_poll| {
                let (leader, redirect_count) = (*leader.borrow(), redirect_count.clone());
                async move {
                    if leader != Some(index) {
                        redirect_count.fetch_add(1, Ordering::Relaxed);
                        return Err(Redirect { leader });
                    }
                    if is_long_poll {
                        std::future::pending::<()>().await;
                    }
                    Ok(index)
                }
            }));
        }
        let client = GroupClient::new(&client_endpoint, GroupId::Aggregator);
        Self { replicas, client_endpoint, client, leader, redirect_count }
    }

    async fn assert_leader(&self, index: u8) {
        assert_eq!(self.client.call(&false, LONG_TIMEOUT).await, Ok(Ok(index)));
        assert_eq!(self.client.find_leader_hint(), Some(index));
    }
}

#[tokio::test]
async fn client_follows_each_change_of_leader() {
    let group = Group::start(None).await;
    for index in [2, 1, 0, 2] {
        group.leader.send_replace(Some(index));
        group.assert_leader(index).await;
    }
}

#[tokio::test]
async fn call_survives_a_leader_that_disconnects_or_becomes_silent() {
    for is_silent in [false, true] {
        let group = Group::start(Some(0)).await;
        let proxy = Proxy::start(&group.client_endpoint, group.replicas[0].get_node_id()).await;
        group.assert_leader(0).await;
        if is_silent {
            proxy.blocks_requests.send_replace(true);
        } else {
            group.replicas[0].close().await;
        }
        tokio::join!(group.assert_leader(2), async {
            // The followers first redirect to the failed leader.
            while group.redirect_count.load(Ordering::Relaxed) < 4 {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
            group.leader.send_replace(Some(2));
        });
    }
}

#[tokio::test]
async fn call_after_an_idle_time_reconnects_unless_another_call_waits() {
    let group = Group::start(Some(0)).await;
    let proxy = Proxy::start(&group.client_endpoint, group.replicas[0].get_node_id()).await;
    let count_connections_after = async |idle_seconds| {
        tokio::time::pause();
        tokio::time::advance(Duration::from_secs(idle_seconds)).await;
        tokio::time::resume();
        group.assert_leader(0).await;
        *proxy.connection_count.borrow()
    };
    assert_eq!(count_connections_after(0).await, 1);
    assert_eq!(count_connections_after(20).await, 1);
    assert_eq!(count_connections_after(70).await, 2);
    tokio::select! {
        biased;
        result = group.client.call(&true, 3 * LONG_TIMEOUT) => panic!("the poll returned {result:?}"),
        connection_count = count_connections_after(70) => assert_eq!(connection_count, 2),
    }
}

#[tokio::test]
async fn concurrent_calls_share_one_search() {
    const CALL_COUNT: usize = 1000;
    let group = Group::start(Some(2)).await;
    let calls = (0..CALL_COUNT).map(|_| group.client.clone());
    let calls = calls.map(|client| async move { client.call(&false, LONG_TIMEOUT).await });
    assert_eq!(calls.collect::<JoinSet<_>>().join_all().await, vec![Ok(Ok(2)); CALL_COUNT]);
    assert!(group.redirect_count.load(Ordering::Relaxed) < CALL_COUNT / 10);
}

#[tokio::test]
async fn long_poll_that_probes_does_not_block_other_calls() {
    let group = Group::start(Some(1)).await;
    tokio::select! {
        biased;
        result = group.client.call(&true, LONG_TIMEOUT) => panic!("the poll returned {result:?}"),
        () = group.assert_leader(1) => {}
    }
}

#[tokio::test]
async fn probes_that_time_out_before_an_answer_still_find_the_leader() {
    let group = Group::start(Some(1)).await;
    let find_leader = async {
        while group.client.find_leader_hint() != Some(1) {
            let result = group.client.call(&true, Duration::from_millis(50)).await;
            assert!(!matches!(result, Ok(Ok(_))), "the poll returned {result:?}");
        }
    };
    tokio::time::timeout(LONG_TIMEOUT, find_leader).await.expect("no probe recorded the leader");
    group.assert_leader(1).await;
}

#[tokio::test]
async fn timeout_returns_the_last_redirect_or_each_cause() {
    let timeout = Duration::from_secs(1);
    let group = Group::start(Some(0)).await;
    group.assert_leader(0).await;
    group.leader.send_replace(None);
    assert_eq!(group.client.call(&false, timeout).await, Ok(Err(Redirect { leader: None })));

    // The listeners stay bound, and every connection is refused.
    for replica in &group.replicas {
        drop(replica.accept::<LeaderIndex>());
    }
    let client = GroupClient::<LeaderIndex>::new(&group.client_endpoint, GroupId::Aggregator);
    let message = client.call(&false, timeout).await.unwrap_err().to_string();
    assert!(message.starts_with("no leader of aggregator answered within 1s"), "{message}");
    assert!(message.contains("aggregator-replica-0"), "{message}");
}

/// As after a lost zone: every group's known leader is gone, and the next ones are announced later.
#[tokio::test]
async fn searches_that_have_used_up_their_budget_dial_no_further_replica_until_a_hint() {
    let group = Group::start(Some(1)).await;
    let proxy = Proxy::start(&group.client_endpoint, group.replicas[1].get_node_id()).await;
    group.replicas[0].close().await;
    let (budget, started_at) = (SearchBudget::new(1, 1), tokio::time::Instant::now());
    let clients = [(); 4].map(|()| {
        let client = GroupClient::<LeaderIndex>::new(&group.client_endpoint, GroupId::Aggregator);
        client.set_search_budget(budget.clone());
        client.set_leader_hint(0);
        client
    });
    let call = |client: GroupClient<_>| async move { client.call(&false, LONG_TIMEOUT).await };
    let calls = clients.iter().cloned().map(call).collect::<JoinSet<_>>();
    tokio::time::sleep(Duration::from_millis(500)).await;
    let dial_count = *proxy.connection_count.borrow() as u64;
    assert!(dial_count <= 1 + started_at.elapsed().as_secs(), "dial_count={dial_count}");
    clients.iter().for_each(|client| client.set_leader_hint(1));
    assert_eq!(calls.join_all().await, [const { Ok(Ok(1)) }; 4]);
}
