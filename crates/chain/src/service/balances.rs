//! Reads of wallets' balances: many wallets at one height, or one wallet in pages.

use std::sync::Arc;

use buttonwood_messages::chain::{Balances, GetBalances, MAX_BATCH_WALLETS, MAX_REPLY_BALANCES};
use buttonwood_messages::listing::{BalancePage, CursorPage, ListBalances, MAX_PAGE_ITEMS};
use buttonwood_messages::{ApiError, check_length};
use buttonwood_protocol::{Amount, TokenId};
use buttonwood_storage::StorageError;

use super::Call;
use crate::epoch_store::MAX_READ_LOOKUPS;
use crate::state::{ChainSnapshot, tables};

/// A scan takes about as long for this many rows as a look-up takes for one.
pub(super) const ROWS_PER_LOOKUP: usize = 16;
/// Enough for a wallet with up to `ROWS_PER_LOOKUP` tokens.
const LOOKUPS_PER_WALLET: usize = 2;

/// The progress of one [`GetBalances`], which takes as many reads as its work requires.
struct BalanceReader {
    request: GetBalances,
    /// That of the first read.
    snapshot: Option<Arc<ChainSnapshot>>,
    finished_wallets: Vec<Vec<(TokenId, Amount)>>,
    /// Of the next wallet.
    balances: Vec<(TokenId, Amount)>,
    balance_count: usize,
}

impl BalanceReader {
    fn is_finished(&self) -> bool {
        self.finished_wallets.len() == self.request.wallets.len()
    }

    /// Does the work of at most `lookup_count` look-ups.
    fn read_more(
        mut self,
        snapshot: &Arc<ChainSnapshot>,
        lookup_count: usize,
    ) -> Result<Self, StorageError> {
        let view = &self.snapshot.get_or_insert_with(|| snapshot.clone()).view;
        let mut row_budget = lookup_count * ROWS_PER_LOOKUP;
        for &wallet in &self.request.wallets[self.finished_wallets.len()..] {
            let after = self.balances.last().map(|(token, _)| *token);
            let rows = match self.request.token {
                None => tables::list_balances(view, wallet, after, row_budget)?,
                Some(token) => Vec::from_iter(
                    tables::BALANCES.read(view, &(wallet, token))?.map(|amount| (token, amount)),
                ),
            };
            self.balance_count += rows.len();
            row_budget -= rows.len();
            self.balances.extend(rows);
            if row_budget > 0 {
                self.finished_wallets.push(std::mem::take(&mut self.balances));
            }
            row_budget = row_budget.saturating_sub(ROWS_PER_LOOKUP);
            if row_budget < ROWS_PER_LOOKUP {
                break;
            }
        }
        Ok(self)
    }
}

impl Call<'_> {
    pub(super) async fn list_balances(
        &self,
        ListBalances { wallet, after, max_count }: ListBalances,
    ) -> Result<BalancePage, ApiError> {
        let max_count = max_count.max(1) as usize;
        check_length("balances", max_count, MAX_PAGE_ITEMS)?;
        self.confirm_recency().await?;
        let page =
            self.epochs.read_snapshot(self.client, max_count / ROWS_PER_LOOKUP, move |state| {
                let mut items = tables::list_balances(&state.view, wallet, after, max_count + 1)?;
                let next = (items.len() > max_count).then(|| items[max_count - 1].0);
                items.truncate(max_count);
                Ok(BalancePage { balances: CursorPage { items, next }, height: state.height })
            });
        let page = page.await?;
        self.epochs.wait_until_readable(page.height).await?;
        Ok(page)
    }

    pub(super) async fn get_balances(&self, request: GetBalances) -> Result<Balances, ApiError> {
        check_length("wallets", request.wallets.len(), MAX_BATCH_WALLETS)?;
        self.confirm_recency().await?;
        let (snapshot, finished_wallets, balances, balance_count) = Default::default();
        let mut reader =
            BalanceReader { request, snapshot, finished_wallets, balances, balance_count };
        let read_more = |reader: BalanceReader, lookup_count| {
            let read = move |state: &_| reader.read_more(state, lookup_count);
            self.epochs.read_snapshot(self.client, lookup_count, read)
        };
        let expected_lookup_count = LOOKUPS_PER_WALLET * reader.request.wallets.len();
        reader = read_more(reader, expected_lookup_count.min(MAX_READ_LOOKUPS)).await?;
        if !reader.is_finished() && expected_lookup_count < MAX_READ_LOOKUPS {
            reader = read_more(reader, MAX_READ_LOOKUPS).await?;
        }
        if !reader.is_finished() {
            let _guard = self.epochs.acquire_bulk_permit(self.client).await?;
            while !reader.is_finished() {
                reader = read_more(reader, MAX_READ_LOOKUPS).await?;
                check_length("balances to return", reader.balance_count, MAX_REPLY_BALANCES)?;
            }
        }
        let height = reader.snapshot.take().expect("the first read sets it").height;
        self.epochs.wait_until_readable(height).await?;
        Ok(Balances { height, wallets: reader.finished_wallets })
    }
}
