//! `send_expiring_transfers`: withdrawals that are sent before, at and long after their expiry.

use std::time::Duration;

use anyhow::ensure;
use buttonwood_client::ErrorCode;
use tokio::time::sleep;

use super::Injection;
use super::filler::{list_filler_transfers, run_calls};
use super::rogue::get_target_chain;
use crate::history::Route;

const TRANSFER_COUNT: u32 = 50;

impl Injection<'_> {
    /// Signs every transfer now, and sends them evenly over the fault's duration. Each is then read
    /// and sent again.
    pub(super) async fn send_expiring_transfers(&self, validity_ms: u32) -> anyhow::Result<()> {
        ensure!(self.fault.get_end_time_ms().is_some(), "the action needs a duration_ms that ends");
        let transfers = list_filler_transfers(self.get_trace(), get_target_chain(self.fault)?)?;
        let [validity, duration] = [validity_ms, self.fault.duration_ms]
            .map(|time_ms| Duration::from_millis(time_ms.into()));
        let send_transfer = |(offset, transfer)| {
            let load = self.load.clone();
            let index = load.get_client().get_table().add_expiring_transfer(transfer, validity);
            async move {
                sleep(duration * offset / (TRANSFER_COUNT - 1)).await;
                let client = load.get_client();
                let result = client.withdraw(Route::Gateways, index).await;
                let _ =
                    (client.get_status(index).await, client.withdraw(Route::Gateways, index).await);
                Ok(result.is_err_and(|error| error.code == ErrorCode::Expired))
            }
        };
        let calls = (0..TRANSFER_COUNT).zip(transfers.into_iter().cycle()).map(send_transfer);
        let expiries = run_calls(calls, TRANSFER_COUNT as usize).await?;
        self.add_count("expired_count", expiries.into_iter().map(u64::from).sum());
        Ok(())
    }
}
