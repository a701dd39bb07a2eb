//! Answers a large batch of operations with one multiproof for the withdrawals of each epoch.

use std::sync::Arc;
use std::time::Duration;

use buttonwood_messages::ApiError;
use buttonwood_messages::shared_proofs::{ExitGroup, SharedProofResults};
use buttonwood_protocol::Certificate;

use super::Call;
use super::submissions::build_operation_receipt;
use crate::sequencer::SubmittedContent;
use crate::state::Epoch;
use crate::state::tables::ItemLocation;

const GROUPED_EXIT_COST: Duration = Duration::from_nanos(700);

/// `operations` has each one's index in the call, which is below `MAX_CALL_OPERATIONS`, and in `epoch`.
fn prove_operations(
    epoch: &Epoch,
    certificate: Arc<Certificate>,
    operations: Vec<(usize, u32, SubmittedContent)>,
) -> SharedProofResults {
    let (mut results, mut grouped) = (SharedProofResults::default(), Vec::new());
    let mut last_grouped_index = None;
    for (operation_index, index, content) in operations {
        // A multiproof has each leaf once, and only a repeat can be out of order.
        let is_groupable = Some(index) > last_grouped_index
            && epoch.get_content_hash(index) == content.1.content_hash;
        if let (true, &[exit_index]) = (is_groupable, epoch.get_exit_indexes(index)) {
            grouped.push((u64::from(exit_index), operation_index as u16));
            last_grouped_index = Some(index);
        } else {
            let receipt = build_operation_receipt(epoch, certificate.clone(), index, content);
            results.add_result(operation_index as u16, receipt);
        }
    }
    grouped.sort_unstable();
    let (exit_indexes, operation_indexes): (Vec<_>, Vec<_>) = grouped.into_iter().unzip();
    if !exit_indexes.is_empty() {
        let executed = &epoch.executed;
        let exits = exit_indexes.iter().map(|index| executed.exits[*index as usize]).collect();
        let proof = executed.exit_log.prove(&exit_indexes).expect("the exits exist");
        results.groups.push(ExitGroup { certificate, operation_indexes, exits, proof });
    }
    results
}

impl Call<'_> {
    pub(super) async fn build_shared_proofs(
        &self,
        decisions: Vec<Result<(ItemLocation, SubmittedContent), ApiError>>,
    ) -> Result<SharedProofResults, ApiError> {
        let (errors, parts) =
            self.map_epochs(decisions, GROUPED_EXIT_COST, prove_operations).await?;
        let mut results = SharedProofResults::default();
        for SharedProofResults { groups, other_indexes, other_results } in parts {
            results.groups.extend(groups);
            results.other_indexes.extend(other_indexes);
            results.other_results.extend(other_results);
        }
        errors.into_iter().for_each(|(index, error)| results.add_result(index as u16, Err(error)));
        Ok(results)
    }
}

#[cfg(test)]
mod tests {
    use buttonwood_messages::chain::{ChainReply, MAX_CALL_OPERATIONS};
    use buttonwood_protocol::{Address, OperationHashes, TransferId, decode, encode};

    use super::*;
    use crate::state::testing::TestChain;

    /// Returns the reply to a call with every kind of operation, a repeat and a conflict, and the
    /// results that it stands for.
    fn build_reply() -> (SharedProofResults, ChainReply) {
        let mut chain = TestChain::new();
        let epoch = chain.apply_epoch(20);
        chain.apply_epoch(0);
        let certificate = Arc::new(chain.certificates[0].clone());
        let build_item = |(operation_index, index): (usize, u32)| {
            let mut content_hash = epoch.get_content_hash(index);
            content_hash[0] ^= u8::from(index == 12);
            let hashes = OperationHashes { sender: Address([1; 20]), content_hash };
            (operation_index, index, (TransferId([2; 16]), hashes))
        };
        let items = Vec::from_iter((4..60).chain([56, 8]).enumerate().map(build_item));
        let expected = items.iter().map(|&(_, index, content)| {
            build_operation_receipt(&*epoch, certificate.clone(), index, content)
        });
        let expected = ChainReply::SubmitOperations(expected.collect());
        (prove_operations(&epoch, certificate, items), expected)
    }

    fn transmit_reply(shared: SharedProofResults) -> Vec<u8> {
        encode(&decode::<ChainReply>(&encode(&ChainReply::SharedProofs(shared))).unwrap())
    }

    #[test]
    fn shared_proofs_decode_to_each_operations_own_result() {
        let (shared, expected) = build_reply();
        assert_eq!(shared.groups[0].exits.len(), 13);
        let list_results = |bytes: &[u8]| match decode(bytes).unwrap() {
            ChainReply::SubmitOperations(results) => results,
            reply => panic!("{reply:?}"),
        };
        assert_eq!(list_results(&transmit_reply(shared)), list_results(&encode(&expected)));
    }

    #[test]
    fn malformed_shared_proofs_decode_to_no_results() {
        let changes: [fn(&mut SharedProofResults); 7] = [
            |shared| shared.groups[0].proof.push([0; 32]),
            |shared| shared.groups[0].exits.swap(0, 1),
            |shared| shared.groups[0].exits[0].position.0 = 0,
            |shared| shared.groups[0].operation_indexes[0] = u16::MAX,
            |shared| shared.groups[0].operation_indexes[0] = shared.other_indexes[0],
            |shared| shared.other_indexes.truncate(1),
            |shared| {
                for index in 58..=MAX_CALL_OPERATIONS as u16 {
                    shared.add_result(index, shared.other_results[0].clone());
                }
            },
        ];
        let (shared, _) = build_reply();
        for change in changes {
            let mut changed = shared.clone();
            change(&mut changed);
            assert_eq!(transmit_reply(changed), encode(&ChainReply::SubmitOperations(Vec::new())));
        }
    }
}
