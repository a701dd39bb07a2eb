//! The auditor's commands: `export`, `audit` and `reconcile`.

mod chain_report;
mod export;
mod reconciliation_report;
mod run;
mod tables;

use clap::Subcommand;
use serde_json::Value;

use crate::arguments::GlobalOptions;
use crate::failure::Failure;

#[derive(Subcommand)]
pub enum AuditCommand {
    /// Save a range of a chain's epochs, or of every chain's, for `audit` and `reconcile`
    Export(export::ExportArguments),
    /// Verify one chain's exports offline, and report its credits from each source
    Audit(chain_report::AuditArguments),
    /// Verify several chains' exports offline, match credits with exits, and sum each token's supply
    Reconcile(reconciliation_report::ReconcileArguments),
}

pub async fn run_command(command: AuditCommand, options: &GlobalOptions) -> Result<Value, Failure> {
    match command {
        AuditCommand::Export(arguments) => export::run_export(arguments, options).await,
        AuditCommand::Audit(arguments) => {
            #[cfg(all(target_os = "linux", target_env = "gnu"))]
            crate::heap_retention::retain_audit_pages();
            chain_report::run_audit(arguments, options).await
        }
        AuditCommand::Reconcile(arguments) => {
            reconciliation_report::run_reconciliation(arguments, options).await
        }
    }
}
