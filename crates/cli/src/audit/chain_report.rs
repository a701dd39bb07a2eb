//! `audit`: verifies one chain, and reports what its own data shows.

use std::path::PathBuf;

use buttonwood_audit::AuditSummary;
use buttonwood_client::ErrorCode;
use buttonwood_protocol::Registry;
use clap::Args;
use serde_json::{Value, json};

use super::run::{AuditRun, AuditedChain};
use super::tables::{format_total, write_csv};
use crate::arguments::GlobalOptions;
use crate::failure::{Failure, FailureClass};
use crate::views::{add_amount, add_token};

const CREDIT_COLUMNS: [&str; 7] =
    ["source", "token", "symbol", "credit_count", "credited", "source_height", "source_exit_count"];

#[derive(Args)]
pub struct AuditArguments {
    /// Ranges of one chain, in any order. They may overlap
    #[arg(required = true, value_name = "EXPORT_FILE")]
    export_files: Vec<PathBuf>,
    /// Continue from the state in this directory, and save it there
    #[arg(long, value_name = "DIRECTORY")]
    state: Option<PathBuf>,
    /// Also write the credits from each source as CSV
    #[arg(long, value_name = "FILE")]
    credits_csv: Option<PathBuf>,
}

pub async fn run_audit(
    arguments: AuditArguments,
    options: &GlobalOptions,
) -> Result<Value, Failure> {
    let run = AuditRun::new(options, arguments.state.as_deref())?;
    let files = run.group_files(&arguments.export_files)?;
    if let [first, second, ..] = Vec::from_iter(files.keys())[..] {
        let message = format!(
            "the exports are of chains {first} and {second}; `reconcile` takes several chains"
        );
        return Err(Failure::from_code(ErrorCode::InvalidArgument, message));
    }
    let AuditedChain { audit, previous_height } = run.audit_chains(files).await?.remove(0);
    let (summary, registry) = (audit.get_summary(), audit.build_registry()?);
    if let Some(version) = audit.find_unverified_rotation(&registry) {
        let message = format!(
            "found no fault, but the last epoch has no proof since registry version {version} retired \
             its aggregator key; export it again"
        );
        return Err(Failure::new(FailureClass::Incomplete, "AUDIT_INCOMPLETE", message));
    }
    if let Some(path) = &arguments.credits_csv {
        write_csv(path, &CREDIT_COLUMNS, list_credit_rows(summary, &registry))?;
    }
    let AuditSummary { header, totals, .. } = summary;
    let sums = audit.get_holdings().sums.iter();
    let holdings = sums.map(|(token, sum)| add_amount(json!({}), *token, *sum, &registry));
    Ok(json!({
        "result": "passed",
        "network": run.get_network().to_string(),
        "chain": header.chain.0,
        "height": header.height.0,
        "header_hash": hex::encode(header.compute_hash()),
        "new_epoch_count": header.height.0 - previous_height.0,
        "registry_version": registry.get_version().0,
        "operation_count": totals.operation_count,
        "exit_count": totals.exit_count,
        "claim_count": totals.claim_count,
        "witness_bytes": totals.witness_bytes,
        "holdings": Vec::from_iter(holdings),
        "credits": Vec::from_iter(list_credit_rows(summary, &registry)),
    }))
}

fn list_credit_rows(summary: &AuditSummary, registry: &Registry) -> impl Iterator<Item = Value> {
    summary.credits.iter().map(|(&(source, token), flow)| {
        let latest = &summary.latest_sources[&source];
        let first_position = registry.get_first_header(source).map(|it| it.first_position);
        let next_position = latest.first_position.0.saturating_add(latest.exit_count.into());
        let exit_count = first_position.and_then(|first| next_position.checked_sub(first.0));
        let mut row = add_token(json!({ "source": source.0 }), token, registry);
        row["credit_count"] = json!(flow.count);
        row["credited"] = json!(format_total(flow.amount, token, registry));
        row["source_height"] = json!(latest.height.0);
        row["source_exit_count"] = json!(exit_count);
        row
    })
}
