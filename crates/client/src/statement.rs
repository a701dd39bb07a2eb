//! Statements of a wallet or a chain. No proof covers them, but a [`StatementReader`] checks that the
//! entries lead from each opening balance to the closing one.

use std::collections::BTreeMap;

use buttonwood_api::proto;
use buttonwood_messages::ApiError;
use buttonwood_messages::listing::{EntryId, HistoryEntry};
use buttonwood_messages::statement::MAX_STATEMENT_PAGE_ENTRIES;
pub use buttonwood_messages::statement::{Side, Statement, StatementBalance, StatementScope};
use buttonwood_protocol::{Amount, ChainId, TokenId};
use tokio::task::JoinSet;

use crate::Client;
use crate::failure::{Failure, accept_field, check_match};

#[derive(Clone, Copy, Debug)]
pub struct StatementQuery {
    pub chain: ChainId,
    pub scope: StatementScope,
    /// The first booking time of the period. 0 starts at the genesis.
    pub from_ms: u64,
    /// The first booking time after it. `None` ends it after every epoch that is certified at the call.
    pub to_ms: Option<u64>,
}

/// One side of an entry. In a chain's statement, a local transfer has two lines.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StatementLine {
    pub entry: HistoryEntry,
    pub side: Side,
    /// Of the entry's token in the statement's wallet or chain, after this line.
    pub balance: Amount,
}

/// Applies a statement's entries to its opening balances.
struct RunningBalances {
    scope: StatementScope,
    /// Each `closing` balance and count covers the entries so far.
    balances: BTreeMap<TokenId, StatementBalance>,
    last_id: Option<EntryId>,
}

impl RunningBalances {
    fn new(scope: StatementScope, statement: &Statement) -> Self {
        let balances =
            statement.balances.iter().map(|(token, &StatementBalance { opening, .. })| {
                (*token, StatementBalance { opening, closing: opening, ..Default::default() })
            });
        Self { scope, balances: balances.collect(), last_id: None }
    }

    /// Returns `None` if `entry` cannot be the next one of `statement`.
    fn apply_entry(
        &mut self,
        statement: &Statement,
        entry: HistoryEntry,
        lines: &mut Vec<StatementLine>,
    ) -> Option<()> {
        let is_valid = self.last_id.replace(entry.id) < Some(entry.id)
            && (statement.from_ms..statement.to_ms).contains(&entry.booked_at_ms)
            && self.scope.includes_entry(&entry);
        let running = self.balances.get_mut(&entry.token).filter(|_| is_valid)?;
        for side in self.scope.list_sides(&entry) {
            let (balance, count) = match side {
                Side::Debit => {
                    (running.closing.checked_sub(entry.amount), &mut running.debit_count)
                }
                Side::Credit => {
                    (running.closing.checked_add(entry.amount), &mut running.credit_count)
                }
            };
            (running.closing, *count) = (balance?, *count + 1);
            lines.push(StatementLine { entry, side, balance: running.closing });
        }
        Some(())
    }
}

/// Downloads a statement's entries, one page ahead of its caller.
pub struct StatementReader {
    client: Client,
    chain: ChainId,
    statement: Statement,
    first_recovery_cut_ms: Option<u64>,
    running: RunningBalances,
    /// Of the next page. Empty after the last.
    page_token: String,
    /// The download of that page, once it has started.
    download: JoinSet<Result<proto::ListStatementEntriesResponse, ApiError>>,
    /// Set for good once the entries contradict the balances.
    mismatch: Option<ApiError>,
}

impl Client {
    /// Returns the balances of a complete period. It retries `NotCertified` while the period is
    /// incomplete. Its time grows with the number of entries from `from_ms` until now.
    pub async fn get_statement(&self, query: StatementQuery) -> Result<StatementReader, ApiError> {
        let StatementQuery { chain, scope, from_ms, to_ms } = query;
        let mut page_token = String::new();
        loop {
            let token = &page_token;
            let call = self.caller.call_download(Some(chain), |server| async move {
                let request = proto::GetStatementRequest {
                    chain: Some(chain.0),
                    wallet: scope.wallet.map(|wallet| wallet.to_string()),
                    token: scope.token.map(|token| token.to_string()),
                    from_ms: Some(from_ms),
                    to_ms,
                    page_token: token.clone(),
                };
                let response = server.stub.get_statement(request).await?.into_owned();
                if !response.next_page_token.is_empty() {
                    check_match(response.next_page_token != *token, "next_page_token")?;
                    return Ok((None, response.next_page_token));
                }
                let statement: Statement = accept_field((&response).try_into())?;
                let is_match = statement.from_ms == from_ms
                    && to_ms.map_or(statement.to_ms >= from_ms, |to_ms| to_ms == statement.to_ms);
                check_match(is_match, "the period")?;
                Ok((Some((statement, response.first_recovery_cut_ms)), response.entries_page_token))
            });
            let statement;
            (statement, page_token) = call.await?;
            if let Some((statement, first_recovery_cut_ms)) = statement {
                return Ok(StatementReader {
                    client: self.clone(),
                    chain,
                    running: RunningBalances::new(scope, &statement),
                    statement,
                    first_recovery_cut_ms,
                    page_token,
                    download: JoinSet::new(),
                    mismatch: None,
                });
            }
        }
    }

    async fn fetch_statement_page(
        self,
        chain: ChainId,
        page_token: String,
    ) -> Result<proto::ListStatementEntriesResponse, ApiError> {
        let page_token = &page_token;
        let call = self.caller.call_download(Some(chain), |server| async move {
            let request = proto::ListStatementEntriesRequest {
                chain: Some(chain.0),
                page_token: page_token.clone(),
                page_size: Some(MAX_STATEMENT_PAGE_ENTRIES as u32),
            };
            let response = server.stub.list_statement_entries(request).await?.into_owned();
            check_match(response.next_page_token != *page_token, "next_page_token")?;
            Ok(response)
        });
        call.await
    }
}

impl StatementReader {
    pub fn get_statement(&self) -> &Statement {
        &self.statement
    }

    /// An entry that is booked after this time may have the `id` of one that a recovery has discarded.
    pub fn get_first_recovery_cut_ms(&self) -> Option<u64> {
        self.first_recovery_cut_ms
    }

    /// Returns the next lines, oldest first, which may be none. It returns `None` only once all lines
    /// have added up to the closing balances, and otherwise fails with `InvalidResponse`. After any other
    /// error, the call may be repeated.
    pub async fn read_lines(&mut self) -> Result<Option<Vec<StatementLine>>, ApiError> {
        self.mismatch.clone().map_or(Ok(()), Err)?;
        self.start_download();
        let Some(download) = self.download.join_next().await else {
            let is_balanced = self.running.balances == self.statement.balances;
            return is_balanced.then_some(None).ok_or_else(|| self.record_mismatch());
        };
        let page = download.expect("a download does not panic")?;
        self.page_token = page.next_page_token;
        self.start_download();
        let mut lines = Vec::with_capacity(page.entries.len());
        for message in &page.entries {
            let entry = HistoryEntry::try_from(&*message.entry).ok();
            let applied = entry
                .and_then(|entry| self.running.apply_entry(&self.statement, entry, &mut lines));
            applied.ok_or_else(|| self.record_mismatch())?;
        }
        Ok(Some(lines))
    }

    fn start_download(&mut self) {
        if self.download.is_empty() && !self.page_token.is_empty() {
            let (client, token) = (self.client.clone(), self.page_token.clone());
            self.download.spawn(client.fetch_statement_page(self.chain, token));
        }
    }

    fn record_mismatch(&mut self) -> ApiError {
        let cause = "the statement's entries do not lead from its opening to its closing balances";
        self.mismatch.insert(Failure::from_invalid_response(cause).error).clone()
    }
}
