//! Reads a wallet's records.

use buttonwood_messages::wallet_records::{GetRecords, MAX_READ_RECORDS};
use buttonwood_messages::{ApiError, check_length};
use buttonwood_protocol::WalletRecord;

use super::Call;
use crate::state::tables::RECORDS;

impl Call<'_> {
    /// Waits for no certificate, so it also answers on a paused chain.
    pub(super) async fn get_records(
        &self,
        GetRecords { wallet, keys }: GetRecords,
    ) -> Result<Vec<Option<WalletRecord>>, ApiError> {
        check_length("keys", keys.len(), MAX_READ_RECORDS)?;
        self.confirm_leadership().await?;
        let records = self.epochs.read_snapshot(self.client, keys.len(), move |state| {
            keys.into_iter().map(|key| RECORDS.read(&state.view, &(wallet, key))).collect()
        });
        records.await
    }
}
