//! A statement as an ISO 20022 camt.053.001.08 message, with one `Stmt` element for each token.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::ops::Range;

use buttonwood_client::ErrorCode;
use buttonwood_client::statement::{Side, StatementBalance, StatementLine};
use buttonwood_input::format_decimal;
use buttonwood_protocol::{Address, Amount, ChainId, TokenId, encode};
use buttonwood_runtime::Host;
use quick_xml::escape::escape;
use ring::digest::{SHA256, digest};

use super::period::format_local_time;
use super::{StatementContext, StatementWriter, WRITE_ACTION};
use crate::failure::{Failure, IoContext};
use crate::output::format_precise_time;
use crate::views::get_kind_name;

const NAMESPACE: &str = "urn:iso:std:iso:20022:tech:xsd:camt.053.001.08";
/// The schema's limits on an amount.
const MAX_DIGITS: usize = 18;
const MAX_DECIMALS: usize = 5;
/// The code of ISO 4217 for no currency.
const NO_CURRENCY: &str = "XXX";
/// The entries of all tokens move from memory to the spool file at this size.
const MAX_BUFFERED_BYTES: usize = 16 << 20;

/// Returns an identifier of 32 characters. The schema allows 34 or 35, which is less than an address.
pub(super) fn derive_identifier(parts: &[u8]) -> String {
    hex::encode(&digest(&SHA256, parts).as_ref()[..16])
}

/// The balance of one token, and its entries so far.
#[derive(Default)]
struct Account {
    token: Option<TokenId>,
    name: String,
    currency: String,
    decimals: u8,
    balance: StatementBalance,
    /// The earlier `Ntry` elements, as ranges of the spool file.
    spooled: Vec<Range<u64>>,
    buffer: Vec<u8>,
}

impl Account {
    fn new(
        context: StatementContext,
        (token, balance): (TokenId, StatementBalance),
        uses_base_units: bool,
    ) -> Self {
        let listing = context.registry.get_token_listing(token);
        let symbol = listing.map_or("Token", |listing| &listing.symbol);
        let listing = listing.filter(|listing| !uses_base_units || listing.decimals == 0);
        let is_code = symbol.len() == 3 && symbol.bytes().all(|byte| byte.is_ascii_uppercase());
        let unit = if listing.is_some() { "" } else { " in base units" };
        Self {
            token: Some(token),
            name: format!("{symbol} {token}{unit}"),
            currency: if is_code && listing.is_some() { symbol } else { NO_CURRENCY }.to_owned(),
            decimals: listing.map_or(0, |listing| listing.decimals),
            balance,
            ..Self::default()
        }
    }

    /// Returns the `Amt` element. It never rounds.
    fn format_amount(&self, amount: Amount) -> Result<String, Failure> {
        let text = format_decimal(amount, self.decimals);
        let (integer, fraction) = text.split_once('.').unwrap_or((&text, ""));
        if fraction.len() <= MAX_DECIMALS && integer.len() + fraction.len() <= MAX_DIGITS {
            return Ok(format!("<Amt Ccy=\"{}\">{text}</Amt>", self.currency));
        }
        let remedy = if amount.to_string().len() <= MAX_DIGITS { "--base-units or " } else { "" };
        let message = format!(
            "camt.053 allows {MAX_DIGITS} digits with {MAX_DECIMALS} decimals, so it cannot hold the \
             amount {text} of {}; pass {remedy}another --format, or select another --token",
            self.name
        );
        Err(Failure::from_code(ErrorCode::InvalidArgument, message))
    }

    fn format_balance(&self, code: &str, amount: Amount, time: &str) -> Result<String, Failure> {
        Ok(format!(
            "<Bal><Tp><CdOrPrtry><Cd>{code}</Cd></CdOrPrtry></Tp>{}<CdtDbtInd>CRDT</CdtDbtInd>\
             <Dt><DtTm>{time}</DtTm></Dt></Bal>\n",
            self.format_amount(amount)?
        ))
    }

    /// Returns the `Stmt` element up to its entries.
    fn format_head(&self, context: StatementContext, created_at: &str) -> Result<String, Failure> {
        let StatementContext { chain, scope, statement, registry, .. } = context;
        let Self { name, currency, balance, .. } = self;
        let key = (registry.get_network(), chain, scope.wallet, self.token, self.decimals);
        let account_id = derive_identifier(&encode(&key));
        let id = derive_identifier(&encode(&(key, statement.from_ms, statement.to_ms)));
        // The schema's period includes its end.
        let last_ms = statement.to_ms.saturating_sub(1).max(statement.from_ms);
        let [from, to] =
            [statement.from_ms, last_ms].map(|it| format_local_time(it, context.utc_offset));
        let proxy = scope.wallet.map(|wallet| format!("<Prxy><Id>{wallet}</Id></Prxy>"));
        let StatementBalance { debit_count, credit_count, .. } = *balance;
        Ok(format!(
            "<Stmt>\n<Id>{id}</Id><CreDtTm>{created_at}</CreDtTm>\
             <FrToDt><FrDtTm>{from}</FrDtTm><ToDtTm>{to}</ToDtTm></FrToDt>\n\
             <Acct><Id><Othr><Id>{account_id}</Id></Othr></Id><Ccy>{currency}</Ccy><Nm>{name}</Nm>{proxy}\
             <Svcr><FinInstnId><Nm>Chain {chain}</Nm></FinInstnId></Svcr></Acct>\n{opening}{closing}\
             <TxsSummry><TtlNtries><NbOfNtries>{count}</NbOfNtries></TtlNtries>\
             <TtlCdtNtries><NbOfNtries>{credit_count}</NbOfNtries></TtlCdtNtries>\
             <TtlDbtNtries><NbOfNtries>{debit_count}</NbOfNtries></TtlDbtNtries></TxsSummry>\n",
            proxy = proxy.unwrap_or_default(),
            opening = self.format_balance("OPBD", balance.opening, &from)?,
            closing = self.format_balance("CLBD", balance.closing, &to)?,
            count = debit_count.saturating_add(credit_count),
        ))
    }

    fn add_entry(
        &mut self,
        context: StatementContext,
        StatementLine { entry, side, .. }: &StatementLine,
        id: &str,
    ) -> Result<(), Failure> {
        let amount = self.format_amount(entry.amount)?;
        let (suffix, indicator) = match side {
            Side::Debit => ('D', "DBIT"),
            Side::Credit => ('C', "CRDT"),
        };
        let format_account = |chain: ChainId, wallet: Address| {
            let id = derive_identifier(&encode(&(context.registry.get_network(), chain, wallet)));
            format!(
                "<Id><Othr><Id>{id}</Id></Othr></Id><Nm>Chain {chain}</Nm><Prxy><Id>{wallet}</Id></Prxy>"
            )
        };
        let remittance = entry.reference.map(|reference| {
            format!("<RmtInf><Ustrd>{}</Ustrd></RmtInf>", escape(reference.as_str()))
        });
        let return_information = entry.terms.get_origin().map(|(position, reason)| {
            format!(
                "<RtrInf><Rsn><Prtry>{}</Prtry></Rsn><AddtlInf>Returns position {position}</AddtlInf></RtrInf>",
                reason.get_name()
            )
        });
        writeln!(
            self.buffer,
            "<Ntry>{amount}<CdtDbtInd>{indicator}</CdtDbtInd><Sts><Cd>BOOK</Cd></Sts>\
             <BookgDt><DtTm>{time}</DtTm></BookgDt><ValDt><DtTm>{time}</DtTm></ValDt>\
             <AcctSvcrRef>{id}{suffix}</AcctSvcrRef><BkTxCd><Prtry><Cd>{kind}</Cd></Prtry></BkTxCd>\
             <NtryDtls><TxDtls><Refs><EndToEndId>{transfer_id}</EndToEndId></Refs>\
             <RltdPties><DbtrAcct>{debtor}</DbtrAcct><CdtrAcct>{creditor}</CdtrAcct></RltdPties>\
             {remittance}{return_information}</TxDtls></NtryDtls></Ntry>",
            time = format_local_time(entry.booked_at_ms, context.utc_offset),
            kind = get_kind_name(entry.kind),
            transfer_id = entry.transfer_id,
            remittance = remittance.unwrap_or_default(),
            return_information = return_information.unwrap_or_default(),
            debtor = format_account(entry.source, entry.sender),
            creditor = format_account(entry.destination, entry.recipient),
        )
        .with_action(WRITE_ACTION)
    }
}

/// The lines come in order of time and the message groups them by token, so they wait in a spool file.
pub struct CamtWriter<'a, W> {
    context: StatementContext<'a>,
    accounts: BTreeMap<Option<TokenId>, Account>,
    buffered_bytes: usize,
    spool: File,
    output: W,
}

impl<'a, W: Write> CamtWriter<'a, W> {
    pub fn new(
        context: StatementContext<'a>,
        uses_base_units: bool,
        spool: File,
        output: W,
    ) -> Result<Self, Failure> {
        let mut accounts = BTreeMap::new();
        for (&token, &balance) in &context.statement.balances {
            let account = Account::new(context, (token, balance), uses_base_units);
            account.format_head(context, "")?;
            accounts.insert(Some(token), account);
        }
        // A message needs a `Stmt` element.
        if accounts.is_empty() {
            let (name, currency) = ("No token".to_owned(), NO_CURRENCY.to_owned());
            accounts.insert(None, Account { name, currency, ..Account::default() });
        }
        Ok(Self { context, accounts, buffered_bytes: 0, spool, output })
    }

    fn spool_buffers(&mut self) -> io::Result<()> {
        let mut start = self.spool.stream_position()?;
        for account in self.accounts.values_mut().filter(|account| !account.buffer.is_empty()) {
            let buffer = std::mem::take(&mut account.buffer);
            self.spool.write_all(&buffer)?;
            account.spooled.push(start..start + buffer.len() as u64);
            start += buffer.len() as u64;
        }
        self.buffered_bytes = 0;
        Ok(())
    }
}

impl<W: Write> StatementWriter for CamtWriter<'_, W> {
    fn write_line(&mut self, line: &StatementLine) -> Result<(), Failure> {
        let account = self.accounts.get_mut(&Some(line.entry.token));
        let account = account.expect("the reader has found the line's token among the balances");
        let previous_bytes = account.buffer.len();
        account.add_entry(self.context, line, &self.context.format_entry_id(&line.entry))?;
        self.buffered_bytes += account.buffer.len() - previous_bytes;
        if self.buffered_bytes >= MAX_BUFFERED_BYTES {
            self.spool_buffers().with_action(WRITE_ACTION)?;
        }
        Ok(())
    }

    fn finish(self) -> Result<(), Failure> {
        let Self { context, accounts, mut spool, mut output, .. } = self;
        let StatementContext { chain, scope, statement, registry, .. } = context;
        let now_ms = Host::real().get_unix_time_ms();
        let period = (statement.from_ms, statement.to_ms);
        let id =
            derive_identifier(&encode(&(registry.get_network(), chain, scope, period, now_ms)));
        let created_at = format_precise_time(now_ms);
        writeln!(
            output,
            "<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n<Document xmlns=\"{NAMESPACE}\"><BkToCstmrStmt>\n\
             <GrpHdr><MsgId>{id}</MsgId><CreDtTm>{created_at}</CreDtTm></GrpHdr>"
        )
        .with_action(WRITE_ACTION)?;
        for account in accounts.into_values() {
            let head = account.format_head(context, &created_at)?;
            let mut write_element = || {
                output.write_all(head.as_bytes())?;
                for range in &account.spooled {
                    spool.seek(SeekFrom::Start(range.start))?;
                    io::copy(&mut (&spool).take(range.end - range.start), &mut output)?;
                }
                output.write_all(&account.buffer)?;
                output.write_all(b"</Stmt>\n")
            };
            write_element().with_action(WRITE_ACTION)?;
        }
        let end = output.write_all(b"</BkToCstmrStmt></Document>\n");
        end.and_then(|()| output.flush()).with_action(WRITE_ACTION)
    }
}
