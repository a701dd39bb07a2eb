//! The part of `status` and `deploy status` that describes the log archive.

use buttonwood_deployment::{ArchiveStatus, Deployment, Operator, fetch_archive_status};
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
    Some(match fetch_archive_status(operator.get_endpoint()).await {
        Ok(status) => describe_archive(status),
        Err(error) => {
            let summary = format!("the archiver does not answer: {error}");
            ArchiveReport { fields: json!({ "cut_age_ms": null, "problem": summary }), summary }
        }
    })
}

fn describe_archive(status: ArchiveStatus) -> ArchiveReport {
    let compute_age_ms = |time_ms| status.time_ms.saturating_sub(time_ms);
    let cut = status.cut.as_ref();
    let missing_chains =
        Vec::from_iter(cut.iter().flat_map(|cut| &cut.missing_chains).map(|it| it.0));
    let problem = status.write_error.or(status.expiry_error);
    let mut summary = cut.map_or("no cut yet".to_owned(), |cut| {
        format!("the newest cut is {:.1} s old", compute_age_ms(cut.time_ms) as f64 / 1e3)
    });
    if !missing_chains.is_empty() {
        let named_chains = &missing_chains[..missing_chains.len().min(MAX_NAMED_CHAINS)];
        summary += &format!(", and misses {} chains: {named_chains:?}", missing_chains.len());
    }
    summary.extend(problem.iter().map(|problem| format!("; {problem}")));
    let fields = json!({
        "cut_age_ms": cut.map(|cut| compute_age_ms(cut.time_ms)),
        "cut_sequence": cut.map(|cut| cut.sequence),
        "cut_time": cut.map(|cut| format_time(cut.time_ms)),
        "missing_chains": missing_chains,
        "complete_cut_age_ms": status.complete_cut_time_ms.map(compute_age_ms),
        "problem": problem,
    });
    ArchiveReport { fields, summary }
}
