//! Cases that broke other bridges, on real processes. `docs/input-cases.md` names their reports.

use std::cell::Cell;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use buttonwood_audit::{audit_chain, audit_export, export_chain};
use buttonwood_client::{ErrorCode, GetClaimProof, Wallet, generate_transfer_id};
use buttonwood_deployment::list_replicas;
use buttonwood_protocol::ClaimMode::{Automatic, Manual};
use buttonwood_protocol::limits::MAX_WITHDRAWAL_OUTPUTS;
use buttonwood_protocol::*;
use buttonwood_runtime::Host;
use serde_json::json;

use crate::api::post_json;
use crate::harness::{SUPPLY, TIMEOUT, TOKEN, check_error, generate_deployment, run};
use crate::three_chains::{LARGEST_TOKEN, ThreeChains, build_output};

/// The cases share one cluster. Each pays a recipient of its own.
#[tokio::test]
async fn cases_that_broke_other_bridges_end_as_expected() {
    let chains = ThreeChains::start().await;
    check_invalid_withdrawals_debit_nothing(&chains).await;
    check_position_0_of_every_source(&chains, Address([1; 20])).await;
    check_largest_amount_there_and_back(&chains).await;
    check_one_claim_in_two_encodings(&chains, Address([2; 20])).await;
    check_claim_on_the_wrong_chain(&chains, Address([3; 20])).await;
    check_bad_claims_in_a_batch(&chains, Address([4; 20])).await;
    check_address_case_and_spaces(&chains, Address([4; 20])).await;
    check_paging_during_writes(&chains, Address([5; 20])).await;
    check_fresh_exit_overtakes_a_backlog(&chains, Address([6; 20])).await;
    for chain in (0..3).map(ChainId) {
        audit_chain(&chains.client, chain, |_, _| {}).await.unwrap();
    }
    chains.cluster.check_nodes().unwrap();
}

async fn check_invalid_withdrawals_debit_nothing(chains: &ThreeChains) {
    let wallet = chains.alice.get_address();
    for (destination, amount, expected) in [
        (0, 1, ErrorCode::InvalidDestination),
        (3, 1, ErrorCode::InvalidDestination),
        (1, 0, ErrorCode::InvalidAmount),
    ] {
        let outputs = [(1, 5), (destination, amount)]
            .map(|(destination, amount)| build_output(destination, wallet, amount, Automatic));
        let result = chains
            .client
            .withdraw(&chains.alice, ChainId(0), generate_transfer_id(), outputs.into())
            .await;
        assert_eq!(result.unwrap_err().code, expected);
    }
    assert_eq!(chains.get_balance(0, wallet, TOKEN).await, SUPPLY);
}

/// Must come before the first exit of chains 0 and 1.
async fn check_position_0_of_every_source(chains: &ThreeChains, recipient: Address) {
    for source in [0, 1] {
        let receipt = chains.withdraw(source, vec![build_output(2, recipient, 1, Manual)]).await;
        assert_eq!(receipt.get_exits()[0].position, Position(0));
        let get_claim = || chains.client.get_claim(ChainId(2), ChainId(source), Position(0));
        assert_eq!(get_claim().await, Ok(None));
        let credit = chains.client.claim_output(&receipt, 0).await.unwrap();
        assert_eq!(chains.client.claim_output(&receipt, 0).await.as_ref(), Ok(&credit));
        assert_eq!(get_claim().await, Ok(Some(credit)));
    }
    assert_eq!(chains.get_balance(2, recipient, TOKEN).await, 2);
}

async fn check_largest_amount_there_and_back(chains: &ThreeChains) {
    let wallet = chains.alice.get_address();
    for (source, destination) in [(1, 2), (2, 1), (1, 2), (2, 1)] {
        let output = build_output(destination, wallet, u128::MAX, Automatic);
        chains.settle_output(source, Output { token: LARGEST_TOKEN, ..output }).await;
        assert_eq!(chains.get_balance(source, wallet, LARGEST_TOKEN).await, 0);
        assert_eq!(chains.get_balance(destination, wallet, LARGEST_TOKEN).await, u128::MAX);
    }
}

async fn check_one_claim_in_two_encodings(chains: &ThreeChains, recipient: Address) {
    let outputs = [1, 10, 100].map(|amount| build_output(1, recipient, amount, Manual));
    let receipt = chains.withdraw(0, outputs.into()).await;
    let position = receipt.get_exits()[0].position;
    let request = GetClaimProof { position, max_exit_count: 2, exit_root_height: None };
    let pair = chains.client.get_claim_proof(ChainId(0), request).await.unwrap().bundle;
    let bundles = [receipt.build_claim_bundle(1).unwrap(), pair];
    // The first round is concurrent, and the second follows the certified credit.
    for _ in 0..2 {
        let results = chains.client.claim_batch(&bundles).await;
        let [Ok(single), Ok(pair)] = &results[..] else { panic!("{results:?}") };
        assert!(pair.iter().all(Result::is_ok) && single[0] == pair[1], "{results:?}");
        assert_eq!(chains.get_balance(1, recipient, TOKEN).await, 11);
    }
}

async fn check_claim_on_the_wrong_chain(chains: &ThreeChains, recipient: Address) {
    let receipt = chains.withdraw(0, vec![build_output(1, recipient, 7, Manual)]).await;
    let bundle = receipt.build_claim_bundle(0).unwrap();
    let redirected = ClaimBundle { destination: ChainId(2), ..bundle.clone() };
    assert_eq!(chains.client.claim(&redirected).await.unwrap_err().code, ErrorCode::InvalidProof);

    let sequencer = chains.cluster.find_leader(GroupId::Chain(ChainId(2)), TIMEOUT).await.unwrap();
    let url = chains.cluster.get_deployment().get_public_url(sequencer).unwrap();
    let error = chains.client.with_urls(&[url]).unwrap().claim(&bundle).await.unwrap_err();
    assert_eq!((error.code, error.is_retriable()), (ErrorCode::WrongChain, false));

    chains.client.claim_output(&receipt, 0).await.unwrap();
    assert_eq!(chains.get_balance(1, recipient, TOKEN).await, 7);
    assert_eq!(chains.get_balance(2, recipient, TOKEN).await, 0);
}

async fn check_bad_claims_in_a_batch(chains: &ThreeChains, recipient: Address) {
    let outputs = [1, 10, 100].map(|amount| build_output(1, recipient, amount, Manual));
    let receipt = chains.withdraw(0, outputs.into()).await;
    let mut bundles = [0, 1, 2].map(|index| receipt.build_claim_bundle(index).unwrap());
    bundles[1].exits[0].payment.amount.0 += 1;
    let [first, inflated, last] = bundles.map(|bundle| encode(&bundle));
    let padded = [&first[..], &[0]].concat();
    let claims = [first, inflated, padded, last]
        .map(|proof| json!({ "proof": BASE64_STANDARD.encode(proof) }));
    let url = chains.cluster.get_deployment().list_gateway_urls().remove(0);
    let (status, response) = post_json(&url, "ClaimBatch", &json!({ "claims": claims }));
    assert_eq!(status, 200, "{response}");
    let claims = &response["claims"];
    assert_eq!(claims[0]["results"][0]["receipt"]["exit"]["amount"], "1");
    check_error(&claims[1]["error"], "INVALID_PROOF", "not included", false);
    check_error(&claims[2]["error"], "INVALID_ARGUMENT", "proof", false);
    assert_eq!(claims[3]["results"][0]["receipt"]["exit"]["amount"], "100");
    assert_eq!(chains.get_balance(1, recipient, TOKEN).await, 101);
}

/// `wallet` has a balance on chain 1.
async fn check_address_case_and_spaces(chains: &ThreeChains, wallet: Address) {
    let clean = wallet.to_string();
    let (start, end) = clean.split_at(clean.len() / 2);
    let wallets = [
        clean.clone(),
        clean.to_uppercase(),
        format!("{}{end}", start.to_uppercase()),
        format!(" \t{clean}\u{a0}\r\n"),
    ];
    let expected = chains.get_balance(1, wallet, TOKEN).await.to_string();
    let url = chains.cluster.get_deployment().list_gateway_urls().remove(0);
    let (_, response) = post_json(&url, "GetBalances", &json!({ "chain": 1, "wallets": wallets }));
    for index in 0..wallets.len() {
        assert_eq!(response["wallets"][index]["balances"][0]["amount"], expected, "{response}");
    }
}

/// Three readers page through chain 0, and the writer goes on until the last of them has finished.
async fn check_paging_during_writes(chains: &ThreeChains, recipient: Address) {
    const PAGE_COUNT: usize = 12;
    let (client, chain, is_reading) = (&chains.client, ChainId(0), Cell::new(true));
    let write_exits = async {
        while is_reading.get() {
            chains.withdraw(0, vec![build_output(1, recipient, 1, Automatic); 3]).await;
        }
    };
    let page_epochs = async {
        let mut headers = Vec::new();
        for _ in 0..PAGE_COUNT {
            let page = client.read_epochs(chain, Height(headers.len() as u64 + 1), 2).await;
            headers.extend(page.unwrap().into_iter().map(|epoch| epoch.certificate.header));
        }
        headers
    };
    let page_stream = async {
        let (mut exits, mut height) = (Vec::new(), Height(1));
        for _ in 0..PAGE_COUNT {
            let mut stream = client.subscribe_transfers(chain, TransferKind::Exits, height);
            for _ in 0..2 {
                exits.extend(stream.receive_epoch().await.unwrap().transfers);
            }
            height = stream.get_next_height();
        }
        exits
    };
    let check_exports = async {
        for _ in 0..PAGE_COUNT {
            let mut export = Vec::new();
            let height = export_chain(client, chain, &mut export).await.unwrap();
            assert_eq!(audit_export(&export[..], None).unwrap().get_header().height, height);
            client.get_certificate(chain, Some(height.next())).await.unwrap();
        }
    };
    let read_all = async {
        let results = tokio::join!(page_epochs, page_stream, check_exports);
        is_reading.set(false);
        results
    };
    let ((), (headers, exits, ())) = tokio::join!(write_exits, read_all);
    assert!(headers.windows(2).all(|pair| pair[1].previous_hash == pair[0].compute_hash()));
    assert!(exits.iter().any(|exit| exit.payment.recipient == recipient));
    assert!(exits.iter().map(|exit| exit.position.0).eq(0..exits.len() as u64));
}

async fn check_fresh_exit_overtakes_a_backlog(chains: &ThreeChains, recipient: Address) {
    // Six credit windows of one source.
    const BACKLOG_WITHDRAWAL_COUNT: usize = 50;
    let output = build_output(2, recipient, 1, Automatic);
    let replicas = || list_replicas(GroupId::Chain(ChainId(2)));
    // Signing reads the destination's policy, so it precedes the pause.
    let sign_withdrawal = async |source, output_count| {
        let action = Action::Withdraw { outputs: vec![output; output_count] };
        chains.alice.sign_new_action(&chains.client, ChainId(source), action).await.unwrap()
    };
    let signings =
        (0..BACKLOG_WITHDRAWAL_COUNT).map(|_| sign_withdrawal(0, MAX_WITHDRAWAL_OUTPUTS));
    let backlog = futures::future::join_all(signings).await;
    let (last_of_backlog, fresh) = (sign_withdrawal(0, 1).await, sign_withdrawal(1, 1).await);
    let submit_operation = async |signed| chains.client.submit(signed).await.unwrap();
    replicas().for_each(|replica| chains.cluster.pause_node(replica).unwrap());
    let backlog = futures::future::join_all(backlog.into_iter().map(&submit_operation)).await;
    let last_of_backlog = submit_operation(last_of_backlog).await;
    let fresh = submit_operation(fresh).await;
    replicas().for_each(|replica| chains.cluster.resume_node(replica).unwrap());

    let get_credit_height = async |receipt| {
        chains.client.wait_for_settlement(receipt).await.unwrap()[0].certificate.header.height
    };
    let (fresh_height, backlog_height) =
        (get_credit_height(&fresh).await, get_credit_height(&last_of_backlog).await);
    assert!(fresh_height < backlog_height, "heights {fresh_height} and {backlog_height}");
    // Once the backlog is 2.5 s old, its source's last exit may overtake it too.
    for receipt in &backlog {
        chains.client.wait_for_credit(receipt.get_exits().last().unwrap()).await.unwrap();
    }
    let expected = backlog.len() * MAX_WITHDRAWAL_OUTPUTS + 2;
    assert_eq!(chains.get_balance(2, recipient, TOKEN).await, expected as u128);
}

#[test]
fn a_node_refuses_the_data_directory_of_another_chain_or_network() {
    let roots = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let [(own, _), (foreign, _)] =
        roots.each_ref().map(|root| generate_deployment(root.path(), &Wallet::generate()));
    let [node, other_chain] =
        [0, 1].map(|chain| NodeId::Replica { group: GroupId::Chain(ChainId(chain)), index: 0 });
    for (deployment, owner, cause) in [
        (&own, other_chain, format!("has node {other_chain}, but this node has node {node}")),
        (&foreign, node, format!("has network {}", foreign.get_network_id())),
    ] {
        deployment.load_node(owner).unwrap().open_data_directory(&Host::real()).unwrap();
        let path = deployment.get_data_directory(owner);
        own.edit_config(node, |config| config.data_directory = Some(path)).unwrap();
        let outcome = run(own.get_root(), &format!("node --json --config nodes/{node}/node.toml"));
        outcome.expect_error(5, "CONFIG_FOREIGN_DATA", &cause);
    }
}
