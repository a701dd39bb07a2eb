//! The calls that find a transfer id or a wallet without being told its chain, and what an id pays.

use std::collections::BTreeSet;

use buttonwood_api::field::{parse_address, parse_chain, parse_text};
use buttonwood_api::listing::{format_page_token, parse_page_size};
use buttonwood_api::proto;
use buttonwood_messages::chain::ClientId;
use buttonwood_messages::listing::{
    CursorPage, DestinationCursor, EntryKind, ExitDestinations, GetAction, ListBalances,
    ListHistory, ListSenders, Order, SearchExitDestinations,
};
use buttonwood_protocol::limits::MAX_WITHDRAWAL_OUTPUTS;
use buttonwood_protocol::{
    Action, Address, ChainId, ClaimMode, Height, Output, OutputTerms, TokenId,
};
use parking_lot::Mutex;

use crate::access::Scope;
use crate::chain_search::{MAX_PAGE_CHAINS, Search};
use crate::gateway::{CallResult, Gateway, refuse_reply};
use crate::search_cursor::SearchCursor;

/// An honest source needs fewer further pages of `FindWallet` to get past colliding exits.
const MAX_SOURCE_PAGES: u8 = u8::MAX;

impl Gateway {
    pub async fn find_transfers(
        &self,
        client: ClientId,
        request: proto::FindTransfersRequest,
        scope: &Scope,
    ) -> CallResult<proto::FindTransfersResponse> {
        let transfer_id = parse_text("transfer_id", &request.transfer_id)?;
        let max_count = parse_page_size(request.page_size)?;
        let search = Search {
            client,
            only_chain: request.source.map(ChainId),
            start: SearchCursor::parse_token(&request.page_token)?,
            page_size: max_count,
            concurrency: MAX_PAGE_CHAINS,
        };
        let list_senders = |source: ChainId, after| async move {
            if !scope.contains(source) {
                return Ok(CursorPage { items: Vec::new(), next: None });
            }
            let call = ListSenders { transfer_id, after, max_count };
            let senders = self.call_chain(client, source, max_count as usize / 8, call).await?;
            // For height 0 or a repeated cursor, a client discards the page with the other chains' matches.
            let mut cursors = senders.items.iter().map(|(sender, _)| *sender).chain(senders.next);
            if cursors.any(|cursor| Some(cursor) <= after)
                || senders.items.iter().any(|(_, height)| height.0 == 0)
            {
                return Err(refuse_reply(source));
            }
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
            has_denied_chains: request.source.is_none() && self.has_denied_chains(scope),
        })
    }

    fn has_denied_chains(&self, scope: &Scope) -> bool {
        !scope.has_all_chains(self.backend.get_registry().get_chain_count())
    }

    pub async fn get_payments(
        &self,
        client: ClientId,
        request: proto::GetPaymentsRequest,
    ) -> CallResult<proto::GetPaymentsResponse> {
        let source = parse_chain("source", request.source)?;
        let call = GetAction {
            sender: parse_address("sender", &request.sender)?,
            transfer_id: parse_text("transfer_id", &request.transfer_id)?,
        };
        let build_local = |recipient, token, amount, reference| {
            vec![Output {
                destination: source,
                recipient,
                token,
                amount,
                claim_mode: ClaimMode::Automatic,
                reference,
                terms: OutputTerms::Final,
            }]
        };
        let signed = self.call_chain(client, source, 1, call).await?;
        let holder_count = signed.as_ref().map_or(0, |it| it.signer.get_holders().len() as u32);
        let signing_keys =
            signed.iter().flat_map(|it| it.signer.list_signing_holders(&it.signature));
        let signing_keys = signing_keys.map(ToString::to_string).collect();
        let action = signed.map(|signed| signed.operation.action);
        let sets_records = matches!(action, Some(Action::SetRecords { .. }));
        let sets_wallet_rules =
            matches!(action, Some(Action::SetWallet { .. } | Action::RequireOpenWallets { .. }));
        let new_authority = action.as_ref().and_then(Action::get_new_authority);
        let (payments, mint) = match action {
            None
            | Some(
                Action::SetRecords { .. }
                | Action::SetTokenAuthority { .. }
                | Action::SetWallet { .. }
                | Action::RequireOpenWallets { .. },
            ) => (Vec::new(), false),
            Some(Action::Withdraw { outputs }) if outputs.len() > MAX_WITHDRAWAL_OUTPUTS => {
                return Err(refuse_reply(source));
            }
            Some(Action::Withdraw { outputs }) => (outputs, false),
            Some(Action::Transfer { recipient, token, amount }) => {
                (build_local(recipient, token, amount, None), false)
            }
            Some(Action::TransferWithReference { recipient, token, amount, reference }) => {
                (build_local(recipient, token, amount, Some(*reference)), false)
            }
            Some(Action::Issue { recipient, operation }) => {
                let (index, amount) = operation.get_issuance();
                (build_local(recipient, TokenId { issuer: source, index }, amount, None), true)
            }
        };
        Ok(proto::GetPaymentsResponse {
            payments: payments.iter().map(Into::into).collect(),
            mint,
            sets_records,
            sets_wallet_rules,
            signing_keys,
            holder_count,
            new_token_authority: new_authority.map(|it| it.to_string()).unwrap_or_default(),
        })
    }

    pub async fn find_wallet(
        &self,
        client: ClientId,
        request: proto::FindWalletRequest,
        scope: &Scope,
    ) -> CallResult<proto::FindWalletResponse> {
        let wallet = parse_address("wallet", &request.wallet)?;
        let search = Search {
            client,
            only_chain: None,
            start: SearchCursor::parse_token(&request.page_token)?,
            page_size: MAX_PAGE_CHAINS,
            concurrency: MAX_PAGE_CHAINS,
        };
        let includes_incoming = request.include_incoming;
        // These count even if their source is paused, so that its balances cannot be read.
        let incoming_chains = &Mutex::new(BTreeSet::new());
        let partial_sources = &Mutex::new(BTreeSet::new());
        let check_chain = |chain: ChainId, cursor: Option<(u8, DestinationCursor)>| async move {
            if !scope.contains(chain) {
                return Ok(CursorPage { items: Vec::new(), next: None });
            }
            let (page_index, start) =
                cursor.map_or((0, None), |(index, start)| (index, Some(start)));
            let ExitDestinations { chains: destinations, next, is_partial } =
                match includes_incoming {
                    true => {
                        let call = SearchExitDestinations { recipient: wallet, start };
                        self.call_chain(client, chain, 1, call).await?
                    }
                    false => ExitDestinations::default(),
                };
            // A lying source could otherwise keep the search from ever reaching the later chains.
            if next.is_some() && page_index == MAX_SOURCE_PAGES {
                return Err(refuse_reply(chain));
            }
            // Only the latest registry tells a new chain from one that the source has invented.
            if let Some(last_chain) = destinations.iter().max()
                && let Err(error) = self.check_chain(*last_chain).await
                && error.is_retriable()
            {
                return Err(error.into());
            }
            let chain_count = self.backend.get_registry().get_chain_count();
            incoming_chains.lock().extend(
                destinations.into_iter().map(|chain| chain.0).filter(|id| *id < chain_count),
            );
            partial_sources.lock().extend(is_partial.then_some(chain.0));
            let has_wallet = cursor.is_none() && self.has_wallet(client, chain, wallet).await?;
            // A page has room for all of its chains, so no item's cursor is used.
            let item = has_wallet.then_some((Default::default(), chain.0));
            Ok(CursorPage {
                items: Vec::from_iter(item),
                next: next.map(|next| (page_index + 1, next)),
            })
        };
        let page = self.search_chains(search, check_chain).await?;
        let incoming_chains = incoming_chains.lock().iter().copied().collect();
        let partially_searched_sources = partial_sources.lock().iter().copied().collect();
        Ok(proto::FindWalletResponse {
            chains: page.items,
            incoming_chains,
            partially_searched_sources,
            next_page_token: format_page_token(page.next),
            unanswered_chains: page.unanswered,
            has_denied_chains: self.has_denied_chains(scope),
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
        let call = ListBalances { wallet, after: None, max_count: 1 };
        let balances =
            self.call_chain(client, chain, 1, call).await.map(|page| page.balances.items);
        if balances.as_ref().is_ok_and(|balances| !balances.is_empty()) {
            return Ok(true);
        }
        let mut after = None;
        loop {
            let (kinds, order) = (EntryKind::ALL.to_vec(), Order::NewestFirst);
            let call = ListHistory { wallet, kinds, order, after, max_count: 1, reference: None };
            let entries = self.call_chain(client, chain, 1, call).await?.entries;
            if !entries.items.is_empty() {
                return Ok(true);
            }
            if entries.next.is_none() {
                return balances.map(|_| false);
            }
            after = entries.next;
        }
    }
}
