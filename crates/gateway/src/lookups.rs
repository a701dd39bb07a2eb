//! The calls that find a transfer id or a wallet without being told its chain.

use buttonwood_api::field::{parse_address, parse_text};
use buttonwood_api::listing::{format_page_token, parse_page_size, parse_page_token};
use buttonwood_api::proto;
use buttonwood_messages::chain::{ClientId, GetBalances};
use buttonwood_messages::listing::{CursorPage, EntryKind, ListHistory, ListSenders, Order};
use buttonwood_protocol::{Address, ChainId, Height};

use crate::chain_search::{MAX_PAGE_CHAINS, Search};
use crate::gateway::{CallResult, Gateway};

impl Gateway {
    pub async fn find_transfers(
        &self,
        client: ClientId,
        request: proto::FindTransfersRequest,
    ) -> CallResult<proto::FindTransfersResponse> {
        let transfer_id = parse_text("transfer_id", &request.transfer_id)?;
        let max_count = parse_page_size(request.page_size)?;
        let search = Search {
            client,
            only_chain: request.source.map(ChainId),
            start: parse_page_token(&request.page_token)?,
            page_size: max_count,
            concurrency: MAX_PAGE_CHAINS,
        };
        let list_senders = |source: ChainId, after| async move {
            let call = ListSenders { transfer_id, after, max_count };
            let senders = self.call_chain(client, source, max_count as usize / 8, call).await?;
            let describe_match =
                |(sender, height): (Address, Height)| (sender, (source, sender, height));
            let items = senders.items.into_iter().map(describe_match).collect();
            Ok(CursorPage { items, next: senders.next })
        };
        let page = self.search_chains(search, list_senders).await?;
        let matches = page.items.into_iter().map(|(source, sender, height)| proto::TransferMatch {
            source: Some(source.0),
            sender: sender.to_string(),
            source_height: Some(height.0),
        });
        Ok(proto::FindTransfersResponse {
            matches: matches.collect(),
            next_page_token: format_page_token(page.next),
            unanswered_chains: page.unanswered,
        })
    }

    pub async fn find_wallet(
        &self,
        client: ClientId,
        request: proto::FindWalletRequest,
    ) -> CallResult<proto::FindWalletResponse> {
        let wallet = parse_address("wallet", &request.wallet)?;
        let search = Search {
            client,
            only_chain: None,
            start: parse_page_token(&request.page_token)?,
            page_size: MAX_PAGE_CHAINS,
            concurrency: MAX_PAGE_CHAINS,
        };
        let check_chain = |chain: ChainId, _| async move {
            let is_found = self.has_wallet(client, chain, wallet).await?;
            Ok(CursorPage { items: Vec::from_iter(is_found.then_some(((), chain.0))), next: None })
        };
        let page = self.search_chains(search, check_chain).await?;
        Ok(proto::FindWalletResponse {
            chains: page.items,
            next_page_token: format_page_token(page.next),
            unanswered_chains: page.unanswered,
        })
    }

    /// The caller's timeout bounds the number of calls.
    async fn has_wallet(
        &self,
        client: ClientId,
        chain: ChainId,
        wallet: Address,
    ) -> CallResult<bool> {
        // The genesis gives a wallet a balance without a history.
        let call = GetBalances { wallets: vec![wallet], token: None };
        if self
            .call_chain(client, chain, 1, call)
            .await?
            .wallets
            .iter()
            .any(|held| !held.is_empty())
        {
            return Ok(true);
        }
        let mut after = None;
        loop {
            let (kinds, order) = (EntryKind::ALL.to_vec(), Order::NewestFirst);
            let call = ListHistory { wallet, kinds, order, after, max_count: 1 };
            let entries = self.call_chain(client, chain, 1, call).await?.entries;
            if !entries.items.is_empty() || entries.next.is_none() {
                return Ok(!entries.items.is_empty());
            }
            after = entries.next;
        }
    }
}
