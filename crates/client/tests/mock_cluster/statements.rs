//! A statement whose entries do not add up never ends without an error.

use buttonwood_client::messages::chain::ChainReply;
use buttonwood_client::messages::listing::{CursorPage, EntryId, EntryKind, HistoryEntry};
use buttonwood_client::messages::statement::{EntryRange, StatementProgress};
use buttonwood_client::protocol::testing::TOKEN;
use buttonwood_client::protocol::*;
use buttonwood_client::statement::{Statement, StatementBalance, StatementQuery};
use buttonwood_client::*;

use crate::mock_server::*;

/// Just after the mock network's genesis.
const END_MS: u64 = 1_800_000_000_009;

fn build_debit(id: u64, amount: u128) -> HistoryEntry {
    HistoryEntry {
        id: EntryId(id),
        kind: EntryKind::Sent,
        height: Height(1),
        timestamp_ms: 0,
        booked_at_ms: END_MS - 4,
        source: ChainId(0),
        destination: ChainId(1),
        exit: Some((Position(id), ClaimMode::Manual)),
        sender: Address([1; 20]),
        recipient: Address([2; 20]),
        token: TOKEN,
        amount: Amount(amount),
        transfer_id: generate_transfer_id(),
        reference: None,
        terms: PaymentTerms::Final,
    }
}

/// Reads a statement that claims two debits from 10 to 4, and whose chain lists `entries`.
async fn read_balances(entries: Vec<HistoryEntry>) -> Result<Vec<u128>, ErrorCode> {
    let server = MockServer::start().await;
    let client = server.connect().await.with_retry_policy(RetryPolicy::none());
    let (opening, closing) = (Amount(10), Amount(4));
    let balance = StatementBalance { opening, closing, debit_count: 2, credit_count: 0 };
    let progress = StatementProgress {
        statement: Statement {
            to_ms: END_MS,
            balances: [(TOKEN, balance)].into(),
            ..Default::default()
        },
        period_entries: Some(EntryRange { after: EntryId(0), last_epoch: Default::default() }),
        unreverted_entries: None,
    };
    let page = CursorPage { items: entries, next: None };
    let mut replies =
        [ChainReply::GetStatement(progress), ChainReply::ListStatementEntries(page)].into_iter();
    server.rewrite_replies(move |_, _| Ok(replies.next().unwrap()));
    let (chain, scope) = (ChainId(0), Default::default());
    let query = StatementQuery { chain, scope, from_ms: 0, to_ms: Some(END_MS) };
    let (mut reader, mut balances) = (client.get_statement(query).await.unwrap(), Vec::new());
    while let Some(lines) = reader.read_lines().await.map_err(|error| error.code)? {
        balances.extend(lines.iter().map(|line| line.balance.0));
    }
    Ok(balances)
}

#[tokio::test]
async fn missing_repeated_altered_and_late_entries_fail_a_statement() {
    assert_eq!(read_balances(vec![build_debit(1, 2), build_debit(2, 4)]).await, Ok(vec![8, 4]));
    for entries in [
        vec![build_debit(1, 2)],
        vec![build_debit(1, 6)],
        vec![build_debit(1, 3), build_debit(1, 3)],
        vec![build_debit(1, 2), build_debit(2, 5)],
        vec![build_debit(1, 2), build_debit(2, 9)],
        vec![build_debit(1, 2), HistoryEntry { booked_at_ms: END_MS, ..build_debit(2, 4) }],
    ] {
        assert_eq!(
            read_balances(entries.clone()).await,
            Err(ErrorCode::InvalidResponse),
            "{entries:?}"
        );
    }
}
