//! Transfer ids that share a fingerprint in the id index stay different transfers.

mod batch_order;

use std::collections::BTreeSet;

use buttonwood_messages::ErrorCode;
use buttonwood_messages::batch_receipts::ProveOperations;
use buttonwood_messages::chain::{GetOperation, OperationStatus, SubmitOperations};
use buttonwood_messages::listing::{GetAction, ListSenders};
use buttonwood_protocol::testing::derive_key;
use buttonwood_protocol::{
    Action, Amount, ClaimMode, Height, Operation, SignedOperation, TransferId,
};
use buttonwood_runtime::simulation::ObjectStoreFault;
use buttonwood_simulation::{Client, Cluster, Configuration, Target, get_token};

use crate::final_errors::{sign_token_operations, submit_operation};
use crate::object_store::settle_until_cold;
use crate::support::*;

/// A sender's ids have 16 fingerprints.
const ID_COUNT: u8 = 100;

fn start_cluster(mut configuration: Configuration) -> Cluster {
    configuration.simulation.has_hash_collisions = true;
    for replication in configuration.chains.iter_mut().map(|chain| &mut chain.replication) {
        (replication.min_flush_interval_ms, replication.flush_interval_bytes) = (0, 2 << 10);
    }
    Cluster::start(configuration)
}

fn sign_with_id(
    client: &Client,
    wallet_index: u32,
    id: u8,
    output_count: usize,
) -> SignedOperation {
    let withdrawal = sign_withdrawal(client, output_count, ClaimMode::Automatic).operation;
    Operation { transfer_id: TransferId([id; _]), ..withdrawal }
        .sign(client.endpoint.get_network_id(), &derive_key("wallet", wallet_index))
}

/// Executes the even ids of three wallets, and waits until they are flushed.
fn start_cluster_with_even_ids() -> Cluster {
    let mut cluster = start_cluster(Configuration::new(1));
    for wallet_index in 0..3 {
        cluster.run_as_operator("withdrawing", move |client| async move {
            let sign = |number| sign_with_id(&client, wallet_index, 2 * number, 1);
            client.submit_operations((0..ID_COUNT).map(sign).collect()).await
        });
    }
    cluster.simulation.run_for(SECOND);
    cluster
}

#[test]
fn one_call_executes_new_ids_once_and_tells_repeats_from_conflicts() {
    let mut cluster = start_cluster_with_even_ids();
    let old_height = read_certified_height(&mut cluster, SOURCE);
    cluster.run_as_operator("submitting every id", move |client| async move {
        // The second copy of an id is a repeat, and the third has other contents.
        let cases = (0..2 * ID_COUNT).flat_map(|id| [(id, 1), (id, 1), (id, 2)]);
        let sign = |(id, output_count)| sign_with_id(&client, 0, id, output_count);
        let call = SubmitOperations { operations: cases.clone().map(sign).collect() };
        let results = client.call_chain(SOURCE, Target::Leader, call).await.unwrap();
        for ((id, output_count), result) in cases.zip(results) {
            let is_new = result.map(|receipt| receipt.certificate.header.height > old_height);
            let expected = if output_count == 1 {
                Ok(id % 2 == 1)
            } else {
                Err(ErrorCode::TransferIdConflict)
            };
            assert_eq!(is_new.map_err(|error| error.code), expected, "id {id}");
        }
    });
    assert_eq!(count_credits(&settle_and_check(&mut cluster), DESTINATION), 4 * ID_COUNT as usize);
}

#[test]
fn reads_by_transfer_id_find_exactly_the_executed_operations() {
    let mut cluster = start_cluster_with_even_ids();
    // The first round reads the sequencer's recent epochs, and the second the stored ones.
    for _ in 0..2 {
        cluster.run_as_operator("reading every id", |client| async move {
            let (sender, ids) = (client.get_wallet(0), 0..40);
            let senders = BTreeSet::from_iter((0..3).map(|index| client.get_wallet(index)));
            for id in ids.clone() {
                let (transfer_id, is_executed) = (TransferId([id; _]), id % 2 == 0);
                match client.retry_call(SOURCE, GetOperation { sender, transfer_id }).await.unwrap()
                {
                    OperationStatus::Certified(receipt) => {
                        assert!(receipt.is_for(&sign_with_id(&client, 0, id, 1)));
                    }
                    status => {
                        assert!(!is_executed && matches!(status, OperationStatus::Unknown { .. }))
                    }
                }
                let action = client.retry_call(SOURCE, GetAction { sender, transfer_id }).await;
                assert_eq!(action.unwrap().is_some(), is_executed);
                let (mut listed, mut cursor) = (Vec::new(), Some(None));
                while let Some(after) = cursor {
                    let call = ListSenders { transfer_id, after, max_count: 1 };
                    let page = client.retry_call(SOURCE, call).await.unwrap();
                    listed.extend(page.items.iter().map(|item| item.0));
                    cursor = page.next.map(Some);
                }
                assert!(listed.iter().eq(senders.iter().filter(|_| is_executed)), "id {id}");
            }
            let transfer_ids = ids.clone().map(|id| TransferId([id; _])).collect();
            let proven = client.retry_call(SOURCE, ProveOperations { sender, transfer_ids }).await;
            let absent_ids = proven.unwrap().absent_indexes.into_iter().map(|index| index as u8);
            assert!(absent_ids.eq(ids.filter(|id| id % 2 == 1)));
        });
        restart_chains_with_one_empty_disk(&mut cluster);
    }
}

#[test]
fn a_failed_object_store_delays_only_the_new_ids_with_a_cold_candidate() {
    let mut cluster = start_cluster(Configuration::new(2).with_object_store());
    settle_until_cold(&mut cluster, Height(1));
    cluster.object_store.set_fault(Some(ObjectStoreFault::HidesObjects));
    cluster.simulation.run_for(10 * SECOND);
    let operations = cluster.run_as_operator("withdrawing", |client| async move {
        // Only wallet 0 has cold operations, and their range of ids includes these.
        let sign = |id| sign_with_id(&client, u32::from(id % 2), id, 1);
        let operations = Vec::from_iter((124..132).map(sign));
        let call = SubmitOperations { operations: operations.clone() };
        let results = client.call_chain(SOURCE, Target::Leader, call).await.unwrap();
        let codes = Vec::from_iter(results.into_iter().map(|result| Some(result.err()?.code)));
        assert_eq!(codes, [Some(ErrorCode::Unavailable), None].repeat(4));
        operations
    });
    cluster.object_store.set_fault(None);
    cluster.run_as_operator("retrying", |client| async move {
        assert_eq!(client.submit_operations(operations).await.len(), 8);
    });
    settle_and_check(&mut cluster);
}

#[test]
fn an_operation_is_not_refused_because_the_one_that_funds_it_has_a_false_candidate() {
    let mut cluster = start_cluster_with_even_ids();
    cluster.run_as_operator("funding and spending", |client| async move {
        let sign_transfer = |wallet_index, id, recipient_index| {
            let recipient = derive_key("wallet", recipient_index).get_public_key().into();
            let action =
                Action::Transfer { recipient, token: get_token(SOURCE), amount: Amount(1) };
            let transfer_id = TransferId([id; _]);
            Operation { chain: SOURCE, transfer_id, valid_until_ms: u64::MAX, action, guard: None }
                .sign(client.endpoint.get_network_id(), &derive_key("wallet", wallet_index))
        };
        // Wallets 10 and 11 start without a balance, so the last transfer lacks one.
        let transfers = [(0, 1, 10), (10, 1, 11), (11, 1, 0), (10, 3, 0)];
        let operations = transfers.map(|(sender, id, to)| sign_transfer(sender, id, to)).to_vec();
        let call = client.call_chain(SOURCE, Target::Leader, SubmitOperations { operations });
        let codes = call.await.unwrap().into_iter().map(|result| Some(result.err()?.code));
        assert_eq!(Vec::from_iter(codes), [None, None, None, Some(ErrorCode::InsufficientBalance)]);
    });
    settle_and_check(&mut cluster);
}

#[test]
fn a_later_operation_does_not_spend_the_balance_of_one_with_a_false_candidate() {
    let mut cluster = start_cluster_with_even_ids();
    let [payment, _, creation] = sign_token_operations(&mut cluster, 600_000);
    assert_eq!(submit_operation(&mut cluster, &creation), None);
    cluster.run_as_operator("paying", |client| async move {
        // The balance covers two payments. Only the first id is in the flushed range.
        let operations = [1, 253, 255].map(|id| {
            Operation { transfer_id: TransferId([id; _]), ..payment.operation.clone() }
                .sign(client.endpoint.get_network_id(), &derive_key("wallet", 0))
        });
        let call = SubmitOperations { operations: operations.to_vec() };
        let results = client.call_chain(SOURCE, Target::Leader, call).await.unwrap();
        let codes = Vec::from_iter(results.into_iter().map(|result| Some(result.err()?.code)));
        assert_eq!(codes, [None, None, Some(ErrorCode::InsufficientBalance)]);
    });
}

#[test]
fn a_page_of_senders_is_complete_among_more_candidates_than_one_read_takes() {
    let mut configuration = Configuration::new(3);
    configuration.simulation.has_hash_collisions = true;
    let mut cluster = Cluster::start(configuration);
    // An eighth of a wallet's operations share each id's hash, so about 17,000 are candidates.
    for start in (0..136_000_u128).step_by(1_000) {
        cluster.run_as_operator("transferring", move |client| async move {
            let (recipient, token) = (client.get_wallet(1), get_token(SOURCE));
            let (key, listed_id) = (derive_key("wallet", 0), u128::from_be_bytes([7; _]));
            // Each run's range of ids includes the listed one, and none that is submitted later.
            let sign = |index: u128| {
                let id =
                    if index.is_multiple_of(2) { listed_id + index } else { listed_id - index };
                let transfer_id = TransferId(u128::to_be_bytes(id));
                let action = Action::Transfer { recipient, token, amount: Amount(1) };
                Operation {
                    chain: SOURCE,
                    transfer_id,
                    valid_until_ms: u64::MAX,
                    action,
                    guard: None,
                }
                .sign(client.endpoint.get_network_id(), &key)
            };
            client.submit_operations((start + 1..=start + 1_000).map(sign).collect()).await;
        });
    }
    cluster.run_as_operator("listing", |client| async move {
        let sign = |wallet_index| sign_with_id(&client, wallet_index, 7, 1);
        client.submit_operations((0..3).map(sign).collect()).await;
        let call = ListSenders { transfer_id: TransferId([7; _]), after: None, max_count: 3 };
        let page = client.call_chain(SOURCE, Target::Leader, call).await.unwrap();
        let senders = BTreeSet::from_iter((0..3).map(|index| client.get_wallet(index)));
        assert!(page.items.iter().map(|item| item.0).eq(senders) && page.next.is_none());
    });
}
