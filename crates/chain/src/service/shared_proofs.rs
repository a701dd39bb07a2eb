//! Answers each part of a call with one multiproof for its withdrawals in each epoch.

use std::sync::Arc;
use std::time::Duration;

use buttonwood_messages::ApiError;
use buttonwood_messages::packed::{PackedResults, ReceiptGroup};
use buttonwood_protocol::{Certificate, encode};

use super::Call;
use super::submissions::build_operation_receipt;
use crate::sequencer::SubmittedContent;
use crate::state::Epoch;
use crate::state::tables::ItemLocation;

const GROUPED_EXIT_COST: Duration = Duration::from_nanos(300);

/// An operation's index in the call, which is below `MAX_CALL_OPERATIONS`, and in its epoch.
type LocatedOperation = (usize, u32, SubmittedContent);

/// What one epoch adds to the results.
#[derive(Default)]
struct EpochResults {
    /// The index of a part, and its encoded group.
    groups: Vec<(usize, Vec<u8>)>,
    /// By index in the call.
    conflicts: Vec<(usize, ApiError)>,
}

/// Returns the part of the operation at `index` of the call, and the index at which that part starts.
fn find_part(part_ends: &[usize], index: usize) -> (usize, usize) {
    let part = part_ends.partition_point(|end| *end <= index);
    (part, part.checked_sub(1).map_or(0, |previous| part_ends[previous]))
}

/// `operations` ascend by their index in the call.
fn prove_operations(
    epoch: &Epoch,
    certificate: Arc<Certificate>,
    mut operations: &[LocatedOperation],
    part_ends: &[usize],
) -> EpochResults {
    let mut results = EpochResults::default();
    while let Some(first) = operations.first() {
        let (part, start) = find_part(part_ends, first.0);
        let count = operations.partition_point(|operation| operation.0 < part_ends[part]);
        let (mut shared, mut inclusions, mut last_shared_index) =
            (Vec::with_capacity(count), Vec::new(), None);
        for &(call_index, index, content) in operations.split_off(..count).expect("they exist") {
            let part_index = (call_index - start) as u16;
            // A multiproof has each leaf once, and only a repeat can be out of order.
            let is_shareable = Some(index) > last_shared_index
                && epoch.get_content_hash(index) == content.1.content_hash;
            if let (true, &[exit_index]) = (is_shareable, epoch.get_exit_indexes(index)) {
                shared.push((exit_index, part_index));
                last_shared_index = Some(index);
                continue;
            }
            match build_operation_receipt(epoch, certificate.clone(), index, content) {
                Ok(receipt) => inclusions.push((part_index, receipt.inclusion)),
                Err(error) => results.conflicts.push((call_index, error)),
            }
        }
        if shared.is_empty() && inclusions.is_empty() {
            continue;
        }
        shared.sort_unstable();
        let (executed, exit_indexes) =
            (&epoch.executed, Vec::from_iter(shared.iter().map(|it| u64::from(it.0))));
        let group = ReceiptGroup {
            certificate: certificate.clone(),
            shared_indexes: shared.iter().map(|it| it.1).collect(),
            exits: shared.iter().map(|it| executed.exits[it.0 as usize]).collect(),
            proof: match shared.is_empty() {
                true => Vec::new(),
                false => executed.exit_log.prove(&exit_indexes).expect("the exits exist"),
            },
            inclusions,
        };
        results.groups.push((part, encode(&group)));
    }
    results
}

fn collect_results(
    epochs: Vec<EpochResults>,
    mut errors: Vec<(usize, ApiError)>,
    part_ends: &[usize],
) -> Vec<PackedResults> {
    let mut parts = vec![PackedResults::default(); part_ends.len()];
    for EpochResults { groups, conflicts } in epochs {
        errors.extend(conflicts);
        for (part, encoded) in groups {
            match &mut parts[part].receipts {
                receipts if receipts.is_empty() => *receipts = encoded,
                receipts => receipts.extend(encoded),
            }
        }
    }
    errors.sort_by_key(|(index, _)| *index);
    for (index, error) in errors {
        let (part, start) = find_part(part_ends, index);
        parts[part].add_failure((index - start) as u16, error);
    }
    parts
}

impl Call<'_> {
    /// `part_ends` has the index in `decisions` at which each part ends.
    pub(super) async fn build_shared_proofs(
        &self,
        decisions: Vec<Result<(ItemLocation, SubmittedContent), ApiError>>,
        part_ends: Vec<usize>,
    ) -> Result<Vec<PackedResults>, ApiError> {
        let ends = part_ends.clone();
        let prove = move |epoch: &Epoch, certificate, operations: Vec<_>| {
            prove_operations(epoch, certificate, &operations, &ends)
        };
        let (errors, epochs) = self.map_epochs(decisions, GROUPED_EXIT_COST, prove).await?;
        Ok(collect_results(epochs, errors, &part_ends))
    }
}

#[cfg(test)]
mod tests {
    use buttonwood_messages::packed::OperationResult;
    use buttonwood_protocol::{Address, OperationHashes, TransferId};

    use super::*;
    use crate::state::testing::TestChain;

    const OPERATION_COUNT: usize = 58;

    /// Returns the reply to a call with every kind of operation, a repeat and a conflict, and the
    /// results that it stands for.
    fn build_reply(part_ends: &[usize]) -> (Vec<PackedResults>, Vec<OperationResult>) {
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
        let expected = Vec::from_iter(items.iter().map(|&(_, index, content)| {
            build_operation_receipt(&*epoch, certificate.clone(), index, content)
        }));
        let results = prove_operations(&epoch, certificate, &items, part_ends);
        (collect_results(vec![results], Vec::new(), part_ends), expected)
    }

    #[test]
    fn shared_proofs_decode_to_each_operations_own_result() {
        for part_ends in
            [&[OPERATION_COUNT][..], &[0, 8, 9, 9, 30, OPERATION_COUNT, OPERATION_COUNT]]
        {
            let ((parts, expected), mut results) = (build_reply(part_ends), Vec::new());
            for (part, end) in parts.into_iter().zip(part_ends) {
                results.extend(part.into_results(end - results.len()).unwrap());
            }
            assert_eq!(results, expected);
        }
    }

    #[test]
    fn malformed_shared_proofs_decode_to_no_results() {
        let changes: [fn(&mut ReceiptGroup); 8] = [
            |group| group.proof.push([0; 32]),
            |group| group.exits.swap(0, 1),
            |group| group.exits[0].position.0 = 0,
            |group| group.shared_indexes[0] = u16::MAX,
            |group| group.shared_indexes[0] = group.inclusions[0].0,
            |group| group.shared_indexes.truncate(1),
            |group| group.inclusions.truncate(1),
            |group| group.inclusions.push(group.inclusions[0].clone()),
        ];
        let results = build_reply(&[OPERATION_COUNT]).0.remove(0);
        let group =
            ReceiptGroup::decode_groups(&results.receipts, OPERATION_COUNT).unwrap().remove(0);
        assert_eq!(group.exits.len(), 13);
        for change in changes {
            let mut changed = group.clone();
            change(&mut changed);
            let results = PackedResults { receipts: encode(&changed), ..results.clone() };
            assert_eq!(results.into_results(OPERATION_COUNT), None);
        }
    }
}
