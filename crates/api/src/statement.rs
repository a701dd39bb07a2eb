//! The messages of statements.

use buttonwood_messages::ApiError;
use buttonwood_messages::listing::HistoryEntry;
use buttonwood_messages::statement::{
    EpochAnchor, Side, Statement, StatementBalance, StatementScope,
};
use buttonwood_protocol::{Hash, Height};
use hex::FromHex;

use crate::field::{parse_amount, parse_text, refuse_field, require_field};
use crate::listing::describe_unchecked_entry;
use crate::proto;

impl proto::GetStatementResponse {
    pub fn new(statement: &Statement, entries_page_token: String) -> Self {
        let balances = statement.balances.iter().map(|(token, balance)| proto::StatementBalance {
            token: token.to_string(),
            opening_amount: balance.opening.to_string(),
            closing_amount: balance.closing.to_string(),
            debit_count: Some(balance.debit_count),
            credit_count: Some(balance.credit_count),
        });
        Self {
            next_page_token: String::new(),
            from_ms: Some(statement.from_ms),
            to_ms: Some(statement.to_ms),
            opening_height: Some(statement.opening_height.0),
            closing_height: Some(statement.closing_epoch.height.0),
            closing_header_hash: hex::encode(statement.closing_epoch.header_hash),
            balances: balances.collect(),
            entries_page_token,
            first_recovery_cut_ms: None,
        }
    }
}

impl TryFrom<&proto::GetStatementResponse> for Statement {
    type Error = ApiError;

    fn try_from(response: &proto::GetStatementResponse) -> Result<Self, ApiError> {
        let balances = response.balances.iter().map(|message| {
            let balance = StatementBalance {
                opening: parse_amount("opening_amount", &message.opening_amount)?,
                closing: parse_amount("closing_amount", &message.closing_amount)?,
                debit_count: require_field("debit_count", message.debit_count)?,
                credit_count: require_field("credit_count", message.credit_count)?,
            };
            Ok((parse_text("token", &message.token)?, balance))
        });
        let header_hash = Hash::from_hex(&response.closing_header_hash);
        Ok(Self {
            from_ms: require_field("from_ms", response.from_ms)?,
            to_ms: require_field("to_ms", response.to_ms)?,
            opening_height: Height(require_field("opening_height", response.opening_height)?),
            closing_epoch: EpochAnchor {
                height: Height(require_field("closing_height", response.closing_height)?),
                header_hash: header_hash
                    .map_err(|error| refuse_field("closing_header_hash", error))?,
            },
            balances: balances.collect::<Result<_, ApiError>>()?,
        })
    }
}

impl proto::StatementEntry {
    pub fn new(entry: &HistoryEntry, scope: StatementScope) -> Self {
        let has_side = |expected| scope.list_sides(entry).any(|side| side == expected);
        Self {
            entry: describe_unchecked_entry(entry).into(),
            debit: has_side(Side::Debit),
            credit: has_side(Side::Credit),
        }
    }
}
