//! The part of `status` and `deploy status` that describes the log archive.

use buttonwood_client::messages::health::ArchiveHealth;
use buttonwood_deployment::{Deployment, Operator, fetch_archive_status};
use buttonwood_protocol::NodeId;
use serde_json::{Value, json};

use crate::output::format_time;

/// A summary names at most this many chains.
const MAX_NAMED_CHAINS: usize = 10;

pub struct ArchiveReport {
    pub fields: Value,
    pub summary: String,
}

/// Returns `None` for a deployment without an archiver, or without the operator's credential.
pub async fn fetch_archive_report(deployment: &Deployment) -> Option<ArchiveReport> {
    deployment.get_record(NodeId::Archiver).ok()?;
    let operator = Operator::new(deployment).ok()?;
    let status = fetch_archive_status(operator.get_endpoint()).await;
    Some(describe_archive(status.map_or_else(ArchiveHealth::from_call_error, Into::into)))
}

pub fn describe_archive(health: ArchiveHealth) -> ArchiveReport {
    let ArchiveHealth { cut, missing_chains, complete_cut_age_ms, problem } = health;
    let missing_chains = Vec::from_iter(missing_chains.iter().map(|it| it.0));
    let mut summary = cut.map_or("no cut is known".to_owned(), |cut| {
        format!("the newest cut is {:.1} s old", cut.age_ms as f64 / 1e3)
    });
    if !missing_chains.is_empty() {
        let named_chains = &missing_chains[..missing_chains.len().min(MAX_NAMED_CHAINS)];
        summary += &format!(", and misses {} chains: {named_chains:?}", missing_chains.len());
    }
    summary.extend(problem.iter().map(|problem| format!("; {problem}")));
    let fields = json!({
        "cut_age_ms": cut.map(|cut| cut.age_ms),
        "cut_sequence": cut.map(|cut| cut.sequence),
        "cut_time": cut.map(|cut| format_time(cut.time_ms)),
        "missing_chains": missing_chains,
        "complete_cut_age_ms": complete_cut_age_ms,
        "problem": problem,
    });
    ArchiveReport { fields, summary }
}
