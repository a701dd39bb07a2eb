//! Paged reads of a chain as a whole: a transfer id's senders, certificates and the balance tree.

use buttonwood_messages::listing::{
    BalanceTreePage, CursorPage, EpochSummary, GetBalanceTree, ListCertificates, ListSenders,
    MAX_PAGE_ITEMS, Order,
};
use buttonwood_messages::{ApiError, check_length};
use buttonwood_protocol::{Address, Height, TokenId};

use super::Call;
use super::exports::MAX_PAGE_RETIREMENT_PROOFS;
use crate::state::State;
use crate::state::tables::{self, EpochLocation};

fn get_next_token(token: TokenId) -> Option<TokenId> {
    u64::from(token).checked_add(1).map(TokenId::from)
}

impl Call<'_> {
    pub(super) async fn list_senders(
        &self,
        ListSenders { transfer_id, after, max_count }: ListSenders,
    ) -> Result<CursorPage<(Address, Height), Address>, ApiError> {
        let max_count = max_count.max(1) as usize;
        check_length("senders", max_count, MAX_PAGE_ITEMS)?;
        self.confirm_recency().await?;
        let list = move |state: &mut State| {
            tables::list_senders(&state.store, transfer_id, after, max_count + 1)
        };
        let mut items = self.sequencer.read_state(self.client, 16, list).await?;
        let next = (items.len() > max_count).then(|| items[max_count - 1].0);
        items.truncate(max_count);
        Ok(CursorPage { items, next })
    }

    pub(super) async fn list_certificates(
        &self,
        ListCertificates { from_height, order, max_count }: ListCertificates,
    ) -> Result<CursorPage<EpochSummary, Height>, ApiError> {
        check_length("certificates", max_count as usize, MAX_PAGE_ITEMS)?;
        self.confirm_recency().await?;
        let certified_height = self.confirm_certified_height().await?;
        let first_height = match (from_height, order) {
            (Some(height), _) => self.check_height(height).await.map(|()| height)?,
            (None, Order::OldestFirst) => Height(1),
            (None, Order::NewestFirst) => certified_height.max(Height(1)),
        };
        let mut page = CursorPage { items: Vec::new(), next: Some(first_height) };
        let mut proof_count = 0;
        while let Some(height) = page.next
            && page.items.len() < max_count.max(1) as usize
            && proof_count < MAX_PAGE_RETIREMENT_PROOFS
        {
            let certificate = self.sequencer.load_certificate(self.client, height).await?;
            let locate = move |state: &mut State| tables::locate_epoch(&state.store, height);
            let EpochLocation { operation_count, witness_bytes, .. } =
                self.sequencer.read_state(self.client, 1, locate).await?;
            proof_count += usize::from(!certificate.inclusion.retirement_proof.is_empty());
            page.items.push(EpochSummary { certificate, operation_count, witness_bytes });
            let next = match order {
                Order::NewestFirst => Height(height.0 - 1),
                Order::OldestFirst => height.next(),
            };
            page.next =
                (Height(1)..=self.sequencer.get_certified_height()).contains(&next).then_some(next);
        }
        Ok(page)
    }

    pub(super) async fn get_balance_tree(
        &self,
        GetBalanceTree { from_token, max_count }: GetBalanceTree,
    ) -> Result<BalanceTreePage, ApiError> {
        let max_count = max_count.max(1) as usize;
        check_length("tokens", max_count, MAX_PAGE_ITEMS)?;
        self.confirm_recency().await?;
        let read_page = move |State { machine, store }: &mut State| {
            let mut holdings =
                std::iter::successors(machine.find_holding(store, from_token), |last| {
                    machine.find_holding(store, get_next_token(last.token)?)
                });
            let items = holdings.by_ref().take(max_count).collect();
            let holdings = CursorPage { items, next: holdings.next().map(|next| next.token) };
            let header = machine.get_header();
            BalanceTreePage { holdings, height: header.height, balance_root: header.balance_root }
        };
        let page = self.sequencer.read_state(self.client, 2 * max_count, read_page).await?;
        self.sequencer.wait_until_readable(page.height).await?;
        Ok(page)
    }
}
