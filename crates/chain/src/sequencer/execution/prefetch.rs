//! Brings what a task's jobs will read into memory and into the processor's cache. It decides nothing.

use std::collections::VecDeque;
use std::time::Duration;

use buttonwood_protocol::{Address, TokenId};
use buttonwood_runtime::map_computations;

use super::AppliedView;
use super::operations::iterate_debited_keys;
use crate::sequencer::job::{CheckedOperation, Job, VerifiedJob};
use crate::state::{BalanceCache, DraftLedger};

/// The time for one look-up that misses the block cache.
const LOOKUP_COST: Duration = Duration::from_micros(10);
/// The credits of a group are looked up by one thread. Fewer gain nothing from a prefetch.
const GROUP_CREDITS: usize = 256;

type BalanceKey = (Address, TokenId);

enum Group<'a> {
    Operations(&'a mut [CheckedOperation]),
    Credits(&'a [BalanceKey]),
}

fn iterate_credited_keys(job: &VerifiedJob) -> impl ExactSizeIterator<Item = BalanceKey> {
    let exits = match job {
        Job::Claims(job) => &job.bundle.exits[..],
        Job::Operations(_) => &[],
    };
    exits.iter().map(|exit| (exit.payment.recipient, exit.payment.token))
}

/// Looks up each operation's transfer id, and the balances that the cache lacks, on several cores.
pub fn prefetch_rows(jobs: &mut [VerifiedJob], view: &AppliedView, ledger: &mut DraftLedger) {
    let credit_count: usize = jobs.iter().map(|job| iterate_credited_keys(job).len()).sum();
    let mut credited_keys = Vec::new();
    if credit_count >= GROUP_CREDITS && !ledger.cache.is_complete() {
        let keys = jobs.iter().flat_map(iterate_credited_keys);
        credited_keys.extend(keys.filter(|key| !ledger.cache.is_loaded(*key)));
    }
    let mut lookup_count = credited_keys.len();
    let operations = jobs.iter_mut().filter_map(|job| match job {
        Job::Operations(job) => Some(job.operations.as_mut_slice()),
        Job::Claims(_) => None,
    });
    let operations = operations.inspect(|group| lookup_count += group.len()).map(Group::Operations);
    let groups =
        operations.chain(credited_keys.chunks(GROUP_CREDITS).map(Group::Credits)).collect();
    let rows = map_computations(LOOKUP_COST * lookup_count as u32, groups, |group| match group {
        Group::Operations(operations) => {
            for operation in operations.iter_mut().flatten() {
                operation.applied_match = view.find_operation(operation);
            }
            ledger.cache.read_missing(&view.store, iterate_debited_keys(operations))
        }
        Group::Credits(keys) => ledger.cache.read_missing(&view.store, keys.iter().copied()),
    });
    ledger.cache.set_prefetched(rows.into_iter().flatten().collect());
}

/// Covers `job`, and returns how many of `later_jobs` it covers too. Most bundles are too small for
/// their cache misses to overlap.
pub fn warm_credited_balances(
    job: &VerifiedJob,
    later_jobs: &VecDeque<VerifiedJob>,
    cache: &BalanceCache,
) -> usize {
    let mut key_count = iterate_credited_keys(job).len();
    let covered = later_jobs.iter().take_while(|job| {
        key_count += iterate_credited_keys(job).len().max(1);
        key_count <= GROUP_CREDITS
    });
    let covered_count = covered.count();
    let jobs = [job].into_iter().chain(later_jobs.range(..covered_count));
    cache.warm_entries(jobs.flat_map(iterate_credited_keys));
    covered_count
}
