//! Binds a payout's name to its invoices, so that other invoices with equal amounts never count as paid.
//!
//! *Invoice guards* work as the name's do. Their first id depends on the name and the payments, and their
//! amounts encode a hash of the invoices. They execute before any row.

use buttonwood_protocol::{Hash, encode};
use sha2::{Digest, Sha256};

use super::guards::GuardState;
use super::outcome::Outcomes;
use super::plan::Guard;
use super::{Payout, PayoutError, PayoutRow};
use crate::signing::WalletSigner;

/// Gives an invoice and its cell in a results file the same text. That cell has spaces for control
/// characters, and a leading apostrophe if a spreadsheet would run it as a formula.
pub(super) fn normalize_invoice(invoice: &str) -> String {
    let invoice = invoice.replace(char::is_control, " ");
    invoice.trim_start_matches(|it: char| it == '\'' || it.is_whitespace()).trim_end().to_owned()
}

/// Returns `None` if no row has an invoice. The wallet's secret salts the hash, because guards are public.
pub(super) fn hash_invoices(rows: &[PayoutRow], wallet: &dyn WalletSigner) -> Option<Hash> {
    let rows = rows.iter().map(|row| (row.payment, normalize_invoice(row.invoice)));
    let rows = rows.filter(|(_, invoice)| !invoice.is_empty());
    let mut encodings = Vec::from_iter(rows.map(|row| encode(&row)));
    encodings.sort_unstable();
    let input = ("buttonwood-payout-1", "invoices", wallet.get_invoice_salt(), &encodings);
    (!encodings.is_empty()).then(|| Sha256::digest(encode(&input)).into())
}

impl Payout {
    fn build_invoice_guards(&self) -> Option<Vec<Guard>> {
        self.invoice_hash.map(|hash| self.plan.build_invoice_guards(&hash))
    }

    /// Must follow the look-up of the rows, whose guards have then executed. Returns false if the
    /// rows have invoices, and the chain has no record of any.
    pub(super) async fn check_invoices(&self) -> Result<bool, PayoutError> {
        let Some(guards) = self.build_invoice_guards() else { return Ok(true) };
        let error = match self.look_up_guards(guards).await {
            Ok(GuardState::Absent) => return Ok(false),
            Ok(GuardState::Started { .. }) => return Ok(true),
            Ok(GuardState::Conflicting) => PayoutError::InvoiceConflict(self.plan.name.clone()),
            Err(error) => PayoutError::from(error).into_undecided(),
        };
        // The rows that were found may be the payments of other invoices.
        *self.outcomes.lock() = std::mem::take(&mut *Outcomes::new(&self.plan).lock());
        Err(error)
    }

    /// Only a run that has found no paid row may call this: another's invoices are unknown.
    pub(super) async fn record_invoices(&self) -> Result<(), PayoutError> {
        let Some(guards) = self.build_invoice_guards() else { return Ok(()) };
        match self.submit_guards(guards).await? {
            true => Ok(()),
            false => Err(PayoutError::InvoiceConflict(self.plan.name.clone())),
        }
    }
}
