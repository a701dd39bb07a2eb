//! After the load: resends rejected rows, reads every balance, looks up unanswered withdrawals, and
//! audits each chain.
//!
//! A step that fails or times out leaves a gap in the history, which its check reports.

use std::cmp::Reverse;
use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use buttonwood_audit::audit_with_known_registry;
use buttonwood_client::Client;
use buttonwood_client::messages::chain::{MAX_BATCH_WALLETS, MAX_REPLY_BALANCES};
use buttonwood_protocol::{ChainId, Height, TransferKind};
use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::watch;
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;

use super::Load;
use crate::history::{Event, ObservedExit, Route};
use crate::trace::{AccountIndex, Trace, TransferIndex};

/// For one read of balances, for one stream's catch-up, and between two status look-ups.
const READ_TIMEOUT: Duration = Duration::from_secs(60);
/// For one chain, beyond the time that its transfers take.
const AUDIT_TIMEOUT: Duration = Duration::from_secs(60);
const AUDIT_TIMEOUT_PER_TRANSFER: Duration = Duration::from_micros(200);
/// For the next epoch of one chain's audit. The first also takes the chain's genesis.
const AUDIT_EPOCH_TIMEOUT: Duration = Duration::from_secs(180);
const MAX_CONCURRENT_CHAINS: usize = 32;
const MAX_CONCURRENT_LOOKUPS: usize = 256;
/// An overload leaves millions of rows that no chain has executed. Reading all exits is then faster.
const MAX_UNFILTERED_LOOKUPS: usize = 100_000;

/// The order matters. The streams reach the heights of the balances, so every credit in a balance
/// is known. The look-ups follow the streams, so every exit of a streamed epoch is known.
/// `wait_for_shards` returns once every shard has stopped its streams.
pub async fn read_final_state(
    load: &Arc<Load>,
    honest_chains: &[ChainId],
    wait_for_shards: impl Future<Output = anyhow::Result<()>>,
) -> anyhow::Result<()> {
    let client = load.get_client();
    let (trace, shard) = (client.get_table().get_trace(), client.get_table().get_shard());
    let mut chains =
        Vec::from_iter(honest_chains.iter().copied().filter(|chain| shard.has_chain(*chain)));
    let has_honest_source = |index: &TransferIndex| {
        honest_chains.binary_search(&client.get_table().get_transfer(*index).source).is_ok()
    };
    let mut rejected_rows = load.probe_targets.list_rejected_rows();
    rejected_rows.retain(has_honest_source);
    run_while_progressing(
        rejected_rows.into_iter().map(|index| client.withdraw(Route::Gateways, index)),
    )
    .await;

    let mut accounts_by_chain = vec![Vec::new(); trace.chain_count as usize];
    for (index, account) in (0..).zip(&trace.accounts) {
        accounts_by_chain[account.chain.0 as usize].push(index);
    }
    let max_balance_counts = compute_max_balance_counts(trace);
    // The largest go first, so that none is left to run alone.
    chains.sort_by_key(|chain| Reverse(accounts_by_chain[chain.0 as usize].len()));
    let read_chain = |chain: &ChainId| {
        let batches = split_accounts(&accounts_by_chain[chain.0 as usize], &max_balance_counts);
        let batches = batches.into_iter().map(<[_]>::to_vec).collect();
        AbortOnDropHandle::new(tokio::spawn(read_balances(load.clone(), *chain, batches)))
    };
    let reads = stream::iter(&chains).map(read_chain).buffer_unordered(MAX_CONCURRENT_CHAINS);
    reads.try_collect::<()>().await?;
    load.stop_streams().await;
    wait_for_shards.await?;

    let mut transfers = client.get_table().list_unanswered_transfers();
    transfers.retain(has_honest_source);
    if transfers.len() > MAX_UNFILTERED_LOOKUPS {
        let lists = stream::iter(honest_chains).map(|chain| list_executed_rows(load, *chain));
        let lists = lists.buffer_unordered(MAX_CONCURRENT_CHAINS).collect::<Vec<_>>().await;
        if let Some(lists) = lists.into_iter().collect::<Option<Vec<_>>>() {
            let executed = HashSet::<TransferIndex>::from_iter(lists.into_iter().flatten());
            transfers.retain(|index| executed.contains(index));
        }
    }
    run_while_progressing(transfers.into_iter().map(|index| client.get_status(index))).await;

    // If it fails, the first certificate that needs a later registry fetches that.
    _ = timeout(READ_TIMEOUT, client.get_unrecorded_client(ChainId(0)).get_network_info()).await;
    let audit_timeout = AUDIT_TIMEOUT + AUDIT_TIMEOUT_PER_TRANSFER * trace.transfers.len() as u32;
    stream::iter(&chains)
        .for_each_concurrent(MAX_CONCURRENT_CHAINS, |&chain| async move {
            let sdk_client = client.get_unrecorded_client(chain).clone();
            let audit = run_audit(sdk_client, chain, audit_timeout);
            let error = tokio::spawn(audit).await.expect("the audit does not panic").err();
            client.get_recorder().record_event(&Event::Audit { chain, error });
        })
        .await;
    Ok(())
}

/// Lists the rows that have a certified exit on `chain`. Returns `None` if a read fails.
async fn list_executed_rows(load: &Load, chain: ChainId) -> Option<Vec<TransferIndex>> {
    let (client, table) =
        (load.get_client().get_unrecorded_client(chain), load.get_client().get_table());
    let last_height = client.get_certificate(chain, None).await.ok()?.header.height;
    let mut stream = client.subscribe_transfers(chain, TransferKind::Exits, Height(1));
    let mut rows = Vec::new();
    loop {
        let epoch = timeout(READ_TIMEOUT, stream.receive_epoch()).await.ok()?.ok()?;
        for exit in epoch.transfers.iter() {
            if let ObservedExit::Matched { transfer, .. } = table.match_exit(exit) {
                rows.push(transfer);
            }
        }
        if epoch.certificate.header.height >= last_height {
            return Some(rows);
        }
    }
}

async fn run_audit(client: Client, chain: ChainId, audit_timeout: Duration) -> Result<(), String> {
    let (errors, last_error) = watch::channel(None);
    let client = client.with_observer(move |attempt| {
        errors.send_replace(Some(attempt.error.to_string()));
    });
    let (heights, mut audited_height) = watch::channel(Height(0));
    let audit = audit_with_known_registry(&client, chain, |_, statistics| {
        heights.send_replace(statistics.height);
    });
    let stall =
        async { while timeout(AUDIT_EPOCH_TIMEOUT, audited_height.changed()).await.is_ok() {} };
    tokio::select! {
        result = audit => result.map(drop).map_err(|error| error.to_string()),
        result = timeout(audit_timeout, stall) => Err(format!(
            "the audit {} at height {}; last error: {:?}",
            match result {
                Ok(()) => format!("stalled for {AUDIT_EPOCH_TIMEOUT:?}"),
                Err(_) => format!("timed out after {audit_timeout:?}"),
            },
            *heights.borrow(),
            *last_error.borrow()
        )),
    }
}

/// A fixed timeout would leave the rows of a large backlog unknown, and so cause false violations.
async fn run_while_progressing(calls: impl Iterator<Item = impl Future>) {
    let mut results = stream::iter(calls).buffer_unordered(MAX_CONCURRENT_LOOKUPS);
    while let Ok(Some(_)) = timeout(READ_TIMEOUT, results.next()).await {}
}

/// Returns, by account, how many tokens it can hold at most. Faults add only the filler token.
fn compute_max_balance_counts(trace: &Trace) -> Vec<usize> {
    let (token_count, mut counts) = (trace.list_tokens().len(), vec![1; trace.accounts.len()]);
    let funded = trace.allocations.iter().map(|allocation| allocation.account);
    for account in funded.chain(trace.transfers.iter().map(|row| row.recipient)) {
        counts[account as usize] = token_count.min(counts[account as usize] + 1);
    }
    counts
}

/// Splits `accounts` into batches whose request and reply are within the API's limits.
fn split_accounts<'a>(
    accounts: &'a [AccountIndex],
    max_balance_counts: &[usize],
) -> Vec<&'a [AccountIndex]> {
    let (mut batches, mut start, mut balance_count) = (Vec::new(), 0, 0);
    for (index, account) in accounts.iter().enumerate() {
        let count = max_balance_counts[*account as usize];
        let is_full =
            index - start == MAX_BATCH_WALLETS || balance_count + count > MAX_REPLY_BALANCES;
        if is_full && index > start {
            batches.push(&accounts[start..index]);
            (start, balance_count) = (index, 0);
        }
        balance_count += count;
    }
    batches.extend(Some(&accounts[start..]).filter(|last| !last.is_empty()));
    batches
}

async fn read_balances(load: Arc<Load>, chain: ChainId, batches: Vec<Vec<AccountIndex>>) {
    let mut height = Height(0);
    for accounts in batches {
        let read = load.get_client().get_balances(Route::Gateways, chain, &accounts, true);
        let Ok(Ok(balances)) = timeout(READ_TIMEOUT, read).await else { break };
        height = height.max(balances.height);
    }
    let _ = timeout(READ_TIMEOUT, load.wait_until_streamed(chain, height)).await;
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn batches_cover_every_account_within_the_limits_of_wallets_and_balances() {
        let accounts = Vec::from_iter(0..25_000);
        for (balances_per_wallet, batch_size) in [(1, 10_000), (100, 2_000)] {
            let batches = split_accounts(&accounts, &vec![balances_per_wallet; accounts.len()]);
            assert_eq!(batches, Vec::from_iter(accounts.chunks(batch_size)));
        }
    }
}
