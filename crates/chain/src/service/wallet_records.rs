//! Reads a wallet's records, and the states of wallets.

use buttonwood_messages::listing::MAX_PAGE_ITEMS;
use buttonwood_messages::wallet_records::{
    GetRecords, GetWalletStates, MAX_READ_RECORDS, WalletStates,
};
use buttonwood_messages::{ApiError, check_length};
use buttonwood_protocol::{
    OPEN_WALLETS_RECORD, WALLET_STATE_KEY, WalletRecord, decode_wallet_rule,
};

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

    /// Likewise waits for no certificate.
    pub(super) async fn get_wallet_states(
        &self,
        GetWalletStates { wallets }: GetWalletStates,
    ) -> Result<WalletStates, ApiError> {
        check_length("wallets", wallets.len(), MAX_PAGE_ITEMS)?;
        self.confirm_leadership().await?;
        let states = self.epochs.read_snapshot(self.client, wallets.len() + 1, move |state| {
            let read_state = |wallet| RECORDS.read(&state.view, &(wallet, WALLET_STATE_KEY));
            let states =
                wallets.into_iter().map(|wallet| read_state(wallet).map(decode_wallet_rule));
            Ok(WalletStates {
                states: states.collect::<Result<_, _>>()?,
                requires_open_wallets: decode_wallet_rule(
                    RECORDS.read(&state.view, &OPEN_WALLETS_RECORD)?,
                ),
            })
        });
        states.await
    }
}
