//! A gateway prefetches the page that follows a large one.

use buttonwood_api::limits::MAX_RESPONSE_BYTES;
use buttonwood_api::proto;
use buttonwood_client::messages::chain::ChainReply;
use buttonwood_client::protocol::*;
use connectrpc::client::{ClientConfig, HttpClient};

use crate::mock_server::*;

/// More than the prefetched pages that one client's account can hold.
const SUBSCRIPTION_COUNT: usize = 14;
const MIN_PREFETCH_TRANSFERS: usize = 4_096;
/// Of a page that is just below 8 MiB before it takes a full epoch.
const LARGE_PAGE_TRANSFERS: usize = 151_000;

#[tokio::test]
async fn prefetched_pages_leave_room_for_the_largest_page_of_another_subscription() {
    let server = MockServer::start().await;
    let receipt = withdraw_once(&server.connect().await, 0).await.unwrap();
    let exit = receipt.get_exits()[0];
    let config = ClientConfig::new(format!("http://{}", server.address).parse().unwrap())
        .with_default_max_message_size(MAX_RESPONSE_BYTES);
    let stub = proto::ButtonwoodClient::new(HttpClient::plaintext_http2_only(), config);
    let transfer_counts =
        [MIN_PREFETCH_TRANSFERS; SUBSCRIPTION_COUNT].into_iter().chain([LARGE_PAGE_TRANSFERS]);
    // The chain certifies no further epoch, so each open stream keeps its prefetch.
    let mut streams = Vec::new();
    for transfer_count in transfer_counts {
        server.rewrite_next_reply(move |mut reply| {
            let Ok(ChainReply::ReadTransfers(epochs)) = &mut reply else { panic!("{reply:?}") };
            epochs[0].transfers = vec![exit; transfer_count];
            reply
        });
        let request =
            proto::SubscribeRequest { chain: Some(0), from_height: Some(1), encoded_only: true };
        let mut stream = stub.subscribe_exits(request).await.unwrap();
        let page: proto::SubscribeResponse =
            stream.message().await.unwrap().unwrap().to_owned_message();
        let epoch: EpochTransfers = decode(&page.epochs[0].encoded).unwrap();
        assert_eq!(epoch.transfers.len(), transfer_count);
        streams.push(stream);
    }
}
