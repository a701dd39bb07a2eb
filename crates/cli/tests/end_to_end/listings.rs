//! Wallet history, unclaimed transfers, searches and old proofs, while transfers flow and chains fail.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use buttonwood_client::listings::{
    EntryKind, HistoryEntry, HistoryQuery, Order, Page, PageRequest, UnclaimedQuery, WalletRole,
};
use buttonwood_client::{
    ApiError, ClaimWait, ErrorCode, GetClaimProof, OutputStatus, PolicyHold, TransferStatus,
    Wallet, generate_transfer_id,
};
use buttonwood_deployment::{ChainSpec, list_replicas};
use buttonwood_protocol::{
    Action, Address, Allocation, Amount, ChainId, ClaimMode, Exit, GroupId, Height, Operation,
    OperationReceipt, Output, Position, TokenId, TokenOperation, TransferId, TransferKind,
};
use futures::future::try_join_all;
use serde_json::json;

use crate::api::post_json;
use crate::harness::{Network, SUPPLY, TIMEOUT, TOKEN, check_error, withdraw_unchecked};

/// With 1,000 outputs each, these fill more than one batch of each index.
const LARGE_WITHDRAWAL_COUNT: usize = 18;

/// Chain 2 is a second source, where Alice holds 1,000 of `TOKEN`.
async fn start_network() -> Network {
    Network::start_with_spec(|spec| {
        let wallet = spec.chains[0].token_authority;
        let allocation = Allocation { wallet, token: TOKEN, amount: Amount(1_000) };
        spec.chains.push(ChainSpec::new(wallet, vec![allocation]));
    })
    .await
}

async fn read_all<T>(
    size: u32,
    read_page: impl AsyncFn(&PageRequest) -> Result<Page<T>, ApiError>,
) -> Vec<T> {
    let (mut items, mut next) = (Vec::new(), Some(PageRequest { size: Some(size), token: None }));
    while let Some(request) = next {
        let page = read_page(&request).await.unwrap();
        assert!(page.items.len() <= size as usize);
        assert_eq!(page.unanswered_chains, []);
        items.extend(page.items);
        next = page.next;
    }
    items
}

async fn read_history(network: &Network, query: HistoryQuery, size: u32) -> Vec<HistoryEntry> {
    read_all(size, async |page| network.client.list_history(&query, page).await).await
}

fn build_query(chain: u32, wallet: Address, kinds: &[EntryKind], order: Order) -> HistoryQuery {
    HistoryQuery { chain: ChainId(chain), wallet, kinds: kinds.to_vec(), order, reference: None }
}

async fn withdraw(network: &Network, source: u32, outputs: Vec<Output>) -> OperationReceipt {
    withdraw_unchecked(&network.client, &network.alice, ChainId(source), outputs).await
}

/// The next sequencer has no epoch in memory, so it reads each from the archive.
async fn replace_sequencer(network: &Network, chain: u32) {
    let leader =
        network.cluster.find_leader(GroupId::Chain(ChainId(chain)), TIMEOUT).await.unwrap();
    network.cluster.restart_node(leader).unwrap();
}

#[tokio::test]
async fn history_has_no_gap_or_repeat_while_transfers_flow_and_the_sequencer_changes() {
    let network = &start_network().await;
    let (alice, bob) = (network.alice.get_address(), network.bob.get_address());
    let is_sent = AtomicBool::new(false);
    let send = async {
        let mut exits = Vec::<Exit>::new();
        for round in 0..LARGE_WITHDRAWAL_COUNT as u128 {
            let outputs = (1..=1_000).map(|index| {
                let output = network.build_output(round * 1_000 + index, ClaimMode::Automatic);
                let recipient = if index % 100 == 0 { bob } else { Address([index as u8; 20]) };
                Output { recipient, ..output }
            });
            exits.extend(withdraw(network, 0, outputs.collect()).await.get_exits());
            if round == 9 {
                replace_sequencer(network, 0).await;
            }
        }
        is_sent.store(true, Ordering::SeqCst);
        exits
    };
    let follow = async {
        let query = build_query(0, alice, &[], Order::OldestFirst);
        let mut entries = Vec::new();
        loop {
            let is_last_round = is_sent.load(Ordering::SeqCst);
            let after = entries.last().map(PageRequest::after_entry).unwrap_or_default();
            let request = PageRequest { size: Some(777), ..after };
            let page = network.client.list_history(&query, &request).await.unwrap();
            entries.extend(page.items);
            if is_last_round && page.next.is_none() {
                return entries;
            }
        }
    };
    let (exits, followed) = tokio::join!(send, follow);
    let summarize_exit = |exit: &Exit| {
        let payment = exit.payment;
        let position = Some((exit.position, payment.claim_mode));
        (position, payment.recipient, payment.amount, payment.transfer_id)
    };
    let summarize =
        |entry: &HistoryEntry| (entry.exit, entry.recipient, entry.amount, entry.transfer_id);
    assert!(followed.iter().map(summarize).eq(exits.iter().map(summarize_exit)));
    let newest = read_history(network, build_query(0, alice, &[], Order::NewestFirst), 1_000).await;
    assert!(newest.iter().rev().eq(&followed));

    let query = UnclaimedQuery {
        chain: ChainId(1),
        wallet: bob,
        role: WalletRole::Recipient,
        other_chain: None,
    };
    let deadline = Instant::now() + TIMEOUT;
    let read_unclaimed =
        async |page: &_| network.client.list_unclaimed_transfers(query, page).await;
    while !read_all(1_000, read_unclaimed).await.is_empty() {
        assert!(Instant::now() < deadline, "Bob's transfers were not delivered");
    }
    let received = read_history(network, build_query(1, bob, &[], Order::OldestFirst), 50).await;
    assert!(received.iter().all(|entry| entry.kind == EntryKind::Received));
    let mut received = Vec::from_iter(received.iter().map(summarize));
    received.sort();
    let to_bob = exits.iter().filter(|exit| exit.payment.recipient == bob);
    assert_eq!(received, Vec::from_iter(to_bob.map(summarize_exit)));
}

#[tokio::test]
async fn archived_epochs_give_the_original_receipts_and_every_kind_of_entry() {
    let network = &start_network().await;
    let (client, alice, bob) = (&network.client, &network.alice, network.bob.get_address());
    let actions = (1..=150).map(|amount| match amount % 3 {
        0 => Action::Transfer { recipient: bob, token: TOKEN, amount: Amount(amount) },
        _ => {
            let modes = [ClaimMode::Manual, ClaimMode::Automatic, ClaimMode::Automatic];
            let mut outputs = modes.map(|mode| network.build_output(amount, mode));
            outputs[1].destination = ChainId(2);
            Action::Withdraw { outputs: outputs.to_vec() }
        }
    });
    let mut operations = Vec::new();
    for action in actions {
        operations.push(
            alice.sign_action(client, ChainId(0), generate_transfer_id(), action).await.unwrap(),
        );
    }
    let receipts = try_join_all(operations.iter().map(|signed| client.submit(signed.clone())));
    let receipts = receipts.await.unwrap();
    let other_source = withdraw(network, 2, vec![network.build_output(1, ClaimMode::Manual)]).await;
    let withdrawals = receipts.iter().filter(|receipt| !receipt.get_exits().is_empty());
    let claims = withdrawals.chain([&other_source]).map(|receipt| client.claim_output(receipt, 0));
    try_join_all(claims).await.unwrap();
    let credits = try_join_all(receipts.iter().map(|receipt| client.wait_for_settlement(receipt)));
    let credits = credits.await.unwrap();
    let create = TokenOperation::Create { index: 7, amount: Amount(5), cap: Amount(9) };
    client.issue_token(alice, ChainId(0), generate_transfer_id(), bob, create).await.unwrap();
    let own_address = alice.get_address();
    client
        .transfer(alice, ChainId(0), generate_transfer_id(), own_address, TOKEN, Amount(1))
        .await
        .unwrap();
    tokio::join!(replace_sequencer(network, 0), replace_sequencer(network, 1));

    for ((signed, receipt), credits) in operations.iter().zip(&receipts).zip(credits) {
        let outputs = credits.into_iter().map(OutputStatus::Settled).collect();
        let expected = TransferStatus::Certified { receipt: receipt.clone(), outputs };
        assert_eq!(client.get_transfer_status(signed.into()).await, Ok(expected));
    }
    let header = &receipts[100].certificate.header;
    let mut stream = client.subscribe_transfers(ChainId(0), TransferKind::Exits, header.height);
    let exits = stream.receive_epoch().await.unwrap().transfers;
    for (index, exit) in exits.iter().enumerate().step_by(7) {
        let request =
            GetClaimProof { position: exit.position, max_exit_count: 40, exit_root_height: None };
        let bundle = client.get_claim_proof(ChainId(0), request).await.unwrap().bundle;
        let expected =
            exits[index..].iter().take_while(|next| next.destination == exit.destination);
        assert!(bundle.iterate_exits().eq(expected.take(40).copied()));
    }

    let history = read_history(network, build_query(0, own_address, &[], Order::OldestFirst), 64);
    let history = history.await;
    let count_entries = |kind| history.iter().filter(|entry| entry.kind == kind).count();
    assert_eq!(EntryKind::ALL.map(count_entries), [0, 51, 1, 300]);
    let debits = history.iter().filter(|entry| entry.token == TOKEN && entry.recipient == bob);
    let balance = Amount(SUPPLY - debits.map(|entry| entry.amount.0).sum::<u128>());
    assert_eq!(client.get_balance(ChainId(0), own_address, TOKEN).await, Ok(balance));
    let query = build_query(0, bob, &[EntryKind::Mint], Order::NewestFirst);
    let mints = read_history(network, query, 1).await;
    let minted = TokenId { issuer: ChainId(0), index: 7 };
    assert_eq!(Vec::from_iter(mints.iter().map(|mint| (mint.token, mint.amount.0))), [(minted, 5)]);

    let read_tree = async |page: &_| Ok(client.get_balance_tree(ChainId(0), page).await?.0);
    let holdings = read_all(1, read_tree).await;
    let holdings =
        holdings.iter().map(|held| (held.token, held.amount.0, held.supply.unwrap().cap.0));
    let exited: u128 = (1..=150).filter(|amount| amount % 3 != 0).map(|amount| 3 * amount).sum();
    assert_eq!(
        Vec::from_iter(holdings),
        [(TOKEN, SUPPLY - exited, SUPPLY + 1_000), (minted, 5, 9)]
    );

    let oldest =
        client.list_certificates(ChainId(0), None, Order::OldestFirst, 1_000).await.unwrap();
    assert_eq!(oldest.iter().map(|epoch| epoch.operation_count).sum::<u32>(), 152);
    let from_height = Some(Height(oldest.len() as u64));
    let newest = client.list_certificates(ChainId(0), from_height, Order::NewestFirst, 1_000).await;
    assert!(newest.unwrap().iter().rev().eq(&oldest));
}

async fn list_unclaimed(
    network: &Network,
    (chain, wallet, role): (u32, &Wallet, WalletRole),
    size: u32,
) -> Vec<(ChainId, Position, ClaimWait)> {
    let (chain, wallet) = (ChainId(chain), wallet.get_address());
    let query = UnclaimedQuery { chain, wallet, role, other_chain: None };
    let read_page = async |page: &_| network.client.list_unclaimed_transfers(query, page).await;
    let transfers = read_all(size, read_page).await.into_iter();
    transfers.map(|transfer| (transfer.source, transfer.position, transfer.wait)).collect()
}

#[tokio::test]
async fn searches_find_unclaimed_transfers_and_shared_ids_and_name_a_stalled_chain() {
    let network = &start_network().await;
    let (client, alice, bob) = (&network.client, &network.alice, &network.bob);
    let manual = network.build_output(1, ClaimMode::Manual);
    let first = withdraw(network, 0, vec![manual; 7]).await;
    let elsewhere = Output { destination: ChainId(2), ..manual };
    let to_alice = Output { recipient: alice.get_address(), ..manual };
    let second = withdraw(network, 0, vec![to_alice, elsewhere]).await;
    let create = TokenOperation::Create { index: 1, amount: Amount(5), cap: Amount(5) };
    client
        .issue_token(alice, ChainId(2), generate_transfer_id(), alice.get_address(), create)
        .await
        .unwrap();
    let unlisted = TokenId { issuer: ChainId(2), index: 1 };
    let held = Output { token: unlisted, claim_mode: ClaimMode::Automatic, ..manual };
    let third = withdraw(network, 2, vec![held, manual]).await;
    try_join_all([1, 2, 5].map(|index| client.claim_output(&first, index))).await.unwrap();

    let describe = |receipt: &OperationReceipt, index: usize| {
        let exit = receipt.get_exits()[index];
        let wait = match exit.payment.token {
            TOKEN => ClaimWait::ManualClaim,
            token => ClaimWait::DestinationPolicy(PolicyHold::UnacceptedToken(token)),
        };
        (exit.source, exit.position, wait)
    };
    let open = [0, 3, 4, 6].map(|index| describe(&first, index));
    let incoming = [&open[..], &[describe(&third, 0), describe(&third, 1)]].concat();
    let mut sent = [&open[..], &[describe(&second, 0), describe(&second, 1)]].concat();
    sent.reverse();
    for size in [1, 4, 100] {
        assert_eq!(list_unclaimed(network, (1, bob, WalletRole::Recipient), size).await, incoming);
        assert_eq!(list_unclaimed(network, (0, alice, WalletRole::Sender), size).await, sent);
    }

    client
        .transfer(alice, ChainId(0), generate_transfer_id(), bob.get_address(), TOKEN, Amount(1))
        .await
        .unwrap();
    let transfer_id = TransferId([7; 16]);
    let valid_until_ms = client.compute_valid_until_ms(TIMEOUT).await.unwrap();
    let mut expected = Vec::new();
    for (chain, wallet) in [(ChainId(0), alice), (ChainId(0), bob), (ChainId(2), alice)] {
        let action =
            Action::Transfer { recipient: Address([9; 20]), token: TOKEN, amount: Amount(1) };
        let operation = Operation { chain, transfer_id, valid_until_ms, action, guard: None };
        client.submit(wallet.sign_operation(client.get_network_id(), operation)).await.unwrap();
        expected.push((chain, wallet.get_address()));
    }
    expected.sort();
    for size in [1, 2, 100] {
        let matches =
            read_all(size, async |page| client.find_transfers(transfer_id, None, page).await);
        let matches = matches.await.into_iter().map(|found| (found.source, found.sender));
        assert_eq!(Vec::from_iter(matches), expected);
    }
    check_commands(network);
    check_json(network);
    check_history_tokens(network);

    list_replicas(GroupId::Chain(ChainId(0)))
        .for_each(|node| network.cluster.pause_node(node).unwrap());
    let page = client.find_transfers(transfer_id, None, &PageRequest::default()).await.unwrap();
    assert_eq!(Vec::from_iter(page.items.iter().map(|found| found.source)), [ChainId(2)]);
    let unanswered = page.unanswered_chains.iter().map(|(chain, error)| (*chain, error.code));
    assert_eq!(Vec::from_iter(unanswered), [(ChainId(0), ErrorCode::Unavailable)]);
    let command = format!("unclaimed --chain 1 {}", bob.get_address());
    let report = network.run(&command).expect_error(4, "UNAVAILABLE", "chain 0");
    assert_eq!(report["transfers"].as_array().unwrap().len(), 2);
    assert_eq!(report["unanswered_chains"][0]["chain"], 0);

    // The chain returns after the gateway's timeout of 3 s, so only a second attempt finds it.
    let resume_chain = async {
        tokio::time::sleep(Duration::from_millis(3_500)).await;
        list_replicas(GroupId::Chain(ChainId(0)))
            .for_each(|node| network.cluster.resume_node(node).unwrap());
    };
    let search = read_all(100, async |page| client.find_transfers(transfer_id, None, page).await);
    let (matches, ()) = tokio::join!(search, resume_chain);
    assert_eq!(Vec::from_iter(matches.iter().map(|found| (found.source, found.sender))), expected);
}

fn check_commands(network: &Network) {
    let (alice, bob) = (network.alice.get_address(), network.bob.get_address());
    let command = format!("history --chain 0 {alice} --kind sent --oldest-first --limit 8");
    let first = network.run(&command).expect_json();
    let token = first["next_page_token"].as_str().unwrap();
    let second = network.run(&format!("{command} --page-token {token}")).expect_json();
    assert_eq!(first["entries"].as_array().unwrap().len(), 8);
    assert_eq!(
        (&second["entries"][0]["destination"], &second["next_page_token"]),
        (&json!(2), &json!(null))
    );

    let report = network.run(&format!("unclaimed --chain 0 {alice} --role sender --other-chain 2"));
    let transfers = report.expect_json()["transfers"].take();
    assert_eq!(
        (&transfers[0]["waiting_for"], &transfers[1]),
        (&json!("a manual claim"), &json!(null))
    );
    let id = transfers[0]["transfer_id"].as_str().unwrap();
    let found = network.run(&format!("find-transfer {id}")).expect_json();
    assert_eq!(found["transfers"][0]["stage"], "exit_certified");
    assert_eq!(network.run(&format!("find-wallet {bob}")).expect_json()["chains"], json!([0, 1]));
    network.run(&format!("history --chain 9 {bob}")).expect_error(3, "UNKNOWN_CHAIN", "chain 9");
}

/// After a recovery, a token's id can name another entry than its anchor.
fn check_history_tokens(network: &Network) {
    let (url, wallet) = (network.get_url(), network.bob.get_address().to_string());
    let list_after = |token: &str| {
        let request = json!({ "chain": 1, "wallet": wallet, "order": "ORDER_OLDEST_FIRST", "pageToken": token });
        post_json(&url, "ListHistory", &request)
    };
    let entries = list_after("").1["entries"].take();
    let [released, checked] =
        ["pageToken", "checkedPageToken"].map(|name| entries[0][name].as_str().unwrap());
    assert_eq!(released.len(), 16, "released clients parse an entry's token as 8 bytes");
    for token in [released, checked] {
        assert_eq!(list_after(token).1["entries"], json!(entries.as_array().unwrap()[1..]));
    }
    let other_anchor = &entries[1]["checkedPageToken"].as_str().unwrap()[released.len()..];
    let (status, response) = list_after(&format!("{released}{other_anchor}"));
    assert_eq!(status, 404, "{response}");
    assert!(response["message"].as_str().unwrap().contains("recovery"), "{response}");
}

fn check_json(network: &Network) {
    let (url, wallet) = (network.get_url(), network.bob.get_address().to_string());
    let request = json!({ "chain": 1, "wallet": wallet, "kinds": ["ENTRY_KIND_RECEIVED"] });
    let (_, response) = post_json(&url, "ListHistory", &request);
    assert_eq!(response["entries"].as_array().unwrap().len(), 3, "{response}");
    for (method, field, value, cause) in [
        ("ListHistory", "pageSize", json!(1_001), "page_size"),
        ("ListHistory", "pageToken", json!("abc"), "page_token"),
        ("ListHistory", "kinds", json!([0]), "kinds"),
        ("ListUnclaimedTransfers", "pageSize", json!(1), "role"),
    ] {
        let (_, response) =
            post_json(&url, method, &json!({ "chain": 1, "wallet": wallet, field: value }));
        check_error(&response["details"][0]["debug"], "INVALID_ARGUMENT", cause, false);
    }
    for (byte, order) in [("00", "ORDER_NEWEST_FIRST"), ("ff", "ORDER_OLDEST_FIRST")] {
        let token = byte.repeat(8);
        let request = json!({ "chain": 1, "wallet": wallet, "pageToken": token, "order": order });
        let (status, response) = post_json(&url, "ListHistory", &request);
        assert_eq!((status, &response["entries"]), (200, &json!(null)));
    }
}

#[tokio::test]
async fn incoming_transfer_is_found_behind_colliding_and_uncertified_exits() {
    let network = Network::start().await;
    let Network { client, alice, .. } = &network;
    // With destination 1, these addresses have the same 32-bit tag in the index of recipients.
    let (wallet, mut colliding_wallet) = (Address([0x11; 20]), Address([0x11; 20]));
    colliding_wallet.0[..8].copy_from_slice(&0xff76_472e_0000_0000_u64.to_be_bytes());
    let send_payments = |recipient, count| {
        let output = Output { recipient, ..network.build_output(1, ClaimMode::Manual) };
        withdraw_unchecked(client, alice, ChainId(0), vec![output; count])
    };
    let find_incoming_chains = async || loop {
        let (url, request) =
            (network.get_url(), json!({"wallet": wallet.to_string(), "includeIncoming": true}));
        let call = tokio::task::spawn_blocking(move || post_json(&url, "FindWallet", &request));
        let (status, page) = call.await.unwrap();
        if status == 200 && page["unansweredChains"].is_null() {
            return page["incomingChains"].clone();
        }
    };
    let check_searches = async {
        send_payments(colliding_wallet, 3).await;
        assert!(find_incoming_chains().await.is_null());
        send_payments(wallet, 1).await;
        send_payments(colliding_wallet, 1_000).await;
        assert_eq!(find_incoming_chains().await, json!([1]));
        let is_sending = AtomicBool::new(true);
        let send_more = async {
            for _ in 0..50 {
                send_payments(wallet, 1).await;
            }
            is_sending.store(false, Ordering::Relaxed);
        };
        let search = async {
            while is_sending.load(Ordering::Relaxed) {
                assert_eq!(find_incoming_chains().await, json!([1]));
            }
        };
        tokio::join!(send_more, search);
    };
    tokio::time::timeout(TIMEOUT, check_searches).await.unwrap();
}

#[tokio::test]
async fn balance_refuses_more_addresses_than_one_height_covers() {
    let network = Network::start().await;
    let run_balance = |address_count: usize| {
        let addresses = format!(" {}", network.bob.get_address()).repeat(address_count);
        network.run(&format!("balance --chain 0{addresses}"))
    };
    run_balance(10_000).expect_json();
    run_balance(10_001).expect_error(3, "REQUEST_TOO_LARGE", "10001");
}
