//! A call's final results equal those of executing its operations in order, whatever repeats, false id
//! candidates and retriable errors it has.

use std::collections::BTreeMap;

use buttonwood_messages::chain::SubmitOperations;
use buttonwood_messages::{ApiError, ErrorCode};
use buttonwood_protocol::testing::{MemoryLedgerState, derive_key};
use buttonwood_protocol::{
    Action, Address, Amount, ClaimMode, Ledger, LedgerState, NetworkId, Operation,
    OperationInclusion, OperationReceipt, Output, OutputTerms, Quota, SignedOperation, TokenId,
    TokenOperation, TransferId, WalletState,
};
use buttonwood_simulation::{Client, Configuration, Target, get_token};
use rand::rngs::Xoshiro256PlusPlus as Random;
use rand::{RngExt, SeedableRng};

use super::start_cluster;
use crate::support::*;

/// These have no balance in the genesis, except the token authority at index 0.
const WALLET_INDEXES: [u32; 7] = [0, 10, 11, 12, 13, 14, 15];
const CALL_COUNT: usize = 25;

/// Executes one operation at a time.
struct SequentialChain {
    ledger: Ledger<MemoryLedgerState>,
    /// The first operation of each transfer id, and its result.
    results: BTreeMap<(Address, TransferId), (Action, Result<(), ErrorCode>)>,
}

/// What the calls of all seeds have had.
#[derive(Debug, Default)]
struct Coverage {
    repeat_count: usize,
    refusal_count: usize,
    retriable_count: usize,
    /// Of the operations that were decided after a retriable error of their call.
    independent_count: usize,
}

fn get_wallet(index: u32) -> Address {
    derive_key("wallet", index).get_public_key().into()
}

impl SequentialChain {
    fn new() -> Self {
        let (token_authority, mut state) = (get_wallet(0), MemoryLedgerState::default());
        state.set_balance(token_authority, get_token(SOURCE), Amount(1 << 40));
        Self { ledger: Ledger { chain: SOURCE, token_authority, state }, results: BTreeMap::new() }
    }

    /// Returns the result, and whether the transfer id is new.
    fn execute_operation(&mut self, signed: &SignedOperation) -> (Result<(), ErrorCode>, bool) {
        let (sender, operation) = (signed.compute_sender(), &signed.operation);
        if let Some((action, result)) = self.results.get(&(sender, operation.transfer_id)) {
            let is_same = *action == operation.action;
            return (result.and(is_same.then_some(()).ok_or(ErrorCode::TransferIdConflict)), false);
        }
        let result = self.ledger.apply_operation(sender, operation, 0);
        let result = result.map_err(|error| ApiError::from(error).code);
        self.results.insert((sender, operation.transfer_id), (operation.action.clone(), result));
        (result, true)
    }

    /// Draws a new operation, a repeat of one of `earlier`, or another action under the id of one.
    fn draw_operation(
        &self,
        random: &mut Random,
        network: NetworkId,
        earlier: &[SignedOperation],
    ) -> SignedOperation {
        let mut draw_index = || WALLET_INDEXES[random.random_range(0..WALLET_INDEXES.len())];
        let (mut sender_index, wallet) = (draw_index(), get_wallet(draw_index()));
        let (amount, index) = (Amount(random.random_range(1..=3)), random.random_range(1..=2));
        let token =
            TokenId { issuer: SOURCE, index: if random.random_bool(0.8) { 0 } else { index } };
        let issue = |operation| Action::Issue { recipient: wallet, operation };
        let action = match random.random_range(0..20) {
            0..8 => Action::Transfer { recipient: wallet, token, amount },
            8..13 => {
                let (claim_mode, reference, terms) = (ClaimMode::Manual, None, OutputTerms::Final);
                let (destination, recipient) = (DESTINATION, wallet);
                let output =
                    Output { destination, recipient, token, amount, claim_mode, reference, terms };
                Action::Withdraw { outputs: vec![output] }
            }
            13..16 => {
                Action::SetWallet { wallet, state: WalletState::ALL[random.random_range(0..3)] }
            }
            16 => Action::RequireOpenWallets { is_required: random.random_bool(0.4) },
            17 => Action::SetTokenAuthority { authority: wallet },
            18 => issue(TokenOperation::Create { index, amount, cap: Amount(12) }),
            _ => issue(TokenOperation::Mint { index, amount }),
        };
        let find_index = |address| WALLET_INDEXES.into_iter().find(|it| get_wallet(*it) == address);
        let is_payment = matches!(action, Action::Transfer { .. } | Action::Withdraw { .. });
        if random.random_bool(if is_payment { 0.3 } else { 0.8 }) {
            let authority_index = find_index(self.ledger.token_authority).unwrap();
            sender_index = if is_payment { 0 } else { authority_index };
        }
        let mut transfer_id = TransferId(random.random());
        if !earlier.is_empty() && random.random_bool(0.2) {
            let repeat = &earlier[random.random_range(0..earlier.len())];
            if random.random_bool(0.8) {
                return repeat.clone();
            }
            transfer_id = repeat.operation.transfer_id;
            sender_index = find_index(repeat.compute_sender()).unwrap();
        }
        Operation { chain: SOURCE, transfer_id, valid_until_ms: u64::MAX, action, guard: None }
            .sign(network, &derive_key("wallet", sender_index))
    }
}

/// Sends the operations with a retriable error again in order, until each has a final result. Requires that
/// each attempt executes those with `is_new` in order.
async fn submit_in_order(
    client: &Client,
    (operations, is_new): (&[SignedOperation], &[bool]),
    coverage: &mut Coverage,
) -> Vec<Result<(), ErrorCode>> {
    let mut results = vec![Err(ErrorCode::Unavailable); operations.len()];
    let mut indexes = Vec::from_iter(0..operations.len());
    while !indexes.is_empty() {
        let call = SubmitOperations {
            operations: indexes.iter().map(|it| operations[*it].clone()).collect(),
        };
        let attempt = client.call_chain(SOURCE, Target::Leader, call).await.unwrap();
        let executed = indexes.iter().zip(&attempt).filter(|(index, _)| is_new[**index]);
        let receipts = executed.flat_map(|(_, result)| result);
        let ledger_locations = receipts.clone().filter_map(|receipt| match receipt.inclusion {
            OperationInclusion::Ledger { index, .. } => {
                Some((receipt.certificate.header.height, index))
            }
            OperationInclusion::Exits { .. } => None,
        });
        assert!(ledger_locations.is_sorted());
        assert!(receipts.flat_map(OperationReceipt::get_exits).map(|it| it.position).is_sorted());
        for (index, result) in std::mem::take(&mut indexes).into_iter().zip(attempt) {
            results[index] = result.map(drop).map_err(|error| error.code);
            if results[index].is_err_and(ErrorCode::is_retriable) {
                indexes.push(index);
            } else {
                coverage.independent_count += usize::from(is_new[index] && !indexes.is_empty());
            }
        }
        coverage.retriable_count += indexes.len();
        tokio::time::sleep(SECOND / 2).await;
    }
    results
}

#[test]
fn final_results_of_a_call_equal_those_of_executing_its_operations_in_order() {
    let mut coverage = Coverage::default();
    for seed in 0..6 {
        let mut configuration = Configuration::new(seed);
        if seed % 2 == 0 {
            configuration.quota = Quota { exits_per_second: 2, burst_seconds: 1 };
        }
        let mut cluster = start_cluster(configuration);
        let (mut chain, mut random) = (SequentialChain::new(), Random::seed_from_u64(seed));
        let network =
            cluster.run_as_operator("reading", |client| async move { client.get_network_id() });
        let mut operations = Vec::new();
        for call_index in 0..CALL_COUNT {
            let (start, mut expected, mut is_new) = (operations.len(), Vec::new(), Vec::new());
            for _ in 0..random.random_range(2..=40) {
                let signed = chain.draw_operation(&mut random, network, &operations);
                let (result, has_new_id) = chain.execute_operation(&signed);
                coverage.repeat_count += usize::from(!has_new_id);
                coverage.refusal_count += usize::from(result.is_err());
                operations.push(signed);
                expected.push(result);
                is_new.push(has_new_id);
            }
            let (call, results);
            call = operations[start..].to_vec();
            (results, coverage) = cluster.run_as_operator("submitting", move |client| async move {
                (submit_in_order(&client, (&call, &is_new), &mut coverage).await, coverage)
            });
            assert_eq!(results, expected, "seed {seed}, call {call_index}");
        }
    }
    let Coverage { repeat_count, refusal_count, retriable_count, independent_count } = coverage;
    let counts = [repeat_count, refusal_count, retriable_count, independent_count];
    assert!(counts.iter().all(|count| *count > 0), "{coverage:?}");
}
