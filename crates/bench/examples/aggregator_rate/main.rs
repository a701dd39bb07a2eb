//! Finds the highest rate of certificates that three aggregator processes hold, while this program
//! acts as every chain and as the checkers. See `docs/performance.md`.

mod chain;
mod network;

use std::path::PathBuf;
use std::time::Duration;

use buttonwood_bench::usage::ProcessCounters;
use clap::Parser;
use futures::future::try_join_all;
use rayon::prelude::*;
use tokio::time::Instant;

use crate::chain::{Chain, Outcome};
use crate::network::Network;

/// A rate holds if every header is certified with this p99: a quarter of a transfer's 1 s for each
/// of its two certificates.
const MAX_P99: Duration = Duration::from_millis(250);
/// A first step, which is not judged, opens the connections.
const WARM_UP_DURATION: Duration = Duration::from_secs(2);

#[derive(Parser)]
struct Arguments {
    /// The `buttonwood` binary that the aggregator's replicas run
    #[arg(long, default_value = "target/release/buttonwood")]
    executable: PathBuf,
    #[arg(long, default_value_t = 1_000, value_parser = clap::value_parser!(u32).range(1..=10_000))]
    chain_count: u32,
    /// The connections on which checkers submit batches. With 0, each chain has a connection of its own.
    #[arg(long, default_value_t = 12, value_parser = clap::value_parser!(u8).range(..=16))]
    submitter_count: u8,
    /// The first step's headers a second, and the increase with each step
    #[arg(long, default_value_t = 10_000, value_parser = clap::value_parser!(u32).range(1..=100_000))]
    rate_step: u32,
    /// The most steps. The first rate that does not hold is the last.
    #[arg(long, default_value_t = 20, value_parser = clap::value_parser!(u32).range(1..=100))]
    step_count: u32,
    #[arg(long, default_value_t = 15, value_parser = clap::value_parser!(u64).range(1..=60))]
    step_duration_s: u64,
}

/// Offers `rate` headers a second, evenly over chains and time, and verifies every certificate.
async fn offer_headers(
    network: &Network,
    chains: &mut [Chain],
    rate: u32,
    duration: Duration,
) -> anyhow::Result<(Outcome, Vec<f64>)> {
    let spacing = Duration::from_secs(1) / rate;
    let interval = spacing * chains.len() as u32;
    let header_count = duration.div_duration_f64(interval).ceil() as usize;
    let headers: Vec<_> =
        chains.par_iter_mut().map(|chain| chain.attest_headers(network, header_count)).collect();
    let process_ids = network.list_process_ids().await?;
    let read_counters = |id: &u32| ProcessCounters::read(*id).unwrap_or_default();
    let (earlier, started_at) =
        (Vec::from_iter(process_ids.iter().map(read_counters)), Instant::now());
    let tasks = (0..).zip(chains.iter().zip(headers)).map(|(index, (chain, headers))| {
        tokio::spawn(chain.submit_headers(headers, started_at + spacing * index, interval))
    });
    let results = try_join_all(tasks).await?;
    let seconds = started_at.elapsed().as_secs_f64();
    let cores = process_ids.iter().zip(earlier);
    let cores =
        cores.map(|(id, earlier)| read_counters(id).compute_cpu_seconds(&earlier) / seconds);
    let cores = cores.collect();
    let mut total = Outcome::default();
    for result in results {
        total.append(result?);
    }
    network.verify_certificates(&total.certificates)?;
    total.latencies.sort_unstable();
    Ok((total, cores))
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let Arguments {
        executable,
        chain_count,
        submitter_count,
        rate_step,
        step_count,
        step_duration_s,
    } = Arguments::parse();
    let network = Network::start(executable.canonicalize()?, chain_count).await?;
    let mut chains = network.load_chains(submitter_count.into())?;
    offer_headers(&network, &mut chains, chain_count, WARM_UP_DURATION).await?;
    println!("headers/s   p50 ms   p99 ms   retries   cores: leader, followers");
    let (duration, mut highest_rate) = (Duration::from_secs(step_duration_s), 0);
    for rate in (1..=step_count).map(|step| step * rate_step) {
        let (outcome, cores) = offer_headers(&network, &mut chains, rate, duration).await?;
        let Outcome { latencies, retry_count, .. } = outcome;
        let [p50, p99] = [50, 99].map(|percent| latencies[(latencies.len() - 1) * percent / 100]);
        let [p50_ms, p99_ms] = [p50, p99].map(|latency| latency.as_millis());
        println!("{rate:9} {p50_ms:8} {p99_ms:8} {retry_count:9}   {cores:.2?}");
        if p99 > MAX_P99 {
            break;
        }
        highest_rate = rate;
    }
    println!("highest rate with p99 <= {MAX_P99:?}: {highest_rate} certificates/s");
    Ok(())
}
