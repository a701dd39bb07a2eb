//! Paged reads of a chain as a whole: a transfer id's senders, certificates and the balance tree.

use buttonwood_merkle::map::MapError;
use buttonwood_messages::listing::{
    BalanceTreePage, CursorPage, EpochSummary, GetBalanceTree, ListCertificates, ListSenders,
    MAX_PAGE_ITEMS, Order, TokenHolding,
};
use buttonwood_messages::{ApiError, check_length};
use buttonwood_protocol::{Address, BalanceTree, Height, TokenId};

use super::Call;
use super::exports::MAX_PAGE_RETIREMENT_PROOFS;
use crate::state::tables::ViewedNodes;
use crate::state::{ChainMachine, report_read_failure};

pub(super) fn list_holdings(
    tree: &mut BalanceTree,
    nodes: &ViewedNodes,
    from_token: TokenId,
    max_count: usize,
) -> Result<CursorPage<TokenHolding, TokenId>, MapError> {
    let mut page = CursorPage { items: Vec::new(), next: tree.find_token(from_token, nodes)? };
    while let Some(token) = page.next.filter(|_| page.items.len() < max_count) {
        let (amount, supply) = (tree.get_balance(token, nodes)?, tree.get_supply(token, nodes)?);
        page.items.push(TokenHolding { token, amount, supply });
        let next_token = u64::from(token).checked_add(1).map(TokenId::from);
        page.next = next_token.map_or(Ok(None), |start| tree.find_token(start, nodes))?;
    }
    Ok(page)
}

impl Call<'_> {
    pub(super) async fn list_senders(
        &self,
        ListSenders { transfer_id, after, max_count }: ListSenders,
    ) -> Result<CursorPage<(Address, Height), Address>, ApiError> {
        let max_count = max_count.max(1) as usize;
        check_length("senders", max_count, MAX_PAGE_ITEMS)?;
        self.confirm_recency().await?;
        let mut items =
            self.epochs.list_senders(self.client, transfer_id, after, max_count + 1).await?;
        let next = (items.len() > max_count).then(|| items[max_count - 1].0);
        items.truncate(max_count);
        let mut valid_items = Vec::with_capacity(items.len());
        for (sender, height) in items {
            if !self.is_void(height).await? {
                valid_items.push((sender, height));
            }
        }
        Ok(CursorPage { items: valid_items, next })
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
            let summary = self.epochs.load_summary(self.client, height).await?;
            proof_count += usize::from(!summary.certificate.inclusion.retirement_proof.is_empty());
            page.items.push(summary);
            let next = match order {
                Order::NewestFirst => Height(height.0 - 1),
                Order::OldestFirst => height.next(),
            };
            page.next =
                (Height(1)..=self.epochs.get_certified_height()).contains(&next).then_some(next);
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
        let copy_tree = |machine: &mut ChainMachine| {
            (machine.copy_balance_tree(), machine.get_header().clone())
        };
        let page = self.epochs.read_map(
            self.client,
            2 * max_count,
            copy_tree,
            move |(mut tree, header), view| {
                let holdings = list_holdings(&mut tree, &ViewedNodes(view), from_token, max_count);
                let holdings = holdings.map_err(report_read_failure)?;
                Ok(BalanceTreePage {
                    holdings,
                    height: header.height,
                    balance_root: header.balance_root,
                })
            },
        );
        let page = page.await?;
        self.epochs.wait_until_readable(page.height).await?;
        Ok(page)
    }
}
