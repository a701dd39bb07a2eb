//! `join`: replays one shard of the trace in step with the coordinator, and sends it the history.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, bail};
use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_protocol::{ChainId, Genesis, NodeId};
use tokio::task::{block_in_place, spawn_blocking};

use super::clock::ClockReading;
use super::connection::{Connection, Greeting, JOIN_TIMEOUT};
use crate::history::{Cadence, Event, Recorder};
use crate::load::{
    ClientOptions, Load, RecordingClient, Shard, TransferTable, Wallets, read_final_state,
};
use crate::progress::Progress;
use crate::run::{LoadOptions, get_finish_timeout, listen_for_signals};
use crate::trace::Trace;
use crate::usage::HostMonitor;

#[derive(Clone, Debug, clap::Args)]
pub struct JoinOptions {
    /// The `host:port` at which `run` listens.
    #[arg(long)]
    coordinator: String,
    /// A copy of the coordinator's trace.
    #[arg(long)]
    trace: PathBuf,
    #[command(flatten)]
    load: LoadOptions,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(in crate::run) struct RunPlan {
    pub shard_count: u32,
    pub genesis: Genesis,
    pub gateway_urls: Vec<String>,
    pub replica_urls: Vec<(NodeId, String)>,
    pub cadence: Cadence,
    pub clients: ClientOptions,
    pub honest_chains: Vec<ChainId>,
}

pub fn join_run(options: JoinOptions) -> anyhow::Result<()> {
    let progress = &Progress::new("reading the trace");
    buttonwood_deployment::raise_open_file_limit();
    let trace = Arc::new(Trace::read(&options.trace)?);
    let history = tempfile::NamedTempFile::new().context("cannot create a temporary file")?;
    let runtime = options.load.build_runtime()?;
    let result = runtime.block_on(async {
        let interruption = listen_for_signals()?;
        tokio::select! {
            result = replay_shard(&options, trace, history.path(), progress) => result,
            () = interruption => bail!("interrupted by a signal"),
        }
    });
    runtime.shutdown_background();
    result
}

/// Returns the coordinator's time, once every load machine has made the same call.
async fn wait_for_shards(coordinator: &mut Connection) -> anyhow::Result<u64> {
    coordinator.send_message(&()).await?;
    coordinator.receive_message().await
}

/// Its steps mirror those of `Run::replay_trace`.
async fn replay_shard(
    options: &JoinOptions,
    trace: Arc<Trace>,
    history_path: &std::path::Path,
    progress: &Progress,
) -> anyhow::Result<()> {
    let greeting = Greeting::LoadMachine { trace_checksum: trace.compute_checksum() };
    let mut coordinator =
        Connection::connect(&options.coordinator, &greeting, JOIN_TIMEOUT).await?;
    let (index, plan): (u32, RunPlan) = coordinator.receive_answer().await?;
    let RunPlan {
        shard_count,
        genesis,
        gateway_urls,
        replica_urls,
        cadence,
        clients,
        honest_chains,
    } = plan;
    let first_reading = ClockReading::measure(&mut coordinator).await?;
    let origin = first_reading.estimate_origin()?;
    let recorder = Arc::new(Recorder::create(history_path, origin)?);

    progress.start_step(format_args!("signing shard {index} of {shard_count}"));
    let (network, shared_recorder) = (genesis.compute_network_id(), recorder.clone());
    let reference_bytes = clients.reference_bytes;
    let table = spawn_blocking(move || {
        let shard = Shard::split_trace(&trace, index, shard_count);
        let wallets = Wallets::derive(&trace);
        TransferTable::new(trace, shard, wallets, &genesis, reference_bytes, shared_recorder)
    });
    let table = table.await?;
    // The cluster is ready after this barrier, every credit stream after the next, and the third
    // gives the start time.
    wait_for_shards(&mut coordinator).await?;
    let client =
        RecordingClient::connect(&gateway_urls, replica_urls, network, table, recorder.clone())
            .await?;
    let load = Load::prepare(client, clients).await?;
    wait_for_shards(&mut coordinator).await?;
    let monitor = HostMonitor::start(Box::new(Vec::new), Vec::new());
    load.start_clock(wait_for_shards(&mut coordinator).await?);

    progress.start_step("replaying the trace");
    load.wait_until_finished(async {}, get_finish_timeout(cadence)).await;
    progress.print_line(format_args!("shard {index}: {}", load.describe_latency()));
    // The load has ended everywhere after this barrier, and the cluster has recovered after the next.
    wait_for_shards(&mut coordinator).await?;
    let usage = block_in_place(|| monitor.stop());
    wait_for_shards(&mut coordinator).await?;

    let barrier = async { wait_for_shards(&mut coordinator).await.map(drop) };
    read_final_state(&load, &honest_chains, barrier, progress).await?;

    progress.start_step("sending the history");
    wait_for_shards(&mut coordinator).await?;
    let readings = [first_reading, ClockReading::measure(&mut coordinator).await?];
    for reading in readings {
        recorder.record_event(&Event::ClockError { error_us: reading.compute_error_us(origin) });
    }
    block_in_place(|| recorder.finish())?;
    coordinator.send_message(&usage).await?;
    coordinator.send_file(history_path).await
}
