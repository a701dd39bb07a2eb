//! Manual exits of `filler_token` between reserved wallets, for the actions that need claims.

use anyhow::{Context, ensure};
use buttonwood_protocol::{ChainId, ClaimBundle};
use tokio::task::JoinSet;
use tokio::time::{Duration, timeout};

use super::Injection;
use crate::history::Route;
use crate::trace::{AccountIndex, NEVER_MS, Trace, Transfer};

/// At a fixed cadence, only this many complete in 10 s.
pub(super) const MAX_CONCURRENT_CALLS: usize = 16_384;
const CALL_TIMEOUT: Duration = Duration::from_secs(300);

pub(super) fn find_reserved_account(trace: &Trace, chain: ChainId) -> Option<AccountIndex> {
    trace.reserved_accounts.get(chain.0 as usize).copied().flatten()
}

/// Returns the funded reserved wallets of the honest chains other than `destination`.
fn list_filler_senders(trace: &Trace, destination: ChainId) -> Vec<(ChainId, AccountIndex)> {
    let dishonest_chains = trace.list_dishonest_chains();
    let funded =
        trace.allocations.iter().filter(|row| row.token == trace.filler_token && row.amount > 0);
    let senders = funded.map(|row| (trace.accounts[row.account as usize].chain, row.account));
    let senders = senders.filter(|&(source, account)| {
        source != destination
            && !dishonest_chains.contains(&source)
            && find_reserved_account(trace, source) == Some(account)
    });
    senders.collect()
}

/// Returns a transfer of one unit to `destination` from each source, which nobody claims unasked.
pub(super) fn list_filler_transfers(
    trace: &Trace,
    destination: ChainId,
) -> anyhow::Result<Vec<Transfer>> {
    let (senders, token) = (list_filler_senders(trace, destination), trace.filler_token);
    ensure!(
        !senders.is_empty(),
        "no other honest chain has a reserved wallet with filler_token {token}"
    );
    let recipient = find_reserved_account(trace, destination);
    let recipient = recipient.with_context(|| {
        format!("reserved_wallet_by_chain has no wallet of chain {destination}")
    })?;
    let build_transfer = |(source, sender)| Transfer {
        time_ms: 0,
        source,
        sender,
        destination,
        recipient,
        token,
        amount: 1,
        claim_delay_ms: Some(NEVER_MS),
    };
    Ok(senders.into_iter().map(build_transfer).collect())
}

impl Injection<'_> {
    /// Certifies `exit_count` exits, spread over all sources, and returns a proof of each.
    pub(super) async fn create_filler_exits(
        &self,
        destination: ChainId,
        exit_count: u32,
    ) -> anyhow::Result<Vec<ClaimBundle>> {
        let transfers = list_filler_transfers(self.get_trace(), destination)?;
        let create_exit = |transfer| {
            let load = self.load.clone();
            let index = load.get_client().get_table().add_transfer(transfer);
            async move {
                let receipt = load.get_client().withdraw(Route::Gateways, index).await?;
                receipt.build_claim_bundle(0).context("the receipt has no exit")
            }
        };
        let calls = transfers.into_iter().cycle().take(exit_count as usize).map(create_exit);
        run_calls(calls, MAX_CONCURRENT_CALLS).await.context("cannot create a filler exit")
    }
}

/// Runs each call in a task of its own, so that all load threads sign and verify.
///
/// `buffer_unordered` would poll every finished call again each time tokio's cooperative budget
/// runs out, which is quadratic in `max_concurrent_calls`.
pub(super) async fn run_calls<T: Send + 'static>(
    mut calls: impl Iterator<Item = impl Future<Output = anyhow::Result<T>> + Send + 'static>,
    max_concurrent_calls: usize,
) -> anyhow::Result<Vec<T>> {
    let (mut tasks, mut outputs) = (JoinSet::new(), Vec::new());
    loop {
        for call in calls.by_ref().take(max_concurrent_calls - tasks.len()) {
            tasks.spawn(timeout(CALL_TIMEOUT, call));
        }
        let Some(result) = tasks.join_next().await else { return Ok(outputs) };
        outputs.push(result?.with_context(|| format!("no answer within {CALL_TIMEOUT:?}"))??);
    }
}
