//! A key's answers, errors included, do not depend on the data of chains outside its scope.

use std::collections::BTreeSet;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use buttonwood_client::generate_transfer_id;
use buttonwood_deployment::ChainSpec;
use buttonwood_messages::chain::GetClaimProof;
use buttonwood_messages::packed::PackedOperations;
use buttonwood_protocol::{
    Action, Amount, ChainId, ClaimMode, Exit, FinalState, Operation, Output, PolicyUpdate,
    RefundProof, TransferId, VersionedPolicy, encode,
};
use serde_json::{Value, json};

use crate::api_keys::{call_api, open_stream, read_key, require_keys};
use crate::formats::interface_schema::describe_api;
use crate::harness::{Network, TOKEN, withdraw_unchecked};

/// It is for chain 1. Chains 0 and 2 are outside its scope.
const KEY_NAME: &str = "destination";
/// Their answers change with every checkpoint.
const PUBLIC_METHODS: [&str; 2] = ["GetNetworkInfo", "GetNetworkStatus"];

type Probe = (&'static str, Value);

fn encode_base64(value: &impl borsh::BorshSerialize) -> String {
    STANDARD.encode(encode(value))
}

/// Returns every kind of read about chain 0, the transfer `id`, and the positions from that of `own_exit`.
fn list_reads(network: &Network, own_exit: Exit, id: TransferId) -> Vec<Probe> {
    let (wallet, id) = (network.bob.get_address().to_string(), id.to_string());
    let sender = network.alice.get_address().to_string();
    let transfer = json!({ "source": 0, "sender": sender, "transferId": id });
    let mut probes = Vec::new();
    let mut add_probes = |methods: &'static str, request: Value| {
        probes.extend(methods.split(' ').map(|method| (method, request.clone())));
    };
    add_probes(
        "GetBalanceTree GetCertificate GetChainGenesis GetChainRules GetClaimPolicy GetReplicaStatus \
         GetStatement GetWitness ListCertificates ListChainBalances ListStatementEntries ReadEpochs \
         SubscribeCredits SubscribeExits",
        json!({ "chain": 0 }),
    );
    add_probes("GetRecords ListBalances ListHistory", json!({ "chain": 0, "wallet": wallet }));
    add_probes("GetBalances GetWalletStates", json!({ "chain": 0, "wallets": [wallet] }));
    add_probes("GetPayments GetReceipt GetTransferStatus", transfer.clone());
    add_probes("WaitForSettlement", json!({ "transfers": [transfer] }));
    add_probes("ProveOperations", json!({ "source": 0, "sender": sender, "transferIds": [id] }));
    add_probes("FindTransfers", json!({ "transferId": id }));
    add_probes("FindTransfers", json!({ "transferId": id, "source": 0 }));
    add_probes("FindWallet", json!({ "wallet": wallet, "includeIncoming": true }));
    for (chain, role) in [(0, "SENDER"), (1, "SENDER"), (1, "RECIPIENT"), (2, "RECIPIENT")] {
        let role = format!("WALLET_ROLE_{role}");
        add_probes(
            "ListUnclaimedTransfers",
            json!({ "chain": chain, "wallet": wallet, "role": role }),
        );
    }
    for position in own_exit.position.0 - 1..own_exit.position.0 + 4 {
        for height in [None, Some(1), Some(1_000_000)] {
            let request = json!({ "source": 0, "position": position, "exitRootHeight": height });
            add_probes("GetClaimProof", request);
        }
        add_probes(
            "GetClaimProof",
            json!({ "source": 0, "position": position, "maxExitCount": 9 }),
        );
        for destination in 0..3 {
            let build_request = |field: &str, value: Value| json!({ "source": 0, "destination": destination, field: value });
            add_probes("IsClaimed", build_request("position", json!(position)));
            add_probes("ProveCredits", build_request("positions", json!([position])));
            add_probes("GetIncomingExits ListGaps", build_request("fromPosition", json!(position)));
            add_probes("FindLastExits", build_request("endPosition", json!(position + 1)));
        }
    }
    // These read nothing before a valid signature, or no chain at all.
    add_probes(
        "CheckWitness GetChainView GetRetirementProof GetTlsCertificate SubmitHeaders",
        json!({}),
    );
    probes
}

/// Returns every kind of submission to chains 0 and 2. None could pay anything, except the claims of `other_exit`.
async fn list_submissions(network: &Network, other_exit: Exit) -> Vec<Probe> {
    let Network { client, alice, bob, .. } = network;
    let action =
        Action::Transfer { recipient: alice.get_address(), token: TOKEN, amount: Amount(9) };
    let (chain, transfer_id) = (ChainId(0), generate_transfer_id());
    let operation = Operation { chain, transfer_id, valid_until_ms: u64::MAX, action, guard: None };
    let signed = bob.sign_operation(client.get_network_id(), operation);
    let operation = json!({ "encoded": encode_base64(&signed) });
    let packed = STANDARD.encode(PackedOperations::from_operations([&signed]).bytes);
    let position = other_exit.position;
    let request = GetClaimProof { position, max_exit_count: 1, exit_root_height: None };
    let bundle = client.get_claim_proof(chain, request).await.unwrap().bundle;
    let claim = json!({ "proof": encode_base64(&bundle) });
    let status = client.get_network_status().await.unwrap();
    let headers = Vec::from_iter(status.chains.into_iter().map(|chain| chain.header));
    let destination = FinalState::new(status.checkpoint, &headers, ChainId(2)).unwrap();
    let update = PolicyUpdate {
        signer: signed.signer.clone(),
        chain,
        next: VersionedPolicy::new(1, Default::default()),
        signature: signed.signature.clone(),
    };
    let confirmation =
        json!({ "chain": 0, "encoded": operation["encoded"], "answerNonce": "00".repeat(16) });
    vec![
        ("Submit", operation.clone()),
        ("SubmitBatch", json!({ "operations": [operation] })),
        ("SubmitStream", json!({ "operations": [operation] })),
        ("SubmitPacked", json!({ "batches": [{ "chain": 0, "operations": packed }] })),
        ("SubmitPacked", json!({ "claimProofs": [claim["proof"]] })),
        ("ConfirmOperation", confirmation),
        ("ClaimBatch", json!({ "claims": [claim] })),
        ("Claim", claim),
        ("WaitForCredits", json!({ "exits": [encode_base64(&other_exit)] })),
        ("Refund", json!({ "proof": encode_base64(&RefundProof { destination, bundle }) })),
        ("SetClaimPolicy", json!({ "update": encode_base64(&update) })),
    ]
}

fn send_probe(network: &Network, (method, request): &Probe) -> String {
    let streams = ["SubmitStream", "SubmitPacked", "WaitForCredits"];
    match streams.contains(method) || method.starts_with("Subscribe") {
        true => open_stream(network, &read_key(network, KEY_NAME), method, request),
        false => call_api(network, KEY_NAME, method, request).body,
    }
}

#[tokio::test]
async fn no_answer_changes_with_the_data_of_chains_outside_the_keys_scope() {
    let network = Network::start_with_spec(|spec| {
        spec.chains.push(ChainSpec::new(spec.chains[0].token_authority, Vec::new()));
    })
    .await;
    let mut exits = Vec::new();
    for destination in [1, 2].map(ChainId) {
        let outputs = vec![Output { destination, ..network.build_output(7, ClaimMode::Manual) }];
        let receipt = withdraw_unchecked(&network.client, &network.alice, ChainId(0), outputs);
        exits.push(receipt.await.get_exits()[0]);
    }
    let id = generate_transfer_id();
    let (reads, submissions) =
        (list_reads(&network, exits[0], id), list_submissions(&network, exits[1]).await);
    require_keys(&network);

    let schema = describe_api();
    let methods = schema.iter().filter_map(|line| {
        Some(line.strip_prefix("api rpc buttonwood.v1.Buttonwood.")?.split_once('(')?.0)
    });
    let probed = reads.iter().chain(&submissions).map(|(method, _)| *method);
    // These four differ from `Submit` only in their parser.
    let probed = probed.chain(["Withdraw", "Transfer", "CreateToken", "MintToken"]);
    assert_eq!(BTreeSet::from_iter(probed.chain(PUBLIC_METHODS)), BTreeSet::from_iter(methods));

    for probe in &submissions {
        let answer = send_probe(&network, probe);
        assert!(answer.contains("ACCESS_DENIED"), "{probe:?}: {answer}");
    }
    let probes = [reads, submissions].concat();
    let first_answers = Vec::from_iter(probes.iter().map(|probe| send_probe(&network, probe)));
    for (probe, answer) in probes.iter().zip(&first_answers) {
        assert!(
            probe.1 == json!({}) || !answer.contains("INVALID_ARGUMENT"),
            "{probe:?}: {answer}"
        );
    }
    let (alice, bob) = (network.alice.get_address(), network.bob.get_address());
    let pay = format!("transfer --key alice.key --chain 0 --to {bob} --token 0:0 --amount 3base");
    for command in [
        pay.clone(),
        format!("{pay} --destination 2 --id {id}"),
        format!("claim --source 0 --position {}", exits[1].position),
        format!("wallet-state set --key alice.key --chain 0 {alice} blocked"),
    ] {
        network.run(&format!("{command} --api-key-file auditor")).expect_json();
    }
    for (probe, first_answer) in probes.iter().zip(first_answers) {
        assert_eq!(send_probe(&network, probe), first_answer, "{probe:?}");
    }

    let request = json!({ "replicaScope": "REPLICA_SCOPE_ALL_CHAINS" });
    let status = call_api(&network, KEY_NAME, "GetNetworkStatus", &request).body;
    let status: Value = serde_json::from_str(&status).unwrap();
    let has_reports = [0, 1, 2].map(|chain| !status["chains"][chain]["replicas"].is_null());
    assert_eq!(has_reports, [false, true, false]);
}
