//! Manual exits of `filler_token` between reserved wallets, for the actions that need claims.

use anyhow::{Context, bail, ensure};
use buttonwood_protocol::{ChainId, ClaimBundle, GroupId};
use futures::{StreamExt, TryStreamExt, stream};
use rand::seq::SliceRandom;
use tokio::time::{Duration, timeout};

use super::Injection;
use crate::history::Route;
use crate::trace::{AccountIndex, NEVER_MS, Transfer};

/// At a fixed cadence, only this many complete in 10 s.
const MAX_CONCURRENT_CALLS: usize = 16_384;
/// Bounds the proofs in memory. The order of the claims is random within one round.
const MAX_CLAIMS_PER_ROUND: u32 = 250_000;
const CALL_TIMEOUT: Duration = Duration::from_secs(300);

impl Injection<'_> {
    fn find_reserved_account(&self, chain: ChainId) -> Option<AccountIndex> {
        self.get_trace().reserved_accounts.get(chain.0 as usize).copied().flatten()
    }

    /// Returns the funded reserved wallets of the honest chains other than `destination`.
    fn list_filler_senders(&self, destination: ChainId) -> Vec<(ChainId, AccountIndex)> {
        let trace = self.get_trace();
        let dishonest_chains = super::list_dishonest_chains(trace);
        let funded = trace
            .allocations
            .iter()
            .filter(|row| row.token == trace.filler_token && row.amount > 0);
        let senders = funded.map(|row| (trace.accounts[row.account as usize].chain, row.account));
        let senders = senders.filter(|&(source, account)| {
            source != destination
                && !dishonest_chains.contains(&source)
                && self.find_reserved_account(source) == Some(account)
        });
        senders.collect()
    }

    /// Certifies `exit_count` exits, spread over all sources, and returns a proof of each.
    pub(super) async fn create_filler_exits(
        &self,
        destination: ChainId,
        exit_count: u32,
    ) -> anyhow::Result<Vec<ClaimBundle>> {
        let (senders, token) =
            (self.list_filler_senders(destination), self.get_trace().filler_token);
        ensure!(
            !senders.is_empty(),
            "no other honest chain has a reserved wallet with filler_token {token}"
        );
        let recipient = self.find_reserved_account(destination);
        let recipient = recipient.with_context(|| {
            format!("reserved_wallet_by_chain has no wallet of chain {destination}")
        })?;
        let create_exit = |(source, sender)| {
            let claim_delay_ms = Some(NEVER_MS);
            let transfer = Transfer {
                time_ms: 0,
                source,
                sender,
                destination,
                recipient,
                token,
                amount: 1,
                claim_delay_ms,
            };
            let load = self.load.clone();
            let index = load.get_client().get_table().add_transfer(transfer);
            run_call(async move {
                let receipt = load.get_client().withdraw(Route::Gateways, index).await?;
                receipt.build_claim_bundle(0).context("the receipt has no exit")
            })
        };
        let exits =
            stream::iter(senders.into_iter().cycle().take(exit_count as usize)).map(create_exit);
        exits
            .buffer_unordered(MAX_CONCURRENT_CALLS)
            .try_collect()
            .await
            .context("cannot create a filler exit")
    }

    /// Claims every second exit of each source, so that each claim leaves a gap open.
    pub(super) async fn prefill_claim_history(&self, claim_count: u32) -> anyhow::Result<()> {
        for group in self.list_groups() {
            let GroupId::Chain(destination) = group else {
                bail!("target is aggregator; expected a chain or all");
            };
            for claimed_count in (0..claim_count).step_by(MAX_CLAIMS_PER_ROUND as usize) {
                let round_count = (claim_count - claimed_count).min(MAX_CLAIMS_PER_ROUND);
                let mut bundles = self.create_filler_exits(destination, 2 * round_count).await?;
                bundles
                    .sort_unstable_by_key(|bundle| (bundle.source.chain, bundle.exits[0].position));
                let mut bundles = Vec::from_iter(bundles.into_iter().skip(1).step_by(2));
                bundles.shuffle(&mut rand::rng());
                self.claim_bundles(bundles).await?;
                self.add_count("claim_count", round_count.into());
            }
        }
        Ok(())
    }

    async fn claim_bundles(&self, bundles: Vec<ClaimBundle>) -> anyhow::Result<()> {
        let claim_bundle = |bundle| {
            let load = self.load.clone();
            run_call(async move {
                load.get_client().claim(Route::Gateways, &bundle, true).await?.remove(0)?;
                Ok(())
            })
        };
        let claims = stream::iter(bundles).map(claim_bundle).buffer_unordered(MAX_CONCURRENT_CALLS);
        claims.try_collect().await.context("cannot claim a filler exit")
    }
}

/// Runs `call` in a task of its own, so that all load threads sign and verify.
async fn run_call<T: Send + 'static>(
    call: impl Future<Output = anyhow::Result<T>> + Send + 'static,
) -> anyhow::Result<T> {
    let result = tokio::spawn(timeout(CALL_TIMEOUT, call)).await?;
    result.with_context(|| format!("no answer within {CALL_TIMEOUT:?}"))?
}
