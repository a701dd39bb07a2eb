//! A statement as CSV and as JSON. Both have the same fields for a line.

use std::io::{self, Write};

use buttonwood_client::statement::{Side, StatementLine};
use buttonwood_input::escape_inner_formulas;
use buttonwood_input::format_decimal;
use buttonwood_protocol::{Amount, Height, Reference, TokenId};
use serde_json::{Value, json};

use super::{StatementContext, StatementWriter, WRITE_ACTION};
use crate::failure::{Failure, IoContext};
use crate::output::{escape_cell, format_precise_time};
use crate::views::{add_token, get_kind_name};

const COLUMNS: [&str; 19] = [
    "booked_at",
    "height",
    "kind",
    "side",
    "wallet",
    "token",
    "symbol",
    "amount",
    "base_units",
    "balance",
    "balance_base_units",
    "counterparty_chain",
    "counterparty",
    "transfer_id",
    "position",
    "entry_id",
    "reference",
    "original_position",
    "return_reason",
];

type Row = [Value; COLUMNS.len()];

impl StatementContext<'_> {
    /// Returns `amount` in the token's decimals, which is null for an unlisted token, and in base units.
    fn describe_amount(self, token: TokenId, amount: Amount) -> [Value; 2] {
        let listing = self.registry.get_token_listing(token);
        [listing.map(|it| format_decimal(amount, it.decimals)).into(), amount.to_string().into()]
    }

    fn describe_symbol(self, token: TokenId) -> Value {
        self.registry.get_token_listing(token).map(|listing| listing.symbol.as_str()).into()
    }

    fn build_line_row(self, StatementLine { entry, side, balance }: &StatementLine) -> Row {
        let (side, wallet, counterparty_chain, counterparty) = match side {
            Side::Debit => ("debit", entry.sender, entry.destination, entry.recipient),
            Side::Credit => ("credit", entry.recipient, entry.source, entry.sender),
        };
        let [amount, base_units] = self.describe_amount(entry.token, entry.amount);
        let [balance, balance_base_units] = self.describe_amount(entry.token, *balance);
        [
            format_precise_time(entry.booked_at_ms).into(),
            entry.height.0.into(),
            get_kind_name(entry.kind).into(),
            side.into(),
            wallet.to_string().into(),
            entry.token.to_string().into(),
            self.describe_symbol(entry.token),
            amount,
            base_units,
            balance,
            balance_base_units,
            counterparty_chain.0.into(),
            counterparty.to_string().into(),
            entry.transfer_id.to_string().into(),
            entry.exit.map(|(position, _)| position.to_string()).into(),
            self.format_entry_id(entry).into(),
            entry.reference.as_ref().map(Reference::as_str).into(),
            entry.terms.get_origin().map(|(position, _)| position.to_string()).into(),
            entry.terms.get_origin().map(|(_, reason)| reason.get_name()).into(),
        ]
    }

    fn build_balance_row(
        self,
        (kind, time_ms, height): (&str, u64, Height),
        token: TokenId,
        amount: Amount,
    ) -> Row {
        let [balance, balance_base_units] = self.describe_amount(token, amount);
        let mut fields = json!({
            "booked_at": format_precise_time(time_ms),
            "height": height.0,
            "kind": kind,
            "wallet": self.scope.wallet.map(|wallet| wallet.to_string()),
            "token": token.to_string(),
            "symbol": self.describe_symbol(token),
            "balance": balance,
            "balance_base_units": balance_base_units,
        });
        COLUMNS.map(|name| fields[name].take())
    }
}

/// Returns all of a statement but its lines.
pub fn describe_statement(context: StatementContext) -> Value {
    let StatementContext { chain, scope, statement, registry, .. } = context;
    let balances = statement.balances.iter().map(|(&token, balance)| {
        let mut view = add_token(json!({}), token, registry);
        for (name, amount) in [("opening", balance.opening), ("closing", balance.closing)] {
            let [decimal, base_units] = context.describe_amount(token, amount);
            view[name] = decimal;
            view[format!("{name}_base_units")] = base_units;
        }
        view["debit_count"] = balance.debit_count.into();
        view["credit_count"] = balance.credit_count.into();
        view
    });
    json!({
        "network_id": registry.get_network().to_string(),
        "chain": chain.0,
        "wallet": scope.wallet.map(|wallet| wallet.to_string()),
        "from": format_precise_time(statement.from_ms),
        "to": format_precise_time(statement.to_ms),
        "opening_height": statement.opening_height.0,
        "closing_height": statement.closing_epoch.height.0,
        "balances": Vec::from_iter(balances),
    })
}

/// Writes a row for each token's opening balance, each line, and each token's closing balance.
pub struct CsvWriter<'a, W: Write> {
    context: StatementContext<'a>,
    writer: csv::Writer<W>,
}

impl<'a, W: Write> CsvWriter<'a, W> {
    pub fn start(context: StatementContext<'a>, output: W) -> Result<Self, Failure> {
        let (mut writer, statement) =
            (Self { context, writer: csv::Writer::from_writer(output) }, context.statement);
        writer.write_row(COLUMNS.map(Value::from))?;
        let opening = ("opening_balance", statement.from_ms, statement.opening_height);
        for (token, balance) in &statement.balances {
            writer.write_row(context.build_balance_row(opening, *token, balance.opening))?;
        }
        Ok(writer)
    }

    fn write_row(&mut self, row: Row) -> Result<(), Failure> {
        let written = row.iter().try_for_each(|cell| match cell {
            Value::Null => self.writer.write_field(""),
            Value::String(text) if text.contains(';') => {
                self.writer.write_field(&*escape_inner_formulas(&escape_cell(text), b','))
            }
            Value::String(text) => self.writer.write_field(&*escape_cell(text)),
            number => self.writer.write_field(number.to_string()),
        });
        let written = written.and_then(|()| self.writer.write_record(None::<&str>));
        written.map_err(io::Error::from).with_action(WRITE_ACTION)
    }
}

impl<W: Write> StatementWriter for CsvWriter<'_, W> {
    fn write_line(&mut self, line: &StatementLine) -> Result<(), Failure> {
        self.write_row(self.context.build_line_row(line))
    }

    fn finish(mut self) -> Result<(), Failure> {
        let statement = self.context.statement;
        let closing = ("closing_balance", statement.to_ms, statement.closing_epoch.height);
        for (token, balance) in &statement.balances {
            self.write_row(self.context.build_balance_row(closing, *token, balance.closing))?;
        }
        self.writer.flush().with_action(WRITE_ACTION)
    }
}

/// Writes [`describe_statement`] with the lines as its field `entries`, on one line.
pub struct JsonWriter<'a, W> {
    context: StatementContext<'a>,
    output: W,
    has_lines: bool,
}

impl<'a, W: Write> JsonWriter<'a, W> {
    pub fn start(context: StatementContext<'a>, mut output: W) -> Result<Self, Failure> {
        let fields = describe_statement(context).to_string();
        let open_object = fields.strip_suffix('}').expect("the description is an object");
        write!(output, "{open_object},\"entries\":[").with_action(WRITE_ACTION)?;
        Ok(Self { context, output, has_lines: false })
    }

    fn write_row(&mut self, row: Row) -> io::Result<()> {
        let mut prefix = if std::mem::replace(&mut self.has_lines, true) { ",{\"" } else { "{\"" };
        for (name, cell) in COLUMNS.iter().zip(&row) {
            for part in [std::mem::replace(&mut prefix, ",\""), name, "\":"] {
                self.output.write_all(part.as_bytes())?;
            }
            serde_json::to_writer(&mut self.output, cell)?;
        }
        self.output.write_all(b"}")
    }
}

impl<W: Write> StatementWriter for JsonWriter<'_, W> {
    fn write_line(&mut self, line: &StatementLine) -> Result<(), Failure> {
        self.write_row(self.context.build_line_row(line)).with_action(WRITE_ACTION)
    }

    fn finish(mut self) -> Result<(), Failure> {
        self.output.write_all(b"]}\n").and_then(|()| self.output.flush()).with_action(WRITE_ACTION)
    }
}
