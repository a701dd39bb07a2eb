//! Long polls whose responses the server pushes.

use super::*;

/// A poll for a number is answered with the next number.
struct Numbers;

impl Service for Numbers {
    const ID: u8 = 102;
    const NAME: &str = "numbers";
    type Request = u64;
    type Response = u64;
    const MAX_REQUEST_BYTES: usize = 8;
    const MAX_RESPONSE_BYTES: usize = 8;

    fn is_allowed(_: NodeId, _: NodeId) -> bool {
        true
    }

    fn get_series_key(request: &u64) -> Option<u128> {
        Some((*request).into())
    }

    fn build_next_request(_: &u64, response: &u64) -> Option<u64> {
        Some(*response)
    }
}

#[tokio::test]
async fn server_answers_a_bounded_series_unasked_and_other_polls_get_their_own_response() {
    let (_network, client, server) = start_pair().await;
    let (log, mut requests) = watch::channel(Vec::new());
    tokio::spawn(serve_rpc::<Numbers>(&server, move |_, number| {
        log.send_modify(|requests| requests.push(number));
        async move { number + 1 }
    }));
    let client = RpcClient::<Numbers>::new(&client, SERVER);
    let check_poll =
        async |number| assert_eq!(client.call(&number, LONG_TIMEOUT).await.unwrap(), number + 1);
    check_poll(0).await;
    requests.wait_for(|requests| requests.len() >= 32).await.unwrap();
    assert_eq!(*requests.borrow(), Vec::from_iter(0..32));
    for number in [500, 7].into_iter().chain(1..100) {
        check_poll(number).await;
    }

    // The abandoned series makes way for another.
    tokio::time::sleep(Duration::from_millis(2_500)).await;
    check_poll(1_000).await;
    let pushed = requests.wait_for(|requests| requests.contains(&1_031));
    tokio::time::timeout(LONG_TIMEOUT, pushed).await.unwrap().unwrap();
}
