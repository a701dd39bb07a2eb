//! `status`: which chains have problems, and why.

use std::collections::BTreeMap;
use std::time::Duration;

use buttonwood_client::messages::aggregator::ChainStatus;
use buttonwood_client::messages::health::NetworkProblemKind;
use buttonwood_client::{
    ApiError, ChainProblem, Client, ErrorCode, NetworkHealth, ProblemKind, ReplicaScope,
    ReplicaStatus, RetryPolicy,
};
use buttonwood_protocol::{ChainId, REPLICA_COUNT, encode};
use clap::Args;
use futures::future::join_all;
use serde_json::{Value, json};
use tokio::sync::watch;

use crate::archive_status::{describe_archive, fetch_archive_report};
use crate::arguments::GlobalOptions;
use crate::connection::{connect, open_deployment};
use crate::devnet::Devnet;
use crate::failure::{Failure, FailureClass};
use crate::output::Printer;

/// Covers an election of the aggregator. A longer outage is itself the status.
const MAX_RETRY_DURATION: Duration = Duration::from_secs(10);
/// Covers the gateway's own wait for the aggregator, and a failover to another URL.
const DIAGNOSIS_TIMEOUT: Duration = Duration::from_secs(5);
/// The text form lists at most this many chains without `--all`.
const MAX_LISTED_CHAINS: usize = 30;

#[derive(Args)]
pub struct StatusArguments {
    /// Only this chain, with the role of each of its replicas
    #[arg(long)]
    chain: Option<ChainId>,
    /// List every chain, not only the first 30
    #[arg(long)]
    all: bool,
    /// Ask every chain's replicas, to find dead ones in chains that still settle
    #[arg(long, conflicts_with = "chain")]
    replicas: bool,
    /// Exit with code 6 if the network has a problem, or a chain has one other than being paused
    #[arg(long)]
    check: bool,
}

struct ChainRow<'a> {
    status: &'a ChainStatus,
    lag_ms: u64,
    problems: Vec<ChainProblem>,
}

impl ChainRow<'_> {
    fn get_worst_kind(&self) -> Option<ProblemKind> {
        self.problems.first().map(|problem| problem.kind)
    }
}

pub async fn run_command(
    arguments: StatusArguments,
    options: &GlobalOptions,
    printer: Printer,
) -> Result<(), Failure> {
    let (client, timeout) = (&connect(options).await?, options.get_timeout());
    let mut health = fetch_health(client, &arguments, timeout).await?;
    if let Some(chain) = arguments.chain {
        let survey = &mut health.survey;
        survey.undelivered_exits.retain(|exit| [exit.source, exit.destination].contains(&chain));
        survey.unreachable_chains.retain(|unreachable| *unreachable == chain);
    }
    let statuses = health.status.chains.iter();
    let statuses =
        statuses.filter(|status| arguments.chain.is_none_or(|id| id == status.header.chain));
    let mut rows = Vec::from_iter(statuses.map(|status| ChainRow {
        status,
        lag_ms: health.get_lag_ms(status),
        problems: health.list_problems(status),
    }));
    let mut report = describe_status(client, &health, &rows);
    let archive = match open_deployment(options, Devnet::open) {
        Ok(deployment) if deployment.get_network_id() == client.get_network_id() => {
            fetch_archive_report(&deployment).await
        }
        _ => None,
    };
    // Only the operator learns the store's error.
    let archive = archive.or_else(|| health.archive.clone().map(describe_archive));
    archive.iter().for_each(|archive| report["archive"] = archive.fields.clone());
    rows.sort_by_key(|row| (row.problems.is_empty(), row.get_worst_kind()));

    let is_faulty =
        |row: &&ChainRow| row.get_worst_kind().is_some_and(|kind| kind != ProblemKind::Paused);
    let faulty_count = rows.iter().filter(is_faulty).count();
    let mut causes = Vec::from_iter(
        (faulty_count > 0)
            .then(|| format!("{faulty_count} of {} chains have a problem", rows.len())),
    );
    // One chain's check must not depend on what the other chain of a pair does or says.
    let network_problems = health.list_network_problems().into_iter().filter(|problem| {
        arguments.chain.is_none() || problem.kind != NetworkProblemKind::ExitsUndelivered
    });
    causes.extend(network_problems.map(|problem| problem.cause));
    let failure = (arguments.check && !causes.is_empty())
        .then(|| Failure::new(FailureClass::Verification, "UNHEALTHY", causes.join("; ")));
    match failure {
        Some(failure) if printer.is_json => Err(failure.with_partial_report(report)),
        failure => {
            let mut lines = render_status(client, &health, &rows, &arguments);
            lines.splice(3..3, archive.map(|archive| format!("log archive: {}", archive.summary)));
            // A cause comes from a member's server, which must not control the terminal.
            let lines = lines.iter().map(|line| line.trim_end().replace(char::is_control, " "));
            printer.print_line(&Vec::from_iter(lines).join("\n"), &report)?;
            failure.map_or(Ok(()), Err)
        }
    }
}

async fn fetch_health(
    client: &Client,
    arguments: &StatusArguments,
    timeout: Duration,
) -> Result<NetworkHealth, Failure> {
    let scope = match arguments {
        StatusArguments { chain: Some(_), .. } => ReplicaScope::REPLICA_SCOPE_NONE,
        StatusArguments { replicas: true, .. } => ReplicaScope::REPLICA_SCOPE_ALL_CHAINS,
        _ => ReplicaScope::REPLICA_SCOPE_STALLED_CHAINS,
    };
    let retry = RetryPolicy::from_deadline(timeout.min(MAX_RETRY_DURATION));
    // The call's own error is its last attempt's, which may be that of another, dead gateway.
    let (sender, aggregator_error) = watch::channel(None);
    let observed_client = client.with_retry_policy(retry).with_observer(move |attempt| {
        if attempt.error.message.starts_with("the aggregator") {
            sender.send_replace(Some(attempt.error.message.clone()));
        }
    });
    let mut health = match observed_client.get_network_health(scope).await {
        Ok(health) => health,
        Err(error) => {
            let cause = aggregator_error.borrow().clone();
            return Err(diagnose_outage(client, error, cause).await);
        }
    };
    let Some(chain) = arguments.chain else { return Ok(health) };
    let chain_count = health.status.chains.len();
    if chain.0 as usize >= chain_count {
        let message = format!("chain {chain} is not among the {chain_count} chains");
        return Err(Failure::from_code(ErrorCode::UnknownChain, message));
    }
    if client.get_registry().lacks_replicas(chain) {
        return Ok(health);
    }
    // A dead replica is part of the answer, and no reason to retry.
    let client = &client.with_retry_policy(RetryPolicy::none());
    let fetch_report = |index| async move {
        client.get_replica_status(chain, Some(index)).await.map_err(|error| error.message)
    };
    health.replicas.insert(chain, join_all((0..REPLICA_COUNT).map(fetch_report)).await);
    Ok(health)
}

/// Tells an outage of the aggregator from one of the gateway, which answers `GetNetworkInfo` alone.
async fn diagnose_outage(client: &Client, error: ApiError, cause: Option<String>) -> Failure {
    let client = client.with_retry_policy(RetryPolicy::from_deadline(DIAGNOSIS_TIMEOUT));
    if error.code != ErrorCode::Unavailable
        || !client.get_network_info().await.is_ok_and(|info| info.checkpoint.is_none())
    {
        return error.into();
    }
    let cause = cause.map_or(String::new(), |cause| format!(". Cause: {cause}"));
    let message = format!(
        "the gateway runs, but reaches no leader of the aggregator. No transfer settles unless two \
         of the aggregator's three replicas run and are past the restart gate; `deploy status` \
         shows each one's state{cause}"
    );
    Failure::new(FailureClass::Retriable, "AGGREGATOR_UNAVAILABLE", message)
}

fn describe_status(client: &Client, health: &NetworkHealth, rows: &[ChainRow]) -> Value {
    let describe_chain = |ChainRow { status, lag_ms, problems }: &ChainRow| {
        let problems = problems
            .iter()
            .map(|problem| json!({ "kind": problem.kind.get_name(), "cause": problem.cause }));
        let replicas = health.replicas.get(&status.header.chain);
        let [exits_per_second, claims_per_second] = status.recent.compute_rates();
        json!({
            "chain": status.header.chain.0,
            "height": status.header.height.0,
            "lag_ms": lag_ms,
            "problems": Vec::from_iter(problems),
            "exits_per_second": exits_per_second,
            "claims_per_second": claims_per_second,
            "next_position": status.header.get_next_position().to_string(),
            "quota_exits_per_second": status.quota.exits_per_second,
            "available_exits": status.available_exits,
            "equivocation": status.equivocation.as_ref().map(|pair| hex::encode(encode(pair))),
            "replicas": replicas.map(|reports| Vec::from_iter((0..).zip(reports).map(describe_replica))),
        })
    };
    let checkpoint = health.status.checkpoint.checkpoint;
    let [exits_per_second, claims_per_second] = health.status.sum_recent_counts().compute_rates();
    let problems = health.list_network_problems().into_iter();
    let problems =
        problems.map(|problem| json!({ "kind": problem.kind.to_string(), "cause": problem.cause }));
    let exits = health.survey.undelivered_exits.iter().map(|exit| {
        json!({
            "source": exit.source.0,
            "destination": exit.destination.0,
            "position": exit.position.to_string(),
            "age_ms": exit.age_ms,
        })
    });
    json!({
        "network": client.get_network_id().to_string(),
        "checkpoint_sequence": checkpoint.sequence,
        "checkpoint_time_ms": checkpoint.time_ms,
        "registry_version": checkpoint.registry_version.0,
        "exits_per_second": exits_per_second,
        "claims_per_second": claims_per_second,
        "problems": Vec::from_iter(problems),
        "oldest_undelivered_exit_age_ms": get_oldest_exit_age_ms(health),
        "undelivered_exits": Vec::from_iter(exits),
        "chain_counts": Value::from_iter(count_chains(rows)),
        "chains": Vec::from_iter(rows.iter().map(describe_chain)),
    })
}

fn get_oldest_exit_age_ms(health: &NetworkHealth) -> Option<u64> {
    health.survey.undelivered_exits.first().map(|exit| exit.age_ms)
}

fn describe_replica((index, report): (u8, &Result<ReplicaStatus, String>)) -> Value {
    let status = report.as_ref().ok();
    json!({
        "replica": index,
        "is_sequencer": status.is_some_and(|status| status.is_sequencer),
        "role": status.map_or("unreachable", |status| &status.role),
        "committed_height": status.map(|status| status.committed_height.0),
        "certified_height": status.map(|status| status.certified_height.0),
        "problem": report.clone().map_or_else(Some, |status| status.problem),
    })
}

/// Counts the chains by their most severe problem, the healthy ones first.
fn count_chains(rows: &[ChainRow]) -> Vec<(&'static str, usize)> {
    let mut counts = BTreeMap::from([(None, 0)]);
    for row in rows {
        *counts.entry(row.get_worst_kind()).or_default() += 1;
    }
    let get_name = |kind: Option<ProblemKind>| kind.map_or("healthy", ProblemKind::get_name);
    counts.into_iter().map(|(kind, count)| (get_name(kind), count)).collect()
}

fn render_status(
    client: &Client,
    health: &NetworkHealth,
    rows: &[ChainRow],
    arguments: &StatusArguments,
) -> Vec<String> {
    let checkpoint = health.status.checkpoint.checkpoint;
    let [exit_rate, claim_rate] = health.status.sum_recent_counts().compute_rates();
    let counts = count_chains(rows).into_iter().map(|(name, count)| format!("{count} {name}"));
    let mut lines = vec![
        format!("chains: {}", Vec::from_iter(counts).join(", ")),
        format!("throughput: {exit_rate:.1} exits/s, {claim_rate:.1} claims/s"),
        format!(
            "checkpoint {}, registry version {}, network {}",
            checkpoint.sequence,
            checkpoint.registry_version,
            client.get_network_id()
        ),
    ];
    let age_seconds = get_oldest_exit_age_ms(health).map(|age_ms| age_ms as f64 / 1e3);
    lines.extend(age_seconds.map(|age| format!("oldest undelivered exit: {age:.1} s")));
    let problems = health.list_network_problems().into_iter();
    lines.extend(problems.map(|problem| format!("{}: {}", problem.kind, problem.cause)));
    lines.push(String::new());
    lines.push(format!("chain  {:11}      lag     height   exits/s  claims/s  cause", "state"));
    let listed_count = if arguments.all { rows.len() } else { rows.len().min(MAX_LISTED_CHAINS) };
    lines.extend(rows[..listed_count].iter().flat_map(render_chain));
    if listed_count < rows.len() {
        let counts =
            count_chains(&rows[listed_count..]).into_iter().filter(|(_, count)| *count > 0);
        let counts = Vec::from_iter(counts.map(|(name, count)| format!("{count} {name}")));
        lines.push(format!("and {} (--all lists them)", counts.join(", ")));
    }
    if let Some(reports) = arguments.chain.and_then(|chain| health.replicas.get(&chain)) {
        lines.push(String::new());
        lines.extend(reports.iter().enumerate().map(|(index, report)| match report {
            Ok(ReplicaStatus { role, committed_height, certified_height, .. }) => format!(
                "replica {index}: {role}; committed {committed_height}, certified {certified_height}"
            ),
            Err(error) => format!("replica {index}: unreachable: {error}"),
        }));
    }
    lines
}

/// Returns one line, and one more for each further problem.
fn render_chain(ChainRow { status, lag_ms, problems }: &ChainRow) -> Vec<String> {
    let (chain, height) = (status.header.chain.0, status.header.height.0);
    let [exit_rate, claim_rate] = status.recent.compute_rates();
    let lag_seconds = *lag_ms as f64 / 1000.0;
    let figures = format!("{lag_seconds:5.1} s  {height:9}  {exit_rate:8.1}  {claim_rate:8.1}");
    let mut problems = problems.iter().map(|problem| (problem.kind.get_name(), &*problem.cause));
    let (state, cause) = problems.next().unwrap_or(("healthy", ""));
    let width = figures.len();
    let further =
        problems.map(|(state, cause)| format!("       {state:11}  {:width$}  {cause}", ""));
    [format!("{chain:5}  {state:11}  {figures}  {cause}")].into_iter().chain(further).collect()
}
