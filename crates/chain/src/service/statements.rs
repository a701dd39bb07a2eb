//! Statements: the epochs that are booked in a period, the balances at its ends, and its entries.

use std::collections::BTreeMap;
use std::time::Duration;

use buttonwood_messages::listing::{CursorPage, EntryId, EntryKind, HistoryEntry};
use buttonwood_messages::statement::{
    EntryRange, EpochAnchor, GetStatement, ListStatementEntries, MAX_STATEMENT_PAGE_ENTRIES,
    MAX_STATEMENT_TOKENS, Statement, StatementBalance, StatementProgress, StatementScope,
};
use buttonwood_messages::{ApiError, ErrorCode, check_length};
use buttonwood_protocol::{Amount, BalanceTree, ChainId, Height, TokenId};
use buttonwood_storage::{Direction, StoreView};
use tokio::time::{Instant, sleep};

use super::Call;
use super::listings::list_holdings;
use crate::state::tables::{self, ViewedNodes};
use crate::state::{
    ChainMachine, ChainSnapshot, EntryLocation, EntryReader, EpochSource, ItemReader,
    report_read_failure,
};

/// A call starts no further read of entries after this time, or after this many.
const READ_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_CALL_READS: usize = 256;
/// A call waits this long for a checkpoint that completes its period. An idle network has one a second.
const COMPLETION_TIMEOUT: Duration = Duration::from_secs(3);
const COMPLETION_POLL_INTERVAL: Duration = Duration::from_millis(200);
/// What a read of the current balances is charged.
const BALANCE_LOOKUPS: usize = 1_000;

type EntryPage = CursorPage<HistoryEntry, EntryId>;

/// Returns the cursor that precedes the entries above `height`.
fn build_cursor_after(height: Height) -> EntryId {
    EntryId(EntryLocation::compute_id_bound(height) - 1)
}

fn build_range(opening_height: Height, last_epoch: EpochAnchor) -> Option<EntryRange> {
    let after = build_cursor_after(opening_height);
    (opening_height < last_epoch.height).then_some(EntryRange { after, last_epoch })
}

fn check_token_count(token_count: usize) -> Result<(), ApiError> {
    let message = format!(
        "the statement has more than {MAX_STATEMENT_TOKENS} tokens; ask for one token at a time"
    );
    let error = || ApiError::new(ErrorCode::RequestTooLarge, message);
    (token_count <= MAX_STATEMENT_TOKENS).then_some(()).ok_or_else(error)
}

/// Returns at most one more than `MAX_STATEMENT_TOKENS` balances.
fn read_balances(
    scope: StatementScope,
    tree: &mut BalanceTree,
    view: &StoreView,
) -> Result<Vec<(TokenId, Amount)>, ApiError> {
    let (nodes, max_count) = (&ViewedNodes(view), MAX_STATEMENT_TOKENS + 1);
    Ok(match (scope.wallet, scope.token) {
        (Some(wallet), Some(token)) => {
            let amount = tables::BALANCES.read(view, &(wallet, token));
            vec![(token, amount.map_err(report_read_failure)?.unwrap_or(Amount::ZERO))]
        }
        (Some(wallet), None) => {
            tables::list_balances(view, wallet, None, max_count).map_err(report_read_failure)?
        }
        (None, Some(token)) => {
            vec![(token, tree.get_balance(token, nodes).map_err(report_read_failure)?)]
        }
        (None, None) => {
            let holdings = list_holdings(tree, nodes, TokenId::from(0), max_count);
            let holdings = holdings.map_err(report_read_failure)?.items;
            holdings.iter().map(|holding| (holding.token, holding.amount)).collect()
        }
    })
}

/// Reverts the entries of the uncertified epoch at `height`, which `source` holds.
fn revert_epoch(
    mut statement: Statement,
    scope: StatementScope,
    (chain, height): (ChainId, Height),
    source: EpochSource,
) -> Result<Statement, ApiError> {
    let list_entries = |epoch: &dyn ItemReader, ()| {
        EntryReader { epoch, chain, height }.list_entries(EntryId(0), u32::MAX)
    };
    for page in source.read_items(&[(height, ())], list_entries)? {
        page.items.iter().for_each(|entry| statement.revert_entry(scope, entry));
    }
    Ok(statement)
}

impl Call<'_> {
    pub(super) async fn get_statement(
        &self,
        GetStatement { scope, from_ms, to_ms, progress }: GetStatement,
    ) -> Result<StatementProgress, ApiError> {
        self.confirm_recency().await?;
        let mut progress = match progress {
            Some(progress) => progress,
            None => self.start_statement(scope, from_ms, to_ms).await?,
        };
        if let Some(range) = progress.unreverted_entries {
            self.check_anchor(range.last_epoch).await?;
        }
        let _guard = self.epochs.acquire_statement_permit(self.client).await?;
        let deadline = Instant::now() + READ_TIMEOUT;
        for _ in 0..MAX_CALL_READS {
            let Some(range) = progress.unreverted_entries else { break };
            let page =
                self.read_entries(scope, range, MAX_STATEMENT_PAGE_ENTRIES, deadline).await?;
            page.items.iter().for_each(|entry| progress.statement.revert_entry(scope, entry));
            progress.unreverted_entries = page.next.map(|after| EntryRange { after, ..range });
            check_token_count(progress.statement.balances.len())?;
            if Instant::now() >= deadline {
                break;
            }
        }
        if progress.unreverted_entries.is_none() && scope.token.is_none() {
            progress.statement.balances.retain(|_, it| *it != StatementBalance::default());
        }
        Ok(progress)
    }

    pub(super) async fn list_statement_entries(
        &self,
        ListStatementEntries { scope, mut range, max_count }: ListStatementEntries,
    ) -> Result<EntryPage, ApiError> {
        let max_count = max_count.max(1) as usize;
        check_length("entries", max_count, MAX_STATEMENT_PAGE_ENTRIES)?;
        self.confirm_recency().await?;
        self.check_anchor(range.last_epoch).await?;
        let _guard = self.epochs.acquire_statement_permit(self.client).await?;
        let (mut page, deadline) =
            (EntryPage { items: Vec::new(), next: None }, Instant::now() + READ_TIMEOUT);
        for _ in 0..MAX_CALL_READS {
            let part =
                self.read_entries(scope, range, max_count - page.items.len(), deadline).await?;
            page.items.extend(part.items);
            page.next = part.next;
            // Filling the rest of a large page would read most of one block twice.
            let is_full =
                page.items.len() == max_count || page.items.len() >= MAX_STATEMENT_PAGE_ENTRIES / 2;
            match page.next {
                Some(after) if !is_full && Instant::now() < deadline => range.after = after,
                _ => break,
            }
        }
        Ok(page)
    }

    /// Returns the statement with the balances of a certified epoch at or after the end of its period.
    async fn start_statement(
        &self,
        scope: StatementScope,
        from_ms: u64,
        to_ms: Option<u64>,
    ) -> Result<StatementProgress, ApiError> {
        if let Some(to_ms) = to_ms.filter(|to_ms| *to_ms < from_ms) {
            let message = format!("to_ms {to_ms} is before from_ms {from_ms}");
            return Err(ApiError::new(ErrorCode::InvalidArgument, message));
        }
        let to_ms = self.wait_until_complete(from_ms, to_ms).await?;
        let closing_height =
            self.find_last_height(to_ms, self.epochs.get_certified_height()).await?;
        let opening_height = self.find_last_height(from_ms, closing_height).await?;
        let closing_epoch = self.load_anchor(closing_height).await?;
        let balances = BTreeMap::new();
        let statement = Statement { from_ms, to_ms, opening_height, closing_epoch, balances };
        let (statement, height) = self.add_certified_balances(statement, scope).await?;
        Ok(StatementProgress {
            statement,
            period_entries: build_range(opening_height, closing_epoch),
            unreverted_entries: build_range(opening_height, self.load_anchor(height).await?),
        })
    }

    /// Returns the end of the period, once the chain has the certificate of every epoch that can ever be
    /// booked before it.
    async fn wait_until_complete(
        &self,
        from_ms: u64,
        mut to_ms: Option<u64>,
    ) -> Result<u64, ApiError> {
        let deadline = Instant::now() + COMPLETION_TIMEOUT;
        loop {
            let booked_at_ms =
                self.load_booking_time(self.confirm_certified_height().await?).await?;
            if let Some(to_ms) = to_ms.filter(|to_ms| *to_ms <= booked_at_ms) {
                return Ok(to_ms);
            }
            // Checkpoint time never decreases, so no later header is booked before `time_ms`.
            let (height, time_ms) = self.fetch_certified_height().await?;
            self.epochs.wait_until_readable(height).await?;
            let end_ms = *to_ms.get_or_insert(time_ms.max(booked_at_ms + 1).max(from_ms));
            if end_ms <= time_ms {
                return Ok(end_ms);
            }
            if Duration::from_millis(end_ms - time_ms) > deadline - Instant::now() {
                let message = format!(
                    "the period is incomplete: it ends at {end_ms} ms, and the latest checkpoint's \
                     time is {time_ms} ms"
                );
                return Err(ApiError::new(ErrorCode::NotCertified, message));
            }
            sleep(COMPLETION_POLL_INTERVAL).await;
        }
    }

    /// Returns 0 for the genesis.
    async fn load_booking_time(&self, height: Height) -> Result<u64, ApiError> {
        let certificate = self.epochs.load_stored_certificate(self.client, height).await?;
        Ok(certificate.map_or(0, |certificate| certificate.inclusion.get_checkpoint().time_ms))
    }

    /// Returns the last height up to `max_height` that is booked before `time_ms`, or else 0.
    async fn find_last_height(&self, time_ms: u64, max_height: Height) -> Result<Height, ApiError> {
        let (mut low, mut high) = (0, max_height.0);
        while low < high {
            let middle = high - (high - low) / 2;
            match self.load_booking_time(Height(middle)).await? < time_ms {
                true => low = middle,
                false => high = middle - 1,
            }
        }
        Ok(Height(low))
    }

    async fn load_anchor(&self, height: Height) -> Result<EpochAnchor, ApiError> {
        let certificate = self.epochs.load_stored_certificate(self.client, height).await?;
        let header_hash = certificate.map(|it| it.header.compute_hash()).unwrap_or_default();
        Ok(EpochAnchor { height, header_hash })
    }

    /// Requires [`Self::confirm_recency`].
    async fn check_anchor(&self, anchor: EpochAnchor) -> Result<(), ApiError> {
        if self.is_certified(anchor.height).await?
            && self.load_anchor(anchor.height).await? == anchor
        {
            return Ok(());
        }
        let message = format!(
            "chain {} lacks the epoch at height {} that page_token names: a recovery has discarded \
             it, or the token is of another chain; ask for the statement again",
            self.sequencer.chain.id, anchor.height
        );
        Err(ApiError::new(ErrorCode::NotFound, message))
    }

    /// Sets both balances of each token to those of the latest certified epoch, and returns its height.
    async fn add_certified_balances(
        &self,
        mut statement: Statement,
        scope: StatementScope,
    ) -> Result<(Statement, Height), ApiError> {
        let (chain, known_height) = (self.sequencer.chain.id, self.epochs.get_certified_height());
        let copy_tree =
            |machine: &mut ChainMachine| (machine.copy_balance_tree(), machine.get_header().height);
        let read = move |(mut tree, height): (BalanceTree, Height), view: &StoreView| {
            let locate = |height| Ok((height, EpochSource::locate(view, chain, height, None)?));
            let sources = (known_height.next().0..=height.0).map(Height).map(locate);
            let sources = sources.collect::<Result<Vec<_>, buttonwood_storage::StorageError>>();
            Ok((
                read_balances(scope, &mut tree, view)?,
                height,
                sources.map_err(report_read_failure)?,
            ))
        };
        let (balances, applied_height, sources) =
            self.epochs.read_map(self.client, BALANCE_LOOKUPS, copy_tree, read).await?;
        check_token_count(balances.len())?;
        statement.balances.extend(balances.into_iter().map(|(token, amount)| {
            (token, StatementBalance { opening: amount, closing: amount, ..Default::default() })
        }));
        if self.epochs.wait_until_readable(applied_height).await.is_ok() {
            return Ok((statement, applied_height));
        }
        // The hub refuses the chain, so its last epochs may never be booked.
        for (height, source) in sources {
            let revert = move |source| revert_epoch(statement, scope, (chain, height), source);
            let cost = source.estimate_load_cost();
            statement = self.epochs.read_source(self.client, cost, source, revert).await?;
        }
        Ok((statement, known_height))
    }

    /// Reads at most `max_count` of the first entries of `range`, and returns those in `scope`.
    async fn read_entries(
        &self,
        scope: StatementScope,
        EntryRange { after, last_epoch }: EntryRange,
        max_count: usize,
        deadline: Instant,
    ) -> Result<EntryPage, ApiError> {
        let end = build_cursor_after(last_epoch.height);
        let mut page = match scope.wallet {
            _ if after >= end => EntryPage { items: Vec::new(), next: None },
            None => {
                let after = after.max(build_cursor_after(Height(0)));
                self.epochs.list_entries(self.client, after, last_epoch.height, max_count).await?
            }
            Some(wallet) => {
                let search = move |state: &ChainSnapshot, range, max_count| {
                    let index = &state.wallet_index;
                    index.search_entries(
                        &state.view,
                        (wallet, None),
                        &EntryKind::ALL,
                        range,
                        max_count,
                    )
                };
                let range = (0..end.0 + 1, Direction::Ascending);
                let matches = self.search_index(range, Some(after.0), max_count, search).await?;
                let ids = Vec::from_iter(matches.items.into_iter().map(EntryId));
                let items = self.epochs.read_entries(self.client, &ids, Some(deadline)).await?;
                let next = match items.len() < ids.len() {
                    true => items.last().map(|entry| entry.id),
                    false => matches.stopped_at.map(EntryId),
                };
                EntryPage { items, next }
            }
        };
        page.items.retain(|entry| scope.includes_entry(entry));
        page.next.take_if(|next| *next >= end);
        Ok(page)
    }
}
