//! Chain 2 lies in calls about the transfers of the honest chain 0.

use buttonwood_client::listings::{PageRequest, UnclaimedQuery, WalletRole};
use buttonwood_client::messages::chain::ChainReply;
use buttonwood_client::messages::listing::{CursorPage, EntryId, EntryKind, HistoryEntry};
use buttonwood_client::protocol::testing::TOKEN;
use buttonwood_client::protocol::*;
use buttonwood_client::*;
use buttonwood_gateway::GatewaySettings;

use crate::mock_server::*;

const HONEST_CHAIN: ChainId = ChainId(0);
const LYING_CHAIN: ChainId = ChainId(2);

/// Returns a client without retries, and the query for a withdrawal whose destination answers `error`.
async fn withdraw_to_failing_chain(
    server: &MockServer,
    error: ApiError,
) -> (Client, TransferQuery) {
    let client = server.connect().await;
    let signed = sign_withdrawal(&client, HONEST_CHAIN.0, &[build_output(LYING_CHAIN.0, 5)]).await;
    let query = TransferQuery::from(&signed);
    client.submit(signed).await.unwrap();
    server.rewrite_replies(move |chain, reply| match chain {
        LYING_CHAIN => Err(error.clone()),
        _ => reply,
    });
    (client.with_retry_policy(RetryPolicy::none()), query)
}

#[tokio::test]
async fn destination_cannot_redirect_the_calls_of_its_source() {
    let gateway = MockServer::start().await;
    let impostor = gateway.start_peer(GatewaySettings::default()).await;
    let node = NodeId::Replica { group: GroupId::Chain(LYING_CHAIN), index: 0 };
    gateway.lock_state().public_addresses.insert(node, impostor.address.clone());
    let error = ApiError { sequencer: Some(0), ..ApiError::new(ErrorCode::Unavailable, "lie") };
    let (client, query) = withdraw_to_failing_chain(&gateway, error).await;
    let error = client.get_transfer_status(query).await.unwrap_err();
    client.get_certificate(HONEST_CHAIN, None).await.unwrap();
    assert_eq!((impostor.lock_state().requests.len(), error.sequencer), (0, None));
}

#[tokio::test]
async fn destination_cannot_give_a_withdrawal_a_final_error() {
    use ErrorCode::{Expired, InsufficientBalance, NotFound, TransferReturned};
    for code in [Expired, NotFound, InsufficientBalance, TransferReturned] {
        let server = MockServer::start().await;
        let (client, query) = withdraw_to_failing_chain(&server, ApiError::new(code, "lie")).await;
        let error = client.get_transfer_status(query).await.unwrap_err();
        assert_eq!((error.code, error.is_retriable()), (ErrorCode::Unavailable, true), "{code}");
    }
}

#[tokio::test]
async fn listing_names_the_chain_that_gives_invalid_positions() {
    let wallet = Address([2; 20]);
    let sent_entry = HistoryEntry {
        id: EntryId(1),
        kind: EntryKind::Sent,
        height: Height(1),
        timestamp_ms: 0,
        booked_at_ms: 0,
        reference: None,
        source: HONEST_CHAIN,
        destination: LYING_CHAIN,
        exit: Some((Position(1), ClaimMode::Manual)),
        sender: wallet,
        recipient: wallet,
        token: TOKEN,
        amount: Amount(1),
        transfer_id: generate_transfer_id(),
        terms: PaymentTerms::Final,
    };
    for (role, positions) in [
        (WalletRole::Recipient, [2, 1]),
        (WalletRole::Recipient, [1, u64::MAX]),
        (WalletRole::Sender, [1, 2]),
        (WalletRole::Sender, [1, 1]),
    ] {
        let server = MockServer::start().await;
        let client = server.connect().await.with_retry_policy(RetryPolicy::none());
        server.rewrite_replies(move |chain, mut reply| {
            match (chain, &mut reply) {
                (HONEST_CHAIN, Ok(ChainReply::ListHistory(page))) => {
                    page.entries.items.push(sent_entry)
                }
                (
                    LYING_CHAIN,
                    Ok(ChainReply::ListExitPositions(page) | ChainReply::FilterUnclaimed(page)),
                ) => {
                    *page = CursorPage { items: positions.map(Position).to_vec(), next: None };
                }
                _ => {}
            }
            reply
        });
        let query = UnclaimedQuery { chain: HONEST_CHAIN, wallet, role, other_chain: None };
        let page = client.list_unclaimed_transfers(query, &PageRequest::default()).await.unwrap();
        let chains = Vec::from_iter(page.unanswered_chains.iter().map(|(chain, _)| *chain));
        assert_eq!(chains, [LYING_CHAIN], "positions {positions:?}");
    }
}

#[tokio::test]
async fn search_names_the_chain_that_gives_height_0_or_repeats_its_cursor() {
    let sender = Address([2; 20]);
    for (items, next) in [(vec![(sender, Height(0))], None), (Vec::new(), Some(sender))] {
        let server = MockServer::start().await;
        let client = server.connect().await.with_retry_policy(RetryPolicy::none());
        server.rewrite_replies(move |chain, reply| match chain {
            LYING_CHAIN => Ok(ChainReply::ListSenders(CursorPage { items: items.clone(), next })),
            _ => reply,
        });
        let (transfer_id, mut request, mut chains) =
            (generate_transfer_id(), Some(PageRequest::default()), Vec::new());
        while let Some(current) = request {
            let page = client.find_transfers(transfer_id, None, &current).await.unwrap();
            chains.extend(page.unanswered_chains.iter().map(|(chain, _)| *chain));
            request = page.next;
        }
        assert_eq!(chains, [LYING_CHAIN]);
    }
}

#[tokio::test]
async fn invalid_replica_name_fails_only_its_chains_reports() {
    let server = MockServer::start().await;
    let client = server.connect().await.with_retry_policy(RetryPolicy::none());
    server.rewrite_replies(|chain, mut reply| {
        if let (LYING_CHAIN, Ok(ChainReply::GetReplicaStatus(status))) = (chain, &mut reply) {
            status.node = NodeId::Replica { group: GroupId::Chain(chain), index: REPLICA_COUNT };
        }
        reply
    });
    let health = client.get_network_health(ReplicaScope::REPLICA_SCOPE_ALL_CHAINS).await.unwrap();
    assert!(health.replicas[&HONEST_CHAIN].iter().all(Result::is_ok));
    assert!(health.replicas[&LYING_CHAIN].iter().all(Result::is_err));
}
