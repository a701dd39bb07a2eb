//! `SubmitPacked` without the SDK, whose bytes only the sequencer decodes.

use std::collections::BTreeMap;

use buttonwood_api::proto;
use buttonwood_messages::packed::{FailedRange, OperationResult, PackedOperations, PackedResults};
use buttonwood_messages::{ApiError, ErrorCode};
use buttonwood_protocol::{
    Action, Amount, ChainId, CheckpointCache, ClaimMode, ClaimReceipt, Operation, SignedOperation,
    TransferId, decode, encode,
};
use connectrpc::Protocol;
use connectrpc::client::{ClientConfig, HttpClient};

use crate::harness::{Network, SUPPLY, TOKEN};

#[derive(Default)]
struct Results {
    operations: BTreeMap<u64, OperationResult>,
    claims: BTreeMap<u64, proto::ClaimResponse>,
}

/// Sends `requests` on one stream, and returns the results by id, or the stream's error.
async fn exchange_messages(
    network: &Network,
    requests: Vec<proto::PackedRequest>,
) -> Result<Results, String> {
    let config =
        ClientConfig::new(network.get_url().parse().unwrap()).with_protocol(Protocol::Grpc);
    let stub = proto::ButtonwoodClient::new(HttpClient::plaintext_http2_only(), config);
    let (mut stream, mut results) = (stub.submit_packed().await.unwrap(), Results::default());
    for request in requests {
        stream.send(request).await.unwrap();
    }
    stream.close_send();
    while let Some(response) = stream.message().await.map_err(|error| error.to_string())? {
        let response = response.to_owned_message();
        for proto::PackedResults { ids, receipts, failures } in response.results {
            let failures = Vec::from_iter(failures.into_iter().map(|failure| FailedRange {
                first_index: failure.first_index as u16,
                count: failure.count as u16,
                error: failure.error.into_option().unwrap().into(),
            }));
            let decoded =
                PackedResults { receipts: receipts.into(), failures }.into_results(ids.len());
            for (id, result) in ids.into_iter().zip(decoded.unwrap()) {
                assert!(results.operations.insert(id, result).is_none(), "id {id} has two results");
            }
        }
        let claims = response.claims.into_iter();
        results
            .claims
            .extend(claims.map(|claim| (claim.id, claim.response.into_option().unwrap())));
    }
    Ok(results)
}

fn build_request(first_id: u64, encodings: &[Vec<u8>]) -> proto::PackedRequest {
    let mut packed = PackedOperations::default();
    encodings.iter().for_each(|encoded| packed.add_encoding(encoded));
    let batches = vec![proto::PackedBatch { chain: Some(0), operations: packed.bytes.into() }];
    proto::PackedRequest { batches, first_id, ..Default::default() }
}

fn sign_action(network: &Network, (chain, id): (u32, u128), action: Action) -> SignedOperation {
    let (chain, transfer_id) = (ChainId(chain), TransferId(id.to_be_bytes()));
    let operation = Operation { chain, transfer_id, valid_until_ms: u64::MAX, action, guard: None };
    network.alice.sign_operation(network.client.get_network_id(), operation)
}

fn sign_withdrawal(
    network: &Network,
    id: u128,
    amount: u128,
    output_count: usize,
) -> SignedOperation {
    let outputs = vec![network.build_output(amount, ClaimMode::Manual); output_count];
    sign_action(network, (0, id), Action::Withdraw { outputs })
}

#[tokio::test]
async fn each_operation_and_claim_of_a_message_has_its_own_result() {
    use ErrorCode::*;
    let network = &Network::start().await;
    let (registry, cache) = (network.client.get_registry(), CheckpointCache::default());
    // Only in this order does exactly one operation overdraw. It is in the call's second job.
    let mut valid = Vec::from_iter((0..1_200).map(|id| sign_withdrawal(network, id, 1, 1)));
    let transfer = Action::Transfer {
        recipient: network.alice.get_address(),
        token: TOKEN,
        amount: Amount(1),
    };
    valid.extend([
        sign_withdrawal(network, 2_000, 2, 3),
        sign_action(network, (0, 2_001), transfer.clone()),
    ]);
    valid.push(valid[1_199].clone());
    let mut forged = sign_withdrawal(network, 3_000, 1, 1);
    let mut signature = forged.compute_committed_signature();
    signature.0[40] ^= 1;
    forged.signature = signature.into();
    let refused = [
        (Vec::new(), InvalidArgument),
        (encode(&valid[0])[..100].to_vec(), InvalidArgument),
        ([encode(&valid[0]), vec![0]].concat(), InvalidArgument),
        (encode(&forged), InvalidSignature),
        (encode(&sign_withdrawal(network, 3_001, 0, 1)), InvalidAmount),
        (encode(&sign_withdrawal(network, 3_002, 1, 1_001)), RequestTooLarge),
        (encode(&sign_withdrawal(network, 3_003, 1, 10_001)), RequestTooLarge),
        (encode(&sign_action(network, (1, 3_004), transfer)), WrongChain),
        (encode(&sign_withdrawal(network, 5, 2, 1)), TransferIdConflict),
        (encode(&sign_withdrawal(network, 3_005, SUPPLY - 1_000, 1)), InsufficientBalance),
    ];
    let mut cases = Vec::from_iter(valid.iter().map(|signed| (encode(signed), Ok(signed))));
    for ((encoded, code), index) in refused.into_iter().zip((0..).step_by(125)) {
        cases.insert(index, (encoded, Err(code)));
    }
    let (encodings, expected): (Vec<_>, Vec<_>) = cases.into_iter().unzip();
    let results =
        exchange_messages(network, vec![build_request(70, &encodings)]).await.unwrap().operations;
    assert!(results.keys().copied().eq(70..70 + expected.len() as u64));
    for (result, expected) in results.values().zip(expected) {
        match (result, expected) {
            (Ok(receipt), Ok(signed)) => {
                assert!(receipt.is_for(signed) && receipt.verify(&registry, &cache).is_ok())
            }
            // The chain that the operation is signed for may yet execute it.
            (Err(error), Err(code)) => {
                assert_eq!((error.code, error.is_retriable()), (code, code == WrongChain))
            }
            (result, expected) => panic!("expected {expected:?}, got {result:?}"),
        }
    }

    let bundles = results.values().flatten().take(3).map(|it| it.build_claim_bundle(0).unwrap());
    let mut bundles = Vec::from_iter(bundles);
    bundles[1].exits[0].payment.amount.0 += 1;
    let proofs = [
        encode(&bundles[0]),
        encode(&bundles[1]),
        vec![1],
        encode(&bundles[2]),
        encode(&bundles[0]),
    ];
    let claim_proofs = proofs.map(Into::into).into();
    let request = proto::PackedRequest { claim_proofs, ..build_request(0, &encodings[1..2]) };
    let claims = exchange_messages(network, vec![request]).await.unwrap().claims;
    assert!(claims.keys().copied().eq(1..6));
    let positions = Vec::from_iter(claims.into_values().map(|response| {
        if let Some(error) = response.error.into_option() {
            return Err(ApiError::from(error).code);
        }
        let receipt: ClaimReceipt = decode(&response.results[0].receipt.encoded).unwrap();
        receipt.verify(&registry, &cache).unwrap();
        Ok(receipt.exit.position)
    }));
    let [first, third] = [0, 2].map(|index| Ok(bundles[index].exits[0].position));
    assert_eq!(positions, [first, Err(InvalidProof), Err(InvalidArgument), third, first]);
    network.check_balances(1_206, 2).await;
}

#[tokio::test]
async fn a_malformed_message_ends_its_stream_and_starts_none_of_its_operations() {
    let network = &Network::start().await;
    let encoded = encode(&sign_withdrawal(network, 1, 1, 1));
    type Change = fn(&mut proto::PackedRequest);
    let changes: [(Change, &str); 5] = [
        (|request| request.first_id = u64::MAX, "overflow 64 bits"),
        (|request| request.batches.push(Default::default()), "batches.chain"),
        (|request| request.claim_proofs = vec![Default::default(); 1_001], "claim_proofs"),
        (
            |request| request.batches.extend(build_request(0, &vec![vec![]; 10_000]).batches),
            "10000",
        ),
        (
            |request| {
                request.batches.push(proto::PackedBatch {
                    chain: Some(0),
                    operations: vec![9, 0, 0, 0, 1].into(),
                })
            },
            "truncated",
        ),
    ];
    for (change, cause) in changes {
        let mut request = build_request(0, std::slice::from_ref(&encoded));
        change(&mut request);
        let error = exchange_messages(network, vec![request]).await.err().expect(cause);
        assert!(error.contains(cause), "{error}");
    }
    // Its epoch follows any that those messages have caused.
    network.client.submit(sign_withdrawal(network, 2, 5, 1)).await.unwrap();
    network.check_balances(5, 0).await;
}
