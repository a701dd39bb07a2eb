//! The audit of a chain's witnesses, certificates and wallet operations from public data alone, and
//! the reconciliation of supply over several chains.
//!
//! [`Auditor`] works in memory: [`audit_export`] feeds it from a file, and [`audit_chain`] from a
//! running network. [`SavedAudit`] keeps its state on disk, so that it can follow any length of
//! history and continue later. [`reconcile_chains`] compares saved audits.

mod auditor;
mod download;
mod epoch_check;
mod error;
mod export;
mod flows;
mod known_rotations;
mod partial_export;
mod reconciliation;
mod retirement_file;
mod saved_audit;
mod summary;
mod tables;
mod wallets;

pub use auditor::{Auditor, ChainOrigin, EpochStatistics, audit_export};
pub use download::{
    DownloadError, audit_chain, audit_with_known_registry, export_chain, fetch_certified_height,
};
pub use error::{AuditError, EpochFault};
pub use export::{
    EXPORT_MAGIC, ExportError, ExportHeader, ExportReader, ExportWriter, FrameFault, encode_export,
};
pub use flows::{Flow, Total};
pub use known_rotations::KnownRotations;
pub use partial_export::PartialExport;
pub use reconciliation::{
    Reconciliation, RouteReport, SupplyReport, Verdict, reconcile_chains, reconcile_with_unstarted,
};
pub use retirement_file::{
    RETIREMENT_MAGIC, RetirementBuilder, RetirementFile, RetirementFileError, is_in_gaps,
};
pub use saved_audit::{SavedAudit, list_saved_chains};
pub use summary::{AuditSummary, AuditTotals, Holdings};
