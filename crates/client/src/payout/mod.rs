//! Pays a list of payments exactly once, however often and on whichever machines it is run.
//!
//! A payout has a name, and its transfer ids derive from that name and its payments. Its progress
//! is therefore on the source chain, and it needs no local state: after an interruption or a
//! retriable error, run it again.
//!
//! On an upgraded chain, the wallet's records bind the name to the payments, and guard each row. On
//! another chain, and for a payout that started there, self-transfers called guards and markers do.
//!
//! ```no_run
//! use buttonwood_client::payout::{EntryOptions, Payout, PayoutError, PayoutFile, PayoutOptions};
//! use buttonwood_client::protocol::ChainId;
//! use buttonwood_client::{Client, Wallet};
//!
//! # async fn pay(client: Client, wallet: Wallet, csv: Vec<u8>) -> Result<(), PayoutError> {
//! let source = ChainId(0);
//! let file = PayoutFile::parse(&csv)?;
//! let entry_options = EntryOptions { sender: Some(wallet.get_address()), ..Default::default() };
//! let rows = file.parse_rows(source, &client.get_registry(), entry_options)?;
//! let options = PayoutOptions { name: Some("2027-01".parse()?), ..Default::default() };
//! let payout = Payout::new(&client, &wallet, source, &rows, options)?;
//!
//! let run = payout.look_up().await?; // finds what earlier runs have paid, and pays nothing
//! let result = run.pay_and_settle().await;
//! for (row, outcome) in file.get_rows().iter().zip(payout.list_outcomes()) {
//!     println!("row {}: {:?}", row.number, outcome.status);
//! }
//! result
//! # }
//! ```
//!
//! A program that has no file builds each [`PayoutRow`] from an [`Output`].

mod absence;
mod error;
mod error_scope;
mod expiry_markers;
mod file;
mod guards;
mod invoices;
mod lookup;
mod name;
mod name_record;
mod outcome;
mod plan;
mod record_run;
mod record_start;
mod run;
mod settlement;
mod signing_window;
mod submission;

use std::collections::BTreeMap;
use std::sync::Arc;

pub use buttonwood_input::{DecimalSeparator, EntryOptions, Row};
use buttonwood_messages::{ApiError, ErrorCode};
use buttonwood_protocol::limits::MIN_LIFETIME_SECONDS;
use buttonwood_protocol::{
    Amount, ChainId, ClaimMode, Hash, OperationError, Output, OutputTerms, TokenId,
};

pub use self::error::{PayoutError, RowError};
pub use self::file::{MAX_FILE_BYTES, MAX_FILE_ROWS, PayoutFile};
pub use self::name::PayoutName;
use self::outcome::Outcomes;
pub use self::outcome::{PaymentOutcome, PaymentStatus};
use self::plan::{Plan, sum_payments};
pub use self::run::PayoutRun;
use crate::Client;
use crate::signing::WalletSigner;

/// Equal rows are separate payments, and the order of the rows does not matter.
#[derive(Clone, Copy, Debug)]
pub struct PayoutRow<'a> {
    /// Its destination may be the source chain. Its claim mode must be automatic, and
    /// [`PayoutOptions::terms`] sets its terms. Payments with different references are different.
    pub payment: Output,
    /// Tells equal payments with equal invoices apart, so that each keeps its outcome when the rows are
    /// reordered. It changes no transfer id.
    pub label: &'a str,
    /// Empty for none. A name that has paid other invoices refuses the payout. It is not published.
    pub invoice: &'a str,
}

impl From<Output> for PayoutRow<'_> {
    fn from(payment: Output) -> Self {
        Self { payment, label: "", invoice: "" }
    }
}

#[derive(Clone, Debug, Default)]
pub struct PayoutOptions {
    /// A wallet pays each name once on each chain. Only its first payout may go without one.
    pub name: Option<PayoutName>,
    /// The latest payout with the same payments, if this one is meant to pay them again.
    pub repeat_of: Option<PayoutName>,
    /// Of each payment to another chain. Every run of a payout needs those of its first.
    pub terms: OutputTerms,
}

/// A payout's payments, and what is known of each. Dropping any of its futures is safe.
pub struct Payout {
    client: Client,
    wallet: Arc<dyn WalletSigner>,
    options: PayoutOptions,
    plan: Plan,
    invoice_hash: Option<Hash>,
    outcomes: Outcomes,
}

fn refuse_argument(cause: impl std::fmt::Display) -> ApiError {
    ApiError::new(ErrorCode::InvalidArgument, cause)
}

impl Payout {
    /// Derives the payout's operations, and sends nothing. The deadline of `client`'s retry policy
    /// bounds each call and each wait for a certificate.
    pub fn new(
        client: &Client,
        wallet: &dyn WalletSigner,
        source: ChainId,
        rows: &[PayoutRow],
        options: PayoutOptions,
    ) -> Result<Self, PayoutError> {
        let is_payable = |PayoutRow { payment, .. }: &PayoutRow| {
            payment.amount != Amount::ZERO
                && payment.claim_mode == ClaimMode::Automatic
                && payment.terms == OutputTerms::Final
        };
        if rows.is_empty() || !rows.iter().all(is_payable) {
            let cause = "it needs at least one row, and each a nonzero amount, automatic claims and no terms of its own";
            return Err(PayoutError::InvalidInput(cause.to_owned()));
        }
        if let Some(seconds @ ..MIN_LIFETIME_SECONDS) = options.terms.get_lifetime_seconds() {
            return Err(PayoutError::InvalidInput(
                OperationError::ShortLifetime(seconds).to_string(),
            ));
        }
        let totals = sum_payments(rows.iter().map(|row| &row.payment)).map_err(|token| {
            let cause = format!("the amounts of token {token} exceed 2^128 - 1 base units");
            PayoutError::InvalidInput(cause)
        })?;
        let name = options.name.clone().unwrap_or_default();
        let plan =
            Plan::new(name, (source, wallet.get_address()), rows, totals).with_terms(options.terms);
        let outcomes = Outcomes::new(&plan);
        let invoice_hash = invoices::hash_invoices(rows, wallet);
        let (client, wallet) = (client.clone(), wallet.to_shared());
        Ok(Self { client, wallet, options, plan, invoice_hash, outcomes })
    }

    /// Returns the payout as a run on markers sees it, with no known outcome.
    fn remove_references(&self) -> Self {
        let payments = self.plan.payments.iter().map(|row| Output {
            reference: None,
            terms: OutputTerms::Final,
            ..*row
        });
        let options = PayoutOptions { terms: OutputTerms::Final, ..self.options.clone() };
        let rows = Vec::from_iter(payments.map(PayoutRow::from));
        Self::new(&self.client, &*self.wallet, self.plan.source, &rows, options)
            .expect("the rows are as valid as with their references")
    }

    pub fn get_name(&self) -> &PayoutName {
        &self.plan.name
    }

    /// Returns the sum of all rows for each token.
    pub fn get_totals(&self) -> &BTreeMap<TokenId, Amount> {
        &self.plan.totals
    }

    /// May be called during a look-up or a run, to show its progress.
    pub fn count_rows(&self, status: PaymentStatus) -> usize {
        self.outcomes.count_matching(|outcome| outcome.status == status)
    }

    /// Returns one outcome for each row, in the rows' order. They hold after an error too.
    pub fn list_outcomes(&self) -> Vec<PaymentOutcome> {
        let mut payment_indexes = vec![0; self.plan.payments.len()];
        for (payment_index, &row_index) in self.plan.row_indexes.iter().enumerate() {
            payment_indexes[row_index] = payment_index;
        }
        let outcomes = self.outcomes.lock();
        payment_indexes.into_iter().map(|index| outcomes[index].clone()).collect()
    }
}
