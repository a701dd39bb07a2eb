//! `run`: starts a cluster, replays a trace, reads the final state, checks the history and reports.

mod network;
mod resources;

use std::fs;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use buttonwood_deployment::{ClusterOptions, LocalCluster, LoopbackPorts, PortRange};
use buttonwood_protocol::ChainId;
use tokio::signal::unix::{SignalKind, signal};
use tokio::task::{block_in_place, spawn_blocking};

use crate::check::check_history;
use crate::faults::{ClusterDisk, FaultContext, Harness, list_dishonest_chains};
use crate::history::{Cadence, Event, HISTORY_FILE_NAME, Recorder, Setup};
use crate::load::{Load, RecordingClient, Shard, TransferTable, Wallets, read_final_state};
use crate::report::{Report, write_outputs};
use crate::trace::Trace;
use resources::ResourceMonitor;
pub use resources::{LOAD_GENERATOR_ROLE, ResourceUsage};

const ADAPTIVE_CADENCE_WAIT: Duration = Duration::from_secs(20);
const FIXED_CADENCE_WAIT: Duration = Duration::from_secs(40);
/// How long an interrupted step may still write files, before the data directory is removed.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(30);
/// `statfs`'s type of tmpfs on Linux.
const TMPFS_MAGIC: i128 = 0x0102_1994;

#[derive(Clone, Debug, clap::Args)]
pub struct RunOptions {
    /// The trace's directory.
    #[arg(long)]
    pub trace: PathBuf,
    #[arg(long)]
    pub output_directory: PathBuf,
    #[arg(long, value_enum, default_value_t)]
    pub epoch_cadence: Cadence,
    /// The attestations that each epoch needs, up to the number of checkers.
    #[arg(long, default_value_t = 1)]
    pub attestation_threshold: u8,
    /// The `buttonwood` executable [default: the one beside this program]
    #[arg(long)]
    pub node_binary: Option<PathBuf>,
    /// Where the cluster's temporary directory is created [default: the output directory]
    #[arg(long)]
    pub data_directory: Option<PathBuf>,
    /// Keeps the nodes' data and logs after the run.
    #[arg(long)]
    pub keep_data: bool,
    /// The threads that send the load and verify the replies.
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u16).range(1..))]
    pub load_threads: u16,
}

/// What a run measures outside its history.
#[derive(Debug, serde::Serialize)]
pub struct RunMeasurements {
    pub changed_settings: Vec<String>,
    /// From the first process's start until every chain has a certified epoch.
    pub cluster_start_seconds: f64,
    #[serde(flatten)]
    pub resources: ResourceUsage,
}

/// Prints each step to standard error, with the time since the run began.
#[derive(Clone, Copy)]
struct Progress(Instant);

impl Progress {
    fn print_step(&self, step: impl std::fmt::Display) {
        eprintln!("[{:6.1} s] {step}", self.0.elapsed().as_secs_f64());
    }
}

pub fn run_benchmark(options: &RunOptions) -> anyhow::Result<Report> {
    let progress = Progress(Instant::now());
    let node_binary = find_node_binary(options)?;
    let trace = Arc::new(Trace::read(&options.trace)?);
    let output_directory = &options.output_directory;
    let data_parent = options.data_directory.as_ref().unwrap_or(output_directory);
    for directory in [output_directory, data_parent] {
        fs::create_dir_all(directory)
            .with_context(|| format!("cannot create {}", directory.display()))?;
    }
    ensure!(
        fs::canonicalize(output_directory)? != fs::canonicalize(&options.trace)?,
        "output_directory {} is the trace's directory; the run would overwrite its transfers.csv",
        output_directory.display()
    );
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(options.load_threads.into())
        .enable_all()
        .build()?;
    // The handlers are installed first, so that no signal leaves the data directory behind.
    let interruption = runtime.block_on(async { listen_for_signals() })?;
    let data_directory = tempfile::Builder::new()
        .prefix("cluster-")
        .disable_cleanup(options.keep_data)
        .tempdir_in(data_parent)
        .with_context(|| format!("cannot create a directory in {}", data_parent.display()))?;
    let disk = Arc::new(ClusterDisk::prepare(&trace, data_directory.path())?);
    let recorder = Arc::new(Recorder::create(&output_directory.join(HISTORY_FILE_NAME))?);
    let run = Run { options, trace, node_binary, recorder: recorder.clone(), progress };
    let result = runtime.block_on(async {
        tokio::select! {
            result = run.replay_trace(disk.clone()) => result,
            () = interruption => bail!("interrupted by a signal"),
        }
    });
    runtime.shutdown_timeout(SHUTDOWN_TIMEOUT);
    drop(disk);
    drop(data_directory);
    let measurements = result?;
    recorder.finish()?;

    progress.print_step("checking the history");
    let report = write_outputs(output_directory, &check_history(output_directory)?, measurements)?;
    progress.print_step(format_args!("wrote the results to {}", output_directory.display()));
    Ok(report)
}

fn find_node_binary(options: &RunOptions) -> anyhow::Result<PathBuf> {
    let path = match &options.node_binary {
        Some(path) => std::path::absolute(path)?,
        None => std::env::current_exe()?.with_file_name("buttonwood"),
    };
    ensure!(
        path.is_file(),
        "node binary {} does not exist; build package buttonwood with the same profile, or pass \
         --node-binary",
        path.display()
    );
    Ok(path)
}

fn listen_for_signals() -> std::io::Result<impl Future<Output = ()> + use<>> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    let mut hangup = signal(SignalKind::hangup())?;
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
            _ = hangup.recv() => {}
        }
    })
}

/// Kills the nodes when it is dropped, even if a task still holds the cluster.
struct ClusterGuard(Arc<LocalCluster>);

impl Drop for ClusterGuard {
    fn drop(&mut self) {
        if let Err(error) = self.0.kill_nodes(&self.0.get_deployment().list_nodes()) {
            eprintln!("warning: {error}");
        }
    }
}

struct Run<'a> {
    options: &'a RunOptions,
    trace: Arc<Trace>,
    node_binary: PathBuf,
    recorder: Arc<Recorder>,
    progress: Progress,
}

impl Run<'_> {
    async fn replay_trace(self, disk: Arc<ClusterDisk>) -> anyhow::Result<RunMeasurements> {
        let Self { options, trace, node_binary, recorder, progress } = self;
        let (cadence, row_count) = (options.epoch_cadence, trace.transfers.len());
        let dishonest_chains = list_dishonest_chains(&trace);
        let chains = (0..trace.chain_count).map(ChainId);
        let honest_chains =
            Vec::from_iter(chains.filter(|chain| !dishonest_chains.contains(chain)));
        recorder.record_event(&Event::Setup(Box::new(Setup {
            chain_count: trace.chain_count,
            cadence,
            row_count: row_count.try_into()?,
            accounts: trace.accounts.clone(),
            allocations: trace.allocations.clone(),
            dishonest_chains,
        })));

        progress
            .print_step(format_args!("generating a network with {} wallets", trace.accounts.len()));
        let (shared_trace, directory) = (trace.clone(), disk.get_root().to_owned());
        let attestation_threshold = options.attestation_threshold;
        let (wallets, ports, generated) = spawn_blocking(move || {
            let wallets = Wallets::derive(&shared_trace, &Shard::from_trace(&shared_trace));
            let mut ports = LoopbackPorts::new(PortRange::Temporary);
            let generated = network::generate_deployment(
                &directory,
                &shared_trace,
                &wallets,
                cadence,
                attestation_threshold,
                &mut ports,
            );
            (wallets, ports, generated)
        })
        .await?;
        let (deployment, mut changed_settings) = generated?;
        if rustix::fs::statfs(disk.get_parent())
            .is_ok_and(|info| i128::from(info.f_type) == TMPFS_MAGIC)
        {
            eprintln!(
                "warning: the data is on tmpfs, where fsync costs nothing; see --data-directory"
            );
            changed_settings.push("data_directory=tmpfs".into());
        }

        let mut cluster_options = ClusterOptions::new(node_binary);
        let harness = block_in_place(|| {
            Harness::prepare(&trace, &deployment, &mut cluster_options, disk, recorder.clone())
        })?;

        progress.print_step(format_args!("signing {row_count} rows"));
        let (genesis, shared_recorder) = (deployment.get_genesis().clone(), recorder.clone());
        let shard = Shard::from_trace(&trace);
        let table = spawn_blocking(move || {
            TransferTable::new(trace, shard, wallets, &genesis, shared_recorder)
        })
        .await?;

        progress.print_step(format_args!("starting {} nodes", deployment.list_nodes().len()));
        let (gateway_urls, network) = (deployment.list_gateway_urls(), deployment.get_network_id());
        let started_at = Instant::now();
        let cluster = Arc::new(LocalCluster::start(deployment, ports, cluster_options).await?);
        let _guard = ClusterGuard(cluster.clone());
        let cluster_start_seconds = started_at.elapsed().as_millis() as f64 / 1000.0;
        let client =
            RecordingClient::connect(&gateway_urls, network, table, recorder.clone()).await?;
        let load = Load::prepare(client).await?;
        let faults = FaultContext {
            cluster: cluster.clone(),
            load: load.clone(),
            harness: Arc::new(harness),
            rogue_chains: Default::default(),
        };
        faults.prepare_faults().await;

        progress.print_step("replaying the trace");
        let monitor =
            ResourceMonitor::start(move || cluster.list_process_ids(), honest_chains.clone());
        load.start_clock(recorder.get_time_us());
        let wait =
            if cadence == Cadence::Fixed { FIXED_CADENCE_WAIT } else { ADAPTIVE_CADENCE_WAIT };
        load.wait_until_finished(faults.run_timed_faults(), wait).await;
        let resources = monitor.stop();
        faults.check_recovery(&honest_chains).await;

        progress.print_step(format_args!(
            "reading balances and auditing {} chains",
            honest_chains.len()
        ));
        read_final_state(&load, &honest_chains, async { Ok(()) }).await?;
        faults.record_exits();
        Ok(RunMeasurements { changed_settings, cluster_start_seconds, resources })
    }
}
