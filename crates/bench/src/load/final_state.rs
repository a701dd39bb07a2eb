//! After the load: resends rejected rows, reads every balance, looks up unanswered withdrawals, and
//! audits each chain.
//!
//! A step that fails or times out leaves a gap in the history, which its check reports.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use buttonwood_audit::audit_with_known_registry;
use buttonwood_client::Client;
use buttonwood_client::messages::chain::{MAX_BATCH_WALLETS, MAX_REPLY_BALANCES};
use buttonwood_protocol::{ChainId, Height, TransferKind};
use futures::{StreamExt, stream};
use rayon::prelude::*;
use tokio::sync::{Semaphore, watch};
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;

use super::Load;
use crate::history::{Event, ObservedExit, Route};
use crate::progress::Progress;
use crate::trace::{AccountIndex, Trace, TransferIndex};

/// For one read of balances, for one stream's catch-up, and between two status look-ups.
const READ_TIMEOUT: Duration = Duration::from_secs(60);
/// For one chain, beyond the time that its transfers take.
const AUDIT_TIMEOUT: Duration = Duration::from_secs(60);
const AUDIT_TIMEOUT_PER_TRANSFER: Duration = Duration::from_micros(200);
/// For the next epoch of one chain's audit. The first also takes the chain's genesis.
const AUDIT_EPOCH_TIMEOUT: Duration = Duration::from_secs(180);
const MAX_CONCURRENT_CHAINS: usize = 128;
/// A chain runs two large reads of one client at a time, and eight in all.
const CONNECTION_COUNT: usize = 4;
const MAX_BATCHES_PER_CHAIN: usize = 2 * CONNECTION_COUNT;
/// For all chains. Their wallets stay within a gateway's `max_items_per_client`.
const MAX_CONCURRENT_BATCHES: usize = 64;
const MAX_CONCURRENT_LOOKUPS: usize = 256;
/// An overload leaves millions of rows without an answer, and an old status costs its chain a
/// millisecond. Beyond this many, the sources' exit streams show which rows have executed.
const MAX_LOOKUPS: usize = 5_000;

/// The order matters. The streams reach the heights of the balances, so every credit in a balance
/// is known. The look-ups follow the streams, so every exit of a streamed epoch is known.
/// `wait_for_shards` returns once every shard has stopped its streams.
pub async fn read_final_state(
    load: &Arc<Load>,
    honest_chains: &[ChainId],
    wait_for_shards: impl Future<Output = anyhow::Result<()>>,
    progress: &Progress,
) -> anyhow::Result<()> {
    let client = load.get_client();
    let (trace, shard) = (client.get_table().get_trace(), client.get_table().get_shard());
    let mut chains =
        Vec::from_iter(honest_chains.iter().copied().filter(|chain| shard.has_chain(*chain)));
    let has_honest_source = |index: &TransferIndex| {
        honest_chains.binary_search(&client.get_table().get_transfer(*index).source).is_ok()
    };
    progress.start_step("reading the balances");
    let mut rejected_rows = load.probe_targets.list_rejected_rows();
    rejected_rows.retain(has_honest_source);
    run_while_progressing(
        rejected_rows.into_iter().map(|index| client.withdraw(Route::Gateways, index)),
    )
    .await;

    let connections = Vec::from_iter((0..CONNECTION_COUNT).map(|it| client.open_connection(it)));
    let mut accounts_by_chain = vec![Vec::new(); trace.chain_count as usize];
    for (index, account) in (0..).zip(&trace.accounts).filter(|it| shard.has_chain(it.1.chain)) {
        accounts_by_chain[account.chain.0 as usize].push(index);
    }
    // A chain stores balances in this order, so consecutive wallets share a block.
    let wallets = client.get_table().get_wallets();
    accounts_by_chain.par_iter_mut().for_each(|accounts| {
        accounts.par_sort_by_cached_key(|account| wallets.get_address(*account));
    });
    let max_balance_counts = compute_max_balance_counts(trace);
    // The largest go first, so that none is left to run alone.
    chains.sort_by_key(|chain| Reverse(accounts_by_chain[chain.0 as usize].len()));
    let permits = Semaphore::new(MAX_CONCURRENT_BATCHES);
    stream::iter(&chains)
        .for_each_concurrent(MAX_CONCURRENT_CHAINS, |&chain| {
            let batches = split_accounts(&accounts_by_chain[chain.0 as usize], &max_balance_counts);
            read_balances(load, chain, batches, &connections, &permits)
        })
        .await;
    load.stop_streams().await;
    wait_for_shards.await?;

    let mut transfers = client.get_table().list_unanswered_transfers();
    transfers.retain(has_honest_source);
    progress.start_step(format_args!("looking up {} unanswered transfers", transfers.len()));
    if transfers.len() > MAX_LOOKUPS {
        transfers = record_streamed_exits(load, transfers).await;
    }
    run_while_progressing(transfers.into_iter().map(|index| client.get_status(index))).await;

    progress.start_step(format_args!("auditing {} chains", chains.len()));
    // If it fails, the first certificate that needs a later registry fetches that.
    _ = timeout(READ_TIMEOUT, client.get_unrecorded_client(ChainId(0)).get_network_info()).await;
    let audit_timeout = AUDIT_TIMEOUT + AUDIT_TIMEOUT_PER_TRANSFER * trace.transfers.len() as u32;
    stream::iter(chains.into_iter().zip(connections.iter().cycle()))
        .for_each_concurrent(MAX_CONCURRENT_CHAINS, |(chain, connection)| async move {
            let audit = run_audit(connection.clone(), chain, audit_timeout);
            let error = tokio::spawn(audit).await.expect("the audit does not panic").err();
            client.get_recorder().record_event(&Event::Audit { chain, error });
        })
        .await;
    Ok(())
}

/// Records the certified exits of `transfers`, which ascend. Returns those that still need a look-up:
/// all of a source whose stream has failed, and an even sample of the others.
async fn record_streamed_exits(
    load: &Arc<Load>,
    transfers: Vec<TransferIndex>,
) -> Vec<TransferIndex> {
    let mut lookups =
        Vec::from_iter(transfers.iter().copied().step_by(transfers.len().div_ceil(MAX_LOOKUPS)));
    let mut transfers_by_source = BTreeMap::<_, Vec<_>>::new();
    for index in transfers {
        let source = load.get_client().get_table().get_transfer(index).source;
        transfers_by_source.entry(source).or_default().push(index);
    }
    let mut results = stream::iter(transfers_by_source)
        .map(|(source, transfers)| {
            let load = load.clone();
            AbortOnDropHandle::new(tokio::spawn(async move {
                let result = record_source_exits(&load, source, &transfers).await;
                result.map_or(transfers, |()| Vec::new())
            }))
        })
        .buffer_unordered(MAX_CONCURRENT_CHAINS);
    while let Some(result) = results.next().await {
        lookups.extend(result.expect("the task does not panic"));
    }
    lookups
}

/// Returns `None` if a read fails.
async fn record_source_exits(
    load: &Load,
    source: ChainId,
    transfers: &[TransferIndex],
) -> Option<()> {
    let (client, table) =
        (load.get_client().get_unrecorded_client(source), load.get_client().get_table());
    let certificate = timeout(READ_TIMEOUT, client.get_certificate(source, None)).await;
    let last_height = certificate.ok()?.ok()?.header.height;
    let mut stream = client.subscribe_transfers(source, TransferKind::Exits, Height(1));
    let is_unanswered = |exit: &ObservedExit| matches!(exit, ObservedExit::Matched { transfer, .. } if transfers.binary_search(transfer).is_ok());
    loop {
        let epoch = timeout(READ_TIMEOUT, stream.receive_epoch()).await.ok()?.ok()?;
        let exits = epoch.transfers.iter().map(|exit| table.match_exit(exit));
        let (header, recorder) = (&epoch.certificate.header, load.get_recorder());
        recorder.record_event(&Event::ExitsStreamed {
            received_us: recorder.get_time_us(),
            header: header.into(),
            exits: exits.filter(is_unanswered).collect(),
        });
        if header.height >= last_height {
            return Some(());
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

async fn read_balances(
    load: &Arc<Load>,
    chain: ChainId,
    batches: Vec<&[AccountIndex]>,
    connections: &[Client],
    permits: &Semaphore,
) {
    let read_batch = |(index, accounts): (usize, &[AccountIndex])| {
        let connection = connections[(chain.0 as usize + index) % connections.len()].clone();
        let (load, accounts) = (load.clone(), accounts.to_vec());
        let read = async move {
            let read = load.get_client().get_final_balances(&connection, chain, &accounts);
            Some(timeout(READ_TIMEOUT, read).await.ok()?.ok()?.height)
        };
        async move {
            let _permit = permits.acquire().await;
            AbortOnDropHandle::new(tokio::spawn(read)).await.expect("the read does not panic")
        }
    };
    let reads = stream::iter(batches.into_iter().enumerate()).map(read_batch);
    let (mut reads, mut height) = (reads.buffer_unordered(MAX_BATCHES_PER_CHAIN), Height(0));
    while let Some(Some(read_height)) = reads.next().await {
        height = height.max(read_height);
    }
    drop(reads);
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
