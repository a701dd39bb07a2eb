//! The audit of one chain: every witness, certificate and wallet operation, from public data alone.
//!
//! [`Auditor`] does no IO. [`audit_export`] feeds it from a file, [`audit_chain`] from a running
//! network, and [`export_chain`] writes the file.

mod auditor;
mod download;
mod epoch_check;
mod error;
mod export;
mod wallets;

pub use auditor::{AuditTotals, Auditor, ChainOrigin, EpochFigures};
pub use download::{DownloadError, audit_chain, export_chain};
pub use error::{AuditError, EpochFault};
pub use export::{ExportError, ExportReader, ExportWriter, audit_export};
