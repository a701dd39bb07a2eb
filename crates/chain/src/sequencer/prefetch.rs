//! Reads from the store's tables, on several cores, what filling the draft would read one by one.

use std::collections::VecDeque;
use std::time::Duration;

use buttonwood_runtime::map_computations;
use buttonwood_storage::{Store, StoreSnapshot};

use super::job::{Job, OperationJob, VerifiedJob};
use crate::state::BalanceCache;
use crate::state::tables::OPERATIONS;

/// The time for one look-up that misses the block cache.
const LOOKUP_COST: Duration = Duration::from_micros(10);

/// Sets `absent_from` if `flushed` holds none of the job's transfer ids.
pub fn look_up_transfer_ids(job: &mut OperationJob, flushed: &StoreSnapshot) {
    let has_repeat = job.operations.as_slice().iter().flatten().any(|queued| {
        OPERATIONS.is_in_snapshot(flushed, &(queued.sender, queued.signed.operation.transfer_id))
    });
    job.absent_from = (!has_repeat).then(|| flushed.clone());
}

/// For about the first `max_operation_count` operations, repeats each look-up of transfer ids that
/// a flush has outdated, and reads the balances that withdrawals debit and `balances` lacks. Claims
/// are left out, because their source's budget may defer them many times.
pub fn prefetch_operations(
    jobs: &mut VecDeque<VerifiedJob>,
    max_operation_count: usize,
    store: &Store,
    balances: &mut BalanceCache,
) {
    let is_outdated =
        |job: &OperationJob| job.absent_from.as_ref().is_some_and(|it| !store.is_last_flush(it));
    let (mut selected, mut operation_count) = (Vec::new(), 0);
    for job in jobs {
        if let Job::Operations(job) = job
            && operation_count < max_operation_count
            && (is_outdated(job) || !balances.is_complete())
        {
            operation_count += job.operations.len();
            selected.push(job);
        }
    }
    let rows = map_computations(LOOKUP_COST * operation_count as u32, selected, |job| {
        if is_outdated(job) {
            look_up_transfer_ids(job, &store.get_flushed_snapshot());
        }
        let keys = job.operations.as_slice().iter().flatten().flat_map(|queued| {
            queued.signed.operation.get_outputs().iter().map(|output| (queued.sender, output.token))
        });
        balances.read_missing(store, keys)
    });
    balances.set_prefetched(rows.into_iter().flatten().collect());
}
