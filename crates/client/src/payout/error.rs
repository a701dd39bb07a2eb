//! [`PayoutError`]: why a payout was refused or did not finish.

use buttonwood_messages::{ApiError, ErrorCode};
use buttonwood_protocol::OutputTerms;

use super::PayoutName;
use crate::failure::mark_undecided;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RowError {
    /// As a spreadsheet shows it.
    pub row_number: usize,
    pub cause: String,
}

/// After any variant but [`Self::Api`] and [`Self::RowsReturned`], this run has paid no row.
#[derive(Clone, Debug, thiserror::Error)]
pub enum PayoutError {
    /// The file, or the list of rows, is invalid as a whole.
    #[error("{0}")]
    InvalidInput(String),
    /// The file lacks a column that has no default.
    #[error("{0}")]
    MissingColumn(String),
    /// Rename each to a known column, or list it in `EntryOptions::ignored_columns`.
    #[error("the columns {0:?} are unknown, and could name another payer, destination or token")]
    UnknownColumns(Vec<String>),
    #[error("its {row_count} rows have {} errors", errors.len())]
    InvalidRows { row_count: usize, errors: Vec<RowError> },
    #[error(
        "this wallet has paid named payouts, and this one, which has no name, may be one of them"
    )]
    NameRequired,
    #[error("this wallet has already started the payout \"{0}\" with other rows")]
    NameConflict(PayoutName),
    #[error("this wallet has already started the payout \"{0}\" with other invoices")]
    InvoiceConflict(PayoutName),
    /// `terms` are those with which it resumes.
    #[error("this wallet has started the payout \"{name}\" with other terms: {terms}")]
    TermsConflict { name: PayoutName, terms: OutputTerms },
    /// No run of the payout pays those rows again.
    #[error("the destinations have returned {row_count} of the payout's rows")]
    RowsReturned { row_count: usize },
    #[error("this wallet has started the same rows under another name")]
    RepeatedRows,
    /// `start_time_ms` is a checkpoint time.
    #[error(
        "this wallet started the same rows, without a name, too long ago for this to be a retry"
    )]
    StaleUnnamedPayout { start_time_ms: u64 },
    #[error("cannot repeat the payout \"{name}\": {cause}")]
    InvalidRepeat { name: PayoutName, cause: &'static str },
    /// Some rows may be paid. Running the payout again never pays one twice.
    #[error(transparent)]
    Api(#[from] ApiError),
}

impl PayoutError {
    pub(super) const SELF_REPEAT: &str = "a payout cannot repeat itself";
    pub(super) const UNKNOWN_PREDECESSOR: &str =
        "this wallet has no payout of that name with these rows";
    pub(super) const UNPAID_PREDECESSOR: &str =
        "it has paid no row; run it again first, or name the latest payout that paid";

    /// For a payout that a recovery has left without its guards. `paid_rows` describes what is paid.
    pub(super) fn into_unfinished(self, paid_rows: &str) -> Self {
        if let Self::Api(_) = self {
            return self.into_undecided();
        }
        let message = format!(
            "{paid_rows}, but a recovery has voided the payout's start, and {self}; run it with its \
             original options, and never pay the same rows under a new name"
        );
        Self::Api(mark_undecided(ApiError::new(ErrorCode::TransferIdConflict, message)))
    }

    pub(super) fn into_undecided(self) -> Self {
        match self {
            Self::Api(error) => Self::Api(mark_undecided(error)),
            error => error,
        }
    }
}
