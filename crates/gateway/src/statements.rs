//! The two calls of a statement. Their page tokens hold all of its state.

use buttonwood_api::field::{parse_address, parse_chain, parse_text, refuse_field, require_field};
use buttonwood_api::listing::{format_page_token, parse_bounded_page_size, parse_page_token};
use buttonwood_api::proto;
use buttonwood_messages::chain::ClientId;
use buttonwood_messages::statement::{
    EntryRange, GetStatement, ListStatementEntries, MAX_STATEMENT_PAGE_ENTRIES, StatementProgress,
    StatementScope,
};
use buttonwood_protocol::{ChainId, Height};

use crate::gateway::{BULK_READ_ITEMS, CallResult, Gateway, refuse_reply};

/// The chain, the scope, `from_ms` and `to_ms`.
type StatementKey = (ChainId, StatementScope, u64, Option<u64>);

impl Gateway {
    pub async fn get_statement(
        &self,
        client: ClientId,
        request: proto::GetStatementRequest,
    ) -> CallResult<proto::GetStatementResponse> {
        let chain = parse_chain("chain", request.chain)?;
        let scope = StatementScope {
            wallet: request.wallet.map(|text| parse_address("wallet", &text)).transpose()?,
            token: request.token.map(|text| parse_text("token", &text)).transpose()?,
        };
        let (from_ms, to_ms) = (request.from_ms.unwrap_or(0), request.to_ms);
        let key = (chain, scope, from_ms, to_ms);
        let (token_key, progress) =
            parse_page_token::<(StatementKey, StatementProgress)>(&request.page_token)?.unzip();
        if token_key.is_some_and(|token_key| token_key != key) {
            return Err(refuse_field("page_token", "the token is of another request").into());
        }
        let call = GetStatement { scope, from_ms, to_ms, progress };
        let progress = self.call_chain(client, chain, BULK_READ_ITEMS, call).await?;
        if progress.unreverted_entries.is_some() {
            let next_page_token = format_page_token(Some((key, progress)));
            return Ok(proto::GetStatementResponse { next_page_token, ..Default::default() });
        }
        if let Some(to_ms) = to_ms.filter(|_| progress.statement.closing_epoch.height == Height(0))
        {
            // Its balances would be allocations that did not exist yet.
            let genesis_ms = self.backend.load_genesis().await?.time_ms;
            if to_ms <= genesis_ms {
                let cause = format!("the period ends before the genesis, at {genesis_ms} ms");
                return Err(refuse_field("to_ms", cause).into());
            }
        }
        let mut balances = progress.statement.balances.values();
        let has_entries = balances.any(|it| it.debit_count > 0 || it.credit_count > 0);
        let entries = progress.period_entries.filter(|_| has_entries).map(|range| (scope, range));
        // A recovery rotates the aggregator's key. Without one, a statement needs no aggregator.
        let mut first_loss = None;
        if has_entries && self.backend.get_registry().get_aggregator_key().1.0 > 0 {
            let fetch_loss = async { self.backend.fetch_first_loss().await };
            first_loss = self.loss_fetches.run_fetch(fetch_loss).await?;
        }
        Ok(proto::GetStatementResponse {
            first_recovery_cut_ms: first_loss.map(|loss| loss.cut_time_ms),
            ..proto::GetStatementResponse::new(&progress.statement, format_page_token(entries))
        })
    }

    pub async fn list_statement_entries(
        &self,
        client: ClientId,
        request: proto::ListStatementEntriesRequest,
    ) -> CallResult<proto::ListStatementEntriesResponse> {
        let chain = parse_chain("chain", request.chain)?;
        let (scope, range) = require_field("page_token", parse_page_token(&request.page_token)?)?;
        let max_count = parse_bounded_page_size(request.page_size, MAX_STATEMENT_PAGE_ENTRIES)?;
        let call = ListStatementEntries { scope, range, max_count };
        let page = self.call_chain(client, chain, BULK_READ_ITEMS, call).await?;
        if page.items.len() > max_count as usize || page.next.is_some_and(|id| id <= range.after) {
            return Err(refuse_reply(chain));
        }
        let next = page.next.map(|after| (scope, EntryRange { after, ..range }));
        let entries = page.items.iter().map(|entry| proto::StatementEntry::new(entry, scope));
        Ok(proto::ListStatementEntriesResponse {
            entries: entries.collect(),
            next_page_token: format_page_token(next),
        })
    }
}
