//! `export`: downloads epochs to files, and continues an interrupted download.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use buttonwood_audit::{
    DownloadError, PartialExport, SavedAudit, fetch_certified_height, list_saved_chains,
};
use buttonwood_client::{Client, ErrorCode, NetworkStatus, RetryPolicy};
use buttonwood_deployment::raise_open_file_limit;
use buttonwood_protocol::{ChainId, Height, RegistryVersion};
use clap::{ArgGroup, Args, value_parser};
use futures::future::join_all;
use futures::{StreamExt, stream};
use serde_json::{Value, json};

use super::run::MIN_CACHE_BYTES;
use crate::arguments::GlobalOptions;
use crate::connection::connect;
use crate::failure::{Failure, IoContext};
use crate::output::{ProtectedKind, check_overwrite, print_notice, show_progress};
use crate::signals::StopSignals;

/// After a rotation of the aggregator's key, a download mostly waits: each chain fetches at most 100
/// retirement proofs a second. The default `max_items_per_client` of a gateway admits 61 pages.
const MAX_CONCURRENT_CHAINS: usize = 48;
/// A closed chain is exported only if it answers one request within this time.
const CLOSED_CHAIN_TIMEOUT: Duration = Duration::from_secs(2);
/// How often a run repeats the downloads that a key rotation has overtaken.
const MAX_REPEATED_DOWNLOADS: usize = 3;

type Downloads<'a> = BTreeMap<ChainId, (&'a Job, Result<PartialExport, DownloadError>)>;

#[derive(Args)]
#[command(group(ArgGroup::new("scope").required(true).args(["chain", "all_chains"])))]
pub struct ExportArguments {
    #[arg(long, requires = "output_file")]
    chain: Option<ChainId>,
    #[arg(long, value_name = "FILE", conflicts_with = "all_chains")]
    output_file: Option<PathBuf>,
    /// The first epoch [default: 1]
    #[arg(long, value_name = "HEIGHT", value_parser = value_parser!(u64).range(1..))]
    #[arg(conflicts_with_all = ["all_chains", "state"])]
    from_height: Option<u64>,
    /// The last epoch [default: the latest certified one]
    #[arg(long, value_name = "HEIGHT", conflicts_with = "all_chains")]
    to_height: Option<u64>,
    /// Export every chain up to one checkpoint, so that `reconcile` can match every credit
    #[arg(long, requires = "output_directory")]
    all_chains: bool,
    /// Where --all-chains writes chain-N-from-HEIGHT.export
    #[arg(long, value_name = "DIRECTORY", conflicts_with = "chain")]
    output_directory: Option<PathBuf>,
    /// Start after the epochs that this audit state has verified
    #[arg(long, value_name = "DIRECTORY")]
    state: Option<PathBuf>,
}

struct Job {
    chain: ChainId,
    base_height: Height,
    last_height: Option<Height>,
    path: PathBuf,
    /// Tells `reconcile` the height that the chain needs, until its export is finished.
    marker_path: Option<PathBuf>,
}

impl Job {
    fn finish_export(&self, export: &PartialExport) -> std::io::Result<()> {
        export.finish()?;
        // The export covers the height of a marker that stays.
        self.marker_path.iter().for_each(|path| drop(fs::remove_file(path)));
        Ok(())
    }
}

pub async fn run_export(
    arguments: ExportArguments,
    options: &GlobalOptions,
) -> Result<Value, Failure> {
    raise_open_file_limit();
    let client = connect(options).await?;
    let (jobs, mut closed_chains) = list_jobs(&client, &arguments).await?;
    jobs.iter().try_for_each(|job| check_overwrite(&job.path, Some(ProtectedKind::Export)))?;
    let download = StopSignals::install()?
        .run_until_signal(async { Ok(download_under_one_key(&client, &jobs).await) })
        .await;
    let results = download.map_err(|failure| failure.with_note("run it again to continue"))?;

    // No file gets its name earlier, so that an interrupted run continues every chain.
    let (mut rows, mut failures) = (Vec::new(), Vec::new());
    for (job, result) in results.into_values() {
        match result.and_then(|export| Ok(job.finish_export(&export).map(|()| export)?)) {
            Ok(export) => rows.push(json!({
                "chain": job.chain.0,
                "first_height": job.base_height.next().0,
                "height": export.last_height.0,
                "reused_epoch_count": export.reused_epoch_count,
                "file": job.path.display().to_string(),
            })),
            Err(error) => failures.push((job, Failure::from(error))),
        }
    }
    let mut report = match (arguments.all_chains, rows.first()) {
        (false, Some(row)) => row.clone(),
        _ => json!({ "exports": rows }),
    };
    report["network"] = json!(client.get_network_id().to_string());
    let registry = client.get_registry();
    let chains = (0..registry.get_chain_count()).map(ChainId);
    closed_chains.extend(chains.filter(|chain| registry.is_chain_closed(*chain)));
    if arguments.all_chains && !closed_chains.is_empty() {
        report["closed_chains"] = closed_chains.iter().map(|chain| chain.0).collect();
    }
    let Some((job, failure)) = failures.first() else { return Ok(report) };
    let failure = failure.clone().with_note(format_args!("{} was not written", job.path.display()));
    report["failed_chains"] = json!(Vec::from_iter(failures.iter().map(|(job, _)| job.chain.0)));
    Err(if arguments.all_chains { failure.with_partial_report(report) } else { failure })
}

/// Also returns the chains that get no job because they are closed. They may reopen during the export.
async fn list_jobs(
    client: &Client,
    arguments: &ExportArguments,
) -> Result<(Vec<Job>, BTreeSet<ChainId>), Failure> {
    // The status is read later, so its heights hold under this version too.
    let known_version = client.get_registry().get_version();
    // A credit's exit was certified by an earlier checkpoint, so it lies within these heights.
    let status = match arguments.all_chains {
        true => Some(client.get_network_status().await?),
        false => None,
    };
    let audited_heights = match &arguments.state {
        Some(directory) => {
            read_audited_heights(client, directory, arguments.chain, status.as_ref())?
        }
        None => BTreeMap::new(),
    };
    let get_base_height = |chain| {
        let base_height = arguments.from_height.map(|height| Height(height - 1));
        base_height.or(audited_heights.get(&chain).copied()).unwrap_or_default()
    };
    if let (Some(chain), Some(path)) = (arguments.chain, arguments.output_file.clone()) {
        let last_height = arguments.to_height.map(Height);
        if let Some(last_height) = last_height {
            check_certified(client, chain, last_height).await?;
        }
        let base_height = get_base_height(chain);
        let job = Job { chain, base_height, last_height, path, marker_path: None };
        return Ok((vec![job], BTreeSet::new()));
    }
    let directory = arguments.output_directory.as_ref().expect("--all-chains requires it");
    fs::create_dir_all(directory).with_action(format_args!("create {}", directory.display()))?;
    let status = status.expect("--chain or --all-chains is required");
    let registry = client.get_registry();
    let (skipped, served): (Vec<_>, Vec<_>) =
        status.chains.iter().partition(|status| registry.lacks_replicas(status.header.chain));
    for chain in skipped.iter().map(|status| status.header.chain) {
        print_notice(&format!("skipping chain {chain}, which runs other software"));
    }
    let status_version = known_version.max(status.checkpoint.checkpoint.registry_version);
    let mut jobs = Vec::new();
    for header in served.iter().map(|status| &status.header) {
        let (chain, base_height) = (header.chain, get_base_height(header.chain));
        if registry.is_chain_closed(chain) && audited_heights.get(&chain) == Some(&header.height) {
            continue;
        }
        let path = directory.join(format!("chain-{chain}-from-{}.export", base_height.next()));
        let marker_path = directory.join(format!("chain-{chain}-to-{}.pending", header.height));
        fs::write(&marker_path, status_version.0.to_string())
            .with_action(format_args!("create {}", marker_path.display()))?;
        jobs.push(Job {
            chain,
            base_height,
            last_height: Some(header.height),
            path,
            marker_path: Some(marker_path),
        });
    }
    let answered = jobs
        .into_iter()
        .map(|job| async { (!is_closed_and_silent(client, job.chain).await).then_some(job) });
    let jobs = Vec::from_iter(join_all(answered).await.into_iter().flatten());
    let mut closed_chains = BTreeSet::from_iter(served.iter().map(|status| status.header.chain));
    closed_chains.retain(|chain| jobs.iter().all(|job| job.chain != *chain));
    Ok((jobs, closed_chains))
}

async fn is_closed_and_silent(client: &Client, chain: ChainId) -> bool {
    let client = client.with_retry_policy(RetryPolicy {
        attempt_timeout: CLOSED_CHAIN_TIMEOUT,
        ..RetryPolicy::none()
    });
    client.get_registry().is_chain_closed(chain) && client.get_claim_policy(chain).await.is_err()
}

/// Returns the chain and height of an export that `--all-chains` has not finished.
pub fn parse_marker_name(path: &Path) -> Option<(ChainId, Height)> {
    let name = path.file_name()?.to_str()?.strip_suffix(".pending")?;
    let (chain, height) = name.strip_prefix("chain-")?.split_once("-to-")?;
    Some((chain.parse().ok()?, Height(height.parse().ok()?)))
}

/// Returns the registry version under which a marker's height was read, or 0 if it has none.
pub fn read_marker_version(path: &Path) -> Result<RegistryVersion, Failure> {
    let text = fs::read_to_string(path).with_action(format_args!("read {}", path.display()))?;
    Ok(RegistryVersion(text.trim().parse().unwrap_or_default()))
}

/// The download itself would retry an uncertified `height` until the timeout.
async fn check_certified(client: &Client, chain: ChainId, height: Height) -> Result<(), Failure> {
    let latest_height = fetch_certified_height(client, chain).await?;
    if height > latest_height {
        let message = format!(
            "--to-height {height} is above chain {chain}'s latest certified epoch, {latest_height}"
        );
        return Err(Failure::from_code(ErrorCode::NotCertified, message));
    }
    Ok(())
}

fn read_audited_heights(
    client: &Client,
    directory: &Path,
    only_chain: Option<ChainId>,
    status: Option<&NetworkStatus>,
) -> Result<BTreeMap<ChainId, Height>, Failure> {
    let mut heights = BTreeMap::new();
    let chains = list_saved_chains(directory);
    let is_empty = fs::read_dir(directory).is_ok_and(|mut entries| entries.next().is_none());
    if !is_empty && (!directory.exists() || chains.as_ref().is_ok_and(Vec::is_empty)) {
        let message = format!(
            "--state {} holds no audit state; to start from epoch 1, name an empty directory",
            directory.display()
        );
        return Err(Failure::from_code(ErrorCode::InvalidArgument, message));
    }
    let chains = chains.with_action(format_args!("read {}", directory.display()))?;
    for chain in chains.into_iter().filter(|chain| only_chain.is_none_or(|only| only == *chain)) {
        let audit =
            SavedAudit::open(directory, (client.get_network_id(), chain), None, MIN_CACHE_BYTES)?;
        let (Some(mut audit), registry) = (audit, client.get_registry()) else { continue };
        if let Some(status) = status.filter(|_| registry.is_chain_closed(chain)) {
            audit.confirm_header(status);
            audit.save()?;
        }
        // The last epoch needs a proof under that rotation, and the chain may have no later one.
        let repeated_count = u64::from(audit.find_unverified_rotation(&registry).is_some());
        heights.insert(chain, Height(audit.get_summary().header.height.0 - repeated_count));
    }
    Ok(heights)
}

/// A file that lacks a rotation of the aggregator's key would make the reconciliation incomplete.
async fn download_under_one_key<'a>(client: &Client, jobs: &'a [Job]) -> Downloads<'a> {
    let mut downloads = download_all(client, jobs.iter().collect()).await;
    for _ in 0..MAX_REPEATED_DOWNLOADS {
        let (_, key_version) = client.get_registry().get_aggregator_key();
        let stale = downloads.extract_if(.., |_, (_, result)| {
            result.as_ref().is_ok_and(|export| export.registry_version < key_version)
        });
        let stale_jobs = Vec::from_iter(stale.map(|(_, (job, _))| job));
        if stale_jobs.is_empty() {
            break;
        }
        downloads.extend(download_all(client, stale_jobs).await);
    }
    downloads
}

async fn download_all<'a>(client: &Client, jobs: Vec<&'a Job>) -> Downloads<'a> {
    // By chain: how many epochs are written, and how many the range has.
    let counts = &RefCell::new(BTreeMap::from_iter(jobs.iter().map(|job| {
        let last_height = job.last_height.unwrap_or_default();
        (job.chain, (0, last_height.0.saturating_sub(job.base_height.0)))
    })));
    let downloads = stream::iter(jobs).map(|job| async move {
        let Job { chain, base_height, last_height, ref path, .. } = *job;
        let observe = |height: Height, last_height: Height| {
            let count = (height.0 - base_height.0, last_height.0 - base_height.0);
            counts.borrow_mut().insert(chain, count);
        };
        let range = (base_height, last_height);
        (chain, (job, PartialExport::download(client, chain, range, path, observe).await))
    });
    let describe = || {
        let add = |sum: (u64, u64), count: &(u64, u64)| (sum.0 + count.0, sum.1 + count.1);
        match counts.borrow().values().fold((0, 0), add) {
            (_, 0) => "exporting".to_owned(),
            (written, total) => format!("exporting: {written} of {total} epochs"),
        }
    };
    show_progress(describe, downloads.buffer_unordered(MAX_CONCURRENT_CHAINS).collect()).await
}
