//! [`Probe`]: a wallet outside the load, whose transfers show what a recovery keeps and loses.

use anyhow::{Context, ensure};
use buttonwood_client::{Client, ErrorCode, Wallet, generate_transfer_id};
use buttonwood_protocol::{
    Amount, ChainId, ClaimMode, OperationReceipt, Output, OutputTerms, TokenId,
};
use futures::{StreamExt, TryStreamExt, stream};

use crate::load::{SEEDED_WALLET, get_seeded_key};
use crate::trace::{Account, Allocation, Trace};

const FIRST_BALANCE: u128 = 1_000_000;
const MAX_CONCURRENT_CHAINS: usize = 64;

pub struct Probe {
    wallet: Wallet,
    token: TokenId,
    chain_count: u32,
}

impl Probe {
    /// Funds a new wallet on every chain of `trace`.
    pub fn add_to_trace(trace: &mut Trace) -> Self {
        for chain in (0..trace.chain_count).map(ChainId) {
            let account = trace.accounts.len() as u32;
            trace.accounts.push(Account { chain, wallet: SEEDED_WALLET });
            trace.allocations.push(Allocation { account, token: 0, amount: FIRST_BALANCE });
        }
        let wallet = Wallet::new(get_seeded_key());
        Self { wallet, token: trace.get_token_id(0), chain_count: trace.chain_count }
    }

    /// Sends `amount` to the same wallet on the next chain.
    pub async fn withdraw(
        &self,
        client: &Client,
        source: u32,
        amount: u128,
        claim_mode: ClaimMode,
    ) -> anyhow::Result<OperationReceipt> {
        let (destination, recipient) =
            (ChainId((source + 1) % self.chain_count), self.wallet.get_address());
        let output = Output {
            destination,
            recipient,
            token: self.token,
            amount: Amount(amount),
            claim_mode,
            reference: None,
            terms: OutputTerms::Final,
        };
        Ok(client
            .withdraw(&self.wallet, ChainId(source), generate_transfer_id(), vec![output])
            .await?)
    }

    async fn run_for_each_chain(
        &self,
        run: impl AsyncFn(u32) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let runs = stream::iter(0..self.chain_count)
            .map(async |chain| run(chain).await.with_context(|| format!("on chain {chain}")));
        runs.buffer_unordered(MAX_CONCURRENT_CHAINS).try_collect().await
    }

    /// Settles a transfer from every chain to the next, which leaves every balance as it was.
    pub async fn settle_ring(&self, client: &Client) -> anyhow::Result<()> {
        self.run_for_each_chain(async |source| {
            let receipt = self.withdraw(client, source, 1, ClaimMode::Automatic).await?;
            Ok(client.wait_for_settlement(&receipt).await.map(drop)?)
        })
        .await
    }

    /// Requires that the wallet holds on every chain what it started with.
    pub async fn check_balances(&self, client: &Client) -> anyhow::Result<()> {
        self.run_for_each_chain(async |chain| {
            let expected = Amount(FIRST_BALANCE);
            let found =
                client.get_balance(ChainId(chain), self.wallet.get_address(), self.token).await?;
            ensure!(found == expected, "the probe's balance is {found}; expected {expected}");
            Ok(())
        })
        .await
    }
}

pub async fn check_claim_is_refused(
    client: &Client,
    lost: &OperationReceipt,
) -> anyhow::Result<()> {
    let code = client.claim_output(lost, 0).await.err().map(|error| error.code);
    ensure!(
        code == Some(ErrorCode::UncertifiedProof),
        "the claim of a lost exit ended with {code:?}"
    );
    Ok(())
}
