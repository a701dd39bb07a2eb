//! `reconcile`: verifies several chains, and reports their credits, exits and supplies together.

use std::path::PathBuf;

use buttonwood_audit::{
    AuditError, Reconciliation, RouteReport, SavedAudit, Verdict, list_saved_chains,
    reconcile_with_unstarted,
};
use buttonwood_client::ErrorCode;
use buttonwood_protocol::{ChainId, Height, Registry, RegistryVersion, TokenId};
use clap::Args;
use serde_json::{Value, json};
use tokio::task::spawn_blocking;

use super::export::{parse_marker_name, read_marker_version};
use super::run::{AuditRun, list_directory};
use super::tables::{format_total, write_csv};
use crate::arguments::GlobalOptions;
use crate::failure::{Failure, FailureClass, IoContext};
use crate::output::show_progress;
use crate::signals::StopSignals;
use crate::views::add_token;

/// A list of chains in an error message ends after this many. The report has them all.
const MAX_NAMED_CHAINS: usize = 10;
const SUPPLY_COLUMNS: [&str; 11] = [
    "token",
    "symbol",
    "result",
    "issued",
    "held",
    "in_flight",
    "sent_to_missing",
    "unmatched",
    "difference",
    "refunded",
    "stranded",
];
const ROUTE_COLUMNS: [&str; 13] = [
    "destination",
    "source",
    "token",
    "symbol",
    "result",
    "exit_count",
    "exited",
    "credit_count",
    "credited",
    "in_flight",
    "unmatched",
    "conflicting",
    "refunded",
];

#[derive(Args)]
pub struct ReconcileArguments {
    /// Ranges of any chains, in any order, or directories of *.export files. They may overlap
    #[arg(required_unless_present = "state", value_name = "EXPORT_FILE")]
    export_files: Vec<PathBuf>,
    /// Continue from the state in this directory, save it there, and include all of its chains
    #[arg(long, value_name = "DIRECTORY")]
    state: Option<PathBuf>,
    /// Report this chain's credits against each source's exits; repeat it for more chains
    #[arg(long, value_name = "CHAIN")]
    credits_of: Vec<ChainId>,
    /// Also write every chain's credits against each source's exits as CSV
    #[arg(long, value_name = "FILE")]
    credits_csv: Option<PathBuf>,
    /// Also write each token's supply as CSV
    #[arg(long, value_name = "FILE")]
    supply_csv: Option<PathBuf>,
}

pub async fn run_reconciliation(
    arguments: ReconcileArguments,
    options: &GlobalOptions,
) -> Result<Value, Failure> {
    let run = AuditRun::new(options, arguments.state.as_deref())?;
    let mut files = run.group_files(&arguments.export_files)?;
    if let Some(directory) = arguments.state.as_deref().filter(|directory| directory.exists()) {
        let chains = list_saved_chains(directory);
        for chain in chains.with_action(format_args!("read {}", directory.display()))? {
            files.entry(chain).or_default();
        }
    }
    let unexported =
        files.iter().filter(|(_, files)| files.is_empty() && !arguments.export_files.is_empty());
    let unexported = Vec::from_iter(unexported.map(|(chain, _)| *chain));
    let mut unfinished = Vec::new();
    for directory in arguments.export_files.iter().filter(|path| path.is_dir()) {
        for path in list_directory(directory)? {
            if let Some((chain, height)) = parse_marker_name(&path) {
                unfinished.push((chain, height, read_marker_version(&path)?));
            }
        }
    }
    let chains = run.audit_chains(files).await?;
    let mut audits = Vec::from_iter(chains.into_iter().map(|chain| chain.audit));
    if audits.is_empty() {
        let message = "no export is given, and --state holds no audited chain";
        return Err(Failure::from_code(ErrorCode::InvalidArgument, message));
    }
    let chain_rows = Vec::from_iter(audits.iter().map(describe_chain));
    let matching = spawn_blocking(move || reconcile_run(&mut audits, &unexported, &unfinished));
    let matching = show_progress(|| "matching credits with exits".to_owned(), async {
        Ok(matching.await.expect("a reconciliation does not panic")?)
    });
    let result = StopSignals::install()?.run_until_signal(matching).await?;
    if let Some(chain) =
        arguments.credits_of.iter().find(|it| result.registry.get_chain(**it).is_none())
    {
        let message = format!("--credits-of {chain} is not a chain in the exports' registry");
        return Err(Failure::from_code(ErrorCode::InvalidArgument, message));
    }

    let describe = |(key, route)| describe_route(key, route, &result.registry);
    if let Some(path) = &arguments.credits_csv {
        write_csv(path, &ROUTE_COLUMNS, result.routes.iter().map(describe))?;
    }
    if let Some(path) = &arguments.supply_csv {
        write_csv(path, &SUPPLY_COLUMNS, list_supply_rows(&result))?;
    }
    let routes = result.routes.iter().filter(|((destination, ..), route)| {
        arguments.credits_of.contains(destination)
            || route.compute_verdict() == Verdict::Discrepancy
    });
    let routes = Vec::from_iter(routes.map(describe));
    let missing = Vec::from_iter(result.missing_chains.iter().map(|chain| chain.0));
    let retired = Vec::from_iter(result.retired_key_chains.iter().map(|chain| chain.0));
    let short = Vec::from_iter(
        result
            .required_heights
            .iter()
            .map(|(chain, height)| json!({ "chain": chain.0, "required_height": height.0 })),
    );
    let forks = Vec::from_iter(result.forks.iter().map(|((source, destination), height)| {
        json!({ "source": source.0, "source_height": height.0, "destination": destination.0 })
    }));
    let report = json!({
        "network": run.get_network().to_string(),
        "registry_version": result.registry.get_version().0,
        "chains": chain_rows,
        "missing_chains": (!missing.is_empty()).then_some(missing),
        "retired_key_chains": (!retired.is_empty()).then_some(retired),
        "short_exports": (!short.is_empty()).then_some(short),
        "forks": (!forks.is_empty()).then_some(forks),
        "credits": (!routes.is_empty() || !arguments.credits_of.is_empty()).then_some(routes),
        "supply": Vec::from_iter(list_supply_rows(&result)),
        "result": describe_verdict(result.verdict),
    });
    match explain_verdict(&result) {
        Some(failure) => Err(failure.with_partial_report(report)),
        None => Ok(report),
    }
}

/// Also counts as missing a chain that has no file in this run, unless its last epoch is final, and
/// one that is below the height of an `unfinished` export.
fn reconcile_run(
    audits: &mut [SavedAudit],
    unexported: &[ChainId],
    unfinished: &[(ChainId, Height, RegistryVersion)],
) -> Result<Reconciliation, AuditError> {
    let has_epoch =
        |chain| unfinished.iter().any(|(other, height, _)| *other == chain && height.0 > 0);
    let unstarted = unfinished
        .iter()
        .map(|(chain, _, version)| (*chain, *version))
        .filter(|(chain, _)| !has_epoch(*chain));
    let mut result = reconcile_with_unstarted(audits, &Vec::from_iter(unstarted))?;
    for audit in audits {
        let header = &audit.get_summary().header;
        if unfinished
            .iter()
            .any(|(chain, height, _)| *chain == header.chain && header.height < *height)
            || (unexported.contains(&header.chain) && !audit.has_final_header(&result.registry)?)
        {
            result.add_missing_chain(header.chain);
        }
    }
    Ok(result)
}

fn describe_verdict(verdict: Verdict) -> &'static str {
    match verdict {
        Verdict::Balanced => "balanced",
        Verdict::Incomplete => "incomplete",
        Verdict::Discrepancy => "discrepancy",
    }
}

fn describe_chain(audit: &SavedAudit) -> Value {
    let header = &audit.get_summary().header;
    let header_hash = hex::encode(header.compute_hash());
    json!({ "chain": header.chain.0, "height": header.height.0, "header_hash": header_hash })
}

fn describe_route(
    &(destination, source, token): &(ChainId, ChainId, TokenId),
    route: &RouteReport,
    registry: &Registry,
) -> Value {
    let format = |total| format_total(total, token, registry);
    let mut credits = route.matched;
    credits += route.unmatched;
    credits += route.conflicting;
    let credits = route.is_destination_audited.then_some(credits);
    let mut row =
        add_token(json!({ "destination": destination.0, "source": source.0 }), token, registry);
    row["result"] = json!(describe_verdict(route.compute_verdict()));
    row["exit_count"] = json!(route.exits.map(|flow| flow.count));
    row["exited"] = json!(route.exits.map(|flow| format(flow.amount)));
    row["credit_count"] = json!(credits.map(|flow| flow.count));
    row["credited"] = json!(credits.map(|flow| format(flow.amount)));
    row["in_flight"] = json!(route.compute_in_flight().map(format));
    row["unmatched"] = json!(credits.map(|_| format(route.unmatched.amount)));
    row["conflicting"] = json!(credits.map(|_| format(route.conflicting.amount)));
    row["refunded"] = json!(route.exits.map(|_| format(route.refunded.amount)));
    row
}

fn list_supply_rows(result: &Reconciliation) -> impl Iterator<Item = Value> {
    result.supplies.iter().map(|(&token, supply)| {
        let format = |total| format_total(total, token, &result.registry);
        let mut row = add_token(json!({}), token, &result.registry);
        row["result"] = json!(describe_verdict(supply.verdict));
        row["issued"] = json!(supply.issued.map(format));
        row["held"] = json!(format(supply.held));
        row["in_flight"] = json!(format(supply.in_flight));
        row["sent_to_missing"] = json!(format(supply.sent_to_missing));
        row["unmatched"] = json!(format(supply.unmatched));
        row["difference"] = json!(supply.compute_difference().map(format));
        row["refunded"] = json!(format(supply.refunded));
        row["stranded"] = json!(format(supply.stranded));
        row
    })
}

fn name_chains<'a>(chains: impl ExactSizeIterator<Item = &'a ChainId>) -> Option<String> {
    let count = chains.len();
    let names = Vec::from_iter(chains.take(MAX_NAMED_CHAINS).map(ChainId::to_string)).join(", ");
    match count {
        0 => None,
        1 => Some(format!("chain {names}")),
        2..=MAX_NAMED_CHAINS => Some(format!("chains {names}")),
        _ => Some(format!("chains {names} and {} more", count - MAX_NAMED_CHAINS)),
    }
}

fn explain_verdict(result: &Reconciliation) -> Option<Failure> {
    if let Some(((source, destination), height)) = result.forks.first_key_value() {
        let message = format!(
            "chain {destination} credited exits under another epoch {height} of chain {source} than \
             the audited one: the aggregator has certified both"
        );
        return Some(Failure::new(FailureClass::Verification, "SUPPLY_DISCREPANCY", message));
    }
    let mut supplies = result.supplies.iter();
    if let Some((token, _)) = supplies.find(|(_, supply)| supply.verdict == Verdict::Discrepancy) {
        let message =
            format!("the holdings and transfers of token {token} contradict its issued amount");
        return Some(Failure::new(FailureClass::Verification, "SUPPLY_DISCREPANCY", message));
    }
    let (external, served): (Vec<_>, Vec<_>) =
        result.missing_chains.iter().partition(|chain| result.registry.lacks_replicas(**chain));
    let missing = name_chains(served.into_iter())
        .map(|it| format!("there is no export of {it}, or an unfinished one"));
    let external = name_chains(external.into_iter())
        .map(|it| format!("{it} cannot be exported (other software)"));
    let short = name_chains(result.required_heights.keys())
        .map(|it| format!("credits come from later epochs of {it} than are exported"));
    let retired = name_chains(result.retired_key_chains.iter()).map(|it| {
        format!("the last epochs of {it} have no proof since their aggregator key was retired")
    });
    let remedy = match missing.is_some() || retired.is_some() || short.is_some() {
        true => "; `export --all-chains` writes a complete set",
        false => "",
    };
    let causes =
        Vec::from_iter([missing, short, retired, external].into_iter().flatten()).join(", and ");
    (result.verdict != Verdict::Balanced).then(|| {
        let message = format!("found no discrepancy, but {causes}{remedy}");
        Failure::new(FailureClass::Incomplete, "RECONCILIATION_INCOMPLETE", message)
    })
}
