//! `send_returnable_transfers`: claims race with an authority that keeps changing whether they are returned.

use std::time::Duration;

use anyhow::{Context, ensure};
use buttonwood_client::{ErrorCode, Stage, generate_transfer_id};
use buttonwood_protocol::{Action, ChainId, Operation};
use tokio::time::sleep;

use super::Injection;
use super::filler::{MAX_CONCURRENT_CALLS, list_filler_transfers, run_calls};
use super::rogue::get_target_chain;
use crate::history::Route;
use crate::load::derive_token_authority;
use crate::trace::Transfer;

const RULE_INTERVAL: Duration = Duration::from_millis(200);

impl Injection<'_> {
    /// No wallet is open, so the rule decides about every returnable exit, and about no other.
    async fn alternate_rule(&self, chain: ChainId) -> anyhow::Result<()> {
        let (client, authority) =
            (self.load.get_client().get_unrecorded_client(chain), derive_token_authority());
        for is_required in [true, false].into_iter().cycle() {
            let (transfer_id, action) =
                (generate_transfer_id(), Action::RequireOpenWallets { is_required });
            let operation =
                Operation { chain, transfer_id, valid_until_ms: u64::MAX, action, guard: None };
            client.submit(authority.sign_operation(client.get_network_id(), operation)).await?;
            sleep(RULE_INTERVAL).await;
        }
        unreachable!("the cycle is endless")
    }

    /// Sends the transfers evenly over the fault's duration. Each is delivered automatically, claimed
    /// twice, and read.
    pub(super) async fn send_returnable_transfers(&self, count: u32) -> anyhow::Result<()> {
        ensure!(self.fault.get_end_time_ms().is_some(), "the action needs a duration_ms that ends");
        let chain = get_target_chain(self.fault)?;
        let transfers = list_filler_transfers(self.get_trace(), chain)?;
        let duration = Duration::from_millis(self.fault.duration_ms.into());
        let started_at = tokio::time::Instant::now();
        let send_transfer = |(offset, transfer)| {
            let (load, transfer) =
                (self.load.clone(), Transfer { claim_delay_ms: None, ..transfer });
            let index = load.get_client().get_table().add_returnable_transfer(transfer);
            async move {
                tokio::time::sleep_until(started_at + duration * offset / count).await;
                let client = load.get_client();
                let receipt = client.withdraw(Route::Gateways, index).await?;
                let bundle = receipt.build_claim_bundle(0).context("the receipt has no exit")?;
                for _ in 0..2 {
                    let result = client.claim(Route::Gateways, &bundle, true).await?.remove(0);
                    let error = result.err().filter(|it| it.code != ErrorCode::TransferReturned);
                    error.map_or(Ok(()), Err)?;
                    sleep(RULE_INTERVAL).await;
                }
                Ok(client.get_status(index).await?.get_stage() == Stage::Returned)
            }
        };
        let calls = (0..count).zip(transfers.into_iter().cycle()).map(send_transfer);
        let outcomes = tokio::select! {
            outcomes = run_calls(calls, MAX_CONCURRENT_CALLS) => outcomes?,
            result = self.alternate_rule(chain) => return result,
        };
        let returned_count = outcomes.into_iter().map(u64::from).sum();
        self.add_count("returned_count", returned_count);
        self.add_count("credited_count", u64::from(count) - returned_count);
        Ok(())
    }
}
