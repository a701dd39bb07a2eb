//! Gives one real chain the traffic of the scenario `growth`'s busiest destination, and checks every credit.
//! This program acts as its 3,999 sources, its relayers and its clients. See `docs/performance.md`.

mod clients;
mod preparation;
mod routers;
#[path = "../../../chain/examples/stage_cost/workload.rs"]
mod workload;

use std::path::PathBuf;
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use anyhow::ensure;
use buttonwood_bench::usage::ProcessCounters;
use buttonwood_client::{Client, ClientSettings};
use buttonwood_deployment::{ClusterOptions, Deployment, LocalCluster, LoopbackPorts, PortRange};
use buttonwood_protocol::{ChainId, ClaimMode, GroupId, NodeId, list_replicas};
use clap::Parser;
use tokio::time::{Instant, sleep_until, timeout};

use crate::clients::{CreditCheck, claim_exits, submit_withdrawals};
use crate::preparation::{GATEWAY, Tick, load_ticks};
use crate::routers::Routers;
use crate::workload::TICK_MS;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const CHAIN: ChainId = ChainId(0);
const START_TIMEOUT: Duration = Duration::from_secs(60);
const RUN_TIMEOUT: Duration = Duration::from_secs(300);

#[derive(Parser)]
struct Arguments {
    /// The `buttonwood` binary that the nodes run
    #[arg(long, default_value = "target/release/buttonwood")]
    executable: PathBuf,
    /// Keeps the network and the traffic. If it has them, the next four options are ignored.
    #[arg(long)]
    directory: PathBuf,
    #[arg(long, default_value_t = 10)]
    duration_s: u64,
    #[arg(long, default_value_t = 240_000)]
    credits_per_second: u64,
    /// Those that the chain sends meanwhile
    #[arg(long, default_value_t = 50_000)]
    withdrawals_per_second: u64,
    #[arg(long, default_value_t = 1_000_000)]
    wallet_count: u32,
    /// Replays the traffic this many times as fast
    #[arg(long, default_value_t = 1.0)]
    speed: f64,
}

/// Returns the seconds for which the main thread has run, and has waited for a CPU.
fn read_main_thread_seconds(process_id: u32) -> anyhow::Result<[f64; 2]> {
    let text = std::fs::read_to_string(format!("/proc/{process_id}/schedstat"))?;
    let fields = Vec::from_iter(text.split(' '));
    Ok([fields[0].parse::<f64>()? / 1e9, fields[1].parse::<f64>()? / 1e9])
}

/// Starts the hub and the chain. The aggregator has certified the sources' epochs.
async fn start_nodes(arguments: &Arguments) -> anyhow::Result<(LocalCluster, Arc<Routers>)> {
    let root = arguments.directory.join("running");
    _ = std::fs::remove_dir_all(&root);
    let mut copy = Command::new("cp");
    let status = copy.arg("-a").arg(arguments.directory.join("network")).arg(&root).status()?;
    ensure!(status.success(), "copying the network to {} failed: {status}", root.display());
    let (deployment, mut ports) =
        (Deployment::open(&root)?, LoopbackPorts::new(PortRange::Temporary));
    ports.reserve_deployment(&deployment)?;
    let routers = Routers::start(&deployment).await?;
    let options = ClusterOptions::new(arguments.executable.canonicalize()?);
    let cluster = LocalCluster::new(deployment, ports, options)?;
    let replicas = [GroupId::Aggregator, GroupId::Chain(CHAIN)].into_iter().flat_map(list_replicas);
    replicas.chain([NodeId::Checker(0), GATEWAY]).try_for_each(|node| cluster.start_node(node))?;
    let deadline = Instant::now() + START_TIMEOUT;
    cluster.get_operator().initialize_group(GroupId::Chain(CHAIN), 0, deadline).await?;
    timeout(START_TIMEOUT, routers.wait_for_sessions()).await?;
    Ok((cluster, routers))
}

/// Sends each tick's traffic at its time, and returns once the clients have all receipts.
async fn replay_ticks(
    ticks: Vec<Tick>,
    get_due_time: impl Fn(usize) -> Instant,
    routers: &Routers,
    client: &Client,
) -> anyhow::Result<()> {
    let mut tasks = tokio::task::JoinSet::new();
    let (withdrawal_sender, withdrawals) = tokio::sync::mpsc::unbounded_channel();
    tasks.spawn(submit_withdrawals(client.clone(), withdrawals));
    for (index, Tick { bundles, operations }) in ticks.into_iter().enumerate() {
        sleep_until(get_due_time(index)).await;
        let (manual, automatic) =
            bundles.into_iter().partition(|it| it.exits[0].payment.claim_mode == ClaimMode::Manual);
        routers.queue_bundles(automatic);
        tasks.spawn(claim_exits(client.clone(), manual));
        withdrawal_sender.send(operations)?;
    }
    drop(withdrawal_sender);
    tasks.join_all().await.into_iter().collect()
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let arguments = Arguments::parse();
    let ticks = load_ticks(&arguments).await?;
    let check = CreditCheck::new(&ticks);
    let (cluster, routers) = start_nodes(&arguments).await?;
    let urls = Vec::from_iter(cluster.get_deployment().get_public_url(GATEWAY));
    let client = Client::connect(&urls, ClientSettings::default()).await?;
    client.get_certificate(CHAIN, None).await?;
    let leader = cluster.find_leader(GroupId::Chain(CHAIN), START_TIMEOUT).await?;
    let leader_id = cluster.get_process_id(leader).expect("the leader runs");
    println!("{leader} leads, as process {leader_id}");

    let read_counters = |(node, id)| (node, id, ProcessCounters::read(id).unwrap_or_default());
    let earlier = Vec::from_iter(cluster.list_process_ids().into_iter().map(read_counters));
    let earlier_seconds = read_main_thread_seconds(leader_id)?;
    let started_at = Instant::now() + Duration::from_secs(1);
    let tick_duration = Duration::from_millis(TICK_MS).div_f64(arguments.speed);
    let get_due_time = move |index: usize| started_at + tick_duration * index as u32;
    let credits = tokio::spawn(check.follow_credits(client.clone(), routers.clone(), get_due_time));
    let run = async {
        tokio::try_join!(replay_ticks(ticks, get_due_time, &routers, &client), async {
            credits.await?
        })
    };
    let ((), credit_count) = timeout(RUN_TIMEOUT, run).await??;

    let to_credit_us = |seconds: f64| seconds * 1e6 / credit_count as f64;
    let seconds = read_main_thread_seconds(leader_id)?;
    let [run_us, wait_us] = [0, 1].map(|it| to_credit_us(seconds[it] - earlier_seconds[it]));
    print!("µs a credit: main thread {run_us:.2}, its wait for a CPU {wait_us:.2}");
    for (node, id, earlier) in
        earlier.into_iter().filter(|it| it.0.get_group() != Some(GroupId::Aggregator))
    {
        let counters = read_counters((node, id)).2;
        print!(", {node} {:.2}", to_credit_us(counters.compute_cpu_seconds(&earlier)));
    }
    println!();
    Ok(cluster.check_nodes()?)
}
